//! What goes wrong during a storm.
//!
//! Any number of nodes may crash, lose power or be cut off at once. Only the victims, who are a
//! minority of every committee, ever lose what they had flushed or judge wrongly: the promises allow no more.
//! Afterwards [`crate::revival`] restores others, where they are no majority of any committee's present members.

use crate::dice::{Dice, ms};
use crate::net::Party;
use crate::script::App;
use crate::trace::say;
use crate::world::World;
use keelway_core::{Command, Lane};
use keelway_format::Prefix;
use keelway_roster::Standing;
use keelway_store::memory::Backup;
use std::time::Duration;

/// Long enough for a node to miss some writes.
const STRANDED_FOR: Duration = ms(50);
const YEAR_MS: i64 = 365 * 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    KillTwice,
    CutPower,
    Blackout,
    Freeze,
    Partition,
    Repartition,
    Strand,
    OneWay,
    OneLink,
    SlowLink,
    CutUser,
    Sever,
    HangJobs,
    SlowDisk,
    FailFlushes,
    FillDisk,
    FillDisks,
    HangMost,
    StepClock,
    StepClocks,
    Restore,
    Wipe,
    FlipBit,
    StalePolicy,
    LyingMember,
    LyingRelay,
    LyingGateway,
    Standing,
    Retire,
    NewKey,
    Drain,
    Transfer,
    Vouch,
    Move,
    Carve,
    RoguePeer,
    RogueUser,
}

const MIX: [(Fault, u32); 38] = [
    (Fault::Kill, 6),
    (Fault::KillTwice, 2),
    (Fault::CutPower, 6),
    (Fault::Blackout, 2),
    (Fault::Freeze, 3),
    (Fault::Partition, 6),
    (Fault::Repartition, 4),
    (Fault::Strand, 4),
    (Fault::OneWay, 3),
    (Fault::OneLink, 3),
    (Fault::SlowLink, 2),
    (Fault::CutUser, 1),
    (Fault::Sever, 5),
    (Fault::HangJobs, 5),
    (Fault::SlowDisk, 1),
    (Fault::FailFlushes, 2),
    (Fault::FillDisk, 1),
    (Fault::FillDisks, 2),
    (Fault::HangMost, 1),
    (Fault::StepClock, 2),
    (Fault::StepClocks, 1),
    (Fault::Restore, 6),
    (Fault::Wipe, 1),
    (Fault::FlipBit, 1),
    (Fault::StalePolicy, 1),
    (Fault::LyingMember, 1),
    (Fault::LyingRelay, 1),
    (Fault::LyingGateway, 1),
    (Fault::Standing, 1),
    (Fault::Retire, 1),
    (Fault::NewKey, 2),
    (Fault::Drain, 1),
    (Fault::Transfer, 3),
    (Fault::Vouch, 1),
    (Fault::Move, 8),
    (Fault::Carve, 6),
    (Fault::RoguePeer, 2),
    (Fault::RogueUser, 2),
];

/// What ends a fault.
#[derive(Clone, Copy, Debug)]
pub enum Cure {
    Start(usize),
    Restart(usize),
    Thaw(usize),
    TakeNewKey(usize),
    Mend,
    Repair(usize),
    RepairAll,
    SetClocks,
}

impl Cure {
    pub fn apply(self, world: &mut World) {
        world.churn.disturb();
        match self {
            Self::Start(node) => world.start(node),
            Self::Restart(node) => {
                world.kill(node);
                world.start(node);
            }
            Self::Thaw(node) => world.thaw(node),
            Self::TakeNewKey(node) => _ = world.take_new_key(node),
            Self::Mend => world.mend(),
            Self::Repair(node) => {
                let host = &mut world.hosts[node];
                host.memory.fail_flushes(false);
                host.memory.set_capacity(u64::MAX);
                host.flush = world.plan.flush;
                world.release(node);
            }
            Self::RepairAll => world.nodes().for_each(|node| Self::Repair(node).apply(world)),
            Self::SetClocks => {
                world.tell("the clocks are set right");
                world.hosts.iter_mut().for_each(|host| host.clock_ms = host.clock_ms.clamp(-20, 20));
            }
        }
    }
}

pub struct Faults {
    dice: Dice,
    mix: Vec<(Fault, u32)>,
    /// Each with the copies that have been made of its disk.
    victims: Vec<(usize, Vec<Backup>)>,
    apps: Vec<App>,
    /// The node that was cut off for [`Faults::betray`], and when.
    stranded: Option<(usize, Duration)>,
    /// The longest that a fault lasts.
    span: Duration,
}

