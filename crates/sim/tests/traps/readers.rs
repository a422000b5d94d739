//! What one connection's reads cost a node, and where each of them ends.

use crate::audience::*;
use crate::bare::{LEAKED, bare_reader, followed_at_d};
use crate::overload::counters;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Role, Token};
use keelway_protocol::{Access, Command, Read, ReadError, Start};
use keelway_sim::{Failure, Plan, ms, us};
use std::sync::Arc;
use std::time::{Duration, Instant};

fn public() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    stage.change(Change::SetPublic(true))?;
    Ok(stage)
}

#[test]
fn a_page_keeps_nothing_alive_but_its_own_entries() {
    /// By then the gateway has let go of its recent pages, which it shares with readers meanwhile.
    const LET_GO: Duration = Duration::from_secs(21);
    for (is_live, is_recent) in [(true, true), (false, true), (false, false)] {
        needs("feed.pages_own_their_bytes", "the page owns its bytes", || {
            let mut stage = public()?;
            let (ns, user) = (stage.app.ns, stage.via(A));
            stage.request(A, Request::Query { tag: 1, ns, token: None, query: Query::Follow });
            let before = stage.bid(A, "a price")?;
            (0..20).for_each(|_| _ = send_bid(&mut stage, user, "one of many in a batch"));
            stage.run_for(if is_recent { ms(100) } else { LET_GO })?;
            for from in before + 1..before + if is_live { 2 } else { 20 } {
                if !is_live {
                    stage.request(
                        A,
                        Request::Query { tag: from, ns, token: None, query: Query::Read { from, limit: 1 } },
                    );
                    stage.run_for(ms(100))?;
                }
                if is_recent {
                    stage.run_for(LET_GO)?;
                }
                let page =
                    stage.take_page_from_bare_connection().and_then(Arc::into_inner).expect("it has come");
                let bytes = page.runs.into_iter().next().expect("it has entries").writes;
                // Bytes that nothing shares turn into the whole of their buffer.
                let (is_unique, buffer) = (bytes.is_unique(), Vec::from(bytes));
                expect(is_unique && buffer.capacity() == buffer.len(), "the page owns its bytes")?;
            }
            stage.end()
        });
    }
}

/// The core's work takes no simulated time, so it is held against the real time that opening the follows took. Work that
/// grows with the square of their number takes hundreds of times as long.
#[test]
fn asking_again_for_a_connections_follows_costs_about_as_much_as_opening_them() {
    holds(|| {
        const FOLLOWS: u64 = 65_536;
        let mut stage = public()?;
        let (ns, began) = (stage.app.ns, Instant::now());
        for tag in 0..FOLLOWS {
            stage.request(D, Request::Query { tag, ns, token: None, query: Query::Follow });
            if tag % 64 == 0 {
                stage.run_for(ms(10))?;
            }
        }
        stage.run_for(ms(100))?;
        let opening = began.elapsed();
        stage.make_leader(root(), B)?;
        stage.run_for(ms(1_000))?;
        expect(total(&stage, |all| all.requests_resent) >= FOLLOWS, "they are all asked for again")?;
        expect(began.elapsed() < 10 * opening + ms(20_000), "that takes no long time")?;
        stage.end()
    });
}

#[test]
fn a_follow_ends_with_its_token_though_its_client_follows_with_a_longer_one_too() {
    needs_at_each_member("gateway.grants_lapse_by_token", "nothing comes on the expired token", |member| {
        let mut stage = Stage::served_by(member)?;
        let (key, ns, user) = (stage.new_key(), stage.app.ns, stage.via(D));
        let granted = stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
        let [short, long] = [1_000, 60_000].map(|lifetime_ms| {
            let access = Access::Token(Token::sign(&key, ns, stage.time().plus_ms(lifetime_ms)));
            stage.call(user, Command::Read(Read { access, ..Read::new(ns).follow() }))
        });
        stage.run_for(ms(2_000))?;
        let seq = stage.bid(A, "for the long token only")?;
        stage.run_for(ms(1_000))?;
        expect(stage.reading(short).at == granted, "nothing comes on the expired token")?;
        expect(stage.reading(short).end == Some(Err(ReadError::TokenExpired)), "its reader is told")?;
        expect(stage.reading(long).at == seq, "the other reads on")?;
        stage.end()
    });
}

