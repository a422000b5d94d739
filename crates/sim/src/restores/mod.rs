//! One seed's run of an operator who backs up and restores, in any way that the manual allows.
//!
//! The checker knows only one history, and a confirmed restore begins another. So these runs have their own judge,
//! which knows what each restore must keep.

mod backups;
mod ledger;
mod recovery;

use crate::dice::{Dice, ms};
use crate::plan::Plan;
use crate::script::App;
use crate::storm::Summary;
use crate::trace::{Detail, say};
use crate::world::{Failure, World};
use backups::{Moment, Outage, Seen};
use keelway_core::{Command, Repair, Tuning};
use keelway_format::Prefix;
use ledger::Ledger;

type Verdict = Result<(), Failure>;

const NODES: usize = 7;

/// Plays one seed: some rounds of ordinary life, each of which ends in a restore and its judgment.
pub fn run_restores(seed: u64, detail: Detail) -> Result<Summary, Failure> {
    let play = || Operator::new(seed, detail)?.play();
    keelway_marks::keeping_facts(|| keelway_marks::with_signer(crate::signer::sign_cheaply, play))
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write,
    BackUp,
    Carve,
    Move,
    Transfer,
    Restart,
    Blackout,
    SwitchOff,
    SwitchOn,
    Confirm,
}

struct Operator {
    world: World,
    dice: Dice,
    apps: Vec<App>,
    ledger: Ledger,
    seen: Seen,
    moments: Vec<Moment>,
    outage: Outage,
    /// How often this seed takes each step.
    mix: Vec<(Step, u32)>,
    restores: u64,
    /// Whether a known issue has left no way to go on.
    is_over: bool,
}

fn plan(dice: &mut Dice) -> Plan {
    let members = dice.weighted(&[(1, 1), (3, 16), (5, 3)]);
    let committees =
        (0..dice.pick(&[1, 1, 2])).map(|_| dice.shuffled(0..NODES)[..members].to_vec()).collect();
    let calm = Plan { committees, ..Plan::calm(NODES, &[]) };
    let Plan { tuning, link_delay, flush, index, .. } = Plan::random(dice);
    if dice.chance(0.4) {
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
        repair,
        ..calm.tuning.clone()
    };
    Plan { tuning, link_delay, flush, index, ..calm }
}

impl Operator {
    fn new(seed: u64, detail: Detail) -> Result<Self, Failure> {
        let mut dice = Dice::new(seed);
        let mut world = World::new(plan(&mut dice), dice.seed(), detail);
        say!(world, Story, "seed {seed}: {:?}", world.plan.committees);
        let apps = Vec::from_iter((0..3).map(|_| world.app_under(Prefix::default())));
        let user = world.user(&[0], false);
        for app in apps.iter().chain([&world.roster.clone()]) {
            world.save(user, app.ns, &app.owner, app.creation())?;
        }
        world.dismiss(user);
        let mut mix = vec![(Step::Write, 8), (Step::BackUp, 3), (Step::SwitchOn, 2), (Step::Confirm, 6)];
        let others = [
            (Step::Carve, 2),
            (Step::Move, 2),
            (Step::Transfer, 2),
            (Step::Restart, 3),
            (Step::Blackout, 1),
            (Step::SwitchOff, 1),
        ];
        mix.extend(others.into_iter().filter(|_| dice.chance(0.6)));
        let (ledger, seen, moments, outage) = Default::default();
        Ok(Self { world, dice, apps, ledger, seen, moments, outage, mix, restores: 0, is_over: false })
    }

