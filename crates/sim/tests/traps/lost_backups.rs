//! Members that hold entries of a history that a confirmed restore has lost.

use crate::lost_histories::needs_without_objections;
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Member, encode};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, World, ms};
use keelway_store::memory::Backup;

const HOLDS: &str = "it holds the saved entries";

pub fn back_up(stage: &mut Stage) -> Result<[Backup; 3], Failure> {
    stage.run_for(ms(60_000))?;
    Ok([A, B, C].map(|node| {
        stage.checkpoint(node);
        stage.hosts[node].memory.backup()
    }))
}

pub fn restore(stage: &mut Stage, backups: &[Backup]) {
    [A, B, C].into_iter().for_each(|node| stage.restore(node, &backups[node]));
    stage.lose_waiting();
    for node in [A, B, C] {
        stage.start(node);
        stage.command(node, Command::ConfirmRestore);
    }
}

pub fn bids(stage: &mut Stage, count: u64, text: &'static str) -> Verdict {
    (0..count).try_for_each(|_| stage.bid(A, text).map(drop))
}

/// All go back to before `lose` and the `lost` bids, and save others. B's data is then replaced by that from after them.
fn put_back(lose: impl FnOnce(&mut Stage) -> Verdict, lost: u64, saved: u64) -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    let earlier = back_up(&mut stage)?;
    lose(&mut stage)?;
    bids(&mut stage, lost, "lost")?;
    let later = back_up(&mut stage)?;
    restore(&mut stage, &earlier);
    bids(&mut stage, saved, "saved")?;
    stage.make_leader(root(), A)?;
    stage.run_for(ms(1_000))?;
    stage.restore(B, &later[B]);
    stage.start(B);
    Ok(stage)
}

/// A certificate takes two members that have the same entries.
fn serves_with_a(mut stage: Stage, saved: u64) -> Verdict {
    stage.run_for(ms(30_000))?;
    stage.kill(C);
    expect(stage.try_bid(A, "on A and B").is_ok_and(|got| got == Outcome::Saved(3 + saved)), HOLDS)
}

#[test]
fn a_member_whose_log_contradicts_its_leaders_copies_the_committee_afresh() {
    needs("core.lost_logs_are_discarded", HOLDS, || {
        [1, 19, 20].into_iter().try_for_each(|saved| serves_with_a(put_back(|_| Ok(()), 30, saved)?, saved))
    });
}

#[test]
fn so_does_one_that_is_too_far_behind_to_tell() {
    needs("core.no_catch_up_across_a_leap", HOLDS, || serves_with_a(put_back(|_| Ok(()), 5, 30)?, 30));
}

#[test]
fn it_copies_nothing_until_the_lost_entries_are_gone() {
    needs("core.offers_wait_for_forgetting", HOLDS, || {
        let mut stage = put_back(|_| Ok(()), 5, 30)?;
        stage.hold(B, Lane::Index);
        stage.run_for(ms(3_000))?;
        stage.release(B);
        serves_with_a(stage, 30)
    });
}

#[test]
fn a_stop_at_any_moment_leaves_none_of_the_lost_entries() {
    holds(|| {
        (0..40).try_for_each(|step| {
            let mut stage = put_back(|_| Ok(()), 5, 30)?;
            stage.run_for(ms(step * step))?;
            if step % 2 == 0 {
                stage.cut_power(B)
            } else {
                stage.kill(B)
            }
            stage.start(B);
            serves_with_a(stage, 30)
        })
    });
}

#[test]
fn nor_does_a_child_that_only_the_lost_history_had() {
    holds(|| {
        [(5, 30), (30, 5)].into_iter().try_for_each(|(lost, saved)| {
            let carve = |stage: &mut Stage| {
                let child = stage.child();
                stage.carve(root(), child)
            };
            serves_with_a(put_back(carve, lost, saved)?, saved)
        })
    });
}

