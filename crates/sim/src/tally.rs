//! A file of finished ranges, one a line, so that a long sweep can be stopped, spread over machines and added up.

use crate::Sweep;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

/// What one range of seeds came to.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// Names the code that ran, since a seed is another story in each build.
    pub build: String,
    pub seeds: Range<u64>,
    pub failures: BTreeMap<u64, String>,
    /// Sums over the seeds that passed.
    pub faults: u64,
    pub entries: u64,
    /// How many seeds reached each mark.
    pub reached: BTreeMap<String, u64>,
}

impl Line {
    pub fn new(build: &str, seeds: Range<u64>, sweep: &Sweep) -> Self {
        Self {
            build: build.into(),
            seeds,
            failures: sweep.failures.iter().map(|(seed, why)| (*seed, why.to_string())).collect(),
            faults: sweep.total.faults,
            entries: sweep.total.entries,
            reached: sweep.reached.iter().map(|(mark, seeds)| (mark.to_string(), *seeds)).collect(),
        }
    }

    pub fn append_to(&self, path: &Path) -> io::Result<()> {
        let line = serde_json::to_string(self)? + "\n";
        std::fs::File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())
    }

    pub fn read_all(path: &Path) -> io::Result<Vec<Self>> {
        let text = std::fs::read_to_string(path)?;
        Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
    }
}

/// Ranges added up. It prints as a report.
pub struct Tally(pub Vec<Line>);

impl Tally {
    pub fn failed(&self) -> usize {
        self.0.iter().map(|line| line.failures.len()).sum()
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let marks = include_str!(concat!(env!("OUT_DIR"), "/marks.txt"));
        let sum = |part: &dyn Fn(&Line) -> u64| self.0.iter().map(part).sum::<u64>();
        for mark in marks.lines() {
            match sum(&|line| line.reached.get(mark).copied().unwrap_or(0)) {
                0 => writeln!(f, "not reached       {mark}")?,
                seeds => writeln!(f, "reached {seeds:>9} {mark}")?,
            }
        }
        for run in self.0.chunk_by(|one, next| one.build == next.build && one.seeds.end == next.seeds.start) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let failed = Vec::from_iter(run.iter().flat_map(|line| line.failures.keys()));
            writeln!(
                f,
                "ran {}..{} on {}, failed: {failed:?}",
                first.seeds.start, last.seeds.end, first.build
            )?;
        }
        let (faults, entries) = (sum(&|line| line.faults), sum(&|line| line.entries));
        let seeds = sum(&|line| line.seeds.end.saturating_sub(line.seeds.start));
        write!(
            f,
            "{} of {seeds} seeds failed. The rest had {faults} faults and {entries} entries.",
            self.failed()
        )
    }
}
