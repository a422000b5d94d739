//! What the manual has operators and stewards do when a committee stalls: vouch, back up, plan and apply.

use super::copies::Copy;
use super::disasters::File;
use super::life::Step;
use super::seats::{era_at, nodes_of, replicas_of};
use super::{NODES, Nodes, Run, Verdict};
use crate::dice::ms;
use crate::stewards::{DraftPlan, PlanInputs, Scene, SignedPlan};
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_core::{Awaited, Command};
use keelway_format::recovery::{self, Call};
use keelway_format::{Decree, Era, NodeInfo, Prefix};
use keelway_marks::mark;
use keelway_recover::{Error, Named};
use keelway_roster::version;
use std::collections::BTreeSet;
use std::time::Duration;

/// How long an operator gives the committees to find leaders before each remedy.
const PATIENCE: Duration = ms(15_000);
/// How often a plan may ask for fresh backups.
const TRIES: usize = 5;

#[derive(Default)]
pub struct Stewards {
    /// The backups that operators have made along the way.
    pub files: Vec<File>,
    /// Every plan that they have signed, with its backups.
    plans: Vec<(SignedPlan, Vec<File>)>,
    /// The positions of those for which a run of `apply` has stopped, and not because the plan was out of date.
    tried: BTreeSet<usize>,
    /// The positions of those whose eras `apply` has said to have begun.
    noted: BTreeSet<usize>,
    /// The position of the one that is being applied.
    applying: Option<usize>,
    /// Whether the last has yet to be applied to its end, or found to be out of date.
    is_unfinished: bool,
    /// The positions of those that have begun their eras, and whose last run did not get to the end.
    interrupted: BTreeSet<usize>,
    /// The nodes whose disks have changed since that began.
    struck: Nodes,
    /// Their decrees for which a node was heard that knew of a raise of the version.
    pub raised: Vec<Decree>,
    /// The chance of a fault before each round of calls.
    hazard: f64,
}

impl Stewards {
    /// What their home tells a plan, with their answers for the eras that it has `asked` about.
    fn recall(&self, asked: &BTreeSet<Era>) -> PlanInputs {
        let mut inputs = PlanInputs::default();
        for (at, (SignedPlan { plan, .. }, _)) in self.plans.iter().enumerate() {
            inputs.plans.push(plan.clone());
            let is_asked = asked.contains(&plan.decree().era);
            if self.noted.contains(&at) || is_asked && self.tried.contains(&at) {
                inputs.earlier.push(plan.proof());
            } else {
                inputs.signed.push(plan.proof());
                inputs.never_applied.extend(is_asked.then_some(plan.decree().era));
            }
        }
        inputs
    }
}

impl Scene for Run {
    fn world(&mut self) -> &mut World {
        &mut self.world
    }

    fn is_reachable(&self, node: usize) -> bool {
        !self.outage.away.contains(&node)
    }

