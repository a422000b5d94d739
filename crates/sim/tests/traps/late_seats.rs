//! A member that gets its seat on a child late, beside one that was put back from a backup.

use crate::stage::*;
use keelway_core::Command;
use keelway_sim::{Failure, ms};

/// C misses a child's birth. A's backup holds one entry more than B has, and is put back at once.
fn restore_the_longest_log() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    let child = stage.child();
    stage.cut_power(C);
    stage.carve(root(), child)?;
    stage.make_leader(child, A)?;
    stage.bid(A, "on A and B")?;
    stage.run_for(ms(6_000))?;
    stage.cut(&[A], &[B]);
    let bid = stage.signed_bid("which only A has", 60_000);
    stage.plant(A, &bid);
    stage.run_for(ms(100))?;
    let backup = stage.hosts[A].memory.backup();
    stage.restore(A, &backup);
    stage.lose_waiting();
    stage.mend();
    [A, C].into_iter().for_each(|node| stage.start(node));
    stage.run_for(ms(10_000))?;
    Ok(stage)
}

#[test]
#[ignore = "fails: the copy counts an empty replica as a second copy, and gives the member with a shorter log no vote"]
fn one_backup_with_the_longest_log_needs_no_confirming_beside_an_empty_replica() {
    holds(|| {
        let mut stage = restore_the_longest_log()?;
        stage.bid(B, "after the restore")?;
        stage.end()
    });
}

#[test]
fn one_backup_with_the_longest_log_goes_on_beside_an_empty_replica_once_it_is_confirmed() {
    holds(|| {
        let mut stage = restore_the_longest_log()?;
        stage.command(A, Command::ConfirmRestore);
        stage.bid(B, "after the restore")?;
        stage.end()
    });
}
