//! A node of the roster that asks short questions without end.

use crate::stage::*;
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
