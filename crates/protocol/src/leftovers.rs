//! What a client leaves at a node as it moves to another by choice: the writes that it has sent, and its running follows.
//!
//! The writes get their verdicts there, and are sent again only if those do not come. Each follow is opened afresh at the
//! new node, and is fed by the old one until then. Nothing else is left, since a move waits for a moment at which no
//! query and no ordered write is under way.

use crate::api::{Conn, Id, Output};
use crate::calls::{NEVER, Stage};
use crate::link::{Fault, Link};
use crate::reads::Reads;
use crate::writes::Writes;
use keelway_format::wire::{Reply, Request, Tag};
use keelway_marks::mark;
use std::time::Duration;

/// A client with more open writes or queries than this makes good use of any node.
const MOST_CALLS: usize = 256;

#[derive(Default)]
pub(crate) struct Leftovers {
    /// The old connection, and until when it is listened to.
    at: Option<(Conn, Duration)>,
    writes: Vec<Tag>,
    /// Each with its tag there.
    follows: Vec<(Id, Tag)>,
}

impl Leftovers {
    /// Whether this is a moment to move.
    pub fn would_be_few(link: &Link, writes: &Writes, reads: &Reads) -> bool {
        let queries = &reads.queries.calls;
        link.is_light()
            && writes.calls.len() + queries.len() <= MOST_CALLS
            && queries.sent().is_empty()
            && !(writes.has_ordered_under_way() || reads.is_opening_pages())
    }

    /// The link has just moved on from `conn`.
    pub fn at(conn: Conn, link: &mut Link, writes: &mut Writes, reads: &mut Reads) -> Self {
        let sent = writes.calls.sent();
        sent.iter().for_each(|tag| writes.calls.excuse(*tag));
        let until = link.after(link.tuning.patience);
        Self { at: Some((conn, until)), writes: sent, follows: reads.reopen_follows(link) }
    }

    pub fn is_over(&self) -> bool {
        self.at.is_none()
    }

    /// Takes a reply from the old node. It fails if that cannot be proved with what the client knows.
    pub fn hear(
        &mut self,
        reply: Reply,
        link: &mut Link,
        writes: &mut Writes,
        reads: &mut Reads,
    ) -> Result<(), Fault> {
        match reply {
            _ if self.is_over() => Ok(()),
            Reply::Verdicts(batch) => {
                link.trust.verify(&batch.certificate).map_err(Fault::unproven)?;
                self.writes.retain(|tag| batch.verdicts.iter().all(|judged| judged.tag != *tag));
                writes.judged(link, &mut reads.view, batch)
            }
            Reply::Declined { tag, why } => {
                self.follows.retain(|(_, old)| *old != tag);
                let was_left = self.writes.extract_if(.., |left| *left == tag).count() > 0;
                if was_left { writes.declined(link, tag, why) } else { Ok(()) }
            }
            // A page that feeds no follow would only show the others a gap that the new node is about to close.
            Reply::Live(page) if reads.followers_of(page.head.item.ns).any(|id| self.feeds(id)) => {
                link.trust.verify(&page.head.certificate).map_err(Fault::unproven)?;
                link.trust.check_era(&page.head.certificate, page.head.item.ns).map_err(Fault::unproven)?;
                reads.live_for(link, page, |_, id| self.feeds(id))
            }
            _ => Ok(()),
        }
    }

    fn feeds(&self, follow: Id) -> bool {
        self.follows.iter().any(|(left, _)| *left == follow)
    }

    pub fn poll(&mut self, link: &mut Link, writes: &mut Writes, reads: &Reads) {
        let Some((conn, until)) = self.at else { return };
        if until <= link.now.elapsed {
            return self.end(link, writes);
        }
        // The old node ends a follow only once it has brought all that came before the new one's start.
        let taken_over = self.follows.extract_if(.., |(id, _)| reads.stands_alone(*id));
        link.out.extend(taken_over.map(|(_, tag)| Output::Send(conn, Request::Cancel { tag })));
        self.at.take_if(|_| self.writes.is_empty() && self.follows.is_empty());
    }

    /// Takes back all that is left.
    pub fn end(&mut self, link: &mut Link, writes: &mut Writes) {
        let Self { at: Some((conn, _)), writes: mut tags, follows } = std::mem::take(self) else { return };
        for tag in &tags {
            if writes.calls.get(*tag).is_some_and(|call| call.stage() == Stage::Sent) {
                mark("protocol.leftover-sent-again");
                writes.calls.set(*tag, Stage::Queued);
            }
        }
        tags.extend(follows.into_iter().map(|(_, tag)| tag));
        link.out.extend(tags.into_iter().map(|tag| Output::Send(conn, Request::Cancel { tag })));
    }

    pub fn deadline(&self) -> Duration {
        self.at.map_or(NEVER, |(_, until)| until)
    }
}
