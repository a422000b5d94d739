//! The way of a lone write from a gateway of a large network to its leader, and back.

use crate::audience::follow;
use crate::stage::*;
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, Plan, ms};
use std::collections::BTreeSet;

const MEMBERS: [usize; 5] = [A, B, C, D, E];
const GATEWAY: usize = 59;

/// A committee that A leads, and a gateway in B's site that has links to only these of its members.
fn linked_to(members: &[usize]) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan::calm(60, &[&MEMBERS]).near(B, [GATEWAY]))?;
    let others = Vec::from_iter(MEMBERS.into_iter().filter(|member| !members.contains(member)));
    MEMBERS.iter().for_each(|member| stage.say(GATEWAY, *member, "Ping", ()));
    stage.run_for(ms(20))?;
    stage.cut(&[GATEWAY], &others);
    others.iter().for_each(|member| stage.say(GATEWAY, *member, "Ping", ()));
    stage.run_for(ms(20))?;
    stage.lose_waiting();
    stage.mend();
    stage.run_for(ms(20))?;
    stage.take_letters();
    Ok(stage)
}

/// The members that the gateway has sent requests or questions since the letters were last taken.
fn asked(stage: &mut Stage) -> BTreeSet<usize> {
    let letters = stage.take_letters().into_iter();
    letters
        .filter(|one| one.from == GATEWAY && ["Ask", "Who"].contains(&one.kind))
        .map(|one| one.to)
        .collect()
}

#[test]
fn a_first_write_goes_straight_to_a_leader_that_is_linked() {
    needs("gateway.first_members_are_taken_to_lead", "only the leader", || {
        let mut stage = linked_to(&MEMBERS)?;
        stage.bid(GATEWAY, "alone")?;
        expect(asked(&mut stage) == [A].into(), "only the leader is asked")?;
        stage.end()
    });
}

#[test]
fn rare_writes_open_no_link_while_any_member_has_one() {
    needs("gateway.rare_routes_use_open_links", "only the linked member", || {
        let mut stage = linked_to(&[D])?;
        (0..3).try_for_each(|_| stage.bid(GATEWAY, "rare").and_then(|_| stage.run_for(ms(1_100))))?;
        expect(asked(&mut stage) == [D].into(), "only the linked member is asked")?;
        stage.end()
    });
}

#[test]
fn a_gateway_whose_links_have_all_broken_dials_its_nearest_member_and_keeps_to_it() {
    needs("gateway.lost_messages_dial_nobody", "only the nearest", || {
        let mut stage = linked_to(&[])?;
        (0..3).try_for_each(|_| stage.bid(GATEWAY, "rare").and_then(|_| stage.run_for(ms(1_100))))?;
        expect(asked(&mut stage) == [B].into(), "only the nearest member is asked")
    });
}

#[test]
fn frequent_writes_go_through_one_member_at_first_and_then_earn_a_link_to_the_leader() {
    holds(|| {
        let mut stage = linked_to(&[D])?;
        let mut write = |count, gap| -> Result<BTreeSet<usize>, Failure> {
            (0..count).try_for_each(|_| stage.bid(GATEWAY, "often").and_then(|_| stage.run_for(ms(gap))))?;
            let letters = stage.take_letters().into_iter();
            Ok(letters.filter(|one| (one.from, one.kind) == (GATEWAY, "Ask")).map(|one| one.to).collect())
        };
        expect(!write(24, 0)?.contains(&A), "no write of its first second goes to the leader")?;
        write(12, 100)?;
        expect(write(3, 100)? == [A].into(), "its later ones go to the leader")
    });
}

#[test]
fn a_follow_goes_to_the_nearest_member_whatever_the_writes_did() {
    holds(|| {
        let mut stage = linked_to(&[A, D])?;
        stage.bid(GATEWAY, "earlier")?;
        stage.take_letters();
        let owner = stage.app.owner.clone();
        follow(&mut stage, GATEWAY, &owner);
        stage.run_for(ms(100))?;
        expect(asked(&mut stage) == [B].into(), "only the nearest member is asked")
    });
}

#[test]
fn a_follower_adds_three_messages_to_a_lone_write() {
    needs("core.lone_writes_take_the_leaders_certificate", "three more", || {
        let count = |member| -> Result<usize, Failure> {
            let mut stage = linked_to(&[member])?;
            stage.bid(GATEWAY, "earlier")?;
            stage.run_for(ms(500))?;
            stage.take_letters();
            stage.bid(GATEWAY, "alone")?;
            stage.run_for(ms(500))?;
            let kinds = ["Ask", "Receipts", "Forward", "Manifest", "Signed", "Certified"];
            Ok(stage.take_letters().iter().filter(|one| kinds.contains(&one.kind)).count())
        };
        let (direct, passed_on) = (count(A)?, count(D)?);
        println!("There are {direct} messages without a follower, and {passed_on} with one.");
        expect(passed_on <= direct + 3, "there are three more")
    });
}

#[test]
fn a_frozen_leader_that_holds_a_first_write_has_all_its_followers_asked_at_once() {
    holds(|| {
        let mut stage = linked_to(&[A])?;
        stage.freeze(A);
        let (user, draft) = (stage.via(GATEWAY), Draft::data(stage.app.ns, &stage.bidder, "alone"));
        let bid = stage.send(user, draft, ms(10_000));
        stage.run_for(ms(400))?;
        expect(asked(&mut stage) == MEMBERS.into(), "all members are asked")?;
        expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "it is saved")
    });
}

#[test]
fn a_linked_follower_that_passes_nothing_on_is_left() {
    holds(|| {
        let mut stage = linked_to(&[D])?;
        stage.hosts[D].withholds = vec!["Forward"];
        stage.bid(GATEWAY, "kept back")?;
        stage.take_letters();
        stage.bid(GATEWAY, "later")?;
        expect(!asked(&mut stage).contains(&D), "it is not asked again")
    });
}
