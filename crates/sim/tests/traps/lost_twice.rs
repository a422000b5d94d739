//! What random restores still find. Most take a second restore, or a backup of a history that the first has lost.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Handover, Prefix, decode};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Plan, ms};
use keelway_store::memory::Backup;

/// A member that is behind at all must copy, and does not replay the log.
pub fn forgetful() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    Stage::with(plan)
}

pub fn back_up(stage: &mut Stage) -> Result<Vec<Backup>, Failure> {
    stage.run_for(ms(6_000))?;
    Ok(stage.hosts.iter().map(|host| host.memory.backup()).collect())
}

pub fn restore(stage: &mut Stage, nodes: &[usize], backups: &[Backup]) {
    nodes.iter().for_each(|node| stage.restore(*node, &backups[*node]));
    for node in nodes {
        stage.start(*node);
        stage.command(*node, Command::ConfirmRestore);
    }
}

/// All nodes go back to before `lose`, and save entry 3. Returns the backups from after `lose`.
pub fn undo(stage: &mut Stage, lose: impl FnOnce(&mut Stage) -> Verdict) -> Result<Vec<Backup>, Failure> {
    let earlier = back_up(stage)?;
    lose(stage)?;
    let lost = back_up(stage)?;
    restore(stage, &[A, B, C, D, E, F, G], &earlier);
    stage.bid(A, "saved")?;
    stage.run_for(ms(10_000))?;
    Ok(lost)
}

pub fn keeps_the_bid(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(30_000))?;
    expect(stage.try_bid(A, "the next")? == Outcome::Saved(4), "the saved bid is kept")
}

#[test]
#[ignore = "fails: backups that know an undone move never follow the third member, and the committee waits"]
fn two_backups_of_an_undone_move_go_on_from_the_third_members_log() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[B, C, D]))?;
        restore(&mut stage, &[B, C], &lost);
        keeps_the_bid(&mut stage)
    });
}

#[test]
#[ignore = "fails: backups of a lost child do not join its namesake, which has other members, so the committee waits"]
fn nor_do_two_of_a_lost_child_that_had_another_third_member() {
    holds(|| {
        let mut stage = Stage::new()?;
        let child = stage.child();
        let lost = undo(&mut stage, |stage| stage.carve(root(), child))?;
        stage.move_to(root(), &[B, C, D])?;
        stage.carve(root(), child)?;
        stage.run_for(ms(6_000))?;
        restore(&mut stage, &[B, C], &lost);
        stage.command(A, Command::ConfirmRestore);
        keeps_the_bid(&mut stage)
    });
}

#[test]
#[ignore = "fails: newcomers learn the undone move from the backup, and give up their seats"]
fn newcomers_that_one_backup_has_told_of_an_undone_move_can_still_be_seated() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[B, F, G]))?;
        stage.make_leader(root(), A)?;
        stage.take_letters();
        stage.restore(B, &lost[B]);
        stage.start(B);
        stage.run_for(ms(5_000))?;
        let chains = stage.take_letters().into_iter().filter(|one| one.kind == "Chain");
        let chain: Vec<Handover> =
            decode(&chains.max_by_key(|one| one.body.len()).expect("B tells").body).expect("a chain");
        [D, E].into_iter().for_each(|node| stage.say(B, node, "Chain", &chain));
        stage.move_to(root(), &[A, D, E])?;
        keeps_the_bid(&mut stage)
    });
}

fn carved_since(stage: &mut Stage) -> Result<(Vec<Backup>, Prefix), Failure> {
    let (earlier, child) = (back_up(stage)?, stage.child());
    stage.carve(root(), child)?;
    stage.make_leader(child, A)?;
    stage.bid(A, "saved")?;
    stage.run_for(ms(1_000))?;
    Ok((earlier, child))
}

#[test]
#[ignore = "fails: the parent's log has the birth on record, so nobody bears the child again"]
fn a_child_goes_on_when_its_last_holder_is_restored_before_another_has_copied_it() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (earlier, child) = carved_since(&mut stage)?;
        restore(&mut stage, &[B], &earlier);
        stage.demand("B is admitted", |world| world.replica(B, child).is_some())?;
        stage.hold(B, Lane::Index);
        stage.run_for(ms(100))?;
        restore(&mut stage, &[A, C], &earlier);
        stage.kill(B);
        stage.release(B);
        stage.start(B);
        stage.command(B, Command::ConfirmRestore);
        stage.bid(A, "after both").map(drop)
    });
}

