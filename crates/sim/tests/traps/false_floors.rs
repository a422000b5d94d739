//! One member's fault about what may be dropped costs the others no entry.

use crate::catching_up::{floor, plant};
use crate::full::{fill, with_small_disks};
use crate::stage::*;
use keelway_format::{Action, Change, Entry, Retention, encode};
use keelway_sim::{Failure, World, ms};

const OWN_CHECK: &str = "core.members_check_floors";
const KEPT: &str = "the others keep every entry";
const A_DAY: Retention = Retention { max_age_ms: Some(86_400_000), max_bytes: None };

/// An auction that keeps its entries for a day, and has thirty bids. C has been away for all but `seen` of them.
fn auction(seen: usize) -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    stage.change(Change::SetRetention(A_DAY))?;
    for bid in 0..30 {
        if bid == seen {
            stage.run_for(ms(1_000))?;
            stage.checkpoint(C);
            stage.kill(C);
        }
        stage.bid(A, "a bid")?;
    }
    stage.run_for(ms(1_000))?;
    Ok(stage)
}

/// A goes on leading, with a row in its index that no entry put there.
fn mislead(stage: &mut Stage, key: Vec<u8>, row: Vec<u8>) -> Verdict {
    plant(stage, A, key, row);
    stage.make_leader(root(), A)
}

/// A alone drops the entries below 20.
fn drop_alone(stage: &mut Stage) -> Verdict {
    mislead(stage, encode(&(b'd', stage.app.ns)), encode(&20u64))?;
    stage.run_for(ms(1_000))?;
    expect(floor(stage, A) == 20, "A has dropped them")
}

/// With A gone for good, C serves the whole log.
fn ends_whole(mut stage: Stage) -> Verdict {
    expect(floor(&stage, B) == 1 && floor(&stage, C) == 1, KEPT)?;
    stage.kill(A);
    stage.bid(B, "on B and C")?;
    stage.make_leader(root(), C)?;
    let (user, app) = (stage.via(C), stage.app.clone());
    expect(stage.floor(user, &app)? == 1, KEPT)
}

/// A leads as a build that asks nobody about floors, and takes the retention for a millisecond.
fn is_led_by_a_trimmer() -> Result<Stage, Failure> {
    let mut stage = auction(30)?;
    stage.hosts[A].lacks = Some("core.floors_need_a_majority");
    let retained = encode(&(b'm', 7u8, stage.app.ns));
    mislead(&mut stage, retained, encode(&Retention { max_age_ms: Some(1), max_bytes: None }))?;
    Ok(stage)
}

#[test]
fn a_leader_that_commits_a_floor_which_no_retention_allows_gains_nothing() {
    needs(OWN_CHECK, KEPT, || {
        let mut stage = is_led_by_a_trimmer()?;
        let applied = |stage: &Stage| stage.replica(B, root()).map(|b| b.applied);
        let before = applied(&stage);
        stage.run_for(ms(22_000))?;
        expect(applied(&stage) > before, "B applies the batch")?;
        ends_whole(stage)
    });
}

#[test]
fn nor_does_it_from_a_member_that_stops_before_it_has_checked_the_floor() {
    needs(OWN_CHECK, KEPT, || {
        let mut stage = is_led_by_a_trimmer()?;
        let (key, index) = (encode(&(b'm', 10u8, stage.app.ns)), stage.hosts[C].memory.disk().index);
        let row = || index.view().and_then(|view| view.get(&key)).expect("it works").map(|row| row.to_vec());
        stage.demand("C has the floor", |_| row() != Some(encode(&1u64)))?;
        stage.checkpoint(C);
        stage.kill(A);
        stage.restart(C);
        stage.run_for(ms(2_000))?;
        ends_whole(stage)
    });
}

#[test]
fn a_leader_that_goes_by_a_wrong_retention_drops_nothing() {
    needs_beside(OWN_CHECK, "core.floors_need_a_majority", KEPT, || {
        let mut stage = auction(30)?;
        let retained = encode(&(b'm', 7u8, stage.app.ns));
        mislead(&mut stage, retained, encode(&Retention { max_age_ms: Some(1), max_bytes: None }))?;
        stage.run_for(ms(20_000))?;
        expect(floor(&stage, A) == 1, KEPT)?;
        ends_whole(stage)
    });
}

