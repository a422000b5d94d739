//! What a replica does while it leads, for one term.
//!
//! Requests wait in a queue for each namespace. `cut` takes a fair share of each and makes a batch, at the pace that
//! `pacing` sets. The batch is in `flight` until a majority has signed it. Every answer, even "no such namespace",
//! waits for its batch's certificate, so a leader that has been cut off answers nothing. The answers themselves go out
//! through the [`crate::frontend`] of the member that took the request.

mod bulk;
mod cut;
mod distances;
mod flight;
mod floors;
mod heads;
mod links;
mod lobby;
mod pacing;
mod paused;
mod queue;
mod read_starts;
mod readings;
mod recheck;
mod replay;
mod shares;
mod sites;
pub(crate) mod steadiness;
mod steer;
mod tails;
mod thaw;
mod time;

pub(crate) use time::ends;

pub use steer::Steered;

use crate::Tuning;
use crate::host::{BUSY_RETRY_MS, Host};
use crate::messages::batch::Op;
use crate::messages::peer::{Envelope, MemberMessage};
use crate::parked::Parked;
use crate::replica::Replica;
use crate::spaces::Woken;
use crate::steering::Care;
use crate::steering::heirs::is_fit_to_lead;
use distances::Distances;
use flight::Flight;
use keelway_flow::{Budget, Pool, Stage};
use keelway_format::{Certificate, Decline, Member, NsId, Prefix, PublicKey, Retention, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Throttle, What};
use keelway_raft::{Index, Term};
use keelway_roster::Site;
use pacing::Pacing;
use queue::Queues;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The head start that followers get on loading a large namespace.
pub(crate) const WARMING: Duration = Duration::from_millis(100);
/// How soon a leader whose disk or followers are behind looks again, if nothing wakes it first.
const HELD_UP_WAIT: Duration = Duration::from_millis(4);
const ECHO_EVERY: Duration = Duration::from_millis(100);

pub struct Lead {
    committee: Prefix,
    pub term: Term,
    pub care: Care,
    queues: Queues,
    company: bulk::Company,
    told: crate::admission::Told,
    /// For the next batch.
    ops: Vec<Op>,
    polls: floors::Polls,
    flights: VecDeque<Flight>,
    /// The commit index at which some namespace was set aside for the length of its [tail](tails).
    full_at: Option<Index>,
    pacing: Pacing,
    /// The credit that it grants to gateways.
    pool: Pool<PublicKey>,
    pub(crate) shares: shares::Shares,
    /// The share of the latest request's wait for its check that was owed to full workers.
    queued_share: f64,
    links: links::Links,
    distances: Distances,
    pub(crate) steadiness: steadiness::Steadiness,
    /// When it may next measure its own round trips between surveys.
    echo_at: Duration,
    /// Certificates that wait to go to followers.
    unsent: Vec<(Envelope, Arc<Certificate>)>,
    heads: heads::Unsent,
    /// The followers that have subscribers to each namespace, with the batch that granted the last of them.
    followed: BTreeMap<(NsId, PublicKey), Index>,
    /// Whether it has heard enough of the members' clocks in this term to stamp a batch.
    has_stamped: bool,
    recheck: recheck::Recheck,
    pub readings: readings::Readings,
    duplicates: Budget,
    refusals: Budget,
    /// Large namespaces that the followers are loading, and when each may go on.
    warming: VecDeque<(Duration, NsId)>,
    /// Requests for children whose births are not recorded yet.
    parked: Parked,
    /// The committees whose charters are on their way to being recorded.
    certifying: BTreeSet<Prefix>,
    /// The namespaces that wait to be carved out.
    expectant: BTreeSet<NsId>,
    /// The learners that it has dropped, and has yet to tell.
    dismissed: Vec<Member>,
    pub(crate) approvals: crate::approval::Approvals,
}

impl Lead {
    /// It goes on from the last leader's `throttle`, so that gateways keep their credit, their members and their pace.
    pub fn new(committee: Prefix, term: Term, throttle: Throttle, now: Duration) -> Self {
        Self {
            committee,
            term,
            care: Care::new(now),
            queues: Queues::default(),
            company: bulk::Company::default(),
            told: Default::default(),
            ops: Vec::new(),
            polls: Default::default(),
            flights: VecDeque::new(),
            full_at: None,
            pacing: Pacing::new(throttle.pace(), now),
            pool: Pool::new(throttle.credit_bytes as usize, now),
            shares: Default::default(),
            queued_share: 0.0,
            links: Default::default(),
            distances: Distances::new(throttle.pace().is_none()),
            steadiness: Default::default(),
            echo_at: now,
            unsent: Vec::new(),
            heads: Default::default(),
            followed: BTreeMap::new(),
            has_stamped: false,
            recheck: Default::default(),
            readings: Default::default(),
            duplicates: Budget::default(),
            refusals: Budget::default(),
            warming: VecDeque::new(),
            parked: Parked::default(),
            certifying: BTreeSet::new(),
            expectant: BTreeSet::new(),
            dismissed: Vec::new(),
            approvals: Default::default(),
        }
    }

