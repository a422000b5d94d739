//! This node's part in one committee.
//!
//! Raft orders opaque batches. Around it, each batch goes through three stages here, in order:
//! *checked* against the tips, *signed* once it is also flushed, and *applied* once it is committed.

mod arrivals;
mod carry;
mod catch_up;
mod certifier;
mod commits;
mod dormant;
mod ends;
mod entries;
mod fetches;
mod gaps;
mod held;
mod import;
mod inheritance;
mod ledger;
mod named_ids;
mod offers;
mod old_uses;
mod outgoing;
mod pipeline;
mod room;
mod rounds;
mod serving;
mod survey;
mod tally;
mod trips;
mod witness;

pub use crate::messages::ledger::Birth;
pub(crate) use crate::messages::ledger::Ledger;
pub(crate) use arrivals::Arrivals;
pub(crate) use ends::are_certified;
pub(crate) use entries::entries_in;
pub use entries::entries_of;
pub(crate) use fetches::Lookahead;
pub(crate) use import::Finding;
pub(crate) use ledger::charter;
pub use ledger::proven;
pub(crate) use survey::compare;

use crate::Event;
use crate::clocks::LogClock;
use crate::doubts::{Doubt, Doubts};
use crate::frontend::Frontend;
use crate::host::Host;
use crate::lead::{Lead, Steered};
use crate::messages::batch::Batch;
use crate::messages::peer::{Envelope, MemberMessage};
use crate::messages::record::{Checkpoint, Origin, Record, Row, Seat, Step};
use crate::status::ReplicaStatus;
use crate::steering::{BackOff, reports};
use crate::storage::Placed;
use bytes::Bytes;
use certifier::Certifier;
use import::Import;
use keelway_format::{Member, Prefix, PublicKey, limits};
use keelway_marks::{mark, rule};
use keelway_raft::{Effect, Entry, Index, Raft, Vacancy, Vote};
use keelway_store::Pos;
use ledger::Carved;
use pipeline::Slot;
use rand::Rng;
use rounds::Rounds;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How far a batch's time may be past both this node's clock and the batch before it.
const CLOCK_SKEW_MS: u64 = 5_000;
/// If the batch before is ahead of this node's clock, as much again is allowed, up to this. It outlasts a failed term.
const RUN_ON_MS: u64 = 60_000;
/// How long a leader goes unheard, if its clock is past that or its batch is invalid, so that another can take over.
const SHUN_FOR: Duration = Duration::from_secs(3);

/// A candidate is told the time ahead of each vote, so that it can stamp a batch as soon as it has won.
const TELL_CANDIDATES_EVERY: Duration = Duration::from_millis(100);

pub struct Replica {
    pub committee: Prefix,
    pub seat: Seat,
    pub raft: Raft<Member>,
    /// The committee's own state after `applied`.
    pub ledger: Ledger,
    pub carved: Carved,
    pub(crate) clock: LogClock,
    pub applied: Index,
    /// The last commit that the journal has been told of.
    noted: Index,
    commits: keelway_flow::Budget,
    /// The entries after `applied`. The first `checked` are in the tips.
    slots: VecDeque<Slot>,
    checked: usize,
    certifier: Certifier,
    outgoing: outgoing::Outgoing,
    trips: trips::Trips,
    /// Raft's latest ticket at each place in the journal that is not flushed yet.
    tickets: VecDeque<(Pos, u64)>,
    pub lead: Option<Box<Lead>>,
    pub frontend: Frontend,
    import: Option<Box<Import>>,
    rounds: Rounds,
    late_witness: witness::LateWitness,
    inheritance: inheritance::Inheritance,
    /// Names the state that offers are made from. See [`crate::messages::peer::Offer::stamp`].
    pub stamp: u64,
    /// The latest message for each child that is carved out but not born here yet.
    pub early: BTreeMap<Prefix, (Envelope, MemberMessage)>,
    /// Voters that this replica's log does not show yet, on the word of a member that it knows.
    introduced: VecDeque<Member>,
    shunned: Option<(Member, Duration)>,
    room: room::Room,
    /// It does not campaign before this, unless it has had a leader.
    pub(crate) defers_until: Duration,
    /// Its tries at handing over because it is in trouble, and because another member is better placed.
    pub(crate) back_off: BackOff,
    pub(crate) leaderless_since: Option<Duration>,
    /// Since when it has been in touch with a majority, as far as it can tell.
    pub steady_since: Duration,
    is_said_to_be_viable: bool,
    /// The committed batch that a dormant seat has found invalid.
    invalid_at: Option<Index>,
    watched: Option<PublicKey>,
    /// When to be driven again, for reasons other than Raft's.
    pub(crate) wake_at: Option<Duration>,
    /// The first deadline that its last drive found. Unlike `wake_at`, it is worked out afresh in each.
    due_at: Option<Duration>,
    /// The first `wake_at` of any drive, until that time has come.
    pub(crate) reminder: Option<Duration>,
    /// The node's timer for this replica.
    pub(crate) timer: Option<Duration>,
}

