//! Floods and herds: who is slowed down, and that no answer is false meanwhile.

use crate::stage::*;
use keelway_core::{Counters, Rate};
use keelway_format::{Action, Change, FirstPolicy, Grants, Refusal, Role, SecretKey, Signers, Write};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{App, Failure, Plan, ms};

pub fn counters(stage: &Stage, node: usize) -> Counters {
    stage.status(node).expect("the node runs").counters
}

pub fn outcomes(stage: &mut Stage, writes: Vec<Id>) -> Result<Vec<Outcome>, Failure> {
    writes.into_iter().map(|write| stage.await_outcome(write)).collect()
}

fn revoke(key: &SecretKey) -> Change {
    Change::Revoke { keys: vec![key.public()], grants: Grants::Stand }
}

#[test]
fn a_forger_is_checked_apart_and_slowly() {
    needs("core.forgers_are_kept_apart", "few forgeries are checked", || {
        let mut stage = Stage::new()?;
        let forge = |stage: &mut Stage| {
            let mut write: Write = stage.signed_bid("forged", 30_000);
            let Signers::Key(_, signature) = &mut write.signers else { unreachable!("a bid has one signer") };
            signature.0[7] ^= 1;
            stage.plant(D, &write);
        };
        for _ in 0..500 {
            forge(&mut stage);
            stage.run_for(ms(1))?;
        }
        stage.bid(D, "honest")?;
        let gateway = counters(&stage, D);
        expect(gateway.invalid_requests < 100, "few forgeries are checked")?;
        expect(
            gateway.invalid_requests == gateway.quarantined_requests + 1,
            "only the first is among others",
        )?;
        expect(counters(&stage, A).invalid_requests == 0, "none reaches the leader")?;
        stage.end()
    });
}

#[test]
fn a_revoked_keys_flood_is_thinned_and_its_saved_write_is_never_called_refused() {
    needs("core.barred_keys_trickle", "most of the flood stops at the gateway", || {
        let mut stage = Stage::new()?;
        let saved = stage.signed_bid("in time", 60_000);
        expect(stage.offer(D, &saved)? == Outcome::Saved(3), "the first bid is saved")?;
        stage.change(revoke(&stage.bidder))?;
        let revoked = Outcome::Refused(Refusal::Revoked { at: 4 });
        expect(stage.try_bid(D, "late")? == revoked, "the next is refused")?;
        let (user, draft) = (stage.via(D), Draft::data(stage.app.ns, &stage.bidder, "flood"));
        let flood = (0..300).map(|_| stage.send(user, draft.clone(), ms(300))).collect();
        let flood = outcomes(&mut stage, flood)?;
        let unknown = flood.iter().filter(|outcome| matches!(outcome, Outcome::Unknown(_))).count();
        let refused = flood.iter().filter(|outcome| **outcome == revoked).count();
        expect(unknown > 250 && unknown + refused == 300, "most of the flood stops at the gateway")?;
        expect(stage.offer(D, &saved)? == Outcome::Saved(3), "a retry still learns its number")?;
        stage.end()
    });
}

#[test]
fn a_leader_short_of_room_for_refusals_still_answers_every_duplicate() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.refusals = Rate::new(1, 5);
        let mut stage = Stage::with(plan)?;
        let (user, bids) =
            (stage.via(D), Vec::from_iter((0..100).map(|_| stage.signed_bid("a bid", 60_000))));
        let offer = |stage: &mut Stage, bids: &[Write], wait| {
            let writes = bids.iter().map(|bid| stage.submit(user, bid, wait)).collect();
            outcomes(stage, writes)
        };
        let first = offer(&mut stage, &bids, ms(5_000))?;
        stage.change(Change::Close)?;
        let late = Vec::from_iter((0..100).map(|_| stage.signed_bid("too late", 60_000)));
        let late = offer(&mut stage, &late, ms(30))?;
        let count = |is: fn(&Outcome) -> bool| late.iter().filter(|outcome| is(outcome)).count();
        let (refused, unknown) = (
            count(|one| matches!(one, Outcome::Refused(_))),
            count(|one| matches!(one, Outcome::Unknown(_))),
        );
        expect((5..50).contains(&refused) && refused + unknown == 100, "the excess is unknown")?;
        expect(offer(&mut stage, &bids, ms(30))? == first, "every duplicate is answered at once")?;
        stage.end()
    });
}

