//! A retention has one floor. The world itself fails any script in which a reader sees it fall.

use crate::stage::*;
use keelway_core::Lane;
use keelway_format::{Action, Change, FirstPolicy, Retention, Seq, Setting};
use keelway_marks::without_rule;
use keelway_protocol::{Command, Read, Start};
use keelway_sim::{App, Failure, ms};

const FELL: &str = "the floor fell";

fn keep_bytes(max_bytes: Option<u64>) -> Change {
    Change::SetRetention(Retention { max_age_ms: None, max_bytes })
}

fn bids(stage: &mut Stage, count: usize) -> Verdict {
    (0..count).try_for_each(|_| stage.bid(A, "a bid").map(drop))
}

fn floor_under(stage: &mut Stage, leader: usize) -> Result<Seq, Failure> {
    stage.make_leader(root(), leader)?;
    let (user, app) = (stage.via(leader), stage.app.clone());
    stage.floor(user, &app)
}

#[test]
fn a_member_that_has_not_cleaned_its_disk_serves_nothing_below_the_floor() {
    needs("core.reads_go_by_the_agreed_floor", FELL, || {
        let mut stage = Stage::new()?;
        stage.change(keep_bytes(Some(2_000)))?;
        bids(&mut stage, 30)?;
        stage.run_for(ms(4_000))?;
        stage.hold(B, Lane::Index);
        stage.run_for(ms(2_000))?;
        let floor = floor_under(&mut stage, A)?;
        expect(floor > 10 && floor_under(&mut stage, B)? == floor, "both report one floor")?;
        stage.end()
    });
}

#[test]
fn a_member_that_skips_trimmed_entries_learns_each_limit_that_they_set() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        stage.change(Change::set([Setting::MaxAge(Some(20_000))]))?;
        stage.change(Change::set([Setting::MaxBytes(Some(1 << 30))]))?;
        bids(&mut stage, 5)?;
        stage.change(Change::Trim { floor: Seq::MAX })?;
        stage.run_for(ms(8_000))?;
        let last = stage.bid(A, "a bid that ages")?;
        stage.start(C);
        stage.run_for(ms(4_000))?;
        expect(floor_under(&mut stage, C)? <= last, "the bid is kept so far")?;
        stage.run_for(ms(30_000))?;
        expect(floor_under(&mut stage, C)? > last, "the member that caught up drops the bid by its age")?;
        stage.end()
    });
}

#[test]
fn a_floor_outlasts_its_retention_restarts_and_catch_up() {
    let script = |has_checkpoint: bool| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        bids(&mut stage, 30)?;
        stage.run_for(ms(1_000))?;
        if has_checkpoint {
            stage.checkpoint(C);
        }
        stage.kill(C);
        stage.change(keep_bytes(Some(2_000)))?;
        stage.run_for(ms(7_000))?;
        stage.change(keep_bytes(None))?;
        let floor = floor_under(&mut stage, A)?;
        stage.start(C);
        stage.run_for(ms(10_000))?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        for node in [A, B, C] {
            expect(floor > 10 && floor_under(&mut stage, node)? == floor, "all report one floor")?;
        }
        stage.end()
    };
    holds(|| script(false));
    needs("core.catch_up_carries_floors", FELL, || script(true));
}

#[test]
fn nothing_goes_after_a_retention_is_lifted() {
    const KEPT: &str = "every entry is kept";
    let script = |is_look_held: bool| {
        let mut stage = Stage::new()?;
        bids(&mut stage, 30)?;
        if is_look_held {
            stage.tell("the leader's look for entries past the retention is held up until that is lifted");
            stage.hold(A, Lane::Read);
            stage.change(keep_bytes(Some(2_000)))?;
            stage.run_for(ms(100))?;
        } else {
            stage.tell("the retention is lifted while the leader asks the others for their floors");
            [B, C].into_iter().for_each(|node| stage.slow_down(A, node, ms(30)));
            stage.take_letters();
            stage.change(keep_bytes(Some(2_000)))?;
            stage.insist("it asks", |world| world.take_letters().iter().any(|one| one.kind == "Fetch"))?;
        }
        stage.change(keep_bytes(None))?;
        stage.release(A);
        stage.run_for(ms(60_000))?;
        for node in [A, B, C] {
            expect(floor_under(&mut stage, node)? == 1, KEPT)?;
        }
        stage.end()
    };
    holds(|| script(true));
    needs("core.lifted_retention_drops_nothing", KEPT, || script(false));
}

fn keep_for(max_age_ms: u64) -> Change {
    Change::SetRetention(Retention { max_age_ms: Some(max_age_ms), max_bytes: None })
}

