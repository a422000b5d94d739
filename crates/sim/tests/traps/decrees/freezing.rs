//! A recovered namespace does nothing that cannot be undone until its owners have resumed it.

use super::*;
use keelway_format::{Action, Change, Grants, NotYet, Role};
use keelway_protocol::{Draft, Outcome};

const FROZEN: &str = "the namespace is frozen";
const IS_FROZEN: Outcome = Outcome::NotYet(NotYet::Frozen { era: 1 });

fn recovered(before_the_loss: impl FnOnce(&mut Stage) -> Verdict) -> Result<Stage, Failure> {
    let mut stage = staged(two_committees(7), right())?;
    before_the_loss(&mut stage)?;
    stage.settle()?;
    stage.lose(&[B, C])?;
    stage.recover()?;
    stage.judge_afresh();
    Ok(stage)
}

fn try_as_owner(stage: &mut Stage, app: &App, action: Action) -> Result<Outcome, Failure> {
    let user = stage.via(G);
    let write = stage.send(user, Draft::new(app.ns, &app.owner, action), ms(10_000));
    stage.await_outcome(write)
}

#[test]
fn it_takes_no_write_until_it_is_resumed() {
    needs("recovered-namespaces-freeze", FROZEN, || {
        let mut stage = recovered(|_| Ok(()))?;
        let app = stage.app.clone();
        expect(stage.try_bid(G, "too early")? == IS_FROZEN, FROZEN)?;
        expect(try_as_owner(&mut stage, &app, Action::change(Change::Delete))? == IS_FROZEN, FROZEN)?;
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn a_resume_for_another_era_does_not_open_it() {
    needs("resume-names-its-era", FROZEN, || {
        let mut stage = recovered(|_| Ok(()))?;
        let (app, resume) = (stage.app.clone(), Action::change(Change::Resume { era: 2, open: true }));
        expect(try_as_owner(&mut stage, &app, resume)? == IS_FROZEN, FROZEN)
    });
}

#[test]
fn a_replayed_creation_does_not_reopen_a_namespace_that_was_lost_whole() {
    needs("recovered-namespaces-freeze", FROZEN, || {
        let mut stage = recovered(|_| Ok(()))?;
        let app = stage.app_under(left());
        stage.create(G, &app)?;
        expect(try_as_owner(&mut stage, &app, Action::data("number 2 again"))? == IS_FROZEN, FROZEN)
    });
}

#[test]
fn so_is_a_child_that_is_born_in_the_new_era() {
    holds(|| {
        let mut stage = recovered(|_| Ok(()))?;
        stage.carve_auction()?;
        stage.move_auction(&[A, F, G])?;
        expect(stage.try_bid(G, "too early")? == IS_FROZEN, FROZEN)?;
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn a_key_whose_revocation_may_be_lost_neither_reads_nor_writes_before_the_owner_has_repeated_it() {
    needs("recovered-namespaces-freeze", "only the owner reads", || {
        let mut stage = recovered(|stage| {
            stage.change(Change::Grant { role: Role::Reader, keys: vec![stage.bidder.public()] }).map(drop)
        })?;
        let (app, bidder, user) = (stage.app.clone(), stage.bidder.clone(), stage.via(G));
        let only_the_owner_reads = |stage: &mut Stage| {
            stage.expect_log(G, &app, &["first"])?;
            for read in [Read::new(app.ns), Read { follow: true, to: Some(3), ..Read::new(app.ns) }] {
                expect(stage.read(G, read.key(&bidder))?.is_err(), "only the owner reads")?;
            }
            Ok(())
        };
        only_the_owner_reads(&mut stage)?;
        stage.resume(user, &app, 1, false)?;
        only_the_owner_reads(&mut stage)?;
        expect(!matches!(stage.try_bid(G, "while it is shut")?, Outcome::Saved(_)), "only the owner writes")?;
        stage.change(Change::Revoke { keys: vec![bidder.public()], grants: Grants::Stand })?;
        stage.reopen(G, 1)?;
        expect(matches!(stage.try_bid(G, "revoked")?, Outcome::Refused(_)), "the key is revoked")?;
        stage.end()
    });
}

#[test]
fn a_follower_is_ended_by_a_shut_resume() {
    holds(|| {
        let mut stage = recovered(|stage| {
            stage.change(Change::Grant { role: Role::Reader, keys: vec![stage.bidder.public()] }).map(drop)
        })?;
        stage.reopen(G, 1)?;
        let (app, user) = (stage.app.clone(), stage.via(G));
        let read = Read { follow: true, ..Read::new(app.ns).key(&stage.bidder) };
        let follow = stage.call(user, Command::Read(read));
        stage.demand("the follow starts", |world| world.reading(follow).at > 3)?;
        stage.resume(user, &app, 1, false)?;
        let seq = stage.save(user, app.ns, &app.owner, Action::data("for owners"))?;
        stage.demand("the follow ends", |world| world.reading(follow).end.is_some())?;
        expect(stage.reading(follow).at < seq, "only the owner reads")
    });
}
