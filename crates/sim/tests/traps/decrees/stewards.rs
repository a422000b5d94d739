//! Stewards who sign two decrees for one era, or who change after the last backup.

use super::*;
use keelway_format::recovery::Answer;
use keelway_format::{Action, Change, Owners};
use keelway_recover::Error;

const ASKS: &str = "the plan asks whether era 1 was applied";
const FORKED: &str = "two different decrees";

/// The roster's members lose their disks. Of two decrees of era 1, one replaces the roster's committee. The other also
/// replaces the auction's, since B and C are down, and `holders` store that one. Returns the roster's backup too.
fn rivals(holders: &[usize]) -> Result<(Stage, PlanInputs), Failure> {
    let mut stage = staged(two_committees(7), right())?;
    let inputs = PlanInputs { backups: stage.backups(&[D])?, ..Default::default() };
    stage.renew(&[D, E, F])?;
    let narrow = stage.plan_with(inputs.clone())?;
    stage.lose(&[B, C])?;
    let wide = stage.plan_with(inputs.clone())?;
    stage.isolate(holders);
    for node in [A, D, E, F, G] {
        let plan = if holders.contains(&node) { &wide } else { &narrow };
        let mut answer = Answer::Wait;
        while answer == Answer::Wait {
            answer = stage.call_node(node, Step::Store(plan.plan.proof()), None)?;
            stage.run_for(ms(100))?;
        }
        expect(answer == Answer::Stored, "each node stores one decree")?;
    }
    stage.mend();
    stage.run_for(ms(3_000))?;
    Ok((stage, inputs))
}

fn after_rivals(holders: &[usize]) -> Verdict {
    let (mut stage, inputs) = rivals(holders)?;
    stage.recover_with(inputs)?;
    stage.end_in(2, G, &["first"])
}

#[test]
fn a_later_era_goes_ahead_of_two_rival_decrees() {
    needs("recover.later_eras_settle_rivals", FORKED, || after_rivals(&[A, E]));
}

#[test]
fn the_backups_of_nodes_with_rival_decrees_make_one_plan() {
    needs("recover.backups_may_hold_rivals", FORKED, || after_rivals(&[E, G]));
}

#[test]
fn a_later_era_that_leaves_part_of_a_rival_in_force_is_stopped() {
    holds(|| {
        let (mut stage, inputs) = rivals(&[G])?;
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.cut(&[B, C], &[G]);
        stage.run_for(ms(10_000))?;
        let plan = stage.plan_with(inputs)?;
        let result = stage.world.apply_plan(&plan)?;
        expect(
            matches!(result, Err(Error::PlanAgain(why)) if why.contains("another decree")),
            "it names the rival",
        )
    });
}

#[test]
fn stewards_that_no_backup_knows_recover_the_roster() {
    needs("recover.seeds_take_rotations", "change of stewards", || {
        let mut stage = staged(two_committees(7), right())?;
        let backups = stage.backups(&[D])?;
        let (user, roster, successor) = (stage.via(D), stage.roster.clone(), stage.new_key());
        let rotation = Action::change(Change::SetOwners(Owners::one(successor.public())));
        stage.save(user, roster.ns, &roster.owner, rotation)?;
        stage.roster.owner = successor;
        stage.run_for(ms(30_000))?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.judge_afresh();
        let user = stage.via(D);
        let (owner, heir) = (stage.roster.owner.clone(), stage.new_key());
        stage.save(
            user,
            roster.ns,
            &owner,
            Action::change(Change::SetRecovery(Some(Owners::one(heir.public()).commitment()))),
        )?;
        stage.bid(D, "second")?;
        stage.end()
    });
}

/// A plan is signed while B and C are down, and dropped as they return.
fn with_a_dropped_plan(plan: Plan, roster: Prefix) -> Result<(Stage, SignedPlan), Failure> {
    let mut stage = staged(plan, roster)?;
    stage.lose(&[B, C])?;
    let dropped = stage.plan_with(PlanInputs::default())?;
    [B, C].into_iter().for_each(|node| stage.start(node));
    stage.bid(A, "second")?;
    Ok((stage, dropped))
}

impl Stage {
    fn rotate_stewards(&mut self) -> Verdict {
        let (user, roster, successor) = (self.via(A), self.roster.clone(), self.new_key());
        let rotation = Action::change(Change::SetOwners(Owners::one(successor.public())));
        self.save(user, roster.ns, &roster.owner, rotation)?;
        self.roster.owner = successor;
        self.run_for(ms(30_000))
    }
}

#[test]
fn a_dropped_plan_of_former_stewards_bars_no_recovery() {
    needs("recover.spent_decrees_may_be_refused", "had been replaced", || {
        let (mut stage, dropped) = with_a_dropped_plan(Plan::calm(3, &[&[A, B, C]]), root())?;
        stage.rotate_stewards()?;
        stage.renew(&[B, C])?;
        stage.recover_with(PlanInputs { earlier: vec![dropped.plan.proof()], ..Default::default() })?;
        stage.end_in(2, A, &["first", "second"])
    });
}

