//! Leads that would change hands again and again, or never settle on anybody.

use crate::births::five_members;
use crate::full::{RESERVE, leave_free};
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Action, Change, Grants};
use keelway_marks::without_rule;
use keelway_roster::Standing;
use keelway_sim::{Failure, Party, Plan, ms};

const HEARING: &str = "raft.rivals_must_hear";
const REJECTED: &str = "raft.rejected_logs_wait_for_votes";
const RIVALS: &str = "raft.rivals_end_patience";
const SHARED: &str = "raft.failed_terms_make_all_patient";
const UNGATED: &str = "raft.rivals_must_be_ungated";

fn among_seven() -> Plan {
    Plan::calm(7, &[&[A, B, C, D, E]])
}

#[test]
fn a_leader_waits_for_a_slow_catch_up_that_its_quorum_needs() {
    let script = || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.tell(
            "after a power cut every member is needed. B holds all, and nobody can serve C its catch-up",
        );
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        stage.run_for(ms(6_000))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        [A, B].into_iter().for_each(|node| stage.hold(node, Lane::Read));
        stage.run_for(ms(90_000))?;
        stage.end()
    };
    holds(script);
    // Either rule keeps the terms few.
    needs("raft.waiting_leaders_call_the_roll", CHURN, || {
        without_rule("raft.unanswered_leaders_grow_patient", || without_rule(SHARED, script))
    });
}

#[test]
fn a_leader_whose_flush_hangs_steps_down_when_no_member_can_take_over() {
    needs("core.hung_flushes_get_no_slack", STUCK, || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.tell("C needs a catch-up that A cannot serve, and B is stopping");
        stage.cut_one_way(Party::Node(A), Party::Node(C));
        stage.bid(A, "which C lacks")?;
        stage.run_for(ms(20))?;
        stage.hold(A, Lane::Journal);
        stage.hold(A, Lane::Read);
        stage.lose_waiting();
        stage.mend();
        stage.command(B, Command::Drain);
        let bid = stage.signed_bid("which waits for A's flush", 60_000);
        stage.plant(A, &bid);
        stage.bid(D, "on B and C")?;
        stage.end()
    });
}

#[test]
fn disks_that_hover_at_the_reserve_do_not_pass_the_lead_round() {
    needs_beside("core.handovers_must_last", "core.room_must_last", CHURN, || {
        let mut plan = plan();
        (plan.tuning.reserve_bytes, plan.tuning.retain_every) = (RESERVE, ms(100));
        let mut stage = Stage::with(plan)?;
        let (user, app) = (stage.via(D), stage.app.clone());
        for _ in 0..20 {
            let leader = stage.leader(root());
            for node in [A, B, C] {
                leave_free(&mut stage, node, RESERVE / 8 * if leader == Some(node) { 7 } else { 9 });
            }
            stage.floor(user, &app)?;
            stage.run_for(ms(1_000))?;
        }
        stage.tell("room that lasts does draw the lead");
        stage.run_for(ms(45_000))?;
        stage.bid(D, "at a leader with room")?;
        stage.end()
    });
}

#[test]
fn a_hung_leader_that_can_neither_commit_nor_hand_over_causes_few_elections() {
    holds(|| {
        let mut stage = Stage::with(five_members())?;
        stage.tell("C needs a catch-up that A cannot serve, and is cut off from B, the only heir");
        [C, E].into_iter().for_each(|node| stage.kill(node));
        stage.bid(A, "which C lacks")?;
        stage.kill(D);
        stage.cut(&[B], &[C]);
        stage.hold(A, Lane::Read);
        stage.start(C);
        stage.try_bid(A, "in vain")?;
        stage.run_for(ms(80_000))?;
        stage.end()
    });
}

