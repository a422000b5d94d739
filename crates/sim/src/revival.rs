//! Restores as many nodes as the promises allow, which is all but a majority of each committee's present members.
//!
//! They may well be all the members that a committee once had. They are left alone together, and are written to.

use crate::dice::{Dice, ms};
use crate::net::Party;
use crate::script::App;
use crate::world::{Failure, World};
use keelway_format::{Action, Change, PublicKey, Retention};
use keelway_protocol::Draft;
use keelway_store::memory::Backup;

impl World {
    pub(crate) fn back_up_all(&self) -> Vec<Backup> {
        self.hosts.iter().map(|host| host.memory.backup()).collect()
    }

    /// `backups` has one for each node.
    pub(crate) fn revive_former_members(
        &mut self,
        backups: &[Backup],
        apps: &[App],
        dice: &mut Dice,
    ) -> Result<(), Failure> {
        let user = self.user(&Vec::from_iter(self.nodes()), true);
        apps.iter().try_for_each(|app| self.prove_progress(user, app))?;
        let replicas = self.nodes().filter_map(|node| self.status(node)).flat_map(|status| status.replicas);
        // The members that a committee aims at may have answered its call already, and be voters the next moment.
        let present: Vec<Vec<PublicKey>> =
            replicas.flat_map(|one| [one.members, one.outgoing, one.aim]).collect();
        let mut restored = Vec::new();
        for node in dice.shuffled(self.nodes()) {
            let is_lost = |key: &&PublicKey| {
                self.node_with(**key).is_none_or(|one| one == node || self.hosts[one].is_damaged)
            };
            // A move may yet seat a node whose disk has rot that nobody has come upon.
            let rotten = self.hosts.iter().filter(|host| host.is_damaged && host.may_stop);
            let survives = |members: &Vec<PublicKey>| {
                let to_come = rotten.clone().filter(|host| !members.contains(&host.key.public())).count();
                !members.contains(&self.key_of(node))
                    || 2 * (members.iter().filter(is_lost).count() + to_come) < members.len()
            };
            if !self.hosts[node].has_new_disk && present.iter().all(survives) {
                self.restore(node, &backups[node]);
                restored.push(node);
            }
        }
        if restored.is_empty() {
            return Ok(());
        }
        self.tell("the restored nodes are left alone together");
        self.lose_waiting();
        self.isolate(&restored);
        restored.iter().for_each(|node| self.start(*node));
        // The restored nodes may all be retired, so after the healing the client must know others.
        let others = Vec::from_iter(self.nodes().filter(|node| !restored.contains(node)));
        let user = self.user(&[&restored[..], &others].concat(), false);
        others.iter().for_each(|node| self.cut_one_way(Party::User(user), Party::Node(*node)));
        for app in apps {
            let action = Action::change(Change::SetRetention(Retention::default()));
            self.send(user, Draft::new(app.ns, &app.owner, action), ms(8_000));
        }
        self.run_for(ms(8_000))
    }
}
