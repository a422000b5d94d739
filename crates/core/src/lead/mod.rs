//! What a replica does while it leads, for one term.
//!
//! Requests wait in a queue for each namespace. `cut` takes a fair share of each and makes a batch,
//! which is in `flight` until a majority has signed it. Every answer, even "no such namespace",
//! waits for its batch's certificate, so a leader that has been cut off answers nothing.
//! `pages` and `ranges` get entries to readers, through `deputies` where there are many.

mod audience;
mod bulk;
mod cut;
mod deputies;
mod flight;
mod locate;
mod pages;
mod queue;
mod ranges;
mod steer;
mod time;

use crate::admission::Budget;
use crate::batch::Op;
use crate::deputy::Lapse;
use crate::host::{Host, Notice};
use crate::intake::{Ask, What};
use crate::message::MemberMessage;
use crate::repair::Care;
use crate::replica::{Replica, charter};
use crate::spaces::Woken;
use audience::Audience;
use deputies::Deputies;
use flight::Flight;
use keelway_format::{Decline, Member, NsId, Prefix, PublicKey, Retention, Seq};
use keelway_marks::{mark, rule};
use keelway_raft::{Config, Term};
use locate::Locating;
use pages::Feeds;
use queue::Queues;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The head start that followers get on loading a large namespace.
pub(crate) const WARMING: Duration = Duration::from_millis(100);
/// How soon a leader whose disk or followers are behind looks again, if nothing wakes it first.
const HELD_UP_WAIT: Duration = Duration::from_millis(4);
const BUSY_RETRY_MS: u32 = 50;
/// Gateways are warned once writes are queued for this long, and for half a flight more.
const BEARABLE_WAIT: Duration = Duration::from_millis(20);
/// Tells a gateway to send less, and turns nothing away: the write that it names is still queued.
/// A gateway that passes it on only makes its client send a duplicate.
pub(crate) const WARNING: Decline = Decline::Busy { retry_ms: 0 };

pub(crate) struct Lead {
    pub term: Term,
    pub care: Care,
    queues: Queues,
    company: bulk::Company,
    /// For the next batch.
    ops: Vec<Op>,
    flights: VecDeque<Flight>,
    last_cut_at: Duration,
    /// Whether it has heard enough of the members' clocks in this term to stamp a batch.
    has_stamped: bool,
    /// A running mean of the time from a batch to its certificate.
    flight_time: Duration,
    audience: Audience,
    deputies: Deputies,
    feeds: Feeds,
    /// The ranges that each deputy has been given.
    referred: BTreeMap<PublicKey, Budget>,
    duplicates: Budget,
    refusals: Budget,
    /// Large namespaces that the followers are loading, and when each may go on.
    warming: VecDeque<(Duration, NsId)>,
    /// Requests for children whose births are not recorded yet.
    parked: Vec<(PublicKey, NsId)>,
    locating: VecDeque<Locating>,
    /// The committees whose charters are on their way to being recorded.
    certifying: BTreeSet<Prefix>,
    /// The namespaces that wait to be carved out.
    expectant: BTreeSet<NsId>,
    /// When each member last said that its disk was nearly full.
    nearly_full: BTreeMap<Member, Duration>,
}

impl Lead {
    pub fn new(term: Term, now: Duration) -> Self {
        Self {
            term,
            care: Care::new(now),
            queues: Queues::default(),
            company: bulk::Company::default(),
            ops: Vec::new(),
            flights: VecDeque::new(),
            last_cut_at: Duration::ZERO,
            has_stamped: false,
            flight_time: Duration::ZERO,
            audience: Audience::default(),
            deputies: Deputies::default(),
            feeds: Feeds::default(),
            referred: BTreeMap::new(),
            duplicates: Budget::default(),
            refusals: Budget::default(),
            warming: VecDeque::new(),
            parked: Vec::new(),
            locating: VecDeque::new(),
            certifying: BTreeSet::new(),
            expectant: BTreeSet::new(),
            nearly_full: BTreeMap::new(),
        }
    }

