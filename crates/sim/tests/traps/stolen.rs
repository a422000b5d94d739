//! Every node's host pauses it now and then, as a crowded hypervisor does. Readers lose little more by that than writers.

use crate::audience::*;
use crate::stage::*;
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;

const NODES: usize = 20;
const SERVED: std::ops::Range<usize> = 5..NODES;
const LASTS_MS: u64 = 6_000;
const BID_BYTES: usize = 2_000;
const BID_EVERY_MS: u64 = 10;

/// The writers' and the readers' waits in milliseconds, while each node is paused for this share of the time.
fn waits(seed: u64, share: f64) -> Result<[Vec<u64>; 2], Failure> {
    let mut plan = busy(Plan { sites: 3, ..Plan::calm(NODES, &[&[A, B, C, D, E]]) });
    (plan.tuning.heavy_bytes_per_s, plan.tuning.fan_out) = (500_000, 2);
    let (mut stage, mut dice) = (with_seed(seed, || Stage::with(plan))?, ChaCha8Rng::seed_from_u64(seed));
    stage.keep_pages();
    for (from, to) in (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to))) {
        stage.slow_down(from, to, ms(if from % 3 == to % 3 { 1 } else { 12 }));
    }
    let (mut stage, readers) = gather(stage, SERVED)?;
    let users = Vec::from_iter(SERVED.map(|node| stage.via(node)));
    let (mut open, mut saved, mut writers, mut thaws) = (Vec::new(), Vec::new(), Vec::new(), [0; NODES]);
    let mut places = vec![Vec::new(); readers.len()];
    for now in 1..LASTS_MS + 3_000 {
        if now < LASTS_MS && now % BID_EVERY_MS == 0 {
            let user = users[(now / BID_EVERY_MS) as usize % users.len()];
            open.push((now, send_bid(&mut stage, user, vec![7; BID_BYTES])));
        }
        for (node, thaw) in thaws.iter_mut().enumerate() {
            if *thaw == now {
                stage.thaw(node);
            } else if *thaw < now && (1_000..LASTS_MS).contains(&now) && dice.random_bool(share / 165.0) {
                *thaw = now + dice.random_range(30..300);
                stage.freeze(node);
            }
        }
        stage.run_for(ms(1))?;
        places.iter_mut().zip(&readers).for_each(|(at, reader)| at.push(stage.reading(*reader).at));
        open.retain(|&(sent, bid)| {
            let Some(Outcome::Saved(seq)) = stage.outcome(bid) else { return true };
            writers.push(now + 1 - sent);
            saved.push((sent, seq));
            false
        });
    }
    expect(open.is_empty(), "all bids are saved")?;
    let read = |at: &Vec<u64>| {
        Vec::from_iter(saved.iter().map(|(sent, seq)| at.partition_point(|had| had < seq) as u64 + 2 - sent))
    };
    Ok([writers, places.iter().flat_map(read).collect()])
}

fn p99(mut waits: Vec<u64>) -> u64 {
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

#[test]
fn readers_keep_up_while_every_node_is_paused_now_and_then() {
    (0..3).into_par_iter().for_each(|seed| {
        holds(|| {
            let [writers, readers] = waits(seed, 0.1)?.map(p99);
            println!("P99 writers {writers} ms, readers {readers} ms");
            expect_while_pages_are_kept(
                readers <= writers * 5 / 4 + 20,
                "readers wait at most a quarter longer, and 20 ms",
            )
        })
    });
}
