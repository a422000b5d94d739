//! Readers wait little longer than writers, whatever makes the writers wait.

use crate::audience::*;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::Change;
use keelway_protocol::{Id, Outcome, ReadError};
use keelway_sim::{Failure, Plan, World, ms};
use std::cell::Cell;

const KEEP_UP: &str = "readers wait at most a quarter longer than writers, and 20 ms";
const RESUMED: &str = "gateway.streams_resume_at_their_cursor";
const NO_GAP: &str = "no reader has a gap to fill";
const FROM_MEMORY: &str = "core.backlogs_come_from_memory";
const GO_ON: &str = "the other readers are soon live";
const SOON: &str = "no writer or reader waits long";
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
fn readers_keep_up(auction: (Stage, Vec<Id>), fault: impl Fn(&mut Stage, u64)) -> Verdict {
    readers_keep_up_within(u64::MAX, auction, fault)
}

fn readers_keep_up_within(
    most_ms: u64,
    (mut stage, readers): (Stage, Vec<Id>),
    fault: impl Fn(&mut Stage, u64),
) -> Verdict {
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
    expect_while_pages_are_kept(longest.0.max(longest.1) <= most_ms, SOON)?;
    expect_while_pages_are_kept(longest.1 <= longest.0 * 5 / 4 + 20, KEEP_UP)?;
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

/// As [`readers_keep_up`], and no member is asked for entries that a reader has missed.
fn without_a_gap((mut stage, readers): (Stage, Vec<Id>), fault: impl Fn(&mut Stage, u64)) -> Verdict {
    let fills = Cell::new(0);
    stage.take_letters();
    let verdict = readers_keep_up((stage, readers), |stage, now| {
        fills.set(fills.get() + stage.take_letters().iter().filter(|one| one.kind == "HowFar").count());
        fault(stage, now)
    });
    expect_while_pages_are_kept(fills.get() == 0, NO_GAP).and(verdict)
}

fn member_fails(member: usize, fail: fn(&mut World, usize)) {
    needs(RESUMED, NO_GAP, || {
        without_a_gap(auction()?, |stage, now| {
            if now == 1_000 {
                fail(stage, member)
            }
        })
    });
}

#[test]
fn readers_keep_up_when_the_leader_is_killed() {
    member_fails(A, World::kill);
}

#[test]
fn readers_keep_up_when_the_leader_freezes() {
    member_fails(A, World::freeze);
}

#[test]
fn readers_keep_up_when_their_member_is_killed() {
    member_fails(C, World::kill);
}

#[test]
fn readers_keep_up_when_their_member_freezes() {
    member_fails(C, World::freeze);
}

/// D follows through B, which dies. `meanwhile` happens before D can reach another member.
fn resumed_after(meanwhile: impl Fn(&mut Stage) -> Verdict) -> Result<(Stage, Id), Failure> {
    let mut stage = Stage::with(plan().near(B, [D]))?;
    stage.keep_pages();
    let (_, reader) = new_reader(&mut stage, D)?;
    stage.cut(&[D], &[A, B, C]);
    stage.kill(B);
    meanwhile(&mut stage)?;
    Ok((stage, reader))
}

#[test]
fn a_stream_does_not_resume_below_a_trim() {
    const TRIMMED: &str = "the reader is told of the trim";
    needs("core.backlogs_stop_at_a_trim", TRIMMED, || {
        let (mut stage, reader) = resumed_after(|stage| {
            let floor = stage.bid(A, "a secret")? + 1;
            stage.change(Change::Trim { floor }).map(drop)
        })?;
        let had = stage.reading(reader).at;
        stage.mend();
        stage.run_for(ms(3_000))?;
        let reading = stage.reading(reader);
        expect(reading.at == had && matches!(reading.end, Some(Err(ReadError::Trimmed { .. }))), TRIMMED)?;
        stage.end()
    });
}

#[test]
fn a_revocation_waits_behind_the_backlog() {
    holds(|| {
        let mut stage = Stage::with(plan().near(B, [D]))?;
        stage.keep_pages();
        let (key, reader) = new_reader(&mut stage, D)?;
        stage.cut(&[D], &[A, B, C]);
        stage.kill(B);
        [A, C].into_iter().for_each(|member| stage.hold(member, Lane::Read));
        large_bids(&mut stage, 3)?;
        stage.mend();
        stage.run_for(ms(400))?;
        stage.bid(A, "the last that it may read")?;
        let revoked = revoke(&mut stage, &key)?;
        stage.bid(A, "a secret")?;
        [A, C].into_iter().for_each(|member| stage.release(member));
        stage.run_for(ms(2_000))?;
        let reading = stage.reading(reader);
        let end = (reading.at, reading.end.clone());
        expect(end == (revoked - 1, Some(Err(ReadError::NotReader))), "it has all before, and no more")?;
        stage.end()
    });
}

#[test]
fn a_reader_is_not_left_waiting_for_a_backlog_that_never_comes() {
    holds(|| {
        let (mut stage, reader) = resumed_after(|stage| stage.bid(A, "the last bid").map(drop))?;
        let had = stage.reading(reader).at;
        stage.hosts[D].withholds = vec!["Resume", "Resend"];
        stage.mend();
        let has_it = stage.run_until(ms(3_000), |world| world.reading(reader).at > had)?;
        expect(has_it, "it learns of the bid, and asks for it")?;
        stage.end()
    });
}

/// Twelve readers whose gateways all use B. Together they take 24 MB a second.
fn heavy_auction() -> Result<(Stage, Vec<Id>), Failure> {
    let mut stage = Stage::with(busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(B, GATEWAYS)))?;
    stage.keep_pages();
    gather(stage, GATEWAYS)
}

