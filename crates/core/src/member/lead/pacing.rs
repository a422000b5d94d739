//! How often a leader makes batches, and how often it lets gateways and followers send to it.
//!
//! Each message costs its machines a packet and a wake-up, whatever it holds. So every hop waits a small part of the
//! time that a batch takes anyway, and sends what has gathered together. A lone write never waits.

use crate::Tuning;
use keelway_flow::Budget;
use std::time::Duration;

/// A sender's pace is the quickest flight over this.
const SENDS_PER_FLIGHT: u32 = 10;
/// A shorter wait would cost more in timers than it saves in packets.
const LEAST_PACE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct Pacing {
    last_batch_at: Duration,
    /// A running mean of the time from a batch to its certificate.
    pub flight_time: Duration,
    /// The committee is busy from when this is spent until it is whole again.
    writes: Budget,
    is_busy: bool,
}

impl Pacing {
    pub fn proposed(&mut self, writes: usize, tuning: &Tuning, now: Duration) {
        let was_busy = self.is_busy(now);
        self.writes.spend_many(u32::try_from(writes).unwrap_or(u32::MAX), tuning.busy_writes, now);
        (self.is_busy, self.last_batch_at) = (was_busy || self.writes.is_spent(tuning.busy_writes, now), now);
    }

    pub fn landed(&mut self, took: Duration) {
        self.flight_time = (7 * self.flight_time + took) / 8;
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.is_busy && !self.writes.is_whole(now)
    }

    /// When the next batch may be made, while others are in flight. Over a long distance the batches are spread out,
    /// or they would all go at once and then stall.
    pub fn next_batch_at(&self, tuning: &Tuning) -> Duration {
        let spread = self.flight_time * 4 / (3 * tuning.batches_in_flight as u32);
        self.last_batch_at + (self.flight_time * 5 / 6).min(tuning.pace.max(spread))
    }

    /// See [`keelway_peer::Throttle::pace_us`].
    pub fn senders_pace_us(&self, quickest: Option<Duration>, tuning: &Tuning, now: Duration) -> Option<u16> {
        let pace = (quickest.unwrap_or_default() / SENDS_PER_FLIGHT).min(tuning.senders_pace);
        let pace = if pace < LEAST_PACE { Duration::ZERO } else { pace };
        self.is_busy(now).then(|| u16::try_from(pace.as_micros()).unwrap_or(u16::MAX))
    }
}
