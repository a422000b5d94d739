//! Recoveries that meet more than one history: a committee that lives, and the backups of an era that was replaced.

use super::*;
use keelway_format::Action;
use keelway_recover::Error;
use keelway_roster::{Record, Standing};
use keelway_store::memory::Backup;

const YEAR_MS: i64 = 365 * 86_400_000;

fn disks(stage: &Stage) -> Vec<Backup> {
    stage.hosts.iter().map(|host| host.memory.backup()).collect()
}

/// Starts each node on a copy of the disk that it had at the moment which `moment_of` gives.
fn put_back<'a>(stage: &mut Stage, nodes: &[usize], moment_of: impl Fn(usize) -> &'a [Backup]) -> Verdict {
    nodes.iter().for_each(|node| stage.restore(*node, &moment_of(*node)[*node]));
    nodes.iter().for_each(|node| stage.start(*node));
    stage.run_for(ms(3_000))
}

#[test]
fn a_second_recovery_outranks_one_that_it_has_not_heard_of_and_whose_clocks_were_fast() {
    needs("recover.stewards_remember", "its era is the later", || {
        let mut stage = staged(Plan::calm(7, &[&[A, B, C]]), root())?;
        let before = disks(&stage);
        stage.nodes().for_each(|node| stage.hosts[node].clock_ms = YEAR_MS);
        put_back(&mut stage, &[A, B, C, D, E, F, G], |_| &before)?;
        let first = stage.recover()?;
        stage.reopen(A, 1)?;
        stage.bid(A, "in the first recovery")?;
        stage.settle()?;
        let witness = stage.heirs(&first, root())[0];
        stage.tell("one of its members is switched off, and all other nodes go back to before it");
        stage.kill(witness);
        stage.nodes().for_each(|node| stage.hosts[node].clock_ms = 0);
        let others = Vec::from_iter(stage.nodes().filter(|node| *node != witness));
        put_back(&mut stage, &others, |_| &before)?;
        let second =
            stage.recover_with(PlanInputs { earlier: vec![first.plan.proof()], ..Default::default() })?;
        expect(second.plan.decree().era == 2, "its era is the later")?;
        stage.start(witness);
        stage.run_for(ms(3_000))?;
        stage.end_in(2, witness, &["first"])
    });
}

#[test]
fn a_longer_backup_of_the_replaced_history_does_not_undo_a_recovery() {
    needs("recover.resume_outranks_size", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        let early = stage.backups(&[A])?;
        (0..5).try_for_each(|_| stage.bid(A, "lost").map(drop))?;
        stage.settle()?;
        let late = stage.backups(&[A])?;
        stage.renew(&[A, B, C])?;
        let first = stage.recover_with(PlanInputs { backups: early, ..Default::default() })?;
        stage.reopen(D, 1)?;
        stage.bid(D, "second")?;
        stage.settle()?;
        let heirs = stage.heirs(&first, left());
        let backups = [late, stage.backups(&heirs[..1])?].concat();
        stage.renew(&heirs)?;
        stage.recover_with(PlanInputs {
            backups,
            earlier: vec![first.plan.proof()],
            ..Default::default()
        })?;
        stage.end_in(2, D, &["first", "second"])
    });
}

#[test]
fn no_plan_overrides_a_committee_that_lives() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let before = disks(&stage);
        stage.move_to(left(), &[E, F, G])?;
        stage.bid(E, "second")?;
        stage.tell("the former members are put back, and the stewards take them for the committee");
        put_back(&mut stage, &[A, B, C], |_| &before)?;
        let inputs = PlanInputs { backups: stage.backups(&[A, B, C])?, ..Default::default() };
        let planned = stage.world.plan_recovery(inputs.clone())?;
        expect(matches!(planned, Err(Error::NothingLost)), "nothing is lost")?;
        for lost in [vec![], vec![E, F, G]] {
            let planned =
                stage.world.plan_recovery(PlanInputs { lost, replace: vec![left()], ..inputs.clone() })?;
            expect(matches!(planned, Err(Error::Certifies(_))), "the committee cannot be given up")?;
        }
        stage.expect_log(A, &stage.app.clone(), &["first", "second"])?;
        stage.end()
    });
}

/// Each node comes back from before a move and a birth that a recovery has undone, from after them, or from that
/// recovery. One decree brings each such mix back.
#[test]
fn any_mix_of_two_histories_disks_needs_one_decree() {
    for mix in [[1, 1, 1, 1, 1, 1, 1], [0, 1, 1, 0, 1, 0, 1], [1, 2, 0, 1, 2, 0, 1], [2, 2, 2, 1, 1, 1, 0]] {
        holds(|| {
            let (mut stage, all) = (staged(Plan::calm(7, &[&[A, B, C]]), root())?, [A, B, C, D, E, F, G]);
            let before = disks(&stage);
            stage.move_to(root(), &[B, C, D])?;
            stage.world.carve(root(), stage.child())?;
            stage.move_auction(&[E, F, G])?;
            stage.bid(A, "undone")?;
            stage.settle()?;
            let undone = disks(&stage);
            put_back(&mut stage, &all, |_| &before)?;
            let first = stage.recover()?;
            stage.reopen(A, 1)?;
            stage.bid(A, "second")?;
            stage.settle()?;
            let has_resumed = stage.heirs(&first, root()).into_iter().any(|node| mix[node] == 2);
            let moments = [before, undone, disks(&stage)];
            put_back(&mut stage, &all, |node| &moments[mix[node]])?;
            stage.recover_with(PlanInputs { earlier: vec![first.plan.proof()], ..Default::default() })?;
            stage.move_to(root(), &[A, D, G])?;
            stage.end_in(2, E, &["first", if has_resumed { "second" } else { "undone" }])
        });
    }
}

#[test]
fn a_former_member_of_a_longer_roster_stops_reading_it() {
    needs("core.held_rosters_may_shrink", "keeps flushing", || {
        let mut stage = staged(two_committees(7), right())?;
        let (backups, user, operator) = (stage.backups(&[D])?, stage.via(D), stage.operator_keys[G].clone());
        let record: Action = Record::Standing(stage.key_of(G), Standing::Serving).action();
        (0..20).try_for_each(|_| {
            stage.world.save(user, stage.world.network(), &operator, record.clone()).map(drop)
        })?;
        stage.settle()?;
        stage.lose(&[D])?;
        stage.renew(&[E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.start(D);
        stage.judge_afresh();
        stage.end()
    });
}
