//! Writes to many sleeping namespaces at once, through gateways that have processors to spare and that have none.

use crate::audience::{send_bid, total};
use crate::overload::{outcomes, unanswered};
use crate::stage::*;
use keelway_format::{FirstPolicy, SecretKey};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_sim::{App, Failure, Plan, Processors, ms};
use std::time::Duration;

const COMMITTEES: usize = 32;
const GATEWAYS: [usize; 4] = [3, 4, 5, 6];
const NAMESPACES: usize = 640;

struct Alarms {
    stage: Stage,
    owner: SecretKey,
    apps: Vec<App>,
    users: Vec<usize>,
}

impl Alarms {
    fn new(late: Duration) -> Result<Self, Failure> {
        let mut plan = Plan::calm(GATEWAYS.len() + 3, &[&[A, B, C][..]; COMMITTEES]);
        plan.tuning.wave_nodes = 0;
        let mut stage = Stage::with(plan)?;
        let (owner, network, creator) = (stage.new_key(), stage.network(), stage.via(A));
        let app = |n| App::new(owner.clone(), FirstPolicy::plain(network, owner.public(), &format!("{n}")));
        let apps = Vec::from_iter((0..NAMESPACES).map(app));
        let create = |app: &App| stage.send(creator, Draft::new(app.ns, &owner, app.creation()), ms(20_000));
        let creations = Vec::from_iter(apps.iter().map(create));
        outcomes(&mut stage, creations)?;
        // Each knows a second node, to which it could turn.
        let users = GATEWAYS.iter().map(|gateway| stage.user(&[*gateway, A], false)).collect();
        stage.run_for(ms(3_000))?;
        GATEWAYS.iter().for_each(|one| stage.hosts[*one].processors = Processors::default().late_by(late));
        Ok(Self { stage, owner, apps, users })
    }

    /// Writes to each namespace so many times, over 320 ms.
    fn ring(&mut self, times: usize) -> Result<Vec<Id>, Failure> {
        let mut writes = Vec::new();
        for apps in self.apps.chunks(self.users.len()) {
            for (app, user) in apps.iter().zip(&self.users) {
                let draft = Draft::data(app.ns, &self.owner, "ring");
                writes.extend((0..times).map(|_| self.stage.send(*user, draft.clone(), ms(30_000))));
            }
            self.stage.run_for(ms(2))?;
        }
        Ok(writes)
    }

    fn end(mut self) -> Verdict {
        self.apps.push(self.stage.app.clone());
        self.stage.world.judge(&self.apps).map(drop)
    }
}

#[test]
fn late_gateways_bring_a_committee_its_part_of_a_wave_together() {
    const FEW: &str = "a batch has several writes";
    needs("core.waves_wait_for_slots", FEW, || {
        let mut alarms = Alarms::new(ms(20))?;
        let before = total(&alarms.stage, |counters| counters.batches);
        let wave = alarms.ring(1)?;
        let outcomes = outcomes(&mut alarms.stage, wave)?;
        expect(outcomes.iter().all(|outcome| *outcome == Outcome::Saved(2)), "all are saved")?;
        let batches = total(&alarms.stage, |counters| counters.batches) - before;
        println!("There are {batches} batches.");
        expect(batches < NAMESPACES as u64 / 2, FEW)?;
        alarms.end()
    });
}

#[test]
fn a_namespace_in_use_passes_a_wave_whose_writes_keep_their_order_and_their_gateways() {
    holds(|| {
        let mut alarms = Alarms::new(ms(20))?;
        let bidder = alarms.stage.via(GATEWAYS[0]);
        let first = send_bid(&mut alarms.stage, bidder, "before the wave");
        alarms.stage.await_outcome(first)?;
        let requests = |stage: &Stage| total(stage, |counters| counters.requests);
        let (before, wave) = (requests(&alarms.stage), alarms.ring(2)?);
        let stage = &mut alarms.stage;
        let bid = send_bid(stage, bidder, "in the wave");
        stage.run_for(ms(150))?;
        expect(stage.outcome(bid).is_some() && unanswered(stage, &wave) > NAMESPACES, "the bid passes")?;
        let outcomes = outcomes(stage, wave)?;
        let is_in_order = |pair: &[Outcome]| pair == [Outcome::Saved(2), Outcome::Saved(3)];
        expect(outcomes.chunks(2).all(is_in_order), "each namespace keeps its order")?;
        println!("There are {} requests.", requests(stage) - before);
        expect(requests(stage) - before < 2 * NAMESPACES as u64 + 50, "no client sends its writes again")?;
        alarms.end()
    });
}

#[test]
fn a_strangers_wave_holds_up_no_other_connections_writes() {
    const PASS: &str = "the owner's writes pass";
    needs("core.waves_hold_each_connection_by_its_own_burst", PASS, || {
        let mut alarms = Alarms::new(ms(20))?;
        let Alarms { stage, owner, apps, users } = &mut alarms;
        let (key, stranger) = (stage.new_key(), stage.user(&[GATEWAYS[0]], false));
        // It also names some of the owner's namespaces, whose writes are then behind its own.
        let unknown =
            (0..300).map(|n| FirstPolicy::plain(stage.network(), key.public(), &format!("{n}")).id());
        for ns in Vec::from_iter(unknown.chain(apps[..4].iter().map(|app| app.ns))) {
            stage.send(stranger, Draft::data(ns, &key, "noise"), ms(5_000));
        }
        stage.run_for(ms(100))?;
        let bid = |app: &App| stage.send(users[0], Draft::data(app.ns, owner, "bid"), ms(30_000));
        let bids = Vec::from_iter(apps[..12].iter().map(bid));
        stage.run_for(ms(250))?;
        expect(unanswered(stage, &bids) == 0, PASS)?;
        stage.run_for(ms(6_000))?;
        alarms.end()
    });
}

#[test]
fn gateways_with_processors_to_spare_hold_a_wave_for_only_a_few_slots() {
    holds(|| {
        let mut alarms = Alarms::new(Duration::ZERO)?;
        let wave = alarms.ring(1)?;
        alarms.stage.run_for(ms(60))?;
        expect(unanswered(&alarms.stage, &wave) == 0, "the wave has passed")?;
        alarms.end()
    });
}
