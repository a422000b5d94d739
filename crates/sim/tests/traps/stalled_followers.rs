//! A follower stalls or dies under a busy auction.

use crate::failovers::{Longest, Rush};
use crate::stage::*;
use keelway_format::{Action, Change, Grants, Role, SecretKey};
use keelway_protocol::{Command, Draft, Id, Outcome, Read, ReadError, Start};
use keelway_sim::{Failure, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;
use std::time::Duration;

const LEFT: &str = "no wait outlasts the move to another member";
/// C is its site's only member, and serves F.
const LONE: usize = C;

fn rush() -> Result<Rush, Failure> {
    let mut rush = Rush::with(A, |plan| {
        plan.tuning.first_credit_bytes = 96 << 10;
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

#[test]
fn a_follower_that_stalls_is_left_within_half_a_second() {
    holds(|| {
        for (node, span_ms) in [(LONE, 500), (LONE, 70), (LONE, 1_200), (B, 200), (D, 200)] {
            let mut rush = rush()?;
            expect_while_pages_are_kept(
                stall(&mut rush, node, span_ms)? <= ms(500).min(ms(span_ms + 100)),
                LEFT,
            )?;
            rush.stage.end()?;
        }
        Ok(())
    });
}

#[test]
fn a_killed_follower_is_left_at_once() {
    holds(|| {
        let mut rush = rush()?;
        rush.stage.kill(LONE);
        let longest @ Longest { writer, reader } = rush.go_on(700)?;
        println!("{longest:?}");
        expect_while_pages_are_kept(writer.max(reader) <= ms(150), LEFT)?;
        rush.stage.end()
    });
}

/// Readers come to F and are revoked at random moments, while its member stalls at others.
fn readers_come_and_go(seed: u64) -> Verdict {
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
        let has_ended = reading.at < revoked_at && reading.end == Some(Err(ReadError::NotReader));
        expect(has_ended, "a reader ends before its revocation")?;
        expect_while_pages_are_kept(
            [0, revoked_at - 1].contains(&reading.at),
            "one that has begun gets all before it",
        )?;
    }
    rush.stage.end()
}

fn send_revocation(stage: &mut Stage, key: &SecretKey) -> Id {
    let change = Change::Revoke { keys: vec![key.public()], grants: Grants::Stand };
    let (user, draft) = (stage.via(A), Draft::new(stage.app.ns, &stage.app.owner, Action::change(change)));
    stage.send(user, draft, ms(60_000))
}

#[test]
fn every_reader_ends_exactly_at_its_revocation_while_its_member_stalls() {
    let seeds = 4 * seed()..4 * seed() + 4;
    seeds.into_par_iter().for_each(|seed| holds(|| readers_come_and_go(seed)));
}
