//! A restore that comes while catch-up has taken a member's index past its log.

use crate::full::{RESERVE, leave_free};
use crate::lost_backups::{back_up, bids};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Change, Seq};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, World, ms};
use keelway_store::memory::Backup;
use std::collections::BTreeSet;

const HOLDS: &str = "B holds the saved entries";

/// B's log, held against those of the backups.
#[derive(Clone, Copy, PartialEq)]
enum Log {
    Shorter,
    Equal,
    /// And it still holds the entry that they lack.
    Longer,
    /// And they must copy from it.
    FarLonger,
}
use Log::*;

/// B has copied 30 bids that the backups lack, and no more reaches it.
fn broken_off(its_log: Log) -> Result<(Stage, [Backup; 3]), Failure> {
    break_off(Stage::new()?, its_log)
}

fn break_off(mut stage: Stage, its_log: Log) -> Result<(Stage, [Backup; 3]), Failure> {
    let earlier = fall_behind(&mut stage, its_log)?;
    bids(&mut stage, 30, "lost")?;
    copy_until(&mut stage, |world| world.status(B).is_some_and(|b| b.counters.entries_applied > 30))?;
    Ok((stage, earlier))
}

/// Takes the backups, and cuts B off.
fn fall_behind(stage: &mut Stage, its_log: Log) -> Result<[Backup; 3], Failure> {
    if its_log == Shorter {
        stage.isolate(&[B]);
        stage.bid(A, "in the backups")?;
    }
    let earlier = back_up(stage)?;
    if matches!(its_log, Longer | FarLonger) {
        stage.isolate(if its_log == Longer { &[C] } else { &[] });
        stage.bid(A, "in B's log")?;
        stage.run_for(ms(1_000))?;
    }
    stage.isolate_instead(&[B]);
    Ok(earlier)
}

/// B returns to a leader from which it must copy, and the others are lost at that point.
fn copy_until(stage: &mut Stage, is_there: impl FnMut(&World) -> bool) -> Verdict {
    back_up(stage)?;
    [A, C].into_iter().for_each(|node| stage.restart(node));
    stage.isolate_instead(&[]);
    stage.demand("B copies", is_there)?;
    [A, C].into_iter().for_each(|node| stage.kill(node));
    stage.lose_waiting();
    stage.run_for(ms(6_000))
}

fn restore(stage: &mut Stage, nodes: &[usize], backups: &[Backup]) {
    for node in nodes {
        stage.restore(*node, &backups[*node]);
        stage.start(*node);
        stage.command(*node, Command::ConfirmRestore);
    }
}

fn restore_and_vouch(stage: &mut Stage, nodes: &[usize], backups: &[Backup]) {
    restore(stage, nodes, backups);
    nodes.iter().for_each(|node| _ = stage.command(*node, Command::Vouch));
}

fn is_emptied(world: &World) -> bool {
    world.replica(B, root()).is_some_and(|b| b.applied == 0)
}

/// A certificate takes two members that have the same entries.
fn agrees_with_a(mut stage: Stage, third: usize) -> Verdict {
    let mut serves = || {
        let last = stage.bid(A, "saved")?;
        stage.run_for(ms(30_000))?;
        let has_rejected = |node| stage.status(node).is_some_and(|one| one.counters.batches_rejected > 0);
        expect(!stage.nodes().any(has_rejected), HOLDS)?;
        stage.kill(third);
        expect(stage.try_bid(A, "on A and B")? == Outcome::Saved(last + 1), HOLDS)
    };
    serves().map_err(|_| Failure::Unexpected(HOLDS))
}

#[test]
fn the_record_of_a_copy_outlasts_a_stop() {
    for (its_log, stop) in [(Shorter, World::kill as fn(&mut World, usize)), (Equal, World::cut_power)] {
        needs("core.copies_are_on_record", HOLDS, || {
            let (mut stage, earlier) = broken_off(its_log)?;
            stop(&mut stage, B);
            stage.start(B);
            restore(&mut stage, &[A, C], &earlier);
            agrees_with_a(stage, C)
        });
    }
}

#[test]
fn a_full_member_keeps_no_lost_changes_of_policy() {
    needs("core.full_copies_are_on_record", HOLDS, || {
        let mut plan = plan();
        plan.tuning.reserve_bytes = 8 * RESERVE;
        let mut stage = Stage::with(plan)?;
        let earlier = fall_behind(&mut stage, Equal)?;
        leave_free(&mut stage, B, 3 * RESERVE);
        (0..30).try_for_each(|nth| stage.change(Change::SetPublic(nth % 2 == 1)).map(drop))?;
        copy_until(&mut stage, |world| world.status(B).is_some_and(|b| b.counters.entries_applied > 30))?;
        stage.hosts[B].memory.set_capacity(u64::MAX);
        restore(&mut stage, &[A, C], &earlier);
        agrees_with_a(stage, C)
    });
}

