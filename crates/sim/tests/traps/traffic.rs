//! How many messages a write costs, and where the leader sits.

use crate::audience::*;
use crate::overload::outcomes;
use crate::stage::*;
use keelway_format::Change;
use keelway_sim::{Failure, Plan, ms, us};
use rayon::prelude::*;
use std::time::Duration;

#[test]
fn a_lone_write_to_a_quiet_committee_costs_no_more_messages_than_a_star() {
    // What 0.2.0 sent between nodes, for a gateway on the leader, on a follower, and on another node.
    for (members, costs) in [(&[A, B, C][..], [10, 14, 12]), (&[A, B, C, D, E], [20, 24, 22])] {
        for (gateway, most) in [A, B, G].into_iter().zip(costs) {
            let script = || {
                let mut stage = Stage::with(Plan::calm(7, &[members]).near(B, [G]))?;
                let user = stage.via(gateway);
                for _ in 0..2 {
                    stage.run_for(ms(3_000))?;
                    stage.take_letters();
                    let bid = send_bid(&mut stage, user, "a price");
                    stage.await_outcome(bid)?;
                    stage.run_for(ms(50))?;
                }
                // Two nodes that talk tell each other the time every ten seconds, however many writes there are.
                let letters = stage.take_letters();
                let cost = letters.iter().filter(|letter| letter.kind != "Clock").count();
                expect(cost <= most, "a write costs no more")?;
                stage.end()
            };
            holds(script);
        }
    }
}

/// What the leader sends and receives for 2,000 bids in half a second, if so many gateways write and read.
fn leaders_messages(gateways: usize, has_beat: bool) -> Result<usize, Failure> {
    let nodes = D..D + gateways;
    let mut plan = Plan { sites: 1, link_delay: ms(5), ..Plan::calm(nodes.end, &[&[A, B, C]]) };
    plan.tuning.longest_beat *= u32::from(has_beat);
    let (mut stage, readers) = audience(busy(plan), nodes.clone())?;
    let (users, mut bids) = (Vec::from_iter(nodes.map(|node| stage.via(node))), Vec::new());
    keep_bidding(&mut stage, ms(200))?;
    stage.take_letters();
    for user in users.into_iter().cycle().take(2_000) {
        bids.push(send_bid(&mut stage, user, "a price"));
        stage.run_for(us(250))?;
    }
    let count = stage.take_letters().iter().filter(|letter| letter.from == A || letter.to == A).count();
    outcomes(&mut stage, bids)?;
    let seq = stage.bid(A, "the last")?;
    stage.run_for(ms(50))?;
    expect(readers.iter().all(|reader| stage.reading(*reader).at == seq), "every reader is live")?;
    println!("The leader has {count} messages with {gateways} gateways.");
    Ok(count)
}

#[test]
fn the_leaders_messages_do_not_grow_with_gateways_that_write_and_read() {
    needs("gateway.busy_writes_use_a_member", "no more for 75", || {
        // The beat grows with the gateways, which would hide messages that do so too.
        [false, true].into_iter().try_for_each(|has_beat| {
            let (few, many) = (leaders_messages(15, has_beat)?, leaders_messages(75, has_beat)?);
            expect(many <= few + few / 10, "the leader has no more for 75 gateways than for 15")
        })
    });
}

#[test]
fn the_leader_sends_no_more_copies_for_twelve_reading_nodes_than_for_three() {
    holds(|| {
        for nodes in [D..E, D..G, GATEWAYS] {
            for (sites, most) in [(1, 2), (3, 2 + nodes.len().div_ceil(3) as u64)] {
                let (mut stage, readers) = audience(Plan { sites, ..three_sites() }, nodes.clone())?;
                large_bids(&mut stage, 20)?;
                expect(copies_sent(&mut stage)? == most, "the leader serves only a site with no follower")?;
                expect(is_live(&mut stage, &readers)?, "every reader is live")?;
                stage.end()?;
            }
        }
        Ok(())
    });
}

/// Bids through each site's gateway, ten times a second. Each link between two sites has the delay that `apart` gives
/// for them, and some microseconds more, since no two real round trips are just the same.
fn bid_everywhere(
    stage: &mut Stage,
    users: &[usize],
    span: Duration,
    apart: fn(usize, usize) -> Duration,
) -> Verdict {
    (0..span.as_millis() as u64 / 100).try_for_each(|step| {
        let nodes = stage.nodes();
        for (from, to) in nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to))) {
            let [one, other] = [from, to].map(|node| stage.plan.site_of(node));
            if one != other {
                stage.slow_down(from, to, apart(one.min(other), one.max(other)) + us(step % 97));
            }
        }
        users.iter().for_each(|user| _ = send_bid(stage, *user, "a price"));
        stage.run_for(ms(100))
    })
}

