//! What a decree replaces, and what must hold before its era begins.

use super::*;
use keelway_core::Lane;
use keelway_format::recovery::{Answer, Stage as Reached};
use keelway_format::{Action, Change, Owners, decode};
use keelway_marks::without_rule;
use keelway_protocol::Outcome;
use keelway_recover::Error;
use keelway_roster::Record;

fn is_saved(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Saved(_))
}

#[test]
fn a_survivor_and_one_returning_member_save_nothing() {
    needs("core.decrees_stop_replicas", OLD_ERA_SAVES, || {
        // The survivor would also tell the other of the decree, and drop its messages.
        let unaided =
            |script| without_rule("core.decrees_spread", || without_rule("core.eras_do_not_mix", script));
        unaided(|| {
            let mut stage = staged(two_committees(7), right())?;
            stage.lose(&[B, C])?;
            let plan = stage.plan_with(PlanInputs::default())?;
            stage.apply_until(&plan, is_clear)?;
            stage.isolate(&[A, B]);
            stage.start(B);
            expect(!is_saved(stage.try_bid(B, "late")?), OLD_ERA_SAVES)
        })
    });
}

#[test]
fn a_node_says_that_it_has_stored_a_decree_only_once_a_crash_cannot_undo_that() {
    needs("core.decrees_are_synced", "stays stopped", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        stage.hold(A, Lane::Index);
        for round in 0.. {
            if round == 10 {
                stage.release(A);
            }
            if stage.call_node(A, Step::Store(plan.plan.proof()), None)? == Answer::Stored {
                break;
            }
            stage.run_for(ms(100))?;
        }
        stage.restart(A);
        expect(stage.replica(A, left()).is_none(), "the replica stays stopped")
    });
}

/// B comes back for long enough to save a bid with A.
fn save_once_more(world: &mut World, app: &App) -> Verdict {
    world.start(B);
    let user = world.user(&[A], false);
    world.save(user, app.ns, &app.owner, Action::data("second"))?;
    world.run_for(ms(1_000))?;
    world.kill(B);
    world.run_for(ms(3_000))
}

#[test]
fn a_write_that_is_saved_after_the_plan_is_made_calls_for_another_plan() {
    needs("recover.seeds_are_checked_again", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let (plan, app) = (stage.plan_with(PlanInputs::default())?, stage.app.clone());
        save_once_more(&mut stage, &app)?;
        let era = match stage.world.apply_plan(&plan)? {
            Ok(_) => 1,
            Err(_) => stage.recover()?.plan.decree().era,
        };
        stage.end_in(era, G, &["first", "second"])
    });
}

#[test]
fn so_does_one_that_is_saved_just_before_the_replicas_stop_and_those_still_hold_it() {
    needs("recover.stopped_nodes_are_heard_again", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let (plan, mut app) = (stage.plan_with(PlanInputs::default())?, Some(stage.app.clone()));
        let before_the_roster = |world: &mut World, steps: &[&Step]| {
            app.take_if(|_| steps.is_empty()).map_or(Ok(()), |app| save_once_more(world, &app)).map(|()| true)
        };
        let era = match Meddler(&mut stage, before_the_roster).apply_plan(&plan)? {
            Ok(_) => 1,
            Err(Error::PlanAgain(_)) => stage.recover()?.plan.decree().era,
            Err(other) => return Err(tool_failed(other)),
        };
        stage.end_in(era, G, &["first", "second"])
    });
}

#[test]
fn a_child_that_no_source_knew_of_is_replaced_as_soon_as_its_members_meet_any_informed_node() {
    needs("core.decrees_spread", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(7), right())?;
        let backups = stage.backups(&[A])?;
        stage.carve_auction()?;
        stage.bid(A, "in the child")?;
        stage.settle()?;
        stage.lose(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.run_for(ms(3_000))?;
        stage.tell("they come back, and reach neither the roster nor the new committee");
        stage.cut(&[A, B, C], &[D, E, F]);
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(30_000))?;
        expect(!is_saved(stage.try_bid(A, "late")?), OLD_ERA_SAVES)?;
        stage.mend();
        stage.tell("a namesake can be born on the same nodes");
        stage.move_to(left(), &[A, B, C])?;
        stage.carve_auction()?;
        expect(stage.has_archived(A, "in the child"), "the child's entries are archived")?;
        stage.end_in(1, A, &["first"])
    });
}

