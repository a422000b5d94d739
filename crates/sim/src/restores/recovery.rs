//! What the manual has an operator do after a restore, and the judgment of what comes of it.

use super::backups::Outage;
use super::{NODES, Operator, Verdict};
use crate::dice::ms;
use crate::world::{PATIENCE, World};
use keelway_core::{Command, ReplicaStatus};
use keelway_format::Charter;
use keelway_marks::mark;
use std::collections::BTreeSet;

/// How often each namespace is tried before the operator takes the next remedy. A try may take 8 s.
const TRIES: usize = 8;

impl Operator {
    fn present(&self) -> Vec<usize> {
        (0..NODES).filter(|node| !self.outage.absent.contains(node)).collect()
    }

    pub(super) fn start_present(&mut self) {
        self.present().into_iter().for_each(|node| self.world.start(node));
    }

    pub(super) fn confirm_one(&mut self) -> Verdict {
        let node = self.dice.pick(&Vec::from_iter(self.outage.damaged.iter().copied()));
        self.confirm(&[node])
    }

    /// Every node that may hold later data runs by then. One that knows an undone move is to get a new disk instead.
    fn confirm(&mut self, _nodes: &[usize]) -> Verdict {
        if !std::mem::replace(&mut self.outage.is_confirmed, true) {
            self.start_present();
            let pause = self.dice.pick(&[ms(0), ms(500), ms(5_000), ms(15_000)]);
            self.wait(pause)?;
            let of = |node: usize| &self.seen.moves[node] | &self.outage.restored_moves[node];
            let known = self.present().into_iter().flat_map(of).collect();
            self.outage.undone.extend(&self.outage.moves - &known);
        }
        Ok(())
    }

    /// Brings the network back to health, and holds it to what it must have kept.
    pub(super) fn settle(&mut self) -> Verdict {
        self.world.tell("the operator sees it through");
        self.recover()?;
        if !std::mem::take(&mut self.outage.absent).is_empty() {
            mark("sim.absent_nodes_return");
            self.start_present();
            self.take_steps(8)?;
            self.recover()?;
        }
        self.find_leaders()?;
        self.replace_misled_nodes()?;
        if self.is_over {
            return Ok(());
        }
        self.find_leaders()?;
        self.world.insist("every committee is whole", |world| is_whole(world))?;
        self.seen.seats.clear();
        self.wait(ms(0))?;
        if !self.serves(&Vec::from_iter(0..NODES), NODES)? {
            return Err(self.world.stuck("a namespace is not served through every node"));
        }
        for app in self.apps.clone() {
            self.ledger.audit(&mut self.world, self.dice.below(NODES), &app)?;
            let (ledger, members) = (&self.ledger, &self.seen.seats[&self.seen.owner(app.ns)][0]);
            self.world.insist("every member holds every entry", |world| {
                members.iter().all(|node| ledger.held_by(world, *node, app.ns) == ledger.last(app.ns))
            })?;
        }
        let Outage { moves, undone, .. } = std::mem::take(&mut self.outage);
        self.outage = Outage { moves, undone, ..Outage::default() };
        Ok(())
    }

    /// A committee without a namespace may need a vouch too, and has not been missed so far.
    fn find_leaders(&mut self) -> Verdict {
        if !all_are_led(&self.world) {
            self.wait(ms(10_000))?;
            if !all_are_led(&self.world) && self.vouch() {
                self.wait(ms(10_000))?;
            }
        }
        Ok(())
    }

    fn recover(&mut self) -> Verdict {
        self.start_present();
        if self.outage.is_losing {
            let nodes = self.dice.shuffled(self.outage.damaged.clone());
            self.confirm(&nodes)?;
        }
        let nodes = self.present();
        if self.serves(&nodes, 1)?
            || self.confirm_the_rest()? && self.serves(&nodes, 1)?
            || self.vouch() && self.serves(&nodes, 1)?
        {
            return self.apps.iter().try_for_each(|app| {
                let leader = self.world.leader(self.seen.owner(app.ns));
                let served = self.ledger.served.iter().filter(|(ns, _)| *ns == app.ns).map(|(_, node)| *node);
                let node = served.max_by_key(|node| Some(*node) == leader).expect("it has been served");
                self.ledger.audit(&mut self.world, node, app)
            });
        }
        if !(self.outage.is_losing && self.outage.spans_a_move) {
            return Err(self.world.stuck("a namespace is not served after the restore"));
        }
        mark("sim.backups_of_different_ages_wait");
        self.world.tell("backups of different ages wait, so the operator takes those of one moment");
        let moment = self.dice.below(self.moments.len());
        self.restore_all(moment);
        self.recover()
    }

