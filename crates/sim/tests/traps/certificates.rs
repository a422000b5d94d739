//! Traps 11 to 13: what a certificate covers, and when there is one.

use crate::stage::*;
use keelway_core::Command;
use keelway_protocol::{self as protocol, Outcome, Question, Read};
use keelway_sim::{Party, ms};

#[test]
fn trap_11_one_half_of_a_joint_committee_settles_nothing() {
    // The certificate is a second guard: no number is given twice, but the halves can never agree again.
    needs("raft.joint_needs_both_halves", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("the committee moves to A, D and E, and is split the moment that it becomes joint");
        let nodes = [A, D, E].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        stage.demand("a joint charter", |world| {
            world.replica(A, root()).is_some_and(|a| !a.outgoing.is_empty())
        })?;
        stage.isolate(&[B, C]);
        stage.tell("the new half takes a bid, and the old half elects a leader and takes another");
        expect(matches!(stage.try_bid(A, "new half")?, Outcome::Unknown(_)), "the new half gives no number")?;
        stage.bid(B, "old half")?;
        stage.end()
    });
}

#[test]
fn trap_12_a_dead_leaders_last_batch_is_certified_in_a_quiet_namespace() {
    needs("core.heads_are_restated", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("A sends a batch, hears no answer, and dies");
        [B, C].into_iter().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(A)));
        let bid = stage.signed_bid("last words", 30_000);
        stage.plant(A, &bid);
        stage.run_for(ms(20))?;
        stage.kill(A);
        stage.mend();
        stage.tell("nobody writes again, and a reader and a retry ask after it");
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner));
        let read = stage.call(user, protocol::Command::Read(read));
        stage.demand("the reader gets the bid", |world| world.reading(read).at == 3)?;
        expect(stage.offer(D, &bid)? == Outcome::Saved(3), "the retry gets its number")?;
        stage.end()
    });
}

#[test]
fn trap_13_a_cut_off_idle_leader_says_neither_latest_nor_absent() {
    // The client is a second guard: it sees that the answer has no majority behind it.
    needs("core.reads_need_majority", "lacks a majority", || {
        for is_new in [false, true] {
            let mut stage = Stage::new()?;
            stage.tell("A is cut off while idle, and its successor saves a bid and a new namespace");
            stage.isolate(&[A]);
            let apps = [stage.app.clone(), stage.app_under(root())];
            stage.bid(B, "unknown to A")?;
            stage.create(B, &apps[1])?;
            expect(stage.replica(A, root()).is_some_and(|a| a.leads), "A believes that it leads")?;
            let user = stage.via(A);
            let answer = stage.ask(user, &apps[usize::from(is_new)], Question::Head, ms(10_000))?;
            expect(answer.is_err(), "A gives no answer")?;
            stage.judge(&apps)?;
        }
        Ok(())
    });
}
