//! One committee's log time. It never goes back, and it runs on by the monotonic clock when the members' clocks are
//! behind it, so deadlines still pass.
//!
//! A monotonic clock gains up to a tenth while its host's time is being slewed. So log time runs on at full pace only
//! as far as other clocks bear that out, and past that so slowly that it falls back toward them.

use super::Reading;
use keelway_format::Time;
use keelway_marks::rule;
use std::time::Duration;

/// Log time that runs on by itself loses one part in this many, which is more than a clock drifts,
const FULL_PACE_LOSS: u64 = 1024;
/// or in this many, which is more than it can be slewed.
const SLOW_PACE_LOSS: u64 = 8;

/// The latest time that some batches show to have come, at each pace.
#[derive(Clone, Copy)]
struct Reached {
    at_full_pace: Reading,
    at_slow_pace: Reading,
}

fn run_on(from: Reading, loss: u64, now: Duration) -> Time {
    let age_ms = if rule("core.log_time_runs_on") { from.age_ms(now) } else { 0 };
    from.time.plus_ms(age_ms - age_ms / loss)
}

impl Reached {
    fn raise(&mut self, time: Time, now: Duration) {
        for (from, loss) in
            [(&mut self.at_full_pace, FULL_PACE_LOSS), (&mut self.at_slow_pace, SLOW_PACE_LOSS)]
        {
            if time > run_on(*from, loss, now) {
                *from = Reading { time, at: now };
            }
        }
    }
}

pub(crate) struct LogClock {
    /// The time of the last checked batch.
    pub tip: Time,
    /// By the checked batches, and by the committed ones.
    reached: Reached,
    settled: Reached,
}

impl LogClock {
    pub fn new(tip: Time, now: Duration) -> Self {
        let reading = Reading { time: tip, at: now };
        let reached = Reached { at_full_pace: reading, at_slow_pace: reading };
        Self { tip, reached, settled: reached }
    }

    /// The furthest that log time can have run on.
    pub fn read(&self, now: Duration) -> Time {
        run_on(self.reached.at_full_pace, FULL_PACE_LOSS, now)
    }

    /// How far it has surely run on, if other clocks bear out any time up to `paced`.
    pub fn read_within(&self, paced: Time, now: Duration) -> Time {
        let paced = if rule("core.log_time_keeps_the_majoritys_pace") { paced } else { Time(u64::MAX) };
        self.read(now).min(paced).max(run_on(self.reached.at_slow_pace, SLOW_PACE_LOSS, now))
    }

    /// A batch with this time is now the last checked one.
    pub fn set(&mut self, time: Time, now: Duration) {
        self.reached.raise(time, now);
        self.tip = time;
    }

    /// A batch with this time is committed.
    pub fn settle(&mut self, time: Time, now: Duration) {
        self.settled.raise(time, now);
    }

    /// Forgets the batches after the last committed one, whose time is `tip`, but not the time that has passed since.
    pub fn rewind(&mut self, tip: Time, now: Duration) {
        if !rule("core.rewinds_keep_the_time") {
            *self = Self::new(tip, now);
        }
        self.settle(tip, now);
        (self.tip, self.reached) = (tip, self.settled);
    }
}
