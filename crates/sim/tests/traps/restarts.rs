//! Traps 14 to 20 and 22 to 25: a disk that is older than it looks.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_protocol::{Draft, Outcome};
use keelway_roster::{Record, Standing};
use keelway_sim::{Failure, Plan, World, ms};
use keelway_store::memory::Memory;

/// A and B save a bid that C lacks. Then A is cut off, `forget` makes B lose the bid, and B and C get another.
fn b_forgets(mut stage: Stage, forget: impl FnOnce(&mut Stage) -> Verdict) -> Verdict {
    stage.isolate(&[C]);
    stage.bid(A, "on A and B")?;
    stage.isolate_instead(&[A]);
    forget(&mut stage)?;
    stage.start(B);
    stage.tell("B and C are a majority, and neither has the bid");
    stage.try_bid(C, "on B and C")?;
    stage.end()
}

#[test]
fn trap_14_a_restored_disk_makes_no_majority() {
    let script = |restore: fn(&mut World, usize, &keelway_store::memory::Backup)| {
        let stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        b_forgets(stage, |stage| {
            restore(stage, B, &backup);
            Ok(())
        })
    };
    needs("raft.restart_gate", LOST, || script(World::restore));
    // A copy of files drops its note, so only an image shows what the note must count.
    for rule in ["raft.restart_gate", "store.new_start_without_note", "store.note_counts_flushes"] {
        needs(rule, LOST, || script(World::roll_back));
    }
}

#[test]
fn trap_15_an_ack_from_before_a_restore_can_still_commit() {
    needs("raft.restart_gate", LOST, || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        let (backup, user) = (stage.hosts[B].memory.backup(), stage.via(A));
        stage.tell("B alone acknowledges a bid");
        stage.isolate(&[A, B]);
        let draft = Draft::data(stage.app.ns, &stage.bidder, "on A, B and C");
        let bid = stage.send(user, draft, ms(10_000));
        stage.run_for(ms(20))?;
        stage.tell("B is restored, and finds that C, D and E hold no more than it does");
        stage.mend();
        stage.isolate(&[A]);
        stage.restore_image(B, &backup);
        stage.start(B);
        stage.run_for(ms(100))?;
        stage.tell("C acknowledges too, and A counts B's old word");
        stage.mend();
        stage.isolate(&[A, C]);
        expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
        stage.lose_waiting();
        stage.try_bid(D, "on B, D and E")?;
        stage.end()
    });
}

#[test]
fn trap_16_two_restored_members_do_not_take_each_others_word() {
    needs("raft.restart_gate", LOST, || {
        let mut stage = Stage::new()?;
        let backups = [B, C].map(|node| (node, stage.hosts[node].memory.backup()));
        stage.bid(A, "on all three")?;
        stage.isolate(&[A]);
        for (node, backup) in &backups {
            stage.restore_image(*node, backup);
            stage.start(*node);
        }
        stage.try_bid(C, "on B and C")?;
        stage.end()
    });
}

/// The committee moves to B, D and E while C is cut off. A is lost, and B is restored to before the move.
fn old_members_meet(lose_a: impl FnOnce(&mut Stage) -> Verdict) -> Verdict {
    let mut stage = Stage::new()?;
    stage.create(A, &stage.roster.clone())?;
    stage.run_for(ms(500))?;
    let backup = stage.hosts[B].memory.backup();
    stage.isolate(&[C]);
    stage.move_to(root(), &[B, D, E])?;
    stage.bid(D, "on the new members")?;
    lose_a(&mut stage)?;
    stage.kill(B);
    stage.isolate_instead(&[B, C]);
    stage.restore_image(B, &backup);
    stage.start(B);
    stage.try_bid(C, "on the old members")?;
    stage.end()
}

fn wipe_a(stage: &mut Stage) -> Verdict {
    stage.wipe(A);
    stage.start(A);
    Ok(())
}

#[test]
fn trap_16_a_member_restored_to_before_a_move_does_not_revive_the_old_members() {
    needs("raft.restart_gate", LOST, || old_members_meet(wipe_a));
}

#[test]
fn trap_17_an_uncommitted_rejoin_lifts_no_gate() {
    needs("raft.gate_lifts_on_commit", LOST, || {
        let mut stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        stage.tell("B and C save a bid, while A believes that it leads");
        stage.isolate(&[A]);
        stage.bid(C, "on B and C")?;
        stage.tell("B is restored, and catches up with A, which appends its rejoin");
        stage.restore_image(B, &backup);
        stage.isolate_instead(&[A, B]);
        stage.start(B);
        stage.run_for(ms(200))?;
        let [a, b] = [A, B].map(|node| stage.replica(node, root()).expect("it has a seat"));
        expect(a.leads && a.last_index == b.last_index, "B holds all of A's log")?;
        stage.try_bid(A, "on A and B")?;
        stage.end()
    });
}

#[test]
fn trap_18_a_restart_of_a_gated_process_leaves_it_gated() {
    needs("core.note_lifts_no_gate", LOST, || {
        let stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        b_forgets(stage, |stage| {
            stage.restore_image(B, &backup);
            stage.start(B);
            stage.run_for(ms(500))?;
            stage.tell("B's process restarts, and this time its note matches");
            stage.kill(B);
            Ok(())
        })
    });
}

#[test]
fn trap_19_a_child_that_is_born_again_from_a_backup_is_gated() {
    needs("core.child_inherits_gate", LOST, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.tell(
            "the auction is carved out. C is slow to make the child, and B is copied just before it does",
        );
        stage.hold(C, Lane::Index);
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("B makes the child", |world| world.replica(B, child).is_some())?;
        let backup = stage.hosts[B].memory.backup();
        stage.run_for(ms(500))?;
        b_forgets(stage, |stage| {
            stage.restore_image(B, &backup);
            stage.start(B);
            stage.release(C);
            stage.run_for(ms(8_000))?;
            let nodes = Some(stage.key_of(C));
            stage.command(B, Command::Transfer { committee: child, to: nodes });
            Ok(())
        })
    });
}

