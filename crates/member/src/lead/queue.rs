//! Requests that wait for a batch.
//!
//! Apps take turns, and so do an app's namespaces, so a hot one cannot starve a quiet one, and one that
//! waits for the disk holds up nobody else.
//! Within a namespace, order of arrival is kept, except for what [`Urgency`] puts
//! first. Once a queue is long, no key may have more than its share of it.
//! A queue of bulk is set aside while enough bulk is in flight.

use crate::admission::Urgency;
use crate::spaces::Spaces;
use crate::{Now, Tuning};
use foldhash::HashMap;
use keelway_flow::Budget;
use keelway_format::{Author, Hashed, NsId, PublicKey, Time};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What, is_revocation, may_be_urgent};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// Each kind of urgent write has this much room of its own in each namespace, whatever else is full.
const LANE_BYTES: usize = 2 << 20;
/// A queue this short goes in one batch, so a grant or setting would gain nothing by overtaking it.
const CALM_BYTES: usize = 32 << 10;
/// A queue with fewer bytes than its limit over this is short, and takes requests from anybody.
const SHORT_QUEUE_DIVISOR: usize = 4;
/// An app with more queues than this has no part in the last quarter of the room.
const FEW_QUEUES: usize = 64;
/// The namespaces that only a member has asked about take their turns as one app, which has at most so many queues.
const MEMBERS: PublicKey = PublicKey([0xff; 32]);
const MEMBERS_QUEUES: usize = 4096;

/// Writes that go ahead of the rest, in their order of arrival.
#[derive(Default)]
struct Lane {
    asks: VecDeque<Ask>,
    bytes: usize,
}

impl Lane {
    fn push(&mut self, ask: Ask) {
        self.bytes += ask.bytes;
        self.asks.push_back(ask);
    }

    fn pop(&mut self) -> Option<Ask> {
        let ask = self.asks.pop_front()?;
        self.bytes -= ask.bytes;
        Some(ask)
    }
}

#[derive(Default)]
pub(super) struct Queue {
    app: PublicKey,
    revocations: Lane,
    changes: Lane,
    /// Whether `writes` has a change that came while the namespace was asleep.
    has_unjudged: bool,
    /// Each with its time of arrival.
    writes: VecDeque<(Duration, Ask)>,
    pub queries: Vec<Ask>,
    bytes: usize,
    /// What each author has added since the queue was last short, less what it has had taken.
    added: HashMap<Author, usize>,
    /// Whether it is out of the rota until its namespace is woken.
    blocked: bool,
    /// Whether a member has asked for its head.
    pub owes_head: bool,
}

impl Queue {
    pub fn writes(&self) -> impl Iterator<Item = &Hashed> + Clone {
        self.write_asks().filter_map(write_of)
    }

    pub fn next_write(&self) -> Option<&Ask> {
        self.write_asks().next()
    }

    fn write_asks(&self) -> impl Iterator<Item = &Ask> + Clone {
        self.revocations.asks.iter().chain(&self.changes.asks).chain(self.writes.iter().map(|(_, ask)| ask))
    }

    fn has_lane_for(&self, urgency: Urgency) -> bool {
        match urgency {
            Urgency::Revocation => self.revocations.bytes < LANE_BYTES,
            Urgency::Change => self.changes.bytes < LANE_BYTES,
            Urgency::Ordinary => false,
        }
    }

    fn push_write(&mut self, ask: Ask, urgency: Urgency, came: Duration) {
        match urgency {
            Urgency::Revocation if rule("core.revocation_goes_first") => self.revocations.push(ask),
            Urgency::Change if rule("core.changes_go_first") => {
                // A caller that writes and then closes, without waiting in between, keeps its order in a calm.
                if self.bytes <= CALM_BYTES && !write_of(&ask).is_some_and(|write| is_revocation(write)) {
                    self.writes.drain(..).for_each(|(_, earlier)| self.changes.push(earlier));
                }
                self.changes.push(ask);
            }
            _ => self.writes.push_back((came, ask)),
        }
    }

    pub fn pop_write(&mut self) -> Option<Ask> {
        let urgent = self.revocations.pop().or_else(|| self.changes.pop());
        let ask = urgent.or_else(|| Some(self.writes.pop_front()?.1))?;
        self.release(&ask);
        Some(ask)
    }

