//! How much a node's unevenness has lately added to the waits of those who rely on it.

use std::time::Duration;

/// It remembers about this long.
const SPAN: Duration = Duration::from_secs(1);
/// A longer delay counts as this long, so that one long stall is soon forgotten.
const LONGEST: Duration = Duration::from_millis(100);

/// The mean square of the delays over time. The slowest hundredth of the waits is mostly three or four times its root.
#[derive(Clone, Copy, Default)]
pub(crate) struct Jitter {
    square: f64,
    at: Duration,
}

impl Jitter {
    /// All that came in a time as long as `lasting` was delayed by `delay`.
    pub fn note(&mut self, delay: Duration, lasting: Duration, now: Duration) {
        let delay = delay.min(LONGEST).as_secs_f64();
        *self = Self { square: self.square(now) + delay * delay * lasting.div_duration_f64(SPAN), at: now };
    }

    /// It fades by plain arithmetic, which gives the simulator the same result on every machine.
    fn square(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.at).div_duration_f64(SPAN);
        self.square / (1.0 + age + age * age / 2.0)
    }

    pub fn get(&self, now: Duration) -> Duration {
        Duration::from_secs_f64(self.square(now).sqrt())
    }
}
