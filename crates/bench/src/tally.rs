//! What one load process counted. Several processes' tallies add up.

use crate::time::Moment;
use crate::waits::Waits;
use crate::workload::Expect;
use keelway_client::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many messages of each kind are kept.
const MESSAGES_KEPT: usize = 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub streams: Vec<StreamTally>,
    pub readers: Vec<ReaderTally>,
    pub verdict: Verdict,
    /// Where logs are shared: how many of their entries the first process did not send, and how many the others did.
    pub strangers: u64,
    pub claimed: u64,
}

/// Of the writes meant for the measured time, but `unexpected` covers the warm-up too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamTally {
    pub outcomes: Outcomes,
    /// Writes whose outcome is not what the workload expects, and one such outcome.
    pub unexpected: u64,
    pub example: Option<String>,
    pub last_saved_us: u64,
    pub ack: Waits,
    pub lag: Waits,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub sent: u64,
    pub saved: u64,
    pub refused: u64,
    pub not_yet: u64,
    pub unknown: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReaderTally {
    pub entries: u64,
    pub read: Waits,
    /// Entries that came before they were due to be sent, by the reader's clock.
    pub early: u64,
    /// What late readers read before they had caught up, and their times added together.
    pub caught_up_entries: u64,
    pub caught_up_s: f64,
    /// Readers that stopped short of the end, and why one did.
    pub failed: u64,
    pub example: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub violations: u64,
    /// By promise.
    pub broken: BTreeMap<String, u64>,
    pub examples: Vec<String>,
    pub namespaces: u64,
    pub entries: u64,
    pub receipts: u64,
    pub refusals: u64,
    pub entries_read: u64,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.streams.iter_mut().zip(other.streams).for_each(|(sum, other)| sum.add(other));
        self.readers.iter_mut().zip(other.readers).for_each(|(sum, other)| sum.add(other));
        self.verdict.add(other.verdict);
        self.strangers += other.strangers;
        self.claimed += other.claimed;
    }

    /// Call it once, when all processes' tallies have been added.
    pub fn judge_strangers(&mut self) {
        if self.strangers > self.claimed {
            let what =
                format!("{} entries are writes that no load process sent", self.strangers - self.claimed);
            self.verdict.add(Verdict::alarm(keelway_check::Promise::Authorized, what));
        }
    }
}

impl StreamTally {
    /// A write that must be saved waits until it is. Any other waits until it has an outcome.
    pub fn count(
        &mut self,
        expect: Expect,
        second: Option<usize>,
        meant: Moment,
        answer: Option<&(Moment, Outcome)>,
    ) {
        let outcome = answer.map(|answer| answer.1);
        let saved = matches!(outcome, Some(Outcome::Saved(_)));
        if expect == if saved { Expect::NoneSaved } else { Expect::AllSaved } {
            self.unexpected += 1;
            self.example
                .get_or_insert_with(|| outcome.map_or("no answer".into(), |outcome| outcome.to_string()));
        }
        let Some(second) = second else { return };
        self.outcomes.sent += 1;
        *match outcome {
            Some(Outcome::Saved(_)) => &mut self.outcomes.saved,
            Some(Outcome::Refused(_)) => &mut self.outcomes.refused,
            Some(Outcome::NotYet(_)) => &mut self.outcomes.not_yet,
            Some(Outcome::Unknown(_)) | None => &mut self.outcomes.unknown,
        } += 1;
        match answer {
            Some((at, Outcome::Saved(_))) => {
                self.last_saved_us = self.last_saved_us.max(at.0);
                self.ack.record(second, at.micros_after(meant));
            }
            Some((at, Outcome::Refused(_) | Outcome::NotYet(_))) if expect != Expect::AllSaved => {
                self.ack.record(second, at.micros_after(meant));
            }
            _ => self.ack.record_endless(second),
        }
    }

    fn add(&mut self, other: Self) {
        self.outcomes.sent += other.outcomes.sent;
        self.outcomes.saved += other.outcomes.saved;
        self.outcomes.refused += other.outcomes.refused;
        self.outcomes.not_yet += other.outcomes.not_yet;
        self.outcomes.unknown += other.outcomes.unknown;
        self.unexpected += other.unexpected;
        self.example = self.example.take().or(other.example);
        self.last_saved_us = self.last_saved_us.max(other.last_saved_us);
        self.ack.add(&other.ack);
        self.lag.add(&other.lag);
    }
}

impl ReaderTally {
    /// What this group of readers was meant to get and did not.
    pub fn misses(&self, name: &str) -> Vec<String> {
        let Self { failed, early, .. } = self;
        let (mut misses, endless) = (Vec::new(), self.read.summary().endless);
        if let Some(example) = &self.example {
            misses.push(format!("{failed} readers of \"{name}\" stopped short, such as: {example}"));
        }
        if endless > 0 {
            misses.push(format!("{endless} entries never reached the readers of \"{name}\""));
        }
        if *early > 0 {
            misses.push(format!(
                "{early} entries reached the readers of \"{name}\" before they were due to be sent, so their \
                 waits are wrong: synchronize the load machines' clocks"
            ));
        }
        misses
    }

    pub fn add(&mut self, other: Self) {
        self.entries += other.entries;
        self.read.add(&other.read);
        self.early += other.early;
        self.caught_up_entries += other.caught_up_entries;
        self.caught_up_s += other.caught_up_s;
        self.failed += other.failed;
        self.example = self.example.take().or(other.example);
    }
}

impl Verdict {
    /// A violation that a client caught by itself.
    pub fn alarm(promise: keelway_check::Promise, message: String) -> Self {
        let broken = BTreeMap::from([(format!("{promise:?}"), 1)]);
        Self { violations: 1, broken, examples: vec![message], ..Self::default() }
    }

    pub fn add(&mut self, other: Self) {
        self.violations += other.violations;
        other
            .broken
            .into_iter()
            .for_each(|(promise, count)| *self.broken.entry(promise).or_default() += count);
        self.examples.extend(other.examples);
        self.examples.truncate(MESSAGES_KEPT);
        self.namespaces += other.namespaces;
        self.entries += other.entries;
        self.receipts += other.receipts;
        self.refusals += other.refusals;
        self.entries_read += other.entries_read;
    }
}

impl From<keelway_check::Report> for Verdict {
    fn from(report: keelway_check::Report) -> Self {
        Self {
            violations: report.violation_count(),
            broken: report.broken.iter().map(|(promise, count)| (format!("{promise:?}"), *count)).collect(),
            examples: report.violations.iter().take(MESSAGES_KEPT).map(ToString::to_string).collect(),
            namespaces: report.namespaces,
            entries: report.entries,
            receipts: report.saved_answers,
            refusals: report.refused_answers,
            entries_read: report.entries_read,
        }
    }
}
