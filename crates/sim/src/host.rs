//! A machine: its disk, its clock, and the node's process, which it drives as the real driver does.
//!
//! A job takes effect at some moment after its issue, and the node hears of it later still.
//! The journal's and the index's jobs each run in order. All others overtake each other freely.

use crate::dice::{ms, us};
use crate::net::{Party, Socket};
use crate::trace::say;
use crate::witness::Witness;
use crate::world::{Event, Failure, World};
use keelway_core::{Command, Config, Input, Job, Lane, Node, Now, Output, PeerMessage, Session, Status};
use keelway_format::wire::Request;
use keelway_format::{DiskId, PublicKey, SecretKey, Time, decode, encode};
use keelway_store::memory::{Backup, Memory};
use keelway_store::{Disk, StoreError};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A node that asks to be polled at once waits this long, so that time passes.
const LEAST_SLEEP: Duration = us(20);
/// How long a supervisor takes to start a node that has stopped itself.
const RESTART_WAIT: Duration = ms(100);

pub struct Host {
    pub key: SecretKey,
    pub memory: Memory,
    pub(crate) disk: Disk,
    pub(crate) witness: Arc<Witness>,
    pub(crate) process: Option<Process>,
    /// How far its wall clock is ahead.
    pub clock_ms: i64,
    pub flush: Duration,
    /// The disk has a fault, so the node may rightly stop.
    pub(crate) may_stop: bool,
    /// The disk has lost or changed what was flushed, so nobody may vouch for it.
    pub(crate) is_damaged: bool,
    needs_new_disk: bool,
    pub(crate) has_new_disk: bool,
    /// A rule that this node's build leaves out.
    pub lacks: Option<&'static str>,
    held: Vec<Lane>,
    lives: u32,
}

/// One run of one node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub node: usize,
    number: u32,
}

pub struct Process {
    node: Node,
    life: Life,
    /// Inputs that wait for a frozen process.
    frozen: Option<Vec<Input>>,
    poll_at: Option<Duration>,
    /// Jobs that have not run yet, in the order of their issue.
    jobs: BTreeMap<u64, (Duration, Job)>,
    jobs_issued: u64,
    peers: BTreeSet<PublicKey>,
    /// By peer, by whether it is for catch-up, and by whether this end dialled.
    links: BTreeMap<(usize, bool, bool), Socket>,
}

impl Host {
    pub(crate) fn new(key: SecretKey, id: DiskId, segment_bytes: u32, flush: Duration) -> Self {
        let memory = Memory::with_segment_bytes(segment_bytes);
        let (witness, disk) = Witness::watch(&memory);
        keelway_store::init(&disk, id).expect("an empty disk can be made a node's");
        let (may_stop, is_damaged, needs_new_disk) = (false, false, false);
        let (process, clock_ms, held, lives) = (None, 0, Vec::new(), 0);
        Self {
            key,
            memory,
            disk,
            witness,
            process,
            clock_ms,
            flush,
            may_stop,
            is_damaged,
            needs_new_disk,
            has_new_disk: false,
            lacks: None,
            held,
            lives,
        }
    }
}

/// What an operator or a fault does to a machine.
impl World {
    pub fn is_running(&self, node: usize) -> bool {
        self.hosts[node].process.is_some()
    }

    /// Starts the node, unless it runs. A disk that it calls damaged is replaced, as the error advises.
    pub fn start(&mut self, node: usize) {
        if self.is_running(node) {
            return;
        }
        if self.hosts[node].needs_new_disk {
            self.wipe(node);
        }
        let (now, host) = (self.clock(node), &mut self.hosts[node]);
        let config = Config {
            key: host.key.clone(),
            founding: self.founding.clone(),
            tuning: self.plan.tuning.clone(),
        };
        match Node::open(config, &host.disk, self.dice.bytes(), now) {
            Ok(core) => {
                host.lives += 1;
                host.process = Some(Process {
                    node: core,
                    life: Life { node, number: host.lives },
                    frozen: None,
                    poll_at: None,
                    jobs: BTreeMap::new(),
                    jobs_issued: 0,
                    peers: BTreeSet::new(),
                    links: BTreeMap::new(),
                });
                say!(self, Story, "n{node} starts");
                self.poll(node);
                if self.is_healed {
                    self.vouch_if_needed();
                }
            }
            Err(error) if host.may_stop => {
                host.needs_new_disk = host.is_damaged && matches!(error, StoreError::Damaged(_));
                host.memory.crash();
                say!(self, Story, "n{node} cannot start: {error}");
                self.after(RESTART_WAIT, Event::Start(node));
            }
            Err(error) => self.fail(Failure::Stopped { node, why: error.to_string() }),
        }
    }

