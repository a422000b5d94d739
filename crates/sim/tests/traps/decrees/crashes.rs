//! A crash at each step of a recovery: of a node at each change to its disk, of every node, and of the tool.

use super::*;
use keelway_format::{Action, Change};

/// Runs `script` with 0, 1, 2 and so on, until it says that its crash came too late to matter.
fn at_each_step(at_least: u32, script: impl Fn(u32) -> Result<bool, Failure>) {
    let crashed = |step: &u32| script(*step).unwrap_or_else(|failure| panic!("at step {step}: {failure}"));
    let steps = (0..).take_while(crashed).count() as u32;
    assert!(steps >= at_least, "only {steps} steps were tried");
}

/// The range holds a tiny namespace, a trimmed one, and the auction.
fn varied() -> Result<(Stage, Vec<App>), Failure> {
    let mut stage = staged(Plan { segment_bytes: 16 << 10, ..two_committees(7) }, right())?;
    let (tiny, trimmed, user) = (stage.app_under(left()), stage.app_under(left()), stage.via(A));
    [&tiny, &trimmed].into_iter().try_for_each(|app| stage.create(A, app).map(drop))?;
    for action in [Action::data("trimmed"), Action::change(Change::Trim { floor: 3 }), Action::data("kept")] {
        stage.save(user, trimmed.ns, &trimmed.owner, action)?;
    }
    stage.settle()?;
    Ok((stage, vec![tiny, trimmed]))
}

/// Every member must come to hold what the plan took, and nothing else.
fn end_with(mut stage: Stage, mut apps: Vec<App>) -> Verdict {
    stage.judge_afresh();
    stage.expect_log(G, &apps[1], &["kept"])?;
    stage.expect_log(G, &stage.app.clone(), &["first"])?;
    apps.push(stage.app.clone());
    let user = stage.via(G);
    apps.iter().try_for_each(|app| stage.resume(user, app, 1, true).map(drop))?;
    stage.judge(&apps).map(drop)
}

fn apply_at_last(stage: &mut Stage, plan: &SignedPlan) -> Verdict {
    stage.apply(plan).or_else(|_| stage.apply(plan))
}

#[test]
fn a_survivor_dies_at_each_change_to_its_disk_as_it_stores_forgets_loads_and_sits() {
    at_each_step(20, |step| {
        let (mut stage, apps) = varied()?;
        stage.lose(&[B, C])?;
        let (plan, lives) = (stage.plan_with(PlanInputs::default())?, stage.lives(A));
        expect(stage.heirs(&plan, left()).contains(&A), "the survivor is a first member")?;
        stage.crash_after(A, step);
        apply_at_last(&mut stage, &plan)?;
        let has_crashed = stage.lives(A) > lives;
        end_with(stage, apps).map(|()| has_crashed)
    });
}

#[test]
fn a_returning_member_dies_at_each_change_to_its_disk_as_it_archives_and_forgets() {
    at_each_step(20, |step| {
        let (mut stage, mut apps) = varied()?;
        stage.kill(C);
        let (lost, user) = (stage.app_under(left()), stage.via(A));
        stage.create(A, &lost)?;
        for app in [&apps[0], &apps[1], &lost, &stage.app.clone()] {
            stage.save(user, app.ns, &app.owner, Action::data(format!("unseen in {}", app.ns)))?;
        }
        stage.settle()?;
        stage.lose(&[A, B])?;
        stage.start(C);
        stage.recover()?;
        stage.start(A);
        let lives = stage.lives(A);
        stage.crash_after(A, step);
        stage.move_to(left(), &[A, C, G])?;
        stage.demand("A has caught up", |world| {
            world.replica(A, left()).is_some_and(|one| !one.catching_up)
        })?;
        let has_crashed = stage.lives(A) > lives;
        apps.extend([lost, stage.app.clone()]);
        let is_archived = |app: &App| stage.has_archived(A, &format!("unseen in {}", app.ns));
        expect(apps.iter().all(is_archived), "the lost writes are archived")?;
        expect(stage.held(A, apps[2].ns).0 == 0, "the lost namespace is forgotten")?;
        apps.truncate(2);
        end_with(stage, apps).map(|()| has_crashed)
    });
}

/// Has `fault` strike before one round of calls, and applies the plan again if the tool fails.
fn before_round(round: u32, is_roster_lost: bool, fault: fn(&mut World) -> bool) -> Result<bool, Failure> {
    let (mut stage, apps) = varied()?;
    stage.lose(if is_roster_lost { &[B, C, E, F] } else { &[B, C] })?;
    let (plan, mut rounds) = (stage.plan_with(PlanInputs::default())?, 0..);
    let strike = |world: &mut World, _: &[&Step]| Ok(rounds.next() != Some(round) || fault(world));
    if Meddler(&mut stage, strike).apply_plan(&plan)?.is_err() {
        apply_at_last(&mut stage, &plan)?;
    }
    end_with(stage, apps).map(|()| rounds.start > round)
}

#[test]
fn the_tool_dies_before_each_round_of_calls() {
    at_each_step(20, |round| before_round(round, true, |_| false));
}

#[test]
fn every_node_is_killed_before_each_round_of_calls() {
    let restart_all = |world: &mut World| {
        for node in Vec::from_iter(world.nodes().filter(|node| world.is_running(*node))) {
            world.kill(node);
            world.start(node);
        }
        true
    };
    at_each_step(20, |round| before_round(round, true, restart_all));
}

