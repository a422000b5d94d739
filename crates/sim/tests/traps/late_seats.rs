//! A member that gets its seat on a child late, beside one that was put back from a backup.

use crate::lost_twice::forgetful;
use crate::stage::*;
use keelway_core::Command;
use keelway_sim::{Failure, World, ms};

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

#[test]
fn a_confirmed_member_of_before_the_birth_confirms_no_other_backup() {
    const WAITS: &str = "two backups wait until both are confirmed";
    needs("raft.empty_replicas_confirm_no_copy", WAITS, || {
        let mut stage = forgetful()?;
        let (child, unborn) = (stage.child(), stage.hosts[C].memory.backup());
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        stage.bid(A, "on all three")?;
        stage.run_for(ms(6_000))?;
        stage.cut(&[A, C], &[B]);
        stage.bid(A, "in A's backup")?;
        let backup = stage.hosts[A].memory.backup();
        stage.bid(A, "in neither backup")?;
        stage.restore(A, &backup);
        stage.restore(C, &unborn);
        stage.lose_waiting();
        stage.mend();
        [A, C].into_iter().for_each(|node| stage.start(node));
        stage.command(C, Command::ConfirmRestore);
        let is_led = stage.run_until(ms(30_000), |world| world.leader(child).is_some())?;
        expect(!is_led, WAITS)
    });
}

#[test]
fn one_lost_backup_revives_no_move_with_the_votes_of_nodes_that_came_back_from_images() {
    const UNDONE: &str = "the move stays undone";
    needs("raft.empty_replicas_confirm_no_copy", UNDONE, || {
        let mut stage = Stage::new()?;
        let images = Vec::from_iter(stage.hosts.iter().map(|host| host.memory.backup()));
        stage.move_to(root(), &[D, E, F])?;
        stage.run_for(ms(6_000))?;
        let lost = stage.hosts[D].memory.backup();
        stage.nodes().for_each(|node| stage.restore_image(node, &images[node]));
        stage.lose_waiting();
        stage.nodes().for_each(|node| stage.start(node));
        stage.bid(A, "after the restore")?;
        stage.restore(D, &lost);
        stage.start(D);
        let is_led = |world: &World| world.replica(D, root()).is_some_and(|one| one.leads);
        expect(!stage.run_until(ms(30_000), is_led)?, UNDONE)
    });
}

#[test]
fn nor_with_a_gated_member_that_has_saved_writes_since_its_image() {
    const WAITS: &str = "the log that lacks a saved write is not elected";
    needs("raft.empty_replicas_confirm_no_copy", WAITS, || {
        let mut stage = Stage::new()?;
        let images = Vec::from_iter(stage.hosts.iter().map(|host| host.memory.backup()));
        stage.move_to(root(), &[A, B, D])?;
        [B, A, B, A, B].into_iter().try_for_each(|node| stage.make_leader(root(), node))?;
        stage.run_for(ms(6_000))?;
        let lost = stage.hosts[B].memory.backup();
        stage.nodes().for_each(|node| stage.restore_image(node, &images[node]));
        stage.lose_waiting();
        stage.nodes().for_each(|node| stage.start(node));
        stage.bid(A, "after the restore")?;
        stage.run_for(ms(1_000))?;
        stage.restore(B, &lost);
        stage.start(B);
        let is_led = |world: &World| world.replica(B, root()).is_some_and(|one| one.leads);
        expect(!stage.run_until(ms(30_000), is_led)?, WAITS)
    });
}

/// A gets the same three votes as in the first script, since C's image leaves no trace.
#[test]
fn a_backup_and_an_image_of_before_the_birth_revive_no_child_that_has_left_them() {
    const ONCE: &str = "no number is given twice";
    needs("raft.empty_replicas_confirm_no_copy", ONCE, || {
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