    /// Ends the process. The kernel lives on.
    pub fn kill(&mut self, node: usize) {
        say!(self, Story, "n{node} is killed");
        self.end_process(node, false);
        self.hosts[node].memory.crash();
    }

    pub fn cut_power(&mut self, node: usize) {
        say!(self, Story, "n{node} loses power");
        self.end_process(node, true);
        self.hosts[node].memory.power_loss(self.dice.seed());
    }

    /// Kills the node, and puts an old copy in place of its data.
    pub fn restore(&mut self, node: usize, backup: &Backup) {
        self.kill(node);
        say!(self, Story, "n{node} is restored from an old copy");
        self.hosts[node].memory.restore(backup);
        self.hosts[node].is_damaged = true;
    }

    /// Kills the node, and gives it an empty disk with a new identity.
    pub fn wipe(&mut self, node: usize) {
        self.kill(node);
        say!(self, Story, "n{node} gets a new disk");
        let host = &mut self.hosts[node];
        host.memory.restore(&Backup::default());
        host.memory.fail_flushes(false);
        host.memory.set_capacity(u64::MAX);
        keelway_store::init(&host.disk, DiskId(self.dice.bytes()))
            .expect("an empty disk can be made a node's");
        (host.is_damaged, host.needs_new_disk, host.has_new_disk) = (true, false, true);
    }

    /// Kills the node, and has it run on another machine's disk and notes. Returns those that it had.
    pub fn swap_machine(&mut self, node: usize, memory: Memory) -> Memory {
        self.kill(node);
        let host = &mut self.hosts[node];
        ((host.witness, host.disk), host.is_damaged) = (Witness::watch(&memory), true);
        std::mem::replace(&mut host.memory, memory)
    }

    pub fn freeze(&mut self, node: usize) {
        say!(self, Story, "n{node} freezes");
        if let Some(process) = &mut self.hosts[node].process {
            process.frozen.get_or_insert_default();
        }
    }

    pub fn thaw(&mut self, node: usize) {
        let Some(inputs) = self.hosts[node].process.as_mut().and_then(|process| process.frozen.take()) else {
            return;
        };
        say!(self, Story, "n{node} thaws");
        if self.dice.chance(0.5) {
            self.poll(node);
        }
        inputs.into_iter().for_each(|input| self.feed(node, input));
        self.wake(node, Duration::ZERO);
        self.run_jobs(node);
    }

    /// No job of `lane` runs until [`World::release`].
    pub fn hold(&mut self, node: usize, lane: Lane) {
        say!(self, Story, "n{node}'s {lane:?} jobs hang");
        self.hosts[node].held.push(lane);
    }

    pub fn release(&mut self, node: usize) {
        if !std::mem::take(&mut self.hosts[node].held).is_empty() {
            say!(self, Story, "n{node}'s jobs go on");
            self.run_jobs(node);
        }
    }

    /// Returns whether the node took the command.
    pub fn command(&mut self, node: usize, command: Command) -> bool {
        say!(self, Story, "n{node} is told {command:?}");
        let now = self.clock(node);
        let Some(process) = self.hosts[node].process.as_mut().filter(|process| process.frozen.is_none())
        else {
            return false;
        };
        let result = process.node.command(now, command);
        if let Err(error) = &result {
            say!(self, Story, "n{node} answers: {error}");
        }
        self.wake(node, Duration::ZERO);
        result.is_ok()
    }

    pub fn status(&self, node: usize) -> Option<Status> {
        self.hosts[node].process.as_ref().map(|process| process.node.status(self.clock(node)))
    }

    pub fn clock(&self, node: usize) -> Now {
        Now { elapsed: self.now, wall: Time(self.time().0.saturating_add_signed(self.hosts[node].clock_ms)) }
    }

    /// A job that was changing the disk may be left half done.
    fn end_process(&mut self, node: usize, is_silent: bool) {
        let host = &mut self.hosts[node];
        let Some(process) = host.process.take() else { return };
        let changes_disk = |job: &Job| is_ordered(job.lane()) && !host.held.contains(&job.lane());
        if let Some((_, job)) = process.jobs.into_values().find(|(_, job)| changes_disk(job))
            && self.dice.chance(0.7)
        {
            host.memory.crash_after(self.dice.within(0..=2) as u32);
            drop(job.run(&host.disk));
        }
        self.unplug(Party::Node(node), is_silent);
    }
}

fn is_ordered(lane: Lane) -> bool {
    matches!(lane, Lane::Journal | Lane::Index)
}

/// The driver.
impl World {
    pub(crate) fn is_alive(&self, life: Life) -> bool {
        self.hosts[life.node].process.as_ref().is_some_and(|process| process.life == life)
    }