/// The auction gets a committee of its own after the restore, of which B's backup knows nothing.
fn put_back_before_a_birth(index_hangs_for_ms: u64) -> Verdict {
    let mut stage = put_back(|_| Ok(()), 5, 30)?;
    let child = stage.child();
    stage.isolate(&[B]);
    stage.carve(root(), child)?;
    stage.run_for(ms(60_000))?;
    for node in [A, C] {
        stage.checkpoint(node);
        stage.restart(node);
    }
    stage.hold(B, Lane::Index);
    stage.isolate_instead(&[]);
    stage.run_for(ms(index_hangs_for_ms))?;
    stage.release(B);
    serves_with_a(stage, 30)
}

#[test]
fn a_child_takes_over_no_lost_entries_from_a_parent_that_is_discarded() {
    needs("core.parents_leave_lost_entries", HOLDS, || {
        [0, 1_000, 3_000, 10_000].into_iter().try_for_each(put_back_before_a_birth)
    });
}

#[test]
fn a_parent_that_is_discarded_forgets_nothing_of_a_sound_child() {
    needs("core.discarded_parents_spare_children", HOLDS, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.carve(root(), child)?;
        bids(&mut stage, 5, "in the child")?;
        stage.tell("only the parent's term leaps, and B's backup is from before that");
        stage.move_to(child, &[A, B, D])?;
        stage.move_to(root(), &[B, E, F])?;
        let backup = back_up(&mut stage)?;
        stage.kill(B);
        for node in [E, F] {
            stage.kill(node);
            let moved = stage.hosts[node].memory.backup();
            stage.restore(node, &moved);
            stage.start(node);
            [Command::ConfirmRestore, Command::Vouch]
                .into_iter()
                .for_each(|word| _ = stage.command(node, word));
        }
        stage.run_for(ms(60_000))?;
        for node in [E, F] {
            stage.checkpoint(node);
            stage.restart(node);
        }
        stage.restore(B, &backup[B]);
        stage.start(B);
        stage.run_for(ms(30_000))?;
        stage.kill(D);
        expect(stage.try_bid(A, "on A and B").is_ok_and(|got| got == Outcome::Saved(8)), HOLDS)
    });
}

/// D has copied lost bids when the members are restored. It is then asked to join again, under the same number.
fn newcomer_returns(has_caught_up: bool, lost: u64, saved: u64) -> Verdict {
    let mut stage = Stage::new()?;
    let earlier = back_up(&mut stage)?;
    bids(&mut stage, lost, "lost")?;
    stage.isolate(&[E]);
    let nodes = [A, D, E].map(|node| stage.key_of(node)).to_vec();
    stage.command(A, Command::Move { committee: root(), nodes });
    let has_copied = |world: &World| world.status(D).is_some_and(|d| d.counters.entries_applied > lost);
    stage.demand("D copies", has_copied)?;
    if has_caught_up {
        stage.run_for(ms(2_000))?;
    }
    restore(&mut stage, &earlier);
    stage.isolate_instead(&[]);
    expect(stage.replica(D, root()).is_some_and(|d| d.catching_up != has_caught_up), "D is so far")?;
    bids(&mut stage, saved, "saved")?;
    expect(stage.move_to(root(), &[A, C, D]).is_ok(), HOLDS)?;
    stage.run_for(ms(5_000))?;
    stage.kill(C);
    expect(stage.try_bid(A, "on A and D").is_ok_and(|got| got == Outcome::Saved(3 + saved)), HOLDS)
}

#[test]
fn a_newcomer_forgets_what_it_had_begun_to_copy_before_a_restore() {
    for (lost, saved) in [(30, 5), (5, 30)] {
        let script = || newcomer_returns(false, lost, saved);
        holds(script);
        keelway_marks::without_rule("core.copies_are_on_record", || {
            needs("core.newcomers_start_afresh", HOLDS, script)
        });
    }
}

#[test]
fn and_so_does_one_that_had_caught_up() {
    needs("core.lost_logs_are_discarded", HOLDS, || newcomer_returns(true, 30, 5));
    needs("core.no_catch_up_across_a_leap", HOLDS, || newcomer_returns(true, 5, 30));
}

