//! Committees whose members are all gated, as after a power cut or when old images come back.

use crate::stage::*;
use keelway_core::{Awaited, Command, Lane};
use keelway_format::Prefix;
use keelway_protocol::Outcome;
use keelway_roster::{Record, Standing};
use keelway_sim::{Failure, Plan, World, ms};
use keelway_store::memory::Backup;

const H: usize = 7;
const I: usize = 8;
const FORMER: [usize; 3] = [A, B, C];
pub const REVIVED: &str = "no old image leads";

/// The auction has a committee of its own on `members`, and the roster's is on G, H and I.
fn apart_from_the_roster(members: &[usize]) -> Result<(Stage, Prefix), Failure> {
    let mut stage = Stage::with(Plan::calm(9, &[members]))?;
    let child = stage.child();
    stage.open_roster(A)?;
    stage.carve(root(), child)?;
    stage.move_to(root(), &[G, H, I])?;
    stage.bid(A, "before the images")?;
    Ok((stage, child))
}

/// Of every node, once all that it knows is on its disk.
pub fn images(stage: &mut Stage) -> Result<Vec<Backup>, Failure> {
    stage.run_for(ms(6_000))?;
    Ok(stage.hosts.iter().map(|host| host.memory.backup()).collect())
}

pub fn put_back(stage: &mut Stage, nodes: &[usize], images: &[Backup]) {
    nodes.iter().for_each(|node| stage.restore_image(*node, &images[*node]));
    stage.lose_waiting();
    nodes.iter().for_each(|node| stage.start(*node));
}

pub fn cut_power(stage: &mut Stage, nodes: &[usize]) {
    nodes.iter().for_each(|node| stage.cut_power(*node));
    nodes.iter().for_each(|node| stage.start(*node));
}

/// Demands that none of `nodes` has begun to lead since it started, or does so for a while.
pub fn stay_down(stage: &mut Stage, nodes: &[usize]) -> Verdict {
    let has_led = |world: &World| {
        nodes.iter().any(|node| world.status(*node).is_some_and(|one| one.counters.terms_led > 0))
    };
    expect(!stage.run_until(ms(20_000), has_led)?, REVIVED)
}

pub fn awaited(world: &World, committee: Prefix) -> Option<Awaited> {
    world.nodes().find_map(|node| world.replica(node, committee)?.awaits)
}

/// Begins a move, and leaves it time to end.
pub fn try_move(stage: &mut Stage, committee: Prefix, nodes: &[usize]) -> Verdict {
    let command = Command::Move { committee, nodes: nodes.iter().map(|node| stage.key_of(*node)).collect() };
    stage.insist("the start of a move", |world| world.command_leader(committee, command.clone()))?;
    stage.run_for(ms(10_000))
}

/// Whether a leader has left the joint charter of the committee's first move.
pub fn has_moved(world: &World, committee: Prefix) -> bool {
    world.nodes().any(|node| world.replica(node, committee).is_some_and(|one| one.generation > 1))
}

// Rule 1.

#[test]
fn two_copies_and_a_member_that_missed_a_write_are_no_quorum() {
    needs("raft.copies_make_no_quorum", REVIVED, || {
        let mut stage = Stage::new()?;
        let backups = images(&mut stage)?;
        stage.kill(A);
        stage.bid(B, "on B and C")?;
        [B, C].into_iter().for_each(|node| stage.restore(node, &backups[node]));
        stage.lose_waiting();
        FORMER.into_iter().for_each(|node| stage.start(node));
        stay_down(&mut stage, &FORMER)
    });
}

/// D and E go back to before their seats, and take empty ones from A, which has missed a write.
fn two_empty_seats(put: fn(&mut World, usize, &Backup)) -> Verdict {
    let mut stage = Stage::new()?;
    let before = images(&mut stage)?;
    stage.move_to(root(), &[A, D, E])?;
    stage.run_for(ms(6_000))?;
    stage.kill(A);
    stage.bid(D, "on D and E")?;
    [D, E].into_iter().for_each(|node| put(&mut stage, node, &before[node]));
    stage.lose_waiting();
    [A, D, E].into_iter().for_each(|node| stage.start(node));
    stay_down(&mut stage, &[A, D, E])
}

