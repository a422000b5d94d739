//! Which of a recovered namespace's numbers a client has given to its caller.
//!
//! Any other number came from elsewhere, perhaps from before the recovery. So it is signed for era 0, in which it
//! reaches no entry that a later era wrote.

use keelway_format::{Era, Seq};
use std::{fmt, ops::RangeInclusive};

/// How many runs of consecutive numbers are remembered. Forgetting one only holds a write back.
const RUNS: usize = 256;

/// Ascending runs that do not touch, each as its era, its first number and its last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shown(Vec<(Era, Seq, Seq)>);

impl Shown {
    pub fn add(&mut self, era: Era, numbers: RangeInclusive<Seq>) {
        let (first, last) = numbers.into_inner();
        if era == 0 || last < first {
            return;
        }
        let from = self.0.partition_point(|run| (run.0, run.2.saturating_add(1)) < (era, first));
        let to = self.0.partition_point(|run| (run.0, run.1) <= (era, last.saturating_add(1)));
        let touched = self.0.drain(from..to);
        let run = touched.fold((era, first, last), |all, run| (era, all.1.min(run.1), all.2.max(run.2)));
        self.0.insert(from, run);
        if self.0.len() > RUNS {
            self.0.remove(0);
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|&(era, first, last)| self.add(era, first..=last));
    }

    /// The latest era in which `seq` was shown, or else 0.
    pub fn era_of(&self, seq: Seq) -> Era {
        self.0.iter().rfind(|(_, first, last)| (*first..=*last).contains(&seq)).map_or(0, |run| run.0)
    }

    /// Reads what was printed, and passes over any line that is damaged or has no end.
    pub fn parse(text: &str) -> Self {
        let run = |line: &str| {
            let (numbers, era) = line.strip_suffix('\n')?.split_once('@')?;
            let (first, last) = numbers.split_once('-')?;
            Some((era.parse().ok()?, first.parse().ok()?..=last.parse().ok()?))
        };
        let mut shown = Self::default();
        text.split_inclusive('\n').filter_map(run).for_each(|(era, numbers)| shown.add(era, numbers));
        shown
    }
}

/// A line of `FIRST-LAST@ERA` for each run.
impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(era, first, last)| writeln!(f, "{first}-{last}@{era}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_three_runs_show_just_their_numbers() {
        let spans = || (1..6).flat_map(|first| (first..6).map(move |last| first..=last));
        let runs = Vec::from_iter((0..3).flat_map(|era| spans().map(move |span| (era, span))));
        for code in 0..runs.len().pow(3) {
            let added = [0, 1, 2].map(|place| &runs[code / runs.len().pow(place) % runs.len()]);
            let mut shown = Shown::default();
            added.iter().for_each(|(era, span)| shown.add(*era, span.clone()));
            for seq in 0..7 {
                let eras = added.iter().filter(|(_, span)| span.contains(&seq)).map(|(era, _)| *era);
                assert_eq!(shown.era_of(seq), eras.max().unwrap_or(0), "{seq} in {added:?}");
            }
            assert_eq!(Shown::parse(&shown.to_string()), shown);
        }
    }

    #[test]
    fn it_forgets_the_lowest_runs_and_damaged_lines() {
        let mut shown = Shown::default();
        (0..=RUNS as Seq).for_each(|run| shown.add(1, 2 * run..=2 * run));
        assert_eq!([0, 1, 2].map(|seq| shown.era_of(seq)), [0, 0, 1]);
        assert_eq!(Shown::parse("9-3@1\nx\n4-5@2\n6-7@1").to_string(), "4-5@2\n");
    }
}
