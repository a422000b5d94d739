//! Old data that comes back on enough former members to look like their whole committee.

use crate::stage::*;
use keelway_core::{Command, Lane, ReplicaStatus};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Plan, World, ms};
use keelway_store::memory::{Backup, Memory};

type Restore = fn(&mut World, usize, &Backup);

/// Backs up A, B and C, moves the committee to D, E and F, and saves a bid there.
fn move_away(stage: &mut Stage) -> Result<[Backup; 3], Failure> {
    let backups = [A, B, C].map(|node| stage.hosts[node].memory.backup());
    stage.move_to(root(), &[D, E, F])?;
    stage.bid(D, "on the new members")?;
    stage.run_for(ms(2_000))?;
    Ok(backups)
}

fn bring_back(stage: &mut Stage, nodes: &[usize], backups: &[Backup], restore: Restore) {
    nodes.iter().for_each(|node| restore(stage, *node, &backups[*node]));
    stage.lose_waiting();
    nodes.iter().for_each(|node| stage.start(*node));
}

#[test]
fn restored_former_members_do_not_revive_their_committee() {
    needs_without_clearances("raft.copies_make_no_quorum", LOST, || {
        let mut stage = Stage::new()?;
        let backups = move_away(&mut stage)?;
        stage.isolate(&[A, B, C]);
        bring_back(&mut stage, &[A, B, C], &backups, World::restore);
        stage.tell("neither a restart nor a reboot makes a copy the original");
        stage.restart(A);
        [B, C].into_iter().for_each(|node| stage.cut_power(node));
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.try_bid(A, "on the old members")?;
        stage.end()
    });
}

#[test]
fn nor_do_two_of_them_with_one_that_missed_the_move() {
    needs_without_clearances("raft.copies_make_no_quorum", LOST, || {
        let mut stage = Stage::new()?;
        stage.kill(C);
        let backups = move_away(&mut stage)?;
        stage.isolate(&[A, B, C]);
        bring_back(&mut stage, &[A, B], &backups, World::restore);
        stage.start(C);
        stage.try_bid(A, "on the old members")?;
        stage.end()
    });
}

#[test]
fn a_note_that_still_matches_a_copy_lifts_no_gate() {
    needs("core.copies_drop_their_note", LOST, || {
        let mut stage = Stage::new()?;
        stage.tell("A and B move to new hosts");
        let moves = [A, B].map(|node| {
            stage.kill(node);
            let archive = stage.hosts[node].memory.backup();
            let old_host = stage.swap_machine(node, Memory::new());
            stage.restore_departed(node, &archive);
            (node, archive, old_host)
        });
        [A, B].into_iter().for_each(|node| stage.start(node));
        stage.bid(A, "on the new hosts")?;
        stage.tell("the archives are unpacked on the old hosts, while C is away");
        stage.isolate(&[C]);
        let new_hosts = moves.map(|(node, archive, old_host)| {
            let new_host = stage.swap_machine(node, old_host);
            stage.restore(node, &archive);
            (node, new_host)
        });
        stage.lose_waiting();
        [A, B].into_iter().for_each(|node| stage.start(node));
        stage.try_bid(A, "on the old hosts")?;
        stage.isolate_instead(&[]);
        for (node, new_host) in new_hosts {
            stage.swap_machine(node, new_host);
            stage.start(node);
        }
        stage.end()
    });
}

/// A committee of one grows to three, and its founder is put back to when it was alone.
fn founder_comes_back(restore: Restore, is_cut_off: bool) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan::calm(3, &[&[A]]))?;
    let backup = [stage.hosts[A].memory.backup()];
    stage.move_to(root(), &[A, B, C])?;
    stage.bid(B, "on all three")?;
    stage.isolate(if is_cut_off { &[A] } else { &[] });
    bring_back(&mut stage, &[A], &backup, restore);
    Ok(stage)
}

#[test]
fn a_restored_founder_does_not_lead_alone() {
    needs_without_clearances("raft.copies_make_no_quorum", LOST, || {
        let mut stage = founder_comes_back(World::restore, true)?;
        stage.try_bid(A, "on the founder")?;
        stage.end()
    });
}

