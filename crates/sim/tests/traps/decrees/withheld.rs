//! What a recovered committee holds back from a frozen namespace until its owners resume it.

use super::losses::recovered_after_a_power_cut;
use super::*;
use keelway_format::{Action, Change, NotYet, Owners, SecretKey, Seq};
use keelway_protocol::{Draft, Outcome};

const ALL: [&str; 4] = ["first", "second", "third", "last"];

fn with_a_tail() -> Result<Stage, Failure> {
    recovered_after_a_power_cut(B, ms(2))
}

fn members(stage: &Stage) -> Vec<usize> {
    stage.nodes().filter(|node| stage.is_running(*node) && stage.replica(*node, left()).is_some()).collect()
}

#[test]
fn a_recovery_keeps_a_write_that_was_saved_as_the_power_failed() {
    needs("recover.tails_are_withheld", WRONG_LOG, || {
        [A, B, C]
            .into_iter()
            .try_for_each(|node| recovered_after_a_power_cut(node, ms(2))?.end_in(1, G, &ALL))
    });
}

#[test]
fn it_gets_its_own_number_and_only_once_the_owner_has_consented() {
    holds(|| {
        let mut stage = with_a_tail()?;
        let (user, app) = (stage.via(G), stage.app.clone());
        stage.judge_afresh();
        stage.expect_log(G, &app, &ALL[..3])?;
        let plain = Draft::new(app.ns, &app.owner, Action::change(Change::Resume { era: 1, open: true }));
        let mut send = |draft| {
            let sent = stage.send(user, draft, ms(5_000));
            stage.await_outcome(sent)
        };
        let told = send(plain.clone())?;
        let Outcome::NotYet(NotYet::Withheld { kept, .. }) = told else { return expect(false, "it is told") };
        let again = plain.naming_what_was_kept(told).expect("it may thaw");
        expect(send(Draft { since: Some(kept - 1), ..again.clone() })? == told, "no other number will do")?;
        let strangers = Draft { key: SecretKey::from_seed([9; 32]).into(), ..again.clone() };
        expect(send(strangers)? == Outcome::NotYet(NotYet::NotEntitled), "nor will another key")?;
        expect(send(again)? == Outcome::Saved(kept + 2), "the write comes before the resumption")?;
        stage.expect_log(G, &app, &ALL)
    });
}

#[test]
fn it_outlasts_restarts_and_a_move_to_other_members() {
    needs("core.catch_up_carries_what_is_withheld", WRONG_LOG, || {
        let mut stage = with_a_tail()?;
        let first = members(&stage);
        first.iter().for_each(|node| stage.restart(*node));
        stage.renew(&[A, C])?;
        stage.run_for(ms(15_000))?;
        let others = Vec::from_iter(stage.nodes().filter(|node| !first.contains(node)).take(3));
        stage.move_to(left(), &others)?;
        stage.end_in(1, G, &ALL)
    });
}

#[test]
fn it_outlasts_a_second_recovery_before_the_resumption() {
    holds(|| {
        let mut stage = with_a_tail()?;
        stage.settle()?;
        let lost = members(&stage).split_off(1);
        let backups = stage.backups(&lost)?;
        stage.renew(&lost)?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(2, G, &ALL)
    });
}

#[test]
fn it_outlasts_a_plan_that_stopped_the_survivor_and_was_made_again() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        ALL[1..].iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
        stage.run_for(ms(2))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.start(B);
        stage.run_for(ms(3_000))?;
        let first = stage.plan_with(PlanInputs::default())?;
        stage.apply_until(&first, is_clear)?;
        stage.settle()?;
        stage.recover_with(PlanInputs { earlier: vec![first.plan.proof()], ..Default::default() })?;
        stage.end_in(2, G, &ALL)
    });
}

/// A is cut off with a bid that is never saved. The others save a bid under its number if `is_overwritten`, and else
/// only a write elsewhere. Returns that number.
fn with_a_deposed_leader(is_overwritten: bool) -> Result<(Stage, Seq), Failure> {
    let mut stage = staged(two_committees(7), right())?;
    let next = stage.bid(A, "second")? + 1;
    let (user, unsaved) = (stage.via(A), stage.signed_bid("unsaved", 250_000));
    stage.isolate(&[A]);
    stage.submit(user, &unsaved, ms(500));
    stage.run_for(ms(3_000))?;
    if is_overwritten {
        stage.bid(B, "saved")?;
    } else {
        let other = stage.app_under(left());
        stage.create(B, &other)?;
    }
    stage.settle().map(|()| (stage, next))
}