#[test]
fn the_member_copies_the_committee_afresh_though_nothing_is_written() {
    needs("core.spent_replicas_say_so", STUCK, || {
        let (mut stage, earlier) = broken_off(Shorter)?;
        restore(&mut stage, &[A, C], &earlier);
        stage.demand("B starts afresh", is_emptied)?;
        stage.demand("B catches up", |world| !is_emptied(world))
    });
}

#[test]
fn a_member_that_misses_the_restore_keeps_none_of_its_copy() {
    needs("core.copies_are_on_record", HOLDS, || {
        let (mut stage, earlier) = broken_off(Equal)?;
        stage.isolate(&[B]);
        restore_and_vouch(&mut stage, &[A, C], &earlier);
        bids(&mut stage, 5, "saved")?;
        stage.isolate_instead(&[]);
        agrees_with_a(stage, C)
    });
}

#[test]
fn a_leader_orders_nothing_on_top_of_a_copy_that_the_others_lack() {
    needs("core.lost_copies_are_not_passed_on", HOLDS, || {
        let (mut stage, earlier) = broken_off(Equal)?;
        stage.cut(&[A], &[C]);
        restore(&mut stage, &[A, C], &earlier);
        stage.demand("B leads", |world| world.leader(root()) == Some(B))?;
        stage.mend();
        agrees_with_a(stage, C)
    });
}

#[test]
fn the_entries_are_kept_if_the_restored_members_copy_from_that_one() {
    needs("core.leaders_pass_their_copy_to_all", "no write is lost", || {
        [FarLonger, Longer].into_iter().try_for_each(|its_log| {
            let (mut stage, earlier) = broken_off(its_log)?;
            restore(&mut stage, &[A, C], &earlier);
            expect(stage.bid(A, "the next")? == 34, "no write is lost")?;
            agrees_with_a(stage, C)
        })
    });
}

/// B leads, and A's backup is older than C's.
fn staggered(its_log: Log) -> Verdict {
    let mut stage = Stage::new()?;
    let (oldest, other) = (stage.hosts[A].memory.backup(), stage.app_under(root()));
    stage.create(A, &other)?;
    let (mut stage, mut earlier) = break_off(stage, its_log)?;
    earlier[A] = oldest;
    stage.cut(&[A], &[C]);
    restore(&mut stage, &[A, C], &earlier);
    stage.demand("B leads", |world| world.leader(root()) == Some(B))?;
    stage.mend();
    agrees_with_a(stage, C)
}

#[test]
fn they_reach_both_members_whose_backups_are_of_different_ages() {
    needs("core.leaders_pass_their_copy_to_all", HOLDS, || staggered(Longer));
}

#[test]
#[ignore = "fails: a member whose log ends just where its leader's does copies nothing, and then rejects its batches"]
fn a_copy_that_one_restored_member_takes_reaches_the_other_whose_log_is_as_long() {
    holds(|| staggered(Equal));
}

#[test]
fn a_member_keeps_its_log_while_a_majority_needs_it() {
    const KEPT: &str = "B keeps its log";
    needs("core.needed_logs_are_kept", KEPT, || {
        let (mut stage, earlier) = broken_off(Shorter)?;
        restore_and_vouch(&mut stage, &[A], &earlier);
        let other = stage.app_under(root());
        let mut was_emptied = false;
        stage.demand("B has followed", |world| world.replica(B, root()).is_some_and(|b| b.term > 1 << 20))?;
        stage.run_until(ms(5_000), |world| {
            was_emptied |= is_emptied(world);
            false
        })?;
        expect(!was_emptied && stage.create(A, &other)? == 1, KEPT)
    });
}

#[test]
fn it_gives_a_newcomer_none_of_the_lost_entries_and_then_drops_them() {
    needs("core.lost_copies_are_not_passed_on", HOLDS, || {
        let (mut stage, earlier) = broken_off(Shorter)?;
        restore_and_vouch(&mut stage, &[A], &earlier);
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), A)?;
        agrees_with_a(stage, D)
    });
}