#[test]
fn a_leader_that_miscounts_drops_only_what_a_majority_lets_go() {
    needs_beside(OWN_CHECK, "core.floors_need_a_majority", KEPT, || {
        let mut stage = auction(30)?;
        stage.tell("A's index says that the auction holds 4 kB more than it does");
        let (key, disk) = (encode(&(b'n', stage.app.ns)), stage.hosts[A].memory.disk());
        let mut row =
            disk.index.view().and_then(|view| view.get(&key)).expect("it works").expect("a row").to_vec();
        // Its bytes are its fourth number, and each number ends with a byte below 128.
        let end = (0..row.len()).filter(|at| row[*at] < 128).nth(3).expect("a summary");
        row[end] += 32;
        mislead(&mut stage, key, row)?;
        let last =
            stage.change(Change::SetRetention(Retention { max_age_ms: None, max_bytes: Some(3_000) }))?;
        stage.run_for(ms(20_000))?;
        let (floor, disk) = (floor(&stage, B), stage.hosts[B].memory.disk());
        let runs = keelway_store::read_runs(&disk, stage.app.ns, floor, last, usize::MAX).unwrap_or_default();
        expect(runs.iter().map(|run| run.writes.len()).sum::<usize>() >= 3_000, KEPT)?;
        expect(floor > 10, "the retention is enforced")
    });
}

/// C catches up from a leader whose floor is false, while B is heard or not.
fn copies_a_false_floor(is_heard: bool) -> Verdict {
    let mut stage = auction(25)?;
    let floor_key = encode(&(b'm', 10u8, stage.app.ns));
    stage.hosts[A].lacks = Some(OWN_CHECK);
    mislead(&mut stage, floor_key, encode(&20u64))?;
    returns(stage, is_heard)
}

/// The same, where the leader has dropped entries that C lacks, and those that it has.
fn meets_a_false_gap(is_heard: bool) -> Verdict {
    let mut stage = auction(10)?;
    drop_alone(&mut stage)?;
    returns(stage, is_heard)
}

fn returns(mut stage: Stage, is_heard: bool) -> Verdict {
    if !is_heard {
        stage.kill(B);
    }
    stage.start(C);
    stage.run_for(ms(20_000))?;
    if !is_heard {
        stage.start(B);
    }
    ends_whole(stage)
}

#[test]
fn a_member_that_catches_up_takes_no_floor_that_its_witness_lacks() {
    needs_beside(OWN_CHECK, "core.floors_have_a_witness", KEPT, || copies_a_false_floor(true));
}

#[test]
fn a_member_that_catches_up_passes_over_no_entries_that_another_still_holds() {
    needs("core.gaps_have_a_witness", KEPT, || meets_a_false_gap(true));
}

#[test]
fn a_member_that_hears_only_a_faulty_leader_keeps_its_entries() {
    needs(OWN_CHECK, KEPT, || copies_a_false_floor(false));
    needs("core.lone_voters_want_grounds", KEPT, || meets_a_false_gap(false));
}

#[test]
fn nor_does_it_give_them_up_for_a_trim_that_the_owner_never_signed() {
    for is_in_the_owners_name in [false, true] {
        needs("core.leave_is_signed", KEPT, || {
            let mut stage = auction(10)?;
            let seq = stage.change(Change::SetOpen(false))?;
            stage.run_for(ms(1_000))?;
            let (ns, time, owner, stranger) =
                (stage.app.ns, stage.time(), stage.app.owner.clone(), stage.new_key());
            let signer = if is_in_the_owners_name { &owner } else { &stranger };
            let floor = if is_in_the_owners_name { 2 } else { 20 };
            let mut write =
                stage.sign(ns, signer, Action::change(Change::Trim { floor }), time.plus_ms(10_000));
            write.body.action = Action::change(Change::Trim { floor: 20 });
            // The policy rows of the first shelf.
            let key = encode(&(b's', 1u64.to_be_bytes(), 3u8, seq.to_be_bytes()));
            mislead(&mut stage, key, encode(&Entry { seq, time, write }))?;
            drop_alone(&mut stage)?;
            returns(stage, false)
        });
    }
}

#[test]
fn a_member_that_hears_only_its_leader_passes_over_what_a_new_owner_has_trimmed() {
    holds(|| {
        let mut stage = auction(10)?;
        let heir = stage.new_key();
        stage.change(Change::SetRetention(Retention::default()))?;
        stage.change(Change::SetOwners(keelway_format::Owners::new(1, vec![heir.public()])))?;
        stage.app.owner = heir;
        stage.change(Change::Trim { floor: 25 })?;
        stage.run_for(ms(1_000))?;
        stage.freeze(B);
        stage.start(C);
        stage.bid(A, "on A and C")?;
        stage.end()
    });
}