#[test]
fn a_reader_that_is_revoked_during_a_change_of_members_gets_every_entry_before() {
    needs("gateway.revoked_readers_get_arrears", "every entry before", || {
        let (mut stage, _) = audience(three_sites(), [])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.tell("E's member freezes, and bids and a revocation land before E has left it");
        stage.freeze(B);
        large_bids(&mut stage, 5)?;
        let revoked = revoke(&mut stage, &key)?;
        stage.hosts[E].listens_for = Some((b"a secret", false));
        stage.bid(A, "a secret")?;
        stage.run_for(ms(3_000))?;
        expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
        expect(stage.reading(reader).at == revoked - 1, "it has every entry before its revocation")?;
        expect(
            stage.hosts[E].listens_for.is_some_and(|(_, has_come)| !has_come),
            "its node gets nothing later",
        )?;
        stage.end()
    });
}

#[test]
fn so_does_one_that_is_revoked_just_after_its_follow_is_granted_again() {
    let script = |delay: Duration, is_gap_lost: bool| {
        let (mut stage, _) = audience(Plan { read: ms(5), ..three_sites() }, [])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.tell("E's member freezes, bids land, and the revocation follows E to the next member");
        stage.freeze(B);
        large_bids(&mut stage, 5)?;
        if is_gap_lost {
            stage.tell("no member sends the stream its gap, so the reader must ask for that");
            [A, C].into_iter().for_each(|member| stage.hosts[member].withholds = vec!["Page"]);
        }
        stage.demand("E leaves B", |world| {
            world.status(E).is_some_and(|status| status.counters.requests_resent > 0)
        })?;
        stage.run_for(delay)?;
        let revoked = revoke(&mut stage, &key)?;
        stage.run_for(ms(if is_gap_lost { 8_000 } else { 3_000 }))?;
        expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
        expect(stage.reading(reader).at == revoked - 1, "it has every entry before its revocation")?;
        stage.hosts.iter_mut().for_each(|host| host.withholds.clear());
        stage.end()
    };
    let sweep = |is_gap_lost| (0..16).try_for_each(|step| script(us(500) * step, is_gap_lost));
    holds(|| sweep(false));
    for rule in ["gateway.arrears_outlast_a_grant", "gateway.refused_ranges_wait_for_arrears"] {
        needs(rule, "every entry before", || sweep(true));
    }
}

#[test]
fn arrears_wait_at_no_gateway() {
    holds(|| {
        let (mut stage, _) = audience(Plan { read: ms(100), ..three_sites() }, [])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.run_for(ms(1_000))?;
        let (had, user) = (stage.reading(reader).at, stage.via(A));
        stage.freeze(B);
        for bid in [(); 6].map(|()| send_bid(&mut stage, user, vec![7; 300_000])) {
            stage.await_outcome(bid)?;
        }
        let revoked = revoke(&mut stage, &key)?;
        stage.demand("the first page comes", |world| world.reading(reader).at > had)?;
        stage.run_for(ms(50))?;
        expect(stage.reading(reader).at < revoked - 1, "it has not waited for the second")?;
        stage.demand("the rest comes", |world| world.reading(reader).at == revoked - 1)?;
        stage.end()
    });
}