    /// Queues a request for a namespace that the committee covers.
    pub fn ask(&mut self, ask: Ask, host: &mut Host) {
        let (ns, asker, tag, now) = (ask.ns(), ask.asker, ask.tag, host.now.elapsed);
        let may_warn = matches!(ask.what, What::Write(_)) && asker.gateway != host.out.me;
        // Windows shrink by a quarter, which must still leave enough to fill the flights.
        let bearable = BEARABLE_WAIT + self.flight_time / 2;
        if let Err(ask) = self.queues.push(ask, &host.spaces, &host.tuning, host.now) {
            mark("core.leader_busy");
            host.counters.busy_answers += 1;
            host.out.decline(ask.asker, ask.tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        } else if may_warn
            && self.queues.warns(ns, asker.gateway, bearable, now)
            && rule("core.slow_queues_warn")
        {
            mark("core.gateway_warned");
            host.out.decline(asker, tag, WARNING);
        }
    }

    pub fn woken(&mut self, woken: &Woken, replica: &Replica, host: &mut Host) {
        if let Some(policy) = host.spaces.tip(woken.ns).and_then(|tip| tip.log.policy()) {
            self.care.saw(replica.committee, policy.placement());
        }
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

    pub fn nearly_full(&mut self, member: Member, now: Duration) {
        self.nearly_full.insert(member, now);
    }

    /// Whether a majority has disk to spare, not counting this member if it has none.
    fn majority_has_room(&mut self, replica: &Replica, host: &Host) -> bool {
        self.nearly_full.retain(|_, at| host.now.elapsed < *at + host.tuning.retain_every);
        let has_room = |member: &Member| {
            if *member == replica.seat.member {
                !host.is_nearly_full()
            } else {
                !self.nearly_full.contains_key(member)
            }
        };
        (self.nearly_full.is_empty() && !host.is_nearly_full())
            || charter(replica.committee, replica.raft.config()).is_majority(has_room)
    }

    /// Proposes a floor, unless the namespace's retention has changed by the time of the next batch.
    pub fn trim(&mut self, ns: NsId, floor: Seq, retention: Retention) {
        self.ops.push(Op::Trim { ns, floor, retention });
    }

    pub fn unfollow(&mut self, gateway: PublicKey, ns: NsId) {
        self.audience.remove(gateway, ns);
        self.feeds.revoke(ns, gateway);
    }

    pub fn gateway_down(&mut self, gateway: PublicKey) {
        self.audience.remove_gateway(gateway);
        // It may not know of the break yet, and the readers that it has will not be ended from here.
        if rule("core.broken_links_void_secrets") {
            self.feeds.revoke_all(gateway);
        }
    }

    /// A gateway's word counts only for what that gateway is sent.
    pub fn hear(&mut self, gateway: PublicKey, lapse: Lapse, config: &Config<Member>, host: &mut Host) {
        let deputy = match lapse {
            Lapse::Range { deputy } => Some(deputy),
            Lapse::Pages(ns) => {
                self.feeds.remind(ns, gateway, host);
                self.feeds.take_deputy(ns, gateway)
            }
        };
        if let Some(deputy) = deputy.filter(|node| config.members().any(|member| member.node == *node)) {
            self.deputies.shun(deputy, gateway, host);
        }
    }

    pub fn drive(&mut self, replica: &mut Replica, host: &mut Host) {
        let now = host.now.elapsed;
        self.land(replica, host);
        self.answer_locating(replica, host);
        let others_have_room = host.is_nearly_full() && self.majority_has_room(replica, host);
        self.care.make_way_if_unfit(others_have_room, replica, host);
        while let Some((_, ns)) = self.warming.pop_front_if(|(at, _)| *at <= now) {
            self.queues.unblock(ns);
        }

        self.resume_bulk(&host.tuning);
        self.propose_all(replica, host);
        self.audience.pulse(host).into_iter().for_each(|at| replica.wake_by(at));
        let warmed_at = self.warming.front().map(|(at, _)| *at);
        warmed_at
            .into_iter()
            .chain(self.flights.front().map(|flight| flight.expires_at))
            .for_each(|at| replica.wake_by(at));
    }

    fn propose_all(&mut self, replica: &mut Replica, host: &mut Host) {
        let now = host.now.elapsed;
        // Nobody could check a certificate of a committee whose birth is not on record.
        let is_born = host.directory.latest(&replica.committee).is_some();
        if !(is_born && replica.is_checked() && replica.raft.can_propose()) {
            return;
        }
        self.steer(replica, host);
        while replica.is_checked()
            && replica.raft.can_propose()
            && (self.queues.has_ready() || !self.ops.is_empty())
        {
            let due = if self.flights.is_empty() {
                now
            } else {
                // Over a long distance the batches are spread out, or they would all go at once and then stall.
                let spread = self.flight_time * 4 / (3 * host.tuning.batches_in_flight as u32);
                self.last_cut_at + (self.flight_time * 5 / 6).min(host.tuning.pace.max(spread))
            };
            if self.flights.len() >= host.tuning.batches_in_flight || host.storage.is_backlogged(&host.tuning)
            {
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
            self.cut(time, replica, host);
        }
        self.release_parked(replica.committee, host);
    }

    /// The gateways of all that is unanswered are told to ask again.
    pub fn end(self, committee: Prefix, host: &mut Host) {
        self.care.end(committee, host);
        let flying = self.flights.iter().flat_map(Flight::gateways);
        let locating = self.locating.iter().map(|one| one.asker.gateway);
        let parked = self.parked.iter().map(|(gateway, _)| *gateway).chain(locating);
        for gateway in self.queues.gateways().chain(flying).chain(self.audience.gateways()).chain(parked) {
            host.out.notify(gateway, Notice::Reask(committee));
        }
    }
}
