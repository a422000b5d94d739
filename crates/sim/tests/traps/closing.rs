//! Bids under a closing time, in a busy committee over three sites.

use crate::audience::{busy, send_bid};
use crate::overload::{neighbour, outcomes};
use crate::stage::*;
use keelway_format::Change;
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, Plan, ms};
use std::time::Duration;

/// A, B and the gateway F are in one site, C, D and the gateway G in another, and E in a third. Sites are 10 ms apart.
fn sites(closes_in_ms: Option<u64>) -> Result<Stage, Failure> {
    let mut plan = busy(Plan::calm(7, &[&[A, B, C, D, E]])).near(A, [B, F]).near(C, [D, G]);
    (plan.tuning.ping_busy, plan.tuning.ping_idle) = (ms(20_000), ms(20_000));
    let mut stage = Stage::with(plan)?;
    stage.remove_jitter();
    for (from, to) in stage.nodes().flat_map(|from| (0..7).map(move |to| (from, to))) {
        if stage.plan.site_of(from) != stage.plan.site_of(to) {
            stage.slow_down(from, to, ms(10));
        }
    }
    stage.change(Change::CloseAt(closes_in_ms.map(|span| stage.time().plus_ms(span))))?;
    Ok(stage)
}

/// Bids through both gateways each millisecond.
fn rush(stage: &mut Stage, steps: usize) -> Result<Vec<keelway_protocol::Id>, Failure> {
    let (users, mut bids) = ([F, G].map(|node| stage.via(node)), Vec::new());
    for _ in 0..steps {
        bids.extend(users.map(|user| send_bid(stage, user, "a price")));
        stage.run_for(ms(1))?;
    }
    Ok(bids)
}

/// How long a bid from the second site waits for its receipt, at the end of a rush.
fn wait_from_afar(closes_in_ms: Option<u64>) -> Result<Duration, Failure> {
    let mut stage = sites(closes_in_ms)?;
    let [near, far] = [F, G].map(|node| stage.via(node));
    rush(&mut stage, 400)?;
    let (sent_at, bid) = (stage.time(), send_bid(&mut stage, far, "timed"));
    for _ in 0..20 {
        send_bid(&mut stage, near, "a price");
        stage.run_for(ms(1))?;
    }
    expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "it is saved")?;
    let wait = ms(stage.time().0 - sent_at.0);
    stage.end().map(|()| wait)
}

#[test]
fn a_closing_time_adds_no_round_trip_to_a_bid_from_another_site() {
    for rule in ["core.clocks_are_read_on_the_way", "core.timed_writes_wait_apart"] {
        needs(rule, "no round trip", || {
            let (open, closing) = (wait_from_afar(None)?, wait_from_afar(Some(3_600_000))?);
            println!("A bid waits {open:?}, and {closing:?} under a closing time.");
            expect(closing < open + ms(10), "it adds no round trip")
        });
    }
}

#[test]
fn no_late_bid_lands_though_the_leader_and_the_forwarder_were_both_paused() {
    needs("core.readings_on_the_way_are_compared", "the bid is not saved", || {
        for forwarder in [C, D] {
            let mut stage = sites(Some(3_000))?;
            let user = stage.via(forwarder);
            let mut bids = rush(&mut stage, 100)?;
            for _ in 0..100 {
                bids.push(send_bid(&mut stage, user, "a price"));
                stage.run_for(ms(1))?;
            }
            outcomes(&mut stage, bids)?;
            stage.run_for(ms(600))?;
            [A, forwarder].into_iter().for_each(|node| stage.pause(node));
            stage.run_for(ms(4_000))?;
            [A, forwarder].into_iter().for_each(|node| stage.thaw(node));
            let bid = stage.signed_bid("late", 100_000);
            stage.plant(forwarder, &bid);
            stage.run_for(ms(200))?;
            expect(!matches!(stage.offer(B, &bid)?, Outcome::Saved(_)), "the bid is not saved")?;
            stage.end()?;
        }
        Ok(())
    });
}

/// The auction's share of what it and a neighbour save, while each offers more than the leader's link carries.
/// One seed's share is a matter of luck, so it is summed over several.
fn share_of_full_links(closes: bool, via: [usize; 2]) -> Result<f64, Failure> {
    let mut saved = [0, 0];
    for nth in 0..4 {
        let mut stage = Stage::seeded(if nth % 2 == 0 { plan() } else { busy(plan()) }, seed() + nth)?;
        let other = neighbour(&mut stage)?;
        stage.change(Change::CloseAt(closes.then(|| stage.time().plus_ms(600_000))))?;
        stage.hosts.iter_mut().for_each(|host| host.link_rate = Some(500_000));
        let (users, mut bids) = (via.map(|node| stage.via(node)), Vec::new());
        for _ in 0..600 {
            bids.push(send_bid(&mut stage, users[0], vec![7; 3_000]));
            bids.push(stage.send(users[1], Draft::data(other.ns, &other.owner, vec![7; 3_000]), ms(60_000)));
            stage.run_for(ms(10))?;
        }
        for (at, bid) in bids.into_iter().enumerate() {
            saved[at % 2] += u32::from(matches!(stage.outcome(bid), Some(Outcome::Saved(_))));
        }
    }
    Ok(f64::from(saved[0]) / f64::from(saved[0] + saved[1]))
}

#[test]
fn on_full_links_a_namespace_with_a_closing_time_keeps_its_share() {
    for via in [[D, D], [D, E], [B, A], [A, B]] {
        let [without, with] = [false, true].map(|closes| share_of_full_links(closes, via).expect("it runs"));
        println!("Through {via:?} its share is {with:.2}, and {without:.2} with no closing time.");
        assert!(with > without * 2.0 / 3.0);
    }
}
