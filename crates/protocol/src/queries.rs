//! Open queries: sending them with tokens, checking that each answer fits its question, and asking
//! again when a node turns one away.

use crate::agreement::Agreement;
use crate::api::{Answer, Event, Id};
use crate::calls::{Calls, NEVER, Stage};
use crate::eras::Height;
use crate::link::{Fault, Link};
use crate::nodes::Nodes;
use crate::outcome::Doubt;
use crate::policy::{Keep, PolicyFetch};
use crate::read::{Access, ReadError};
use crate::view::View;
use keelway_format::wire::{Query, Request, Tag};
use keelway_format::{Certified, Decline, Era, Head, NotYet, NsId, Page, Prefix, Time, Token, challenge};
use keelway_marks::{mark, rule};
use std::collections::VecDeque;
use std::time::Duration;

/// Asks for an empty page at the head.
pub(crate) const HEAD: Query = Query::Read { from: 1, limit: 0 };

/// How long the client waits for a certified time that it needs for its tokens.
const TIME_WITHIN: Duration = Duration::from_secs(10);
/// The most of the reads' queries that a node owes answers to. Their heads must fit its buffer for one
/// connection, whatever the link's speed.
const READS_ASKED: usize = 2048;
/// How long a follow waits before it asks again whether its namespace is still frozen.
const THAW_POLL_MS: u32 = 1000;

/// Who wants the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Reader(Id),
    Caller(Id),
    /// The client, to learn this committee's charters of this era, and their decree.
    Charters((Prefix, Era)),
    /// The client, to move to the leader.
    Dialler,
    /// The client, to learn this committee's time.
    Clock(Prefix),
    /// The client, to learn the era for which it signs a takeover of this namespace.
    Era(NsId),
    /// The client, to learn the time from which it signs writes to this namespace.
    Deadline(NsId),
    /// The client, to hear of new nodes. Nothing waits for it, so no node is left for its sake.
    Scout,
}

pub(crate) struct Open {
    pub asker: Asker,
    pub ns: NsId,
    pub query: Query,
    access: Access,
    /// What the asker knows the namespace to have reached, such as a cursor's place.
    pub known: Height,
    /// The pages so far, if the whole policy is wanted.
    pub policy: Option<Box<PolicyFetch>>,
    /// The start and the limit of the range to ask for once this has given the size.
    pub range: Option<(u64, u32)>,
    /// Whether it is open past its time-out, because the link is busy with pages.
    pub is_overdue: bool,
    /// How long its page took to come.
    pub waited: Duration,
    /// Whether it was last turned away for its committee's clocks, which no other page explains.
    pub waits_for_clocks: bool,
    /// What the client had seen of the namespace when it first sent the query on this connection. It is
    /// not raised for a later sending, which the answer to an earlier one may meet.
    floor: Option<Height>,
    /// How many answers in a row have shown less than that.
    low_heads: Agreement,
    /// The follow whose place this one takes. It runs on at the node until this one has an answer.
    replaces: Option<Tag>,
}

impl Open {
    pub fn new(asker: Asker, ns: NsId, query: Query, access: Access) -> Self {
        Self {
            asker,
            ns,
            query,
            access,
            known: Height::default(),
            policy: None,
            range: None,
            is_overdue: false,
            waited: Duration::ZERO,
            waits_for_clocks: false,
            floor: None,
            low_heads: Agreement::default(),
            replaces: None,
        }
    }

    /// A token for a range past the head would give its carrier later entries. So a key's range ends at the `size`
    /// that is known, and one that begins after that asks for the size first.
    pub fn within_head(self, size: u64) -> Self {
        match (self.query, &self.access) {
            (Query::Read { from, limit }, Access::Key(_)) if from <= size => {
                Self { query: within((from, limit), size), ..self }
            }
            (Query::Read { from, limit: limit @ 1.. }, Access::Key(_)) => {
                Self { query: Query::TIME, range: Some((from, limit)), ..self }
            }
            _ => self,
        }
    }

