//! Which member a gateway asks, and when it leaves that member.

use crate::audience::*;
use crate::overload::{counters, flood, outcomes};
use crate::stage::*;
use keelway_core::Lane;
use keelway_protocol::{Id, Outcome};
use keelway_sim::{Failure, Party, Plan, ms};

/// Demands that the bid reaches all the readers.
fn pages_sent_for_a_bid(stage: &mut Stage, member: usize, readers: &[Id]) -> Result<u64, Failure> {
    let before = counters(stage, member).pages_sent;
    expect(is_live(stage, readers)?, "every reader is live")?;
    Ok(counters(stage, member).pages_sent - before)
}

#[test]
fn a_gateways_member_is_in_its_own_site() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        stage.take_letters();
        for node in GATEWAYS {
            expect(saves_within(&mut stage, node, ms(20))?, "every gateway is answered")?;
        }
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        let mut letters = stage.take_letters().into_iter().filter(|one| one.from.max(one.to) >= D);
        expect(letters.all(|one| one.from % 3 == one.to % 3), "only members talk between sites")?;
        stage.end()
    });
}

#[test]
fn a_member_that_lags_is_left_and_nothing_is_written_twice() {
    const MOVED: &str = "its gateways have moved";
    let slow_checks = |stage: &mut Stage| stage.hold(B, Lane::Cpu);
    let slow_link = |stage: &mut Stage| stage.slow_down(A, B, ms(200));
    let cases: [(_, fn(&mut Stage)); 3] = [
        ("gateway.lagging_members_are_left", slow_checks),
        ("gateway.lagging_members_are_left", slow_link),
        ("core.lag_counts_the_leader", slow_link),
    ];
    for (rule, lag) in cases {
        needs(rule, MOVED, || {
            let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
            lag(&mut stage);
            keep_bidding(&mut stage, ms(200))?;
            expect(is_live(&mut stage, &readers)? && saves_within(&mut stage, E, ms(20))?, MOVED)?;
            expect(total(&stage, |all| all.members_left) == 4, "no other gateway has")?;
            stage.tell("B recovers, and its gateways come back");
            stage.release(B);
            stage.mend();
            keep_bidding(&mut stage, ms(5_000))?;
            expect(pages_sent_for_a_bid(&mut stage, B, &readers)? == 4, "B is back at work")?;
            stage.end()
        });
    }
}

#[test]
fn a_member_that_returns_from_a_cut_serves_nobody_until_it_is_level() {
    const SHUNNED: &str = "it offers nothing, and its site is served by the others";
    for (rule, cut) in [("core.members_serve_once_level", B), ("core.returning_members_ask_any_leader", A)] {
        needs(rule, SHUNNED, || {
            let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
            stage.isolate(&Vec::from_iter((cut..GATEWAYS.end).step_by(3)));
            let user = stage.via(cut + 3);
            let waiting = send_bid(&mut stage, user, "from the site that is cut off");
            for _ in 0..60 {
                stage.bid(C, "a price")?;
                stage.run_for(ms(50))?;
            }
            stage.tell("the site returns, and its member is slow to check what it has missed");
            stage.hold(cut, Lane::Cpu);
            stage.take_letters();
            stage.mend();
            stage.run_for(ms(100))?;
            let is_saved = matches!(stage.outcome(waiting), Some(Outcome::Saved(_)));
            expect(count_sent(&mut stage, cut, "Serving") == 0 && is_saved, SHUNNED)?;
            stage.release(cut);
            keep_bidding(&mut stage, ms(5_000))?;
            expect(pages_sent_for_a_bid(&mut stage, cut, &readers)? >= 4, "it is back at work")?;
            stage.end()
        });
    }
}