/// A replica as it stands on disk.
pub struct Saved {
    pub seat: Seat,
    pub(crate) vote: Vote<Member>,
    pub origin: Origin,
    pub tail: Vec<(Entry<Member>, Placed)>,
    /// The last entry that the journal says is committed.
    pub commit: Option<(Index, keelway_raft::Term)>,
}

impl Saved {
    pub fn new(seat: Seat, vote: Vote<Member>, origin: Origin) -> Self {
        Self { seat, vote, origin, tail: Vec::new(), commit: None }
    }
}

impl Replica {
    pub fn new(committee: Prefix, saved: Saved, host: &mut Host) -> Self {
        let Saved { seat, vote, origin: Origin { base, ledger, carved }, tail, commit } = saved;
        let (applied, now) = (base.index, host.now.elapsed);
        let slots = tail.iter().map(|(entry, placed)| Slot::new(entry, *placed)).collect();
        let entries = tail.into_iter().map(|(entry, _)| entry).collect();
        let seed = host.random.next_u64();
        let mut raft = Raft::new(seat.member, host.start, vote, base, entries, host.tuning.raft, seed, now);
        commit.into_iter().for_each(|(index, term)| raft.learn_commit(index, term));
        if host.view.vouched {
            raft.vouch(now);
        }
        let mut certifier = Certifier::default();
        certifier.heads.missed(ledger.time, now);
        let carved = Carved::new(carved, applied);
        host.upkeep.check_floors_again(
            committee,
            |ns| !carved.covers(ns),
            ledger.time,
            host.storage.next_epoch(),
        );
        Self {
            committee,
            seat,
            noted: raft.commit(),
            commits: Default::default(),
            raft,
            clock: LogClock::new(ledger.time, now),
            ledger,
            carved,
            applied,
            slots,
            checked: 0,
            certifier,
            outgoing: Default::default(),
            trips: trips::Trips::default(),
            tickets: VecDeque::new(),
            lead: None,
            frontend: Frontend::new(committee, seat.member, seat.era()),
            import: None,
            rounds: Rounds::default(),
            late_witness: Default::default(),
            inheritance: Default::default(),
            stamp: host.random.next_u64(),
            early: BTreeMap::new(),
            introduced: VecDeque::new(),
            shunned: None,
            room: room::Room::default(),
            defers_until: Duration::ZERO,
            back_off: BackOff::default(),
            leaderless_since: Some(now),
            steady_since: now,
            is_said_to_be_viable: false,
            invalid_at: None,
            watched: None,
            wake_at: None,
            due_at: None,
            reminder: None,
            timer: None,
        }
    }

    pub fn envelope(&self, to: Member) -> Envelope {
        Envelope { committee: self.committee, from: self.seat.member, to, era: self.seat.era() }
    }

