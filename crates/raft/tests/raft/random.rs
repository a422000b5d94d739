//! Seeded random faults against real replicas. Each seed picks its own mix of faults, then heals and demands progress.
//!
//! `KEELWAY_RAFT_SEEDS` sets how many seeds run, and `KEELWAY_RAFT_FIRST_SEED` the first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keelway_marks::{take_marks, without_rule};
use keelway_raft::{Effect, Raft, StartId};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::disk::Disk;
use crate::judge::Verdict;
use crate::world::{A, Name, World};

const DEFAULT_SEEDS: u64 = 500;
const STEPS: usize = 600;

type Fault = fn(&mut Run, Name);

/// Each fault, with its weight in the runs that include it.
const FAULTS: &[(u32, Fault)] = &[
    (3, |run, name| run.world.node(name).cut_off = true),
    (2, |run, name| run.world.crash(name)),
    (2, |run, name| run.world.restart(name)),
    (2, |run, name| run.world.reboot(name)),
    (3, |run, name| run.world.node(name).slow_disk = true),
    (3, |run, name| run.world.node(name).slow_checks = true),
    (3, |run, name| _ = run.world.input(name, |raft, now| raft.suspect(now, keelway_raft::Vacancy::Silence))),
    (1, |run, name| _ = run.world.input(name, Raft::resign)),
    (1, |run, name| _ = run.world.input(name, Raft::campaign)),
    (2, |run, name| _ = run.world.input(name, |raft, now| raft.transfer(now, None))),
    (4, Run::back_up),
    (4, Run::restore),
    (1, Run::move_disk),
    (2, Run::vouch),
    (3, Run::reject),
    (6, Run::compact),
    (20, Run::change_members),
];

/// What goes on in every run.
const WORK: &[(u32, Fault)] = &[(40, Run::write), (20, Run::mend), (20, Run::catch_up_on_chores)];

struct Run {
    world: World,
    rng: ChaCha8Rng,
    /// Old copies of disks. One that was moved to another host comes back with its start ID.
    copies: BTreeMap<Name, Vec<(Disk, Option<u8>)>>,
    /// Restored, and not yet rejoined. No promise holds once these are a majority.
    forgetful: BTreeSet<Name>,
    size: usize,
    next_name: Name,
}

impl Run {
    fn write(&mut self, _: Name) {
        let data = Bytes::from(self.rng.random::<u64>().to_string());
        for name in self.world.up() {
            self.world.input(name, |raft, now| raft.propose(now, data.clone()));
        }
    }

    fn mend(&mut self, name: Name) {
        let node = self.world.node(name);
        (node.cut_off, node.slow_disk, node.slow_checks) = (false, false, false);
        if node.raft.is_none() {
            self.world.restart(name);
        }
        self.world.input(name, |_, _| ());
    }

    fn catch_up_on_chores(&mut self, name: Name) {
        self.world.flush(name, self.rng.random_range(0..4));
        let behind = self.rng.random_range(0..4);
        self.world.input(name, |raft, now| raft.checked(now, raft.last_index().saturating_sub(behind)));
    }

    fn back_up(&mut self, name: Name) {
        self.copies.entry(name).or_default().push((self.world.backup(name), None));
    }

    fn move_disk(&mut self, name: Name) {
        let copy = (self.world.backup(name), Some(self.world.node(name).start));
        self.copies.entry(name).or_default().push(copy);
        self.world.reboot(name);
    }

    fn restore(&mut self, name: Name) {
        let copies = self.copies.entry(name).or_default();
        if copies.is_empty() || self.forgetful.iter().filter(|other| **other != name).count() >= self.size / 2
        {
            return;
        }
        self.forgetful.insert(name);
        let (disk, start) = copies.swap_remove(self.rng.random_range(0..copies.len()));
        if let Some(start) = start {
            (self.world.node(name).disk, self.world.node(name).start) = (disk, start);
            self.world.restart(name);
        } else {
            self.world.restore(name, &disk);
        }
    }

    /// An honest operator vouches only for a disk that has no other history.
    fn vouch(&mut self, name: Name) {
        let moved =
            self.copies.get(&name).is_some_and(|copies| copies.iter().any(|(_, start)| start.is_some()));
        if !self.forgetful.contains(&name) && !moved {
            self.world.input(name, Raft::vouch);
        }
    }

    /// A check that depends on a clock can fail a good entry, but only one that was never acknowledged.
    fn reject(&mut self, name: Name) {
        if let Some(&Effect::SaveEntry { index, .. }) = self.world.node(name).unflushed.back() {
            self.world.input(name, |raft, now| raft.reject(now, index));
        }
    }

    fn compact(&mut self, name: Name) {
        let keep_bytes = self.rng.random_range(0..1000);
        self.world.input(name, |raft, _| raft.compact(raft.commit(), keep_bytes));
        let node = self.world.node(name);
        if let Some(raft) = node.raft.as_ref().filter(|_| node.unflushed.is_empty()) {
            node.disk.apply(Effect::SaveBase { base: raft.base_at(raft.first_index() - 1), ticket: 0 });
        }
    }

