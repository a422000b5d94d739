//! Drives a node's process as the real driver does, but in any order that its contract allows.
//!
//! A job takes effect at some moment after its issue, and the node hears of it later still.
//! The journal's and the index's jobs each run in order. All others overtake each other freely.

use crate::dice::{Source, us};
use crate::host::{Host, RESTART_WAIT};
use crate::liar::is_for_readers;
use crate::net::{Party, Socket};
use crate::trace::say;
use crate::world::{Event, Failure, World};
use keelway_core::{Input, Job, Lane, Node, Output, PeerMessage, Session};
use keelway_format::wire::Request;
use keelway_format::{PublicKey, decode, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A node or client that asks to be polled at once waits this long, so that time passes.
pub const LEAST_SLEEP: Duration = us(20);

/// One run of one node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub node: usize,
    number: u32,
}

pub struct Process {
    pub node: Node,
    life: Life,
    /// Inputs that wait for a frozen process.
    pub frozen: Option<Vec<Input>>,
    poll_at: Option<Duration>,
    /// Jobs that have not run yet, in the order of their issue.
    pub jobs: BTreeMap<u64, (Duration, Job)>,
    jobs_issued: u64,
    pub(crate) peers: BTreeSet<PublicKey>,
    /// By peer, by whether it is for catch-up, and by whether this end dialled.
    links: BTreeMap<(usize, bool, bool), Socket>,
    /// The world's name for each of its sessions. Like the real driver, each start numbers them from 0.
    sessions: Vec<Session>,
}

impl Process {
    pub fn new(core: Node, node: usize, number: u32) -> Self {
        let (frozen, poll_at, jobs, jobs_issued, peers, links, sessions) = Default::default();
        Self {
            node: core,
            life: Life { node, number },
            frozen,
            poll_at,
            jobs,
            jobs_issued,
            peers,
            links,
            sessions,
        }
    }

    /// Its timer and its links were lost while its machine was paused.
    pub fn resumed(self) -> Self {
        Self { poll_at: None, links: BTreeMap::new(), ..self }
    }

    fn number(&mut self, session: Session) -> Session {
        let known = self.sessions.iter().rposition(|known| *known == session);
        self.sessions.extend(known.is_none().then_some(session));
        Session(known.unwrap_or(self.sessions.len() - 1) as u64)
    }
}

/// Runs a node's code without the rule that its build leaves out, if any.
pub(crate) fn as_built<T>(lacks: Option<&'static str>, run: impl FnOnce() -> T) -> T {
    match lacks {
        Some(rule) => keelway_marks::without_rule(rule, run),
        None => run(),
    }
}

pub fn is_ordered(lane: Lane) -> bool {
    matches!(lane, Lane::Journal | Lane::Index)
}

impl World {
    pub(crate) fn is_alive(&self, life: Life) -> bool {
        self.hosts[life.node].process.as_ref().is_some_and(|process| process.life == life)
    }

    pub(crate) fn feed(&mut self, node: usize, mut input: Input) {
        let now = self.clock(node);
        let Host { process: Some(process), lacks, .. } = &mut self.hosts[node] else { return };
        match &mut process.frozen {
            Some(inputs) => inputs.push(input),
            None => {
                if let Input::Request(session, _) | Input::Closed(session) = &mut input {
                    *session = process.number(*session);
                }
                as_built(*lacks, || process.node.handle(now, input));
                let busy = self.dice.of(Source::Turns(node)).up_to(self.plan.busy);
                self.wake(node, busy);
            }
        }
    }

    pub(crate) fn wake(&mut self, node: usize, wait: Duration) {
        let Host { process: Some(process), processors, .. } = &mut self.hosts[node] else { return };
        let wait = wait.max(processors.wait_for_turn(self.now));
        if process.poll_at.is_none_or(|at| self.now + wait < at) {
            process.poll_at = Some(self.now + wait);
            let life = process.life;
            self.after(wait, Event::Poll(life));
        }
    }

    pub(crate) fn poll_if_due(&mut self, node: usize) {
        let Some(process) = &mut self.hosts[node].process else { return };
        if process.poll_at.take_if(|at| *at <= self.now).is_some() && process.frozen.is_none() {
            self.poll(node);
        }
    }

