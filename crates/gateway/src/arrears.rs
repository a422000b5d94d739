//! Brings a reader the entries before its revocation, if it was revoked during or just after a change of members.
//!
//! A change of members leaves a gap in a follow's stream, and a revoked client can ask for nothing more. So before the
//! gateway passes a follow's refusal on, it reads the recent gaps in its own name, with the reader's token. A leader
//! allows that only up to the revocation, and a member only for entries of the last minute.
//!
//! The follow may first be turned away for now, as when its token has lapsed. The client then asks anew, and that follow
//! inherits the gaps.

use crate::sessions::{Call, Open};
use crate::{Context, Gateway};
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Page, Prefix, PublicKey, Seq, subtrees};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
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
    /// Whether the client has asked anew and had no grant since. It takes no live page before one.
    awaits_grant: bool,
}

impl Arrears {
    /// The follow is granted, and its stream goes on after `size`. Returns whether anything is still owed.
    pub fn end_gap(&mut self, size: Seq, now: Duration) -> bool {
        self.awaits_grant = false;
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

/// Whose follow it is.
type Heir = (Session, NsId, PublicKey);

/// The arrears of follows that were turned away for now, each until its client should have asked anew.
#[derive(Default)]
pub(crate) struct Bequests {
    /// A connection may follow a namespace more than once.
    kept: BTreeMap<Heir, (Duration, Vec<Arrears>)>,
    by_age: VecDeque<(Duration, Heir)>,
}

impl Bequests {
    fn heir(open: &Open) -> Option<Heir> {
        Some((open.ask.asker.session, open.ask.ns(), open.follower()??))
    }

    /// `open` has been declined.
    pub fn keep(&mut self, open: &mut Open, now: Duration) {
        self.thin(now);
        if let Some((heir, mut arrears)) = Self::heir(open).zip(open.arrears.take())
            && rule("gateway.arrears_outlast_a_decline")
        {
            (arrears.read_bytes, arrears.awaits_grant) = (None, true);
            let (until, all) = self.kept.entry(heir).or_default();
            *until = now + FILLED_WITHIN;
            all.push(*arrears);
            self.by_age.push_back((now + FILLED_WITHIN, heir));
        }
    }

    /// `open` has just come.
    pub fn hand_to(&mut self, open: &mut Open, now: Duration) {
        self.thin(now);
        open.arrears = Self::heir(open).and_then(|heir| self.kept.get_mut(&heir)?.1.pop()).map(Box::new);
    }

    fn thin(&mut self, now: Duration) {
        while let Some((_, heir)) = self.by_age.pop_front_if(|(until, _)| *until <= now) {
            self.kept.extract_if(heir..=heir, |_, (until, _)| *until <= now).for_each(drop);
        }
    }
}

/// Whether the same question may soon have another answer.
fn is_for_now(why: Decline) -> bool {
    matches!(why, Decline::Busy { .. } | Decline::Unavailable | Decline::TokenTime { .. })
}

/// The empty page at the head of a sound one, which is the form of a grant.
fn head_of(page: &Page) -> Option<Arc<Page>> {
    let (_, mut tree) = page.open().ok()?;
    for (subtree, hash) in subtrees(page.last(), page.head.item.size).zip(&page.right) {
        tree.push_subtree(subtree.level, *hash, |_, _| {});
    }
    Page::new(tree, Vec::new(), Vec::new(), page.head.clone())
}

impl Gateway {
    /// The follows among `calls` are about to lose their grants. They have had their streams, up to `at_most`.
    pub(crate) fn begin_gaps(&mut self, calls: &[Call], at_most: Seq) {
        for call in calls {
            if let Some(open) =
                self.sessions.get_mut(*call).filter(|open| open.is_granted && open.token().is_some())
                && let Some(had) = self.follows.streams.cursor(open.ask.ns())
            {
                let gap = Gap { had: had.min(at_most), end: None };
                open.arrears.get_or_insert_default().gaps.push_back(gap);
            }
        }
    }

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
        let Some(Arrears { gaps, read_bytes, awaits_grant }) = open.arrears.as_deref_mut() else {
            return false;
        };
        match (read_bytes.as_mut(), reply) {
            (None, Reply::Declined { why: Decline::NotReader, .. })
                if rule("gateway.revoked_readers_get_arrears") =>
            {
                *read_bytes = Some(0);
                self.follows.refused.insert((ns, call));
            }
            (None, _) => return false,
            (Some(_), Reply::Declined { why, .. }) if is_for_now(*why) => return false,
            (Some(bytes), Reply::Page { page, .. }) if page.payload_bytes() > 0 => {
                mark("gateway.arrears_read");
                *bytes += page.payload_bytes();
                if let Some(page) = std::mem::take(awaits_grant).then(|| head_of(page)).flatten() {
                    self.out.reply(call.0, Reply::Page { tag: call.1, page });
                }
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
