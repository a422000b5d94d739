//! Which changes of policy overtake other writes, and which of them cost nothing.

use crate::overload::{counters, flood, outcomes, unanswered};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Action, Body, Change, Grants, NotYet, PublicKey, Role, SecretKey, Time, WriteId};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{Failure, Plan, ms};

fn revoke(keys: Vec<PublicKey>) -> Change {
    Change::Revoke { keys, grants: Grants::Stand }
}

fn strangers(stage: &mut Stage, count: usize) -> Vec<PublicKey> {
    (0..count).map(|_| stage.new_key().public()).collect()
}

fn send(stage: &mut Stage, user: usize, key: &SecretKey, change: Change) -> Id {
    let draft = Draft::new(stage.app.ns, key, Action::change(change));
    stage.send(user, draft, ms(20_000))
}

/// The leader takes about 100 writes a second.
fn slow_leader() -> Plan {
    let mut plan = plan();
    (plan.tuning.first_credit_bytes, plan.tuning.requests_per_job, plan.tuning.give_up) =
        (8 * 512, 8, ms(30_000));
    (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.flush) = (1, 1, ms(10));
    plan
}

#[test]
fn an_admins_extension_passes_the_last_rush_at_its_gateway_and_at_the_leader() {
    let script = || {
        let mut stage = Stage::with(slow_leader())?;
        let (admin, end) = (stage.new_key(), stage.time().plus_ms(1_000));
        stage.change(Change::Grant { role: Role::Admin, keys: vec![admin.public()] })?;
        stage.change(Change::CloseAt(Some(end)))?;
        let (near, far) = (stage.via(A), stage.via(D));
        let rush = [flood(&mut stage, near, 300), flood(&mut stage, far, 300)].concat();
        stage.run_for(ms(300))?;
        let extension = send(&mut stage, far, &admin, Change::CloseAt(Some(end.plus_ms(60_000))));
        let is_saved = matches!(stage.await_outcome(extension)?, Outcome::Saved(_));
        expect(is_saved && unanswered(&stage, &rush) > 500, "the extension is in time")?;
        let rush = outcomes(&mut stage, rush)?;
        expect(rush.iter().all(|bid| matches!(bid, Outcome::Saved(_))), "the lot stays open")?;
        stage.end()
    };
    holds(script);
    needs("core.changes_go_first", "the extension is in time", || heedless(script));
}

#[test]
fn a_strangers_revocations_overtake_neither_a_bid_nor_the_owners_revocation() {
    needs("core.urgency_comes_from_rights", "overtakes the stranger", || {
        let mut stage = Stage::with(slow_leader())?;
        let (stranger, owner, victim) = (stage.new_key(), stage.app.owner.clone(), stage.bidder.public());
        let (user, honest) = (stage.via(A), stage.via(D));
        let bids = flood(&mut stage, honest, 5);
        stage.run_for(ms(10))?;
        let junk = Vec::from_iter((0..200).map(|_| send(&mut stage, user, &stranger, revoke(vec![victim]))));
        stage.run_for(ms(10))?;
        let began = stage.time();
        outcomes(&mut stage, bids)?;
        let real = send(&mut stage, honest, &owner, revoke(vec![victim]));
        let is_saved = stage.await_outcome(real)? == Outcome::Saved(8);
        expect(is_saved && stage.time() < began.plus_ms(500), "the owner overtakes the stranger")?;
        outcomes(&mut stage, junk)?;
        stage.end()
    });
}

#[test]
fn a_strangers_long_revocations_wait_at_the_gateway_as_large_data_does() {
    needs("core.urgency_comes_from_rights", "the lists are held", || {
        let mut stage = Stage::new()?;
        let (stranger, user, list) = (stage.new_key(), stage.via(D), revoke(strangers(&mut stage, 1_100)));
        stage.run_for(ms(100))?;
        let junk = Vec::from_iter((0..8).map(|_| send(&mut stage, user, &stranger, list.clone())));
        stage.cut(&[D], &[A]);
        stage.bid(A, "a bid")?;
        stage.mend();
        stage.run_for(ms(500))?;
        expect(counters(&stage, D).writes_held > 0, "the lists are held")?;
        outcomes(&mut stage, junk)?;
        stage.end()
    });
}

