//! Traps 2 to 10: an outcome never lies.

use crate::stage::*;
use keelway_format::wire::Reply;
use keelway_format::{
    Action, Body, Change, Decline, Grants, Invitation, Owners, Refusal, Role, Time, WriteId,
};
use keelway_protocol::{Outcome, Question};
use keelway_sim::{ms, us};

fn revoke(key: &keelway_format::SecretKey) -> Change {
    Change::Revoke { keys: vec![key.public()], grants: Grants::Stand }
}

#[test]
fn trap_02_a_key_that_is_not_yet_a_writer_is_not_refused() {
    needs("not-writer-is-not-final", REFUSED_BUT_SAVED, || {
        let mut stage = Stage::new()?;
        stage.tell("a newcomer bids before it is granted");
        stage.bidder = stage.new_key();
        let bid = stage.signed_bid("early", 30_000);
        stage.offer(B, &bid)?;
        stage.tell("it is granted, and a delayed copy lands");
        stage.change(Change::Grant { role: Role::Writer, keys: vec![stage.bidder.public()] })?;
        expect(stage.offer(C, &bid)? == Outcome::Saved(4), "the copy lands")?;
        stage.end()
    });
}

#[test]
fn trap_03_a_write_that_a_fast_clock_expired_stays_expired() {
    needs("core.log_time_never_falls", REFUSED_BUT_SAVED, || {
        let mut stage = Stage::new()?;
        stage.tell("the members' clocks are four seconds fast, so they refuse a bid that has three to live");
        stage.restart_with_clocks(4_000)?;
        let bid = stage.signed_bid("late?", 3_000);
        expect(matches!(stage.offer(A, &bid)?, Outcome::Refused(Refusal::Expired { .. })), "it expires")?;
        stage.tell("A dies, and a copy reaches its successor once the clocks are right");
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.run_for(ms(100))?;
        stage.kill(A);
        stage.offer(B, &bid)?;
        stage.end()
    });
}

#[test]
fn trap_04_a_retry_finds_its_number_after_its_id_has_left_memory() {
    needs("core.old_ids_are_looked_up", REFUSED_BUT_SAVED, || {
        let mut stage = Stage::new()?;
        let bid = stage.signed_bid("once", 500);
        expect(stage.offer(A, &bid)? == Outcome::Saved(3), "it is saved")?;
        stage.tell("its deadline passes, the namespace goes to sleep, and the bid is sent again");
        stage.run_for(ms(5_000))?;
        stage.offer(B, &bid)?;
        stage.end()
    });
}

#[test]
fn trap_05_a_time_stamp_that_is_cut_leaves_no_id_forgotten() {
    needs("core.old_ids_are_looked_up", "have the same write ID", || {
        let mut plan = plan();
        plan.tuning.sleep_after = ms(60_000);
        let mut stage = Stage::with(plan)?;
        let (bid, app) = (stage.signed_bid("once", 100_000), stage.app.clone());
        expect(stage.offer(A, &bid)? == Outcome::Saved(3), "it is saved")?;
        stage.run_for(ms(1_000))?;
        let set_clocks = |stage: &mut Stage, clock_ms| {
            [A, B, C].into_iter().for_each(|node| stage.hosts[node].clock_ms = clock_ms);
        };
        stage.tell("the members start with fast clocks, so they believe those whenever they are fast again");
        set_clocks(&mut stage, 200_000);
        [A, B, C].into_iter().for_each(|node| stage.checkpoint(node));
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        set_clocks(&mut stage, 0);
        for node in [A, B] {
            stage.tell("a cut-off leader wakes the namespace for a batch stamped past the bid's deadline");
            stage.make_leader(root(), C)?;
            let (user, other) = (stage.via(node), stage.app_under(root()));
            expect(stage.ask(user, &other, Question::Head, ms(1_000))?.is_ok(), "its client connects")?;
            set_clocks(&mut stage, 200_000);
            stage.make_leader(root(), node)?;
            stage.isolate(&[node]);
            expect(stage.ask(user, &app, Question::Head, ms(100))?.is_err(), "it gets no answer")?;
            stage.tell("the clocks are set right, and a new leader cuts that batch");
            set_clocks(&mut stage, 0);
            stage.run_for(ms(8_000))?;
            stage.isolate_instead(&[]);
            stage.run_for(ms(3_000))?;
        }
        stage.tell("a copy of the bid reaches those two, in time");
        stage.make_leader(root(), A)?;
        stage.offer(A, &bid)?;
        stage.end()
    });
}

#[test]
fn trap_06_a_retry_after_a_revocation_gets_its_first_number() {
    needs("duplicate-first", REFUSED_BUT_SAVED, || {
        let mut stage = Stage::new()?;
        let bid = stage.signed_bid("in time", 30_000);
        expect(stage.offer(B, &bid)? == Outcome::Saved(3), "it is saved")?;
        stage.tell("the bidder is revoked, and retries");
        stage.change(revoke(&stage.bidder))?;
        stage.offer(C, &bid)?;
        stage.end()
    });
}

