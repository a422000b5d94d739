//! What a member sends to readers, however stale it is, and what a reader gets when its source changes.

use crate::audience::*;
use crate::bare::{LEAKED, bare_reader, followed_at_d};
use crate::overload::{counters, neighbour};
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Change, Grants, Role, Token};
use keelway_protocol::{Answer, Command, Draft, Question, Read, ReadError, Start};
use keelway_sim::{Failure, Party, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;

#[test]
fn a_revoked_reader_gets_nothing_later_from_a_stale_follower() {
    let behind_leader = |stage: &mut Stage| stage.cut_one_way(Party::Node(A), Party::Node(B));
    let behind_checks = |stage: &mut Stage| stage.hold(B, Lane::Cpu);
    let behind_gateway = |stage: &mut Stage| stage.cut_one_way(Party::Node(B), Party::Node(D));
    for fall_behind in [behind_leader, behind_checks, behind_gateway] {
        needs("feed.readers_end_in_the_stream", LEAKED, || {
            let (mut stage, owner) = followed_at_d(B)?;
            let reader = bare_reader(&mut stage, 60_000)?;
            stage.tell("the revocation and a later bid are held up, and then come together");
            fall_behind(&mut stage);
            revoke(&mut stage, &reader)?;
            stage.bid(A, "a secret")?;
            stage.run_for(ms(50))?;
            stage.mend();
            stage.release(B);
            stage.run_for(ms(50))?;
            expect(is_live(&mut stage, &[owner])?, "the owner reads on")?;
            expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
            stage.end()
        });
    }
}

#[test]
fn a_grant_from_one_source_does_not_count_at_the_next() {
    needs("gateway.grants_are_renewed_at_a_new_source", LEAKED, || {
        let (mut stage, _) = followed_at_d(B)?;
        let (reader, owner) = (bare_reader(&mut stage, 60_000)?, stage.app.owner.clone());
        stage.tell("B never gets as far as the revocation, and D turns to another member");
        stage.hold(B, Lane::Cpu);
        revoke(&mut stage, &reader)?;
        stage.run_for(ms(200))?;
        expect(counters(&stage, D).members_left == 1, "D has moved")?;
        let owner = follow(&mut stage, D, &owner);
        stage.run_for(ms(50))?;
        expect(is_live(&mut stage, &[owner])?, "the owner reads on")?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_reader_that_its_member_has_forgotten_gets_nothing_on_anothers_grant() {
    needs_at_each_member("core.broken_links_are_told", LEAKED, |member| {
        let (mut stage, _) = followed_at_d(member)?;
        let (reader, owner) = (bare_reader(&mut stage, 60_000)?, stage.app.owner.clone());
        stage.tell("only the member knows of the break, and the owner follows at D once more");
        stage.report_break(member, D);
        let owner = follow(&mut stage, D, &owner);
        stage.run_for(ms(50))?;
        revoke(&mut stage, &reader)?;
        expect(is_live(&mut stage, &[owner])?, "the owner reads on")?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_reader_is_cut_off_though_its_follower_never_certifies_the_revocation() {
    needs("core.expelled_before_next_page", LEAKED, || {
        let plan = Plan::calm(6, &[&[A, B, C, E, F]]).near(B, [D]);
        let (mut stage, owner) = audience(plan, [D])?;
        let reader = bare_reader(&mut stage, 60_000)?;
        stage.tell("B gets too few signatures over the revocation, and no certificate");
        [C, E, F].into_iter().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(B)));
        stage.hosts[A].withholds = vec!["Certified"];
        revoke(&mut stage, &reader)?;
        stage.run_for(ms(20))?;
        stage.hosts[A].withholds.clear();
        stage.bid(A, "for the owner only")?;
        stage.run_for(ms(50))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        expect(is_live(&mut stage, &owner)?, "the owner reads on")?;
        stage.end()
    });
}

#[test]
fn a_node_whose_last_reader_is_revoked_is_sent_nothing_more() {
    needs("feed.readers_end_in_the_stream", "only a node with a reader", || {
        let (mut stage, readers) = audience(three_sites(), [F])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        expect(counters(&stage, B).pages_sent > 0, "B serves E")?;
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
    for slow_link in [(B, E), (A, B)] {
        holds(|| {
            let mut plan = three_sites();
            (plan.flush, plan.tuning.pace) = (ms(20), ms(1));
            let (mut stage, _) = audience(plan, [F])?;
            let (key, reader) = new_reader(&mut stage, E)?;
            stage.slow_down(slow_link.0, slow_link.1, ms(100));
            let user = stage.via(A);
            send_bid(&mut stage, user, "the last");
            stage.run_for(ms(5))?;
            let revoked = revoke(&mut stage, &key)?;
            stage.run_for(ms(300))?;
            expect(
                stage.reading(reader).at == revoked - 1,
                "the reader has every entry before its revocation",
            )?;
            stage.end()
        });
    }
}

#[test]
fn a_read_at_a_stale_follower_starts_from_a_head_that_was_proposed_after_it_came() {
    holds(|| {
        let (mut stage, _) = audience(three_sites(), [E])?;
        let (user, ns, owner) = (stage.via(E), stage.app.ns, stage.app.owner.clone());
        let ask = |stage: &mut Stage| {
            let (access, question) = ((&owner).into(), Question::Head);
            let id = stage.call(user, Command::Ask { ns, access, question, timeout: ms(1_000) });
            stage.run_for(ms(10)).map(|()| id)
        };
        stage.tell(
            "B has yet to check the first question's batch when a bid is saved and a second question comes",
        );
        stage.cut_one_way(Party::Node(A), Party::Node(B));
        let (first, seq, second) = (ask(&mut stage)?, stage.bid(A, "a price")?, ask(&mut stage)?);
        stage.mend();
        stage.run_for(ms(20))?;
        let sizes = [first, second].map(|id| match stage.answer(id) {
            Some(Ok(Answer::Head(head))) => head.item.size,
            _ => 0,
        });
        expect(sizes == [seq - 1, seq], "the second waits for a head of its own")?;
        stage.end()
    });
}

#[test]
fn a_read_at_a_stale_follower_is_judged_by_the_latest_policy() {
    holds(|| {
        let (mut stage, _) = followed_at_d(B)?;
        let (reader, ns) = (bare_reader(&mut stage, 60_000)?, stage.app.ns);
        stage.hold(B, Lane::Cpu);
        revoke(&mut stage, &reader)?;
        let token = Some(Token::sign(&reader, ns, stage.time().plus_ms(60_000)));
        stage.request(D, Request::Query { tag: 2, ns, token, query: Query::Read { from: 1, limit: 9 } });
        stage.run_for(ms(50))?;
        stage.release(B);
        stage.run_for(ms(50))?;
        expect(stage.entries_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    });
}

#[test]
fn trap_12_a_live_reader_gets_a_dead_leaders_last_batch_in_a_quiet_namespace() {
    needs("core.dropped_requests_are_told", "the reader gets the bid", || {
        let plan = Plan::calm(6, &[&[A, B, C, D, E]]).near(B, [F]);
        let (mut stage, readers) = audience(plan, [F])?;
        stage.tell("A sends a batch for which no signature gets through, and dies");
        [B, C, D, E].into_iter().for_each(|node| stage.hosts[node].withholds = vec!["Signed"]);
        let (bid, at) = (stage.signed_bid("last words", 30_000), stage.reading(readers[0]).at);
        stage.plant(A, &bid);
        stage.run_for(ms(20))?;
        stage.kill(A);
        stage.hosts.iter_mut().for_each(|host| host.withholds.clear());
        stage.run_for(ms(200))?;
        expect(stage.reading(readers[0]).at == at + 1, "the reader gets the bid")?;
        stage.end()
    });
}

#[test]
fn a_gateway_that_alone_has_seen_a_break_is_live_again_with_its_next_grant() {
    holds_at_each_member(|member| {
        let (mut stage, readers) = audience(busy(plan().near(member, [D])), [D])?;
        stage.report_break(D, member);
        stage.run_for(ms(50))?;
        expect(is_live(&mut stage, &readers)?, "the reader is live again")?;
        stage.end()
    });
}

#[test]
fn a_member_never_sends_from_a_batch_of_another_term() {
    holds(|| {
        let mut plan = busy(Plan::calm(GATEWAYS.end, &[&[A, B, C, D, E]]).near(B, F..GATEWAYS.end));
        (plan.tuning.member_lag, plan.tuning.batches_in_flight) = (ms(60_000), 64);
        let (mut stage, _) = audience(plan, F..GATEWAYS.end)?;
        let other = stage.app_under(root());
        stage.create(A, &other)?;
        stage.make_leader(root(), B)?;
        stage.bid(B, "a price")?;
        keep_bidding(&mut stage, ms(200))?;
        stage.tell("B alone takes writes for a namespace that nobody follows");
        stage.cut(&[B], &[A, C, D, E]);
        let user = stage.via(B);
        for _ in 0..40 {
            stage.send(user, Draft::data(other.ns, &other.owner, "a secret"), ms(10));
            stage.run_for(ms(5))?;
        }
        stage.run_for(ms(3_000))?;
        stage.make_leader(root(), C)?;
        stage.make_leader(root(), A)?;
        stage.mend();
        stage.tell("B hears of the new leader, which does not yet know where their logs part");
        stage.cut_one_way(Party::Node(B), Party::Node(A));
        (F..GATEWAYS.end).for_each(|node| stage.hosts[node].listens_for = Some((b"a secret", false)));
        keep_bidding(&mut stage, ms(2_500))?;
        let is_told = |node: usize| stage.hosts[node].listens_for.is_some_and(|(_, has_come)| has_come);
        expect(!(F..GATEWAYS.end).any(is_told), "the other namespace stays with the members")?;
        stage.world.judge(&[stage.app, other]).map(drop)
    });
}

/// A log of three large bids, and a gateway E that uses B.
fn with_history() -> Result<Stage, Failure> {
    let (mut stage, _) = audience(three_sites(), [E])?;
    large_bids(&mut stage, 3)?;
    stage.run_for(ms(2_000))?;
    Ok(stage)
}

#[test]
fn ranges_come_from_the_gateways_member_and_cost_the_leader_only_a_head() {
    holds(|| {
        let mut stage = with_history()?;
        stage.tell("the leader's link to the gateway plays no part");
        stage.cut(&[A], &[E]);
        let before = stage.hosts[A].sent_bytes;
        expect(reads_within(&mut stage, E, ms(20))?, "the read is quick")?;
        expect(stage.hosts[A].sent_bytes - before < LARGE as u64, "the leader sends only the head")?;
        stage.end()
    });
}

#[test]
fn a_member_reads_a_range_only_once_its_index_holds_the_entries() {
    needs("core.ranges_wait_for_the_index", "the read is whole", || {
        let mut stage = with_history()?;
        [Lane::Cpu, Lane::Index].into_iter().for_each(|lane| stage.hold(B, lane));
        let seq = stage.bid(A, "one that B has yet to check")?;
        let read = start_read(&mut stage, E);
        stage.run_for(ms(20))?;
        stage.release(B);
        stage.run_for(ms(20))?;
        let is_read = stage.reading(read).end == Some(Ok(())) && stage.reading(read).at == seq;
        expect(
            is_read && total(&stage, |all| all.members_left) == 0,
            "the read is whole, and nobody is blamed",
        )?;
        stage.end()
    });
}

#[test]
fn a_range_that_does_not_come_is_asked_for_again() {
    needs("gateway.silent_members_are_left", "another sends it", || {
        let mut stage = with_history()?;
        stage.cut(&[B], &[E]);
        expect(reads_within(&mut stage, E, ms(1_100))?, "another sends it")?;
        expect(counters(&stage, E).requests_resent > 0, "B was the first choice")?;
        stage.end()
    });
}

#[test]
fn a_member_that_keeps_pages_back_is_left() {
    needs("gateway.sources_have_witnesses", "another takes over", || {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        stage.hosts[B].withholds = vec!["Page"];
        expect(!is_live(&mut stage, &readers)?, "some readers depend on B")?;
        keep_bidding(&mut stage, ms(2_500))?;
        expect(is_live(&mut stage, &readers)?, "another takes over")?;
        stage.end()
    });
}

#[test]
fn a_member_that_keeps_answers_back_is_left() {
    needs("gateway.stalls_are_probed", "another answers a bid", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.hosts[B].withholds = vec!["Receipts", "Answer", "Page"];
        expect(saves_within(&mut stage, E, ms(10_000))?, "another answers a bid")?;
        expect(reads_within(&mut stage, E, ms(10_000))?, "another sends a range")?;
        stage.end()
    });
}

#[test]
fn a_gateway_with_no_reader_leaves_a_leader_or_a_follower_that_keeps_answers_back() {
    needs_at_each_member("gateway.stalls_are_probed", "another answers", |member| {
        let (mut stage, _) = audience(busy(plan().near(member, [D])), [])?;
        expect(saves_within(&mut stage, D, ms(20))?, "all is well at first")?;
        stage.hosts[member].withholds = vec!["Receipts", "Answer"];
        expect(saves_within(&mut stage, D, ms(2_500))?, "another answers")?;
        for _ in 0..20 {
            keep_bidding(&mut stage, ms(500))?;
            let is_served = saves_within(&mut stage, D, ms(20))? && reads_within(&mut stage, D, ms(20))?;
            expect(is_served, "the member's offers do not bring D back")?;
        }
        stage.end()
    });
}

#[test]
fn the_last_page_of_a_namespace_that_falls_quiet_cannot_be_kept_back() {
    needs_at_each_member("gateway.sources_have_witnesses", "the reader gets it", |member| {
        let (mut stage, readers) = audience(plan().near(member, [D]), [D])?;
        stage.run_for(ms(10_000))?;
        stage.hosts[member].withholds = vec!["Page"];
        let seq = stage.bid(C, "the winning bid")?;
        stage.run_for(ms(2_000))?;
        expect(stage.reading(readers[0]).at == seq, "the reader gets it")?;
        stage.end()
    });
}

#[test]
fn a_member_that_forges_is_left_though_its_pages_are_too_many_to_check() {
    needs("gateway.members_pages_are_checked", "another takes over", || {
        let (mut stage, _) = audience(three_sites(), [])?;
        let (user, read) = (stage.via(E), Read::new(stage.app.ns).key(&stage.app.owner).follow());
        stage.expect_lies(user);
        let reader = stage.call(user, Command::Read(read));
        large_bids(&mut stage, 50)?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        keep_bidding(&mut stage, ms(2_000))?;
        expect(is_live(&mut stage, &[reader])?, "another takes over")?;
        stage.end()
    });
}

#[test]
fn a_member_that_forges_pages_is_left_and_no_reader_sees_one() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        keep_bidding(&mut stage, ms(1_000))?;
        expect(is_live(&mut stage, &readers)?, "another takes over")?;
        stage.end()
    });
}

#[test]
fn a_forged_range_never_reaches_a_reader() {
    holds(|| {
        let mut stage = with_history()?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        expect(reads_within(&mut stage, E, ms(100))?, "another sends it")?;
        stage.end()
    });
}

#[test]
fn a_clients_audit_brings_what_a_member_has_kept_back() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), [E])?;
        stage.hosts[B].withholds = vec!["Page"];
        expect(!is_live(&mut stage, &readers)?, "the reader depends on B")?;
        let (seq, period) = (stage.bid(A, "a price")?, stage.plan.client.audit_every);
        expect(
            stage.run_until(2 * period, |world| world.reading(readers[0]).at == seq)?,
            "an audit brings it",
        )?;
        stage.end()
    });
}

