//! Operators who install one release or the other, and stewards who raise the network's version.
//!
//! The older release is this build, held to the version before.

use crate::dice::{Dice, ms};
use crate::trace::say;
use crate::world::{Event, Failure, World};
use keelway_protocol::{Draft, Id};
use keelway_roster::Record;
use keelway_roster::version::Version;
use std::collections::BTreeSet;

impl World {
    /// The node's next start is of a release that speaks up to `version`. If it runs, it restarts now.
    pub fn install(&mut self, node: usize, version: Version) {
        say!(self, Story, "n{node} gets the release of version {version}");
        self.plan.old_nodes.retain(|other| *other != node);
        self.plan.old_nodes.extend((version < self.plan.tuning.version).then_some(node));
        if self.is_running(node) {
            self.kill(node);
            self.start(node);
        }
    }

    /// The stewards raise the network to the later release's version, and do not wait.
    pub fn post_raise(&mut self, user: usize) -> Id {
        let version = self.plan.tuning.version;
        say!(self, Story, "the stewards raise the network to version {version}");
        self.may_be_raised = true;
        let action = Record::Version(version).action();
        self.send(user, Draft::new(self.roster.ns, &self.roster.owner, action), ms(20_000))
    }

    /// The running nodes by whose copies of the roster the network is at the later version, each with its start's number.
    pub(crate) fn witnesses_of_raise(&self) -> BTreeSet<(usize, u32)> {
        let knows = |node: &usize| {
            self.status(*node).is_some_and(|it| it.network_version == self.plan.tuning.version)
        };
        self.nodes().filter(knows).map(|node| (node, self.hosts[node].lives)).collect()
    }

    /// A node says that its release is too old. Before the stewards' raise, something has failed to wait for it.
    pub(crate) fn replace_release(&mut self, node: usize, why: String) {
        if !(self.may_be_raised && self.plan.old_nodes.contains(&node)) {
            return self.fail(Failure::Stopped { node, why });
        }
        keelway_marks::mark("sim.release_too_old");
        say!(self, Story, "n{node} stops: {why}");
        self.kill(node);
        self.install(node, self.plan.tuning.version);
        self.after(ms(100), Event::Start(node));
    }

    /// In a storm that has two releases, it may take a step of the upgrade, or try a step back. The stewards do not
    /// wait for the last nodes.
    pub(crate) fn stir_upgrade(&mut self, dice: &mut Dice) {
        let (latest, laggards) = (self.plan.tuning.version, self.plan.old_nodes.clone());
        if dice.chance(0.1) {
            self.post_raise(0);
        } else if !laggards.is_empty() && dice.chance(0.2) {
            self.install(dice.pick(&laggards), latest);
        } else if dice.chance(0.1) {
            self.install(dice.shuffled(self.nodes())[0], latest - 1);
        }
    }
}
