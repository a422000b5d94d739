//! Full disks, and other troubles that every member may have at once. The world fails a script whose terms grow.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Action, Change, Grants, NotYet, Role, Seq};
use keelway_marks::without_rule;
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, Plan, World, ms};

pub const RESERVE: u64 = 1 << 20;
const DISK_FULL: Outcome = Outcome::NotYet(NotYet::DiskFull);
const NO_DATA: &str = "no data gets in";

/// These nodes have room for about a hundred large bids above their reserve.
pub fn with_small_disks(nodes: &[usize]) -> Result<Stage, Failure> {
    let mut plan = plan();
    (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (RESERVE, 64 << 10);
    let mut stage = Stage::with(plan)?;
    nodes.iter().for_each(|node| leave_free(&mut stage, *node, 2 * RESERVE));
    Ok(stage)
}

pub fn leave_free(stage: &mut Stage, node: usize, bytes: u64) {
    let memory = &stage.hosts[node].memory;
    memory.set_capacity(memory.used_bytes() + bytes);
}

/// Bids 10 kB at a time until one is not saved. Returns the last number and the last outcome.
pub fn fill(stage: &mut Stage, most: usize) -> Result<(Seq, Outcome), Failure> {
    let (user, mut last) = (stage.via(D), 0);
    for _ in 0..most {
        let draft = Draft::data(stage.app.ns, &stage.bidder, vec![7; 10_000]);
        let bid = stage.send(user, draft, ms(10_000));
        match stage.await_outcome(bid)? {
            Outcome::Saved(seq) => last = seq,
            other => return Ok((last, other)),
        }
        stage.run_for(ms(10))?;
    }
    Ok((last, Outcome::Saved(last)))
}

/// A read, a revocation and a trim work, and then data does again.
fn recovers_by_a_trim(mut stage: Stage, last: Seq) -> Verdict {
    let (user, app, key) = (stage.via(D), stage.app.clone(), stage.new_key().public());
    expect(stage.floor(user, &app)? == 1, "a read works")?;
    let revocation = Change::Revoke { keys: vec![stage.bidder.public(), key], grants: Grants::Stand };
    stage.save(user, app.ns, &app.owner, Action::change(revocation))?;
    stage.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: last + 1 }))?;
    stage.run_for(ms(20_000))?;
    stage.bidder = app.owner;
    stage.bid(D, "there is room again")?;
    stage.end()
}

#[test]
fn equal_disks_that_reach_their_reserve_keep_their_leader_and_can_be_freed() {
    needs("core.heirs_are_fitter", CHURN, || {
        let mut stage = with_small_disks(&[A, B, C])?;
        let (last, outcome) = fill(&mut stage, 200)?;
        stage.run_for(ms(30_000))?;
        expect(outcome == DISK_FULL && stage.try_bid(D, "more")? == DISK_FULL, "data is turned away")?;
        expect(stage.term(A) <= 3, "the lead comes to rest")?;
        recovers_by_a_trim(stage, last)
    });
}

#[test]
fn a_leader_with_room_lets_no_data_into_the_reserves_of_a_majority() {
    holds(|| {
        let mut stage = with_small_disks(&[B, C])?;
        let (last, _) = fill(&mut stage, 200)?;
        for _ in 0..10 {
            stage.run_for(ms(7_000))?;
            expect(stage.try_bid(D, "more")? == DISK_FULL, "data is turned away")?;
        }
        recovers_by_a_trim(stage, last)
    });
}

#[test]
fn nor_into_the_reserve_of_a_member_that_stands_in_for_a_dead_one() {
    needs("core.absent_members_have_no_room", "data is turned away", || {
        let mut stage = with_small_disks(&[C])?;
        stage.kill(B);
        let (last, outcome) = fill(&mut stage, 300)?;
        expect(outcome == DISK_FULL, "data is turned away")?;
        recovers_by_a_trim(stage, last)
    });
}

