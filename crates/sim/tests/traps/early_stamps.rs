//! Entries whose stamps are early, and a retention that must not take them for old.

use crate::pauses::quiet;
use crate::stage::*;
use keelway_format::{Change, Prefix, Retention, Seq, Setting};
use keelway_marks::without_rule;
use keelway_protocol::{Access, Answer, Command, Outcome, Question};
use keelway_sim::{Failure, ms};

const HOLDS: &str = "core.early_stamps_age_nothing";
const LEAPS: &str = "core.stamps_before_a_leap_are_doubted";
const KEPT: &str = "the bid is kept for its time";
const UNTIMELY: &str = "before its true time";
const AGE_MS: u64 = 30_000;
const HOUR_MS: i64 = 3_600_000;

/// An auction that keeps its entries for 30 s, and has been quiet for longer.
fn idle_auction(mut stage: Stage) -> Result<Stage, Failure> {
    stage.change(Change::SetRetention(Retention { max_age_ms: Some(AGE_MS), max_bytes: None }))?;
    stage.run_for(ms(3 * AGE_MS))?;
    Ok(stage)
}

fn is_kept_and_then_dropped(mut stage: Stage, bid: Seq) -> Verdict {
    let (user, app) = (stage.via(D), stage.app.clone());
    stage.run_for(ms(AGE_MS / 2))?;
    expect(stage.floor(user, &app)? <= bid, KEPT)?;
    stage.run_for(ms(3 * AGE_MS / 2))?;
    expect(stage.floor(user, &app)? > bid, "the bid goes in the end")?;
    stage.end()
}

/// A bid lands while C is away, and A and B have restarted, B with a clock that is an hour slow.
fn bid_in_doubt() -> Result<(Stage, Seq), Failure> {
    let mut stage = idle_auction(Stage::new()?)?;
    [A, B, C].into_iter().for_each(|node| stage.kill(node));
    stage.hosts[B].clock_ms = -HOUR_MS;
    [A, B].into_iter().for_each(|node| stage.start(node));
    stage.make_leader(root(), A)?;
    let bid = stage.bid(A, "fresh")?;
    Ok((stage, bid))
}

#[test]
fn a_slow_clock_and_an_absent_member_make_no_entry_look_old() {
    needs(HOLDS, UNTIMELY, || {
        let (mut stage, bid) = bid_in_doubt()?;
        stage.start(C);
        is_kept_and_then_dropped(stage, bid)
    });
}

#[test]
fn that_holds_after_a_checkpoint_and_a_restart() {
    needs(HOLDS, UNTIMELY, || {
        let (mut stage, bid) = bid_in_doubt()?;
        stage.run_for(ms(3_000))?;
        [A, B].into_iter().for_each(|node| stage.checkpoint(node));
        stage.restart_with_clocks(0)?;
        is_kept_and_then_dropped(stage, bid)
    });
}

#[test]
fn that_holds_in_a_child_committee_on_other_members() {
    needs(HOLDS, UNTIMELY, || {
        let (mut stage, bid) = bid_in_doubt()?;
        let child = Prefix::whole(stage.app.ns);
        stage.carve(root(), child)?;
        stage.move_to(child, &[E, F, G])?;
        stage.start(C);
        is_kept_and_then_dropped(stage, bid)
    });
}

#[test]
fn a_brief_step_back_of_every_clock_makes_no_entry_look_old() {
    let script = || {
        let mut stage = idle_auction(Stage::new()?)?;
        stage.restart_with_clocks(0)?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = -HOUR_MS);
        let bid = stage.bid(A, "fresh")?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        is_kept_and_then_dropped(stage, bid)
    };
    holds(script);
    without_rule(LEAPS, || needs("core.steps_back_may_be_wrong", KEPT, script));
}