#[test]
fn a_reader_that_returns_after_the_resumption_undoes_what_a_deposed_survivors_write_has_replaced() {
    const UNDOES: &str = "it undoes the lost bid";
    needs("resume-names-what-was-kept", UNDOES, || {
        let (mut stage, lost) = with_a_deposed_leader(true)?;
        stage.renew(&[B, C])?;
        stage.cut_power(A);
        stage.mend();
        stage.start(A);
        stage.settle()?;
        stage.recover()?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        stage.expect_log(G, &stage.app.clone(), &["first", "second", "unsaved"])?;
        let from = Start::After(keelway_protocol::Cursor::bare(stage.app.ns, lost, 0));
        let told = stage.read(G, Read::new(stage.app.ns).key(&stage.app.owner).start(from))?;
        expect(
            matches!(told, Err(ReadError::Diverged { recovery: Some(one), .. }) if one.kept == lost - 1),
            UNDOES,
        )
    });
}

#[test]
fn a_write_that_another_backup_shows_never_to_have_been_saved_is_left_out() {
    needs("recover.dead_tails_are_left_out", WRONG_LOG, || {
        let (mut stage, _) = with_a_deposed_leader(false)?;
        let backups = stage.backups(&[B])?;
        stage.renew(&[B, C])?;
        stage.cut_power(A);
        stage.mend();
        stage.start(A);
        stage.settle()?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, G, &["first", "second"])
    });
}

#[test]
fn a_takeover_of_a_frozen_namespace_counts_only_under_the_latest_commitment() {
    const BARRED: &str = "the replaced key is barred";
    needs("recover.replaced_recovery_keys_are_barred", BARRED, || {
        let mut stage = staged(two_committees(7), right())?;
        let (leaked, fresh) = (stage.new_key(), stage.new_key());
        let commit = |key: &SecretKey| Change::SetRecovery(Some(Owners::one(key.public()).commitment()));
        stage.change(commit(&leaked))?;
        stage.settle()?;
        stage.unnoticed(|stage| stage.change(commit(&fresh)))?;
        stage.run_for(ms(2))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.start(B);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.judge_afresh();
        let (user, ns) = (stage.via(G), stage.app.ns);
        let mut take = |key: &SecretKey| {
            let takeover = Action::change(Change::Recover(Owners::one(key.public())));
            stage.send_thaw(user, Draft::new(ns, key, takeover).in_era(1))
        };
        expect(take(&leaked)? == Outcome::NotYet(NotYet::NotEntitled), BARRED)?;
        expect(matches!(take(&fresh)?, Outcome::Saved(_)), "its successor needs no owner")
    });
}

#[test]
#[ignore = "a limit: the survivor and its backup are as they would be if nothing had been written"]
fn a_recovery_keeps_a_write_that_no_survivor_holds() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.kill(C);
        stage.bid(A, "second")?;
        stage.lose(&[A, B])?;
        stage.start(C);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.end_in(1, G, &ALL[..2])
    });
}

