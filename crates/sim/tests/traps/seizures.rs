//! A leader, or its operator, that wants more of a committee than its share.

use crate::full::{RESERVE, fill, leave_free};
use crate::repair::{self, DEAD_AFTER};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Consent, Member, Move, Prefix, SecretKey, encode};
use keelway_raft::{Config, Entry, Message};
use keelway_sim::{Failure, Plan, ms};

const KEPT: &str = "the members keep their seats";

/// D and E are run by A's operator.
fn stage(nodes: usize) -> Result<Stage, Failure> {
    let mut plan = Plan::calm(nodes, &[&[A, B, C]]);
    plan.colleagues.extend([(D, A), (E, A)]);
    repair::stage(plan)
}

pub fn move_to(stage: &Stage, committee: Prefix, generation: u64, nodes: &[usize]) -> Move {
    Move::new(stage.network(), committee, generation, nodes.iter().map(|node| stage.key_of(*node)))
}

pub fn order(
    stage: &mut Stage,
    committee: Prefix,
    nodes: &[usize],
    consents: Vec<Consent>,
) -> Result<bool, Failure> {
    let nodes: Vec<_> = nodes.iter().map(|node| stage.key_of(*node)).collect();
    stage.command_leader(committee, Command::Consent { committee, consents });
    // The first order may only wake the namespace.
    for _ in 0..3 {
        if stage.command_leader(committee, Command::Move { committee, nodes: nodes.clone() }) {
            return Ok(true);
        }
        stage.run_for(ms(100))?;
    }
    Ok(false)
}

#[test]
fn an_operator_cannot_order_itself_a_majority() {
    needs("core.moves_are_judged", KEPT, || {
        let mut stage = stage(7)?;
        let (child, own) = (stage.child(), stage.operator_keys[A].clone());
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        for (committee, nodes) in [(child, [A, D, E]), (child, [A, D, B]), (root(), [A, D, B])] {
            let consent = move_to(&stage, committee, 0, &nodes).sign(&own);
            order(&mut stage, committee, &nodes, vec![consent])?;
            stage.run_for(2 * DEAD_AFTER)?;
            expect(stage.members(committee) == [A, B, C], KEPT)?;
        }
        stage.move_to(child, &[D, F, G])?;
        stage.end()
    });
}

#[test]
fn the_owner_or_the_stewards_can_allow_it_once() {
    for is_steward in [false, true] {
        holds(|| {
            let mut stage = stage(7)?;
            let child = stage.child();
            let key: SecretKey = if is_steward { &stage.roster } else { &stage.app }.owner.clone();
            stage.carve(root(), child)?;
            let consent = move_to(&stage, root(), 0, &[A, D, E]).sign(&stage.app.owner);
            expect(
                !order(&mut stage, root(), &[A, D, E], vec![consent])?,
                "an owner has no say over others",
            )?;
            let consent = move_to(&stage, child, 0, &[A, D, E]).sign(&key);
            expect(order(&mut stage, child, &[A, D, E], vec![consent])?, "the order is taken")?;
            stage.await_members(child, |members| members == [A, D, E])?;
            stage.move_to(child, &[A, B, C])?;
            expect(!order(&mut stage, child, &[A, D, E], vec![consent])?, "a consent is used once")?;
            stage.end()
        });
    }
}

