//! Stalls that random runs found, in which nothing is lost but nothing goes on.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_protocol::{Draft, Outcome};
use keelway_raft::Message;
use keelway_sim::ms;

/// A follower that waits for a commit asks its leader in the end, whatever else prompts it.
const REMINDERS: &str = "raft.followers_ask_for_overdue_commits";

#[test]
fn a_node_with_no_disk_reserve_comes_to_rest() {
    needs("core.measuring_waits_for_growth", "spins", || {
        let mut plan = plan();
        plan.tuning.reserve_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.run_for(ms(600_000))?;
        stage.end()
    });
}

#[test]
fn a_member_that_was_removed_unawares_can_join_a_child() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.tell("A and C leave. C never hears of it, and A still answers its pings");
        stage.cut(&[C], &[B, D, E]);
        stage.move_to(root(), &[B, D, E])?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.isolate_instead(&[]);
        expect(stage.replica(C, root()).is_some(), "C takes itself for a member")?;
        stage.move_to(child, &[B, C, D])?;
        stage.end()
    };
    holds(script);
    // The parent's new leader would also tell C, in its own time.
    keelway_marks::without_rule("core.former_members_are_told", || {
        unannounced(|| needs_beside(REMINDERS, "core.stale_parents_ask_their_leader", STUCK, script))
    });
}

/// A leaves, and one member never hears of the successor, which dies. That member may have learned the new charter.
fn miss_a_handover(learns_the_charter: bool) -> Verdict {
    let mut stage = Stage::new()?;
    stage.tell("A is to leave, and its word to take over is slow");
    let (term, nodes) = (stage.term(A), [B, C, D].map(|node| stage.key_of(node)).to_vec());
    stage.cut_before(|heard| matches!(heard.message, Message::TakeOver { .. }));
    stage.command(A, Command::Move { committee: root(), nodes });
    stage.demand("A hands over", |world| [B, C, D].iter().any(|node| world.is_cut(A, *node)))?;
    stage.run_for(ms(20))?;
    let successor = [B, C, D].into_iter().find(|node| stage.is_cut(A, *node)).expect("one is cut off");
    let unaware = if successor == C { D } else { C };
    stage.mend();
    stage.cut_before(move |heard| heard.to == unaware && heard.message.term() > Some(term));
    stage.demand("A leaves", |world| world.replica(A, root()).is_none())?;
    if learns_the_charter {
        stage.tell("its gateway asks A who serves, and is sent the chain");
        stage.say(unaware, A, "Who", root());
        stage.run_for(ms(10))?;
    }
    stage.kill(successor);
    stage.isolate_instead(&[]);
    stage.demand("an election that no request prompts", |world| world.leader(root()).is_some())?;
    stage.bid(unaware, "on the two that are left")?;
    stage.end()
}

#[test]
fn a_member_that_missed_a_handover_does_not_stay_with_a_leader_that_has_left() {
    holds(|| miss_a_handover(false));
    keelway_marks::without_rule(REMINDERS, is_freed_by_its_own_question);
}

fn is_freed_by_its_own_question() {
    // A doubt is a question to the leader too.
    keelway_marks::without_rule("raft.rivals_end_patience", || {
        // The former leader's request for proof would end the wait too.
        needs_beside("core.former_members_await_proof", "raft.followers_ask_their_leader", STUCK, || {
            miss_a_handover(false)
        })
    });
    needs_beside("core.former_members_await_proof", "core.empty_seats_resign", STUCK, || {
        miss_a_handover(false)
    });
}

#[test]
fn a_leader_that_has_been_removed_is_heard_when_it_resigns() {
    needs_beside(REMINDERS, "core.removed_leaders_resign", STUCK, || miss_a_handover(true));
}

#[test]
fn a_former_leader_whose_intake_is_full_holds_up_no_gateway() {
    holds(|| {
        let mut plan = plan().near(A, [D]);
        plan.tuning.intake_bytes = 4 << 10;
        let mut stage = Stage::with(plan)?;
        stage.make_leader(root(), B)?;
        stage.tell("A's checks hang with its intake full, and A is the member that D asks");
        stage.hold(A, Lane::Cpu);
        for _ in 0..100 {
            let bid = stage.signed_bid("filling", 30_000);
            stage.plant(A, &bid);
        }
        let (user, draft) = (stage.via(D), Draft::data(stage.app.ns, &stage.bidder, vec![7; 2_000]));
        let bid = stage.send(user, draft, ms(10_000));
        expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
        stage.end()
    });
}