#[test]
fn a_child_whose_other_members_are_restored_to_before_its_birth_leaps() {
    needs("raft.empty_copies_ask_for_a_leap", "its term tells the histories apart", || {
        let mut stage = forgetful()?;
        let (earlier, child) = carved_since(&mut stage)?;
        stage.checkpoint(A);
        stage.cut_power(A);
        stage.bid(B, "which only B and C have")?;
        [B, C].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.tell("the parent waits for so long that the others get empty replicas of the child");
        stage.run_for(ms(30_000))?;
        [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.bid(A, "under the same number")?;
        expect(
            stage.replica(A, child).is_some_and(|a| a.term > 1 << 20),
            "its term tells the histories apart",
        )
    });
}

#[test]
fn a_member_that_was_confirmed_long_ago_and_has_only_missed_a_birth_asks_for_no_leap() {
    const STAYS: &str = "the child's term stays in its era";
    needs("raft.missed_births_need_no_leap", STAYS, || {
        let mut stage = forgetful()?;
        undo(&mut stage, |_| Ok(()))?;
        stage.make_leader(root(), A)?;
        let (era, child) = (stage.term(A), stage.child());
        stage.isolate(&[C]);
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        stage.bid(A, "in the child")?;
        stage.run_for(ms(10_000))?;
        stage.kill(A);
        stage.isolate_instead(&[]);
        stage.bid(B, "with the vote of C")?;
        expect(stage.replica(B, child).is_some_and(|b| b.term < era + 100), STAYS)
    });
}

#[test]
#[ignore = "fails: a lost child is given up only while it is gated, and its parent's copy waits for its namespace"]
fn a_member_that_is_vouched_for_gives_up_a_lost_child() {
    holds(|| {
        let mut stage = forgetful()?;
        let child = stage.child();
        let mut lost = Vec::new();
        undo(&mut stage, |stage| {
            stage.carve(root(), child)?;
            stage.bid(A, "lost")?;
            lost.extend(stage.hosts.iter().map(|host| host.memory.backup()));
            Ok(())
        })?;
        stage.make_leader(root(), A)?;
        stage.wipe(C);
        stage.kill(B);
        stage.restart(A);
        restore(&mut stage, &[B], &lost);
        stage.run_for(ms(30_000))?;
        [A, B].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
        keeps_the_bid(&mut stage)
    });
}

const ONCE: &str = "no number is given twice";

/// The lost history carves the auction out. The present one keeps it in the parent, which moves to `members` and
/// saves entry 4.
fn parent_leaves_a_lost_child(
    founders: &[usize],
    members: &[usize],
) -> Result<(Stage, Vec<Backup>), Failure> {
    let mut stage = Stage::with(Plan::calm(7, &[founders]))?;
    let child = stage.child();
    let lost = undo(&mut stage, |stage| stage.carve(root(), child))?;
    stage.move_to(root(), members)?;
    stage.bid(members[0], "on the new members")?;
    Ok((stage, lost))
}

/// Whatever the operator says to `copies`, entry 5 is the next, and `member` gives it.
fn stay_apart(stage: &mut Stage, copies: &[usize], member: usize) -> Verdict {
    for word in [Command::ConfirmRestore, Command::Vouch] {
        copies.iter().for_each(|node| _ = stage.command(*node, word.clone()));
        stage.run_for(ms(5_000))?;
        expect(!matches!(stage.try_bid(copies[0], "on the copies")?, Outcome::Saved(..=4)), ONCE)?;
    }
    expect(matches!(stage.try_bid(member, "the next")?, Outcome::Saved(5..)), "the others go on")
}

#[test]
fn backups_of_a_lost_child_do_not_go_on_beside_a_parent_that_has_left_them() {
    let cases: [(&[usize], &[usize], &[usize]); 3] =
        [(&[A], &[D], &[A]), (&[A, B, C], &[D, E, F], &[A, B, C]), (&[A, B, C], &[D, E, F], &[B])];
    for (founders, members, copies) in cases {
        needs("core.copies_invite_objections", ONCE, || {
            let (mut stage, lost) = parent_leaves_a_lost_child(founders, members)?;
            restore(&mut stage, copies, &lost);
            stay_apart(&mut stage, copies, D)
        });
    }
}

/// B comes back while the present members are cut off, so it has the others admitted before anybody objects.
#[test]
fn nor_does_one_of_them_with_the_votes_of_empty_replicas() {
    needs("raft.overtaken_copies_do_not_stand", ONCE, || {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A, B, C], &[D, E, F])?;
        let child = stage.child();
        stage.isolate(&[A, B, C]);
        stage.restore(B, &lost[B]);
        stage.start(B);
        stage.demand("B admits the others", |world| {
            [A, C].iter().all(|one| world.replica(*one, child).is_some())
        })?;
        stage.isolate_instead(&[]);
        stay_apart(&mut stage, &[B], D)
    });
}

