//! Readers give way to writers on any member's link. `members.rs` has the scripts for a leader's live pages.

use crate::audience::*;
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Change, Prefix, Role, Token};
use keelway_protocol::{Access, Command, Id, Outcome, Question, Read, ReadError};
use keelway_sim::{Failure, Plan, World, ms};
use std::time::Duration;

const GIVES_WAY: &str = "core.strained_leaders_shed_readers";
const PROMPT: &str = "each bid is saved within half a second";
const IN_TURN: &str = "the other namespace is read promptly";
const FEW: &str = "little more is sent than the link has carried";
/// Four copies of a large bid in each 50 ms.
const THIN: Option<u64> = Some(4 * 20 * LARGE as u64);

/// Sends a bid through A every 50 ms for 10 s.
fn bids_are_prompt(stage: &mut Stage, bytes: usize) -> Verdict {
    let (user, mut bids) = (stage.via(A), Vec::new());
    for _ in 0..200 {
        bids.push(send_bid(stage, user, vec![7; bytes]));
        stage.run_for(ms(50))?;
        let is_saved = |bid| matches!(stage.outcome(bid), Some(Outcome::Saved(_)));
        expect(bids.iter().copied().rev().nth(10).is_none_or(is_saved), PROMPT)?;
    }
    Ok(())
}

fn all_reach(stage: &mut Stage, readers: &[Id], seq: u64) -> Result<bool, Failure> {
    stage.run_until(ms(120_000), |world| readers.iter().all(|reader| world.reading(*reader).at >= seq))
}

#[test]
fn pages_give_way_to_the_signatures_of_followers() {
    needs(GIVES_WAY, PROMPT, || {
        let (mut stage, readers) = audience(Plan { sites: 1, ..three_sites() }, GATEWAYS)?;
        stage.cut(&[A], &Vec::from_iter(GATEWAYS));
        [B, C].into_iter().for_each(|follower| stage.hosts[follower].link_rate = THIN);
        bids_are_prompt(&mut stage, LARGE)?;
        let last = stage.bid(A, "the last")?;
        expect(all_reach(&mut stage, &readers, last)?, "the readers catch up on the same links")?;
        stage.end()
    });
}

#[test]
fn ranges_give_way_to_batches_and_still_fill_the_rest_of_the_link() {
    needs(GIVES_WAY, PROMPT, || {
        let mut plan = busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS));
        plan.client.page_entries = 5;
        let (mut stage, _) = audience(plan, [])?;
        large_bids(&mut stage, 40)?;
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
        stage.hosts[A].link_rate = THIN;
        stage.tell("the reads need the link for 6 s");
        let reads = Vec::from_iter(GATEWAYS.map(|node| start_read(&mut stage, node)));
        bids_are_prompt(&mut stage, 10)?;
        expect(reads.iter().all(|read| stage.reading(*read).end == Some(Ok(()))), "all is read in 10 s")?;
        stage.end()
    });
}

#[test]
fn a_revocation_does_not_overtake_pages_that_wait_for_the_link() {
    holds(|| {
        let (mut stage, _) =
            audience(busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS)), GATEWAYS)?;
        let (key, reader) = new_reader(&mut stage, GATEWAYS.end - 1)?;
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
        stage.hosts[A].link_rate = THIN;
        large_bids(&mut stage, 4)?;
        let revoked = revoke(&mut stage, &key)?;
        expect(stage.reading(reader).at < revoked - 2, "its pages are waiting")?;
        stage.bid(A, "a secret")?;
        stage.run_for(ms(2_000))?;
        let reading = stage.reading(reader);
        let end = (reading.at, reading.end.clone());
        expect(end == (revoked - 1, Some(Err(ReadError::NotReader))), "it has all before, and no more")?;
        stage.end()
    });
}

