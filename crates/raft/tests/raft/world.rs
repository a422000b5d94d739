//! One committee with its hosts, disks and network.
//!
//! Unless a test says otherwise, disks, checks and links are instant. Time passes only in `run` and `elect`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use keelway_raft::{Base, Config, Effect, Index, Message, Raft, StartId, Term, Timing};

use crate::disk::Disk;
use crate::judge::{Judge, Verdict, demand};

pub type Name = u8;
pub const A: Name = b'A';
pub const B: Name = b'B';
pub const C: Name = b'C';
pub const D: Name = b'D';
pub const E: Name = b'E';

/// How often a host asks its failure detector about the leader.
const DETECT_EVERY: Duration = Duration::from_millis(20);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Debug)]
pub enum Body {
    Raft(Message<Name>),
    CatchUp(Term, Base<Name>),
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Name,
    pub to: Name,
    pub body: Body,
}

impl Packet {
    pub fn carries_entries(&self) -> bool {
        matches!(&self.body, Body::Raft(Message::Append { entries, .. }) if !entries.is_empty())
    }
}

/// The delay of each copy of a packet that arrives.
pub type Network = Box<dyn FnMut(&Packet) -> Vec<Duration>>;

#[derive(Default)]
pub struct Node {
    /// `None` while it is down.
    pub raft: Option<Raft<Name>>,
    pub disk: Disk,
    pub unflushed: VecDeque<Effect<Name>>,
    pub start: u8,
    pub slow_disk: bool,
    pub slow_checks: bool,
    pub cut_off: bool,
    process: u64,
}

pub struct World {
    pub now: Duration,
    pub nodes: BTreeMap<Name, Node>,
    pub judge: Judge,
    pub network: Network,
    /// For the replicas that start from now on.
    pub uses_notices: bool,
    /// Every packet sent, whether or not it arrived.
    pub sent: Vec<Packet>,
    in_flight: BTreeMap<(Duration, u64), Packet>,
    serial: u64,
    starts: u8,
}

impl World {
    pub fn founded(founders: &[Name], seed: u64) -> Self {
        let rejoins = founders.iter().zip(1..).map(|(name, start)| (*name, StartId([start; 16]))).collect();
        let config = Config { voters: founders.to_vec(), rejoins, ..Config::default() };
        let mut world = Self {
            now: Duration::ZERO,
            nodes: BTreeMap::new(),
            judge: Judge::default(),
            network: Box::new(|_| vec![Duration::ZERO]),
            uses_notices: true,
            sent: Vec::new(),
            in_flight: BTreeMap::new(),
            serial: seed << 32,
            starts: 0,
        };
        world.judge.config = (1, config.clone());
        let disk = Disk { base: Base { index: 1, term: 0, config }, ..Disk::default() };
        founders.iter().for_each(|name| world.restore(*name, &disk));
        world
    }

    /// An idle committee that A leads.
    pub fn led_by_a(founders: &[Name]) -> Self {
        let mut world = Self::founded(founders, 0);
        assert!(world.elect(A));
        world.run(ms(10));
        world
    }

    pub fn node(&mut self, name: Name) -> &mut Node {
        self.nodes.entry(name).or_default()
    }

    pub fn raft(&self, name: Name) -> &Raft<Name> {
        self.nodes[&name].raft.as_ref().expect("it is up")
    }

    pub fn up(&self) -> Vec<Name> {
        self.nodes.iter().filter(|(_, node)| node.raft.is_some()).map(|(name, _)| *name).collect()
    }

    fn reachable(&self, name: Name) -> bool {
        self.nodes.get(&name).is_some_and(|node| node.raft.is_some() && !node.cut_off)
    }

    /// The reachable leader of the latest term.
    pub fn leader(&self) -> Option<Name> {
        let leaders =
            self.up().into_iter().filter(|name| self.reachable(*name) && self.raft(*name).is_leader());
        leaders.max_by_key(|name| self.raft(*name).term())
    }

    pub fn crash(&mut self, name: Name) {
        let node = self.node(name);
        node.raft = None;
        node.unflushed.clear();
    }

