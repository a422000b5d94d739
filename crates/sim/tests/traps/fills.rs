//! A follower's gaps are filled from its gateway's recent pages, and only with what a member allows after they were asked for.

use crate::audience::*;
use crate::bare::{LEAKED, bare_reader, followed_at_d};
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{Change, Page, Prefix, Retention, SecretKey, Seq, Token, decode};
use keelway_protocol::{Command, Read, Start};
use keelway_sim::{Failure, Party, ms};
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
    needs_at_each_member("gateway.fills_share_entries", SHARED, |member| {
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
fn any_range_of_old_and_live_entries_is_filled_from_one_copy() {
    holds_at_each_member(|member| {
        let (mut stage, _) = followed_at_d(member)?;
        keep_bidding(&mut stage, ms(400))?;
        stage.run_for(ms(21_000))?;
        let (reader, user) = (bare_reader(&mut stage, 60_000)?, stage.via(A));
        (0..9).for_each(|len| _ = send_bid(&mut stage, user, vec![7; len]));
        stage.run_for(ms(100))?;
        let size = stage.bid(A, "the last")?;
        stage.run_for(ms(100))?;
        let token = token(&stage, &reader, 60_000);
        fill(&mut stage, token, 1, 11)?;
        stage.take_letters();
        for (from, last) in (1..=size).flat_map(|from| (from..=size).map(move |last| (from, last))) {
            let page = fill(&mut stage, token, from, (last + 1 - from) as u32)?;
            let is_right =
                page.is_some_and(|page| (page.first(), page.last()) == (from, last) && page.open().is_ok());
            expect(is_right, "the page proves just those entries")?;
        }
        let answers = stage.take_letters().into_iter().filter(|one| (one.to, one.kind) == (D, "Answer"));
        let entries = answers.map(|one| match decode::<(Prefix, u64, Reply)>(&one.body) {
            Ok((.., Reply::Page { page, .. })) => page.last() - page.left.size(),
            _ => 0,
        });
        let entries = Vec::from_iter(entries);
        expect(entries.len() as u64 <= size * (size + 1) / 2, "a fill takes at most one answer")?;
        expect(entries.iter().max() == Some(&1), "the member sends only the entry that shows its leave")?;
        stage.end()
    });
}

#[test]
fn a_fill_takes_no_batch() {
    holds_at_each_member(|member| {
        let (mut stage, _) = followed_at_d(member)?;
        let reader = bare_reader(&mut stage, 60_000)?;
        for pause_ms in [0, 20, 21_000] {
            let seq = stage.bid(A, "a bid")?;
            stage.run_for(ms(5 + pause_ms))?;
            let batches = |stage: &Stage| crate::overload::counters(stage, A).batches;
            let (before, token) = (batches(&stage), token(&stage, &reader, 60_000));
            expect(fill(&mut stage, token, seq, 1)?.is_some(), "the reader gets it")?;
            expect(batches(&stage) == before, "the leader makes no batch")?;
        }
        stage.end()
    });
}

#[test]
fn a_member_that_has_not_heard_of_a_revocation_or_a_trim_fills_nothing() {
    for revokes in [true, false] {
        needs("core.fills_wait_for_a_majority", LEAKED, || {
            let (mut stage, _) = followed_at_d(B)?;
            let reader = bare_reader(&mut stage, 60_000)?;
            let (seq, token) = (stage.bid(A, "a secret")?, token(&stage, &reader, 60_000));
            stage.run_for(ms(100))?;
            stage.cut(&[B], &[A]);
            if revokes {
                revoke(&mut stage, &reader)?
            } else {
                stage.change(Change::Trim { floor: seq + 1 })?
            };
            expect(fill(&mut stage, token, seq, 1)?.is_none(), LEAKED)?;
            stage.end()
        });
    }
}

#[test]
fn a_stranger_or_a_revoked_reader_gets_no_recent_page() {
    holds(|| {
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
        holds(|| {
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

#[test]
fn a_gateway_that_has_not_heard_of_a_revocation_a_trim_or_a_deletion_fills_nothing() {
    for end in ["revocation", "trim", "deletion"] {
        holds(|| {
            let (mut stage, _) = followed_at_d(B)?;
            let reader = bare_reader(&mut stage, 60_000)?;
            let (seq, token) = (stage.bid(A, "a secret")?, token(&stage, &reader, 60_000));
            expect(fill(&mut stage, token, seq, 1)?.is_some(), "the reader gets it")?;
            stage.cut_one_way(Party::Node(B), Party::Node(D));
            match end {
                "revocation" => revoke(&mut stage, &reader)?,
                "trim" => stage.change(Change::Trim { floor: seq + 1 })?,
                _ => stage.change(Change::Delete)?,
            };
            expect(fill(&mut stage, token, seq, 1)?.is_none(), LEAKED)?;
            stage.end()
        });
    }
}

#[test]
fn a_fill_is_not_allowed_by_a_query_that_left_before_it_came() {
    needs("gateway.fills_are_judged_afresh", LEAKED, || {
        let (mut stage, _) = followed_at_d(B)?;
        let reader = bare_reader(&mut stage, 60_000)?;
        stage.run_for(ms(21_000))?;
        let (ns, token, query) =
            (stage.app.ns, token(&stage, &reader, 60_000), Query::Fill { from: 1, limit: 1 });
        stage.hold(B, Lane::Read);
        stage.request(D, Request::Query { tag: 2, ns, token, query });
        stage.run_for(ms(20))?;
        revoke(&mut stage, &reader)?;
        stage.request(D, Request::Query { tag: 3, ns, token, query });
        stage.run_for(ms(5))?;
        stage.release(B);
        stage.run_for(ms(100))?;
        expect(stage.entries_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_fill_is_not_allowed_by_anothers_token() {
    needs("gateway.fills_are_judged_by_their_tokens", LEAKED, || {
        let (mut stage, _) = followed_at_d(B)?;
        let (reader, stranger) = (bare_reader(&mut stage, 60_000)?, stage.new_key());
        stage.run_for(ms(21_000))?;
        stage.tell("both fills are checked together, and join one line");
        stage.freeze(D);
        for (tag, key) in [(2, &reader), (3, &stranger)] {
            let (ns, token) = (stage.app.ns, token(&stage, key, 60_000));
            stage.request(D, Request::Query { tag, ns, token, query: Query::Fill { from: 1, limit: 1 } });
            stage.run_for(ms(5))?;
        }
        stage.thaw(D);
        stage.run_for(ms(3_000))?;
        expect(stage.entries_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_burst_of_fills_is_answered_only_in_part() {
    const FEW: &str = "a gateway makes few pages at once";
    needs("gateway.a_poll_makes_few_pages", FEW, || {
        let (mut stage, _) = followed_at_d(B)?;
        let (reader, user) = (bare_reader(&mut stage, 60_000)?, stage.via(A));
        let first = stage.bid(A, "a small one")? + 1;
        (0..40).for_each(|_| _ = send_bid(&mut stage, user, vec![7; 100_000]));
        stage.run_for(ms(1_000))?;
        let (ns, token) = (stage.app.ns, token(&stage, &reader, 60_000));
        stage.freeze(B);
        for tag in 2..92 {
            let query = Query::Fill { from: first + tag % 30, limit: 7 + tag as u32 / 31 };
            stage.request(D, Request::Query { tag, ns, token, query });
        }
        stage.run_for(ms(20))?;
        stage.thaw(B);
        stage.run_for(ms(500))?;
        expect((100..400).contains(&stage.entries_on_bare_connection()), FEW)
    });
}

#[test]
fn a_page_that_ends_before_its_head_supersedes_no_later_entries() {
    holds(|| {
        let (mut stage, _) = followed_at_d(B)?;
        let seq = stage.bid(A, "a bid")?;
        stage.bid(A, "a later one")?;
        stage.run_for(ms(21_000))?;
        let reader = bare_reader(&mut stage, 60_000)?;
        let token = token(&stage, &reader, 60_000);
        let page = fill(&mut stage, token, seq, 1)?.filter(|page| page.head.item.size > seq);
        expect(
            page.and_then(|page| Reply::Live(page).live()) == Some((stage.app.ns, seq)),
            "it counts for itself",
        )?;
        stage.end()
    });
}
