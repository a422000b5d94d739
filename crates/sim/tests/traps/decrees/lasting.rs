//! What a recovered roster must not lose, although its backups lack it.

use super::*;
use crate::upgrades::knows_raise;

const KEPT: &str = "the version does not fall";

/// The network is raised after the roster's last backup. `then` loses the roster, and gives any more backups.
fn after_a_raise(then: impl Fn(&mut Stage) -> Result<Vec<Kwb>, Failure>) -> Verdict {
    let mut stage = staged(Plan { old_nodes: vec![G], ..two_committees(7) }, right())?;
    let mut backups = stage.backups(&[D])?;
    stage.raise(A)?;
    stage.run_for(ms(15_000))?;
    backups.extend(then(&mut stage)?);
    let plan =
        stage.world.plan_recovery(PlanInputs { backups, ..Default::default() })?.map_err(tool_failed)?;
    stage.apply(&plan)?;
    stage.run_for(ms(15_000))?;
    expect(stage.heirs(&plan, right()).into_iter().all(|node| knows_raise(&stage, node)), KEPT)
}

#[test]
fn a_recovery_repeats_a_raise_that_only_the_other_nodes_remember() {
    needs("recover.nodes_show_lasting_records", KEPT, || {
        after_a_raise(|stage| stage.renew(&[D, E, F]).map(|()| Vec::new()))
    });
}

#[test]
fn a_recovery_repeats_a_raise_that_only_another_committees_backup_shows() {
    needs("recover.backups_show_lasting_records", KEPT, || {
        after_a_raise(|stage| {
            let backups = stage.backups(&[A])?;
            stage.renew(&Vec::from_iter(stage.nodes())).map(|()| backups)
        })
    });
}
