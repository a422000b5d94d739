//! A token bucket that needs no timer: it keeps only the time at which it will be full again.

use std::time::Duration;

/// A steady rate, and how many may come at once after a rest.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    gap: Duration,
    burst: Duration,
}

impl Rate {
    /// Neither may be 0.
    pub const fn new(per_s: u64, burst: u64) -> Self {
        let gap_ns = 1_000_000_000 / per_s;
        Self { gap: Duration::from_nanos(gap_ns), burst: Duration::from_nanos(gap_ns * (burst - 1)) }
    }

    /// One in each `gap`. `burst` may not be 0.
    pub fn every(gap: Duration, burst: u32) -> Self {
        Self { gap, burst: gap * (burst - 1) }
    }
}

/// It starts full.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Budget {
    full_at: Duration,
}

impl Budget {
    pub fn is_spent(self, rate: Rate, now: Duration) -> bool {
        now < self.ready_at(rate)
    }

    /// When it is no longer spent.
    pub fn ready_at(self, rate: Rate) -> Duration {
        self.full_at.saturating_sub(rate.burst)
    }

    /// Pays for what has happened already. The debt is at most one more burst.
    pub fn spend(&mut self, rate: Rate, now: Duration) {
        self.spend_many(1, rate, now);
    }

    /// The same for bytes, at a rate that counts KiB.
    pub fn spend_kib(&mut self, bytes: usize, rate: Rate, now: Duration) {
        self.spend_many(u32::try_from(bytes.div_ceil(1 << 10)).unwrap_or(u32::MAX), rate, now);
    }

    pub fn spend_many(&mut self, count: u32, rate: Rate, now: Duration) {
        self.full_at = (self.full_at.max(now) + rate.gap * count).min(now + 2 * rate.burst + rate.gap);
    }

    pub fn is_whole(self, now: Duration) -> bool {
        self.full_at <= now
    }

    /// Pays for one, if there is anything left.
    pub fn take(&mut self, rate: Rate, now: Duration) -> bool {
        let has_some = !self.is_spent(rate, now);
        if has_some {
            self.spend(rate, now);
        }
        has_some
    }

    /// Pays for `count`, if that leaves no debt.
    pub fn take_many(&mut self, count: u32, rate: Rate, now: Duration) -> bool {
        let has_enough = self.full_at.max(now) + rate.gap * count <= now + rate.burst + rate.gap;
        if has_enough {
            self.spend_many(count, rate, now);
        }
        has_enough
    }

    /// It never holds more than a burst.
    pub fn give_back(&mut self, count: u32, rate: Rate) {
        self.full_at = self.full_at.saturating_sub(rate.gap * count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_a_burst_and_then_the_rate() {
        let (rate, mut budget) = (Rate::new(100, 5), Budget::default());
        let mut taken_at = |ms| (0..50).filter(|_| budget.take(rate, Duration::from_millis(ms))).count();
        assert_eq!([taken_at(0), taken_at(9), taken_at(30), taken_at(60_000)], [5, 0, 3, 5]);
    }
}