    pub(crate) fn poll(&mut self, node: usize) {
        let (now, mut outputs) = (self.clock(node), Vec::new());
        self.truth.see_clock(node, self.hosts[node].clock_ms, false);
        let Host { process: Some(process), lacks, processors, .. } = &mut self.hosts[node] else { return };
        processors.end_turn(self.dice.of(Source::Turns(node)), self.now);
        self.has_faulty_build |= lacks.is_some();
        as_built(*lacks, || process.node.poll(now, &mut outputs));
        if let Some(deadline) = process.node.deadline() {
            self.wake(node, deadline.saturating_sub(now.elapsed).max(LEAST_SLEEP));
        }
        outputs.into_iter().for_each(|output| self.carry_out(node, output));
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let host = &mut self.hosts[node];
        let Some(process) = &mut host.process else { return };
        match output {
            Output::Reply(number, reply) => {
                let session = process.sessions[number.0 as usize];
                say!(self, Messages, "n{node} > s{} {reply:?}", session.0);
                self.transmit(
                    Socket { connection: session.0, is_dialler: false },
                    encode(&reply),
                    reply.live(),
                );
                self.watch_reply(node, session, reply);
            }
            Output::Dismiss(number) => {
                let session = process.sessions[number.0 as usize];
                say!(self, Messages, "n{node} dismisses s{}", session.0);
                self.sever(Socket { connection: session.0, is_dialler: false }, self.plan.link_delay);
            }
            Output::Introduce(info) => self.call_on(node, self.node_with(info.key)),
            Output::Peer(key, message) => self.send_to_peer(node, key, &message),
            Output::Job(job) => {
                let usual = match job.lane() {
                    Lane::Journal => host.flush,
                    Lane::Index => self.plan.index,
                    Lane::Read => self.plan.read,
                    Lane::Cpu => self.plan.cpu,
                };
                let dice = self.dice.of(Source::Jobs(node, job.lane()));
                let (mut wait, life) = (dice.around(usual, self.plan.stray), process.life);
                if job.lane() == Lane::Cpu {
                    wait += host.processors.check(job.signatures(), dice, self.now);
                }
                process.jobs_issued += 1;
                process.jobs.insert(process.jobs_issued, (self.now + wait, job));
                self.after(wait, Event::RunJobs(life));
            }
            Output::Nodes(nodes) => process.peers = nodes.iter().map(|info| info.key).collect(),
            Output::Event(event) => {
                say!(self, Story, "n{node}: {event}");
                self.stirred = Some(node);
                self.watch_event(node, event);
            }
            Output::Stop(why) if why.contains("install a later release") => self.replace_release(node, why),
            Output::Stop(why)
                if host.may_stop || (self.has_faulty_build && why.contains("fails its check")) =>
            {
                host.needs_new_disk = host.is_damaged && why.contains("--new-disk");
                say!(self, Story, "n{node} stops: {why}");
                self.kill(node);
                self.after(RESTART_WAIT, Event::Start(node));
            }
            Output::Stop(why) => self.fail(Failure::Stopped { node, why }),
        }
    }

    /// Runs the jobs that are due, and that nothing holds back.
    pub(crate) fn run_jobs(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        let Some(process) = host.process.as_mut().filter(|process| process.frozen.is_none()) else { return };
        let mut blocked = host.held.clone();
        let is_due = |_: &u64, (due, job): &mut (Duration, Job)| {
            let is_due = *due <= self.now && !blocked.contains(&job.lane());
            blocked.extend((!is_due && is_ordered(job.lane())).then_some(job.lane()));
            is_due
        };
        let (life, due) = (process.life, process.jobs.extract_if(.., is_due).collect::<Vec<_>>());
        for (number, (_, job)) in due {
            say!(self, Messages, "n{node} runs {:?} job {number}", job.lane());
            if job.lane() == keelway_core::Lane::Index {
                self.count_index_job(node);
            }
            let done = job.run(&self.hosts[node].disk);
            let wait = self.dice.of(Source::Turns(node)).around(self.plan.cpu, self.plan.stray);
            self.after(wait, Event::Done(life, Box::new(done)));
        }
    }

    fn send_to_peer(&mut self, node: usize, key: PublicKey, message: &PeerMessage) {
        if let Some(parts) = self.parts_to_sift(node, message) {
            return parts.iter().for_each(|part| self.send_to_peer(node, key, part));
        }
        let (peer, is_bulk) = (self.node_with(key), message.is_bulk());
        let Some(process) = &self.hosts[node].process else { return };
        let (Some(peer), true) = (peer, process.peers.contains(&key)) else {
            let life = process.life;
            if key == self.rogue.key
                && process.peers.contains(&key)
                && let Some(answer) = self.rogue.answer_as_outsider(message, self.cards[self.plan.nodes].disk)
            {
                return self.after(2 * self.plan.link_delay, Event::Outsider(life, Box::new(answer)));
            }
            if process.peers.contains(&key) && process.node.asks_other_keys() {
                self.call_on(node, self.host_of(key).filter(|heir| *heir != node));
            }
            return self.after(LEAST_SLEEP, Event::Unknown(life, key));
        };
        say!(self, Messages, "n{node} > n{peer} {message:?}");
        let (link, mut bytes) = ((peer, is_bulk, true), encode(message));
        let known = process.links.get(&link).copied();
        // The real driver waits longer and longer before it dials again, and this one does not.
        if known.is_some() && self.is_running(peer) {
            self.count_message(node, peer);
        }
        if bytes.len() > keelway_format::limits::MESSAGE_BYTES {
            return self.fail(Failure::Oversized { node, bytes: bytes.len() });
        }
        if !self.post_letter(node, peer, &bytes) {
            return;
        }
        if let Some((real, forged)) = self.hosts[node].forges.filter(|_| is_for_readers(message))
            && let Some(at) = memchr::memmem::find(&bytes, real)
        {
            bytes.splice(at..at + real.len(), forged.iter().copied());
        }
        self.lie_as_relay(node, message, &mut bytes);
        let socket = known.unwrap_or_else(|| self.dial(Party::Node(node), Party::Node(peer), is_bulk));
        if let Some(process) = &mut self.hosts[node].process {
            process.links.insert(link, socket);
        }
        self.rogue.overhear_peer(&bytes);
        self.transmit(socket, bytes, message.live());
        if message.passes_others() && self.plan.stray > 0.0 {
            self.hurry(socket);
        }
    }

