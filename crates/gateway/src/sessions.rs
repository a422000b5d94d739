//! The clients' connections, their open requests, and the room that those may take.

use crate::arrears::Arrears;
use crate::passes::Passes;
use crate::{Limits, Way};
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::wire::{Query, Tag};
use keelway_format::{Prefix, PublicKey, Seq, Token, limits};
use keelway_marks::rule;
use keelway_peer::{Ask, Reader, Session, What};
use std::collections::BTreeSet;
use std::time::Duration;

/// Follows stay open, so they have room of their own and never crowd out reads and writes.
const FOLLOWS_PER_SESSION: usize = 1 << 16;
const FOLLOWS: usize = 1 << 20;
/// So many are part of what any connection takes. Further ones share a part of the memory for clients.
const FEW_FOLLOWS: usize = 16;
/// 256 MiB, at 1 KiB each.
const FURTHER_FOLLOWS: usize = 1 << 18;
const KEPT_SLOTS: usize = 32;
const LOCATION_BYTES: usize = 32 << 10;
/// How fast a connection may bring new keys that have no right to write.
const STRANGERS: Rate = Rate::new(100, 256);

/// A request, as this gateway knows it.
pub(crate) type Call = (Session, Tag);

#[derive(Clone)]
pub(crate) struct Open {
    pub ask: Ask,
    /// Its place in the order of arrival.
    pub order: u64,
    pub committee: Prefix,
    /// The node that owes the answer.
    pub sent_to: Option<PublicKey>,
    /// When it left for that node. None while it waits here.
    pub sent_at: Option<Duration>,
    pub way: Way,
    /// Whether it is a follow that has been granted.
    pub is_granted: bool,
    /// The lowest head at which it has been.
    pub start: Option<Seq>,
    pub has_pass: bool,
    /// How often a member has had no room for it.
    pub refusals: u8,
    /// What changes of members have cut out of a follow that has a token.
    pub arrears: Option<Box<Arrears>>,
}

impl Open {
    pub fn new(ask: Ask, order: u64, committee: Prefix) -> Self {
        Self {
            ask,
            order,
            committee,
            sent_to: None,
            sent_at: None,
            way: Way::Direct,
            is_granted: false,
            start: None,
            has_pass: false,
            refusals: 0,
            arrears: None,
        }
    }

    pub fn call(&self) -> Call {
        (self.ask.asker.session, self.ask.tag)
    }

    /// The reader, if this is a follow.
    pub fn follower(&self) -> Option<Reader> {
        match &self.ask.what {
            What::Query(asked) if asked.query == Query::Follow => Some(asked.token.map(|token| token.key)),
            _ => None,
        }
    }

    pub fn token(&self) -> Option<&Token> {
        match &self.ask.what {
            What::Query(asked) => asked.token.as_ref(),
            What::Write(_) => None,
        }
    }

    /// Whether it goes to the committee under a tag of the gateway's choosing.
    pub fn has_own_tag(&self) -> bool {
        self.follower().is_some() && rule("core.follows_have_own_tags")
    }

    /// What it counts for in the whole gateway.
    fn bytes(&self) -> usize {
        if self.follower().is_some() { 0 } else { self.ask.bytes }
    }

    pub fn brings_entries(&self) -> bool {
        matches!(&self.ask.what, What::Query(asked) if matches!(asked.query.plain(), Query::Read { limit: 1.., .. } | Query::Policy { .. }))
    }

    /// A read counts for the page that it will bring, and a look-up for its chain of handovers.
    fn session_bytes(&self) -> usize {
        match &self.ask.what {
            What::Query(asked) if asked.query == Query::TIME => self.bytes(),
            _ if self.brings_entries() => limits::PAGE_BYTES / 4,
            What::Query(asked) if asked.query.locates() => LOCATION_BYTES,
            _ => self.bytes(),
        }
    }
}

#[derive(Default)]
struct Client {
    open: HashMap<Tag, Open>,
    bytes: usize,
    follows: BTreeSet<Tag>,
    passes: Passes,
    /// The highest tag that was given up unanswered. An answer under a tag up to this may be for another request.
    abandoned: Option<Tag>,
    /// The `order` of its oldest request. Older ones were made by a closed session of the same number.
    first_order: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Sessions {
    clients: HashMap<Session, Client>,
    /// By [connection](Session::connection).
    strangers: HashMap<Session, Budget>,
    passes: Passes,
    pub bytes: usize,
    follows: usize,
    further_follows: usize,
    /// The sessions that have further follows, by how many they have in all.
    by_follows: BTreeSet<(usize, Session)>,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.clients.len()
    }

    pub fn greet(&mut self, session: Session) {
        self.clients.entry(session).or_default();
    }

    pub fn has(&self, session: Session) -> bool {
        self.clients.contains_key(&session)
    }

    /// The session's requests must have been removed.
    pub fn close(&mut self, session: Session) {
        assert!(self.clients.remove(&session).is_none_or(|client| client.open.is_empty()));
    }

    pub fn get(&self, (session, tag): Call) -> Option<&Open> {
        self.clients.get(&session)?.open.get(&tag)
    }