impl Faults {
    pub fn new(world: &mut World, apps: Vec<App>, mut dice: Dice) -> Self {
        let (mut mix, left_out) = (MIX.to_vec(), dice.pick(&[0.2, 0.5, 0.8]));
        let kept = dice.below(mix.len());
        for (_, (_, weight)) in mix.iter_mut().enumerate().filter(|(at, _)| *at != kept) {
            *weight *= u32::from(!dice.chance(left_out));
        }
        let victims = dice.shuffled(world.nodes()).into_iter().take((world.plan.members() - 1) / 2);
        let victims = victims.map(|node| (node, vec![world.hosts[node].memory.backup()])).collect();
        world.hosts.iter_mut().for_each(|host| host.clock_ms = dice.within(0..=40) as i64 - 20);
        Self {
            span: dice.pick(&[ms(100), ms(1_000), ms(1_000), ms(6_000)]),
            dice,
            mix,
            victims,
            apps,
            stranded: None,
        }
    }

    pub fn back_up(&mut self, world: &World) {
        self.victims.iter_mut().for_each(|(node, copies)| copies.push(world.hosts[*node].memory.backup()));
    }

    /// Injects one fault, and returns its cures, each with the time until it is due.
    pub fn inject(&mut self, world: &mut World, target: Option<usize>) -> Vec<(Duration, Cure)> {
        world.churn.disturb();
        if let Some((node, _)) = self.stranded.take_if(|(_, since)| *since + STRANDED_FOR <= world.now) {
            return self.betray(world, node);
        }
        let fault = self.dice.weighted(&self.mix);
        let seats = world.nodes().filter_map(|node| Some((node, world.status(node)?.replicas)));
        let led = |(node, replicas): (usize, Vec<keelway_core::ReplicaStatus>)| {
            let led = replicas.into_iter().filter(|replica| replica.leads);
            led.map(move |replica| {
                (node, replica.committee.parse::<Prefix>().expect("a status names a prefix"))
            })
        };
        let leaders: Vec<_> = seats.flat_map(led).collect();
        let led = (!leaders.is_empty()).then(|| self.dice.pick(&leaders));
        let anyone = self.dice.below(world.hosts.len());
        let node = led.filter(|_| self.dice.chance(0.5)).map_or(anyone, |(leader, _)| leader);
        let node = target.unwrap_or(node);
        let cures = match fault {
            Fault::Strand => {
                self.back_up(world);
                self.stranded = Some((anyone, world.now));
                world.isolate(&[anyone]);
                vec![]
            }
            Fault::Restore
            | Fault::Wipe
            | Fault::FlipBit
            | Fault::StalePolicy
            | Fault::Retire
            | Fault::NewKey
                if !self.victims.is_empty() =>
            {
                self.damage(world, fault)
            }
            Fault::Transfer | Fault::Move | Fault::Carve if led.is_some() => {
                led.into_iter().for_each(|(leader, committee)| self.reshape(world, fault, leader, committee));
                vec![]
            }
            Fault::Partition
            | Fault::Repartition
            | Fault::OneWay
            | Fault::OneLink
            | Fault::SlowLink
            | Fault::CutUser => {
                self.cut(world, fault, node);
                vec![Cure::Mend]
            }
            _ => self.strike(world, fault, node),
        };
        cures.into_iter().map(|cure| (self.dice.scale(ms(3), self.span), cure)).collect()
    }

    /// Fails the victims until the next healing, each in its own way. The others are still a majority.
    pub fn give_up_victims(&mut self, world: &mut World) {
        world.tell("a minority fails for good");
        for (node, _) in &self.victims {
            let (node, others) = (*node, world.nodes().filter(|other| other != node).map(Party::Node));
            world.hosts[node].is_given_up = true;
            match self.dice.below(7) {
                0 => world.kill(node),
                1 => world.cut_power(node),
                2 => world.freeze(node),
                3 => world.isolate(&[node]),
                4 => others.for_each(|other| world.cut_one_way(other, Party::Node(node))),
                5 => others.for_each(|other| world.cut_one_way(Party::Node(node), other)),
                _ => world.hold(node, self.dice.pick(&[Lane::Journal, Lane::Index, Lane::Read, Lane::Cpu])),
            }
        }
        world.vouch_if_needed();
    }

    /// The victims forget what `stranded` has missed, and are left alone with it.
    fn betray(&mut self, world: &mut World, stranded: usize) -> Vec<(Duration, Cure)> {
        let side: Vec<usize> = self.victims.iter().map(|(node, _)| *node).chain([stranded]).collect();
        world.lose_waiting();
        world.mend();
        world.isolate(&side);
        for (node, copies) in &self.victims {
            let restore = self.dice.pick(&[World::restore, World::restore_image, World::roll_back]);
            restore(world, *node, &copies[copies.len() - 1 - self.dice.below(copies.len().min(2))]);
            world.start(*node);
        }
        vec![(self.dice.scale(ms(200), ms(6_000)), Cure::Mend)]
    }

