//! A machine: its disk, its clock and the node's process, and what operators and faults do to them.

use crate::dice::{Source, ms};
use crate::driver::{Process, as_built, is_ordered};
use crate::net::Party;
use crate::processors::Processors;
use crate::trace::say;
use crate::witness::Witness;
use crate::world::{Event, Failure, World};
use keelway_core::{Command, Config, Input, Job, Lane, Node, Now, Provenance, Status};
use keelway_format::{DiskId, SecretKey, Time};
use keelway_store::memory::{Backup, Memory};
use keelway_store::{Disk, StoreError};
use std::sync::Arc;
use std::time::Duration;

/// How long a supervisor takes to start a node that has stopped itself.
pub const RESTART_WAIT: Duration = ms(100);

pub struct Host {
    pub key: SecretKey,
    pub memory: Memory,
    pub(crate) disk: Disk,
    pub(crate) witness: Arc<Witness>,
    pub(crate) process: Option<Process>,
    /// How far its wall clock is ahead.
    pub clock_ms: i64,
    pub flush: Duration,
    pub processors: Processors,
    /// The disk has a fault, so the node may rightly stop.
    pub may_stop: bool,
    /// The disk has lost or changed what was flushed, so nobody may vouch for it.
    pub(crate) is_damaged: bool,
    /// Its files have been put back one by one, which the next start can tell.
    provenance: Provenance,
    pub(crate) needs_new_disk: bool,
    pub(crate) has_new_disk: bool,
    /// The keys that it has run under before, and the next, with the write that lists that.
    pub(crate) former_keys: Vec<SecretKey>,
    pub(crate) next_key: Option<(SecretKey, keelway_protocol::Id)>,
    /// The others must go on without it.
    pub(crate) is_given_up: bool,
    /// A rule that this node's build leaves out.
    pub lacks: Option<&'static str>,
    /// The bytes a second that it can send to all other nodes together.
    pub link_rate: Option<u64>,
    /// What it has sent them, and when the last of that will have left.
    pub sent_bytes: u64,
    pub(crate) link_free_at: Duration,
    /// Text to look for in all that other nodes send it, and whether it has come.
    pub listens_for: Option<(&'static [u8], bool)>,
    /// In the live pages and ranges that it sends to other nodes, it puts the second bytes in place of the first.
    pub forges: Option<(&'static [u8], &'static [u8])>,
    /// The kinds of message that it never sends, though its links stay whole.
    pub withholds: Vec<&'static str>,
    /// See [`crate::liar`].
    pub(crate) lies_as_member: bool,
    pub(crate) lies_as_relay: bool,
    pub(crate) lies_as_gateway: bool,
    pub(crate) held: Vec<Lane>,
    /// How many jobs have changed its index.
    pub index_jobs: u64,
    pub(crate) lives: u32,
    /// The origin of its monotonic clock.
    started_at: Duration,
    paused_at: Option<Duration>,
    /// What slewing has added to that clock.
    gained: Duration,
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
            processors: Processors::default(),
            may_stop,
            is_damaged,
            provenance: Provenance::Original,
            needs_new_disk,
            has_new_disk: false,
            former_keys: Vec::new(),
            next_key: None,
            is_given_up: false,
            lacks: None,
            link_rate: None,
            sent_bytes: 0,
            link_free_at: Duration::ZERO,
            listens_for: None,
            forges: None,
            withholds: Vec::new(),
            lies_as_member: false,
            lies_as_relay: false,
            lies_as_gateway: false,
            held,
            index_jobs: 0,
            lives,
            started_at: Duration::ZERO,
            paused_at: None,
            gained: Duration::ZERO,
        }
    }
}

/// See [`World::pause_machine`].
pub struct Paused {
    memory: Memory,
    process: Option<Process>,
    started_at: Duration,
}

impl World {
    pub fn is_running(&self, node: usize) -> bool {
        self.hosts[node].process.is_some()
    }

