//! Serves a follower's gaps from this member's disk, with no batch.
//!
//! A fill must heed all that was acknowledged before it was asked for. So the member asks a majority how long their logs
//! are, judges the fill by its feed once it has checked that far, and serves it once all that it judged by is committed.
//! Whatever is in doubt is declined as unavailable, and the gateway then asks the leader.

use crate::host::{Host, Recipient};
use crate::messages::notes::Extent;
use crate::messages::peer::MemberMessage;
use crate::reads::{Range, Reading, Reason};
use crate::replica::Replica;
use keelway_format::wire::{Query, Reply};
use keelway_format::{Decline, Member, Time, limits};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Question, What};
use keelway_raft::Index;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A token or an entry that is this near its end is left to the leader, who knows the time better.
pub(super) const TIME_MARGIN_MS: u64 = 10_000;
/// A majority has this long to answer, and three round trips more.
const ANSWER_WAIT: Duration = Duration::from_millis(50);
const ROUND_WAIT: Duration = Duration::from_secs(1);
const MOST_WAITING: usize = 4096;

type Fill = (Recipient, Arc<Question>);

#[derive(Default)]
pub(super) struct Fills {
    /// Those that came after the round began.
    next: Vec<Fill>,
    round: Option<Box<Round>>,
    /// About the longest that an answer has lately taken.
    round_trip: Duration,
}

struct Round {
    /// When it began, in microseconds.
    nonce: u64,
    due: Duration,
    /// That of the members who were asked.
    generation: u64,
    heard: BTreeMap<Member, Extent>,
    has_majority: bool,
    unjudged: Vec<Fill>,
    /// The last batch by which they were judged, and those that were allowed.
    allowed: Option<(Index, Vec<(Recipient, Range)>)>,
}

fn leave_to_leader(to: Recipient, host: &mut Host) {
    mark("core.fill_left_to_the_leader");
    host.out.answer(to, Reply::Declined { tag: to.tag, why: Decline::Unavailable });
}

impl Replica {
    /// False if this is no fill from one of its own gateways.
    pub fn takes_fill(&mut self, ask: &Ask, host: &mut Host) -> bool {
        let What::Query(question) = &ask.what else { return false };
        if !matches!(question.query, Query::Fill { .. }) || ask.asker.via.is_some() {
            return false;
        }
        let (gateway, session) = (ask.asker.gateway, ask.asker.session);
        let to = Recipient { committee: self.committee, gateway, session, tag: ask.tag };
        if !self.frontend.feed.has(question.ns) || self.frontend.fills.next.len() >= MOST_WAITING {
            leave_to_leader(to, host);
        } else {
            self.frontend.fills.next.push((to, question.clone()));
        }
        true
    }

    pub(crate) fn tell_extent(&self, to: Member, nonce: u64, host: &mut Host) {
        if host.view.may_sign {
            let (term, index, standing) = (self.raft.term(), self.raft.last_index(), self.raft.standing());
            let extent =
                Extent { nonce, term, index, standing, time: host.clocks.own_at_the_latest(host.now) };
            host.out.post(self.envelope(to), MemberMessage::ThisFar(extent));
        }
    }

    pub(crate) fn hear_extent(&mut self, from: Member, extent: Extent, now: Duration) {
        let (began, round_trip) = (Duration::from_micros(extent.nonce), &mut self.frontend.fills.round_trip);
        *round_trip = now.saturating_sub(began).max(*round_trip * 15 / 16);
        if let Some(round) = &mut self.frontend.fills.round
            && (round.nonce, self.raft.term(), round.has_majority) == (extent.nonce, extent.term, false)
            && self.raft.config().is_voter(from)
            && self.raft.believes(from, extent.standing)
        {
            round.heard.insert(from, extent);
            round.has_majority =
                self.raft.config().has_quorum(|voter| (round.heard.contains_key(&voter), true))
                    || !rule("core.fills_wait_for_a_majority");
            if round.has_majority {
                round.due = began + ROUND_WAIT;
            }
        }
    }

