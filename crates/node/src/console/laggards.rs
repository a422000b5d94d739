//! Finds the members that answer, and yet do not store their leader's batches.
//!
//! `keelway status` asks each committee for a new batch. The console only watches, so it goes by the batches that it saw
//! some rounds ago. An idle committee has none, so it also has each node ping its fellow members.

use super::watcher::ROUND;
use crate::survey::{Survey, Trial};
use keelway_format::{Prefix, PublicKey};
use std::collections::{BTreeMap, VecDeque};

/// How many rounds a member has to store a batch.
const ROUNDS: usize = 5;
/// How many rounds a member has to answer a ping, beyond those between two calls to its leader.
const PING_ROUNDS: usize = 3;
/// A node reports an answer for 10 s, so one that is called more seldom cannot show that a member is silent.
const MOST_ROUNDS_BETWEEN_CALLS: usize = 8;

#[derive(Default)]
pub struct Laggards {
    /// Each committee's last index in the latest rounds, oldest first.
    indexes: VecDeque<BTreeMap<Prefix, u64>>,
    /// For each leader and member, the rounds in a row for which the one has had no fresh answer from the other.
    silences: BTreeMap<(PublicKey, PublicKey), usize>,
}

impl Laggards {
    /// Each node is called, and so pings the others, once in `period` rounds.
    pub fn mark_unreached(&mut self, survey: &mut Survey, period: usize) {
        let fresh_ms = (ROUND * (period as u32 + 1)).as_millis() as u64;
        let before = std::mem::take(&mut self.silences);
        for committee in survey.committees.values_mut().filter(|_| period <= MOST_ROUNDS_BETWEEN_CALLS) {
            let Some(leader) = committee.leader.and_then(|key| survey.nodes.get(&key)?.seats.as_ref()) else {
                continue;
            };
            let is_silent = |member: &&PublicKey| {
                **member != leader.node && leader.answered_ms_ago.get(member).is_none_or(|ms| *ms > fresh_ms)
            };
            let is_overdue = |member: &PublicKey| {
                let rounds = 1 + before.get(&(leader.node, *member)).unwrap_or(&0);
                self.silences.insert((leader.node, *member), rounds);
                rounds > 2 * period + PING_ROUNDS
            };
            committee.unreached =
                committee.everyone().filter(is_silent).copied().filter(is_overdue).collect();
        }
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
    }
}