    fn strike(&mut self, world: &mut World, fault: Fault, node: usize) -> Vec<Cure> {
        say!(world, Story, "{fault:?} at n{node}");
        let host = &mut world.hosts[node];
        match fault {
            Fault::KillTwice => {
                host.may_stop = true;
                if self.dice.chance(0.5) {
                    world.kill(node)
                } else {
                    world.cut_power(node)
                }
                // The second time comes during the recovery, or soon after it.
                world.hosts[node].memory.crash_after(self.dice.within(0..=10) as u32);
            }
            Fault::CutPower => world.cut_power(node),
            Fault::Blackout => {
                world.nodes().for_each(|node| world.cut_power(node));
                return world.nodes().map(Cure::Start).collect();
            }
            Fault::Freeze if self.dice.chance(0.4) => {
                world.pause(node);
                return vec![Cure::Thaw(node), Cure::SetClocks];
            }
            Fault::Freeze => {
                world.freeze(node);
                return vec![Cure::Thaw(node)];
            }
            Fault::Sever => {
                for socket in world.sockets_of(Party::Node(node)) {
                    if self.dice.chance(0.4) {
                        world.sever(socket, self.dice.scale(ms(1), ms(100)));
                    }
                }
                return vec![];
            }
            Fault::HangJobs | Fault::SlowDisk | Fault::FailFlushes | Fault::FillDisk => {
                host.may_stop |= matches!(fault, Fault::FailFlushes | Fault::FillDisk);
                match fault {
                    Fault::SlowDisk => host.flush = self.dice.scale(ms(20), ms(500)),
                    Fault::FailFlushes => host.memory.fail_flushes(true),
                    Fault::FillDisk => host
                        .memory
                        .set_capacity(host.memory.used_bytes() + self.dice.pick(&[1_000, 6_000, 24_000])),
                    _ => world.hold(
                        node,
                        self.dice.pick(&[Lane::Journal, Lane::Journal, Lane::Index, Lane::Read, Lane::Cpu]),
                    ),
                }
                return vec![Cure::Repair(node)];
            }
            Fault::FillDisks => {
                let free = world.plan.tuning.reserve_bytes * self.dice.pick(&[3, 7, 9]) / 8;
                for host in world.hosts.iter_mut().filter(|_| free > 0 && self.dice.chance(0.9)) {
                    host.may_stop = true;
                    host.memory.set_capacity(host.memory.used_bytes() + free);
                }
                return vec![Cure::RepairAll];
            }
            Fault::HangMost => {
                let lane = self.dice.pick(&[Lane::Index, Lane::Read, Lane::Cpu]);
                world.nodes().filter(|_| self.dice.chance(0.7)).for_each(|node| world.hold(node, lane));
                return vec![Cure::RepairAll];
            }
            Fault::StepClock | Fault::StepClocks => {
                let step_ms = self.dice.pick(&[300, 5_000, 600_000, YEAR_MS]) * self.dice.pick(&[1, 1, -1]);
                let is_hit =
                    |other: &usize| *other == node || (fault == Fault::StepClocks && self.dice.chance(0.8));
                for node in Vec::from_iter(world.nodes().filter(is_hit)) {
                    say!(world, Story, "n{node}'s clock is off by {step_ms} ms");
                    world.hosts[node].clock_ms = step_ms;
                    // Only a node that starts with a wrong clock believes it.
                    if world.is_running(node) && self.dice.chance(0.4) {
                        Cure::Restart(node).apply(world);
                    }
                }
                return vec![Cure::SetClocks];
            }
            Fault::Drain => {
                world.command(node, Command::Drain);
                return vec![Cure::Restart(node)];
            }
            Fault::LyingMember | Fault::LyingGateway => {
                host.lies_as_member |= fault == Fault::LyingMember;
                host.lies_as_gateway |= fault == Fault::LyingGateway;
                return vec![];
            }
            Fault::LyingRelay => {
                world.hosts.iter_mut().for_each(|host| host.lies_as_relay = self.dice.chance(0.7));
                return vec![];
            }
            Fault::Standing => {
                let standing = self.dice.pick(&[Standing::Serving, Standing::Spare, Standing::Drained]);
                world.post_standing(0, node, standing);
                return vec![];
            }
            Fault::Vouch if !host.is_damaged => {
                world.command(node, Command::Vouch);
                return vec![];
            }
            Fault::RoguePeer | Fault::RogueUser => {
                let send = if fault == Fault::RoguePeer { World::rogue_peer } else { World::rogue_user };
                (0..8).for_each(|_| send(world, self.dice.pick(&[node, node, 0])));
                return vec![];
            }
            _ => world.kill(node),
        }
        vec![Cure::Start(node)]
    }

