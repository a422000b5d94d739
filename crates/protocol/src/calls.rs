//! Open requests: which are due to be sent, which have waited longest, and which have run out of time.

use crate::outcome::Doubt;
use keelway_format::wire::Tag;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A time that never comes.
pub(crate) const NEVER: Duration = Duration::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its owner will say when to send it.
    Held,
    Queued,
    /// To be queued at this time.
    Resting(Duration),
    Sent,
    /// Answered, and still open: a running follow, or a page that is being checked.
    Answered,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owed {
    pub since: Duration,
    pub tag: Tag,
}

pub(crate) struct Call<T> {
    pub what: T,
    pub doubt: Doubt,
    /// How often it has been turned away.
    pub tries: u32,
    stage: Stage,
    give_up: Duration,
    /// Since when the present node has owed an answer.
    since: Option<Duration>,
    /// Until when it may [postpone](Calls::postpone) that.
    postponed_until: Option<Duration>,
    has_turn: bool,
}

impl<T> Call<T> {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Whether it has ever gone to a node.
    pub fn was_sent(&self) -> bool {
        self.doubt != Doubt::Unreachable
    }

    /// For how long the present node has owed an answer.
    pub fn waited(&self, now: Duration) -> Duration {
        now.saturating_sub(self.since.unwrap_or(now))
    }

    pub fn give_up(&self) -> Duration {
        self.give_up
    }

    fn timer(&self) -> Duration {
        if let Stage::Resting(until) = self.stage { until.min(self.give_up) } else { self.give_up }
    }
}

pub(crate) struct Calls<T> {
    open: BTreeMap<Tag, Box<Call<T>>>,
    timers: BTreeSet<(Duration, Tag)>,
    queue: VecDeque<Tag>,
    /// How many have a `since`.
    owed: usize,
    turns: usize,
}

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), timers: BTreeSet::new(), queue: VecDeque::new(), owed: 0, turns: 0 }
    }
}

impl<T> Calls<T> {
    pub fn insert(&mut self, tag: Tag, what: T, give_up: Duration, stage: Stage) {
        let call = Call {
            what,
            doubt: Doubt::Unreachable,
            tries: 0,
            stage,
            give_up,
            since: None,
            postponed_until: None,
            has_turn: false,
        };
        self.timers.insert((call.timer(), tag));
        self.open.insert(tag, Box::new(call));
        if stage == Stage::Queued {
            self.queue.push_back(tag);
        }
    }

    pub fn remove(&mut self, tag: Tag) -> Option<Box<Call<T>>> {
        let call = self.open.remove(&tag)?;
        self.timers.remove(&(call.timer(), tag));
        self.owed -= usize::from(call.since.is_some());
        self.turns -= usize::from(call.has_turn);
        if self.open.is_empty() {
            self.queue.clear();
        }
        Some(call)
    }

    pub fn get(&self, tag: Tag) -> Option<&Call<T>> {
        self.open.get(&tag).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, tag: Tag) -> Option<&mut Call<T>> {
        self.open.get_mut(&tag).map(Box::as_mut)
    }

    pub fn tags(&self) -> Vec<Tag> {
        self.open.keys().copied().collect()
    }