    fn before(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<bool, Failure> {
        if self.dice.chance(self.stewards.hazard) && !self.interfere(calls)? {
            return Ok(false);
        }
        if calls.iter().any(|(_, call)| matches!(call.step, recovery::Step::Clear { .. })) {
            self.begin_era()?;
        }
        Ok(true)
    }
}

impl Run {
    /// Returns false if the fault is a crash of the tool.
    fn interfere(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<bool, Failure> {
        let called = nodes_of(&self.world, calls.iter().map(|(node, _)| node.key));
        let node = self.dice.shuffled(called).pop().unwrap_or_else(|| self.dice.below(NODES));
        // Work that an earlier call began is then at any of its steps.
        let pause = self.dice.scale(ms(1), ms(30));
        self.wait(pause)?;
        match self.dice.below(9) {
            0 | 1 => return Ok(false),
            2 | 3 => self.restart(&[node]),
            5 if self.world.is_running(node) => {
                // Its process dies in the middle of one of its next changes to the disk.
                self.world.hosts[node].may_stop = true;
                self.world.hosts[node].memory.crash_after(self.dice.within(0..=12) as u32);
            }
            4 => {
                self.stewards.struck.insert(node);
                self.strike_one(node)?;
            }
            _ => {
                let step = self.dice.weighted(&self.mix);
                self.take(step)?;
            }
        }
        Ok(true)
    }

    /// The era must keep what the plan's backups hold, and what its nodes do now that they have stopped.
    fn begin_era(&mut self) -> Verdict {
        let (signed, files) = &self.stewards.plans[self.stewards.applying.expect("only `apply` clears")];
        let decree = signed.plan.decree();
        if self.ledger.begun.contains(decree) {
            return Ok(());
        }
        mark(if self.ledger.begun.is_empty() { "sim.first_era_begins" } else { "sim.later_era_begins" });
        let mut nodes = nodes_of(&self.world, signed.plan.nodes().iter().map(|node| node.key));
        nodes.retain(|node| self.world.is_running(*node) && !self.stewards.struck.contains(node));
        for ns in self.namespaces().into_iter().filter(|ns| decree.replaces(&Prefix::whole(*ns))) {
            let saved = files.iter().filter_map(|file| file.copies.get(&ns).cloned());
            let live = nodes.iter().map(|node| Copy::on(&self.world, *node, ns));
            let copies = saved.map(Ok).chain(live).collect::<Result<Vec<_>, _>>()?;
            self.ledger.owe(ns, decree.era, &copies)?;
            if ns != self.world.network && version::founded_at(&self.world.founding) >= version::V0_7 {
                self.ledger.owe_tails(ns, decree.era, &copies)?;
            }
        }
        self.ledger.begun.push(decree.clone());
        self.wait(ms(0))
    }

    /// One try at a recovery, during which anything may happen.
    pub(super) fn recover_amid_faults(&mut self) -> Verdict {
        self.start_present();
        let pause = self.dice.scale(ms(100), ms(8_000));
        self.wait(pause)?;
        if self.dice.chance(0.5) {
            self.vouch();
        }
        let lost = self.dice.shuffled(0..NODES)[..self.dice.weighted(&[(0, 8), (1, 1), (2, 1)])].to_vec();
        if self.stalled().is_empty() || self.amid_faults(|run| run.plan(lost, Vec::new()))?.is_err() {
            return Ok(());
        }
        for _ in 0..self.dice.weighted(&[(0, 1), (1, 6), (3, 3)]) {
            self.live(1)?;
            if self.amid_faults(|run| run.apply(run.stewards.plans.len() - 1))?.is_ok() {
                break;
            }
        }
        Ok(())
    }

    /// A committee's majority is switched off for long enough that a plan is signed. It returns, and the plan is dropped.
    pub(super) fn drop_a_plan(&mut self) -> Verdict {
        let ns = self.any_namespace();
        let mut off = self.dice.shuffled(self.seats.living[&self.seats.owner(ns)].members.clone());
        off.truncate(off.len() / 2 + 1);
        let stop = self.dice.pick(&[World::kill, World::cut_power]);
        if self.stewards.is_unfinished || !self.outage.lost().is_empty() {
            return Ok(());
        }
        off.iter().for_each(|node| stop(&mut self.world, *node));
        self.wait(ms(3_000))?;
        if self.plan(Vec::new(), Vec::new())?.is_ok() {
            mark("sim.plan_is_dropped");
            self.stewards.is_unfinished = false;
        }
        off.into_iter().for_each(|node| self.world.start(node));
        self.wait(ms(3_000))
    }

    fn amid_faults<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T, Failure>) -> Result<T, Failure> {
        self.stewards.hazard = self.dice.pick(&[0.0, 0.03, 0.1, 0.3]);
        let result = work(self)?;
        self.stewards.hazard = 0.0;
        let doomed = Vec::from_iter((0..NODES).filter(|node| self.world.hosts[*node].may_stop));
        self.restart(&doomed);
        doomed.into_iter().for_each(|node| self.world.hosts[node].may_stop = false);
        Ok(result)
    }

    /// With no more faults, one decree must bring every committee back. A second may give up a committee that the plan
    /// took for sound, where the operators know of a disk that was put back.
    pub(super) fn recover(&mut self) -> Verdict {
        self.bring_leaders_back()?;
        // A recovered roster stays frozen until a run gets to the end.
        for at in std::mem::take(&mut self.stewards.interrupted) {
            _ = self.apply(at)?;
        }
        Ok(())
    }

