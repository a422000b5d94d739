//! The side of a member that faces gateways. It is the same on the leader and on its followers.
//!
//! A follower forwards its gateways' requests to the leader. Just before each batch, the leader sends each follower a
//! `Manifest` of the answers that the batch holds for those requests. The member keeps the batch once it has checked
//! it, and sends the answers and the live pages as soon as it has a certificate. So a leader's messages grow with the
//! members, and not with the gateways or the readers.
//!
//! All of it holds for one leader and one term. When either changes, or when anything may have been lost, it is dropped
//! and the gateways are told to ask again. A stream then goes on where it broke off, here or at another member.

mod awaited;
mod backlogs;
mod claims;
mod fills;
mod forwarder;
mod lag;
mod locate;
mod samples;
mod timed;

pub(crate) use crate::messages::manifest::{ANSWERS_PER_MANIFEST, Answer, Manifest, Routed, ShortKey};
pub use crate::messages::notes::Forward;
pub use awaited::Awaited;

use crate::host::{Host, Recipient};
use crate::messages::batch::{Batch, Op};
use crate::messages::peer::{Envelope, MemberMessage, Message};
use crate::parked::Parked;
use crate::replica::charter;
use forwarder::Forwarder;
use keelway_feed::{Feed, Watchers};
use keelway_format::challenge::Period;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{Certificate, Era, ItemTree, Member, NsId, Prefix, PublicKey, Statement, Time};
use keelway_marks::{mark, rule};
use keelway_peer::{Forwarded, Outlook, Throttle, ToGateway};
use keelway_raft::{Config, Index, Term};
use keelway_store::Growth;
use lag::Lag;
use locate::Locator;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Signatures are sent once. If too few come within this time of their batch's commit, the requests are asked again and
/// found to be duplicates.
pub(crate) const CERTIFICATE_WAIT: Duration = Duration::from_secs(2);
/// A leader with no more copies of a page to send than this never sends its readers away.
const OWN_COPIES: usize = 3;
/// How much longer a silent leader is kept while nobody waits for it, since it may only be starved.
const IDLE_GRACE: Duration = Duration::from_millis(500);
/// An election takes less.
const LONG_WITHOUT_LEADER: Duration = Duration::from_secs(1);
const IN_USE_FOR: Duration = Duration::from_millis(500);
const NAMESPACES_PER_UNFOLLOW: usize = 4096;

pub struct Frontend {
    committee: Prefix,
    me: Member,
    era: Era,
    /// The term and the leader, while this member can serve.
    serving: Option<(Term, Member)>,
    /// The same, if this member has given that leader up, and whether it has asked since if the leader hears it.
    doubted: Option<((Term, Member), bool)>,
    /// When it last gave a leader up.
    served_until: Duration,
    pub(crate) throttle: Throttle,
    /// The last batch whose stamp may be early, and the latest that the time may then have been.
    latest: Option<(Index, Time)>,
    /// What readers last had to sign in place of an expiry. It outlasts a term.
    pub(crate) challenge: Option<(Period, Time)>,
    /// The gateways that have asked something since the last reset.
    gateways: BTreeMap<PublicKey, Served>,
    /// The gateways that wait to hear that this member serves.
    seekers: BTreeSet<PublicKey>,
    /// Those that have asked since the last change of leader. They may be waiting for the next, so they hear of it.
    askers: BTreeSet<PublicKey>,
    /// Whether a gateway has asked for anything since the last batch.
    is_wanted: bool,
    last_batch_at: Duration,
    forwarder: Forwarder,
    claims: claims::Claims,
    samples: samples::Samples,
    /// The answers for batches that are not checked yet, each with when it came.
    manifests: VecDeque<(Duration, Index, Vec<Routed<ShortKey>>)>,
    awaited: VecDeque<Awaited>,
    pub feed: Feed,
    fills: fills::Fills,
    /// They outlast a reset, since a committed size holds in every term.
    pub watchers: Watchers,
    /// Subscriptions to namespaces that have been carved out.
    parked: Parked,
    locator: Locator,
    lag: Lag,
    was_reluctant: bool,
}

#[derive(Default)]
struct Served {
    /// Whether it has been told of this lag.
    was_told: bool,
    /// One whose clients have gone to a hub soon asks nothing more.
    in_use_until: Duration,
    /// When the last shares that it was told had come here.
    had_shares_of: Option<Duration>,
}

/// How far a member has come, and how far a majority is known to have.
#[derive(Clone, Copy)]
pub struct Progress {
    pub checked: Index,
    pub signed: Index,
    pub committed: Index,
}