    /// The calls that wait for a node's answer.
    pub fn sent(&self) -> Vec<Tag> {
        self.open.iter().filter(|(_, call)| call.stage == Stage::Sent).map(|(tag, _)| *tag).collect()
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn set(&mut self, tag: Tag, stage: Stage) {
        self.change(tag, |call| {
            (call.stage, call.has_turn) = (stage, false);
            if stage == Stage::Answered {
                call.since = None;
            }
        });
        if stage == Stage::Queued {
            self.queue.push_back(tag);
        }
    }

    /// Counts a call that is about to be sent among the [`Calls::turns`], until its stage is next set or it ends.
    pub fn give_turn(&mut self, tag: Tag) {
        self.change(tag, |call| call.has_turn = true);
    }

    pub fn turns(&self) -> usize {
        self.turns
    }

    /// The call waits in the client, because the node is full.
    pub fn hold_back(&mut self, tag: Tag) {
        self.change(tag, |call| (call.stage, call.doubt) = (Stage::Held, Doubt::Busy));
    }

    /// The call has proved itself: it has no time limit from now on, and its back-off starts afresh.
    pub fn keep_open(&mut self, tag: Tag) {
        self.change(tag, |call| (call.give_up, call.tries) = (NEVER, 0));
    }

    pub fn set_give_up(&mut self, tag: Tag, give_up: Duration) {
        self.change(tag, |call| call.give_up = give_up);
    }

    /// The time that the call has waited so far is not held against the node.
    pub fn excuse(&mut self, tag: Tag) {
        self.change(tag, |call| call.since = None);
    }

    /// The waits of the calls that `is_held` picks begin again now. On one connection that ends `most` after the first
    /// time, or half way from then to the time-out.
    pub fn postpone(&mut self, now: Duration, most: Duration, is_held: impl Fn(&T) -> bool) {
        for call in self.open.values_mut().filter(|call| is_held(&call.what)) {
            let Some(since) = &mut call.since else { continue };
            let until =
                *call.postponed_until.get_or_insert(now + most.min(call.give_up.saturating_sub(now) / 2));
            *since = now.min(until).max(*since);
        }
    }

    /// Notes that the call is going out now.
    pub fn send(&mut self, tag: Tag, now: Duration) -> Option<&mut T> {
        let call = self.change(tag, |call| {
            call.stage = Stage::Sent;
            call.since.get_or_insert(now);
            if call.doubt == Doubt::Unreachable {
                call.doubt = Doubt::NoAnswer;
            }
        });
        call.map(|call| &mut call.what)
    }

    pub fn next_queued(&mut self) -> Option<Tag> {
        let is_queued = |tag: &Tag| self.open.get(tag).is_some_and(|call| call.stage == Stage::Queued);
        std::iter::from_fn(|| self.queue.pop_front()).find(is_queued)
    }

    /// Queues the calls that have rested, and names one whose time is up, for the caller to remove.
    pub fn next_expired(&mut self, now: Duration) -> Option<(Tag, Doubt)> {
        while let Some(&(_, tag)) = self.timers.first().filter(|(at, _)| *at <= now) {
            let call = &self.open[&tag];
            if call.give_up <= now {
                return Some((tag, call.doubt));
            }
            self.set(tag, Stage::Queued);
        }
        None
    }

    /// The connection is gone: all that isn't held is queued for the next one, oldest first.
    pub fn rewind(&mut self) {
        self.queue.clear();
        for tag in self.tags() {
            if self
                .change(tag, |call| (call.since, call.postponed_until) = (None, None))
                .is_some_and(|call| call.stage != Stage::Held)
            {
                self.set(tag, Stage::Queued);
            }
        }
    }

    pub fn is_owed_an_answer(&self) -> bool {
        self.owed > 0
    }

    /// The call that has waited longest on the present node. A follow that is asked for again keeps its low tag.
    pub fn oldest(&self) -> Option<Owed> {
        let mut owed =
            self.open.iter().filter_map(|(tag, call)| Some(Owed { since: call.since?, tag: *tag }));
        if keelway_marks::rule("longest-wait-counts") { owed.take(self.owed).min() } else { owed.next() }
    }

    pub fn deadline(&self) -> Duration {
        self.timers.first().map_or(NEVER, |(at, _)| *at)
    }

    fn change(&mut self, tag: Tag, change: impl FnOnce(&mut Call<T>)) -> Option<&mut Call<T>> {
        let call = self.open.get_mut(&tag)?;
        let (timer, owed, had_turn) = (call.timer(), call.since.is_some(), call.has_turn);
        change(call);
        self.owed = self.owed + usize::from(call.since.is_some()) - usize::from(owed);
        self.turns = self.turns + usize::from(call.has_turn) - usize::from(had_turn);
        if call.timer() != timer {
            self.timers.remove(&(timer, tag));
            self.timers.insert((call.timer(), tag));
        }
        Some(call)
    }
}
