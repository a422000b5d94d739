//! A node that restarts with a new key takes its own seats again, and copies nothing that it has.

use crate::cold_starts::{awaited, cut_power, images, put_back};
use crate::repair::{DEAD_AFTER, stage};
use crate::stage::*;
use keelway_core::{Awaited, Command, Lane};
use keelway_format::{Action, Change, Prefix};
use keelway_protocol::{Draft, Outcome};
use keelway_raft::Message;
use keelway_roster::Standing;
use keelway_sim::{Failure, Plan, ms};

const PAYLOAD_BYTES: usize = 20_000;

/// The auction holds some data, and has a committee of its own on members that were chosen.
fn with_data() -> Result<Stage, Failure> {
    let mut stage = stage(plan())?;
    let (user, child) = (stage.via(A), stage.child());
    for _ in 0..3 {
        stage.world.save(user, stage.app.ns, &stage.bidder, Action::data(vec![0; PAYLOAD_BYTES]))?;
    }
    stage.carve(root(), child)?;
    stage.move_to(child, &[A, C, D])?;
    stage.run_for(ms(3_000)).map(|()| stage)
}

fn sits_again_with_its_data(mut stage: Stage, node: usize) -> Verdict {
    stage.bid(E, "meanwhile")?;
    stage.await_members(root(), |members| members == [A, B, C])?;
    stage.await_members(stage.child(), |members| members == [A, C, D])?;
    stage.run_for(ms(10_000))?;
    let status = stage.status(node).expect("it runs");
    expect(status.counters.catch_up_bytes < PAYLOAD_BYTES as u64, "it copies none of the earlier bids")?;
    expect(status.ready && status.replicas.iter().any(|one| one.pinned), "it serves, as a chosen member")?;
    stage.restart(node);
    stage.kill(D);
    stage.bid(E, "with the new key's signature")?;
    stage.end()
}

#[test]
fn a_follower_or_a_leader_with_a_new_key_takes_its_seats_again_and_copies_no_data() {
    for rule in ["core.heirs_take_their_seats", "core.dormant_seats_give_way"] {
        for node in [A, C] {
            needs(rule, "the members that it should have", || {
                let mut stage = with_data()?;
                stage.rotate_key(node, B)?;
                sits_again_with_its_data(stage, node)
            });
        }
    }
}

#[test]
fn a_power_cut_at_any_step_of_the_change_costs_no_data() {
    for after_ms in (0..400).step_by(20) {
        holds(|| {
            let mut stage = with_data()?;
            stage.rotate_key(C, B)?;
            stage.run_for(ms(after_ms))?;
            stage.cut_power(C);
            stage.start(C);
            sits_again_with_its_data(stage, C)
        });
    }
}

#[test]
fn a_new_key_that_never_starts_is_given_up() {
    holds(|| {
        let mut stage = with_data()?;
        let user = stage.via(A);
        stage.post_new_key(user, C);
        stage.kill(C);
        stage.run_for(DEAD_AFTER / 2)?;
        expect(stage.members(root()) == [A, B, C], "the committee waits for it")?;
        stage.await_members(root(), |members| members.len() == 3 && !members.contains(&C))?;
        stage.take_new_key(C);
        stage.demand("its dormant seats go", |world| {
            world.status(C).is_some_and(|it| it.replicas.is_empty())
        })?;
        stage.end()
    });
}

#[test]
fn the_former_key_serves_again_if_another_member_is_lost_first() {
    holds(|| {
        let mut stage = with_data()?;
        let former = stage.hosts[C].key.clone();
        stage.rotate_key(C, B)?;
        stage.kill(A);
        expect(
            stage.try_bid(E, "stalled")?.to_string().starts_with("unknown"),
            "a dormant seat does not count",
        )?;
        stage.restart_as(C, former);
        stage.bid(E, "saved")?;
        stage.end()
    });
}