/// A sends B and C these configurations, each with `body`, and calls them committed.
fn append(stage: &mut Stage, configs: &[Config<Member>], body: &[u8]) -> Verdict {
    let leader = stage.replica(A, root()).expect("it has a seat");
    let entry = |config: &Config<Member>| Entry {
        term: leader.term,
        config: Some(Box::new(config.clone())),
        data: body.to_vec().into(),
    };
    let message = Message::Append {
        term: leader.term,
        prev_index: leader.last_index,
        prev_term: leader.term,
        entries: configs.iter().map(entry).collect(),
        commit: leader.last_index + configs.len() as u64,
        held_by_all: 0,
    };
    for to in [B, C] {
        let envelope = (root(), stage.member(A), stage.member(to));
        stage.forge((A, to), envelope, "Raft", &encode(&message));
        expect(stage.replica(to, root()).is_some_and(|one| one.last_index == leader.last_index), KEPT)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_seats_itself_alone_gains_nothing() {
    // The generation of each entry, whether it is joint, and whether the leader shows a body of approvals.
    let lies: [(&[(u64, bool)], bool); 5] = [
        (&[(0, false)], false),
        (&[(1, false)], false),
        (&[(2, false)], false),
        (&[(1, true), (2, false)], false),
        (&[(1, true)], true),
    ];
    for (steps, has_body) in lies {
        needs("core.changes_of_voters_are_checked", KEPT, || {
            let mut stage = stage(7)?;
            let present = Vec::from([A, B, C].map(|node| stage.member(node)));
            let config = |&(generation, is_joint): &(u64, bool)| Config {
                generation,
                voters: vec![stage.member(A)],
                outgoing: if is_joint { present.clone() } else { Vec::new() },
                ..Config::default()
            };
            let configs: Vec<_> = steps.iter().map(config).collect();
            // Its own twice, a colleague's, and a member's for another move.
            let (alone, fair) = (move_to(&stage, root(), 0, &[A]), move_to(&stage, root(), 0, &[A, B, F]));
            let sign = |asked: &Move, node: usize| asked.sign(&stage.hosts[node].key);
            let body = encode(&vec![sign(&alone, A), sign(&alone, A), sign(&alone, D), sign(&fair, B)]);
            append(&mut stage, &configs, if has_body { &body } else { &[] })?;
            stage.bid(F, "the committee goes on")?;
            expect(stage.members(root()) == [A, B, C], KEPT)?;
            stage.end()
        });
    }
}

#[test]
fn a_malformed_configuration_is_dropped_and_deposes_nobody() {
    holds(|| {
        let mut stage = stage(7)?;
        let term = stage.term(A);
        append(&mut stage, &[Config::default()], &[])?;
        stage.bid(F, "the committee goes on")?;
        expect(stage.term(B) == term, "the leader stays")?;
        stage.end()
    });
}

#[test]
fn members_approve_only_a_fair_move() {
    needs("core.moves_are_judged", KEPT, || {
        let mut stage = stage(7)?;
        for (nodes, is_fair) in [
            (&[A][..], false),
            (&[A, B], false),
            (&[A, D, B], false),
            (&[A, A, B], false),
            (&[A, B, F], true),
        ] {
            stage.take_letters();
            let body = encode(&(move_to(&stage, root(), 0, nodes), Vec::<Consent>::new()));
            let envelope = (root(), stage.member(A), stage.member(B));
            stage.forge((A, B), envelope, "Propose", &body);
            stage.run_for(ms(100))?;
            expect(stage.take_letters().iter().any(|letter| letter.kind == "Approved") == is_fair, KEPT)?;
        }
        stage.end()
    });
}

#[test]
fn a_repair_needs_no_signature_when_only_one_operator_has_a_node_to_spare() {
    holds(|| {
        let mut stage = stage(5)?;
        stage.kill(C);
        stage.await_members(root(), |members| members == [A, B, D] || members == [A, B, E])?;
        stage.kill(B);
        stage.bid(A, "two of three go on")?;
        stage.end()
    });
}

#[test]
fn a_move_that_its_members_no_longer_approve_is_called_off() {
    needs("core.unapprovable_moves_are_called_off", "the move has ended", || {
        let mut stage = stage(5)?;
        stage.hosts[B].withholds = vec!["Approved"];
        stage.kill(C);
        let is_moving = |stage: &Stage| stage.replica(A, root()).is_some_and(|one| !one.learners.is_empty());
        stage.run_for(10 * DEAD_AFTER)?;
        expect(is_moving(&stage) && stage.members(root()) == [A, B, C], "the leader waits for approvals")?;
        stage.start(C);
        stage.run_for(2 * DEAD_AFTER)?;
        expect(!is_moving(&stage) && stage.members(root()) == [A, B, C], "the move has ended")?;
        stage.end()
    });
}

#[test]
fn a_move_goes_on_though_a_member_on_a_new_disk_must_go_and_cannot() {
    holds(|| {
        let mut stage = stage(6)?;
        for node in [B, C] {
            stage.hosts[node].withholds = vec!["Approved"];
        }
        stage.wipe(C);
        stage.start(C);
        for node in [B, C] {
            stage.run_for(DEAD_AFTER)?;
            stage.set(node, keelway_roster::Standing::Drained)?;
        }
        stage.take_letters();
        stage.run_for(2 * DEAD_AFTER)?;
        let is_dismissed = stage.take_letters().iter().any(|one| one.kind == "Dismiss" && one.to == F);
        expect(!is_dismissed, "the newcomer stays")?;
        stage.hosts[B].withholds.clear();
        stage.await_members(root(), |members| members.contains(&F))?;
        stage.end()
    });
}

#[test]
fn a_move_goes_on_though_the_one_after_it_cannot_be_approved() {
    holds(|| {
        let mut stage = stage(6)?;
        for node in [B, C] {
            stage.hosts[node].withholds = vec!["Approved"];
            stage.set(node, keelway_roster::Standing::Drained)?;
        }
        stage.run_for(DEAD_AFTER)?;
        stage.take_letters();
        stage.run_for(DEAD_AFTER)?;
        expect(!stage.take_letters().iter().any(|letter| letter.kind == "Dismiss"), "the newcomer stays")?;
        stage.hosts[B].withholds.clear();
        stage.await_members(root(), |members| members.contains(&F))?;
        stage.end()
    });
}

#[test]
fn a_member_that_would_not_approve_follows_a_move_that_the_others_did() {
    holds(|| {
        let mut stage = stage(5)?;
        stage.hosts[A].withholds = vec!["Certified", "Chain"];
        stage.isolate(&[C]);
        let consent = move_to(&stage, root(), 0, &[A, C, D]).sign(&stage.roster.owner);
        stage.hosts[C].withholds = vec!["Approved"];
        expect(order(&mut stage, root(), &[A, C, D], vec![consent])?, "the order is taken")?;
        // D is all that the new members have besides A, and B is the old ones' second vote.
        stage.cut_before(|heard| {
            heard.to == D
                && heard.entries().iter().any(|entry| entry.config.as_ref().is_some_and(|one| one.is_joint()))
        });
        stage.run_for(ms(1_000))?;
        expect(stage.replica(B, root()).is_some_and(|one| one.generation == 1), "the move has begun")?;
        stage.kill(B);
        stage.hosts[A].withholds.clear();
        stage.isolate_instead(&[D]);
        stage.bid(C, "C holds the joint entry, with no consent of its own")?;
        stage.end()
    });
}

#[test]
fn an_operator_cannot_order_itself_half_the_seats() {
    needs("core.moves_are_judged", KEPT, || {
        let mut stage = stage(7)?;
        expect(!order(&mut stage, root(), &[A, B, C, D], Vec::new())?, KEPT)?;
        stage.end()
    });
}

#[test]
fn a_refused_order_does_not_stop_a_move_that_has_consent() {
    needs("core.proven_consents_are_kept", "reaches the members", || {
        let mut stage = stage(7)?;
        let consent = move_to(&stage, root(), 0, &[A, D, E]).sign(&stage.roster.owner);
        for node in [B, C] {
            stage.hosts[node].withholds = vec!["Approved"];
        }
        expect(order(&mut stage, root(), &[A, D, E], vec![consent])?, "the order is taken")?;
        stage.run_for(ms(500))?;
        let worthless = move_to(&stage, root(), 0, &[A, B, D]).sign(&stage.operator_keys[A]);
        expect(!order(&mut stage, root(), &[A, B, D], vec![worthless])?, "the second is refused")?;
        stage.run_for(DEAD_AFTER)?;
        stage.hosts[B].withholds.clear();
        stage.await_members(root(), |members| members == [A, D, E])
    });
}

#[test]
fn a_quiet_committee_shrinks_though_its_namespace_sleeps_between_reviews() {
    needs_beside("core.few_namespaces_sleep_late", "core.mandates_outlast_a_sleep", "it has shrunk", || {
        let mut plan = Plan::calm(5, &[&[A, B, C, D, E]]);
        plan.tuning.repair.review_every = ms(40_000);
        let mut stage = Stage::with(plan)?;
        stage.create(A, &stage.roster.clone())?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.run_for(ms(60_000))?;
        let placement = keelway_format::Placement { members: Some(3), ..Default::default() };
        stage.change(keelway_format::Change::SetPlacement(placement))?;
        stage.run_for(ms(100_000))?;
        expect(stage.members(child).len() == 3, "it has shrunk")
    });
}

#[test]
fn a_repair_that_needs_a_followers_own_count_takes_no_longer() {
    for dead in [B, C] {
        holds(|| {
            let mut plan = Plan::calm(7, &[&[A, B, C]]);
            plan.colleagues.extend([(D, A), (E, A), (F, A), (G, A)]);
            (plan.tuning.repair.review_every, plan.tuning.repair.dead_after) = (ms(1_000), ms(10_000));
            let mut stage = Stage::with(plan)?;
            stage.create(A, &stage.roster.clone())?;
            stage.run_for(ms(5_000))?;
            stage.kill(dead);
            stage.run_for(ms(16_000))?;
            expect(!stage.members(root()).contains(&dead), "the member is replaced")
        });
    }
}

#[test]
fn a_leader_says_once_that_the_only_node_with_room_needs_consent() {
    holds(|| {
        let mut plan = Plan { colleagues: [(E, A)].into(), ..Plan::calm(6, &[&[A, B, C]]) };
        (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, 64 << 10);
        plan.tuning.catch_up_bytes = 16 << 10;
        let mut stage = repair::stage(plan)?;
        fill(&mut stage, 800)?;
        [D, F].into_iter().for_each(|node| leave_free(&mut stage, node, 9 * RESERVE));
        stage.tell("each small disk has its room back by the time that the other is full");
        stage.hosts[A].link_rate = Some(RESERVE / 10);
        let says_so = |stage: &mut Stage| {
            keelway_marks::take_marks();
            stage.run_for(ms(600_000))?;
            Ok::<_, Failure>(keelway_marks::take_marks().contains("core.repair_awaits_consent"))
        };
        expect(!says_so(&mut stage)?, "a whole committee needs no consent")?;
        stage.kill(C);
        expect(says_so(&mut stage)? && !says_so(&mut stage)?, "the leader says so once")?;
        stage.hosts[A].link_rate = None;
        let consent = move_to(&stage, root(), 0, &[A, B, E]).sign(&stage.roster.owner);
        expect(order(&mut stage, root(), &[A, B, E], vec![consent])?, "the order is taken")?;
        stage.await_members(root(), |members| members == [A, B, E])
    });
}
