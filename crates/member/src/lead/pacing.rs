//! How often a leader makes batches, and how often it lets gateways and followers send to it.
//!
//! Each message costs its machines a packet and a wake-up, whatever it holds. So every hop waits a small part of the
//! time that a batch takes anyway, and sends what has gathered together. A lone write never waits.

use crate::Tuning;
use crate::host::Host;
use crate::link::beat::Load;
use crate::messages::batch::Batch;
use keelway_flow::{Budget, Rate};
use std::time::Duration;

/// Once the largest batch's size over this is ready, waiting for more saves little and would limit the committee's rate.
const LARGE_BATCH_DIVISOR: usize = 2;
/// A sender's pace is half a beat, or the quickest flight over this if that is longer.
const SENDS_PER_FLIGHT: u32 = 10;
/// A shorter wait would cost more in timers than it saves in packets.
const LEAST_PACE: Duration = Duration::from_micros(250);
const RARE_BATCHES: Rate = Rate::new(32, 16);

fn is_large(ready_bytes: usize, tuning: &Tuning) -> bool {
    ready_bytes >= tuning.batch_bytes / LARGE_BATCH_DIVISOR
}

/// How many batches may be in flight, with the next. Small ones leave room for the backlog that follows a stall.
pub(super) fn most_flights(ready_bytes: usize, tuning: &Tuning) -> usize {
    let most = tuning.batches_in_flight;
    if is_large(ready_bytes, tuning) { most } else { most.min(tuning.small_batches_in_flight) }
}

#[derive(Default)]
pub(super) struct Pacing {
    batches: Budget,
    last_batch_at: Duration,
    /// A running mean of the time from a batch to its certificate.
    pub flight_time: Duration,
    last_flight: Duration,
    load: Load,
    /// The last leader's pace, which holds until this one has timed a batch.
    inherited: Duration,
}

impl Pacing {
    pub fn new(pace: Option<Duration>, now: Duration) -> Self {
        let load = pace.map_or_else(Load::default, |_| Load::busy(now));
        Self { load, inherited: pace.unwrap_or_default(), ..Self::default() }
    }

    /// A write has come.
    pub fn offered(&mut self, host: &mut Host) {
        for load in [&mut self.load, &mut host.link.beat.load] {
            load.add_write(&host.tuning, host.now.elapsed);
        }
    }

    pub fn proposed(&mut self, batch: &Batch, members: usize, host: &mut Host) {
        let (writes, tuning, now) = (batch.write_count(), &host.tuning, host.now.elapsed);
        host.link.beat.proposed(writes, members, tuning, now);
        self.last_batch_at = now;
        self.batches.spend(RARE_BATCHES, now);
    }

    pub fn are_batches_rare(&self, now: Duration) -> bool {
        !self.batches.is_spent(RARE_BATCHES, now)
    }

    pub fn landed(&mut self, proposed_at: Duration, host: &mut Host) {
        host.link.beat.certified(proposed_at);
        let took = host.now.elapsed - proposed_at;
        (self.flight_time, self.last_flight) = ((7 * self.flight_time + took) / 8, took);
    }

    /// About how long the next batch will wait for its certificate, if the oldest in flight has waited so long.
    pub fn service(&self, oldest: Option<Duration>) -> Duration {
        self.flight_time.max(self.last_flight).max(oldest.unwrap_or_default())
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.load.is_busy(now)
    }

    /// When the next batch may be made. While others are in flight over a long distance the batches are spread out,
    /// or they would all go at once and then stall.
    pub fn next_batch_at(&self, has_flights: bool, ready_bytes: usize, host: &Host) -> Duration {
        let (tuning, now) = (&host.tuning, host.now.elapsed);
        let is_large = is_large(ready_bytes, tuning);
        let (beat, pace) =
            if is_large { (now, Duration::ZERO) } else { (host.link.beat.next_at(now), tuning.pace) };
        let spread = self.flight_time * 4 / (3 * most_flights(ready_bytes, tuning) as u32);
        let gap = (self.flight_time * 5 / 6).min(pace.max(spread));
        if has_flights { beat.max(self.last_batch_at + gap) } else { beat }
    }

    /// See [`keelway_peer::Throttle::pace_us`].
    pub fn senders_pace_us(&self, quickest: Option<Duration>, host: &Host) -> Option<u16> {
        let for_distance = quickest.map_or(self.inherited, |quickest| quickest / SENDS_PER_FLIGHT);
        let pace = for_distance.max(host.link.beat.length() / 2).min(host.tuning.senders_pace);
        let pace = if pace < LEAST_PACE { Duration::ZERO } else { pace };
        self.is_busy(host.now.elapsed).then(|| u16::try_from(pace.as_micros()).unwrap_or(u16::MAX))
    }
}