#[test]
fn a_herd_waits_at_its_gateways_even_when_it_is_sent_again() {
    needs("gateway.writes_need_credit", "no leader is swamped", || {
        let mut plan = plan();
        (plan.tuning.first_credit_bytes, plan.tuning.batch_bytes) = (8 * 512, 1 << 10);
        (plan.tuning.namespace_queue_bytes, plan.tuning.pace) = (512 << 10, ms(2));
        let mut stage = Stage::with(plan)?;
        stage.change(Change::SetOpen(true))?;
        let users = [D, E, F].map(|node| stage.via(node));
        stage.run_for(ms(100))?;
        let mut herd = Vec::new();
        for user in users.into_iter().cycle().take(1500) {
            let draft = Draft::data(stage.app.ns, &stage.new_key(), "mine");
            herd.push(stage.send(user, draft, ms(20_000)));
        }
        stage.run_for(ms(100))?;
        let mut busy_answers = counters(&stage, A).busy_answers;
        stage.restart(A);
        let herd = outcomes(&mut stage, herd)?;
        expect(herd.iter().all(|outcome| matches!(outcome, Outcome::Saved(_))), "all are saved")?;
        busy_answers += [A, B, C].iter().map(|node| counters(&stage, *node).busy_answers).sum::<u64>();
        expect(busy_answers == 0, "no leader is swamped")?;
        stage.end()
    });
}

#[test]
fn a_steady_writer_keeps_its_rate_when_its_gateways_link_gets_slower() {
    // Both rates need more than the first credit, and the second far more.
    for (per_tick, within_ms) in [(1, 1_000), (6, 4_000)] {
        holds(|| {
            let mut plan = plan();
            plan.tuning.first_credit_bytes = 4 * 512;
            let mut stage = Stage::with(plan)?;
            let (user, mut bids) = (stage.via(D), Vec::new());
            for tick in 0..400 {
                stage.slow_down(D, A, ms(if tick < 50 { 100 } else { 240 }));
                for _ in 0..per_tick {
                    let draft = Draft::data(stage.app.ns, &stage.bidder, "a bid");
                    bids.push((tick, stage.send(user, draft, ms(20_000))));
                }
                stage.run_for(ms(20))?;
                bids.retain(|(_, bid)| !matches!(stage.outcome(*bid), Some(Outcome::Saved(_))));
                let is_late = bids.first().is_some_and(|(sent, _)| (tick - sent) * 20 > within_ms);
                expect(!is_late, "no backlog builds up")?;
            }
            stage.end()
        });
    }
}

#[test]
fn a_slow_leader_does_not_spend_itself_on_writes_that_were_given_up() {
    needs("core.stale_writes_are_shed", "a fresh bid is saved", || {
        let mut plan = plan();
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.tuning.give_up) = (1, 1, ms(500));
        let mut stage = Stage::with(plan)?;
        [B, C].into_iter().for_each(|follower| stage.slow_down(A, follower, ms(50)));
        stage.tell("A gets fifteen seconds' worth of writes that nobody waits for");
        for _ in 0..300 {
            let bid = stage.signed_bid("abandoned", 30_000);
            stage.plant(A, &bid);
        }
        stage.run_for(ms(100))?;
        let (user, bid) = (stage.via(D), stage.signed_bid("fresh", 30_000));
        let write = stage.submit(user, &bid, ms(5_000));
        expect(matches!(stage.await_outcome(write)?, Outcome::Saved(_)), "a fresh bid is saved")?;
        stage.end()
    });
}