#[test]
fn a_frozen_or_dead_member_is_left_before_any_pulse_would_come() {
    needs("gateway.silent_members_are_left", "others take over", || {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        let (user, tuning) = (stage.via(E), stage.plan.tuning.clone());
        stage.freeze(B);
        let bid = send_bid(&mut stage, user, "which B never forwards");
        // A ping is sent, and goes unanswered.
        keep_bidding(&mut stage, tuning.ping_busy + tuning.ping_timeout + ms(25))?;
        expect(is_live(&mut stage, &readers)? && stage.outcome(bid).is_some(), "others take over")?;
        stage.thaw(B);
        keep_bidding(&mut stage, ms(2_500))?;
        stage.kill(C);
        keep_bidding(&mut stage, ms(50))?;
        expect(pages_sent_for_a_bid(&mut stage, B, &readers)? >= 4, "B is back at work")?;
        stage.end()
    });
}

#[test]
fn a_gateway_whose_member_was_the_frozen_leader_hears_of_the_next_leader_at_once() {
    needs_beside(
        "core.commits_end_a_forwarders_watch",
        "core.askers_hear_of_the_next_leader",
        "it does not wait to ask again",
        || {
            let (mut stage, _) = audience(three_sites(), GATEWAYS)?;
            let user = stage.via(D);
            keep_bidding(&mut stage, ms(100))?;
            stage.tell("B and C hear each other only after D has asked them, and they have named A");
            stage.freeze(A);
            stage.slow_down(B, C, ms(40));
            let (mut term, bid) = (stage.term(B), send_bid(&mut stage, user, "which A never reads"));
            // The wait counts from the term that elects a leader, since a vote may be split.
            let last_term = term + 2;
            while !matches!(stage.leader(root()), Some(B | C)) {
                expect(term < last_term, "at most one vote is split")?;
                let has_risen = |world: &keelway_sim::World, node| {
                    world.replica(node, root()).is_some_and(|one| one.term > term)
                };
                expect(
                    stage.run_until(ms(1_000), |world| has_risen(world, B) && has_risen(world, C))?,
                    "they vote",
                )?;
                term = stage.term(B).max(stage.term(C));
                stage.run_until(ms(130), |world| {
                    [B, C].iter().any(|node| world.replica(*node, root()).is_some_and(|one| one.term > term))
                })?;
            }
            expect(stage.outcome(bid).is_some(), "it does not wait to ask again")?;
            stage.thaw(A);
            stage.end()
        },
    );
}

#[test]
fn a_member_that_is_cut_off_from_its_gateways_is_left() {
    needs("gateway.silent_members_are_left", "another takes over", || {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        stage.cut(&[B], &Vec::from_iter(GATEWAYS));
        expect(!is_live(&mut stage, &readers)?, "some readers depend on B")?;
        keep_bidding(&mut stage, ms(500))?;
        expect(is_live(&mut stage, &readers)?, "another takes over")?;
        stage.end()
    });
}

fn b_is_cut_off(cuts: &[(usize, usize)]) -> Verdict {
    let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
    cuts.iter().for_each(|(from, to)| stage.cut_one_way(Party::Node(*from), Party::Node(*to)));
    expect(saves_within(&mut stage, E, ms(3_000))?, "a bid finds another way")?;
    for _ in 0..200 {
        let is_served = saves_within(&mut stage, E, ms(20))? && is_live(&mut stage, &readers)?;
        expect(is_served, "B's gateways stay away")?;
        stage.run_for(ms(30))?;
    }
    stage.mend();
    keep_bidding(&mut stage, ms(5_000))?;
    expect(pages_sent_for_a_bid(&mut stage, B, &readers)? == 4, "B is back at work")?;
    stage.end()
}

#[test]
fn a_member_that_is_cut_off_from_its_leader_is_left_for_as_long_as_that_lasts() {
    holds(|| b_is_cut_off(&[(A, B), (B, A)]));
    holds(|| b_is_cut_off(&[(A, B)]));
    needs("core.doubted_leaders_must_answer", "stay away", || b_is_cut_off(&[(B, A)]));
}