#[test]
fn nor_are_two_copies_from_before_their_seats() {
    needs("raft.copies_make_no_quorum", REVIVED, || two_empty_seats(World::restore));
}

#[test]
#[ignore = "a limit: it looks just as one lost disk does, beside a member that had yet to catch up"]
fn nor_are_two_images_from_before_their_seats() {
    holds(|| two_empty_seats(World::restore_image));
}

// Rule 2.

/// The images reach the roster, if `reach_the_roster`, but none of the present members.
fn images_of_a_committee_that_has_moved(reach_the_roster: bool) -> Verdict {
    let (mut stage, child) = apart_from_the_roster(&FORMER)?;
    let images = images(&mut stage)?;
    stage.move_to(child, &[D, E, F])?;
    stage.bid(D, "on the new members")?;
    stage.cut(&FORMER, if reach_the_roster { &[D, E, F] } else { &[D, E, F, G, H, I] });
    put_back(&mut stage, &FORMER, &images);
    stay_down(&mut stage, &FORMER)?;
    match reach_the_roster {
        true => {
            expect(FORMER.iter().all(|node| stage.replica(*node, child).is_none()), "they learn of the move")
        }
        false => {
            expect(awaited(&stage, child) == Some(Awaited::Roster), "the status says what they wait for")
        }
    }?;
    stage.end()
}

#[test]
fn images_of_former_members_wait_for_the_roster_and_learn_of_the_move_there() {
    for rule in ["raft.cold_quorums_need_a_clearance", "core.clearances_read_afresh"] {
        needs(rule, REVIVED, || images_of_a_committee_that_has_moved(false));
    }
    holds(|| images_of_a_committee_that_has_moved(true));
}

#[test]
fn a_clearance_is_good_only_for_the_starts_that_it_names() {
    needs("raft.clearances_name_starts", "the old leader saves nothing", || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        stage.make_leader(child, A)?;
        stage.tell("A gets a clearance for B and C, and is then left behind");
        let present = images(&mut stage)?;
        stage.bid(A, "which B and C forget")?;
        put_back(&mut stage, &[B, C], &present);
        stage.bid(A, "after their reboots")?;
        expect(stage.leader(child) == Some(A), "A still leads")?;
        let images = images(&mut stage)?;
        stage.isolate(&[A]);
        stage.bid(B, "on B and C")?;
        stage.move_to(child, &[D, E, F])?;
        stage.run_for(ms(1_000))?;
        stage.lose_waiting();
        stage.isolate_instead(&FORMER);
        put_back(&mut stage, &[B, C], &images);
        expect(
            !matches!(stage.try_bid(A, "on the old members")?, Outcome::Saved(_)),
            "the old leader saves nothing",
        )?;
        stage.end()
    });
}

#[test]
fn a_later_charter_stops_an_old_log_though_it_still_names_the_member() {
    needs("raft.later_charters_stop_old_members", REVIVED, || {
        let (mut stage, child) = apart_from_the_roster(&[A])?;
        let images = images(&mut stage)?;
        stage.move_to(child, &[A, B, C])?;
        stage.bid(B, "on all three")?;
        stage.cut(&[A], &[B, C]);
        put_back(&mut stage, &[A], &images);
        stay_down(&mut stage, &[A])?;
        stage.end()
    });
}

