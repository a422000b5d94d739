//! Nodes that replace their keys. A recovered roster, or a node's own old disk, may know nothing of it.

use super::disasters::Fate;
use super::{NODES, Nodes, Run, Verdict};
use crate::dice::ms;
use keelway_format::{Directory, Entry};
use keelway_marks::mark;
use keelway_roster::{Record, Roster};

impl Run {
    /// Tries the command on `first` and then on others, until it agrees. The node restarts once some node has read the
    /// record.
    pub(super) fn rotate(&mut self, first: usize) -> Verdict {
        let Some(node) = (first..NODES).chain(0..first).find(|node| self.may_rotate(*node)) else {
            mark("sim.rotation_is_refused");
            return Ok(());
        };
        if !self.outage.lost().is_empty() || self.present().iter().any(|node| !self.world.is_running(*node)) {
            mark("sim.rotation_begins_amid_faults");
        }
        let user = self.world.user(&[node], false);
        self.world.post_new_key(user, node);
        let pause = self.dice.scale(ms(10), ms(1_000));
        self.wait(pause)
    }

    /// As the command, it demands that each of the node's committees could do without it and any one more member.
    /// A node that is about to restart has left a notice, and does not count.
    fn may_rotate(&self, node: usize) -> bool {
        let is_ready = |node: &usize| {
            !self.outage.away.contains(node)
                && self.world.hosts[*node].next_key.is_none()
                && self.seats.has_taken_back(&self.world, *node)
        };
        let has_spare = |set: &Nodes| {
            let others = set.iter().filter(|other| **other != node).filter(|other| is_ready(other)).count();
            !set.contains(&node) || 2 * others.saturating_sub(1) > set.len()
        };
        is_ready(&node)
            && self.world.status(node).is_some_and(|it| it.listed)
            && self.seats.living.values().flat_map(|one| &one.sets).all(has_spare)
    }

    pub(super) fn take_new_keys(&mut self) {
        for node in 0..NODES {
            if !self.outage.away.contains(&node) && self.world.take_new_key(node) {
                mark("sim.node_takes_a_new_key");
            }
            // A node may also have taken its key by itself.
            let keys = self.world.hosts[node].former_keys.len();
            if keys > 0 && self.rotated.insert(node, keys) != Some(keys) {
                self.outage.damaged.entry(node).or_insert(Fate::NewKey);
            }
        }
    }

    pub(super) fn fold(&self, entries: &[Entry]) -> Roster {
        let directory = Directory::new(self.world.founding.clone()).expect("the network was founded");
        let mut roster = Roster::founded(directory.genesis());
        entries.iter().for_each(|entry| _ = roster.fold(entry));
        roster
    }

    /// What `node add` writes for a node that `roster` lacks.
    pub(super) fn listing(&self, node: usize, roster: &Roster) -> Record {
        let card = self.world.cards[node].clone();
        match roster.named(&card.name) {
            Some(former) => Record::NodeKey { old: former.info.key, new: card.key, url: card.url },
            None => Record::Node(Box::new(card)),
        }
    }
}