    fn release(&mut self, ask: &Ask) {
        self.bytes -= ask.bytes;
        if let What::Write(write) = &ask.what
            && !self.added.is_empty()
            && let Entry::Occupied(mut added) = self.added.entry(write.author())
        {
            match added.get().saturating_sub(ask.bytes) {
                0 => drop(added.remove()),
                left => drop(added.insert(left)),
            }
        }
    }

    /// The oldest write that is not urgent, if it came before `time`.
    pub fn pop_older_than(&mut self, time: Duration) -> Option<Ask> {
        let (_, ask) = self.writes.pop_front_if(|(came, _)| *came < time)?;
        self.release(&ask);
        Some(ask)
    }

    pub fn take_queries(&mut self) -> Vec<Ask> {
        self.bytes -= self.queries.iter().map(|ask| ask.bytes).sum::<usize>();
        std::mem::take(&mut self.queries)
    }

    /// How many requests it has, and their bytes.
    pub fn size(&self) -> (usize, usize) {
        (
            self.revocations.asks.len() + self.changes.asks.len() + self.writes.len() + self.queries.len(),
            self.bytes,
        )
    }

    /// The share of a batch that takes the urgent writes and no other, if there are any.
    pub fn urgent_share(&self) -> Option<usize> {
        (self.revocations.bytes + self.changes.bytes).checked_sub(1)
    }

    pub fn asks(&self) -> impl Iterator<Item = &Ask> {
        self.write_asks().chain(&self.queries)
    }
}

fn write_of(ask: &Ask) -> Option<&Hashed> {
    match &ask.what {
        What::Write(write) => Some(write),
        What::Query(_) => None,
    }
}

/// The key whose turn a sleeping namespace takes, since its app is not known until it is loaded.
fn stand_in(ask: &Ask) -> PublicKey {
    let key = match &ask.what {
        What::Write(write) => write.signatures().next().map(|(key, _)| key),
        What::Query(asked) => asked.token.map(|token| token.key),
    };
    key.unwrap_or(ask.asker.gateway)
}

#[derive(Default)]
struct App {
    queues: usize,
    /// Those that are neither blocked nor served in this round.
    ready: VecDeque<NsId>,
}

#[derive(Default)]
pub(super) struct Queues {
    queues: HashMap<NsId, Queue>,
    apps: HashMap<PublicKey, App>,
    /// The apps that have a queue ready.
    rota: VecDeque<PublicKey>,
    ready: usize,
    /// The queues that are ready for the next round.
    next: Vec<(PublicKey, NsId)>,
    /// The queues of bulk that wait for room in flight, in the order of their turns.
    aside: VecDeque<NsId>,
    pub bytes: usize,
    restated_heads: Budget,
    /// The time of the latest round's batch, and when that was.
    stamped: Option<(Time, Duration)>,
}

impl Queues {
    /// About the time at which a write that comes now is judged. The node's own clock may be far from it.
    fn log_time(&self, now: Now) -> Time {
        let run_on =
            |(time, at): (Time, Duration)| time.plus_ms(now.elapsed.saturating_sub(at).as_millis() as u64);
        self.stamped.filter(|_| rule("core.urgency_goes_by_log_time")).map_or(now.wall, run_on)
    }

