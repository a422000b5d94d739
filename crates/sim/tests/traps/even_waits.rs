//! An overload delays one namespace's bids about alike, whichever gateway and connection they come through.

use crate::audience::busy;
use crate::overload::{flood, neighbour};
use crate::stage::*;
use keelway_format::{NsId, SecretKey, Time};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{Failure, Plan, ms};

const EVEN: &str = "each second's p99 is within three times its median and half a second";
/// The committee takes about this many writes a second.
const CAPACITY: u64 = 850;
const TICK_MS: u64 = 10;

/// A connection that writes so many times a second.
struct Bidder {
    user: usize,
    ns: NsId,
    key: SecretKey,
    per_s: u64,
}

struct Overload {
    stage: Stage,
    bidders: Vec<Bidder>,
    /// Each with its bidder, and when it was sent.
    open: Vec<(Id, usize, Time)>,
    /// Each saved bid's bidder, the second in which it was sent, and its wait in ms.
    waits: Vec<(usize, u64, u64)>,
    began: Time,
}

impl Overload {
    fn new(gateways: usize) -> Result<Self, Failure> {
        let mut plan = busy(Plan::calm(D + gateways, &[&[A, B, C]]));
        (plan.tuning.first_credit_bytes, plan.segment_bytes, plan.flush) = (16 * 512, 16 << 20, ms(10));
        (plan.tuning.batch_bytes, plan.tuning.batches_in_flight) = (10 * 512, 1);
        let stage = Stage::with(plan)?;
        Ok(Self { began: stage.time(), stage, bidders: Vec::new(), open: Vec::new(), waits: Vec::new() })
    }

    fn add(&mut self, gateway: usize, per_s: u64) {
        let (user, ns, key) = (self.stage.via(gateway), self.stage.app.ns, self.stage.bidder.clone());
        self.bidders.push(Bidder { user, ns, key, per_s });
    }

    fn tick(&mut self) -> Verdict {
        self.stage.run_for(ms(TICK_MS))?;
        let now = self.stage.time();
        self.open.retain(|&(bid, bidder, sent)| {
            let is_saved = matches!(self.stage.outcome(bid), Some(Outcome::Saved(_)));
            self.waits.extend(is_saved.then_some((bidder, (sent.0 - self.began.0) / 1000, now.0 - sent.0)));
            !is_saved
        });
        Ok(())
    }

    /// Sends one tick's bids, at the bidders' rates over `divisor`.
    fn offer(&mut self, tick: u64, divisor: u64) {
        for (nth, Bidder { user, ns, key, per_s }) in self.bidders.iter().enumerate() {
            let due = |tick: u64| tick * TICK_MS * per_s / 1000 / divisor;
            for _ in due(tick)..due(tick + 1) {
                let bid = self.stage.send(*user, Draft::data(*ns, key, "a bid"), ms(60_000));
                self.open.push((bid, nth, self.stage.time()));
            }
        }
    }

    /// After a calm second, offers the bids for so long, and then waits for them. `beside` runs at each tick.
    fn run(&mut self, seconds: u64, mut beside: impl FnMut(&mut Stage)) -> Verdict {
        for tick in 0..1000 / TICK_MS {
            self.offer(tick, 3);
            self.stage.run_for(ms(TICK_MS))?;
        }
        (self.began, self.open) = (self.stage.time(), Vec::new());
        for tick in 0..seconds * 1000 / TICK_MS {
            self.offer(tick, 1);
            beside(&mut self.stage);
            self.tick()?;
        }
        while !self.open.is_empty() {
            expect(self.stage.time() < self.began.plus_ms(50_000), "all are saved")?;
            self.tick()?;
        }
        Ok(())
    }

    /// The median and the p99 of the waits that `pick` chooses by bidder and second.
    fn quantiles(&self, pick: impl Fn(usize, u64) -> bool) -> [u64; 2] {
        let picked = self.waits.iter().filter(|(bidder, second, _)| pick(*bidder, *second));
        let mut waits = Vec::from_iter(picked.map(|(.., wait)| *wait));
        waits.sort_unstable();
        [50, 99].map(|percent| waits[waits.len() * percent / 100])
    }

    /// Offers 5 s of bids, which must wait alike and keep the committee full.
    fn waits_alike(mut self) -> Verdict {
        self.run(5, |_| ())?;
        let seconds = Vec::from_iter((0..5).map(|second| self.quantiles(|_, sent| sent == second)));
        let per_s = self.waits.len() as u64 * 1000 / (self.stage.time().0 - self.began.0);
        println!("Each second's median and p99: {seconds:?}. {per_s} were saved a second.");
        expect(seconds.iter().all(|[median, p99]| *p99 <= 3 * median + 500), EVEN)?;
        expect(per_s >= CAPACITY * 85 / 100, "the committee stays full")?;
        self.stage.end()
    }
}