/// The auction's own committee stays on A, B and C. Its parent moves to G, H and I, is lost there, and is recovered.
fn kept_child() -> Result<Stage, Failure> {
    let mut stage = staged(two_committees(9), right())?;
    stage.carve_auction()?;
    stage.move_to(left(), &[G, H, I])?;
    stage.bid(A, "second")?;
    stage.settle()?;
    stage.lose(&[G, H, I])?;
    let plan = stage.plan_with(PlanInputs::default())?;
    stage.world.apply_plan(&plan)?.map_err(tool_failed)?;
    Ok(stage)
}

#[test]
fn a_child_whose_majority_answers_is_kept_and_never_frozen() {
    needs("recover.living_children_are_kept", "needs no recovery", || {
        let mut stage = kept_child()?;
        for via in [A, D] {
            stage.bid(via, "later")?;
        }
        stage.tell("both can move, and neither forgets or copies the other's namespaces");
        stage.move_to(left(), &[A, B, D])?;
        stage.move_auction(&[A, D, E])?;
        stage.move_to(left(), &[C, E, F])?;
        stage.expect_log(F, &stage.app.clone(), &["first", "second", "later", "later"])?;
        stage.judge_afresh();
        stage.end()
    });
}

#[test]
fn a_kept_child_that_only_its_parent_knew_tells_the_roster_where_it_is() {
    needs("core.kept_children_are_posted", "the roster holds", || {
        let mut stage = kept_child()?;
        stage.run_for(ms(30_000))?;
        let user = stage.via(D);
        let read = stage.world.call(user, Command::Read(Read::new(stage.world.network())));
        stage.demand("the roster is read", |world| world.reading(read).end.is_some())?;
        let records =
            stage.reading(read).entries.iter().filter_map(|entry| decode(entry.write.payload()?).ok());
        let mut handovers =
            records.flat_map(|record| if let Record::Handovers(all) = record { all } else { Vec::new() });
        expect(handovers.any(|one| one.item.committee == stage.child()), "the roster holds the child's birth")
    });
}

#[test]
fn whoever_has_only_the_decree_cannot_make_a_node_forget() {
    needs("core.only_couriers_clear", "keeps the auction", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        stage.apply_until(&plan, is_clear)?;
        let (held, stranger) = (stage.held(A, stage.app.ns), stage.new_key());
        for key in [None, Some(&stranger)] {
            stage.call_node(A, Step::Clear { era: 1, committee: left(), archive: false }, key)?;
        }
        stage.run_for(ms(10_000))?;
        let is_stored = stage.call_node(A, Step::Stage { era: 1, committee: left() }, None)?
            == Answer::Stage(Reached::Stored);
        expect(is_stored && stage.held(A, stage.app.ns) == held, "the survivor keeps the auction")
    });
}

#[test]
fn nobody_can_list_the_namespaces_of_a_committee_that_works() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        for committee in [root(), left(), stage.child()] {
            let step = Step::Holdings {
                committee,
                keeps: Vec::new(),
                from: Default::default(),
                digest: Default::default(),
            };
            let mut answer = Answer::Wait;
            while answer == Answer::Wait {
                stage.run_for(ms(100))?;
                answer = stage.call_node(B, step.clone(), None)?;
            }
            expect(matches!(answer, Answer::Refused(_)), "the digest is refused")?;
        }
        Ok(())
    });
}

#[test]
fn former_stewards_stop_no_committee() {
    needs("core.former_stewards_decree_nothing", "is refused", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        [B, C].into_iter().for_each(|node| stage.start(node));
        let (user, roster, successor) = (stage.via(D), stage.roster.clone(), stage.new_key());
        stage.save(
            user,
            roster.ns,
            &roster.owner,
            Action::change(Change::SetOwners(Owners::one(successor.public()))),
        )?;
        stage.run_for(ms(30_000))?;
        let answer = stage.call_node(A, Step::Store(plan.plan.proof()), None)?;
        expect(matches!(answer, Answer::Refused(_)), "the decree is refused")?;
        stage.bid(A, "second").map(drop)
    });
}