/// The images leave no trace. Only the nodes that are not `apart` can say that the committee has moved.
fn images_come_back(plan: Plan, apart: &[usize]) -> Verdict {
    let mut stage = Stage::with(plan)?;
    if !stage.plan.latecomers.is_empty() {
        stage.create(A, &stage.roster.clone())?;
    }
    stage.run_for(ms(500))?;
    let backups = [A, B, C].map(|node| stage.hosts[node].memory.backup());
    stage
        .plan
        .latecomers
        .clone()
        .into_iter()
        .filter(|node| *node != ROGUE)
        .try_for_each(|node| stage.join(node, A))?;
    move_away(&mut stage)?;
    stage.bid(G, "through a node with no seat")?;
    stage.cut(&[A, B, C], apart);
    stage.tell("the other nodes are slow to reach the restored ones");
    [D, E, F, G].into_iter().for_each(|node| stage.freeze(node));
    bring_back(&mut stage, &[A, B, C], &backups, World::restore_image);
    stage.run_for(ms(1_000))?;
    [D, E, F, G].into_iter().for_each(|node| stage.thaw(node));
    stage.run_for(ms(4_000))?;
    stage.bid(D, "on the new members again")?;
    let is_led =
        [A, B, C].iter().any(|node| stage.status(*node).is_some_and(|one| one.counters.terms_led > 0));
    expect(!is_led, REVIVED)?;
    stage.try_bid(A, "through a former member")?;
    stage.end()
}

/// The node that the simulator lists after a plan's seven.
const ROGUE: usize = 7;
const REVIVED: &str = "no former member leads";

#[test]
fn present_members_tell_former_ones_that_have_never_heard_of_them() {
    let plan = || Plan { latecomers: vec![D, E, F, G, ROGUE], ..plan() };
    needs_beside("core.peers_are_asked_in_turn", "core.former_members_are_told", REVIVED, || {
        images_come_back(plan(), &[G])
    });
}

#[test]
fn a_whole_network_that_is_restored_waits_and_one_that_has_moved_goes_on() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.bid(A, "before the backup")?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        let backups = [A, B, C].map(|node| stage.hosts[node].memory.backup());
        bring_back(&mut stage, &[A, B, C], &backups, World::restore);
        expect(matches!(stage.try_bid(A, "too soon")?, Outcome::Unknown(_)), "it waits")?;
        expect(stage.replica(A, root()).is_some_and(|a| a.copied), "its status says why")?;
        bring_back(&mut stage, &[A, B, C], &backups, World::restore_departed);
        stage.bid(A, "after the arrival")?;
        stage.run_for(ms(500))?;
        stage.tell("they have rejoined, so a power cut needs nobody's word");
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.bid(A, "after the cut")?;
        stage.end()
    });
}

