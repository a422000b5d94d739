//! A backlog drains as fast as its committee can go, and nobody starves behind it.

use crate::overload::{counters, flood, neighbour, outcomes, unanswered};
use crate::stage::*;
use keelway_format::{Action, Change};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{Failure, Plan, ms};

/// One batch of about `writes` small writes every 20 ms.
fn slow_committee(writes: usize, tune: impl Fn(&mut keelway_core::Tuning)) -> Result<Stage, Failure> {
    let mut plan = plan();
    (plan.tuning.batch_bytes, plan.tuning.batches_in_flight) = (writes * 512, 1);
    tune(&mut plan.tuning);
    let mut stage = Stage::with(plan)?;
    stage.change(Change::SetOpen(true))?;
    [B, C].into_iter().for_each(|follower| stage.slow_down(A, follower, ms(20)));
    Ok(stage)
}

#[test]
fn a_backlog_gets_the_part_of_each_batch_that_its_neighbours_leave() {
    needs("core.unused_shares_are_passed_on", "the backlog is gone", || {
        let mut stage = slow_committee(60, |_| ())?;
        let mut apps = (0..10).map(|_| neighbour(&mut stage)).collect::<Result<Vec<_>, _>>()?;
        let user = stage.via(A);
        let backlog = flood(&mut stage, user, 600);
        for _ in 0..25 {
            for app in &apps {
                stage.send(user, Draft::data(app.ns, &app.owner, "a word"), ms(20_000));
            }
            stage.run_for(ms(20))?;
        }
        expect(unanswered(&stage, &backlog) == 0, "the backlog is gone")?;
        apps.push(stage.app.clone());
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn a_key_may_write_again_to_a_queue_that_stays_long() {
    let script = || {
        let mut stage = slow_committee(4, |tuning| tuning.namespace_queue_bytes = 64 << 10)?;
        let (user, mut bid, mut bids) = (stage.via(A), None, 0);
        for tick in 0..100 {
            for _ in 0..if tick == 0 { 60 } else { 4 } {
                let (key, deadline) = (stage.new_key(), stage.time().plus_ms(30_000));
                let write = stage.world.sign(stage.app.ns, &key, Action::data("a stranger's"), deadline);
                stage.plant(A, &write);
            }
            if bid.is_none_or(|bid| stage.outcome(bid).is_some()) {
                (bid, bids) = (flood(&mut stage, user, 1).pop(), bids + 1);
            }
            stage.run_for(ms(20))?;
        }
        expect(counters(&stage, A).busy_answers == 0 && bids > 2, "nothing is turned away")?;
        stage.end()
    };
    holds(script);
    holds(|| heedless(script));
}

#[test]
fn gateways_hold_a_backlog_that_would_wait_too_long_at_the_leader() {
    needs("gateway.writes_need_credit", "nothing is turned away", || {
        let mut stage = slow_committee(2, |tuning| tuning.first_credit_bytes = 8 * 512)?;
        let users = [D, E, F, G].map(|node| stage.via(node));
        let backlog = users.map(|user| flood(&mut stage, user, 200)).concat();
        let backlog = outcomes(&mut stage, backlog)?;
        expect(backlog.iter().all(|outcome| matches!(outcome, Outcome::Saved(_))), "all are saved")?;
        expect(counters(&stage, A).busy_answers == 0, "nothing is turned away")?;
        stage.end()
    });
}

#[test]
fn many_committees_do_not_flood_the_link_to_a_member_that_returns() {
    const BOUNDED: &str = "the link's queue stays within twice the window";
    const WINDOW_BYTES: u64 = 256 << 10;
    needs("core.committees_share_a_links_window", BOUNDED, || {
        let mut plan = keelway_sim::Plan::calm(3, &[&[A, B, C]]);
        plan.tuning.raft.in_flight_bytes = WINDOW_BYTES;
        let mut stage = Stage::with(plan)?;
        let (user, mut apps) = (stage.via(A), Vec::from_iter((0..40).map(|_| stage.app_under(root()))));
        for app in &apps {
            stage.create(A, app)?;
            stage.carve(root(), keelway_format::Prefix::whole(app.ns))?;
        }
        stage.kill(C);
        for app in &apps {
            stage.save(user, app.ns, &app.owner, keelway_format::Action::data(vec![7; 30_000]))?;
        }
        stage.run_for(ms(5_000))?;
        stage.tell("C returns behind a slow link, so that nothing reaches it for a second");
        stage.start(C);
        stage.slow_down(A, C, ms(1_000));
        let mut sent = Vec::new();
        for _ in 0..100 {
            sent.push(stage.hosts[A].sent_bytes);
            stage.run_for(ms(100))?;
        }
        expect(sent.windows(9).all(|second| second[8] - second[0] < 2 * WINDOW_BYTES), BOUNDED)?;
        apps.push(stage.app.clone());
        stage.judge(&apps).map(drop)
    });
}

/// The committee takes about 200 writes a second, and a gateway has credit for four.
fn trickling() -> Plan {
    let mut plan = plan();
    (plan.tuning.first_credit_bytes, plan.tuning.requests_per_job) = (4 * 512, 8);
    (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.flush) = (1, 1, ms(5));
    plan
}

fn flood_steadily(stage: &mut Stage, user: usize, count: usize) -> Result<Vec<Id>, Failure> {
    let mut writes = Vec::new();
    while writes.len() < count {
        writes.extend(flood(stage, user, 4));
        stage.run_for(ms(1))?;
    }
    Ok(writes)
}

#[test]
fn a_bid_passes_another_connections_backlog_in_its_own_namespace() {
    holds(|| {
        let mut stage = Stage::with(trickling())?;
        let user = stage.via(D);
        let flooded = flood_steadily(&mut stage, user, 400)?;
        expect(stage.bid(D, "honest")? < 150, "the bid passes")?;
        outcomes(&mut stage, flooded)?;
        stage.end()
    });
}

#[test]
fn a_client_keeps_the_backlog_that_its_node_has_no_room_for() {
    holds(|| {
        let mut plan = trickling();
        plan.tuning.session_bytes = 32 * 512;
        let mut stage = Stage::with(plan)?;
        let user = stage.via(D);
        let flooded = flood_steadily(&mut stage, user, 1000)?;
        let change = Draft::new(stage.app.ns, &stage.app.owner, Action::change(Change::SetOpen(true)));
        let change = stage.send(user, change, ms(500));
        expect(matches!(stage.await_outcome(change)?, Outcome::Saved(..200)), "a change of policy passes")?;
        let saved = outcomes(&mut stage, flooded)?.into_iter().filter(|one| matches!(one, Outcome::Saved(_)));
        expect(saved.count() == 1000, "all are saved")?;
        expect(counters(&stage, D).requests < 1400, "a write is sent about once")?;
        stage.end()
    });
}
