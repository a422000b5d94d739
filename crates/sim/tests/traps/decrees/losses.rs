//! Each kind of loss, recovered from end to end.

use super::*;
use keelway_format::{Action, Change, Retention};

#[test]
fn a_lost_majority_goes_on_from_its_survivor() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        stage.recover()?;
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn members_on_new_disks_can_sit_in_the_new_era() {
    holds(|| {
        let mut stage = staged(Plan::calm(3, &[&[A, B, C]]), root())?;
        stage.renew(&[B, C])?;
        stage.recover()?;
        stage.end_in(1, C, &["first"])
    });
}

#[test]
fn a_lost_roster_is_recovered_while_the_other_committee_goes_on() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[D, E])?;
        stage.bid(G, "second")?;
        stage.recover()?;
        stage.tell("the other committee is in era 0 still, and can move");
        stage.move_to(left(), &[A, B, G])?;
        stage.bid(G, "third")?;
        stage.expect_log(F, &stage.app.clone(), &["first", "second", "third"])?;
        stage.judge_afresh();
        stage.end()
    });
}

#[test]
fn a_whole_network_comes_back_from_backups_between_which_a_seat_moved_and_a_child_was_born() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let mut backups = stage.backups(&[A, B, D])?;
        stage.move_to(left(), &[B, C, G])?;
        stage.carve_auction()?;
        stage.bid(A, "second")?;
        stage.settle()?;
        backups.extend(stage.backups(&[G])?);
        stage.bid(A, "after every backup")?;
        stage.renew(&[A, B, C, D, E, F, G])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.move_to(left(), &[A, D, G])?;
        stage.carve_auction()?;
        stage.move_auction(&[B, C, D])?;
        stage.end_in(1, E, &["first", "second"])
    });
}

#[test]
fn a_recovered_roster_finds_its_members_in_its_seed() {
    needs("core.seeds_give_the_roster", "the roster", || {
        let mut stage = staged(Plan { latecomers: vec![D, E, F], ..Plan::calm(6, &[&[A, B, C]]) }, root())?;
        [D, E, F].into_iter().try_for_each(|node| stage.join(node, A))?;
        stage.settle()?;
        let backups = stage.backups(&[A])?;
        stage.tell("no founder is left, and the empty disks know of no other node");
        stage.lose(&[A, B, C])?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, D, &["first"])
    });
}

#[test]
fn a_second_recovery_goes_on_from_the_first() {
    holds(|| {
        let mut stage = staged(two_committees(9), right())?;
        stage.lose(&[B, C])?;
        let first = stage.recover()?;
        stage.reopen(G, 1)?;
        stage.bid(G, "second")?;
        stage.settle()?;
        let heirs = stage.heirs(&first, left());
        stage.renew(&heirs[1..])?;
        stage.recover()?;
        stage.end_in(2, G, &["first", "second"])
    });
}

#[test]
fn a_seed_carries_trims_retentions_deletions_and_the_ids_of_trimmed_writes() {
    holds(|| {
        let mut stage = staged(Plan { tickets: false, ..two_committees(7) }, right())?;
        let trimmed = stage.signed_bid("trimmed", 250_000);
        let keelway_protocol::Outcome::Saved(seq) = stage.offer(A, &trimmed)? else {
            return expect(false, "it is saved");
        };
        stage.bid(A, "second")?;
        stage.change(Change::Trim { floor: seq + 1 })?;
        let (deleted, retained, user) = (stage.app_under(left()), stage.app_under(left()), stage.via(A));
        let retention = Change::SetRetention(Retention { max_age_ms: None, max_bytes: Some(1) });
        for (app, change) in [(&deleted, Change::Delete), (&retained, retention)] {
            stage.create(A, app)?;
            stage.save(user, app.ns, &app.owner, Action::data("gone"))?;
            stage.save(user, app.ns, &app.owner, Action::change(change))?;
        }
        stage.save(user, retained.ns, &retained.owner, Action::data("kept"))?;
        stage.run_for(ms(30_000))?;
        let floors = [stage.floor(user, &deleted)?, stage.floor(user, &retained)?];
        stage.lose(&[B, C])?;
        stage.recover()?;
        let user = stage.via(G);
        let are_kept = floors == [stage.floor(user, &deleted)?, stage.floor(user, &retained)?];
        expect(are_kept && floors[1] > 2, "the floors stand")?;
        expect(
            stage.offer(G, &trimmed)? == keelway_protocol::Outcome::Saved(seq),
            "a trimmed write keeps its number",
        )?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        stage.tell("a newcomer can copy all that from the seeded members");
        stage.move_to(left(), &[D, E, G])?;
        stage.move_to(left(), &[A, F, G])?;
        let read = Read::new(stage.app.ns).key(&stage.app.owner).from(seq + 1);
        expect(stage.read(G, read)?.is_ok_and(|bids| bids == ["second"]), WRONG_LOG)?;
        stage.end()
    });
}

