//! Slowness and failures must not have a large network ask, and so dial, more and more of its nodes.

use crate::audience::audience;
use crate::stage::*;
use keelway_format::Prefix;
use keelway_protocol::Draft;
use keelway_sim::{Failure, Plan, ms};
use std::collections::BTreeSet;

/// The nodes that `node` has sent this kind of message since the letters were last taken, each as often.
fn addressees(stage: &mut Stage, node: usize, kind: &str) -> Vec<usize> {
    let letters = stage.take_letters().into_iter();
    letters.filter(|one| one.from == node && one.kind.ends_with(kind)).map(|one| one.to).collect()
}

fn distinct(nodes: Vec<usize>) -> usize {
    BTreeSet::from_iter(nodes).len()
}

#[test]
fn a_start_that_is_run_late_asks_no_further_peers_until_that_has_passed() {
    holds(|| {
        let mut stage = Stage::with(Plan::calm(70, &[&[A, B, C]]))?;
        stage.isolate(&[D]);
        stage.take_letters();
        stage.restart(D);
        for _ in 0..4 {
            stage.run_for(ms(10))?;
            stage.freeze(D);
            stage.run_for(ms(1_500))?;
            stage.thaw(D);
        }
        let early = addressees(&mut stage, D, "HowAreYou");
        expect(distinct(early.clone()) <= 16 + 3, "only the first are asked")?;
        stage.run_for(ms(20_000))?;
        expect(distinct([early, addressees(&mut stage, D, "HowAreYou")].concat()) == 69, "all are asked")
    });
}

#[test]
fn a_follower_asks_after_no_other_node_of_a_lost_operator_among_many() {
    holds(|| {
        let theirs = Vec::from_iter(20..60);
        let colleagues = theirs.iter().map(|node| (*node, C)).collect();
        let mut stage = Stage::with(Plan { colleagues, ..Plan::calm(60, &[&[A, B, C]]) })?;
        stage.run_for(ms(30_000))?;
        theirs.iter().chain(&[C]).for_each(|node| stage.kill(*node));
        stage.take_letters();
        stage.run_for(ms(40_000))?;
        let mut asked = addressees(&mut stage, B, "HowAreYou");
        asked.retain(|node| theirs.contains(node));
        expect(distinct(asked) < theirs.len() * 3 / 4, "most are left alone")
    });
}

/// The last of 60 nodes has a write open at each of `count` quiet committees, whose disks are slow.
fn with_stalled_writes(count: usize) -> Result<(Stage, usize), Failure> {
    let (gateway, seats) = (59, [A, B, C, D, E]);
    let mut stage = Stage::with(Plan::calm(60, &vec![&seats[..]; count]))?;
    let apps =
        Vec::from_iter((0..count as u32).map(|at| stage.app_under(Prefix::nth(at, count.ilog2() as u16))));
    let user = stage.via(gateway);
    seats.iter().for_each(|node| stage.hosts[*node].flush = ms(20_000));
    stage.take_letters();
    for app in apps {
        stage.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(30_000));
    }
    Ok((stage, gateway))
}

#[test]
fn a_late_gateway_whose_quiet_committees_are_all_slow_asks_after_fewer_still() {
    needs("gateway.late_gateways_seek_less", "it seldom asks", || {
        let (mut stage, gateway) = with_stalled_writes(32)?;
        stage.run_for(ms(200))?;
        for _ in 0..10 {
            stage.freeze(gateway);
            stage.run_for(ms(170))?;
            stage.thaw(gateway);
            stage.run_for(ms(5))?;
        }
        let questions = addressees(&mut stage, gateway, "Who").len();
        println!("There are {questions} questions.");
        expect((1..=8).contains(&questions), "it seldom asks")
    });
}

#[test]
fn a_gateway_whose_quiet_committees_are_all_slow_asks_after_a_few() {
    holds(|| {
        let (mut stage, gateway) = with_stalled_writes(32)?;
        stage.run_for(ms(1_200))?;
        let questions = addressees(&mut stage, gateway, "Who").len();
        println!("There are {questions} questions.");
        expect((1..32).contains(&questions), "there is less than a question for each")
    });
}

#[test]
fn a_slow_committee_whose_member_offers_to_serve_costs_no_dial() {
    needs("gateway.slow_routes_dial_nobody", "only its member", || {
        let (mut stage, gateway) = with_stalled_writes(1)?;
        stage.run_for(ms(2_500))?;
        expect(distinct(addressees(&mut stage, gateway, "Who")) == 1, "only its member is asked")
    });
}

#[test]
fn the_search_for_a_slow_committee_asks_the_same_strangers_again() {
    holds(|| {
        let (mut stage, gateway) = with_stalled_writes(2)?;
        [A, B, C, D, E].iter().for_each(|member| stage.hosts[*member].withholds = vec!["Serving"]);
        stage.run_for(ms(5_000))?;
        let asked = distinct(addressees(&mut stage, gateway, "Who"));
        println!("{asked} nodes are asked.");
        expect((8..=5 + 16).contains(&asked), "few strangers are asked")
    });
}

#[test]
fn a_new_gateway_whose_member_is_slow_to_answer_asks_the_others_one_at_a_time() {
    holds(|| {
        let (mut stage, gateway) = with_stalled_writes(1)?;
        stage.run_for(ms(450))?;
        expect(distinct(addressees(&mut stage, gateway, "Who")) == 1, "only its member is asked")
    });
}

#[test]
fn a_quiet_committees_follow_asks_only_its_own_member_when_the_leader_dies() {
    needs("gateway.quiet_follows_dial_nobody", "only its member is asked", || {
        let gateway = 5;
        let plan = Plan::calm(60, &[&[A, B, C, D, E]]).near(B, [gateway]);
        let (mut stage, readers) = audience(plan, [gateway])?;
        stage.take_letters();
        stage.kill(A);
        stage.run_for(ms(200))?;
        expect(addressees(&mut stage, gateway, "Who") == [B], "only its member is asked")?;
        let seq = stage.bid(C, "under the next leader")?;
        stage.run_for(ms(20))?;
        expect(stage.reading(readers[0]).at == seq, "the reader is live")
    });
}