/// A is alone, 28 ms from B and C and 35 ms from D and E, which are 20 ms from B and C. So the path is 52 ms under A,
/// 34 under B or C, and 37.5 under D or E.
fn sites_apart() -> Plan {
    let mut plan = busy(Plan::calm(8, &[&[A, B, C, D, E]])).near(A, [F]).near(B, [C, G]).near(D, [E, 7]);
    plan.tuning.repair.balance = true;
    plan
}

fn apart(one: usize, other: usize) -> Duration {
    match (one, other) {
        (A, B) => ms(14),
        (A, D) => us(17_500),
        _ => ms(10),
    }
}

/// Twice the lead falls to A. Returns who leads 2 s later, and how often that changes in the `span` after.
fn places_the_lead(mut stage: Stage, span: Duration) -> Result<Vec<(Option<usize>, u64)>, Failure> {
    let (users, mut places) = ([F, G, 7].map(|node| stage.via(node)), Vec::new());
    bid_everywhere(&mut stage, &[], ms(2_000), apart)?;
    stage.make_leader(root(), E)?;
    for _ in 0..2 {
        stage.tell("the lead falls to A, as it might in an election");
        stage.make_leader(root(), A)?;
        bid_everywhere(&mut stage, &users, ms(2_000), apart)?;
        let (leader, term) = (stage.leader(root()), stage.term(B));
        bid_everywhere(&mut stage, &users, span, apart)?;
        places.push((leader, stage.term(B) - term));
    }
    stage.end().map(|()| places)
}

#[test]
fn the_lead_goes_to_the_shortest_path_and_then_stays() {
    const SHORTEST: &str = "a member with the shortest path leads";
    let script = || {
        let mut stage = Stage::with(sites_apart())?;
        stage.remove_jitter();
        places_the_lead(stage, ms(45_000))?.into_iter().try_for_each(|(leader, changes)| {
            expect(matches!(leader, Some(B | C)), SHORTEST)?;
            expect(changes == 0, "the lead stays there")
        })
    };
    needs("core.leaders_take_the_shortest_path", SHORTEST, script);
    // Distances that a leader recalls from before its term favour it too.
    keelway_marks::without_rule("core.leaders_recall_their_distances", || holds(script));
}

/// D and E are 28 ms from A, and 35 from B and C, which are 20 from A. The path is 45.5 ms under D and 37.5 under B,
/// which is not worth a handover. A closing time makes those 56 and 40.
#[test]
fn a_closing_time_takes_the_lead_to_the_nearest_majority() {
    const MOVES: &str = "the lead moves only under a closing time";
    let apart = |one, other| match (one, other) {
        (A, B) => ms(10),
        (A, D) => ms(14),
        _ => us(17_500),
    };
    needs("core.paths_count_the_clocks", MOVES, || {
        let mut stage = Stage::with(sites_apart())?;
        stage.remove_jitter();
        let users = [F, G, 7].map(|node| stage.via(node));
        bid_everywhere(&mut stage, &[], ms(2_000), apart)?;
        stage.tell("the round trips from before the sites were apart are forgotten");
        stage.run_for(ms(600_000))?;
        stage.make_leader(root(), D)?;
        bid_everywhere(&mut stage, &users, ms(2_000), apart)?;
        // A round trip counts once a second one differs from it.
        stage.slow_down(B, C, us(50));
        bid_everywhere(&mut stage, &users, ms(12_000), apart)?;
        expect(stage.leader(root()) == Some(D), MOVES)?;
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(3_600_000))))?;
        bid_everywhere(&mut stage, &users, ms(12_000), apart)?;
        let (leader, term) = (stage.leader(root()), stage.term(B));
        expect(matches!(leader, Some(B | C)), MOVES)?;
        bid_everywhere(&mut stage, &users, ms(30_000), apart)?;
        expect(stage.term(B) == term, "the lead stays there")?;
        stage.end()
    });
}