/// Three more bids are saved, and after `rest` the power is cut. The committee is recovered from `survivor`.
pub(super) fn recovered_after_a_power_cut(
    survivor: usize,
    rest: std::time::Duration,
) -> Result<Stage, Failure> {
    let mut stage = staged(two_committees(7), right())?;
    ["second", "third", "last"].into_iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
    stage.run_for(rest)?;
    [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
    stage.start(survivor);
    stage.run_for(ms(3_000))?;
    stage.recover()?;
    Ok(stage)
}

#[test]
fn a_survivor_that_has_crashed_since_its_last_checkpoint_gives_the_seed_every_entry() {
    needs("core.commits_are_journalled", WRONG_LOG, || {
        [A, B, C].into_iter().try_for_each(|survivor| {
            recovered_after_a_power_cut(survivor, ms(1_000))?.end_with_seed(
                1,
                G,
                &["first", "second", "third", "last"],
            )
        })
    });
}

#[test]
fn so_does_one_that_crashes_a_moment_after_the_last_write() {
    needs("core.commits_are_flushed_soon", WRONG_LOG, || {
        let all = ["first", "second", "third", "last"];
        [A, B, C]
            .into_iter()
            .try_for_each(|node| recovered_after_a_power_cut(node, ms(25))?.end_with_seed(1, G, &all))
    });
}

#[test]
fn a_survivor_archives_the_entries_that_it_does_not_know_to_be_saved() {
    needs("core.unsettled_entries_are_kept", "is archived", || {
        for survivor in [A, B, C] {
            let stage = recovered_after_a_power_cut(survivor, ms(2))?;
            let archives = stage.hosts[survivor].memory.archives();
            let lines = String::from_iter(archives.values().map(|file| String::from_utf8_lossy(file)));
            expect(
                lines.lines().count() == 1 && lines.contains(r#""data":"last""#),
                "the last bid is archived",
            )?;
            stage.end_in(1, G, &["first", "second", "third", "last"])?;
        }
        Ok(())
    });
}

#[test]
fn a_plan_is_not_applied_once_its_lost_members_are_back() {
    needs("recover.lost_nodes_are_asked_again", "plan again", || {
        let mut stage = staged(two_committees(7), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&[A, B, C])?;
        let plan = stage.plan_with(PlanInputs { backups, ..Default::default() })?;
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.bid(G, "second")?;
        let applied = stage.world.apply_plan(&plan)?;
        expect(matches!(applied, Err(keelway_recover::Error::PlanAgain(_))), "it says to plan again")?;
        stage.end()
    });
}

#[test]
fn a_second_plan_loses_nothing_to_a_first_that_stopped_before_its_seed() {
    needs("recover.sources_forget_last", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        expect(stage.heirs(&plan, left()).contains(&A), "the survivor has a seat")?;
        let stops = |world: &mut World, steps: &[&Step]| {
            world.run_for(ms(100))?;
            Ok(!steps.iter().any(|step| matches!(step, Step::Load { .. })))
        };
        expect(Meddler(&mut stage, stops).apply_plan(&plan)?.is_err(), "the tool is stopped")?;
        stage.run_for(ms(3_000))?;
        expect(stage.held(A, stage.app.ns).0 == 3, WRONG_LOG)?;
        stage.recover()?;
        stage.end_in(2, G, &["first"])
    });
}

#[test]
fn a_repeat_goes_on_though_the_members_are_silent_when_it_begins() {
    needs("recover.silence_is_no_answer", "the repeat ends well", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[B, C])?;
        let plan = stage.recover()?;
        stage.reopen(G, 1)?;
        stage.run_for(ms(1_000))?;
        let (mut heirs, mut rounds) = (stage.heirs(&plan, left()), 0..5);
        heirs.iter().for_each(|node| stage.kill(*node));
        let come_up = |world: &mut World, _: &[&Step]| {
            if rounds.next().is_none() {
                heirs.drain(..).for_each(|node| world.start(node));
            }
            Ok(true)
        };
        expect(Meddler(&mut stage, come_up).apply_plan(&plan)?.is_ok(), "the repeat ends well")?;
        stage.bid(G, "second")?;
        stage.end()
    });
}