    fn play(mut self) -> Result<Summary, Failure> {
        self.settle()?;
        self.back_up();
        for _ in 0..self.dice.within(1..=4) {
            self.take_steps(20)?;
            self.restore_some()?;
            self.take_steps(16)?;
            if self.dice.chance(0.2) {
                self.restore_some()?;
                self.take_steps(16)?;
            }
            self.settle()?;
            if self.is_over {
                break;
            }
        }
        let World { trace, events, now, omen, .. } = self.world;
        let (faults, saved_in_storm, entries) =
            (self.restores, self.ledger.receipts, self.ledger.kept.len() as u64);
        let (trace_hash, entries_read) = (trace.hash(), self.ledger.entries_read);
        let summary =
            Summary { trace_hash, faults, saved_in_storm, entries, entries_read, events, simulated: now };
        omen.map_or(Ok(summary), Err)
    }

    fn take_steps(&mut self, most: u64) -> Verdict {
        for _ in 0..self.dice.within(0..=most) {
            let step = self.dice.weighted(&self.mix);
            self.take(step)?;
            let pause = self.dice.scale(ms(1), ms(4_000));
            self.wait(pause)?;
        }
        Ok(())
    }

    fn wait(&mut self, span: std::time::Duration) -> Verdict {
        self.world.run_for(span)?;
        self.seen.look(&self.world);
        self.outage.undone.retain(|one| !self.seen.led_moves.contains(one));
        self.ledger.collect(&mut self.world)
    }

    fn take(&mut self, step: Step) -> Verdict {
        let node = self.dice.below(NODES);
        let app = self.dice.pick(&self.apps);
        let committee = self.seen.owner(app.ns);
        match step {
            Step::Write => {
                let count = self.dice.pick(&[1, 1, 3, 25]);
                self.ledger.write(&mut self.world, node, &app, count);
            }
            Step::BackUp if self.outage.is_over() => self.back_up(),
            Step::Carve => {
                let prefix = Prefix::of(app.ns, committee.bit_len() + self.dice.pick(&[1, 256, 256]));
                self.world.command_leader(committee, Command::Carve { prefix });
            }
            Step::Move => self.start_move(committee),
            Step::Transfer => {
                _ = self.world.command_leader(committee, Command::Transfer { committee, to: None })
            }
            Step::Restart => self.restart(&[node]),
            Step::Blackout => self.restart(&Vec::from_iter(0..NODES)),
            // Once a restore is confirmed, no node that may hold later data stays away.
            Step::SwitchOff if !self.outage.is_confirmed => self.world.cut_power(node),
            Step::SwitchOn if !self.outage.absent.contains(&node) => self.world.start(node),
            Step::Confirm if !self.outage.is_over() => self.confirm_one()?,
            Step::BackUp | Step::SwitchOff | Step::SwitchOn | Step::Confirm => {}
        }
        Ok(())
    }

    /// Replaces one member, or chooses all afresh.
    fn start_move(&mut self, committee: Prefix) {
        let Some(seats) = self.seen.seats.get_mut(&committee) else { return };
        let mut nodes = self.dice.shuffled(seats[0].clone());
        let others = self.dice.shuffled((0..NODES).filter(|node| !nodes.contains(node)));
        if self.dice.chance(0.6) {
            nodes[0] = others[0];
        } else {
            nodes = self.dice.shuffled(0..NODES)[..nodes.len()].to_vec();
        }
        let damaged = nodes.iter().filter(|node| self.outage.damaged.contains(node)).count();
        if !self.outage.is_losing && 2 * damaged >= nodes.len() {
            return;
        }
        say!(self.world, Story, "-- {committee} is to move to {nodes:?}");
        let keys = nodes.iter().map(|node| self.world.key_of(*node)).collect();
        self.world.command_leader(committee, Command::Move { committee, nodes: keys });
        seats.push(nodes);
    }

    fn restart(&mut self, nodes: &[usize]) {
        let running = Vec::from_iter(nodes.iter().copied().filter(|node| self.world.is_running(*node)));
        let stop = self.dice.pick(&[World::kill, World::cut_power]);
        running.iter().for_each(|node| stop(&mut self.world, *node));
        running.iter().for_each(|node| self.world.start(*node));
    }
}
