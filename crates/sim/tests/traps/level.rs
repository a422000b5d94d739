//! On crowded machines, the writes that are saved each second stay level, and a backlog drains at that rate.

use crate::audience::{busy, total};
use crate::overload::neighbour;
use crate::stage::*;
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{Failure, Plan, Processors, ms};
use std::time::Duration;

const MEMBERS: [usize; 3] = [A, B, C];
/// What one member's processor checks in a second.
const CHECKS_PER_S: u64 = 200;

struct Auction {
    stage: Stage,
    users: Vec<usize>,
    bids: Vec<Id>,
}

impl Auction {
    /// So many gateways have so many clients each. A gateway's first credit is 16 bids.
    fn new(gateways: usize, clients: usize, tune: impl Fn(&mut Plan)) -> Result<Self, Failure> {
        let mut plan = busy(Plan::calm(D + gateways, &[&MEMBERS]));
        (plan.tuning.first_credit_bytes, plan.segment_bytes) = (16 * 512, 16 << 20);
        tune(&mut plan);
        let mut stage = Stage::with(plan)?;
        let users = (0..gateways * clients).map(|nth| stage.via(D + nth % gateways)).collect();
        stage.run_for(ms(100))?;
        Ok(Self { stage, users, bids: Vec::new() })
    }

    /// Its members have two workers, with jobs that are as small beside their rate as real ones.
    fn on_slow_members(clients: usize) -> Result<Self, Failure> {
        Self::new(4, clients, |plan| {
            (plan.tuning.workers, plan.tuning.requests_per_job, plan.tuning.signatures_per_job) = (2, 16, 2);
        })
    }

    fn give_members(&mut self, count: usize, late: Duration) {
        let processors = Processors::few(count, ms(1000 / CHECKS_PER_S)).late_by(late);
        MEMBERS.into_iter().for_each(|member| self.stage.hosts[member].processors = processors.clone());
    }

    fn saved(&self) -> u64 {
        self.bids.iter().filter(|bid| matches!(self.stage.outcome(**bid), Some(Outcome::Saved(_)))).count()
            as u64
    }

    /// Offers a second of bids, and returns how many were saved in it.
    fn offer(&mut self, per_s: u64) -> Result<u64, Failure> {
        let before = self.saved();
        for tick in 0..100 {
            self.offer_for_a_tick((tick + 1) * per_s / 100 - tick * per_s / 100)?;
        }
        Ok(self.saved() - before)
    }

    /// Offers so many bids, and lets 10 ms pass.
    fn offer_for_a_tick(&mut self, count: u64) -> Verdict {
        for _ in 0..count {
            let draft = Draft::data(self.stage.app.ns, &self.stage.bidder, "a bid");
            let user = self.users[self.bids.len() % self.users.len()];
            self.bids.push(self.stage.send(user, draft, ms(60_000)));
        }
        self.stage.run_for(ms(10))
    }

    /// Every second saves 85% of `best`, until too little is left for that.
    fn drains(mut self, best: u64) -> Verdict {
        while self.bids.len() as u64 - self.saved() >= best {
            let saved = self.offer(0)?;
            println!("{saved} of at best {best} a second");
            expect(saved * 100 >= best * 85, "goodput stays level")?;
        }
        self.offer(0)?;
        self.offer(0)?;
        expect(self.saved() == self.bids.len() as u64, "the backlog drains")?;
        let requests = total(&self.stage, |all| all.requests);
        expect(
            requests <= self.bids.len() as u64 * 21 / 20 + 2 * self.users.len() as u64,
            "a bid is sent once",
        )?;
        self.stage.end()
    }
}

#[test]
fn goodput_stays_level_at_ten_times_the_highest_rate() {
    for late_ms in [0, 10] {
        holds(|| {
            // A job of 80 ms also keeps its worker for three hand-overs, each late by half the most on average.
            let (late, best) = (ms(late_ms), 2 * CHECKS_PER_S * 80 / (80 + late_ms * 3 / 2));
            let mut auction = Auction::on_slow_members(2)?;
            auction.give_members(2, late);
            auction.offer(best / 2)?;
            auction.offer(10 * best)?;
            auction.drains(best)
        });
    }
}

#[test]
fn goodput_stays_level_on_half_the_processors_that_the_load_needs() {
    holds(|| {
        let mut auction = Auction::on_slow_members(2)?;
        auction.give_members(2, ms(5));
        auction.offer(CHECKS_PER_S * 3 / 2)?;
        auction.give_members(1, ms(5));
        for _ in 0..5 {
            expect(auction.offer(2 * CHECKS_PER_S)? * 100 >= CHECKS_PER_S * 85, "goodput stays level")?;
        }
        auction.drains(CHECKS_PER_S)
    });
}

#[test]
fn a_crowd_of_gateways_that_doubles_its_rate_waits_for_no_credit_however_late_the_threads_are() {
    for late in [ms(5), ms(30)] {
        holds(|| {
            let mut auction = Auction::new(24, 1, |_| ())?;
            auction
                .stage
                .hosts
                .iter_mut()
                .for_each(|host| host.processors = Processors::default().late_by(late));
            for per_gateway in [16, 16, 32, 32] {
                auction.offer(24 * per_gateway)?;
            }
            expect(total(&auction.stage, |all| all.writes_held) == 0, "no bid waits for credit")?;
            auction.drains(24 * 32)
        });
    }
}