    /// Gives the request back if there is no room for it.
    pub fn push(&mut self, ask: Ask, spaces: &Spaces, tuning: &Tuning, now: Now) -> Result<(), Box<Ask>> {
        let (ns, bytes, time, now) = (ask.ns(), ask.bytes, self.log_time(now), now.elapsed);
        let app = || Some(spaces.policy(ns)?.creator());
        let queue = self.queues.get(&ns);
        let held = queue.map_or(0, |queue| queue.bytes);
        let (is_new, app) = match &queue {
            Some(queue) => (false, queue.app),
            None if !keelway_marks::rule("core.apps_take_turns") => (true, PublicKey::default()),
            None => (true, app().unwrap_or_else(|| stand_in(&ask))),
        };
        let write = write_of(&ask);
        let change = write.filter(|write| may_be_urgent(write));
        let tip = change.and_then(|_| spaces.awake(ns));
        let urgency = change.map_or(Urgency::Ordinary, |change| Urgency::of(change, tip, time));
        let urgent = urgency != Urgency::Ordinary
            && queue.is_none_or(|queue| queue.has_lane_for(urgency))
            && self.bytes < 2 * tuning.committee_queue_bytes;
        let short = tuning.namespace_queue_bytes / SHORT_QUEUE_DIVISOR;
        let author = write.filter(|_| held >= short).map(|write| write.author());
        let added = queue.zip(author).and_then(|(queue, author)| queue.added.get(&author));
        let is_fair = added.is_none_or(|added| added + bytes <= short / 16);
        // The last quarter of the committee's room is for apps and namespaces with little waiting.
        let room = tuning.committee_queue_bytes;
        let is_light = || held < short / 64 && self.apps.get(&app).is_none_or(|app| app.queues <= FEW_QUEUES);
        let has_room = self.bytes < room - room / 4 || (self.bytes < room && is_light());
        if !(urgent || (is_fair && held < tuning.namespace_queue_bytes && has_room)) {
            return Err(ask.into());
        }
        // A query that joins a queue shares a head that would be stated anyway.
        if is_new && write.is_none() && !self.restated_heads.take(tuning.restated_heads, now) {
            return Err(ask.into());
        }

        let queue = self.queues.entry(ns).or_insert_with(|| {
            self.apps.entry(app).or_default().queues += 1;
            self.next.push((app, ns));
            Queue { app, ..Queue::default() }
        });
        match author {
            Some(author) => *queue.added.entry(author).or_default() += bytes,
            None if held < short => queue.added.clear(),
            None => {}
        }
        queue.bytes += bytes;
        self.bytes += bytes;
        queue.has_unjudged |= change.is_some() && tip.is_none();
        if write.is_none() {
            queue.queries.push(ask);
        } else if urgent {
            queue.push_write(ask, urgency, now);
            if let Some(at) = self.aside.iter().position(|aside| *aside == ns) {
                self.aside.remove(at);
                self.unblock(ns);
            }
        } else {
            queue.writes.push_back((now, ask));
        }
        Ok(())
    }

    /// Gives each namespace a turn, as far as there is room. A member asks again for the rest.
    pub fn restate(&mut self, namespaces: &[NsId]) {
        for &ns in namespaces {
            if let Some(queue) = self.queues.get_mut(&ns) {
                queue.owes_head = true;
            } else if self.apps.get(&MEMBERS).is_none_or(|app| app.queues < MEMBERS_QUEUES) {
                self.put_back(ns, Queue { app: MEMBERS, owes_head: true, ..Queue::default() }, false);
            }
        }
    }

    /// Has a queue that waited for `ns` to wake take its app's turns from now on.
    fn rehome(&mut self, ns: NsId, spaces: &Spaces) {
        let is_due = |queue: &&mut Queue| {
            queue.blocked
                && queue.asks().next().is_some()
                && keelway_marks::rule("core.apps_take_turns")
                && keelway_marks::rule("core.woken_namespaces_join_their_app")
        };
        let Some((queue, policy)) = self.queues.get_mut(&ns).filter(is_due).zip(spaces.policy(ns)) else {
            return;
        };
        let before = std::mem::replace(&mut queue.app, policy.creator());
        self.apps.entry(queue.app).or_default().queues += 1;
        self.leave(before);
    }

    /// The app has one queue fewer.
    fn leave(&mut self, key: PublicKey) {
        let app = self.apps.get_mut(&key).expect("an app stays while it has queues");
        app.queues -= 1;
        if app.queues == 0 {
            self.apps.remove(&key);
        }
    }

    /// Gives their places to the queue and the changes that came while `ns` was asleep.
    pub fn rejudge(&mut self, ns: NsId, spaces: &Spaces, now: Now) {
        self.rehome(ns, spaces);
        let time = self.log_time(now);
        let queue = self.queues.get_mut(&ns).filter(|queue| queue.has_unjudged);
        let Some((queue, tip)) = queue.zip(spaces.awake(ns)) else { return };
        queue.has_unjudged = false;
        for (came, ask) in std::mem::take(&mut queue.writes) {
            let change = write_of(&ask).filter(|write| may_be_urgent(write));
            let urgency = change.map(|change| Urgency::of(change, Some(tip), time));
            let urgency = urgency.filter(|urgency| queue.has_lane_for(*urgency));
            queue.push_write(ask, urgency.unwrap_or(Urgency::Ordinary), came);
        }
    }