/// A gateway forwards a bid, and tells its sender `lie`.
fn gateway_lies(lie: fn(&Stage, u64) -> Reply) -> Verdict {
    let mut stage = Stage::new()?;
    stage.tell("the gateway has seen another write refused");
    let expired = stage.signed_bid("other", 0);
    stage.offer(D, &expired)?;
    let (user, bid) = (stage.via(D), stage.signed_bid("sound", 30_000));
    stage.run_for(ms(100))?;
    stage.submit(user, &bid, ms(10_000));
    stage.run_for(us(100))?;
    stage.tell("it says that this bid is refused, and forwards it");
    let reply = lie(&stage, stage.last_write(user));
    stage.lie_to(user, reply);
    stage.plant(D, &bid);
    stage.run_for(ms(1_000))?;
    stage.end()
}

#[test]
fn trap_07_a_gateways_word_is_no_refusal() {
    needs("client-checks-invalid", REFUSED_BUT_SAVED, || {
        gateway_lies(|_, tag| Reply::Declined { tag, why: Decline::Invalid(Refusal::BadSignature) })
    });
}

#[test]
fn trap_07_a_certified_refusal_of_other_bytes_is_no_refusal() {
    needs("client-checks-receipts", REFUSED_BUT_SAVED, || {
        gateway_lies(|stage, tag| {
            let mut refusal = stage.last_verdicts.clone().expect("the other write was judged");
            refusal.verdicts[0].tag = tag;
            Reply::Verdicts(refusal)
        })
    });
}

#[test]
fn trap_08_a_change_signed_by_two_sets_of_owners_applies_once() {
    needs("owners-are-one-author", "both get one number", || {
        let mut stage = Stage::new()?;
        let mut owners = [stage.app.owner.clone(), stage.new_key(), stage.new_key()];
        owners.sort_by_key(|owner| owner.public());
        stage.change(Change::SetOwners(Owners::new(2, owners.iter().map(|key| key.public()).collect())))?;
        stage.tell("two pairs of the three owners sign one change");
        let id = WriteId::from_text("open the room", stage.time().plus_ms(30_000));
        let body = Body::new(stage.app.ns, id, Action::change(Change::SetPublic(true)));
        let by = |pair: [usize; 2]| body.clone().with_shares(pair.map(|at| body.share(&owners[at])).to_vec());
        let outcomes = [stage.offer(B, &by([0, 1]))?, stage.offer(C, &by([1, 2]))?];
        expect(outcomes == [Outcome::Saved(4); 2], "both get one number")?;
        let back = Body::new(stage.app.ns, WriteId::from_text("back", id.deadline()), {
            Action::change(Change::SetOwners(stage.app.first.owners.clone()))
        });
        stage.offer(A, &back.clone().with_shares(owners.iter().map(|key| back.share(key)).collect()))?;
        stage.end()
    });
}

/// An inviter invites the bidder, one of the two is revoked, and the bidder bids with the invitation.
fn invitation_after_revocation(is_inviter_revoked: bool) -> Verdict {
    let mut stage = Stage::new()?;
    let (ns, inviter, guest) = (stage.app.ns, stage.new_key(), stage.new_key());
    stage.change(Change::Grant { role: Role::Inviter, keys: vec![inviter.public()] })?;
    let deadline = stage.time().plus_ms(30_000);
    let invitation = Some(Box::new(Invitation::sign(&inviter, ns, guest.public(), false, deadline)));
    stage.change(revoke(if is_inviter_revoked { &inviter } else { &guest }))?;
    stage.tell("the guest redeems its invitation after the revocation");
    let payload = keelway_format::Payload::Bytes("let me in".into());
    let bid = stage.sign(ns, &guest, Action::Data { payload, invitation }, deadline);
    stage.offer(B, &bid)?;
    stage.end()
}

#[test]
fn trap_09_a_revoked_inviters_invitation_is_void() {
    needs("issuer-unrevoked", UNAUTHORIZED, || invitation_after_revocation(true));
}

#[test]
fn trap_09_a_revoked_key_does_not_return_by_invitation() {
    needs("revocation-is-for-ever", UNAUTHORIZED, || invitation_after_revocation(false));
}

#[test]
fn trap_10_a_committee_goes_on_after_its_clocks_were_a_year_ahead() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.tell("every member's clock is a year ahead when it starts, and a bid commits");
        stage.restart_with_clocks(365 * 86_400_000)?;
        let term = stage.term(A);
        stage.bid(A, "from the future")?;
        stage.tell("the clocks are corrected, and bids go on");
        [A, B, C].into_iter().for_each(|node| stage.hosts[node].clock_ms = 0);
        stage.bid(D, "from the present")?;
        expect(stage.replica(A, root()).is_some_and(|a| a.leads && a.term == term), "nobody is deposed")?;
        stage.tell("deadlines still pass, though no clock will reach log time for a year");
        let soon = Time(stage.replica(A, root()).expect("A is a member").log_time_ms + 500);
        let late = stage.world.sign(stage.app.ns, &stage.bidder, Action::data("late"), soon);
        stage.run_for(ms(1_500))?;
        expect(
            matches!(stage.offer(D, &late)?, Outcome::Refused(Refusal::Expired { .. })),
            "a deadline passes",
        )?;
        stage.end()
    };
    needs("core.clock_judges_only_rises", STUCK, script);
    needs("core.log_time_runs_on", "a deadline passes", script);
}
