//! Copies a stalled replica's unapplied entries to the end of the journal.
//!
//! The cleaner leaves alone all from the oldest such entry on. So one committee without a majority
//! would keep the whole node from freeing any space, and from erasing what was dropped.

use super::Replica;
use crate::host::Host;
use crate::messages::record::{Record, Step};
use crate::storage::Storage;
use keelway_marks::{mark, rule};
use keelway_store::{Pos, SEGMENT_BYTES};

/// Entries are copied once the journal has gone this far past the first of them,
const BEHIND_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
/// and this many times their own length, so that the copies are a small share of all writes.
const BEHIND_PER_COPIED: u64 = 8;

impl Replica {
    /// Whether its entries should be copied to the journal's end.
    pub fn pins_too_much(&self, storage: &Storage) -> bool {
        let Some(pinned) = self.pinned() else { return false };
        let behind_bytes = storage.end().0 - pinned.0;
        let entries = (self.applied + 1..).map_while(|index| self.raft.entry(index));
        let is_far_behind = behind_bytes >= BEHIND_BYTES
            && behind_bytes >= BEHIND_PER_COPIED * entries.map(|entry| entry.data.len() as u64).sum::<u64>();
        (is_far_behind || pinned.segment() < storage.left_behind) && rule("core.stalled_tails_move")
    }

    /// Where the journal has the batches that it has yet to apply.
    pub fn unapplied_bodies(&self) -> impl Iterator<Item = Pos> {
        self.slots.iter().map(|slot| slot.placed.body)
    }

    /// A checkpoint of the replica must follow, since only that gives the copies a meaning.
    pub(super) fn carry_tail(&mut self, host: &mut Host) {
        mark("core.tail_carried");
        for (index, slot) in (self.applied + 1..).zip(&mut self.slots) {
            let entry = self.raft.entry(index).expect("Raft holds what is not applied");
            let step = Step::Entry { index, term: entry.term, config: entry.config.clone() };
            slot.placed = host.storage.append(&Record::Copy(self.committee, step), entry.data.clone());
        }
    }
}
