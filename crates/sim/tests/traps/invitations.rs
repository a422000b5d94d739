//! What nodes keep of a guest's writes, through sleep, a trim and a move.

use crate::stage::*;
use keelway_format::{Action, Change, Entry, Invitation, NotYet, Payload, Role, encode};
use keelway_protocol::{Answer, Draft, Outcome, Question};
use keelway_sim::{Failure, ms};

const BID: &str = "73150";

fn policy(stage: &mut Stage, node: usize) -> Result<Vec<Entry>, Failure> {
    let (user, app) = (stage.via(node), stage.app.clone());
    match stage.ask(user, &app, Question::Policy, ms(10_000))? {
        Ok(Answer::Policy(page)) => Ok(page.entries),
        _ => Err(Failure::Unexpected("the policy is proved")),
    }
}

#[test]
fn the_policy_holds_an_invitation_once_and_nothing_of_the_bids_that_carried_it() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (guest, app, user) = (stage.new_key(), stage.app.clone(), stage.via(D));
        let expires = stage.time().plus_ms(600_000);
        let invitation = Invitation::sign(&app.owner, app.ns, guest.public(), false, expires);
        let hash = Payload::Bytes(BID.into()).hash();
        let holds_one = |stage: &mut Stage, entries: usize| {
            let policy = policy(stage, D)?;
            let is_blank = !encode(&policy).windows(32).any(|bytes| bytes == hash.0);
            expect(policy.len() == entries && policy[2].seq == 3 && is_blank, "it holds the invitation alone")
        };
        // The namespace sleeps between bids, at first while it is small enough for one row.
        for seq in 3..9 {
            let bid = Draft::data(app.ns, &guest, BID).invitation(invitation.clone());
            let bid = stage.send(user, bid, ms(10_000));
            expect(stage.await_outcome(bid)? == Outcome::Saved(seq), "the bid is saved")?;
            stage.run_for(ms(3_000))?;
            holds_one(&mut stage, 3)?;
        }
        stage.change(Change::Trim { floor: 9 })?;
        stage.run_for(ms(10_000))?;
        stage.move_to(root(), &[D, E, F])?;
        holds_one(&mut stage, 4)?;
        stage.save(user, app.ns, &guest, keelway_format::Action::data("with no invitation"))?;
        stage.end()
    });
}

#[test]
fn an_invitation_that_grants_nothing_new_is_no_part_of_a_small_policy() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.app = stage.app_under(root());
        let (guest, inviter, app) = (stage.new_key(), stage.new_key(), stage.app.clone());
        stage.create(A, &app)?;
        let (user, expires) = (stage.via(D), stage.time().plus_ms(600_000));
        stage.change(Change::Grant { role: Role::Inviter, keys: vec![inviter.public()] })?;
        let grant = Change::Grant { role: Role::Writer, keys: vec![guest.public()] };
        stage.save(user, app.ns, &inviter, keelway_format::Action::change(grant))?;
        let invitation = Invitation::sign(&inviter, app.ns, guest.public(), false, expires);
        let bid = stage.send(user, Draft::data(app.ns, &guest, BID).invitation(invitation), ms(10_000));
        expect(stage.await_outcome(bid)? == Outcome::Saved(4), "the bid is saved")?;
        expect(policy(&mut stage, D)?.len() == 3, "the bid is not a policy entry")
    });
}

#[test]
fn a_leader_takes_no_new_overseers() {
    needs("core.no_new_overseers", "it is held back", || {
        let mut stage = Stage::new()?;
        let (keys, app, user) = (vec![stage.new_key().public()], stage.app.clone(), stage.via(D));
        let appointment = Action::change(Change::SetOverseers { app: app.ns, keys });
        let sent = stage.send(user, Draft::new(app.ns, &app.owner, appointment), ms(10_000));
        expect(stage.await_outcome(sent)? == Outcome::NotYet(NotYet::NotEntitled), "it is held back")?;
        stage.end()
    });
}