    /// Asks for every policy entry. Each page may take `timeout`.
    pub fn policy(asker: Asker, ns: NsId, access: Access, keep: Keep, timeout: Option<Duration>) -> Self {
        let policy = Some(Box::new(PolicyFetch::new(keep, timeout)));
        Self { policy, ..Self::new(asker, ns, Query::Policy { from: 1 }, access) }
    }

    /// The same, for one who needs only the eras. It takes no memory for the other entries.
    pub fn resumptions(asker: Asker, ns: NsId, access: Access, timeout: Option<Duration>) -> Self {
        Self::policy(asker, ns, access, Keep::Resumptions, timeout)
    }

    /// Whether its answer may be large, and so be slow on a link that works.
    pub fn is_paged(&self) -> bool {
        matches!((self.asker, self.query), (Asker::Reader(_), _) | (Asker::Caller(_), Query::Policy { .. }))
    }

    fn end_replaced(&mut self, link: &mut Link) {
        self.replaces.take().into_iter().for_each(|tag| link.send(Request::Cancel { tag }));
    }

    /// Asks for the head of a random neighbour of `ns`. It needs no token, and no earlier answer fits it, so
    /// the time in it is both certified and fresh.
    pub fn fresh_time(asker: Asker, mut ns: NsId, query: Query, link: &mut Link) -> Self {
        ns.0[16..24].copy_from_slice(&link.random().to_le_bytes());
        ns.0[24..].copy_from_slice(&link.random().to_le_bytes());
        Self::new(asker, ns, query, Access::Public)
    }

    /// Checks that a head is for this namespace, and no lower than the client knows it to be. One node that
    /// shows less may be replaying an old answer. If the others agree, the query ends with the error returned.
    pub fn check_head(&mut self, head: &Certified<Head>, nodes: &Nodes) -> Result<Option<ReadError>, Fault> {
        let (shown, mut floor) = (Height::of(head), self.floor.unwrap_or_default().max(self.known));
        if let Query::Fill { from, .. } = self.query {
            floor.size = floor.size.min(from);
        }
        let (size, seen) = (shown.size, floor.size);
        if head.item.ns != self.ns {
            return Err(Fault::lie("it answered for another namespace"));
        } else if shown >= floor || !rule("view-never-goes-back") {
            self.low_heads = Agreement::default();
            return Ok(None);
        }
        head.check_inclusion().map_err(Fault::lie)?;
        if shown.era < floor.era {
            return Err(Fault::Replaced(floor.era));
        } else if !self.low_heads.is_reached_with(nodes) {
            return Err(Fault::lie(format!("it showed {size} entries where there are {seen}")));
        }
        Ok(Some(ReadError::Behind { size, seen }))
    }

    /// Checks that a page is the one asked for.
    pub fn check_page(&self, page: &Page) -> Result<(), Fault> {
        let (size, count) = (page.head.item.size, page.last() - page.left.size());
        let fits = match self.query.plain() {
            Query::Read { from, limit } if limit > 0 && from <= size => {
                // A page runs to the end of a batch.
                page.first() == from
                    && (1..u64::from(limit) + u64::from(keelway_format::limits::BATCH_ENTRIES))
                        .contains(&count)
            }
            Query::Read { .. } | Query::Follow => page.left.size() == size && page.runs.is_empty(),
            _ => false,
        };
        if fits { Ok(()) } else { Err(Fault::lie("it sent other entries than those asked for")) }
    }
}

pub(crate) fn within((from, limit): (u64, u32), size: u64) -> Query {
    Query::Read { from, limit: size.saturating_sub(from - 1).min(limit.into()) as u32 }
}

#[derive(Default)]
pub(crate) struct Queries {
    pub calls: Calls<Open>,
    /// The client's latest query for a certified time.
    time_query: Option<Tag>,
    /// The reads' queries that wait their turn.
    waiting: VecDeque<Tag>,
}

