//! Handovers of a history that a confirmed restore has lost, which turn up after it.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Handover, Prefix, decode};
use keelway_sim::{Failure, World, ms};
use keelway_store::memory::Backup;

const KEPT: &str = "the restored members keep their seats";

/// A, B and C come back from before `lose`, apart from all others, and save a bid. Returns the lost chain.
fn go_on_without(
    stage: &mut Stage,
    lose: impl FnOnce(&mut Stage) -> Verdict,
) -> Result<Vec<Handover>, Failure> {
    stage.run_for(ms(6_000))?;
    let backups = [A, B, C].map(|node| stage.hosts[node].memory.backup());
    lose(stage)?;
    stage.run_for(ms(1_000))?;
    stage.take_letters();
    let (user, app) = (stage.via(G), stage.app.clone());
    stage.floor(user, &app)?;
    let chains = stage.take_letters().into_iter().filter(|one| one.kind == "Chain" && one.to == G);
    let chain = chains.max_by_key(|one| one.body.len()).expect("G is told");
    restore(stage, &backups)?;
    stage.bid(A, "after the restore")?;
    Ok(decode(&chain.body).expect("it is a chain"))
}

fn restore(stage: &mut Stage, backups: &[Backup]) -> Verdict {
    stage.isolate(&[A, B, C]);
    [A, B, C].into_iter().for_each(|node| stage.restore(node, &backups[node]));
    stage.lose_waiting();
    for node in [A, B, C] {
        stage.start(node);
        stage.command(node, Command::ConfirmRestore);
    }
    stage.demand("a leader", |world| world.leader(root()).is_some())
}

/// An objection makes up for `rule`, where a node that can make one is asked.
pub fn needs_without_objections(rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    holds(&script);
    keelway_marks::without_rule("core.copies_invite_objections", || {
        keelway_marks::without_rule("raft.overtaken_copies_do_not_stand", || needs(rule, broken, script));
    });
}

fn still_serves(stage: &mut Stage, chain: &[Handover]) -> Verdict {
    for _ in 0..2 {
        [A, B, C].into_iter().for_each(|node| stage.say(G, node, "Chain", chain));
        stage.run_for(ms(5_000))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
    }
    expect(stage.try_bid(B, "after the chain")? == keelway_protocol::Outcome::Saved(4), KEPT)
}

#[test]
fn a_lost_charter_unseats_no_restored_member() {
    for members in [[D, E, F], [A, B, D]] {
        needs("raft.confirmed_terms_leap", KEPT, || {
            let mut stage = Stage::new()?;
            let chain = go_on_without(&mut stage, |stage| stage.move_to(root(), &members))?;
            still_serves(&mut stage, &chain)
        });
    }
}

/// The committee is restored while the clocks of `fast` are a week ahead, and moves. A later restore loses all that.
fn outlives_fast_clocks(fast: &[usize]) -> Verdict {
    let mut stage = Stage::new()?;
    let chain = go_on_without(&mut stage, |stage| {
        let backups = [A, B, C].map(|node| stage.hosts[node].memory.backup());
        fast.iter().for_each(|node| stage.hosts[*node].clock_ms = 7 * 86_400_000);
        restore(stage, &backups)?;
        stage.run_for(ms(1_000))?;
        for node in fast {
            stage.hosts[*node].clock_ms = 0;
            stage.cut_power(*node);
            stage.start(*node);
        }
        stage.isolate_instead(&[]);
        stage.run_for(ms(10_000))?;
        stage.move_to(root(), &[D, E, F])
    })?;
    still_serves(&mut stage, &chain)
}

#[test]
fn a_restore_leaps_past_one_that_had_a_fast_clock() {
    needs("core.terms_leap_by_most_clocks", KEPT, || {
        [A, B, C].into_iter().try_for_each(|fast| outlives_fast_clocks(&[fast]))
    });
}

#[test]
#[ignore = "fails: no backup shows how far most members' fast clocks took the terms of a history that is lost"]
fn a_restore_leaps_past_one_at_which_most_clocks_were_fast() {
    holds(|| outlives_fast_clocks(&[A, B, C]));
}

