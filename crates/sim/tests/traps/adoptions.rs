//! A whole network that comes back from backups between which a seat moved.

use crate::stage::*;
use keelway_core::Command;
use keelway_sim::{Failure, Plan, ms};
use keelway_store::memory::Backup;

const ALL: [usize; 7] = [A, B, C, D, E, F, G];
const WAITS: &str = "the committee waits";

fn back_up(stage: &mut Stage) -> Result<[Backup; 7], Failure> {
    stage.run_for(ms(6_000))?;
    Ok(ALL.map(|node| stage.hosts[node].memory.backup()))
}

/// Restores all nodes but G, which runs on and knows every charter.
fn restore(stage: &mut Stage, backups: &[Backup], confirmed: &[usize]) {
    (A..G).for_each(|node| stage.restore(node, &backups[node]));
    stage.lose_waiting();
    stage.mend();
    (A..G).for_each(|node| stage.start(node));
    stage.run_for(ms(4_000)).unwrap();
    confirmed.iter().for_each(|node| _ = stage.command(*node, Command::ConfirmRestore));
}

/// Moves the committee, and takes the backups of those that have left again.
fn move_to(stage: &mut Stage, members: &[usize], backups: &mut [Backup]) -> Verdict {
    stage.move_to(root(), members)?;
    for (node, later) in back_up(stage)?.into_iter().enumerate() {
        if node <= C && !members.contains(&node) {
            backups[node] = later;
        }
    }
    Ok(())
}

fn staggered(members: &[usize], confirmed: &[usize]) -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    stage.bid(A, "before every backup")?;
    let mut backups = back_up(&mut stage)?;
    move_to(&mut stage, members, &mut backups)?;
    restore(&mut stage, &backups, confirmed);
    Ok(stage)
}

fn waits(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(30_000))?;
    let has_led = |node| stage.status(node).is_some_and(|one| one.counters.terms_led > 0);
    expect(!(A..G).any(has_led), WAITS)
}

#[test]
fn confirmed_members_adopt_a_charter_that_no_log_has_reached() {
    needs("core.charters_are_adopted", STUCK, || {
        let mut stage = staggered(&[A, B, D], &ALL)?;
        stage.demand("a leader", |world| world.leader(root()).is_some())?;
        stage.bid(A, "under the adopted charter")?;
        stage.run_for(ms(2_000))?;
        stage.tell("its log is shorter than the lost one, and yet a power cut needs nobody's word");
        ALL.into_iter().for_each(|node| stage.cut_power(node));
        ALL.into_iter().for_each(|node| stage.start(node));
        stage.bid(D, "after the cut")?;
        stage.kill(A);
        stage.bid(D, "on B and D")?;
        stage.end()
    });
}

#[test]
fn a_committee_that_has_adopted_a_charter_can_move_again() {
    needs("core.adoption_sets_the_aim", STUCK, || {
        let mut stage = staggered(&[A, B, D], &ALL)?;
        stage.bid(A, "under the adopted charter")?;
        stage.move_to(root(), &[A, D, E])?;
        stage.bid(E, "on the next members")?;
        stage.end()
    });
}

#[test]
fn no_charter_is_adopted_without_the_word_for_each_of_its_members() {
    for confirmed in [[A, B, C], [A, C, D]] {
        needs("raft.adoption_needs_consent", WAITS, || waits(&mut staggered(&[A, B, D], &confirmed)?));
    }
}

#[test]
fn a_mistaken_word_does_not_override_a_member_that_has_later_data() {
    holds(|| {
        let mut stage = Stage::new()?;
        let backups = back_up(&mut stage)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.bid(D, "on the new members")?;
        stage.run_for(ms(2_000))?;
        stage.isolate(&[D]);
        for node in [A, B] {
            stage.restore(node, &backups[node]);
            stage.start(node);
        }
        ALL.into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.try_bid(A, "while D is away")?;
        stage.isolate_instead(&[]);
        stage.bid(A, "once D is back")?;
        stage.end()
    });
}

#[test]
fn one_member_of_three_does_not_go_on_from_its_own_backup() {
    needs("raft.adopters_meet_every_majority", WAITS, || waits(&mut staggered(&[A, D, E], &ALL)?));
}

#[test]
fn a_log_that_lacks_a_known_birth_adopts_nothing() {
    needs("core.adopters_know_their_children", WAITS, || {
        let mut stage = Stage::new()?;
        let (mut backups, child) = (back_up(&mut stage)?, stage.child());
        stage.carve(root(), child)?;
        move_to(&mut stage, &[A, B, D], &mut backups)?;
        restore(&mut stage, &backups, &[]);
        stage.run_for(ms(30_000))?;
        ALL.into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.run_for(ms(30_000))?;
        expect(stage.leader(root()).is_none(), WAITS)
    });
}