    pub fn receive(&mut self, from: Member, message: MemberMessage, host: &mut Host) {
        let now = host.now.elapsed;
        // A leader may have been removed since it was last heard, and must still be able to say so.
        let resigns = matches!(message, MemberMessage::Raft(keelway_raft::Message::Resign { .. }))
            && rule("core.removed_leaders_resign");
        let is_heard = self.knows(from, host) || (resigns && self.raft.leader() == Some(from));
        if !is_heard && rule("core.strangers_are_not_heard") {
            return self.on_stranger(from, message, host);
        }
        if crate::leaps::has_missed_a_leap(self, &message, host) {
            return;
        }
        let is_leader = self.raft.leader() == Some(from) || !rule("core.only_the_leader_is_obeyed");
        match message {
            MemberMessage::Raft(message) => {
                self.step(from, message, host);
                self.update_frontend(host);
            }
            MemberMessage::WhoIs(member) if self.raft.config().is_voter(member) => {
                host.out.post(self.envelope(from), MemberMessage::Introduce(member));
            }
            MemberMessage::Introduce(member) if !self.introduced.contains(&member) => {
                mark("core.member_introduced");
                self.introduced.push_front(member);
                self.introduced.truncate(2 * limits::MEMBERS);
            }
            MemberMessage::Viable => self.is_said_to_be_viable = true,
            MemberMessage::Admit { chain, .. } => _ = host.learn_from(from.node, &chain),
            MemberMessage::Signed { term, index, standing, signature } => {
                if let Some(lead) = self.lead.as_mut().filter(|lead| lead.term == term) {
                    lead.steadiness.signed(from, index, host.now.elapsed);
                }
                self.certifier.on_signed(from, (term, index), (standing, signature), &self.raft);
            }
            MemberMessage::Manifest(manifest) if is_leader => self.expect(manifest, host),
            MemberMessage::Certified(certificate) if is_leader => {
                self.certifier.on_certified(&certificate, &self.raft)
            }
            MemberMessage::Propose(proposal, consents) if is_leader => {
                self.on_proposal(from, *proposal, consents, host)
            }
            MemberMessage::Approved(approval) if self.raft.config().is_voter(from) => {
                self.lead.iter_mut().for_each(|lead| lead.approvals.hear(from, approval))
            }
            MemberMessage::Heads(mut certificates) => {
                // A leader's last ones may come after its successor has stood.
                certificates.retain(|one| is_leader || one.statement.term < self.raft.term());
                self.certifier.heads.sent(certificates, self.applied, host)
            }
            MemberMessage::Restate(mut namespaces) => {
                namespaces.retain(|ns| self.owns(*ns));
                self.lead.iter_mut().for_each(|lead| lead.restate(&namespaces));
            }
            MemberMessage::Unsteady(who) if is_leader && who == self.seat.member => {
                self.frontend.hear_of_pauses(host.now.elapsed)
            }
            MemberMessage::Claimed(claims) if self.lead.is_some() && self.raft.config().is_voter(from) => {
                claims.into_iter().for_each(|(gateway, claims)| self.take_claims(gateway, claims, host))
            }
            MemberMessage::Shared(shares) if is_leader => self.frontend.hear_shares(shares, now),
            MemberMessage::Survey if is_leader => self.measure_distances(host),
            MemberMessage::Echo(sent_us) => {
                host.out.post(self.envelope(from), MemberMessage::Echoed(sent_us))
            }
            MemberMessage::HowFar(nonce) => self.tell_extent(from, nonce, host),
            MemberMessage::ThisFar(extent) => self.hear_extent(from, extent, now),
            MemberMessage::Echoed(sent_us) => self.on_echoed(from, sent_us, host),
            MemberMessage::Distance(to, took_us) if self.raft.config().is_voter(to) => {
                if let Some(lead) = &mut self.lead {
                    lead.measured(
                        from,
                        to,
                        Duration::from_micros(took_us.min(u32::MAX.into())),
                        self.seat.member,
                    );
                }
            }
            MemberMessage::Confirmed(mark) if is_leader => self.frontend.confirm(mark),
            MemberMessage::ReadClock { nonce } if let Some(leader) = self.raft.leader() => {
                let time = host.clocks.own_at_the_latest(host.now);
                host.out.post(self.envelope(leader), MemberMessage::Reading { follower: from, nonce, time });
            }
            MemberMessage::Reading { follower, nonce, time }
                if [from, follower].into_iter().all(|one| self.raft.config().is_voter(one))
                    && let Some(lead) = &mut self.lead =>
            {
                lead.readings.hear((follower.node, nonce), from.node, time, now)
            }
            MemberMessage::Unfollowed { term, checked, namespaces } => {
                if let Some(lead) = self.lead.as_mut().filter(|lead| lead.term == term) {
                    lead.unfollowed(from.node, &namespaces, checked);
                }
            }
            // An empty replica checks no batch, and may be waiting for its namespaces to leave memory.
            MemberMessage::Warm(_) if self.applied == 0 && rule("core.empty_replicas_warm_nothing") => {}
            MemberMessage::Warm(ns) if is_leader && self.owns(ns) => {
                host.spaces.want(ns, self.committee, self.clock.tip, now, &mut host.storage);
            }
            MemberMessage::Borrow(request) => {
                let answer = host.apps.lend(&request, now);
                host.out.post(self.envelope(from), MemberMessage::Loan(request, answer));
            }
            MemberMessage::Loan(request, answer) => host.apps.hear_of_loan(from.node, &request, answer, now),
            MemberMessage::Overdue(ns) if self.owns(ns) => self.on_overdue(ns, host),
            MemberMessage::Missing if self.raft.config().is_member(from) => {
                let (generation, chain) = (self.raft.config().generation, host.chain(&self.committee));
                host.out.post(self.envelope(from), MemberMessage::Admit { generation, chain });
            }
            MemberMessage::Inherited { floors, is_last } => self.on_inherited(from, floors, is_last, host),
            MemberMessage::OldUse(ns, last) if self.owns(ns) => self.on_old_use(from, ns, last, host),
            MemberMessage::Offer(offer) => self.on_offer(from, *offer, false, host),
            MemberMessage::BareOffer(offer) => self.on_offer(from, *offer, true, host),
            MemberMessage::Fetch { stamp, token, want } => self.on_fetch(from, stamp, token, want, host),
            MemberMessage::Fetched { token, got } if self.awaits_dropped(from, token) => {
                self.on_dropped(from, got, host)
            }
            MemberMessage::Fetched { token, got } => self.on_fetched(from, token, got, host),
            _ => {}
        }
    }

