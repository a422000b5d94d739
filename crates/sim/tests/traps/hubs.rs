//! Gateways with little to bundle steer their writers to a few hubs, and no writer is the worse for it.

use crate::audience::*;
use crate::overload::counters;
use crate::stage::*;
use keelway_protocol::{Command, Read};
use keelway_sim::{Failure, Plan, ms};
use std::ops::Range;

/// The operators of A and B run these.
const HUBS: [usize; 2] = [D, E];
const OTHERS: Range<usize> = F..GATEWAYS.end;
const QUICK: &str = "every bid is saved at once";

/// A bidder on each other gateway. Each is given so many URLs, and may or may not use nodes that it hears of.
fn bidders(urls: usize, roams: bool) -> Result<(Stage, Vec<usize>), Failure> {
    let mut stage = Stage::with(Plan { sites: 1, colleagues: [(D, A), (E, B)].into(), ..three_sites() })?;
    let users = Vec::from_iter(OTHERS.map(|node| stage.user(&[node, C][..urls], roams)));
    stage.run_for(ms(100))?;
    Ok((stage, users))
}

/// Each bids ten times a second for three seconds. Returns the nodes that the last round went through.
fn gateways_after_bidding(stage: &mut Stage, users: &[usize]) -> Result<Vec<usize>, Failure> {
    let mut before = Vec::new();
    for _ in 0..30 {
        before = Vec::from_iter(
            stage
                .nodes()
                .filter(|node| stage.is_running(*node))
                .map(|node| (node, counters(stage, node).requests)),
        );
        let bids = Vec::from_iter(users.iter().map(|user| send_bid(stage, *user, "a bid")));
        stage.run_for(ms(100))?;
        expect(
            bids.iter().all(|bid| stage.written(*bid).is_some_and(|written| written.saved().is_ok())),
            QUICK,
        )?;
    }
    before.retain(|(node, requests)| GATEWAYS.contains(node) && counters(stage, *node).requests > *requests);
    Ok(before.into_iter().map(|(node, _)| node).collect())
}

#[test]
fn writers_move_to_the_hubs_with_nothing_sent_twice_and_leave_one_that_dies() {
    const MOVED: &str = "only the hubs have bids";
    needs("gateway.writers_are_steered", MOVED, || {
        let (mut stage, users) = bidders(2, true)?;
        let requests = |stage: &Stage| GATEWAYS.map(|node| counters(stage, node).requests).sum::<u64>();
        let before = requests(&stage);
        expect(gateways_after_bidding(&mut stage, &users)?.iter().all(|node| HUBS.contains(node)), MOVED)?;
        expect(requests(&stage) - before == 30 * users.len() as u64, "no bid is sent twice")?;
        HUBS.into_iter().for_each(|hub| stage.kill(hub));
        gateways_after_bidding(&mut stage, &users)?;
        stage.end()
    });
}

#[test]
fn a_hint_at_a_dead_or_frozen_hub_delays_no_bid() {
    holds(|| {
        let (mut stage, users) = bidders(2, true)?;
        stage.kill(D);
        stage.freeze(E);
        expect(gateways_after_bidding(&mut stage, &users)? == Vec::from_iter(OTHERS), "all stay")?;
        stage.end()
    });
}

#[test]
fn a_client_stays_if_it_has_one_url_or_no_discovery_or_a_follow() {
    for (urls, roams, follows) in [(1, true, false), (2, false, false), (2, true, true)] {
        holds(|| {
            let (mut stage, users) = bidders(urls, roams)?;
            let read = Read::new(stage.app.ns).key(&stage.app.owner).follow();
            users
                .iter()
                .filter(|_| follows)
                .for_each(|user| _ = stage.call(*user, Command::Read(read.clone())));
            expect(gateways_after_bidding(&mut stage, &users)? == Vec::from_iter(OTHERS), "all stay")?;
            stage.end()
        });
    }
}