/// Demands that a plan with these inputs asks about era 1, and nothing else.
fn expect_question(stage: &mut Stage, mut inputs: PlanInputs) -> Verdict {
    let running = Vec::from_iter(stage.nodes().filter(|node| stage.is_running(*node)));
    inputs.backups.extend(stage.backups(&running)?);
    let planned = stage.world.plan_recovery(inputs)?;
    expect(matches!(planned, Err(Error::InDoubt(doubts)) if doubts.0.iter().map(|one| one.era).eq([1])), ASKS)
}

/// After a dropped plan for the auction's committee, the power fails and the roster's members lose their disks. So do
/// those that the plan seated, but for the auction's own, if `is_unwitnessed`.
fn after_a_dropped_plan(is_unwitnessed: bool) -> Result<(Stage, PlanInputs), Failure> {
    let (mut stage, dropped) = with_a_dropped_plan(two_committees(7), right())?;
    let backups = stage.backups(&[D])?;
    stage.nodes().for_each(|node| stage.cut_power(node));
    let heirs = stage.heirs(&dropped, left()).into_iter().filter(|_| is_unwitnessed);
    stage.renew(&Vec::from_iter(heirs.chain([D, E, F])))?;
    stage.nodes().for_each(|node| stage.start(node));
    stage.run_for(ms(3_000))?;
    Ok((stage, PlanInputs { backups, signed: vec![dropped.plan.proof()], ..Default::default() }))
}

fn keeps_the_auction_once_told(is_unwitnessed: bool) -> Verdict {
    let (mut stage, inputs) = after_a_dropped_plan(is_unwitnessed)?;
    expect_question(&mut stage, inputs.clone())?;
    let plan = stage.recover_with(PlanInputs { never_applied: vec![1], ..inputs })?.plan;
    expect(plan.decree().era == 2 && !plan.decree().replaces(&left()), "the auction's committee is kept")?;
    stage.judge_afresh();
    if is_unwitnessed {
        stage.tell("A has lost its disk and the others have rebooted, so `status` asks for their vouches");
        [B, C].into_iter().for_each(|node| _ = stage.command(node, keelway_core::Command::Vouch));
    }
    stage.bid(A, "third")?;
    stage.expect_log(A, &stage.app.clone(), &["first", "second", "third"])?;
    stage.end()
}

#[test]
fn a_dropped_plan_whose_members_have_lost_their_disks_freezes_nothing() {
    needs("recover.plans_ask_what_was_applied", ASKS, || keeps_the_auction_once_told(true));
}

#[test]
fn no_members_disk_shows_that_a_plan_was_dropped() {
    holds(|| keeps_the_auction_once_told(false));
}

#[test]
fn a_plan_asks_nothing_of_one_whose_committees_are_lost_either_way() {
    holds(|| {
        let (mut stage, dropped) = with_a_dropped_plan(Plan::calm(7, &[&[A, B, C]]), root())?;
        stage.settle()?;
        stage.renew(&[B, C])?;
        stage.recover_with(PlanInputs { signed: vec![dropped.plan.proof()], ..Default::default() })?;
        stage.end_in(2, A, &["first", "second"])
    });
}

#[test]
fn a_plan_asks_of_one_that_would_undo_a_later_move() {
    holds(|| {
        let (mut stage, dropped) = with_a_dropped_plan(Plan::calm(7, &[&[A, B, C]]), root())?;
        stage.world.carve(root(), stage.child())?;
        stage.move_auction(&[E, F, G])?;
        stage.settle()?;
        stage.renew(&[B, C, F, G])?;
        expect_question(&mut stage, PlanInputs { signed: vec![dropped.plan.proof()], ..Default::default() })
    });
}

#[test]
fn a_node_that_knows_of_a_lost_change_of_stewards_says_so_and_can_rejoin_on_a_new_disk() {
    holds(|| {
        let mut stage = staged(Plan::calm(3, &[&[A, B, C]]), root())?;
        let (backups, founder) = (stage.backups(&[B])?, stage.roster.owner.clone());
        stage.rotate_stewards()?;
        stage.roster.owner = founder;
        stage.lose(&[A])?;
        stage.renew(&[B, C])?;
        // A client that knows of the change refuses the decree too, until it is restarted.
        stage.dismiss_all();
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.start(A);
        stage.run_for(ms(30_000))?;
        expect(
            keelway_marks::take_marks().contains("core.refused_decree_is_reported"),
            "A tells its operator",
        )?;
        stage.renew(&[A])?;
        stage.move_to(root(), &[A, B, C])?;
        stage.end_in(1, A, &["first"])
    });
}