    pub(crate) fn knows(&self, member: Member, host: &Host) -> bool {
        let charter = host.directory.latest(&self.committee);
        member == self.seat.member
            || self.raft.config().is_member(member)
            || self.raft.config_at(self.applied).is_member(member)
            || charter.is_some_and(|charter| charter.everyone().any(|one| *one == member))
            || self.introduced.contains(&member)
    }

    /// Any node in the roster can claim to be a member. It is heard only once a handover or a known
    /// member says that it is one.
    fn on_stranger(&mut self, from: Member, message: MemberMessage, host: &mut Host) {
        match message {
            MemberMessage::Admit { chain, .. } => _ = host.learn_from(from.node, &chain),
            MemberMessage::Offer(offer) | MemberMessage::BareOffer(offer) => {
                _ = host.learn_from(from.node, &offer.chain)
            }
            MemberMessage::Raft(_) if host.may_oblige(from.node) => {
                mark("core.stranger");
                self.dismiss_if_stray(from, host);
                host.oblige(
                    from.node,
                    crate::messages::peer::Message::Member(self.envelope(from), MemberMessage::Missing),
                );
                let charter = host.directory.latest(&self.committee);
                let listed = charter.into_iter().flat_map(|charter| charter.everyone().copied());
                let known: BTreeSet<Member> = self.raft.config().all_voters().chain(listed).collect();
                for member in known.into_iter().filter(|member| *member != self.seat.member) {
                    host.out.post(self.envelope(member), MemberMessage::WhoIs(from));
                }
            }
            _ => {}
        }
    }

