//! A node of the roster that asks short questions without end.

use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Reach, encode};
use keelway_sim::{Kind, ms};

const QUESTIONS: usize = 20_000;
/// The budget's burst, and what 200 ms add to it.
const MOST_ANSWERS: usize = (16 << 10) + 256;

fn count(stage: &mut Stage, to: usize, kind: &str) -> usize {
    stage.take_letters().iter().filter(|one| (one.from, one.to, one.kind) == (A, to, kind)).count()
}

#[test]
fn a_peer_gets_only_so_many_chains_listings_and_hearings() {
    for (question, answer) in [("ChainAfter", "ChainPart"), ("Describe", "Listed"), ("Raft", "Missing")] {
        needs("core.answers_to_peers_have_a_budget", "the flood is cut off", || {
            let mut stage = Stage::new()?;
            let body = match question {
                "ChainAfter" => encode(&(root(), Reach::default())),
                "Describe" => encode(&vec![stage.key_of(B)]),
                _ => Kind::named(question).blank().expect("it has a blank form"),
            };
            let ask = |stage: &mut Stage, from, times| {
                let envelope = (root(), stage.member(from), stage.member(A));
                (0..times).for_each(|_| stage.forge((from, A), envelope, question, &body));
                stage.run_for(ms(10)).map(|()| count(stage, from, answer))
            };
            stage.take_letters();
            expect(ask(&mut stage, D, QUESTIONS)? <= MOST_ANSWERS, "the flood is cut off")?;
            expect(ask(&mut stage, E, 1)? == 1, "another node is answered")?;
            expect(ask(&mut stage, D, 1)? == 1, "and so is that one, at a slower pace")?;
            stage.end()
        });
    }
}

#[test]
fn messages_that_come_together_cost_one_look_at_all_replicas() {
    needs("core.one_round_for_each_poll", "one report answers all", || {
        let mut stage = Stage::new()?;
        stage.take_letters();
        for _ in 0..2 {
            (0..100).for_each(|_| stage.say(D, A, "HowAreYou", 0u64));
            stage.run_for(ms(10))?;
            expect(count(&mut stage, D, "Report") == 1, "one report answers all")?;
        }
        stage.end()
    });
}

#[test]
fn a_write_that_is_replaced_or_cancelled_keeps_its_credit_until_its_answer() {
    const BOUNDED: &str = "the gateway sends no more than its credit";
    for cancels in [false, true] {
        needs("gateway.abandoned_requests_keep_their_room", BOUNDED, || {
            let mut stage = Stage::new()?;
            stage.bid(D, "the route is known")?;
            let (ns, key, deadline) = (stage.app.ns, stage.new_key(), stage.time().plus_ms(60_000));
            let write = stage.world.sign(ns, &key, keelway_format::Action::data(vec![7; 500_000]), deadline);
            stage.slow_down(D, A, ms(100));
            let before = stage.hosts[D].sent_bytes;
            for _ in 0..20 {
                stage.request(D, Request::Write { tag: 1, write: write.clone() });
                stage.run_for(ms(2))?;
                if cancels {
                    stage.request(D, Request::Cancel { tag: 1 });
                }
            }
            expect(stage.hosts[D].sent_bytes - before < 3 << 20, BOUNDED)?;
            stage.run_for(ms(1_000))?;
            expect(stage.answers_on_bare_connection() == u64::from(!cancels), "only the last is answered")?;
            stage.bid(D, "the credit is back").map(drop)
        });
    }
}

#[test]
fn a_burst_of_look_ups_is_answered_only_in_part() {
    const FEW: &str = "a member makes few locations at once";
    needs("core.a_poll_makes_few_locations", FEW, || {
        let mut stage = Stage::new()?;
        stage.take_letters();
        let query = |tag| Request::Query { tag, ns: stage.app.ns, token: None, query: Query::Locate };
        let requests = Vec::from_iter((0..6_000).map(|tag| (1u64, query(tag))));
        for nodes in [[A, B, D], [A, B, C]].repeat(2) {
            stage.move_to(root(), &nodes)?;
        }
        stage.make_leader(root(), A)?;
        stage.hold(A, keelway_core::Lane::Cpu);
        stage.say(G, A, "Ask", (root(), requests));
        stage.cut(&[A], &[B, C]);
        stage.release(A);
        stage.run_for(ms(10))?;
        stage.freeze(A);
        stage.mend();
        stage.run_for(ms(50))?;
        stage.thaw(A);
        stage.run_for(ms(500))?;
        let answers = stage.take_letters().into_iter().filter(|one| (one.to, one.kind) == (G, "Answer"));
        let bytes: usize = answers.map(|one| one.body.len()).sum();
        expect((1 << 20..6 << 20).contains(&bytes), FEW)
    });
}