#[test]
fn images_of_a_parent_from_before_a_birth_do_not_go_on() {
    needs("core.births_stop_old_parents", REVIVED, || {
        let seats: [&[usize]; 2] = [&FORMER, &[G, H, I]];
        let mut stage = (0..)
            .map(|seed| Stage::seeded(Plan::calm(9, &seats), seed))
            .find(|stage| stage.as_ref().is_ok_and(|stage| Prefix::nth(1, 1).covers(stage.network())))
            .expect("the seeds never end")?;
        let (parent, child) = (Prefix::nth(0, 1), stage.child());
        stage.open_roster(G)?;
        let images = images(&mut stage)?;
        stage.carve(parent, child)?;
        stage.move_to(child, &[D, E, F])?;
        stage.bid(D, "in the child")?;
        stage.cut(&FORMER, &[D, E, F]);
        put_back(&mut stage, &FORMER, &images);
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn a_whole_power_cut_needs_nothing_but_every_node() {
    holds(|| {
        let (mut stage, _) = apart_from_the_roster(&FORMER)?;
        let all = Vec::from_iter(stage.nodes());
        all.iter().for_each(|node| stage.cut_power(*node));
        stage.tell("the roster's members come last, long after the others");
        all[..G].iter().for_each(|node| stage.start(*node));
        stage.run_for(ms(300_000))?;
        all[G..].iter().for_each(|node| stage.start(*node));
        expect(matches!(stage.try_bid(A, "after the cut")?, Outcome::Saved(_)), "no backoff holds it up")?;
        stage.end()
    });
}

#[test]
fn processes_that_restart_ask_nobody_and_a_vouch_stands_in_for_the_roster() {
    holds(|| {
        let (mut stage, _) = apart_from_the_roster(&FORMER)?;
        stage.isolate(&FORMER);
        FORMER.into_iter().for_each(|node| stage.restart(node));
        stage.bid(A, "after the restarts")?;
        cut_power(&mut stage, &FORMER);
        expect(matches!(stage.try_bid(A, "too soon")?, Outcome::Unknown(_)), "it waits for the roster")?;
        [A, B].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
        stage.bid(A, "after the vouches")?;
        stage.end()
    });
}

/// Starts these nodes on copies of their folders, as `node depart` and `--arrive` do.
fn arrive(stage: &mut Stage, nodes: &[usize]) {
    nodes.iter().for_each(|node| stage.kill(*node));
    for node in nodes {
        let folder = stage.hosts[*node].memory.backup();
        stage.restore_departed(*node, &folder);
        stage.start(*node);
    }
}

#[test]
fn a_vouch_stands_in_for_the_outside_word_once_moved_folders_have_all_answered() {
    for holds_the_roster in [true, false] {
        for moved in [&FORMER[..], &[A, B]] {
            needs("core.vouches_clear_arrivals", "the vouches are taken", || {
                let mut stage =
                    if holds_the_roster { Stage::new()? } else { apart_from_the_roster(&FORMER)?.0 };
                stage.isolate(&FORMER);
                arrive(&mut stage, moved);
                expect(matches!(stage.try_bid(A, "too soon")?, Outcome::Unknown(_)), "it waits")?;
                expect(
                    [A, B].into_iter().all(|node| stage.command(node, Command::Vouch)),
                    "the vouches are taken",
                )?;
                stage.bid(A, "after the vouches")?;
                stage.end()
            });
        }
    }
}

#[test]
fn such_a_vouch_lifts_no_gate() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.isolate(&FORMER);
        arrive(&mut stage, &FORMER);
        stage.run_for(ms(10_000))?;
        stage.kill(C);
        expect([A, B].into_iter().all(|node| stage.command(node, Command::Vouch)), "the vouches are taken")?;
        expect(matches!(stage.try_bid(A, "without C")?, Outcome::Unknown(_)), "it waits for C")?;
        stage.start(C);
        stage.bid(A, "with C")?;
        stage.end()
    });
}

