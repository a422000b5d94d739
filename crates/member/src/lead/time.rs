//! The time that a leader stamps on its batches, and what it can tell an operator about its members' clocks.

use super::Lead;
use super::readings::Cleared;
use crate::Now;
use crate::clocks::{Clocks, JUMP_BELIEVED_AFTER, REPORTED_MS, TOLERANCE_MS, ahead_ms};
use crate::host::Host;
use crate::messages::batch::Op;
use crate::replica::Replica;
use crate::status::ClockFault;
use keelway_format::challenge::{self, Period};
use keelway_format::{Action, Decline, Time, limits};
use keelway_log::Policy;
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What};
use rand::RngExt;
use std::time::Duration;

/// How long a new leader waits for more clocks if one of those that it has heard is well ahead of the rest.
const CLOCKS_WAIT: Duration = Duration::from_millis(500);

/// A stamp that is this far past the log's own time is a leap.
const LEAP_MS: u64 = 60_000;

/// When a batch is made.
#[derive(Clone, Copy, Default)]
pub(super) struct Stamp {
    /// What it carries: a time that has surely come.
    pub time: Time,
    /// The latest that it may be.
    latest: Time,
    /// Some while the two differ.
    challenge: Option<Time>,
    /// A majority's clocks have been read since this moment, and bear the stamp out.
    pub checked_at: Duration,
    cleared: Cleared,
}

/// The times after which a write with this action would be too late. One that a retention will drop by its stamp needs
/// as sure a time, and so has an end that never comes.
pub(crate) fn ends(action: &Action, policy: Option<&Policy>) -> impl Iterator<Item = Time> + use<> {
    let is_barred_by_closing = match action {
        Action::Data { .. } => true,
        Action::Change(change) => change.sets_closing(),
        Action::Create(_) => false,
    };
    let closing = policy.and_then(Policy::closing_time).filter(|_| is_barred_by_closing);
    let max_age_ms = policy
        .and_then(|policy| policy.retention().max_age_ms)
        .filter(|_| rule("core.ageing_writes_wait_for_clocks"));
    closing
        .into_iter()
        .chain(max_age_ms.map(|_| Time(u64::MAX)))
        .chain(action.invitation().map(|invitation| invitation.expires.time()))
}

impl Stamp {
    /// By the clocks that are known now, with no challenge.
    pub fn now(replica: &Replica, Host { clocks, now, .. }: &Host) -> Self {
        let (now, config) = (*now, replica.raft.config());
        let (agreed, run_on) = (clocks.agreed(config, now), replica.run_on(clocks, now));
        let time =
            agreed.filter(|agreed| *agreed > run_on || !rule("core.log_time_never_falls")).unwrap_or(run_on);
        let (latest, tolerated) = (clocks.latest(config, now), time.plus_ms(TOLERANCE_MS));
        let is_in_doubt = latest > tolerated && rule("core.doubtful_times_decide_nothing");
        let checked_at = clocks.checked_at(config, latest.max(tolerated), now);
        Self { time, latest: if is_in_doubt { latest } else { time }, checked_at, ..Self::default() }
    }

    /// Whether this is a write that could be too late, and that came after the clocks were last read.
    pub fn is_unchecked_for(&self, ask: &Ask, policy: Option<&Policy>) -> bool {
        !self.is_checked_for(ask) && self.is_timed(ask, policy)
    }

    /// Whether a majority's clocks were read after this request existed, and bear the stamp out.
    pub fn is_checked_for(&self, ask: &Ask) -> bool {
        let clears = |&(via, until): &_| ask.came_at <= until && Some(via) == ask.asker.via;
        ask.came_at <= self.checked_at || self.cleared.iter().map_while(Option::as_ref).any(clears)
    }

    /// Whether this is a write that some time to come would bar.
    pub fn is_timed(&self, ask: &Ask, policy: Option<&Policy>) -> bool {
        matches!(&ask.what, What::Write(write) if ends(&write.body.action, policy).any(|end| self.time <= end))
            && rule("core.timed_writes_wait_for_clocks")
    }

    /// The latest that it may be, if the members' clocks leave that in doubt.
    pub fn doubt(self) -> Option<Time> {
        Some(self.latest).filter(|latest| *latest > self.time)
    }

    /// The most that it may be early by, if that is in doubt.
    pub fn width_ms(self) -> Option<u64> {
        self.doubt().map(|latest| latest.plus_ms(TOLERANCE_MS).0 - self.time.0)
    }

    /// An op about the time was decided on earlier, and must still hold for this stamp.
    pub fn bear_out(self, op: Op) -> Option<Op> {
        match (op, self.width_ms()) {
            (Op::Sure, Some(_)) | (Op::Narrower { .. }, None) => None,
            (Op::Narrower { .. }, Some(width_ms)) => Some(Op::Narrower { width_ms }),
            (op, _) => Some(op),
        }
    }

    /// Whether `end` is still to come by the stamp, but may have passed.
    pub fn leaves_open(&self, end: Time) -> bool {
        self.time <= end && end < self.latest
    }

