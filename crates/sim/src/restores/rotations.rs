//! Nodes that replace their keys. A recovered roster, or a node's own old disk, may know nothing of it.

use super::disasters::Fate;
use super::{NODES, Run, Verdict};
use crate::dice::ms;
use keelway_format::{Directory, Entry};
use keelway_marks::mark;
use keelway_roster::{Record, Roster};

impl Run {
    /// As the command, it begins only in a network that is whole, and the node restarts once it has read the record.
    pub(super) fn rotate(&mut self, node: usize) -> Verdict {
        let is_ready = |node| {
            self.seats.has_taken_back(&self.world, node)
                && self
                    .world
                    .status(node)
                    .is_some_and(|it| it.ready && it.listed && it.network_version == it.version)
        };
        if !(self.outage.lost().is_empty() && (0..NODES).all(is_ready))
            || self.world.hosts[node].next_key.is_some()
        {
            return Ok(());
        }
        let user = self.world.user(&[node], false);
        self.world.post_new_key(user, node);
        self.wait(ms(1_000))
    }

    pub(super) fn take_new_keys(&mut self) {
        for node in self.present() {
            if self.world.take_new_key(node) {
                mark("sim.node_takes_a_new_key");
                self.rotated.insert(node);
                self.outage.damaged.entry(node).or_insert(Fate::NewKey);
            }
        }
    }

    /// Whether a key that will never answer again still has a seat, or a place in some node's address book.
    pub(super) fn misses_a_former_key(&self) -> bool {
        let former = || self.world.hosts.iter().flat_map(|host| &host.former_keys).map(|key| key.public());
        let mut books = self.present().into_iter().filter_map(|node| self.world.hosts[node].process.as_ref());
        !self.rotated.is_empty()
            && (self.world.is_changing_a_key()
                || books.any(|book| former().any(|key| book.peers.contains(&key))))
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