    /// Before the term's first batch, changes were placed by this node's own clock. Places them again by its stamp.
    pub fn learn_time(&mut self, time: Time, spaces: &Spaces, now: Now) {
        if self.stamped.is_none() {
            self.stamped = Some((time, now.elapsed));
            for ns in Vec::from_iter(self.queues.keys().copied()) {
                self.queues.entry(ns).and_modify(|queue| queue.has_unjudged = true);
                self.rejudge(ns, spaces, now);
            }
        }
    }

    pub fn has_ready(&self) -> bool {
        self.ready + self.next.len() > 0
    }

    /// The bytes of the requests that a batch could take now. It looks at only a few queues, so it may fall short.
    pub fn ready_bytes(&self) -> usize {
        self.next.iter().take(FEW_QUEUES).filter_map(|(_, ns)| Some(self.queues.get(ns)?.bytes)).sum()
    }

    /// Returns how many turns may be taken. No namespace gets two in a round.
    pub fn start_round(&mut self, time: Time, now: Duration) -> usize {
        self.stamped = Some((time, now));
        self.ready += self.next.len();
        for (key, ns) in self.next.drain(..) {
            let app = self.apps.get_mut(&key).expect("an app stays while it has queues");
            self.rota.extend(app.ready.is_empty().then_some(key));
            app.ready.push_back(ns);
        }
        self.ready
    }

    /// The most that any queue may take of `room`, if the shorter ones take all that they have.
    /// None if there are too many to look at.
    pub fn fair_share(&self, room: usize, most_queues: usize) -> Option<usize> {
        if self.bytes <= room {
            return Some(room);
        }
        let queues = (self.queues.len() <= most_queues).then_some(self.queues.values())?;
        let mut sizes: Vec<usize> = queues.filter(|queue| !queue.blocked).map(|queue| queue.bytes).collect();
        sizes.sort_unstable();
        let mut left = room;
        for (at, size) in sizes.iter().enumerate() {
            let share = left / (sizes.len() - at);
            if *size > share {
                return Some(share);
            }
            left -= size;
        }
        Some(room)
    }

    /// Takes the queue whose turn it is. It goes back by [`Queues::put_back`].
    pub fn take_turn(&mut self) -> Option<(NsId, Queue)> {
        let key = self.rota.pop_front()?;
        let app = self.apps.get_mut(&key).expect("the rota lists apps");
        let ns = app.ready.pop_front().expect("the rota lists apps with a queue ready");
        self.rota.extend((!app.ready.is_empty()).then_some(key));
        self.ready -= 1;
        self.leave(key);
        let queue = self.queues.remove(&ns).expect("the rota lists queues");
        self.bytes -= queue.bytes;
        Some((ns, queue))
    }

    pub fn put_back(&mut self, ns: NsId, mut queue: Queue, blocked: bool) {
        if queue.asks().next().is_some() || queue.owes_head {
            queue.blocked = blocked;
            self.bytes += queue.bytes;
            self.apps.entry(queue.app).or_default().queues += 1;
            self.next.extend((!blocked).then_some((queue.app, ns)));
            self.queues.insert(ns, queue);
        }
    }

    /// Puts a queue back, to stay out of the rota until [`Queues::resume`].
    pub fn set_aside(&mut self, ns: NsId, queue: Queue) {
        mark("core.bulk_set_aside");
        self.aside.push_back(ns);
        self.put_back(ns, queue, true);
    }

    pub fn has_aside(&self) -> bool {
        !self.aside.is_empty()
    }

    /// Those that were set aside go first in the next round.
    pub fn resume(&mut self) {
        let later = std::mem::take(&mut self.next);
        std::mem::take(&mut self.aside).into_iter().for_each(|ns| self.unblock(ns));
        self.next.extend(later);
    }

    pub fn unblock(&mut self, ns: NsId) {
        if let Some(queue) = self.queues.get_mut(&ns)
            && std::mem::take(&mut queue.blocked)
        {
            self.next.push((queue.app, ns));
        }
    }
}