#[test]
fn a_retention_is_on_time_beside_many_that_have_nothing_to_drop() {
    needs("core.rounds_do_not_pause", "it is dropped on time", || {
        let mut plan = plan();
        plan.tuning.chore_gap = ms(2_000);
        let mut stage = Stage::with(plan)?;
        let (user, owner) = (stage.via(A), stage.app.owner.clone());
        let mut apps = vec![stage.app.clone()];
        for number in 0..1_300 {
            let mut first = FirstPolicy { name: format!("quiet {number}"), ..stage.app.first.clone() };
            first.changes.push(keep_for(86_400_000));
            let app = App::new(owner.clone(), first);
            stage.save(user, app.ns, &owner, app.creation())?;
            apps.push(app);
        }
        // The last in a round, which begins afresh at a restart.
        let app = apps.iter().max_by_key(|app| app.ns).expect("there are some").clone();
        stage.save(user, app.ns, &app.owner, Action::change(keep_for(1_000)))?;
        let last = stage.save(user, app.ns, &app.owner, Action::data("brief"))?;
        stage.restart_with_clocks(0)?;
        stage.run_for(ms(9_000))?;
        // A reader would have the floor raised itself, unless the retention is lifted first.
        let user = stage.via(A);
        stage.save(user, app.ns, &app.owner, Action::change(keep_bytes(None)))?;
        expect(stage.floor(user, &app)? == last + 1, "it is dropped on time")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_retention_with_nothing_to_drop_wakes_when_an_entry_comes_of_age_or_is_added() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.change(keep_for(30_000))?;
        for _ in 0..2 {
            let (floor, last) = (floor_under(&mut stage, A)?, stage.bid(A, "a bid")?);
            stage.run_for(ms(28_000))?;
            expect(floor_under(&mut stage, A)? == floor, "nothing goes early")?;
            stage.run_for(ms(8_000))?;
            let by_rounds = without_rule("core.aged_entries_are_withheld", || floor_under(&mut stage, A))?;
            expect(by_rounds == last + 1, "it is dropped on time")?;
            stage.run_for(ms(20_000))?;
        }
        stage.end()
    });
}

/// No round comes in the course of a script.
fn without_rounds() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.retain_every = ms(3_600_000);
    Stage::with(plan)
}

#[test]
fn what_has_aged_out_is_not_served_however_late_the_round_is() {
    let script = |node: usize| {
        let mut stage = without_rounds()?;
        stage.change(keep_for(10_000))?;
        let last = stage.bid(A, "brief")?;
        let (user, app) = (stage.via(node), stage.app.clone());
        stage.run_for(ms(9_000))?;
        expect(stage.floor(user, &app)? == 1, "nothing goes early")?;
        stage.run_for(ms(1_100))?;
        expect(stage.floor(user, &app)? == last + 1, "it is not served")?;
        stage.change(keep_bytes(None))?;
        expect(floor_under(&mut stage, C)? == last + 1, "the floor that was told stays")?;
        stage.end()
    };
    for node in [A, B, D] {
        needs("core.aged_entries_are_withheld", "it is not served", || script(node));
    }
}

#[test]
fn a_read_that_has_waited_for_the_floor_lets_no_later_read_have_what_has_aged_out() {
    for start in [|_| Start::Earliest, Start::At] {
        holds(|| {
            let mut stage = without_rounds()?;
            stage.change(keep_for(10_000))?;
            stage.bid(A, "the first")?;
            stage.run_for(ms(1_000))?;
            let second = stage.bid(A, "the second")?;
            stage.run_for(ms(9_100))?;
            let user = stage.via(D);
            let mut first_read_from = |from| {
                let read = Read { from, ..Read::new(stage.app.ns).key(&stage.app.owner) };
                let id = stage.call(user, Command::Read(read));
                stage.run_for(ms(1_100)).map(|()| stage.reading(id).entries.first().map(|entry| entry.seq))
            };
            expect(first_read_from(Start::Earliest)? == Some(second), "only the first bid has aged out")?;
            expect(first_read_from(start(second))?.is_none(), "the second is not served past its age")?;
            stage.end()
        });
    }
}

#[test]
fn a_log_whose_entries_age_out_steadily_can_be_read_from_its_earliest() {
    needs("core.readers_get_a_respite", "the read starts at once", || {
        let mut stage = without_rounds()?;
        for _ in 0..500 {
            stage.bid(A, "a bid")?;
            stage.run_for(ms(10))?;
        }
        stage.change(keep_for(4_000))?;
        let user = stage.via(D);
        let read = Read { from: Start::Earliest, ..Read::new(stage.app.ns).key(&stage.app.owner) };
        let id = stage.call(user, Command::Read(read));
        stage.run_for(ms(1_000))?;
        let (first, end) = (stage.reading(id).entries.first().map(|entry| entry.seq), &stage.reading(id).end);
        expect(
            *end == Some(Ok(())) && first.is_some_and(|first| (50..400).contains(&first)),
            "the read starts at once",
        )?;
        stage.end()
    });
}