#[test]
fn a_follow_that_starts_after_a_trim_gets_none_of_the_pages_that_wait_for_the_link() {
    for is_public in [false, true] {
        let script = |is_burst: bool| {
            let mut stage = Stage::with(busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS)))?;
            stage.change(Change::SetPublic(is_public))?;
            let (mut stage, readers) = gather(stage, GATEWAYS)?;
            stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
            stage.hosts[A].link_rate = THIN;
            if is_burst {
                large_bids(&mut stage, 8)?;
            } else {
                let user = stage.via(A);
                for _ in 0..8 {
                    send_bid(&mut stage, user, vec![7; LARGE]);
                    stage.run_for(ms(30))?;
                }
            }
            let floor = stage.bid(A, "a secret")? + 1;
            stage.change(Change::Trim { floor })?;
            let (key, ns) = (stage.new_key(), stage.app.ns);
            stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
            let token = Some(Token::sign(&key, ns, stage.time().plus_ms(60_000)));
            stage.request(GATEWAYS.end - 1, Request::Query { tag: 1, ns, token, query: Query::Follow });
            stage.run_for(ms(5_000))?;
            expect(stage.live_pages_on_bare_connection() == 0, "it gets nothing from before")?;
            readers.into_iter().for_each(|reader| stage.cancel(reader));
            stage.bid(A, "a price")?;
            stage.run_for(ms(1_000))?;
            expect(stage.live_pages_on_bare_connection() == 1, "it gets what comes after")?;
            stage.end()
        };
        holds(|| script(true));
        needs("gateway.follows_get_no_earlier_pages", "it gets nothing from before", || script(false));
    }
}

#[test]
fn distance_alone_holds_no_reader_back() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        large_bids(&mut stage, 5)?;
        stage.tell("the members move far apart, after they have measured their round trips");
        for (from, to) in [(A, B), (A, C), (B, C)] {
            stage.slow_down(from, to, ms(40));
            stage.slow_down(to, from, ms(40));
        }
        bids_are_prompt(&mut stage, LARGE)?;
        let last = stage.bid(A, "the last")?;
        stage.run_for(ms(20))?;
        expect(readers.iter().all(|reader| stage.reading(*reader).at == last), "every reader is live")?;
        stage.end()
    });
}

/// Gateways that can reach only A, whose link is thin, are about to read this many large bids in pages of five.
fn archive(members: &[usize], bids: usize) -> Result<Stage, Failure> {
    archive_in_pages(members, bids, 5)
}

fn archive_in_pages(members: &[usize], bids: usize, page_entries: u32) -> Result<Stage, Failure> {
    let gateways = members.len()..GATEWAYS.end;
    let mut plan = busy(Plan::calm(GATEWAYS.end, &[members]).near(A, gateways.clone()));
    plan.client.page_entries = page_entries;
    let (mut stage, _) = audience(plan, [])?;
    large_bids(&mut stage, bids)?;
    stage.cut(&members[1..], &Vec::from_iter(gateways));
    stage.hosts[A].link_rate = THIN;
    Ok(stage)
}

#[test]
fn a_neighbours_quick_answer_does_not_pass_for_a_clear_link() {
    holds(|| {
        let mut stage = archive(&[A, B, C, D, E], 40)?;
        stage.join_locally(A, B);
        (5..GATEWAYS.end).for_each(|node| _ = start_read(&mut stage, node));
        bids_are_prompt(&mut stage, 10)?;
        stage.end()
    });
    needs("core.windows_heed_most_gateways", PROMPT, || {
        let (mut stage, _) =
            audience(busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS)), GATEWAYS)?;
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
        stage.join_locally(A, D);
        stage.hosts[A].link_rate = Some(8 * 20 * LARGE as u64);
        bids_are_prompt(&mut stage, LARGE)?;
        stage.hosts[A].link_rate = None;
        stage.end()
    });
}

fn stalled_in_the_first_sounding(
    start_read: fn(&mut Stage, usize) -> Id,
) -> Result<(Stage, Vec<Id>), Failure> {
    let mut stage = archive_in_pages(&[A, B, C], 200, 20)?;
    stage.take_letters();
    let reads = Vec::from_iter(GATEWAYS.map(|node| start_read(&mut stage, node)));
    let sounds = (0..10_000).any(|_| {
        stage.run_for(Duration::from_micros(50)).is_ok()
            && stage.take_letters().iter().any(|letter| letter.kind == "Sound")
    });
    expect(sounds, "A sends a sounding")?;
    stage.tell("the members' host runs none of them for a moment, and is well from then on");
    [A, B, C].into_iter().for_each(|node| stage.freeze(node));
    stage.run_for(ms(800))?;
    [A, B, C].into_iter().for_each(|node| stage.thaw(node));
    Ok((stage, reads))
}