#[test]
fn an_app_with_many_namespaces_gets_one_apps_share() {
    needs("core.apps_take_turns", "the bid overtakes", || {
        let mut plan = plan();
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight) = (1 << 10, 1);
        let mut stage = Stage::with(plan)?;
        let (owner, user) = (stage.new_key(), stage.via(A));
        let app =
            |n| App::new(owner.clone(), FirstPolicy::plain(stage.network(), owner.public(), &format!("{n}")));
        let mut apps: Vec<App> = (0..100).map(app).collect();
        let create = |app: &App| stage.send(user, Draft::new(app.ns, &owner, app.creation()), ms(20_000));
        let creations: Vec<_> = apps.iter().map(create).collect();
        stage.run_for(ms(20))?;
        stage.world.save(user, stage.app.ns, &stage.bidder, Action::data("a bid"))?;
        let waiting = creations.iter().filter(|write| stage.outcome(**write).is_none()).count();
        expect(waiting > 50, "the bid overtakes most of the other app's writes")?;
        apps.push(stage.app.clone());
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn an_app_that_wakes_many_namespaces_with_as_many_keys_gets_one_apps_share() {
    let script = || {
        let mut plan = plan();
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight) = (1 << 10, 1);
        let mut stage = Stage::with(plan)?;
        let (owner, user, mut lots) = (stage.new_key(), stage.via(A), Vec::new());
        for n in 0..60 {
            let first = FirstPolicy::plain(stage.network(), owner.public(), &format!("{n}"));
            let (app, key) = (App::new(owner.clone(), first), stage.new_key());
            stage.create(A, &app)?;
            let grant = Change::Grant { role: Role::Writer, keys: vec![key.public()] };
            stage.save(user, app.ns, &owner, Action::change(grant))?;
            lots.push((app.ns, key));
        }
        stage.run_for(ms(60_000))?;
        let mut writes = Vec::new();
        for (ns, key) in lots.iter().cycle().take(600) {
            writes.push(stage.send(user, Draft::data(*ns, key, "a write"), ms(20_000)));
        }
        stage.run_for(ms(20))?;
        let other = stage.via(A);
        let bids = flood(&mut stage, other, 20);
        outcomes(&mut stage, bids)?;
        expect(unanswered(&stage, &writes) > 300, "the bids overtake most of the other app's writes")
    };
    needs("core.woken_namespaces_join_their_app", "the bids overtake", || heedless(script));
}

/// Another app's namespace, in the auction's committee.
pub fn neighbour(stage: &mut Stage) -> Result<App, Failure> {
    let app = stage.app_under(root());
    stage.create(A, &app)?;
    Ok(app)
}

/// Signed beforehand, so that they are sent in order.
pub fn flood(stage: &mut Stage, user: usize, count: usize) -> Vec<Id> {
    let bids = Vec::from_iter((0..count).map(|_| stage.signed_bid("a bid", 60_000)));
    bids.iter().map(|bid| stage.submit(user, bid, ms(60_000))).collect()
}

pub fn unanswered(stage: &Stage, writes: &[Id]) -> usize {
    writes.iter().filter(|write| stage.outcome(**write).is_none()).count()
}

/// Signature checks are the bottleneck: 800 a second.
fn slow_checks() -> Plan {
    let mut plan = plan();
    (plan.tuning.workers, plan.tuning.requests_per_job, plan.cpu) = (1, 4, ms(5));
    plan
}

#[test]
#[ignore = "fails: signature checks are shared out by connection, since no app is known before them"]
fn a_wave_of_writes_to_quiet_namespaces_leaves_the_auction_its_share() {
    holds(|| {
        let mut stage = Stage::with(slow_checks())?;
        let (owner, mut alarms) = (stage.new_key(), Vec::new());
        for n in 0..400 {
            let first = FirstPolicy::plain(stage.network(), owner.public(), &format!("{n}"));
            alarms.push(App::new(owner.clone(), first));
            stage.create(A, &alarms[n])?;
        }
        let (bidder, users) = (stage.via(D), [D; 40].map(|node| stage.via(node)));
        stage.run_for(ms(60_000))?;
        let ring =
            |(app, user): (&App, &usize)| stage.send(*user, Draft::data(app.ns, &owner, "ring"), ms(20_000));
        let wave = Vec::from_iter(alarms.iter().zip(users.iter().cycle()).map(ring));
        let bids = flood(&mut stage, bidder, 100);
        outcomes(&mut stage, bids)?;
        expect(unanswered(&stage, &wave) > 200, "the bids get a third of the checks")
    });
}

#[test]
fn a_neighbour_passes_a_herd_that_waits_for_its_checks_at_the_same_gateway_and_leader() {
    let script = || {
        let mut plan = slow_checks();
        plan.tuning.first_credit_bytes = 1000 * 512;
        let mut stage = Stage::with(plan)?;
        let (app, users) = (neighbour(&mut stage)?, [D, E, F].map(|node| stage.via(node)));
        let herd = users.map(|user| flood(&mut stage, user, 400)).concat();
        stage.run_for(ms(300))?;
        stage.save(users[0], app.ns, &app.owner, Action::data("hello"))?;
        expect(unanswered(&stage, &herd) > 600, "the neighbour overtakes most of the herd")?;
        let numbers = outcomes(&mut stage, herd)?.into_iter().map(|outcome| match outcome {
            Outcome::Saved(seq) => seq,
            _ => 0,
        });
        let numbers = Vec::from_iter(numbers);
        expect(
            numbers.chunks(400).all(|own| own.is_sorted() && own[0] > 0),
            "each connection keeps its order",
        )?;
        stage.world.judge(&[stage.app, app]).map(drop)
    };
    holds(script);
    needs("core.intake_takes_turns", "the neighbour overtakes", || heedless(script));
}

#[test]
fn a_revocation_and_a_neighbour_have_room_in_an_intake_that_a_flood_has_filled() {
    needs("core.intake_takes_turns", "neither is turned away", || {
        let mut plan = slow_checks();
        plan.tuning.intake_bytes = 512 << 10;
        let mut stage = Stage::with(plan)?;
        let (app, user) = (neighbour(&mut stage)?, stage.via(A));
        let flooded = flood(&mut stage, user, 2000);
        stage.run_for(ms(20))?;
        expect(counters(&stage, A).busy_answers > 0, "the flood is told to wait")?;
        let hello = stage.send(user, Draft::data(app.ns, &app.owner, "hello"), ms(150));
        let revocation = Draft::new(stage.app.ns, &stage.app.owner, Action::change(revoke(&stage.bidder)));
        let revocation = stage.send(user, revocation, ms(150));
        let both = outcomes(&mut stage, vec![hello, revocation])?;
        expect(matches!(both[..], [Outcome::Saved(2), Outcome::Saved(..100)]), "neither is turned away")?;
        outcomes(&mut stage, flooded)?;
        stage.world.judge(&[stage.app, app]).map(drop)
    });
}

#[test]
fn a_gateway_checks_a_herd_only_as_fast_as_the_leader_takes_it() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.first_credit_bytes, plan.tuning.requests_per_job) = (4 * 512, 8);
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.flush) = (1, 1, ms(5));
        let mut stage = Stage::with(plan)?;
        stage.remove_jitter();
        let (user, mut herd) = (stage.via(D), Vec::new());
        for _ in 0..50 {
            herd.extend(flood(&mut stage, user, 4));
            stage.run_for(ms(1))?;
        }
        expect(counters(&stage, D).writes_held < 50, "most of the herd is still unchecked")?;
        let in_order = Vec::from_iter((3..203).map(Outcome::Saved));
        expect(outcomes(&mut stage, herd)? == in_order, "all are saved in order")?;
        stage.end()
    });
}

