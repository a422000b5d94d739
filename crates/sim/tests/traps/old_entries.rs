//! What an earlier release has committed stands, though a leader would not take it now.

use crate::overload::counters;
use crate::stage::*;
use keelway_format::{Action, Change, Invitation, Retention};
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
