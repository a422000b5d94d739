//! Everything that exists, and the agenda of what happens next.

use crate::agenda::Agenda;
use crate::churn::Churn;
use crate::dice::{Dice, Streams, ms};
use crate::driver::Life;
use crate::host::Host;
use crate::net::{Net, Socket};
use crate::plan::Plan;
use crate::post::Letter;
use crate::rogue::Rogue;
use crate::script::App;
use crate::trace::{Detail, Trace, say};
use crate::truth::Truth;
use crate::user::{Calls, EVERYONE, User};
use keelway_check::{Record, Report};
use keelway_core::{Done, Input, Session};
use keelway_format::wire::{Reply, Request, Tag, Verdicts};
use keelway_format::{
    Change, DiskId, Era, FirstPolicy, Genesis, Network, NetworkSettings, NodeInfo, NsId, Operator, Owners,
    Prefix, PublicKey, Role, SecretKey, Seq, Ticket, Time, Verdict, Write,
};
use keelway_roster::version;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The true time at which every world begins.
const BEGINNING: Time = Time(1_800_000_000_000);
/// Far more than any run needs. A world that gets here is spinning.
const MAX_EVENTS: u64 = 3_000_000;
/// How long anything may take in a healthy world.
pub(crate) const PATIENCE: Duration = ms(60_000);

