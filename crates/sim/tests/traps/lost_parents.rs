//! Members whose parent committee has left them entries of another history than its child's.

use crate::lost_backups::restore;
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_protocol::Outcome;
use keelway_sim::ms;

const HOLDS: &str = "B holds the auction's entries";

/// A certificate takes two members that have the same entries.
fn serves_without(mut stage: Stage, other: usize) -> Verdict {
    let serves = |stage: &mut Stage| {
        stage.run_for(ms(30_000))?;
        stage.kill(other);
        stage.try_bid(C, "on B and one more")
    };
    let is_saved = serves(&mut stage).is_ok_and(|got| got == Outcome::Saved(33));
    expect(is_saved && stage.status(B).is_some_and(|b| b.counters.batches_rejected == 0), HOLDS)
}

#[test]
fn a_living_child_is_not_copied_onto_a_parent_that_was_restored_to_another_history() {
    needs("core.restored_parents_leave_other_entries", HOLDS, || {
        let mut stage = Stage::new()?;
        let (earlier, child) = ([A, B, C].map(|node| stage.hosts[node].memory.backup()), stage.child());
        (0..5).try_for_each(|_| stage.bid(A, "lost").map(drop))?;
        stage.run_for(ms(6_000))?;
        let lost = [A, B, C].map(|node| stage.hosts[node].memory.backup());
        restore(&mut stage, &earlier);
        (0..30).try_for_each(|_| stage.bid(A, "saved").map(drop))?;
        stage.carve(root(), child)?;
        stage.move_to(child, &[B, D, E])?;
        stage.make_leader(child, D)?;
        stage.run_for(ms(10_000))?;
        restore(&mut stage, &lost);
        serves_without(stage, E)
    });
}

#[test]
fn a_child_of_the_lost_history_that_knows_of_no_commit_is_copied_afresh() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (earlier, child) = ([A, B, C].map(|node| stage.hosts[node].memory.backup()), stage.child());
        (0..5).try_for_each(|_| stage.bid(A, "lost").map(drop))?;
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("B starts the child", |world| world.replica(B, child).is_some())?;
        stage.isolate(&[B]);
        stage.run_for(ms(6_000))?;
        let lost = stage.hosts[B].memory.backup();
        stage.isolate_instead(&[]);
        restore(&mut stage, &earlier);
        (0..30).try_for_each(|_| stage.bid(A, "saved").map(drop))?;
        stage.carve(root(), child)?;
        stage.make_leader(child, C)?;
        stage.run_for(ms(1_000))?;
        stage.restore(B, &lost);
        stage.start(B);
        serves_without(stage, A)
    });
}

#[test]
fn a_child_that_gets_its_leader_after_its_discarded_parent_has_caught_up_keeps_no_lost_entries() {
    for is_admitted_first in [false, true] {
        needs("core.blank_children_forget_with_their_parent", HOLDS, || {
            let mut stage = Stage::new()?;
            let (earlier, child) = ([A, B, C].map(|node| stage.hosts[node].memory.backup()), stage.child());
            (0..5).try_for_each(|_| stage.bid(A, "lost").map(drop))?;
            stage.run_for(ms(6_000))?;
            let lost = stage.hosts[B].memory.backup();
            restore(&mut stage, &earlier);
            (0..30).try_for_each(|_| stage.bid(A, "saved").map(drop))?;
            stage.carve(root(), child)?;
            stage.move_to(child, &[B, D, E])?;
            stage.make_leader(child, B)?;
            stage.make_leader(root(), A)?;
            stage.run_for(ms(10_000))?;
            stage.kill(E);
            stage.restore(B, &lost);
            if is_admitted_first {
                stage.cut(&[B], &[A, C]);
            }
            stage.start(B);
            stage.hold(B, Lane::Index);
            stage.demand("B is admitted", |world| world.replica(B, child).is_some())?;
            stage.isolate_instead(&[]);
            stage.release(B);
            stage.run_for(ms(10_000))?;
            expect(stage.replica(B, root()).is_some_and(|b| !b.gated), "the parent has caught up")?;
            stage.start(E);
            serves_without(stage, E)
        });
    }
}