    /// A new process with the same start ID.
    pub fn restart(&mut self, name: Name) {
        self.crash(name);
        self.serial += 1;
        let (now, process) = (self.now, self.serial);
        let node = self.node(name);
        let Disk { vote, base, entries } = node.disk.clone();
        let (start, entries) = (StartId([node.start; 16]), entries.into_values().collect());
        node.raft = Some(Raft::new(name, start, vote, base, entries, Timing::default(), process, now));
        node.process = process;
        let uses_notices = self.uses_notices;
        self.input(name, |raft, _| raft.use_notices(uses_notices));
    }

    /// A new start ID on the same disk.
    pub fn reboot(&mut self, name: Name) {
        self.starts += 1;
        self.node(name).start = self.starts;
        self.restart(name);
    }

    pub fn backup(&self, name: Name) -> Disk {
        self.nodes[&name].disk.clone()
    }

    /// A new start ID on a copy of `disk`.
    pub fn restore(&mut self, name: Name, disk: &Disk) {
        self.node(name).disk = disk.clone();
        self.reboot(name);
    }

    /// Cuts everybody else off.
    pub fn only(&mut self, names: &[Name]) {
        self.nodes.iter_mut().for_each(|(name, node)| node.cut_off = !names.contains(name));
    }

    pub fn lose(&mut self, mut lost: impl FnMut(&Packet) -> bool + 'static) {
        self.network = Box::new(move |packet| if lost(packet) { vec![] } else { vec![Duration::ZERO] });
    }

    /// Gives one input to a replica that is up, and does what it asks.
    pub fn input<T>(&mut self, name: Name, input: impl FnOnce(&mut Raft<Name>, Duration) -> T) -> Option<T> {
        let now = self.now;
        let node = self.nodes.get_mut(&name)?;
        let raft = node.raft.as_mut()?;
        let output = input(raft, now);
        let mut packets = Vec::new();
        loop {
            if !node.slow_checks {
                raft.checked(now, raft.last_index());
            }
            // There is only one committee here, so nothing outside it has anything to say.
            if let Some(starts) = raft.wants_clearance() {
                raft.clear(now, starts.to_vec());
            }
            for effect in raft.drain(now) {
                match effect {
                    Effect::Send { to, message } => packets.push((to, Body::Raft(message))),
                    Effect::CatchUp { member } => {
                        packets.push((member, Body::CatchUp(raft.term(), raft.base_at(raft.commit()))));
                    }
                    Effect::Cut { .. } => {}
                    save => node.unflushed.push_back(save),
                }
            }
            self.judge.watch(node.process, raft);
            if node.slow_disk || node.unflushed.is_empty() {
                break;
            }
            node.unflushed.drain(..).for_each(|save| raft.flushed(now, node.disk.apply(save)));
        }
        for (to, body) in packets {
            let packet = Packet { from: name, to, body };
            for delay in (self.network)(&packet) {
                self.serial += 1;
                if self.reachable(name) {
                    self.in_flight.insert((now + delay, self.serial), packet.clone());
                }
            }
            self.sent.push(packet);
        }
        Some(output)
    }

    /// Gives one input, and lets what follows at once happen.
    pub fn act<T>(&mut self, name: Name, input: impl FnOnce(&mut Raft<Name>, Duration) -> T) -> T {
        let output = self.input(name, input).expect("it is up");
        self.settle();
        output
    }

    /// Makes the oldest `count` saves durable.
    pub fn flush(&mut self, name: Name, count: usize) {
        let node = self.node(name);
        let count = count.min(node.unflushed.len());
        let ticket = node.unflushed.drain(..count).fold(0, |_, save| node.disk.apply(save));
        self.input(name, |raft, now| raft.flushed(now, ticket));
    }

    pub fn deliver(&mut self, Packet { from, to, body }: Packet) {
        self.input(to, |raft, now| match body {
            Body::Raft(message) => raft.step(now, from, message),
            Body::CatchUp(term, base) if raft.follow(now, from, term) => raft.restore(now, base),
            Body::CatchUp(..) => {}
        });
    }