    fn step(&mut self, from: Member, mut message: keelway_raft::Message<Member>, host: &mut Host) {
        let now = host.now.elapsed;
        if self.shunned.is_some_and(|(member, until)| member == from && now < until) {
            return;
        }
        if matches!(message, keelway_raft::Message::PreVote(_) | keelway_raft::Message::Vote(_)) {
            host.clocks.tell(from.node, TELL_CANDIDATES_EVERY, host.now, &mut host.out);
        }
        // A new leader makes batches before it has had any answer to one.
        if matches!(message, keelway_raft::Message::Vote(_))
            && host.is_nearly_full()
            && rule("core.full_voters_warn")
        {
            reports::warn(from.node, host);
        }
        let (mut too_early, mut is_unapproved) = (false, false);
        if let keelway_raft::Message::Append { term, prev_index, prev_term, entries, commit, .. } =
            &mut message
            && !entries.is_empty()
        {
            host.link.liveness.batched(from.node, self.committee, now, &host.tuning);
            if host.is_nearly_full() {
                reports::warn(from.node, host);
            }
            if *term >= self.raft.term() && *prev_index <= self.raft.last_index() {
                let settled = usize::try_from(commit.saturating_sub(*prev_index)).unwrap_or(usize::MAX);
                too_early = self.has_future_batch(entries, *term, settled, host);
                is_unapproved = !self.may_append((*prev_index, *prev_term), entries, host);
            }
        }
        let is_all_committed = match &message {
            keelway_raft::Message::Append { prev_index, entries, commit, .. } => {
                entries.is_empty() && prev_index <= commit
            }
            keelway_raft::Message::Notice { commit, .. } => self.raft.last_index() <= *commit,
            _ => false,
        };
        if is_all_committed {
            host.link.liveness.settled(from.node, self.committee, &host.tuning);
        }
        if too_early || is_unapproved {
            mark(if too_early { "core.leader_clock_ahead" } else { "core.change_of_voters_refused" });
            host.out.event(if too_early {
                Event::ClockAhead(from.node)
            } else {
                Event::Unapproved(self.committee, from.node)
            });
            self.shunned = Some((from, now + SHUN_FOR));
            return self.raft.suspect(now, Vacancy::Rejection);
        }
        let is_pre_vote = matches!(message, keelway_raft::Message::PreVote(_));
        if is_pre_vote && host.viable.contains(&self.committee) {
            host.out.post(self.envelope(from), MemberMessage::Viable);
        }
        if !self.has_room_for(from, &message, host) || (is_pre_vote && self.abstains(host)) {
            return;
        }
        self.allow_slack(host);
        self.raft.step(now, from, message);
        self.dismiss_if_stray(from, host);
    }

    /// A flush that hangs is this node's failure, and no sign that the others are slow too. Its batches show that.
    fn allow_slack(&mut self, host: &Host) {
        let now = host.now.elapsed;
        let has_failed =
            host.link.watchdog.hangs(crate::Lane::Journal, now) && rule("core.hung_flushes_get_no_slack");
        let of_others = self.lead.as_ref().map_or(Duration::ZERO, |lead| lead.care.slowest_flight.slack());
        self.raft.allow(if has_failed { of_others } else { host.link.strain.slack(now) });
    }

    /// Whether the committee has committed an entry. The parent's leader waits for that before it certifies the birth,
    /// and its own replica of the child may be too full to follow, or cut off from the child's leader.
    pub(crate) fn is_viable(&self, host: &Host) -> bool {
        let is_told = self.is_said_to_be_viable || self.is_left_behind(host);
        self.raft.commit() > 1 || (is_told && rule("core.others_vouch_for_a_birth"))
    }

    /// Whether it can acknowledge nothing more, and so takes no part in elections. A leader that needed its vote
    /// would need its acknowledgements too, and would step down and be elected again without end.
    fn abstains(&self, host: &Host) -> bool {
        let cannot_flush = host.link.watchdog.hangs(crate::Lane::Journal, host.now.elapsed)
            && rule("core.hung_journals_abstain");
        (self.is_left_behind(host) || cannot_flush || (host.link.watchdog.is_hung() && !self.is_checked()))
            && rule("core.stuck_members_abstain")
    }

