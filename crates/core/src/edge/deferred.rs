//! The backlog: writes that wait for a committee, before their signatures are checked.
//!
//! Once the gateway has an ample stock of a namespace's checked writes, the rest wait here, where a write costs a copy
//! in and a copy out. They are checked as the stock runs low: in large groups, and at the leader's pace. Each
//! connection keeps its own order. Most turns go to the one whose write is oldest, so an overload delays all about
//! alike. The others go round, so a connection that sends little does not wait behind another's flood.
//!
//! If a client gives up and sends again, its oldest write is always about to be given up, and no answer would come in
//! time. So a write is **doomed** while it has waited about as long as its connection's last cancelled one did. A line
//! is served from its end while only its start is doomed, and a line of doomed writes waits for all other lines.

use foldhash::HashMap;
use keelway_flow::Rota;
use keelway_format::wire::Tag;
use keelway_format::{NsId, Order, Write};
use keelway_marks::rule;
use keelway_peer::Session;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

/// A connection's writes of one turn share a proof and a packet.
const TURN_BYTES: usize = 4 << 10;
/// A write that has more time left than this, or than half of its connection's patience, may yet be answered.
const DOOMED_WITHIN: Duration = Duration::from_secs(2);
/// One turn in so many goes round, whatever the ages.
const TURNS_PER_ROUND_TURN: usize = 4;

pub(crate) struct Waiting {
    pub tag: Tag,
    pub write: Write,
    pub bytes: usize,
    pub came_at: Duration,
    /// Its place among its connection's writes.
    number: u64,
}

/// A connection that has writes here.
#[derive(Default)]
struct Sender {
    bytes: usize,
    count: usize,
    numbered: u64,
    namespaces: BTreeSet<NsId>,
    /// The tags that it has given up, each with when, and how many writes had come by then.
    cancelled: HashMap<Tag, (Duration, u64)>,
    /// How long its last cancelled write had waited.
    patience: Option<Duration>,
}

impl Sender {
    /// Takes a write out of the count. Returns whether its client still waits for it.
    fn release(&mut self, write: &Waiting) -> bool {
        (self.bytes, self.count) = (self.bytes - write.bytes, self.count - 1);
        let waited = self.cancelled_at(write).map(|at| at.saturating_sub(write.came_at));
        self.patience = waited.or(self.patience);
        waited.is_none()
    }

    fn is_doomed(&self, write: &Waiting, now: Duration) -> bool {
        let waited = now.saturating_sub(write.came_at);
        self.patience.is_some_and(|patience| {
            patience - DOOMED_WITHIN.min(patience / 2) < waited && waited < 2 * patience
        }) && self.cancelled_at(write).is_none()
    }

    fn is_all_doomed(&self, line: &Line, now: Duration) -> bool {
        [line.front(), line.back()].iter().all(|end| end.is_some_and(|write| self.is_doomed(write, now)))
    }

    fn goes_from_end(&self, line: &Line, now: Duration) -> bool {
        line.front().is_some_and(|first| self.is_doomed(first, now))
            && line
                .back()
                .is_some_and(|last| last.write.body.order == Order::Free && !self.is_doomed(last, now))
    }

    /// When the write came that the line's next turn begins with.
    fn next_came_at(&self, line: &Line, now: Duration) -> Option<Duration> {
        Some(if self.goes_from_end(line, now) { line.back() } else { line.front() }?.came_at)
    }

    fn cancelled_at(&self, write: &Waiting) -> Option<Duration> {
        self.cancelled.get(&write.tag).filter(|(_, count)| write.number <= *count).map(|(at, _)| *at)
    }
}

type Line = VecDeque<Waiting>;

/// One namespace's backlog. A connection has writes in only one of the two rotas, and may have an empty line in either.
#[derive(Default)]
struct Herd {
    lines: Rota<Session, Line>,
    doomed: Rota<Session, Line>,
    /// The lines by their next writes. It is made anew once the turns have gone round, so it may lack a newcomer.
    oldest: BinaryHeap<Reverse<(Duration, Session)>>,
    /// The turns that are left until then.
    turns_left: usize,
    bytes: usize,
    /// About what has left for its check, and has not reached the gateway yet.
    checking_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Deferred {
    herds: HashMap<NsId, Herd>,
    senders: HashMap<Session, Sender>,
    bytes: usize,
}

impl Deferred {
    pub fn has(&self, ns: NsId) -> bool {
        self.herds.contains_key(&ns)
    }

    pub fn bytes_of(&self, ns: NsId) -> usize {
        self.herds.get(&ns).map_or(0, |herd| herd.bytes)
    }

    /// What one connection has here, and what all have.
    pub fn bytes(&self, session: Session) -> (usize, usize) {
        (self.senders.get(&session).map_or(0, |sender| sender.bytes), self.bytes)
    }

