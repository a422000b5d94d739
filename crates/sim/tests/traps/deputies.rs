//! Many nodes that read a busy namespace: followers send its pages and ranges in the leader's place.

use crate::overload::counters;
use crate::stage::*;
use keelway_core::{Lane, Rate};
use keelway_format::{Action, Change, Grants, Role, SecretKey, Seq};
use keelway_protocol::{Command, Draft, Id, Outcome, Read, ReadError};
use keelway_sim::{Failure, Party, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;
use std::ops::Range;
use std::time::Duration;

/// In three sites, whose members are A, B and C in turn. So B is the deputy of E, and C of F.
const GATEWAYS: Range<usize> = 3..15;
const LARGE: usize = 20_000;

/// Every namespace is busy, and the leader has soon sent its share of ranges.
fn eager() -> Plan {
    let mut plan = Plan { sites: 3, ..Plan::calm(GATEWAYS.end, &[&[A, B, C]]) };
    (plan.tuning.own_copies, plan.tuning.busy_feed, plan.tuning.ranges) =
        (0, Rate::new(1, 1), Rate::new(1, 1));
    plan
}

fn follow(stage: &mut Stage, node: usize, key: &SecretKey) -> Id {
    let (user, read) = (stage.via(node), Read::new(stage.app.ns).key(key).follow());
    stage.call(user, Command::Read(read))
}

/// The owner follows on each of these nodes, and the leader has come to know their versions.
fn audience(plan: Plan, nodes: impl IntoIterator<Item = usize>) -> Result<(Stage, Vec<Id>), Failure> {
    let mut stage = Stage::with(plan)?;
    let owner = stage.app.owner.clone();
    let readers = nodes.into_iter().map(|node| follow(&mut stage, node, &owner)).collect();
    keep_bidding(&mut stage, ms(200))?;
    Ok((stage, readers))
}

fn keep_bidding(stage: &mut Stage, span: Duration) -> Verdict {
    (0..span.as_millis() / 50).try_for_each(|_| stage.bid(A, "a price").and_then(|_| stage.run_for(ms(50))))
}

/// Whether a bid reaches all the readers far sooner than a pulse would bring it.
fn is_live(stage: &mut Stage, readers: &[Id]) -> Result<bool, Failure> {
    let seq = stage.bid(A, "a price")?;
    stage.run_for(ms(20))?;
    Ok(readers.iter().all(|reader| stage.reading(*reader).at == seq))
}

fn large_bid(stage: &mut Stage, user: usize) -> Id {
    let draft = Draft::data(stage.app.ns, &stage.bidder, vec![7; LARGE]);
    stage.send(user, draft, ms(60_000))
}

fn large_bids(stage: &mut Stage, count: usize) -> Verdict {
    let user = stage.via(A);
    (0..count).try_for_each(|_| {
        let bid = large_bid(stage, user);
        stage.await_outcome(bid).map(drop)
    })
}

/// How many copies of a large bid the leader sends.
fn copies_sent(stage: &mut Stage) -> Result<u64, Failure> {
    let before = stage.hosts[A].sent_bytes;
    large_bids(stage, 1)?;
    stage.run_for(ms(20))?;
    Ok((stage.hosts[A].sent_bytes - before) / LARGE as u64)
}

fn new_reader(stage: &mut Stage, node: usize) -> Result<(SecretKey, Id), Failure> {
    let key = stage.new_key();
    stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
    let reader = follow(stage, node, &key);
    keep_bidding(stage, ms(200))?;
    Ok((key, reader))
}

fn revoke(stage: &mut Stage, key: &SecretKey) -> Result<Seq, Failure> {
    stage.change(Change::Revoke { keys: vec![key.public()], grants: Grants::Stand })
}

fn start_read(stage: &mut Stage, node: usize) -> Id {
    let (user, read) = (stage.via(node), Read::new(stage.app.ns).key(&stage.app.owner));
    stage.call(user, Command::Read(read))
}

/// Whether the whole log can be read through `node` in so long.
fn reads_within(stage: &mut Stage, node: usize, span: Duration) -> Result<bool, Failure> {
    let read = start_read(stage, node);
    stage.run_until(span, |world| world.reading(read).end == Some(Ok(())))
}

/// A stage on which E's next range is left to B.
fn referring() -> Result<Stage, Failure> {
    let (mut stage, _) = audience(eager(), [E])?;
    large_bids(&mut stage, 3)?;
    stage.run_for(ms(2_000))?;
    expect(reads_within(&mut stage, F, ms(100))?, "the leader sends the first range")?;
    Ok(stage)
}

#[test]
fn the_leader_sends_no_more_for_twelve_reading_nodes_than_for_three() {
    holds(|| {
        for (nodes, copies) in [(D..G, 2 + 3), (GATEWAYS, 2 + 3), (D..E, 2 + 1)] {
            let plan = Plan { sites: 3, ..Plan::calm(GATEWAYS.end, &[&[A, B, C]]) };
            let (mut stage, readers) = audience(plan, nodes.clone())?;
            expect(counters(&stage, E).sealed_pages == 0, "little traffic keeps its one hop")?;
            large_bids(&mut stage, 20)?;
            expect(copies_sent(&mut stage)? == copies, "the leader serves its followers and three more")?;
            expect(is_live(&mut stage, &readers)?, "every reader is live")?;
            let is_delegated = counters(&stage, E).sealed_pages > 0;
            expect(is_delegated == (nodes == GATEWAYS), "few readers keep their one hop")?;
            stage.end()?;
        }
        Ok(())
    });
}

#[test]
fn within_one_site_deputies_come_in_only_when_the_leaders_link_fills() {
    needs("core.queues_bring_in_deputies", "takes the readers off", || {
        let (mut stage, readers) = audience(Plan { sites: 1, ..eager() }, GATEWAYS)?;
        expect(copies_sent(&mut stage)? == 2 + 12, "with room to spare, every page takes one hop")?;
        stage.hosts[A].link_rate = Some(500 * LARGE as u64);
        large_bids(&mut stage, 20)?;
        expect(copies_sent(&mut stage)? == 2, "the leader takes the readers off its link")?;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        stage.end()
    });
}

#[test]
fn a_gateways_deputy_is_in_its_own_site() {
    holds(|| {
        let (mut stage, readers) = audience(eager(), GATEWAYS)?;
        stage.cut(&[B], &Vec::from_iter(GATEWAYS.filter(|node| node % 3 == C)));
        stage.cut(&[C], &Vec::from_iter(GATEWAYS.filter(|node| node % 3 == B)));
        expect(is_live(&mut stage, &readers)?, "no page crosses between those sites")?;
        stage.end()
    });
}

#[test]
fn nodes_of_the_last_version_are_served_as_before() {
    needs("core.deputies_wait_for_versions", "cannot read", || {
        let (mut stage, readers) = audience(Plan { old_nodes: vec![C, E], ..eager() }, GATEWAYS)?;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        expect(copies_sent(&mut stage)? == 2 + 1, "the leader serves the old gateway alone")?;
        stage.make_leader(root(), C)?;
        keep_bidding(&mut stage, ms(200))?;
        expect(is_live(&mut stage, &readers)?, "an old leader serves all")?;
        stage.end()
    });
}

#[test]
fn a_page_from_a_deputy_never_overtakes_a_revocation() {
    needs("core.expulsions_void_secrets", "nothing after", || {
        let (mut stage, readers) = audience(eager(), [E])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.tell("the news is held up on its way to E, where the owner reads on");
        stage.cut_one_way(Party::Node(A), Party::Node(E));
        let revoked = revoke(&mut stage, &key)?;
        stage.bid(A, "a secret")?;
        stage.run_for(ms(50))?;
        expect(stage.reading(reader).at <= revoked, "the reader gets nothing after its revocation")?;
        stage.mend();
        stage.run_for(ms(50))?;
        expect(is_live(&mut stage, &readers)?, "the owner reads on")?;
        stage.end()
    });
}

#[test]
fn a_reader_that_the_leader_has_forgotten_gets_nothing_from_a_deputy() {
    needs("core.broken_links_void_secrets", "nothing after", || {
        let (mut stage, _) = audience(eager(), [E])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.tell("only A knows of the break, and E's version and a follow are under way to it");
        stage.slow_down(E, A, ms(30));
        let user = stage.via(A);
        keep_bidding(&mut stage, ms(500))?;
        let batches = counters(&stage, A).batches;
        large_bid(&mut stage, user);
        stage.demand("a batch", |world| world.status(A).is_some_and(|a| a.counters.batches > batches))?;
        stage.report_break(A, E);
        stage.run_for(ms(10))?;
        stage.cut_one_way(Party::Node(A), Party::Node(E));
        let owner = stage.app.owner.clone();
        follow(&mut stage, E, &owner);
        stage.run_for(ms(80))?;
        let revoked = revoke(&mut stage, &key)?;
        stage.bid(A, "a secret")?;
        stage.run_for(ms(50))?;
        expect(stage.reading(reader).at <= revoked, "the reader gets nothing after its revocation")?;
        stage.end()
    });
}

#[test]
fn a_node_whose_last_reader_is_revoked_is_sent_nothing_more() {
    holds(|| {
        let (mut stage, readers) = audience(eager(), [F])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        expect(counters(&stage, E).sealed_pages > 0, "E has a deputy")?;
        for node in [D, E, F] {
            stage.hosts[node].listens_for = Some((b"a secret", false));
        }
        revoke(&mut stage, &key)?;
        stage.bid(A, "a secret")?;
        keep_bidding(&mut stage, ms(2_000))?;
        let told = [D, E, F].map(|node| stage.hosts[node].listens_for.is_some_and(|(_, has_come)| has_come));
        expect(told == [false, false, true], "only a node with a reader is sent entries")?;
        expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
        expect(is_live(&mut stage, &readers)?, "the owner reads on")?;
        stage.end()
    });
}

#[test]
fn a_revocation_does_not_overtake_the_page_just_before_it() {
    needs("core.last_pages_go_direct", "every entry before", || {
        let mut plan = eager();
        (plan.flush, plan.tuning.pace) = (ms(20), ms(1));
        let (mut stage, _) = audience(plan, [F])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.slow_down(B, E, ms(100));
        let (user, draft) = (stage.via(A), Draft::data(stage.app.ns, &stage.bidder, "the last"));
        stage.send(user, draft, ms(1_000));
        stage.run_for(ms(5))?;
        let revoked = revoke(&mut stage, &key)?;
        stage.run_for(ms(300))?;
        expect(stage.reading(reader).at == revoked - 1, "the reader has every entry before its revocation")?;
        stage.end()
    });
}

#[test]
fn a_dead_or_frozen_deputy_is_replaced_before_any_pulse() {
    needs("core.lagging_deputies_are_benched", "C takes over", || {
        let (mut stage, readers) = audience(eager(), GATEWAYS)?;
        stage.freeze(B);
        keep_bidding(&mut stage, ms(200))?;
        expect(is_live(&mut stage, &readers)?, "C takes over")?;
        stage.thaw(B);
        keep_bidding(&mut stage, ms(1_500))?;
        stage.kill(C);
        keep_bidding(&mut stage, ms(200))?;
        expect(is_live(&mut stage, &readers)? && copies_sent(&mut stage)? <= 2, "B is back at work")?;
        stage.end()
    });
}

fn a_deputy_keeps_pages_back() -> Verdict {
    let (mut stage, readers) = audience(eager(), GATEWAYS)?;
    stage.cut(&[B], &Vec::from_iter(GATEWAYS));
    expect(!is_live(&mut stage, &readers)?, "some readers depend on B")?;
    keep_bidding(&mut stage, ms(2_500))?;
    expect(is_live(&mut stage, &readers)?, "another takes over")?;
    stage.end()
}

#[test]
fn a_deputy_that_keeps_pages_back_is_replaced() {
    needs("core.deputies_have_pulses", "another takes over", a_deputy_keeps_pages_back);
    needs("core.complaints_are_heard", "another takes over", a_deputy_keeps_pages_back);
}

#[test]
fn a_deputy_that_forges_pages_is_replaced_and_no_reader_sees_one() {
    needs("core.seals_are_checked", "do not match", || {
        let (mut stage, readers) = audience(eager(), GATEWAYS)?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        keep_bidding(&mut stage, ms(1_000))?;
        expect(is_live(&mut stage, &readers)?, "another takes over")?;
        stage.end()
    });
}

#[test]
fn a_gateway_that_has_dropped_its_secret_gets_it_with_the_next_grant() {
    needs("core.grants_repeat_secrets", "live again", || {
        let (mut stage, readers) = audience(eager(), [E])?;
        stage.report_break(E, A);
        stage.run_for(ms(50))?;
        expect(is_live(&mut stage, &readers)?, "the reader is live again")?;
        stage.end()
    });
}

#[test]
fn a_deputy_never_sends_from_a_batch_of_another_term() {
    needs("core.deputies_push_only_certified_batches", "stays with the members", || {
        let mut plan = Plan { committees: vec![vec![A, B, C, D, E]], sites: usize::MAX, ..eager() };
        (plan.tuning.deputy_lag, plan.tuning.batches_in_flight) = (ms(60_000), 64);
        let (mut stage, _) = audience(plan, F..GATEWAYS.end)?;
        let other = stage.app_under(root());
        stage.create(A, &other)?;
        stage.make_leader(root(), B)?;
        stage.bid(B, "a price")?;
        keep_bidding(&mut stage, ms(200))?;
        stage.tell("B alone takes writes for a namespace that nobody follows");
        stage.isolate(&[B]);
        let user = stage.via(B);
        for _ in 0..40 {
            stage.send(user, Draft::data(other.ns, &other.owner, "a secret"), ms(10));
            stage.run_for(ms(5))?;
        }
        stage.run_for(ms(3_000))?;
        stage.make_leader(root(), C)?;
        stage.make_leader(root(), A)?;
        stage.mend();
        stage.cut(&[B], &[C, D, E]);
        stage.tell("B hears of the new leader, which does not yet know where their logs part");
        stage.cut_one_way(Party::Node(B), Party::Node(A));
        (F..GATEWAYS.end).for_each(|node| stage.hosts[node].listens_for = Some((b"a secret", false)));
        keep_bidding(&mut stage, ms(500))?;
        let is_told = |node: usize| stage.hosts[node].listens_for.is_some_and(|(_, has_come)| has_come);
        expect(!(F..GATEWAYS.end).any(is_told), "the other namespace stays with the members")?;
        stage.world.judge(&[stage.app, other]).map(drop)
    });
}

#[test]
fn ranges_come_from_deputies_once_the_leader_has_sent_its_share() {
    needs("core.ranges_are_referred", "the leader sends only", || {
        let mut stage = referring()?;
        let before = stage.hosts[A].sent_bytes;
        expect(reads_within(&mut stage, E, ms(20))?, "the read is quick")?;
        expect(stage.hosts[A].sent_bytes - before < LARGE as u64, "the leader sends only the head")?;
        stage.end()
    });
}

#[test]
fn a_range_may_come_before_its_referral() {
    needs("core.early_ranges_wait", "the read is quick", || {
        let mut stage = referring()?;
        stage.slow_down(A, E, ms(20));
        expect(reads_within(&mut stage, E, ms(100))?, "the read is quick")?;
        stage.end()
    });
}

#[test]
fn a_deputy_reads_a_range_only_once_it_holds_the_entries() {
    needs("core.deputies_apply_first", "nobody is blamed", || {
        let mut stage = referring()?;
        stage.hold(B, Lane::Cpu);
        stage.bid(A, "one that B has yet to check")?;
        let read = start_read(&mut stage, E);
        stage.run_for(ms(20))?;
        stage.release(B);
        stage.run_for(ms(20))?;
        let is_read = stage.reading(read).end == Some(Ok(()));
        expect(is_read && counters(&stage, A).deputies_replaced == 0, "nobody is blamed")?;
        stage.end()
    });
}

#[test]
fn a_range_that_does_not_come_is_asked_for_again() {
    needs("core.referrals_run_out", "another sends it", || {
        let mut stage = referring()?;
        stage.cut(&[B], &[E]);
        expect(reads_within(&mut stage, E, ms(1_100))?, "another sends it")?;
        expect(counters(&stage, A).deputies_replaced == 1, "B was the first choice")?;
        stage.end()
    });
}

#[test]
fn a_forged_range_never_reaches_a_reader() {
    needs("core.ranges_are_checked", "do not match", || {
        let mut stage = referring()?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        expect(reads_within(&mut stage, E, ms(100))?, "another sends it")?;
        stage.end()
    });
}

/// The leader's link carries the followers' copies twice over, and nobody can take readers off it.
fn readers_on_a_thin_link() -> Verdict {
    let mut plan = Plan { old_nodes: vec![B, C], ..eager() };
    plan.tuning.ranges = Rate::new(100, 40);
    plan.client.page_entries = 2;
    let (mut stage, _) = audience(plan, GATEWAYS)?;
    stage.hosts[A].link_rate = Some(4 * 20 * LARGE as u64);
    let (user, mut bids) = (stage.via(A), Vec::new());
    for _ in 0..200 {
        bids.push(large_bid(&mut stage, user));
        stage.run_for(ms(50))?;
        let is_saved = |bid: &Id| matches!(stage.outcome(*bid), Some(Outcome::Saved(_)));
        expect(bids.iter().rev().nth(20).is_none_or(is_saved), "each bid is saved within a second")?;
    }
    stage.end()
}

#[test]
fn readers_give_way_to_replication_on_a_full_link() {
    needs("core.pages_yield_to_batches", "each bid is saved", readers_on_a_thin_link);
    needs("core.ranges_yield_to_batches", "each bid is saved", readers_on_a_thin_link);
}

/// Readers come, go and lose their rights, while members die and freeze, and links break.
#[test]
fn random_deputies_bring_every_reader_its_entries_and_no_more() {
    (0..120).into_par_iter().for_each(|seed| {
        let script = || {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let mut plan = eager();
            plan.tuning.ranges = Rate::new(50, 1);
            let (mut stage, mut readers) = audience(plan, GATEWAYS)?;
            let (app, user) = (stage.app.clone(), stage.user(&[D, E, F], true));
            let mut keys = vec![new_reader(&mut stage, E)?.0];
            for _ in 0..120 {
                let [node, other] = [(); 2].map(|()| dice.random_range(0..GATEWAYS.end));
                let key = keys[dice.random_range(0..keys.len())].clone();
                let write = |stage: &mut Stage, action| {
                    stage.send(user, Draft::new(app.ns, &app.owner, action), ms(5_000));
                };
                match dice.random_range(0..30) {
                    0 => write(&mut stage, Action::change(Change::SetPublic(dice.random_bool(0.3)))),
                    1..3 => write(
                        &mut stage,
                        Action::change(Change::Revoke { keys: vec![key.public()], grants: Grants::Stand }),
                    ),
                    3..5 => {
                        keys.push(stage.new_key());
                        let keys = vec![keys[keys.len() - 1].public()];
                        write(&mut stage, Action::change(Change::Grant { role: Role::Reader, keys }));
                    }
                    5..16 => write(&mut stage, Action::data("a price")),
                    16..21 => readers.push(follow(&mut stage, node, &key)),
                    21 => stage.cancel(readers[dice.random_range(0..readers.len())]),
                    22 => stage.restart(node),
                    23 => stage.freeze(node % D),
                    24 => stage.slow_down(node % D, other, ms(30)),
                    25 => stage.cut_one_way(Party::Node(node % D), Party::Node(other)),
                    26 => stage.lose_waiting(),
                    27 => [A, B, C].into_iter().for_each(|member| stage.thaw(member)),
                    _ => stage.mend(),
                }
                stage.run_for(ms([0, 1, 5, 100][dice.random_range(0..4)]))?;
            }
            stage.end()
        };
        script().unwrap_or_else(|failure: Failure| panic!("seed {seed}: {failure}"));
    });
}
