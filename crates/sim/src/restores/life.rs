//! Ordinary life, which goes on before, during and after each recovery. No step of it harms a disk.

use super::seats::{is_most, prefix_of, replicas_of};
use super::{NODES, Nodes, Run, Verdict};
use crate::dice::{Dice, ms};
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_core::{Command, Lane};
use keelway_format::{Action, Change, NsId, Prefix, Retention, Setting};
use keelway_marks::mark;
use keelway_protocol::Draft;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Write,
    Cheat,
    Revoke,
    Trim,
    Retain,
    /// Writes enough for a seed of several parts.
    Flood,
    Tend,
    Join,
    BackUp,
    Carve,
    Move,
    Transfer,
    Restart,
    Blackout,
    SwitchOff,
    SwitchOn,
    Cut,
    Mend,
    Return,
    /// Applies any plan that was ever signed.
    Reapply,
    /// An installation of either release, or a raise of the version.
    Upgrade,
    Rotate,
    /// Turns atomic batches on, and sends some.
    Batch,
}

/// How often one seed takes each step.
pub fn mix(dice: &mut Dice) -> Vec<(Step, u32)> {
    use Step::*;
    let always = [(Write, 8), (Cheat, 1), (Tend, 3), (Join, 3), (BackUp, 3), (SwitchOn, 2), (Mend, 1)];
    let others = [
        (Revoke, 2),
        (Trim, 1),
        (Carve, 2),
        (Move, 3),
        (Transfer, 1),
        (Restart, 3),
        (Blackout, 1),
        (SwitchOff, 1),
        (Cut, 1),
        (Return, 1),
        (Reapply, 1),
        (Upgrade, 2),
        (Rotate, 2),
        (Batch, 6),
    ];
    let rare = [(Retain, 1), (Flood, 1)].into_iter().zip([0.2, 0.02]);
    let chances = others.into_iter().map(|step| (step, 0.6)).chain(rare);
    always
        .into_iter()
        .chain(chances.filter(|(_, chance)| dice.chance(*chance)).map(|(step, _)| step))
        .collect()
}

impl Run {
    pub(super) fn live(&mut self, most_steps: u64) -> Verdict {
        for _ in 0..self.dice.within(0..=most_steps) {
            let step = self.dice.weighted(&self.mix);
            self.take(step)?;
            let pause = self.dice.scale(ms(1), ms(3_000));
            self.wait(pause)?;
        }
        Ok(())
    }

    /// One of the namespaces, or the roster.
    pub(super) fn any_namespace(&mut self) -> NsId {
        self.owners
            .get(self.dice.below(self.owners.len() + 1))
            .map_or(self.world.network, |owner| owner.app.ns)
    }

    pub(super) fn take(&mut self, step: Step) -> Verdict {
        let (node, at, ns) =
            (self.dice.below(NODES), self.dice.below(self.owners.len()), self.any_namespace());
        let (committee, is_away) = (self.seats.owner(ns), self.outage.away.contains(&node));
        match step {
            Step::Write => {
                let (via, count) = (self.dice.chance(0.7).then_some(node), self.dice.pick(&[1, 1, 3, 25]));
                self.write(at, via, count);
            }
            Step::Batch => {
                let owner = &self.owners[at];
                let allow = Action::change(Change::set([Setting::Batches(true)]));
                let batch = Action::batch(vec!["a bid"; self.dice.pick(&[2, 5, 70])]);
                let (owners, bidders) = (&owner.app.owner, &owner.bidder);
                let writes = [(owners, allow), (owners, batch.clone()), (bidders, batch)];
                self.send_via(node, writes.map(|(key, action)| Draft::new(owner.app.ns, key, action)));
            }
            Step::Cheat => self.cheat(at),
            Step::Revoke => self.replace_bidder(at),
            Step::Trim => {
                let app = self.owners[at].app.clone();
                let floor = self.dice.within(1..=self.ledger.last(app.ns, self.ledger.era(app.ns)) + 1);
                let trim = Draft::new(app.ns, &app.owner, Action::change(Change::Trim { floor }));
                self.send_via(node, [trim.in_era(self.ledger.era(app.ns))]);
            }
            Step::Retain => {
                let (app, max_bytes) =
                    (self.owners[at].app.clone(), self.dice.pick(&[None, Some(1_000), Some(5_000)]));
                let change = Change::SetRetention(Retention { max_age_ms: None, max_bytes });
                self.send_via(node, [Draft::new(app.ns, &app.owner, Action::change(change))]);
            }
            Step::Flood => {
                let app = &self.owners[at].app;
                self.send_via(node, vec![Draft::data(app.ns, &app.owner, vec![0; 200_000]); 6]);
            }
            Step::Reapply => self.reapply(|_| true)?,
            Step::Upgrade if self.dice.chance(0.5) => {
                let user = self.world.user(&[node], false);
                self.world.post_raise(user);
            }
            Step::Upgrade => {
                let latest = self.world.plan.tuning.version;
                let oldest = keelway_roster::version::founded_at(&self.world.founding);
                self.world.install(node, self.dice.pick(&[oldest, latest]));
            }
            Step::Rotate => self.rotate(node)?,
            Step::Tend if !self.ledger.begun.is_empty() => _ = self.tend(at)?,
            Step::Join if !is_away && self.may_be_unlisted().contains(&node) => _ = self.join(node)?,
            Step::BackUp => self.back_up()?,
            Step::Carve if committee.bit_len() < Prefix::WHOLE_ID_BITS => {
                let prefix = Prefix::of(ns, committee.bit_len() + self.dice.pick(&[1, 1, 256]));
                self.world.command_leader(committee, Command::Carve { prefix });
            }
            Step::Move => self.start_move(committee),
            Step::Transfer => {
                _ = self.world.command_leader(committee, Command::Transfer { committee, to: None })
            }
            Step::Restart if self.dice.chance(0.3) => self.stop_in_mid_replay(node)?,
            Step::Restart => self.restart(&[node]),
            Step::Blackout => self.restart(&Vec::from_iter(0..NODES)),
            Step::SwitchOff => self.world.cut_power(node),
            Step::SwitchOn if !is_away => self.world.start(node),
            Step::Cut => {
                let side = self.dice.shuffled(0..NODES)[..=self.dice.below(3)].to_vec();
                self.world.isolate(&side);
            }
            Step::Mend => self.mend(),
            Step::Return if is_away && !self.gone.contains(&node) => self.bring_back(&[node].into()),
            Step::Tend | Step::Join | Step::Carve | Step::SwitchOn | Step::Return => {}
        }
        Ok(())
    }

