//! How the first members of an era come to sit, and why they do so only once.

use super::*;
use keelway_format::{Action, Change};
use keelway_protocol::{Draft, Outcome};

#[test]
fn members_that_are_put_back_do_not_begin_the_era_again() {
    needs("core.decrees_name_their_starts", "no number is given twice", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        stage.apply_until(&plan, is_clear)?;
        let heirs = stage.heirs(&plan, left());
        let two = Vec::from_iter(heirs.iter().copied().filter(|node| *node != A).take(2));
        let images = Vec::from_iter(two.iter().map(|node| stage.hosts[*node].memory.backup()));
        stage.apply(&plan)?;
        stage.reopen(G, 1)?;
        stage.bid(G, "second")?;
        stage.isolate(&two);
        for (node, image) in two.iter().zip(&images) {
            stage.restore_image(*node, image);
            stage.start(*node);
        }
        stage.apply(&plan)?;
        let resume = Draft::new(
            stage.app.ns,
            &stage.app.owner,
            Action::change(Change::Resume { era: 1, open: false }),
        );
        let user = stage.via(two[0]);
        let write = stage.send(user, resume, ms(10_000));
        expect(!matches!(stage.await_outcome(write)?, Outcome::Saved(_)), "no number is given twice")?;
        stage.mend();
        stage.end_in(1, G, &["first", "second"])
    });
}

#[test]
fn a_plan_that_is_applied_again_changes_nothing_even_after_a_move() {
    holds(|| {
        let mut stage = staged(two_committees(10), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.recover()?;
        stage.reopen(G, 1)?;
        stage.bid(G, "second")?;
        stage.apply(&plan)?;
        stage.bid(G, "third")?;
        let heirs = stage.heirs(&plan, left());
        let others =
            Vec::from_iter(stage.nodes().filter(|node| stage.is_running(*node) && !heirs.contains(node)));
        stage.move_to(left(), &others[..3])?;
        stage.settle()?;
        stage.apply(&plan)?;
        heirs.iter().for_each(|node| stage.restart(*node));
        stage.apply(&plan)?;
        expect(
            heirs.iter().all(|node| stage.replica(*node, left()).is_none()),
            "the first members stay away",
        )?;
        stage.end_in(1, G, &["first", "second", "third"])
    });
}

#[test]
fn a_first_member_that_the_courier_never_reaches_copies_from_its_leader() {
    holds(|| {
        for misses in [
            |step: &Step| matches!(step, Step::Clear { .. }),
            |step: &Step| matches!(step, Step::Load { .. }),
        ] {
            let mut stage = staged(two_committees(7), right())?;
            stage.lose(&[B, C])?;
            let plan = stage.plan_with(PlanInputs::default())?;
            let absent = stage.heirs(&plan, left())[0];
            let stop_it = |world: &mut World, steps: &[&Step]| {
                if steps.iter().any(|step| misses(step)) && world.is_running(absent) {
                    world.kill(absent);
                }
                Ok(true)
            };
            _ = Meddler(&mut stage, stop_it).apply_plan(&plan)?;
            stage.end_in(1, G, &["first"])?;
        }
        Ok(())
    });
}

#[test]
fn a_decree_that_overtakes_a_half_loaded_seed_replaces_it() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let backups = stage.backups(&[A])?;
        let first = stage.plan_with(PlanInputs::default())?;
        stage.apply_until(&first, |steps| steps.iter().any(|step| matches!(step, Step::Load { .. })))?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        expect(stage.apply(&first).is_err(), "the first plan is refused")?;
        stage.end_in(2, G, &["first"])
    });
}

#[test]
fn a_member_sits_only_once_its_seed_would_outlast_a_crash() {
    for is_survivor in [false, true] {
        needs("core.seeds_are_synced", "holds its seed", || {
            let mut stage = staged(two_committees(7), right())?;
            stage.lose(&[B, C])?;
            let plan = stage.plan_with(PlanInputs::default())?;
            let heir = *stage
                .heirs(&plan, left())
                .iter()
                .find(|node| (**node == A) == is_survivor)
                .expect("it has three");
            apply_with_a_held_index(&mut stage, &plan, heir)?;
            stage.restart(heir);
            stage.release(heir);
            expect(
                stage.replica(heir, left()).is_none() || stage.held(heir, stage.app.ns).0 > 0,
                "a member holds its seed",
            )?;
            stage.apply(&plan)?;
            stage.end_in(1, G, &["first"])
        });
    }
}