#[test]
fn one_true_vouch_does_not_clear_two_old_archives() {
    needs("core.most_arrivals_are_vouched_for", REVIVED, || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        let archives = images(&mut stage)?;
        stage.kill(C);
        stage.move_to(child, &[D, E, F])?;
        stage.isolate(&FORMER);
        [A, B].into_iter().for_each(|node| stage.restore_departed(node, &archives[node]));
        stage.lose_waiting();
        [A, B].into_iter().for_each(|node| stage.start(node));
        arrive(&mut stage, &[C]);
        stage.run_for(ms(10_000))?;
        expect(stage.command(C, Command::Vouch), "the vouch is taken")?;
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
#[ignore = "open: false-vouches-revive-moved-committee"]
fn false_vouches_do_not_clear_two_old_archives() {
    holds(|| {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        let archives = images(&mut stage)?;
        stage.kill(C);
        stage.move_to(child, &[D, E, F])?;
        stage.isolate(&FORMER);
        [A, B].into_iter().for_each(|node| stage.restore_departed(node, &archives[node]));
        stage.lose_waiting();
        [A, B].into_iter().for_each(|node| stage.start(node));
        arrive(&mut stage, &[C]);
        stage.run_for(ms(10_000))?;
        FORMER.into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
        stay_down(&mut stage, &FORMER)
    });
}

// Rule 3.

#[test]
fn a_move_ends_only_once_the_roster_holds_it() {
    needs("core.joint_charters_are_read_back", REVIVED, || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        let images = images(&mut stage)?;
        stage.cut(&[A, B, C, D, E, F], &[G, H, I]);
        try_move(&mut stage, child, &[D, E, F])?;
        stage.bid(D, "during or after the move")?;
        if !has_moved(&stage, child) {
            return expect(awaited(&stage, child) == Some(Awaited::Record), "the status says why")
                .and(stage.end());
        }
        stage.isolate_instead(&[D, E, F]);
        put_back(&mut stage, &FORMER, &images);
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn a_leader_that_may_not_write_to_the_roster_has_another_record_its_move() {
    needs("core.retired_leaders_hand_over_their_moves", STUCK, || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        stage.make_leader(child, A)?;
        stage.cut(&[A, B, C, D], &[G, H, I]);
        try_move(&mut stage, child, &[B, C, D])?;
        stage.tell("the stewards bar A before it has reached the roster");
        let (user, roster) = (stage.via(G), stage.roster.clone());
        let bar = keelway_format::Change::Revoke {
            keys: vec![stage.key_of(A)],
            grants: keelway_format::Grants::Stand,
        };
        stage.save(user, roster.ns, &roster.owner, keelway_format::Action::change(bar))?;
        stage.isolate_instead(&[]);
        stage.insist("the end of the move", |world| has_moved(world, child))?;
        stage.bid(G, "on the new member")?;
        stage.end()
    });
}

#[test]
fn a_retired_member_and_a_full_one_do_not_trade_the_lead_during_a_move() {
    needs("core.handovers_must_last", CHURN, || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        stage.make_leader(child, A)?;
        stage.tell("only C reads that its key is retired, and then a move cannot be recorded");
        stage.cut(&[A, B, D], &[E, F, G, H, I]);
        let user = stage.via(G);
        stage.post_new_key(user, C);
        stage.run_for(ms(12_000))?;
        stage.cut(&[C], &[E, F, G, H, I]);
        try_move(&mut stage, child, &[A, C, D])?;
        let room = stage.plan.tuning.reserve_bytes * 3 / 4;
        [A, D].into_iter().for_each(|node| crate::full::leave_free(&mut stage, node, room));
        stage.run_for(ms(20_000))?;
        stage.isolate_instead(&[]);
        stage.insist("the end of the move", |world| has_moved(world, child))
    });
}

#[test]
fn a_leader_whose_copy_of_the_roster_lacks_its_new_key_does_not_hand_back_to_a_full_member() {
    needs_beside("core.handovers_must_last", "core.unlisted_leaders_read_again", CHURN, || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        stage.make_leader(child, A)?;
        stage.run_for(ms(6_000))?;
        stage.tell("C is down while its key is listed, and then no member reaches the roster");
        stage.kill(C);
        let user = stage.via(G);
        stage.post_new_key(user, C);
        stage.run_for(ms(3_000))?;
        stage.cut(&FORMER, &[D, E, F, G, H, I]);
        let room = stage.plan.tuning.reserve_bytes * 3 / 4;
        [A, B].into_iter().for_each(|node| crate::full::leave_free(&mut stage, node, room));
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.run_for(ms(20_000))?;
        stage.isolate_instead(&[]);
        stage.insist("the end of the change", |world| has_moved(world, child))?;
        stage.end()
    });
}

#[test]
fn members_whose_clocks_are_ahead_of_the_rosters_still_record_their_move() {
    needs("core.posts_go_by_the_rosters_time", "the end of the move", || {
        let (mut stage, child) = apart_from_the_roster(&FORMER)?;
        for node in [A, B, C, D] {
            stage.hosts[node].clock_ms = 3_600_000;
            stage.restart(node);
        }
        try_move(&mut stage, child, &[A, B, D])?;
        stage.insist("the end of the move", |world| has_moved(world, child))
    });
}

// Rule 4.

/// The roster's committee moves to D, E and F, and its former members' images reach only `reached`.
fn images_of_the_rosters_committee(reached: &[usize]) -> Verdict {
    let mut stage = Stage::new()?;
    let images = images(&mut stage)?;
    stage.isolate(&[G]);
    stage.move_to(root(), &[D, E, F])?;
    stage.bid(D, "on the new members")?;
    stage.isolate_instead(&[&FORMER, reached].concat());
    put_back(&mut stage, &FORMER, &images);
    stay_down(&mut stage, &FORMER)?;
    expect(matches!(awaited(&stage, root()), Some(Awaited::Outsiders { .. })), "the status says why")?;
    stage.end()
}

#[test]
fn the_rosters_former_members_need_most_outsiders() {
    needs("core.the_roll_is_called", REVIVED, || images_of_the_rosters_committee(&[]));
    needs("core.roll_calls_need_a_majority", REVIVED, || images_of_the_rosters_committee(&[G]));
}

#[test]
fn they_do_not_answer_their_own_roll_call() {
    needs("core.members_are_no_outsiders", REVIVED, || {
        let mut stage = Stage::with(Plan { latecomers: vec![E], ..Plan::calm(4, &[&FORMER]) })?;
        let images = images(&mut stage)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.bid(D, "after the move")?;
        stage.isolate(&[D]);
        put_back(&mut stage, &FORMER, &images);
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn an_outsider_that_has_lost_its_disk_does_not_count() {
    needs("core.outsiders_answer_from_listed_disks", REVIVED, || {
        let mut stage = Stage::with(Plan { latecomers: vec![I], ..Plan::calm(8, &[&FORMER]) })?;
        let images = images(&mut stage)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.run_for(ms(1_000))?;
        stage.isolate(&[D]);
        [E, F, G, H].into_iter().for_each(|node| stage.wipe(node));
        put_back(&mut stage, &[A, B, C], &images);
        [E, F, G, H].into_iter().for_each(|node| stage.start(node));
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn the_status_asks_only_for_outsiders_that_can_still_count() -> Verdict {
    let mut stage = Stage::with(Plan::calm(6, &[&FORMER]))?;
    stage.bid(A, "before the power cut")?;
    [D, E, F].into_iter().for_each(|node| stage.cut_power(node));
    [D, E].into_iter().for_each(|node| stage.wipe(node));
    cut_power(&mut stage, &FORMER);
    [D, F].into_iter().for_each(|node| stage.start(node));
    let silent = Some(Awaited::Outsiders { more: 1, among: vec![stage.key_of(E)] });
    stage.insist("the status asks for the silent one", |world| awaited(world, root()) == silent)?;
    stage.start(E);
    let mut on_new_disks = vec![stage.key_of(D), stage.key_of(E)];
    on_new_disks.sort();
    let vouching = Some(Awaited::Vouching { on_new_disks });
    stage.insist("the status names the new disks", |world| awaited(world, root()) == vouching)?;
    [A, B].into_iter().for_each(|node| _ = stage.command(node, Command::Vouch));
    stage.bid(A, "after a majority is vouched for")?;
    stage.end()
}

#[test]
fn one_outsider_that_has_read_a_later_entry_of_the_roster_stops_its_present_members() {
    needs("core.later_roster_entries_veto", REVIVED, || {
        let mut stage = Stage::new()?;
        stage.open_roster(A)?;
        let images = images(&mut stage)?;
        stage.isolate(&[E, F, G]);
        let (user, key, roster) = (stage.via(A), stage.operator_keys[D].clone(), stage.roster.ns);
        stage.save(user, roster, &key, Record::Name("renamed".into()).action())?;
        stage.insist("D reads it", |world| world.status(D).is_some_and(|one| one.roster_size == 2))?;
        stage.run_for(ms(6_000))?;
        stage.isolate_instead(&[]);
        cut_power(&mut stage, &[D]);
        [E, F, G]
            .into_iter()
            .for_each(|node| FORMER.into_iter().for_each(|to| stage.slow_down(node, to, ms(50))));
        put_back(&mut stage, &FORMER, &images);
        stay_down(&mut stage, &FORMER)
    });
}

/// A network of A, B and C, to which the others may be added.
fn without_outsiders() -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan { latecomers: vec![D, E, F, G, H], ..plan() })?;
    stage.open_roster(A)?;
    Ok(stage)
}

#[test]
fn a_log_without_outsiders_listens_for_the_present_members() {
    needs("core.logs_without_outsiders_listen", REVIVED, || {
        let mut stage = without_outsiders()?;
        let images = images(&mut stage)?;
        [D, E, F].into_iter().try_for_each(|node| stage.join(node, A))?;
        stage.move_to(root(), &[D, E, F])?;
        stage.run_for(ms(2_000))?;
        [D, E, F].into_iter().for_each(|node| stage.freeze(node));
        put_back(&mut stage, &FORMER, &images);
        stage.run_for(ms(1_000))?;
        [D, E, F].into_iter().for_each(|node| stage.thaw(node));
        stay_down(&mut stage, &FORMER)?;
        stage.end()
    });
}

/// D is listed, and then images are taken at once, before any copy of the roster on a disk shows that.
fn images_just_after_a_listing() -> Result<(Stage, Vec<Backup>), Failure> {
    let mut stage = without_outsiders()?;
    stage.run_for(ms(6_000))?;
    stage.join(D, A)?;
    let images = stage.hosts.iter().map(|host| host.memory.backup()).collect();
    Ok((stage, images))
}

#[test]
fn the_outsiders_are_those_of_the_log_and_not_of_the_nodes_older_copy() {
    needs("core.outsiders_are_those_of_the_log", REVIVED, || {
        let (mut stage, images) = images_just_after_a_listing()?;
        stage.move_to(root(), &[A, B, D])?;
        stage.isolate(&[D]);
        put_back(&mut stage, &FORMER, &images);
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn a_power_cut_just_after_a_listing_needs_only_that_node() {
    holds(|| {
        let (mut stage, _) = images_just_after_a_listing()?;
        cut_power(&mut stage, &[A, B, C, D]);
        stage.bid(A, "after the cut").map(drop)
    });
}

#[test]
fn a_power_cut_as_the_roster_is_carved_out_leaves_its_parent_a_roll_call() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.open_roster(A)?;
        let own = Prefix::whole(stage.network());
        FORMER.into_iter().for_each(|node| stage.hold(node, Lane::Index));
        stage.command(A, Command::Carve { prefix: own });
        stage.run_for(ms(100))?;
        FORMER.into_iter().for_each(|node| stage.cut_power(node));
        FORMER.into_iter().for_each(|node| stage.release(node));
        FORMER.into_iter().for_each(|node| stage.start(node));
        stage.bid(A, "after the cut")?;
        stage.end()
    };
    needs("core.parents_of_the_roster_call_the_roll", STUCK, script);
    needs("core.child_commits_first", "no progress", script);
}

// Rule 5.

/// Root moves from A, B and C to A, B and D if it can, while `unaware` are cut off. If it has, the images come back
/// among `unaware`.
fn move_past(mut stage: Stage, images: &[Backup], unaware: &[usize]) -> Verdict {
    stage.isolate(unaware);
    try_move(&mut stage, root(), &[A, B, D])?;
    if !has_moved(&stage, root()) {
        expect(matches!(awaited(&stage, root()), Some(Awaited::Keepers { .. })), "the status says why")?;
        stage.isolate_instead(&[]);
        return stage.insist("the end of the move", |world| has_moved(world, root()));
    }
    stage.isolate_instead(&[&FORMER, unaware].concat());
    put_back(&mut stage, &FORMER, images);
    stay_down(&mut stage, &FORMER)
}

#[test]
fn the_rosters_committee_ends_a_move_only_once_half_its_outsiders_have_kept_it() {
    needs("core.outsiders_keep_joint_charters", REVIVED, || {
        let mut stage = Stage::new()?;
        let images = images(&mut stage)?;
        move_past(stage, &images, &[E, F, G])
    });
}

#[test]
fn so_must_half_of_each_earlier_list() {
    needs("core.every_list_is_told", REVIVED, || {
        let mut stage = without_outsiders()?;
        stage.join(G, A)?;
        let images = images(&mut stage)?;
        stage.isolate(&[G]);
        [D, E, F].into_iter().try_for_each(|node| stage.join(node, A))?;
        stage.bid(A, "after the listings")?;
        move_past(stage, &images, &[G])
    });
}

#[test]
fn the_status_names_only_the_outsiders_that_hold_a_move_up() -> Verdict {
    let mut stage = without_outsiders()?;
    [G, D, E, F].into_iter().try_for_each(|node| stage.join(node, A))?;
    [G, F].into_iter().for_each(|node| stage.kill(node));
    try_move(&mut stage, root(), &[A, B, D])?;
    let first = Some(Awaited::Keepers { among: vec![stage.key_of(G)] });
    expect(awaited(&stage, root()) == first, "it names the first to join")?;
    stage.start(G);
    stage.insist("the end of the move", |world| has_moved(world, root()))
}

#[test]
fn and_so_must_a_committee_that_has_carved_the_roster_out() {
    needs("core.former_roots_tell_outsiders", REVIVED, || {
        let mut stage = Stage::new()?;
        stage.open_roster(A)?;
        let (images, own) = (images(&mut stage)?, Prefix::whole(stage.network()));
        stage.isolate(&[E, F, G]);
        stage.carve(root(), own)?;
        move_past(stage, &images, &[E, F, G])
    });
}

#[test]
fn an_outsider_answers_only_once_the_charter_is_on_its_disk() {
    needs("core.charters_are_kept_on_disk", REVIVED, || {
        let mut stage = Stage::new()?;
        let images = images(&mut stage)?;
        [E, F, G].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        try_move(&mut stage, root(), &[A, B, D])?;
        if !has_moved(&stage, root()) {
            return stage.end();
        }
        stage.isolate(&[D]);
        [E, F, G].into_iter().for_each(|node| stage.cut_power(node));
        [E, F, G].into_iter().for_each(|node| stage.release(node));
        put_back(&mut stage, &FORMER, &images);
        [E, F, G].into_iter().for_each(|node| stage.start(node));
        stay_down(&mut stage, &FORMER)
    });
}

#[test]
fn neither_a_list_from_before_the_members_sat_nor_a_retired_node_holds_up_a_move() {
    holds(|| {
        let mut stage = without_outsiders()?;
        [D, E, F, G].into_iter().try_for_each(|node| stage.join(node, A))?;
        stage.bid(A, "after the listings")?;
        stage.kill(C);
        stage.move_to(root(), &[A, B, D])?;
        stage.tell("C, which is dead, was the only outsider of A, B and D on the first lists");
        stage.move_to(root(), &[A, B, E])?;
        [F, G].into_iter().for_each(|node| stage.kill(node));
        for node in [F, G] {
            let (user, key, roster) = (stage.via(A), stage.operator_keys[node].clone(), stage.roster.ns);
            let record = Record::Standing(stage.key_of(node), Standing::Retired);
            stage.save(user, roster, &key, record.action())?;
        }
        stage.move_to(root(), &[A, B, D])
    });
}

#[test]
fn a_leader_makes_no_batch_behind_a_rejoin_that_its_clearance_has_just_appended() {
    let script = |checked_for_us| {
        let mut stage = Stage::new()?;
        stage.open_roster(A)?;
        stage.run_for(ms(10_000))?;
        stage.tell(
            "the leader waits for the outsiders to clear its followers, and B's second rejoin for a commit",
        );
        (D..=G).for_each(|node| stage.freeze(node));
        let plant = |stage: &mut Stage| {
            let bid = stage.signed_bid("a bid", 30_000);
            stage.plant(A, &bid);
        };
        for rebooted in [&[B, C][..], &[B]] {
            rebooted.iter().for_each(|node| stage.cut_power(*node));
            rebooted.iter().for_each(|node| stage.start(*node));
            plant(&mut stage);
            stage.run_for(ms(20))?;
        }
        stage.tell("it finds their answers beside a bid that has been checked");
        plant(&mut stage);
        stage.run_for(keelway_sim::us(checked_for_us))?;
        stage.freeze(A);
        (D..=G).for_each(|node| stage.thaw(node));
        stage.run_for(ms(5))?;
        stage.thaw(A);
        stage.bid(A, "afterwards")?;
        stage.end()
    };
    needs("core.batches_follow_every_slot", "rejects an honest batch", || {
        [0, 10, 30, 100, 300].into_iter().try_for_each(script)
    });
}