fn carve_and_move(stage: &mut Stage) -> Verdict {
    let child = stage.child();
    stage.carve(root(), child)?;
    stage.move_to(child, &[D, E, F])
}

#[test]
fn a_lost_child_takes_no_namespace_from_a_restored_parent() {
    let script = || {
        let mut stage = Stage::new()?;
        let chain = go_on_without(&mut stage, carve_and_move)?;
        still_serves(&mut stage, &chain)
    };
    needs("core.lost_births_are_ignored", KEPT, script);
    // Either of these rules keeps the lost move out.
    keelway_marks::without_rule("core.lost_moves_wait_for_the_rebirth", || {
        needs("core.children_inherit_the_era", KEPT, script)
    });
}

#[test]
fn nor_does_a_lost_grandchild_while_its_parent_is_born_again() {
    needs("core.lost_births_wait_for_their_parents", KEPT, || {
        let mut stage = Stage::new()?;
        let chain = go_on_without(&mut stage, |stage| {
            let grandchild = stage.child();
            let child =
                [0, 1].map(|n| Prefix::nth(n, 1)).into_iter().find(|one| one.is_above(&grandchild)).unwrap();
            stage.carve(root(), child)?;
            stage.carve(child, grandchild)?;
            stage.move_to(grandchild, &[D, E, F])
        })?;
        for _ in 0..200 {
            [A, B, C].into_iter().for_each(|node| stage.say(G, node, "Chain", &chain));
            stage.run_for(ms(2))?;
        }
        still_serves(&mut stage, &chain)
    });
}

#[test]
fn nor_does_it_unseat_a_member_that_has_yet_to_copy_the_reborn_child() {
    needs("core.empty_replicas_keep_their_era", KEPT, || {
        let mut stage = Stage::new()?;
        let (chain, child) = (go_on_without(&mut stage, carve_and_move)?, stage.child());
        stage.make_leader(root(), A)?;
        stage.isolate(&[C]);
        [A, B, C].into_iter().for_each(|node| stage.say(G, node, "Chain", &chain));
        stage.demand("the child is back", |world| world.leader(child).is_some())?;
        stage.bid(A, "in the child")?;
        stage.run_for(ms(1_000))?;
        stage.isolate_instead(&[D, E, F, G]);
        stage.demand("C is admitted", |world| world.replica(C, child).is_some())?;
        expect(stage.replica(C, child).is_some_and(|c| c.applied == 0), "its replica is empty")?;
        stage.hold(C, Lane::Index);
        stage.run_for(ms(50))?;
        stage.say(G, C, "Chain", &chain);
        stage.run_for(ms(50))?;
        expect(stage.replica(C, child).is_some(), KEPT)
    });
}

#[test]
fn a_member_that_replays_a_carve_out_from_before_the_leap_heeds_that_childs_charters() {
    const LEAVES: &str = "C gives up its seat";
    needs("core.older_children_have_no_era", LEAVES, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.isolate(&[C]);
        stage.tell("a write comes between the carve-out and its record, so that C will start the child");
        stage.hold(B, Lane::Index);
        stage.command(A, Command::Carve { prefix: child });
        stage.run_for(ms(50))?;
        let other = stage.app_under(root());
        stage.create(A, &other)?;
        stage.release(B);
        stage.move_to(child, &[D, E, F])?;
        stage.make_leader(root(), B)?;
        stage.run_for(ms(6_000))?;
        [B, D, E, F].into_iter().for_each(|node| stage.kill(node));
        let moved = stage.hosts[B].memory.backup();
        stage.restore(B, &moved);
        stage.start(B);
        [Command::ConfirmRestore, Command::Vouch].into_iter().for_each(|word| _ = stage.command(B, word));
        stage.demand("a leap", |world| world.replica(A, root()).is_some_and(|a| a.term > 1 << 20))?;
        stage.make_leader(root(), A)?;
        stage.isolate_instead(&[]);
        stage.run_for(ms(30_000))?;
        expect(stage.replica(C, child).is_none(), LEAVES)
    });
}

