//! Overload must not look like death: slow nodes and disks keep their leaders, and failed ones still lose them.

use crate::audience::{busy, send_bid};
use crate::overload::counters;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::{Action, Prefix};
use keelway_protocol::{Command, Draft, Outcome, Read};
use keelway_sim::{Failure, Plan, ms};

const SAME: &str = "the term stays";
const FROM_THE_COMMIT: &str = "core.signatures_are_owed_from_the_commit";
const ONE_ROUND: &str = "one round elects";

fn term(stage: &Stage, committee: Prefix) -> u64 {
    stage.nodes().filter_map(|node| Some(stage.replica(node, committee)?.term)).max().unwrap_or(0)
}

/// Runs `story`, and demands that it raises the term by `rise`.
fn terms_rise(rise: u64, plan: Plan, story: impl Fn(&mut Stage) -> Verdict) -> Verdict {
    terms_rise_on(Stage::with(plan)?, rise, story)
}

fn terms_rise_on(mut stage: Stage, rise: u64, story: impl Fn(&mut Stage) -> Verdict) -> Verdict {
    let before = term(&stage, root());
    story(&mut stage)?;
    stage.bid(D, "afterwards")?;
    expect(term(&stage, root()) == before + rise, if rise == 0 { SAME } else { ONE_ROUND })?;
    stage.end()
}

fn slow_down_disks(stage: &mut Stage, flush_ms: u64) {
    stage.hosts.iter_mut().for_each(|host| host.flush = ms(flush_ms));
}

/// The leader stops between a write's receipt and the notice of its commit, for which its followers wait.
fn freeze_after_a_write(stage: &mut Stage) -> Verdict {
    stage.unnoticed(|stage| stage.bid(A, "before"))?;
    stage.freeze(A);
    Ok(())
}

/// The leader stops just after a write, and its followers while their pings are out. They wake first.
fn starve_the_host(stage: &mut Stage) -> Verdict {
    freeze_after_a_write(stage)?;
    stage.run_for(ms(150))?;
    [B, C].into_iter().for_each(|node| stage.freeze(node));
    stage.run_for(ms(1000))?;
    [B, C].into_iter().for_each(|node| stage.thaw(node));
    stage.run_for(ms(1000))?;
    stage.thaw(A);
    Ok(())
}

fn leads_elsewhere_within(stage: &mut Stage, wait_ms: u64) -> Result<bool, Failure> {
    stage.run_until(ms(wait_ms), |world| world.leader(root()).is_some_and(|leader| leader != A))
}

#[test]
fn followers_that_were_starved_themselves_wait_for_their_leader() {
    needs("core.own_stalls_stretch_waits", SAME, || terms_rise(0, plan(), starve_the_host));
}

#[test]
fn a_leader_that_gets_slower_and_slower_is_kept() {
    needs("core.late_answers_stretch_waits", SAME, || {
        terms_rise(0, plan(), |stage| {
            for stall_ms in [10, 280, 600, 1200] {
                freeze_after_a_write(stage)?;
                stage.run_for(ms(stall_ms))?;
                stage.thaw(A);
                stage.run_for(ms(100))?;
            }
            Ok(())
        })
    });
}

#[test]
fn a_leader_that_overload_stalls_once_is_kept() {
    needs("core.idle_committees_wait_for_their_leader", SAME, || {
        let mut stage = Stage::new()?;
        let term = stage.term(A);
        freeze_after_a_write(&mut stage)?;
        stage.run_for(ms(600))?;
        stage.thaw(A);
        stage.bid(D, "afterwards")?;
        expect(stage.term(B) == term, SAME)
    });
}

#[test]
#[ignore = "fails: until it answers, nothing tells it from the frozen leader of `patience_is_bounded_and_fades`"]
fn a_leader_that_overload_stalls_is_kept_though_somebody_waits() {
    holds(|| {
        let mut stage = Stage::new()?;
        let user = stage.via(D);
        stage.bid(A, "before")?;
        let term = stage.term(A);
        stage.freeze(A);
        send_bid(&mut stage, user, "waiting");
        stage.run_for(ms(600))?;
        stage.thaw(A);
        stage.bid(D, "afterwards")?;
        expect(stage.term(B) == term, SAME)
    });
}

