//! A follower's gaps are filled by its gateway or a member, with no batch, and only with what the leader would allow.

use crate::audience::*;
use crate::bare::{LEAKED, bare_reader, followed_at_d};
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Page, Retention, SecretKey, Seq, Token};
use keelway_protocol::{Command, Read, Start};
use keelway_sim::{Failure, ms};
use std::sync::Arc;

fn token(stage: &Stage, key: &SecretKey, lifetime_ms: u64) -> Option<Token> {
    Some(Token::sign(key, stage.app.ns, stage.time().plus_ms(lifetime_ms)))
}

/// Asks on the bare connection at D.
fn fill(
    stage: &mut Stage,
    token: Option<Token>,
    from: Seq,
    limit: u32,
) -> Result<Option<Arc<Page>>, Failure> {
    let ns = stage.app.ns;
    stage.take_page_from_bare_connection();
    stage.request(D, Request::Query { tag: 2, ns, token, query: Query::Fill { from, limit } });
    stage.run_for(ms(20))?;
    Ok(stage.take_page_from_bare_connection().filter(|page| !page.runs.is_empty()))
}

#[test]
fn late_readers_share_each_read_of_the_disk() {
    const SHARED: &str = "the member sends the log about once";
    needs_at_each_member("gateway.gaps_need_no_batch", SHARED, |member| {
        let mut plan = plan().near(member, [D]);
        plan.client.page_entries = 5;
        let mut stage = Stage::with(plan)?;
        large_bids(&mut stage, 20)?;
        let read = Read::new(stage.app.ns).key(&stage.app.owner).start(Start::At(1)).follow();
        let before = stage.hosts[member].sent_bytes;
        let readers = [(); 10].map(|()| {
            let user = stage.via(D);
            stage.call(user, Command::Read(read.clone()))
        });
        stage.insist("all catch up", |world| readers.iter().all(|reader| world.reading(*reader).at == 22))?;
        expect(stage.hosts[member].sent_bytes - before < 30 * LARGE as u64, SHARED)?;
        stage.end()
    });
}

#[test]
fn any_range_of_old_and_live_entries_is_filled_with_no_batch() {
    holds_at_each_member(|member| {
        let (mut stage, _) = followed_at_d(member)?;
        keep_bidding(&mut stage, ms(400))?;
        stage.run_for(ms(21_000))?;
        let (reader, user) = (bare_reader(&mut stage, 60_000)?, stage.via(A));
        (0..9).for_each(|len| _ = send_bid(&mut stage, user, vec![7; len]));
        stage.run_for(ms(100))?;
        let size = stage.bid(A, "the last")?;
        stage.run_for(ms(100))?;
        let (token, batches) = (token(&stage, &reader, 60_000), total(&stage, |all| all.batches));
        stage.take_letters();
        fill(&mut stage, token, 1, 11)?;
        for (from, last) in (1..=size).flat_map(|from| (from..=size).map(move |last| (from, last))) {
            let page = fill(&mut stage, token, from, (last + 1 - from) as u32)?;
            let is_right =
                page.is_some_and(|page| (page.first(), page.last()) == (from, last) && page.open().is_ok());
            expect(is_right, "the page proves just those entries")?;
        }
        expect(count_sent(&mut stage, D, "Fill") == 1, "the disk is read once")?;
        expect(total(&stage, |all| all.batches) == batches, "no batch is made")?;
        stage.end()
    });
}

#[test]
fn a_stranger_or_a_revoked_reader_gets_no_recent_page() {
    needs("gateway.fills_need_a_grant", LEAKED, || {
        let (mut stage, _) = followed_at_d(B)?;
        let reader = bare_reader(&mut stage, 60_000)?;
        let (seq, token) = (stage.bid(A, "a secret")?, token(&stage, &reader, 60_000));
        stage.run_for(ms(20))?;
        expect(fill(&mut stage, None, seq, 1)?.is_none(), LEAKED)?;
        expect(fill(&mut stage, token, seq, 1)?.is_some(), "the reader gets it")?;
        revoke(&mut stage, &reader)?;
        stage.run_for(ms(20))?;
        expect(fill(&mut stage, token, seq, 1)?.is_none(), LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_recent_page_outlasts_no_trim_no_retention_and_no_token() {
    for end in ["trim", "retention", "token"] {
        needs("gateway.fills_heed_the_terms", LEAKED, || {
            let (mut stage, _) = followed_at_d(B)?;
            let reader = bare_reader(&mut stage, 60_000)?;
            let seq = stage.bid(A, "a secret")?;
            let token = token(&stage, &reader, if end == "token" { 1_000 } else { 60_000 });
            expect(fill(&mut stage, token, seq, 1)?.is_some(), "the reader gets it")?;
            let retention = Retention { max_age_ms: Some(1_000), ..Retention::default() };
            match end {
                "trim" => stage.change(Change::Trim { floor: seq + 1 })?,
                "retention" => stage.change(Change::SetRetention(retention))?,
                _ => seq,
            };
            stage.run_for(ms(3_000))?;
            expect(fill(&mut stage, token, seq, 1)?.is_none(), LEAKED)?;
            stage.end()
        });
    }
}