/// When a batch's signatures count as lost. None is owed before its commit, since each waits for a flush.
#[derive(Clone, Copy, Default)]
pub(crate) struct SignaturesDue(pub Option<Duration>);

impl SignaturesDue {
    pub fn start_if(&mut self, is_committed: bool, now: Duration) {
        if is_committed || !rule("core.signatures_are_owed_from_the_commit") {
            self.0.get_or_insert(now + CERTIFICATE_WAIT);
        }
    }

    pub fn is_past(self, now: Duration) -> bool {
        self.0.is_some_and(|due| due <= now)
    }
}

impl Frontend {
    pub fn new(committee: Prefix, me: Member, era: Era) -> Self {
        Self {
            committee,
            me,
            era,
            serving: None,
            doubted: None,
            served_until: Duration::ZERO,
            throttle: Throttle::default(),
            latest: None,
            challenge: None,
            gateways: BTreeMap::new(),
            seekers: BTreeSet::new(),
            askers: BTreeSet::new(),
            is_wanted: false,
            last_batch_at: Duration::ZERO,
            forwarder: Forwarder::default(),
            claims: Default::default(),
            samples: Default::default(),
            manifests: VecDeque::new(),
            awaited: VecDeque::new(),
            feed: Feed::default(),
            fills: Default::default(),
            watchers: Watchers::default(),
            parked: Parked::default(),
            locator: Locator::default(),
            lag: Lag::default(),
            was_reluctant: false,
        }
    }

    /// The term and the leader that this member can serve under now, if any. A leader that was given up must first show
    /// that it hears this member, since its batches show only that it is heard.
    ///
    /// A member that `is_behind` does not begin to serve, since it could answer nothing until it is level. After a cut
    /// it first hears what the leader sent long ago, so it then asks any leader, whose answer comes behind all that.
    pub(crate) fn serve_under(
        &mut self,
        leadership: Option<(Term, Member)>,
        is_behind: bool,
        host: &mut Host,
    ) {
        let now = host.now.elapsed;
        let Some((term, leader)) = leadership else {
            self.served_until = if self.serving.is_some() { now } else { self.served_until };
            let given_up = self.serving.or(self.doubted.map(|(doubted, _)| doubted));
            self.doubted =
                given_up.filter(|_| rule("core.doubted_leaders_must_answer")).map(|one| (one, false));
            return self.enter(None, host);
        };
        if self.doubted.take_if(|(doubted, _)| *doubted != (term, leader)).is_some()
            && leader != self.me
            && now > self.served_until + LONG_WITHOUT_LEADER
            && rule("core.returning_members_ask_any_leader")
        {
            self.doubted = Some(((term, leader), false));
        }
        match &mut self.doubted {
            None if is_behind && self.serving != leadership => {
                mark("core.member_not_level");
                self.enter(None, host)
            }
            None => self.enter(leadership, host),
            Some((_, true)) => {}
            Some((_, has_asked)) => {
                *has_asked = true;
                host.out.send(leader.node, Message::Forward(self.envelope(leader), Forward::probe(term)));
            }
        }
    }

    fn enter(&mut self, leadership: Option<(Term, Member)>, host: &mut Host) {
        if self.serving != leadership {
            self.reset(host);
            self.serving = leadership;
            self.seekers.append(&mut self.askers);
        }
    }

    /// Drops every request and subscription, and tells their gateways.
    pub fn reset(&mut self, host: &mut Host) {
        let gateways = std::mem::take(&mut self.gateways).into_keys();
        for gateway in gateways.filter(|_| rule("core.dropped_requests_are_told")) {
            host.out.send(gateway, Message::Gateway(ToGateway::Reask(self.committee)));
        }
        self.forwarder.reset();
        self.claims = Default::default();
        self.doubted = self.doubted.map(|(doubted, _)| (doubted, false));
        self.feed.take(self.committee.ids());
        self.feed.backlogs.reset();
        (self.manifests, self.awaited, self.parked, self.locator, self.fills) = Default::default();
    }

    fn outlook(&self) -> Option<Outlook> {
        self.serving.map(|(term, leader)| Outlook { term, leader: leader.node, throttle: self.throttle })
    }

    fn envelope(&self, to: Member) -> Envelope {
        Envelope { committee: self.committee, from: self.me, to, era: self.era }
    }

    /// `gateway` wants to hear when this member can serve.
    pub fn seek(&mut self, gateway: PublicKey) {
        self.is_wanted = true;
        self.seekers.insert(gateway);
        self.askers.extend(rule("core.askers_hear_of_the_next_leader").then_some(gateway));
    }

