//! Notices that a lane's jobs have stopped coming back. Such a node still answers pings, so no other
//! would take its committees over.

use crate::Lane;
use std::collections::BTreeMap;
use std::time::Duration;

/// A lane that is merely overloaded finishes something in far less.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(5);

/// The lanes with jobs out: how many, and when the lane last moved.
#[derive(Default)]
pub(crate) struct Watchdog {
    lanes: BTreeMap<Lane, (usize, Duration)>,
    /// Added to [`HUNG_AFTER`] while the whole node is slow.
    patience: Duration,
    is_hung: bool,
}

impl Watchdog {
    pub fn issued(&mut self, lane: Lane, now: Duration) {
        self.lanes.entry(lane).or_insert((0, now)).0 += 1;
    }

    pub fn finished(&mut self, lane: Lane, now: Duration) {
        if let Some((out @ 2.., _)) = self.lanes.remove(&lane) {
            self.lanes.insert(lane, (out - 1, now));
        }
    }

    /// Returns whether a lane has just come to count as hung.
    pub fn tick(&mut self, now: Duration, patience: Duration) -> bool {
        self.patience = patience;
        let is_hung = self.due().is_some_and(|due| due <= now);
        !std::mem::replace(&mut self.is_hung, is_hung) && is_hung
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung && keelway_marks::rule("core.hung_lanes_hand_over")
    }

    /// Whether this lane is among those that hang.
    pub fn hangs(&self, lane: Lane, now: Duration) -> bool {
        self.is_hung && self.lanes.get(&lane).is_some_and(|(_, moved_at)| self.due_after(*moved_at) <= now)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due().filter(|_| !self.is_hung)
    }

    fn due(&self) -> Option<Duration> {
        self.lanes.values().map(|(_, moved_at)| self.due_after(*moved_at)).min()
    }

    fn due_after(&self, moved_at: Duration) -> Duration {
        moved_at + HUNG_AFTER + self.patience
    }
}