    fn bring_leaders_back(&mut self) -> Verdict {
        self.mend();
        self.start_present();
        // The last plan may be out of date by now, or its new members may need a vouch.
        let has_failed = self.stewards.is_unfinished && self.apply(self.stewards.plans.len() - 1)?.is_err();
        if has_failed && self.stewards.is_unfinished {
            self.all_are_led()?;
            _ = self.apply(self.stewards.plans.len() - 1)?;
        }
        for is_forced in [false, true] {
            if self.all_are_led()? {
                return Ok(());
            }
            let mut replace = if is_forced { self.stalled() } else { Vec::new() };
            let unsound = if is_forced { self.unsound() } else { self.harmed() };
            replace.retain(|prefix| !self.seats.living[prefix].survives(&unsound));
            if is_forced && (replace.is_empty() || !self.awaits_vouches()) {
                break;
            } else if is_forced {
                mark("sim.committee_is_given_up");
            }
            let planned = self.plan(Vec::new(), replace)?;
            if matches!(planned, Err(Error::NothingLost | Error::RosterSilent)) && !is_forced {
                continue;
            }
            let applied = match planned {
                Ok(()) => self
                    .spares_survivors(&unsound)
                    .and_then(|()| self.apply(self.stewards.plans.len() - 1))?,
                Err(error) => Err(error),
            };
            applied.map_err(|error| self.world.stuck(&format!("a recovery fails with no fault: {error}")))?;
        }
        match self.all_are_led()? {
            true => Ok(()),
            false => Err(self.world.stuck(&format!("{:?} find no leader", self.stalled()))),
        }
    }

    /// Applies one of the plans whose decrees pass `test`, which must do no harm however old it is.
    pub(super) fn reapply(&mut self, test: impl Fn(&Decree) -> bool) -> Verdict {
        let plans =
            (0..self.stewards.plans.len()).filter(|at| test(self.stewards.plans[*at].0.plan.decree()));
        let Some(at) = self.dice.shuffled(plans).pop() else { return Ok(()) };
        let hazard = std::mem::take(&mut self.stewards.hazard);
        _ = self.apply(at)?;
        self.stewards.hazard = hazard;
        Ok(())
    }

    fn stalled(&self) -> Vec<Prefix> {
        self.seats.leaderless(&self.world, &self.present())
    }

    /// Whether every committee comes to have a leader, with vouches if a disk is missing.
    fn all_are_led(&mut self) -> Result<bool, Failure> {
        self.take(Step::Write)?;
        self.put_to_trial()?;
        self.await_leaders()?;
        if !self.stalled().is_empty() && self.vouch() {
            self.await_leaders()?;
        }
        if !self.may_be_unlisted().is_empty() && self.try_joining_all()? && !self.stalled().is_empty() {
            self.await_leaders()?;
        }
        Ok(self.stalled().is_empty())
    }

    /// Has each namespace's committee make a batch, as `status` does. An idle leader may not know that it has lost its
    /// majority.
    fn put_to_trial(&mut self) -> Verdict {
        let user = self.world.user(&self.present(), false);
        for app in self.owners.iter().map(|owner| owner.app.clone()).chain([self.world.roster.clone()]) {
            _ = self.world.ask(user, &app, keelway_protocol::Question::Head, ms(5_000))?;
        }
        self.world.dismiss(user);
        self.wait(ms(0))
    }

    fn await_leaders(&mut self) -> Verdict {
        let (end, mut led_since) = (self.world.now + PATIENCE, self.world.now);
        self.present().into_iter().for_each(|node| _ = self.world.command(node, Command::PingColleagues));
        while self.world.now < end && self.world.now < led_since + ms(3_000) {
            self.wait(ms(500))?;
            led_since = if self.stalled().is_empty() { led_since } else { self.world.now };
        }
        Ok(())
    }

    /// Vouches for each member whose disk was never put back, and returns whether the manual calls for that.
    fn vouch(&mut self) -> bool {
        let is_due = self.awaits_vouches();
        for node in self.present().into_iter().filter(|node| is_due && !self.restored.contains(node)) {
            if !replicas_of(&self.world, node).is_empty() {
                self.world.command(node, Command::Vouch);
            }
        }
        is_due
    }

    /// The nodes that a stalled committee cannot count on. If it waits for a vouch, that includes all who may get none.
    fn unsound(&self) -> Nodes {
        let unvouched = self.restored.iter().filter(|_| self.awaits_vouches());
        self.harmed().into_iter().chain(unvouched.copied()).collect()
    }

    /// The nodes that are lost, and the copies that had no seat to rejoin and have since got one that they cannot.
    fn harmed(&self) -> Nodes {
        let awaits_rejoin = |node: &&usize| replicas_of(&self.world, **node).iter().any(|one| one.copied);
        self.outage
            .lost()
            .into_iter()
            .chain(self.revivals.once_restored.iter().filter(awaits_rejoin).copied())
            .collect()
    }