fn start_read_with_token(stage: &mut Stage, node: usize) -> Id {
    let (user, ns) = (stage.via(node), stage.app.ns);
    let access = Access::Token(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(300_000)));
    stage.call(user, Command::Read(Read { access, ..Read::new(ns) }))
}

#[test]
fn bids_are_prompt_though_a_stall_has_met_the_first_sounding() {
    needs("core.pages_fit_the_window", PROMPT, || {
        bids_are_prompt(&mut stalled_in_the_first_sounding(start_read_with_token)?.0, 10)
    });
}

#[test]
fn a_stall_during_the_first_sounding_does_not_pass_for_distance() {
    const SOON: &str = "each bid is saved within 1.5 s";
    let script = |start_read: fn(&mut Stage, usize) -> Id| {
        let (mut stage, reads) = stalled_in_the_first_sounding(start_read)?;
        let (user, mut bids) = (stage.via(A), Vec::new());
        for _ in 0..300 {
            bids.push(send_bid(&mut stage, user, vec![7; 10]));
            stage.run_for(ms(50))?;
            let is_saved = |bid| matches!(stage.outcome(bid), Some(Outcome::Saved(_)));
            expect(bids.iter().copied().rev().nth(30).is_none_or(is_saved), SOON)?;
        }
        reads.into_iter().for_each(|read| stage.cancel(read));
        stage.hosts[A].link_rate = None;
        stage.end()
    };
    holds(|| script(start_read));
    // Readers with keys first ask for the size. Those with tokens have all asked for pages when the stall comes.
    holds(|| script(start_read_with_token));
}

#[test]
fn nodes_that_are_very_far_apart_slow_their_readers_only_at_first() {
    let script = |last_far: usize| {
        let mut stage = archive(&[A, B, C], 200)?;
        stage.hosts[A].link_rate = None;
        (B..=last_far).for_each(|node| stage.slow_down(A, node, ms(500)));
        let reads = Vec::from_iter(GATEWAYS.map(|node| start_read(&mut stage, node)));
        let is_read = stage.run_until(ms(60_000), |world| {
            reads.iter().all(|read| world.reading(*read).end == Some(Ok(())))
        })?;
        expect(is_read, "all is read within a minute")?;
        stage.end()
    };
    holds(|| script(C));
    needs("core.delays_that_stay_are_excused", "within a minute", || script(GATEWAYS.end - 1));
}

#[test]
fn soundings_that_pass_the_ranges_let_no_more_of_them_out() {
    needs(GIVES_WAY, FEW, || {
        let mut stage = archive(&[A, B, C], 40)?;
        stage.remove_jitter();
        stage.tell("A's ranges wait where its soundings do not");
        [B, C].into_iter().for_each(|node| stage.join_locally(A, node));
        GATEWAYS.for_each(|node| _ = start_read(&mut stage, node));
        let before = stage.hosts[A].sent_bytes;
        stage.run_for(ms(250))?;
        expect(stage.hosts[A].sent_bytes - before < 1_100_000, FEW)?;
        stage.end()
    });
}

#[test]
fn a_gateway_that_is_slow_to_take_its_ranges_holds_up_no_other() {
    holds(|| {
        let mut stage = archive(&[A, B, C], 200)?;
        stage.hosts[A].link_rate = None;
        stage.hosts[D].withholds = vec!["Sounded"];
        (0..10).for_each(|_| _ = start_read(&mut stage, D));
        stage.run_for(ms(100))?;
        expect(reads_within(&mut stage, E, ms(5_000))?, "another gateway reads it all")?;
        stage.end()
    });
}

