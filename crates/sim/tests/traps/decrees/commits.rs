//! What a survivor has of its last write.

use super::*;

/// A lone bid is saved, and 25 ms later the power fails. The committee is recovered from each member alone.
fn seeds_hold_all(plan: Plan) -> Verdict {
    [A, B, C].into_iter().try_for_each(|survivor| {
        let mut stage = staged(plan.clone(), right())?;
        stage.bid(A, "last")?;
        stage.run_for(ms(25))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        stage.start(survivor);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.end_with_seed(1, G, &["first", "last"])
    })
}

#[test]
fn the_seed_has_a_write_that_a_power_cut_follows_by_a_moment() {
    needs("core.commits_are_flushed_soon", WRONG_LOG, || seeds_hold_all(two_committees(7)));
}

#[test]
fn so_it_has_if_the_networks_recoveries_keep_no_tail() {
    needs("core.commits_are_flushed_soon", WRONG_LOG, || {
        seeds_hold_all(Plan { old_nodes: vec![G], ..two_committees(7) })
    });
}

/// B has stored a saved bid, and a power cut has taken its commit. Returns backups from just before that bid.
fn cut_at_once() -> Result<(Stage, Vec<Kwb>), Failure> {
    let mut stage = staged(two_committees(7), right())?;
    let backups = stage.backups(&[B, D])?;
    stage.unnoticed(|stage| stage.bid(A, "last"))?;
    stage.run_for(ms(2))?;
    [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
    Ok((stage, backups))
}

#[test]
fn an_earlier_backup_that_lacks_only_the_survivors_tail_will_not_do() {
    const ASKS: &str = "the plan asks for the survivor's backup";
    needs("recover.holdings_cover_tails", ASKS, || {
        let (mut stage, backups) = cut_at_once()?;
        stage.start(B);
        stage.run_for(ms(3_000))?;
        let plan = stage.world.draft_recovery(PlanInputs { backups, ..Default::default() })?;
        expect(matches!(plan, Err(keelway_recover::Error::NeedsBackups(_))), ASKS)?;
        stage.recover()?;
        stage.end_in(1, G, &["first", "last"])
    });
}

#[test]
fn nor_will_one_that_lacks_only_what_an_earlier_recovery_withholds() {
    const ASKS: &str = "the plan asks for the survivor's backup";
    needs("recover.holdings_cover_tails", ASKS, || {
        let (mut stage, backups) = cut_at_once()?;
        stage.start(B);
        stage.run_for(ms(3_000))?;
        let first = stage.recover()?;
        stage.settle()?;
        let mut lost = stage.heirs(&first, left());
        lost.sort();
        lost.truncate(2);
        stage.renew(&lost)?;
        let plan = stage.world.draft_recovery(PlanInputs { backups, ..Default::default() })?;
        expect(matches!(plan, Err(keelway_recover::Error::NeedsBackups(_))), ASKS)?;
        stage.recover()?;
        stage.end_in(2, G, &["first", "last"])
    });
}