#[test]
fn a_newcomer_that_was_full_when_it_was_asked_says_that_it_has_room_again() {
    needs("core.warnings_are_taken_back", "nearly full", || {
        let mut plan = Plan::calm(4, &[&[A]]);
        (plan.tuning.reserve_bytes, plan.tuning.retain_every) = (RESERVE, ms(100));
        let mut stage = Stage::with(plan)?;
        stage.tell("A hears that D is nearly full, and D gets room before it has a seat");
        leave_free(&mut stage, D, RESERVE / 8 * 7);
        stage.restart(D);
        stage.run_for(ms(200))?;
        stage.say(A, D, "HowAreYou", 0u64);
        stage.run_for(ms(20))?;
        leave_free(&mut stage, D, 8 * RESERVE);
        stage.run_for(ms(300))?;
        stage.move_to(root(), &[A, D])?;
        stage.bid(A, "on A and D")?;
        stage.end()
    });
}

#[test]
fn a_newcomer_that_gets_room_while_it_catches_up_says_so() {
    needs("core.warnings_are_taken_back", "nearly full", || {
        let mut plan = Plan::calm(4, &[&[A]]);
        (plan.tuning.reserve_bytes, plan.tuning.retain_every) = (RESERVE, ms(100));
        let mut stage = Stage::with(plan)?;
        stage.tell(
            "D has room when it is asked, warns A on its first entries, and has room before it knows A",
        );
        stage.say(A, D, "HowAreYou", 0u64);
        stage.run_for(ms(20))?;
        stage.hosts[A].withholds = vec!["HowAreYou"];
        leave_free(&mut stage, D, RESERVE / 8 * 7);
        stage.restart(D);
        stage.run_for(ms(200))?;
        stage.hold(A, Lane::Read);
        let nodes = vec![stage.key_of(A), stage.key_of(D)];
        stage.slow_down(D, A, ms(20));
        stage.command(A, Command::Move { committee: root(), nodes });
        (0..20).try_for_each(|_| stage.bid(A, "meanwhile").map(drop))?;
        stage.run_for(ms(200))?;
        leave_free(&mut stage, D, 8 * RESERVE);
        stage.run_for(ms(300))?;
        stage.release(A);
        stage.move_to(root(), &[A, D])?;
        stage.bid(A, "on A and D")?;
        stage.end()
    });
}

#[test]
fn a_drained_leader_whose_successor_cannot_be_elected_tries_less_and_less_often() {
    needs("core.failed_handovers_back_off", CHURN, || {
        let mut plan = Plan::calm(5, &[&[A, B, C, D, E]]);
        plan.tuning.repair.review_every = ms(1_000);
        let mut stage = Stage::with(plan)?;
        let (user, roster) = (stage.via(A), stage.roster.clone());
        stage.save(user, roster.ns, &roster.owner, roster.creation())?;
        stage.tell("the others cannot reach each other, and no node is free to take A's seat");
        [B, C, D].into_iter().for_each(|node| stage.cut(&[node], &Vec::from_iter(node + 1..=E)));
        stage.post_standing(user, A, Standing::Drained);
        stage.run_for(ms(60_000))?;
        stage.end()
    });
}

#[test]
fn one_large_write_on_a_slow_link_deposes_nobody() {
    const STAYS: &str = "the leader stays";
    for rule in ["core.long_messages_show_life", "core.leaders_wait_for_long_messages"] {
        needs(rule, STAYS, || {
            let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
            let (user, app, term) = (stage.via(A), stage.app.clone(), stage.term(A));
            stage.hosts[A].link_rate = Some(100_000);
            stage.send(
                user,
                keelway_protocol::Draft::new(app.ns, &app.owner, Action::data(vec![7; 200_000])),
                ms(30_000),
            );
            stage.run_for(ms(12_000))?;
            expect(stage.term(B) == term && stage.leader(root()) == Some(A), STAYS)?;
            stage.end()
        });
    }
}

#[test]
fn members_that_are_far_apart_elect_though_dials_to_the_dead_keep_failing() {
    needs("raft.failed_dials_end_no_campaign", STUCK, || {
        let mut stage = Stage::new()?;
        [(B, C), (C, B)].into_iter().for_each(|(from, to)| stage.slow_down(from, to, ms(150)));
        stage.kill(A);
        stage.bid(B, "on B and C")?;
        stage.end()
    });
}

#[test]
fn a_full_link_is_not_taken_for_distance() {
    holds(the_lead_changes_hands_on_a_full_link);
}