#[test]
fn and_a_member_that_was_cut_off_while_the_others_were_restored_and_vouched_for() {
    needs("core.no_catch_up_across_a_leap", HOLDS, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        bids(&mut stage, 5, "lost")?;
        stage.run_for(ms(1_000))?;
        stage.isolate(&[B]);
        for node in [A, C] {
            stage.restore(node, &earlier[node]);
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
            stage.command(node, Command::Vouch);
        }
        bids(&mut stage, 30, "saved")?;
        stage.run_for(ms(1_000))?;
        [A, C].into_iter().for_each(|node| stage.checkpoint(node));
        stage.run_for(ms(60_000))?;
        [A, C].into_iter().for_each(|node| stage.restart(node));
        stage.isolate_instead(&[]);
        serves_with_a(stage, 30)
    });
}

#[test]
fn a_member_that_its_leader_has_not_reached_passes_no_lost_entries_on_as_a_witness() {
    needs("core.witnesses_share_the_history", HOLDS, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        bids(&mut stage, 30, "lost")?;
        let lost = back_up(&mut stage)?;
        restore(&mut stage, &earlier);
        bids(&mut stage, 5, "saved")?;
        stage.make_leader(root(), A)?;
        stage.run_for(ms(1_000))?;
        stage.cut(&[A], &[B]);
        for (node, backup) in [(B, &lost[B]), (C, &earlier[C])] {
            stage.restore(node, backup);
            stage.start(node);
        }
        stage.run_for(ms(3_000))?;
        stage.isolate_instead(&[]);
        [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.run_for(ms(30_000))?;
        stage.kill(B);
        expect(stage.try_bid(A, "on A and C").is_ok_and(|got| got == Outcome::Saved(8)), HOLDS)
    });
}

/// B's backup holds a child that the restored members never come to hear of.
fn put_back_with_a_lost_child(is_certified: bool, has_checkpoint: bool) -> Verdict {
    let mut stage = Stage::new()?;
    let (earlier, child) = (back_up(&mut stage)?, stage.child());
    bids(&mut stage, 5, "lost")?;
    stage.command(A, Command::Carve { prefix: child });
    stage.demand("B starts the child", |world| world.replica(B, child).is_some())?;
    if is_certified {
        bids(&mut stage, 2, "lost in the child")?;
    }
    stage.isolate(&[B]);
    stage.run_for(ms(if has_checkpoint { 60_000 } else { 10 }))?;
    let later = stage.hosts[B].memory.backup();
    restore(&mut stage, &earlier);
    stage.isolate_instead(&[]);
    bids(&mut stage, 30, "saved")?;
    stage.tell("with other members, the parent cannot bear that child again");
    stage.move_to(root(), &[A, B, D])?;
    stage.kill(C);
    stage.restore(B, &later);
    stage.start(B);
    stage.run_for(ms(30_000))?;
    stage.restart(B);
    stage.run_for(ms(5_000))?;
    expect(stage.replica(B, child).is_none(), HOLDS)?;
    stage.kill(D);
    serves_with_a(stage, 30)
}

#[test]
fn a_member_gives_up_a_child_that_its_parent_has_lost() {
    for (is_certified, has_checkpoint) in [(false, false), (false, true), (true, false), (true, true)] {
        needs("core.lost_children_are_abandoned", HOLDS, || {
            put_back_with_a_lost_child(is_certified, has_checkpoint)
        });
    }
}

