//! What one connection's reads cost a node, and where each of them ends.

use crate::audience::*;
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Role, Token};
use keelway_protocol::{Access, Command, Read, ReadError};
use keelway_sim::{Failure, ms};
use std::sync::Arc;
use std::time::Instant;

fn public() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    stage.change(Change::SetPublic(true))?;
    Ok(stage)
}

#[test]
fn a_page_keeps_nothing_alive_but_its_own_entries() {
    for is_live in [true, false] {
        needs("feed.pages_own_their_bytes", "the page owns its bytes", || {
            let mut stage = public()?;
            let (ns, user) = (stage.app.ns, stage.via(A));
            stage.request(A, Request::Query { tag: 1, ns, token: None, query: Query::Follow });
            let before = stage.bid(A, "a price")?;
            (0..20).for_each(|_| _ = send_bid(&mut stage, user, "one of many in a batch"));
            stage.run_for(ms(100))?;
            for from in before + 1..before + if is_live { 2 } else { 20 } {
                if !is_live {
                    stage.request(
                        A,
                        Request::Query { tag: from, ns, token: None, query: Query::Read { from, limit: 1 } },
                    );
                    stage.run_for(ms(100))?;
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
