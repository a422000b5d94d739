//! Credit is neither lost nor made up, and no request waits for ever.

use crate::audience::*;
use crate::overload::{counters, flood, neighbour, outcomes};
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::wire::{Query, Request};
use keelway_format::{Action, Change, Grants, Prefix, Token};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, Party, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;

/// A gateway starts with credit for eight bids, and D uses B.
fn scarce() -> Plan {
    let mut plan = busy(plan().near(B, [D]));
    (plan.tuning.first_credit_bytes, plan.tuning.batch_bytes) = (8 * 512, 4 * 512);
    plan
}

fn deafen_d(stage: &mut Stage) {
    stage.nodes().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(D)));
}

/// How many bids D lets out before any answer, once it has rested and its grant has lapsed.
fn credit_at_rest(stage: &mut Stage, user: usize) -> Result<u64, Failure> {
    stage.run_for(ms(3_000))?;
    let before = total(stage, |all| all.writes_accepted);
    deafen_d(stage);
    let bids = flood(stage, user, 30);
    stage.run_for(ms(50))?;
    let sent = total(stage, |all| all.writes_accepted) - before;
    stage.mend();
    outcomes(stage, bids).map(|_| sent)
}

#[test]
fn no_credit_is_lost_or_made_up_by_a_failover_a_move_or_a_broken_link() {
    let faults: [fn(&mut Stage) -> Verdict; 8] = [
        |stage| {
            stage.restart(A);
            Ok(())
        },
        |stage| {
            stage.restart(B);
            Ok(())
        },
        |stage| stage.make_leader(root(), C),
        |stage| stage.move_to(root(), &[E, F, G]),
        |stage| stage.world.carve(root(), Prefix::whole(stage.app.ns)),
        |stage| {
            stage.report_break(D, B);
            Ok(())
        },
        |stage| {
            stage.report_break(B, D);
            Ok(())
        },
        |stage| {
            stage.hold(B, Lane::Cpu);
            stage.run_for(ms(3_000)).map(|()| stage.release(B))
        },
    ];
    for fault in faults {
        needs("gateway.writes_need_credit", "D has credit for eight", || {
            let mut stage = Stage::with(scarce())?;
            let user = stage.via(D);
            expect(credit_at_rest(&mut stage, user)? == 8, "D has credit for eight")?;
            let bids = flood(&mut stage, user, 3600);
            stage.run_for(ms(10))?;
            fault(&mut stage)?;
            let bids = outcomes(&mut stage, bids)?;
            expect(bids.iter().all(|bid| matches!(bid, Outcome::Saved(_))), "all are saved")?;
            expect(counters(&stage, D).requests_resent > 0, "the fault struck writes that were out")?;
            expect(credit_at_rest(&mut stage, user)? == 8, "it has the same afterwards")?;
            stage.end()
        });
    }
}

#[test]
fn a_quiet_neighbour_overdraws_by_one_write() {
    holds(|| {
        let mut stage = Stage::with(scarce())?;
        let (app, user) = (neighbour(&mut stage)?, stage.via(D));
        stage.run_for(ms(10))?;
        stage.tell("a flood takes all of D's credit, and no answer gives any back");
        deafen_d(&mut stage);
        flood(&mut stage, user, 30);
        stage.run_for(ms(20))?;
        let before = counters(&stage, A).writes_accepted;
        (0..5).for_each(|_| _ = stage.send(user, Draft::data(app.ns, &app.owner, "hello"), ms(10_000)));
        stage.run_for(ms(20))?;
        expect(counters(&stage, A).writes_accepted == before + 1, "one write passes the flood")?;
        stage.world.judge(&[stage.app, app]).map(drop)
    });
}

#[test]
fn a_revocation_passes_a_flood_at_its_gateway_its_follower_and_the_leader() {
    let script = || {
        let mut plan = scarce();
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.flush) = (1, 1, ms(5));
        let mut stage = Stage::with(plan)?;
        let (user, keys) = (stage.via(D), vec![stage.bidder.public()]);
        flood(&mut stage, user, 100);
        stage.run_for(ms(30))?;
        let revocation = Action::change(Change::Revoke { keys, grants: Grants::Stand });
        let before = counters(&stage, A).writes_accepted;
        let seq = stage.world.save(user, stage.app.ns, &stage.app.owner, revocation)?;
        expect(seq <= before + 3, "the revocation passes the flood")?;
        stage.end()
    };
    holds(script);
    needs("core.revocation_goes_first", "the revocation passes", || heedless(script));
}

