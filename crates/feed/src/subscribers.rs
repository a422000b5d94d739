//! One namespace's subscribers.

use keelway_format::{Frontier, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::Reader;
use std::collections::BTreeSet;

pub(crate) struct Subscribers {
    /// The tree after the last section that the feed has seen.
    pub tree: Frontier,
    readers: BTreeSet<(PublicKey, Reader)>,
    /// The gateways that get pages from here.
    direct: Vec<PublicKey>,
    /// Those that get them from relays.
    relayed: BTreeSet<PublicKey>,
}

impl Subscribers {
    pub fn new(tree: Frontier) -> Self {
        Self { tree, readers: BTreeSet::new(), direct: Vec::new(), relayed: BTreeSet::new() }
    }

    /// See [`crate::Feed::subscribe`].
    pub fn add(&mut self, gateway: PublicKey, reader: Reader, fan_out: Option<usize>) {
        self.readers.insert((gateway, reader));
        self.readers.extend(fan_out.map(|_| (gateway, None)));
        if self.direct.contains(&gateway) {
            return;
        }
        if fan_out.is_some_and(|most| self.direct.len() >= most) {
            mark("feed.source_full");
            self.relayed.insert(gateway);
        } else {
            self.relayed.remove(&gateway);
            self.direct.push(gateway);
        }
    }

    pub fn remove(&mut self, gateway: PublicKey) {
        let its = (gateway, None)..=(gateway, Some(PublicKey([0xff; 32])));
        self.readers.extract_if(its, |_| true).for_each(drop);
        self.direct.retain(|one| *one != gateway);
        self.relayed.remove(&gateway);
    }

    /// Holds the readers against a private policy. Returns those that have ended, by gateway.
    pub fn keep_readers(&mut self, may_read: impl Fn(&Reader) -> bool) -> Vec<(PublicKey, Vec<Reader>)> {
        let has_ended =
            |(_, reader): &(PublicKey, Reader)| !may_read(reader) && rule("feed.readers_end_in_the_stream");
        let ended: Vec<_> = self.readers.extract_if(.., has_ended).collect();
        self.direct.extend(std::mem::take(&mut self.relayed));
        self.direct.retain(|gateway| {
            self.readers.range((*gateway, None)..).next().is_some_and(|(next, _)| next == gateway)
        });
        let by_gateway = ended.chunk_by(|a, b| a.0 == b.0);
        by_gateway.map(|ended| (ended[0].0, ended.iter().map(|(_, reader)| *reader).collect())).collect()
    }

    pub fn direct(&self) -> impl Iterator<Item = PublicKey> {
        self.direct.iter().copied()
    }

    pub fn all(&self) -> impl Iterator<Item = PublicKey> {
        self.direct.iter().chain(&self.relayed).copied()
    }

    pub fn has_relays(&self) -> bool {
        !self.relayed.is_empty()
    }

    pub fn is_relayed_to(&self, gateway: PublicKey) -> bool {
        self.relayed.contains(&gateway)
    }
}
