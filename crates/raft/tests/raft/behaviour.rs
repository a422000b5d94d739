//! What a host can rely on when nothing, or one ordinary thing, goes wrong.

use std::time::Duration;

use bytes::Bytes;
use keelway_marks::take_marks;
use keelway_raft::{ChangeError, Effect, Message, Raft, Timing};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::world::{A, B, Body, C, D, E, Name, Packet, World, ms};

#[test]
fn an_idle_committee_is_silent_and_small() {
    let mut world = World::led_by_a(&[A, B, C, D, E]);
    world.write(A, "x");
    world.run(ms(10));
    world.sent.clear();
    world.run(ms(60_000));
    assert!(world.sent.is_empty());
    assert!(world.up().iter().all(|name| world.raft(*name).deadline().is_none()));
    assert!(size_of::<Raft<[u8; 56]>>() <= 768, "{}", size_of::<Raft<[u8; 56]>>());
}

#[test]
fn under_load_an_entry_costs_one_append_and_one_ack_for_each_follower() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.sent.clear();
    for _ in 0..100 {
        world.write(A, "x");
        world.run(ms(1));
    }
    assert_eq!(world.sent.len(), 100 * 2 * 2);
}

#[test]
fn a_lone_entry_costs_each_follower_an_append_an_ack_and_a_notice_and_leaves_no_deadline() {
    let mut world = World::led_by_a(&[A, B, C, D, E]);
    world.run(ms(1000));
    world.sent.clear();
    let index = world.write(A, "x").unwrap();
    assert_eq!(world.sent.len(), 4 * 3);
    let is_done = |raft: &Raft<Name>| raft.commit() == index && raft.deadline().is_none();
    assert!(world.up().iter().all(|name| is_done(world.raft(*name))));
}

#[test]
fn an_ack_that_crosses_the_notice_calls_for_no_second() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.run(ms(1000));
    world.network = Box::new(|packet| vec![ms(if packet.from == C { 30 } else { 1 })]);
    world.sent.clear();
    world.write(A, "x");
    world.run(ms(10_000));
    assert_eq!(world.sent.len(), 2 * 3);
}

#[test]
fn a_lone_member_commits_after_its_own_flush() {
    let mut world = World::led_by_a(&[A]);
    world.node(A).slow_disk = true;
    world.write(A, "x");
    assert!(!world.judge.has("x"));
    world.flush(A, 1);
    assert!(world.judge.has("x"));
    world.reboot(A);
    assert_eq!(world.heal(), Ok(()));
}

#[test]
fn followers_commit_without_the_leaders_flush() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.node(A).slow_disk = true;
    let index = world.write(A, "x").unwrap();
    assert_eq!((world.raft(A).commit(), world.raft(A).acked()), (index, index - 1));
}

/// Kills the leader in mid-write. Each follower notices within 3 ms, over links of 0.1 to 0.3 ms.
/// Returns how long it takes for a new leader to commit, and the terms used.
fn fail_over(founders: &[Name], seed: u64) -> (Duration, u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::founded(founders, seed);
    assert!(world.elect(A));
    let reached: Vec<Name> = founders.iter().copied().filter(|name| *name == A || rng.random()).collect();
    world.only(&reached);
    world.write(A, "x");
    // A stays reachable but mute, so that only the script raises suspicions.
    world.only(founders);
    let links: Vec<u64> = founders.iter().map(|_| rng.random_range(100..300)).collect();
    world.network = Box::new(move |packet| match (packet.from, packet.to) {
        (A, _) | (_, A) => vec![],
        (from, _) => vec![Duration::from_micros(links[usize::from(from - A)])],
    });
    let notices: Vec<(Name, u32)> =
        founders[1..].iter().map(|name| (*name, rng.random_range(0..30))).collect();
    let killed = world.now;
    for step in 0.. {
        for (name, _) in notices.iter().filter(|(name, at)| *at == step && *name != A) {
            if world.raft(*name).leader() == Some(A) {
                world.input(*name, |raft, now| raft.suspect(now, keelway_raft::Vacancy::Silence));
            }
        }
        world.run(Duration::from_micros(100));
        if world.judge.committed.values().any(|(entry, _)| entry.term > 1) {
            break;
        }
    }
    (world.now - killed, world.judge.leaders.keys().max().unwrap() - 1)
}