impl Queries {
    pub fn ask(&mut self, link: &mut Link, open: Open, give_up: Duration) -> Tag {
        let tag = link.tag();
        self.calls.insert(tag, open, give_up, Stage::Queued);
        tag
    }

    /// Puts another query in an answered one's place. Its tag is new, so that no second answer to the first can meet it.
    pub fn replace(&mut self, link: &mut Link, tag: Tag, query: Query) -> Option<Tag> {
        let call = self.calls.remove(tag)?;
        let give_up = call.give_up();
        Some(self.ask(link, Open { query, is_overdue: false, ..call.what }, give_up))
    }

    /// Asks for a running follow afresh, with a head of at least `known`. Its tag is new, because a gateway
    /// renews grants by itself, and one that is already on its way may show less.
    pub fn reopen(&mut self, link: &mut Link, tag: Tag, known: Height) -> Option<Tag> {
        let open = self.calls.remove(tag)?.what;
        Some(self.ask(link, Open { known, replaces: Some(tag), ..open }, NEVER))
    }

    pub fn answered(&mut self, link: &mut Link, tag: Tag) {
        self.calls.get_mut(tag).into_iter().for_each(|call| call.what.end_replaced(link));
        self.calls.set(tag, Stage::Answered);
    }

    pub fn cancel(&mut self, link: &mut Link, tag: Tag) -> Option<Asker> {
        let mut call = self.calls.remove(tag)?;
        call.what.end_replaced(link);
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
        if let (Decline::TokenTime { now }, Query::DOUBT, Asker::Caller(id)) = (why, open.query, open.asker) {
            self.calls.remove(tag);
            link.emit(Event::Answered(id, Ok(Answer::Doubt(now.min(link.now.wall)))));
            return Ok(None);
        }
        let (doubt, hint_ms) = match (why, &open.access) {
            _ if open.query == Query::PRESENT_DECREE && !matches!(open.asker, Asker::Era(_)) => {
                return Err(Fault::lie(
                    "it shows neither a certificate's charter nor a decree that replaced it",
                ));
            }
            (challenge::WANTED, Access::Key(_)) if rule("protocol.doubts_get_a_challenge") => {
                mark("protocol.challenge-asked");
                link.clock.ask_for_challenge(link.now, link.trust.committee(open.ns));
                (Doubt::Busy, 0)
            }
            (Decline::Busy { retry_ms }, _) => (Doubt::Busy, retry_ms),
            // A follow that has started waits for the owners, as it does through any other outage.
            (Decline::NotYet(NotYet::Frozen { era }), _) if self.has_time_limit(tag) => {
                return Ok(Some(ReadError::Frozen { era }));
            }
            (Decline::NotYet(NotYet::Frozen { .. }), _) => (Doubt::Unavailable, THAW_POLL_MS),
            (Decline::NotYet(NotYet::Outdated), _)
                if matches!(open.asker, Asker::Reader(_) | Asker::Caller(_)) =>
            {
                return Ok(Some(ReadError::Outdated));
            }
            (Decline::Unavailable | Decline::NotYet(_), _) => (Doubt::Unavailable, 0),
            _ if open.query.locates() || matches!(open.query, Query::Decree { .. }) => {
                return Err(Fault::lie("it would not locate a namespace"));
            }
            (Decline::TokenTime { now }, Access::Key(_)) => {
                mark("protocol.token-renewed");
                self.correct_tokens(link, open.ns, now);
                (Doubt::NoAnswer, 0)
            }
            (Decline::TokenTime { .. }, _) => return Ok(Some(ReadError::TokenExpired)),
            (Decline::Invalid(_), Access::Public | Access::Key(_)) => {
                return Err(Fault::lie(
                    "it called a valid query invalid. If it runs 0.5.0 or earlier, upgrade the node",
                ));
            }
            (Decline::NotReader | Decline::Invalid(_), _) => return Ok(Some(ReadError::NotReader)),
            (Decline::Trimmed { floor }, _) => return Ok(Some(ReadError::Trimmed { floor })),
            (Decline::Deleted { at }, _) => return Ok(Some(ReadError::Deleted { at })),
        };
        if let Some(call) = self.calls.get_mut(tag) {
            call.what.end_replaced(link);
            call.what.waits_for_clocks =
                why == challenge::WANTED && !matches!(call.what.access, Access::Key(_));
            if why == Decline::NotYet(NotYet::NoNamespace) && call.what.query == Query::Follow {
                // Only a head can prove that the namespace does not exist.
                call.what.query = HEAD;
            }
            let until = link.backoff(call.tries, hint_ms);
            (call.doubt, call.tries) = (doubt, call.tries + 1);
            self.calls.set(tag, Stage::Resting(until));
        }
        Ok(None)
    }

