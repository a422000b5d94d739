//! Waits, second by second of their intended send time. One that never ended counts as endless.

use crate::plan::Nonce;
use crate::time::{Moment, Window};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
struct Second {
    /// In microseconds, to three digits.
    ended: Histogram<u64>,
    endless: u64,
}

/// A second as it travels between load processes: waits with their counts, and the endless ones.
#[derive(Serialize, Deserialize)]
struct Sparse(Vec<(u64, u64)>, u64);

impl From<Second> for Sparse {
    fn from(second: Second) -> Self {
        let counts =
            second.ended.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        Self(counts.collect(), second.endless)
    }
}

impl From<Sparse> for Second {
    fn from(Sparse(counts, endless): Sparse) -> Self {
        let mut second = Self { endless, ..Self::default() };
        counts.into_iter().for_each(|(micros, count)| second.record(micros, count));
        second
    }
}

impl Default for Second {
    fn default() -> Self {
        Self { ended: Histogram::new(3).expect("three digits are supported"), endless: 0 }
    }
}

impl Second {
    fn record(&mut self, micros: u64, count: u64) {
        self.ended.record_n(micros.min(1 << 40), count).expect("the histogram grows");
    }

    fn add(&mut self, other: &Self) {
        self.ended.add(&other.ended).expect("the histogram grows");
        self.endless += other.endless;
    }

    fn count(&self) -> u64 {
        self.ended.len() + self.endless
    }

    /// In milliseconds, by nearest rank. Infinite if that wait never ended, NaN if there are none.
    fn quantile(&self, quantile: f64) -> f64 {
        let (rank, ended) = ((quantile * self.count() as f64).ceil() as u64, self.ended.len());
        match rank {
            0 => f64::NAN,
            rank if rank > ended => f64::INFINITY,
            rank => self.ended.value_at_quantile((rank as f64 - 0.5) / ended as f64) as f64 / 1000.0,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits(Vec<Second>);

/// Milliseconds. JSON has `null` for a wait that never ended, and for all if `count` is 0.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub worst_second_p99: f64,
    pub count: u64,
    pub endless: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct OneSecond {
    pub second: usize,
    pub count: u64,
    pub endless: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Waits {
    pub fn record(&mut self, second: usize, micros: u64) {
        self.at(second).record(micros, 1);
    }

    pub fn record_endless(&mut self, second: usize) {
        self.at(second).endless += 1;
    }

    /// Counts as endless however many this second lacks of `expected`.
    pub fn fill_to(&mut self, second: usize, expected: u64) {
        let second = self.at(second);
        second.endless += expected.saturating_sub(second.count());
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(at, second)| self.at(at).add(second));
    }

    pub fn summary(&self) -> Summary {
        let mut all = Second::default();
        self.0.iter().for_each(|second| all.add(second));
        Summary {
            p50: all.quantile(0.5),
            p99: all.quantile(0.99),
            p999: all.quantile(0.999),
            max: all.quantile(1.0),
            worst_second_p99: self.0.iter().map(|second| second.quantile(0.99)).fold(f64::NAN, f64::max),
            count: all.count(),
            endless: all.endless,
        }
    }

    pub fn seconds(&self) -> Vec<OneSecond> {
        let one = |(second, waits): (usize, &Second)| OneSecond {
            second,
            count: waits.count(),
            endless: waits.endless,
            p50: waits.quantile(0.5),
            p99: waits.quantile(0.99),
            max: waits.quantile(1.0),
        };
        self.0.iter().enumerate().map(one).collect()
    }

    fn at(&mut self, second: usize) -> &mut Second {
        if self.0.len() <= second {
            self.0.resize_with(second + 1, Second::default);
        }
        &mut self.0[second]
    }
}

/// Which entries readers time.
pub struct Timing {
    pub window: Window,
    /// By stream.
    pub timed: Vec<bool>,
}

impl Timing {
    /// Records the waits of entries that arrive `now`. Returns how many were not yet due, which only a
    /// difference between their writer's clock and this one explains.
    pub fn record(&self, nonces: impl Iterator<Item = Nonce>, now: Moment, waits: &mut Waits) -> u64 {
        let mut early = 0;
        for nonce in nonces.filter(|nonce| self.timed.get(nonce.stream()) == Some(&true)) {
            if let Some(second) = self.window.second(nonce.at()) {
                waits.record(second, now.micros_after(nonce.at()));
                early += u64::from(now < nonce.at());
            }
        }
        early
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tally::ReaderTally;

    /// What two entries that are due at 50 ms come to, if these arrive at `now_ms`.
    fn misses(arrived: usize, now_ms: u64) -> Vec<String> {
        let timing =
            Timing { window: Window { start: Moment(0), end: Moment(1_000_000) }, timed: vec![true] };
        let (mut tally, nonces) =
            (ReaderTally::default(), (0..arrived).map(|nth| Nonce::new(0, Moment(50_000), nth)));
        tally.early = timing.record(nonces, Moment(now_ms * 1000), &mut tally.read);
        tally.read.fill_to(0, 2);
        tally.misses("screens")
    }

    #[test]
    fn an_entry_that_never_arrives_fails_the_run() {
        assert_eq!(misses(2, 60), [""; 0]);
        assert_eq!(misses(1, 60), ["1 entries never reached the readers of \"screens\""]);
    }

    #[test]
    fn a_slow_clock_is_named_and_makes_no_wait_endless() {
        assert!(matches!(&misses(2, 40)[..], [miss] if miss.ends_with("clocks")));
    }

    #[test]
    fn unanswered_writes_push_percentiles_up_and_then_make_them_infinite() {
        let mut waits = Waits::default();
        (1..=990).for_each(|micros| waits.record(usize::from(micros > 900), micros));
        waits.fill_to(1, 100);
        let travelled: Waits = serde_json::from_str(&serde_json::to_string(&waits).unwrap()).unwrap();
        for summary in [waits.summary(), travelled.summary()] {
            assert_eq!((summary.p50, summary.p99, summary.count, summary.endless), (0.5, 0.99, 1000, 10));
            assert_eq!([summary.p999, summary.max, summary.worst_second_p99], [f64::INFINITY; 3]);
        }
        assert!(Waits::default().summary().p99.is_nan());
    }
}
