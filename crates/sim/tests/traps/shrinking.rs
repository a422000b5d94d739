//! Changes of members that would leave a committee too few, or that an operator wants kept.

use crate::seizures;
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Change, Placement};
use keelway_sim::{Failure, Plan, ms};

fn five_with_two_dead(dead: [usize; 2]) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
    let child = stage.child();
    stage.carve(root(), child)?;
    stage.make_leader(child, A)?;
    stage.bid(A, "on all five")?;
    stage.open_roster(A)?;
    dead.into_iter().for_each(|node| stage.cut_power(node));
    Ok(stage)
}

fn ask_for(stage: &mut Stage, members: u8) -> Verdict {
    stage.change(Change::SetPlacement(Placement { members: Some(members), ..Placement::default() })).map(drop)
}

#[test]
fn a_change_waits_for_a_live_majority_of_the_new_members() {
    needs("raft.new_voters_are_mustered", STUCK, || {
        let mut stage = five_with_two_dead([D, E])?;
        ask_for(&mut stage, 3)?;
        let (committee, nodes) = (stage.child(), [A, D, E].map(|node| stage.key_of(node)).to_vec());
        expect(stage.command(A, Command::Move { committee, nodes }), "the move is taken")?;
        stage.run_for(ms(5_000))?;
        stage.bid(A, "on the three that live")?;
        stage.end()
    });
}

#[test]
fn a_committee_that_shrinks_lets_its_dead_go() {
    needs("core.absent_members_go_first", STUCK, || {
        for dead in [[B, C], [B, D], [B, E], [C, D], [C, E], [D, E]] {
            let mut stage = five_with_two_dead(dead)?;
            ask_for(&mut stage, 3)?;
            let (child, dead) = (stage.child(), dead.map(|node| stage.key_of(node)));
            stage.insist("three live members", |world| {
                let seat = world.replica(A, child).filter(|seat| seat.outgoing.is_empty());
                seat.is_some_and(|seat| seat.members.iter().all(|member| !dead.contains(member)))
            })?;
            stage.bid(A, "on the three that live")?;
            stage.end()?;
        }
        Ok(())
    });
}

/// D, E and F were chosen, and two more have been added.
fn three_chosen_of_five() -> Result<Stage, Failure> {
    let mut stage = Stage::with(plan().near(D, [E, F]))?;
    let child = stage.child();
    stage.carve(root(), child)?;
    stage.create(A, &stage.roster.clone())?;
    stage.move_to(child, &[D, E, F])?;
    ask_for(&mut stage, 5)?;
    stage.await_members(child, |members| members.len() == 5)?;
    stage.run_for(ms(15_000))?;
    stage.make_leader(child, D)?;
    Ok(stage)
}

fn shrink_to_three(stage: &mut Stage) -> Result<Vec<usize>, Failure> {
    let child = stage.child();
    ask_for(stage, 3)?;
    stage.await_members(child, |members| members.len() == 3)?;
    Ok(stage.members(child))
}

#[test]
fn a_pinned_committee_that_shrinks_keeps_a_chosen_member_that_only_seems_absent() {
    const KEPT: &str = "the chosen members stay";
    needs("core.chosen_members_are_asked_before_they_go", KEPT, || {
        for (restarted, away_ms) in [(E, 0), (E, 3_000), (E, 15_000), (E, 20_000), (D, 0), (D, 3_000)] {
            let mut stage = three_chosen_of_five()?;
            stage.kill(restarted);
            stage.run_for(ms(away_ms))?;
            stage.start(restarted);
            stage.run_for(ms(500))?;
            expect(shrink_to_three(&mut stage)? == [D, E, F], KEPT)?;
            stage.end()?;
        }
        Ok(())
    });
}

#[test]
fn a_pinned_committee_that_shrinks_lets_a_dead_chosen_member_go() {
    holds(|| {
        let mut stage = three_chosen_of_five()?;
        stage.kill(E);
        stage.run_for(ms(500))?;
        let members = shrink_to_three(&mut stage)?;
        expect([D, E, F].map(|node| members.contains(&node)) == [true, false, true], "only E goes")?;
        stage.end()
    });
}

#[test]
fn a_pinned_committee_that_grows_and_shrinks_again_keeps_the_chosen_members() {
    const KEPT: &str = "the chosen members stay";
    needs("core.chosen_members_outlast_added_ones", KEPT, || {
        let mut stage = Stage::with(plan().near(D, [E, F]))?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.create(A, &stage.roster.clone())?;
        stage.move_to(child, &[D, E, F])?;
        for size in [5, 3] {
            ask_for(&mut stage, size)?;
            stage.await_members(child, |members| members.len() == usize::from(size))?;
            stage.run_for(ms(15_000))?;
        }
        expect(stage.members(child) == [D, E, F], KEPT)?;
        stage.end()
    });
}

#[test]
fn it_keeps_them_though_one_operator_runs_them_all() {
    const KEPT: &str = "the chosen members stay";
    needs("core.growth_can_be_undone", KEPT, || {
        let mut plan = plan();
        plan.colleagues.extend([(E, D), (F, D)]);
        let mut stage = Stage::with(plan)?;
        let committee = stage.child();
        stage.carve(root(), committee)?;
        stage.create(A, &stage.roster.clone())?;
        let consent = seizures::move_to(&stage, committee, 0, &[D, E, F]).sign(&stage.app.owner);
        expect(seizures::order(&mut stage, committee, &[D, E, F], vec![consent])?, "the order is taken")?;
        stage.await_members(committee, |members| members == [D, E, F])?;
        for size in [5, 3] {
            ask_for(&mut stage, size)?;
            stage.await_members(committee, |members| members.len() == usize::from(size))?;
            stage.run_for(ms(15_000))?;
        }
        expect(stage.members(committee) == [D, E, F], KEPT)?;
        stage.end()
    });
}

#[test]
fn a_move_leaves_as_many_members_as_are_asked_for() {
    const REFUSED: &str = "too few are refused";
    needs("core.moves_keep_the_size", REFUSED, || {
        let mut stage = Stage::new()?;
        let nodes = vec![stage.key_of(A)];
        expect(!stage.command(A, Command::Move { committee: root(), nodes }), REFUSED)?;
        let committee = stage.child();
        stage.carve(root(), committee)?;
        ask_for(&mut stage, 5)?;
        let nodes = [D, E, F].map(|node| stage.key_of(node)).to_vec();
        expect(!stage.command_leader(committee, Command::Move { committee, nodes }), REFUSED)?;
        stage.end()
    });
}

#[test]
fn a_move_is_pinned_though_an_old_member_is_down() {
    const PINNED: &str = "the members are pinned";
    holds(|| {
        let mut stage = Stage::new()?;
        stage.kill(C);
        [A, B].into_iter().for_each(|node| stage.restart(node));
        stage.move_to(root(), &[D, E, F])?;
        expect(stage.replica(D, root()).is_some_and(|seat| seat.pinned), PINNED)?;
        stage.end()
    });
}