    fn cut(&mut self, world: &mut World, fault: Fault, node: usize) {
        let others = self.dice.shuffled(world.nodes().filter(|other| *other != node));
        let (party, other) = (Party::Node(node), Party::Node(others.first().copied().unwrap_or(node)));
        let (from, to) = self.dice.pick(&[(party, other), (other, party)]);
        say!(world, Story, "{fault:?} at n{node}, perhaps from {from:?} to {to:?}");
        match fault {
            Fault::Partition | Fault::Repartition => {
                if fault == Fault::Repartition {
                    world.lose_waiting();
                    world.mend();
                }
                world.isolate(&[&[node], &others[..self.dice.below(others.len() / 2 + 1)]].concat())
            }
            Fault::OneWay => {
                for other in others.into_iter().map(Party::Node) {
                    if from == party {
                        world.cut_one_way(party, other)
                    } else {
                        world.cut_one_way(other, party)
                    }
                }
            }
            Fault::OneLink => world.cut(&[node], &others[..others.len().min(1)]),
            Fault::SlowLink => drop(world.net.slow.insert((from, to), self.dice.scale(ms(20), ms(500)))),
            _ => {
                let user = Party::User(self.dice.below(world.users.len()));
                let (from, to) = self.dice.pick(&[(party, user), (user, party)]);
                world.cut_one_way(from, to);
            }
        }
    }

    fn damage(&mut self, world: &mut World, fault: Fault) -> Vec<Cure> {
        let at = self.dice.below(self.victims.len());
        let (node, copies) = (self.victims[at].0, &self.victims[at].1);
        match fault {
            Fault::Restore => {
                if self.dice.chance(0.3) {
                    world.cut_power(node);
                }
                let restore = self.dice.pick(&[World::restore, World::restore_image, World::roll_back]);
                restore(world, node, &copies[self.dice.below(copies.len())]);
            }
            Fault::Wipe => world.wipe(node),
            Fault::Retire => world.post_standing(0, node, Standing::Retired),
            Fault::NewKey => {
                if !world.take_new_key(node) {
                    world.post_new_key(0, node);
                }
                return vec![Cure::TakeNewKey(node); 3];
            }
            Fault::StalePolicy => {
                say!(world, Story, "n{node} judges by a stale policy until the healing");
                // A faulty build may come to drop what it has acknowledged, so nobody vouches for it.
                world.kill(node);
                let host = &mut world.hosts[node];
                (host.lacks, host.is_damaged) = (Some("core.policy_at_tip"), true);
                if self.dice.chance(0.7) {
                    world.start(node);
                }
            }
            _ => {
                let host = &mut world.hosts[node];
                let folder =
                    if self.dice.chance(0.5) { host.memory.index_files() } else { host.memory.clone() };
                let at = folder.flip_bit(self.dice.seed());
                (host.may_stop, host.is_damaged) = (true, true);
                say!(world, Story, "n{node} has a bit flipped at {at:?}");
            }
        }
        vec![Cure::Start(node)]
    }

    fn reshape(&mut self, world: &mut World, fault: Fault, leader: usize, committee: Prefix) {
        let keys = self.dice.shuffled(world.nodes().map(|node| world.key_of(node)));
        let command = match fault {
            Fault::Transfer => Command::Transfer { committee, to: self.dice.chance(0.7).then_some(keys[0]) },
            Fault::Move => {
                let size = world.plan.members() + self.dice.pick(&[0, 0, 0, 1, 2]);
                let nodes: Vec<_> = keys.into_iter().take(size.min(7)).collect();
                if let Some(replica) = world.replica(leader, committee).filter(|_| self.dice.chance(0.5)) {
                    let asked = keelway_format::Move::new(
                        world.network,
                        committee,
                        replica.generation,
                        nodes.clone(),
                    );
                    world.command(
                        leader,
                        Command::Consent { committee, consents: vec![asked.sign(&world.roster.owner)] },
                    );
                }
                Command::Move { committee, nodes }
            }
            _ => {
                let ids: Vec<_> =
                    self.apps.iter().map(|app| app.ns).filter(|ns| committee.covers(*ns)).collect();
                let id = if ids.is_empty() { *committee.ids().end() } else { self.dice.pick(&ids) };
                Command::Carve {
                    prefix: Prefix::of(id, committee.bit_len() + self.dice.pick(&[1, 1, 3, 256])),
                }
            }
        };
        world.command(leader, command);
    }
}
