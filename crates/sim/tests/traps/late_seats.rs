//! A member that gets its seat on a child late, beside one that was put back from a backup.

use crate::stage::*;
use keelway_sim::{Failure, ms};

/// A member that is behind at all must copy, and does not replay the log.
fn forgetful() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    Stage::with(plan)
}

/// C misses a child's birth. A's backup holds one entry more than B has, and is put back at once.
fn restore_the_longest_log() -> Result<Stage, Failure> {
    let mut stage = forgetful()?;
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
fn one_backup_with_the_longest_log_needs_no_confirming_beside_an_empty_replica() {
    holds(|| {
        let mut stage = restore_the_longest_log()?;
        stage.bid(B, "after the restore")?;
        stage.end()
    });
}

/// A gets the same three votes as in the first script, since C's image leaves no trace.
#[test]
fn a_backup_and_an_image_of_before_the_birth_revive_no_child_that_has_left_them() {
    const ONCE: &str = "no number is given twice";
    holds(|| {
        let mut stage = forgetful()?;
        let (child, image) = (stage.child(), stage.hosts[C].memory.backup());
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        stage.bid(A, "on all three")?;
        stage.run_for(ms(6_000))?;
        stage.isolate(&[B]);
        stage.bid(A, "in A's backup")?;
        let backup = stage.hosts[A].memory.backup();
        stage.move_to(child, &[D, E, F])?;
        let last = stage.bid(D, "on the new members")?;
        stage.restore(A, &backup);
        stage.restore_image(C, &image);
        stage.lose_waiting();
        stage.isolate_instead(&[A, B, C]);
        [A, C].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(20_000))?;
        expect(stage.try_bid(B, "on the old members")? != keelway_protocol::Outcome::Saved(last), ONCE)
    });
}