    /// A child that was being born may have lost its majority unseen. Its members then say that they wait.
    fn confirm_the_rest(&mut self) -> Result<bool, crate::Failure> {
        let waits = |node: &usize| {
            self.world.status(*node).is_some_and(|one| one.replicas.iter().any(|one| one.copied))
        };
        let nodes = Vec::from_iter(self.present().into_iter().filter(waits));
        self.confirm(&nodes)?;
        Ok(!nodes.is_empty())
    }

    /// A member that has lost its disk never answers, so the others need a word after a power cut or a restore.
    fn vouch(&mut self) -> bool {
        let has_new_disks = self.world.hosts.iter().any(|host| host.has_new_disk);
        for node in self.present().into_iter().filter(|_| has_new_disks) {
            if (self.outage.is_losing || !self.outage.damaged.contains(&node)) && !self.knows_undone(node) {
                self.world.command(node, Command::Vouch);
            }
        }
        has_new_disks
    }

    /// Whether each namespace comes to save a write through so many of `nodes`.
    fn serves(&mut self, nodes: &[usize], wanted: usize) -> Result<bool, crate::Failure> {
        self.ledger.give_up(&mut self.world);
        self.ledger.served.clear();
        let mut apps = self.apps.clone();
        for _ in 0..TRIES {
            for (app, node) in apps.iter().flat_map(|app| nodes.iter().map(move |node| (app, *node))) {
                if !self.ledger.served.contains(&(app.ns, node)) {
                    self.ledger.write(&mut self.world, node, app, 1);
                }
            }
            self.world.run_until(PATIENCE, |world| !self.ledger.is_waiting(world))?;
            self.wait(ms(100))?;
            apps.retain(|app| self.ledger.served.iter().filter(|(ns, _)| *ns == app.ns).count() < wanted);
            if apps.is_empty() {
                return Ok(true);
            }
            self.wait(ms(1_000))?;
        }
        self.world.tell(&format!("writes were saved only in and through {:?}", self.ledger.served));
        Ok(false)
    }

    /// A node never drops a charter that a restore has undone, which is a known issue. The manual gives it a new disk.
    /// A lost child gets the time to be born again.
    fn replace_misled_nodes(&mut self) -> Verdict {
        if (0..NODES).any(|node| knows_a_lost_charter(&self.world, node)) {
            self.serves(&Vec::from_iter(0..NODES), 1)?;
            self.wait(ms(15_000))?;
        }
        let is_misled = |node: &usize| self.knows_undone(*node) || knows_a_lost_charter(&self.world, *node);
        let misled = BTreeSet::from_iter((0..NODES).filter(is_misled));
        if misled.is_empty() {
            return Ok(());
        }
        mark("sim.misled_nodes_replaced");
        if !self.seen.all_survive(&misled) {
            mark("sim.too_many_are_misled");
            self.is_over = true;
            return Ok(());
        }
        misled.iter().for_each(|node| self.wipe(*node));
        self.recover()
    }
}

/// Whether the node has a committee's birth or latest charter otherwise than its leader, or knows one that has none.
pub(super) fn knows_a_lost_charter(world: &World, node: usize) -> bool {
    let directory = |node: usize| world.hosts[node].process.as_ref().map(|process| process.node.directory());
    let certified = |node, committee, generation| {
        let handover = directory(node)?.handover(committee, generation)?;
        Some((&handover.item, handover.certificate.statement.committee))
    };
    directory(node).into_iter().flat_map(|one| one.charters()).any(
        |Charter { committee, generation, .. }| {
            let leader = world.leader(*committee);
            [0, *generation].into_iter().any(|at| {
                let own = certified(node, committee, at);
                own.is_some() && leader.is_none_or(|leader| certified(leader, committee, at) != own)
            })
        },
    )
}

fn all_are_led(world: &World) -> bool {
    let mut replicas = world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.replicas);
    replicas.all(|one| one.leader.is_some() || one.applied == 0)
}

/// Whether every committee has a leader and no move under way, and has taken all its members back.
fn is_whole(world: &World) -> bool {
    let replicas = world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.replicas);
    replicas.into_iter().filter(|one| one.applied > 0 && !one.members.is_empty()).all(|one| {
        let committee = one.committee.parse().expect("a status names a prefix");
        let Some(led) = world.leader(committee).and_then(|leader| world.replica(leader, committee)) else {
            return false;
        };
        let is_back =
            |replica: ReplicaStatus| !replica.gated && !replica.catching_up && replica.term == led.term;
        let mut members = led.members.iter().filter_map(|key| world.node_with(*key));
        led.outgoing.is_empty()
            && led.learners.is_empty()
            && members.all(|node| world.replica(node, committee).is_some_and(is_back))
    })
}
