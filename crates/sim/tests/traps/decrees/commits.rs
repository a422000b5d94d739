//! What a survivor has of its last write, whose commit may wait for a later flush.

use super::*;
use keelway_core::{JournalTail, Lane};
use keelway_format::{Action, Change, Retention, Role};
use keelway_roster::Record;

const ALL: [&str; 2] = ["first", "last"];
const SETTLED: &str = "every member knows the entry to be committed";

/// A lone bid is saved, and after `rest` every member stops. The committee is recovered from `survivor`.
fn recovered_after(
    plan: Plan,
    stop: fn(&mut Stage, usize),
    survivor: usize,
    rest: std::time::Duration,
) -> Result<Stage, Failure> {
    let mut stage = staged(plan, right())?;
    stage.bid(A, "last")?;
    stage.run_for(rest)?;
    [A, B, C].into_iter().for_each(|node| stop(&mut stage, node));
    stage.start(survivor);
    stage.run_for(ms(3_000))?;
    stage.recover().map(|_| stage)
}

fn recovered_after_a_power_cut(survivor: usize, rest: std::time::Duration) -> Result<Stage, Failure> {
    recovered_after(two_committees(7), Stage::cut_power_harshly, survivor, rest)
}

fn seeds_hold_all(recovered: impl Fn(usize) -> Result<Stage, Failure>) -> Verdict {
    [A, B, C].into_iter().try_for_each(|survivor| recovered(survivor)?.end_with_seed(1, G, &ALL))
}

#[test]
fn a_power_cut_a_moment_after_a_write_loses_nothing_by_the_resumption() {
    needs("recover.tails_are_withheld", WRONG_LOG, || {
        [A, B, C]
            .into_iter()
            .try_for_each(|node| recovered_after_a_power_cut(node, ms(25))?.end_in(1, G, &ALL))
    });
}

#[test]
fn an_earlier_backup_that_lacks_only_that_write_will_not_do() {
    const ASKS: &str = "the plan asks for the survivor's backup";
    needs("recover.plans_hear_of_every_tail", ASKS, || {
        let mut stage = staged(two_committees(7), right())?;
        let backups = stage.backups(&[B, D])?;
        stage.run_for(ms(660_000))?;
        stage.bid(A, "last")?;
        stage.run_for(ms(25))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power_harshly(node));
        stage.start(B);
        stage.run_for(ms(3_000))?;
        let plan = stage.world.draft_recovery(PlanInputs { backups, ..Default::default() })?;
        expect(matches!(plan, Err(keelway_recover::Error::NeedsBackups(_))), ASKS)?;
        stage.recover()?;
        stage.end_in(1, G, &ALL)
    });
}

#[test]
fn after_half_a_second_the_seed_has_the_write() {
    holds(|| seeds_hold_all(|node| recovered_after_a_power_cut(node, ms(525))));
}

#[test]
fn so_it_has_at_once_if_only_the_process_is_killed() {
    needs("core.commits_outlast_the_process", WRONG_LOG, || {
        seeds_hold_all(|node| recovered_after(two_committees(7), |stage, node| stage.kill(node), node, ms(5)))
    });
}

#[test]
fn so_it_has_after_a_moment_if_the_networks_recoveries_keep_no_tail() {
    for rule in ["core.commits_are_flushed_soon", "core.commits_wait_for_the_version"] {
        needs(rule, WRONG_LOG, || {
            let plan = || Plan { old_nodes: vec![G], ..two_committees(7) };
            seeds_hold_all(|node| recovered_after(plan(), Stage::cut_power_harshly, node, ms(25)))
        });
    }
}

/// The power fails 25 ms after `write`, on members that had been at rest since `prepare`.
fn is_settled(prepare: impl Fn(&mut Stage) -> Verdict, write: impl Fn(&mut Stage) -> Verdict) -> Verdict {
    let mut stage = Stage::new()?;
    stage.create(A, &stage.world.roster.clone())?;
    prepare(&mut stage)?;
    stage.settle()?;
    write(&mut stage)?;
    are_all_settled(stage)
}

fn are_all_settled(mut stage: Stage) -> Verdict {
    stage.run_for(ms(25))?;
    [A, B, C].into_iter().try_for_each(|node| {
        stage.cut_power_harshly(node);
        let tail = JournalTail::read(&stage.hosts[node].memory.disk(), stage.founding.clone(), root());
        expect(tail.is_ok_and(|tail| tail.unapplied.unsettled.is_empty()), SETTLED)
    })
}

#[test]
fn a_change_of_policy_is_flushed_as_committed() {
    needs("core.policy_commits_are_flushed", SETTLED, || {
        is_settled(
            |_| Ok(()),
            |stage| {
                let keys = vec![stage.new_key().public()];
                stage.change(Change::Grant { role: Role::Reader, keys }).map(drop)
            },
        )
    });
}

#[test]
fn so_is_an_entry_of_the_roster() {
    holds(|| {
        is_settled(
            |_| Ok(()),
            |stage| {
                let (user, roster, operator) =
                    (stage.via(A), stage.roster.ns, stage.operator_keys[A].clone());
                stage.save(user, roster, &operator, Record::Version(1).action()).map(drop)
            },
        )
    });
}

#[test]
fn so_is_a_write_that_closely_follows_another() {
    needs("core.streams_commits_are_flushed", SETTLED, || {
        is_settled(|_| Ok(()), |stage| (0..2).try_for_each(|_| stage.bid(A, "in a stream").map(drop)))
    });
}

#[test]
fn so_is_a_heavy_batch() {
    needs("core.heavy_commits_are_flushed", SETTLED, || {
        is_settled(
            |_| Ok(()),
            |stage| {
                let (user, app) = (stage.via(A), stage.app.clone());
                stage.save(user, app.ns, &app.owner, Action::data(vec![7; 100_000])).map(drop)
            },
        )
    });
}

#[test]
fn so_is_a_write_to_a_namespace_that_may_forget_its_ids() {
    let retention = Retention { max_age_ms: None, max_bytes: Some(1 << 20) };
    for change in [Change::SetRetention(retention), Change::Trim { floor: 2 }] {
        needs("core.trimmed_commits_are_flushed", SETTLED, || {
            is_settled(|stage| stage.change(change.clone()).map(drop), |stage| stage.bid(A, "last").map(drop))
        });
    }
}

#[test]
fn so_is_any_write_until_a_checkpoint_shows_the_raised_version() {
    needs("core.commits_wait_for_the_version", SETTLED, || {
        let mut stage = crate::upgrades::rolled()?;
        [A, B, C].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        stage.raise(A)?;
        stage.run_for(ms(500))?;
        stage.bid(A, "last")?;
        are_all_settled(stage)
    });
}