#[test]
fn trap_19_a_wiped_founder_does_not_take_its_seat_again() {
    holds(|| {
        b_forgets(Stage::new()?, |stage| {
            stage.wipe(B);
            stage.start(B);
            expect(stage.replica(B, root()).is_none(), "a new disk has no seat")
        })
    });
}

#[test]
fn trap_20_a_member_that_comes_back_with_less_loses_its_mark() {
    // The gate is a second guard, so what breaks is only the leader's word on whom it waits for.
    const OVERRATED: &str = "the leader waits for B";
    needs("raft.progress_resets", OVERRATED, || {
        let mut stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        // A keeps its log for C, so B is sent that, and waits for no catch-up.
        stage.isolate(&[C]);
        stage.bid(A, "which B forgets")?;
        for is_slow in [false, true] {
            stage.tell("B is restored. The first time, it goes on to acknowledge all that A has");
            stage.restore_image(B, &backup);
            is_slow.then(|| stage.hold(B, Lane::Journal));
            stage.start(B);
            stage.run_for(ms(200))?;
            let a = stage.replica(A, root()).expect("it has a seat");
            expect(a.leads && a.waits_for.contains(&stage.key_of(B)) == is_slow, OVERRATED)?;
        }
        stage.end()
    });
}

#[test]
fn trap_22_a_wiped_member_is_not_excused() {
    needs_without_clearances("raft.lost_members_count", LOST, || old_members_meet(wipe_a));
}

#[test]
fn trap_22_nor_is_a_retired_member_that_is_cut_off() {
    needs_without_clearances("raft.lost_members_count", LOST, || {
        old_members_meet(|stage| {
            let (user, key) = (stage.via(D), stage.operator_keys[A].clone());
            let (roster, record) = (stage.roster.ns, Record::Standing(stage.key_of(A), Standing::Retired));
            stage.save(user, roster, &key, record.action()).map(drop)
        })
    });
}

#[test]
fn trap_23_a_tail_that_is_not_checked_again_yet_counts_in_a_vote() {
    needs("raft.vote_counts_unchecked_tail", LOST, || {
        b_forgets(Stage::new()?, |stage| {
            stage.tell("B restarts, and is slow to check the bid's signature again");
            stage.hold(B, Lane::Cpu);
            stage.restart(B);
            stage.run_for(ms(3_000))?;
            stage.release(B);
            Ok(())
        })
    });
}

#[test]
fn trap_24_a_committee_goes_on_after_a_power_cut() {
    needs("raft.every_member_is_a_quorum", STUCK, || {
        let mut stage = Stage::new()?;
        stage.bid(A, "before the cut")?;
        stage.nodes().for_each(|node| stage.cut_power(node));
        stage.nodes().for_each(|node| stage.start(node));
        expect(stage.replica(A, root()).is_some_and(|a| a.gated), "nobody can sign")?;
        stage.bid(D, "after it")?;
        stage.end()
    });
}

/// Returns the first machine.
pub fn run_b_elsewhere(stage: &mut Stage) -> Result<Memory, Failure> {
    stage.tell("B's disk is copied to another machine, and runs there");
    stage.kill(B);
    let second = Memory::new();
    second.restore(&stage.hosts[B].memory.backup());
    let first = stage.swap_machine(B, second);
    stage.start(B);
    stage.run_for(ms(1_000))?;
    Ok(first)
}

#[test]
fn trap_25_an_old_copy_does_not_count_once_the_disk_has_run_elsewhere() {
    // Without the rule C is elected, lacking the bid. A can never follow it, and the committee is dead.
    needs("raft.latest_rejoin_only", STUCK, || {
        let mut stage = Stage::new()?;
        let first = run_b_elsewhere(&mut stage)?;
        b_forgets(stage, |stage| {
            stage.tell("B is started on the first machine, where its note still matches");
            stage.swap_machine(B, first);
            Ok(())
        })
    });
}

#[test]
fn a_node_with_a_new_disk_says_that_its_old_self_leads_no_more() {
    needs("core.lost_disks_resign", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell(
            "C is slow to make a child, and reads its leader's first word only after that one is wiped",
        );
        stage.hold(C, Lane::Index);
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.cut(&[B], &[C]);
        wipe_a(&mut stage)?;
        stage.run_for(ms(500))?;
        stage.release(C);
        stage.run_for(ms(10))?;
        stage.mend();
        stage.demand("an election that no request prompts", |world| world.leader(child).is_some())?;
        stage.bid(B, "on B and C")?;
        stage.end()
    });
}

#[test]
fn members_whose_notes_prove_a_rollback_give_no_number_twice() {
    needs("store.notes_prove_rollbacks", "saves nothing", || {
        let mut stage = Stage::with(keelway_sim::Plan::calm(3, &[&[A, B, C]]))?;
        let snapshots = [A, B, C].map(|node| (node, stage.hosts[node].memory.backup()));
        stage.bid(A, "saved")?;
        stage.restart(C);
        snapshots.iter().for_each(|(node, snapshot)| stage.roll_back(*node, snapshot));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        [A, B, C].into_iter().for_each(|node| _ = stage.command(node, keelway_core::Command::Vouch));
        let outcome = stage.try_bid(A, "again")?;
        expect(!matches!(outcome, keelway_protocol::Outcome::Saved(_)), "the committee saves nothing")
    });
}