#[test]
fn a_pause_of_the_leader_makes_no_entry_look_old() {
    let script = || {
        let mut stage = idle_auction(quiet(A)?)?;
        stage.kill(C);
        stage.pause(A);
        stage.run_for(ms(2 * AGE_MS))?;
        let write = stage.signed_bid("fresh", 100_000);
        stage.lose_waiting();
        stage.plant(A, &write);
        stage.thaw(A);
        stage.run_for(ms(100))?;
        stage.start(C);
        expect(stage.offer(B, &write)? == Outcome::Saved(4), "the bid is saved")?;
        stage.restart_with_clocks(0)?;
        is_kept_and_then_dropped(stage, 4)
    };
    holds(script);
    without_rule(LEAPS, || {
        needs_beside("core.questions_carry_the_time", "core.ageing_writes_wait_for_clocks", UNTIMELY, script)
    });
}

#[test]
fn nor_does_one_before_the_namespace_has_a_greatest_age() {
    holds(|| {
        let mut stage = quiet(A)?;
        stage.run_for(ms(3_000))?;
        stage.pause(A);
        stage.run_for(ms(4_000))?;
        stage.thaw(A);
        let write = stage.signed_bid("fresh", 100_000);
        stage.plant(A, &write);
        expect(stage.offer(B, &write)? == Outcome::Saved(3), "the bid is saved")?;
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(6_000), max_bytes: None }))?;
        stage.run_for(ms(4_000))?;
        let (user, app) = (stage.via(D), stage.app.clone());
        expect(stage.floor(user, &app)? <= 3, KEPT)
    });
}

#[test]
fn nor_does_it_if_the_greatest_age_is_set_only_afterwards() {
    let script = |absent: Option<usize>| {
        let mut stage = quiet(A)?;
        absent.into_iter().for_each(|node| stage.kill(node));
        stage.pause(A);
        // Idle followers do not miss their leader so soon.
        stage.run_for(ms(if absent.is_some() { 2 * AGE_MS } else { 4_000 }))?;
        let write = stage.signed_bid("fresh", 100_000);
        stage.lose_waiting();
        stage.plant(A, &write);
        stage.thaw(A);
        stage.run_for(ms(100))?;
        absent.into_iter().for_each(|node| stage.start(node));
        expect(stage.offer(B, &write)? == Outcome::Saved(3), "the bid is saved")?;
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(3_000), max_bytes: None }))?;
        let (user, app) = (stage.via(D), stage.app.clone());
        stage.run_for(ms(1_000))?;
        expect(stage.floor(user, &app)? <= 3, KEPT)?;
        stage.restart_with_clocks(0)?;
        stage.run_for(ms(20_000))?;
        expect(stage.floor(user, &app)? > 3, "the bid goes in the end")?;
        stage.end()
    };
    needs(LEAPS, KEPT, || script(None));
    holds(|| script(Some(C)));
}

#[test]
fn a_client_that_asks_for_the_time_learns_that_its_own_clock_may_be_right() {
    needs("core.doubts_are_told", "it goes by its clock", || {
        let (mut stage, _) = bid_in_doubt()?;
        let (user, app) = (stage.via(B), stage.app.clone());
        let ask = |stage: &mut Stage| {
            let (ns, access, question) = (app.ns, Access::Public, Question::Doubt);
            let id = stage.call(user, Command::Ask { ns, access, question, timeout: ms(1_000) });
            stage.run_for(ms(100)).map(|()| stage.answer(id).cloned())
        };
        for ahead_ms in [0, HOUR_MS] {
            stage.set_user_clock(user, ahead_ms);
            let answer = ask(&mut stage)?;
            let is_true =
                matches!(answer, Some(Ok(Answer::Doubt(time))) if time.0.abs_diff(stage.time().0) < 200);
            expect(is_true, "it goes by its clock, as far as that is possible")?;
        }
        stage.start(C);
        stage.run_for(ms(1_000))?;
        expect(matches!(ask(&mut stage)?, Some(Ok(Answer::Head(_)))), "the doubt is over")
    });
}

