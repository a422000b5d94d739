//! Lets catch-up outrun any log.
//!
//! Each round, from the leader or from a witness, copies what was written during the one before. At a
//! fixed rate that never ends if the log is faster, so from the third round in a row on, each may go
//! twice as fast as the last.

use keelway_marks::rule;
use std::time::Duration;

/// A round that begins within this time of the last one's end is in a row with it.
const IN_A_ROW: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(super) struct Rounds {
    ended: u32,
    ended_at: Duration,
}

impl Rounds {
    /// Returns how many times the node's rate this round may go.
    pub fn begin(&mut self, now: Duration) -> usize {
        if now > self.ended_at + IN_A_ROW || !rule("core.later_rounds_go_faster") {
            self.ended = 0;
        }
        1 << self.ended.saturating_sub(1).min(MAX_DOUBLINGS)
    }

    pub fn end(&mut self, now: Duration) {
        (self.ended, self.ended_at) = (self.ended.saturating_add(1), now);
    }
}
