//! One script for each way in which a plausible Raft breaks a promise. Each passes as the code stands, and must
//! break the named promise once its rule is removed.

use bytes::Bytes;
use keelway_marks::without_rule;
use keelway_raft::{Message, Raft, Timing};

use crate::disk::Disk;
use crate::judge::{Verdict, demand};
use crate::world::{A, B, Body, C, D, E, Name, Packet, World, ms};

const LOST: &str = "a leader lacks a committed entry";
const FORKED: &str = "two entries were committed at one index";
const LED_TWICE: &str = "a term was led twice";
const STUCK: &str = "no progress";

#[track_caller]
fn needs(rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    assert_eq!(script(), Ok(()));
    let verdict = without_rule(rule, script);
    assert!(verdict.as_ref().is_err_and(|why| why.contains(broken)), "without {rule}: {verdict:?}");
}

/// Lets the reachable members do their worst, then heals.
fn try_to_write_then_heal(mut world: World) -> Verdict {
    world.can_commit("y");
    world.verdict()?;
    world.heal()
}

/// A and B commit a write that C lacks.
fn commit_without_c(world: &mut World) {
    world.only(&[A, B]);
    world.write(A, "x");
    assert!(world.judge.has("x"));
}

/// {A, B, C} moves to {B, D, E} while C is cut off. Returns B's disk from before.
fn move_without_c() -> (World, Disk) {
    let mut world = World::led_by_a(&[A, B, C]);
    let old = world.backup(B);
    world.only(&[A, B]);
    world.add_learners(A, &[D, E]);
    world.change_voters(A, &[B, D, E]);
    (world, old)
}

/// C is elected and commits with B, while A still believes that it leads.
fn depose_a_unawares(world: &mut World) {
    world.only(&[B, C]);
    assert!(world.elect(C));
    world.write(C, "x");
    assert!(world.judge.has("x") && world.raft(A).is_leader());
}