    /// Turns away a token that has surely expired, was surely signed for too long, or answers another challenge.
    pub fn check_token(self, expires: Time) -> Result<(), Decline> {
        let latest = if rule("core.tokens_may_outlast_a_doubt") { self.latest } else { self.time };
        let furthest = latest.plus_ms(limits::TOKEN_AHEAD_MS + limits::TOKEN_SLACK_MS);
        let (fits, now) = match self.challenge.filter(|_| challenge::is_challenge(expires)) {
            Some(challenge) => (expires == challenge, challenge),
            None => ((self.time..=furthest).contains(&expires), self.time),
        };
        if fits { Ok(()) } else { Err(Decline::TokenTime { now }) }
    }

    /// Whether a write that is good at the stamp may in truth be too late, or have earned a longer extension.
    pub fn may_be_past(&self, action: &Action, policy: Option<&Policy>) -> bool {
        let is_cut_short = |(policy, latest): (&Policy, Time)| {
            matches!(action, Action::Data { .. })
                && policy.extends_less(self.time, latest)
                && rule("core.extensions_wait_for_clocks")
        };
        ends(action, policy).any(|end| self.leaves_open(end))
            || policy.zip(self.doubt()).is_some_and(is_cut_short)
    }
}

impl Lead {
    /// As [`Stamp::now`], with the readings that were taken on the writes' way.
    pub(super) fn stamp(&self, replica: &Replica, host: &Host) -> Stamp {
        let (stamp, own) =
            (Stamp::now(replica, host), (host.out.me, host.clocks.own_at_the_latest(host.now)));
        Stamp {
            cleared: self.readings.cleared(replica.raft.config(), own, stamp.time.plus_ms(TOLERANCE_MS)),
            ..stamp
        }
    }

    /// The time for a batch made now, or None if the leader must first hear more of the members' clocks.
    ///
    /// A leader that has just started knows only the time of its last batch, which may be long past. The
    /// first clocks that it hears may include one that is far behind.
    pub(super) fn time_to_stamp(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Stamp> {
        let (now, config, stamp) = (host.now, replica.raft.config(), self.stamp(replica, host));
        if !self.has_stamped {
            let (time, agreed, run_on) =
                (stamp.time, host.clocks.agreed(config, now), replica.run_on(&host.clocks, now));
            let is_ahead = |node| host.clocks.of(node, now) > Some(time.plus_ms(TOLERANCE_MS));
            // After a reboot, only a member that has stayed up can tell a wrong clock from a long outage.
            let is_leap = time > run_on.plus_ms(LEAP_MS)
                && replica.clock.tip > Time(0)
                && now.elapsed < JUMP_BELIEVED_AFTER;
            let is_missed = |node| is_leap && host.clocks.of(node, now).is_none();
            let is_disputed = config.all_voters().any(|voter| is_ahead(voter.node) || is_missed(voter.node));
            let has_waited = self.care.leads_since + CLOCKS_WAIT <= now.elapsed;
            self.has_stamped =
                agreed.is_some() && (!is_disputed || has_waited || !rule("core.disputed_time_waits"));
            if agreed.is_none() && has_waited {
                // Every vote and every exchange brings a clock, so this leader has lost its majority.
                mark("core.leader_hears_no_clocks");
                replica.raft.resign(now.elapsed);
            }
        }
        // The voters that have not spoken since another's time leapt may settle the doubt.
        self.recheck.want(stamp.doubt().and_then(|_| host.clocks.leapt_at(replica.raft.config())));
        let challenge = stamp.doubt().map(|latest| replica.challenge(Period::of(stamp.time, latest), host));
        self.has_stamped.then_some(Stamp { challenge, ..stamp })
    }
}

impl Replica {
    fn challenge(&mut self, period: Period, host: &mut Host) -> Time {
        let known = &mut self.frontend.challenge;
        known.take_if(|(drawn_in, _)| *drawn_in != period && rule("core.challenges_lapse"));
        known.get_or_insert_with(|| (period, challenge::from_random(host.random.random()))).1
    }

    /// The time that a batch made now would carry if the members' clocks were no later.
    fn run_on(&self, clocks: &Clocks, now: Now) -> Time {
        self.clock.read_within(clocks.paced(self.raft.config(), now), now.elapsed)
    }

    /// What is wrong with the committee's clocks. Only its leader hears them all.
    pub fn clock_faults(&self, clocks: &Clocks, now: Now) -> Vec<ClockFault> {
        let config = self.raft.config();
        let Some(agreed) = clocks.agreed(config, now).filter(|_| self.raft.is_leader()) else {
            return Vec::new();
        };
        let off = |time| Some(ahead_ms(time, agreed)).filter(|ms| ms.unsigned_abs() > REPORTED_MS);
        let members = config.all_voters().filter_map(|voter| {
            Some(ClockFault::Differs { node: voter.node, ahead_ms: off(clocks.of(voter.node, now)?)? })
        });
        let log = off(self.run_on(clocks, now).max(agreed))
            .map(|ahead_ms| ClockFault::LogAhead { committee: self.committee, ahead_ms });
        members.chain(log).collect()
    }
}
