//! One seed's run: bursts of work, with faults aimed into them, and then the judgment.

use crate::dice::{Dice, ms, us};
use crate::faults::{Cure, Faults};
use crate::plan::{Plan, ROOMY_RESERVE_BYTES};
use crate::trace::{Detail, say};
use crate::workload::Workload;
use crate::world::{Failure, PATIENCE, World};
use keelway_protocol::Draft;
use std::fmt;
use std::time::Duration;

/// About how many requests a storm makes.
const REQUESTS: usize = 90;
/// Faults stir committees, which draws more faults. Ambushes stop at this many.
const MAX_FAULTS: u64 = 50;
/// Long enough for a loop that turns once in a few seconds to be seen.
const LINGER: Duration = ms(90_000);
/// One seed in so many checks even the signatures that it saw made.
const IN_FULL_EVERY: u64 = 100;

/// What a run did. Sums of these describe a sweep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Of every byte sent, and its time.
    pub trace_hash: u64,
    pub faults: u64,
    /// Writes that got a number before the healing.
    pub saved_in_storm: u64,
    pub entries: u64,
    pub entries_read: u64,
    pub events: u64,
    pub simulated: Duration,
}

impl Summary {
    pub fn add(&mut self, other: &Self) {
        self.trace_hash ^= other.trace_hash;
        self.faults += other.faults;
        self.saved_in_storm += other.saved_in_storm;
        self.entries += other.entries;
        self.entries_read += other.entries_read;
        self.events += other.events;
        self.simulated += other.simulated;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { trace_hash, faults, saved_in_storm, entries, entries_read, events, simulated } = self;
        write!(
            f,
            "{faults} faults, {saved_in_storm} receipts before healing, {entries} entries, {entries_read} entries \
             read, {events} events in {simulated:.0?} of simulated time, trace {trace_hash:016x}"
        )
    }
}

/// Plays one seed. It passes only if it injected faults, saved writes after healing, and kept every promise.
///
/// Most seeds take a signature as good if they saw those very bytes signed, and check only the others.
pub fn run(seed: u64, detail: Detail) -> Result<Summary, Failure> {
    if seed.is_multiple_of(IN_FULL_EVERY) {
        run_in_full(seed, detail)
    } else {
        keelway_marks::keeping_facts(|| run_in_full(seed, detail))
    }
}

/// The same run as [`run`], with every signature checked.
pub fn run_in_full(seed: u64, detail: Detail) -> Result<Summary, Failure> {
    keelway_marks::with_signer(crate::signer::sign_cheaply, || play(seed, detail))
}

fn play(seed: u64, detail: Detail) -> Result<Summary, Failure> {
    let mut dice = Dice::new(seed);
    let mut world = World::new(Plan::random(&mut dice), dice.seed(), detail);
    say!(world, Story, "seed {seed}: {:?}", Plan { client: Default::default(), ..world.plan.clone() });
    let mut workload = Workload::new(&mut world, dice.fork());
    let faults = Faults::new(&mut world, workload.apps(), dice.fork());
    let ambush_chance = dice.pick(&[0.0, 0.1, 0.4]);
    if dice.chance(0.7) {
        let creation = Draft::new(world.network, &world.roster.owner, world.roster.creation());
        world.send(0, creation, PATIENCE);
    }
    let mut storm = Storm { world, faults, cures: Vec::new(), injected: 0, ambush_chance, dice: dice.fork() };
    let (lull, fault_chance) =
        (dice.pick(&[ms(20), ms(200), ms(200), ms(2_000)]), dice.pick(&[0.2, 0.4, 0.6]));
    let mut requests = 0;
    let mut upgrade = (!storm.world.plan.old_nodes.is_empty()).then(|| Dice::new(!seed));
    storm.world.run_for(dice.pick(&[ms(0), ms(300), ms(300)]))?;
    let backups = dice.chance(0.2).then(|| storm.world.back_up_all());
    while requests < REQUESTS || storm.injected == 0 {
        for _ in 0..dice.pick(&[1, 2, 4, 10]) {
            requests += workload.step(&mut storm.world).max(1);
        }
        // A fault does most harm while a batch is half done.
        while dice.chance(fault_chance) {
            storm.pass(dice.scale(us(50), ms(50)))?;
            storm.inject(None);
        }
        upgrade.iter_mut().for_each(|dice| storm.world.stir_upgrade(dice));
        if dice.chance(0.15) {
            storm.faults.back_up(&storm.world);
        }
        storm.pass(dice.scale(lull / 64, lull))?;
    }

    // Faults are brief, and some loops are slow. So now and then those that are left last much longer.
    if dice.chance(0.1) {
        storm.world.tell("the faults linger");
        storm.world.run_for(LINGER)?;
    }

    let Storm { mut world, mut faults, cures, injected, .. } = storm;
    let saved_in_storm =
        world.calls.written.values().filter(|written| written.saved().is_ok()).count() as u64;
    cures.into_iter().for_each(|(_, cure)| cure.apply(&mut world));
    if dice.chance(0.4) {
        world.heal();
        world.run_for(dice.pick(&[ms(0), ms(20), ms(8_000)]))?;
        faults.give_up_victims(&mut world);
        let user = world.user(&dice.shuffled(world.nodes()), false);
        workload.apps().iter().try_for_each(|app| world.prove_progress(user, app))?;
    }
    if world.plan.tuning.reserve_bytes >= ROOMY_RESERVE_BYTES && dice.chance(0.5) {
        world.heal();
        world.prove_progress_on_full_disks(&workload.apps(), dice.pick(&[3, 7]))?;
    }
    if let Some(backups) = backups {
        world.heal();
        world.revive_former_members(&backups, &workload.apps(), &mut dice)?;
    }
    let report = world.judge(&workload.apps())?;
    if dice.chance(0.05) {
        world.show_fork(&workload.apps()[0])?;
    }
    Ok(Summary {
        trace_hash: world.trace.hash(),
        faults: injected,
        saved_in_storm,
        entries: report.entries,
        entries_read: report.entries_read,
        events: world.events,
        simulated: world.now,
    })
}

struct Storm {
    world: World,
    faults: Faults,
    cures: Vec<(Duration, Cure)>,
    injected: u64,
    /// The chance that a fault follows at once on an election, a birth, a departure or a catch-up.
    ambush_chance: f64,
    dice: Dice,
}

impl Storm {
    fn inject(&mut self, target: Option<usize>) {
        let (cures, now) = (self.faults.inject(&mut self.world, target), self.world.now);
        self.cures.extend(cures.into_iter().map(|(wait, cure)| (now + wait, cure)));
        self.injected += 1;
    }

    /// Lets about `span` pass, springs ambushes, and ends the faults that are due.
    fn pass(&mut self, span: Duration) -> Result<(), Failure> {
        let end = self.world.now + span;
        while self.world.now < end {
            let next = self.cures.iter().map(|(due, _)| *due).fold(end, Duration::min);
            self.world.stirred = None;
            self.world.run_until(next.saturating_sub(self.world.now), |world| world.stirred.is_some())?;
            let stirred = self.world.stirred;
            if stirred.is_some() && self.injected < MAX_FAULTS && self.dice.chance(self.ambush_chance) {
                self.world.run_for(self.dice.scale(us(10), ms(20)))?;
                let target = stirred.filter(|_| self.dice.chance(0.6));
                self.inject(target);
            }
            let now = self.world.now;
            self.cures
                .extract_if(.., |(due, _)| *due <= now)
                .for_each(|(_, cure)| cure.apply(&mut self.world));
        }
        Ok(())
    }
}