    pub fn push(&mut self, (session, tag): (Session, Tag), write: Write, bytes: usize, came_at: Duration) {
        let (ns, sender) = (write.body.ns, self.senders.entry(session).or_default());
        let Herd { lines, doomed, bytes: herds_bytes, .. } = self.herds.entry(ns).or_default();
        let line = lines.join(session);
        if line.is_empty() {
            *line = doomed.get_mut(&session).map(std::mem::take).unwrap_or_default();
            sender.namespaces.insert(ns);
            line.reserve_exact(usize::from(line.is_empty()));
        }
        (sender.bytes, sender.count, sender.numbered) =
            (sender.bytes + bytes, sender.count + 1, sender.numbered + 1);
        (self.bytes, *herds_bytes) = (self.bytes + bytes, *herds_bytes + bytes);
        line.push_back(Waiting { tag, write, bytes, came_at, number: sender.numbered });
    }

    /// A cancelled write stays until its turn, or until half of its connection's may be cancelled.
    pub fn cancel(&mut self, session: Session, tag: Tag, now: Duration) {
        let Some(sender) = self.senders.get_mut(&session) else { return };
        sender.cancelled.insert(tag, (now, sender.numbered));
        if 2 * sender.cancelled.len() > sender.count {
            self.drop_writes(session, |sender, write| sender.cancelled_at(write).is_some());
        }
    }

    pub fn close(&mut self, session: Session) {
        self.drop_writes(session, |_, _| true);
    }

    fn drop_writes(&mut self, session: Session, is_dead: impl Fn(&Sender, &Waiting) -> bool) {
        let Some(sender) = self.senders.get_mut(&session) else { return };
        self.bytes -= sender.bytes;
        for ns in std::mem::take(&mut sender.namespaces) {
            let Herd { lines, doomed, bytes, .. } = self.herds.get_mut(&ns).expect("it has writes");
            let line =
                lines.get_mut(&session).filter(|line| !line.is_empty()).or_else(|| doomed.get_mut(&session));
            let (line, before) = (line.expect("a line stays while it has writes"), sender.bytes);
            line.retain(|write| is_dead(sender, write).then(|| sender.release(write)).is_none());
            *bytes -= before - sender.bytes;
            line.shrink_to_fit();
            sender.namespaces.extend((!line.is_empty()).then_some(ns));
        }
        self.bytes += sender.bytes;
        sender.cancelled.clear();
        if sender.count == 0 {
            self.senders.remove(&session);
        }
        if self.senders.is_empty() {
            *self = Self::default();
        }
    }

    /// None unless the namespace has a backlog.
    pub fn checking_bytes(&mut self, ns: NsId) -> Option<&mut usize> {
        self.herds.get_mut(&ns).map(|herd| &mut herd.checking_bytes)
    }

    /// Hands the writes of a namespace's next turn to `take`.
    pub fn serve(&mut self, ns: NsId, now: Duration, mut take: impl FnMut(Session, Waiting)) {
        let Some(Herd { lines, doomed, oldest, turns_left, bytes, checking_bytes }) = self.herds.get_mut(&ns)
        else {
            return;
        };
        let has_others = !lines.is_empty();
        let gives_way = |sender: &Sender, line: &Line| has_others && sender.is_all_doomed(line, now);
        let mut returned = None;
        doomed.serve(|session, line| {
            let stays = self.senders.get(&session).is_some_and(|sender| gives_way(sender, line));
            if !(stays || line.is_empty()) {
                returned = line.front().map(|first| Reverse((first.came_at, session)));
                *lines.join(session) = std::mem::take(line);
            }
            stays
        });
        let age = |session: Session, line: &Line| {
            Some(Reverse((self.senders.get(&session)?.next_came_at(line, now)?, session)))
        };
        if *turns_left == 0 {
            *oldest = lines.iter().filter_map(|(session, line)| age(*session, line)).collect();
            *turns_left = TURNS_PER_ROUND_TURN * lines.len();
        }
        while let Some(&listed @ Reverse((_, session))) = oldest.peek()
            && let present = lines.get(&session).and_then(|line| age(session, line))
            && present != Some(listed)
        {
            oldest.pop();
            oldest.extend(present);
        }
        let goes_round =
            turns_left.is_multiple_of(TURNS_PER_ROUND_TURN) || !rule("core.oldest_backlog_goes_first");
        *turns_left = turns_left.saturating_sub(1);
        // Returns when the line's next write came, if it has one left.
        let mut turn = |session, line: &mut Line| {
            let sender = self.senders.get_mut(&session).filter(|_| !line.is_empty())?;
            let until = self.bytes.saturating_sub(TURN_BYTES);
            while !line.is_empty() && self.bytes > until && !gives_way(sender, line) {
                let write = if sender.goes_from_end(line, now) { line.pop_back() } else { line.pop_front() };
                let write = write.expect("it has a first");
                (self.bytes, *bytes) = (self.bytes - write.bytes, *bytes - write.bytes);
                if sender.release(&write) {
                    *checking_bytes += write.bytes;
                    take(session, write);
                }
            }
            if sender.count == 0 {
                self.senders.remove(&session);
                return None;
            } else if line.is_empty() {
                sender.namespaces.remove(&ns);
            } else if gives_way(sender, line) {
                *doomed.join(session) = std::mem::take(line);
            } else if line.len() < line.capacity() / 4 {
                line.shrink_to(2 * line.len());
            }
            sender.next_came_at(line, now)
        };
        if let Some(Reverse((_, session))) = (!goes_round).then(|| oldest.pop()).flatten() {
            let next_came_at = lines.get_mut(&session).and_then(|line| turn(session, line));
            oldest.extend(next_came_at.map(|at| Reverse((at, session))));
        } else {
            lines.serve(|session, line| turn(session, line).is_some());
        }
        oldest.extend(returned);
        if *bytes == 0 {
            self.herds.remove(&ns);
        }
        if self.herds.is_empty() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, SecretKey, Time, WriteId};

