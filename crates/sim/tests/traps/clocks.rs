//! Wrong clocks. The world itself fails any script in which something ends before its true time.

use crate::stage::*;
use keelway_core::ClockFault;
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Change, Invitation, Refusal, Retention, Role, Token};
use keelway_protocol::{Answer, Draft, Outcome, Question};
use keelway_sim::{Detail, Failure, Plan, World, ms};
use keelway_store::Uptime;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: i64 = 86_400_000;
const UNTIMELY: &str = "before its true time";

/// An auction that keeps its entries for an hour, and closes in two.
fn timed_auction() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    stage.change(Change::SetRetention(Retention { max_age_ms: Some(HOUR_MS), max_bytes: None }))?;
    stage.change(Change::CloseAt(Some(stage.time().plus_ms(2 * HOUR_MS))))?;
    stage.bid(A, "early")?;
    Ok(stage)
}

/// Nothing has been dropped, the auction is open, and a new invitation works.
fn is_unharmed(mut stage: Stage) -> Verdict {
    stage.run_for(ms(12_000))?;
    let (user, app, inviter, guest) = (stage.via(B), stage.app.clone(), stage.new_key(), stage.new_key());
    expect(stage.floor(user, &app)? == 1, "every entry is kept")?;
    let grant = Change::Grant { role: Role::Inviter, keys: vec![inviter.public()] };
    stage.save(user, app.ns, &app.owner, Action::change(grant))?;
    let invitation = Invitation::sign(&inviter, app.ns, guest.public(), false, stage.time().plus_ms(60_000));
    let bid = stage.send(user, Draft::data(app.ns, &guest, "invited").invitation(invitation), ms(10_000));
    expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "a guest bids")?;
    expect(faults(&stage).is_empty(), "no fault is left to report")?;
    stage.end()
}

fn faults(stage: &Stage) -> Vec<ClockFault> {
    stage.nodes().filter_map(|node| stage.status(node)).flat_map(|status| status.clock_faults).collect()
}

fn start_with_clock(stage: &mut Stage, node: usize, clock_ms: i64) {
    stage.hosts[node].clock_ms = clock_ms;
    stage.restart(node);
}

#[test]
fn a_leaders_wrong_clock_ends_nothing_though_its_batch_outlives_its_term() {
    let script = |is_restarted: bool, is_rebooted: bool| {
        let mut stage = timed_auction()?;
        if is_restarted && !is_rebooted {
            set_uptimes(&stage, 0);
            stage.restart_with_clocks(0)?;
            set_uptimes(&stage, 0);
        }
        stage.tell("C is down, the leader's clock is a day ahead, and somebody bids");
        stage.kill(C);
        stage.hosts[A].clock_ms = DAY_MS;
        if is_restarted {
            stage.restart(A);
            stage.make_leader(root(), A)?;
        }
        let (bid, term) = (stage.signed_bid("meanwhile", 60_000), stage.term(A));
        let outcome = stage.offer(B, &bid)?;
        stage.tell("C returns, and the clock is put right");
        stage.start(C);
        stage.hosts[A].clock_ms = 0;
        stage.run_for(ms(10_000))?;
        // After A's reboot, B's clock may be the wrong one, and the auction closed.
        expect(
            (outcome == Outcome::Saved(6)) != is_rebooted,
            "the bid waits only while the time is in doubt",
        )?;
        let is_saved = stage.offer(B, &bid)? == Outcome::Saved(6);
        expect(is_saved && stage.term(A) == term, "the bid lands, and the leader stays")?;
        is_unharmed(stage)
    };
    holds(|| script(false, false));
    holds(|| script(true, false));
    needs("core.time_needs_a_majority", UNTIMELY, || script(true, true));
}

#[test]
fn a_brief_jump_of_every_clock_ends_nothing_and_is_reported() {
    needs("core.jumps_must_last", UNTIMELY, || {
        let mut stage = timed_auction()?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = DAY_MS);
        stage.run_for(ms(120_000))?;
        stage.change(Change::SetPublic(false))?;
        stage.tell("the members may have been paused past the close, so a bid waits");
        let (user, bid) = (stage.via(D), stage.signed_bid("during the jump", 60_000));
        let bid = stage.submit(user, &bid, ms(30_000));
        stage.run_for(ms(10_000))?;
        let jumped = ClockFault::Jumped { node: stage.key_of(B), ahead_ms: DAY_MS };
        let is_near = |fault: &ClockFault| {
            matches!(*fault, ClockFault::Jumped { ahead_ms, .. } if (ahead_ms - DAY_MS).abs() < 2)
                && fault.node() == jumped.node()
        };
        expect(faults(&stage).iter().any(is_near), "the jump is reported")?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "the bid lands")?;
        is_unharmed(stage)
    });
}