#[test]
fn a_follower_whose_threads_wake_late_keeps_up_with_a_batch_on_every_beat() {
    holds(|| {
        let mut auction = Auction::new(1, 1, |plan| plan.tuning.first_credit_bytes = 1 << 20)?;
        auction.stage.hosts[C].processors = Processors::default().late_by(ms(60));
        let applied = |stage: &Stage, node| stage.replica(node, root()).map_or(0, |replica| replica.applied);
        let before = applied(&auction.stage, A);
        for _ in 0..1000 {
            let draft = Draft::data(auction.stage.app.ns, &auction.stage.bidder, "a bid");
            auction.bids.push(auction.stage.send(auction.users[0], draft, ms(60_000)));
            auction.stage.run_for(ms(4))?;
        }
        let [leader, late] = [A, C].map(|node| applied(&auction.stage, node) - before);
        println!("it has applied {late} of {leader} batches");
        expect(leader > 600 && leader - late < 75, "it lags by no more than its threads are late")?;
        auction.drains(250)
    });
}

#[test]
fn a_slow_disk_in_the_majority_costs_time_and_no_rate() {
    holds(|| {
        let mut auction = Auction::new(2, 1, |_| ())?;
        auction.offer(400)?;
        auction.stage.kill(C);
        auction.stage.hosts[B].flush = ms(400);
        let saved = (0..10).map(|_| auction.offer(400)).sum::<Result<u64, _>>()?;
        expect(saved >= 8 * 400, "the backlog does not grow")
    });
}

#[test]
fn a_leader_that_has_given_way_for_its_link_gets_no_gateways_back() {
    needs_beside("core.unsteady_followers_are_left", "core.benched_nodes_serve_last", "keeps up", || {
        let mut auction = Auction::new(2, 1, |_| ())?;
        auction.stage.hosts[A].link_rate = Some(100_000);
        for _ in 0..13 {
            auction.offer(600)?;
        }
        expect(auction.stage.leader(root()) != Some(A), "it has given way")?;
        expect(auction.offer(600)? >= 570, "the committee keeps up")
    });
}

#[test]
fn a_full_link_keeps_a_short_queue() {
    holds(|| {
        let mut auction = Auction::new(2, 1, |_| ())?;
        let other = crate::overload::neighbour(&mut auction.stage)?;
        auction.stage.hosts[A].link_rate = Some(100_000);
        for _ in 0..8 {
            auction.offer(600)?;
        }
        let (stage, user) = (&mut auction.stage, auction.users[0]);
        let word = stage.send(user, Draft::data(other.ns, &other.owner, "a word"), ms(500));
        expect(matches!(stage.await_outcome(word)?, Outcome::Saved(_)), "a neighbour is soon answered")
    });
}

#[test]
fn a_path_that_grows_longer_is_not_taken_for_a_full_link() {
    for (longer_ms, seconds) in [(150, 1), (400, 10)] {
        holds(|| {
            let mut auction = Auction::new(2, 1, |_| ())?;
            auction.offer(400)?;
            [B, C].into_iter().for_each(|follower| auction.stage.slow_down(A, follower, ms(longer_ms)));
            for _ in 0..=seconds {
                auction.offer(400)?;
            }
            expect(
                auction.bids.len() as u64 - auction.saved() <= 400 * 2 * longer_ms / 1000,
                "no backlog stays",
            )
        });
    }
}

/// Most of the clients have no receipt for longer than their patience.
#[test]
fn clients_whose_bids_are_held_stay_and_send_nothing_again() {
    holds(|| {
        let mut auction = Auction::new(2, 100, |plan| {
            (plan.tuning.batch_bytes, plan.tuning.batches_in_flight, plan.flush) = (1, 1, ms(30));
        })?;
        let before = total(&auction.stage, |all| all.requests);
        auction.offer(200)?;
        auction.offer(0)?;
        auction.offer(0)?;
        expect(auction.saved() < 120, "many wait for long")?;
        crate::overload::outcomes(&mut auction.stage, auction.bids.clone())?;
        expect(auction.saved() == 200, "all are saved")?;
        expect(total(&auction.stage, |all| all.requests) == before + 200, "each is sent once")?;
        auction.stage.end()
    });
}

/// The bids that a committee with slow disks saves of 400 a second, beside so many writes of a neighbour's.
fn saved_beside(neighbours_per_s: u64) -> Result<u64, Failure> {
    let mut auction = Auction::new(4, 1, |plan| {
        (plan.tuning.bulk_flight_bytes, plan.tuning.first_credit_bytes) = (4_000, 1 << 20);
    })?;
    let (app, user) = (neighbour(&mut auction.stage)?, auction.stage.via(D));
    MEMBERS.into_iter().for_each(|member| auction.stage.hosts[member].flush = ms(100));
    for tick in 0..400 {
        if tick % (100 / neighbours_per_s) == 0 {
            auction.stage.send(user, Draft::data(app.ns, &app.owner, "hello"), ms(60_000));
        }
        auction.offer_for_a_tick(4)?;
    }
    println!("{} of 1600 are saved.", auction.saved());
    Ok(auction.saved())
}

#[test]
fn a_neighbour_that_seldom_writes_does_not_cap_the_rate_of_a_committee_with_slow_batches() {
    const KEEPS_UP: &str = "the auction keeps up";
    needs("core.few_neighbours_are_no_company", KEEPS_UP, || expect(saved_beside(2)? > 1400, KEEPS_UP));
}

#[test]
fn a_long_queue_gives_way_to_a_neighbour_that_often_writes() {
    holds(|| expect(saved_beside(50)? < 1200, "the auction gives way"));
}
