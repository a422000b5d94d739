//! Brings a reader the entries before its revocation, if it was revoked during or just after a change of members.
//!
//! A change of members leaves a gap in a follow's stream, and a revoked client can ask for nothing more. So before the
//! gateway passes a follow's refusal on, it reads the recent gaps in its own name, with the reader's token. A leader
//! allows that only up to the revocation, and a member only for entries of the last minute.

use crate::sessions::{Call, Open};
use crate::{Context, Gateway};
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Prefix, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::VecDeque;
use std::time::Duration;

/// No page is asked for past this, so that a connection's outbox drops none of them.
const MOST_BYTES: usize = 2 << 20;
/// How long a client has to fill a gap itself. One that takes longer is behind, and no live reader.
const FILLED_WITHIN: Duration = Duration::from_secs(10);

/// Entries that a follow's stream has left out.
#[derive(Clone)]
struct Gap {
    /// The last entry before them.
    had: Seq,
    /// The last of them, and when the follow was granted again. None until it is.
    end: Option<(Seq, Duration)>,
}

impl Gap {
    fn len(&self) -> u64 {
        self.end.map_or(Seq::MAX, |(last, _)| last).saturating_sub(self.had)
    }

    fn is_owed(&self, now: Duration) -> bool {
        self.len() > 0 && self.end.is_none_or(|(_, at)| now < at + FILLED_WITHIN)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Arrears {
    gaps: VecDeque<Gap>,
    /// How much has been read, once the follow has been refused. Each page goes on at once, so that its connection pays for it.
    read_bytes: Option<usize>,
}

impl Arrears {
    /// The follow has lost its grant, and `had` is the last entry that its connection was told of.
    pub fn begin_gap(&mut self, had: Seq) {
        self.gaps.push_back(Gap { had, end: None });
    }

    /// The follow is granted, and its stream goes on after `size`. Returns whether anything is still owed.
    pub fn end_gap(&mut self, size: Seq, now: Duration) -> bool {
        self.gaps.iter_mut().for_each(|gap| _ = gap.end.get_or_insert((size, now)));
        self.gaps.retain(|gap| gap.is_owed(now) && rule("gateway.arrears_outlast_a_grant"));
        !self.gaps.is_empty()
    }

    /// What to ask in place of the follow.
    pub fn query(&self) -> Option<Query> {
        let gap = self.read_bytes.and(self.gaps.front())?;
        Some(Query::Read { from: gap.had.saturating_add(1), limit: gap.len().try_into().unwrap_or(u32::MAX) })
    }

    fn are_owed(&self, now: Duration) -> bool {
        self.read_bytes.is_some() || self.gaps.iter().any(|gap| gap.is_owed(now))
    }
}

impl Gateway {
    /// Takes the answer to a follow if it starts, continues or ends the reading of arrears.
    pub(crate) fn takes_arrears(
        &mut self,
        from: (Prefix, PublicKey),
        call: Call,
        reply: &Reply,
        cx: Context<'_>,
    ) -> bool {
        let was_asked = |open: &&mut Open| (open.committee, open.sent_to) == (from.0, Some(from.1));
        let Some(open) = self.sessions.get_mut(call).filter(was_asked) else { return false };
        let ns = open.ask.ns();
        let Some(Arrears { gaps, read_bytes }) = open.arrears.as_deref_mut() else { return false };
        match (read_bytes.as_mut(), reply) {
            (None, Reply::Declined { why: Decline::NotReader, .. })
                if rule("gateway.revoked_readers_get_arrears") =>
            {
                *read_bytes = Some(0);
                self.follows.refused.insert((ns, call));
            }
            (None, _) => return false,
            (Some(bytes), Reply::Page { page, .. }) if page.payload_bytes() > 0 => {
                mark("gateway.arrears_read");
                *bytes += page.payload_bytes();
                self.out.reply(call.0, Reply::Live(page.clone()));
                gaps.iter_mut().for_each(|gap| gap.had = gap.had.max(page.last()));
            }
            (Some(_), _) => _ = gaps.pop_front(),
        }
        gaps.retain(|gap| gap.is_owed(cx.now));
        let goes_on = !gaps.is_empty() && *read_bytes < Some(MOST_BYTES);
        self.routes.of(from.0).answered(from.1, cx.now);
        if goes_on {
            self.resend(vec![call], cx);
        } else {
            self.end_arrears(call);
        }
        true
    }

    /// Whether a refused range may be a client's own read of a gap. That refusal would end the reader ahead of its
    /// arrears. Those go to all of a connection's follows, so the first stands for the rest.
    pub(crate) fn overtakes_arrears(&self, call @ (session, _): Call, now: Duration) -> bool {
        let Some(range) = self.sessions.get(call).filter(|open| open.brings_entries()) else { return false };
        let first = self.follows.of_session(range.ask.ns(), session).next();
        first.and_then(|call| self.sessions.get(call)).is_some_and(|follow| {
            follow.follower() == Some(range.token().map(|token| token.key))
                && follow.arrears.as_ref().is_some_and(|arrears| arrears.are_owed(now))
                && rule("gateway.refused_ranges_wait_for_arrears")
        })
    }

    /// Ends a connection's refused follows of a namespace before another is granted, whose pages they would be handed.
    pub(crate) fn cut_arrears_short(&mut self, ns: NsId, session: Session) {
        let refused = self.follows.refused.range((ns, (session, 0))..=(ns, (session, Tag::MAX)));
        if rule("gateway.arrears_end_before_a_grant") {
            Vec::from_iter(refused.map(|(_, call)| *call))
                .into_iter()
                .for_each(|call| self.end_arrears(call));
        }
    }

    fn end_arrears(&mut self, call @ (session, tag): Call) {
        self.remove(call, false);
        self.out.decline(session, tag, Decline::NotReader);
    }
}
