//! One namespace's subscribers.

use crate::tree::Tree;
use crate::{Gateway, Past};
use keelway_format::{Frontier, PublicKey, SealKey};
use keelway_marks::rule;
use keelway_peer::Reader;
use std::collections::BTreeSet;

pub(crate) struct Subscribers {
    /// The Merkle tree after the last section that the feed has seen.
    pub tree: Frontier,
    pub past: Past,
    pub gateways: Tree,
    readers: BTreeSet<(PublicKey, Reader)>,
}

impl Subscribers {
    pub fn new(tree: Frontier) -> Self {
        Self { tree, past: Past::default(), gateways: Tree::default(), readers: BTreeSet::new() }
    }

    pub fn add(&mut self, gateway: Gateway, reader: Reader, new_key: impl FnOnce() -> SealKey) {
        if !self.has(gateway.key) {
            self.gateways.add(gateway, new_key(), self.tree.size());
        } else if rule("feed.relays_overtake_no_grant") {
            self.gateways.tell_again(gateway.key);
        }
        self.readers.insert((gateway.key, reader));
    }

    pub fn serves(&self, gateway: PublicKey, reader: Reader) -> bool {
        [reader, None].iter().any(|reader| self.readers.contains(&(gateway, *reader)))
    }

    pub fn remove(&mut self, gateway: PublicKey) {
        if self.has(gateway) {
            let its = (gateway, None)..=(gateway, Some(PublicKey([0xff; 32])));
            self.readers.extract_if(its, |_| true).for_each(drop);
            self.gateways.remove(gateway);
        }
    }

    /// Holds the readers against a private policy. Returns those that have ended, by gateway.
    pub fn keep_readers(&mut self, may_read: impl Fn(&Reader) -> bool) -> Vec<(PublicKey, Vec<Reader>)> {
        let has_ended =
            |(_, reader): &(PublicKey, Reader)| !may_read(reader) && rule("feed.readers_end_in_the_stream");
        let ended: Vec<_> = self.readers.extract_if(.., has_ended).collect();
        let of_gateway = |ended: &[(PublicKey, Reader)]| {
            let gateway = ended[0].0;
            if !self.has(gateway) {
                self.gateways.remove(gateway);
            } else if rule("feed.relays_overtake_no_revocation") {
                self.gateways.tell_again(gateway);
            }
            (gateway, ended.iter().map(|(_, reader)| *reader).collect())
        };
        ended.chunk_by(|a, b| a.0 == b.0).map(of_gateway).collect()
    }

    fn has(&self, gateway: PublicKey) -> bool {
        self.readers.range((gateway, None)..).next().is_some_and(|(next, _)| *next == gateway)
    }
}
