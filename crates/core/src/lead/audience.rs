//! The gateways that get each namespace's live pages, and the readers on whose behalf they do.
//!
//! A private namespace's pages go only to the gateways that have a reader with a right. A public
//! one's go to the first few, and the rest are told to ask those. They get pulses, by which to judge
//! their relays. Everything is in flat sets, so that a parked reader costs two short entries.

use crate::gateway::{RELAYS_OFFERED, RelayMessage};
use crate::host::Host;
use crate::message::Message;
use keelway_format::{Certified, Frontier, Head, NsId, Page, PublicKey};
use keelway_marks::mark;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// A reader's key, or None for those who showed no token.
pub(super) type Reader = Option<PublicKey>;

const FIRST: PublicKey = PublicKey([0; 32]);
const LAST: PublicKey = PublicKey([0xff; 32]);

fn gateways_of(ids: &RangeInclusive<NsId>) -> RangeInclusive<(NsId, PublicKey)> {
    (*ids.start(), FIRST)..=(*ids.end(), LAST)
}

fn readers_at(gateways: RangeInclusive<(NsId, PublicKey)>) -> RangeInclusive<((NsId, PublicKey), Reader)> {
    (*gateways.start(), None)..=(*gateways.end(), Some(LAST))
}

#[derive(Default)]
pub(super) struct Audience {
    readers: BTreeSet<((NsId, PublicKey), Reader)>,
    /// The gateways that get pages from here.
    near: BTreeSet<(NsId, PublicKey)>,
    /// Those that get them from relays.
    far: BTreeSet<(NsId, PublicKey)>,
    /// Heads that go out as pulses, each at its time.
    pulses: VecDeque<(Duration, Arc<Page>)>,
    /// The namespaces with a pulse to come, each with its latest head if that is a later one.
    pulsing: BTreeMap<NsId, Option<Arc<Page>>>,
}

impl Audience {
    pub fn add_private(&mut self, gateway: PublicKey, ns: NsId, reader: Reader) {
        self.readers.insert(((ns, gateway), reader));
        self.near.insert((ns, gateway));
    }

    /// The gateway may then grant any reader, until it is told that those with no key have ended.
    pub fn add_public(&mut self, gateway: PublicKey, ns: NsId, reader: Reader, fan_out: usize) {
        self.readers.extend([((ns, gateway), None), ((ns, gateway), reader)]);
        if self.near.contains(&(ns, gateway)) || self.near_of(ns).nth(fan_out - 1).is_none() {
            self.far.remove(&(ns, gateway));
            self.near.insert((ns, gateway));
        } else {
            mark("core.audience_full");
            self.far.insert((ns, gateway));
        }
    }

    /// Tells a gateway that the namespace is public, and whom to ask if not this node.
    pub fn direct(&self, gateway: PublicKey, ns: NsId, host: &mut Host) {
        let mut relays = Vec::new();
        if self.far.contains(&(ns, gateway)) {
            let me = host.out.me;
            relays = self.near_of(ns).filter(|node| *node != me).sample(&mut host.random, RELAYS_OFFERED);
            rand::seq::SliceRandom::shuffle(&mut relays[..], &mut host.random);
        }
        host.out.send(gateway, Message::Relay(RelayMessage::Public { ns, relays }));
    }

    pub fn remove(&mut self, gateway: PublicKey, ns: NsId) {
        let one = (ns, gateway);
        self.readers.extract_if(readers_at(one..=one), |_| true).for_each(drop);
        self.near.remove(&one);
        self.far.remove(&one);
    }

    pub fn remove_gateway(&mut self, gateway: PublicKey) {
        self.readers.retain(|((_, node), _)| *node != gateway);
        self.near.retain(|(_, node)| *node != gateway);
        self.far.retain(|(_, node)| *node != gateway);
    }

    /// Removes the readers that may read no more, and returns them by gateway.
    pub fn expel(&mut self, ns: NsId, may_read: impl Fn(&Reader) -> bool) -> Vec<(PublicKey, Vec<Reader>)> {
        if may_read(&None) {
            return Vec::new();
        }
        let all = gateways_of(&(ns..=ns));
        self.near.extend(self.far.extract_if(all.clone(), |_| true));
        let gone: Vec<_> =
            self.readers.extract_if(readers_at(all), |(_, reader)| !may_read(reader)).collect();
        let by_gateway = gone.chunk_by(|a, b| a.0 == b.0).map(|gone| {
            let at = gone[0].0;
            if self.readers.range(readers_at(at..=at)).next().is_none() {
                self.near.remove(&at);
            }
            (at.1, gone.iter().map(|(_, reader)| *reader).collect())
        });
        by_gateway.collect()
    }

    /// Removes the namespaces under `ids`, and returns their gateways.
    pub fn take(&mut self, ids: RangeInclusive<NsId>) -> Vec<(PublicKey, NsId)> {
        let all = gateways_of(&ids);
        self.readers.extract_if(readers_at(all.clone()), |_| true).for_each(drop);
        let taken = self.near.extract_if(all.clone(), |_| true).chain(self.far.extract_if(all, |_| true));
        taken.map(|(ns, gateway)| (gateway, ns)).collect()
    }

    fn near_of(&self, ns: NsId) -> impl Iterator<Item = PublicKey> {
        self.near.range(gateways_of(&(ns..=ns))).map(|(_, gateway)| *gateway)
    }

    /// The gateways that get the namespace's pages from here.
    pub fn of(&self, ns: NsId) -> Vec<PublicKey> {
        self.near_of(ns).collect()
    }

    /// Those that get them from relays.
    pub fn far_of(&self, ns: NsId) -> impl Iterator<Item = PublicKey> {
        self.far.range(gateways_of(&(ns..=ns))).map(|(_, gateway)| *gateway)
    }

    pub fn gateways(&self) -> impl Iterator<Item = PublicKey> {
        self.near.iter().chain(&self.far).map(|(_, gateway)| *gateway)
    }

    /// A namespace with relays or deputies has grown to this head, which a pulse will cover.
    pub fn grown(&mut self, head: Certified<Head>, tree: Frontier, host: &Host) {
        let page = Arc::new(Page { left: tree, runs: Vec::new(), right: Vec::new(), head });
        match self.pulsing.entry(page.head.item.ns) {
            Entry::Occupied(mut latest) => *latest.get_mut() = Some(page),
            Entry::Vacant(none) => {
                none.insert(None);
                self.pulses.push_back((host.now.elapsed + host.tuning.pulse_every, page));
            }
        }
    }

    /// Sends the pulses that are due, and returns when the next is. A near gateway gets them too, since it
    /// may have been far when the page went out.
    pub fn pulse(&mut self, host: &mut Host) -> Option<Duration> {
        let now = host.now.elapsed;
        while let Some((_, page)) = self.pulses.pop_front_if(|(at, _)| *at <= now) {
            let ns = page.head.item.ns;
            for gateway in self.near_of(ns).chain(self.far_of(ns)) {
                host.out.send(gateway, Message::Relay(RelayMessage::Pulse(page.clone())));
            }
            if let Some(Some(latest)) = self.pulsing.remove(&ns) {
                self.pulsing.insert(ns, None);
                self.pulses.push_back((now + host.tuning.pulse_every, latest));
            }
        }
        self.pulses.front().map(|(at, _)| *at)
    }
}