#[test]
fn an_old_backup_brings_back_no_entry_that_has_aged_out() {
    needs("recover.expired_entries_are_not_seeded", "the floor stands", || {
        let mut stage = staged(two_committees(7), right())?;
        let retention = |ms| Change::SetRetention(Retention { max_age_ms: Some(ms), max_bytes: None });
        stage.change(retention(5_000))?;
        stage.run_for(ms(1_000))?;
        let (backups, app, user) = (stage.backups(&[A])?, stage.app.clone(), stage.via(G));
        stage.run_for(ms(60_000))?;
        let floor = stage.floor(user, &app)?;
        stage.lose(&[B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.judge_afresh();
        let user = stage.via(G);
        stage.resume(user, &app, 1, false)?;
        stage.save(user, app.ns, &app.owner, Action::change(retention(1 << 40)))?;
        stage.run_for(ms(10_000))?;
        expect(floor > 3 && stage.floor(user, &app)? >= floor, "the floor stands")
    });
}

#[test]
fn a_retired_member_is_heard_or_named_lost_like_any_other() {
    needs("recover.retired_nodes_are_awaited", "is named lost", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.lose(&[C])?;
        stage.renew(&[A, B])?;
        let user = stage.via(D);
        stage.post_standing(user, C, keelway_roster::Standing::Retired);
        stage.run_for(ms(3_000))?;
        let plan = stage.plan_with(PlanInputs::default())?;
        expect(plan.plan.decree().lost == [stage.key_of(C)], "the silent member is named lost")?;
        stage.start(C);
        let applied = stage.world.apply_plan(&plan)?;
        expect(matches!(applied, Err(keelway_recover::Error::PlanAgain(_))), "it says to plan again")?;
        stage.recover()?;
        stage.end_in(1, G, &["first"])
    });
}

#[test]
fn a_node_that_only_others_list_is_heard() {
    needs("recover.unlisted_nodes_are_heard", "is not named lost", || {
        let mut stage = staged(Plan { latecomers: vec![E], ..Plan::calm(5, &[&[A, B, C]]) }, root())?;
        let backups = stage.backups(&[A])?;
        stage.join(E, A)?;
        stage.bid(D, "second")?;
        stage.demand("D lists E", |world| world.status(D).is_some_and(|status| status.roster_size >= 2))?;
        stage.cut(&[E], &[A, B, C, D]);
        stage.renew(&[A, B, C, E])?;
        let plan = stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        expect(!plan.plan.decree().lost.contains(&stage.key_of(E)), "E is not named lost")
    });
}

/// The auction moves to A and two nodes that join after the roster's backup, and all others who knew of that lose their
/// disks. Returns those whom a first plan has the operators look for.
fn with_unknown_members() -> Result<(Stage, PlanInputs, Vec<usize>), Failure> {
    let mut stage = staged(Plan { latecomers: vec![H, I], ..two_committees(9) }, right())?;
    let backups = stage.backups(&[A, D])?;
    stage.kill(G);
    [H, I].into_iter().try_for_each(|node| stage.join(node, D))?;
    stage.move_to(left(), &[A, H, I])?;
    stage.bid(H, "second")?;
    stage.isolate(&[H, I]);
    stage.renew(&[A, B, C, D, E, F])?;
    let inputs = PlanInputs { backups, ..Default::default() };
    let known = stage.world.draft_recovery(inputs.clone())?.map_err(tool_failed)?.findings.known;
    let is_unknown = |node: &usize| {
        known.as_ref().is_some_and(|all| all.0.iter().all(|(key, _)| *key != stage.key_of(*node)))
    };
    let unknown = stage.nodes().filter(is_unknown).collect();
    Ok((stage, inputs, unknown))
}

#[test]
fn a_plan_that_may_lack_nodes_says_whom_it_knows_so_that_operators_find_the_rest() {
    needs("recover.plans_say_whom_they_know", "is found, and kept", || {
        let (mut stage, inputs, at) = with_unknown_members()?;
        expect(at.iter().all(|node| [H, I].contains(node)), "it knows the founders")?;
        let plan = stage.recover_with(PlanInputs { at, ..inputs })?;
        expect(!plan.plan.decree().replaces(&left()), "the auction's committee is found, and kept")
    });
}

#[test]
fn unknown_members_that_their_operators_switch_off_save_nothing_more_in_the_old_era() {
    needs("recover.plans_say_whom_they_know", OLD_ERA_SAVES, || {
        let (mut stage, inputs, lost) = with_unknown_members()?;
        lost.iter().for_each(|node| stage.cut_power(*node));
        stage
            .world
            .plan_recovery(PlanInputs { lost, ..inputs })?
            .map_err(tool_failed)
            .and_then(|plan| stage.apply(&plan))?;
        stage.tell("they are switched on again, and still reach only each other");
        [H, I].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(10_000))?;
        let bid = stage.signed_bid("too late", 30_000);
        expect(!matches!(stage.offer(H, &bid)?, keelway_protocol::Outcome::Saved(_)), OLD_ERA_SAVES)
    });
}