#[test]
fn a_follower_puts_only_so_much_on_its_link_to_the_leader() {
    let script = || {
        let mut plan = three_sites();
        plan.tuning.forward_bytes = 5 * LARGE;
        let (mut stage, _) = audience(plan, [E])?;
        let (user, before) = (stage.via(E), stage.hosts[B].sent_bytes);
        stage.cut_one_way(Party::Node(B), Party::Node(A));
        let bids = Vec::from_iter((0..30).map(|_| send_bid(&mut stage, user, vec![7; LARGE])));
        stage.run_for(ms(100))?;
        expect((stage.hosts[B].sent_bytes - before) / LARGE as u64 == 5, "five bids are on the link")?;
        stage.mend();
        let bids = outcomes(&mut stage, bids)?;
        expect(bids.iter().all(|bid| matches!(bid, Outcome::Saved(_))), "all are saved")?;
        stage.end()
    };
    needs("core.forwarding_needs_credit", "five bids", || heedless(script));
}

/// No client asks again, and steady traffic keeps the gateways from giving up on the committee as a whole.
#[test]
fn random_faults_leave_no_request_of_a_bare_connection_unanswered() {
    (0..100).into_par_iter().for_each(|seed| {
        let script = || {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let mut plan = Plan { sites: 3, ..scarce() };
            plan.tuning.forward_bytes = [4 * 512, 1 << 20][dice.random_range(0..2)];
            let mut stage = Stage::with(plan)?;
            let (ns, users) = (stage.app.ns, [D, E, F].map(|node| stage.via(node)));
            let (token, mut asked) =
                (Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(60_000))), 0);
            for _ in 0..60 {
                for _ in 0..dice.random_range(0..12) {
                    let (tag, write) = (asked, stage.signed_bid("a bid", 60_000));
                    let read = Request::Query { tag, ns, token, query: Query::Read { from: 1, limit: 1 } };
                    let request = if dice.random_bool(0.8) { Request::Write { tag, write } } else { read };
                    stage.request(dice.random_range(D..G), request);
                    asked += 1;
                }
                stage.run_for(ms(dice.random_range(0..4)))?;
                let (member, other) = (dice.random_range(A..D), dice.random_range(A..G));
                match dice.random_range(0..16) {
                    0 => stage.restart(member),
                    1 => stage.freeze(member),
                    2 => stage.hold(member, Lane::Cpu),
                    3 => _ = stage.command_leader(root(), Command::Transfer { committee: root(), to: None }),
                    4 if seed % 4 == 0 => {
                        _ = stage.command_leader(root(), Command::Carve { prefix: Prefix::whole(ns) })
                    }
                    5 if member != other => stage.report_break(member, other),
                    6 if member != other => stage.report_break(other, member),
                    7 => stage.cut_one_way(Party::Node(member), Party::Node(other)),
                    8 => stage.cut_one_way(Party::Node(other), Party::Node(member)),
                    9..11 => stage.lose_waiting(),
                    _ => recover(&mut stage),
                }
                stage.run_for(ms([0, 1, 5, 100][dice.random_range(0..4)]))?;
            }
            recover(&mut stage);
            for _ in 0..25 {
                users.into_iter().for_each(|user| _ = send_bid(&mut stage, user, "a price"));
                stage.run_for(ms(200))?;
            }
            expect(stage.answers_on_bare_connection() == asked, "every request has an answer")?;
            stage.end()
        };
        script().unwrap_or_else(|failure: Failure| panic!("seed {seed}: {failure}"));
    });
}

fn recover(stage: &mut Stage) {
    stage.mend();
    for member in [A, B, C] {
        stage.thaw(member);
        stage.release(member);
    }
}

#[test]
fn a_backlog_does_not_cycle_through_a_follower_that_has_no_room() {
    const FEW: &str = "few are turned away, and the clients hardly hear of it";
    needs("gateway.refusals_free_no_credit", FEW, || {
        let mut plan = busy(plan().near(B, [D]));
        (plan.tuning.first_credit_bytes, plan.tuning.forward_bytes) = (40 * 512, 8 * 512);
        let mut stage = Stage::with(plan)?;
        let users = [D; 20].map(|node| stage.via(node));
        (0..3).try_for_each(|_| stage.bid(D, "an early bid").map(drop))?;
        stage.slow_down(B, A, ms(100));
        let bids = users.map(|user| flood(&mut stage, user, 20)).concat();
        let bids = outcomes(&mut stage, bids)?;
        expect(bids.iter().all(|bid| matches!(bid, Outcome::Saved(_))), "all are saved")?;
        let (refused, requests) = (counters(&stage, B).busy_answers, counters(&stage, D).requests);
        println!("The follower turned away {refused}, and the gateway had {requests} requests for 400 bids.");
        expect(refused > 0 && refused < 200 && requests < 450, FEW)?;
        stage.end()
    });
}
