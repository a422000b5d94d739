//! A large network whose hosts are full must not answer each slow write with more work.

use crate::stage::*;
use keelway_protocol::Draft;
use keelway_sim::{Failure, Plan, ms};

const MEMBERS: [usize; 5] = [A, B, C, D, E];
const GATEWAY: usize = 59;

fn large_network() -> Result<Stage, Failure> {
    Stage::with(Plan::calm(60, &[&MEMBERS]))
}

fn count(stage: &mut Stage, senders: &[usize], kinds: &[&str]) -> usize {
    let letters = stage.take_letters();
    let count = letters.iter().filter(|one| senders.contains(&one.from) && kinds.contains(&one.kind)).count();
    println!("There are {count} of {kinds:?}.");
    count
}

/// The gateway's last few writes have each taken 600 ms.
fn after_slow_writes() -> Result<Stage, Failure> {
    let mut stage = large_network()?;
    MEMBERS.iter().for_each(|member| stage.hosts[*member].flush = ms(500));
    (0..5).try_for_each(|_| stage.bid(GATEWAY, "slow").and_then(|_| stage.run_for(ms(600))))?;
    stage.take_letters();
    Ok(stage)
}

#[test]
fn a_gateway_whose_answers_are_all_slow_asks_after_none() {
    needs("gateway.usual_waits_are_no_stalls", "no question", || {
        let mut stage = after_slow_writes()?;
        stage.bid(GATEWAY, "as slow")?;
        expect(count(&mut stage, &[GATEWAY], &["Who", "Whose", "Ping"]) == 0, "there is no question")
    });
}

#[test]
fn a_patient_gateway_still_gets_past_a_frozen_leader_and_is_prompt_again_after_a_while() {
    holds(|| {
        let mut stage = after_slow_writes()?;
        MEMBERS.iter().for_each(|member| stage.hosts[*member].flush = ms(1));
        stage.freeze(A);
        stage.bid(GATEWAY, "past a frozen leader")?;
        stage.thaw(A);
        stage.run_for(ms(30_000))?;
        let leader = stage.leader(root()).expect("it has one");
        stage.freeze(leader);
        let (user, draft) = (stage.via(GATEWAY), Draft::data(stage.app.ns, &stage.bidder, "later"));
        stage.take_letters();
        stage.send(user, draft, ms(10_000));
        stage.run_for(ms(300))?;
        expect(count(&mut stage, &[GATEWAY], &["Who"]) > 0, "it asks as soon as ever")
    });
}