#[test]
fn a_brief_jump_of_every_clock_holds_up_no_bid_where_nothing_closes() {
    holds(|| {
        let mut stage = timed_auction()?;
        stage.change(Change::CloseAt(None))?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = DAY_MS);
        stage.run_for(ms(120_000))?;
        stage.bid(D, "during the jump")?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        is_unharmed(stage)
    });
}

#[test]
fn clocks_that_started_behind_and_were_put_right_are_believed_in_the_end() {
    holds(|| {
        let mut stage = timed_auction()?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(2 * HOUR_MS))?;
        [A, B, C].into_iter().for_each(|node| start_with_clock(&mut stage, node, -DAY_MS));
        stage.run_for(ms(1_000))?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.run_for(ms(630_000))?;
        expect(stage.try_bid(D, "late")? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
        stage.end()
    });
}

#[test]
fn a_leader_whose_clock_is_ahead_keeps_the_lead_and_names_itself() {
    holds(|| {
        let mut stage = timed_auction()?;
        start_with_clock(&mut stage, A, 25_000);
        stage.make_leader(root(), A)?;
        let term = stage.term(A);
        for _ in 0..10 {
            stage.run_for(ms(6_000))?;
            stage.bid(B, "a bid")?;
        }
        expect(stage.term(A) == term, "nobody is deposed")?;
        let named = Vec::from_iter(faults(&stage).iter().map(ClockFault::node));
        expect(named == [Some(stage.key_of(A))], "its clock alone is reported")?;
        stage.end()
    });
}

#[test]
fn one_slow_clock_holds_no_closing_back_from_a_leader_that_has_just_started() {
    let script = || {
        let mut stage = Stage::new()?;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(20_000))))?;
        let bid = stage.signed_bid("late", 100_000);
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(40_000))?;
        stage.tell("past the closing time A and B elect a leader, B's clock is a day slow, and C comes a moment later");
        stage.start(A);
        start_with_clock(&mut stage, B, -DAY_MS);
        stage.insist("an election", |world| world.leader(root()).is_some())?;
        let (leader, user) = (stage.leader(root()).expect("it was elected"), stage.via(A));
        stage.plant(leader, &bid);
        stage.run_for(ms(50))?;
        stage.start(C);
        let bid = stage.submit(user, &bid, ms(10_000));
        expect(stage.await_outcome(bid)? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
        stage.end()
    };
    holds(script);
    // Either rule is enough here.
    needs("core.disputed_time_waits", "the auction has closed", || {
        keelway_marks::without_rule("core.doubtful_times_decide_nothing", script)
    });
}

#[test]
fn log_time_that_a_majority_took_ahead_is_reported_and_drops_nothing_once_clocks_are_right() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.bid(A, "early")?;
        [A, B, C].into_iter().for_each(|node| start_with_clock(&mut stage, node, DAY_MS));
        stage.bid(A, "from tomorrow")?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.run_for(ms(30_000))?;
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(HOUR_MS), max_bytes: None }))?;
        stage.run_for(ms(30_000))?;
        let (user, app) = (stage.via(B), stage.app.clone());
        expect(stage.floor(user, &app)? == 1, "every entry is kept")?;
        expect(
            matches!(stage.ask(user, &app, Question::Head, ms(1_000))?, Ok(Answer::Head(_))),
            "tokens work",
        )?;
        expect(faults(&stage).iter().any(|fault| fault.node().is_none()), "log time is reported")?;
        stage.end()
    });
}

/// An auction that closes in 100 s, and whose member B has always had a clock that is a day slow.
fn closing_auction() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    [A, B, C].into_iter().for_each(|node| stage.kill(node));
    stage.hosts[B].clock_ms = -DAY_MS;
    [A, B, C].into_iter().for_each(|node| stage.start(node));
    stage.make_leader(root(), A)?;
    stage.change(Change::CloseAt(Some(stage.time().plus_ms(100_000))))?;
    Ok(stage)
}

