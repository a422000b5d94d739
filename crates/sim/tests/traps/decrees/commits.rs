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