    /// For a while, its offers to serve say that any other member would be better.
    pub(crate) fn be_reluctant(&mut self, now: Duration) {
        self.lag.be_reluctant(now);
    }

    /// Its leader says that this member keeps pausing.
    pub(crate) fn hear_of_pauses(&mut self, now: Duration) {
        mark("core.unsteady_follower");
        self.lag.be_unsteady(now + 2 * crate::lead::steadiness::REVIEW_EVERY, now);
    }

    /// Whether a leader that has been a suspect for this long may be kept for now.
    pub(crate) fn can_wait(&self, suspected_for: Duration) -> bool {
        !self.is_wanted
            && self.throttle.pace().is_none()
            && suspected_for < IDLE_GRACE
            && rule("core.idle_committees_wait_for_their_leader")
    }

    /// Takes on a gateway's requests. False if this member cannot serve.
    pub fn admit(&mut self, gateway: PublicKey) -> bool {
        self.is_wanted = true;
        if self.serving.is_some() {
            self.gateways.entry(gateway).or_default();
        }
        self.serving.is_some()
    }

    /// Passes an admitted gateway's request on to the leader.
    pub fn forward(&mut self, gateway: PublicKey, request: Forwarded, host: &mut Host) {
        let (session, tag) = match request.request {
            Request::Write { tag, .. } | Request::Query { tag, .. } => (request.session, Some(tag)),
            Request::Ticket(_) => (request.session, None),
            _ => return,
        };
        if let Some(Served { in_use_until, .. }) = self.gateways.get_mut(&gateway) {
            let follows = matches!(request.request, Request::Query { query: Query::Follow, .. });
            *in_use_until =
                if follows { Duration::MAX } else { (host.now.elapsed + IN_USE_FOR).max(*in_use_until) };
        }
        tag.inspect(|tag| self.samples.came(gateway, session, *tag, host.now.elapsed));
        match (self.forwarder.push(gateway, request, host.tuning.forward_bytes), tag) {
            (Ok(true), _) => self.send_bundle(host),
            (Err(why), Some(tag)) => {
                host.counters.busy_answers += 1;
                let to = Recipient { committee: self.committee, gateway, session, tag };
                host.out.answer(to, Reply::Declined { tag, why });
            }
            _ => {}
        }
    }

    fn send_bundle(&mut self, host: &mut Host) {
        let Some((term, leader)) = self.serving else { return };
        let now = host.now.elapsed;
        if let Some(mut bundle) =
            self.forwarder.take(term, self.forwarder.pace.unwrap_or_default(), host.tuning.forward_bytes, now)
        {
            host.link.liveness.forwarded(leader.node, self.committee, now, &host.tuning);
            timed::ask_for_readings(&mut bundle, self.envelope(leader), host);
            host.out.send(leader.node, Message::Forward(self.envelope(leader), bundle));
        }
    }

    pub(crate) fn confirm(&mut self, mark: u64) {
        self.doubted = None;
        self.forwarder.confirm(mark);
    }

    pub fn unfollow(&mut self, gateway: PublicKey, ns: NsId, host: &mut Host) {
        self.feed.unsubscribe(gateway, ns);
        host.link.uplink.unfollowed(gateway, ns);
    }

    /// The link to `gateway` has broken. It asks again by itself.
    pub fn forget(&mut self, gateway: PublicKey) {
        self.watchers.remove_gateway(gateway);
        if self.gateways.remove(&gateway).is_some() {
            self.feed.remove_gateway(gateway);
        }
    }

    /// Takes the leader's manifest for a batch that comes after `checked`.
    pub fn expect(&mut self, manifest: Manifest, checked: Index, host: &mut Host) {
        let Manifest { term, index, throttle, latest, challenge, answers, .. } = manifest;
        if self.serving.is_none_or(|(serving, _)| serving != term) {
            return;
        }
        (self.throttle, self.challenge) = (throttle, challenge.or(self.challenge));
        self.forwarder.hear_pace(throttle, self.serving.map(|(_, leader)| leader), host);
        self.send_claims(host);
        self.latest = latest.map(|latest| (index, latest)).or(self.latest);
        self.samples.batched(&answers, &mut host.out.trace, host.now.elapsed);
        let is_later = self.manifests.back().map_or(checked, |(_, last, _)| *last) < index;
        match self.manifests.back_mut() {
            _ if answers.is_empty() => {}
            Some((_, last, known)) if *last == index => known.extend(answers),
            _ if is_later => self.manifests.push_back((host.now.elapsed, index, answers)),
            _ => self.reset(host),
        }
    }