#[test]
fn nor_is_a_queue_that_the_next_leaders_last_round_trips_met() {
    with_seed(1200, || holds(the_lead_changes_hands_on_a_full_link));
}

fn the_lead_changes_hands_on_a_full_link() -> Verdict {
    let mut plan = crate::audience::busy(Plan::calm(6, &[&[A, B, C, D, E]]));
    (plan.tuning.repair.balance, plan.tuning.repair.review_every) = (true, ms(1_000));
    (plan.tuning.batch_bytes, plan.tuning.batches_in_flight) = (1, 4);
    let mut stage = Stage::with(plan)?;
    (A..=E).for_each(|node| stage.hosts[node].link_rate = Some(2_000_000));
    let user = stage.via(F);
    let fill_the_link = |stage: &mut Stage, seconds: u64| {
        for _ in 0..seconds * 1_000 / 20 {
            crate::audience::send_bid(stage, user, vec![7; 12_000]);
            stage.run_for(ms(20))?;
        }
        Ok(stage.term(B))
    };
    fill_the_link(&mut stage, 7)?;
    stage.tell("the lead changes hands under that load");
    let to = Some(stage.key_of(B));
    stage.command_leader(root(), Command::Transfer { committee: root(), to });
    let term = stage.term(B) + 1;
    expect(fill_the_link(&mut stage, 12)? == term, "the lead comes to rest")?;
    stage.end()
}

#[test]
fn a_leader_comes_to_wait_for_a_quorum_whose_link_keeps_stalling() {
    needs("raft.unanswered_leaders_grow_patient", CHURN, || {
        let mut stage = Stage::new()?;
        stage.tell("C is down, and what B sends to A is held up for 3 s in every 4");
        stage.kill(C);
        for _ in 0..20 {
            stage.cut_one_way(Party::Node(B), Party::Node(A));
            let bid = stage.signed_bid("over a bad link", 60_000);
            [A, B].into_iter().for_each(|node| stage.plant(node, &bid));
            stage.run_for(ms(3_000))?;
            stage.mend();
            stage.run_for(ms(1_000))?;
        }
        stage.end()
    });
}

#[test]
fn members_whose_indexes_all_hang_while_one_must_catch_up_hold_few_elections() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        stage.run_for(ms(6_000))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        [A, B, C].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        stage.run_for(ms(90_000))?;
        stage.end()
    });
}

/// B's build judges a batch otherwise than the others'.
fn plant_a_disputed_batch(stage: &mut Stage) {
    stage.hosts[B].lacks = Some("core.policy_at_tip");
    let revoke = Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand };
    let (ns, deadline) = (stage.app.ns, stage.time().plus_ms(30_000));
    let revoke = stage.world.sign(ns, &stage.app.owner, Action::change(revoke), deadline);
    [revoke, stage.signed_bid("late", 30_000)].iter().for_each(|write| stage.plant(A, write));
}

#[test]
fn a_member_that_keeps_rejecting_one_leader_elects_it_less_and_less_often() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.kill(C);
        plant_a_disputed_batch(&mut stage);
        stage.run_for(ms(90_000))?;
        stage.end()
    };
    holds(script);
    without_rule(REJECTED, || {
        holds(script);
        needs("raft.unanswered_leaders_grow_patient", CHURN, || without_rule(SHARED, script));
    });
}

#[test]
fn leaders_that_one_needed_member_rejects_in_turn_hold_few_elections() {
    let script = || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        plant_a_disputed_batch(&mut stage);
        stage.run_for(ms(50))?;
        stage.tell("after a power cut every member is needed");
        (A..=E).for_each(|node| stage.cut_power(node));
        (A..=E).for_each(|node| stage.start(node));
        stage.run_for(ms(90_000))?;
        stage.end()
    };
    holds(script);
    without_rule(REJECTED, || needs(SHARED, CHURN, script));
}