#[test]
fn a_dormant_seats_unapplied_entries_do_not_hold_up_erasure() {
    holds(|| {
        let mut stage = stage(plan())?;
        let user = stage.via(A);
        stage.post_new_key(user, C);
        stage.run_for(ms(100))?;
        stage.bid(A, "dropped")?;
        stage.change(Change::Trim { floor: u64::MAX })?;
        stage.bid(A, "applied")?;
        stage.run_for(ms(500))?;
        stage.command(C, Command::Checkpoint);
        stage.run_for(ms(500))?;
        stage.kill(B);
        stage.bid(A, "unapplied")?;
        stage.kill(A);
        stage.start(B);
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.run_for(ms(120_000))?;
        let flushes = |stage: &Stage| stage.status(C).expect("it runs").counters.flushes;
        let before = flushes(&stage);
        stage.run_for(ms(60_000))?;
        expect(flushes(&stage) == before, "it does not keep flushing")
    });
}

#[test]
fn a_dormant_seat_does_not_judge_a_faulty_leaders_last_batch() {
    const UNJUDGED: &str = "the dormant seat rejects nothing";
    needs("core.dormant_tails_are_not_judged", UNJUDGED, || {
        let mut stage = stage(plan())?;
        stage.hosts[A].lacks = Some("core.policy_at_tip");
        let user = stage.via(A);
        stage.post_new_key(user, C);
        stage.run_for(ms(100))?;
        stage.tell("C's journal gets a committed batch and then a bad one, and C checks neither");
        stage.hold(C, Lane::Cpu);
        stage.bid(A, "committed")?;
        stage.run_for(ms(100))?;
        stage.kill(B);
        let mut stage = crate::promises::revocation_races_bids(stage)?;
        stage.kill(A);
        stage.kill(C);
        stage.release(C);
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.run_for(ms(2_000))?;
        expect(stage.status(C).is_some_and(|it| it.counters.batches_rejected == 0), UNJUDGED)?;
        stage.checkpoint(C);
        stage.run_for(ms(60_000))
    });
}

const FIVE: [usize; 5] = [A, B, C, D, E];
const STARTS: &str = "starting every node is enough";

/// Five members, and any other nodes outside them.
fn five_of(nodes: usize) -> Result<Stage, Failure> {
    reviewed(Plan::calm(nodes, &[&FIVE]))
}

/// Its committees are reviewed every second, and no silent node is given up.
fn reviewed(mut plan: Plan) -> Result<Stage, Failure> {
    plan.tuning.repair.review_every = ms(1_000);
    let mut stage = Stage::with(plan)?;
    stage.open_roster(A)?;
    stage.run_for(ms(3_000)).map(|()| stage)
}

/// The node's next key is listed, and it still runs under the former one.
fn list_next_key(stage: &mut Stage, node: usize) -> Verdict {
    let user = stage.via(B);
    stage.post_new_key(user, node);
    stage.run_for(ms(100))
}

fn survives_a_blackout(stage: &mut Stage) -> Verdict {
    let all = Vec::from_iter(stage.nodes());
    cut_power(stage, &all);
    stage.run_for(ms(20_000))?;
    expect(matches!(stage.try_bid(B, "after the cut")?, Outcome::Saved(_)), STARTS)
}

#[test]
fn a_network_starts_after_a_power_cut_at_any_step_of_the_change() {
    let script = |nodes, node, after_ms| {
        let mut stage = five_of(nodes)?;
        stage.rotate_key(node, B)?;
        stage.run_for(ms(after_ms))?;
        survives_a_blackout(&mut stage)?;
        stage.await_members(root(), |members| members == FIVE)?;
        stage.end()
    };
    needs("core.heirs_stand_in", STARTS, || script(5, C, 0));
    for (after_ms, nodes) in (0..400).step_by(10).zip([5, 6, 7].into_iter().cycle()) {
        holds(|| script(nodes, [A, C][after_ms as usize / 10 % 2], after_ms));
    }
}

#[test]
fn a_cold_start_does_not_wait_for_a_next_key_that_has_yet_to_start() {
    needs("core.outsiders_keys_are_one_node", STARTS, || {
        let mut stage = five_of(5)?;
        list_next_key(&mut stage, C)?;
        survives_a_blackout(&mut stage)?;
        stage.end()
    });
}