#[test]
fn trap_11_one_half_of_a_joint_configuration_cannot_commit() {
    needs("raft.joint_needs_both_halves", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.add_learners(A, &[D, E]);
        world.only(&[A, D, E]);
        world.act(A, |raft, now| raft.enter_joint(now, vec![A, D, E], Default::default())).unwrap();
        world.write(A, "x");
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_14_a_restored_disk_does_not_make_a_majority() {
    needs("raft.restart_gate", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        let old = world.backup(B);
        commit_without_c(&mut world);
        world.restore(B, &old);
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_15_an_ack_from_before_a_restore_can_still_commit() {
    needs("raft.restart_gate", LOST, || {
        let mut world = World::led_by_a(&[A, B, C, D, E]);
        let old = world.backup(B);
        world.only(&[A, B]);
        world.write(A, "x");
        // B comes back, and finds that C, D and E hold no more than it does.
        world.restore(B, &old);
        world.only(&[B, C, D, E]);
        world.act(B, Raft::campaign);
        world.only(&[A, C]);
        world.run(ms(200));
        assert!(world.judge.has("x"));
        world.only(&[B, D, E]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_16_two_restored_members_do_not_take_each_others_word() {
    needs("raft.restart_gate", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        let old = [world.backup(B), world.backup(C)];
        world.write(A, "x");
        world.only(&[B, C]);
        world.restore(B, &old[0]);
        world.restore(C, &old[1]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_16_and_22_a_member_restored_to_before_a_move_cannot_revive_the_old_members() {
    let script = || {
        let (mut world, old) = move_without_c();
        world.crash(A);
        world.restore(B, &old);
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    };
    needs("raft.restart_gate", LED_TWICE, script);
    needs("raft.lost_members_count", LED_TWICE, script);
}

#[test]
fn trap_17_a_vote_is_for_one_start() {
    needs("raft.vote_names_start", LED_TWICE, || {
        let mut world = World::founded(&[A, B, C], 0);
        let old = world.backup(A);
        assert!(world.elect(A));
        let is_grant = |packet: &Packet| matches!(packet.body, Body::Raft(Message::VoteGranted { .. }));
        let grants: Vec<Packet> = world.sent.iter().filter(|packet| is_grant(packet)).cloned().collect();
        world.only(&[]);
        world.restore(A, &old);
        world.act(A, Raft::campaign);
        grants.into_iter().for_each(|late_copy| world.deliver(late_copy));
        world.verdict()?;
        world.heal()
    });
}

#[test]
fn trap_17_and_18_an_uncommitted_rejoin_lifts_no_gate_even_after_a_process_restart() {
    for restart in [false, true] {
        needs("raft.gate_lifts_on_commit", FORKED, || {
            let mut world = World::led_by_a(&[A, B, C]);
            let old = world.backup(B);
            depose_a_unawares(&mut world);
            world.restore(B, &old);
            world.only(&[A, B]);
            world.run(ms(100));
            assert_eq!(world.raft(B).last_index(), world.raft(A).last_index());
            if restart {
                world.restart(B);
            }
            try_to_write_then_heal(world)
        });
    }
}

#[test]
fn trap_18_a_process_restart_keeps_a_lifted_gate_lifted() {
    needs("raft.lifted_gate_is_saved", STUCK, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.reboot(B);
        world.run(ms(200));
        world.crash(A);
        world.restart(B);
        demand(world.can_commit("x"), STUCK)
    });
}

#[test]
fn trap_19_a_replica_created_again_from_its_birth_is_gated() {
    needs("raft.restart_gate", LED_TWICE, || {
        let mut world = World::founded(&[A, B, C], 0);
        let newborn = world.backup(B);
        world.only(&[A, B]);
        assert!(world.elect(A));
        commit_without_c(&mut world);
        world.restore(B, &newborn);
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_19_an_empty_replica_counts_only_under_the_start_that_its_birth_names() {
    needs("raft.empty_founder_counts", STUCK, || {
        let mut world = World::founded(&[A, B, C], 0);
        world.node(B).disk = Disk::default();
        world.restart(B);
        world.crash(C);
        demand(world.can_commit("x"), STUCK)
    });
    needs("raft.latest_rejoin_only", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        commit_without_c(&mut world);
        world.restore(B, &Disk::default());
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_20_a_member_that_comes_back_with_less_loses_its_mark() {
    const OVERRATED: &str = "the leader counts entries that a member lacks";
    needs("raft.progress_resets", OVERRATED, || {
        let mut world = World::led_by_a(&[A, B, C]);
        let old = world.backup(B);
        world.write(A, "x");
        world.restore(B, &old);
        world.lose(Packet::carries_entries);
        world.run(ms(100));
        demand(world.raft(A).progress(B).unwrap().matched <= world.raft(B).last_index(), OVERRATED)?;
        world.heal()
    });
}

#[test]
fn trap_21_a_term_is_flushed_before_it_is_led() {
    needs("raft.flush_before_leading", LED_TWICE, || {
        let mut world = World::founded(&[A, B, C], 0);
        world.only(&[A, B]);
        world.node(A).slow_disk = true;
        world.act(A, Raft::campaign);
        world.write(A, "x");
        world.node(A).slow_disk = false;
        world.restart(A);
        world.only(&[A, C]);
        world.elect(A);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_21_a_vote_is_flushed_before_it_is_sent() {
    needs("raft.flush_before_vote", LED_TWICE, || {
        let mut world = World::founded(&[A, B, C], 0);
        world.only(&[A, B]);
        world.node(B).slow_disk = true;
        world.act(A, Raft::campaign);
        world.node(B).slow_disk = false;
        world.restart(B);
        world.only(&[B, C]);
        world.elect(C);
        try_to_write_then_heal(world)
    });
}

#[test]
fn trap_21_nobody_is_counted_before_its_flush() {
    for slow in [A, B] {
        needs("raft.flush_before_ack", LOST, || {
            let mut world = World::led_by_a(&[A, B, C]);
            world.only(&[A, B]);
            world.node(slow).slow_disk = true;
            world.write(A, "x");
            world.node(slow).slow_disk = false;
            world.restart(slow);
            world.only(&[slow, C]);
            try_to_write_then_heal(world)
        });
    }
}

#[test]
fn trap_23_an_unchecked_tail_counts_in_a_vote() {
    needs("raft.vote_counts_unchecked_tail", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        commit_without_c(&mut world);
        world.node(B).slow_checks = true;
        world.restart(B);
        world.only(&[B, C]);
        try_to_write_then_heal(world)
    });
}

#[test]
fn an_unchecked_entry_is_neither_acknowledged_nor_led_with() {
    const UNCHECKED: &str = "an entry committed that its voters had not checked";
    needs("raft.check_before_ack", UNCHECKED, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.only(&[A, B]);
        world.node(B).slow_checks = true;
        world.write(A, "forged");
        demand(!world.judge.has("forged"), UNCHECKED)
    });
    needs("raft.check_before_campaign", UNCHECKED, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.only(&[A, B]);
        world.node(B).slow_checks = true;
        world.write(A, "forged");
        world.only(&[B, C]);
        world.run(ms(1000));
        demand(!world.judge.has("forged"), UNCHECKED)
    });
}

#[test]
fn trap_24_a_committee_recovers_from_a_power_cut() {
    needs("raft.every_member_is_a_quorum", STUCK, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.write(A, "x");
        [A, B, C].into_iter().for_each(|name| world.reboot(name));
        world.heal()
    });
}

/// B's disk runs elsewhere under a new start ID during `meanwhile`. Then the old copy starts again, ungated.
fn old_copy_returns(company: Name, meanwhile: impl Fn(&mut World)) -> Verdict {
    let mut world = World::led_by_a(&[A, B, C]);
    let (old, old_start) = (world.backup(B), world.node(B).start);
    world.reboot(B);
    world.run(ms(200));
    meanwhile(&mut world);
    (world.node(B).disk, world.node(B).start) = (old, old_start);
    world.restart(B);
    assert!(!world.raft(B).gated());
    world.only(&[B, company]);
    try_to_write_then_heal(world)
}

#[test]
fn trap_25_an_old_copy_with_its_old_start_id_does_not_count() {
    needs("raft.latest_rejoin_only", LOST, || old_copy_returns(C, commit_without_c));
}

#[test]
fn trap_25_nor_does_it_count_once_a_stale_leader_has_appended_its_rejoin() {
    needs("raft.no_other_start_since", FORKED, || {
        old_copy_returns(A, |world| {
            // A leads again but has forgotten its commit index, so the old copy will not learn that it is gated.
            world.restart(A);
            world.lose(Packet::carries_entries);
            assert!(world.elect(A));
            world.only(&[B, C]);
            world.lose(|_| false);
            depose_a_unawares(world);
        })
    });
}

#[test]
fn trap_26_a_learner_gets_committed_entries_only() {
    needs("raft.learners_get_committed_only", STUCK, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.add_learners(A, &[D]);
        world.only(&[B, C, D]);
        world.act(A, |raft, now| raft.enter_joint(now, vec![B, C, D], Default::default())).unwrap();
        world.lose(|packet| packet.to == B && packet.carries_entries());
        assert!(world.elect(C));
        world.crash(C);
        world.heal()
    });
}

/// The rule is the host's, so the script plays both kinds of host.
#[test]
fn trap_29_removed_members_must_not_be_created_again() {
    let script = |created_again: bool| {
        let mut world = World::led_by_a(&[A, B, C]);
        world.only(&[A, B]);
        world.add_learners(A, &[D, E]);
        world.change_voters(A, &[D, E]);
        for name in [A, B] {
            if created_again { world.restore(name, &Disk::default()) } else { world.crash(name) }
        }
        world.only(&[A, B, C]);
        try_to_write_then_heal(world)
    };
    assert_eq!(script(false), Ok(()));
    assert!(script(true).is_err_and(|why| why.contains(LED_TWICE)));
}

#[test]
fn trap_30_followers_learn_that_a_live_leader_leads_no_more() {
    for how in ["resigns", "resigns unheard", "restarts"] {
        needs("raft.former_leader_says_so", STUCK, || {
            let mut world = World::led_by_a(&[A, B, C]);
            world.only(if how == "resigns unheard" { &[] } else { &[A, B, C] });
            if how == "restarts" {
                world.restart(A)
            } else {
                world.act(A, Raft::resign)
            }
            world.only(&[A, B, C]);
            demand(world.can_commit("x"), STUCK)
        });
    }
}

#[test]
fn trap_30_a_lost_commit_notice_is_sent_again() {
    const STRANDED: &str = "a follower never learns of a commit";
    let script = |uses_notices| {
        let mut world = World::led_by_a(&[A, B, C]);
        world.act(A, |raft, _| raft.use_notices(uses_notices));
        world.lose(|packet| packet.from == A && !packet.carries_entries());
        let index = world.write(A, "x").unwrap();
        world.run(ms(50));
        world.lose(|_| false);
        world.run(ms(1000));
        demand(world.raft(B).commit() == index, STRANDED)
    };
    needs("raft.commit_notice_is_acked", STRANDED, || script(false));
    needs("raft.followers_ask_for_overdue_commits", STRANDED, || script(true));
}

#[test]
fn a_member_whose_gate_a_commit_lifts_says_so() {
    const UNCOUNTED: &str = "an idle leader never counts a member that has rejoined";
    needs("raft.gated_members_answer_commits", UNCOUNTED, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.run(ms(1000));
        world.reboot(C);
        world.run(ms(10_000));
        demand(world.raft(A).counts(C), UNCOUNTED)
    });
}

#[test]
fn a_handover_over_slow_links_takes_one_term() {
    const TWO_TERMS: &str = "a handover took a second election";
    needs("raft.heirs_wait_for_their_votes", TWO_TERMS, || {
        let mut world = World::led_by_a(&[A, B, C]);
        let term = world.raft(A).term();
        world.network = Box::new(|packet| vec![ms(if packet.from == B { 120 } else { 1 })]);
        world.act(A, |raft, now| raft.transfer(now, Some(B)));
        world.run(ms(5000));
        demand(world.leader() == Some(B) && world.raft(B).term() == term + 1, TWO_TERMS)
    });
}

/// A has an entry of its own where B and C have committed another, and now follows B.
fn deposed_with_a_tail() -> World {
    let mut world = World::led_by_a(&[A, B, C]);
    world.only(&[A]);
    world.write(A, "never committed");
    world.only(&[B, C]);
    assert!(world.elect(B));
    world.only(&[A, B, C]);
    world
}

#[test]
fn a_notice_commits_no_tail_of_another_leader() {
    needs("raft.notices_commit_what_matches", FORKED, || {
        let mut world = deposed_with_a_tail();
        let (term, commit) = (world.raft(B).term(), world.raft(B).commit());
        assert!(world.act(A, |raft, now| raft.follow(now, B, term)));
        world.act(A, |raft, now| raft.step(now, B, Message::Notice { term, commit, held_by_all: 0 }));
        world.verdict()?;
        world.heal()
    });
}

#[test]
fn a_notice_of_a_later_term_commits_nothing() {
    needs("raft.notices_count_in_their_term", FORKED, || {
        let mut world = deposed_with_a_tail();
        let (term, commit) = (world.raft(B).term(), world.raft(B).commit());
        world.act(A, |raft, now| raft.step(now, B, Message::Notice { term, commit, held_by_all: 0 }));
        world.verdict()?;
        world.heal()
    });
}

/// Figure 8 of the Raft paper.
#[test]
fn an_entry_of_an_earlier_term_is_not_committed_by_counting() {
    needs("raft.commit_own_term_only", LOST, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.only(&[B, C]);
        let fills_an_append = Bytes::from(vec![0; Timing::default().append_bytes() as usize]);
        world.act(A, |raft, now| raft.propose(now, fills_an_append));
        world.lose(Packet::carries_entries);
        assert!(world.elect(C));
        world.only(&[A, B]);
        world.lose(|packet| {
            matches!(&packet.body, Body::Raft(Message::Append { entries, .. })
                if entries.iter().any(|entry| entry.data.is_empty()))
        });
        assert!(world.elect(A));
        world.run(ms(500));
        world.lose(|_| false);
        world.only(&[B, C]);
        assert!(world.elect(C));
        try_to_write_then_heal(world)
    });
}

#[test]
fn a_stranger_cannot_depose_a_healthy_leader() {
    const DISTURBED: &str = "a stranger changed the term";
    needs("raft.strangers_wait", DISTURBED, || {
        let mut world = World::led_by_a(&[A, B, C]);
        for name in [A, B] {
            let claim = Message::Append {
                term: 9,
                prev_index: 9,
                prev_term: 9,
                entries: vec![],
                commit: 9,
                held_by_all: 0,
            };
            world.act(name, |raft, now| raft.step(now, E, claim));
        }
        demand(world.can_commit("x") && world.raft(A).term() == 1, DISTURBED)
    });
}

#[test]
fn a_follower_that_keeps_saying_nothing_new_gets_what_it_lacks() {
    needs("raft.empty_answers_delay_nothing", STUCK, || {
        let mut world = World::led_by_a(&[A, B, C]);
        world.lose(|packet| packet.to == C);
        let index = world.write(A, "x");
        world.run(Timing::default().resend / 2);
        world.lose(|_| false);
        for _ in 0..100 {
            world.act(C, |raft, now| raft.link_reset(now, A));
            world.run(Timing::default().resend / 4);
        }
        demand(Some(world.raft(C).last_index()) == index, STUCK)
    });
}
