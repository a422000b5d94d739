//! Moves that never finish keep no node from later repairs, and leads are spread whatever their kind.

use crate::repair::{DEAD_AFTER, stage};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::Prefix;
use keelway_sim::{Failure, Plan, World, ms};

const REPAIRED: &str = "reaches the members";

fn nth(at: u64) -> Prefix {
    Prefix::nth(at as _, 3)
}

fn empty_replicas(world: &World, node: usize) -> usize {
    world.status(node).map_or(0, |status| status.replicas.iter().filter(|one| one.applied == 0).count())
}

/// Eight committees, of which the last four have begun to move their last seat to D. Its copies get nowhere.
fn with_stuck_copies(nodes: usize, first: [usize; 3], last: [usize; 3]) -> Result<Stage, Failure> {
    let mut plan = Plan::calm(nodes, &[[&first[..]; 4], [&last[..]; 4]].concat());
    plan.tuning.repair.balance = false;
    let mut stage = stage(plan)?;
    stage.hosts[D].withholds = vec!["Fetch"];
    aim(&mut stage, [last[0], last[1], D])?;
    stage.demand("D has four empty replicas", |world| empty_replicas(world, D) == 4)?;
    stage.run_for(ms(500))?;
    Ok(stage)
}

fn aim(stage: &mut Stage, nodes: [usize; 3]) -> Verdict {
    let nodes = nodes.map(|node| stage.key_of(node)).to_vec();
    (4..8).map(nth).try_for_each(|committee| {
        let command = || Command::Move { committee, nodes: nodes.clone() };
        stage.insist("the move is taken", |world| world.command_leader(committee, command()))
    })
}

#[test]
fn a_spare_that_was_down_when_its_moves_were_called_off_drops_its_replicas() {
    needs("core.idle_learners_ask", "D drops them", || {
        let mut stage = with_stuck_copies(4, [A, B, C], [A, B, C])?;
        stage.kill(D);
        aim(&mut stage, [A, B, C])?;
        stage.run_for(ms(3_000))?;
        stage.hosts[D].withholds.clear();
        stage.start(D);
        stage.run_for(ms(3_000))?;
        expect(empty_replicas(&stage, D) == 0, "D drops them")?;
        stage.kill(B);
        (0..8).try_for_each(|at| stage.await_members(nth(at), |members| members == [A, C, D]))?;
        stage.end()
    });
}

#[test]
fn copies_of_committees_with_no_majority_keep_no_spare_from_other_repairs() {
    needs("core.stalled_copies_take_no_turn", "D copies another", || {
        let mut stage = with_stuck_copies(6, [A, B, C], [E, F, C])?;
        [C, E, F].into_iter().for_each(|node| stage.kill(node));
        stage.hosts[D].withholds.clear();
        stage.demand("D copies another", |world| world.replica(D, nth(0)).is_some_and(|one| one.applied > 0))
    });
}

#[test]
fn a_repair_turns_to_another_node_if_the_emptiest_never_finishes_its_copies() {
    needs("core.slow_copies_hold_up_no_repair", REPAIRED, || {
        let mut stage = with_stuck_copies(5, [A, B, C], [A, E, B])?;
        stage.move_to(nth(1), &[A, B, E])?;
        stage.run_for(DEAD_AFTER)?;
        stage.kill(C);
        stage.await_members(nth(0), |members| members == [A, B, E])
    });
}

fn with_own_committees(balance: bool) -> Result<Stage, Failure> {
    let mut plan = Plan::calm(3, &[&[A, B, C]]);
    (plan.own_committees, plan.tuning.repair.balance) = (true, balance);
    let mut stage = Stage::with(plan)?;
    for _ in 0..30 {
        let app = stage.app_under(root());
        stage.create(A, &app)?;
    }
    stage.create(A, &stage.roster.clone())?;
    stage.run_for(ms(2_000))?;
    expect(own_leads(&stage, A) > 30, "a child is led by its parent's leader")?;
    Ok(stage)
}

fn own_leads(world: &World, node: usize) -> usize {
    let replicas = world.status(node).into_iter().flat_map(|status| status.replicas);
    replicas.filter(|replica| replica.leads && replica.committee.ends_with("/256")).count()
}

#[test]
fn the_leads_of_namespaces_own_committees_are_evened_out() {
    const EVEN: &str = "each node leads a third";
    needs("core.own_leads_are_evened", EVEN, || {
        let mut stage = with_own_committees(true)?;
        stage.run_for(ms(120_000))?;
        expect([A, B, C].iter().all(|node| (9..=12).contains(&own_leads(&stage, *node))), EVEN)
    });
}

#[test]
fn a_node_that_stops_shares_its_leads_among_its_heirs() {
    holds(|| {
        let mut stage = with_own_committees(false)?;
        stage.command(A, Command::Drain);
        stage.demand("A leads none", |world| own_leads(world, A) == 0)?;
        stage.run_for(ms(500))?;
        expect(own_leads(&stage, B).abs_diff(own_leads(&stage, C)) <= 1, "each heir has half")
    });
}

#[test]
#[ignore = "open: full-newcomer-holds-repair"]
fn a_repair_gives_up_a_learner_that_has_room_and_never_catches_up() {
    holds(|| {
        let mut stage = stage(Plan::calm(5, &[&[A, B, C]]))?;
        [D, E].into_iter().for_each(|node| stage.hosts[node].withholds = vec!["Fetch"]);
        stage.kill(C);
        stage.demand("a newcomer", |world| [D, E].iter().any(|node| empty_replicas(world, *node) > 0))?;
        let spare = if empty_replicas(&stage, D) > 0 { E } else { D };
        stage.hosts[spare].withholds.clear();
        stage.run_for(ms(600_000))?;
        expect(stage.members(root()) == [A, B, spare], REPAIRED)
    });
}
