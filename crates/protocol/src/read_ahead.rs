//! How much each read may fetch ahead of its consumer, within one budget for the client.
//!
//! A read may use whatever the others leave. Consumers that have stalled can use up the budget, so a read
//! always gets an even part of it, in smaller pages if need be. The reads of one group get no such part each.

use crate::api::Tuning;

#[derive(Default)]
pub(crate) struct Budget {
    used_bytes: usize,
}

/// One read's part in the budget.
#[derive(Default)]
pub(crate) struct Share {
    /// What it holds or has asked for, beyond the least that every read may.
    pub used_bytes: usize,
    /// How much of that is in pages behind a gap, if the read is in a group.
    pub early_bytes: usize,
    /// The pages that count against that group's window.
    pub pages_asked: usize,
}

impl Budget {
    pub fn has_room(&self, tuning: &Tuning) -> bool {
        self.used_bytes < tuning.all_read_ahead_bytes
    }

    /// The most that this read may hold now, as one of `reads`.
    pub fn allowance(&self, share: &Share, reads: usize, tuning: &Tuning) -> usize {
        let free = tuning.all_read_ahead_bytes.saturating_sub(self.used_bytes - share.used_bytes);
        let even = tuning.all_read_ahead_bytes / reads.max(1);
        free.max(even).clamp(tuning.least_read_ahead_bytes(), tuning.read_ahead_bytes)
    }

    pub fn charge(&mut self, share: &mut Share, held_bytes: usize, tuning: &Tuning) {
        self.used_bytes -= share.used_bytes;
        share.used_bytes = held_bytes.saturating_sub(tuning.least_read_ahead_bytes());
        self.used_bytes += share.used_bytes;
    }
}