#[test]
fn a_member_whose_disk_hangs_is_left() {
    for lane in [Lane::Read, Lane::Journal, Lane::Index] {
        needs("core.hung_members_send_gateways_away", "another member serves", || {
            let (mut stage, _) = audience(three_sites(), [E])?;
            stage.hold(B, lane);
            stage.bid(A, "which B must read from its disk")?;
            let read = start_read(&mut stage, E);
            keep_bidding(&mut stage, ms(10_000))?;
            expect(stage.reading(read).end == Some(Ok(())), "another member serves the range")?;
            for _ in 0..10 {
                keep_bidding(&mut stage, ms(500))?;
                expect(reads_within(&mut stage, E, ms(20))?, "and all later ones")?;
            }
            stage.end()
        });
    }
}

fn slow_disks(stage: &mut Stage) {
    [A, B, C].into_iter().for_each(|node| stage.hosts[node].flush = ms(700));
}

fn whole_committee_is_slow(plan: &Plan) -> Verdict {
    let slow_checks = |stage: &mut Stage| stage.plan.cpu = ms(50);
    [slow_disks, slow_checks]
        .into_iter()
        .try_for_each(|slow_down| nobody_moves(audience(plan.clone(), GATEWAYS)?, slow_down))
}

fn nobody_moves((mut stage, readers): (Stage, Vec<Id>), slow_down: fn(&mut Stage)) -> Verdict {
    let plan = stage.plan.clone();
    let (users, mut bids) = (Vec::from_iter(GATEWAYS.map(|node| stage.via(node))), Vec::new());
    let upsets = |stage: &Stage| total(stage, |all| all.members_left + all.requests_resent);
    let before = upsets(&stage);
    slow_down(&mut stage);
    for user in users.into_iter().cycle().take(100) {
        bids.push(send_bid(&mut stage, user, "a price"));
        stage.run_for(ms(50))?;
    }
    let bids = outcomes(&mut stage, bids)?;
    expect(bids.iter().all(|bid| matches!(bid, Outcome::Saved(_))), "all are saved")?;
    expect(upsets(&stage) == before, "nobody moves, and nothing is sent again")?;
    stage.hosts.iter_mut().for_each(|host| host.flush = plan.flush);
    stage.plan.cpu = plan.cpu;
    stage.run_for(ms(2_000))?;
    expect(is_live(&mut stage, &readers)?, "every reader is live")?;
    stage.end()
}

/// In about one run of eight, a reader's range waits for its member's disk for longer than a request may.
/// The gateway's recent pages would spare it that.
#[test]
fn a_range_that_waits_for_slow_disks_is_not_taken_for_one_that_was_dropped() {
    needs_beside("gateway.fills_share_entries", "gateway.ranges_wait_for_slow_disks", "nobody moves", || {
        (0..64).try_for_each(|seed| {
            nobody_moves(gather(Stage::seeded(three_sites(), seed)?, GATEWAYS)?, slow_disks)
        })
    });
}

#[test]
fn nobody_leaves_a_follower_and_nothing_is_sent_again_while_the_whole_committee_is_slow() {
    holds(|| whole_committee_is_slow(&Plan { sites: 1, ..three_sites() }));
}

#[test]
fn nor_does_anybody_leave_its_leader() {
    needs("core.echoes_show_a_full_link", "nobody moves", || whole_committee_is_slow(&three_sites()));
}

#[test]
fn a_gateway_that_has_lost_only_its_link_to_the_leader_goes_through_a_member() {
    for plan in [plan().near(A, [D]), plan().near(B, [D]), busy(plan().near(A, [D]))] {
        needs("core.doubt_ends", "the bid finds another way", || {
            let (mut stage, readers) = audience(plan.clone(), [D])?;
            let term = stage.term(A);
            stage.cut(&[D], &[A]);
            expect(saves_within(&mut stage, D, ms(2_000))?, "the bid finds another way")?;
            for _ in 0..20 {
                stage.run_for(ms(300))?;
                let is_served = saves_within(&mut stage, D, ms(20))? && is_live(&mut stage, &readers)?;
                expect(is_served, "D keeps to that way")?;
            }
            expect(stage.term(A) == term, "it costs no election")?;
            stage.end()
        });
    }
}

