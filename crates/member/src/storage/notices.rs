//! Decides when the journal gets the records that no answer waits for: commits and certified heads.
//!
//! They ride on the next flush, and get one of their own if none comes soon. A power cut would otherwise leave a recovery
//! in doubt about those entries.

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
/// A disk whose flush takes this long is never calm.
const SLOW_FLUSH: Duration = Duration::from_millis(500);
/// A node that flushes more often than this mostly has another flush within the lull.
const CALM_FLUSHES: Rate = Rate::new(150, 32);
/// One that flushes less often than this files heads early, so that they share their commit's flush.
const RARE_FLUSHES: Rate = Rate::new(40, 8);

#[derive(Default)]
pub(super) struct Notices {
    /// The commits and heads that the journal does not show yet.
    commits: BTreeMap<Prefix, (Index, Term)>,
    pub filed_heads: Vec<Record>,
    flush_at: Option<Duration>,
    /// Whether a leader has sent heads since the last flush began.
    pub are_from_leader: bool,
    last_flush: Duration,
    calm: Budget,
    rare: Budget,
}

impl Notices {
    /// Whether the node seldom flushes, though its disk is quick enough to.
    pub fn is_calm(&self, now: Duration) -> bool {
        !self.calm.is_spent(CALM_FLUSHES, now) && self.last_flush < SLOW_FLUSH
    }

    /// Whether heads that were filed now would save a flush.
    pub fn awaits_heads(&self, now: Duration) -> bool {
        self.flush_at.is_some() && !self.rare.is_spent(RARE_FLUSHES, now)
    }

    pub fn add_commit(&mut self, committee: Prefix, at: (Index, Term), has_news: bool, now: Duration) {
        if !rule("core.commits_are_journalled") {
            return;
        }
        self.commits.insert(committee, at);
        if has_news || !rule("core.empty_commits_wait") {
            self.flush_after_lull(now);
        }
    }

    /// Takes the record of the heads that an update has filed.
    pub fn add_filed(&mut self, heads: Record, now: Duration) {
        self.filed_heads.push(heads);
        self.flush_soon(now);
    }

    /// A batch's heads are there. They come to a follower with the commit, and the end of a lull would only wake it again.
    pub fn flush_soon(&mut self, now: Duration) {
        if self.are_from_leader && self.last_flush < LULL {
            self.flush_at = self.flush_at.map(|_| now);
        }
        self.flush_after_lull(now);
    }

    /// On a very slow disk the next checkpoint comes first.
    fn flush_after_lull(&mut self, now: Duration) {
        let lull = LULL + LULL_FLUSHES * self.last_flush;
        let is_soon = lull < CHECKPOINT_AFTER && rule("core.commits_are_flushed_soon");
        self.flush_at = self.flush_at.or(is_soon.then_some(now + lull));
    }

    pub fn leave(&mut self, committee: &Prefix) {
        self.commits.remove(committee);
    }

    /// The records to append now.
    pub fn take(&mut self) -> Vec<Record> {
        let record = |(committee, (index, term))| Record::Replica(committee, Step::Commit { index, term });
        std::mem::take(&mut self.commits).into_iter().map(record).chain(self.filed_heads.drain(..)).collect()
    }

    pub fn flush_begins(&mut self) {
        (self.flush_at, self.are_from_leader) = (None, false);
    }

    pub fn flush_ends(&mut self, took: Duration, now: Duration) {
        self.last_flush = took;
        self.calm.spend(CALM_FLUSHES, now);
        self.rare.spend(RARE_FLUSHES, now);
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.flush_at
    }
}
