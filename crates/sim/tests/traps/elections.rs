//! Traps 17, 21 and 26: who may be elected, and when.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_raft::Message;
use keelway_sim::ms;

#[test]
fn trap_17_a_vote_is_for_one_start() {
    // A pre-vote would tell A that the term is taken. Only a new committee's first election has none.
    needs_after_forgetting("raft.vote_names_start", LED_TWICE, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.tell("the auction is carved out, and A is copied before it makes the child");
        stage.cut(&[B], &[C]);
        stage.hold(A, Lane::Index);
        stage.command(A, Command::Carve { prefix: child });
        stage.run_for(ms(20))?;
        let backup = stage.hosts[A].memory.backup();
        stage.tell("A wins the child's first term, and is restored before anybody hears of it");
        stage.cut_before(move |heard| heard.committee == child && !heard.entries().is_empty());
        stage.release(A);
        stage.demand("A leads the child", |world| world.leader(child) == Some(A))?;
        stage.run_for(ms(5))?;
        stage.restore_image(A, &backup);
        stage.isolate_instead(&[]);
        stage.cut(&[B], &[C]);
        stage.start(A);
        stage.bid(A, "under A's second start")?;
        stage.end()
    });
}

/// B hands over to A, with C cut off and `slow`'s disk hung. Then `slow` restarts, and is left alone with C.
fn election_is_forgotten(slow: usize) -> Verdict {
    let mut stage = Stage::new()?;
    stage.make_leader(root(), B)?;
    stage.isolate(&[C]);
    stage.hold(slow, Lane::Journal);
    let to = Some(stage.key_of(A));
    stage.command(B, Command::Transfer { committee: root(), to });
    stage.run_for(ms(20))?;
    stage.kill(slow);
    stage.release(slow);
    stage.isolate_instead(&[slow, C]);
    stage.start(slow);
    stage.bid(C, "in the next term")?;
    stage.end()
}

#[test]
fn trap_21_a_term_is_flushed_before_it_is_led() {
    needs("raft.flush_before_leading", LED_TWICE, || election_is_forgotten(A));
}

#[test]
fn trap_21_a_vote_is_flushed_before_it_is_sent() {
    needs("raft.flush_before_vote", LED_TWICE, || election_is_forgotten(B));
}

#[test]
fn trap_21_a_leader_that_crashes_before_its_flush_had_not_counted_itself() {
    needs("raft.flush_before_ack", "acknowledged a write under", || {
        let mut stage = Stage::new()?;
        stage.isolate(&[C]);
        stage.hold(A, Lane::Journal);
        let bid = stage.signed_bid("on B's disk only", 30_000);
        stage.plant(A, &bid);
        stage.run_for(ms(20))?;
        stage.kill(A);
        stage.release(A);
        stage.isolate_instead(&[B]);
        stage.start(A);
        stage.bid(C, "on A and C")?;
        stage.end()
    });
}

#[test]
fn trap_26_a_learner_gets_committed_entries_only() {
    needs("raft.learners_get_committed_only", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("A appends a change to B, C and D, which nobody hears");
        stage.cut_before(|heard| {
            heard.entries().iter().any(|entry| entry.config.as_ref().is_some_and(|config| config.is_joint()))
        });
        let (nodes, term) = ([B, C, D].map(|node| stage.key_of(node)).to_vec(), stage.term(A));
        stage.command(A, Command::Move { committee: root(), nodes });
        stage.demand("the change is sent", |world| [B, C, D].iter().all(|node| world.is_cut(A, *node)))?;
        stage.tell("B or C wins, is heard by the learner alone, and dies");
        stage.isolate_instead(&[A]);
        stage.cut_before(|heard| heard.to != D && matches!(heard.message, Message::Append { .. }));
        stage.demand("an election", |world| world.leader(root()).is_some_and(|leader| leader != A))?;
        let winner = stage.leader(root()).expect("it has won");
        stage.run_for(ms(20))?;
        expect(stage.term(D) > term, "the learner follows the winner")?;
        stage.kill(winner);
        stage.isolate_instead(&[]);
        stage.bid(A, "with three of the four alive")?;
        stage.end()
    });
}