#[test]
fn a_slow_clock_and_an_absent_member_let_no_bid_land_after_the_close() {
    for leader in [A, B] {
        needs("core.doubtful_times_decide_nothing", "the bid is not saved", || {
            let mut stage = closing_auction()?;
            stage.run_for(ms(1_000))?;
            [A, B, C].into_iter().for_each(|node| stage.kill(node));
            stage.run_for(ms(140_000))?;
            [A, B].into_iter().for_each(|node| stage.start(node));
            stage.make_leader(root(), leader)?;
            let bid = stage.signed_bid("late", 100_000);
            expect(!matches!(stage.offer(A, &bid)?, Outcome::Saved(_)), "the bid is not saved")?;
            stage.change(Change::SetPublic(false))?;
            stage.start(C);
            expect(stage.offer(A, &bid)? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
            stage.end()
        });
    }
}

#[test]
fn a_batch_that_is_cut_does_not_turn_the_time_back() {
    needs("core.rewinds_keep_the_time", "the auction has closed", || {
        let mut stage = closing_auction()?;
        stage.run_for(ms(50_000))?;
        stage.tell("A numbers a bid alone, which its successor cuts");
        stage.isolate(&[A]);
        let lost = stage.signed_bid("alone", 1_000);
        stage.plant(A, &lost);
        stage.run_for(ms(8_000))?;
        stage.isolate_instead(&[]);
        stage.run_for(ms(1_000))?;
        stage.make_leader(root(), A)?;
        stage.kill(C);
        stage.run_for(ms(45_000))?;
        expect(stage.try_bid(A, "late")? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
        stage.end()
    });
}

#[test]
fn a_member_that_stays_up_keeps_the_others_from_starting_into_tomorrow() {
    for leader in [A, C] {
        needs("core.steady_members_are_believed", "the auction is open", || {
            let mut stage = timed_auction()?;
            for node in [A, B] {
                start_with_clock(&mut stage, node, DAY_MS);
            }
            stage.make_leader(root(), leader)?;
            stage.change(Change::SetPublic(false))?;
            stage.run_for(ms(60_000))?;
            for node in [A, B] {
                start_with_clock(&mut stage, node, 0);
            }
            stage.make_leader(root(), A)?;
            expect(matches!(stage.try_bid(A, "in time")?, Outcome::Saved(_)), "the auction is open")?;
            is_unharmed(stage)
        });
    }
}

/// Every member's host has been up since the world began, and has slept for so long.
fn set_uptimes(stage: &Stage, slept_ms: i64) {
    let uptime = Uptime { boot: [1; 16], ms: stage.time().0 as i64 + slept_ms };
    [A, B, C].into_iter().for_each(|node| stage.hosts[node].memory.set_uptime(uptime));
}

#[test]
fn hosts_that_stay_up_keep_their_nodes_from_starting_into_tomorrow() {
    needs("core.clocks_outlast_a_restart", "the auction is open", || {
        let mut stage = timed_auction()?;
        for clock_ms in [0, DAY_MS, 0] {
            set_uptimes(&stage, 0);
            stage.restart_with_clocks(clock_ms)?;
            stage.change(Change::SetPublic(false))?;
            stage.run_for(ms(20_000))?;
        }
        expect(matches!(stage.try_bid(A, "in time")?, Outcome::Saved(_)), "the auction is open")?;
        is_unharmed(stage)
    });
}

#[test]
fn the_time_that_hosts_have_slept_counts_at_once() {
    needs("core.sleep_is_no_jump", "the auction has closed", || {
        let mut stage = Stage::new()?;
        stage.tell("the members begin three hours early, so that they wake at the true time");
        let early_ms = 3 * HOUR_MS as i64;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(2 * HOUR_MS))))?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(early_ms as u64))?;
        set_uptimes(&stage, 0);
        stage.restart_with_clocks(-early_ms)?;
        set_uptimes(&stage, early_ms);
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        expect(stage.try_bid(A, "late")? == Outcome::Refused(Refusal::Closed), "the auction has closed")?;
        stage.end()
    });
}

#[test]
fn private_reads_go_on_after_most_clocks_started_slow_and_were_put_right() {
    for rule in ["protocol.doubts_get_a_challenge", "core.tokens_may_outlast_a_doubt"] {
        needs(rule, "the owner reads", || {
            let mut world = World::new(Plan::calm(3, &[&[A, B, C]]), 0, Detail::Story);
            world.make_leader(root(), A)?;
            world.tell("before the first batch, B and C start again with clocks that are a year slow");
            for node in [B, C] {
                world.kill(node);
                world.hosts[node].clock_ms = -365 * DAY_MS;
                world.start(node);
                world.run_for(ms(500))?;
            }
            world.make_leader(root(), A)?;
            world.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
            let (app, user) = (world.app_under(root()), world.user(&[B], false));
            world.save(user, app.ns, &app.owner, app.creation())?;
            let head = world.ask(user, &app, Question::Head, ms(2_000))?;
            expect(matches!(head, Ok(Answer::Head(_))), "the owner reads")?;
            let token = Some(Token::sign(&app.owner, app.ns, world.time().plus_ms(60_000)));
            world.request(
                B,
                Request::Query { tag: 1, ns: app.ns, token, query: Query::Read { from: 1, limit: 1 } },
            );
            world.run_for(ms(200))?;
            expect(world.entries_on_bare_connection() == 1, "the owner reads by a token with a date")?;
            world.judge(&[app]).map(drop)
        });
    }
}