#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    #[error("a promise is broken: {0}")]
    Broken(Report),
    #[error("n{node} acknowledged a write under {signers} signatures, when it was on {disks} disks")]
    AckBeforeDisk { node: usize, signers: usize, disks: usize },
    #[error("n{node} leads term {term} of {committee}, which was led before")]
    LedTwice { node: usize, committee: Prefix, term: u64 },
    #[error("n{node} rejects an honest batch: {why}")]
    Rejected { node: usize, why: &'static str },
    #[error("u{user} has seen two histories: {why}")]
    Forked { user: usize, why: String },
    #[error("u{user} caught an honest node lying: {why}")]
    Lied { user: usize, why: String },
    #[error("{0} before its true time")]
    Untimely(String),
    #[error("the floor fell from {from} to {to} in {ns:?}")]
    FloorFell { ns: NsId, from: Seq, to: Seq },
    #[error("no progress: {0} keep growing")]
    Churn(String),
    #[error("no progress: {0}")]
    Stuck(String),
    #[error("n{node} stopped, with a sound disk: {why}")]
    Stopped { node: usize, why: String },
    #[error("n{node} sends a message of {bytes} bytes, which is over the limit")]
    Oversized { node: usize, bytes: usize },
    #[error("{0}")]
    Tool(String),
    #[error("entry {seq} of {ns:?} in era {era} {how}")]
    Misnumbered { ns: NsId, era: Era, seq: Seq, how: &'static str },
    #[error("the script expected that {0}")]
    Unexpected(&'static str),
    #[error("a panic: {0}")]
    Panicked(String),
}

pub(crate) enum Event {
    Arrive(Socket),
    TimeOut(Socket),
    Ended(Socket),
    /// Part of a long message from the first node has reached the second.
    Trickle(usize, usize),
    Start(usize),
    /// The node looks whether it has a next key, and must take that.
    LookAtKey(usize),
    /// The node has said that its release is too old, and its operator has seen that.
    Outgrown(usize, &'static str),
    Poll(Life),
    RunJobs(Life),
    Done(Life, Box<Done>),
    /// A message was for a key with no machine, or no address.
    Unknown(Life, PublicKey),
    /// The rogue answers as an outsider.
    Outsider(Life, Box<keelway_core::PeerMessage>),
    PollUser(usize),
    UserInput(usize, Box<keelway_protocol::Input>),
}

pub struct World {
    pub plan: Plan,
    pub hosts: Vec<Host>,
    /// It does not exist until somebody creates it.
    pub roster: App,
    /// Each node's operator.
    pub operator_keys: Vec<SecretKey>,
    pub(crate) now: Duration,
    pub(crate) dice: Streams,
    pub(crate) trace: Trace,
    pub founding: Arc<FirstPolicy>,
    pub(crate) network: NsId,
    pub(crate) net: Net,
    /// See [`World::take_letters`].
    pub(crate) letters: Option<Vec<Letter>>,
    pub(crate) users: Vec<User>,
    pub(crate) calls: Calls,
    pub(crate) rogue: Rogue,
    pub(crate) record: Record,
    pub(crate) truth: Truth,
    pub(crate) churn: Churn,
    pub(crate) is_healed: bool,
    pub(crate) events: u64,
    /// The node that last told of a change in a committee.
    pub(crate) stirred: Option<usize>,
    /// The latest verdicts that any node has sent.
    pub last_verdicts: Option<Verdicts>,
    /// The latest for each app.
    pub(crate) tickets: BTreeMap<PublicKey, Ticket>,
    /// A failure that is reported last, since what comes of it says more.
    pub(crate) omen: Option<Failure>,
    /// Whether any node has ever run with a rule left out.
    pub(crate) has_faulty_build: bool,
    /// Whether the stewards have sent a raise of the version.
    pub(crate) may_be_raised: bool,
    /// Whether the operators read their nodes' logs, as they do at the end of a restore's round.
    pub(crate) is_watched: bool,
    /// What each node's operator lists in the roster.
    pub cards: Vec<NodeInfo>,
    pub(crate) terms_led: BTreeSet<(Prefix, Era, u64)>,
    pub(crate) keys: Vec<PublicKey>,
    agenda: Agenda<Event>,
    /// The writes that nodes have been handed, under each tag.
    asked: BTreeMap<(Session, Tag), Vec<Write>>,
    failure: Option<Failure>,
}

impl World {
    /// Founds a network and starts its nodes. Its roster has one more node, the rogue, with no seat.
    pub fn new(plan: Plan, seed: u64, detail: Detail) -> Self {
        let mut dice = Dice::new(seed);
        let (steward, mut operator_keys) = (SecretKey::from_seed(dice.bytes()), Vec::new());
        let (mut hosts, mut nodes, mut operators) = (Vec::new(), Vec::new(), Vec::new());
        for node in 0..=plan.nodes {
            let (key, disk, name) = (SecretKey::from_seed(dice.bytes()), DiskId(dice.bytes()), url_of(node));
            let (own, colleague) = (SecretKey::from_seed(dice.bytes()), plan.colleagues.get(&node));
            operator_keys.push(colleague.map_or(own, |first| SecretKey::clone(&operator_keys[*first])));
            let operator = operator_keys[node].public();
            operators.extend(colleague.is_none().then(|| Operator { key: operator, name: name.clone() }));
            let (site, address, url) = (url_of(plan.site_of(node)), name.clone(), name.clone());
            nodes.push(NodeInfo { key: key.public(), disk, name, operator, site, address, url });
            hosts.push(Host::new(key, disk, plan.segment_bytes, plan.flush));
        }
        let cards = nodes.clone();
        nodes.retain(|info| plan.latecomers.iter().all(|late| cards[*late] != *info));
        let rogue = Rogue::new(hosts.pop().expect("the rogue is last").key.public(), dice.fork());
        let bits = plan.committees.len().ilog2() as u16;
        let committee = |(at, seats): (u32, &Vec<usize>)| {
            (Prefix::nth(at, bits), seats.iter().map(|seat| *seat as u32).collect())
        };
        let settings = NetworkSettings {
            members: plan.members() as u8,
            own_committees: plan.own_committees,
            tickets: plan.tickets,
        };
        let committees = (0..).zip(&plan.committees).map(committee).collect();
        let inviters =
            Change::Grant { role: Role::Inviter, keys: operators.iter().map(|one| one.key).collect() };
        let writers =
            Change::Grant { role: Role::Writer, keys: hosts.iter().map(|one| one.key.public()).collect() };
        let founding = FirstPolicy {
            network: Network::Founding(Box::new(Genesis { settings, operators, nodes, committees })),
            name: version::roster_name(plan.tuning.version - u16::from(!plan.old_nodes.is_empty())),
            owners: Owners::one(steward.public()),
            changes: vec![Change::SetPublic(true), inviters, writers],
        };
        let mut world = Self {
            plan,
            keys: hosts.iter().map(|host| host.key.public()).collect(),
            hosts,
            now: Duration::ZERO,
            dice: Streams::new(seed),
            trace: Trace::new(detail),
            network: founding.id(),
            roster: App::new(steward, founding.clone()),
            operator_keys,
            cards,
            founding: Arc::new(founding),
            net: Net::default(),
            letters: None,
            users: Vec::new(),
            calls: Calls::default(),
            rogue,
            record: Record::default(),
            truth: Truth::default(),
            churn: Churn::default(),
            is_healed: false,
            events: 0,
            stirred: None,
            last_verdicts: None,
            tickets: BTreeMap::new(),
            omen: None,
            has_faulty_build: false,
            may_be_raised: false,
            is_watched: false,
            terms_led: BTreeSet::new(),
            agenda: Agenda::default(),
            asked: BTreeMap::new(),
            failure: None,
        };
        for node in world.nodes() {
            say!(world, Story, "n{node} is {:?}", world.key_of(node));
            world.start(node);
        }
        world
    }

    pub fn nodes(&self) -> Range<usize> {
        0..self.hosts.len()
    }

    pub fn network(&self) -> NsId {
        self.network
    }

    pub fn key_of(&self, node: usize) -> PublicKey {
        self.keys[node]
    }

    pub fn node_with(&self, key: PublicKey) -> Option<usize> {
        self.keys.iter().position(|known| *known == key)
    }

    /// The true time.
    pub fn time(&self) -> Time {
        BEGINNING.plus_ms(self.now.as_millis() as u64)
    }

    /// Adds a line to the story.
    pub fn tell(&self, line: &str) {
        say!(self, Story, "-- {line}");
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Failure> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `is_done`, which is asked after every event, and returns whether that came in time.
    pub fn run_until(
        &mut self,
        span: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Failure> {
        let end = self.now + span;
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            if is_done(self) {
                return Ok(true);
            }
            let Some((at, event)) = self.agenda.next_by(end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = at;
            self.happen(event);
        }
    }

    /// Runs until `is_done`, which must come within a minute.
    pub fn demand(&mut self, what: &str, is_done: impl FnMut(&Self) -> bool) -> Result<(), Failure> {
        if self.run_until(PATIENCE, is_done)? { Ok(()) } else { Err(self.stuck(what)) }
    }

    pub(crate) fn stuck(&self, what: &str) -> Failure {
        for node in self.nodes() {
            for replica in self.status(node).into_iter().flat_map(|status| status.replicas) {
                say!(self, Story, "n{node}: {replica:?}");
            }
        }
        Failure::Stuck(what.into())
    }

    pub(crate) fn fail(&mut self, failure: Failure) {
        say!(self, Story, "FAILURE: {failure}");
        self.failure.get_or_insert(failure);
    }

    pub(crate) fn after(&mut self, wait: Duration, event: Event) {
        self.events += 1;
        self.agenda.add(self.now + wait, event);
        if self.events == MAX_EVENTS {
            self.fail(self.stuck("something spins"));
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrive(socket) => self.arrive(socket),
            Event::TimeOut(socket) => self.time_out(socket),
            Event::Ended(socket) => self.ended(socket),
            Event::Trickle(from, to) => self.trickle(from, to),
            Event::Start(node) => self.start(node),
            Event::LookAtKey(node) => self.look_at_key(node),
            Event::Outgrown(node, why) if self.plan.old_nodes.contains(&node) => {
                self.replace_release(node, why.into())
            }
            Event::Outgrown(..) => {}
            Event::Poll(life) if self.is_alive(life) => self.poll_if_due(life.node),
            Event::RunJobs(life) if self.is_alive(life) => self.run_jobs(life.node),
            Event::Done(life, done) if self.is_alive(life) => self.feed(life.node, Input::Done(*done)),
            Event::Unknown(life, key) if self.is_alive(life) => self.feed(life.node, Input::PeerDown(key)),
            Event::Outsider(life, answer) if self.is_alive(life) => {
                self.feed(life.node, Input::Peer(self.rogue.key, *answer))
            }
            Event::Poll(_)
            | Event::RunJobs(_)
            | Event::Outsider(..)
            | Event::Done(..)
            | Event::Unknown(..) => {}
            Event::PollUser(user) => self.poll_user(user),
            Event::UserInput(user, input) => self.feed_user(user, *input),
        }
    }

    pub(crate) fn watch_event(&mut self, node: usize, event: keelway_core::Event) {
        let omen = match event {
            keelway_core::Event::Leading { committee, term, .. } => {
                self.count_term(committee);
                let era =
                    self.replica(node, committee).map_or(0, |one| keelway_format::era_of(one.generation));
                (!self.terms_led.insert((committee, era, term))).then_some(Failure::LedTwice {
                    node,
                    committee,
                    term,
                })
            }
            keelway_core::Event::Rejected { why, .. }
                if why.contains("install a later release") && self.plan.old_nodes.contains(&node) =>
            {
                // It runs on, as a real one does, until its copy of the roster stops it or the faults have ended.
                keelway_marks::mark("sim.old_release_rejects_a_batch");
                if self.is_healed || self.is_watched {
                    self.after(Duration::from_secs(1), Event::Outgrown(node, why));
                }
                None
            }
            keelway_core::Event::Rejected { why, .. } if !self.has_faulty_build => {
                Some(Failure::Rejected { node, why })
            }
            _ => None,
        };
        self.omen = self.omen.take().or(omen);
    }

    pub(crate) fn watch_request(&mut self, session: Session, request: Request) -> Input {
        self.truth.see_request(session, &request, self.time());
        if let Request::Write { tag, write } = &request {
            let writes = self.asked.entry((session, *tag)).or_default();
            writes.extend((!writes.contains(write)).then(|| write.clone()));
        }
        Input::Request(session, request)
    }

    /// Holds a node to each verdict at the moment when it gives it, whether or not a client hears.
    pub(crate) fn watch_reply(&mut self, node: usize, session: Session, reply: Reply) {
        self.rogue.hear(session, &reply);
        self.judge_answer(node, session, &reply);
        if matches!(reply, Reply::Verdicts(_) | Reply::Page { .. } | Reply::Live(_)) {
            self.churn.progress();
        }
        let Reply::Verdicts(reply) = reply else { return };
        for judged in &reply.verdicts {
            let Some([write]) = self.asked.get(&(session, judged.tag)).map(Vec::as_slice) else { continue };
            let write = &write.clone();
            self.judge_verdict(write, judged.verdict);
            self.record.answered(EVERYONE, write, judged.verdict.into());
            if let (Verdict::Saved(_), Some((_, signature))) = (judged.verdict, write.signatures().next()) {
                // Every client checks that the signers are a majority.
                let signers = reply.certificate.signatures.len();
                let disks = self.hosts.iter().filter(|host| host.witness.has_seen(&signature.0)).count();
                if disks < signers {
                    self.failure.get_or_insert(Failure::AckBeforeDisk { node, signers, disks });
                }
            }
        }
        self.last_verdicts = Some(reply);
    }
}

pub(crate) fn url_of(node: usize) -> String {
    format!("n{node}")
}