#[test]
fn writes_keep_their_order_when_their_member_or_leader_dies() {
    for (victim, after_ms) in [B, A].into_iter().flat_map(|victim| [2, 5, 20].map(|after| (victim, after))) {
        holds(|| {
            let mut plan = three_sites();
            (plan.tuning.first_credit_bytes, plan.tuning.batch_bytes) = (20 * 512, 4 * 512);
            let (mut stage, _) = audience(plan, [E])?;
            let user = stage.via(E);
            stage.run_for(ms(10))?;
            let bids = flood(&mut stage, user, 1200);
            stage.run_for(ms(after_ms))?;
            stage.kill(victim);
            let numbers = outcomes(&mut stage, bids)?.into_iter().map(|bid| match bid {
                Outcome::Saved(seq) => seq,
                _ => 0,
            });
            expect(numbers.eq(7..1207), "they are saved in their order")?;
            expect(counters(&stage, E).requests_resent > 1, "some were sent again")?;
            stage.end()
        });
    }
}

#[test]
fn what_a_follower_has_forwarded_is_asked_again_after_a_break_that_only_the_leader_sees() {
    needs("core.lost_manifests_reset_the_frontend", "no client has to time out", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.hosts[B].withholds = vec!["Forward"];
        let user = stage.via(E);
        let bid = send_bid(&mut stage, user, "lost on the way");
        stage.run_for(ms(10))?;
        stage.hosts[B].withholds.clear();
        stage.report_break(A, B);
        keep_bidding(&mut stage, ms(100))?;
        expect(stage.outcome(bid).is_some(), "no client has to time out")?;
        stage.end()
    });
}

fn leaders_link_fills(bids_per_s: u64) {
    needs("core.strained_leaders_shed_readers", "takes the readers off", || {
        let plan = busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS));
        let (mut stage, readers) = audience(plan, GATEWAYS)?;
        expect(copies_sent(&mut stage)? == 2 + 12, "with room to spare, the nearest member serves")?;
        stage.hosts[A].link_rate = Some(bids_per_s * LARGE as u64);
        large_bids(&mut stage, 20)?;
        expect(copies_sent(&mut stage)? == 2, "the leader takes the readers off its link")?;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        stage.end()
    });
}

#[test]
fn readers_leave_a_leader_whose_batches_wait_70_ms_behind_their_pages() {
    leaders_link_fills(170);
}

#[test]
fn readers_leave_a_leader_whose_batches_wait_24_ms_behind_their_pages() {
    leaders_link_fills(500);
}

/// The leader's link carries the followers' copies twice over.
fn readers_on_a_thin_link(can_move: bool) -> Verdict {
    let mut plan = busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS));
    plan.client.page_entries = 2;
    let (mut stage, _) = audience(plan, GATEWAYS)?;
    if !can_move {
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
    }
    stage.hosts[A].link_rate = Some(4 * 20 * LARGE as u64);
    let (user, mut bids) = (stage.via(A), Vec::new());
    for _ in 0..200 {
        bids.push(send_bid(&mut stage, user, vec![7; LARGE]));
        stage.run_for(ms(50))?;
        let is_saved = |bid| matches!(stage.outcome(bid), Some(Outcome::Saved(_)));
        expect(bids.iter().copied().rev().nth(20).is_none_or(is_saved), "each bid is saved within a second")?;
    }
    stage.end()
}

#[test]
fn readers_give_way_to_replication_on_a_full_link() {
    needs("core.strained_leaders_shed_readers", "each bid is saved", || readers_on_a_thin_link(true));
}

#[test]
fn readers_that_can_reach_no_follower_give_way_too() {
    needs("core.writers_backlog_is_no_excuse", "each bid is saved within a second", || {
        readers_on_a_thin_link(false)
    });
}

