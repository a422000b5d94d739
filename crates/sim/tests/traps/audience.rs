//! A busy auction with many gateways, for the scripts about the members that serve them.

use crate::overload::counters;
use crate::stage::*;
use keelway_core::{Counters, Rate};
use keelway_format::{Change, Grants, Role, SecretKey, Seq};
use keelway_protocol::{Command, Draft, Id, Read};
use keelway_sim::{Failure, Plan, ms};
use std::ops::Range;
use std::time::Duration;

/// In three sites, whose members are A, B and C in turn. So A serves D, B serves E, and C serves F.
pub const GATEWAYS: Range<usize> = 3..15;
pub const LARGE: usize = 20_000;

/// One write a second makes the committee busy.
pub fn busy(mut plan: Plan) -> Plan {
    plan.tuning.busy_writes = Rate::new(1, 1);
    plan
}

pub fn three_sites() -> Plan {
    busy(Plan { sites: 3, ..Plan::calm(GATEWAYS.end, &[&[A, B, C]]) })
}

pub fn follow(stage: &mut Stage, node: usize, key: &SecretKey) -> Id {
    let (user, read) = (stage.via(node), Read::new(stage.app.ns).key(key).follow());
    stage.call(user, Command::Read(read))
}

/// The owner follows on each of these nodes, and they have all had pages.
pub fn audience(plan: Plan, nodes: impl IntoIterator<Item = usize>) -> Result<(Stage, Vec<Id>), Failure> {
    gather(Stage::with(plan)?, nodes)
}

pub fn gather(mut stage: Stage, nodes: impl IntoIterator<Item = usize>) -> Result<(Stage, Vec<Id>), Failure> {
    let owner = stage.app.owner.clone();
    let readers = nodes.into_iter().map(|node| follow(&mut stage, node, &owner)).collect();
    keep_bidding(&mut stage, ms(200))?;
    Ok((stage, readers))
}

pub fn keep_bidding(stage: &mut Stage, span: Duration) -> Verdict {
    (0..span.as_millis() / 50).try_for_each(|_| stage.bid(A, "a price").and_then(|_| stage.run_for(ms(50))))
}

/// Whether a bid reaches all the readers far sooner than any time-out would bring it.
pub fn is_live(stage: &mut Stage, readers: &[Id]) -> Result<bool, Failure> {
    let seq = stage.bid(A, "a price")?;
    stage.run_for(ms(20))?;
    Ok(readers.iter().all(|reader| stage.reading(*reader).at == seq))
}

pub fn send_bid(stage: &mut Stage, user: usize, payload: impl Into<bytes::Bytes>) -> Id {
    let draft = Draft::data(stage.app.ns, &stage.bidder, payload);
    stage.send(user, draft, ms(60_000))
}

/// Whether a bid through `node` has its number in so long.
pub fn saves_within(stage: &mut Stage, node: usize, span: Duration) -> Result<bool, Failure> {
    let user = stage.via(node);
    let bid = send_bid(stage, user, "a price");
    stage.run_until(span, |world| world.written(bid).is_some_and(|written| written.saved().is_ok()))
}

pub fn large_bids(stage: &mut Stage, count: usize) -> Verdict {
    let user = stage.via(A);
    (0..count).try_for_each(|_| {
        let bid = send_bid(stage, user, vec![7; LARGE]);
        stage.await_outcome(bid).map(drop)
    })
}

pub fn new_reader(stage: &mut Stage, node: usize) -> Result<(SecretKey, Id), Failure> {
    let key = stage.new_key();
    stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
    let reader = follow(stage, node, &key);
    keep_bidding(stage, ms(200))?;
    Ok((key, reader))
}

pub fn revoke(stage: &mut Stage, key: &SecretKey) -> Result<Seq, Failure> {
    stage.change(Change::Revoke { keys: vec![key.public()], grants: Grants::Stand })
}

pub fn start_read(stage: &mut Stage, node: usize) -> Id {
    let (user, read) = (stage.via(node), Read::new(stage.app.ns).key(&stage.app.owner));
    stage.call(user, Command::Read(read))
}

/// Whether the whole log can be read through `node` in so long.
pub fn reads_within(stage: &mut Stage, node: usize, span: Duration) -> Result<bool, Failure> {
    let read = start_read(stage, node);
    stage.run_until(span, |world| world.reading(read).end == Some(Ok(())))
}

/// A counter's sum over all nodes that run.
pub fn total(stage: &Stage, counter: impl Fn(Counters) -> u64) -> u64 {
    stage.nodes().filter(|node| stage.is_running(*node)).map(|node| counter(counters(stage, node))).sum()
}

/// How many messages of this kind `from` has sent since the letters were last taken.
pub fn count_sent(stage: &mut Stage, from: usize, kind: &str) -> usize {
    stage.take_letters().iter().filter(|letter| letter.from == from && letter.holds(kind)).count()
}

/// How many copies of a large bid the leader sends.
pub fn copies_sent(stage: &mut Stage) -> Result<u64, Failure> {
    let before = stage.hosts[A].sent_bytes;
    large_bids(stage, 1)?;
    stage.run_for(ms(20))?;
    Ok((stage.hosts[A].sent_bytes - before) / LARGE as u64)
}
