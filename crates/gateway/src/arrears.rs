//! Brings a reader the entries before its revocation, if it was revoked while this gateway changed members.
//!
//! The next member refuses the follow, and the client can ask for nothing more. So before it passes that on, the gateway
//! reads the rest of the follow's stream in its own name, with the reader's token. A leader allows that only up to the
//! revocation, and a member only for entries of the last minute.

use crate::sessions::{Call, Open};
use crate::{Context, Gateway};
use keelway_format::wire::{Query, Reply, Tag};
use keelway_format::{Decline, NsId, Page, Prefix, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::sync::Arc;

/// No page is asked for past this, so that a connection's outbox drops none of them.
const MOST_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(crate) struct Arrears {
    /// The last entry that the connection was told of while the follow was granted.
    had: Seq,
    /// Some once the follow has been refused. They go out together, since a client that saw a gap would ask for it and end.
    pages: Option<Vec<Arc<Page>>>,
}

impl Arrears {
    pub fn after(had: Seq) -> Self {
        Self { had, pages: None }
    }

    /// What to ask in place of the follow.
    pub fn query(&self) -> Option<Query> {
        let last = self.pages.as_ref()?.last().map_or(self.had, |page| page.last());
        Some(Query::Read { from: last.saturating_add(1), limit: u32::MAX })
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
        let Some(Arrears { pages, .. }) = open.arrears.as_deref_mut() else { return false };
        let goes_on = match (pages.as_mut(), reply) {
            (None, Reply::Declined { why: Decline::NotReader, .. })
                if rule("gateway.revoked_readers_get_arrears") =>
            {
                *pages = Some(Vec::new());
                self.follows.refused.insert((ns, call));
                true
            }
            (None, _) => return false,
            (Some(pages), Reply::Page { page, .. }) if page.payload_bytes() > 0 => {
                mark("gateway.arrears_read");
                pages.push(page.clone());
                pages.iter().map(|page| page.payload_bytes()).sum::<usize>() < MOST_BYTES
            }
            (Some(_), _) => false,
        };
        self.routes.of(from.0).answered(from.1, cx.now);
        if goes_on {
            self.resend(vec![call], cx);
        } else {
            self.end_arrears(call);
        }
        true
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
        let pages = self.sessions.get_mut(call).and_then(|open| open.arrears.take()?.pages);
        pages.into_iter().flatten().for_each(|page| self.out.reply(session, Reply::Live(page)));
        self.remove(call, false);
        self.out.decline(session, tag, Decline::NotReader);
    }
}