#[test]
fn failover_needs_no_retry_however_the_members_notice() {
    for founders in [&[A, B, C][..], &[A, B, C, D, E]] {
        let mut runs: Vec<_> = (0..1000).map(|seed| fail_over(founders, seed)).collect();
        runs.sort();
        let retried = runs.iter().filter(|(took, _)| *took >= Timing::default().election).count();
        let split = runs.iter().filter(|(_, terms)| *terms > 1).count();
        println!(
            "{}: median {:?}, p99 {:?}, {retried} retried, {split} split",
            founders.len(),
            runs[500],
            runs[990]
        );
        assert!(retried <= 10, "{retried} of 1000");
    }
}

#[test]
fn one_members_suspicion_deposes_nobody() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.add_learners(A, &[D]);
    for name in [B, D] {
        world.act(name, |raft, now| raft.suspect(now, keelway_raft::Vacancy::Silence));
        world.run(ms(100));
        assert_eq!((world.raft(name).leader(), world.raft(name).term()), (Some(A), 1));
    }
}

#[test]
fn a_dead_member_costs_a_few_empty_messages() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.crash(C);
    world.write(A, "x");
    world.run(ms(1000));
    world.sent.clear();
    for _ in 0..600 {
        world.write(A, "x");
        world.act(A, |raft, _| raft.compact(raft.commit(), 0));
        world.run(ms(100));
    }
    let to_c: Vec<&Packet> = world.sent.iter().filter(|packet| packet.to == C).collect();
    assert!((1..=32).contains(&to_c.len()), "{}", to_c.len());
    assert!(to_c.iter().all(|packet| matches!(packet.body, Body::Raft(_)) && !packet.carries_entries()));
    world.restart(C);
    take_marks();
    assert_eq!(world.heal(), Ok(()));
    assert!(take_marks().contains("raft.catch_up_needed"));
}

#[test]
fn bytes_in_flight_are_bounded() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.node(C).slow_disk = true;
    let body = Bytes::from(vec![0; 1 << 19]);
    world.act(A, |raft, now| (0..100).for_each(|_| assert!(raft.propose(now, body.clone()).is_some())));
    let sizes = world.sent.iter().filter(|packet| packet.to == C).map(|packet| match &packet.body {
        Body::Raft(Message::Append { entries, .. }) => {
            entries.iter().map(|entry| entry.data.len() as u64).sum()
        }
        _ => 0,
    });
    assert!(sizes.clone().all(|bytes| bytes <= Timing::default().append_bytes()));
    assert!(
        (Timing::default().in_flight_bytes / 2
            ..=Timing::default().in_flight_bytes + Timing::default().append_bytes())
            .contains(&sizes.sum())
    );
    assert_eq!(world.raft(A).commit(), world.raft(A).last_index());
    assert_eq!(world.heal(), Ok(()));
}

#[test]
fn compaction_keeps_what_a_member_lacks_while_there_is_room() {
    let mut world = World::led_by_a(&[A, B, C]);
    let held_by_all = world.write(A, "x").unwrap();
    world.only(&[A, B]);
    let last = world.write(A, "y").unwrap();
    world.run(ms(10));
    for name in [A, B] {
        world.act(name, |raft, _| raft.compact(last, 1 << 20));
        assert_eq!(world.raft(name).first_index(), held_by_all + 1);
        world.act(name, |raft, _| raft.compact(last, 0));
        assert_eq!(world.raft(name).first_index(), last + 1);
    }
}

#[test]
fn a_leader_that_cannot_commit_steps_down_and_names_whom_it_lacks() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.only(&[A]);
    world.write(A, "x");
    assert_eq!(world.raft(A).waits_for(), [B, C]);
    world.run(ms(2000));
    assert!(!world.raft(A).is_leader());
    assert_eq!(world.raft(A).waits_for(), [B, C]);
}