#[test]
fn the_survivor_loses_power_before_each_round_of_calls() {
    let cut_power = |world: &mut World| {
        world.cut_power(A);
        world.start(A);
        true
    };
    at_each_step(15, |round| before_round(round, false, cut_power));
}

#[test]
fn a_member_that_dies_between_the_parts_of_a_long_seed_ends_with_all_of_it() {
    at_each_step(4, |part| {
        let mut stage = staged(Plan { segment_bytes: 1 << 20, ..two_committees(7) }, right())?;
        let (app, user, large) = (stage.app.clone(), stage.via(A), "x".repeat(400 << 10));
        (0..9)
            .try_for_each(|_| stage.save(user, app.ns, &app.owner, Action::data(large.clone())).map(drop))?;
        stage.settle()?;
        stage.lose(&[B, C])?;
        let (plan, mut parts) = (stage.plan_with(PlanInputs::default())?, 0..);
        let restart = |world: &mut World, steps: &[&Step]| {
            if steps.iter().any(|step| matches!(step, Step::Load { .. })) && parts.next() == Some(part) {
                // Half the time, a checkpoint holds the parts so far.
                world.run_for(ms(u64::from(part % 2) * 7_000))?;
                world.kill(A);
                world.start(A);
            }
            Ok(true)
        };
        Meddler(&mut stage, restart).apply_plan(&plan)?.map_err(tool_failed)?;
        stage.end_in(1, G, &[&["first"][..], &[&*large; 9]].concat()).map(|()| parts.start > part)
    });
}

/// B is copying trimmed and later bids from A and C when those are lost. The nightly backup has none of them.
/// `crash` ends B's process at that moment.
fn half_copied(step: u32, is_heard: bool, crash: Option<fn(&mut Stage, usize)>) -> Result<bool, Failure> {
    let mut plan = two_committees(7);
    (plan.tuning.log_window_bytes, plan.tuning.catch_up_bytes, plan.tuning.catch_up_steps_ahead) =
        (0, 1 << 10, 0);
    plan.tuning.index_every = ms(1);
    let mut stage = staged(plan, right())?;
    let (backups, ns) = (stage.backups(&[A])?, stage.app.ns);
    stage.kill(B);
    (0..12).try_for_each(|_| stage.bid(A, "copied").map(drop))?;
    stage.change(Change::Trim { floor: 8 })?;
    let last = stage.bid(A, "copied")?;
    stage.settle()?;
    stage.start(B);
    stage.demand("B copies", |world| world.replica(B, left()).is_some_and(|one| one.catching_up))?;
    stage.run_for(ms(step.into()))?;
    let was_partial = stage.held(B, ns).0 < last;
    if let Some(crash) = crash {
        crash(&mut stage, B);
    }
    stage.lose(&[A, C])?;
    if crash.is_some() {
        stage.start(B);
    }
    stage.settle()?;
    let copied = stage.held(B, ns).0;
    stage.recover_with(PlanInputs {
        backups,
        lost: Vec::from_iter((!is_heard).then_some(B)),
        ..Default::default()
    })?;
    stage.judge_afresh();
    stage.move_to(left(), &[B, F, G])?;
    stage.settle()?;
    expect(stage.held(B, ns) == stage.held(G, ns), TWO_HISTORIES)?;
    let is_whole = is_heard && copied == last;
    expect(!is_whole || stage.held(G, ns).0 == last, "a whole copy is kept")?;
    expect(!is_heard || stage.held(G, ns).0 >= copied, "all that B had copied is kept")?;
    for node in [F, G] {
        let found = keelway_recover::backup::skim(
            stage.network(),
            std::io::Cursor::new(stage.take_backup(node)?.bytes),
        );
        expect(found.is_ok_and(|found| found.unfinished == 0), "a later member's backup is of use")?;
    }
    [A, C].into_iter().for_each(|node| stage.wipe(node));
    stage.reopen(B, 1)?;
    if is_heard && (7..last - 1).contains(&copied) {
        stage.tell("B had passed the gap and not reached the trim, so the owner repeats that");
        let (user, app) = (stage.via(B), stage.app.clone());
        stage.save(user, ns, &app.owner, keelway_format::Action::change(Change::Trim { floor: 8 }))?;
    }
    stage.end().map(|()| if crash.is_some() { was_partial } else { copied < last })
}

#[test]
fn what_a_catch_up_had_copied_at_any_step_is_on_every_member_or_on_none() {
    for is_heard in [true, false] {
        at_each_step(4, |step| half_copied(step, is_heard, None));
    }
}

#[test]
fn a_catch_up_that_has_passed_a_gap_gives_a_recovery_all_that_it_has_copied() {
    needs("core.catch_ups_keep_their_leave", "had copied is kept", || {
        (0..)
            .map(|step| half_copied(step, true, None))
            .find(|more| !matches!(more, Ok(true)))
            .unwrap()
            .map(drop)
    });
}

fn crashes_half_copied(crash: fn(&mut Stage, usize)) {
    for is_heard in [true, false] {
        at_each_step(4, |step| half_copied(step, is_heard, Some(crash)));
    }
}

#[test]
fn so_is_what_a_member_had_copied_when_it_was_killed() {
    crashes_half_copied(|stage, node| stage.kill(node));
}

#[test]
fn so_is_what_a_member_had_copied_when_it_lost_power() {
    crashes_half_copied(|stage, node| stage.cut_power(node));
}

#[test]
fn so_is_what_a_member_had_copied_and_checkpointed_when_it_lost_power() {
    crashes_half_copied(|stage, node| {
        stage.checkpoint(node);
        stage.cut_power(node);
    });
}