#[test]
fn a_silent_leader_that_was_spared_is_replaced_at_the_first_request_or_soon_without() {
    for (is_asked, wait_ms) in [(true, 400), (false, 600)] {
        holds(|| {
            let mut stage = Stage::new()?;
            let user = stage.via(D);
            freeze_after_a_write(&mut stage)?;
            stage.run_for(ms(400))?;
            is_asked.then(|| send_bid(&mut stage, user, "waiting"));
            expect(leads_elsewhere_within(&mut stage, wait_ms)?, "a frozen leader is replaced")?;
            stage.end()
        });
    }
}

#[test]
fn patience_is_bounded_and_fades() {
    for (rest_ms, wait_ms) in [(0, 5000), (15_000, 400)] {
        holds(|| {
            let mut stage = Stage::new()?;
            starve_the_host(&mut stage)?;
            stage.run_for(ms(rest_ms))?;
            let user = stage.via(D);
            freeze_after_a_write(&mut stage)?;
            send_bid(&mut stage, user, "waiting");
            expect(leads_elsewhere_within(&mut stage, wait_ms)?, "a frozen leader is replaced")?;
            stage.end()
        });
    }
}

#[test]
fn a_leader_stays_when_no_other_disk_is_quicker() {
    let cases = [("core.hung_flush_is_judged_by_others", 1500), ("raft.slow_quorum_keeps_its_leader", 1)];
    for (rule, own_flush_ms) in cases {
        // The terms rise. By chance either the script says so, or the check on churn does first.
        needs(rule, "the term", || {
            terms_rise(0, plan(), |stage| {
                slow_down_disks(stage, 1500);
                stage.hosts[A].flush = ms(own_flush_ms);
                (0..8).try_for_each(|_| stage.bid(D, "slow").map(drop))?;
                slow_down_disks(stage, 1);
                Ok(())
            })
        });
    }
}

#[test]
fn a_leader_stays_when_every_disk_takes_seconds() {
    needs(FROM_THE_COMMIT, "the term", || {
        (0..8).try_for_each(|seed| {
            terms_rise_on(Stage::seeded(plan(), seed)?, 0, |stage| {
                slow_down_disks(stage, 2500);
                let user = stage.via(D);
                (0..40).try_for_each(|_| {
                    send_bid(stage, user, "slow");
                    stage.run_for(ms(500))
                })?;
                slow_down_disks(stage, 1);
                Ok(())
            })
        })
    });
}

/// Every flush takes just so long. A lone bid, a read and then a stream of bids must all be answered.
fn serves_with_flushes_of(flush_ms: u64, member: usize) -> Verdict {
    let mut stage = Stage::with(busy(plan()).near(member, [D]))?;
    stage.remove_jitter();
    slow_down_disks(&mut stage, flush_ms);
    let (seq, user, app) = (stage.bid(D, "alone")?, stage.user(&[D, E, F], false), stage.app.clone());
    expect(stage.floor(user, &app)? == 1, "the log is read")?;
    let mut bids = Vec::new();
    for _ in 0..40 {
        bids.push(send_bid(&mut stage, user, "one of many"));
        stage.run_for(ms(500))?;
    }
    for bid in bids {
        expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(at) if at > seq), "each bid is saved")?;
    }
    slow_down_disks(&mut stage, 1);
    stage.end()
}

#[test]
fn disks_whose_every_flush_takes_seconds_still_save_writes() {
    for flush_ms in [2_200, 3_200, 4_500] {
        needs_at_each_member(FROM_THE_COMMIT, STUCK, |member| serves_with_flushes_of(flush_ms, member));
    }
}