#[test]
fn a_power_cut_that_destroys_a_disk_waits_for_the_operator() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.crash(C);
    world.reboot(A);
    world.reboot(B);
    assert!(!world.can_commit("x"));
    assert_eq!(world.raft(A).waits_for(), [C]);
    world.act(A, Raft::vouch);
    assert!(!world.can_commit("x"));
    world.act(B, Raft::vouch);
    assert!(world.can_commit("x"));
    // The rejoins have committed, so a process restart needs no second vouching.
    world.restart(A);
    world.restart(B);
    assert_eq!(world.heal(), Ok(()));
}

#[test]
fn a_transfer_waits_for_its_target_and_gives_up_on_a_dead_one() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.only(&[A, B]);
    world.write(A, "x");
    world.act(A, |raft, now| raft.transfer(now, Some(C)));
    assert_eq!(world.write(A, "y"), None);
    world.only(&[A, B, C]);
    world.run(ms(200));
    assert_eq!((world.leader(), world.raft(C).term()), (Some(C), 2));
    world.crash(B);
    world.write(C, "y");
    world.act(C, |raft, now| raft.transfer(now, Some(B)));
    assert!(world.can_commit("z"));
    world.act(C, |raft, now| raft.transfer(now, None));
    assert_eq!(world.leader(), Some(A));
}

#[test]
fn changes_go_one_at_a_time_and_rejoins_never_wait_for_them() {
    let mut world = World::led_by_a(&[A, B, C]);
    let join = |raft: &mut Raft<Name>, now| raft.enter_joint(now, vec![B, C, D], Default::default());
    assert_eq!(world.act(B, join), Err(ChangeError::NotLeader));
    assert_eq!(world.act(A, join), Err(ChangeError::NotCaughtUp));
    assert_eq!(world.act(A, Raft::leave_joint), Err(ChangeError::NotJoint));
    assert_eq!(world.act(A, |raft, now| raft.set_learners(now, vec![B])), Err(ChangeError::Malformed));
    assert_eq!(
        world.act(A, |raft, now| raft.enter_joint(now, vec![], Default::default())),
        Err(ChangeError::Malformed)
    );
    world.add_learners(A, &[D]);
    world.only(&[A, B]);
    world.act(A, join).unwrap();
    assert_eq!(world.act(A, Raft::leave_joint), Err(ChangeError::Busy));
    world.reboot(B);
    world.run(ms(200));
    assert_eq!(world.raft(A).config().start_of(B).unwrap().0[0], world.node(B).start);
    assert_eq!(world.heal(), Ok(()));
    assert_eq!((world.raft(A).config().generation, world.act(A, join)), (1, Err(ChangeError::Joint)));
    world.act(A, Raft::leave_joint).unwrap();
    let successor = world.leader().unwrap();
    assert_ne!(successor, A);
    let config = world.raft(successor).config();
    assert_eq!((config.generation, config.is_member(A), config.start_of(A)), (2, false, None));
}

#[test]
fn a_leader_whose_entry_fails_the_check_is_replaced() {
    let mut world = World::led_by_a(&[A, B, C]);
    (world.node(B).slow_checks, world.node(C).slow_checks) = (true, true);
    let index = world.write(A, "forged").unwrap();
    for name in [B, C] {
        world.act(name, |raft, now| raft.reject(now, index));
        world.node(name).slow_checks = false;
    }
    assert_eq!(world.heal(), Ok(()));
    assert!(!world.judge.has("forged"));
}

#[test]
fn rejecting_an_entry_lowers_a_commit_index_that_covered_it() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.node(C).slow_checks = true;
    let index = world.write(A, "x").unwrap();
    world.run(ms(10));
    let mut raft = world.raft(C).clone();
    assert_eq!(raft.commit(), index);
    raft.reject(world.now, index);
    assert_eq!((raft.commit(), raft.last_index(), raft.leader()), (index - 1, index - 1, None));
    assert!(
        matches!(raft.drain(world.now)[..], [Effect::Cut { from }, Effect::SaveCut { .. }, ..] if from == index)
    );
}

