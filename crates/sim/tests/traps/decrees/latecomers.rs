//! Nodes that hold entries which the seed lacks, and that learn of the decree only after its era has begun.

use super::*;
use keelway_core::Command as Order;
use keelway_format::{Action, Change, Retention};
use keelway_recover::backup::{in_turn, verify};
use std::collections::BTreeSet;

/// A and B save bids that C never hears of. They are named lost, and the auction is recovered from C.
fn with_lost_bids(plan: Plan, before_the_loss: impl Fn(&mut Stage) -> Verdict) -> Result<Stage, Failure> {
    let mut stage = staged(plan, right())?;
    stage.kill(C);
    ["unseen", "unseen too", "and a third"].into_iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
    before_the_loss(&mut stage)?;
    stage.settle()?;
    stage.lose(&[A, B])?;
    stage.start(C);
    stage.recover()?;
    Ok(stage)
}

fn returning_member() -> Verdict {
    let mut stage = with_lost_bids(two_committees(7), |_| Ok(()))?;
    stage.start(A);
    stage.move_to(left(), &[A, C, G])?;
    stage.run_for(ms(3_000))?;
    expect(stage.held(A, stage.app.ns) == stage.held(C, stage.app.ns), TWO_HISTORIES)?;
    expect(stage.has_archived(A, "unseen too"), "the lost bids are archived")?;
    stage.end_in(1, A, &["first"])
}

#[test]
fn a_returning_member_takes_no_seat_until_it_has_cleared_the_range() {
    needs("core.seats_wait_for_clearing", TWO_HISTORIES, returning_member);
}

#[test]
fn it_forgets_the_entries_that_the_seed_lacks() {
    needs("core.cleared_ranges_are_forgotten", TWO_HISTORIES, returning_member);
}

#[test]
fn it_archives_them_first() {
    needs("core.cleared_ranges_are_archived", "are archived", returning_member);
}

#[test]
fn one_that_is_offered_no_seat_archives_and_forgets_once_it_sees_that_the_era_has_begun() {
    needs("core.stragglers_clear_their_ranges", "it has forgotten", || {
        let mut stage = with_lost_bids(two_committees(7), |_| Ok(()))?;
        stage.start(A);
        stage.run_for(ms(30_000))?;
        expect(stage.held(A, stage.app.ns).0 == 0, "it has forgotten the auction")?;
        expect(stage.has_archived(A, "unseen too"), "the lost bids are archived")
    });
}

#[test]
fn until_then_it_keeps_all_for_the_next_plan() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.bid(A, "second")?;
        stage.settle()?;
        stage.lose(&[A, B, C])?;
        let plan = stage.plan_with(PlanInputs::default())?;
        stage.apply_until(&plan, is_clear)?;
        stage.start(A);
        stage.run_for(ms(60_000))?;
        stage.recover()?;
        stage.end_in(2, G, &["first", "second"])
    });
}

#[test]
fn with_no_room_for_the_archive_it_forgets_nothing_and_goes_on_once_there_is_room() {
    holds(|| {
        let mut plan = two_committees(7);
        plan.tuning.reserve_bytes = 1 << 20;
        let mut stage = with_lost_bids(plan, |_| Ok(()))?;
        let (memory, held) = (stage.hosts[A].memory.clone(), stage.held(A, stage.app.ns));
        memory.set_capacity(memory.used_bytes() + (1 << 20));
        stage.start(A);
        stage.run_for(ms(30_000))?;
        expect(stage.held(A, stage.app.ns) == held && memory.archives().is_empty(), "the lost bids stay")?;
        memory.set_capacity(u64::MAX);
        stage.move_to(left(), &[A, C, G])?;
        expect(stage.has_archived(A, "unseen too"), "the lost bids are archived")?;
        stage.end_in(1, A, &["first"])
    });
}

