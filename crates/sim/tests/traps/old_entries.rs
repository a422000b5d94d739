//! What an earlier release has committed stands, though a leader would not take it now.

use crate::overload::counters;
use crate::placements::{wish_held_up, wish_is_met};
use crate::stage::*;
use keelway_format::{
    Action, Change, Expiry, Invitation, Purpose, Refusal, Retention, SecretKey, Time, encode,
};
use keelway_marks::without_rule;
use keelway_protocol::{Draft, Outcome};
use keelway_sim::ms;

#[test]
fn new_members_copy_a_roster_that_once_had_a_retention() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (roster, user) = (stage.roster.clone(), stage.via(A));
        stage.create(A, &roster)?;
        without_rule("roster-is-guarded", || {
            for max_age_ms in [Some(1 << 40), None] {
                let setting = Action::change(Change::SetRetention(Retention { max_age_ms, max_bytes: None }));
                stage.save(user, roster.ns, &roster.owner, setting)?;
            }
            stage.run_for(ms(1_000))
        })?;
        stage.move_to(root(), &[D, E, F])?;
        stage.end()
    });
}

#[test]
fn a_member_takes_a_batch_that_told_a_stranger_its_creation_was_saved() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (app, stranger, user) = (stage.app.clone(), stage.new_key(), stage.via(A));
        stage.isolate(&[C]);
        without_rule("creations-are-signed", || stage.save(user, app.ns, &stranger, app.creation()))?;
        stage.mend();
        stage.run_for(ms(3_000))?;
        stage.kill(B);
        stage.bid(A, "it needs the member that was away")?;
        expect(counters(&stage, C).batches_rejected == 0, "no batch is rejected")?;
        stage.end()
    });
}

#[test]
fn a_new_member_copies_an_old_use_of_an_invitation_as_it_was_hashed() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (app, guest, user) = (stage.app.clone(), stage.new_key(), stage.via(A));
        let expires = stage.time().plus_ms(600_000);
        let invitation = Invitation::sign(&app.owner, app.ns, guest.public(), false, expires);
        without_rule("invitations-have-versions", || {
            let bid =
                stage.send(user, Draft::data(app.ns, &guest, "first").invitation(invitation), ms(10_000));
            expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
            stage.run_for(ms(3_000))
        })?;
        stage.move_to(root(), &[A, B, D])?;
        stage.kill(B);
        stage.bid(A, "it needs the new member's signature")?;
        stage.end()
    });
}

#[test]
fn a_wish_for_a_committee_that_only_an_older_leader_knew_of_is_met() {
    needs("core.wishes_are_inherited", STUCK, || {
        let mut stage = wish_held_up()?;
        stage.run_for(ms(10_000))?;
        stage.tell("the members start on disks that lack the rows of this release");
        let rows = [encode(&(b'm', 12u8)), encode(&(b'm', 16u8, stage.app.ns))];
        for node in [A, B, C] {
            stage.kill(node);
            let index = stage.hosts[node].memory.disk().index;
            index.write(rows.iter().map(|key| (key.clone(), None)).collect(), true).expect("the disk works");
        }
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        wish_is_met(stage)
    });
}

/// An invitation of 0.2.0 that ends so many years after the stage's time, and its guest.
fn long_invitation(stage: &mut Stage, years: u64) -> (Invitation, SecretKey) {
    let (guest, ns, owner) = (stage.new_key(), stage.app.ns, stage.app.owner.clone());
    let mut invitation = Invitation::sign(&owner, ns, guest.public(), false, stage.time());
    invitation.expires = Expiry(stage.time().0 + years * 365 * 86_400_000);
    invitation.signature = owner.sign(Purpose::Invitation, &invitation.claim(ns, guest.public()).digest);
    (invitation, guest)
}

fn use_long_invitation(stage: &mut Stage, years: u64) -> Verdict {
    let ((invitation, guest), user) = (long_invitation(stage, years), stage.via(A));
    let draft = Draft::data(stage.app.ns, &guest, "first").invitation(invitation);
    let bid = stage.send(user, draft, ms(10_000));
    expect(stage.await_outcome(bid)? == Outcome::Saved(3), "the bid is saved")?;
    stage.run_for(ms(3_000))
}

#[test]
fn an_unused_invitation_of_9_999_years_is_good() {
    holds(|| use_long_invitation(&mut Stage::new()?, 9_999));
}

#[test]
#[ignore = "fails: its bytes are also those of an invitation of 0.3.0 that has expired"]
fn an_unused_invitation_of_8_900_years_is_good() {
    holds(|| use_long_invitation(&mut Stage::new()?, 8_900));
}

#[test]
fn an_expired_invitation_of_0_3_0_has_those_very_bytes_and_is_refused() {
    holds(|| {
        let mut stage = Stage::new()?;
        let ((long, guest), user) = (long_invitation(&mut stage, 8_900), stage.via(A));
        let ended = Time(long.expires.0 - Expiry::at(Time(0)).0);
        let expired = Invitation::sign(&stage.app.owner, stage.app.ns, guest.public(), false, ended);
        expect(ended < stage.time() && expired == long, "they are the same")?;
        let draft = Draft::data(stage.app.ns, &guest, "late").invitation(expired);
        let bid = stage.send(user, draft, ms(10_000));
        expect(stage.await_outcome(bid)? == Outcome::Refused(Refusal::InvitationExpired), "it is refused")
    });
}

#[test]
fn members_that_read_an_old_use_in_two_ways_come_to_agree() {
    needs("core.old_uses_are_shared", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("C takes the use as 0.3.0 did when it replayed the journal of 0.2.0");
        stage.isolate(&[C]);
        without_rule("invitations-have-versions", || use_long_invitation(&mut stage, 9_999))?;
        stage.mend();
        stage.run_for(ms(10_000))?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.kill(B);
        stage.bid(A, "it needs C's signature")?;
        stage.end()
    });
}

#[test]
fn a_leader_that_misread_an_old_use_is_put_right_after_a_trim_and_under_load() {
    needs("core.old_uses_are_shared", STUCK, || {
        let mut stage = Stage::new()?;
        stage.isolate(&[C]);
        without_rule("invitations-have-versions", || use_long_invitation(&mut stage, 9_999))?;
        stage.change(Change::Trim { floor: 4 })?;
        stage.mend();
        stage.run_for(ms(10_000))?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.kill(B);
        stage.make_leader(root(), C)?;
        let (user, ns, bidder) = (stage.via(C), stage.app.ns, stage.bidder.clone());
        for _ in 0..500 {
            stage.send(user, Draft::data(ns, &bidder, "a bid"), ms(10_000));
            stage.run_for(ms(4))?;
        }
        stage.bid(C, "it needs both signatures")?;
        stage.end()
    });
}
