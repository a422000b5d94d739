//! One seed's run of operators who lose disks and put back old ones, and of the stewards and owners who recover.
//!
//! The checker knows only one history, and a decree begins another. So these runs have their own judge, in [`ledger`].

mod copies;
mod disasters;
mod followers;
mod joining;
mod ledger;
mod life;
mod owners;
mod recovery;
mod returns;
mod revivals;
mod rotations;
mod seats;
mod settling;

use crate::dice::{Dice, ms};
use crate::plan::Plan;
use crate::storm::Summary;
use crate::trace::{Detail, say};
use crate::world::{Failure, World};
use disasters::{Moment, Outage};
use followers::Follower;
use keelway_core::{Repair, Tuning};
use ledger::Ledger;
use life::Step;
use owners::Owner;
use recovery::Stewards;
use revivals::Revivals;
use seats::Seats;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

type Verdict = Result<(), Failure>;
type Nodes = BTreeSet<usize>;

const NODES: usize = 7;
const NAMESPACES: usize = 3;

/// Plays one seed: some rounds of ordinary life, each of which ends in a disaster, a recovery and their judgment.
pub fn run_restores(seed: u64, detail: Detail) -> Result<Summary, Failure> {
    let play = || Run::new(seed, detail)?.play();
    keelway_marks::keeping_facts(|| keelway_marks::with_signer(crate::signer::sign_cheaply, play))
}

struct Run {
    world: World,
    dice: Dice,
    owners: Vec<Owner>,
    /// A client that lives through the whole run, and remembers all that it has seen.
    veteran: usize,
    followers: Vec<Follower>,
    ledger: Ledger,
    seats: Seats,
    moments: Vec<Moment>,
    /// Tells apart the disks that each node has had.
    disk_numbers: [u64; NODES],
    /// The nodes that have had more than one.
    renewed: Nodes,
    /// The nodes whose present disks have been put back, and have yet to rejoin.
    restored: Nodes,
    /// The latecomers that their operators have added to the roster, or tried to.
    added: Nodes,
    /// The nodes that have had other keys, and how many.
    rotated: BTreeMap<usize, usize>,
    outage: Outage,
    revivals: Revivals,
    /// Whether an operator forgets a node.
    memory: Dice,
    /// The nodes that are away for good, and that their operators retire.
    gone: Nodes,
    stewards: Stewards,
    /// How often this seed takes each step.
    mix: Vec<(Step, u32)>,
    disasters: u64,
}

fn plan(dice: &mut Dice) -> Plan {
    let members = dice.weighted(&[(1, 1), (3, 16), (5, 3)]);
    let founders = NODES - dice.pick(&[0, 0, 0, 1, 2]);
    let committees =
        (0..dice.pick(&[1, 1, 2])).map(|_| dice.shuffled(0..founders)[..members].to_vec()).collect();
    let calm = Plan {
        committees,
        latecomers: (founders..NODES).collect(),
        old_nodes: dice.shuffled(0..NODES)[..dice.pick(&[0, 0, 1])].to_vec(),
        tickets: dice.chance(0.1),
        own_committees: dice.chance(0.05),
        ..Plan::calm(NODES, &[])
    };
    let Plan { tuning, link_delay, flush, index, has_time_outs, segment_bytes, busy, stray, .. } =
        Plan::random(dice);
    if dice.chance(0.3) {
        return calm;
    }
    let Tuning { index_every, log_window_bytes, catch_up_bytes, offer_bytes, catch_up_namespaces, .. } =
        tuning;
    let repair = Repair { review_every: dice.pick(&[ms(2_000), ms(10_000)]), ..calm.tuning.repair };
    let tuning = Tuning {
        index_every,
        log_window_bytes,
        catch_up_bytes,
        offer_bytes,
        catch_up_namespaces,
        chain_bytes: tuning.chain_bytes,
        index_backlog_entries: tuning.index_backlog_entries,
        sleep_after: tuning.sleep_after,
        awake_namespaces: tuning.awake_namespaces,
        recent_ids: tuning.recent_ids,
        chore_gap: tuning.chore_gap,
        unfolded_bytes: tuning.unfolded_bytes,
        retain_every: tuning.retain_every,
        repair,
        ..calm.tuning.clone()
    };
    Plan { tuning, link_delay, flush, index, has_time_outs, segment_bytes, busy, stray, ..calm }
}