/// Saves these writes at once, and recovers from a member that has them in its tail.
fn recover_just_after(stage: &mut Stage, drafts: Vec<Draft>) -> Verdict {
    let user = stage.via(A);
    for sent in Vec::from_iter(drafts.into_iter().map(|draft| stage.send(user, draft, ms(5_000)))) {
        expect(matches!(stage.await_outcome(sent)?, Outcome::Saved(_)), "all are saved")?;
    }
    stage.run_for(ms(2))?;
    [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
    stage.start(B);
    stage.run_for(ms(3_000))?;
    stage.recover().map(drop)
}

#[test]
fn a_recovery_keeps_a_last_write_that_follows_a_change_of_owners() {
    const HELD: &str = "the former owner is held back";
    needs("core.successors_resume_after_a_tail", HELD, || {
        let mut stage = staged(two_committees(7), right())?;
        let (app, heir) = (stage.app.clone(), stage.new_key());
        let rotation = Action::change(Change::SetOwners(Owners::one(heir.public())));
        let drafts =
            vec![Draft::new(app.ns, &app.owner, rotation), Draft::data(app.ns, &stage.bidder, "second")];
        recover_just_after(&mut stage, drafts)?;
        stage.judge_afresh();
        let (user, resume) = (stage.via(G), Action::change(Change::Resume { era: 1, open: true }));
        let told = stage.send_thaw(user, Draft::new(app.ns, &app.owner, resume))?;
        expect(told == Outcome::NotYet(NotYet::NotEntitled), HELD)?;
        stage.app.owner = heir;
        stage.end_in(1, G, &ALL[..2])
    });
}

#[test]
fn a_deletion_erases_a_write_that_was_withheld() {
    const GONE: &str = "no disk has the payload";
    needs("core.payloads_leave_the_index", GONE, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.unnoticed(|stage| stage.bid(A, "a secret"))?;
        stage.run_for(ms(2))?;
        stage.cut_power(B);
        stage.renew(&[A, C])?;
        stage.start(B);
        stage.run_for(ms(3_000))?;
        expect(!stage.recover()?.findings.taken.withheld.is_empty(), "it is withheld")?;
        stage.settle()?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        let (user, app) = (stage.via(G), stage.app.clone());
        let sent = stage.send(
            user,
            Draft::new(app.ns, &app.owner, Action::change(Change::Delete)).in_era(1),
            ms(5_000),
        );
        expect(matches!(stage.await_outcome(sent)?, Outcome::Saved(_)), "it is deleted")?;
        stage.run_for(ms(60_000))?;
        let holds = |node: usize| {
            let memory = &stage.hosts[node].memory;
            memory.holds(b"a secret") || memory.index_files().holds(b"a secret")
        };
        expect(!stage.nodes().any(holds), GONE)
    });
}

#[test]
fn a_member_that_copies_a_resumption_behind_a_trim_withholds_nothing_more() {
    const ENDED: &str = "its backup notes nothing as withheld";
    needs("core.catch_up_heeds_a_resumption", ENDED, || {
        let mut plan = two_committees(7);
        plan.tuning.log_window_bytes = 1;
        let mut stage = staged(plan, right())?;
        stage.unnoticed(|stage| stage.bid(A, "a secret"))?;
        stage.run_for(ms(2))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.start(B);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.settle()?;
        stage.kill(B);
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        let (user, app, floor) = (stage.via(G), stage.app.clone(), stage.bid(G, "later")?);
        let trim = Draft::new(app.ns, &app.owner, Action::change(Change::Trim { floor })).in_era(1);
        let sent = stage.send(user, trim, ms(5_000));
        expect(matches!(stage.await_outcome(sent)?, Outcome::Saved(_)), "it is trimmed")?;
        stage.run_for(ms(15_000))?;
        stage.start(B);
        stage.run_for(ms(15_000))?;
        let backup = stage.take_backup(B)?;
        expect(!backup.bytes.windows(8).any(|bytes| bytes == b"a secret"), ENDED)
    });
}

#[test]
fn it_outlasts_the_ids_of_a_trimmed_log_however_late_the_owner_resumes() {
    needs("core.thaws_outlast_forgotten_ids", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        let (app, other) = (stage.app.clone(), stage.app_under(left()));
        stage.create(A, &other)?;
        let (trimmed, earlier) = (stage.signed_bid("trimmed", 60_000), stage.signed_bid("last", 30_000));
        let Outcome::Saved(seq) = stage.offer(A, &trimmed)? else { return expect(false, "it is saved") };
        stage.change(Change::Trim { floor: seq + 1 })?;
        stage.settle()?;
        let order = keelway_format::Order::in_era(0, Some(trimmed.body.id));
        let last = keelway_format::Body { order, ..earlier.body }.sign(&stage.bidder);
        let told = stage.unnoticed(|stage| stage.offer(A, &last))?;
        expect(matches!(told, Outcome::Saved(_)), "it is saved")?;
        stage.run_for(ms(2))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.start(B);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.judge_afresh();
        let user = stage.via(G);
        stage.resume(user, &other, 1, true)?;
        stage.run_for(ms(keelway_format::limits::TRIMMED_IDS_KEPT_MS + 1_800_000))?;
        // A trim elsewhere wakes the cleaner.
        let trim = Draft::new(other.ns, &other.owner, Action::change(Change::Trim { floor: 2 })).in_era(1);
        let sent = stage.send(user, trim, ms(5_000));
        stage.await_outcome(sent)?;
        stage.run_for(ms(20_000))?;
        stage.reopen(G, 1)?;
        stage.expect_log(G, &app, &["last"])
    });
}
