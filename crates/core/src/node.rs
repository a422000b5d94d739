//! The node: hands each input to the part that it concerns, and runs the parts in order.

use crate::admission::{Apps, Quarantine};
use crate::committees::Committees;
use crate::gateway::{Gateway, NAMESPACES_PER_SEEK};
use crate::host::{Asker, Host, Notice, Outbox};
use crate::intake::{Ask, Checked, Intake, Unchecked};
use crate::job::Outcome;
use crate::message::{Got, MemberMessage, Message};
use crate::reads::Served;
use crate::record::Seat;
use crate::recovery::recover;
use crate::repair::{self, Reviewer};
use crate::replica::{Birth, Replica};
use crate::roster::{self, Errands, Folded};
use crate::storage::Storage;
use crate::upkeep::{self, Upkeep};
use crate::{AppStatus, Command, CommandError, Config, Counters, Event, Input, Now, Output, Session, Status};
use keelway_format::wire::{Reply, Request, VERSION};
use keelway_format::{Decline, Directory, NotYet, Prefix, PublicKey, Refusal, Ticket, Time};
use keelway_marks::rule;
use keelway_raft::StartId;
use keelway_store::{Disk, StoreError};
use rand::{Rng, RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::collections::BTreeSet;
use std::time::Duration;

const BUSY_RETRY_MS: u32 = 100;
/// For those who are being slowed down.
const SUSPECT_RETRY_MS: u32 = 500;

pub struct Node {
    host: Host,
    intake: Intake,
    quarantine: Quarantine,
    gateway: Gateway,
    committees: Committees,
    errands: Errands,
    reviewer: Reviewer,
    /// The peers whose links have broken, and who have not been heard from since.
    broken: BTreeSet<PublicKey>,
    stopped: bool,
}

impl Node {
    /// Recovers from `disk`, blocking while it reads.
    pub fn open(config: Config, disk: &Disk, entropy: [u8; 32], now: Now) -> Result<Self, StoreError> {
        let mut random = ChaCha8Rng::from_seed(entropy);
        let mut directory =
            Directory::new(config.founding).map_err(|error| StoreError::Damaged(error.to_string()))?;
        let fresh_start = random.random();
        let opened = keelway_store::open(disk, fresh_start)?;
        let mut folded = Folded::new(directory.genesis(), keelway_store::size(disk, directory.network())?);
        let recovered =
            recover(disk, opened.epoch, &opened.meta, opened.records, &mut directory, &mut folded)?;
        // Nodes that start together do not scrub together.
        let first_scrub = config.tuning.first_scrub.mul_f64(1.0 + random.random::<f64>());
        let upkeep = Upkeep::new(recovered.retained, now.elapsed + first_scrub);
        let apps = Apps::new(directory.network(), directory.genesis().settings.tickets, recovered.apps);
        let mut host = Host {
            out: Outbox::new(config.key.public(), random.next_u64()),
            key: config.key,
            start: StartId(opened.start),
            tuning: config.tuning,
            now,
            random,
            nodes: folded.book(&directory),
            folded,
            reports: Default::default(),
            meter: Default::default(),
            learned: recovered.replicas.keys().copied().collect(),
            directory,
            viable: Default::default(),
            draining: false,
            // Trap 18: a matching note keeps each gate as it was, open or closed.
            vouched: opened.start != fresh_start && !rule("core.note_lifts_no_gate"),
            storage: Storage::new(opened.journal, opened.epoch),
            spaces: Default::default(),
            reads: Default::default(),
            liveness: Default::default(),
            watchdog: Default::default(),
            upkeep,
            apps,
            counters: Counters::default(),
            hottest: Default::default(),
        };
        host.announce_book();
        let committees = Committees::new(opened.disk_id, recovered.replicas, recovered.tombstones, &mut host);
        let mut node = Self {
            host,
            intake: Intake::default(),
            quarantine: Quarantine::default(),
            gateway: Gateway::default(),
            committees,
            errands: Errands::default(),
            reviewer: Reviewer::default(),
            broken: BTreeSet::new(),
            stopped: false,
        };
        node.take_founding_seats();
        Ok(node)
    }

    /// A founder's first start ID is its disk identity, so a first start is ungated and no other is.
    fn take_founding_seats(&mut self) {
        let Self { host, committees, .. } = self;
        let founded = host.directory.genesis().committees.iter();
        let charters: Vec<_> =
            founded.filter_map(|(prefix, _)| host.directory.charter(prefix, 0)).cloned().collect();
        for charter in charters {
            let is_me = |member: &&keelway_format::Member| {
                (member.node, member.disk) == (host.out.me, committees.disk)
            };
            let Some(&member) = charter.members.iter().find(is_me) else { continue };
            let rejoins = charter.members.iter().map(|member| (*member, StartId(member.disk.0))).collect();
            let next_number = charter.members.len() as u32;
            let config = keelway_raft::Config { voters: charter.members, rejoins, ..Default::default() };
            let origin = Birth { config, time: Time(0), next_number, carved: Vec::new() }.origin();
            let replica = committees.create(charter.committee, Seat { member, generation: 0 }, origin, host);
            match replica.filter(|replica| !replica.raft.gated()) {
                Some(replica) if member.number == 0 => replica.raft.campaign(host.now.elapsed),
                Some(replica) => replica.defers_until = host.now.elapsed + host.tuning.head_start,
                None => {}
            }
        }
    }

    /// Takes one input. It is cheap: feed all that are waiting, then [`Node::poll`] once.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.host.now = now;
        match input {
            _ if self.stopped => {}
            Input::Request(session, request) => self.on_request(session, request),
            Input::Closed(session) => self.gateway.close(session, &mut self.host),
            Input::Peer(from, message) => {
                self.host.liveness.heard(from, now.elapsed);
                if self.broken.remove(&from) {
                    self.host.out.send(from, Message::ReaskAll);
                }
                self.on_message(from, message.0);
            }
            Input::PeerDown(node) => {
                self.broken.extend(self.host.nodes.contains_key(&node).then_some(node));
                self.host.reports.link_broke(node);
                self.distrust(node, true);
            }
            Input::Done(done) => match done.0 {
                Ok(outcome) => {
                    self.host.watchdog.finished(done.1, now.elapsed);
                    self.on_outcome(outcome);
                }
                Err(error) => {
                    self.stopped = true;
                    self.host.out.outputs = vec![Output::Stop(error.to_string())];
                }
            },
        }
    }

    fn on_request(&mut self, session: Session, request: Request) {
        let host = &mut self.host;
        self.gateway.greet(session);
        match request {
            Request::Ping => {
                let (network, node, time) = (host.directory.network(), host.out.me, host.now.wall);
                host.out.reply(session, Reply::Hello { version: VERSION, network, node, time });
            }
            Request::Founding => host.out.reply(session, Reply::Founding(host.directory.founding().clone())),
            Request::Ticket(ticket) => {
                self.show_ticket(Asker { gateway: self.host.out.me, session }, *ticket)
            }
            Request::Write { tag, write } if !self.gateway.barred.admits(&write, host.now.elapsed) => {
                host.counters.busy_answers += 1;
                let why = Decline::Busy { retry_ms: SUSPECT_RETRY_MS };
                host.out.reply(session, Reply::Declined { tag, why });
            }
            Request::Write { tag, write } if host.apps.turns_away(&write) => {
                host.out.reply(session, Reply::Declined { tag, why: Decline::NotYet(NotYet::Blocked) });
            }
            request => {
                host.counters.requests += u64::from(!roster::is_own(session));
                self.take_in(Asker { gateway: self.host.out.me, session }, None, request);
            }
        }
    }

    fn show_ticket(&mut self, asker: Asker, ticket: Ticket) {
        let (me, now) = (self.host.out.me, self.host.now.elapsed);
        let has_room = !self.quarantine.holds(asker, me, now) || self.quarantine.has_room(asker, me, now);
        if has_room && !self.host.show_ticket(ticket) {
            self.quarantine.accuse(asker, me, now);
        }
    }

    fn take_in_suspect(&mut self, asker: Asker, committee: Option<Prefix>, request: Request) {
        let Self { host, quarantine, .. } = self;
        match request {
            _ if quarantine.has_room(asker, host.out.me, host.now.elapsed) => {
                host.counters.quarantined_requests += 1;
                quarantine.push(Unchecked::new(asker, committee, request));
            }
            Request::Write { tag, .. } | Request::Query { tag, .. } => {
                host.counters.busy_answers += 1;
                self.decline(asker, committee, tag, Decline::Busy { retry_ms: SUSPECT_RETRY_MS });
            }
            Request::Cancel { tag } => self.on_checked(Checked::Cancel(asker, tag)),
            Request::Founding | Request::Ping | Request::Ticket(_) => {}
        }
    }

    fn take_in(&mut self, asker: Asker, committee: Option<Prefix>, request: Request) {
        if self.quarantine.holds(asker, self.host.out.me, self.host.now.elapsed) {
            return self.take_in_suspect(asker, committee, request);
        }
        match request {
            Request::Write { tag, .. } | Request::Query { tag, .. }
                if !self.intake.has_room(&self.host.tuning) =>
            {
                self.host.counters.busy_answers += 1;
                self.decline(asker, committee, tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
            }
            Request::Cancel { tag } if !self.intake.has_room(&self.host.tuning) => {
                self.on_checked(Checked::Cancel(asker, tag))
            }
            request => self.intake.push(Unchecked::new(asker, committee, request)),
        }
    }

    /// Turns away a request that no gateway or leader here has taken on.
    fn decline(&mut self, asker: Asker, committee: Option<Prefix>, tag: u64, why: Decline) {
        match committee {
            Some(_) => self.host.out.decline(asker, tag, why),
            None => self.host.out.reply(asker.session, Reply::Declined { tag, why }),
        }
    }

    fn on_checked(&mut self, checked: Checked) {
        match checked {
            Checked::Cancel(asker, tag) if asker.gateway == self.host.out.me => {
                self.gateway.cancel(asker.session, tag, &mut self.host);
            }
            Checked::Cancel(..) => {}
            Checked::Ask { ask, committee, validity: Err(why) } => {
                self.host.counters.invalid_requests += 1;
                if why == Refusal::BadSignature {
                    self.quarantine.accuse(ask.asker, self.host.out.me, self.host.now.elapsed);
                }
                self.decline(ask.asker, committee, ask.tag, Decline::Invalid(why));
            }
            Checked::Ask { ask, committee: None, .. } => self.gateway.ask(ask, &mut self.host),
            Checked::Ask { ask, committee: Some(committee), .. } => self.lead(committee, ask),
        }
    }

    /// Gives a request to the leader here, or sends its gateway on.
    fn lead(&mut self, committee: Prefix, ask: Ask) {
        let host = &mut self.host;
        match self.committees.touch(&committee).and_then(|replica| replica.lead.as_mut()) {
            Some(_) if !committee.covers(ask.ns()) => {
                host.out.decline(ask.asker, ask.tag, Decline::Unavailable)
            }
            Some(lead) => lead.ask(ask, host),
            None => {
                host.out.notify(ask.asker.gateway, Notice::Chain(host.directory.owner(ask.ns()).committee));
                host.out.notify(ask.asker.gateway, Notice::Reask(committee));
            }
        }
    }

    fn on_message(&mut self, from: PublicKey, message: Message) {
        let Self { host, gateway, committees, .. } = self;
        match message {
            Message::Member(envelope, message) if envelope.from.node == from => {
                committees.receive(envelope, message, host)
            }
            Message::Member(..) => {}
            Message::Chain(handovers) => host.learn(&handovers),
            Message::Ping => host.out.send(from, Message::Pong),
            Message::Pong => host.liveness.pong(from, host.now.elapsed, &host.tuning),
            Message::HowAreYou(roster_size) => repair::answer(from, roster_size, committees, host),
            Message::RosterSize(size) => host.folded.hear_of(size),
            Message::Report(report) => host.reports.heard(from, report, host.now.elapsed),
            // A "busy" from a node that does not lead would keep the gateway from looking for the one that does.
            Message::Ask { committee, .. }
                if !self.intake.has_room(&host.tuning)
                    && committees.get(&committee).is_none_or(|replica| replica.lead.is_none()) =>
            {
                host.out.notify(from, Notice::Reask(committee));
            }
            Message::Ask { committee, session, request } => {
                self.take_in(Asker { gateway: from, session }, Some(committee), request);
            }
            Message::Who(committee) => {
                host.out.notify(from, Notice::Chain(committee));
                if let Some(replica) = committees.touch(&committee) {
                    replica.askers.insert(from);
                    // The gateway may have noticed a silence that an idle follower has not.
                    if let Some(leader) = replica.raft.leader() {
                        host.liveness.doubt(leader.node, host.now.elapsed, &host.tuning, &mut host.out);
                    }
                }
            }
            Message::Whose { committee, namespaces } => {
                for ns in namespaces.into_iter().take(NAMESPACES_PER_SEEK) {
                    let owner = host.directory.owner(ns).committee;
                    if committee.is_above(&owner) {
                        host.out.notify(from, Notice::Chain(owner));
                    }
                }
            }
            Message::Unfollow { committee, ns } => {
                let lead = committees.touch(&committee).and_then(|replica| replica.lead.as_mut());
                lead.into_iter().for_each(|lead| lead.unfollow(from, ns));
            }
            Message::Answer { session, reply } => gateway.answer(from, session, reply, host),
            Message::Leads { committee, term } => gateway.leads(from, committee, term, host),
            Message::Reask(committee) => gateway.distrust(from, Some(committee), host),
            Message::ReaskAll => {
                gateway.distrust(from, None, host);
                committees.visit(|replica| {
                    let follows = replica.raft.leader().is_some_and(|leader| leader.node == from);
                    if follows {
                        replica.remind_leader(host.now.elapsed);
                    }
                    follows
                });
            }
            Message::Live(page) => drop(gateway.live(from, &page, host)),
            Message::Relay(message) => gateway.relay(from, message, host),
            Message::Ticket(ticket) => {
                self.show_ticket(Asker { gateway: from, session: Session(0) }, *ticket)
            }
            Message::Ended { ns, readers } => gateway.ended(from, ns, &readers, host),
        }
    }

    /// The link to `node` broke (`reset`), or the node has gone silent.
    fn distrust(&mut self, node: PublicKey, reset: bool) {
        let now = self.host.now.elapsed;
        self.committees
            .visit(|replica| replica.distrust(node, reset, now) | replica.abandon_import_from(node));
        self.gateway.distrust(node, None, &mut self.host);
    }

    fn on_outcome(&mut self, outcome: Outcome) {
        let Self { host, committees, .. } = self;
        match outcome {
            Outcome::Flushed(to) => {
                host.counters.flushes += 1;
                host.meter.flushed(host.storage.flush_age(host.now.elapsed));
                host.storage.on_flushed(to);
                committees.disk_done();
            }
            Outcome::Updated => {
                host.storage
                    .on_updated()
                    .into_iter()
                    .for_each(|(ns, size, time)| host.spaces.indexed(ns, size, time));
                committees.disk_done();
            }
            Outcome::CheckedRequests { ticket, requests } => self.intake.done(ticket, requests),
            Outcome::CheckedSuspects(requests) => self.quarantine.done(requests),
            Outcome::CheckedBatch { committee, part, writes } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.verified(part, writes);
                }
            }
            Outcome::Loaded(results) => host.spaces.loaded(results, host.now.elapsed),
            Outcome::Compared { committee, token, lacking } => {
                if let Some(replica) = committees.touch(&committee) {
                    replica.compared(token, lacking);
                }
            }
            Outcome::Finished(finished) => upkeep::finished(finished, host),
            Outcome::Served(served) => {
                host.reads.done();
                match *served {
                    Served::Reader(asker, reply) => host.out.answer(asker, reply),
                    Served::Member(fetch, got) => {
                        let stands = committees
                            .get(&fetch.envelope.committee)
                            .is_some_and(|one| one.stamp == fetch.stamp);
                        let got = if stands { got } else { Got::Withdrawn };
                        host.out.post(fetch.envelope, MemberMessage::Fetched { token: fetch.token, got });
                    }
                }
            }
        }
    }

    /// Does the work that the inputs and the time call for, and appends what the driver must do.
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.host.now = now;
        if !self.stopped {
            for node in self.host.liveness.tick(now.elapsed, &self.host.tuning, &mut self.host.out) {
                self.host.out.event(Event::Silent(node));
                self.distrust(node, false);
            }
            if self.host.watchdog.tick(now.elapsed) {
                keelway_marks::mark("core.lane_hung");
                self.committees.visit(|replica| replica.lead.is_some());
            }
            self.committees.fire_timers(now.elapsed);
            while let Some(requests) = self.intake.pop() {
                requests.into_iter().for_each(|checked| self.on_checked(checked));
            }
            std::mem::take(&mut self.quarantine.checked).into_iter().for_each(|one| self.on_checked(one));
            upkeep::dispatch(&mut self.committees, &mut self.host);
            self.reviewer.poll(&mut self.committees, &mut self.errands, &mut self.host);
            while self.settle() {}
            self.dispatch();
        }
        for output in &self.host.out.outputs {
            if let Output::Job(job) = output {
                self.host.watchdog.issued(job.lane(), now.elapsed);
            }
        }
        outputs.append(&mut self.host.out.outputs);
    }

    /// Lets each part act once on what the others have left it. Returns whether there is more.
    fn settle(&mut self) -> bool {
        while let Some(message) = self.host.out.loopback.pop_front() {
            self.on_message(self.host.out.me, message);
        }
        for input in self.errands.poll(&mut self.host) {
            self.handle(self.host.now, input);
        }
        let Self { host, gateway, committees, .. } = self;
        let learned = std::mem::take(&mut host.learned);
        if !learned.is_empty() {
            learned.iter().for_each(|committee| committees.learned(*committee, host));
            gateway.learned(&learned, host);
        }
        gateway.poll(host);
        for woken in std::mem::take(&mut host.spaces.woken) {
            if let Some(replica) = committees.touch(&woken.committee)
                && let Some(mut lead) = replica.lead.take()
            {
                lead.woken(&woken, replica, host);
                replica.lead = Some(lead);
            }
        }
        for (committee, ask) in std::mem::take(&mut gateway.local) {
            self.lead(committee, ask);
        }
        let Self { host, committees, .. } = self;
        committees.drive(host);
        host.send_notices();
        !host.out.loopback.is_empty()
            || !host.out.own_replies.is_empty()
            || !host.learned.is_empty()
            || committees.is_dirty()
    }

    fn dispatch(&mut self) {
        let Self { host, intake, committees, .. } = self;
        let now = host.now.elapsed;
        if host.storage.is_update_due(now, &host.tuning) {
            committees.checkpoint(host);
            host.apps.checkpoint(&mut host.storage);
            host.storage.seal(committees.iter().filter_map(Replica::pinned).min());
        }
        host.storage.dispatch(now, &mut host.out);
        host.meter.intake_is_behind = intake.is_behind(&host.tuning);
        intake.dispatch(&host.tuning, &mut host.out);
        self.quarantine.dispatch(&mut host.out);
        host.spaces.dispatch(host.directory.network(), &mut host.out);
        host.reads.dispatch(host.storage.indexed, &mut host.out);
        host.spaces.sweep(now, &host.tuning);
    }

    /// When to poll again, as [`Now::elapsed`], if no input comes first.
    pub fn deadline(&self) -> Option<Duration> {
        let Host { liveness, storage, spaces, tuning, .. } = &self.host;
        let own = [self.committees.deadline(), self.gateway.deadline(), liveness.deadline()];
        let background = [self.errands.deadline(&self.host), Some(self.reviewer.deadline(&self.host))];
        let all = own.into_iter().chain(background).chain([
            storage.deadline(tuning),
            spaces.deadline(tuning),
            upkeep::deadline(&self.host),
            self.host.watchdog.deadline(),
        ]);
        all.flatten().min().filter(|_| !self.stopped)
    }

    pub fn status(&self, now: Now) -> Status {
        let host = &self.host;
        let serves = |replica: &Replica| replica.raft.leader().is_some() && !replica.raft.gated();
        let votes = |replica: &&Replica| replica.raft.config().is_voter(replica.seat.member);
        let listed = host.nodes.contains_key(&host.out.me);
        Status {
            listed,
            roster_size: host.folded.roster.size,
            version: host.tuning.version,
            node: host.out.me,
            ready: listed
                && !self.stopped
                && !host.draining
                && self.committees.iter().filter(votes).all(serves),
            draining: host.draining,
            namespaces_awake: host.spaces.len(),
            sessions: self.gateway.sessions() - usize::from(self.errands.is_open()),
            disk_free_bytes: host.upkeep.free_bytes,
            journal_bytes: host.storage.end().0,
            flush_age_ms: host.storage.flush_age(now.elapsed).as_millis() as u64,
            counters: host.counters,
            traffic: host.hottest.report(now.elapsed, &host.spaces),
            operators: host.folded.roster.operators.clone(),
            replicas: self.committees.iter().map(Replica::status).collect(),
        }
    }

    /// What each app has put on this node.
    pub fn apps(&self) -> Vec<AppStatus> {
        self.host.apps.status()
    }

    /// Starts on an operator's command. Poll afterward.
    pub fn command(&mut self, now: Now, command: Command) -> Result<(), CommandError> {
        self.host.now = now;
        let Self { host, committees, .. } = self;
        let committee = match &command {
            Command::Drain => {
                host.draining = true;
                committees.visit(|replica| replica.lead.is_some());
                return Ok(());
            }
            Command::Vouch => {
                host.vouched = true;
                committees.visit(|replica| {
                    replica.raft.vouch(now.elapsed);
                    true
                });
                return Ok(());
            }
            Command::Join { entries, handovers } => {
                host.learn(handovers);
                host.fold_roster(entries);
                return Ok(());
            }
            Command::Block { app, blocked } => {
                host.apps.block(*app, *blocked, &mut host.storage);
                return Ok(());
            }
            Command::Move { committee, .. } | Command::Transfer { committee, .. } => *committee,
            Command::Carve { prefix } if committees.get(prefix).is_some() => {
                return Err(CommandError::AlreadyCarved);
            }
            Command::Carve { prefix } => {
                *committees.ancestors(*prefix).first().ok_or(CommandError::NotLeader)?
            }
        };
        let replica = committees.touch(&committee).ok_or(CommandError::NotLeader)?;
        let mut lead = replica.lead.take().ok_or(CommandError::NotLeader)?;
        let result = match command {
            Command::Move { nodes, .. } => lead.aim(&nodes, replica, host).map(|()| lead.pin(replica, host)),
            Command::Carve { prefix } => lead.carve(prefix, replica),
            Command::Transfer { to, .. } => {
                let member =
                    to.map(|node| replica.raft.config().voters.iter().copied().find(|one| one.node == node));
                match member {
                    Some(None) => Err(CommandError::BadMembers),
                    _ => {
                        replica.raft.transfer(now.elapsed, member.flatten());
                        Ok(())
                    }
                }
            }
            Command::Drain | Command::Vouch | Command::Join { .. } | Command::Block { .. } => Ok(()),
        };
        replica.lead = Some(lead);
        result
    }
}
