//! Private reads while a committee is unsure of the time.

use crate::audience::follow;
use crate::bare::LEAKED;
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Change, Decline, Grants, Role, Time, Token, challenge};
use keelway_protocol::{Command, Read, ReadError};
use keelway_sim::{Detail, Failure, Party, World, ms};

const DAY_MS: i64 = 86_400_000;
const ASKS: &str = "protocol.doubts_get_a_challenge";
const ENTRIES: Query = Query::Read { from: 1, limit: 9 };

/// Every member has started with a clock that was so slow, and is put right. A client whose own is so far ahead reads.
fn read_after_slow_start(slow_ms: i64, client_ahead_ms: i64) -> Verdict {
    let mut world = World::new(plan(), 0, Detail::Story);
    for node in [A, B, C] {
        world.kill(node);
        world.hosts[node].clock_ms = -slow_ms;
        world.start(node);
    }
    world.run_for(ms(500))?;
    world.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
    let (app, user) = (world.app_under(root()), world.user(&[B], false));
    world.set_user_clock(user, client_ahead_ms);
    world.save(user, app.ns, &app.owner, app.creation())?;
    world.floor(user, &app).map(drop)
}

#[test]
fn a_client_with_a_wrong_clock_reads_after_most_clocks_were_minutes_slow() {
    for ahead_ms in [DAY_MS, -DAY_MS] {
        needs(ASKS, STUCK, || read_after_slow_start(1_200_000, ahead_ms));
    }
}

#[test]
fn a_client_with_a_wrong_clock_reads_after_most_clocks_were_a_year_slow() {
    for ahead_ms in [DAY_MS, -DAY_MS] {
        needs(ASKS, STUCK, || read_after_slow_start(365 * DAY_MS, ahead_ms));
    }
}

/// C is down, and A leads after it has booted with a clock that is a day fast. Nothing tells whether A or B is right.
fn in_doubt(member: usize) -> Result<Stage, Failure> {
    let mut plan = plan().near(member, [D]);
    plan.tuning.repair.dead_after = ms(DAY_MS as u64);
    let mut stage = Stage::with(plan)?;
    stage.kill(C);
    stage.hosts[A].clock_ms = DAY_MS;
    stage.restart(A);
    stage.make_leader(root(), A)?;
    stage.run_for(ms(3_000))?;
    Ok(stage)
}

/// Asks with the owner's token on a bare connection, and returns why that is turned away, if it is.
fn ask(stage: &mut Stage, tag: u64, expires: Time, query: Query) -> Result<Option<Decline>, Failure> {
    let (ns, token) = (stage.app.ns, Some(Token::sign(&stage.app.owner, stage.app.ns, expires)));
    stage.request(D, Request::Query { tag, ns, token, query });
    stage.run_for(ms(200))?;
    Ok(stage.take_decline_from_bare_connection())
}

fn present_challenge(stage: &mut Stage) -> Result<Time, Failure> {
    match ask(stage, 1, challenge::FIRST, ENTRIES)? {
        Some(Decline::TokenTime { now }) if now > challenge::FIRST => Ok(now),
        _ => Err(Failure::Unexpected("a challenge is told")),
    }
}

#[test]
fn a_follow_outlasts_the_doubt_of_a_fast_member_and_an_absent_one() {
    needs_at_each_member(ASKS, "the owner follows", |member| {
        let mut stage = in_doubt(member)?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner).follow());
        let owner = stage.call(user, Command::Read(read));
        for round in 0..4 {
            if round == 2 {
                stage.start(C);
            }
            let seq = stage.bid(B, "a bid")?;
            stage.run_for(ms(2_000))?;
            expect(stage.reading(owner).at == seq, "the owner follows")?;
            stage.run_for(ms(600_000))?;
        }
        stage.hosts[A].clock_ms = 0;
        stage.end()
    });
}

#[test]
fn a_doubt_holds_up_no_read_of_a_public_namespace_that_is_deleted() {
    holds(|| {
        let mut stage = in_doubt(A)?;
        stage.change(Change::SetPublic(true))?;
        stage.change(Change::Delete)?;
        let date = stage.time().plus_ms(60_000);
        expect(ask(&mut stage, 1, date, Query::Policy { from: 1 })?.is_none(), "its policy is read")
    });
}

