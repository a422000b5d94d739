//! Whether a leader's batches are slow because its link is full.
//!
//! Slow disks and slow checks delay a certificate just as much, and then moving readers to the followers gains nothing.
//! An echo waits only for the link, behind the pages that were sent before it.

use std::time::Duration;

/// An echo that has been out for this long is taken for lost.
const LOST_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LinkGauge {
    /// When the last echoes left, and how long the first of them took to come back.
    last: Option<(Duration, Option<Duration>)>,
    /// How long the round before took.
    earlier: Duration,
}

impl LinkGauge {
    /// The last round trip, or longer if the next is already known to be.
    pub fn round_trip(&self, now: Duration) -> Duration {
        self.last.map_or(Duration::ZERO, |(at, took)| took.unwrap_or(self.earlier.max(now - at)))
    }

    /// Whether to send echoes now. Rounds are at least `gap` apart.
    pub fn starts_round(&mut self, gap: Duration, now: Duration) -> bool {
        let is_due = self.last.is_none_or(|(at, took)| at + took.map_or(LOST_AFTER, |_| gap) <= now);
        if is_due {
            (self.earlier, self.last) = (self.round_trip(now), Some((now, None)));
        }
        is_due
    }

    pub fn echoed(&mut self, sent_us: u64, now: Duration) {
        if let Some((at, took)) = self.last.as_mut().filter(|(at, _)| at.as_micros() == sent_us.into()) {
            took.get_or_insert(now - *at);
        }
    }
}