#[test]
fn a_hub_does_not_bear_the_whole_deficit() {
    needs("gateway.backlogs_claim_credit", EVEN, || {
        let mut overload = Overload::new(9)?;
        (0..4).for_each(|_| overload.add(D, 150));
        (E..D + 9).for_each(|gateway| overload.add(gateway, 100));
        overload.waits_alike()
    });
}

#[test]
fn a_far_gateway_does_not_bear_the_whole_deficit() {
    needs("gateway.backlogs_claim_credit", EVEN, || {
        let mut overload = Overload::new(4)?;
        (D..=G).for_each(|gateway| overload.add(gateway, 330));
        [A, B, C].into_iter().for_each(|member| overload.stage.slow_down(G, member, ms(150)));
        overload.waits_alike()
    });
}

#[test]
fn a_heavy_connection_does_not_bear_its_gateways_whole_deficit() {
    needs("core.oldest_backlog_goes_first", EVEN, || {
        let mut overload = Overload::new(1)?;
        overload.add(D, 600);
        (0..8).for_each(|_| overload.add(D, 100));
        overload.waits_alike()
    });
}

#[test]
fn light_bidders_and_a_busy_neighbour_pass_a_flood() {
    holds(|| {
        let mut overload = Overload::new(3)?;
        let (app, user) = (neighbour(&mut overload.stage)?, overload.stage.via(F));
        overload.bidders.push(Bidder { user, ns: app.ns, key: app.owner.clone(), per_s: 400 });
        [D, E].into_iter().for_each(|gateway| overload.add(gateway, 40));
        let flooder = overload.stage.via(D);
        overload.run(5, |stage| _ = flood(stage, flooder, 30))?;
        let waits = [0, 1, 2].map(|bidder| overload.quantiles(|one, _| one == bidder));
        println!("The neighbour, and bidders at the flood's gateway and at another: {waits:?}");
        expect(waits.iter().all(|[_, p99]| *p99 < 1000), "nobody waits for the flood's ten seconds")
    });
}

#[test]
fn a_false_claim_takes_little_from_the_others() {
    let waits = |lies: bool| {
        let mut overload = Overload::new(2)?;
        overload.add(D, 2 * CAPACITY);
        overload.add(E, 5);
        let claims = (root(), vec![(overload.stage.app.ns, u32::MAX, u32::MAX)]);
        let members = &[A, B, C][..if lies { 3 } else { 0 }];
        overload
            .run(3, |stage| members.iter().for_each(|member| stage.say(E, *member, "Claims", &claims)))?;
        Ok::<_, Failure>(overload.quantiles(|bidder, _| bidder == 0)[1])
    };
    holds(|| {
        let (honest, lied_to) = (waits(false)?, waits(true)?);
        println!("The p99 is {honest}, and {lied_to} beside a false claim.");
        expect(lied_to <= honest * 5 / 4, "the backlog drains as fast")
    });
}

#[test]
fn a_far_gateway_alone_fills_its_committee() {
    needs("core.pools_know_the_gateways_trips", "the committee stays full", || {
        let mut overload = Overload::new(1)?;
        overload.add(D, 2 * CAPACITY);
        [A, B, C].into_iter().for_each(|member| overload.stage.slow_down(D, member, ms(150)));
        overload.waits_alike()
    });
}

#[test]
fn claims_and_shares_wait_for_version_13() {
    for (old_nodes, expected) in [(vec![], 4), (vec![G], 0)] {
        holds(|| {
            let mut plan = busy(Plan { old_nodes: old_nodes.clone(), ..plan() }.near(B, [D]));
            (plan.tuning.first_credit_bytes, plan.flush) = (4 * 512, ms(100));
            let mut stage = Stage::with(plan)?;
            let user = stage.via(D);
            stage.take_letters();
            let bids = flood(&mut stage, user, 200);
            crate::overload::outcomes(&mut stage, bids)?;
            let letters = stage.take_letters();
            let is_sent = |kind: &&&str| letters.iter().any(|letter| letter.kind == **kind);
            let sent = ["Claims", "Claimed", "Shared", "Shares"].iter().filter(is_sent).count();
            expect(sent == expected, "they are sent only once every node can read them")?;
            stage.end()
        });
    }
}
