//! A large network whose hosts are full must not answer each slow write with more work.

use crate::audience::{busy, send_bid, total};
use crate::overload::outcomes;
use crate::stage::*;
use keelway_core::Rate;
use keelway_format::Prefix;
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{Failure, Plan, Processors, ms};
use std::collections::BTreeSet;
use std::ops::Range;

const MEMBERS: [usize; 5] = [A, B, C, D, E];
const GATEWAY: usize = 59;

fn large_network() -> Result<Stage, Failure> {
    Stage::with(Plan::calm(60, &[&MEMBERS]))
}

fn count(stage: &mut Stage, senders: &[usize], kinds: &[&str]) -> usize {
    let letters = stage.take_letters();
    let count = letters.iter().filter(|one| senders.contains(&one.from) && kinds.contains(&one.kind)).count();
    println!("There are {count} of {kinds:?}.");
    count
}

/// The gateway's last few writes have each taken 600 ms.
fn after_slow_writes() -> Result<Stage, Failure> {
    let mut stage = large_network()?;
    MEMBERS.iter().for_each(|member| stage.hosts[*member].flush = ms(500));
    (0..5).try_for_each(|_| stage.bid(GATEWAY, "slow").and_then(|_| stage.run_for(ms(600))))?;
    stage.take_letters();
    Ok(stage)
}

#[test]
fn a_gateway_whose_answers_are_all_slow_asks_after_none() {
    needs("gateway.usual_waits_are_no_stalls", "no question", || {
        let mut stage = after_slow_writes()?;
        stage.bid(GATEWAY, "as slow")?;
        expect(count(&mut stage, &[GATEWAY], &["Who", "Whose", "Ping"]) == 0, "there is no question")
    });
}

#[test]
fn a_patient_gateway_still_gets_past_a_frozen_leader_and_is_prompt_again_after_a_while() {
    holds(|| {
        let mut stage = after_slow_writes()?;
        MEMBERS.iter().for_each(|member| stage.hosts[*member].flush = ms(1));
        stage.freeze(A);
        stage.bid(GATEWAY, "past a frozen leader")?;
        stage.thaw(A);
        stage.run_for(ms(30_000))?;
        let leader = stage.leader(root()).expect("it has one");
        stage.freeze(leader);
        let (user, draft) = (stage.via(GATEWAY), Draft::data(stage.app.ns, &stage.bidder, "later"));
        stage.take_letters();
        stage.send(user, draft, ms(10_000));
        stage.run_for(ms(300))?;
        expect(count(&mut stage, &[GATEWAY], &["Who"]) > 0, "it asks as soon as ever")
    });
}

const CROWD: Range<usize> = 30..60;
/// The first leads, and the second shares a site with the last.
const SEATS: Range<usize> = 5..10;

/// A crowd of gateways that are new to a committee, each of which sends a bid in every step.
struct Opening {
    stage: Stage,
    users: Vec<usize>,
    bids: Vec<Id>,
}

impl Opening {
    fn new() -> Result<Self, Failure> {
        let mut plan = Plan { sites: 3, ..Plan::calm(60, &[&[A, B, C, D, E], &[5, 6, 7, 8, 9]]) };
        plan.tuning.busy_writes = Rate::new(100, 8);
        let mut stage = Stage::with(plan)?;
        stage.app = stage.app_under(Prefix::nth(1, 1));
        stage.create(5, &stage.app.clone())?;
        let users = Vec::from_iter(CROWD.map(|gateway| stage.via(gateway)));
        stage.run_for(ms(100))?;
        stage.take_letters();
        Ok(Self { stage, users, bids: Vec::new() })
    }

    /// Bids for so long, and has `act` take a step before each 50 ms.
    fn run(&mut self, span_ms: u64, act: impl Fn(&mut Stage, u64)) -> Verdict {
        (0..span_ms / 50).try_for_each(|step| {
            act(&mut self.stage, step);
            let draft = Draft::data(self.stage.app.ns, &self.stage.app.owner, "a bid");
            self.bids.extend(self.users.iter().map(|user| self.stage.send(*user, draft.clone(), ms(30_000))));
            self.stage.run_for(ms(50))
        })
    }

    fn end(mut self) -> Verdict {
        SEATS.for_each(|member| self.stage.thaw(member));
        let outcomes = outcomes(&mut self.stage, self.bids)?;
        expect(outcomes.iter().all(|one| matches!(one, Outcome::Saved(_))), "all are saved")
    }
}

/// Each member gets a processor for 50 ms in 700, and no two at once.
fn starve(stage: &mut Stage, step: u64) {
    for member in SEATS {
        if step % 14 == 2 * (member as u64 - 5) { stage.thaw(member) } else { stage.freeze(member) }
    }
}