#[test]
fn a_leader_that_is_handed_the_lead_again_and_cut_off_in_part_is_replaced_as_soon_as_before() {
    let script = || {
        let mut stage = Stage::with(Plan::calm(7, &[&[A, B, C, D, E]]))?;
        stage.kill(E);
        for _ in 0..4 {
            stage.bid(A, "before")?;
            stage.tell("only B still hears A, and the others need its vote");
            stage.cut(&[A], &[C, D]);
            let (began, bid) = (stage.time(), stage.signed_bid("meanwhile", 60_000));
            stage.plant(A, &bid);
            stage.demand("another leads", |world| world.leader(root()).is_some_and(|leader| leader != A))?;
            expect(stage.time() < began.plus_ms(2_500), "it is replaced within 2.5 s")?;
            stage.mend();
            stage.run_for(ms(2_000))?;
            stage.make_leader(root(), A)?;
        }
        stage.end()
    };
    needs(RIVALS, "it is replaced", script);
}

/// A committee of five, of which E is down.
fn with_a_patient_leader(plan: Plan) -> Result<Stage, Failure> {
    let mut stage = Stage::with(plan)?;
    stage.kill(E);
    stage.tell("A steps down three times for want of answers, and alone has the log to win again");
    for _ in 0..3 {
        stage.cut(&[A], &[B, C, D]);
        stage.cut(&[B], &[C, D]);
        let bid = stage.signed_bid("which only A has", 60_000);
        stage.plant(A, &bid);
        stage.demand("A steps down", |world| world.leader(root()).is_none())?;
        stage.lose_waiting();
        stage.mend();
        stage.cut(&[B], &[C, D]);
        stage.bid(A, "between")?;
        stage.mend();
        expect(stage.leader(root()) == Some(A), "A leads again")?;
    }
    Ok(stage)
}

#[test]
fn a_leader_that_has_grown_patient_and_is_cut_off_in_part_is_replaced_as_soon_as_any() {
    needs(RIVALS, "it is replaced", || {
        let mut stage = with_a_patient_leader(among_seven())?;
        stage.tell("only B still hears A, and the others need its vote");
        stage.cut(&[A], &[C, D]);
        let (began, bid) = (stage.time(), stage.signed_bid("meanwhile", 60_000));
        stage.plant(A, &bid);
        stage.demand("another leads", |world| world.leader(root()).is_some_and(|leader| leader != A))?;
        println!("It took {} ms.", stage.time().0 - began.0);
        expect(stage.time() < began.plus_ms(2_500), "it is replaced within 2.5 s")?;
        stage.end()
    });
}

#[test]
fn a_leader_that_has_a_quorum_stays_though_the_rest_could_elect_with_one_follower() {
    holds(|| {
        let mut stage = Stage::with(Plan::calm(7, &[&[A, B, C, D, E]]))?;
        let term = stage.term(A);
        stage.cut(&[A], &[C, D]);
        for pause_ms in [100, 10_000, 100, 20_000] {
            stage.bid(A, "on A, B and E")?;
            stage.run_for(ms(pause_ms))?;
        }
        expect(stage.term(B) == term && stage.leader(root()) == Some(A), "the leader stays")?;
        stage.end()
    });
}

#[test]
fn a_leader_whose_link_keeps_stalling_stays_patient_though_it_is_handed_the_lead_again() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.kill(C);
        let stall = |stage: &mut Stage| {
            stage.make_leader(root(), A)?;
            let (term, bid) = (stage.term(A), stage.signed_bid("over a bad link", 60_000));
            stage.cut_one_way(Party::Node(B), Party::Node(A));
            stage.plant(A, &bid);
            stage.run_for(ms(2_500))?;
            stage.mend();
            stage.run_for(ms(1_000)).map(|()| stage.term(A) == term)
        };
        expect(!stall(&mut stage)?, "A steps down at the first stall")?;
        stage.make_leader(root(), B)?;
        expect(stall(&mut stage)?, "A waits out the next")?;
        stage.end()
    });
}

#[test]
fn two_needed_members_that_reject_every_leader_are_no_reason_to_step_down_soon() {
    let script = || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        stage.hosts[C].lacks = Some("core.policy_at_tip");
        plant_a_disputed_batch(&mut stage);
        stage.run_for(ms(50))?;
        stage.tell("after a power cut every member is needed");
        (A..=E).for_each(|node| stage.cut_power(node));
        (A..=E).for_each(|node| stage.start(node));
        stage.run_for(ms(90_000))?;
        stage.end()
    };
    holds(script);
    without_rule(REJECTED, || {
        without_rule(UNGATED, || needs("raft.failed_rivals_are_not_heeded", CHURN, script))
    });
}