#[test]
fn a_child_whose_carve_out_is_replayed_after_a_restore_leaps_too() {
    const LEAPS: &str = "the child's term leaps";
    needs("core.replayed_births_leap", LEAPS, || {
        let mut stage = Stage::new()?;
        stage.run_for(ms(6_000))?;
        let (backups, child) = ([A, B].map(|node| stage.hosts[node].memory.backup()), stage.child());
        let last = |world: &World| world.replica(C, root()).map(|c| c.last_index);
        let before = last(&stage);
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("C has the carve-out", |world| last(world) > before)?;
        stage.isolate(&[C]);
        stage.run_for(ms(100))?;
        stage.kill(C);
        for node in [A, B] {
            stage.restore(node, &backups[node]);
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        stage.isolate_instead(&[]);
        stage.start(C);
        stage.demand("the child has a leader", |world| world.leader(child).is_some())?;
        expect(stage.replica(C, child).is_some_and(|c| c.term > 1 << 20), LEAPS)
    });
}

#[test]
fn copies_that_hold_an_undone_move_do_not_pass_over_the_member_that_kept_its_disk() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.run_for(ms(6_000))?;
        let earlier = [A, B, C, D].map(|node| stage.hosts[node].memory.backup());
        stage.move_to(root(), &[B, C, D])?;
        stage.run_for(ms(6_000))?;
        let later = [B, C].map(|node| (node, stage.hosts[node].memory.backup()));
        stage.restore(D, &earlier[D]);
        restore(&mut stage, &earlier)?;
        let saved = stage.bid(A, "after the restore")?;
        stage.start(D);
        for (node, backup) in &later {
            stage.restore(*node, backup);
            stage.start(*node);
        }
        stage.isolate_instead(&[E, F, G]);
        stage.run_for(ms(15_000))?;
        [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::ConfirmRestore));
        stage.run_for(ms(5_000))?;
        [B, C].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
        let outcome = stage.try_bid(B, "beside A")?;
        expect(outcome != keelway_protocol::Outcome::Saved(saved), "no number is given twice")?;
        stage.tell("the backups that the restore used bring them back");
        for node in [B, C, D] {
            stage.restore(node, &earlier[node]);
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        expect(stage.bid(A, "on the restored members")? > saved, KEPT)
    };
    for rule in ["core.later_histories_stop_copies", "core.overtaken_copies_take_no_vouch"] {
        needs_without_objections(rule, "no number is given twice", script);
    }
}

#[test]
fn a_gateway_that_knows_a_lost_child_has_it_born_again() {
    needs("core.sought_children_are_fetched", STUCK, || {
        let mut stage = Stage::with(plan().near(B, [G]))?;
        let child = stage.child();
        go_on_without(&mut stage, |stage| stage.carve(root(), child))?;
        stage.make_leader(root(), A)?;
        stage.isolate_instead(&[]);
        stage.restart(G);
        stage.try_bid(G, "through the gateway")?;
        stage.demand("the child is back", |world| world.leader(child).is_some())?;
        stage.end()
    });
}

#[test]
#[ignore = "fails: a node that has learned a lost charter never drops it"]
fn a_gateway_that_knows_a_lost_move_finds_the_restored_members() {
    holds(|| {
        let mut stage = Stage::new()?;
        go_on_without(&mut stage, |stage| stage.move_to(root(), &[D, E, F]))?;
        [D, E, F].into_iter().for_each(|node| stage.kill(node));
        stage.isolate_instead(&[]);
        stage.bid(G, "through the gateway").map(drop)
    });
}