#[test]
fn a_client_shows_no_forged_entry_and_reads_on_through_another_members_gateway() {
    holds(|| {
        let (mut stage, _) = audience(three_sites(), [])?;
        stage.hosts[B].forges = Some((b"a price", b"a fraud"));
        stage.tell(
            "each client knows one gateway of B's and one of C's, and reads ranges and then live pages",
        );
        let read = Read::new(stage.app.ns).key(&stage.app.owner).follow();
        let mut readers = Vec::new();
        for from in [Start::At(1), Start::Next].into_iter().cycle().take(12) {
            let user = stage.user(&[E, F], false);
            stage.expect_lies(user);
            readers.push(stage.call(user, Command::Read(Read { from, ..read.clone() })));
        }
        keep_bidding(&mut stage, ms(1_000))?;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        expect(counters(&stage, B).pages_sent > 0, "B has forged pages")?;
        stage.end()
    });
}

/// C lacks entries that only catch-up can bring, and A is their source.
fn c_is_behind(mut plan: Plan) -> Result<Stage, Failure> {
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    stage.kill(C);
    keep_bidding(&mut stage, ms(2_000))?;
    Ok(stage)
}

#[test]
fn catch_up_needs_no_fresh_head() {
    holds(|| {
        let mut stage = c_is_behind(plan())?;
        stage.tell("no certificate can be made until C has caught up");
        stage.kill(B);
        stage.start(C);
        stage.bid(D, "on A and C")?;
        expect(counters(&stage, C).catch_up_bytes > 0, "C has copied entries")?;
        stage.end()
    });
}

