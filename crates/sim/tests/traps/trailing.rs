//! Readers wait little longer than writers, whatever makes the writers wait.

use crate::audience::*;
use crate::stage::*;
use keelway_protocol::{Id, Outcome};
use keelway_sim::{Failure, Plan, ms};

const KEEP_UP: &str = "readers wait at most a quarter longer than writers, and 20 ms";
const NODES: usize = 12;
const SERVED: std::ops::Range<usize> = 5..IDLE;
/// A gateway with no writers.
const IDLE: usize = 11;
/// Two megabytes a second.
const BID_BYTES: usize = 8_000;
const BID_EVERY_MS: u64 = 4;

/// Five members in three sites, which are 20 ms apart, and a reader on each of six gateways.
fn auction() -> Result<(Stage, Vec<Id>), Failure> {
    let mut stage = Stage::with(busy(Plan { sites: 3, ..Plan::calm(NODES, &[&[A, B, C, D, E]]) }))?;
    stage.keep_pages();
    delay(&mut stage, 0);
    gather(stage, SERVED)
}

/// Adds this much to each message between two nodes.
fn delay(stage: &mut Stage, more_ms: u64) {
    for (from, to) in (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to))) {
        stage.slow_down(from, to, ms(more_ms + if from % 3 == to % 3 { 1 } else { 10 }));
    }
}

/// Bids for four seconds, and calls `fault` with the time each millisecond. Compares the longest waits.
fn readers_keep_up((mut stage, readers): (Stage, Vec<Id>), fault: impl Fn(&mut Stage, u64)) -> Verdict {
    let users = Vec::from_iter(SERVED.map(|node| stage.via(node)));
    let (mut open, mut unread, mut longest) = (Vec::new(), Vec::new(), (0, 0));
    // The slowest reader's position at each millisecond.
    let mut slowest = Vec::new();
    for now in 0..20_000 {
        if now < 4_000 && now % BID_EVERY_MS == 0 {
            let user = users[(now / BID_EVERY_MS) as usize % users.len()];
            open.push((now, send_bid(&mut stage, user, vec![7; BID_BYTES])));
        } else if open.is_empty() && unread.is_empty() && now > 4_000 {
            break;
        }
        fault(&mut stage, now);
        stage.run_for(ms(1))?;
        slowest.push(readers.iter().map(|reader| stage.reading(*reader).at).min().unwrap_or(0));
        open.retain(|&(sent, bid)| {
            let Some(Outcome::Saved(seq)) = stage.outcome(bid) else { return true };
            longest.0 = longest.0.max(now - sent);
            unread.push((sent, seq));
            false
        });
        unread.retain(|&(sent, seq)| {
            let read_at = slowest.partition_point(|at| *at < seq) as u64;
            longest.1 = longest.1.max(read_at - sent);
            read_at > now
        });
    }
    println!("LONGEST writers {} ms, readers {} ms", longest.0, longest.1);
    expect(open.is_empty(), "all bids are saved")?;
    expect(longest.1 <= longest.0 * 5 / 4 + 20, KEEP_UP)?;
    stage.mend();
    stage.end()
}

#[test]
fn a_delay_on_every_path_is_not_taken_for_a_full_link() {
    needs("core.windows_start_ample", KEEP_UP, || {
        readers_keep_up(auction()?, |stage, now| {
            if now == 1_000 {
                delay(stage, 60)
            }
        })
    });
}

#[test]
fn a_frozen_gateway_holds_up_no_other_reader() {
    holds(|| {
        let (mut stage, readers) = auction()?;
        let owner = stage.app.owner.clone();
        follow(&mut stage, IDLE, &owner);
        readers_keep_up((stage, readers), |stage, now| match now {
            1_000 => stage.freeze(IDLE),
            3_900 => stage.thaw(IDLE),
            _ => {}
        })
    });
}
