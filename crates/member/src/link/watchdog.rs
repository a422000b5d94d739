//! Notices that jobs have stopped coming back. Such a node still answers pings, so no other would take
//! its committees over.

use crate::Lane;
use crate::link::strain::Flushes;
use keelway_marks::rule;
use std::collections::VecDeque;
use std::time::Duration;

/// A lane that is merely overloaded finishes something in far less.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(5);
/// A job on the index may end a table, begin a file and replace the list of tables, and each of those flushes.
const FLUSHES_PER_INDEX_JOB: u32 = 8;
const LANES: [Lane; 4] = [Lane::Journal, Lane::Index, Lane::Read, Lane::Cpu];

#[derive(Default)]
pub struct Watchdog {
    lanes: [Watched; LANES.len()],
    /// Added to [`HUNG_AFTER`] while the whole node is slow.
    patience: Duration,
    flushes: Flushes,
    is_hung: bool,
}

#[derive(Default)]
struct Watched {
    /// When each job that is out was issued, in order.
    out: VecDeque<Duration>,
    /// When a job last came back that shows that the others are only waiting for their turn.
    moved_at: Duration,
}

impl Watchdog {
    pub fn issued(&mut self, lane: Lane, now: Duration) {
        self.lanes[lane as usize].out.push_back(now);
    }

    pub fn finished(&mut self, (lane, issued_at): (Lane, Duration), now: Duration) {
        let watched = &mut self.lanes[lane as usize];
        if let Some(at) = watched.out.iter().position(|at| *at == issued_at) {
            watched.out.remove(at);
        }
        // Reads run side by side, and one can hang on a bad sector while the others come back.
        if lane != Lane::Read {
            watched.moved_at = now;
        }
    }

    /// A disk that has ended its flushes this slowly is not hung while it keeps that pace.
    pub fn expect(&mut self, flushes: Flushes) {
        if rule("core.slow_disks_do_not_hang") {
            self.flushes = flushes;
        }
    }

    /// Returns whether a lane has just come to count as hung.
    pub fn tick(&mut self, now: Duration, patience: Duration) -> bool {
        self.patience = patience;
        let is_hung = self.due().is_some_and(|due| due <= now);
        !std::mem::replace(&mut self.is_hung, is_hung) && is_hung
    }

    pub(crate) fn is_hung(&self) -> bool {
        self.is_hung && rule("core.hung_lanes_hand_over")
    }

    /// Whether this lane is among those that hang.
    pub fn hangs(&self, lane: Lane, now: Duration) -> bool {
        self.is_hung && self.due_of(lane).is_some_and(|due| due <= now)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due().filter(|_| !self.is_hung)
    }

    fn due(&self) -> Option<Duration> {
        LANES.into_iter().filter_map(|lane| self.due_of(lane)).min()
    }

    fn due_of(&self, lane: Lane) -> Option<Duration> {
        let watched = &self.lanes[lane as usize];
        let oldest = watched.out.front()?;
        let for_flushes = match lane {
            Lane::Journal => self.flushes.steady + self.flushes.steady / 4,
            Lane::Index => FLUSHES_PER_INDEX_JOB * self.flushes.last,
            Lane::Read | Lane::Cpu => Duration::ZERO,
        };
        Some(watched.moved_at.max(*oldest) + HUNG_AFTER.max(for_flushes) + self.patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the node counts as hung after one job has stayed out while others of its kind came back.
    fn hangs_behind_others(lane: Lane) -> bool {
        let mut watchdog = Watchdog::default();
        watchdog.issued(lane, Duration::ZERO);
        for now in (1..10).map(Duration::from_secs) {
            watchdog.issued(lane, now);
            watchdog.finished((lane, now), now);
            watchdog.tick(now, Duration::ZERO);
        }
        let was_hung = watchdog.is_hung();
        watchdog.finished((lane, Duration::ZERO), Duration::from_secs(10));
        watchdog.tick(Duration::from_secs(20), Duration::ZERO);
        assert!(!watchdog.is_hung() && watchdog.deadline().is_none());
        was_hung
    }

    #[test]
    fn one_read_hangs_though_others_come_back() {
        assert!(hangs_behind_others(Lane::Read));
    }

    #[test]
    fn a_check_that_waits_for_its_turn_does_not_hang() {
        assert!(!hangs_behind_others(Lane::Cpu));
    }
}