    /// Takes in the batch that has just been checked or made, and keeps it if anybody here waits for it.
    pub(crate) fn accept(
        &mut self,
        (statement, config): (Statement, &Config<Member>),
        tree: Arc<ItemTree>,
        batch: &Batch,
        growths: &[Growth],
        host: &mut Host,
    ) {
        host.clocks.see_stamp(batch.header.time, config, host.now, &mut host.out);
        (self.is_wanted, self.last_batch_at) = (false, host.now.elapsed);
        let leads = self.serving == Some((statement.term, self.me));
        if self.gateways.is_empty() && !leads {
            self.manifests.retain(|(_, index, _)| *index > statement.index);
            return;
        }
        let manifest = self.manifests.pop_front_if(|(_, index, _)| *index == statement.index);
        // A gateway that was forgotten gets no grant: it may still hold others that the feed knows nothing of.
        let answers = manifest.into_iter().flat_map(|(.., answers)| answers).filter_map(
            |Routed { gateway, session, tag, answer }| {
                Some(Routed { gateway: *self.gateways.range(gateway.keys()).next()?.0, session, tag, answer })
            },
        );
        let answers = answers.collect();
        let (batch, due, heads) = (batch.clone(), SignaturesDue::default(), BTreeMap::new());
        let mut awaited = Awaited {
            statement,
            signers: charter(self.committee, config),
            tree,
            batch,
            due,
            checked_at: host.now.elapsed,
            latest: self.latest.filter(|(last, _)| statement.index <= *last).map(|(_, latest)| latest),
            answers,
            heads,
        };
        if !awaited.state_heads(growths, &mut self.feed, host) {
            return self.reset(host);
        }
        for op in &awaited.batch.header.ops {
            if let Op::Carve(prefix) = op {
                self.parked.extend(self.feed.take(prefix.ids()));
            }
        }
        if leads || !(awaited.answers.is_empty() && awaited.heads.is_empty()) {
            self.awaited.push_back(awaited);
        }
    }

    /// The batches that wait for their certificates, oldest first.
    pub fn awaited(&self) -> impl Iterator<Item = &Awaited> {
        self.awaited.iter()
    }

    /// Answers for an awaited batch, which has been applied. `link_is_full` says that this member leads, and that its
    /// batches wait for its link. `latest` is the latest that the time may be, by what this member knows.
    pub(crate) fn deliver(
        &mut self,
        certificate: &Arc<Certificate>,
        latest: Time,
        link_is_full: bool,
        host: &mut Host,
    ) -> Awaited {
        // Members sign in order, so a batch before a certified one will never be certified.
        self.give_up(|awaited| awaited.statement.index < certificate.statement.index, host);
        let mut awaited = self.awaited.pop_front().expect("the certificate is for an awaited batch");
        let is_early = latest > awaited.batch.header.time.plus_ms(crate::clocks::TOLERANCE_MS);
        awaited.latest = awaited.latest.max(is_early.then_some(latest));
        if link_is_full && rule("core.strained_leaders_shed_readers") {
            self.shed_readers(&awaited, host);
        }
        let outlook = self.outlook().expect("nothing is awaited without a leader");
        awaited.deliver(certificate, outlook, (&mut self.feed, &mut self.locator), host);
        awaited
    }

    fn give_up(&mut self, is_hopeless: impl Fn(&Awaited) -> bool, host: &mut Host) {
        while let Some(awaited) = self.awaited.pop_front_if(|awaited| is_hopeless(awaited)) {
            mark("core.batch_never_certified");
            // They must hear at once: the batch may have ended a reader, and the next one's pages are about to go.
            for gateway in awaited.gateways(&self.feed) {
                if rule("core.expelled_before_next_page") {
                    host.out.send(gateway, Message::Gateway(ToGateway::Reask(self.committee)));
                }
            }
        }
    }

    /// Sends away the gateways whose pages and ranges share the leader's link with its batches.
    fn shed_readers(&mut self, awaited: &Awaited, host: &mut Host) {
        let publications = awaited.heads.values().filter_map(|stated| stated.publication.as_ref());
        let followers = publications.filter(|one| one.copies() > OWN_COPIES).flat_map(|one| one.gateways());
        let is_range = |routed: &&Routed| {
            matches!(routed.answer, Answer::Query { query: Query::Read { limit: 1.., .. }, .. })
        };
        for gateway in followers.chain(awaited.answers.iter().filter(is_range).map(|routed| routed.gateway)) {
            if gateway != host.out.me {
                self.lag.be_reluctant(host.now.elapsed);
                self.send_away(gateway, host);
            }
        }
    }