/// B and C are put back from when the lost history had carved the auction out, and are confirmed beside A.
fn two_bring_a_lost_child(has_checkpoint: bool, confirmed_after_ms: u64, is_born_again: bool) -> Verdict {
    let mut stage = Stage::new()?;
    let (earlier, child) = (back_up(&mut stage)?, stage.child());
    stage.carve(root(), child)?;
    bids(&mut stage, 12, "lost")?;
    let later = if has_checkpoint {
        back_up(&mut stage)?
    } else {
        [A, B, C].map(|node| stage.hosts[node].memory.backup())
    };
    restore(&mut stage, &earlier);
    bids(&mut stage, 5, "saved")?;
    stage.make_leader(root(), A)?;
    stage.run_for(ms(1_000))?;
    if is_born_again {
        stage.tell("A starts the child, and is the only one that does");
        [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("A starts the child", |world| world.replica(A, child).is_some())?;
        stage.run_for(ms(100))?;
    }
    [B, C].into_iter().for_each(|node| stage.restore(node, &later[node]));
    [B, C].into_iter().for_each(|node| stage.release(node));
    stage.tell("the parent has lost its leader by the time that they are back");
    stage.restart(A);
    stage.lose_waiting();
    [B, C].into_iter().for_each(|node| stage.start(node));
    stage.run_for(ms(confirmed_after_ms))?;
    [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
    serves_with_a(stage, 5)
}

fn two_bring_a_lost_child_in_every_way(is_born_again: bool) -> Verdict {
    [(false, 0), (false, 20_000), (true, 0), (true, 20_000)].into_iter().try_for_each(
        |(has_checkpoint, wait_ms)| two_bring_a_lost_child(has_checkpoint, wait_ms, is_born_again),
    )
}

#[test]
fn two_copies_of_a_lost_child_get_no_third_vote() {
    needs_without_objections("core.lost_children_get_no_votes", HOLDS, || {
        two_bring_a_lost_child_in_every_way(false)
    });
}

fn propose_a_lost_child_again(mut stage: Stage) -> Verdict {
    let (earlier, child) = (back_up(&mut stage)?, stage.child());
    stage.carve(root(), child)?;
    let resent = stage.signed_bid("sent in both histories", 200_000);
    expect(stage.offer(A, &resent)? == Outcome::Saved(3), "it is saved")?;
    let later = back_up(&mut stage)?;
    restore(&mut stage, &earlier);
    bids(&mut stage, 30, "saved")?;
    expect(stage.offer(A, &resent)? == Outcome::Saved(33), "it is saved again")?;
    back_up(&mut stage)?;
    [B, C].into_iter().for_each(|node| stage.restore(node, &later[node]));
    stage.restart(A);
    stage.lose_waiting();
    [B, C].into_iter().for_each(|node| stage.start(node));
    stage.run_for(ms(20_000))?;
    [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
    serves_with_a(stage, 31)
}

#[test]
fn a_carve_out_that_is_proposed_again_spares_none_of_the_lost_childs_entries() {
    needs("core.new_carve_outs_spare_no_lost_child", HOLDS, || propose_a_lost_child_again(Stage::new()?));
}

#[test]
fn nor_does_it_in_an_offer_that_is_too_long_to_list_the_children() {
    needs("core.bare_offers_spare_no_lost_child", HOLDS, || {
        let mut plan = plan();
        plan.tuning.offer_bytes = 0;
        propose_a_lost_child_again(Stage::with(plan)?)
    });
}

#[test]
fn nor_do_they_outvote_the_child_that_is_born_again() {
    needs("core.children_inherit_the_era", HOLDS, || two_bring_a_lost_child_in_every_way(true));
}

#[test]
fn a_parent_is_not_copied_onto_a_lost_child_that_had_moved() {
    const WAITS: &str = "B takes no offer";
    needs("core.no_copy_onto_a_lost_child", WAITS, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(child, &[A, B, D])?;
        bids(&mut stage, 5, "lost")?;
        let later = back_up(&mut stage)?;
        stage.kill(D);
        restore(&mut stage, &earlier);
        bids(&mut stage, 30, "saved")?;
        stage.tell("with other members, the parent cannot bear that child again");
        stage.move_to(root(), &[A, B, E])?;
        stage.make_leader(root(), A)?;
        stage.restore(B, &later[B]);
        stage.start(B);
        stage.run_for(ms(30_000))?;
        expect(stage.replica(B, root()).is_some_and(|b| b.catching_up), WAITS)?;
        expect(stage.bid(A, "on A and E")? == 33, "the others go on")
    });
}

#[test]
fn nor_is_it_by_a_newcomer_which_would_then_hand_that_child_the_namespace() {
    const KEPT: &str = "the parent keeps the namespace";
    needs("core.children_leave_lost_entries", KEPT, || {
        let mut stage = Stage::new()?;
        let (earlier, child) = (back_up(&mut stage)?, stage.child());
        let seatless = stage.hosts[G].memory.backup();
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        bids(&mut stage, 3, "lost")?;
        stage.run_for(ms(6_000))?;
        let later = stage.hosts[D].memory.backup();
        [D, E, F].into_iter().for_each(|node| stage.kill(node));
        stage.restore(G, &seatless);
        restore(&mut stage, &earlier);
        stage.start(G);
        bids(&mut stage, 5, "saved")?;
        stage.tell("with other members, the parent cannot bear that child again");
        stage.move_to(root(), &[A, B, G])?;
        stage.restore(D, &later);
        stage.start(D);
        let nodes = [A, D, G].map(|node| stage.key_of(node)).to_vec();
        stage.command_leader(root(), Command::Move { committee: root(), nodes });
        stage.run_for(ms(10_000))?;
        let to = Some(stage.key_of(D));
        stage.command_leader(root(), Command::Transfer { committee: root(), to });
        stage.run_for(ms(10_000))?;
        expect(stage.try_bid(A, "the next").is_ok_and(|got| got == Outcome::Saved(8)), KEPT)
    });
}

/// After a restore that loses nothing, C leaves the committee.
fn restored_and_left() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    let backups = back_up(&mut stage)?;
    restore(&mut stage, &backups);
    bids(&mut stage, 1, "saved")?;
    stage.move_to(root(), &[A, B, D])?;
    stage.make_leader(root(), A)?;
    Ok(stage)
}

#[test]
fn a_seat_that_was_once_left_does_not_make_a_child_wait_for_its_stalled_parent() {
    needs("core.sound_parents_clear_old_seats", STUCK, || {
        let mut stage = restored_and_left()?;
        let child = stage.child();
        stage.move_to(root(), &[A, B, C])?;
        stage.run_for(ms(1_000))?;
        stage.kill(C);
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        [A, B].into_iter().for_each(|node| stage.kill(node));
        stage.lose_waiting();
        stage.start(C);
        stage.move_to(child, &[C, D, E])
    });
}

#[test]
fn a_leader_that_keeps_waking_a_namespace_does_not_hold_up_a_newcomers_forgetting() {
    needs("core.empty_replicas_warm_nothing", STUCK, || {
        let mut stage = restored_and_left()?;
        stage.run_for(ms(10_000))?;
        let nodes = [A, B, C].map(|node| stage.key_of(node)).to_vec();
        // The fifth member that this committee has had.
        let envelope = (root(), stage.member(A), Member { number: 4, ..stage.member(C) });
        let ns = encode(&stage.app.ns);
        stage.hold(C, Lane::Index);
        stage.command(A, Command::Move { committee: root(), nodes });
        let mut glances = 0;
        stage.insist("C catches up", |world| {
            world.forge((A, C), envelope, "Warm", &ns);
            glances += 1;
            if glances == 5 {
                world.release(C);
            }
            world.replica(C, root()).is_some_and(|c| !c.catching_up)
        })
    });
}

#[test]
fn a_newcomer_that_a_lost_history_dismissed_can_be_asked_again() {
    needs("core.spent_numbers_are_replaced", STUCK, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        stage.isolate(&[E]);
        let nodes = [A, D, E].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        stage.run_for(ms(2_000))?;
        stage.move_to(root(), &[A, B, C])?;
        stage.demand("D is dismissed", |world| world.replica(D, root()).is_none())?;
        restore(&mut stage, &earlier);
        stage.isolate_instead(&[]);
        stage.move_to(root(), &[A, B, D])?;
        expect(stage.replica(D, root()).is_some_and(|d| d.pinned), "the members are pinned")
    });
}

#[test]
fn a_voter_that_was_catching_up_when_the_others_were_lost_keeps_no_lost_entries() {
    needs("core.copies_are_on_record", HOLDS, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        stage.isolate(&[B]);
        bids(&mut stage, 30, "lost")?;
        back_up(&mut stage)?;
        [A, C].into_iter().for_each(|node| stage.restart(node));
        stage.isolate_instead(&[]);
        stage.demand("B copies", |world| world.status(B).is_some_and(|b| b.counters.entries_applied > 30))?;
        expect(stage.replica(B, root()).is_some_and(|b| b.catching_up), "B has not finished")?;
        [A, C].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        stage.lose_waiting();
        for node in [A, C] {
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        let first = stage.bid(A, "saved")?;
        bids(&mut stage, 4, "saved")?;
        serves_with_a(stage, first + 2)
    });
}