    /// The owner or its bidder writes, through a new client at one node or else through the veteran.
    pub(super) fn write(&mut self, at: usize, via: Option<usize>, count: usize) {
        let owner = &self.owners[at];
        let key = if count > 1 && self.dice.chance(0.5) { &owner.bidder } else { &owner.app.owner };
        let drafts = vec![Draft::data(owner.app.ns, key, "a bid"); count];
        match via {
            Some(node) => self.send_via(node, drafts),
            None => drafts
                .into_iter()
                .for_each(|draft| _ = self.ledger.send(&mut self.world, self.veteran, None, draft)),
        }
    }

    pub(super) fn send_via(&mut self, node: usize, drafts: impl IntoIterator<Item = Draft>) {
        let user = self.world.user(&[node], false);
        drafts.into_iter().for_each(|draft| _ = self.ledger.send(&mut self.world, user, Some(node), draft));
    }

    /// Ends every cut, but for the one around the nodes that are away.
    pub(super) fn mend(&mut self) {
        self.world.lose_waiting();
        self.world.mend();
        if !self.outage.away.is_empty() {
            self.world.isolate(&Vec::from_iter(self.outage.away.iter().copied()));
        }
    }

    pub(super) fn bring_back(&mut self, nodes: &Nodes) {
        say!(self.world, Story, "-- {nodes:?} return");
        self.outage.away.retain(|node| !nodes.contains(node));
        self.mend();
        nodes.iter().for_each(|node| self.world.start(*node));
    }

    /// Replaces one member, or chooses all afresh.
    fn start_move(&mut self, committee: Prefix) {
        let mut nodes = self.dice.shuffled(self.seats.living[&committee].members.clone());
        if self.dice.chance(0.5) {
            nodes[0] = self.dice.shuffled((0..NODES).filter(|node| !nodes.contains(node)))[0];
        } else {
            nodes = self.dice.shuffled(0..NODES)[..nodes.len()].to_vec();
        }
        if !is_most(&self.outage.lost(), &nodes.iter().copied().collect()) {
            self.order_move(committee, &nodes);
        }
    }

    /// Moves the namespace's committee as far from its members as it can go, perhaps with one of them cut off, and
    /// returns at any point of that.
    pub(super) fn move_away(&mut self, ns: NsId) -> Verdict {
        let committee = self.seats.owner(ns);
        let (members, mut nodes) =
            (self.seats.living[&committee].members.clone(), self.dice.shuffled(self.present()));
        nodes.sort_by_key(|node| members.contains(node));
        if self.dice.chance(0.5) {
            self.world.isolate(&nodes[nodes.len() - 1..]);
        }
        nodes.truncate(members.len());
        self.order_move(committee, &nodes);
        let pause = self.dice.scale(ms(50), ms(3_000));
        self.wait(pause)
    }

    fn order_move(&mut self, committee: Prefix, nodes: &[usize]) {
        say!(self.world, Story, "-- {committee} is to move to {nodes:?}");
        let keys = nodes.iter().map(|node| self.world.key_of(*node)).collect();
        self.world.command_leader(committee, Command::Move { committee, nodes: keys });
    }

    /// Restarts a node twice, with a checkpoint but no checked batch between. It must then know of the same commits.
    fn stop_in_mid_replay(&mut self, node: usize) -> Verdict {
        self.world.hold(node, Lane::Cpu);
        self.restart(&[node]);
        let known = replicas_of(&self.world, node);
        self.world.command(node, Command::Checkpoint);
        let pause = self.dice.scale(ms(1), ms(500));
        self.wait(pause)?;
        self.restart(&[node]);
        self.world.release(node);
        for (was, now) in
            known.iter().filter_map(|was| Some((was, self.world.replica(node, prefix_of(was))?)))
        {
            if was.commit > was.applied && now.generation == was.generation && now.last_index > 0 {
                mark("sim.stop_in_mid_replay");
                if now.commit < was.commit {
                    return Err(Failure::Tool(format!("n{node} has forgotten commits of {}", was.committee)));
                }
            }
        }
        Ok(())
    }

    pub(super) fn restart(&mut self, nodes: &[usize]) {
        let running = Vec::from_iter(nodes.iter().copied().filter(|node| self.world.is_running(*node)));
        let stop = self.dice.pick(&[World::kill, World::cut_power]);
        running.iter().for_each(|node| stop(&mut self.world, *node));
        running.iter().for_each(|node| self.world.start(*node));
    }
}
