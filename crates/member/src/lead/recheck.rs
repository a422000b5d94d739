//! Holds back a write that a closing time or an expiry could bar, until a majority's clocks have been read since it came.
//!
//! The leader's host may have been paused for any length of time, and a write that has been numbered cannot be undone.

use super::Lead;
use super::lobby::Lobby;
use super::queue::Queue;
use super::time::{Stamp, ends};
use crate::clocks::{ASK_AGAIN, TOLERANCE_MS};
use crate::host::Host;
use crate::messages::batch::Op;
use crate::replica::Replica;
use keelway_flow::Stage;
use keelway_format::{NsId, Time, Write};
use keelway_log::Policy;
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What, is_revocation};
use keelway_roster::version::V0_7;
use std::time::Duration;

/// How often a leader whose log has a doubt about the time looks whether that is over.
const DOUBT_REVIEW: Duration = Duration::from_secs(2);
/// A follower tells the time before it signs a batch that seems early. So a leader stamps for no longer than this
/// before it hears of its pause, or it would have lost its majority.
const UNAWARE_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Recheck {
    /// The clocks must be read after this.
    wanted: Option<Duration>,
    waiting: Vec<Waiting>,
    lobby: Lobby,
    /// Since when the log's doubt has seemed to be over, and when to look again.
    seems_sure_since: Option<Duration>,
    review_at: Duration,
    /// The last leap of a voter's time that has been looked into.
    leapt_at: Option<Duration>,
}

/// A namespace that is out of the rota.
struct Waiting {
    ns: NsId,
    /// When its next write came.
    came_at: Duration,
    until: Duration,
}

pub(super) fn is_timed(write: &Write, host: &Host) -> bool {
    ends(&write.body.action, host.spaces.policy(write.body.ns)).next().is_some()
}

impl Recheck {
    pub fn want(&mut self, since: Option<Duration>) {
        self.wanted = self.wanted.max(since);
    }

    /// Asks ahead for a request that will need it. Returns the request, unless it waits in the lobby, as it does while
    /// `others_bring_readings`.
    pub fn foresee(&mut self, ask: Ask, is_timed: bool, others_bring_readings: bool) -> Option<Ask> {
        let What::Write(write) = &ask.what else { return Some(ask) };
        self.want(is_timed.then_some(ask.came_at));
        let waits =
            (is_timed && others_bring_readings) || (self.lobby.has_line_for(&ask) && !is_revocation(write));
        if !(waits && rule("core.timed_writes_wait_apart")) {
            return Some(ask);
        }
        self.lobby.push(ask);
        None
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
    /// Has the clocks asked for a timed write that has just come, while its signature is being checked.
    pub fn expect(&mut self, write: &Write, host: &Host) {
        self.recheck.want(is_timed(write, host).then_some(host.now.elapsed));
    }

    pub(super) fn release_checked(&mut self, replica: &Replica, host: &mut Host) {
        if self.recheck.wanted.is_none() && self.recheck.lobby.first_came_at().is_none() {
            return;
        }
        let (now, stamp) = (host.now.elapsed, self.stamp(replica, host));
        let (Recheck { wanted, waiting, lobby, .. }, checked_at) = (&mut self.recheck, stamp.checked_at);
        let released = lobby.release(|ask| {
            stamp.is_checked_for(ask)
                || ask.came_at + ASK_AGAIN <= now
                || !stamp.is_timed(ask, host.spaces.policy(ask.ns()))
        });
        wanted.take_if(|wanted| *wanted <= checked_at);
        for one in waiting.extract_if(.., |one| one.came_at <= checked_at || one.until <= now) {
            self.queues.unblock(one.ns);
        }
        for ask in released {
            host.out.trace.ended(Stage::LeaderClocks, ask.came_at, now);
            self.enqueue(ask, host);
        }
    }

    /// Puts its last stamps in doubt if the voters' time has leapt past them. Their writes waited for no clocks, but
    /// their namespaces may yet get a greatest age.
    fn doubt_last_stamps(&mut self, replica: &Replica, host: &Host) {
        let leapt_at = host.clocks.leapt_at(replica.raft.config());
        if std::mem::replace(&mut self.recheck.leapt_at, leapt_at) >= leapt_at || !self.has_stamped {
            return;
        }
        let (stamp, run_on) = (Stamp::now(replica, host), replica.clock.read(host.now.elapsed));
        let (since, behind_ms) = (
            Time(run_on.0.saturating_sub(UNAWARE_MS)),
            stamp.doubt().unwrap_or(stamp.time).0.saturating_sub(run_on.0),
        );
        let op = Op::UnsureSince { since, width_ms: behind_ms.saturating_add(TOLERANCE_MS) };
        let is_due = behind_ms > TOLERANCE_MS && since <= replica.clock.tip && host.version() >= V0_7;
        if is_due && rule("core.stamps_before_a_leap_are_doubted") {
            mark("core.last_stamps_doubted");
            self.ops.push(op);
        }
    }

    /// Proposes the end of the log's doubt about the time, once fresh readings leave none, or its narrowing. A leap
    /// of the time begins one.
    pub(super) fn end_doubt(&mut self, replica: &mut Replica, host: &Host) {
        self.doubt_last_stamps(replica, host);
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
        self.recheck.lobby.first_came_at().into_iter().for_each(|at| replica.wake_by(at + ASK_AGAIN));
        if let Some(since) = self.recheck.wanted {
            let next =
                host.clocks.ask((self.committee, replica.raft.config()), since, host.now, &mut host.out);
            replica.wake_by(self.recheck.waiting.first().map_or(next, |first| first.until.min(next)));
        }
    }
}
