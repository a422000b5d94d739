//! Forgetting one range in an index that other committees share.

use super::*;
use keelway_format::Action;

#[test]
fn leaving_a_parent_forgets_nothing_of_a_range_that_awaits_its_seed() {
    needs_beside(
        "core.former_members_await_proof",
        "core.leaving_spares_decreed_ranges",
        "keeps the auction",
        || {
            let mut stage = staged(two_committees(9), right())?;
            stage.carve_auction()?;
            stage.move_to(left(), &[G, H, I])?;
            stage.settle()?;
            stage.lose(&[B, C])?;
            let (plan, held) = (stage.plan_with(PlanInputs::default())?, stage.held(A, stage.app.ns));
            stage.apply_until(&plan, is_clear)?;
            stage.tell("each start goes over the committees that the node has left");
            stage.restart(A);
            stage.settle()?;
            expect(stage.held(A, stage.app.ns) == held, "the survivor keeps the auction")?;
            stage.apply(&plan)?;
            stage.end_in(1, G, &["first"])
        },
    );
}

#[test]
fn a_node_that_clears_a_parent_goes_on_serving_the_kept_child_and_its_other_committee() {
    holds(|| {
        let mut stage = staged(Plan::calm(7, &[&[A, B, C], &[A, D, E]]), right())?;
        let (in_parent, in_other, user) = (stage.app_under(left()), stage.app_under(right()), stage.via(A));
        for app in [&in_parent, &in_other] {
            stage.create(A, app)?;
            stage.save(user, app.ns, &app.owner, Action::data("before"))?;
        }
        stage.carve_auction()?;
        stage.move_auction(&[A, F, G])?;
        stage.world.make_leader(Prefix::whole(stage.app.ns), A)?;
        stage.settle()?;
        stage.lose(&[B, C])?;
        let (plan, app, mut bids) =
            (stage.plan_with(PlanInputs::default())?, stage.app.clone(), vec!["first"]);
        let keep_bidding = |world: &mut World, _: &[&Step]| {
            bids.push("meanwhile");
            world.save(user, app.ns, &app.owner, Action::data("meanwhile")).map(|_| true)
        };
        Meddler(&mut stage, keep_bidding).apply_plan(&plan)?.map_err(tool_failed)?;
        stage.restart(A);
        stage.world.make_leader(Prefix::whole(stage.app.ns), A)?;
        stage.make_leader(right(), A)?;
        stage.expect_log(A, &app, &bids)?;
        [&in_parent, &in_other].into_iter().try_for_each(|app| stage.expect_log(A, app, &["before"]))?;
        stage.judge_afresh();
        stage.resume(user, &in_parent, 1, true)?;
        stage.judge(&[app, in_parent, in_other]).map(drop)
    });
}

#[test]
fn a_survivor_whose_copy_the_seed_holds_writes_no_archive_and_keeps_nothing_it_does_not_serve() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let user = stage.via(D);
        stage.post_standing(user, A, keelway_roster::Standing::Drained);
        stage.run_for(ms(1_000))?;
        let plan = stage.recover()?;
        expect(!stage.heirs(&plan, left()).contains(&A), "the survivor has no seat")?;
        expect(stage.held(A, stage.app.ns).0 == 0, "it has forgotten the auction")?;
        expect(stage.nodes().all(|node| stage.hosts[node].memory.archives().is_empty()), "no node archives")?;
        stage.end_in(1, A, &["first"])
    });
}