#[test]
fn a_member_whose_link_carries_half_of_its_readers_has_them_relay() {
    needs("feed.heavy_pages_are_relayed", SOON, || {
        readers_keep_up_within(500, heavy_auction()?, |stage, now| match now {
            1_000 => stage.hosts[B].link_rate = Some(12_000_000),
            4_000 => stage.hosts[B].link_rate = None,
            _ => {}
        })
    });
}

#[test]
fn a_new_leaf_misses_no_page_that_overtakes_the_word_of_its_relay() {
    needs("gateway.streams_keep_their_order", NO_GAP, || {
        let (mut stage, readers) = heavy_auction()?;
        stage.slow_down(B, GATEWAYS.end - 1, ms(12));
        without_a_gap((stage, readers), |_, _| {})
    });
}

/// Bids for so long at the heavy auction's rate.
fn bid_for(stage: &mut Stage, span_ms: u64) -> Verdict {
    let user = stage.via(A);
    (0..span_ms / BID_EVERY_MS).try_for_each(|_| {
        send_bid(stage, user, vec![7; BID_BYTES]);
        stage.run_for(ms(BID_EVERY_MS))
    })
}

/// A relay of the heavy auction fails while the member can read nothing from its disk.
fn relay_fails(fail: fn(&mut World, usize), within_ms: u64) -> Verdict {
    let (mut stage, readers) = heavy_auction()?;
    stage.take_letters();
    bid_for(&mut stage, 1_000)?;
    let relayed = stage.take_letters().into_iter().rfind(|letter| letter.kind == "Relayed");
    let relay = relayed.ok_or(Failure::Unexpected("a gateway relays"))?.from;
    stage.hold(B, Lane::Read);
    stage.freeze(relay);
    bid_for(&mut stage, 20)?;
    fail(&mut stage, relay);
    bid_for(&mut stage, within_ms - 20)?;
    let others = GATEWAYS.zip(readers).filter(|(node, _)| *node != relay).map(|(_, reader)| reader);
    expect(is_live(&mut stage, &Vec::from_iter(others))?, GO_ON)?;
    expect_while_pages_are_kept(count_sent(&mut stage, B, "HowFar") == 0, NO_GAP)?;
    stage.release(B);
    stage.restart(relay);
    stage.end()
}

#[test]
fn the_leaves_of_a_frozen_relay_of_heavy_pages_soon_go_on() {
    needs(FROM_MEMORY, GO_ON, || relay_fails(|_, _| {}, 300));
}

#[test]
fn the_leaves_of_a_killed_relay_go_on_at_once() {
    needs(FROM_MEMORY, GO_ON, || relay_fails(World::kill, 24));
}

#[test]
fn a_relay_whose_last_reader_has_left_passes_on_the_pages_that_were_dealt_to_it() {
    const NONE_MISSED: &str = "no leaf misses a page";
    needs("gateway.relays_give_notice", NONE_MISSED, || {
        let (mut stage, readers) = heavy_auction()?;
        stage.take_letters();
        bid_for(&mut stage, 1_000)?;
        let relayed = stage.take_letters().into_iter().rfind(|letter| letter.kind == "Relayed");
        let relay = relayed.ok_or(Failure::Unexpected("a gateway relays"))?.from;
        stage.slow_down(relay, B, ms(30));
        stage.cancel(readers[relay - GATEWAYS.start]);
        bid_for(&mut stage, 300)?;
        expect(count_sent(&mut stage, B, "Resent") == 0, NONE_MISSED)?;
        stage.end()
    });
}
