//! Traps 14, 18, 19 and 25: a disk that is older than it looks.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_sim::ms;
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
    let script = || {
        let stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        b_forgets(stage, |stage| {
            stage.restore(B, &backup);
            Ok(())
        })
    };
    for rule in ["raft.restart_gate", "store.new_start_without_note", "store.note_counts_flushes"] {
        needs(rule, LOST, script);
    }
}

#[test]
fn trap_18_a_restart_of_a_gated_process_leaves_it_gated() {
    needs("core.note_lifts_no_gate", LOST, || {
        let stage = Stage::new()?;
        let backup = stage.hosts[B].memory.backup();
        b_forgets(stage, |stage| {
            stage.restore(B, &backup);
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
            stage.restore(B, &backup);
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
fn trap_25_an_old_copy_does_not_count_once_the_disk_has_run_elsewhere() {
    // Without the rule C is elected, lacking the bid. A can never follow it, and the committee is dead.
    needs("raft.latest_rejoin_only", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("B's disk is copied to another machine, and runs there");
        stage.kill(B);
        let second = Memory::new();
        second.restore(&stage.hosts[B].memory.backup());
        let first = stage.swap_machine(B, second);
        stage.start(B);
        stage.run_for(ms(1_000))?;
        b_forgets(stage, |stage| {
            stage.tell("B is started on the first machine, where its note still matches");
            stage.swap_machine(B, first);
            Ok(())
        })
    });
}
