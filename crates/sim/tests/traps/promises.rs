//! The plainest ways to break each promise, to show that the simulator would see them.

use crate::stage::*;
use keelway_core::Lane;
use keelway_format::{Action, Change, Grants, Prefix};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Plan, ms};

#[test]
fn no_node_answers_before_its_flush() {
    needs("core.flush_before_answer", "acknowledged a write under", || {
        let mut stage = Stage::new()?;
        stage.tell("the followers' flushes hang under a bid, and then all three lose power");
        [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
        expect(matches!(stage.try_bid(A, "in memory")?, Outcome::Unknown(_)), "it gets no number")?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.end()
    });
}

/// The bidder is revoked while it sends through every node.
pub fn revocation_races_bids(mut stage: Stage) -> Result<Stage, Failure> {
    let revoke = Action::change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand });
    let deadline = stage.time().plus_ms(30_000);
    let revocation = stage.world.sign(stage.app.ns, &stage.app.owner, revoke, deadline);
    stage.plant(A, &revocation);
    for node in stage.nodes() {
        let bid = stage.signed_bid("one more", 30_000);
        stage.plant(node, &bid);
    }
    stage.run_for(ms(2_000))?;
    Ok(stage)
}

#[test]
fn no_node_checks_a_stale_policy() {
    needs("core.policy_at_tip", UNAUTHORIZED, || revocation_races_bids(Stage::new()?)?.end());
}

#[test]
fn followers_stop_a_leader_that_checks_a_stale_policy() {
    needs("core.followers_repeat_checks", UNAUTHORIZED, || {
        let mut stage = Stage::new()?;
        stage.hosts[A].lacks = Some("core.policy_at_tip");
        let mut stage = revocation_races_bids(stage)?;
        stage.tell("the other two go on without A, though it has the longest log");
        stage.change(Change::SetPublic(true))?;
        let rejected = stage.status(B).map(|status| status.counters.batches_rejected);
        stage.end()?;
        expect(rejected > Some(0), "B rejects the batch")
    });
}

#[test]
fn a_committee_without_a_majority_gives_no_number_while_others_go_on() {
    holds(|| {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C], &[A, D, E]]))?;
        let apps = [stage.app.clone(), stage.app_under(Prefix::nth(1, 1))];
        stage.tell("A leads two committees, and one of them loses its other members");
        [B, C].into_iter().for_each(|node| stage.cut_power(node));
        let (user, bid) = (stage.via(A), stage.signed_bid("waits", 60_000));
        let bid = stage.submit(user, &bid, ms(50_000));
        stage.run_for(ms(100))?;
        stage.save(user, apps[1].ns, &apps[1].owner, apps[1].creation())?;
        for _ in 0..10 {
            stage.run_for(ms(1_000))?;
            stage.save(user, apps[1].ns, &apps[1].owner, Action::data("goes on"))?;
        }
        expect(stage.outcome(bid).is_none(), "the bid has no outcome yet")?;
        stage.heal();
        expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved once there is a majority")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn everything_else_goes_on_while_the_rosters_committee_is_down() {
    holds(|| {
        let seats: [&[usize]; 2] = [&[A, B, C], &[D, E, F]];
        let mut stage = Stage::with(Plan::calm(7, &seats))?;
        let rosters = usize::from(!Prefix::nth(0, 1).covers(stage.network()));
        let (committee, up) = (Prefix::nth(1 - rosters as u32, 1), seats[1 - rosters]);
        stage.open_roster(G)?;
        seats[rosters].iter().for_each(|node| stage.cut_power(*node));
        stage.tell("the other committee creates, loses its leader, carves out and begins a move");
        let apps = [stage.app_under(committee), stage.app.clone()];
        let (app, child, user) = (&apps[0], Prefix::whole(apps[0].ns), stage.via(G));
        stage.create(G, app)?;
        stage.restart(up[0]);
        stage.carve(committee, child)?;
        let nodes = [up[1], up[2], G].map(|node| stage.key_of(node)).to_vec();
        let command = keelway_core::Command::Move { committee: child, nodes };
        stage.insist("the start of a move", |world| world.command_leader(child, command.clone()))?;
        let is_joint =
            |world: &keelway_sim::World| world.replica(G, child).is_some_and(|one| !one.outgoing.is_empty());
        stage.insist("a joint charter", |world| is_joint(world))?;
        stage.run_for(ms(20_000))?;
        expect(stage.save(user, app.ns, &app.owner, Action::data("goes on"))? == 2, "it takes writes")?;
        expect(is_joint(&stage), "the move waits for the roster")?;
        stage.heal();
        stage.insist("the end of the move", |world| !is_joint(world))?;
        stage.judge(&apps).map(drop)
    });
}