#[test]
fn a_copy_becomes_a_voter_only_once_its_rejoin_is_on_disk() {
    const STAYS: &str = "it is no copy again";
    needs("raft.copies_rejoin_on_disk", STAYS, || {
        let mut stage = Stage::new()?;
        let backup = stage.hosts[D].memory.backup();
        stage.restore(D, &backup);
        stage.start(D);
        stage.hosts[B].flush = ms(250);
        stage.tell("C is down, so the new members need D, whose power fails as the move begins");
        stage.kill(C);
        let nodes = [A, C, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        let is_joint = |world: &World| world.replica(A, root()).is_some_and(|a| !a.outgoing.is_empty());
        let has_caught_up = |d: ReplicaStatus| d.applied > 0 && !d.catching_up;
        stage.demand("D catches up", |world| world.replica(D, root()).is_some_and(has_caught_up))?;
        stage.run_for(ms(30))?;
        stage.hold(D, Lane::Journal);
        if !stage.run_until(ms(2_000), is_joint)? {
            stage.release(D);
            stage.demand("the move begins", is_joint)?;
        }
        stage.cut_power(D);
        stage.release(D);
        stage.demand("A resigns", |world| world.leader(root()).is_none())?;
        stage.start(D);
        stage.run_for(ms(1_000))?;
        expect(stage.replica(D, root()).is_some_and(|d| !d.copied), STAYS)?;
        stage.command(D, Command::Vouch);
        stage.bid(A, "with D").map(drop)
    });
}

/// B is rightly vouched for. A snapshot of its disk then runs elsewhere, and saves a bid with A, before B thaws.
fn vouched_process_thaws(rejoins_first: bool) -> Verdict {
    let mut stage = Stage::new()?;
    stage.cut_power(B);
    stage.isolate(if rejoins_first { &[] } else { &[B] });
    stage.start(B);
    stage.command(B, Command::Vouch);
    stage.run_for(ms(1_000))?;
    let snapshot = Memory::new();
    snapshot.restore(&stage.hosts[B].memory.backup());
    let paused = stage.pause_machine(B, snapshot);
    stage.isolate_instead(&[]);
    stage.start(B);
    stage.make_leader(root(), A)?;
    stage.run_for(ms(1_000))?;
    stage.isolate(&[C]);
    stage.bid(A, "on A and the snapshot")?;
    stage.isolate_instead(&[A]);
    stage.resume_machine(B, paused);
    stage.try_bid(C, "on B and C")?;
    stage.end()
}

fn is_vouched_for_in_vain(restore: Restore) -> Verdict {
    let mut stage = Stage::new()?;
    let backup = stage.hosts[B].memory.backup();
    stage.isolate(&[C]);
    stage.bid(A, "on A and B")?;
    restore(&mut stage, B, &backup);
    stage.isolate_instead(&[A]);
    stage.start(B);
    stage.cut_power(B);
    stage.start(B);
    stage.command(B, Command::Vouch);
    stage.try_bid(C, "on B and C")?;
    stage.end()
}

#[test]
fn a_known_copy_takes_no_vouch() {
    needs("raft.copies_take_no_vouch", LOST, || is_vouched_for_in_vain(World::restore));
}

#[test]
fn nor_does_an_archive_that_may_have_arrived_before() {
    needs("raft.arrivals_take_no_vouch", LOST, || is_vouched_for_in_vain(World::restore_departed));
}

#[test]
fn a_refused_vouch_is_not_kept_for_later() {
    for restore in [World::restore, World::restore_departed] {
        holds(|| {
            let mut stage = Stage::new()?;
            let is_gated = |stage: &Stage| stage.replica(B, root()).is_some_and(|b| b.gated);
            [C, B].into_iter().for_each(|node| stage.kill(node));
            let moved = stage.hosts[B].memory.backup();
            restore(&mut stage, B, &moved);
            stage.start(B);
            expect(!stage.command(B, Command::Vouch), "the vouch is refused")?;
            let outcome = stage.try_bid(A, "on A and the copy")?;
            expect(is_gated(&stage) && !matches!(outcome, Outcome::Saved(_)), "and is not kept for later")?;
            stage.start(C);
            stage.demand("B rejoins", |world| world.replica(B, root()).is_some_and(|b| !b.gated))?;
            stage.run_for(ms(1_000))?;
            stage.kill(C);
            stage.cut_power(B);
            stage.start(B);
            stage.run_for(ms(5_000))?;
            expect(is_gated(&stage), "nor for a start that could take it")?;
            stage.end()
        });
    }
}

#[test]
fn either_takes_a_vouch_once_it_has_rejoined() {
    for restore in [World::restore, World::restore_departed] {
        holds(|| {
            let mut stage = Stage::new()?;
            stage.kill(B);
            let moved = stage.hosts[B].memory.backup();
            restore(&mut stage, B, &moved);
            stage.start(B);
            expect(!stage.command(B, Command::Vouch), "the vouch is refused")?;
            stage.bid(A, "while B rejoins")?;
            stage.run_for(ms(1_000))?;
            stage.kill(C);
            stage.cut_power(B);
            stage.start(B);
            expect(stage.command(B, Command::Vouch), "one that has rejoined takes it")?;
            stage.bid(A, "after its reboot")?;
            stage.end()
        });
    }
}

#[test]
fn a_vouch_ends_with_the_rejoin() {
    needs("raft.vouches_end", LOST, || vouched_process_thaws(true));
}

#[test]
fn a_vouch_yields_to_a_later_start() {
    needs("raft.vouches_end", LOST, || vouched_process_thaws(false));
}

#[test]
fn images_that_reach_nobody_do_not_revive_their_committee() {
    holds(|| {
        let mut stage = Stage::new()?;
        let backups = move_away(&mut stage)?;
        stage.isolate(&[A, B, C]);
        bring_back(&mut stage, &[A, B, C], &backups, World::restore_image);
        stage.try_bid(A, "on the old members")?;
        stage.end()
    });
}

#[test]
fn a_slow_recovery_does_not_use_up_the_time_for_asking() {
    let (stage, disk) =
        (Stage::with(Plan { latecomers: vec![B], ..Plan::calm(1, &[&[A]]) }).unwrap(), Memory::new());
    disk.restore(&stage.hosts[A].memory.backup());
    let (key, founding) = (stage.hosts[A].key.clone(), stage.founding.clone());
    let config = keelway_core::Config {
        key,
        founding,
        tuning: Default::default(),
        provenance: keelway_core::Provenance::Original,
        flushed: Default::default(),
    };
    let at = |elapsed_ms| keelway_core::Now { elapsed: ms(elapsed_ms), wall: stage.time() };
    let disk = disk.disk();
    let mut node = keelway_core::Node::open(config, &disk, [7; 32], at(0)).unwrap();
    let mut leads_by = |times_ms: std::ops::Range<u64>| {
        times_ms.step_by(10).any(|time_ms| {
            let mut outputs = Vec::new();
            node.poll(at(time_ms), &mut outputs);
            for output in outputs {
                if let keelway_core::Output::Job(job) = output {
                    node.handle(at(time_ms), keelway_core::Input::Done(job.run(&disk)));
                }
            }
            node.status(at(time_ms)).replicas[0].leads
        })
    };
    assert!(!leads_by(60_000..62_900), "it leads before others could tell it of a move");
    assert!(leads_by(62_900..70_000));
}

/// A, B and C come back from images that are older than the birth of a child. The `silent` nodes are down by then.
fn parent_misses_a_birth(silent: &[usize]) -> Verdict {
    let mut stage = Stage::new()?;
    stage.run_for(ms(6_000))?;
    let (backups, child) = ([A, B, C].map(|node| stage.hosts[node].memory.backup()), stage.child());
    stage.carve(root(), child)?;
    stage.move_to(child, &[D, E, F])?;
    stage.make_leader(child, E)?;
    let last = stage.bid(D, "in the child")?;
    stage.run_for(ms(2_000))?;
    [A, B, C].iter().chain(silent).for_each(|node| stage.kill(*node));
    stage.run_for(ms(30_000))?;
    bring_back(&mut stage, &[A, B, C], &backups, World::restore_image);
    stage.run_for(ms(10_000))?;
    let outcome = stage.try_bid(A, "through the parent");
    let is_ordered = |outcome| matches!(outcome, Outcome::Saved(seq) if seq <= last || !silent.is_empty());
    expect(outcome.is_ok_and(|outcome| !is_ordered(outcome)), PARENT_WAITS)
}

const PARENT_WAITS: &str = "the parent orders nothing for its child";

#[test]
fn a_parent_orders_nothing_for_a_child_that_was_born_after_its_images() {
    needs_without_clearances("core.missed_births_are_fetched", PARENT_WAITS, || parent_misses_a_birth(&[]));
}

#[test]
fn nor_if_the_child_has_one_member_left_and_no_leader() {
    needs_without_clearances("core.leaderless_members_tell", PARENT_WAITS, || parent_misses_a_birth(&[E, F]));
}