/// B is down, C is full, and bids keep coming. Time after time `upset` makes A forget that, and none may be saved.
fn keeps_data_from_a_full_member(upset: impl Fn(&mut Stage)) -> Verdict {
    let mut stage = with_small_disks(&[C])?;
    stage.kill(B);
    let (last, _) = fill(&mut stage, 300)?;
    leave_free(&mut stage, C, RESERVE / 16 * 7);
    stage.run_for(ms(6_000))?;
    let (user, mut bids) = (stage.via(A), Vec::new());
    for _ in 0..5 {
        for nth in 0..150 {
            if nth == 20 {
                upset(&mut stage);
            }
            let draft = Draft::data(stage.app.ns, &stage.bidder, vec![7; 10_000]);
            bids.push(stage.send(user, draft, ms(3_000)));
            // Some must come in the few milliseconds after an election.
            stage.run_for(ms(if (20..45).contains(&nth) { 1 } else { 20 }))?;
        }
    }
    for bid in bids {
        expect(!matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), NO_DATA)?;
    }
    expect(stage.change(Change::Trim { floor: last })? == last + 1, NO_DATA)?;
    stage.end()
}

#[test]
fn nor_does_a_new_leader() {
    holds(|| keeps_data_from_a_full_member(|stage| stage.restart(A)));
    for rule in ["core.new_leaders_wait_for_room", "core.full_voters_warn"] {
        // A node that starts asks its peers how they are, which a leader that is only elected does not.
        needs_beside("core.starts_ask_for_decrees", rule, NO_DATA, || {
            keelway_marks::without_rule("core.followers_count_silence", || {
                keeps_data_from_a_full_member(|stage| stage.restart(A))
            })
        });
    }
}

#[test]
fn nor_a_leader_whose_link_to_that_member_has_broken() {
    needs("core.broken_links_free_no_room", NO_DATA, || {
        keeps_data_from_a_full_member(|stage| stage.report_break(A, C))
    });
}

#[test]
fn a_member_that_returns_with_room_is_not_taken_for_full() {
    holds(|| {
        let mut stage = with_small_disks(&[C])?;
        stage.kill(B);
        expect(fill(&mut stage, 300)?.1 == DISK_FULL, "data is turned away")?;
        stage.kill(C);
        leave_free(&mut stage, C, 4 * RESERVE);
        stage.start(C);
        let began = stage.time();
        stage.bid(A, "there is room")?;
        expect(stage.time() < began.plus_ms(500), "data goes on at once")?;
        stage.end()
    });
}

#[test]
fn a_failover_beside_a_nearly_full_member_turns_no_data_away() {
    holds(|| {
        let mut stage = Stage::with(Plan {
            tuning: with_small_disks(&[])?.plan.tuning.clone(),
            ..Plan::calm(6, &[&[A, B, C, D, E]])
        })?;
        leave_free(&mut stage, C, RESERVE / 8 * 7);
        stage.bid(F, "before")?;
        stage.run_for(ms(6_000))?;
        stage.kill(A);
        let began = stage.time();
        stage.bid(F, "during the election")?;
        expect(stage.time() < began.plus_ms(200), "data goes on at once")?;
        stage.end()
    });
}

#[test]
fn a_full_member_keeps_its_last_bytes_whatever_its_leader_takes() {
    needs("core.needed_data_is_bounded", "the disk is full", || {
        let mut stage = with_small_disks(&[C])?;
        stage.kill(B);
        without_rule("core.absent_members_have_no_room", || fill(&mut stage, 300))?;
        stage.start(B);
        let key = stage.key_of(B);
        stage.demand("B stores what it has missed", |world| {
            world.replica(A, root()).is_some_and(|a| a.stored.get(&key) >= Some(&a.commit))
        })?;
        stage.bid(D, "with the member that has room")?;
        stage.end()
    });
}

#[test]
fn data_goes_on_beside_a_nearly_full_member_though_the_other_is_slower_or_has_been_idle() {
    holds(|| {
        let mut stage = with_small_disks(&[])?;
        leave_free(&mut stage, C, RESERVE / 8 * 7);
        for _ in 0..5 {
            stage.hold(B, Lane::Journal);
            (0..3).try_for_each(|_| stage.bid(D, "before B has stored the last").map(drop))?;
            stage.run_for(ms(300))?;
            stage.release(B);
            stage.run_for(ms(7_000))?;
        }
        stage.end()
    });
}