    const NS: NsId = NsId([1; 32]);

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Each write fills a turn, and its tag is when it came.
    fn push(deferred: &mut Deferred, session: u64, tags: &[Tag]) {
        let body = Body::new(NS, WriteId::Auto { deadline: Time(0), nonce: 0 }, Action::data("bid"));
        let write = body.sign(&SecretKey::from_seed([1; 32]));
        tags.iter()
            .for_each(|tag| deferred.push((Session(session), *tag), write.clone(), TURN_BYTES, ms(*tag)));
    }

    fn take(deferred: &mut Deferred, most: usize, now: Duration) -> Vec<Tag> {
        let mut tags = Vec::new();
        while deferred.has(NS) && tags.len() < most {
            deferred.serve(NS, now, |_, write| tags.push(write.tag));
        }
        tags
    }

    #[test]
    fn a_write_that_will_soon_be_given_up_goes_last_and_a_patient_one_keeps_its_place() {
        let mut deferred = Deferred::default();
        push(&mut deferred, 1, &[0, 100]);
        push(&mut deferred, 2, &[200]);
        push(&mut deferred, 1, &[300, 900]);
        deferred.cancel(Session(1), 0, ms(1000));
        assert_eq!(take(&mut deferred, 3, ms(1000)), [200, 900, 100]);
        deferred.cancel(Session(1), 300, ms(1000));
        assert_eq!(deferred.bytes(Session(1)), (0, 0));
        assert!(!deferred.has(NS));
    }

    #[test]
    fn a_doomed_write_waits_for_every_other_connections_until_it_outlives_its_doom() {
        let backlog = || {
            let mut deferred = Deferred::default();
            push(&mut deferred, 1, &[0, 100, 900]);
            push(&mut deferred, 2, &[200, 950, 960, 970, 980, 990]);
            deferred.cancel(Session(1), 0, ms(1000));
            assert_eq!(take(&mut deferred, 4, ms(1000)), [200, 900, 950, 960]);
            deferred
        };
        assert_eq!(take(&mut backlog(), 9, ms(1000)), [970, 980, 990, 100]);
        assert_eq!(take(&mut backlog(), 9, ms(3000)), [970, 100, 980, 990]);
        let mut deferred = backlog();
        push(&mut deferred, 1, &[999]);
        assert_eq!(take(&mut deferred, 9, ms(1000)), [970, 980, 990, 999, 100]);
    }

    #[test]
    fn a_write_with_seconds_to_spare_keeps_its_place() {
        let mut deferred = Deferred::default();
        push(&mut deferred, 1, &[0, 10_000, 29_000]);
        deferred.cancel(Session(1), 0, ms(30_000));
        assert_eq!(take(&mut deferred, 2, ms(30_000)), [10_000, 29_000]);
    }

    #[test]
    fn cancelled_writes_give_their_room_back_and_a_tag_may_be_used_again() {
        let mut deferred = Deferred::default();
        push(&mut deferred, 1, &[1, 2, 3]);
        push(&mut deferred, 2, &[4]);
        push(&mut deferred, 3, &[5, 6]);
        [1, 2].into_iter().for_each(|tag| deferred.cancel(Session(1), tag, ms(9000)));
        deferred.close(Session(2));
        assert_eq!(deferred.bytes(Session(1)), (TURN_BYTES, 3 * TURN_BYTES));
        deferred.cancel(Session(3), 5, ms(9000));
        push(&mut deferred, 3, &[5]);
        assert_eq!(take(&mut deferred, 9, ms(1000)), [3, 6, 5]);
        assert_eq!(deferred.bytes(Session(3)), (0, 0));
    }
}