#[test]
fn no_bid_lands_after_a_close_that_passed_while_the_members_were_paused() {
    for stepped in [&[A, B, C][..], &[A, B], &[B, C]] {
        needs("core.steps_of_most_clocks_may_be_true", "the bid is not saved", || {
            let mut stage = Stage::new()?;
            stage.change(Change::CloseAt(Some(stage.time().plus_ms(100_000))))?;
            stage.tell("three minutes pass that none of the members' clocks count");
            [A, B, C].into_iter().for_each(|node| stage.kill(node));
            stage.run_for(ms(180_000))?;
            stage.restart_with_clocks(-180_000)?;
            stage.change(Change::SetPublic(false))?;
            stage.tell("most wall clocks are put right");
            stepped.iter().for_each(|node| stage.hosts[*node].clock_ms = 0);
            if !stepped.contains(&A) {
                // The leader learns of it from its members' next words.
                stage.run_for(2 * plan().tuning.ping_idle)?;
            }
            let bid = stage.signed_bid("late", 20_000);
            stage.plant(A, &bid);
            expect(!matches!(stage.offer(A, &bid)?, Outcome::Saved(_)), "the bid is not saved")?;
            stage.run_for(ms(600_000))?;
            expect(
                stage.try_bid(A, "later")? == Outcome::Refused(Refusal::Closed),
                "the auction has closed",
            )?;
            stage.end()
        });
    }
}

fn bid_after_a_slow_drift(is_c_back: bool, is_at_rest: bool) -> Verdict {
    let mut stage = Stage::new()?;
    let closes_at = stage.time().plus_ms(40_000);
    stage.change(Change::CloseAt(Some(closes_at)))?;
    stage.tell("B's clock agrees with the others, and then loses 12 s without a step");
    for _ in 0..24 {
        stage.hosts[B].clock_ms -= 500;
        stage.bid(B, "in time")?;
    }
    if is_at_rest {
        // A head that a member lacked would be restated, and that batch would come before the bid.
        stage.run_for(ms(500))?;
        [A, C].into_iter().for_each(|node| stage.checkpoint(node));
    }
    [A, C].into_iter().for_each(|node| stage.kill(node));
    stage.run_for(ms(41_000))?;
    [A, C].into_iter().filter(|node| *node == A || is_c_back).for_each(|node| stage.start(node));
    stage.make_leader(root(), A)?;
    let (user, bid) = (stage.via(A), stage.signed_bid("late", 100_000));
    let bid = stage.submit(user, &bid, ms(3_000));
    expect(!matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), "the bid is not saved")?;
    stage.end()
}

#[test]
fn a_clock_that_has_drifted_slow_lets_no_bid_land_after_the_close() {
    for is_c_back in [true, false] {
        needs("core.doubtful_times_decide_nothing", "the bid is not saved", || {
            bid_after_a_slow_drift(is_c_back, true)
        });
        holds(|| bid_after_a_slow_drift(is_c_back, false));
    }
}

#[test]
fn a_clock_that_is_slewed_takes_no_log_time_ahead() {
    let cases = [(A, 8_000, false, UNTIMELY), (B, 8_000, true, "the bid is saved"), (A, 0, true, UNTIMELY)];
    for (slewed, slow_ms, is_c_away, broken) in cases {
        needs("core.log_time_keeps_the_majoritys_pace", broken, || {
            let mut stage = Stage::new()?;
            start_with_clock(&mut stage, slewed, -slow_ms);
            stage.make_leader(root(), A)?;
            let closes_at = stage.time().plus_ms(105_000);
            stage.change(Change::CloseAt(Some(closes_at)))?;
            if is_c_away {
                stage.kill(C);
            }
            for _ in 0..80 {
                stage.slew(slewed, ms(100));
                stage.run_for(ms(1_200))?;
                stage.change(Change::SetOpen(false))?;
            }
            stage.make_leader(root(), slewed)?;
            let left_ms = closes_at.0 - stage.time().0;
            stage.run_for(ms(left_ms - 2_000))?;
            let (user, bid) = (stage.via(A), stage.signed_bid("in time", 60_000));
            let bid = stage.submit(user, &bid, ms(1_000));
            let outcome = stage.await_outcome(bid)?;
            // A clock that has left the only other one behind may be the right one.
            expect(slow_ms == 0 || matches!(outcome, Outcome::Saved(_)), "the bid is saved")
        });
    }
}