#[test]
fn a_doubt_that_goes_on_keeps_an_entry_only_as_much_longer_as_it_is_wide() {
    needs("core.doubts_have_a_width", "the bid goes in the end", || {
        let mut stage = idle_auction(Stage::new()?)?;
        stage.kill(C);
        stage.hosts[B].clock_ms = 3_000;
        stage.restart(B);
        stage.make_leader(root(), A)?;
        let bid = stage.bid(A, "fresh")?;
        is_kept_and_then_dropped(stage, bid)
    });
}

#[test]
fn a_doubt_that_has_narrowed_keeps_entries_only_as_much_longer_as_it_is_now_wide() {
    needs("core.doubts_narrow", "the bid goes in the end", || {
        let mut stage = idle_auction(Stage::new()?)?;
        stage.kill(C);
        let mut bid = 0;
        for ahead_ms in [HOUR_MS, 3_000] {
            stage.hosts[B].clock_ms = ahead_ms;
            stage.restart(B);
            stage.make_leader(root(), A)?;
            bid = stage.bid(A, "fresh")?;
        }
        is_kept_and_then_dropped(stage, bid)
    });
}

#[test]
fn a_member_that_has_missed_a_log_time_that_ran_ahead_follows_a_leader_that_needs_it() {
    needs("core.fast_logs_may_run_on", STUCK, || {
        let mut plan = plan();
        plan.tuning.batches_in_flight = 1;
        let mut stage = Stage::with(plan)?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        for node in [A, C] {
            stage.hosts[node].clock_ms = 600_000;
            stage.start(node);
        }
        stage.make_leader(root(), A)?;
        stage.tell("A steps down twice, and so comes to wait for long");
        for _ in 0..2 {
            stage.isolate(&[C]);
            stage.try_bid(A, "in vain")?;
            stage.isolate_instead(&[]);
            stage.make_leader(root(), A)?;
            stage.bid(A, "stamped ahead")?;
        }
        stage.tell("the clocks are set right, and B returns in place of C");
        stage.hosts[A].clock_ms = 0;
        stage.kill(C);
        // Longer than B's own clock can make up before A steps down.
        stage.run_for(ms(20_000))?;
        stage.start(B);
        stage.bid(A, "on A and B")?;
        stage.end()
    });
}

#[test]
fn a_bid_whose_stamp_may_be_early_does_not_lose_its_extension() {
    const EXTENDED: &str = "the lot is open for the whole extension";
    needs("core.extensions_wait_for_clocks", EXTENDED, || {
        let mut stage = Stage::new()?;
        let close_at = Some(stage.time().plus_ms(35_000));
        stage.change(Change::set([Setting::CloseAt(close_at), Setting::Extend(Some(30_000))]))?;
        stage.run_for(ms(20_000))?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.hosts[B].clock_ms = -HOUR_MS;
        [A, B].into_iter().for_each(|node| stage.start(node));
        stage.make_leader(root(), A)?;
        let first = stage.signed_bid("first", 30_000);
        stage.plant(A, &first);
        stage.run_for(ms(2_000))?;
        stage.start(C);
        expect(matches!(stage.offer(A, &first)?, Outcome::Saved(_)), "the first bid is saved")?;
        stage.run_for(ms(20_000))?;
        let second = stage.signed_bid("second", 30_000);
        expect(matches!(stage.offer(A, &second)?, Outcome::Saved(_)), EXTENDED)
    });
}

#[test]
fn no_word_of_the_time_waits_for_a_dial() {
    const LINKED: &str = "the time is told only to a peer that has spoken";
    needs("core.the_time_waits_for_no_dial", LINKED, || {
        let mut stage = Stage::new()?;
        stage.nodes().for_each(|node| stage.kill(node));
        stage.take_letters();
        stage.nodes().for_each(|node| stage.start(node));
        stage.run_for(ms(15_000))?;
        let mut spoken = std::collections::BTreeSet::new();
        for letter in stage.take_letters() {
            expect(!letter.holds("Clock") || spoken.contains(&(letter.to, letter.from)), LINKED)?;
            spoken.insert((letter.from, letter.to));
        }
        stage.end()
    });
}