#[test]
fn nor_do_they_beside_a_namesake_on_other_members() {
    needs("core.copies_invite_objections", ONCE, || {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A, B, C], &[D, E, F])?;
        let child = stage.child();
        stage.carve(root(), child)?;
        restore(&mut stage, &[A, B, C], &lost);
        stay_apart(&mut stage, &[A, B, C], D)
    });
}

#[test]
fn nor_do_the_members_of_an_undone_move_beside_those_that_they_replaced() {
    needs("core.copies_invite_objections", ONCE, || {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[D, E, F]))?;
        stage.bid(A, "on the restored members")?;
        restore(&mut stage, &[D, E, F], &lost);
        stay_apart(&mut stage, &[D, E, F], A)
    });
}

#[test]
fn nor_does_one_of_them_whether_it_has_a_seat_at_present_or_not() {
    for (members, copy) in [([C, D, E], C), ([D, E, F], D)] {
        const UNSEATED: &str = "E is told nothing of the undone move";
        needs("core.objections_stop_admissions", UNSEATED, || {
            let mut stage = Stage::new()?;
            let lost = undo(&mut stage, |stage| stage.move_to(root(), &members))?;
            stage.make_leader(root(), A)?;
            stage.bid(A, "on the restored members")?;
            restore(&mut stage, &[copy], &lost);
            stay_apart(&mut stage, &[copy], A)?;
            expect(stage.replica(E, root()).is_none(), UNSEATED)
        });
    }
}

#[test]
fn a_node_that_starts_just_before_the_confirmation_can_still_object() {
    needs("core.confirmations_ask_again", ONCE, || {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A], &[D])?;
        stage.kill(D);
        stage.restore(A, &lost[A]);
        stage.start(A);
        stage.run_for(ms(5_000))?;
        stage.lose_waiting();
        stage.start(D);
        stay_apart(&mut stage, &[A], D)
    });
}

#[test]
fn copies_that_are_vouched_for_at_once_still_wait_for_a_slow_objection() {
    needs("core.vouched_copies_await_objections", ONCE, || {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A], &[D])?;
        stage.hosts[D].withholds = vec!["Objections"];
        restore(&mut stage, &[A], &lost);
        stage.command(A, Command::Vouch);
        stage.run_for(ms(400))?;
        stage.hosts[D].withholds = Vec::new();
        stay_apart(&mut stage, &[A], D)
    });
}

#[test]
fn an_objection_outlasts_its_node_until_the_operator_confirms_again() {
    holds(|| {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A], &[D])?;
        let child = stage.child();
        restore(&mut stage, &[A], &lost);
        stage.run_for(ms(1_000))?;
        stage.kill(D);
        stage.run_for(ms(120_000))?;
        expect(stage.replica(A, child).is_some_and(|a| a.copied && !a.leads), "the copy waits, and says so")?;
        stage.command(A, Command::ConfirmRestore);
        expect(stage.bid(A, "from the backup")? == 3, "it goes on")
    });
}

#[test]
fn nor_do_two_beside_a_namesake_whose_third_member_goes_down_after_the_confirmation() {
    needs("core.copies_invite_objections", ONCE, || {
        let (mut stage, lost) = parent_leaves_a_lost_child(&[A, B, C], &[B, C, D])?;
        let child = stage.child();
        stage.carve(root(), child)?;
        let present = back_up(&mut stage)?;
        restore(&mut stage, &[A, B, C], &lost);
        stage.run_for(ms(10_000))?;
        stage.kill(D);
        stage.run_for(ms(60_000))?;
        expect(!matches!(stage.try_bid(B, "on the copies")?, Outcome::Saved(..=4)), ONCE)?;
        stage.tell("the operator does as the log says");
        stage.start(D);
        restore(&mut stage, &[A, B, C], &present);
        expect(stage.bid(B, "the next")? > 4, ONCE)
    });
}

#[test]
fn a_follower_that_has_learned_a_lost_birth_hands_it_no_namespace_after_a_move() {
    needs("core.moves_forget_lost_births", "the saved bid is kept", || {
        let mut stage = Stage::new()?;
        let (child, mut birth) = (stage.child(), Vec::<Handover>::new());
        undo(&mut stage, |stage| {
            stage.carve(root(), child)?;
            stage.take_letters();
            stage.bid(G, "lost")?;
            let told = stage.take_letters().into_iter().find(|one| one.kind == "Chain" && one.to == G);
            birth = decode(&told.expect("G is told").body).expect("a chain");
            Ok(())
        })?;
        stage.make_leader(root(), A)?;
        stage.say(G, B, "Chain", &birth);
        stage.run_for(ms(1_000))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), B)?;
        keeps_the_bid(&mut stage)
    });
}

