//! Open queries: sending them with tokens, checking that each answer fits its question, and asking
//! again when a node turns one away.

use crate::api::Id;
use crate::calls::{Calls, Stage};
use crate::clock::Clock;
use crate::link::{Fault, Link};
use crate::outcome::Doubt;
use crate::read::{Access, ReadError};
use crate::view::View;
use keelway_format::wire::{Query, Request, Tag};
use keelway_format::{Decline, Head, NsId, Page, Prefix, Seq, Time, Token};
use keelway_marks::{mark, rule};
use std::time::Duration;

const TOKEN_LIFETIME_MS: u64 = 600_000;
/// Expiries are rounded down to this, so that a node sees one token many times and checks it once.
const TOKEN_STEP_MS: u64 = 60_000;

/// Who wants the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Reader(Id),
    Caller(Id),
    /// The client, to learn this committee's charters.
    Charters(Prefix),
    /// The client, to move to the leader.
    Dialler,
}

pub(crate) struct Open {
    pub asker: Asker,
    pub ns: NsId,
    pub query: Query,
    access: Access,
    /// What the client had seen of the namespace when it first sent the query. It is not raised for
    /// a later sending, which the answer to an earlier one may meet.
    floor: Option<Seq>,
}

impl Open {
    pub fn new(asker: Asker, ns: NsId, query: Query, access: Access) -> Self {
        Self { asker, ns, query, access, floor: None }
    }

    pub fn check_head(&self, head: &Head) -> Result<(), Fault> {
        let floor = self.floor.unwrap_or(0);
        if head.ns != self.ns {
            Err(Fault::lie("it answered for another namespace"))
        } else if head.size < floor && rule("view-never-goes-back") {
            Err(Fault::lie(format!("it showed {} entries where there are {floor}", head.size)))
        } else {
            Ok(())
        }
    }

    /// Checks that a page is the one asked for.
    pub fn check_page(&self, page: &Page) -> Result<(), Fault> {
        self.check_head(&page.head.item)?;
        let (size, count) = (page.head.item.size, page.last() - page.left.size());
        let fits = match self.query {
            Query::Read { from, limit } if limit > 0 && from <= size => {
                page.first() == from && (1..=limit.into()).contains(&count)
            }
            Query::Read { .. } | Query::Follow => page.left.size() == size && page.runs.is_empty(),
            Query::Policy { .. } | Query::Locate | Query::LocateAfter(_) => false,
        };
        if fits { Ok(()) } else { Err(Fault::lie("it sent other entries than those asked for")) }
    }
}

#[derive(Default)]
pub(crate) struct Queries {
    pub calls: Calls<Open>,
    /// Tokens have their own clock, since any node's word corrects it.
    pub clock: Clock,
}

impl Queries {
    pub fn ask(&mut self, link: &mut Link, open: Open, give_up: Duration) -> Tag {
        let tag = link.tag();
        self.calls.insert(tag, open, give_up, Stage::Queued);
        tag
    }

    /// Puts another query in an answered one's place. Its tag is new, so that no second answer to the first can meet it.
    pub fn replace(&mut self, link: &mut Link, tag: Tag, query: Query) {
        if let Some(call) = self.calls.remove(tag) {
            let give_up = call.give_up();
            self.ask(link, Open { query, ..call.what }, give_up);
        }
    }

    pub fn cancel(&mut self, link: &mut Link, tag: Tag) -> Option<Asker> {
        let call = self.calls.remove(tag)?;
        if call.stage() == Stage::Sent || call.what.query == Query::Follow {
            link.send(Request::Cancel { tag });
        }
        Some(call.what.asker)
    }

    /// The query under this tag, if the node may answer it now.
    pub fn expecting(&self, tag: Tag) -> Option<&Open> {
        let call = self.calls.get(tag)?;
        let running = call.stage() == Stage::Answered && call.what.query == Query::Follow;
        (call.stage() == Stage::Sent || running).then_some(&call.what)
    }

    /// Asks again later, or gives the error that the query ends with.
    pub fn declined(&mut self, link: &mut Link, tag: Tag, why: Decline) -> Result<Option<ReadError>, Fault> {
        let Some(open) = self.expecting(tag) else { return Ok(None) };
        let (doubt, hint_ms) = match (why, &open.access) {
            (Decline::Busy { retry_ms }, _) => (Doubt::Busy, retry_ms),
            (Decline::Unavailable | Decline::NotYet(_), _) => (Doubt::Unavailable, 0),
            _ if open.query.locates() => return Err(Fault::lie("it would not locate a namespace")),
            (Decline::TokenTime { now }, Access::Key(_)) => {
                mark("protocol.token-renewed");
                self.clock.correct(link.now, link.trust.committee(open.ns), now);
                (Doubt::NoAnswer, 0)
            }
            (Decline::TokenTime { .. }, _) => return Ok(Some(ReadError::TokenExpired)),
            (Decline::Invalid(_), Access::Public | Access::Key(_)) => {
                return Err(Fault::lie("it called a valid query invalid"));
            }
            (Decline::NotReader | Decline::Invalid(_), _) => return Ok(Some(ReadError::NotReader)),
            (Decline::Trimmed { floor }, _) => return Ok(Some(ReadError::Trimmed { floor })),
            (Decline::Deleted { at }, _) => return Ok(Some(ReadError::Deleted { at })),
        };
        if let Some(call) = self.calls.get_mut(tag) {
            let until = link.backoff(call.tries, hint_ms);
            (call.doubt, call.tries) = (doubt, call.tries + 1);
            self.calls.set(tag, Stage::Resting(until));
        }
        Ok(None)
    }

    pub fn send_queued(&mut self, link: &mut Link, view: &View) {
        while link.node().is_some()
            && let Some(tag) = self.calls.next_queued()
            && let Some(open) = self.calls.send(tag, link.now.elapsed)
        {
            open.floor.take_if(|_| !rule("floor-of-first-sending"));
            open.floor.get_or_insert(view.size(open.ns));
            let token = match &open.access {
                Access::Public => None,
                Access::Token(token) => Some(*token),
                Access::Key(key) => {
                    let Time(ms) = self.clock.early_time(link.now, open.ns).plus_ms(TOKEN_LIFETIME_MS);
                    Some(Token::sign(key, open.ns, Time(ms - ms % TOKEN_STEP_MS)))
                }
            };
            link.send(Request::Query { tag, ns: open.ns, token, query: open.query });
        }
    }
}