#[test]
fn a_full_leader_makes_way_as_soon_as_a_majority_has_room() {
    needs("core.full_leaders_yield_to_new_room", "disks are nearly full", || {
        let mut stage = with_small_disks(&[A, B, C])?;
        fill(&mut stage, 200)?;
        [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, RESERVE / 8 * 7));
        stage.run_for(ms(40_000))?;
        let leader = stage.leader(root());
        [A, B, C]
            .into_iter()
            .filter(|node| leader != Some(*node))
            .for_each(|node| leave_free(&mut stage, node, 4 * RESERVE));
        stage.run_for(ms(7_000))?;
        fill(&mut stage, 1)?;
        stage.run_for(ms(500))?;
        stage.bid(D, "a majority has room")?;
        stage.end()
    });
}

#[test]
fn a_member_that_stays_too_full_is_replaced_and_drops_what_has_moved_away() {
    needs("core.full_members_give_way", "C has its room back", || {
        let mut plan = plan();
        (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (RESERVE, 64 << 10);
        let mut stage = crate::repair::stage(plan)?;
        leave_free(&mut stage, C, 2 * RESERVE);
        while !stage.replica(C, root()).is_some_and(|c| c.too_full) {
            expect(matches!(fill(&mut stage, 5)?.1, Outcome::Saved(_)), "the majority goes on")?;
        }
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        stage.run_for(ms(60_000))?;
        expect(stage.status(C).is_some_and(|c| !c.disk_full), "C has its room back")?;
        stage.end()
    });
}

#[test]
fn a_node_that_was_too_small_is_not_filled_again_for_evenness() {
    needs("core.outgrown_nodes_are_spares", "C is left alone", || {
        // D is in A's site, so the members are better spread with C.
        let mut plan = Plan { sites: 3, ..Plan::calm(4, &[&[A, B, C]]) };
        (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (RESERVE, 64 << 10);
        (plan.tuning.repair.balance, plan.tuning.catch_up_bytes) = (true, 16 << 10);
        let mut stage = crate::repair::stage(plan)?;
        stage.run_for(ms(60_000))?;
        leave_free(&mut stage, C, 2 * RESERVE);
        fill(&mut stage, 300)?;
        let is_full = |world: &World| world.status(C).is_some_and(|c| c.disk_full);
        stage.demand("C has its room back", |world| !is_full(world))?;
        expect(!stage.run_until(ms(120_000), is_full)?, "C is left alone")?;
        stage.end()
    });
}

fn is_full(world: &World, node: usize) -> bool {
    world.status(node).is_some_and(|it| it.disk_full)
}

/// C is dead, and its repair has twice filled each of the only spares.
fn with_outgrown(small: &[usize]) -> Result<Stage, Failure> {
    let mut plan = Plan::calm(3 + small.len(), &[&[A, B, C]]);
    (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, 64 << 10);
    plan.tuning.catch_up_bytes = 16 << 10;
    let mut stage = crate::repair::stage(plan)?;
    fill(&mut stage, 800)?;
    small.iter().for_each(|node| leave_free(&mut stage, *node, 9 * RESERVE));
    stage.kill(C);
    for _ in 0..2 * small.len() {
        let filled = |world: &World| small.iter().copied().find(|node| is_full(world, *node));
        stage.demand("a newcomer fills up", |world| filled(world).is_some())?;
        let node = filled(&stage).expect("one is full");
        stage.demand("it has its room back", |world| !is_full(world, node))?;
    }
    Ok(stage)
}

#[test]
#[ignore = "open: two-small-disks-starve-repair"]
fn a_repair_soon_tries_a_node_that_has_been_given_room() {
    holds(|| {
        let mut stage = with_outgrown(&[D])?;
        stage.run_for(ms(60_000))?;
        leave_free(&mut stage, D, 100 * RESERVE);
        stage.run_for(ms(600_000))?;
        expect(stage.members(root()) == [A, B, D], "D sits within ten minutes")
    });
}

#[test]
fn a_repair_does_not_fill_small_disks_again_and_again() {
    const SELDOM: &str = "each is filled twice at most";
    for small in [&[D][..], &[D, E]] {
        needs("core.outgrown_nodes_rest", SELDOM, || {
            let mut stage = with_outgrown(small)?;
            let is_any_full = |world: &World| small.iter().any(|node| is_full(world, *node));
            expect(!stage.run_until(ms(600_000), is_any_full)?, SELDOM)?;
            stage.tell("D's operator makes room");
            leave_free(&mut stage, D, 100 * RESERVE);
            expect(
                stage.run_until(ms(3_600_000), |world| world.replica(D, root()).is_some_and(|d| !d.gated))?,
                "D sits",
            )
        });
    }
}

#[test]
fn a_node_that_was_too_small_gets_its_seat_back_with_a_new_disk() {
    const BACK: &str = "C has its seat back";
    needs("core.new_disks_are_not_outgrown", BACK, || {
        // D is in A's site, so the members are better spread with C.
        let mut plan = Plan { sites: 3, ..Plan::calm(4, &[&[A, B, C]]) };
        (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (RESERVE, 64 << 10);
        let mut stage = Stage::with(plan)?;
        stage.create(A, &stage.roster.clone())?;
        leave_free(&mut stage, C, 2 * RESERVE);
        fill(&mut stage, 300)?;
        stage.run_for(ms(15_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.too_full), "C is too full to follow")?;
        stage.wipe(C);
        stage.start(C);
        stage.run_for(ms(30_000))?;
        let has_caught_up = stage.replica(C, root()).is_some_and(|c| !c.catching_up);
        expect(has_caught_up && stage.members(root()) == [A, B, C], BACK)?;
        stage.end()
    });
}

#[test]
fn disks_that_something_else_has_filled_past_the_reserve_still_take_a_trim() {
    needs("core.full_members_take_changes", "the followers take it", || {
        let mut stage = with_small_disks(&[])?;
        let (last, _) = fill(&mut stage, 200)?;
        [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, RESERVE / 4));
        stage.tell("the followers find out first, so a bid is in the log that they have no room for");
        [B, C].into_iter().for_each(|node| stage.kill(node));
        let bid = stage.signed_bid("in flight", 30_000);
        stage.plant(A, &bid);
        stage.run_for(ms(20))?;
        [B, C].into_iter().for_each(|node| stage.start(node));
        expect(stage.offer(A, &bid)? == Outcome::Saved(last + 1), "the followers take it")?;
        expect(fill(&mut stage, 10)?.1 == DISK_FULL, "data is turned away")?;
        recovers_by_a_trim(stage, last)
    });
}

#[test]
fn a_full_member_says_so_and_returns_once_what_it_holds_is_deleted() {
    needs("core.members_left_behind_trim", "C has returned", || {
        let mut stage = with_small_disks(&[C])?;
        let (other, user) = (stage.app_under(root()), stage.via(A));
        stage.create(A, &other)?;
        expect(matches!(fill(&mut stage, 300)?.1, Outcome::Saved(_)), "the majority goes on")?;
        stage.run_for(ms(1_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.too_full), "C says that it is too full")?;
        stage.change(Change::Delete)?;
        stage.run_for(ms(30_000))?;
        let [a, c] = [A, C].map(|node| stage.replica(node, root()).expect("it has a seat"));
        expect(!c.too_full && c.applied == a.applied, "C has returned")?;
        stage.kill(B);
        stage.save(user, other.ns, &other.owner, Action::data("with C's help"))?;
        let apps = [stage.app.clone(), other];
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_namespace_stays_deleted_under_a_leader_that_was_too_full_for_the_deletion() {
    holds(|| {
        let mut stage = with_small_disks(&[C])?;
        fill(&mut stage, 300)?;
        stage.run_for(ms(1_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.too_full), "C is left behind")?;
        let at = stage.change(Change::Delete)?;
        stage.run_for(ms(30_000))?;
        stage.restart(C);
        stage.make_leader(root(), C)?;
        let deleted = Outcome::Refused(keelway_format::Refusal::Deleted { at });
        expect(stage.try_bid(C, "too late")? == deleted, "it stays deleted")
    });
}

/// Every disk is full. C is killed before its index has saved the last bids, and misses what `meanwhile` does.
fn kill_a_full_member(
    catch_up_bytes: usize,
    meanwhile: impl Fn(&mut Stage) -> Verdict,
) -> Result<Stage, Failure> {
    let mut plan = plan();
    (plan.tuning.reserve_bytes, plan.tuning.log_window_bytes) = (8 * RESERVE, 0);
    plan.tuning.catch_up_bytes = catch_up_bytes;
    let mut stage = Stage::with(plan)?;
    stage.run_for(ms(6_000))?;
    let user = stage.via(A);
    let draft = |nth: u8| Draft::data(stage.app.ns, &stage.bidder, vec![nth; 10_000 + usize::from(nth)]);
    let bids = Vec::from_iter((0..50).map(draft)).into_iter().map(|bid| stage.send(user, bid, ms(10_000)));
    for bid in Vec::from_iter(bids) {
        expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "each bid is saved")?;
    }
    stage.run_for(ms(100))?;
    stage.kill(C);
    meanwhile(&mut stage)?;
    stage.change(Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand })?;
    [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, 3 * RESERVE));
    stage.run_for(ms(6_000))?;
    [B, A].into_iter().for_each(|node| stage.restart(node));
    stage.start(C);
    Ok(stage)
}

#[test]
fn a_full_member_that_was_killed_catches_up_on_the_data_in_its_own_journal() {
    // Small steps begin in the middle of a batch.
    for catch_up_bytes in [16 << 10, 1 << 20] {
        needs_beside(
            "core.commits_are_flushed_soon",
            "core.held_data_needs_no_room",
            "C has caught up",
            || {
                let mut stage = kill_a_full_member(catch_up_bytes, |_| Ok(()))?;
                let used_bytes = stage.hosts[C].memory.used_bytes();
                stage.run_for(ms(3_000))?;
                let [a, c] = [A, C].map(|node| stage.replica(node, root()).expect("it has a seat"));
                expect(!c.too_full && c.applied == a.applied, "C has caught up")?;
                expect(stage.hosts[C].memory.used_bytes() < used_bytes + 100_000, "no bid is stored twice")?;
                stage.kill(B);
                stage.change(Change::Trim { floor: 5 })?;
                stage.cut_power(C);
                stage.end()
            },
        );
    }
}

#[test]
fn a_full_member_that_was_killed_copies_no_data_that_it_has_missed() {
    holds(|| {
        let mut stage = kill_a_full_member(1 << 20, |stage| stage.bid(A, "missed").map(drop))?;
        stage.run_for(ms(3_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.too_full), "C is left behind")?;
        stage.end()
    });
}

#[test]
fn a_full_member_elects_no_leader_that_it_cannot_follow() {
    needs("core.stuck_members_abstain", CHURN, || {
        let mut stage = with_small_disks(&[C])?;
        fill(&mut stage, 300)?;
        stage.kill(B);
        stage.try_bid(A, "with no majority")?;
        stage.run_for(ms(120_000))?;
        stage.end()
    });
}

#[test]
fn a_hung_member_elects_no_leader_that_it_cannot_follow() {
    needs("core.stuck_members_abstain", CHURN, || {
        let mut stage = Stage::new()?;
        stage.kill(B);
        stage.hold(C, Lane::Cpu);
        stage.try_bid(A, "which C never checks")?;
        stage.run_for(ms(300_000))?;
        stage.end()
    });
}

#[test]
fn a_leader_whose_heir_cannot_be_elected_tries_less_and_less_often() {
    needs("core.failed_handovers_back_off", CHURN, || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        stage.tell("A hangs on its index, and the others cannot reach each other");
        [B, C, D].into_iter().for_each(|node| stage.cut(&[node], &Vec::from_iter(node + 1..=E)));
        stage.hold(A, Lane::Index);
        stage.bid(A, "which is never indexed")?;
        stage.run_for(ms(60_000))?;
        stage.end()
    });
}

#[test]
fn two_hung_members_do_not_pass_the_lead_between_them() {
    needs("core.heirs_are_fitter", CHURN, || {
        let mut stage = Stage::new()?;
        stage.tell("A and B hang on their index, and C is down");
        stage.kill(C);
        [A, B].into_iter().for_each(|node| stage.hold(node, Lane::Index));
        stage.bid(A, "which is never indexed")?;
        stage.run_for(ms(120_000))?;
        stage.tell("C returns, and is given the lead");
        stage.start(C);
        stage.run_for(ms(30_000))?;
        expect(stage.leader(root()) == Some(C), "the sound member leads")?;
        stage.end()
    });
}

#[test]
fn members_that_are_all_stopping_do_not_pass_the_lead_round() {
    needs("core.heirs_are_fitter", CHURN, || {
        let mut stage = Stage::new()?;
        [A, B, C].into_iter().for_each(|node| _ = stage.command(node, Command::Drain));
        stage.run_for(ms(2_000))?;
        stage.bid(D, "in the last moments")?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.end()
    });
}

#[test]
fn a_member_whose_checks_hang_is_not_sent_the_same_entries_without_pause() {
    needs("raft.full_backlog_is_silent", CHURN, || {
        let mut plan = plan();
        plan.tuning.raft.in_flight_bytes = 2_000;
        let mut stage = Stage::with(plan)?;
        stage.tell("one bid fills B's backlog, and the next leader has more to send");
        stage.hold(B, Lane::Cpu);
        fill(&mut stage, 1)?;
        stage.make_leader(root(), C)?;
        (0..5).try_for_each(|_| stage.bid(C, "a bid").map(drop))?;
        stage.run_for(ms(10_000))?;
        stage.end()
    });
}

#[test]
fn steady_trims_do_not_keep_the_cleaner_from_its_work() {
    needs("core.trims_put_off_no_cleaning", "the space is back", || {
        let mut stage = Stage::new()?;
        let (last, _) = fill(&mut stage, 100)?;
        let used_bytes = stage.hosts[B].memory.used_bytes();
        let (user, app) = (stage.via(A), stage.app.clone());
        for _ in 0..1_500 {
            stage.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: last }))?;
            stage.run_for(ms(4))?;
        }
        expect(stage.hosts[B].memory.used_bytes() < used_bytes, "the space is back")?;
        stage.end()
    });
}

