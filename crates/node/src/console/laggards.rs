//! Finds the members that answer, and yet do not store their leader's batches.
//!
//! `keelway status` asks each committee for a new batch. The console only watches, so it goes by the batches that it saw
//! some rounds ago. An idle committee has none, so it also has each node ping its fellow members.

use super::watcher::ROUND;
use crate::survey::{Pair, Survey, Trial};
use keelway_format::Prefix;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many rounds a member has to store a batch, and a committee to elect a leader.
const ROUNDS: usize = 5;
/// How many rounds a member has to answer a ping, beyond those between two calls to the other.
const PING_ROUNDS: usize = 3;
/// A node reports an answer for 10 s, so one that is called more seldom cannot show that a member is silent.
const MOST_ROUNDS_BETWEEN_CALLS: usize = 8;

#[derive(Default)]
pub struct Laggards {
    /// Each committee's last index in the latest rounds, oldest first.
    indexes: VecDeque<BTreeMap<Prefix, u64>>,
    /// The rounds in a row for which neither of two members has had a fresh answer from the other.
    silences: BTreeMap<Pair, usize>,
    /// The rounds in a row for which a committee has had no leader.
    leaderless: BTreeMap<Prefix, usize>,
}

impl Laggards {
    /// Each node is called, and so pings the others, once in `period` rounds.
    pub fn mark_cuts(&mut self, survey: &mut Survey, period: usize) {
        let fresh_ms = (ROUND * (period as u32 + 1)).as_millis() as u64;
        let hears = |one, other| {
            let seats = survey.nodes.get(one).and_then(|node| node.seats.as_ref());
            seats.and_then(|seats| seats.answered_ms_ago.get(other)).is_some_and(|ms| *ms <= fresh_ms)
        };
        let committees = survey.committees.values().filter(|_| period <= MOST_ROUNDS_BETWEEN_CALLS);
        let pairs = BTreeSet::from_iter(committees.flat_map(|committee| survey.pairs(committee)));
        let silent = pairs.iter().filter(|Pair(one, other)| !hears(one, other) && !hears(other, one));
        let cuts = lasting(&mut self.silences, silent.copied(), 2 * period + PING_ROUNDS);
        survey.heed_cuts(&cuts);
    }

    pub fn mark(&mut self, survey: &mut Survey) {
        self.indexes
            .push_back(survey.committees.iter().map(|(prefix, one)| (*prefix, one.last_index)).collect());
        let due = if self.indexes.len() > ROUNDS { self.indexes.pop_front() } else { None };
        for (prefix, index) in due.unwrap_or_default() {
            if let Some(committee) = survey.committees.get_mut(&prefix).filter(|one| one.leader.is_some()) {
                let before = index.min(committee.last_index).checked_sub(1);
                committee.trial = before.map(|after_index| Trial { after_index, certified: true });
            }
        }
        let leaderless = survey.committees.iter().filter(|(_, one)| survey.is_leaderless(one));
        for prefix in lasting(&mut self.leaderless, leaderless.map(|(prefix, _)| *prefix), ROUNDS) {
            survey.committees.entry(prefix).and_modify(|one| one.trial = Some(Trial::failed(one)));
        }
    }
}

/// Counts one more round for each of `now`, forgets the others, and returns those that have lasted over `rounds`.
fn lasting<T: Copy + Ord>(
    counts: &mut BTreeMap<T, usize>,
    now: impl Iterator<Item = T>,
    rounds: usize,
) -> BTreeSet<T> {
    *counts = now.map(|one| (one, 1 + counts.get(&one).unwrap_or(&0))).collect();
    counts.iter().filter(|(_, count)| **count > rounds).map(|(one, _)| *one).collect()
}