#[test]
fn an_outsider_whose_change_of_key_was_cut_short_goes_on_by_itself() {
    needs("node.spent_keys_give_way", STARTS, || {
        let mut stage = five_of(6)?;
        list_next_key(&mut stage, F)?;
        stage.cut_power(F);
        stage.run_for(ms(10_000))?;
        survives_a_blackout(&mut stage)?;
        stage.end()
    });
}

#[test]
fn a_cold_start_takes_over_the_entries_that_only_the_dormant_seat_has() {
    needs("raft.tails_are_inherited", STARTS, || {
        let mut stage = five_of(5)?;
        list_next_key(&mut stage, A)?;
        let (user, draft) = (stage.via(A), Draft::data(stage.app.ns, &stage.bidder, "on A alone"));
        stage.isolate(&[A]);
        stage.send(user, draft, ms(1_000));
        stage.run_for(ms(20))?;
        expect(stage.take_new_key(A), "the key is listed")?;
        FIVE.into_iter().for_each(|node| stage.cut_power(node));
        stage.lose_waiting();
        stage.mend();
        survives_a_blackout(&mut stage)?;
        stage.end()
    });
}

/// Only A and C hold a saved bid when C takes its new key. After `then`, A returns from an image that lacks the bid,
/// and the others reboot.
fn only_the_former_seat_holds_a_bid(
    first: impl Fn(&mut Stage) -> Verdict,
    then: impl Fn(&mut Stage) -> Verdict,
) -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan::calm(3, &[&[A, B, C]]))?;
    stage.open_roster(A)?;
    list_next_key(&mut stage, C)?;
    let images = images(&mut stage)?;
    stage.cut_power(B);
    first(&mut stage)?;
    stage.bid(A, "saved")?;
    expect(stage.take_new_key(C), "the key is listed")?;
    then(&mut stage)?;
    put_back(&mut stage, &[A], &images);
    cut_power(&mut stage, &[B, C]);
    stage.run_for(ms(20_000)).map(|()| stage)
}

#[test]
fn a_cold_start_loses_no_write_that_only_the_dormant_seat_has_kept() {
    needs("raft.legacies_must_be_reached", LOST, || {
        only_the_former_seat_holds_a_bid(|_| Ok(()), |_| Ok(()))?.end()
    });
}

#[test]
fn a_dormant_seat_keeps_its_log_until_the_others_hold_it() {
    const KEPT: &str = "the saved bid keeps its number";
    needs("core.aims_wait_for_the_new_key", KEPT, || {
        let aims_early = |stage: &mut Stage| {
            let nodes = vec![stage.key_of(A), stage.key_of(B), stage.next_key_of(C).expect("it was posted")];
            stage.command(A, Command::Move { committee: root(), nodes });
            stage.hosts[A].withholds.extend(["Offer", "BareOffer"]);
            stage.run_for(ms(100))
        };
        let mut stage = only_the_former_seat_holds_a_bid(aims_early, |stage| stage.run_for(ms(1_000)))?;
        expect(!matches!(stage.try_bid(B, "later")?, Outcome::Saved(3)), KEPT)
    });
}

#[test]
fn a_cold_start_leads_no_term_that_the_dormant_seat_has_voted_in() {
    needs("raft.heirs_pass_on_their_terms", LED_TWICE, || {
        let mut stage = Stage::with(Plan::calm(3, &[&[A, B, C]]))?;
        stage.open_roster(A)?;
        list_next_key(&mut stage, C)?;
        let images = images(&mut stage)?;
        stage.cut_power(B);
        stage.tell("A leads a new term by C's vote, and C gets none of its entries");
        stage.cut_before(|heard| heard.to == C && matches!(heard.message, Message::Append { .. }));
        stage.kill(A);
        stage.hosts[C].withholds.push("Raft");
        stage.run_for(ms(3_000))?;
        stage.hosts[C].withholds.clear();
        stage.start(A);
        stage.demand("A leads", |world| world.replica(A, root()).is_some_and(|one| one.leads))?;
        stage.run_for(ms(5))?;
        expect(stage.take_new_key(C), "the key is listed")?;
        put_back(&mut stage, &[A], &images);
        stage.mend();
        cut_power(&mut stage, &[B, C]);
        stage.end()
    });
}