    pub fn get_mut(&mut self, (session, tag): Call) -> Option<&mut Open> {
        self.clients.get_mut(&session)?.open.get_mut(&tag)
    }

    /// Whether a session has room for a write, if it and all sessions have so many bytes elsewhere.
    pub fn has_room_beside(&self, session: Session, (own, all): (usize, usize), limits: &Limits) -> bool {
        self.clients
            .get(&session)
            .is_some_and(|client| has_room(client.bytes + own, self.bytes + all, limits))
    }

    /// Whether a session, or all sessions, have taken half of their room, counting so many bytes elsewhere.
    pub fn is_half_full(&self, session: Session, (own, all): (usize, usize), limits: &Limits) -> bool {
        let own = own + self.clients.get(&session).map_or(0, |client| client.bytes);
        2 * own >= limits.session_bytes || 2 * (self.bytes + all) >= limits.gateway_bytes
    }

    /// The follow that must end before a session can have another: the last of the session that has the most.
    pub fn displaced_by(&self, session: Session) -> Option<Call> {
        let &(most, heaviest) = self.by_follows.last().filter(|_| self.further_follows >= FURTHER_FOLLOWS)?;
        let is_owed = (FEW_FOLLOWS..most - 1).contains(&self.clients.get(&session)?.follows.len());
        self.clients[&heaviest].follows.last().filter(|_| is_owed).map(|tag| (heaviest, *tag))
    }

    fn count_follows(&mut self, session: Session, had: usize, has: usize) {
        if had != has && had.max(has) > FEW_FOLLOWS {
            self.further_follows = self.further_follows + has - had;
            self.by_follows.remove(&(had, session));
            self.by_follows.extend((has > FEW_FOLLOWS).then_some((has, session)));
        }
    }

    /// Keeps a request of a session that is open, unless there is no room for it.
    pub fn admit(&mut self, mut open: Open, limits: &Limits, now: Duration) -> Option<&mut Open> {
        let client = self.clients.get_mut(&open.ask.asker.session)?;
        open.has_pass = client.passes.allow(&open.ask, &self.passes);
        let is_full = match open.follower() {
            Some(_) => {
                let is_light = client.follows.len() < FEW_FOLLOWS;
                let has_room = is_light || self.further_follows < FURTHER_FOLLOWS;
                client.follows.len() >= FOLLOWS_PER_SESSION || self.follows >= FOLLOWS || !has_room
            }
            None => {
                !has_room(client.bytes, self.bytes, limits)
                    || self
                        .strangers
                        .get(&open.ask.asker.session.connection())
                        .is_some_and(|budget| budget.is_spent(STRANGERS, now))
            }
        };
        if is_full && !(open.has_pass && self.bytes < 2 * limits.gateway_bytes) {
            return None;
        }
        self.charge(&open);
        let client = self.clients.get_mut(&open.ask.asker.session)?;
        Some(client.open.entry(open.ask.tag).insert_entry(open).into_mut())
    }

    /// `is_abandoned` says that its answer may still come.
    pub fn remove(&mut self, (session, tag): Call, is_abandoned: bool) -> Option<Open> {
        let client = self.clients.get_mut(&session)?;
        let open = client.open.remove(&tag)?;
        shrink(&mut client.open);
        if is_abandoned {
            client.abandoned = client.abandoned.max(Some(tag));
        }
        self.refund(&open);
        Some(open)
    }

    /// Counts a request of a session that is open.
    pub fn charge(&mut self, open: &Open) {
        let client = self.clients.get_mut(&open.ask.asker.session).expect("it is open");
        client.first_order = Some(client.first_order.map_or(open.order, |first| first.min(open.order)));
        if open.has_pass {
            client.passes.take(&open.ask, &mut self.passes);
        }
        let follows = usize::from(open.follower().is_some());
        let had = client.follows.len();
        client.follows.extend(open.follower().map(|_| open.ask.tag));
        client.bytes += open.session_bytes();
        self.count_follows(open.ask.asker.session, had, had + follows);
        (self.bytes, self.follows) = (self.bytes + open.bytes(), self.follows + follows);
    }

    /// The session may have closed since the request was charged.
    pub fn refund(&mut self, open: &Open) {
        let follows = usize::from(open.follower().is_some());
        (self.bytes, self.follows) = (self.bytes - open.bytes(), self.follows - follows);
        self.passes.give_back(open);
        if let Some(client) = self.clients.get_mut(&open.ask.asker.session)
            && client.first_order.is_some_and(|first| first <= open.order)
        {
            let had = client.follows.len();
            if follows > 0 {
                client.follows.remove(&open.ask.tag);
            }
            client.bytes -= open.session_bytes();
            client.passes.give_back(open);
            self.count_follows(open.ask.asker.session, had, had - follows);
        }
    }

    /// Whether an answer under this tag can only be for the request that is open under it.
    pub fn is_sure_of(&self, (session, tag): Call) -> bool {
        self.clients.get(&session).is_some_and(|client| client.abandoned < Some(tag))
    }

