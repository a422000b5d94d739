//! Finds the roster's [lasting records](Record::lasts) that its best backup lacks, for the stewards to repeat.
//!
//! Every node keeps these entries, so any node that answers and any backup may show one. Only its signatures vouch
//! for it.

use super::revocations::is_signed;
use keelway_format::{Action, Change, Entry, Hash, NsId, Owners};
use keelway_roster::{Record, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// The signed ones among `found` that `saved` lacks, each once, in the order of their stamps.
pub(super) fn lacking(saved: &[Entry], found: Vec<Entry>, network: NsId) -> Vec<Entry> {
    let lasts = |entry: &Entry| entry.write.body.ns == network && Record::lasting_in(entry).is_some();
    let held = BTreeSet::from_iter(saved.iter().filter(|entry| lasts(entry)).map(|entry| entry.write.hash()));
    let mut lacking = BTreeMap::<Hash, Entry>::new();
    for entry in found.into_iter().filter(lasts) {
        let hash = entry.write.hash();
        if let Some(known) = lacking.get_mut(&hash) {
            known.time = known.time.min(entry.time);
        } else if !held.contains(&hash) && is_signed(&entry.write) {
            lacking.insert(hash, entry);
        }
    }
    let mut lacking = Vec::from_iter(lacking.into_values());
    lacking.sort_by_key(|entry| (entry.time, entry.seq));
    lacking
}

/// Those who have been the stewards since the best backup, which ends with `first`.
pub(super) fn stewards_since(first: &Owners, rotations: &[Entry]) -> Vec<Owners> {
    let changes = rotations.iter().flat_map(|entry| entry.write.body.action.changes());
    let later = changes.filter_map(|change| match change {
        Change::SetOwners(owners) | Change::Recover(owners) => Some(owners),
        _ => None,
    });
    [first].into_iter().chain(later).cloned().collect()
}

/// What the stewards write in place of a lost entry. It is nothing if the entry would not count in `roster`.
pub(super) fn repeat(entry: &Entry, stewards: &[Owners], roster: &Roster) -> Vec<Action> {
    let is_stewards = stewards.iter().any(|owners| owners.are_signers(&entry.write.signers));
    match Record::lasting_in(entry) {
        Some(record @ Record::Version(version)) if is_stewards && version > roster.version() => {
            vec![record.action()]
        }
        _ => Vec::new(),
    }
}