    pub(crate) fn feed(&mut self, node: usize, input: Input) {
        let now = self.clock(node);
        let Some(process) = &mut self.hosts[node].process else { return };
        match &mut process.frozen {
            Some(inputs) => inputs.push(input),
            None => {
                process.node.handle(now, input);
                let busy = self.dice.up_to(self.plan.busy);
                self.wake(node, busy);
            }
        }
    }

    fn wake(&mut self, node: usize, wait: Duration) {
        let Some(process) = &mut self.hosts[node].process else { return };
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

    fn poll(&mut self, node: usize) {
        let (now, mut outputs) = (self.clock(node), Vec::new());
        let Host { process: Some(process), lacks, .. } = &mut self.hosts[node] else { return };
        match lacks {
            Some(rule) => keelway_marks::without_rule(rule, || process.node.poll(now, &mut outputs)),
            None => process.node.poll(now, &mut outputs),
        }
        if let Some(deadline) = process.node.deadline() {
            self.wake(node, deadline.saturating_sub(self.now).max(LEAST_SLEEP));
        }
        outputs.into_iter().for_each(|output| self.carry_out(node, output));
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let host = &mut self.hosts[node];
        let Some(process) = &mut host.process else { return };
        match output {
            Output::Reply(session, reply) => {
                say!(self, Messages, "n{node} > s{} {reply:?}", session.0);
                self.transmit(Socket { connection: session.0, is_dialler: false }, encode(&reply));
                self.watch_reply(node, session, reply);
            }
            Output::Peer(key, message) => self.send_to_peer(node, key, &message),
            Output::Job(job) => {
                let usual = match job.lane() {
                    Lane::Journal => host.flush,
                    Lane::Index => self.plan.index,
                    Lane::Read => self.plan.read,
                    Lane::Cpu => self.plan.cpu,
                };
                let (wait, life) = (self.dice.around(usual, self.plan.stray), process.life);
                process.jobs_issued += 1;
                process.jobs.insert(process.jobs_issued, (self.now + wait, job));
                self.after(wait, Event::RunJobs(life));
            }
            Output::Nodes(nodes) => process.peers = nodes.iter().map(|info| info.key).collect(),
            Output::Event(event) => {
                say!(self, Story, "n{node}: {event}");
                self.stirred = Some(node);
            }
            Output::Stop(why) if host.may_stop => {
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
            let done = job.run(&self.hosts[node].disk);
            let wait = self.dice.around(self.plan.cpu, self.plan.stray);
            self.after(wait, Event::Done(life, Box::new(done)));
        }
    }

    fn send_to_peer(&mut self, node: usize, key: PublicKey, message: &PeerMessage) {
        let (peer, is_bulk) = (self.node_with(key), message.is_bulk());
        let Some(process) = &self.hosts[node].process else { return };
        let (Some(peer), true) = (peer, process.peers.contains(&key)) else {
            return self.after(LEAST_SLEEP, Event::Unknown(process.life, key));
        };
        say!(self, Messages, "n{node} > n{peer} {message:?}");
        let (link, bytes) = ((peer, is_bulk, true), encode(message));
        let known = process.links.get(&link).copied();
        let socket = known.unwrap_or_else(|| self.dial(Party::Node(node), Party::Node(peer), is_bulk));
        if let Some(process) = &mut self.hosts[node].process {
            process.links.insert(link, socket);
        }
        self.rogue.overhear_peer(&bytes);
        self.transmit(socket, bytes);
    }

    /// Returns whether the node takes the connection. A peer's replaces its last.
    pub(crate) fn accept(&mut self, node: usize, from: Party, socket: Socket, is_bulk: bool) -> bool {
        let Party::Node(peer) = from else {
            self.feed(node, Input::Request(Session(socket.connection), Request::Ping));
            return self.is_running(node);
        };
        let (key, link) = (self.key_of(peer), (peer, is_bulk, false));
        let Some(process) = &mut self.hosts[node].process else { return false };
        if !process.peers.contains(&key) || process.links.get(&link).is_some_and(|last| *last > socket) {
            return false;
        }
        if let Some(replaced) = process.links.insert(link, socket) {
            self.hang_up(replaced);
            self.feed(node, Input::PeerDown(key));
        }
        true
    }

    pub(crate) fn node_receives(&mut self, node: usize, from: Party, socket: Socket, bytes: &[u8]) {
        let session = Session(socket.connection);
        let input = match from {
            Party::Node(peer) => decode(bytes).map(|message| Input::Peer(self.key_of(peer), message)),
            Party::User(_) => decode(bytes).map(|request| self.watch_request(session, request)),
        };
        self.feed(node, input.expect("what was encoded decodes"));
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
