//! A recovered namespace does nothing that cannot be undone until its owners have resumed it.

use super::*;
use keelway_format::{Action, Body, Change, Grants, NotYet, Retention, Role, Time, WriteId};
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
    let write = stage.send(user, Draft::new(app.ns, &app.owner, action).in_era(1), ms(10_000));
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
        let follow = stage.call(user, Command::Read(Read { follow: true, ..Read::new(app.ns).key(&bidder) }));
        let only_the_owner_reads = |stage: &mut Stage| {
            stage.expect_log(G, &app, &["first"])?;
            let is_refused = stage.read(G, Read::new(app.ns).key(&bidder).timeout(ms(10_000)))?
                == Err(ReadError::Frozen { era: 1 });
            expect(is_refused && stage.reading(follow).entries.is_empty(), "only the owner reads")
        };
        only_the_owner_reads(&mut stage)?;
        stage.resume(user, &app, 1, false)?;
        only_the_owner_reads(&mut stage)?;
        expect(!matches!(stage.try_bid(G, "while it is shut")?, Outcome::Saved(_)), "only the owner writes")?;
        stage.change(Change::Revoke { keys: vec![bidder.public()], grants: Grants::Stand })?;
        stage.reopen(G, 1)?;
        expect(matches!(stage.try_bid(G, "revoked")?, Outcome::Refused(_)), "the key is revoked")?;
        stage.demand("the follow ends", |world| world.reading(follow).end.is_some())?;
        expect(stage.reading(follow).entries.is_empty(), "only the owner reads")?;
        stage.end()
    });
}

#[test]
fn a_follow_waits_while_the_namespace_is_shut() {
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
        stage.run_for(ms(10_000))?;
        expect(stage.reading(follow).at < seq, "only the owner reads")?;
        stage.reopen(G, 1)?;
        stage.demand("the follow goes on", |world| world.reading(follow).at > seq)
    });
}

const WAITS: &str = "a reader gets no aged entry, and passes over none";

fn owners_read(app: &App) -> Read {
    Read { timeout: Some(ms(20_000)), ..Read::new(app.ns).key(&app.owner) }
}

fn is_told_to_wait(stage: &mut Stage) -> Result<bool, Failure> {
    let read = owners_read(&stage.app).start(Start::Earliest);
    Ok(stage.read(G, read)? == Err(ReadError::Frozen { era: 1 }))
}

#[test]
fn a_retention_whose_end_may_be_lost_withholds_entries_and_drops_none_until_the_namespace_is_open() {
    needs("core.frozen_namespaces_keep_their_entries", WAITS, || {
        let retention = Retention { max_age_ms: Some(60_000), max_bytes: None };
        let mut stage = recovered(|stage| stage.change(Change::SetRetention(retention)).map(drop))?;
        let (app, user) = (stage.app.clone(), stage.via(G));
        stage.run_for(ms(90_000))?;
        expect(is_told_to_wait(&mut stage)?, WAITS)?;
        stage.resume(user, &app, 1, false)?;
        for text in ["older", "newer"] {
            stage.run_for(ms(20_000))?;
            stage.save(user, app.ns, &app.owner, Action::data(text))?;
        }
        stage.run_for(ms(50_000))?;
        expect(is_told_to_wait(&mut stage)?, WAITS)?;
        let last = stage.save(user, app.ns, &app.owner, Action::data("newest"))?;
        let read = owners_read(&app);
        expect(stage.read(G, read.clone().from(last - 1))?.is_ok(), "what has not aged is served")?;
        expect(stage.read(G, read.from(last - 2))? == Err(ReadError::Frozen { era: 1 }), WAITS)?;
        stage.change(Change::SetRetention(Retention::default()))?;
        stage.expect_log(G, &app, &["first", "older", "newer", "newest"])?;
        stage.tell("a retention runs once the namespace is open");
        stage.change(Change::SetRetention(retention))?;
        stage.run_for(ms(30_000))?;
        stage.reopen(G, 1)?;
        stage.run_for(ms(30_000))?;
        stage.change(Change::SetRetention(Retention::default()))?;
        expect(stage.floor(user, &app)? > 3, "the aged bid is dropped")?;
        stage.end()
    });
}