#[test]
fn a_new_key_on_a_new_disk_does_not_speak_for_the_former_seat() {
    const WAITS: &str = "the committee waits for the node's disk";
    needs("core.heirs_answer_from_their_seats_disks", WAITS, || {
        let wipes = |stage: &mut Stage| {
            stage.wipe(C);
            Ok(())
        };
        let stage = only_the_former_seat_holds_a_bid(|_| Ok(()), wipes)?;
        expect(awaited(&stage, root()) == Some(Awaited::NewKeys { among: vec![stage.key_of(C)] }), WAITS)
    });
}

#[test]
fn a_drained_node_that_nobody_can_relieve_keeps_its_seat_under_its_new_key() {
    needs("core.drained_heirs_take_their_seats", "the members that it should have", || {
        let mut stage = five_of(5)?;
        stage.set(C, Standing::Drained)?;
        stage.rotate_key(C, B)?;
        stage.await_members(root(), |members| members == FIVE)?;
        stage.end()
    });
}

#[test]
fn a_next_key_that_has_yet_to_start_holds_up_no_other_repair() {
    needs("core.unstarted_heirs_bar_no_repair", "the members that it should have", || {
        let mut stage = five_of(6)?;
        list_next_key(&mut stage, C)?;
        stage.set(D, Standing::Drained)?;
        stage.await_members(root(), |members| members == [A, B, C, E, F])?;
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.await_members(root(), |members| members == [A, B, C, E, F])?;
        stage.end()
    });
}

#[test]
fn a_committee_of_three_gets_through_a_change_of_key_by_a_drain() {
    holds(|| {
        let mut stage = stage(Plan::calm(4, &[&[A, B, C]]))?;
        stage.set(C, Standing::Drained)?;
        stage.await_members(root(), |members| members == [A, B, D])?;
        stage.rotate_key(C, B)?;
        stage.kill(D);
        stage.set(C, Standing::Serving)?;
        stage.await_members(root(), |members| members == [A, B, C])?;
        stage.end()
    });
}

#[test]
fn a_dormant_seat_that_finds_a_committed_batch_invalid_gives_way() {
    needs("core.stuck_dormant_seats_give_way", "the members that it should have", || {
        let mut stage = five_of(5)?;
        list_next_key(&mut stage, C)?;
        stage.tell("C knows of committed batches that it has not checked, and restarts as a build that misjudges one");
        stage.hold(C, Lane::Cpu);
        let mut stage = crate::promises::revocation_races_bids(stage)?;
        stage.command(C, Command::Checkpoint);
        stage.run_for(ms(500))?;
        stage.cut_power(C);
        stage.release(C);
        stage.hosts[C].lacks = Some("core.policy_at_tip");
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.await_members(root(), |members| members == FIVE)?;
        stage.end()
    });
}

#[test]
fn a_node_that_one_peer_keeps_refusing_does_not_keep_reading_the_roster() {
    const IDLE: &str = "an idle network makes no batches";
    needs_beside("node.spent_keys_give_way", "core.refusals_are_news_once", IDLE, || {
        let mut stage = reviewed(Plan::calm(7, &[&[A, B, C], &[A, B, D]]))?;
        stage.tell("G's key is replaced while it is a learner, of which no charter tells the other nodes");
        let committee = Prefix::of(stage.network(), 1);
        stage.make_leader(committee, A)?;
        stage.hosts[A].withholds.push("Propose");
        let nodes = [A, B, G].map(|node| stage.key_of(node)).to_vec();
        expect(stage.command(A, Command::Move { committee, nodes }), "the leader aims at it")?;
        stage.run_for(ms(1_000))?;
        list_next_key(&mut stage, G)?;
        stage.run_for(ms(10_000))?;
        stage.restart(G);
        stage.run_for(ms(30_000))?;
        let batches = |stage: &Stage| stage.status(A).expect("it runs").counters.batches;
        let before = batches(&stage);
        stage.run_for(ms(30_000))?;
        expect(batches(&stage) == before, IDLE)
    });
}