    /// Queues a request for a namespace that the committee covers.
    pub fn ask(&mut self, ask: Ask, queued_share: f64, host: &mut Host) {
        self.queued_share = queued_share;
        host.link.beat.asked(ask.asker.gateway);
        if matches!(ask.what, What::Write(_)) {
            self.pacing.offered(host);
        }
        host.out.trace.ended(Stage::LeaderCheck, ask.came_at, host.now.elapsed);
        let is_timed = matches!(&ask.what, What::Write(write) if recheck::is_timed(write, host));
        self.distances.timed_writes += u64::from(is_timed);
        if let Some(ask) = self.recheck.foresee(ask, is_timed, !self.readings.is_empty()) {
            self.enqueue(ask, host);
        }
    }

    fn enqueue(&mut self, ask: Ask, host: &mut Host) {
        if let Err(ask) = self.queues.push(ask, &host.spaces, &host.tuning, host.now) {
            mark("core.leader_busy");
            host.counters.busy_answers += 1;
            host.out.decline(self.committee, ask.asker, ask.tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        }
    }

    /// Has a batch state these heads, for the members to store.
    pub(crate) fn restate(&mut self, namespaces: &[NsId]) {
        self.queues.restate(namespaces);
    }

    pub fn woken(&mut self, woken: &Woken, replica: &Replica, host: &mut Host) {
        self.care.look_up_placement(replica, host);
        self.queues.rejudge(woken.ns, &host.spaces, host.now);
        if !woken.large {
            return self.queues.unblock(woken.ns);
        }
        mark("core.large_namespace_warms");
        for member in replica.raft.config().members().filter(|member| *member != replica.seat.member) {
            host.out.post(replica.envelope(member), MemberMessage::Warm(woken.ns));
        }
        self.warming.push_back((host.now.elapsed + WARMING, woken.ns));
    }

    /// Proposes a floor, unless the namespace's retention has changed by the time of the next batch.
    pub fn trim(&mut self, ns: NsId, floor: Seq, retention: Retention) {
        self.ops.push(Op::Trim { ns, floor, retention });
    }

    fn followers_of(&self, ns: NsId) -> impl Iterator<Item = PublicKey> {
        let all = (ns, PublicKey([0; 32]))..=(ns, PublicKey([0xff; 32]));
        self.followed.range(all).map(|((_, follower), _)| *follower)
    }

    /// `follower` had no subscribers to these after the batch at `checked`. A later batch may have granted it one.
    pub(crate) fn unfollowed(&mut self, follower: PublicKey, namespaces: &[NsId], checked: Index) {
        for ns in namespaces {
            if self.followed.get(&(*ns, follower)).is_some_and(|granted| *granted <= checked) {
                self.followed.remove(&(*ns, follower));
            }
        }
    }

    /// Whether batches have lately taken far longer than they can, as they do when the leader's link is full.
    pub(crate) fn is_strained(&self, tuning: &Tuning) -> bool {
        self.care
            .quickest
            .is_some_and(|quickest| self.pacing.flight_time > 2 * quickest + tuning.member_lag / 10)
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.pacing.is_busy(now)
    }

    pub fn queued_bytes(&self) -> usize {
        self.queues.bytes
    }

    pub fn batches_in_flight(&self) -> usize {
        self.flights.len()
    }

    pub(crate) fn measured(&mut self, one: Member, other: Member, round_trip: Duration, me: Member) {
        self.distances.measured(one, other, round_trip);
        if one != me && other != me {
            self.care.followers_trip(round_trip);
        }
    }

    pub(crate) fn echoed(&mut self, follower: Member, took_us: u64) {
        self.links.echoed(follower, Duration::from_micros(took_us));
    }

    /// A strained leader must know whether its links are full. Its round trips then mostly pass a queue, so it also takes
    /// many to find the shortest. With only the surveys' few it would seem far from all, and hand over to an equal.
    fn measure_own_distances(&mut self, replica: &Replica, host: &mut Host) {
        let now = host.now.elapsed;
        if !self.is_strained(&host.tuning) {
            self.links = Default::default();
        } else if self.echo_at <= now
            && (self.pacing.is_busy(now) || self.pool.is_in_demand(host.tuning.credit()))
        {
            self.echo_at = now + ECHO_EVERY;
            for voter in replica.raft.config().all_voters().filter(|voter| *voter != replica.seat.member) {
                self.links.sent_echo(voter, now);
                host.out.post(replica.envelope(voter), MemberMessage::Echo(now.as_micros() as u64));
            }
        }
    }

    /// While the committee is busy, surveys the distances between its members, and hands over to a better placed one.
    fn seek_shortest_path(&mut self, replica: &mut Replica, host: &mut Host) {
        let (now, me) = (host.now.elapsed, replica.seat.member);
        let may_move = host.tuning.repair.balance && rule("core.leaders_take_the_shortest_path");
        if !(self.pacing.is_busy(now) && self.distances.is_due(now) && may_move) || replica.is_moving() {
            return;
        }
        let voters = &replica.raft.config().voters;
        for follower in voters.iter().filter(|voter| **voter != me) {
            host.out.post(replica.envelope(*follower), MemberMessage::Survey);
            let (every, roster_size) = (host.tuning.repair.review_every, host.view.roster.size);
            host.steering.reports.ask(follower.node, every, roster_size, now, &mut host.out);
        }
        replica.measure_distances(host);
        // Within a site, round trips differ only by queues, and the leader's is the longest whoever leads.
        let site = |member: Member| host.context().nodes.get(&member.node).map(|info| Site(&info.site));
        let may_lead = |member| site(member) != site(me) && is_fit_to_lead(member, replica, host);
        if let Some(to) = self.distances.review(me, voters, may_lead, now) {
            mark("core.shorter_path");
            self.care.place_lead(to, "another member has a shorter path", replica, host);
        }
    }

    /// All that comes before its batches.
    pub fn prepare(&mut self, replica: &mut Replica, host: &mut Host) -> Steered {
        let now = host.now.elapsed;
        self.expire_flights(replica.raft.commit(), now);
        self.care.make_way_if_unfit(replica, host);
        while let Some((_, ns)) = self.warming.pop_front_if(|(at, _)| *at <= now) {
            self.queues.unblock(ns);
        }

        self.measure_own_distances(replica, host);
        self.seek_shortest_path(replica, host);
        self.review_steadiness(replica, host);
        self.resume_bulk(replica.raft.commit(), &host.tuning);
        self.ask_for_floors(replica, host);
        self.release_checked(replica, host);
        self.end_doubt(replica, host);
        // Nobody could check a certificate of a committee whose birth is not on record.
        let is_born = host.directory.latest(&replica.committee).is_some();
        if is_born && replica.may_propose() { self.steer(replica, host) } else { Steered::Idle }
    }

    pub fn drive(&mut self, steered: Steered, replica: &mut Replica, host: &mut Host) {
        let now = host.now.elapsed;
        if steered != Steered::Idle {
            self.propose_all(replica, host);
        }
        self.ask_for_clocks(replica, host);
        if self.flights.is_empty() || !self.pacing.is_busy(now) {
            self.send_certificates(host);
        }
        self.heads.send(replica, host);
        let warmed_at = self.warming.front().map(|(at, _)| *at);
        for at in warmed_at.into_iter().chain(self.expire_flights(replica.raft.commit(), now)) {
            replica.due_by(at);
        }
    }

    fn propose_all(&mut self, replica: &mut Replica, host: &mut Host) {
        let now = host.now.elapsed;
        while replica.may_propose() && (self.queues.has_ready() || !self.ops.is_empty()) {
            let ready_bytes = self.queues.ready_bytes();
            let due = self.pacing.next_batch_at(!self.flights.is_empty(), ready_bytes, host);
            let most_flights = pacing::most_flights(ready_bytes, &host.tuning);
            if self.flights.len() >= most_flights || host.storage.is_backlogged(&host.tuning) {
                replica.wake_by(now + HELD_UP_WAIT);
                break;
            }
            if now < due {
                replica.wake_by(due);
                break;
            }
            let Some(time) = self.time_to_stamp(replica, host) else {
                replica.wake_by(now + HELD_UP_WAIT);
                break;
            };
            self.links.review(
                replica.raft.config().voters.len(),
                self.care.quickest.unwrap_or_default(),
                now,
            );
            let service = self.pacing.service(self.flights.front().map(|one| now - one.proposed_at));
            // The gateways' answers may pass a full link more than once, so their time would keep its queue standing.
            let trip = if self.links.queue.is_zero() { self.shares.trip } else { Duration::ZERO };
            self.pool.begin(service.saturating_sub(self.links.queue), trip, now);
            let index = replica.raft.last_index() + 1;
            self.queues.learn_time(time.time, &host.spaces, host.now);
            self.cut(time, replica, host);
            if replica.raft.last_index() == index {
                self.steadiness.proposed(index, now);
            }
        }
        self.parked.release(replica.committee, host);
    }

    /// A batch has been cut, whose writes had waited here for `wait` on average. That was a queue only as far as the
    /// workers or the batch had no room for more.
    fn weigh_queue(&mut self, wait: Duration, host: &Host) {
        let is_full = self.queues.has_ready() || self.queues.has_aside();
        let queue = if is_full { wait } else { wait.mul_f64(self.queued_share) };
        self.pool.end((wait, queue), self.links.queue, host.tuning.credit(), host.now.elapsed);
    }

    /// The members' frontends tell the gateways of all that is unanswered.
    pub fn end(self, host: &mut Host) {
        self.care.end(self.committee, host);
    }
}