/// A bid a second, none of which may fail.
fn bid_for(stage: &mut Stage, seconds: usize) -> Verdict {
    let (user, mut bids) = (stage.via(D), Vec::new());
    for _ in 0..seconds {
        let draft = Draft::data(stage.app.ns, &stage.bidder, "slow");
        bids.push(stage.send(user, draft, ms(60_000)));
        stage.run_for(ms(1_000))?;
    }
    bids.into_iter().try_for_each(|bid| expect(matches!(stage.await_outcome(bid)?, Outcome::Saved(_)), SAME))
}

/// Every disk has taken this long for its last flushes.
fn with_steady_flushes_of(flush_ms: u64, seed: u64) -> Result<Stage, Failure> {
    let mut stage = Stage::seeded(plan(), seed)?;
    stage.remove_jitter();
    for step_ms in (2_500..flush_ms).step_by(500).chain([flush_ms]) {
        slow_down_disks(&mut stage, step_ms);
        (0..2).try_for_each(|_| stage.bid(D, "slower").map(drop))?;
    }
    Ok(stage)
}

#[test]
fn a_leader_stays_when_every_index_job_takes_several_slow_flushes() {
    needs("core.slow_disks_do_not_hang", "the term", || {
        (0..4).try_for_each(|seed| {
            terms_rise_on(with_steady_flushes_of(3_500, seed)?, 0, |stage| {
                let usual = std::mem::replace(&mut stage.plan.index, ms(7_000));
                bid_for(stage, 60)?;
                stage.plan.index = usual;
                slow_down_disks(stage, 1);
                Ok(())
            })
        })
    });
}

#[test]
fn a_leader_stays_when_every_flush_takes_longer_than_a_job_may() {
    for rule in ["core.slow_disks_do_not_hang", "core.slow_flights_do_not_fade"] {
        needs(rule, "the term", || {
            (0..4).try_for_each(|seed| {
                let mut stage = Stage::seeded(plan(), seed)?;
                stage.remove_jitter();
                for (node, flush_ms) in [(A, 6_000), (B, 5_700), (C, 6_400)] {
                    stage.hosts[node].flush = ms(flush_ms);
                }
                bid_for(&mut stage, 30)?;
                terms_rise_on(stage, 0, |stage| {
                    bid_for(stage, 120)?;
                    slow_down_disks(stage, 1);
                    Ok(())
                })
            })
        });
    }
}

#[test]
fn disks_whose_flushes_take_seconds_elect_in_one_round() {
    needs("core.steady_flushes_count_in_full", ONE_ROUND, || {
        (0..4).try_for_each(|seed| {
            let mut stage = with_steady_flushes_of(3_500, seed)?;
            let before = term(&stage, root());
            stage.kill(A);
            let has_leader = stage.run_until(ms(15_000), |world| world.leader(root()).is_some())?;
            expect(has_leader && term(&stage, root()) == before + 1, ONE_ROUND)?;
            slow_down_disks(&mut stage, 1);
            stage.end()
        })
    });
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced_though_the_others_are_slow() {
    for rule in ["core.hung_leaders_wait_for_slow_heirs", "core.hung_journals_do_not_campaign"] {
        needs(rule, "another member leads", || {
            let mut stage = with_steady_flushes_of(3_500, 0)?;
            stage.run_for(ms(10_000))?;
            [Lane::Journal, Lane::Index].into_iter().for_each(|lane| stage.hold(A, lane));
            let user = stage.via(D);
            send_bid(&mut stage, user, "never on A's disk");
            // A is hung after 5 s. Its heir then flushes the log and its vote, and a voter its own.
            expect(leads_elsewhere_within(&mut stage, 5_000 + 3 * 3_500)?, "another member leads")?;
            slow_down_disks(&mut stage, 1);
            stage.end()
        });
    }
}

#[test]
fn an_index_that_hangs_once_the_disks_are_quick_again_costs_the_lead_in_five_seconds() {
    holds(|| {
        let mut stage = with_steady_flushes_of(3_500, 0)?;
        slow_down_disks(&mut stage, 1);
        stage.run_for(ms(10_000))?;
        stage.hold(A, Lane::Index);
        stage.bid(A, "which is never indexed")?;
        expect(leads_elsewhere_within(&mut stage, 5_500)?, "another member leads")?;
        stage.end()
    });
}

#[test]
fn a_leader_whose_flush_alone_hangs_hands_over_and_says_why() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.hold(A, Lane::Journal);
        stage.bid(D, "on two disks")?;
        expect(leads_elsewhere_within(&mut stage, 600)?, "another member leads")?;
        let changes = |node| stage.status(node).expect("it runs").leader_changes;
        expect(changes(A).handovers.get("this node's flush hangs") == Some(&1), "the handover is counted")?;
        expect([B, C].iter().all(|node| changes(*node).elections.is_empty()), "it is no election")?;
        stage.end()
    });
}

