//! Finds the members that answer, and yet do not store their leader's batches.
//!
//! `keelway status` asks each committee for a new batch. The console only watches, so it goes by the batches that it saw
//! some rounds ago.

use crate::survey::{Survey, Trial};
use keelway_format::Prefix;
use std::collections::{BTreeMap, VecDeque};

/// How many rounds a member has to store a batch.
const ROUNDS: usize = 5;

/// Each committee's last index in the latest rounds, oldest first.
#[derive(Default)]
pub struct Laggards(VecDeque<BTreeMap<Prefix, u64>>);

impl Laggards {
    pub fn mark(&mut self, survey: &mut Survey) {
        self.0.push_back(survey.committees.iter().map(|(prefix, one)| (*prefix, one.last_index)).collect());
        let due = if self.0.len() > ROUNDS { self.0.pop_front() } else { None };
        for (prefix, index) in due.unwrap_or_default() {
            if let Some(committee) = survey.committees.get_mut(&prefix).filter(|one| one.leader.is_some()) {
                let before = index.min(committee.last_index).checked_sub(1);
                committee.trial = before.map(|after_index| Trial { after_index, certified: true });
            }
        }
    }
}