#[test]
fn a_newcomer_and_a_gateway_that_know_a_lost_move_join_the_new_era() {
    holds(|| {
        let mut stage = with_lost_bids(two_committees(9), |stage| {
            stage.tell("the roster never hears of this move, and H does");
            stage.cut(&[A, B, G, H], &[D, E, F, I]);
            let nodes = [A, B, G].map(|node| stage.key_of(node)).to_vec();
            stage.insist("a move", |world| {
                world.command_leader(left(), Order::Move { committee: left(), nodes: nodes.clone() })
            })?;
            stage.demand("a joint charter", |world| {
                world.replica(G, left()).is_some_and(|one| one.generation > 0)
            })?;
            stage.bid(H, "through the gateway")?;
            stage.settle()?;
            stage.lose(&[A, B, G, H])?;
            stage.lose_waiting();
            stage.mend();
            Ok(())
        })?;
        [G, H].into_iter().for_each(|node| stage.start(node));
        stage.judge_afresh();
        stage.reopen(H, 1)?;
        stage.move_to(left(), &[C, G, H])?;
        stage.end_in(1, H, &["first"])
    });
}

#[test]
fn a_floor_of_the_lost_history_trims_nothing_in_the_new_era() {
    holds(|| {
        let mut stage = with_lost_bids(two_committees(7), |stage| {
            stage.change(Change::SetRetention(Retention { max_age_ms: None, max_bytes: Some(1) }))?;
            stage.run_for(ms(30_000))?;
            let (user, app) = (stage.via(A), stage.app.clone());
            expect(stage.floor(user, &app)? > 3, "the first bid is dropped")
        })?;
        [A, B].into_iter().for_each(|node| stage.start(node));
        stage.move_to(left(), &[A, C, G])?;
        stage.restart(A);
        stage.make_leader(left(), A)?;
        stage.run_for(ms(30_000))?;
        stage.end_in(1, A, &["first"])
    });
}

#[test]
fn a_parent_that_lags_adds_no_entry_to_a_recovered_child() {
    needs("core.parents_leave_later_eras_alone", TWO_HISTORIES, || {
        let (mut stage, [j, k]) = (staged(two_committees(11), right())?, [9, 10]);
        stage.cut(&[C], &[A, B, G, H, I]);
        stage.bid(A, "before the birth")?;
        let child = stage.child();
        stage.carve(left(), child)?;
        stage.move_to(child, &[G, H, I])?;
        stage.settle()?;
        stage.lose(&[G, H, I])?;
        let plan = stage.recover_with(PlanInputs { lost: vec![A, B, D, E, F], ..Default::default() })?;
        expect(BTreeSet::from_iter(stage.heirs(&plan, child)) == [C, j, k].into(), "C is a first member")?;
        stage.mend();
        stage.run_for(ms(10_000))?;
        expect(stage.held(C, stage.app.ns) == stage.held(j, stage.app.ns), TWO_HISTORIES)?;
        stage.make_leader(left(), C)?;
        let neighbour = stage.app_under(left());
        stage.create(C, &neighbour)?;
        let user = stage.via(C);
        stage.save(user, neighbour.ns, &neighbour.owner, Action::data("the parent is not frozen"))?;

        stage.end_in(1, C, &["first"])
    });
}

/// What the node's journal alone gives. It must verify.
fn backup_without_index(stage: &Stage, node: usize) -> Result<Vec<u8>, Failure> {
    let failed = |why: &dyn std::fmt::Display| Failure::Tool(why.to_string());
    let disk = stage.hosts[node].memory.disk().without_index();
    let tail = keelway_core::JournalTail::read_without_index(&disk, root(), String::new());
    let unapplied = tail.map_err(|why| failed(&why))?.unapplied;
    let file = crate::stored_heads::backup_of(stage, node, (&disk, unapplied));
    verify(stage.network(), std::io::Cursor::new(&file), &in_turn).map_err(|why| failed(&why))?;
    Ok(file)
}

#[test]
fn its_journal_gives_a_backup_of_the_latest_history_without_the_index() {
    holds(|| {
        let mut stage = with_lost_bids(two_committees(7), |_| Ok(()))?;
        let holds = |file: &[u8], text: &str| file.windows(text.len()).any(|bytes| bytes == text.as_bytes());
        expect(holds(&backup_without_index(&stage, A)?, "and a third"), "it has the lost bids")?;
        stage.start(A);
        stage.move_to(left(), &[A, C, G])?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        stage.bid(G, "in the new era")?;
        stage.run_for(ms(2_000))?;
        let file = backup_without_index(&stage, A)?;
        expect(holds(&file, "first") && holds(&file, "in the new era"), "it has the new era's log")?;
        expect(!holds(&file, "and a third"), TWO_HISTORIES)
    });
}