/// How many of 40 large writes to four namespaces are numbered before a bid that is sent just after them.
fn large_writes_before_a_bid(plan: Plan, via: usize) -> Result<u64, Failure> {
    let plan = Plan { segment_bytes: 16 << 20, ..plan };
    let mut stage = Stage::with(plan)?;
    let mut apps = (0..4).map(|_| neighbour(&mut stage)).collect::<Result<Vec<_>, _>>()?;
    let (user, before) = (stage.via(via), counters(&stage, A).writes_accepted);
    stage.run_for(ms(100))?;
    let send = |app: &App| {
        let deadline = stage.time().plus_ms(60_000);
        let write = stage.sign(app.ns, &app.owner, Action::data(vec![0; 40_000]), deadline);
        stage.submit(user, &write, ms(60_000))
    };
    let large = Vec::from_iter(apps.iter().cycle().take(40).map(send));
    stage.run_for(ms(40))?;
    let ahead = counters(&stage, A).writes_accepted - before;
    stage.bid(via, "small")?;
    let saved = outcomes(&mut stage, large)?;
    let in_order = (0..40).map(|nth| Outcome::Saved(2 + nth / 4));
    expect(saved.into_iter().eq(in_order), "each namespace keeps its order")?;
    apps.push(stage.app.clone());
    stage.judge(&apps).map(|_| ahead)
}

#[test]
fn large_writes_wait_at_their_gateway_whatever_their_namespaces() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.large_out_bytes, plan.flush) = (100_000, ms(50));
        // Credit for all of them, as a busy committee with no queue would grant.
        plan.tuning.first_credit_bytes = 2 << 20;
        expect((1..=6).contains(&large_writes_before_a_bid(plan, D)?), "few are ahead of the bid")
    });
}

#[test]
fn large_writes_wait_in_their_queues_and_not_in_flight() {
    let script = || {
        let mut plan = plan();
        (plan.tuning.bulk_flight_bytes, plan.flush) = (10_000, ms(50));
        expect((1..=6).contains(&large_writes_before_a_bid(plan, A)?), "few are ahead of the bid")
    };
    holds(script);
    holds(|| heedless(script));
}