#[test]
fn a_member_whose_seed_is_ready_only_after_a_move_keeps_no_seat() {
    needs("core.known_charters_end_seats", "the late member stays away", || {
        let mut stage = staged(two_committees(10), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        let heirs = stage.heirs(&plan, left());
        let late = *heirs.iter().rfind(|node| **node != A).expect("it has three");
        apply_with_a_held_index(&mut stage, &plan, late)?;
        stage.reopen(G, 1)?;
        let others =
            Vec::from_iter(stage.nodes().filter(|node| stage.is_running(*node) && !heirs.contains(node)));
        stage.move_to(left(), &others[..3])?;
        stage.bid(late, "second")?;
        stage.release(late);
        stage.run_for(ms(5_000))?;
        expect(stage.replica(late, left()).is_none(), "the late member stays away")?;
        stage.move_to(left(), &heirs)?;
        stage.end_in(1, G, &["first", "second"])
    });
}

/// Applies the plan for a while, during which `heir` loads its seed but cannot store it.
fn apply_with_a_held_index(stage: &mut Stage, plan: &SignedPlan, heir: usize) -> Verdict {
    let mut rounds = None;
    let ns = stage.app.ns;
    let slow_index = |world: &mut World, steps: &[&Step]| {
        // The survivor's turn comes once it has forgotten what it held.
        if rounds.is_none()
            && world.held(heir, ns).0 == 0
            && steps.iter().any(|step| matches!(step, Step::Load { .. }))
        {
            world.hold(heir, keelway_core::Lane::Index);
            rounds = Some(0..10);
        }
        Ok(rounds.as_mut().is_none_or(|left| left.next().is_some()))
    };
    _ = Meddler(stage, slow_index).apply_plan(plan)?;
    Ok(())
}

#[test]
fn chosen_members_stay_chosen() {
    const KEPT: &str = "the era begins on the chosen nodes";
    needs("recover.pins_are_kept", KEPT, || {
        let (mut stage, chosen) = (staged(two_committees(12), right())?, [A, B, G]);
        stage.carve_auction()?;
        stage.move_auction(&chosen)?;
        stage.settle()?;
        stage.lose(&[A, B])?;
        stage.renew(&[A, B])?;
        let plan = stage.recover()?;
        let mut heirs = stage.heirs(&plan, stage.child());
        heirs.sort_unstable();
        expect(heirs == chosen, KEPT)?;
        let is_pinned = |node: &usize| stage.replica(*node, stage.child()).is_some_and(|seat| seat.pinned);
        expect(chosen.iter().all(is_pinned), "balancing will leave them")?;
        stage.end_in(1, F, &["first"])
    });
}

#[test]
fn a_member_that_the_recovered_roster_lacks_bars_no_repair() {
    needs("core.unlisted_members_bar_no_repair", "reaches the members", || {
        let mut plan = Plan { latecomers: vec![G], ..two_committees(7) };
        (plan.tuning.repair.review_every, plan.tuning.repair.dead_after) = (ms(1_000), ms(5_000));
        let mut stage = staged(plan, right())?;
        let backups = stage.backups(&[D])?;
        stage.join(G, A)?;
        stage.move_to(left(), &[A, B, G])?;
        stage.settle()?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.settle()?;
        expect(stage.status(G).is_some_and(|status| !status.listed), "the roster lacks G")?;
        stage.kill(B);
        stage.await_members(left(), |members| members.len() == 3 && !members.contains(&B))?;
        stage.bid(A, "second").map(drop)
    });
}

#[test]
fn a_plan_seats_a_namespace_only_at_its_sites() {
    const STAYS: &str = "it stays at its sites";
    needs("recover.seeds_stay_at_their_sites", STAYS, || {
        let (mut stage, sites) = (staged(two_committees(7), right())?, [A, B, G]);
        let names = sites.iter().map(|node| format!("n{node}")).collect();
        stage.change(Change::set([keelway_format::Setting::Sites(names)]))?;
        stage.bid(A, "second")?;
        stage.settle()?;
        stage.lose(&[A, G])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        expect(stage.heirs(&plan, stage.child()) == [B], STAYS)
    });
}