    /// Returns when to be driven again.
    pub(crate) fn drive_fills(&mut self, checked: Index, host: &mut Host) -> Option<Duration> {
        if let Some(mut round) = self.frontend.fills.round.take()
            && !self.ends_round(&mut round, checked, host)
        {
            return Some(self.frontend.fills.round.insert(round).due);
        }
        let unjudged = Some(std::mem::take(&mut self.frontend.fills.next)).filter(|next| !next.is_empty())?;
        let (now, wait) =
            (host.now.elapsed, ROUND_WAIT.min(ANSWER_WAIT + 3 * self.frontend.fills.round_trip));
        let (nonce, due) = (now.as_micros() as u64, now + wait);
        for voter in self.raft.config().all_voters() {
            host.out.post(self.envelope(voter), MemberMessage::HowFar(nonce));
        }
        let (generation, heard) = (self.raft.config().generation, BTreeMap::new());
        let round = Round { nonce, due, generation, heard, has_majority: false, unjudged, allowed: None };
        self.frontend.fills.round = Some(Box::new(round));
        Some(due)
    }

    fn ends_round(&self, round: &mut Round, checked: Index, host: &mut Host) -> bool {
        if round.allowed.is_none()
            && round.has_majority
            && round.generation == self.raft.config().generation
            && round.heard.values().all(|extent| extent.index <= checked)
        {
            let log_time = self.clock.read_within(host.clocks.own(host.now), host.now.elapsed);
            let times = round.heard.values().map(|extent| extent.time);
            let times =
                times.fold((log_time, log_time), |(least, most), time| (least.min(time), most.max(time)));
            let (_, allowed) = round.allowed.insert((checked, Vec::new()));
            for fill in round.unjudged.drain(..) {
                match self.judge_fill(&fill, times, host) {
                    Some(range) => allowed.push((fill.0, range)),
                    None => leave_to_leader(fill.0, host),
                }
            }
        }
        let is_committed = round.allowed.as_ref().is_some_and(|(by, _)| *by <= self.raft.commit());
        if !is_committed && host.now.elapsed < round.due {
            return false;
        }
        round.unjudged.drain(..).for_each(|(to, _)| leave_to_leader(to, host));
        for (to, range) in round.allowed.take().into_iter().flat_map(|(_, allowed)| allowed) {
            if !is_committed {
                leave_to_leader(to, host);
            } else if host.reads.has_room_for_reader(range.head.item.ns) {
                mark("core.filled_with_no_batch");
                let epoch = host.epoch_of(&range.head.item);
                host.reads.push(epoch, Reading::Page { to, range });
            } else {
                host.out.answer_busy(to);
            }
        }
        true
    }

    fn judge_fill(
        &self,
        (to, question): &Fill,
        (earliest, latest): (Time, Time),
        host: &Host,
    ) -> Option<Range> {
        let Question { ns, token, query: Query::Fill { from, limit: limit @ 1.. } } = **question else {
            return None;
        };
        let past = self.frontend.feed.past_for(to.gateway, ns, token.map(|token| token.key))?;
        let ((floor, max_age_ms), (end, _), latest) =
            (past.kept?, past.end.as_ref()?, latest.plus_ms(TIME_MARGIN_MS));
        let expiries = latest..=earliest.plus_ms(limits::TOKEN_AHEAD_MS);
        let is_allowed = token.is_none_or(|token| expiries.contains(&token.expires))
            && (floor.max(self.floor(ns, host))..=end.head.item.size).contains(&from)
            && !host.upkeep.retention.is_inherited(ns);
        let aged = Time(max_age_ms.map_or(0, |age_ms| latest.0.saturating_sub(age_ms)));
        is_allowed.then(|| Range {
            head: end.head.clone(),
            tree: end.left.clone(),
            from,
            limit,
            max_bytes: host.page_bytes_for(to.gateway),
            reason: Reason::Fill,
            aged,
        })
    }
}