    /// Returns whether the node takes the connection. A peer's replaces its last, and ends those that it has
    /// left, since a real node ends the whole link once its peer starts afresh.
    pub(crate) fn accept(&mut self, node: usize, from: Party, socket: Socket, is_bulk: bool) -> bool {
        let Party::Node(peer) = from else {
            self.feed(node, Input::Request(Session(socket.connection), Request::Ping));
            return self.is_running(node);
        };
        let (key, link) = (self.key_of(peer), (peer, is_bulk, false));
        let Some(process) = &mut self.hosts[node].process else { return false };
        if !process.peers.contains(&key) {
            self.introduce(peer, node);
            return false;
        }
        if process.links.get(&link).is_some_and(|last| *last > socket) {
            return false;
        }
        let is_abandoned =
            |link: &(usize, bool, bool), old: &mut Socket| link.0 == peer && self.net.is_abandoned(*old);
        let mut ended = Vec::from_iter(process.links.extract_if(.., is_abandoned).map(|(_, old)| old));
        ended.extend(process.links.insert(link, socket));
        if !ended.is_empty() {
            ended.into_iter().for_each(|old| self.hang_up(old));
            self.feed(node, Input::PeerDown(key));
        }
        true
    }

    /// Introduces `node` to the other, if that is in reach.
    fn call_on(&mut self, node: usize, to: Option<usize>) {
        let is_reached =
            |to: &usize| self.is_running(*to) && !self.is_cut(node, *to) && !self.is_cut(*to, node);
        to.filter(is_reached).into_iter().for_each(|to| self.introduce(node, to));
    }

    fn introduce(&mut self, peer: usize, node: usize) {
        let key = self.key_of(peer);
        let own = self.key_of(node);
        if let Some(said) = self.hosts[peer].process.as_ref().and_then(|one| one.node.introduction(own)) {
            let rebuff = self.hosts[node].process.as_mut().map(|one| one.node.rebuff(key, &said));
            self.feed(node, Input::Stranger(key, Box::new(said)));
            if let (Some(process), Some(rebuff)) = (&mut self.hosts[peer].process, rebuff) {
                process.node.hear_rebuff(own, &rebuff);
                self.wake(peer, Duration::ZERO);
            }
        }
    }

    pub(crate) fn node_receives(&mut self, node: usize, from: Party, socket: Socket, bytes: &[u8]) {
        let session = Session(socket.connection);
        let input = match from {
            Party::Node(peer) => {
                self.lie_as_member(peer, node, bytes);
                if let Some((text, has_come)) = &mut self.hosts[node].listens_for {
                    *has_come |= memchr::memmem::find(bytes, text).is_some();
                }
                decode(bytes).map(|message| Input::Peer(self.key_of(peer), message))
            }
            Party::User(_) => decode(bytes).map(|request| self.watch_request(session, request)),
        };
        self.feed(node, input.expect("what was encoded decodes"));
    }

    /// Tells `node` of a break with `peer`, as the end of an old connection would.
    pub fn report_break(&mut self, node: usize, peer: usize) {
        self.feed(node, Input::PeerDown(self.key_of(peer)));
    }

    /// Tells `node` that part of a long message has come from `peer`. Simulated links deliver messages only whole.
    pub fn report_sending(&mut self, node: usize, peer: usize) {
        self.feed(node, Input::ReceivingBulk(self.key_of(peer)));
    }

    pub(crate) fn node_loses(&mut self, node: usize, remote: Party, socket: Socket) {
        let Party::Node(peer) = remote else {
            return self.feed(node, Input::Closed(Session(socket.connection)));
        };
        say!(self, Messages, "n{node} loses a connection with n{peer}");
        if let Some(process) = &mut self.hosts[node].process {
            process.links.retain(|_, link| *link != socket);
        }
        self.feed(node, Input::PeerDown(self.key_of(peer)));
    }
}