    pub fn settle(&mut self) {
        for _ in 0..100_000 {
            let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= self.now) else {
                return;
            };
            let packet = next.remove();
            if self.reachable(packet.to) {
                self.deliver(packet);
            }
        }
        panic!("messages bounce for ever");
    }

    /// Lets time pass. Reachable members suspect leaders that are not.
    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let deadlines = self.nodes.values().filter_map(|node| node.raft.as_ref()?.deadline());
            let arrival = self.in_flight.keys().next().map(|(at, _)| *at);
            self.now =
                deadlines.chain(arrival).fold(end.min(self.now + DETECT_EVERY), Duration::min).max(self.now);
            for name in self.up() {
                if self.reachable(name)
                    && self.raft(name).leader().is_some_and(|leader| !self.reachable(leader))
                {
                    self.input(name, |raft, now| raft.suspect(now, keelway_raft::Vacancy::Silence));
                }
                if self.raft(name).deadline().is_some_and(|at| at <= self.now) {
                    self.input(name, Raft::tick);
                    assert!(
                        self.raft(name).deadline().is_none_or(|at| at > self.now),
                        "a deadline never passes"
                    );
                }
            }
            self.settle();
        }
    }

    /// Has the reachable members forget their leader, and only `name` campaign. Returns whether it won.
    pub fn elect(&mut self, name: Name) -> bool {
        for _ in 0..3 {
            for other in self.up() {
                if self.reachable(other) {
                    self.input(other, Raft::resign);
                    self.input(other, |raft, now| raft.suspect(now, keelway_raft::Vacancy::Silence));
                }
            }
            self.in_flight.clear();
            self.act(name, Raft::campaign);
            if self.raft(name).is_leader() {
                return true;
            }
            self.now += ms(1);
        }
        false
    }

    pub fn write(&mut self, name: Name, data: &str) -> Option<Index> {
        self.act(name, |raft, now| raft.propose(now, Bytes::from(data.to_owned())))
    }

    /// Gives the reachable members time to elect, and writes through their leader. Returns whether it commits.
    pub fn can_commit(&mut self, data: &str) -> bool {
        self.run(ms(10_000));
        if let Some(leader) = self.leader() {
            self.write(leader, data);
        }
        self.run(ms(10_000));
        self.judge.has(data)
    }

    /// Starts empty replicas, and has `leader` bring them up to date as learners.
    pub fn add_learners(&mut self, leader: Name, names: &[Name]) {
        names.iter().for_each(|name| self.restore(*name, &Disk::default()));
        self.act(leader, |raft, now| raft.set_learners(now, names.to_vec())).expect("no change is under way");
        self.run(ms(10));
    }

    pub fn change_voters(&mut self, leader: Name, voters: &[Name]) {
        self.act(leader, |raft, now| raft.enter_joint(now, voters.to_vec(), Default::default()))
            .expect("newcomers have caught up");
        self.act(leader, Raft::leave_joint).expect("the joint configuration has committed");
        self.run(ms(10));
    }

    pub fn verdict(&self) -> Verdict {
        self.judge.broken.clone().map_or(Ok(()), Err)
    }

    /// Ends every fault. Then a write must commit, and every member that is up must know it, be ungated and idle.
    pub fn heal(&mut self) -> Verdict {
        self.lose(|_| false);
        for name in self.nodes.keys().copied().collect::<Vec<_>>() {
            let node = self.node(name);
            (node.cut_off, node.slow_disk, node.slow_checks) = (false, false, false);
            self.input(name, |_, _| ());
        }
        for name in self.up() {
            for other in self.up() {
                self.input(name, |raft, now| raft.link_reset(now, other));
            }
        }
        let committed = self.can_commit("after healing");
        self.verdict()?;
        demand(committed, "no progress after healing")?;
        let leader = self.raft(self.leader().ok_or("no leader after healing")?);
        let (members, down): (Vec<_>, Vec<_>) =
            leader.config().members().partition(|name| self.reachable(*name));
        for raft in members.into_iter().map(|name| self.raft(name)) {
            demand(raft.commit() == leader.last_index(), "a member is left behind")?;
            demand(!raft.gated() && leader.counts(raft.me()), "a member stays gated")?;
            demand(
                raft.deadline().is_none() || raft.is_leader() && !down.is_empty(),
                "a member never idles",
            )?;
        }
        Ok(())
    }
}
