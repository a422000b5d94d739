//! A run's own time line, which starts with its warm-up.

use crate::net::since_epoch;
use crate::workload::Workload;
use keelway_format::Time;
use std::time::{Duration, Instant};

/// Microseconds from the start of the warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub u64);

impl Moment {
    pub fn plus_s(self, seconds: f64) -> Self {
        Self(self.0.saturating_add_signed((seconds * 1e6) as i64))
    }

    pub fn micros_after(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// The measured part of a run.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub start: Moment,
    pub end: Moment,
}

impl Window {
    pub fn of(workload: &Workload) -> Self {
        let start = Moment(0).plus_s(workload.warm_up);
        Self { start, end: start.plus_s(workload.seconds) }
    }

    /// The moment that a workload file calls `seconds`.
    pub fn at(&self, seconds: f64) -> Moment {
        self.start.plus_s(seconds)
    }

    /// What a workload file would call a moment. It is negative in the warm-up.
    pub fn seconds(&self, moment: Moment) -> f64 {
        (moment.0 as f64 - self.start.0 as f64) / 1e6
    }

    /// Which measured second a moment falls in. None for the warm-up.
    pub fn second(&self, moment: Moment) -> Option<usize> {
        moment.0.checked_sub(self.start.0).map(|micros| (micros / 1_000_000) as usize)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// `start` may have passed. All processes of a host that are given the same time get the same clock.
    pub fn starting_at(start: Time) -> Self {
        // A pause between the two readings makes the origin early, so the latest of a few is the best.
        let origin = |_| Instant::now() + Duration::from_millis(start.0) - since_epoch();
        Self { origin: (0..3).map(origin).max().expect("there are three") }
    }

    /// Zero until the start.
    pub fn now(&self) -> Moment {
        Moment(self.origin.elapsed().as_micros() as u64)
    }

    pub fn instant(&self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }

    /// Blocks the thread, which wakes far more exactly than an async timer.
    pub fn sleep_until(&self, moment: Moment) {
        std::thread::sleep(self.instant(moment).saturating_duration_since(Instant::now()));
    }

    pub async fn until(&self, moment: Moment) {
        tokio::time::sleep_until(self.instant(moment).into()).await;
    }
}