#[test]
fn operators_can_act_while_every_disk_is_full() {
    needs("core.the_roster_uses_the_reserve", "disks are nearly full", || {
        let mut plan = plan();
        (plan.tuning.reserve_bytes, plan.latecomers) = (RESERVE, vec![G]);
        let mut stage = Stage::with(plan)?;
        stage.create(A, &stage.roster.clone())?;
        [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, 2 * RESERVE));
        let (last, outcome) = fill(&mut stage, 200)?;
        expect(outcome == DISK_FULL, "data is turned away")?;
        stage.join(G, D)?;
        recovers_by_a_trim(stage, last)
    });
}

#[test]
fn requests_that_add_no_entry_wait_for_a_slow_cleaner() {
    needs("core.batches_wait_for_room", "the disk is full", || {
        let mut plan = plan();
        (plan.tuning.reserve_bytes, plan.index) = (2 * RESERVE, ms(40));
        let mut stage = Stage::with(plan)?;
        let keys = Vec::from_iter((0..300).map(|_| stage.new_key().public()));
        let (app, deadline) = (stage.app.clone(), stage.time().plus_ms(200_000));
        let grant = Action::change(Change::Grant { role: Role::Reader, keys });
        let grant = stage.sign(app.ns, &app.owner, grant, deadline);
        [A, B, C].into_iter().for_each(|node| leave_free(&mut stage, node, RESERVE));
        let user = stage.via(A);
        for _ in 0..600 {
            let repeat = stage.submit(user, &grant, ms(60_000));
            expect(stage.await_outcome(repeat)? == Outcome::Saved(3), "each repeat is answered")?;
            stage.run_for(ms(30))?;
        }
        stage.end()
    });
}

#[test]
fn a_member_whose_disk_fills_under_load_erases_its_last_batch_too() {
    needs("core.full_members_hear_of_commits", "has erased it", || {
        let mut stage = with_small_disks(&[])?;
        stage.tell("C stores a bid, and is full by the time it could hear that this is committed");
        [A, B].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
        let (user, draft) = (stage.via(A), Draft::data(stage.app.ns, &stage.bidder, "a secret"));
        stage.send(user, draft, ms(10_000));
        stage.run_for(ms(50))?;
        expect(stage.hosts[C].memory.holds(b"a secret"), "C has the bid")?;
        stage.kill(C);
        [A, B].into_iter().for_each(|node| stage.release(node));
        stage.bid(A, "one more")?;
        leave_free(&mut stage, C, RESERVE / 3);
        stage.isolate(&[C]);
        stage.start(C);
        stage.run_for(ms(1_000))?;
        stage.isolate_instead(&[]);
        stage.change(Change::Delete)?;
        stage.run_for(ms(90_000))?;
        expect(!stage.hosts[C].memory.holds(b"a secret"), "C has erased it")
    });
}