#[test]
fn slow_disks_elect_in_one_round() {
    needs("core.slow_flushes_stretch_elections", ONE_ROUND, || {
        terms_rise(1, plan(), |stage| {
            slow_down_disks(stage, 400);
            stage.bid(D, "slow")?;
            stage.kill(A);
            Ok(())
        })
    });
}

#[test]
fn voters_wait_for_a_new_leader_that_is_slow_to_hear_them() {
    needs("raft.voters_wait_for_their_candidate", ONE_ROUND, || {
        terms_rise(1, plan(), |stage| {
            let (before, to) = (term(stage, root()), Some(stage.key_of(B)));
            stage.command(A, keelway_core::Command::Transfer { committee: root(), to });
            stage.demand("a vote", |world| world.replica(C, root()).is_some_and(|one| one.term > before))?;
            stage.freeze(B);
            stage.run_for(ms(140))?;
            stage.thaw(B);
            Ok(())
        })
    });
}

#[test]
fn a_gateway_sends_nothing_twice_to_a_leader_that_was_only_late() {
    needs("core.silence_resends_nothing", "one batch", || {
        let mut stage = Stage::new()?;
        let (user, draft) = (stage.via(D), Draft::data(stage.app.ns, &stage.bidder, "late"));
        let first = stage.send(user, draft.clone(), ms(10_000));
        stage.await_outcome(first)?;
        let before = counters(&stage, A).batches;
        stage.cut(&[A], &[D]);
        let bid = stage.send(user, draft, ms(10_000));
        stage.run_for(ms(600))?;
        stage.mend();
        stage.await_outcome(bid)?;
        stage.run_for(ms(100))?;
        expect(counters(&stage, A).batches == before + 1, "one batch answers the bid")?;
        stage.end()
    });
}

#[test]
fn a_reader_leaves_a_gateway_whose_leader_stays_silent() {
    needs("core.doubt_ends", STUCK, || {
        let mut stage = Stage::new()?;
        let (user, read) = (stage.user(&[D, E], false), Read::new(stage.app.ns).key(&stage.app.owner));
        let read = stage.call(user, Command::Read(read.follow()));
        stage.run_for(ms(500))?;
        let gateway = if counters(&stage, D).requests > 0 { D } else { E };
        stage.isolate(&[gateway]);
        stage.bid(A, "news")?;
        stage.demand("the reader gets the bid", |world| world.reading(read).entries.len() == 3)?;
        stage.end()
    });
}

#[test]
fn a_busy_disk_is_not_compared_with_what_idle_ones_did_long_ago() {
    needs("core.disks_are_compared_at_work", SAME, || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C], &[A, D, E]]))?;
        let (idle, busy) = (Prefix::nth(0, 1), Prefix::nth(1, 1));
        let (other, user) = (stage.app_under(busy), stage.via(A));
        stage.create(A, &other)?;
        (0..20).try_for_each(|_| stage.bid(A, "quick").map(drop))?;
        stage.run_for(ms(12_000))?;
        let before = term(&stage, idle);
        slow_down_disks(&mut stage, 50);
        for _ in 0..200 {
            stage.save(user, other.ns, &other.owner, Action::data("slow"))?;
            stage.run_for(ms(250))?;
        }
        expect(term(&stage, idle) == before, SAME)?;
        stage.world.judge(&[stage.app, other]).map(drop)
    });
}
