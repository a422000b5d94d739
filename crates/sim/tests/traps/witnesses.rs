//! The second member that a catch-up is held against.

use crate::damage::lose_rows;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::{Action, Change, Retention, encode};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Party, Plan, ms};

#[test]
fn a_new_voter_does_not_wait_for_witnesses_that_have_left() {
    needs_after_forgetting("core.witnesses_are_certified", STUCK, || {
        let mut stage = Stage::new()?;
        let backups = [D, E].map(|node| (node, stage.hosts[node].memory.backup()));
        stage.move_to(root(), &[A, D, E])?;
        stage.tell("A no longer knows that the move was committed, and D and E have to catch up again");
        stage.kill(A);
        for (node, backup) in &backups {
            stage.restore_image(*node, backup);
        }
        for node in [A, D, E] {
            stage.start(node);
        }
        stage.bid(A, "on the new members")?;
        stage.end()
    });
}

#[test]
fn a_member_that_catches_up_past_a_deposed_leader_finds_no_fault_with_its_batches() {
    needs("raft.only_commits_end_disputes", "rejects an honest batch", || {
        let mut plan = Plan::calm(7, &[&[A, B, C, D, E]]);
        plan.tuning.log_window_bytes = 0;
        plan.tuning.raft.step_down = ms(10_000);
        let mut stage = Stage::with(plan)?;
        stage.tell("E misses a bid, and is slow to begin its catch-up");
        stage.cut_one_way(Party::Node(A), Party::Node(E));
        stage.bid(A, "which E lacks")?;
        stage.run_for(ms(20))?;
        stage.hold(E, Lane::Read);
        stage.lose_waiting();
        stage.mend();
        stage.demand("a catch-up", |world| world.replica(E, root()).is_some_and(|e| e.catching_up))?;

        stage.tell("A numbers two bids, and its successor gives the second the first's number");
        stage.isolate(&[A, E]);
        let offered = ["first", "second"].map(|text| stage.signed_bid(text, 30_000));
        offered.iter().for_each(|bid| stage.plant(A, bid));
        expect(stage.offer(B, &offered[1])? == Outcome::Saved(4), "the second is saved")?;
        stage.run_for(ms(50))?;

        stage.tell("E copies that entry from its witness, and hears of no later term");
        let leader = stage.leader(root()).ok_or(Failure::Unexpected("there is a leader"))?;
        stage.isolate_instead(&[]);
        stage.cut(&[A], &[B, C, D, F, G]);
        stage.cut(&[E], &[leader]);
        stage.release(E);
        stage.run_for(ms(1_000))?;
        stage.end()
    });
}

#[test]
fn a_voter_is_not_held_up_by_a_witness_that_has_applied_more_than_its_leader() {
    const SAVED: &str = "the next bid is saved under A";
    needs_beside("core.commits_are_flushed_soon", "core.witnesses_may_be_ahead", SAVED, || {
        let mut plan = Plan::calm(7, &[&[A, B, C, D, E]]);
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        stage.run_for(ms(1_000))?;
        stage.checkpoint(A);
        stage.tell("B applies a bid and gets no certificate. A forgets that it was committed");
        stage.hosts[A].withholds = vec!["Heads"];
        stage.bid(A, "the last")?;
        stage.run_for(ms(20))?;
        [D, E].into_iter().for_each(|node| stage.kill(node));
        stage.cut(&[B], &[C]);
        stage.restart(A);
        stage.start(C);
        stage.demand("A leads", |world| world.leader(root()) == Some(A))?;
        stage.isolate_instead(&[]);
        expect(matches!(stage.try_bid(A, "on A, B and C")?, Outcome::Saved(_)), SAVED)?;
        stage.end()
    });
}

#[test]
fn a_voter_that_had_no_witness_gets_what_its_leader_had_lost_once_one_returns() {
    needs("core.late_witnesses_are_heard", "B holds the auction", || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.tell("B misses a namespace, which A then loses, and C is away when B catches up");
        stage.kill(B);
        let (lost, user) = (stage.app_under(root()), stage.via(A));
        stage.create(A, &lost)?;
        let last = stage.save(user, lost.ns, &lost.owner, Action::data("the only bid"))?;
        lose_rows(&mut stage, A, |key| key == encode(&(b'n', lost.ns)))?;
        stage.run_for(ms(1_000))?;
        stage.kill(C);
        stage.start(B);
        stage.bid(A, "with B's help")?;
        let size = |stage: &Stage| keelway_store::size(&stage.hosts[B].memory.disk(), lost.ns);
        expect(size(&stage) == Ok(0), "B has copied the loss")?;
        stage.restart(B);
        stage.start(C);
        for _ in 0..250 {
            stage.bid(A, "meanwhile")?;
            stage.run_for(ms(100))?;
        }
        expect(size(&stage) == Ok(last), "B holds the auction")
    });
}

#[test]
fn a_late_answer_to_an_earlier_catch_up_makes_no_witness() {
    let script = || {
        let mut plan = Plan::calm(7, &[&[A, B, C, D, E]]);
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        let keep = |max_bytes| Change::SetRetention(Retention { max_age_ms: None, max_bytes });
        stage.change(keep(Some(4_000)))?;
        (0..30).try_for_each(|_| stage.bid(A, "a bid").map(drop))?;
        stage.run_for(ms(7_000))?;
        stage.tell("C asks for a witness, and only B hears, whose answer waits for its disk");
        stage.kill(C);
        stage.bid(A, "which C lacks")?;
        stage.run_for(ms(100))?;
        stage.cut(&[C], &[D, E]);
        stage.hold(B, Lane::Read);
        stage.start(C);
        stage.run_for(ms(300))?;
        stage.tell("B and C miss a floor, and that answer comes during C's next catch-up");
        stage.kill(C);
        stage.cut(&[B], &[A, D, E]);
        stage.change(keep(Some(2_000)))?;
        stage.run_for(ms(7_000))?;
        stage.change(keep(None))?;
        let (user, app) = (stage.via(A), stage.app.clone());
        let floor = stage.floor(user, &app)?;
        stage.start(C);
        stage.run_for(ms(300))?;
        stage.release(B);
        stage.run_for(ms(2_000))?;
        stage.isolate_instead(&[]);
        stage.make_leader(root(), C)?;
        expect(floor > 10 && stage.floor(user, &app)? == floor, "C has the floor")?;
        stage.end()
    };
    // That answer's log time would give it away too.
    needs_beside(
        "core.witnesses_bound_the_time",
        "core.witnesses_answer_this_catch_up",
        "the floor fell",
        script,
    );
}