#[test]
#[ignore = "fails: a log that lacks a known birth adopts no charter, so the manual's way out is needed"]
fn backups_between_which_a_child_was_born_and_a_seat_moved_need_only_confirming() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (mut backups, child) = (back_up(&mut stage)?, stage.child());
        stage.carve(root(), child)?;
        move_to(&mut stage, &[A, B, D], &mut backups)?;
        restore(&mut stage, &backups, &[]);
        stage.run_for(ms(30_000))?;
        ALL.into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.demand("a leader", |world| world.leader(root()).is_some())
    });
}

/// A, B and C come back from before a carve-out. The child has moved to `members`, whose other nodes run on.
fn parent_comes_back(plan: Plan, members: &[usize]) -> Result<Stage, Failure> {
    let mut stage = Stage::with(plan)?;
    if !stage.plan.latecomers.is_empty() {
        stage.create(A, &stage.roster.clone())?;
    }
    let (backups, child) = (back_up(&mut stage)?, stage.child());
    stage.plan.latecomers.clone().into_iter().try_for_each(|node| stage.join(node, A))?;
    stage.carve(root(), child)?;
    stage.move_to(child, members)?;
    stage.bid(D, "in the child")?;
    stage.run_for(ms(2_000))?;
    [A, B, C].into_iter().for_each(|node| stage.restore(node, &backups[node]));
    stage.lose_waiting();
    for node in [A, B, C] {
        stage.start(node);
        stage.command(node, Command::ConfirmRestore);
    }
    stage.demand("a leader", |world| world.leader(root()).is_some())?;
    Ok(stage)
}

fn both_are_asked(mut stage: Stage) -> Verdict {
    for node in [A, B, C, D] {
        stage.bid(node, "after the restore")?;
    }
    stage.end()
}

#[test]
fn a_restored_parent_orders_nothing_for_a_child_that_was_born_after_its_backups() {
    let script = || both_are_asked(parent_comes_back(plan(), &[D, E, F])?);
    needs("core.missed_births_are_fetched", LOST, script);
}

#[test]
fn nor_if_the_child_has_one_member_left_and_no_leader() {
    needs("core.leaderless_members_tell", WAITS, || {
        let mut stage = Stage::new()?;
        let (backups, child) = (back_up(&mut stage)?, stage.child());
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        stage.make_leader(child, E)?;
        stage.bid(D, "in the child")?;
        stage.run_for(ms(2_000))?;
        [A, B, C, E, F].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(30_000))?;
        [A, B, C].into_iter().for_each(|node| stage.restore(node, &backups[node]));
        stage.lose_waiting();
        for node in [A, B, C] {
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        stage.demand("a leader", |world| world.leader(root()).is_some())?;
        let outcome = stage.try_bid(A, "while the child has no majority");
        expect(outcome.is_ok_and(|outcome| !matches!(outcome, keelway_protocol::Outcome::Saved(_))), WAITS)?;
        [E, F].into_iter().for_each(|node| stage.start(node));
        both_are_asked(stage)
    });
}

#[test]
fn nor_if_the_child_sits_on_nodes_that_it_has_never_heard_of() {
    holds(|| {
        let mut stage = parent_comes_back(Plan { latecomers: vec![D, E, F], ..plan() }, &[D, E, F])?;
        expect(stage.bid(A, "after the restore")? == 4, "the child numbers it")
    });
}

#[test]
fn a_parents_leader_sends_on_a_gateway_that_has_not_heard_of_the_child() {
    needs("core.births_outrank_the_log", LOST, || {
        keelway_marks::without_rule("core.missed_births_are_carved", || {
            let mut stage = parent_comes_back(plan(), &[D, E, F])?;
            stage.bid(G, "after the restore")?;
            stage.end()
        })
    });
}

#[test]
fn a_restored_member_of_both_takes_its_seat_in_the_child_again() {
    needs("core.missed_births_are_carved", STUCK, || {
        let mut stage = parent_comes_back(plan(), &[A, D, E])?;
        stage.bid(A, "after the restore")?;
        let child = stage.child();
        stage.demand("A is back", |world| {
            world.replica(A, child).is_some_and(|a| !a.gated && !a.catching_up)
        })?;
        both_are_asked(stage)
    });
}

#[test]
fn a_child_that_was_lost_with_its_parents_log_is_born_again() {
    needs("core.missed_births_are_carved", STUCK, || {
        let mut stage = Stage::new()?;
        let (backups, child) = (back_up(&mut stage)?, stage.child());
        stage.carve(root(), child)?;
        stage.take_letters();
        let (user, app) = (stage.via(G), stage.app.clone());
        stage.floor(user, &app)?;
        let birth = stage.take_letters().into_iter().find(|one| one.kind == "Chain").expect("G is told");
        restore(&mut stage, &backups, &ALL);
        let birth: Vec<keelway_format::Handover> = keelway_format::decode(&birth.body).expect("a chain");
        [A, B, C].into_iter().for_each(|node| stage.say(G, node, "Chain", &birth));
        stage.demand("the child is back", |world| world.leader(child).is_some())?;
        both_are_asked(stage)
    });
}