#[test]
fn a_node_gets_no_old_entries_on_a_revoked_readers_token() {
    needs("core.arrears_are_recent", LEAKED, || {
        let (mut stage, _) = followed_at_d(B)?;
        let reader = bare_reader(&mut stage, 600_000)?;
        stage.tell("D sleeps through a bid, the revocation and a minute more");
        stage.cut(&[D], &[A, B, C]);
        stage.freeze(D);
        stage.bid(A, "long ago")?;
        revoke(&mut stage, &reader)?;
        stage.run_for(ms(61_000))?;
        stage.lose_waiting();
        stage.mend();
        stage.thaw(D);
        stage.report_break(D, B);
        stage.run_for(ms(3_000))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_range_that_is_crossing_a_slow_link_is_not_asked_for_again() {
    needs("gateway.slow_links_are_no_stalls", "the gateway waits", || {
        let mut stage = Stage::served_by(B)?;
        let (ns, token) =
            (stage.app.ns, Token::sign(&stage.app.owner, stage.app.ns, stage.time().plus_ms(60_000)));
        stage.tell("B's answer takes five seconds, and parts of it keep coming");
        stage.hosts[B].withholds = vec!["Answer"];
        stage.request(
            D,
            Request::Query { tag: 1, ns, token: Some(token), query: Query::Read { from: 1, limit: 9 } },
        );
        for _ in 0..20 {
            stage.report_sending(D, B);
            stage.run_for(ms(250))?;
        }
        expect(
            counters(&stage, D).requests_resent == 0 && stage.answers_on_bare_connection() == 0,
            "the gateway waits",
        )?;
        stage.run_for(ms(3_000))?;
        expect(stage.answers_on_bare_connection() == 1, "it stops waiting once nothing comes")?;
        stage.end()
    });
}

#[test]
fn a_follow_whose_arrears_are_being_read_gets_nothing_on_anothers_grant() {
    needs("gateway.arrears_end_before_a_grant", "nothing later", || {
        let (mut stage, _) = audience(three_sites(), [])?;
        let (key, owner, ns, user) = (stage.new_key(), stage.app.owner.clone(), stage.app.ns, stage.via(E));
        stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
        let reader = stage.call(user, Command::Read(Read::new(ns).key(&key).follow()));
        keep_bidding(&mut stage, ms(200))?;
        stage.tell("E leaves B, and the owner then starts to follow on the same connection");
        stage.freeze(B);
        stage.bid(A, "the last")?;
        let revoked = revoke(&mut stage, &key)?;
        [A, C].into_iter().for_each(|member| stage.hold(member, Lane::Read));
        stage.run_for(ms(1_200))?;
        expect(stage.reading(reader).end.is_none(), "its arrears wait for a disk")?;
        stage.call(user, Command::Read(Read { from: Start::Next, ..Read::new(ns).key(&owner).follow() }));
        stage.run_for(ms(50))?;
        expect(
            stage.reading(reader).end.is_some() && stage.reading(reader).at < revoked,
            "it gets nothing later",
        )?;
        stage.end()
    });
}

#[test]
fn a_reader_that_is_behind_when_it_is_revoked_gets_a_prefix_and_an_error() {
    holds(|| {
        let mut plan = three_sites();
        (plan.client.page_entries, plan.read) = (1, ms(20));
        let (mut stage, _) = audience(plan, [])?;
        let key = stage.new_key();
        stage.change(Change::Grant { role: keelway_format::Role::Reader, keys: vec![key.public()] })?;
        large_bids(&mut stage, 100)?;
        let reader = follow(&mut stage, E, &key);
        stage.run_until(ms(1_000), |world| world.reading(reader).at > 1)?;
        let revoked = revoke(&mut stage, &key)?;
        stage.run_for(ms(3_000))?;
        expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
        expect((2..revoked / 2).contains(&stage.reading(reader).at), "it gets only what it had asked for")?;
        stage.end()
    });
}

#[test]
fn a_follow_ends_with_a_token_that_expired_while_the_members_were_paused() {
    holds(|| {
        let mut stage = Stage::new()?;
        let ns = stage.app.ns;
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(100_000)));
        stage.tell("three minutes pass that none of the members' clocks count");
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(180_000))?;
        stage.restart_with_clocks(-180_000)?;
        stage.request(D, Request::Query { tag: 1, ns, token, query: Query::Follow });
        stage.run_for(ms(3_000))?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.bid(A, "after the expiry")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)
    });
}

#[test]
fn that_holds_whichever_member_serves_the_follow() {
    needs_at_each_member("gateway.follows_end_at_a_doubtful_time", LEAKED, |member| {
        let mut stage = Stage::served_by(member)?;
        let ns = stage.app.ns;
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(100_000)));
        stage.tell("three minutes pass that none of the members' clocks count");
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(180_000))?;
        stage.restart_with_clocks(-180_000)?;
        stage.request(D, Request::Query { tag: 1, ns, token, query: Query::Follow });
        stage.run_for(ms(3_000))?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.bid(A, "after the expiry")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)
    });
}