#[test]
fn catch_up_keeps_its_share_of_the_disk_beside_readers() {
    needs("core.catch_up_has_its_own_reads", "C catches up", || {
        let mut plan = plan();
        (plan.read, plan.tuning.session_bytes) = (ms(20), 1 << 30);
        let mut stage = c_is_behind(plan)?;
        stage.tell("A has five seconds' worth of ranges to read");
        let ns = stage.app.ns;
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(60_000)));
        for tag in 0..1_000 {
            stage.request(A, Request::Query { tag, ns, token, query: Query::Read { from: 1, limit: 1 } });
        }
        stage.run_for(ms(100))?;
        stage.start(C);
        stage.run_for(ms(1_000))?;
        let [a, c] = [A, C].map(|node| stage.replica(node, root()).expect("it has a seat"));
        expect(c.applied == a.commit && counters(&stage, C).catch_up_bytes > 0, "C catches up")?;
        expect((100..500).contains(&stage.entries_on_bare_connection()), "the readers are served too")?;
        stage.end()
    });
}

#[test]
fn a_range_does_not_wait_behind_another_namespaces_ranges() {
    needs("core.ranges_take_turns", "the neighbour is read at once", || {
        let mut plan = plan();
        (plan.read, plan.tuning.session_bytes) = (ms(20), 1 << 31);
        let mut stage = Stage::with(plan)?;
        let (quiet, user, ns) = (neighbour(&mut stage)?, stage.via(A), stage.app.ns);
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(60_000)));
        for tag in 0..5_000 {
            stage.request(A, Request::Query { tag, ns, token, query: Query::Read { from: 1, limit: 1 } });
        }
        stage.run_for(ms(500))?;
        let asked_at = stage.time();
        stage.floor(user, &quiet)?;
        expect(stage.time() < asked_at.plus_ms(500), "the neighbour is read at once")
    });
}

