//! A node that restarts with a new key takes its own seats again, and copies nothing that it has.

use crate::repair::{DEAD_AFTER, stage};
use crate::stage::*;
use keelway_format::{Action, Change};
use keelway_sim::{Failure, ms};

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
        stage.command(C, keelway_core::Command::Checkpoint);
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
        stage.hold(C, keelway_core::Lane::Cpu);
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
