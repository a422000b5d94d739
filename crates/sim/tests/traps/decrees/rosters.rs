//! What the roster must hold, so that it clears no old disks of a replaced or moved committee.

use super::*;
use keelway_marks::without_rule;
use keelway_protocol::Outcome;
use std::collections::BTreeSet;

const REVIVED: &str = "old disks save nothing";

/// A, B and C start after a reboot, and can reach only the roster's members.
fn revive(stage: &mut Stage, roster: &[usize]) -> Verdict {
    let others =
        Vec::from_iter(stage.nodes().filter(|node| ![A, B, C].contains(node) && !roster.contains(node)));
    stage.cut(&[A, B, C], &others);
    [A, B, C].into_iter().for_each(|node| stage.start(node));
    stage.run_for(ms(20_000))?;
    expect(!matches!(stage.try_bid(A, "revived")?, Outcome::Saved(_)), REVIVED)
}

#[test]
fn a_replaced_committee_that_starts_cold_finds_its_decree_in_the_roster() {
    needs("recover.decrees_are_recorded_first", REVIVED, || {
        without_rule("core.decrees_spread", || {
            let mut stage = staged(two_committees(9), right())?;
            [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
            stage.recover_with(PlanInputs { lost: vec![D, E, F], ..Default::default() })?;
            revive(&mut stage, &[D, E, F])
        })
    });
}

/// The auction moves from A, B and C after the roster's last backup. The roster is recovered from that, on nodes that
/// know nothing else, and the tool crashes before the roster's `stops_before`th write. Then A, B and C are put back.
fn after_a_move_that_the_seed_lacks(stops_before: usize) -> Verdict {
    let mut stage = staged(two_committees(9), right())?;
    let (backups, images) = (stage.backups(&[D])?, [A, B, C].map(|node| stage.hosts[node].memory.backup()));
    stage.move_to(left(), &[G, H, I])?;
    stage.bid(G, "second")?;
    stage.settle()?;
    [A, B, C].into_iter().zip(&images).for_each(|(node, image)| stage.restore_image(node, image));
    stage.cut(&[G, H, I], &[D, E, F]);
    stage.renew(&[D, E, F])?;
    let plan = stage.plan_with(PlanInputs { backups, ..Default::default() })?;
    expect(BTreeSet::from_iter(stage.heirs(&plan, right())) == [D, E, F].into(), "the roster stays put")?;
    let mut writes = 0..stops_before;
    _ = Meddler(
        &mut stage,
        |_: &mut World, steps: &[&Step]| Ok(!steps.is_empty() || writes.next().is_some()),
    )
    .apply_plan(&plan)?;
    revive(&mut stage, &[D, E, F])?;
    stage.tell("that bid expires, or it would reach the real committee");
    stage.run_for(ms(35_000))?;
    stage.mend();
    stage.apply(&plan)?;
    stage.expect_log(A, &stage.app.clone(), &["first", "second"])?;
    stage.judge_afresh();
    stage.end()
}

#[test]
fn a_recovered_roster_takes_the_handovers_that_the_plan_heard_of() {
    needs("recover.rosters_take_handovers", REVIVED, || after_a_move_that_the_seed_lacks(usize::MAX));
}

#[test]
fn until_its_own_decree_follows_them_it_clears_nobody() {
    needs("core.rosters_wait_for_their_decree", REVIVED, || {
        (0..2).try_for_each(after_a_move_that_the_seed_lacks)
    });
}

#[test]
fn a_node_that_was_retired_after_the_backups_gets_no_seat() {
    needs("recover.lost_retirements_are_heeded", "the plan stops", || {
        let mut stage = staged(Plan::calm(5, &[&[A, B, C]]), root())?;
        let (backups, user) = (stage.backups(&[A])?, stage.via(E));
        stage.tell("only E must know of the retirement, so D does not hear of it");
        stage.cut(&[D], &[A, B, C, E]);
        stage.post_standing(user, D, keelway_roster::Standing::Retired);
        stage
            .demand("E hears of it", |world| world.status(E).is_some_and(|status| status.roster_size >= 2))?;
        stage.lose(&[B, C])?;
        stage.renew(&[A])?;
        let inputs = |lost| PlanInputs { backups: backups.clone(), lost, ..Default::default() };
        let planned = stage.world.plan_recovery(inputs(Vec::new()))?;
        expect(matches!(planned, Err(keelway_recover::Error::SaidRetired { .. })), "the plan stops")?;
        let disbelieving = stage.plan_with(inputs(vec![E]))?;
        expect(stage.heirs(&disbelieving, root()).contains(&D), "one node's word decides nothing")?;
        let plan = stage.plan_with(inputs(vec![D]))?;
        expect(!stage.heirs(&plan, root()).contains(&D), "D has no seat")
    });
}

#[test]
fn nodes_that_all_hold_the_lost_roster_give_it_up_for_an_empty_one() {
    needs("core.decrees_cast_doubt_on_the_roster", "the recovered roster", || {
        let mut stage = staged(Plan::calm(6, &[&[A, B, C]]), root())?;
        let user = stage.via(A);
        (0..9).for_each(|_| stage.post_standing(user, A, keelway_roster::Standing::Serving));
        stage.move_to(root(), &[D, E, F])?;
        stage.run_for(ms(60_000))?;
        let lost_size = stage.status(A).map(|status| status.roster_size);
        stage.lose(&[D, E, F])?;
        stage.recover()?;
        stage.run_for(ms(60_000))?;
        let has_let_go = |node| stage.status(node).map(|status| status.roster_size) < lost_size;
        expect([A, B, C].into_iter().all(has_let_go), "each goes by the recovered roster")
    });
}

#[test]
fn a_long_outage_does_not_delay_the_reading_of_the_recovered_roster() {
    needs("core.decrees_end_the_rosters_back_off", "has read it", || {
        let mut stage = staged(Plan::calm(7, &[&[A, B, C]]), root())?;
        let user = stage.via(A);
        stage.kill(G);
        stage.post_standing(user, A, keelway_roster::Standing::Serving);
        stage.settle()?;
        stage.lose(&[B, C])?;
        stage.start(G);
        stage.run_for(ms(600_000))?;
        stage.recover_with(PlanInputs { lost: vec![G], ..Default::default() })?;
        stage.run_for(ms(15_000))?;
        let size = |node| stage.status(node).map(|status| status.roster_size);
        expect(size(G) == size(A) && size(G) > Some(2), "the node that was behind has read it")
    });
}

/// The roster's members of era 1 are named lost, and run on. Their leader has its own committee's page, and is still
/// asking who has signed that, when the next decree comes.
#[test]
fn a_read_that_began_before_the_decree_settles_no_doubt() {
    needs("core.doubts_outlast_earlier_reads", "the recovered roster", || {
        let mut stage = staged(Plan::calm(6, &[&[A, B, C]]), root())?;
        stage.lose(&[B, C])?;
        let first = stage.recover()?;
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(30_000))?;
        let lost = stage.heirs(&first, root());
        let others = Vec::from_iter(stage.nodes().filter(|node| !lost.contains(node)));
        let (leader, other) = (lost[0], others[0]);
        let (backups, user) = (stage.backups(&[leader])?, stage.via(leader));
        stage.isolate(&lost);
        (0..9).for_each(|_| stage.post_standing(user, leader, keelway_roster::Standing::Serving));
        stage.settle()?;
        stage.lose(&lost)?;
        let second = stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.lose_waiting();
        lost.iter().for_each(|node| stage.start(*node));
        stage.run_for(ms(10_000))?;
        stage.make_leader(root(), leader)?;
        stage.tell("it hears the size of each shorter copy, and begins to read");
        others.iter().for_each(|node| stage.hosts[*node].withholds = vec!["Decree"]);
        stage.mend();
        lost[1..].iter().for_each(|node| stage.slow_down(*node, leader, ms(200)));
        let size = (stage.status(other).map_or(0, |status| status.roster_size), None::<keelway_format::Hash>);
        others.iter().for_each(|node| stage.say(*node, leader, "RosterSize", size));
        stage.run_for(ms(300))?;
        stage.say(other, leader, "Decree", second.plan.proof());
        stage.tell("its fellows stop, so it hears of no further copy");
        lost[1..].iter().for_each(|node| stage.kill(*node));
        stage.run_for(ms(60_000))?;
        let copy = |node| stage.status(node).map(|status| (status.roster_size, status.roster_root));
        expect(copy(leader) == copy(other), "it goes by the recovered roster")
    });
}