    /// Starts the node, unless it runs. A disk that it calls damaged is replaced, and so is a release that is too
    /// old, as the error advises.
    pub fn start(&mut self, node: usize) {
        if self.is_running(node) {
            return;
        }
        if self.hosts[node].needs_new_disk {
            self.wipe(node);
        }
        self.churn.disturb();
        (self.hosts[node].started_at, self.hosts[node].paused_at) = (self.now, None);
        self.truth.see_clock(node, self.hosts[node].clock_ms, true);
        let (now, host) = (self.clock(node), &mut self.hosts[node]);
        let mut tuning = self.plan.tuning.clone();
        tuning.version -= u16::from(self.plan.old_nodes.contains(&node));
        let config = Config {
            key: host.key.clone(),
            founding: self.founding.clone(),
            tuning,
            provenance: host.provenance,
            flushed: Default::default(),
        };
        let entropy = self.dice.of(Source::Entropy(Party::Node(node))).bytes();
        match as_built(host.lacks, || Node::open(config, &host.disk, entropy, now)) {
            Ok(core) => {
                (host.lives, host.provenance) = (host.lives + 1, Provenance::Original);
                host.process = Some(Process::new(core, node, host.lives));
                say!(self, Story, "n{node} starts");
                self.poll(node);
                if self.is_healed {
                    self.vouch_if_needed();
                }
            }
            Err(error @ StoreError::Raised { .. }) => self.replace_release(node, error.to_string()),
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
        self.hosts[node].memory.power_loss(self.dice.of(Source::Disk(node)).seed());
    }

    /// Kills the node, and puts an old copy in place of its data.
    pub fn restore(&mut self, node: usize, backup: &Backup) {
        self.roll_back(node, backup);
        self.hosts[node].provenance = Provenance::Copy;
    }

    /// The same with a copy of a folder that has departed.
    pub fn restore_departed(&mut self, node: usize, backup: &Backup) {
        self.roll_back(node, backup);
        self.hosts[node].provenance = Provenance::Arrival;
    }

    /// The same from a block-level image and with a reboot, which leaves no trace.
    pub fn restore_image(&mut self, node: usize, backup: &Backup) {
        self.roll_back(node, backup);
        self.hosts[node].memory.power_loss(0);
    }

    /// The same with no reboot, so that the host's notes may show it.
    pub fn roll_back(&mut self, node: usize, backup: &Backup) {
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
        keelway_store::init(&host.disk, DiskId(self.dice.of(Source::Disk(node)).bytes()))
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

    /// Puts the node's machine aside with its process, as a hypervisor would, and gives the node another.
    pub fn pause_machine(&mut self, node: usize, memory: Memory) -> Paused {
        say!(self, Story, "n{node}'s machine is paused");
        let host = &mut self.hosts[node];
        let (process, started_at) = (host.process.take(), host.started_at);
        (host.witness, host.disk) = Witness::watch(&memory);
        host.is_damaged = true;
        let memory = std::mem::replace(&mut host.memory, memory);
        self.unplug(Party::Node(node), false);
        Paused { memory, process, started_at }
    }

    /// Kills the node, and lets its paused machine go on. That finds all its links broken.
    pub fn resume_machine(&mut self, node: usize, paused: Paused) {
        self.swap_machine(node, paused.memory);
        say!(self, Story, "n{node}'s paused machine goes on");
        (self.hosts[node].process, self.hosts[node].started_at) =
            (paused.process.map(Process::resumed), paused.started_at);
        for other in self.nodes().filter(|other| *other != node) {
            self.feed(node, Input::PeerDown(self.key_of(other)));
        }
        self.poll(node);
    }

    pub fn freeze(&mut self, node: usize) {
        say!(self, Story, "n{node} freezes");
        if let Some(process) = &mut self.hosts[node].process {
            process.frozen.get_or_insert_default();
        }
    }

    /// Puts all the clocks of the node's host forward by a little, as slewing does.
    pub fn slew(&mut self, node: usize, gain: Duration) {
        self.hosts[node].gained += gain;
        self.hosts[node].clock_ms += gain.as_millis() as i64;
    }

    /// Freezes the node with all its host's clocks, as the pause of a virtual machine does.
    pub fn pause(&mut self, node: usize) {
        self.freeze(node);
        self.hosts[node].paused_at.get_or_insert(self.now);
    }

    pub fn thaw(&mut self, node: usize) {
        let Some(inputs) = self.hosts[node].process.as_mut().and_then(|process| process.frozen.take()) else {
            return;
        };
        say!(self, Story, "n{node} thaws");
        if let Some(lost) = self.hosts[node].paused_at.take().map(|at| self.now - at) {
            say!(self, Story, "n{node}'s clocks have stood still for {lost:?}");
            self.hosts[node].started_at += lost;
            self.hosts[node].clock_ms -= lost.as_millis() as i64;
        }
        if self.dice.of(Source::Turns(node)).chance(0.5) {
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
        self.churn.disturb();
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

    pub fn app_counts(&self, node: usize) -> Vec<keelway_core::AppStatus> {
        self.hosts[node].process.as_ref().map_or(Vec::new(), |process| process.node.apps())
    }

    /// The children of `parent` that the node names to `keelway status`.
    pub fn children_elsewhere(
        &self,
        node: usize,
        parent: keelway_format::Prefix,
    ) -> Vec<keelway_core::Charted> {
        let process = self.hosts[node].process.as_ref();
        process.map_or(Vec::new(), |process| process.node.children_elsewhere(parent, parent).children)
    }

    pub fn status(&self, node: usize) -> Option<Status> {
        self.hosts[node].process.as_ref().map(|process| process.node.status(self.clock(node)))
    }

    pub fn clock(&self, node: usize) -> Now {
        Now {
            elapsed: self.now - self.hosts[node].started_at + self.hosts[node].gained,
            wall: Time(self.time().0.saturating_add_signed(self.hosts[node].clock_ms)),
        }
    }

    /// A job that was changing the disk may be left half done.
    fn end_process(&mut self, node: usize, is_silent: bool) {
        let host = &mut self.hosts[node];
        let Some(process) = host.process.take() else { return };
        let changes_disk = |job: &Job| is_ordered(job.lane()) && !host.held.contains(&job.lane());
        if let Some((_, job)) = process.jobs.into_values().find(|(_, job)| changes_disk(job))
            && self.dice.of(Source::Disk(node)).chance(0.7)
        {
            host.memory.crash_after(self.dice.of(Source::Disk(node)).within(0..=2) as u32);
            drop(job.run(&host.disk));
        }
        self.unplug(Party::Node(node), is_silent);
    }
}
