//! Decides when the journal gets the records that no answer waits for: commits and certified heads.
//!
//! They ride on the next flush. If none comes, they get one of their own: after a short lull if a power cut could
//! otherwise cost a recovery some entries, and else much later. Meanwhile a calm node writes them without a flush, so
//! that they outlast its process.

use super::CHECKPOINT_AFTER;
use crate::messages::record::{Record, Step};
use keelway_flow::{Budget, Rate};
use keelway_format::Prefix;
use keelway_marks::rule;
use keelway_raft::{Index, Term};
use std::collections::BTreeMap;
use std::time::Duration;

/// A commit waits this long for a flush to ride on, and so many times as long as the last flush took. One that holds
/// nothing but commits can hold up a write or a vote.
const LULL: Duration = Duration::from_millis(5);
const LULL_FLUSHES: u32 = 2;
/// What has been written plainly waits this long.
const LONG_LULL: Duration = Duration::from_millis(500);
/// A node that flushes more often than this mostly has another flush within the lull.
const CALM_FLUSHES: Rate = Rate::new(150, 32);
/// One that flushes less often than this files heads early, so that they share their commit's flush.
const RARE_FLUSHES: Rate = Rate::new(40, 8);

/// What becomes of a batch if a power cut takes its commit, and a recovery has no other member to go by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stake {
    /// It has nothing that a recovery could keep.
    Nothing,
    /// Its entries are withheld, and keep their numbers when their namespaces resume.
    Withheld,
    /// Some of it may be dropped, or many readers may have to undo it.
    Loss,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Due {
    PlainWrite,
    Flush,
}

#[derive(Default)]
pub(super) struct Notices {
    /// The commits and heads that the journal does not show yet.
    commits: BTreeMap<Prefix, (Index, Term)>,
    pub filed_heads: Vec<Record>,
    /// The ends of the short lull and of the long one.
    flush_at: Option<Duration>,
    flush_by: Option<Duration>,
    wants_write: bool,
    /// Whether a leader has waited for a lull before it sent them, so that they need not wait for another.
    pub have_had_lull: bool,
    last_flush: Duration,
    calm: Budget,
    rare: Budget,
}

impl Notices {
    /// Whether the node seldom flushes, though its disk is quick enough to.
    pub fn is_calm(&self, now: Duration) -> bool {
        !self.calm.is_spent(CALM_FLUSHES, now) && self.last_flush < LONG_LULL
    }

    /// Whether heads that were filed now would save a flush.
    pub fn awaits_heads(&self, now: Duration) -> bool {
        self.flush_at.is_some() && !self.rare.is_spent(RARE_FLUSHES, now)
    }

    pub fn add_commit(&mut self, committee: Prefix, at: (Index, Term), stake: Stake, now: Duration) {
        if !rule("core.commits_are_journalled") {
            return;
        }
        self.commits.insert(committee, at);
        match stake {
            Stake::Nothing if rule("core.empty_commits_wait") => {}
            Stake::Withheld if self.is_calm(now) && rule("core.commits_of_data_wait") => self.write_now(now),
            _ => self.flush_after_lull(now),
        }
    }

    /// Takes the record of the heads that an update has filed.
    pub fn add_filed(&mut self, heads: Record, now: Duration) {
        self.filed_heads.push(heads);
        if self.have_had_lull && self.last_flush < LULL {
            self.flush_at = self.flush_at.map(|_| now);
        }
        self.flush_after_lull(now);
    }

    pub fn write_now(&mut self, now: Duration) {
        self.wants_write = rule("core.commits_outlast_the_process") && rule("core.commits_are_flushed_soon");
        self.flush_by = self.flush_by.or(self.end_of(LONG_LULL, now));
    }

    fn flush_after_lull(&mut self, now: Duration) {
        self.flush_at = self.flush_at.or(self.end_of(LULL, now));
    }

    /// None on a disk so slow that the next checkpoint comes first.
    fn end_of(&self, lull: Duration, now: Duration) -> Option<Duration> {
        let lull = lull + LULL_FLUSHES * self.last_flush;
        (lull < CHECKPOINT_AFTER && rule("core.commits_are_flushed_soon")).then_some(now + lull)
    }

    pub fn leave(&mut self, committee: &Prefix) {
        self.commits.remove(committee);
    }

    pub fn due(&self, now: Duration) -> Option<Due> {
        let is_due = self.deadline().is_some_and(|at| at <= now);
        is_due.then_some(Due::Flush).or(self.wants_write.then_some(Due::PlainWrite))
    }

    /// The records to append now.
    pub fn take(&mut self) -> Vec<Record> {
        self.wants_write = false;
        let record = |(committee, (index, term))| Record::Replica(committee, Step::Commit { index, term });
        std::mem::take(&mut self.commits).into_iter().map(record).chain(self.filed_heads.drain(..)).collect()
    }

    pub fn flush_begins(&mut self) {
        (self.flush_at, self.flush_by, self.have_had_lull) = (None, None, false);
    }

    pub fn flush_ends(&mut self, took: Duration, now: Duration) {
        self.last_flush = took;
        self.calm.spend(CALM_FLUSHES, now);
        self.rare.spend(RARE_FLUSHES, now);
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.flush_at.into_iter().chain(self.flush_by).min()
    }
}