    fn awaits_vouches(&self) -> bool {
        self.outage.lacks_a_disk
            || self.world.lacks_a_former_key_before_the_raise()
            || self.roster_lists_old_disks()
    }

    /// Whether `status` asks for a vouch, and names only nodes that have had other disks. A roster that is recovered
    /// from an old backup lists the disks of an earlier round.
    fn roster_lists_old_disks(&self) -> bool {
        self.present().into_iter().flat_map(|node| replicas_of(&self.world, node)).any(|one| {
            match one.awaits {
                Some(Awaited::Vouching { on_new_disks }) => {
                    !on_new_disks.is_empty() && nodes_of(&self.world, on_new_disks).is_subset(&self.renewed)
                }
                _ => false,
            }
        })
    }

    /// Gives the plan some of the old backups, and fresh ones of all nodes or only of those that it asks for.
    fn plan(&mut self, mut lost: Vec<usize>, mut replace: Vec<Prefix>) -> Result<Result<(), Error>, Failure> {
        let chance = self.dice.pick(&[0.0, 0.3, 1.0]);
        let mut files =
            Vec::from_iter(self.stewards.files.iter().filter(|_| self.dice.chance(chance)).cloned());
        let mut wanted =
            if self.dice.chance(0.7) { self.present().into_iter().collect() } else { Nodes::new() };
        let (mut tries, mut answered, mut at) = (1, BTreeSet::new(), Vec::new());
        let mut heir = None;
        loop {
            for node in self.dice.shuffled(wanted) {
                files.extend(self.world.is_running(node).then(|| self.take_file(node)).transpose()?);
            }
            let inputs = PlanInputs {
                backups: files.iter().map(|file| file.kwb.clone()).collect(),
                lost: lost.clone(),
                at: at.clone(),
                heir,
                replace: replace.clone(),
                ..self.stewards.recall(&answered)
            };
            let witnesses = self.world.witnesses_of_raise();
            wanted = match self.draft_recovery(inputs)? {
                Err(Error::NeedsBackups(nodes)) if tries < TRIES => {
                    tries += 1;
                    nodes_of(&self.world, nodes.0.into_iter().map(|(key, _)| key))
                }
                Err(Error::InDoubt(doubts)) => {
                    answered.extend(doubts.0.iter().map(|decree| decree.era));
                    Nodes::new()
                }
                Err(Error::LeftBehind { nodes, .. }) => {
                    self.upgrade(nodes)?;
                    Nodes::new()
                }
                Err(Error::WasApplied(era)) if answered.remove(&era) => Nodes::new(),
                Err(Error::SaidRetired { nodes, .. }) => {
                    lost.extend(nodes_of(&self.world, nodes.0.into_iter().map(|(key, _)| key)));
                    Nodes::new()
                }
                // A child whose birth no node has on record goes with its parent.
                Err(Error::NoSuchCommittee(child)) if replace.iter().any(|other| other.is_above(&child)) => {
                    replace.retain(|prefix| *prefix != child);
                    Nodes::new()
                }
                // No listed node is left, and the plan asks for another.
                Err(Error::NoMembers) if heir.is_none() && self.stewards.hazard == 0.0 => {
                    mark("sim.unlisted_node_is_seated");
                    heir = self.present().into_iter().find(|node| self.world.is_running(*node)).or(Some(0));
                    Nodes::new()
                }
                Err(error @ (Error::Backup { .. } | Error::Conflict { .. } | Error::Decrees(_))) => {
                    return Err(Failure::Tool(format!("honest backups make no plan: {error}")));
                }
                Err(error) => return Ok(Err(error)),
                Ok(draft) if self.ask_operators(&draft, &mut at, &mut lost) => Nodes::new(),
                Ok(draft) => {
                    let signed = self.world.sign_plan(draft);
                    self.passes_over_no_founder(&signed)?;
                    let heard = nodes_of(&self.world, signed.plan.nodes().iter().map(|node| node.key));
                    if (&witnesses & &self.world.witnesses_of_raise())
                        .iter()
                        .any(|(node, _)| heard.contains(node))
                    {
                        self.stewards.raised.push(signed.plan.decree().clone());
                    }
                    self.ledger.signed_era = signed.plan.decree().era;
                    self.stewards.plans.push((signed, files));
                    self.stewards.is_unfinished = true;
                    return Ok(Ok(()));
                }
            };
        }
    }

