//! What a member has dropped, or has been told to drop, costs a recovery nothing else and stays dropped.

use super::*;
use crate::full::{RESERVE, leave_free};
use keelway_format::{Action, Change, Refusal, Retention};
use keelway_protocol::{Answer, Draft, Outcome, Question};
use keelway_recover::backup::{in_turn, verify};

/// Returns the steps.
fn resume_as_clients_do(stage: &mut Stage) -> Result<Vec<Change>, Failure> {
    let (user, app) = (stage.via(G), stage.app.clone());
    let Ok(Answer::Policy(policy)) = stage.ask(user, &app, Question::Policy, ms(5_000))? else {
        return Err(Failure::Unexpected("the owner reads the policy"));
    };
    let steps = stage.resumption(user, &policy)?.ok_or(Failure::Unexpected("the owner reads the roster"))?;
    for step in &steps {
        let draft = Draft::new(app.ns, &app.owner, Action::change(step.clone())).in_era(1);
        let sent = stage.send(user, draft, ms(5_000));
        stage.await_outcome(sent)?;
    }
    Ok(steps)
}

#[test]
fn a_member_that_was_too_full_for_a_trim_gives_a_recovery_all_the_rest() {
    const WHOLE: &str = "the backup leaves out no namespace";
    const SAID: &str = "the log says what was trimmed";
    let story = || {
        let mut plan = two_committees(7);
        plan.tuning.reserve_bytes = RESERVE;
        let mut stage = staged(plan, right())?;
        let floor = stage.bid(A, "kept")?;
        stage.settle()?;
        leave_free(&mut stage, C, RESERVE / 3);
        for _ in 0..4 {
            let other = stage.app_under(left());
            stage.create(A, &other)?;
            let user = stage.via(A);
            stage.save(user, other.ns, &other.owner, Action::data("more"))?;
            stage.settle()?;
        }
        expect(stage.replica(C, left()).is_some_and(|c| c.too_full), "C is left behind")?;
        stage.change(Change::Trim { floor })?;
        stage.run_for(ms(20_000))?;
        expect(
            keelway_store::trim_floor(&stage.hosts[C].memory.disk(), stage.app.ns) == Ok(floor),
            "C trims",
        )?;
        let expect_whole = |stage: &mut Stage, node| {
            let file = std::io::Cursor::new(stage.take_backup(node)?.bytes);
            expect(verify(stage.network(), file, &in_turn).is_ok_and(|found| found.unfinished == 0), WHOLE)
        };
        expect_whole(&mut stage, C)?;
        stage.lose(&[A, B])?;
        leave_free(&mut stage, C, 100 * RESERVE);
        stage.settle()?;
        let plan = stage.recover()?;
        stage.settle()?;
        stage.heirs(&plan, left()).into_iter().try_for_each(|node| expect_whole(&mut stage, node))?;
        stage.judge_afresh();
        expect(resume_as_clients_do(&mut stage)?.contains(&Change::Trim { floor }), SAID)?;
        stage.expect_log(G, &stage.app.clone(), &["kept"])
    };
    needs("core.full_members_keep_their_leave", WHOLE, story);
    needs("recover.floors_are_repeated", SAID, story);
}

const STAYS: &str = "it stays deleted";

fn with_a_survivor_that_was_too_full_for_a_deletion(roster: Prefix) -> Result<Stage, Failure> {
    let mut plan = two_committees(7);
    plan.tuning.reserve_bytes = RESERVE;
    let mut stage = staged(plan, roster)?;
    let last = stage.bid(A, "deleted")?;
    stage.settle()?;
    leave_free(&mut stage, C, RESERVE / 3);
    for _ in 0..4 {
        stage.bid(A, "missed")?;
        stage.settle()?;
    }
    expect(stage.replica(C, left()).is_some_and(|c| c.too_full), "C is left behind")?;
    stage.change(Change::Delete)?;
    stage.run_for(ms(20_000))?;
    let floor = keelway_store::trim_floor(&stage.hosts[C].memory.disk(), stage.app.ns);
    expect(floor.is_ok_and(|floor| floor > last), "C drops the entries")?;
    stage.lose(&[A, B])?;
    leave_free(&mut stage, C, 100 * RESERVE);
    stage.settle().map(|()| stage)
}