impl Run {
    fn new(seed: u64, detail: Detail) -> Result<Self, Failure> {
        let mut dice = Dice::new(seed);
        let mut world = World::new(plan(&mut dice), dice.seed(), detail);
        say!(world, Story, "seed {seed}: {:?}, and the roster is {:?}", world.plan.committees, world.network);
        let (veteran, roster) =
            (world.user(&dice.shuffled(0..NODES - world.plan.latecomers.len()), true), world.roster.clone());
        world.save(veteran, roster.ns, &roster.owner, roster.creation())?;
        let owners =
            (0..NAMESPACES).map(|_| Owner::found(&mut world, veteran)).collect::<Result<Vec<_>, _>>()?;
        let followed = owners.iter().map(|owner| &owner.app).chain([&roster]).filter(|_| dice.chance(0.5));
        let followers = followed.map(|app| Follower::new(&mut world, veteran, app)).collect();
        let (mix, (ledger, seats, moments, outage, stewards)) = (life::mix(&mut dice), Default::default());
        Ok(Self {
            world,
            dice,
            owners,
            veteran,
            followers,
            ledger,
            seats,
            moments,
            outage,
            stewards,
            mix,
            disk_numbers: [0; NODES],
            renewed: Nodes::new(),
            restored: Nodes::new(),
            added: Nodes::new(),
            rotated: BTreeMap::new(),
            gone: Nodes::new(),
            disasters: 0,
            revivals: Revivals::default(),
            memory: Dice::new(!seed),
        })
    }

    fn play_rounds(&mut self) -> Verdict {
        self.wait(ms(500))?;
        self.back_up()?;
        for _ in 0..self.dice.weighted(&[(1, 3), (2, 3), (3, 1)]) {
            self.live(20)?;
            if self.dice.chance(0.2) {
                self.drop_a_plan()?;
                self.live(4)?;
            }
            for _ in 0..self.dice.weighted(&[(1, 5), (2, 3), (3, 1)]) {
                self.strike()?;
                self.live(6)?;
                if self.dice.chance(0.7) {
                    self.recover_amid_faults()?;
                    self.live(10)?;
                }
            }
            self.settle()?;
        }
        self.world.omen.take().map_or(Ok(()), Err)
    }

    fn play(mut self) -> Result<Summary, Failure> {
        let verdict = self.play_rounds();
        self.look_for_a_revival();
        match verdict {
            Err(why) if self.revivals.has_happened => {
                keelway_marks::mark("sim.former_members_have_forked");
                say!(self.world, Story, "-- former members have led a second history, and so {why}");
            }
            verdict => verdict?,
        }
        let World { trace, events, now, .. } = self.world;
        let Ledger { receipts, entries_read, .. } = self.ledger;
        Ok(Summary {
            trace_hash: trace.hash(),
            faults: self.disasters,
            saved_in_storm: receipts,
            entries: self.ledger.size(),
            entries_read,
            events,
            simulated: now,
        })
    }

    /// Lets time pass, and takes note of what has happened.
    fn wait(&mut self, span: Duration) -> Verdict {
        self.world.run_for(span)?;
        self.take_new_keys();
        self.seats.look(&self.world, &self.ledger.begun);
        self.see_nodes_taken_back();
        self.look_for_a_revival();
        self.ledger.collect(&mut self.world, &self.seats)?;
        self.followers.iter_mut().try_for_each(|one| one.collect(&mut self.world, &mut self.ledger))
    }

    fn start_present(&mut self) {
        self.present().into_iter().for_each(|node| self.world.start(node));
    }

    /// The nodes that are not away, whether or not they run.
    fn present(&self) -> Vec<usize> {
        (0..NODES).filter(|node| !self.outage.away.contains(node)).collect()
    }
}