#[test]
fn a_committee_without_a_majority_slows_no_reader_of_another() {
    const QUICK: &str = "the healthy committee's namespace is read promptly";
    for (fail, within_ms) in [(World::kill as fn(&mut World, usize), 1_000), (World::freeze, 4_000)] {
        holds(|| {
            let mut plan = Plan::calm(7, &[&[A, B, C], &[A, E, F]]).near(A, [D]);
            plan.client.page_entries = 5;
            let mut stage = Stage::with(plan)?;
            large_bids(&mut stage, 200)?;
            let (other, user) = (stage.app_under(Prefix::nth(1, 1)), stage.via(A));
            stage.make_leader(Prefix::nth(1, 1), A)?;
            stage.create(A, &other)?;
            for _ in 0..20 {
                stage.save(user, other.ns, &other.owner, Action::data(vec![7; 50 * LARGE]))?;
            }
            [E, F].into_iter().for_each(|node| fail(&mut stage, node));
            stage.cut(&[B, C], &[D]);
            expect(reads_within(&mut stage, D, ms(within_ms))?, QUICK)
        });
    }
}

/// Another namespace has one entry of this size, and is read while many read the auction.
fn reads_beside_an_archive(mut stage: Stage, bytes: usize) -> Verdict {
    let (lot, user) = (stage.app_under(root()), stage.via(D));
    stage.create(A, &lot)?;
    stage.save(user, lot.ns, &lot.owner, Action::data(vec![7; bytes]))?;
    GATEWAYS.cycle().take(24).for_each(|node| _ = start_read(&mut stage, node));
    stage.run_for(ms(2_000))?;
    for _ in 0..10 {
        let read = stage.call(user, Command::Read(Read::new(lot.ns).key(&lot.owner)));
        expect(stage.run_until(ms(900), |world| world.reading(read).end == Some(Ok(())))?, IN_TURN)?;
        expect(stage.ask(user, &lot, Question::Policy, ms(900))?.is_ok(), IN_TURN)?;
    }
    let apps = [stage.app.clone(), lot];
    stage.hosts[A].link_rate = None;
    stage.mend();
    stage.judge(&apps).map(drop)
}

#[test]
fn readers_of_one_namespace_do_not_shut_out_those_of_another() {
    holds(|| reads_beside_an_archive(archive(&[A, B, C], 200)?, LARGE));
    needs("core.ranges_take_turns", IN_TURN, || {
        reads_beside_an_archive(archive(&[A, B, C], 200)?, 5 * LARGE)
    });
}

#[test]
fn a_small_range_or_policy_does_not_wait_for_the_window() {
    needs("core.small_ranges_pass", IN_TURN, || {
        let mut stage = archive(&[A, B, C], 200)?;
        stage.tell("no sounding is answered, so the window stays shut for seconds");
        (B..GATEWAYS.end).for_each(|node| stage.hosts[node].withholds = vec!["Sounded"]);
        reads_beside_an_archive(stage, 10)
    });
}

#[test]
fn a_large_policy_does_not_wait_for_a_page_of_every_other_namespace() {
    needs_beside("core.pages_fit_the_window", "core.policies_have_their_own_turn", IN_TURN, || {
        let mut stage = archive(&[A, B, C], 0)?;
        stage.hosts[A].link_rate = None;
        let keys = Vec::from_iter((0..600).map(|_| stage.new_key().public()));
        stage.change(Change::Grant { role: Role::Writer, keys })?;
        let (user, mut apps) = (stage.via(A), vec![stage.app.clone()]);
        for _ in 0..24 {
            let app = stage.app_under(root());
            stage.create(A, &app)?;
            for _ in 0..8 {
                stage.save(user, app.ns, &app.owner, Action::data(vec![7; 5 * LARGE / 2]))?;
            }
            apps.push(app);
        }
        stage.hosts[A].link_rate = THIN;
        for (app, node) in apps[1..].iter().zip(GATEWAYS.cycle()) {
            let user = stage.via(node);
            stage.call(user, Command::Read(Read::new(app.ns).key(&app.owner)));
        }
        let user = stage.via(D);
        stage.run_for(ms(1_000))?;
        for _ in 0..3 {
            expect(stage.ask(user, &apps[0], Question::Policy, ms(900))?.is_ok(), IN_TURN)?;
        }
        stage.hosts[A].link_rate = None;
        stage.mend();
        stage.judge(&apps).map(drop)
    });
}