#[test]
fn only_a_log_that_may_hold_an_entry_rejected_twice_waits_for_a_pre_vote() {
    let world = World::led_by_a(&[A, B, C]);
    let mut raft = world.raft(C).clone();
    let (term, prev_index, start) = (raft.term(), raft.last_index(), raft.standing().start);
    let send = |raft: &mut Raft<Name>, now| {
        let entries = vec![keelway_raft::Entry { term, config: None, data: "x".into() }];
        raft.step(
            now,
            A,
            Message::Append { term, prev_index, prev_term: term, entries, commit: 0, held_by_all: 0 },
        );
    };
    let grants = |raft: &Raft<Name>, now, last_index| {
        let mut raft = raft.clone();
        raft.suspect(now, keelway_raft::Vacancy::Silence);
        let ballot =
            keelway_raft::Ballot { term: term + 1, start, last_term: term, last_index, generation: 0 };
        raft.step(now, B, Message::PreVote(ballot));
        let is_grant = |effect: &Effect<Name>| {
            matches!(effect, Effect::Send { message: Message::PreVoteAnswer { granted: true, .. }, .. })
        };
        raft.drain(now).iter().any(is_grant)
    };
    let (index, mut now) = (prev_index + 1, world.now);
    for times in 1..=300 {
        now += ms(3_000);
        send(&mut raft, now);
        raft.reject(now, index);
        assert_eq!(grants(&raft, now, index), times == 1);
        assert!(grants(&raft, now, prev_index) && grants(&raft, now + ms(15_000), index));
    }
    send(&mut raft, now + ms(200));
    raft.checked(now + ms(200), index);
    assert!(grants(&raft, now + ms(200), index), "an entry there has passed the check");
}

#[test]
fn an_entry_can_be_disputed_until_it_is_committed() {
    let world = World::led_by_a(&[A, B, C]);
    let mut raft = world.raft(C).clone();
    let (term, prev_index) = (raft.term(), raft.last_index());
    let entries = vec![keelway_raft::Entry { term, config: None, data: "x".into() }];
    let append = |commit| Message::Append {
        term,
        prev_index,
        prev_term: term,
        entries: entries.clone(),
        commit,
        held_by_all: 0,
    };
    raft.step(world.now, A, append(prev_index));
    assert!(raft.dispute(prev_index + 1), "the leader has it too, but may be deposed");

    let mut later = raft.clone();
    later.step(world.now, B, Message::Stale { term: term + 1 });
    assert!(later.dispute(prev_index + 1), "nobody leads the new term yet");
    for (commit, is_disputed) in [(prev_index, true), (prev_index + 1, false)] {
        let (term, prev_index, prev_term) = (term + 1, prev_index + 1, term);
        later.step(
            world.now,
            B,
            Message::Append { term, prev_index, prev_term, entries: vec![], commit, held_by_all: 0 },
        );
        assert_eq!(later.is_disputed(), is_disputed);
    }

    raft.step(world.now, A, append(prev_index + 1));
    assert!(!raft.is_disputed() && !raft.dispute(prev_index + 1));
}

#[test]
fn proof_of_a_commit_counts_only_for_the_entry_held() {
    let mut world = World::led_by_a(&[A, B, C]);
    let index = world.write(A, "x").unwrap();
    world.act(B, |raft, _| raft.learn_commit(index, 2));
    assert_eq!(world.raft(B).commit(), index - 1);
    world.act(B, |raft, _| raft.learn_commit(index, 1));
    assert_eq!(world.raft(B).commit(), index);
}

#[test]
fn an_idle_former_leader_comes_to_follow_a_newcomer_that_it_never_heard_of() {
    let mut world = World::led_by_a(&[A, B, C]);
    world.only(&[B, C]);
    assert!(world.elect(B));
    world.add_learners(B, &[D, E]);
    world.change_voters(B, &[A, D, E]);
    world.crash(B);
    world.crash(C);
    assert!(world.raft(A).is_leader());
    assert_eq!(world.heal(), Ok(()));
}

#[test]
fn a_deposed_leaders_longer_tail_does_not_reach_what_was_committed() {
    keelway_marks::fails_without("raft.stale_tails_reach_nothing", || {
        let proven = keelway_raft::Proven { generation: 0, term: 3, index: 5 };
        let reached = [(2, 9), (3, 4), (3, 5), (4, 5)].map(|(term, index)| proven.is_reached(0, term, index));
        assert_eq!(reached, [false, false, true, true]);
    });
}