    /// Whether a caller or a reader waits for the query, and not for ever.
    fn has_time_limit(&self, tag: Tag) -> bool {
        self.calls.get(tag).is_some_and(|call| {
            call.give_up() != NEVER && matches!(call.what.asker, Asker::Reader(_) | Asker::Caller(_))
        })
    }

    /// The connection is gone, and with it every answer to an earlier sending.
    pub fn rewind(&mut self) {
        std::mem::take(&mut self.waiting).into_iter().for_each(|tag| self.calls.set(tag, Stage::Queued));
        for tag in self.calls.tags() {
            let Some(call) = self.calls.get_mut(tag) else { continue };
            (call.what.floor, call.what.replaces) = (None, None);
            if call.what.is_overdue && call.give_up() != NEVER {
                self.calls.set_give_up(tag, Duration::ZERO);
            }
        }
        self.calls.rewind();
    }

    /// Takes a node's word on the time, and asks for a certificate if that word is not enough.
    fn correct_tokens(&mut self, link: &mut Link, ns: NsId, time: Time) {
        let committee = link.trust.committee(ns);
        link.clock.correct_tokens(link.now, committee, time);
        let is_asking = self.time_query.is_some_and(|tag| self.calls.get(tag).is_some());
        if time > link.clock.latest(link.now, ns) && !challenge::is_challenge(time) && !is_asking {
            let (open, give_up) = (
                Open::new(Asker::Clock(committee), ns, Query::TIME, Access::Public),
                link.after(TIME_WITHIN),
            );
            self.time_query = Some(self.ask(link, open, give_up));
        }
    }

    fn next_to_send(&mut self) -> Option<Tag> {
        while let Some(tag) = self.calls.next_queued() {
            let Open { asker, query, .. } = self.calls.get(tag)?.what;
            // A reader of an app asks for each namespace's head.
            if !matches!((asker, query), (Asker::Reader(_), _) | (Asker::Caller(_), Query::TIME)) {
                return Some(tag);
            }
            self.calls.set(tag, Stage::Held);
            self.waiting.push_back(tag);
        }
        if self.calls.turns() >= READS_ASKED {
            return None;
        }
        let tag =
            std::iter::from_fn(|| self.waiting.pop_front()).find(|tag| self.calls.get(*tag).is_some())?;
        self.calls.give_turn(tag);
        Some(tag)
    }

    pub fn send_queued(&mut self, link: &mut Link, view: &View) {
        let count = self.calls.len();
        while link.node().is_some()
            && let Some(tag) = self.next_to_send()
            && let Some(open) = self.calls.send(tag, link.now.elapsed)
        {
            open.floor.take_if(|_| !rule("floor-of-first-sending"));
            open.floor.get_or_insert(view.height(open.ns));
            let token = match &open.access {
                _ if open.range.is_some() => None,
                Access::Public => None,
                Access::Token(token) => Some(*token),
                Access::Key(key) => {
                    let expires = link.clock.expiry(link.now, open.ns, open.query, count);
                    Some(Token::sign_for(key, open.ns, expires, open.query))
                }
            };
            link.send(Request::Query { tag, ns: open.ns, token, query: open.query });
            if open.asker == Asker::Scout {
                self.calls.excuse(tag);
            }
        }
    }
}
