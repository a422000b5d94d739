//! A member that was away while a node joined must go on with that node, though it cannot read the roster without it.

use crate::stage::*;
use keelway_core::Command;
use keelway_sim::{Failure, Party, Plan, World, ms};

/// D is not among the founders, and joins while `away` is down.
fn joined_without(away: usize, plan: Plan) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan { latecomers: vec![D], ..plan })?;
    stage.create(A, &stage.roster.clone())?;
    stage.run_for(ms(2_000))?;
    stage.kill(away);
    stage.join(D, A)?;
    Ok(stage)
}

#[test]
fn a_member_that_missed_a_join_goes_on_with_the_newcomer_alone() {
    needs("core.newcomers_introduce_themselves", STUCK, || {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.bid(A, "before")?;
        stage.tell("only B and D run, and B has never heard of D");
        [A, C].into_iter().for_each(|node| stage.kill(node));
        stage.start(B);
        stage.bid(B, "after")?;
        stage.end()
    });
}

#[test]
fn a_member_that_missed_a_join_follows_the_newcomer_that_leads_the_roster() {
    holds(|| {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), D)?;
        stage.start(B);
        let seq = stage.bid(B, "through the member that was away")?;
        expect(seq == 3 && stage.leader(root()) == Some(D), "it costs no election")?;
        stage.end()
    });
}

#[test]
fn a_gateway_that_missed_a_join_finds_the_newcomer_that_leads_the_roster() {
    needs("core.newcomers_are_asked_after", STUCK, || {
        let mut plan = Plan::calm(5, &[&[A, B, C]]);
        // D then has no reason to dial E.
        plan.tuning.repair.review_every = ms(160_000);
        let mut stage = joined_without(E, plan)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), D)?;
        stage.tell("E can reach neither of the members that it knows");
        stage.cut(&[E], &[A, B]);
        stage.start(E);
        stage.bid(E, "through the gateway that was away")?;
        stage.end()
    });
}

#[test]
fn a_newcomer_whose_seat_is_not_certified_yet_is_heard_on_a_members_word() {
    needs("core.newcomers_introduce_themselves", STUCK, || {
        let mut stage = joined_without(B, Plan::calm(4, &[&[A, B, C]]))?;
        stage.tell("the joint charter reaches C and D, and A dies before it is certified");
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        let is_joint = |world: &World| world.replica(C, root()).is_some_and(|one| !one.outgoing.is_empty());
        expect(stage.run_until(ms(30_000), is_joint)?, "the move begins")?;
        stage.cut_one_way(Party::Node(A), Party::Node(C));
        stage.run_for(ms(100))?;
        let length = |node| stage.replica(node, root()).map(|replica| replica.last_index);
        expect(length(D) > length(C), "D has the longest log, so only D can lead")?;
        stage.kill(A);
        stage.lose_waiting();
        stage.mend();
        stage.start(B);
        stage.bid(B, "after")?;
        stage.end()
    });
}

#[test]
fn a_node_that_no_operator_has_listed_is_no_peer() {
    holds(|| {
        let mut stage = Stage::with(Plan { latecomers: vec![D], ..Plan::calm(4, &[&[A, B, C]]) })?;
        stage.create(A, &stage.roster.clone())?;
        stage.tell("D is told of an entry that lists it, which the roster never took");
        let (operator, roster, deadline) = (stage.operator_keys[D].clone(), stage.roster.ns, stage.time());
        let listing = keelway_roster::Record::Node(Box::new(stage.cards[D].clone())).action();
        let creation = stage.roster.creation();
        let entries = (1..).zip([creation, listing]).map(|(seq, action)| keelway_format::Entry {
            seq,
            time: deadline,
            write: stage.sign(roster, &operator, action, deadline),
        });
        let entries = entries.collect();
        stage.command(D, Command::Join { entries, root: None, handovers: Vec::new() });
        expect(stage.status(D).is_some_and(|status| status.listed), "D takes itself for listed")?;
        let outcome = stage.try_bid(D, "through a stranger")?;
        expect(matches!(outcome, keelway_protocol::Outcome::Unknown(_)), "no node hears it")
    });
}