    /// Does as a plan says that names nodes whose release is too old.
    fn upgrade(&mut self, nodes: Named) -> Verdict {
        mark("sim.plan_names_an_old_release");
        for node in nodes_of(&self.world, nodes.0.into_iter().map(|(key, _)| key)) {
            self.world.install(node, self.world.plan.tuning.version);
        }
        self.wait(ms(200))
    }

    /// Does as a plan says that lists the nodes which it knows. Operators give the URL of each other node that they have
    /// added. If it is out of reach, they switch it off and have it named lost. They may forget one. Returns whether
    /// they have named any.
    fn ask_operators(&mut self, draft: &DraftPlan, at: &mut Vec<usize>, lost: &mut Vec<usize>) -> bool {
        let Some(known) = &draft.findings.known else { return false };
        let mut unknown = &self.added - &nodes_of(&self.world, known.0.iter().map(|(key, _)| *key));
        if let Some(node) = self.memory.shuffled(unknown.clone()).pop().filter(|_| self.memory.chance(0.3)) {
            mark("sim.unknown_node_is_forgotten");
            say!(self.world, Story, "-- its operator forgets n{node}");
            unknown.remove(&node);
            if unknown.is_empty() {
                self.ledger.forgotten.insert(draft.era(), node);
            }
        }
        for &node in &unknown {
            if self.outage.away.contains(&node) {
                mark("sim.unknown_node_is_switched_off");
                self.world.cut_power(node);
                lost.push(node);
            } else {
                mark("sim.unknown_node_is_given");
                at.push(node);
            }
        }
        !unknown.is_empty()
    }

    /// Each first member of a replaced committee must be stopped or named lost. No plan can be unaware of those.
    fn passes_over_no_founder(&self, SignedPlan { plan, .. }: &SignedPlan) -> Verdict {
        let (decree, founded) = (plan.decree(), &self.world.plan.committees);
        let out = nodes_of(
            &self.world,
            plan.nodes().iter().map(|node| node.key).chain(decree.lost.iter().copied()),
        );
        let is_replaced = |(at, _): &(_, _)| decree.replaces(&Prefix::nth(*at, founded.len().ilog2() as u16));
        let mut founders = (0..).zip(founded).filter(is_replaced).flat_map(|(_, members)| members);
        founders.find(|node| !out.contains(node)).map_or(Ok(()), |node| {
            Err(Failure::Tool(format!("a plan neither stops n{node} nor names it lost")))
        })
    }

    /// The last decree must replace no committee whose majority answers unharmed, unless an earlier one has.
    fn spares_survivors(&self, unsound: &Nodes) -> Verdict {
        let decrees: Vec<Decree> =
            self.stewards.plans.iter().map(|(signed, _)| signed.plan.decree().clone()).collect();
        let (last, earlier) = decrees.split_last().expect("one has just been signed");
        let wronged = self.seats.living.iter().find(|(prefix, one)| {
            let is_doomed = era_at(earlier, prefix) > keelway_format::era_of(one.generation);
            last.replaces(prefix) && one.survives(unsound) && !is_doomed
        });
        wronged.map_or(Ok(()), |(prefix, _)| {
            Err(Failure::Tool(format!("a plan replaces {prefix}, whose majority answers unharmed")))
        })
    }

    fn apply(&mut self, at: usize) -> Result<Result<(), Error>, Failure> {
        let outer = self.stewards.applying.replace(at);
        self.stewards.struck.retain(|_| outer.is_some());
        let applied = self.apply_plan(&self.stewards.plans[at].0.clone())?;
        self.stewards.applying = outer;
        match applied {
            Ok(_) | Err(Error::SeatsLost(_)) => _ = self.stewards.noted.insert(at),
            Err(Error::PlanAgain(_)) => {}
            Err(_) => _ = self.stewards.tried.insert(at),
        }
        let is_over = match &applied {
            Ok(applied) => applied.unfinished.0.is_empty(),
            Err(error) => matches!(error, Error::PlanAgain(_) | Error::SeatsLost(_)),
        };
        self.stewards.is_unfinished &= !(is_over && at + 1 == self.stewards.plans.len());
        self.stewards.interrupted.remove(&at);
        let has_begun = self.ledger.begun.contains(self.stewards.plans[at].0.plan.decree());
        if has_begun && !matches!(applied, Ok(_) | Err(Error::Superseded { .. })) {
            self.stewards.interrupted.insert(at);
        }
        self.wait(ms(0))?;
        Ok(applied.map(drop))
    }
}
