//! Runs many seeds on many threads, and adds up what they reached.

use crate::{Failure, Summary};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};

#[derive(Debug, Default)]
pub struct Sweep {
    pub failures: BTreeMap<u64, Failure>,
    /// The sums over the seeds that passed.
    pub total: Summary,
    /// How many seeds reached each mark.
    pub reached: BTreeMap<&'static str, u64>,
}

impl Sweep {
    /// Runs on Rayon's pool. `play` runs one seed, and `on_seed` hears how it ended.
    pub fn run(
        seeds: Range<u64>,
        play: impl Fn(u64) -> Result<Summary, Failure> + Sync + RefUnwindSafe,
        on_seed: impl Fn(u64, Option<&Failure>) + Sync,
    ) -> Self {
        let one = |seed| {
            let result = catch_unwind(|| play(seed)).unwrap_or_else(|panic| {
                let text =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                Err(Failure::Panicked(text.unwrap_or_default().into()))
            });
            on_seed(seed, result.as_ref().err());
            let reached = keelway_marks::take_marks().into_iter().map(|mark| (mark, 1)).collect();
            match result {
                Ok(total) => Self { total, reached, ..Self::default() },
                Err(failure) => Self { failures: [(seed, failure)].into(), reached, ..Self::default() },
            }
        };
        seeds.into_par_iter().map(one).reduce(Self::default, Self::join)
    }

    fn join(mut self, other: Self) -> Self {
        self.failures.extend(other.failures);
        self.total.add(&other.total);
        other.reached.into_iter().for_each(|(mark, seeds)| *self.reached.entry(mark).or_default() += seeds);
        self
    }
}