    fn send_away(&mut self, gateway: PublicKey, host: &mut Host) {
        if self.gateways.get_mut(&gateway).is_some_and(|one| !std::mem::replace(&mut one.was_told, true)) {
            mark("core.gateway_sent_away");
            host.counters.gateways_sent_away += 1;
            host.out.send(gateway, Message::Gateway(ToGateway::Lagging(self.committee)));
        }
    }

    /// Does all else that can be done now, and returns when to be driven again.
    pub fn drive(
        &mut self,
        progress: Progress,
        config: &Config<Member>,
        host: &mut Host,
    ) -> Option<Duration> {
        let (now, (term, leader)) = (host.now.elapsed, self.serving?);
        for Awaited { statement, due, .. } in &mut self.awaited {
            due.start_if(statement.index <= progress.committed, now);
        }
        self.give_up(|awaited| awaited.due.is_past(now), host);
        if self.manifests_lapse_at().is_some_and(|at| at <= now) {
            mark("core.batch_never_checked");
            self.reset(host);
        }
        let step_at = self.watch_lag(progress, host);
        self.send_bundle(host);
        for namespaces in
            self.feed.take_deserted().chunks(NAMESPACES_PER_UNFOLLOW).filter(|_| leader != self.me)
        {
            let (checked, namespaces) = (progress.checked, namespaces.to_vec());
            host.out.post(self.envelope(leader), MemberMessage::Unfollowed { term, checked, namespaces });
        }
        self.parked.release(self.committee, host);
        self.locator.answer(leader.node, config, host);
        let mut send = |gateway, message| host.out.send(gateway, Message::Gateway(message));
        let pulse_at = self.feed.pulse(now, host.link.uplink.lag(now), &mut send);
        let report_at = self.watchers.report(now, send);

        let oldest = self.awaited.front().and_then(|awaited| awaited.due.0).into_iter();
        let expiry = oldest.chain(self.manifests_lapse_at());
        let overdue_at = self.lag.deadline().filter(|at| now < *at && !self.gateways.is_empty());
        expiry
            .chain(pulse_at)
            .chain(report_at)
            .chain(overdue_at)
            .chain(step_at)
            .chain(self.forwarder.deadline())
            .min()
    }

    /// When the batches of its manifests count as lost. A member that is only slow still checks earlier ones, and copies
    /// of all its gateways' requests would make it slower.
    fn manifests_lapse_at(&self) -> Option<Duration> {
        let progressed_at = self.last_batch_at * u32::from(rule("core.slow_members_keep_their_requests"));
        self.manifests.front().map(|(since, ..)| progressed_at.max(*since) + CERTIFICATE_WAIT)
    }

    /// Sends the gateways away while this member lags, and offers to serve while it does not. Returns when to go on.
    fn watch_lag(&mut self, Progress { checked, signed, .. }: Progress, host: &mut Host) -> Option<Duration> {
        let now = host.now.elapsed;
        let is_hung = host.link.watchdog.is_hung() && rule("core.hung_members_send_gateways_away");
        // A late node sits on many quiet committees, and every gateway that leaves one must dial.
        let patience = self.throttle.pace().map_or(host.link.strain.patience(now), |_| Duration::ZERO);
        let allowed = host.tuning.member_lag.max(patience);
        self.lag.measure(checked, signed, is_hung, allowed, now);
        // What made it a slow leader would slow its gateways too.
        let is_benched = host.steering.bench.holds(now) && rule("core.benched_nodes_serve_last");
        let is_reluctant = self.lag.is_reluctant(now) || is_benched;
        if std::mem::replace(&mut self.was_reluctant, is_reluctant) && !is_reluctant {
            self.gateways.values_mut().for_each(|one| one.was_told = false);
        }
        let (is_overdue, mut step_at) = (self.lag.is_overdue(now), None);
        if is_overdue || self.lag.is_unsteady(now) {
            let untold = self
                .gateways
                .iter()
                .filter(|(_, one)| !one.was_told && (is_overdue || now < one.in_use_until))
                .map(|(gateway, _)| *gateway);
            let untold = Vec::from_iter(untold);
            let count = if untold.is_empty() { 0 } else { self.lag.step(self.gateways.len(), now) };
            for gateway in Vec::from_iter(untold.sample(&mut host.random, count)) {
                self.send_away(*gateway, host);
            }
            step_at = (count < untold.len()).then(|| self.lag.next_step_at());
        }
        if let Some(outlook) = self.outlook().filter(|_| !is_overdue) {
            for gateway in std::mem::take(&mut self.seekers) {
                let serving =
                    ToGateway::Serving { committee: self.committee, outlook, is_crowded: is_reluctant };
                host.out.send(gateway, Message::Gateway(serving));
            }
        }
        step_at
    }
}
