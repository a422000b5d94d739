//! Children that must not depend on the state of their parent's members.

use crate::full::{RESERVE, leave_free};
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::Prefix;
use keelway_protocol::Draft;
use keelway_sim::{Failure, Party, Plan, ms};

/// Five members and two gateways. Whoever misses an entry must catch up.
pub fn five_members() -> Plan {
    let mut plan = Plan::calm(7, &[&[A, B, C, D, E]]);
    plan.tuning.log_window_bytes = 0;
    plan
}

#[test]
fn a_birth_is_recorded_though_the_parents_leader_cannot_follow_the_child() {
    for is_full in [true, false] {
        let script = || {
            let mut plan = plan();
            (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (RESERVE, 0);
            plan.tuning.retain_every = ms(100);
            let mut stage = Stage::with(plan)?;
            let (app, child) = (stage.app.clone(), stage.child());
            if is_full {
                [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, RESERVE / 4));
                let user = stage.via(A);
                stage.floor(user, &app)?;
                stage.run_for(ms(500))?;
            }
            stage.tell("the child elects a leader and commits before it is born at A");
            stage.hold(A, Lane::Index);
            stage.command(A, Command::Carve { prefix: child });
            stage.run_for(ms(500))?;
            let leader = stage.leader(child).ok_or(Failure::Unexpected("the child has a leader"))?;
            if !is_full {
                stage.cut_one_way(Party::Node(leader), Party::Node(A));
            }
            stage.release(A);
            let user = stage.via(D);
            stage.floor(user, &app)?;
            expect(stage.leader(root()) == Some(A), "A still leads the parent")?;
            stage.end()
        };
        holds(script);
        // This child has no data, so a full member could catch up with it.
        keelway_marks::without_rule("core.full_members_copy_changes", || {
            needs("core.others_vouch_for_a_birth", STUCK, script)
        });
    }
}

/// The auction's child waits for E, while `outer` is born above it and moves to `members`.
fn delay_a_birth_under(stage: &mut Stage, outer: Prefix, members: &[usize]) -> Verdict {
    let inner = stage.child();
    stage.tell("E misses a bid and a carve-out. C and D reboot before the child starts, so it needs E");
    stage.kill(E);
    stage.bid(A, "which E lacks")?;
    [C, D].into_iter().for_each(|node| stage.hold(node, Lane::Index));
    stage.command(A, Command::Carve { prefix: inner });
    for node in [C, D] {
        stage.run_for(ms(500))?;
        stage.cut_power(node);
        stage.release(node);
        stage.start(node);
        stage.insist("a rejoin", |world| world.replica(node, root()).is_some_and(|one| !one.gated))?;
    }
    stage.tell("a child above it is born, and moves away from E");
    stage.carve(root(), outer)?;
    stage.move_to(outer, members)?;
    expect(stage.leader(inner).is_none(), "the inner child waits")
}

#[test]
fn catch_up_serves_an_unborn_child_under_one_that_has_moved_away() {
    needs("core.unborn_children_are_served", STUCK, || {
        let mut stage = Stage::with(five_members())?;
        let outer = Prefix::of(stage.app.ns, 1);
        delay_a_birth_under(&mut stage, outer, &[A, B, C, D, F])?;
        stage.start(E);
        stage.bid(A, "in the inner child")?;
        stage.end()
    });
}

#[test]
fn a_member_joins_a_child_though_it_missed_the_birth_and_the_parent_is_down() {
    needs("core.children_outlive_their_parents", STUCK, || {
        let mut stage = Stage::new()?;
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(child, &[A, B, C, D, E])?;
        stage.bid(D, "on the child")?;
        [A, B].into_iter().for_each(|node| stage.kill(node));
        stage.start(C);
        stage.bid(D, "on C, D and E")?;
        stage.end()
    });
}

/// C's log of the parent ends in a write that it has not seen committed. If it `restarts`, it has stored the birth first.
fn a_stale_tail_meets_a_child(restarts: bool) -> Verdict {
    let mut stage = Stage::new()?;
    stage.run_for(ms(1_000))?;
    stage.isolate(&[B]);
    stage.cut_before(|heard| heard.from == C);
    let (user, app) = (stage.via(A), stage.app.clone());
    stage.send(user, Draft::data(app.ns, &app.owner, "in the tail of C"), ms(5_000));
    stage.run_for(ms(20))?;
    stage.kill(C);
    stage.mend();
    stage.bid(A, "which C lacks")?;
    let child = stage.child();
    stage.carve(root(), child)?;
    stage.move_to(child, &[A, B, C, D, E])?;
    stage.bid(D, "on the child")?;
    [A, B].into_iter().for_each(|node| stage.kill(node));
    if restarts {
        [D, E].into_iter().for_each(|node| stage.hosts[node].withholds = vec!["Admit"]);
        stage.start(C);
        stage.try_bid(C, "which makes C look for the child")?;
        stage.kill(C);
        [D, E].into_iter().for_each(|node| stage.hosts[node].withholds.clear());
    }
    stage.start(C);
    stage.bid(D, "on C, D and E")?;
    stage.end()
}

#[test]
fn so_does_one_whose_log_of_the_parent_ends_in_a_write_that_it_has_not_seen_committed() {
    needs("core.old_tails_hold_no_namespace", STUCK, || a_stale_tail_meets_a_child(false));
}

#[test]
fn it_does_so_too_after_a_restart_with_the_birth_on_its_disk() {
    needs("core.stored_births_are_heeded", STUCK, || a_stale_tail_meets_a_child(true));
}

#[test]
fn a_child_that_is_born_late_is_found_through_one_above_it_that_has_moved_away() {
    holds(|| {
        let mut plan = Plan::calm(11, &[&[A, B, C, D, E]]);
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        let (outer, far) = (Prefix::of(stage.app.ns, 1), Vec::from_iter(F..F + 5));
        delay_a_birth_under(&mut stage, outer, &far)?;
        stage.start(E);
        stage.bid(A, "in the inner child")?;
        for gateway in [F, F + 5] {
            stage.bid(gateway, "through a node that never sat on the parent")?;
        }
        stage.end()
    });
}

#[test]
fn a_parents_member_names_a_child_that_it_is_only_joining() {
    holds(|| {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.kill(E);
        let leader = stage.leader(child).ok_or(Failure::Unexpected("the child has a leader"))?;
        let nodes = [D, E, leader].map(|node| stage.key_of(node)).into();
        stage.command(leader, Command::Move { committee: child, nodes });
        stage.demand("D is a learner", |world| world.replica(D, child).is_some_and(|d| d.last_index > 0))?;
        let names = |node| stage.children_elsewhere(node, root()).iter().any(|one| one.committee == child);
        expect(names(D) && !names(A), "only a voter leaves the child to its own list of seats")?;
        stage.start(E);
        stage.end()
    });
}
