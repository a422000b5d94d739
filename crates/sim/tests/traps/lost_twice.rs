//! What random restores still find. Most take a second restore, or a backup of a history that the first has lost.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Handover, Prefix, decode};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, ms};
use keelway_store::memory::Backup;

/// A member that is behind at all must copy, and does not replay the log.
fn forgetful() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    Stage::with(plan)
}

fn back_up(stage: &mut Stage) -> Result<Vec<Backup>, Failure> {
    stage.run_for(ms(6_000))?;
    Ok(stage.hosts.iter().map(|host| host.memory.backup()).collect())
}

fn restore(stage: &mut Stage, nodes: &[usize], backups: &[Backup]) {
    nodes.iter().for_each(|node| stage.restore(*node, &backups[*node]));
    for node in nodes {
        stage.start(*node);
        stage.command(*node, Command::ConfirmRestore);
    }
}

/// All nodes go back to before `lose`, and save entry 3. Returns the backups from after `lose`.
fn undo(stage: &mut Stage, lose: impl FnOnce(&mut Stage) -> Verdict) -> Result<Vec<Backup>, Failure> {
    let earlier = back_up(stage)?;
    lose(stage)?;
    let lost = back_up(stage)?;
    restore(stage, &[A, B, C, D, E, F, G], &earlier);
    stage.bid(A, "saved")?;
    stage.run_for(ms(10_000))?;
    Ok(lost)
}

fn keeps_the_bid(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(30_000))?;
    expect(stage.try_bid(A, "the next")? == Outcome::Saved(4), "the saved bid is kept")
}

#[test]
#[ignore = "fails: backups that know an undone move never follow the third member, and the committee waits"]
fn two_backups_of_an_undone_move_go_on_from_the_third_members_log() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[B, C, D]))?;
        restore(&mut stage, &[B, C], &lost);
        keeps_the_bid(&mut stage)
    });
}

#[test]
#[ignore = "fails: backups of a lost child do not join its namesake, which has other members"]
fn nor_do_two_of_a_lost_child_that_had_another_third_member() {
    holds(|| {
        let mut stage = Stage::new()?;
        let child = stage.child();
        let lost = undo(&mut stage, |stage| stage.carve(root(), child))?;
        stage.move_to(root(), &[B, C, D])?;
        stage.carve(root(), child)?;
        stage.run_for(ms(6_000))?;
        restore(&mut stage, &[B, C], &lost);
        stage.command(A, Command::ConfirmRestore);
        keeps_the_bid(&mut stage)
    });
}

#[test]
#[ignore = "fails: newcomers learn the undone move from the backup, and give up their seats"]
fn newcomers_that_one_backup_has_told_of_an_undone_move_can_still_be_seated() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[B, F, G]))?;
        stage.make_leader(root(), A)?;
        stage.take_letters();
        stage.restore(B, &lost[B]);
        stage.start(B);
        stage.run_for(ms(5_000))?;
        let chains = stage.take_letters().into_iter().filter(|one| one.kind == "Chain");
        let chain: Vec<Handover> =
            decode(&chains.max_by_key(|one| one.body.len()).expect("B tells").body).expect("a chain");
        [D, E].into_iter().for_each(|node| stage.say(B, node, "Chain", &chain));
        stage.move_to(root(), &[A, D, E])?;
        keeps_the_bid(&mut stage)
    });
}

fn carved_since(stage: &mut Stage) -> Result<(Vec<Backup>, Prefix), Failure> {
    let (earlier, child) = (back_up(stage)?, stage.child());
    stage.carve(root(), child)?;
    stage.make_leader(child, A)?;
    stage.bid(A, "saved")?;
    stage.run_for(ms(1_000))?;
    Ok((earlier, child))
}

#[test]
#[ignore = "fails: the parent's log has the birth on record, so nobody bears the child again"]
fn a_child_goes_on_when_its_last_holder_is_restored_before_another_has_copied_it() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (earlier, child) = carved_since(&mut stage)?;
        restore(&mut stage, &[B], &earlier);
        stage.demand("B is admitted", |world| world.replica(B, child).is_some())?;
        stage.hold(B, Lane::Index);
        stage.run_for(ms(100))?;
        restore(&mut stage, &[A, C], &earlier);
        stage.kill(B);
        stage.release(B);
        stage.start(B);
        stage.command(B, Command::ConfirmRestore);
        stage.bid(A, "after both").map(drop)
    });
}

#[test]
fn a_child_whose_other_members_are_restored_to_before_its_birth_leaps() {
    needs("raft.empty_copies_ask_for_a_leap", "its term tells the histories apart", || {
        let mut stage = forgetful()?;
        let (earlier, child) = carved_since(&mut stage)?;
        stage.checkpoint(A);
        stage.cut_power(A);
        stage.bid(B, "which only B and C have")?;
        [B, C].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.tell("the parent waits for so long that the others get empty replicas of the child");
        stage.run_for(ms(30_000))?;
        [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.bid(A, "under the same number")?;
        expect(
            stage.replica(A, child).is_some_and(|a| a.term > 1 << 20),
            "its term tells the histories apart",
        )
    });
}

#[test]
fn a_member_that_was_confirmed_long_ago_and_has_only_missed_a_birth_asks_for_no_leap() {
    const STAYS: &str = "the child's term stays in its era";
    needs("raft.missed_births_need_no_leap", STAYS, || {
        let mut stage = forgetful()?;
        undo(&mut stage, |_| Ok(()))?;
        stage.make_leader(root(), A)?;
        let (era, child) = (stage.term(A), stage.child());
        stage.isolate(&[C]);
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        stage.bid(A, "in the child")?;
        stage.run_for(ms(10_000))?;
        stage.kill(A);
        stage.isolate_instead(&[]);
        stage.bid(B, "with the vote of C")?;
        expect(stage.replica(B, child).is_some_and(|b| b.term < era + 100), STAYS)
    });
}

#[test]
#[ignore = "fails: a lost child is given up only while it is gated, and its parent's copy waits for its namespace"]
fn a_member_that_is_vouched_for_gives_up_a_lost_child() {
    holds(|| {
        let mut stage = forgetful()?;
        let child = stage.child();
        let mut lost = Vec::new();
        undo(&mut stage, |stage| {
            stage.carve(root(), child)?;
            stage.bid(A, "lost")?;
            lost.extend(stage.hosts.iter().map(|host| host.memory.backup()));
            Ok(())
        })?;
        stage.make_leader(root(), A)?;
        stage.wipe(C);
        stage.kill(B);
        stage.restart(A);
        restore(&mut stage, &[B], &lost);
        stage.run_for(ms(30_000))?;
        [A, B].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
        keeps_the_bid(&mut stage)
    });
}