fn recovered_from_a_member_that_was_too_full_for_a_deletion() -> Result<Stage, Failure> {
    let mut stage = with_a_survivor_that_was_too_full_for_a_deletion(right())?;
    stage.recover()?;
    stage.settle()?;
    stage.judge_afresh();
    Ok(stage)
}

#[test]
fn a_deletion_that_a_full_survivor_has_carried_out_outlasts_a_resume() {
    needs("recover.deletions_are_repeated", STAYS, || {
        let mut stage = recovered_from_a_member_that_was_too_full_for_a_deletion()?;
        resume_as_clients_do(&mut stage)?;
        let outcome = stage.try_bid(G, "too late")?;
        expect(matches!(outcome, Outcome::Refused(Refusal::Deleted { .. })), STAYS)
    });
}

#[test]
fn a_second_plan_records_the_deletion_that_an_interrupted_one_was_to_repeat() {
    needs("recover.unfinished_plans_are_carried_over", STAYS, || {
        let mut stage = with_a_survivor_that_was_too_full_for_a_deletion(left())?;
        stage.renew(&[D, E])?;
        let first = stage.plan_with(PlanInputs::default())?;
        stage.apply_until_recording(&first)?;
        stage.recover_with(PlanInputs { plans: vec![first.plan], ..Default::default() })?;
        stage.settle()?;
        stage.judge_afresh();
        resume_as_clients_do(&mut stage)?;
        let outcome = stage.try_bid(G, "too late")?;
        expect(matches!(outcome, Outcome::Refused(Refusal::Deleted { .. })), STAYS)
    });
}

#[test]
fn a_namespace_whose_deletion_a_full_survivor_has_missed_takes_no_write() {
    holds(|| {
        let mut stage = recovered_from_a_member_that_was_too_full_for_a_deletion()?;
        let frozen = Outcome::NotYet(keelway_format::NotYet::Frozen { era: 1 });
        expect(stage.try_bid(G, "too late")? == frozen, "only its owners can open it again")
    });
}

#[test]
fn a_floor_that_only_a_stopped_nodes_journal_has_stands() {
    const STANDS: &str = "the floor stands";
    for rule in ["core.unapplied_ops_count", "recover.floors_stand"] {
        needs(rule, STANDS, || {
            let mut stage = staged(two_committees(7), right())?;
            let retention = |max_age_ms| Change::SetRetention(Retention { max_age_ms, max_bytes: None });
            stage.change(retention(Some(30_000)))?;
            stage.run_for(ms(10_000))?;
            let (last, app) = (stage.bid(A, "aged")?, stage.app.clone());
            let has_dropped = |world: &World| {
                keelway_store::trim_floor(&world.hosts[A].memory.disk(), app.ns)
                    .is_ok_and(|floor| floor > last)
            };
            expect(stage.run_until(ms(60_000), has_dropped)?, "the bid ages out")?;
            stage.change(retention(None))?;
            stage.run_for(ms(500))?;
            [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
            let backups = vec![Kwb {
                name: "stopped".into(),
                bytes: crate::stored_heads::stopped_backup(&stage, A).into(),
            }];
            expect(!has_dropped(&stage), "no checkpoint has the floor")?;
            stage.renew(&[A, B, C])?;
            stage.recover_with(PlanInputs { backups, ..Default::default() })?;
            stage.judge_afresh();
            stage.reopen(G, 1)?;
            stage.settle()?;
            let user = stage.via(G);
            expect(stage.floor(user, &app)? > last, STANDS)
        });
    }
}