#[test]
fn a_crowd_does_not_dial_every_member_that_is_slow_to_greet_it() {
    needs("gateway.crowds_dial_one_member_at_a_time", "half of the links", || {
        let mut opening = Opening::new()?;
        opening.run(2_000, starve)?;
        let letters = opening.stage.take_letters().into_iter();
        let asked =
            letters.filter(|one| SEATS.contains(&one.to) && ["Ask", "Who", "Probe"].contains(&one.kind));
        let links = BTreeSet::from_iter(asked.map(|one| (one.from, one.to))).len();
        println!("There are {links} links.");
        expect(links <= CROWD.len() * SEATS.len() / 2, "it uses at most half of the links that it could")?;
        opening.end()
    });
}

#[test]
fn a_crowd_seldom_sends_its_bids_again_while_all_members_are_slow() {
    needs("gateway.crowds_seldom_send_again", "few are sent again", || {
        let mut opening = Opening::new()?;
        opening.run(4_000, starve)?;
        let resent = total(&opening.stage, |counters| counters.requests_resent);
        println!("Of {} bids, {resent} are sent again.", opening.bids.len());
        expect(resent < opening.bids.len() as u64 / 6, "few are sent again")?;
        opening.end()
    });
}

/// A crowd has settled. The bids that it sends as `fault` strikes must have their outcomes within half a second.
fn gets_past(fault: impl Fn(&mut Stage)) -> Verdict {
    let mut opening = Opening::new()?;
    opening.run(4_000, |_, _| {})?;
    opening.stage.run_for(ms(10_000))?;
    opening.run(200, |_, _| {})?;
    fault(&mut opening.stage);
    let first = opening.bids.len();
    opening.run(500, |_, _| {})?;
    let bids = &opening.bids[first..][..CROWD.len()];
    expect(bids.iter().all(|bid| opening.stage.outcome(*bid).is_some()), "the crowd gets past it at once")
}

#[test]
fn a_crowd_gets_past_a_member_that_fails_at_once() {
    holds(|| gets_past(|stage| stage.freeze(5)));
    holds(|| gets_past(|stage| stage.freeze(7)));
    holds(|| gets_past(|stage| [6, 9].into_iter().for_each(|member| stage.kill(member))));
    holds(|| gets_past(|stage| stage.cut(&[6], &[5, 7, 8, 9])));
}

#[test]
fn a_crowd_gets_past_both_members_of_its_site_at_once() {
    needs("gateway.crowds_try_another_site", "at once", || {
        gets_past(|stage| [6, 9].into_iter().for_each(|member| stage.freeze(member)))
    });
}

#[test]
fn a_member_that_is_seconds_behind_and_still_checks_has_nothing_sent_again() {
    needs("core.slow_members_keep_their_requests", "nothing is sent again", || {
        let mut stage = Stage::with(busy(plan().near(B, [D])))?;
        (0..3).try_for_each(|_| stage.bid(D, "earlier").map(drop))?;
        stage.hosts[B].processors = Processors::few(1, ms(500));
        let (user, mut bids) = (stage.via(D), Vec::new());
        for _ in 0..6 {
            bids.push(send_bid(&mut stage, user, "slow"));
            stage.run_for(ms(10))?;
        }
        outcomes(&mut stage, bids)?;
        expect(total(&stage, |counters| counters.requests_resent) == 0, "nothing is sent again")
    });
}

#[test]
fn a_crowd_whose_answers_have_been_slow_is_not_turned_away_by_one_that_is_slower_still() {
    needs("gateway.crowds_wait_for_slow_answers", "no bid is sent twice", || {
        let mut opening = Opening::new()?;
        opening.run(1_000, |_, _| {})?;
        let draft = Draft::data(opening.stage.app.ns, &opening.stage.app.owner, "slow");
        opening.stage.run_for(ms(500))?;
        keelway_marks::take_marks();
        // A slow disk's flushes vary so much that an answer could outlast any patience.
        for held_ms in [500, 700, 3_500] {
            SEATS.for_each(|member| opening.stage.hold(member, keelway_core::Lane::Journal));
            let sent = Vec::from_iter(
                (0..40).map(|_| opening.stage.send(opening.users[0], draft.clone(), ms(30_000))),
            );
            opening.stage.run_for(ms(held_ms))?;
            SEATS.for_each(|member| opening.stage.release(member));
            outcomes(&mut opening.stage, sent)?;
        }
        expect(!keelway_marks::take_marks().contains("gateway.committee_given_up"), "no bid is sent twice")
    });
}