#[test]
fn the_roster_alone_proves_a_decree_by_the_founders_successors_even_after_a_restart() {
    holds(|| {
        without_rule("core.decrees_spread", || {
            let mut stage = staged(two_committees(7), right())?;
            let (user, roster) = (stage.via(D), stage.roster.clone());
            let successor = stage.new_key();
            let owners = Owners::one(successor.public());
            let rotations = [
                (&roster.owner, Change::SetRecovery(Some(owners.commitment()))),
                (&successor, Change::Recover(owners)),
            ];
            for (signer, change) in rotations {
                stage.save(user, roster.ns, signer, Action::change(change))?;
            }
            stage.roster.owner = successor;
            stage.run_for(ms(30_000))?;
            stage.lose(&[B, C])?;
            stage.recover()?;
            stage.hosts.iter_mut().for_each(|host| host.withholds.push("Decree"));
            stage.start(B);
            stage.demand("B stops its replica", |world| world.replica(B, left()).is_none())
        })
    });
}

#[test]
fn large_calls_from_strangers_use_up_their_budget_which_then_comes_back() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let (committee, keeps) = (left(), vec![stage.child(); 100_000]);
        let step = Step::Holdings { committee, keeps, from: Default::default(), digest: Default::default() };
        expect(matches!(stage.call_node(G, step, None)?, Answer::Refused(_)), "so many keeps are refused")?;
        expect(
            stage.call_node(G, Step::Decree { era: 1 }, None)? == Answer::Wait,
            "the next call must wait",
        )?;
        stage.bid(G, "second")?;
        stage.run_for(ms(5_000))?;
        expect(
            stage.call_node(G, Step::Decree { era: 1 }, None)? == Answer::Decree(None),
            "it is answered later",
        )
    });
}

#[test]
#[ignore = "fails: a plan's calls are unsigned, so they share one budget with everybody's"]
fn a_strangers_calls_do_not_slow_a_plan() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let (committee, keeps) = (left(), vec![stage.child(); 100_000]);
        let step = Step::Holdings { committee, keeps, from: Default::default(), digest: Default::default() };
        stage.call_node(G, step, None)?;
        let steward = stage.roster.owner.clone();
        let answer = stage.call_node(G, Step::Decree { era: 1 }, Some(&steward))?;
        expect(answer == Answer::Decree(None), "the steward is answered at once")
    });
}

#[test]
fn a_move_that_is_certified_after_the_plan_is_made_calls_for_another_plan() {
    const STOPS: &str = "the plan is found out of date";
    needs("recover.charters_are_checked_again", STOPS, || {
        let mut stage = staged(two_committees(9), right())?;
        stage.lose(&[A, B, C])?;
        let backups = stage.backups(&[A])?;
        let plan = stage.plan_with(PlanInputs { backups, ..Default::default() })?;
        stage.tell("the committee comes back for long enough to carve the auction out and save a bid");
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.carve_auction()?;
        stage.bid(D, "second")?;
        stage.settle()?;
        stage.lose(&[A, B, C])?;
        expect(matches!(stage.world.apply_plan(&plan)?, Err(Error::PlanAgain(_))), STOPS)
    });
}

#[test]
fn a_survivor_that_is_put_back_during_the_checks_is_stopped_again_before_the_era_begins() {
    needs("recover.nodes_hold_the_decree_at_once", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let (plan, image) = (stage.plan_with(PlanInputs::default())?, stage.hosts[A].memory.backup());
        let (mut has_stored, mut image) = (false, Some(image));
        let put_back = |world: &mut World, steps: &[&Step]| {
            has_stored |= steps.iter().any(|step| matches!(step, Step::Store(_)));
            let is_checking = has_stored && steps.iter().any(|step| matches!(step, Step::Holdings { .. }));
            if let Some(image) = image.take_if(|_| is_checking) {
                world.cut(&[A], &[D, E, F, G]);
                world.restore_image(A, &image);
                world.start(A);
            }
            Ok(!is_clear(steps))
        };
        let stopped = Meddler(&mut stage, put_back).apply_plan(&plan)?;
        expect(matches!(stopped, Err(Error::Stopped(_))), "the tool goes on to begin the era")?;
        expect(stage.replica(A, left()).is_none(), OLD_ERA_SAVES)
    });
}
