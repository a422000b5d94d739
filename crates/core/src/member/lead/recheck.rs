//! Holds back a write that a closing time or an expiry could bar, until a majority's clocks have been read since it came.
//!
//! The leader's host may have been paused for any length of time, and a write that has been numbered cannot be undone.

use super::Lead;
use super::queue::Queue;
use super::time::{Stamp, ends};
use crate::batch::Op;
use crate::clocks::ASK_AGAIN;
use crate::host::Host;
use crate::replica::Replica;
use keelway_format::NsId;
use keelway_log::Policy;
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What};
use std::time::Duration;

/// How often a leader whose log has a doubt about the time looks whether that is over.
const DOUBT_REVIEW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Recheck {
    /// The clocks must be read after this.
    wanted: Option<Duration>,
    waiting: Vec<Waiting>,
    /// How long the last write waited for the clocks.
    pub took: Duration,
    /// Since when the log's doubt has seemed to be over, and when to look again.
    seems_sure_since: Option<Duration>,
    review_at: Duration,
}

/// A namespace that is out of the rota.
struct Waiting {
    ns: NsId,
    /// When its next write came.
    came_at: Duration,
    until: Duration,
}

impl Recheck {
    pub fn want(&mut self, since: Option<Duration>) {
        self.wanted = self.wanted.max(since);
    }

    /// Asks ahead for a request that will need it.
    pub fn foresee(&mut self, ask: &Ask, host: &Host) {
        if let What::Write(write) = &ask.what
            && ends(&write.body.action, host.spaces.policy(write.body.ns)).next().is_some()
        {
            self.want(Some(ask.came_at));
        }
    }

    /// Whether a queue should have no turn yet. One that has waited for long has its head stated all the same, since
    /// only a batch shows Raft that the leader has lost its majority.
    pub fn defers(queue: &Queue, policy: Option<&Policy>, stamp: Stamp, now: Duration) -> bool {
        let is_new = |ask: &Ask| stamp.is_unchecked_for(ask, policy) && now < ask.came_at + ASK_AGAIN;
        queue.queries.is_empty() && queue.next_write().is_some_and(is_new)
    }

    /// Whether the queue's next write must wait. If so, the queue is unblocked once it may go.
    pub fn holds(&mut self, ns: NsId, queue: &Queue, stamp: Stamp, host: &Host) -> bool {
        let unchecked = |ask: &&Ask| stamp.is_unchecked_for(ask, host.spaces.policy(ns));
        let Some(Ask { came_at, .. }) = queue.next_write().filter(unchecked) else { return false };
        mark("core.write_waits_for_clocks");
        self.want(Some(*came_at));
        self.waiting.push(Waiting { ns, came_at: *came_at, until: host.now.elapsed + ASK_AGAIN });
        true
    }
}

impl Lead {
    pub(super) fn release_checked(&mut self, replica: &Replica, host: &Host) {
        let Recheck { wanted, waiting, took, .. } = &mut self.recheck;
        if wanted.is_none() {
            return;
        }
        let (now, checked_at) = (host.now.elapsed, Stamp::now(replica, host).checked_at);
        wanted.take_if(|wanted| *wanted <= checked_at);
        for one in waiting.extract_if(.., |one| one.came_at <= checked_at || one.until <= now) {
            if one.came_at <= checked_at {
                *took = now.saturating_sub(checked_at);
            }
            self.queues.unblock(one.ns);
        }
    }

    /// Proposes the end of the log's doubt about the time, once fresh readings leave none, or its narrowing.
    pub(super) fn end_doubt(&mut self, replica: &mut Replica, host: &Host) {
        let (now, recheck) = (host.now.elapsed, &mut self.recheck);
        if !replica.ledger.early.is_open() {
            recheck.seems_sure_since = None;
            return;
        }
        if recheck.review_at <= now {
            let stamp = Stamp::now(replica, host);
            let since = *recheck.seems_sure_since.get_or_insert(now);
            let op = stamp.width_ms().map_or(Some(Op::Sure), |width_ms| {
                let has_narrowed = replica.ledger.early.is_far_wider_than(width_ms);
                (has_narrowed && rule("core.doubts_narrow")).then_some(Op::Narrower { width_ms })
            });
            if op.is_some() && stamp.checked_at < since {
                return recheck.want(Some(since));
            }
            if let Some(op) =
                op.filter(|_| !self.ops.iter().any(|op| matches!(op, Op::Sure | Op::Narrower { .. })))
            {
                match op {
                    Op::Sure => mark("core.time_is_sure_again"),
                    _ => mark("core.doubt_narrowed"),
                }
                self.ops.push(op);
            }
            (recheck.seems_sure_since, recheck.review_at) = (None, now + DOUBT_REVIEW);
        }
        replica.wake_by(recheck.review_at);
    }

    pub(super) fn ask_for_clocks(&mut self, replica: &mut Replica, host: &mut Host) {
        if let Some(since) = self.recheck.wanted {
            let next =
                host.clocks.ask((self.committee, replica.raft.config()), since, host.now, &mut host.out);
            replica.wake_by(self.recheck.waiting.first().map_or(next, |first| first.until.min(next)));
        }
    }
}