    /// Whether a new batch would take log time far past this node's clock. A sound leader stamps only what a
    /// majority's clocks have reached, so this guards against a faulty build. A batch that is committed or of an
    /// earlier term is taken as it is: refusing it could stop the committee for good.
    fn has_future_batch(&self, entries: &[Entry<Member>], term: u64, settled: usize, host: &Host) -> bool {
        let held = self.slots.iter().rev().find_map(Slot::time).max(Some(self.clock.read(host.now.elapsed)));
        let held = held.filter(|_| rule("core.clock_judges_only_rises")).unwrap_or_default();
        let mut latest = host.now.wall.max(held);
        entries.iter().enumerate().any(|(at, entry)| {
            let (before, time) = (latest, Batch::time_of(&Batch::bytes_of(entry)).unwrap_or_default());
            latest = latest.max(time);
            // A log that is ahead runs on by itself, and this member cannot know for how long between two batches.
            let ahead_ms = before.0.saturating_sub(host.now.wall.0).min(RUN_ON_MS);
            let run_on_ms = if rule("core.fast_logs_may_run_on") { ahead_ms } else { 0 };
            time > before.plus_ms(CLOCK_SKEW_MS + run_on_ms) && entry.term == term && at >= settled
        })
    }

    /// Takes the log as far as it can go now. This is the first of the three steps of a drive, and [`Self::steer`] and
    /// [`Self::serve`] follow. Between them the node may clear a cold quorum, and let a joint charter end.
    pub fn advance(&mut self, host: &mut Host) {
        let now = host.now.elapsed;
        (self.wake_at, self.due_at) = (None, None);
        self.raft.use_notices(outgoing::may_join(host));
        self.allow_slack(host);
        while let Some((_, ticket)) = self.tickets.pop_front_if(|(end, _)| *end <= host.storage.flushed) {
            self.raft.flushed(now, ticket);
        }
        if self.raft.leader().is_some() {
            self.defers_until = Duration::ZERO;
        }
        if self.raft.is_leader() && self.raft.deadline().is_some_and(|at| at <= now) {
            for member in Vec::from_iter(self.raft.config().members()) {
                host.link
                    .liveness
                    .receiving_at(&member.node)
                    .into_iter()
                    .for_each(|at| self.raft.is_receiving(member, at));
            }
        }
        if self.defers_until <= now {
            self.raft.tick(now);
        }
        self.perform_effects(host);
        self.drive_import(host);
        self.update_frontend(host);
        if self.check(host) {
            self.perform_effects(host);
        }
        self.sign(host);
        self.apply(host);
        if self.deliver(host) {
            self.perform_effects(host);
        }
    }

    /// Begins or ends a lead, and does what a leader does before it makes batches.
    pub fn steer(&mut self, host: &mut Host) -> Steered {
        let term = self.raft.is_leader().then(|| self.raft.term());
        if let Some(lead) = self.lead.take_if(|lead| Some(lead.term) != term) {
            lead.end(host);
        }
        let Some(term) = term else { return Steered::Idle };
        let mut lead = self.lead.take().unwrap_or_else(|| {
            host.began_to_lead(self.committee, term, self.raft.vacancy());
            host.out.effect(crate::Effect::News);
            Box::new(Lead::new(self.committee, term, self.frontend.throttle, host.now.elapsed))
        });
        let steered = lead.prepare(self, host);
        self.lead = Some(lead);
        steered
    }

    /// Makes a leader's batches, and answers the gateways.
    pub fn serve(&mut self, steered: Steered, host: &mut Host) {
        let now = host.now.elapsed;
        if let Some(mut lead) = self.lead.take() {
            lead.drive(steered, self, host);
            self.lead = Some(lead);
            self.perform_effects(host);
        }
        self.send_the_rest(host);
        self.drive_inheritance(host);
        self.drive_frontend(host);
        self.drive_heads(host);

        let leader = self.raft.leader().map(|leader| leader.node).filter(|node| *node != host.out.me);
        self.back_off.note_leader(&self.raft, now);
        if self.raft.leader().is_none() {
            self.leaderless_since.get_or_insert(now);
        } else if self
            .leaderless_since
            .take()
            .is_some_and(|since| since + host.tuning.repair.review_every <= now)
        {
            self.steady_since = now;
        }
        host.link.liveness.watch(&mut self.watched, leader, now, &host.tuning);
    }

