//! Finds the roster's [lasting records](Record::lasts) that its best backup lacks, for the stewards to repeat.
//!
//! Every node keeps these entries, so any node that answers and any backup may show one. Only its signatures vouch
//! for it.

use super::revocations::is_signed;
use keelway_format::{Action, Change, Entry, Hash, NsId, Owners, PublicKey, Role};
use keelway_marks::rule;
use keelway_roster::{Lasting, Record, Roster, succession};
use std::collections::{BTreeMap, BTreeSet};

/// The signed ones among `found` that `saved` lacks, each once, in the order of their stamps.
pub(super) fn lacking(saved: &[Entry], found: Vec<Entry>, network: NsId) -> Vec<Entry> {
    let lasts = |entry: &Entry| entry.write.body.ns == network && Lasting::of(entry).is_some();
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

/// The node's key that this entry brings in, if it replaces another.
pub(super) fn heir_in(entry: &Entry) -> Option<PublicKey> {
    if let Record::NodeKey { new, .. } = Lasting::of(entry)?.record { Some(new) } else { None }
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
    let said = Lasting::of(entry).filter(|said| is_stewards || !said.needs_stewards);
    let Some(said) = said.filter(|said| {
        matches!(said.record, Record::Version(_)) || rule("recover.lasting_records_are_repeated")
    }) else {
        return Vec::new();
    };
    match said.record {
        // Its new key is admitted first.
        Record::OperatorKey { old, new } if roster.may_succeed(old, new) => {
            let [admission, _, revocation] = succession(old, new);
            vec![admission, said.repeat().action(), revocation]
        }
        _ if !roster.is_news(&said) => Vec::new(),
        Record::NodeKey { new, .. } => {
            vec![
                said.repeat().action(),
                Action::change(Change::Grant { role: Role::Writer, keys: vec![new] }),
            ]
        }
        _ => vec![said.repeat().action()],
    }
}
