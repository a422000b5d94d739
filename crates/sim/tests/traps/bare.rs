//! What a connection gets with no client behind it. A client would hide a page that it should not have had.

use crate::overload::counters;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Body, Change, Grants, Role, SecretKey, Token, WriteId};
use keelway_protocol::{Command, Draft, Id, Outcome, Read};
use keelway_sim::{Failure, Party, ms};

/// A request waits for the answer to the last under its tag, but not for ever.
const TAGS_WAIT: &str = "gateway.abandoned_requests_keep_their_room";
pub const LEAKED: &str = "the bare connection gets no page";

/// The owner's follow brings the private auction's pages to D, from `member`.
pub fn followed_at_d(member: usize) -> Result<(Stage, Id), Failure> {
    let mut stage = Stage::served_by(member)?;
    let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner).follow());
    let owner = stage.call(user, Command::Read(read));
    stage.run_for(ms(100))?;
    Ok((stage, owner))
}

/// A new reader follows at D too, with a token that lasts so long, and gets one page.
pub fn bare_reader(stage: &mut Stage, lifetime_ms: u64) -> Result<SecretKey, Failure> {
    let (reader, ns) = (stage.new_key(), stage.app.ns);
    stage.change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] })?;
    let token = Some(Token::sign(&reader, ns, stage.time().plus_ms(lifetime_ms)));
    stage.request(D, Request::Query { tag: 1, ns, token, query: Query::Follow });
    stage.run_for(ms(100))?;
    stage.bid(A, "for both readers")?;
    stage.run_for(ms(100))?;
    expect(stage.live_pages_on_bare_connection() == 1, "the reader follows")?;
    Ok(reader)
}

#[test]
fn the_answer_to_another_query_under_the_same_tag_grants_no_follow() {
    let script = |member| {
        let (mut stage, _) = followed_at_d(member)?;
        let (private, missing) = (stage.app.ns, stage.app_under(root()).ns);
        let head = Query::Read { from: 1, limit: 0 };
        stage.request(D, Request::Query { tag: 1, ns: missing, token: None, query: head });
        stage.run_for(ms(1))?;
        stage.tell("the head is on its way, and the follow that takes over its tag is held up");
        stage.cut_one_way(Party::Node(D), Party::Node(member));
        stage.request(D, Request::Query { tag: 1, ns: private, token: None, query: Query::Follow });
        stage.run_for(ms(20))?;
        stage.bid(A, "a secret")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    };
    for member in [A, B] {
        needs_beside(TAGS_WAIT, "core.follows_have_own_tags", LEAKED, || script(member));
    }
}

#[test]
fn a_follow_gets_nothing_after_its_token_expires_and_a_client_with_the_key_goes_on() {
    needs_at_each_member("core.follows_end_with_tokens", LEAKED, |member| {
        let (mut stage, owner) = followed_at_d(member)?;
        bare_reader(&mut stage, 60_000)?;
        for wait_ms in [61_000, 600_000] {
            stage.run_for(ms(wait_ms))?;
            let seq = stage.bid(A, "for the owner only")?;
            stage.run_for(ms(200))?;
            expect(stage.reading(owner).at == seq, "the owner's client renews its token")?;
        }
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_reader_is_cut_off_though_its_revocations_batch_is_never_certified() {
    needs("core.expelled_before_next_page", LEAKED, || {
        let (mut stage, _) = followed_at_d(A)?;
        let (reader, user) = (bare_reader(&mut stage, 60_000)?, stage.via(A));
        stage.tell("the followers' signatures over the revocation are lost");
        [B, C].into_iter().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(A)));
        let revoke = Action::change(Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand });
        let draft = Draft::new(stage.app.ns, &stage.app.owner, revoke);
        stage.send(user, draft, ms(10_000));
        stage.run_for(ms(20))?;
        stage.lose_waiting();
        stage.mend();
        stage.bid(A, "for the owner only")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_stranger_cannot_have_anothers_key_barred_by_using_a_tag_twice() {
    needs_beside(TAGS_WAIT, "core.reused_tags_bar_no_key", "the bidder is not slowed", || {
        let mut stage = Stage::new()?;
        let (stranger, ns, deadline) = (stage.new_key(), stage.app.ns, stage.time().plus_ms(30_000));
        let overheard = stage.signed_bid("overheard", 30_000);
        expect(stage.offer(D, &overheard)? == Outcome::Saved(3), "the first bid is saved")?;
        stage.change(Change::Revoke { keys: vec![stranger.public()], grants: Grants::Stand })?;
        let refused = stage.sign(ns, &stranger, Action::data("refused"), deadline);
        for write in [refused, overheard] {
            stage.request(D, Request::Write { tag: 1, write });
        }
        stage.run_for(ms(100))?;
        let (user, draft) = (stage.via(D), Draft::data(ns, &stage.bidder, "a bid"));
        (0..100).for_each(|_| _ = stage.send(user, draft.clone(), ms(20_000)));
        stage.run_for(ms(100))?;
        expect(counters(&stage, D).busy_answers == 0, "the bidder is not slowed")?;
        stage.end()
    });
}

#[test]
fn a_writes_signatures_count_against_the_room_for_requests() {
    needs("core.signatures_take_room", "the intake is full", || {
        let mut plan = plan();
        plan.tuning.intake_bytes = 16 << 10;
        let mut stage = Stage::with(plan)?;
        let signers = Vec::from_iter((0..32).map(|_| stage.new_key()));
        for tag in 0..10 {
            let id = WriteId::Auto { deadline: stage.time().plus_ms(30_000), nonce: tag };
            let body = Body::new(stage.app.ns, id, Action::data(""));
            let shares = signers.iter().map(|key| body.share(key)).collect();
            stage.request(D, Request::Write { tag, write: body.with_shares(shares) });
        }
        expect(counters(&stage, D).busy_answers > 0, "the intake is full")?;
        stage.end()
    });
}

#[test]
fn an_answer_for_a_gateways_earlier_start_reaches_none_of_its_new_clients() {
    needs_at_each_member("core.sessions_differ_by_start", LEAKED, |member| {
        let mut stage = Stage::served_by(member)?;
        let ns = stage.app.ns;
        let read = |tag, token| Request::Query { tag, ns, token, query: Query::Read { from: 1, limit: 9 } };
        stage.tell("the owner reads through D, which restarts while its member's disk is slow");
        let token = Token::sign(&stage.app.owner, ns, stage.time().plus_ms(60_000));
        stage.hold(member, Lane::Read);
        stage.request(D, read(1, Some(token)));
        stage.run_for(ms(50))?;
        stage.restart(D);
        stage.run_for(ms(50))?;
        stage.tell("a stranger has the same session number, and uses the same tag");
        stage.request(D, read(2, None));
        stage.run_for(ms(50))?;
        stage.cut_one_way(Party::Node(D), Party::Node(member));
        stage.request(D, read(1, None));
        stage.run_for(ms(5))?;
        stage.release(member);
        stage.run_for(ms(50))?;
        expect(stage.entries_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    });
}
