//! A large network whose hosts are full must do less for each quiet write, and not more.

use crate::audience::total;
use crate::overload::outcomes;
use crate::stage::*;
use keelway_format::{Change, Role};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, Plan, ms};

const MEMBERS: [usize; 5] = [A, B, C, D, E];
const GATEWAY: usize = 59;

fn large_network() -> Result<Stage, Failure> {
    Stage::with(Plan::calm(60, &[&MEMBERS]))
}

/// Runs for 50 ms, in which these nodes get a processor only twice.
fn starve(stage: &mut Stage, nodes: &[usize]) -> Verdict {
    (0..2).try_for_each(|_| {
        nodes.iter().for_each(|node| stage.freeze(*node));
        stage.run_for(ms(24))?;
        nodes.iter().for_each(|node| stage.thaw(*node));
        stage.run_for(ms(1))
    })
}

/// Sends a write through each of 40 gateways, one in 50 ms, and returns how many batches those took.
fn scatter(stage: &mut Stage, starved: &[usize]) -> Result<u64, Failure> {
    let (before, mut writes) = (total(stage, |counters| counters.batches), Vec::new());
    for gateway in 20..60 {
        let (user, draft) = (stage.via(gateway), Draft::data(stage.app.ns, &stage.bidder, "scattered"));
        writes.push(stage.send(user, draft, ms(10_000)));
        starve(stage, starved)?;
    }
    expect(outcomes(stage, writes)?.iter().all(|one| matches!(one, Outcome::Saved(_))), "all are saved")?;
    let batches = total(stage, |counters| counters.batches) - before;
    println!("There are {batches} batches.");
    Ok(batches)
}

/// The members have been run late for some seconds.
fn on_full_hosts() -> Result<Stage, Failure> {
    let mut stage = large_network()?;
    (0..3).try_for_each(|_| scatter(&mut stage, &MEMBERS).map(drop))?;
    stage.take_letters();
    Ok(stage)
}

fn count(stage: &mut Stage, senders: &[usize], kinds: &[&str]) -> usize {
    let letters = stage.take_letters();
    let count = letters.iter().filter(|one| senders.contains(&one.from) && kinds.contains(&one.kind)).count();
    println!("There are {count} of {kinds:?}.");
    count
}

#[test]
fn scattered_writes_share_batches_only_while_their_leaders_host_is_full() {
    needs("core.quiet_committees_rest_on_a_full_host", "few batches", || {
        let mut stage = on_full_hosts()?;
        expect(scatter(&mut stage, &MEMBERS)? <= 10, "there are few batches")?;
        stage.run_for(ms(5_000))?;
        expect(scatter(&mut stage, &[])? == 40, "no write waits for another")?;
        stage.end()
    });
}

#[test]
fn a_rest_holds_up_neither_a_change_of_policy_nor_a_writer_that_waits_for_each_receipt() {
    holds(|| {
        let mut stage = on_full_hosts()?;
        stage.bid(GATEWAY, "the first")?;
        keelway_marks::take_marks();
        (0..3).try_for_each(|_| stage.bid(GATEWAY, "the next").map(drop))?;
        let key = stage.new_key().public();
        stage.change(Change::Grant { role: Role::Writer, keys: vec![key] })?;
        expect(!keelway_marks::take_marks().contains("core.write_waits_for_company"), "none waits")?;
        stage.bid(GATEWAY, "after another's")?;
        expect(
            keelway_marks::take_marks().contains("core.write_waits_for_company"),
            "the committee still rests",
        )
    });
}

#[test]
fn followers_on_full_hosts_do_not_ping_a_leader_that_rests() {
    needs("core.resting_leaders_earn_no_pings", "no ping", || {
        let mut stage = on_full_hosts()?;
        stage.bid(GATEWAY, "the first")?;
        stage.run_for(ms(100))?;
        let (user, draft) = (stage.via(B), Draft::data(stage.app.ns, &stage.bidder, "passed on"));
        stage.take_letters();
        stage.send(user, draft, ms(10_000));
        stage.run_for(ms(200))?;
        expect(count(&mut stage, &[B], &["Ping"]) == 0, "there is no ping")
    });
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