    /// The session has brought one more key with no right to write.
    pub fn count_stranger(&mut self, session: Session, now: Duration) {
        if self.strangers.len() == self.strangers.capacity() {
            self.strangers.retain(|_, budget| !budget.is_whole(now));
            self.strangers.reserve(self.strangers.len() + 1);
        }
        self.strangers.entry(session.connection()).or_default().spend(STRANGERS, now);
    }

    /// In no fixed order.
    pub fn iter(&self) -> impl Iterator<Item = &Open> {
        self.clients.values().flat_map(|client| client.open.values())
    }

    /// Open requests, in their order of arrival.
    pub fn select(&self, pick: impl Fn(&Open) -> bool) -> Vec<Call> {
        in_order(self.iter().filter(|open| pick(open)))
    }

    pub fn calls_of(&self, session: Session) -> Vec<Call> {
        in_order(self.clients.get(&session).into_iter().flat_map(|client| client.open.values()))
    }
}

/// Gives back what a burst has made a table take. That costs a constant for each removal.
pub(crate) fn shrink<K: Eq + std::hash::Hash>(table: &mut HashMap<K, Open>) {
    if table.capacity() > KEPT_SLOTS.max(8 * table.len()) {
        table.shrink_to(2 * table.len());
    }
}

/// The last quarter of the room is for connections with little open.
fn has_room(own_bytes: usize, all_bytes: usize, limits: &Limits) -> bool {
    let room = limits.gateway_bytes;
    let room = if own_bytes < limits.session_bytes / 64 { room } else { room - room / 4 };
    own_bytes < limits.session_bytes && all_bytes < room
}

fn in_order<'a>(open: impl Iterator<Item = &'a Open>) -> Vec<Call> {
    let mut calls: Vec<_> = open.map(|open| (open.order, open.call())).collect();
    calls.sort_unstable();
    calls.into_iter().map(|(_, call)| call).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::NsId;
    use keelway_peer::{Asker, OVERHEAD_BYTES, Question};
    use std::sync::Arc;

    const LIMITS: Limits = Limits {
        session_bytes: 32 << 20,
        gateway_bytes: 256 << 20,
        first_credit_bytes: 0,
        large_write_bytes: 0,
        large_out_bytes: 0,
        give_up: Duration::ZERO,
        crowd_nodes: 50,
    };

    fn query(session: Session, tag: Tag, query: Query) -> Open {
        let asker = Asker::direct(PublicKey([0; 32]), session);
        let what = What::Query(Arc::new(Question { ns: NsId([0; 32]), token: None, query }));
        let ask = Ask { asker, tag, bytes: OVERHEAD_BYTES, came_at: Duration::ZERO, is_checked: true, what };
        Open::new(ask, tag, "00/0".parse().unwrap())
    }

    /// How many such queries a new connection gets to open.
    fn fill(sessions: &mut Sessions, asked: Query) -> usize {
        let session = Session(sessions.len() as u64);
        sessions.greet(session);
        let open = |tag| query(session, tag, asked);
        (0..).take_while(|tag| sessions.admit(open(*tag), &LIMITS, Duration::ZERO).is_some()).count()
    }

    #[test]
    fn connections_that_take_all_the_follows_that_they_can_leave_some_for_a_newcomer() {
        let mut sessions = Sessions::default();
        let taken =
            Vec::from_iter((0..FOLLOWS / FOLLOWS_PER_SESSION).map(|_| fill(&mut sessions, Query::Follow)));
        assert_eq!((taken[0], fill(&mut sessions, Query::Follow)), (FOLLOWS_PER_SESSION, FEW_FOLLOWS));
        assert_eq!(sessions.follows, FURTHER_FOLLOWS + FEW_FOLLOWS * sessions.len());
    }

    #[test]
    #[ignore = "open: fewer-follows-than-before"]
    fn twelve_connections_have_all_their_follows() {
        let mut sessions = Sessions::default();
        assert_eq!([(); 12].map(|()| fill(&mut sessions, Query::Follow)), [FOLLOWS_PER_SESSION; 12]);
    }

    #[test]
    fn a_connection_keeps_no_room_for_requests_that_have_ended() {
        let mut sessions = Sessions::default();
        for tag in 0..fill(&mut sessions, Query::Follow) {
            sessions.remove((Session(0), tag as Tag), false);
        }
        assert!(sessions.clients[&Session(0)].open.capacity() <= KEPT_SLOTS);
    }

    #[test]
    fn a_session_is_not_refunded_for_what_a_closed_one_of_its_number_had_asked() {
        let (mut sessions, session) = (Sessions::default(), Session(0));
        let open = |order| query(session, order, Query::TIME);
        sessions.greet(session);
        sessions.charge(&open(1));
        sessions.close(session);
        sessions.greet(session);
        sessions.charge(&open(2));
        sessions.refund(&open(1));
        assert_eq!(sessions.clients[&session].bytes, open(2).session_bytes());
        sessions.refund(&open(2));
        assert_eq!((sessions.clients[&session].bytes, sessions.bytes), (0, 0));
    }

    #[test]
    fn a_look_up_counts_for_its_answer() {
        assert_eq!(fill(&mut Sessions::default(), Query::Locate), 1024);
    }
}
