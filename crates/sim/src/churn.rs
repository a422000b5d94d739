//! Fails a run in which terms, messages or chores grow without progress.
//!
//! A run that ends well can still have spent its storm passing the lead round a thousand times a second.
//! Faults and commands rightly cause elections and messages, so counting starts again at each of them.

use crate::world::{Failure, World};
use keelway_format::Prefix;
use std::collections::BTreeMap;
use std::time::Duration;

/// The terms that one committee may begin while nothing is done to the world.
const MAX_TERMS: u32 = 12;
/// The messages that one node may send another in each of several seconds in which no client is given anything.
const MAX_MESSAGES: u32 = 1_000;
/// A backlog that is answered all at once after a thaw can fall across two seconds. A loop goes on.
const LOUD_SECONDS: u32 = 3;
/// The jobs on its index that one node may run while no client is given anything.
const MAX_INDEX_JOBS: u32 = 20_000;
/// Two logs that are further apart than this are not just busy.
const LEAST_LAG: u64 = 32;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Churn {
    terms: BTreeMap<Prefix, u32>,
    /// By sender and receiver: the count in this second, and how many loud seconds came just before it.
    messages: BTreeMap<(usize, usize), (u32, u32)>,
    messages_since: Duration,
    /// How many entries apart two loud nodes were when they were last excused.
    lags: BTreeMap<(usize, usize), u64>,
    index_jobs: BTreeMap<usize, u32>,
}

impl Churn {
    /// A fault has begun or ended, or an operator has given a command.
    pub fn disturb(&mut self) {
        self.terms.clear();
        self.progress();
    }

    pub fn progress(&mut self) {
        self.index_jobs.clear();
        self.messages.clear();
        self.lags.clear();
    }
}

impl World {
    pub(crate) fn count_term(&mut self, committee: Prefix) {
        let terms = self.churn.terms.entry(committee).or_default();
        *terms += 1;
        if *terms > MAX_TERMS {
            self.fail(Failure::Churn(format!("the terms of {committee}")));
        }
    }

    pub(crate) fn count_index_job(&mut self, node: usize) {
        self.hosts[node].index_jobs += 1;
        let count = self.churn.index_jobs.entry(node).or_default();
        *count += 1;
        if *count > MAX_INDEX_JOBS {
            self.fail(Failure::Churn(format!("n{node}'s jobs on its index")));
        }
    }

    pub(crate) fn count_message(&mut self, from: usize, to: usize) {
        if self.churn.messages_since + SECOND <= self.now {
            self.churn.messages.retain(|_, (count, loud)| {
                *loud += 1;
                std::mem::take(count) > MAX_MESSAGES
            });
            self.churn.messages_since = self.now;
        }
        let (count, loud) = self.churn.messages.entry((from, to)).or_default();
        *count += 1;
        if *count > MAX_MESSAGES && *loud + 1 >= LOUD_SECONDS && !self.is_catching_up(from, to) {
            self.fail(Failure::Churn(format!("n{from}'s messages to n{to}")));
        }
    }

    /// A small window makes a long log take many messages. They are counted afresh for as long as the lag shrinks.
    fn is_catching_up(&mut self, from: usize, to: usize) -> bool {
        let [ours, theirs] = [from, to].map(|node| self.status(node).map_or(Vec::new(), |one| one.replicas));
        let pairs = ours
            .iter()
            .filter_map(|one| Some((one, theirs.iter().find(|other| other.committee == one.committee)?)));
        let lag = pairs.map(|(one, other)| one.last_index.abs_diff(other.last_index)).max().unwrap_or(0);
        let shrinks = lag > LEAST_LAG && self.churn.lags.insert((from, to), lag).is_none_or(|was| lag < was);
        if shrinks {
            self.churn.messages.remove(&(from, to));
        }
        shrinks
    }
}