#[test]
fn a_revocation_that_the_survivor_does_not_know_to_be_saved_is_left_for_the_owners_to_repeat() {
    needs("recover.doubted_revocations_are_repeated", "the revocation", || {
        [A, B, C].into_iter().try_for_each(|survivor| {
            let mut stage = staged(two_committees(7), right())?;
            let keys = vec![stage.new_key().public()];
            stage.unnoticed(|stage| {
                stage.change(Change::Revoke { keys, grants: keelway_format::Grants::Stand })
            })?;
            stage.run_for(ms(2))?;
            [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
            let bytes = crate::stored_heads::stopped_backup(&stage, survivor).into();
            let backups = vec![Kwb { name: "stopped".into(), bytes }];
            let of_folder = stage.plan_with(PlanInputs { backups, ..Default::default() })?;
            stage.start(survivor);
            stage.run_for(ms(3_000))?;
            let counts = [of_folder, stage.recover()?].map(|plan| plan.findings.taken.revocations.len());
            expect(counts == [1, 1], "the plan has the revocation")
        })
    });
}

#[test]
fn a_reader_is_told_to_undo_a_saved_write_whose_number_a_deposed_survivor_gave_to_another() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let (user, unsaved) = (stage.via(A), stage.signed_bid("unsaved", 250_000));
        stage.isolate(&[A]);
        stage.submit(user, &unsaved, ms(500));
        stage.run_for(ms(3_000))?;
        let lost = stage.bid(B, "saved")?;
        stage.bid(B, "saved too")?;
        let (reader, read) = (stage.via(G), Read::new(stage.app.ns).key(&stage.app.owner).follow());
        let id = stage.call(reader, Command::Read(read));
        stage.demand("the reader has both", |world| world.reading(id).entries.len() as u64 > lost)?;
        stage.renew(&[B, C])?;
        stage.cut_power(A);
        stage.mend();
        stage.start(A);
        stage.settle()?;
        expect(stage.replica(A, left()).is_some_and(|a| a.unsettled_entries == 1), "A has a tail")?;
        stage.recover()?;
        stage.demand("the reader is stopped", |world| world.reading(id).end.is_some())?;
        let Some(Err(ReadError::Diverged { recovery: Some(recovery), .. })) = &stage.reading(id).end else {
            return expect(false, "it has diverged");
        };
        expect(recovery.cursor.seq == lost - 1, "it undoes both")
    });
}