    pub(crate) fn perform_effects(&mut self, host: &mut Host) {
        let mut last_ticket = None;
        let (committee, window) = (self.committee, host.tuning.raft.in_flight_bytes);
        let may_carry =
            |to: Member, bytes| host.link.windows.take(to.node, committee, bytes, window, host.now.elapsed);
        for effect in self.raft.drain_within(host.now.elapsed, may_carry) {
            let (step, body, ticket) = match effect {
                Effect::Send { to, message } => {
                    self.send_raft(to, message, host);
                    continue;
                }
                Effect::CatchUp { member } => {
                    self.offer(member, host);
                    continue;
                }
                Effect::Cut { from } => {
                    self.cut(from, host);
                    continue;
                }
                Effect::SaveEntry { index, entry, ticket } => {
                    let step = Step::Entry { index, term: entry.term, config: entry.config.clone() };
                    let placed =
                        host.storage.append(&Record::Replica(self.committee, step), entry.data.clone());
                    self.push(index, Slot::new(&entry, placed), host);
                    last_ticket = Some(ticket);
                    continue;
                }
                Effect::SaveVote { vote, ticket } => (Step::Vote(vote), Bytes::new(), ticket),
                Effect::SaveCut { from, ticket } => (Step::Cut { from }, Bytes::new(), ticket),
                Effect::SaveBase { base, ticket } => (self.rebase(base, host), Bytes::new(), ticket),
            };
            host.storage.append(&Record::Replica(self.committee, step), body);
            last_ticket = Some(ticket);
        }
        host.link.windows.send_marks(host.now.elapsed, &mut host.out);
        if let Some(ticket) = last_ticket {
            let end = if rule("core.flush_before_answer") { host.storage.end() } else { Pos(0) };
            self.tickets.push_back((end, ticket));
        }
    }

    pub(crate) fn end_import(&mut self) {
        self.import = None;
    }

    pub fn is_importing(&self) -> bool {
        self.import.is_some()
    }

    /// Whether the next flush, or a synced update, lets it go on.
    pub(crate) fn awaits_disk(&self) -> bool {
        !self.tickets.is_empty() || self.import.is_some() || self.checked < self.slots.len()
    }

    pub fn wake_by(&mut self, at: Duration) {
        self.wake_at = Some(self.wake_at.map_or(at, |known| known.min(at)));
    }

    /// As [`Replica::wake_by`], for a deadline that every drive names again for as long as it stands.
    pub(crate) fn due_by(&mut self, at: Duration) {
        self.due_at = Some(self.due_at.map_or(at, |known| known.min(at)));
    }