#[test]
fn a_floor_of_0_2_0_that_no_retention_explains_drops_nothing() {
    for reporter in [A, C] {
        needs_beside(OWN_CHECK, "core.old_floors_need_a_majority", "is dropped before its true time", || {
            let mut stage = auction(30)?;
            let inherited = encode(&(b'm', 11u8, stage.app.ns));
            plant(&mut stage, reporter, inherited, encode(&20u64));
            stage.make_leader(root(), A)?;
            stage.run_for(ms(20_000))?;
            let (user, app) = (stage.via(A), stage.app.clone());
            expect(stage.floor(user, &app)? == 1, KEPT)?;
            ends_whole(stage)
        });
    }
}

#[test]
fn a_full_member_drops_nothing_that_only_its_leader_has_dropped() {
    needs("core.drops_have_a_witness", KEPT, || {
        let mut stage = with_small_disks(&[C])?;
        fill(&mut stage, 300)?;
        stage.run_for(ms(1_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.too_full), "C is left behind")?;
        drop_alone(&mut stage)?;
        let (disk, ns) = (stage.hosts[C].memory.disk(), stage.app.ns);
        expect(!stage.run_until(ms(20_000), |_| keelway_store::trim_floor(&disk, ns) != Ok(1))?, KEPT)
    });
}

#[test]
fn a_member_that_hears_only_a_sound_leader_passes_over_what_a_retention_has_dropped() {
    needs("core.voters_pass_gaps_alone", STUCK, || {
        let mut stage = auction(10)?;
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(1), max_bytes: None }))?;
        stage.run_for(ms(7_000))?;
        expect(floor(&stage, A) > 30, "the entries are dropped")?;
        stage.freeze(B);
        stage.start(C);
        stage.bid(A, "on A and C")?;
        stage.end()
    });
}

#[test]
fn a_member_that_hears_only_a_sound_leader_takes_the_floor_of_a_lifted_retention() {
    let by_age = Retention { max_age_ms: Some(1), max_bytes: None };
    let by_bytes = Retention { max_age_ms: None, max_bytes: Some(1_500) };
    for (retention, seen) in [(by_age, 10), (by_bytes, 10), (by_bytes, 28)] {
        holds(|| {
            let mut stage = auction(seen)?;
            stage.change(Change::SetRetention(retention))?;
            stage.run_for(ms(7_000))?;
            stage.change(Change::SetRetention(Retention::default()))?;
            stage.run_for(ms(1_000))?;
            stage.freeze(B);
            stage.start(C);
            stage.bid(A, "on A and C")?;
            stage.run_for(ms(1_000))?;
            expect(floor(&stage, A) > 20 && floor(&stage, C) == floor(&stage, A), "C has A's floor")?;
            stage.end()
        });
    }
}

const PROMPT: &str = "C catches up in a few round trips";

/// C returns to a hundred namespaces with gaps, 100 ms from `far`.
fn meets_many_gaps(far: &[usize]) -> Verdict {
    let mut stage = auction(10)?;
    let (user, mut apps) = (stage.via(A), vec![stage.app.clone()]);
    for _ in 0..100 {
        let app = stage.app_under(root());
        stage.create(A, &app)?;
        let brief = Change::SetRetention(Retention { max_age_ms: Some(1), max_bytes: None });
        stage.save(user, app.ns, &app.owner, Action::change(brief))?;
        apps.push(app);
    }
    stage.run_for(ms(7_000))?;
    for (from, to) in far.iter().flat_map(|far| [(*far, C), (C, *far)]) {
        stage.slow_down(from, to, ms(50));
    }
    stage.start(C);
    let applied = stage.replica(A, root()).map(|a| a.applied);
    let is_level = |world: &World| world.replica(C, root()).map(|c| c.applied) >= applied;
    expect(stage.run_until(ms(5_000), is_level)?, PROMPT)?;
    stage.judge(&apps).map(drop)
}

#[test]
fn a_distant_voter_is_not_waited_for_at_every_gap() {
    needs("core.gaps_are_asked_about_together", PROMPT, || meets_many_gaps(&[B]));
}

#[test]
fn a_distant_member_takes_no_round_trip_for_each_gap() {
    needs("core.gaps_are_copied_together", PROMPT, || meets_many_gaps(&[A, B]));
}
