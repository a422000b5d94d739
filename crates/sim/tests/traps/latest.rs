//! A follow of the latest entries costs its committee nothing, and gets just what any other follow may.

use crate::audience::*;
use crate::stage::*;
use keelway_format::{Change, Grants, Role, SecretKey, Seq, Setting};
use keelway_protocol::{Command, Id, Read, ReadError};
use keelway_sim::{Failure, ms};

fn watch(stage: &mut Stage, key: &SecretKey, every_ms: u64) -> Result<Id, Failure> {
    let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(key).latest(ms(every_ms)));
    let watcher = stage.call(user, Command::Read(read));
    stage.insist("the watch starts", |world| world.reading(watcher).head.is_some())?;
    Ok(watcher)
}

#[test]
fn a_watcher_gets_the_last_bid_with_no_batch_of_its_own() {
    holds_at_each_member(|member| {
        let mut stage = Stage::served_by(member)?;
        let owner = stage.app.owner.clone();
        let watcher = watch(&mut stage, &owner, 1_000)?;
        let first = stage.bid(A, "the first")?;
        keep_bidding(&mut stage, ms(400))?;
        let last = stage.bid(A, "the last")?;
        stage.change(Change::SetOpen(true))?;
        stage.run_for(ms(100))?;
        let batches = total(&stage, |all| all.batches);
        stage.run_for(ms(3_000))?;
        let got = Vec::from_iter(stage.reading(watcher).entries.iter().map(|entry| entry.seq));
        expect(got == [first, last], "it gets the first bid and the last")?;
        expect(total(&stage, |all| all.batches) == batches, "no batch is made")?;
        stage.end()
    });
}

#[test]
fn a_revoked_watcher_gets_no_later_bid() {
    needs_at_each_member("gateway.newest_needs_a_grant", "it gets no later bid", |member| {
        let mut stage = Stage::served_by(member)?;
        let (owner, reader) = (stage.app.owner.clone(), SecretKey::from_seed([9; 32]));
        stage.change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] })?;
        // The owner's watch keeps the pages coming to this gateway.
        watch(&mut stage, &owner, 0)?;
        let (watcher, user) = (watch(&mut stage, &reader, 0)?, stage.via(A));
        stage.run_for(ms(100))?;
        let revocation = Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand };
        let draft =
            keelway_protocol::Draft::new(stage.app.ns, &owner, keelway_format::Action::change(revocation));
        stage.call(user, Command::Write { draft, timeout: ms(5_000) });
        send_bid(&mut stage, user, b"a secret".to_vec());
        stage.insist("the watch ends", |world| {
            world.reading(watcher).end == Some(Err(ReadError::NotReader))
        })?;
        expect(stage.reading(watcher).entries.is_empty(), "it gets no later bid")?;
        stage.end()
    });
}

#[test]
fn a_watcher_finds_a_last_bid_that_its_gateway_missed() {
    holds(|| {
        let mut stage = Stage::served_by(B)?;
        let owner = stage.app.owner.clone();
        let watcher = watch(&mut stage, &owner, 0)?;
        stage.hosts[B].withholds = vec!["Page"];
        let missed = stage.bid(A, "missed")?;
        stage.run_for(ms(20))?;
        stage.hosts[B].withholds.clear();
        stage.change(Change::SetOpen(true))?;
        stage.run_for(ms(100))?;
        expect(stage.reading(watcher).at == missed, "it gets the bid")?;
        stage.end()
    });
}

#[test]
fn a_slow_watcher_is_granted_again_for_a_bid_that_its_gateway_has_let_go() {
    holds_at_each_member(|member| {
        let mut stage = Stage::served_by(member)?;
        let owner = stage.app.owner.clone();
        let first = stage.bid(A, "the first")?;
        let watcher = watch(&mut stage, &owner, 25_000)?;
        stage.bid(A, "passed over")?;
        let last = stage.bid(A, "the last")?;
        stage.run_for(ms(26_000))?;
        let got = Vec::from_iter(stage.reading(watcher).entries.iter().map(|entry| entry.seq));
        expect(got == [first, last], "it gets the first bid and the last")?;
        stage.end()
    });
}

/// The watcher's gateway has had a page with the last bid, and is asked for it only after it has been dropped.
fn gets_no_dropped_bid(member: usize, every_ms: u64, drop: impl Fn(Seq) -> Change) -> Verdict {
    let mut stage = Stage::served_by(member)?;
    let owner = stage.app.owner.clone();
    let first = stage.bid(A, "the first")?;
    let watcher = watch(&mut stage, &owner, every_ms)?;
    stage.run_for(ms(100))?;
    let dropped = stage.bid(A, "dropped")?;
    stage.change(drop(dropped))?;
    stage.run_for(ms(every_ms + 1_000))?;
    let got = Vec::from_iter(stage.reading(watcher).entries.iter().map(|entry| entry.seq));
    expect(got == [first], "it gets only the first bid")?;
    stage.end()
}

#[test]
fn a_watcher_gets_no_bid_that_was_trimmed_before_it_asked() {
    holds_at_each_member(|member| gets_no_dropped_bid(member, 1_000, |bid| Change::Trim { floor: bid + 1 }));
}

#[test]
fn a_watcher_gets_no_bid_that_aged_out_long_before_it_asked() {
    let ageing = |_| Change::set([Setting::MaxAge(Some(1_000))]);
    holds_at_each_member(|member| gets_no_dropped_bid(member, 25_000, ageing));
}