#[test]
fn a_close_does_not_overtake_the_write_just_before_it_in_a_calm() {
    holds(|| {
        let mut stage = Stage::with(slow_leader())?;
        let (user, app, deadline) = (stage.via(A), stage.app.clone(), stage.time().plus_ms(10_000));
        let actions = [Action::data("going"), Action::data("sold"), Action::change(Change::Close)];
        let writes = actions.map(|action| stage.sign(app.ns, &app.owner, action, deadline));
        let writes = writes.iter().map(|write| stage.submit(user, write, ms(10_000))).collect();
        expect(outcomes(&mut stage, writes)? == [3, 4, 5].map(Outcome::Saved), "the order is kept")?;
        stage.end()
    });
}

fn is_held_up(stage: &mut Stage, change: Change, why: NotYet) -> Result<bool, Failure> {
    let (user, draft) = (stage.via(A), Draft::new(stage.app.ns, &stage.app.owner, Action::change(change)));
    let write = stage.send(user, draft, ms(500));
    Ok(stage.await_outcome(write)? == Outcome::NotYet(why))
}

#[test]
fn a_blocked_app_revokes_its_own_writers_and_stores_no_lists_of_strangers() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (app, list) = (stage.app.owner.public(), strangers(&mut stage, 1_000));
        stage.command(A, Command::Block { app, blocked: true });
        stage.change(revoke(list.clone()))?;
        expect(is_held_up(&mut stage, revoke(list), NotYet::Blocked)?, "the second list is turned away")?;
        stage.change(revoke(vec![stage.bidder.public()]))?;
        stage.change(Change::Delete)?;
        stage.end()
    });
}

#[test]
fn a_full_policy_takes_no_grant_and_still_takes_bids_and_revocations() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.policy_items = 100;
        let mut stage = Stage::with(plan)?;
        let keys = strangers(&mut stage, 99);
        let grant = |keys: &[PublicKey]| Change::Grant { role: Role::Writer, keys: keys.to_vec() };
        stage.change(grant(&keys[..98]))?;
        expect(is_held_up(&mut stage, grant(&keys[98..]), NotYet::OverQuota)?, "the policy is full")?;
        stage.bid(D, "a bid")?;
        stage.change(revoke(keys))?;
        stage.end()
    });
}

#[test]
fn a_strangers_refused_revocations_do_not_cut_the_bids_into_small_batches() {
    needs("core.refusals_end_no_section", "the bids share batches", || {
        let mut plan = plan();
        (plan.tuning.batches_in_flight, plan.flush) = (1, ms(10));
        let mut stage = Stage::with(plan)?;
        let (stranger, bidder, ns) = (stage.new_key(), stage.bidder.public(), stage.app.ns);
        let before = counters(&stage, A).batches;
        for nonce in 0..60 {
            let (bid, id) = (stage.signed_bid("a bid", 30_000), WriteId::Auto { deadline: Time(1), nonce });
            let junk = Body {
                order: keelway_format::Order::After(id),
                ..Body::new(ns, id, Action::change(revoke(vec![bidder])))
            };
            stage.plant(A, &bid);
            stage.plant(A, &junk.sign(&stranger));
        }
        stage.demand("the bids are saved", |world| {
            world.status(A).is_some_and(|status| status.counters.writes_accepted >= 62)
        })?;
        expect(counters(&stage, A).batches - before < 30, "the bids share batches")?;
        stage.end()
    });
}

#[test]
fn a_revocation_goes_first_at_a_leader_whose_clock_is_fast() {
    let script = || {
        let mut stage = Stage::with(slow_leader())?;
        stage.hosts[A].clock_ms = 120_000;
        stage.restart(A);
        stage.make_leader(root(), A)?;
        let (owner, victim, user) = (stage.app.owner.clone(), stage.bidder.public(), stage.via(D));
        let rush = flood(&mut stage, user, 300);
        stage.run_for(ms(300))?;
        let revocation = send(&mut stage, user, &owner, revoke(vec![victim]));
        let is_early = matches!(stage.await_outcome(revocation)?, Outcome::Saved(..100));
        expect(is_early, "the revocation overtakes the rush")?;
        outcomes(&mut stage, rush)?;
        stage.end()
    };
    needs("core.urgency_goes_by_log_time", "overtakes the rush", || heedless(script));
}