    /// The first deadline that stands, whatever it has asked to be woken for.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.raft.deadline().map(|at| at.max(self.defers_until)).into_iter().chain(self.due_at).min()
    }

    /// The link to `node` broke (`reset`), or the node has gone silent. Raft hears of it in its turn.
    pub fn distrust(&mut self, node: PublicKey, reset: bool, doubts: &mut Doubts, host: &mut Host) {
        let suspected_for = host.link.liveness.suspected_for(&node, host.now.elapsed);
        let is_spared = !reset && suspected_for.is_some_and(|time| self.frontend.can_wait(time));
        if self.raft.leader().is_some_and(|leader| leader.node == node) && !is_spared {
            let why = if reset { Vacancy::BrokenLink } else { Vacancy::Silence };
            crate::steering::heirs::yield_if_unfit(self, host);
            doubts.add(Doubt::Leader(why), self.committee, node);
        }
        if reset {
            self.frontend.forget(node);
            self.lost_messages(node, host);
            if self.raft.config().members().any(|member| member.node == node) {
                doubts.add(Doubt::Link, self.committee, node);
            }
        }
    }

    /// Messages to or from `node` may have been lost. Returns whether that is the leader.
    pub fn lost_messages(&mut self, node: PublicKey, host: &mut Host) -> bool {
        let is_leader = self.raft.leader().is_some_and(|leader| leader.node == node);
        if is_leader && rule("core.lost_manifests_reset_the_frontend") {
            self.frontend.reset(host);
        }
        is_leader
    }

    pub fn doubt(&mut self, doubt: Doubt, node: PublicKey, now: Duration) {
        match doubt {
            Doubt::Leader(why) if self.raft.leader().is_some_and(|leader| leader.node == node) => {
                self.raft.suspect(now, why)
            }
            Doubt::Leader(_) => {}
            Doubt::Link => {
                let members: Vec<Member> =
                    self.raft.config().members().filter(|one| one.node == node).collect();
                members.into_iter().for_each(|member| self.raft.link_reset(now, member));
            }
        }
    }

    /// Makes the leader say so if it leads no more, or no longer wants this member.
    pub fn remind_leader(&mut self, now: Duration) {
        if let Some(leader) = self.raft.leader().filter(|leader| *leader != self.seat.member) {
            self.raft.link_reset(now, leader);
        }
    }

    pub fn checkpoint(&mut self, host: &mut Host) {
        if self.pins_too_much(&host.storage) {
            self.carry_tail(host);
        }
        let mut tail = Vec::from_iter(self.slots.iter().map(|slot| slot.placed.record));
        let index = self.raft.commit();
        if let Some(term) = self.raft.term_at(index).filter(|_| index > self.applied)
            && rule("core.commits_are_journalled")
            && rule("core.commits_outlast_checkpoints")
        {
            let commit = Record::Replica(self.committee, Step::Commit { index, term });
            tail.push(host.storage.append(&commit, Bytes::new()).record);
        }
        let checkpoint = Checkpoint {
            seat: self.seat,
            vote: self.raft.vote().clone(),
            base: self.raft.base_at(self.applied),
            ledger: self.ledger.clone(),
            tail,
        };
        host.storage.put(Row::Replica(self.committee), &checkpoint);
        if std::mem::take(&mut self.carved.changed) {
            host.storage.put(Row::Carved(self.committee), &self.carved.committed());
        }
    }

    /// Lets go of everything outside itself, as it is about to be dropped.
    pub(crate) fn retire(mut self, host: &mut Host) {
        self.rewind(host);
        host.steering.mandates.leave(&self.committee);
        host.link.liveness.watch(&mut self.watched, None, host.now.elapsed, &host.tuning);
        if let Some(lead) = self.lead.take() {
            self.raft.resign(host.now.elapsed);
            self.perform_effects(host);
            lead.end(host);
        }
    }

    pub fn status(&self, awaits: Option<crate::Awaited>, host: &Host) -> ReplicaStatus {
        let config = self.raft.config();
        let nodes = |members: &[Member]| members.iter().map(|member| member.node).collect();
        let stored = |voter: Member| Some((voter.node, self.raft.progress(voter)?.matched));
        let coming_aim = self.lead.as_ref().and_then(|lead| lead.coming_aim(self));
        ReplicaStatus {
            committee: self.committee.to_string(),
            generation: config.generation,
            term: self.raft.term(),
            leader: self.raft.leader().map(|leader| leader.node),
            leads: self.raft.is_leader(),
            gated: self.raft.gated(),
            copied: self.raft.gated() && self.raft.is_copy(),
            arrived: self.raft.gated() && self.raft.has_arrived(),
            catching_up: self.import.is_some() || self.applied == 0,
            too_full: self.is_left_behind(host),
            pinned: self.ledger.pinned && (coming_aim.is_none() || !rule("core.coming_aims_show_no_pin")),
            members: nodes(&config.voters),
            outgoing: nodes(&config.outgoing),
            learners: nodes(&config.learners),
            aim: nodes(coming_aim.unwrap_or(self.aimed_at())),
            awaits,
            waits_for: nodes(&self.raft.waits_for()),
            stored: config.all_voters().filter_map(stored).collect(),
            last_index: self.raft.last_index(),
            commit: self.raft.commit(),
            applied: self.applied,
            unsettled_entries: self
                .unsettled_batches()
                .map(|batch| batch.entries_under(self.committee))
                .sum(),
            log_time_ms: self.ledger.time.0,
        }
    }
}
