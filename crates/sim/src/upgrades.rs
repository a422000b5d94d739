//! Operators who install one release or the other, and stewards who raise the network's version.

use crate::dice::{Dice, ms};
use crate::trace::say;
use crate::world::World;
use keelway_core::TEST_VERSION;
use keelway_protocol::Draft;
use keelway_roster::{FIRST_VERSION, NetworkVersion, Record, Version};

impl World {
    /// The node's next start is of a release that speaks up to `version`. If it runs, it restarts now.
    pub fn install(&mut self, node: usize, version: Version) {
        say!(self, Story, "n{node} gets the release of version {version}");
        self.plan.upgraded.retain(|other| *other != node);
        self.plan.upgraded.extend((version == TEST_VERSION).then_some(node));
        if self.is_running(node) {
            self.kill(node);
            self.start(node);
        }
    }

    /// The stewards let committees rise to the test version, and do not wait.
    pub fn post_version(&mut self, user: usize, required: Version) {
        say!(self, Story, "the stewards allow version {TEST_VERSION}, and require {required}");
        let record = Record::Version(NetworkVersion { required, allowed: TEST_VERSION });
        self.send(user, Draft::new(self.roster.ns, &self.roster.owner, record.action()), ms(20_000));
    }

    fn laggards(&self) -> Vec<usize> {
        self.nodes().filter(|node| !self.plan.upgraded.contains(node)).collect()
    }

    /// In a storm that has two releases, it may take a step of the upgrade, or try a step back.
    pub(crate) fn stir_upgrade(&mut self, dice: &mut Dice) {
        let laggards = self.laggards();
        if dice.chance(0.2) {
            self.post_version(0, if laggards.is_empty() { TEST_VERSION } else { FIRST_VERSION });
        } else if !laggards.is_empty() && dice.chance(0.2) {
            self.install(dice.pick(&laggards), TEST_VERSION);
        } else if dice.chance(0.1) {
            self.install(dice.shuffled(self.nodes())[0], FIRST_VERSION);
        }
    }

    pub(crate) fn upgrade_laggards(&mut self) {
        self.laggards().into_iter().for_each(|node| self.install(node, TEST_VERSION));
    }
}