#[test]
fn a_drained_member_that_keeps_winning_the_lead_back_hands_it_over_less_and_less_often() {
    needs("core.handovers_must_last", CHURN, || {
        let mut plan = Plan::calm(3, &[&[A, B, C]]);
        plan.tuning.repair.review_every = ms(1_000);
        let mut stage = Stage::with(plan)?;
        let (user, roster) = (stage.via(A), stage.roster.clone());
        stage.save(user, roster.ns, &roster.owner, roster.creation())?;
        stage.tell("B and C cannot reach each other, so A wins whenever it misses the one that leads");
        stage.cut(&[B], &[C]);
        stage.post_standing(user, A, Standing::Drained);
        let (end, mut returns) = (stage.time().plus_ms(90_000), 0);
        while stage.time() < end {
            stage.run_for(ms(500))?;
            if let Some(heir) = stage.leader(root()).filter(|leader| *leader != A) {
                stage.cut_one_way(Party::Node(heir), Party::Node(A));
                stage.demand("A leads again", |world| world.leader(root()) == Some(A))?;
                stage.mend();
                stage.cut(&[B], &[C]);
                returns += 1;
            }
        }
        expect(returns > 1, "A has tried again")?;
        stage.mend();
        let has_left =
            stage.run_until(ms(130_000), |world| world.leader(root()).is_some_and(|one| one != A))?;
        expect(has_left, "A still hands over in the end")?;
        stage.end()
    });
}

#[test]
fn a_member_that_rejects_the_batch_of_two_that_cannot_meet_does_not_elect_them_in_turn() {
    for is_committed in [true, false] {
        needs(REJECTED, CHURN, || {
            let mut stage = Stage::new()?;
            if !is_committed {
                stage.cut_one_way(Party::Node(C), Party::Node(A));
            }
            plant_a_disputed_batch(&mut stage);
            stage.run_for(ms(50))?;
            stage.tell("A and C both hold the batch, and each has only B's vote");
            stage.cut(&[A], &[C]);
            stage.run_for(ms(90_000))?;
            stage.end()
        });
    }
}

const WAITS: &str = "the leader waits for its only quorum";

/// `strand` leaves C and D without a leader, and unable to elect one. Then E's answers are held up for 8 s.
fn stall_beside_false_rivals(plan: Plan, strand: impl Fn(&mut Stage)) -> Verdict {
    let mut stage = with_a_patient_leader(plan)?;
    stage.start(E);
    stage.run_for(ms(3_000))?;
    strand(&mut stage);
    stage.bid(A, "on A, B and E")?;
    let (term, bid) = (stage.term(A), stage.signed_bid("over a bad link", 60_000));
    [A, B, C, D].into_iter().for_each(|node| stage.cut_one_way(Party::Node(E), Party::Node(node)));
    stage.plant(A, &bid);
    stage.run_for(ms(8_000))?;
    expect(stage.leader(root()) == Some(A) && stage.term(A) == term, WAITS)?;
    stage.end()
}

#[test]
fn members_that_hear_nobody_end_no_leaders_patience() {
    let deafen = |stage: &mut Stage| {
        for (from, to) in (A..=E).flat_map(|from| [(from, C), (from, D)]) {
            stage.cut_one_way(Party::Node(from), Party::Node(to));
        }
    };
    holds(|| stall_beside_false_rivals(among_seven(), deafen));
    // Idle members that ping as seldom as usual do not even miss their leader before the stall is over.
    needs(HEARING, WAITS, || {
        let mut plan = among_seven();
        plan.tuning.ping_idle = ms(5_000);
        stall_beside_false_rivals(plan, deafen)
    });
}

#[test]
fn members_that_are_gated_end_no_leaders_patience() {
    needs(UNGATED, WAITS, || {
        stall_beside_false_rivals(among_seven(), |stage| {
            stage.cut(&[C, D], &[A]);
            for node in [C, D] {
                stage.cut_power(node);
                stage.start(node);
            }
        })
    });
}