#[test]
fn a_node_takes_a_decree_whose_signers_a_lost_rotation_left_in_office() {
    needs("core.present_stewards_need_no_lineage", "A stores the decree", || {
        let mut stage = staged(Plan::calm(3, &[&[A, B, C]]), root())?;
        let (backups, user, roster) = (stage.backups(&[B])?, stage.via(A), stage.roster.clone());
        let both = Owners::new(1, vec![roster.owner.public(), stage.new_key().public()]);
        stage.save(user, roster.ns, &roster.owner, Action::change(Change::SetOwners(both)))?;
        stage.settle()?;
        stage.lose(&[A])?;
        stage.renew(&[B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.start(A);
        stage.run_for(ms(30_000))?;
        let held = stage.call_node(A, Step::Decree { era: 1 }, None)?;
        expect(matches!(held, Answer::Decree(Some(_))), "A stores the decree")?;
        stage.move_to(root(), &[A, B, C])?;
        stage.end_in(1, A, &["first"])
    });
}

#[test]
fn later_stewards_recover_with_no_backup_of_the_roster_and_no_node_that_knows_them() {
    needs("recover.backups_know_the_stewards", "change of stewards", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.rotate_stewards()?;
        let backups = stage.backups(&[A])?;
        stage.renew(&[A, B, C, D, E, F, G])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn a_plan_that_the_roster_never_recorded_counts_for_nothing_whoever_may_have_tried_it() {
    needs("recover.unrecorded_decrees_never_began", "nothing is lost", || {
        let (mut stage, dropped) = with_a_dropped_plan(two_committees(7), right())?;
        stage.tell("the auction's committee has a majority, and waits for C after a power cut");
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(3_000))?;
        let (backups, signed) = (stage.backups(&[A, B])?, vec![dropped.plan.proof()]);
        let planned = stage.world.plan_recovery(PlanInputs { backups, signed, ..Default::default() })?;
        expect(matches!(planned, Err(Error::NothingLost)), "nothing is lost")
    });
}

#[test]
fn a_plan_that_a_sole_steward_applied_from_another_home_stays_in_force() {
    holds(|| {
        let mut stage = staged(two_committees(6), right())?;
        let (backups, image) = (stage.backups(&[A])?, stage.hosts[D].memory.backup());
        stage.lose(&[A, B, C])?;
        let applied = stage.recover_with(PlanInputs { backups, ..Default::default() })?.plan;
        stage.nodes().for_each(|node| stage.cut_power(node));
        stage.restore_image(D, &image);
        [A, B, C, D].into_iter().for_each(|node| stage.start(node));
        stage.renew(&[E, F])?;
        stage.tell("the first home knows only that it has signed the plan");
        let inputs = PlanInputs { signed: vec![applied.proof()], ..Default::default() };
        expect_question(&mut stage, inputs.clone())?;
        let second = stage.plan_with(PlanInputs { earlier: vec![applied.proof()], ..inputs })?;
        expect(second.plan.decree().replaces(&left()), "the replaced committee does not go on")
    });
}

#[test]
#[ignore = "open: lost-rotation-bars-returning-node"]
fn a_node_that_knows_the_signers_as_former_stewards_rejoins() {
    holds(|| {
        let mut stage = staged(Plan::calm(3, &[&[A, B, C]]), root())?;
        let (backups, founder) = (stage.backups(&[B])?, stage.roster.owner.clone());
        stage.rotate_stewards()?;
        stage.roster.owner = founder;
        stage.lose(&[A])?;
        stage.renew(&[B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.start(A);
        stage.run_for(ms(30_000))?;
        let held = stage.call_node(A, Step::Decree { era: 1 }, None)?;
        expect(matches!(held, Answer::Decree(Some(_))), "A stores the decree")
    });
}

#[test]
fn a_plan_that_a_later_one_has_dropped_begins_no_era() {
    needs("recover.later_decrees_end_plans", "plan again", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let first = stage.plan_with(PlanInputs::default())?;
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.settle()?;
        stage.lose(&[D, E])?;
        stage.settle()?;
        stage.recover_with(PlanInputs { earlier: vec![first.plan.proof()], ..Default::default() })?;
        [D, E].into_iter().for_each(|node| stage.start(node));
        stage.lose(&[B, C])?;
        expect(matches!(stage.world.apply_plan(&first)?, Err(Error::PlanAgain(_))), "it says to plan again")
    });
}

#[test]
fn a_remembered_decree_does_not_hide_the_loss_of_a_committee_that_a_later_one_has_kept() {
    const REPLACED: &str = "the kept committee is replaced";
    needs("recover.kept_committees_overrule_decrees", REPLACED, || {
        let (mut stage, dropped) = with_a_dropped_plan(two_committees(9), right())?;
        stage.carve_auction()?;
        stage.move_to(left(), &[G, H, I])?;
        stage.settle()?;
        let backups = stage.backups(&[A])?;
        stage.renew(&[G, H, I])?;
        let earlier = vec![dropped.plan.proof()];
        stage.recover_with(PlanInputs { earlier: earlier.clone(), ..Default::default() })?;
        stage.move_to(left(), &[G, H, I])?;
        stage.settle()?;
        stage.tell("the auction's committee loses its disks, and the roster is recovered with it");
        let mut backups = [backups, stage.backups(&[D])?].concat();
        stage.renew(&[A, B, C, D, E, F])?;
        backups.extend(stage.backups(&Vec::from_iter(stage.nodes()))?);
        let planned = stage.world.plan_recovery(PlanInputs { backups, earlier, ..Default::default() })?;
        expect(planned.is_ok_and(|plan| plan.plan.decree().replaces(&stage.child())), REPLACED)
    });
}