/// A and D sit in the first site, B and E in the second, and C in the third. Every other node has a reader.
fn five_members() -> Result<(Stage, Vec<Id>), Failure> {
    let (mut stage, readers) =
        audience(busy(Plan { sites: 3, ..Plan::calm(35, &[&[A, B, C, D, E]]) }), 5..35)?;
    keep_bidding(&mut stage, ms(3_000))?;
    Ok((stage, readers))
}

#[test]
fn gateways_come_back_to_a_member_that_has_lagged_though_its_neighbour_is_as_near() {
    const BACK: &str = "B serves as many as before";
    needs("gateway.gateways_return_to_their_member", BACK, || {
        let (mut stage, readers) = five_members()?;
        let before = pages_sent_for_a_bid(&mut stage, B, &readers)?;
        stage.hold(B, Lane::Cpu);
        keep_bidding(&mut stage, ms(300))?;
        stage.release(B);
        keep_bidding(&mut stage, ms(5_000))?;
        expect(before > 0 && pages_sent_for_a_bid(&mut stage, B, &readers)? == before, BACK)?;
        stage.end()
    });
}

#[test]
fn a_busy_leader_serves_its_site_only_when_the_follower_there_is_lost() {
    const SPARED: &str = "the leader serves no reader";
    needs("gateway.busy_leaders_are_spared", SPARED, || {
        let (mut stage, readers) = five_members()?;
        stage.hold(D, Lane::Cpu);
        keep_bidding(&mut stage, ms(300))?;
        expect(pages_sent_for_a_bid(&mut stage, A, &readers)? == 0, SPARED)?;
        stage.kill(D);
        keep_bidding(&mut stage, ms(5_000))?;
        expect(pages_sent_for_a_bid(&mut stage, A, &readers)? > 0, "the leader serves its site")?;
        stage.end()
    });
}

#[test]
fn a_member_that_is_late_for_a_moment_loses_only_some_of_its_gateways() {
    const SOME: &str = "only some leave";
    needs("core.gateways_leave_a_few_at_a_time", SOME, || {
        let (mut stage, readers) = audience(busy(Plan::calm(43, &[&[A, B, C]]).near(B, 3..43)), 3..43)?;
        keep_bidding(&mut stage, ms(500))?;
        stage.hold(B, Lane::Cpu);
        stage.bid(A, "late at B")?;
        stage.run_for(ms(130))?;
        stage.release(B);
        keep_bidding(&mut stage, ms(200))?;
        expect((1..=10).contains(&counters(&stage, B).gateways_sent_away), SOME)?;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        stage.end()
    });
}

#[test]
fn writes_that_go_to_the_leader_do_not_keep_a_gateways_readers_waiting() {
    const LIVE: &str = "the reader goes on while the writes do";
    let faults: [fn(&mut Stage); 2] = [
        |stage| [B, C].into_iter().for_each(|node| stage.kill(node)),
        |stage| {
            stage.isolate(&[C]);
            stage.kill(B)
        },
    ];
    let script = |crowd_nodes: usize, fault: fn(&mut Stage)| {
        let mut plan = Plan::calm(7, &[&[A, B, C, D, E]]).near(B, [C, F]);
        plan.tuning.crowd_nodes = crowd_nodes;
        let (mut stage, readers) = audience(plan, [F])?;
        let user = stage.via(F);
        for step in 0..120 {
            (step == 60).then(|| fault(&mut stage));
            send_bid(&mut stage, user, "a price");
            stage.run_for(ms(100))?;
        }
        expect(is_live(&mut stage, &readers)?, LIVE)?;
        stage.end()
    };
    needs("gateway.receipts_end_no_search", LIVE, || {
        [usize::MAX, 1]
            .into_iter()
            .try_for_each(|crowd| faults.into_iter().try_for_each(|fault| script(crowd, fault)))
    });
}