#[test]
fn it_drops_them_though_the_third_member_is_always_behind() {
    const DROPS: &str = "B starts afresh";
    needs("core.lost_copies_let_others_draw_level", DROPS, || {
        let (mut stage, earlier) = broken_off(Shorter)?;
        restore_and_vouch(&mut stage, &[A], &earlier);
        let (other, user) = (stage.app_under(root()), stage.via(A));
        stage.create(A, &other)?;
        stage.slow_down(C, A, ms(100));
        restore(&mut stage, &[C], &earlier);
        let mut was_emptied = false;
        for _ in 0..500 {
            stage.send(user, Draft::data(other.ns, &other.owner, "steady"), ms(10_000));
            stage.run_until(ms(10), |world| {
                was_emptied |= is_emptied(world);
                false
            })?;
        }
        expect(was_emptied, DROPS)?;
        agrees_with_a(stage, C)
    });
}

#[test]
fn a_member_whose_catch_up_had_ended_copies_nothing_after_a_restore() {
    holds(|| {
        let (mut stage, _) = broken_off(Equal)?;
        [A, C].into_iter().for_each(|node| stage.start(node));
        let backups = back_up(&mut stage)?;
        let applied = |stage: &Stage| stage.status(B).map(|b| b.counters.entries_applied);
        let before = applied(&stage);
        restore(&mut stage, &[A, C], &backups);
        expect(stage.bid(A, "the next")? == 33, "no write is lost")?;
        stage.run_for(ms(5_000))?;
        expect(applied(&stage) == before.map(|count| count + 1), "B applies only that")
    });
}

/// The 30 bids that B lacks are dropped by `change`, and B has passed over them. It has yet to copy what follows them.
fn past_a_gap(its_log: Log, change: impl Fn(Seq) -> Change) -> Result<(Stage, [Backup; 3]), Failure> {
    let mut plan = plan();
    (plan.tuning.catch_up_bytes, plan.tuning.catch_up_bytes_per_s) = (1, 10 << 10);
    let mut stage = Stage::with(plan)?;
    let earlier = fall_behind(&mut stage, its_log)?;
    bids(&mut stage, 29, "dropped")?;
    let floor = stage.bid(A, "dropped")? + 1;
    bids(&mut stage, 30, "lost")?;
    stage.change(change(floor))?;
    let (disk, ns) = (stage.hosts[B].memory.disk(), stage.app.ns);
    copy_until(&mut stage, |_| keelway_store::trim_floor(&disk, ns) != Ok(1))?;
    Ok((stage, earlier))
}

/// Every member serves the same floor, and so does a newcomer.
fn goes_on_past_the_gap(mut stage: Stage) -> Verdict {
    stage.bid(A, "after the restore")?;
    stage.run_for(ms(30_000))?;
    let (app, mut floors) = (stage.app.clone(), BTreeSet::new());
    for members in [[A, B, C], [A, B, D], [D, E, F]] {
        stage.move_to(root(), &members)?;
        for member in members {
            stage.make_leader(root(), member)?;
            stage.bid(member, "under each leader")?;
            let user = stage.via(member);
            floors.insert(stage.floor(user, &app)?);
        }
    }
    expect(floors.len() == 1, "all serve one floor")?;
    stage.move_to(root(), &[A, B, C])?;
    agrees_with_a(stage, C)
}

#[test]
#[ignore = "fails: nothing explains the gap, so the restored members never copy it"]
fn a_restore_goes_on_from_a_member_that_has_passed_a_gap_and_lacks_the_trim() {
    holds(|| {
        [Shorter, Equal, Longer, FarLonger].into_iter().try_for_each(|its_log| {
            let (mut stage, earlier) = past_a_gap(its_log, |floor| Change::Trim { floor })?;
            restore(&mut stage, &[A, C], &earlier);
            goes_on_past_the_gap(stage)
        })
    });
}

#[test]
fn it_goes_on_from_the_backups_once_that_member_has_a_new_disk() {
    holds(|| {
        [Shorter, Equal, Longer, FarLonger].into_iter().try_for_each(|its_log| {
            let (mut stage, earlier) = past_a_gap(its_log, |floor| Change::Trim { floor })?;
            restore(&mut stage, &[A, C], &earlier);
            stage.run_for(ms(30_000))?;
            stage.wipe(B);
            restore_and_vouch(&mut stage, &[A, C], &earlier);
            stage.start(B);
            stage.bid(A, "after the restore")?;
            stage.move_to(root(), &[A, C, D])?;
            stage.make_leader(root(), A)?;
            agrees_with_a(stage, C)
        })
    });
}