#[test]
fn a_distant_leader_hands_over_though_no_round_trip_beats_those_that_are_recalled() {
    const SHORTEST: &str = "a member with the shortest path leads";
    needs("core.recalled_trips_need_no_second", SHORTEST, || {
        let mut stage = Stage::with(sites_apart())?;
        stage.remove_jitter();
        let users = [F, G, 7].map(|node| stage.via(node));
        bid_everywhere(&mut stage, &[], ms(2_000), apart)?;
        stage.make_leader(root(), B)?;
        bid_everywhere(&mut stage, &users, ms(8_000), apart)?;
        stage.make_leader(root(), C)?;
        bid_everywhere(&mut stage, &users, ms(8_000), apart)?;
        stage.tell("the lead falls to A, whose queue adds a millisecond");
        let queued = |one, other| apart(one, other) + ms(u64::from(one == A));
        bid_everywhere(&mut stage, &[], ms(100), queued)?;
        stage.make_leader(root(), A)?;
        bid_everywhere(&mut stage, &users, ms(12_000), queued)?;
        expect(matches!(stage.leader(root()), Some(B | C)), SHORTEST)?;
        stage.end()
    });
}

/// Each delay varies by half, and D's path is only a tenth longer than B's. So a few round trips can mislead, and about
/// one run in six has a second handover.
#[test]
fn jitter_seldom_moves_the_lead_from_the_shortest_path() {
    holds(|| {
        let first = seed();
        let run = |seed| places_the_lead(Stage::seeded(sites_apart(), seed)?, ms(45_000));
        let places = (first..first + 64).into_par_iter().map(run).collect::<Result<Vec<_>, _>>()?.concat();
        let settled = places.iter().filter(|place| matches!(place, (Some(B | C), 0))).count();
        println!("The lead settles in {settled} of {} cases.", places.len());
        expect(4 * settled > 3 * places.len(), "the lead mostly goes to the shortest path and stays")
    });
}

#[test]
fn one_lucky_round_trip_does_not_move_the_lead() {
    needs("core.jitter_moves_no_leader", "the lead stays", || {
        let mut stage = Stage::with(sites_apart())?;
        stage.remove_jitter();
        let users = [F, G, 7].map(|node| stage.via(node));
        bid_everywhere(&mut stage, &[], ms(2_000), apart)?;
        stage.tell("the round trips from before the sites were apart are forgotten");
        stage.run_for(ms(600_000))?;
        stage.make_leader(root(), B)?;
        bid_everywhere(&mut stage, &users, ms(8_000), apart)?;
        let term = stage.term(B);
        stage.tell("for one survey, A seems close to D and E");
        let lucky = |one, other| if (one, other) == (A, D) { ms(1) } else { apart(one, other) };
        bid_everywhere(&mut stage, &users, ms(5_000), lucky)?;
        bid_everywhere(&mut stage, &users, ms(12_000), apart)?;
        expect(stage.term(B) == term, "the lead stays")?;
        stage.end()
    });
}

#[test]
fn the_lead_does_not_chase_writers_whose_site_has_no_member() {
    needs("core.only_local_writers_draw_the_lead", "the lead stays", || {
        let mut plan = busy(Plan { link_delay: ms(10), ..plan() });
        plan.tuning.repair.balance = true;
        let mut stage = Stage::steady(plan)?;
        stage.tell("all are equally far apart, and D sends its writes through whichever follower it prefers");
        let (user, term) = (stage.via(D), stage.term(A));
        bid_everywhere(&mut stage, &[user], ms(40_000), |_, _| ms(10))?;
        expect(stage.term(A) == term, "the lead stays")?;
        stage.end()
    });
}

#[test]
fn a_distant_leader_hands_over_soon_though_the_opening_spoils_the_first_round_trips() {
    const SOON: &str = "a member with the shortest path leads within three seconds of true round trips";
    needs("core.opening_surveys_thin_out", SOON, || {
        let mut plan = sites_apart();
        // Only the bids make the committee busy.
        plan.tuning.busy_writes = keelway_core::Rate::new(10, 10);
        let mut stage = Stage::with(plan)?;
        let users = [F, G, 7].map(|node| stage.via(node));
        let spoilt = |_, _| ms(30);
        stage.remove_jitter();
        bid_everywhere(&mut stage, &users, ms(2_500), spoilt)?;
        expect(stage.leader(root()) == Some(A), "no member seems better yet")?;
        bid_everywhere(&mut stage, &users, ms(3_000), apart)?;
        expect(matches!(stage.leader(root()), Some(B | C)), SOON)?;
        stage.end()
    });
}
