//! An `apply` whose nodes are not as its plan or its first run found them.

use super::*;
use keelway_recover::Error;

const RESERVE: u64 = 1 << 20;

/// The auction is to be seated on A, which survives, and on the two nodes that this returns.
fn planned() -> Result<(Stage, SignedPlan, Vec<usize>), Failure> {
    let mut plan = two_committees(7);
    plan.tuning.reserve_bytes = RESERVE;
    let mut stage = staged(plan, right())?;
    stage.lose(&[B, C])?;
    let plan = stage.plan_with(PlanInputs::default())?;
    let mut others = stage.heirs(&plan, left());
    others.retain(|node| *node != A);
    expect(others.len() == 2, "the survivor has a seat")?;
    Ok((stage, plan, others))
}

fn leave_free(stage: &Stage, node: usize, bytes: u64) {
    let memory = &stage.hosts[node].memory;
    memory.set_capacity(memory.used_bytes().saturating_add(bytes));
}

#[test]
fn an_era_has_not_begun_if_most_members_have_lost_their_disks_again() {
    needs("core.members_on_new_disks_say_so", "plan again", || {
        let (mut stage, plan, others) = planned()?;
        stage.apply_until(&plan, is_clear)?;
        let mut unswapped = others.clone();
        let swap = |world: &mut World, steps: &[&Step]| {
            for node in unswapped.extract_if(.., |_| is_clear(steps)) {
                world.wipe(node);
                world.start(node);
                world.run_for(ms(15_000))?;
            }
            Ok(true)
        };
        let first = Meddler(&mut stage, swap).apply_plan(&plan)?;
        for applied in [first, stage.world.apply_plan(&plan)?] {
            expect(matches!(applied, Err(Error::SeatsLost(_))), "it says to plan again")?;
        }
        expect(stage.has_archived(A, "first"), "the survivor forgets nothing unarchived")?;
        stage.recover()?;
        stage.end_in(2, G, &["first"])
    });
}

#[test]
fn a_repeat_needs_no_archive_that_the_first_run_did_not() {
    needs("recover.repeats_ask_for_holdings", "cannot archive", || {
        let (mut stage, plan, _) = planned()?;
        stage.apply_until(&plan, |steps| steps.iter().any(|step| matches!(step, Step::Load { .. })))?;
        leave_free(&stage, A, RESERVE * 3 / 4);
        stage.apply(&plan)?;
        leave_free(&stage, A, u64::MAX);
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn a_member_with_no_room_for_the_seed_holds_up_no_other() {
    needs("recover.refusals_stop_no_other_node", "are seated", || {
        let (mut stage, plan, others) = planned()?;
        leave_free(&stage, others[0], RESERVE / 3);
        stage.restart(others[0]);
        let applied = stage.world.apply_plan(&plan)?;
        expect(matches!(applied, Err(Error::Refused { .. })), "the refusal is reported")?;
        let is_seated = |node| stage.replica(node, left()).is_some();
        expect(is_seated(A) && is_seated(others[1]), "the other two are seated")?;
        stage.reopen(A, 1)
    });
}

#[test]
fn a_repeat_does_not_found_a_committee_again_once_it_has_moved() {
    needs("recover.moved_committees_get_no_seed", "founded once", || {
        let mut stage = staged(Plan::calm(9, &[&[A, B, C]]), root())?;
        let mut images = Vec::from_iter(stage.hosts.iter().map(|host| host.memory.backup()));
        stage.lose(&[B, C])?;
        let plan = stage.recover()?;
        let first = stage.heirs(&plan, root());
        images[first[0]] = stage.hosts[first[0]].memory.backup();
        let next = Vec::from_iter((D..=I).filter(|node| !first.contains(node)).take(3));
        stage.move_to(root(), &next)?;
        stage.settle()?;
        stage.isolate(&first);
        for node in &first {
            stage.cut_power(*node);
            stage.restore_image(*node, &images[*node]);
            stage.start(*node);
        }
        stage.settle()?;
        // The tool may ask them for the roster, and give up.
        _ = stage.world.apply_plan(&plan)?;
        expect(
            first[1..].iter().all(|node| stage.replica(*node, root()).is_none_or(|one| one.last_index == 0)),
            "the era is founded once",
        )?;
        stage.mend();
        stage.settle()?;
        stage.apply(&plan)
    });
}

#[test]
fn a_repeat_after_a_move_leaves_no_member_with_half_a_seed() {
    use keelway_format::recovery::{Answer, Stage::Done};
    needs("recover.begun_seeds_are_finished", "is done", || {
        let (mut stage, plan, others) = planned()?;
        stage.apply_until(&plan, |steps| steps.iter().any(|step| matches!(step, Step::Load { .. })))?;
        stage.settle()?;
        stage.lose(&others[..1])?;
        stage.apply(&plan)?;
        let spare = (D..=G).find(|node| !others.contains(node)).expect("some node has no seat");
        stage.move_to(left(), &[A, others[1], spare])?;
        stage.start(others[0]);
        stage.apply(&plan)?;
        let reached = stage.call_node(others[0], Step::Stage { era: 1, committee: left() }, None)?;
        expect(reached == Answer::Stage(Done), "the member that was loading is done")
    });
}