/// B and C come back from an undone move, and tell D of it before A can object. Returns the backups from before it.
fn wait_beside_a() -> Result<(Stage, Vec<Backup>), Failure> {
    let mut stage = Stage::new()?;
    let earlier = back_up(&mut stage)?;
    let lost = undo(&mut stage, |stage| stage.move_to(root(), &[B, C, D]))?;
    stage.bid(A, "the second")?;
    stage.isolate(&[A]);
    for node in [B, C] {
        stage.restore(node, &lost[node]);
        stage.start(node);
    }
    stage.demand("D is admitted", |world| world.replica(D, root()).is_some())?;
    stage.isolate_instead(&[]);
    [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
    stage.run_for(ms(10_000))?;
    Ok((stage, earlier))
}

fn a_keeps_its_log(mut stage: Stage) -> Verdict {
    stage.run_for(ms(40_000))?;
    expect(!matches!(stage.try_bid(B, "on the copies")?, Outcome::Saved(..=4)), ONCE)?;
    expect(stage.replica(A, root()).is_some_and(|a| a.applied > 0), ONCE)
}

#[test]
fn earlier_backups_do_not_adopt_the_undone_move_beside_a_member_that_they_know() {
    needs("core.copies_invite_objections", ONCE, || {
        let (mut stage, earlier) = wait_beside_a()?;
        restore(&mut stage, &[B, C], &earlier);
        a_keeps_its_log(stage)
    });
}

#[test]
fn nor_does_a_copy_go_on_once_one_of_them_has_introduced_that_member() {
    needs("core.copies_invite_objections", ONCE, || {
        let (mut stage, earlier) = wait_beside_a()?;
        restore(&mut stage, &[B], &earlier);
        a_keeps_its_log(stage)
    });
}

#[test]
fn copies_that_are_vouched_for_do_not_pass_over_a_member_that_has_missed_no_restore() {
    let script = |is_c_apart| {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        undo(&mut stage, |_| Ok(()))?;
        stage.restart(A);
        [B, C].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        if is_c_apart {
            stage.cut(&[A], &[C]);
        }
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(5_000))?;
        stage.hosts[A].withholds = vec!["Raft"];
        for word in [Command::ConfirmRestore, Command::Vouch] {
            [B, C].into_iter().for_each(|node| _ = stage.command(node, word.clone()));
        }
        expect(stage.try_bid(B, "while A is slow")? != Outcome::Saved(3), ONCE)?;
        stage.hosts[A].withholds = Vec::new();
        stage.isolate_instead(&[]);
        expect(stage.bid(A, "the next")? > 3, ONCE)
    };
    needs("core.colleagues_object_too", ONCE, || script(false));
    needs("core.objections_bind_voters", ONCE, || script(true));
}

#[test]
fn a_newcomer_that_a_second_restore_leaves_behind_does_not_object() {
    needs("core.only_voters_object", STUCK, || {
        let mut stage = Stage::new()?;
        let earlier = back_up(&mut stage)?;
        undo(&mut stage, |_| Ok(()))?;
        stage.isolate(&[E]);
        let nodes = [A, D, E].map(|node| stage.key_of(node)).to_vec();
        stage.command_leader(root(), Command::Move { committee: root(), nodes });
        stage.demand("D has copied", |world| world.replica(D, root()).is_some_and(|d| !d.catching_up))?;
        restore(&mut stage, &[A, B, C], &earlier);
        stage.bid(A, "after both").map(drop)
    });
}

/// The lost history carves the auction out and moves it to `members`. The parent keeps it, and saves entry 4.
fn parent_keeps_a_lost_child(members: &[usize]) -> Result<(Stage, Vec<Backup>), Failure> {
    let mut stage = Stage::new()?;
    let child = stage.child();
    let lost = undo(&mut stage, |stage| {
        stage.carve(root(), child)?;
        stage.move_to(child, members)
    })?;
    stage.make_leader(root(), A)?;
    stage.bid(A, "the second")?;
    Ok((stage, lost))
}

