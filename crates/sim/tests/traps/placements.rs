//! What a namespace or an operator has asked for must outlast leaders and repairs.

use crate::repair::stage;
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Change, Placement};
use keelway_roster::Standing;
use keelway_sim::{Failure, Plan, ms};

#[test]
fn a_new_leader_plans_nothing_until_it_has_read_the_placement() {
    const STAYS: &str = "no other node gets a copy";
    needs("core.plans_wait_for_the_placement", STAYS, || {
        let mut stage = stage(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        let child = stage.child();
        stage.change(Change::SetPlacement(Placement { members: Some(3), ..Placement::default() }))?;
        stage.await_members(child, |members| members.len() == 3)?;
        stage.run_for(ms(120_000))?;
        let heir = stage
            .members(child)
            .into_iter()
            .find(|node| stage.leader(child) != Some(*node))
            .expect("it has three");
        stage.hold(heir, Lane::Read);
        stage.make_leader(child, heir)?;
        let has_grown = stage.run_until(ms(3_000), |world| {
            world.replica(heir, child).is_some_and(|seat| seat.aim.len() > 3)
        })?;
        expect(!has_grown, STAYS)?;
        stage.end()
    });
}

/// The auction asks for a committee of its own, while its present one is in a move that cannot end.
pub fn wish_held_up() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    stage.tell("no birth starts while a move waits for D");
    stage.kill(D);
    let to_d = [A, B, D].map(|node| stage.key_of(node)).to_vec();
    stage.command(A, Command::Move { committee: root(), nodes: to_d });
    stage.run_for(ms(100))?;
    stage.change(Change::SetPlacement(Placement { own_committee: true, ..Placement::default() }))?;
    Ok(stage)
}

pub fn wish_is_met(mut stage: Stage) -> Verdict {
    let back = [A, B, C].map(|node| stage.key_of(node)).to_vec();
    let (child, back) = (stage.child(), Command::Move { committee: root(), nodes: back });
    stage.insist("the move is called off", |world| world.command_leader(root(), back.clone()))?;
    stage.insist("a birth", |world| world.leader(child).is_some())?;
    stage.end()
}

#[test]
fn a_wish_for_a_committee_outlasts_the_leader_and_a_restart_of_all() {
    needs("core.wishes_outlast_a_term", STUCK, || {
        let mut stage = wish_held_up()?;
        stage.run_for(ms(1_000))?;
        [A, B, C].into_iter().for_each(|node| stage.checkpoint(node));
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        wish_is_met(stage)
    });
}

#[test]
fn a_chosen_node_with_a_new_disk_takes_its_own_seat_again() {
    const KEPT: &str = "the chosen members stay";
    needs("core.repairs_keep_the_pin", KEPT, || {
        let mut stage = stage(plan().near(D, [E, F]))?;
        stage.move_to(root(), &[D, E, F])?;
        stage.wipe(F);
        stage.start(F);
        stage.run_for(ms(15_000))?;
        let is_kept = stage.replica(F, root()).is_some_and(|seat| seat.pinned && !seat.gated);
        expect(is_kept && stage.members(root()) == [D, E, F], KEPT)?;
        stage.end()
    });
}

#[test]
fn a_move_to_a_drained_node_is_refused() {
    const REFUSED: &str = "the move is refused";
    needs("core.moves_shun_drained_nodes", REFUSED, || {
        let mut stage = stage(plan())?;
        let (user, nodes) = (stage.via(A), [A, B, D].map(|node| stage.key_of(node)).to_vec());
        stage.post_standing(user, D, Standing::Drained);
        stage.run_for(ms(2_000))?;
        expect(!stage.command(A, Command::Move { committee: root(), nodes }), REFUSED)?;
        stage.end()
    });
}

#[test]
fn a_repair_keeps_the_pin_though_its_leader_restarts_at_once() {
    const KEPT: &str = "the pin is kept";
    let script = || {
        let mut stage = stage(plan())?;
        stage.move_to(root(), &[A, B, D])?;
        stage.kill(D);
        let dead = stage.key_of(D);
        stage.demand("the repair begins", |world| {
            world.replica(B, root()).is_some_and(|b| !b.aim.contains(&dead))
        })?;
        stage.restart(A);
        stage.await_members(root(), |members| members.len() == 3 && !members.contains(&D))?;
        expect(stage.replica(B, root()).is_some_and(|seat| seat.pinned), KEPT)?;
        stage.end()
    };
    holds(script);
}

#[test]
fn a_move_that_is_asked_for_again_and_again_begins_though_a_member_is_down() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.kill(C);
        stage.run_for(ms(500))?;
        let command =
            Command::Move { committee: root(), nodes: [A, B, D].map(|node| stage.key_of(node)).to_vec() };
        stage.insist("the move", |world| {
            world.command_leader(root(), command.clone());
            world.replica(D, root()).is_some()
        })?;
        stage.end()
    });
}