#[test]
fn a_limit_on_bytes_tells_no_reader_of_a_floor_that_falls_as_the_namespace_opens() {
    const SERVED: &str = "the oldest entry is served";
    needs("core.only_age_withholds_entries", SERVED, || {
        let mut stage = recovered(|_| Ok(()))?;
        let (app, user) = (stage.app.clone(), stage.via(G));
        stage.resume(user, &app, 1, false)?;
        stage.change(Change::SetRetention(Retention { max_age_ms: None, max_bytes: Some(1) }))?;
        for text in ["older", "newer"] {
            stage.save(user, app.ns, &app.owner, Action::data(text))?;
        }
        stage.run_for(ms(22_000))?;
        expect(!is_told_to_wait(&mut stage)?, SERVED)?;
        let shut = stage.floor(user, &app)?;
        stage.reopen(G, 1)?;
        expect(stage.floor(user, &app)? >= shut, "the floor fell")?;
        stage.run_for(ms(30_000))?;
        expect(stage.floor(user, &app)? > 4, "the limit holds once the namespace is open")?;
        stage.end()
    });
}

#[test]
fn a_number_from_before_the_recovery_does_not_act_on_the_new_eras_entries() {
    const HELD: &str = "the old bytes are held back";
    needs("numbers-name-their-era", HELD, || {
        let mut stage = recovered(|_| Ok(()))?;
        stage.reopen(G, 1)?;
        let (app, user) = (stage.app.clone(), stage.via(G));
        let last = stage.save(user, app.ns, &app.owner, Action::data("new"))?;
        let trim = Change::Trim { floor: last + 1 };
        let revoke = Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::FallAfter(last) };
        let changes = [trim.clone(), Change::Delete, revoke].map(|change| (Action::change(change), None));
        for (action, expect_seq) in changes.into_iter().chain([(Action::data("next"), Some(last + 1))]) {
            let id = WriteId::from_text(&action.to_string(), Time(u64::MAX));
            let old = Body { expect_seq, ..Body::new(app.ns, id, action) }.sign(&app.owner);
            expect(stage.offer(G, &old)? == Outcome::NotYet(NotYet::OtherEra), HELD)?;
        }
        stage.expect_log(G, &app, &["first", "new"])?;
        let anew = try_as_owner(&mut stage, &app, Action::change(trim))?;
        expect(anew == Outcome::Saved(last + 1), "a new trim is saved")
    });
}

#[test]
fn a_guest_is_told_that_a_deleted_namespace_is_deleted() {
    for is_deleted_while_shut in [false, true] {
        holds(|| {
            let mut stage = recovered(|stage| {
                stage.change(Change::Grant { role: Role::Reader, keys: vec![stage.bidder.public()] })?;
                if is_deleted_while_shut { Ok(()) } else { stage.change(Change::Delete).map(drop) }
            })?;
            let (app, user) = (stage.app.clone(), stage.via(G));
            if is_deleted_while_shut {
                stage.resume(user, &app, 1, false)?;
                let deletion = try_as_owner(&mut stage, &app, Action::change(Change::Delete))?;
                expect(matches!(deletion, Outcome::Saved(_)), "the deletion is saved")?;
            }
            let read = stage.read(G, Read::new(app.ns).key(&stage.bidder).timeout(ms(10_000)))?;
            expect(matches!(read, Err(ReadError::Deleted { .. })), "it is told so")
        });
    }
}

#[test]
#[ignore = "open: lost-write-lands-in-new-era"]
fn nobody_can_send_a_lost_write_again_in_the_new_era() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let (backups, lost) = (stage.backups(&[A])?, stage.signed_bid("lost", 250_000));
        stage.offer(A, &lost)?;
        stage.renew(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        expect(!matches!(stage.offer(G, &lost)?, keelway_protocol::Outcome::Saved(_)), "it is turned away")
    });
}