/// The copies tell A of the birth before they are confirmed, which ends any objection that it does not repeat.
fn tell_and_confirm(stage: &mut Stage, copies: &[usize], lost: &[Backup]) -> Verdict {
    copies.iter().for_each(|node| stage.restore(*node, &lost[*node]));
    copies.iter().for_each(|node| stage.start(*node));
    stage.run_for(ms(8_000))?;
    copies.iter().for_each(|node| _ = stage.command(*node, Command::ConfirmRestore));
    stage.run_for(ms(8_000))?;
    expect(!matches!(stage.try_bid(copies[0], "on the copies")?, Outcome::Saved(..=4)), ONCE)
}

#[test]
fn a_parent_that_has_no_leader_objects_to_a_child_that_it_is_to_bear_again() {
    for copies in [&[D][..], &[D, E]] {
        needs("core.parents_object_until_the_rebirth", ONCE, || {
            let (mut stage, lost) = parent_keeps_a_lost_child(&[D, E, F])?;
            [B, C].into_iter().for_each(|node| stage.kill(node));
            stage.run_for(ms(8_000))?;
            tell_and_confirm(&mut stage, copies, &lost)?;
            [B, C].into_iter().for_each(|node| stage.start(node));
            expect(stage.bid(A, "the next")? > 4, ONCE)
        });
    }
}

#[test]
fn so_does_one_whose_leader_has_proposed_that_and_cannot_commit_it() {
    needs("core.parents_object_until_the_rebirth", ONCE, || {
        let (mut stage, lost) = parent_keeps_a_lost_child(&[B, C, D])?;
        let present = back_up(&mut stage)?;
        stage.hosts[A].withholds = vec!["Offer", "BareOffer"];
        tell_and_confirm(&mut stage, &[B, C, D], &lost)?;
        stage.hosts[A].withholds = Vec::new();
        stage.run_for(ms(20_000))?;
        expect(!matches!(stage.try_bid(A, "meanwhile")?, Outcome::Saved(..=4)), ONCE)?;
        stage.tell("the operator does as the log says");
        restore(&mut stage, &[B, C, D], &present);
        expect(stage.bid(A, "the next")? > 4, ONCE)
    });
}

#[test]
#[ignore = "fails: the backup goes on, and the present members give way to its leader"]
fn present_members_keep_their_writes_when_a_backup_was_confirmed_while_they_were_cut_off() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| stage.move_to(root(), &[D, E, F]))?;
        stage.bid(A, "the second")?;
        stage.isolate(&[A, B, C]);
        restore(&mut stage, &[D, E, F], &lost);
        stage.run_for(ms(10_000))?;
        stage.isolate_instead(&[]);
        stage.run_for(ms(30_000))?;
        expect(stage.try_bid(A, "the next")? == Outcome::Saved(5), "the saved bids are kept")
    });
}

/// B and C come back from before a restore and follow A, whose offers never arrive, so that it steps down.
fn follow_a_in_vain(is_undone: bool, vouch_after_ms: u64) -> Result<Stage, Failure> {
    let mut stage = forgetful()?;
    let earlier = back_up(&mut stage)?;
    let lost = undo(&mut stage, |stage| stage.bid(A, "lost").map(drop))?;
    stage.make_leader(root(), A)?;
    stage.bid(A, "the second")?;
    stage.hosts[A].withholds = vec!["Offer", "BareOffer"];
    restore(&mut stage, &[B, C], if is_undone { &lost } else { &earlier });
    stage.run_for(ms(vouch_after_ms))?;
    [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
    Ok(stage)
}

#[test]
fn copies_that_lose_a_present_leader_ask_again_before_they_elect_each_other() {
    for (is_undone, vouch_after_ms) in [(true, 0), (true, 1_500), (false, 300)] {
        needs("core.copies_that_lose_a_leader_ask_again", ONCE, || {
            let mut stage = follow_a_in_vain(is_undone, vouch_after_ms)?;
            stage.run_for(ms(15_000))?;
            expect(!matches!(stage.try_bid(B, "on the copies")?, Outcome::Saved(..=4)), ONCE)?;
            stage.hosts[A].withholds = Vec::new();
            expect(stage.bid(A, "the next")? > 4, ONCE)
        });
    }
}

#[test]
fn copies_whose_leader_is_gone_for_good_go_on_when_nobody_objects() {
    holds(|| {
        let mut stage = follow_a_in_vain(true, 0)?;
        stage.run_for(ms(300))?;
        let term = stage.term(A);
        expect(stage.replica(B, root()).is_some_and(|b| b.term == term), "B follows A")?;
        stage.kill(A);
        stage.run_for(ms(1_300))?;
        let leads = |node| stage.replica(node, root()).is_some_and(|one| one.leads);
        expect(leads(B) || leads(C), "a copy leads")
    });
}