#[test]
fn only_the_present_challenge_is_taken_for_an_expiry() {
    needs("core.challenges_lapse", "an old answer is turned away", || {
        let mut stage = in_doubt(A)?;
        let (first, date) = (present_challenge(&mut stage)?, stage.time().plus_ms(60_000));
        expect(ask(&mut stage, 2, date, ENTRIES)? == Some(challenge::WANTED), "a date is not judged")?;
        expect(ask(&mut stage, 3, first.plus_ms(1), ENTRIES)?.is_some(), "a guess is turned away")?;
        expect(stage.entries_on_bare_connection() == 0, LEAKED)?;
        expect(ask(&mut stage, 4, first, ENTRIES)?.is_none(), "the answer is taken")?;
        expect(stage.entries_on_bare_connection() == 2, "it reads")?;
        stage.run_for(ms(600_000))?;
        expect(ask(&mut stage, 5, first, ENTRIES)?.is_some(), "an old answer is turned away")?;
        let second = present_challenge(&mut stage)?;
        stage.start(C);
        stage.run_for(ms(15_000))?;
        expect(ask(&mut stage, 6, second, ENTRIES)?.is_some(), "no answer outlasts the doubt")
    });
}

#[test]
fn a_follow_ends_with_the_challenge_that_it_answered() {
    needs_at_each_member("gateway.follows_end_with_their_challenge", LEAKED, |member| {
        let mut stage = in_doubt(member)?;
        let expires = present_challenge(&mut stage)?;
        ask(&mut stage, 2, expires, Query::Follow)?;
        for text in ["the first", "the second"] {
            stage.bid(A, text)?;
            stage.run_for(ms(100))?;
        }
        let pages = stage.live_pages_on_bare_connection();
        expect(pages > 0, "the reader follows")?;
        stage.run_for(ms(600_000))?;
        stage.bid(A, "too late")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == pages, LEAKED)
    });
}

#[test]
fn it_does_so_though_no_entry_came_while_the_challenge_held() {
    needs_at_each_member("core.grants_tell_their_period", LEAKED, |member| {
        let mut stage = in_doubt(member)?;
        let expires = present_challenge(&mut stage)?;
        ask(&mut stage, 2, expires, Query::Follow)?;
        let pages = stage.live_pages_on_bare_connection();
        stage.run_for(ms(600_000))?;
        stage.bid(A, "too late")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == pages, LEAKED)
    });
}

/// A live reader is revoked just after a bid, and perhaps just after a handover or the lapse of its challenge.
fn is_revoked_in_a_doubt(member: usize, hands_over: bool, lapses: bool) -> Verdict {
    let mut stage = in_doubt(member)?;
    let pass_lapse = |stage: &mut Stage, by_ms| {
        let span = ms(600_000 - stage.time().0 % 600_000 + by_ms);
        stage.run_for(span)
    };
    if lapses {
        pass_lapse(&mut stage, 598_000)?;
    }
    let (key, ns, user) = (stage.new_key(), stage.app.ns, stage.via(B));
    stage.change(Change::Grant { role: Role::Reader, keys: vec![key.public()] })?;
    let reader = follow(&mut stage, D, &key);
    stage.run_for(ms(1_000))?;
    if lapses {
        pass_lapse(&mut stage, 200)?;
    }
    stage.tell("whatever D asks from now on comes after the revocation");
    [A, B].into_iter().for_each(|node| stage.cut_one_way(Party::Node(D), Party::Node(node)));
    if hands_over {
        stage.make_leader(root(), B)?;
    }
    stage.world.save(user, ns, &stage.bidder, Action::data("the last"))?;
    let revocation = Action::change(Change::Revoke { keys: vec![key.public()], grants: Grants::Stand });
    let revoked = stage.world.save(user, ns, &stage.app.owner, revocation)?;
    stage.mend();
    stage.run_for(ms(3_000))?;
    expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
    expect(stage.reading(reader).at + 1 == revoked, "it gets every earlier entry")
}

#[test]
fn a_reader_that_answered_a_challenge_gets_every_entry_before_its_revocation() {
    holds_at_each_member(|member| is_revoked_in_a_doubt(member, false, false));
    holds_at_each_member(|member| is_revoked_in_a_doubt(member, true, false));
    // A gateway of 0.6.0 relies on the next leader to take the same answers.
    keelway_marks::without_rule("gateway.arrears_outlast_a_decline", || {
        needs_at_each_member("core.challenges_outlast_a_term", "it gets every earlier entry", |member| {
            is_revoked_in_a_doubt(member, true, false)
        })
    });
}

#[test]
fn it_gets_them_too_if_its_challenge_has_just_lapsed() {
    for hands_over in [false, true] {
        needs_at_each_member("gateway.arrears_outlast_a_decline", "it gets every earlier entry", |member| {
            is_revoked_in_a_doubt(member, hands_over, true)
        });
    }
}
