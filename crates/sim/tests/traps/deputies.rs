//! A follower stalls or dies under a busy auction, and its gateways' deputies stand in.

use crate::audience::*;
use crate::failovers::{Longest, Rush};
use crate::stage::*;
use keelway_format::{Action, Change, Grants, Role, SecretKey};
use keelway_protocol::{Command, Draft, Id, Outcome, Read, ReadError, Start};
use keelway_sim::{Failure, World, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;
use std::time::Duration;

const DEPUTIES: &str = "gateway.busy_routes_have_deputies";
const HIDDEN: &str = "the stall is hidden";
/// C is its site's only member, and serves F.
const LONE: usize = C;

fn rush() -> Result<Rush, Failure> {
    let mut rush = Rush::with(A, |plan| {
        (plan.tuning.busy_gateway_per_s, plan.tuning.first_credit_bytes) = (50, 96 << 10);
    })?;
    rush.stage.keep_pages();
    rush.go_on(2_500).map(|_| rush)
}

fn stall(rush: &mut Rush, node: usize, span_ms: u64) -> Result<Duration, Failure> {
    rush.stage.freeze(node);
    let during = rush.go_on(span_ms)?;
    rush.stage.thaw(node);
    let after = rush.go_on(700)?;
    println!("Node {node} stalls for {span_ms} ms: {during:?}, then {after:?}");
    Ok(during.writer.max(during.reader).max(after.writer).max(after.reader))
}

fn extra(stage: &Stage) -> (u64, u64) {
    (total(stage, |all| all.writes_copied), total(stage, |all| all.pages_covered))
}

#[test]
fn a_followers_stall_costs_its_site_about_one_more_round_trip() {
    needs(DEPUTIES, HIDDEN, || {
        let mut longest = Duration::ZERO;
        for (node, span_ms) in [(LONE, 500), (LONE, 70), (LONE, 1_200), (B, 200), (D, 200)] {
            let mut rush = rush()?;
            longest = longest.max(stall(&mut rush, node, span_ms)?);
            rush.stage.end()?;
        }
        expect(longest <= ms(140), HIDDEN)
    });
}

#[test]
fn a_gateway_does_not_return_to_a_follower_that_runs_only_between_its_stalls() {
    needs("gateway.stalled_members_are_distrusted", HIDDEN, || {
        let (mut rush, mut longest) = (rush()?, Duration::ZERO);
        for _ in 0..3 {
            for (change, span_ms) in [(World::freeze as fn(&mut World, usize), 450), (World::thaw, 10)] {
                change(&mut rush.stage, LONE);
                let Longest { writer, reader } = rush.go_on(span_ms)?;
                longest = longest.max(writer).max(reader);
            }
        }
        expect(longest <= ms(140), HIDDEN)?;
        rush.stage.end()
    });
}

#[test]
fn a_client_is_not_handed_a_second_verdict() {
    const ONCE: &str = "no client sends a bid again";
    needs("gateway.second_verdicts_are_cut_out", ONCE, || {
        let mut rush = rush()?;
        expect(stall(&mut rush, LONE, 70)? <= ms(110), ONCE)?;
        rush.stage.end()
    });
}

#[test]
fn a_killed_follower_costs_its_site_no_more_than_a_stall() {
    needs(DEPUTIES, HIDDEN, || {
        let mut rush = rush()?;
        rush.stage.kill(LONE);
        let longest @ Longest { writer, reader } = rush.go_on(700)?;
        println!("{longest:?}");
        expect(writer.max(reader) <= ms(115), HIDDEN)?;
        rush.stage.end()
    });
}

#[test]
fn a_deputy_is_sent_nothing_while_the_member_is_prompt() {
    holds(|| {
        let mut rush = rush()?;
        rush.stage.take_letters();
        rush.go_on(3_000)?;
        let is_extra = |kind| ["Copies", "Cover"].contains(&kind);
        expect(!rush.stage.take_letters().iter().any(|one| is_extra(one.kind)), "nothing is sent twice")?;
        rush.stage.end()
    });
}

#[test]
fn a_stalled_leader_is_passed_few_copies() {
    const FEW: &str = "it finds little more waiting than the bids themselves";
    needs("core.stalled_leaders_get_no_copies", FEW, || {
        let mut rush = rush()?;
        rush.go_on(3_000)?;
        rush.stage.freeze(A);
        rush.stage.take_letters();
        rush.go_on(100)?;
        let letters = rush.stage.take_letters();
        let bytes = |kind| letters.iter().filter(|one| one.kind == kind).map(|one| one.body.len()).max();
        expect(bytes("Forward") < bytes("Copies"), FEW)?;
        rush.stage.thaw(A);
        rush.stage.end()
    });
}

#[test]
fn copies_are_a_small_share_of_the_writes_however_often_the_members_stall() {
    const SHARE: &str = "at most a tenth are copied in vain";
    needs("gateway.copies_have_a_budget", SHARE, || {
        let mut rush = rush()?;
        for _ in 0..10 {
            [A, B, C, D, E].into_iter().for_each(|node| rush.stage.freeze(node));
            rush.go_on(200)?;
            [A, B, C, D, E].into_iter().for_each(|node| rush.stage.thaw(node));
            rush.go_on(80)?;
        }
        let (copied, saved) = (extra(&rush.stage).0, total(&rush.stage, |all| all.writes_accepted));
        expect(copied > 0 && 10 * copied <= saved, SHARE)?;
        rush.stage.end()
    });
}

#[test]
fn a_leader_that_is_often_late_gets_ever_fewer_copies_and_a_followers_stall_is_still_noticed() {
    const FEW: &str = "at most one write in fifty is copied";
    needs("gateway.vain_copies_back_off", FEW, || {
        let mut rush = rush()?;
        let mut stalls = |count| {
            for _ in 0..count {
                rush.stage.freeze(A);
                rush.go_on(60)?;
                rush.stage.thaw(A);
                rush.go_on(440)?;
            }
            Ok::<_, Failure>((extra(&rush.stage).0, total(&rush.stage, |all| all.writes_accepted)))
        };
        let (before, after) = (stalls(12)?, stalls(12)?);
        expect(50 * (after.0 - before.0) <= after.1 - before.1, FEW)?;
        rush.stage.freeze(LONE);
        rush.go_on(200)?;
        expect(extra(&rush.stage).0 > after.0, "a follower's stall still brings copies")?;
        rush.stage.thaw(LONE);
        rush.stage.end()
    });
}

#[test]
fn a_reader_that_is_revoked_in_a_stall_gets_no_later_entry_from_the_deputy() {
    const ENDS: &str = "it gets nothing from its revocation on";
    needs("feed.covers_stop_at_a_change", ENDS, || {
        let mut rush = rush()?;
        let key = rush.stage.new_key();
        rush.stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
        let reader = follow(&mut rush.stage, F, &key);
        rush.go_on(1_500)?;
        rush.stage.freeze(LONE);
        rush.go_on(100)?;
        expect(extra(&rush.stage).1 > 0, "the deputy covers")?;
        let revoked_at =
            rush.stage.change(Change::Revoke { keys: vec![key.public()], grants: Grants::Stand })?;
        rush.go_on(150)?;
        expect(rush.stage.reading(reader).at < revoked_at, ENDS)?;
        rush.stage.thaw(LONE);
        rush.go_on(500)?;
        expect(rush.stage.reading(reader).at == revoked_at - 1, "it gets all before it")?;
        rush.stage.end()
    });
}

/// Readers come to F and are revoked at random moments, while its member stalls at others.
fn readers_come_and_go(seed: u64) -> Result<u64, Failure> {
    let (mut rush, mut dice) = (with_seed(seed, rush)?, ChaCha8Rng::seed_from_u64(seed));
    let keys = Vec::from_iter((0..6).map(|_| rush.stage.new_key()));
    rush.stage
        .change(Change::Grant { role: Role::Reader, keys: keys.iter().map(|key| key.public()).collect() })?;
    let mut ended = Vec::new();
    for key in keys {
        let (mut steps, mut reader) = ([0, 1, 2, 3].map(|step| (dice.random_range(0..100), step)), None);
        // A follow comes before its revocation, and a stall before its end.
        (steps[1].0, steps[3].0) = (steps[0].0 + 3 * steps[1].0, steps[2].0 + 2 * steps[3].0);
        steps.sort_unstable();
        let mut now = 0;
        for (at, step) in steps {
            rush.go_on(at - std::mem::replace(&mut now, at))?;
            match step {
                0 => {
                    let read = Read::new(rush.stage.app.ns).key(&key).start(Start::Next).follow();
                    let user = rush.stage.via(F);
                    reader = Some(rush.stage.call(user, Command::Read(read)));
                }
                1 => ended.push((reader.expect("it came first"), send_revocation(&mut rush.stage, &key))),
                2 => rush.stage.freeze(LONE),
                _ => rush.stage.thaw(LONE),
            }
        }
        rush.go_on(200)?;
    }
    rush.go_on(300)?;
    for (reader, revocation) in ended {
        let Some(Outcome::Saved(revoked_at)) = rush.stage.outcome(revocation) else {
            return Err(Failure::Unexpected("each revocation is saved"));
        };
        let reading = rush.stage.reading(reader);
        let is_exact =
            [0, revoked_at - 1].contains(&reading.at) && reading.end == Some(Err(ReadError::NotReader));
        expect(is_exact, "a reader that has begun gets all before its revocation, and no more")?;
    }
    let covered = extra(&rush.stage).1;
    rush.stage.end().map(|()| covered)
}

fn send_revocation(stage: &mut Stage, key: &SecretKey) -> Id {
    let change = Change::Revoke { keys: vec![key.public()], grants: Grants::Stand };
    let (user, draft) = (stage.via(A), Draft::new(stage.app.ns, &stage.app.owner, Action::change(change)));
    stage.send(user, draft, ms(60_000))
}

#[test]
fn covers_end_every_reader_exactly_at_its_revocation() {
    let seeds = 4 * seed()..4 * seed() + 4;
    let covered = seeds
        .into_par_iter()
        .map(|seed| readers_come_and_go(seed).unwrap_or_else(|why| panic!("{seed}: {why}")));
    assert!(covered.sum::<u64>() > 0);
}