    /// Takes the next step in replacing some voters, and now and then deletes `name` if it has been removed.
    fn change_members(&mut self, name: Name) {
        let committed = &self.world.judge.config.1;
        if !committed.is_member(name)
            && committed.members().any(|later| later > name)
            && self.rng.random_ratio(1, 8)
        {
            let named = |raft: &Raft<Name>| raft.config().learners.contains(&name);
            if !self.world.up().into_iter().any(|other| named(self.world.raft(other))) {
                self.world.nodes.remove(&name);
                self.forgetful.remove(&name);
            }
        }
        let Some(leader) = self.world.leader() else { return };
        let config = self.world.raft(leader).config().clone();
        if config.is_joint() {
            self.world.input(leader, Raft::leave_joint);
        } else if config.learners.is_empty() {
            let learners: Vec<Name> = (self.next_name..).take(self.rng.random_range(1..=self.size)).collect();
            if let Some(Ok(_)) =
                self.world.input(leader, |raft, now| raft.set_learners(now, learners.clone()))
            {
                self.next_name += learners.len() as Name;
                learners.iter().for_each(|name| self.world.restore(*name, &Disk::default()));
            }
        } else {
            let kept = config.voters.sample(&mut self.rng, self.size - config.learners.len());
            let voters = kept.chain(&config.learners).copied().collect();
            self.world.input(leader, |raft, now| raft.enter_joint(now, voters, Default::default()));
        }
    }

    fn note_rejoins(&mut self) {
        let (index, config) = &self.world.judge.config;
        self.forgetful.retain(|name| {
            let node = &self.world.nodes[name];
            let knows = node.raft.as_ref().is_some_and(|raft| raft.commit().min(raft.acked()) >= *index);
            !(knows && config.start_of(*name) == Some(StartId([node.start; 16])))
        });
    }
}

fn run(seed: u64) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let size = *[3, 3, 5].choose(&mut rng).unwrap();
    let founders: Vec<Name> = (A..).take(size).collect();
    let mut world = World::founded(&founders, seed);
    // In these runs, each member that restarts goes back to the way of the version before.
    world.uses_notices = !seed.is_multiple_of(4);
    let (loss, delay_us) = (*[0.0, 0.02, 0.2].choose(&mut rng).unwrap(), 100 << rng.random_range(0..9));
    let mut network_rng = ChaCha8Rng::seed_from_u64(!seed);
    world.network = Box::new(move |_| {
        let copies = 1 + u32::from(network_rng.random_bool(loss)) - u32::from(network_rng.random_bool(loss));
        let longest_us = if network_rng.random_bool(loss / 4.0) { 2_000_000 } else { delay_us };
        (0..copies).map(|_| Duration::from_micros(network_rng.random_range(1..longest_us))).collect()
    });
    let mix: Vec<_> = FAULTS.iter().filter(|_| rng.random_ratio(2, 3)).chain(WORK).collect();
    // One founder hears of the birth before it can replay it.
    if rng.random_ratio(1, 4) {
        world.node(A).disk = Disk::default();
        world.restart(A);
    }
    let next_name = A + size as Name;
    let copies = founders.iter().map(|name| (*name, vec![(world.backup(*name), None)])).collect();
    let mut run = Run { world, rng, copies, forgetful: BTreeSet::new(), size, next_name };
    for _ in 0..STEPS {
        let name = **run.world.nodes.keys().collect::<Vec<_>>().choose(&mut run.rng).unwrap();
        mix.choose_weighted(&mut run.rng, |(weight, _)| *weight).unwrap().1(&mut run, name);
        run.world.run(Duration::from_micros(1 << run.rng.random_range(4..18)));
        run.world.verdict()?;
        run.note_rejoins();
    }
    run.world.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|name| run.mend(name));
    run.world.heal()
}

#[test]
fn random_faults_break_no_promise() {
    let setting = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    let (first, count) =
        (setting("KEELWAY_RAFT_FIRST_SEED", 0), setting("KEELWAY_RAFT_SEEDS", DEFAULT_SEEDS));
    let broken: Vec<_> = (first..first + count).filter_map(|seed| Some((seed, run(seed).err()?))).collect();
    assert_eq!(broken, []);
    let reached = take_marks();
    for mark in [
        "raft.gate_lifted",
        "raft.member_restarted",
        "raft.tail_replaced",
        "raft.entry_rejected",
        "raft.restore_keeps_tail",
        "raft.restore_cuts_tail",
        "raft.member_fell_behind_window",
        "raft.removed_leader_hands_over",
        "raft.stranger_claims_to_lead",
        "raft.pre_vote_reconsidered",
        "raft.stepped_down",
        "raft.commit_overdue",
    ] {
        assert!(reached.contains(mark), "{mark} was never reached");
    }
}

#[test]
fn random_faults_notice_a_missing_rule() {
    for rule in ["raft.restart_gate", "raft.flush_before_ack", "raft.every_member_is_a_quorum"] {
        let found = without_rule(rule, || (0..DEFAULT_SEEDS).find_map(|seed| Some((seed, run(seed).err()?))));
        println!("without {rule}: {found:?}");
        assert!(found.is_some(), "{rule}");
    }
}
