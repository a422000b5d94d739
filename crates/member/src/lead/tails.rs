//! Keeps each namespace's uncommitted entries within what a recovery can [withhold](Withheld).
//!
//! A member hears of a commit no later than of the next batch. So what it does not know to be committed was once all in
//! flight together, and if it is the last survivor, that must fit the one batch which releases it.

use crate::replica::Replica;
use keelway_format::{NsId, limits};
use keelway_marks::rule;
use keelway_recover::{TAIL_BYTES, Withheld};
use std::collections::BTreeMap;

/// Batches of fewer bytes than this are within the limit, however short their entries are.
const SURELY_SHORT_BYTES: usize = TAIL_BYTES / 2 / (limits::LEAST_ENTRY_BYTES / size_of::<u32>());

/// The weight of each namespace's uncommitted entries, if that may matter.
pub(super) struct Tails(BTreeMap<NsId, usize>);

impl Tails {
    pub fn of(replica: &Replica) -> Self {
        let bytes: usize = replica.unsettled_batches().map(|batch| batch.data.len()).sum();
        let mut weights = BTreeMap::new();
        for batch in replica.unsettled_batches().filter(|_| bytes >= SURELY_SHORT_BYTES) {
            for place @ (section, _) in batch.sections().filter(|(section, _)| section.accepted.count > 0) {
                *weights.entry(section.ns).or_default() += Withheld::weight(&batch.entries(place));
            }
        }
        Self(weights)
    }

    /// The largest share that the namespace may have of the next batch, if any. A section ends one write past its share.
    pub fn room_for(&self, ns: NsId) -> Option<usize> {
        let flying = self.0.get(&ns).filter(|_| rule("core.tails_fit_one_batch")).unwrap_or(&0);
        (TAIL_BYTES - limits::WRITE_BYTES).checked_sub(*flying)
    }
}