#[test]
fn a_power_cut_while_a_child_is_born_again_loses_nothing() {
    needs("core.reborn_children_commit_first", STUCK, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        let chain = go_on_without(&mut stage, |stage| stage.carve(root(), child))?;
        [A, B, C].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        [A, B, C].into_iter().for_each(|node| stage.say(G, node, "Chain", &chain));
        stage.run_for(ms(1_000))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
        [A, B, C].into_iter().for_each(|node| stage.release(node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        expect(stage.bid(B, "after the cut")? == 4, KEPT)?;
        stage.isolate_instead(&[]);
        stage.move_to(root(), &[B, C, D])
    });
}

#[test]
fn nor_does_it_let_the_lost_childs_move_in() {
    needs("core.lost_moves_wait_for_the_rebirth", KEPT, || {
        let mut stage = Stage::new()?;
        let chain = go_on_without(&mut stage, carve_and_move)?;
        stage.tell(
            "the members store the birth, and lose power before their leader has carved the child out again",
        );
        stage.run_for(ms(1_000))?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        [B, C].into_iter().for_each(|node| {
            stage.start(node);
            stage.say(G, node, "Chain", &chain);
            stage.run_for(ms(3_000)).expect("nothing fails");
            stage.checkpoint(node);
            stage.cut_power(node);
        });
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        still_serves(&mut stage, &chain).map_err(|_| Failure::Unexpected(KEPT))
    });
}

#[test]
#[ignore = "fails: a lost child is born again only on its own members, and a node never drops its birth"]
fn a_gateway_that_knows_a_lost_child_finds_a_parent_that_has_moved() {
    holds(|| {
        let mut stage = Stage::new()?;
        let child = stage.child();
        go_on_without(&mut stage, |stage| stage.carve(root(), child))?;
        stage.isolate_instead(&[G]);
        stage.move_to(root(), &[A, D, E])?;
        stage.isolate_instead(&[]);
        stage.bid(G, "through the gateway").map(drop)
    });
}

#[test]
fn a_newcomer_that_knows_a_lost_child_hands_it_no_namespace() {
    for moved in [false, true] {
        needs("core.newcomers_forget_lost_births", STUCK, || {
            let mut stage = Stage::new()?;
            let child = stage.child();
            go_on_without(&mut stage, |stage| {
                stage.carve(root(), child)?;
                if moved { stage.move_to(child, &[D, E, F]) } else { Ok(()) }
            })?;
            [D, E, F].into_iter().for_each(|node| stage.kill(node));
            stage.isolate_instead(&[]);
            stage.move_to(root(), &[B, C, G])?;
            stage.make_leader(root(), G)?;
            stage.run_for(ms(2_000))?;
            let last = stage.bid(B, "under the newcomer")?;
            stage.restart(G);
            stage.make_leader(root(), G)?;
            expect(stage.bid(G, "through the newcomer")? == last + 1, KEPT)
        });
    }
}

#[test]
fn one_lost_backup_revives_no_move_with_the_votes_of_nodes_that_were_confirmed_long_ago() {
    needs_without_objections("raft.empty_replicas_confirm_no_copy", KEPT, || {
        let mut stage = Stage::new()?;
        let backups = Vec::from_iter(stage.hosts.iter().map(|host| host.memory.backup()));
        stage.move_to(root(), &[B, D, E])?;
        stage.run_for(ms(6_000))?;
        let lost = stage.hosts[B].memory.backup();
        stage.nodes().for_each(|node| stage.restore(node, &backups[node]));
        for node in stage.nodes() {
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        stage.bid(A, "after the restore")?;
        stage.run_for(ms(60_000))?;
        stage.restore(B, &lost);
        stage.start(B);
        stage.run_for(ms(30_000))?;
        expect(stage.try_bid(A, "on A and C")? == keelway_protocol::Outcome::Saved(4), KEPT)
    });
}

#[test]
fn restored_members_give_way_to_a_history_that_has_a_leader() {
    for lose in [|stage: &mut Stage| stage.move_to(root(), &[D, E, F]), carve_and_move] {
        needs("core.living_histories_prevail", "one history", || {
            let mut stage = Stage::new()?;
            go_on_without(&mut stage, lose)?;
            stage.tell("the confirmation was false, and the fork ends with the partition");
            stage.isolate_instead(&[]);
            stage.run_for(ms(30_000))?;
            stage.bid(D, "on the living members")?;
            let last = stage.bid(D, "and again")?;
            expect(stage.bid(A, "through a restored one")? == last + 1, "one history is left")
        });
    }
}