/// Readers come, go and lose their rights, while members die, freeze and lag, and links break.
#[test]
fn random_members_bring_every_reader_its_entries_and_no_more() {
    (0..120).into_par_iter().for_each(|seed| {
        let script = || {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let (mut stage, mut readers) = audience(three_sites(), GATEWAYS)?;
            let (app, user) = (stage.app.clone(), stage.user(&[D, E, F], true));
            let mut keys = vec![new_reader(&mut stage, E)?.0];
            for _ in 0..120 {
                let [node, other] = [(); 2].map(|()| dice.random_range(0..GATEWAYS.end));
                let key = keys[dice.random_range(0..keys.len())].clone();
                let write = |stage: &mut Stage, action| {
                    stage.send(user, Draft::new(app.ns, &app.owner, action), ms(5_000));
                };
                match dice.random_range(0..33) {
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
                    27 => stage.hold(node % D, Lane::Cpu),
                    28 if other != node % D => stage.report_break(node % D, other),
                    29..31 => [A, B, C].into_iter().for_each(|member| {
                        stage.thaw(member);
                        stage.release(member);
                    }),
                    _ => stage.mend(),
                }
                stage.run_for(ms([0, 1, 5, 100][dice.random_range(0..4)]))?;
            }
            stage.end()
        };
        script().unwrap_or_else(|failure: Failure| panic!("seed {seed}: {failure}"));
    });
}
