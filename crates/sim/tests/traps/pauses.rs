//! A leader whose host is paused, so that all its clocks stand still. The other members' clocks are right.

use crate::bare::{LEAKED, bare_reader};
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Invitation, Refusal, Role, Token};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, ms};

const WAITS: &str = "core.timed_writes_wait_for_clocks";
const NOT_SAVED: &str = "the bid is not saved";

/// An auction whose members notice no pause of a few seconds, and where `member` serves D.
pub fn quiet(member: usize) -> Result<Stage, Failure> {
    let mut plan = plan().near(member, [D]);
    plan.tuning.ping_idle = ms(20_000);
    Stage::with(plan)
}

/// The leader is paused for 4 s, once the committee has been idle for 3 s.
fn pause(stage: &mut Stage) -> Verdict {
    let term = stage.term(A);
    stage.run_for(ms(3_000))?;
    stage.pause(A);
    stage.run_for(ms(4_000))?;
    stage.thaw(A);
    expect(stage.term(B) == term, "nobody has noticed")
}

#[test]
fn no_bid_lands_after_a_close_that_passed_while_the_leader_was_paused() {
    for is_c_away in [false, true] {
        needs(WAITS, NOT_SAVED, || {
            let mut stage = quiet(A)?;
            stage.change(Change::CloseAt(Some(stage.time().plus_ms(4_000))))?;
            if is_c_away {
                stage.kill(C);
            }
            pause(&mut stage)?;
            let bid = stage.signed_bid("late", 100_000);
            stage.plant(A, &bid);
            expect(!matches!(stage.offer(B, &bid)?, Outcome::Saved(_)), NOT_SAVED)?;
            stage.start(C);
            expect(stage.offer(B, &bid)? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
            stage.end()
        });
    }
}

#[test]
fn nor_does_one_whose_invitation_expired_meanwhile() {
    needs(WAITS, NOT_SAVED, || {
        let mut stage = quiet(A)?;
        let (user, ns, inviter, guest) = (stage.via(A), stage.app.ns, stage.new_key(), stage.new_key());
        stage.change(Change::Grant { role: Role::Inviter, keys: vec![inviter.public()] })?;
        let invitation = Invitation::sign(&inviter, ns, guest.public(), false, stage.time().plus_ms(4_000));
        pause(&mut stage)?;
        let bid = stage.send(user, Draft::data(ns, &guest, "late").invitation(invitation), ms(10_000));
        expect(stage.await_outcome(bid)? == Outcome::Refused(Refusal::InvitationExpired), NOT_SAVED)?;
        stage.end()
    });
}

#[test]
fn a_bid_in_time_lands_after_a_pause_though_a_member_has_just_gone() {
    needs("core.stale_clocks_are_absent", "the bid is saved", || {
        let mut stage = quiet(A)?;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(100_000))))?;
        stage.kill(C);
        pause(&mut stage)?;
        let (user, bid) = (stage.via(A), stage.signed_bid("in time", 100_000));
        let bid = stage.submit(user, &bid, ms(200));
        expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "the bid is saved")?;
        stage.end()
    });
}

/// A token that expires during the pause asks for an entry that is written after it, by a follow and then by a range.
fn token_expires_meanwhile(member: usize) -> Verdict {
    let mut stage = quiet(member)?;
    let (reader, ns) = (bare_reader(&mut stage, 4_000)?, stage.app.ns);
    let token = Some(Token::sign(&reader, ns, stage.time().plus_ms(4_000)));
    pause(&mut stage)?;
    let (bid, entries) = (stage.signed_bid("a secret", 100_000), stage.entries_on_bare_connection());
    stage.plant(A, &bid);
    stage.run_for(ms(100))?;
    expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
    stage.request(D, Request::Query { tag: 3, ns, token, query: Query::Read { from: 1, limit: 9 } });
    stage.run_for(ms(100))?;
    expect(stage.entries_on_bare_connection() == entries, LEAKED)?;
    expect(matches!(stage.offer(B, &bid)?, Outcome::Saved(_)), "the bid is saved")?;
    stage.end()
}

#[test]
fn a_token_that_expired_while_the_leader_was_paused_gets_no_later_entry() {
    needs("core.early_stamps_are_told", LEAKED, || token_expires_meanwhile(A));
    needs("core.answers_heed_the_members_log_time", LEAKED, || token_expires_meanwhile(B));
}

#[test]
fn nor_does_it_in_the_first_batch_after_the_pause() {
    needs("core.reads_heed_the_signers_clocks", LEAKED, || {
        let mut stage = quiet(A)?;
        let ns = stage.app.ns;
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(4_000)));
        pause(&mut stage)?;
        let bid = stage.signed_bid("a secret", 100_000);
        stage.plant(A, &bid);
        stage.request(A, Request::Query { tag: 9, ns, token, query: Query::Read { from: 1, limit: 9 } });
        stage.run_for(ms(100))?;
        expect(stage.entries_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_bid_lands_among_four_members_of_which_one_is_down_and_one_has_a_fast_clock() {
    needs("core.half_the_clocks_are_enough", "the bid is saved", || {
        let mut stage = Stage::new()?;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(100_000))))?;
        stage.move_to(root(), &[A, B, C, D])?;
        stage.hosts[C].clock_ms = 3_600_000;
        stage.restart(C);
        stage.run_for(ms(2_000))?;
        stage.kill(D);
        expect(matches!(stage.try_bid(A, "in time")?, Outcome::Saved(_)), "the bid is saved")?;
        stage.end()
    });
}

#[test]
fn a_bid_lands_beside_a_clock_that_has_jumped_and_a_deaf_member_that_keeps_telling_the_time() {
    needs("core.deaf_clocks_are_absent", "the bid is saved", || {
        let mut stage = Stage::new()?;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(1_000_000))))?;
        stage.hosts[B].clock_ms = 60_000;
        stage.run_for(ms(2_000))?;
        stage.freeze(C);
        let user = stage.via(A);
        let bid = crate::audience::send_bid(&mut stage, user, "in time");
        for _ in 0..20 {
            let word = (stage.time(), 0u64, true, None::<u64>, None::<u64>);
            stage.say(C, A, "Clock", word);
            stage.run_for(ms(500))?;
        }
        expect(matches!(stage.outcome(bid), Some(Outcome::Saved(_))), "the bid is saved")?;
        stage.thaw(C);
        stage.end()
    });
}
