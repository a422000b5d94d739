//! How many strands a braid writes to.
//!
//! One connection cannot tell random losses from those of a path that is full. More strands cure the first, and only
//! add losses to the second. So the braid doubles them on trial, and goes back if they stay full and carry no more.

use std::time::Duration;
use tokio::time::Instant;

const LEVELS: usize = 5;
pub const MOST_STRANDS: usize = 1 << (LEVELS - 1);
/// A sample covers so many round trips in which the strands were all full.
const SAMPLE_ROUND_TRIPS: u32 = 6;
/// Twice the strands must carry this many times as much, in one of so many samples.
const GAIN: f64 = 1.3;
const FAILURES: u32 = 2;
/// Strands that carry less than this each in a round trip find their losses by time-outs, which stall the whole stream.
const CRAMPED_BYTES: f64 = 6.0 * 1448.0;
/// They are doubled only if they carry this much.
const ROOMY_BYTES: f64 = 8.0 * 1448.0;
/// On a thin path even a trial does harm. So a lone strand must carry this much.
const AMPLE_BYTES: f64 = 32.0 * 1448.0;
/// The wait before a trial is repeated doubles between these.
const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(64);

/// What the strands in use have done, when a write finds them all full.
pub struct Full {
    /// Since the last look.
    pub delivered_bytes: usize,
    pub round_trip: Duration,
    pub is_lossy: bool,
}

#[derive(Clone, Copy, Default)]
struct Level {
    /// In its last sample.
    bytes_per_s: f64,
    /// The last wait after the next level had failed, and its end.
    wait: Duration,
    waits_until: Option<Instant>,
}

#[derive(Default)]
pub struct Width {
    levels: [Level; LEVELS],
    level: usize,
    failures: u32,
    /// When the last look was, if the strands were full then.
    full_at: Option<Instant>,
    /// The sample that is being made.
    began: Option<Instant>,
    full_for: Duration,
    delivered_bytes: usize,
}

impl Width {
    pub fn strands(&self) -> usize {
        1 << self.level
    }

    /// Whether the next write must look too, so that the strands are known to have been full in between.
    pub fn is_sampling(&self) -> bool {
        self.full_at.is_some()
    }

    pub fn look(&mut self, full: Option<Full>, now: Instant) {
        let since = std::mem::replace(&mut self.full_at, full.as_ref().map(|_| now));
        let Some((full, since)) = full.zip(since) else { return };
        let began = *self.began.get_or_insert(since);
        self.full_for += now - since;
        self.delivered_bytes += full.delivered_bytes;
        if self.full_for > SAMPLE_ROUND_TRIPS * full.round_trip {
            let bytes_per_s = self.delivered_bytes as f64 / self.full_for.as_secs_f64();
            let is_behind = 2 * self.full_for > now - began;
            (self.began, self.full_for, self.delivered_bytes) = Default::default();
            let least_bytes = if self.level == 0 { AMPLE_BYTES } else { ROOMY_BYTES };
            let flight_bytes = bytes_per_s * full.round_trip.as_secs_f64() / self.strands() as f64;
            if self.level > 0 && flight_bytes < CRAMPED_BYTES {
                self.levels[self.level].bytes_per_s = 0.0;
                self.go_back(now);
            } else if is_behind {
                // Strands that keep up are full only while their windows happen to be small, which says little.
                self.judge(bytes_per_s, full.is_lossy && flight_bytes >= least_bytes, now);
            }
        }
    }

    fn go_back(&mut self, now: Instant) {
        (self.level, self.failures, self.full_at) = (self.level - 1, 0, None);
        let level = &mut self.levels[self.level];
        level.wait = (2 * level.wait).clamp(FIRST_WAIT, LONGEST_WAIT);
        level.waits_until = Some(now + level.wait);
    }

    fn judge(&mut self, bytes_per_s: f64, may_grow: bool, now: Instant) {
        self.levels[self.level].bytes_per_s = bytes_per_s;
        // A new strand's window is large at first, so the sample that a trial was held against may have been too high.
        let was_better =
            self.levels.get(self.level + 1).is_some_and(|above| above.bytes_per_s >= GAIN * bytes_per_s);
        let is_due = was_better || self.levels[self.level].waits_until.is_none_or(|until| until <= now);
        if let Some(below) = self.levels[..self.level].last_mut().filter(|_| !was_better) {
            if bytes_per_s < GAIN * below.bytes_per_s {
                self.failures += 1;
                if self.failures == FAILURES {
                    self.go_back(now);
                }
                return;
            }
            below.wait /= 2;
        }
        self.failures = 0;
        if may_grow && is_due && self.level + 1 < LEVELS {
            (self.level, self.full_at) = (self.level + 1, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Width {
        pub fn of(strands: usize) -> Self {
            Self { level: strands.ilog2() as usize, ..Self::default() }
        }
    }

    /// The strands that are used at each write, for so many seconds in which they are always full.
    fn run(width: &mut Width, seconds: u32, now: &mut Instant, rate: impl Fn(usize) -> usize) -> Vec<usize> {
        let step = |_| {
            *now += Duration::from_millis(10);
            let (delivered_bytes, round_trip) = (rate(width.strands()) / 100, Duration::from_millis(30));
            width.look(Some(Full { delivered_bytes, round_trip, is_lossy: true }), *now);
            width.strands()
        };
        (0..100 * seconds).map(step).collect()
    }

    #[test]
    fn strands_double_for_as_long_as_they_carry_more_and_seldom_after_that() {
        for (path_bytes_per_s, best) in [(2_000_000, 1), (9_000_000, 4), (usize::MAX, MOST_STRANDS)] {
            let rate = |strands| path_bytes_per_s.min(strands * 2_000_000);
            let used = run(&mut Width::default(), 120, &mut Instant::now(), rate);
            assert!(used[..100].contains(&best) && used.iter().all(|strands| *strands <= 2 * best));
            assert!(used.iter().filter(|strands| **strands != best).count() < used.len() / 20);
        }
    }

    #[test]
    fn a_thin_path_gets_no_trial() {
        let used = run(&mut Width::default(), 10, &mut Instant::now(), |_| 1_000_000);
        assert!(used.iter().all(|strands| *strands == 1));
    }

    #[test]
    fn they_go_back_to_one_when_the_path_turns_thin_and_return_when_it_only_loses_more() {
        let (mut width, mut now) = (Width::default(), Instant::now());
        let mut ends_at = |rate: fn(usize) -> usize| {
            let mut used = run(&mut width, 10, &mut now, rate).split_off(500);
            *used.select_nth_unstable(250).1
        };
        let rates: [fn(usize) -> usize; 3] = [|strands| strands << 21, |strands| strands << 19, |_| 1 << 19];
        assert_eq!(rates.map(&mut ends_at), [MOST_STRANDS, MOST_STRANDS, 1]);
    }
}
