//! What a write adds to a policy, which is kept for ever and held in memory.
//!
//! A policy's size is counted in items: each key that a grant or revocation names is one, and so is
//! every other policy entry. A revocation of granted keys was paid for by their grants, and counts for nothing.
//! Leaders use these answers to admit writes. The accept function never does,
//! so a log is valid at any size.

use crate::Log;
use crate::policy::Policy;
use keelway_format::{Action, Change, Grants, PublicKey, Seq, Write};

/// How many items of settings and revocations a namespace may take in a row without being metered.
pub const FREE_ITEMS_IN_A_ROW: u64 = 1024;
/// A full policy takes settings and revocations until it is over its limit by the limit over this.
const RESERVE_DIVISOR: u64 = 16;

/// The size of a policy, and of the settings and revocations that end its log.
#[derive(Clone, Debug, Default)]
pub(crate) struct Size {
    items: u64,
    /// The numbers of the latest unbroken run of settings and revocations.
    run: std::ops::Range<Seq>,
    run_items: u64,
}

fn items(action: &Action) -> u64 {
    let of = |change: &Change| match change {
        Change::Grant { keys, .. } | Change::Revoke { keys, .. } => keys.len() as u64,
        _ => 1,
    };
    match action {
        Action::Change(change) => of(change),
        Action::Create(first) => 1 + first.changes.iter().map(of).sum::<u64>(),
        data => data.is_policy().into(),
    }
}

/// The change, if it is a setting or a revocation.
pub fn guard(action: &Action) -> Option<&Change> {
    match action {
        Action::Change(change) if !matches!(**change, Change::Grant { .. }) => Some(change),
        _ => None,
    }
}

impl Policy {
    /// Counts an entry that is about to be folded in.
    pub(crate) fn count(&mut self, action: &Action, seq: Seq) {
        let (items, size) = (if is_essential(self, action) { 0 } else { items(action) }, &mut self.size);
        size.items += items;
        if guard(action).is_some() {
            if seq != size.run.end {
                (size.run.start, size.run_items) = (seq, 0);
            }
            (size.run.end, size.run_items) = (seq + 1, size.run_items + items);
        }
    }

    /// How many items it holds.
    pub fn items(&self) -> u64 {
        self.size.items
    }

    /// Whether this is a revocation that takes something from at least half of the keys that it lists.
    /// The grants in the log bound how many of these there can be.
    pub fn takes_rights_away(&self, action: &Action) -> bool {
        let Some(Change::Revoke { keys, grants }) = guard(action) else { return false };
        let falls = *grants == Grants::Fall;
        let loses = |key: &&PublicKey| self.keys.table.get(key).is_some_and(|record| record.can_lose(falls));
        let mut losers: Vec<&PublicKey> = keys.iter().filter(loses).collect();
        losers.sort_unstable();
        losers.dedup();
        2 * losers.len() >= keys.len()
    }
}

impl Log {
    /// Whether an accepted write is taken whatever its app's quota, a block or a full disk says. A namespace
    /// that takes no other writes can take only a bounded number of these.
    pub fn is_free(&self, action: &Action) -> bool {
        let (Some(change), Some(policy)) = (guard(action), self.policy()) else { return false };
        let Size { run, run_items, .. } = &policy.size;
        let next = self.size() + 1;
        let (run_start, run_items) = if run.end == next { (run.start, *run_items) } else { (next, 0) };
        let drops_data = matches!(*change, Change::Trim { floor } if policy.floor() < floor.min(run_start));
        drops_data || run_items + items(action) <= FREE_ITEMS_IN_A_ROW || is_essential(policy, action)
    }

    /// Whether the policy may grow by an accepted write, if it is to hold `limit` items.
    pub fn has_room_for(&self, write: &Write, limit: u64) -> bool {
        let action = &write.body.action;
        let limit = limit + guard(action).map_or(0, |_| limit / RESERVE_DIVISOR);
        self.policy().is_none_or(|policy| {
            policy.items() + items(action) <= limit
                || is_essential(policy, action)
                || Policy::entry_for(Some(policy), write).is_none()
        })
    }
}

/// Whether the change can happen only once, or once for each key that was granted.
fn is_essential(policy: &Policy, action: &Action) -> bool {
    match guard(action) {
        Some(Change::Delete) => true,
        Some(Change::Close) => policy.closed_at().is_none(),
        _ => policy.takes_rights_away(action),
    }
}
