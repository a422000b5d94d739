//! Which gateway passes a namespace's pages to which.
//!
//! The first few gateways are relays, which get each page from the member with a list of their leaves. So a relay keeps
//! nothing, and a gateway that has lost its last reader is in no later list. While the pages are many bytes, the relays
//! are fewer, and each serves its own site.
//!
//! A relayed page could overtake the member's news that a reader has been granted or has ended. So the page after that
//! news goes straight from the member, behind it, and a gateway hands pages on only in their order.

use crate::traffic::Traffic;
use crate::{Gateway, SiteId};
use keelway_format::{PublicKey, SealKey, Seq};
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;

/// Heavy pages go to this many gateways, or to the square root of all. Fewer would spare the member's link, but each
/// relay adds its own pauses to its leaves'.
const HEAVY_RELAYS: usize = 5;
/// While pages are heavy, only one relay that has failed and its leaf are served apart.
const HEAVY_APART: usize = 2;

#[derive(Default)]
pub(crate) struct Tree {
    /// The member's own gateway, which would relay over the member's link.
    own: Option<PublicKey>,
    /// The earliest are the relays.
    places: Vec<Place>,
    /// The last few relays that have failed, and the leaves that said so. The member serves them, and they serve nobody.
    apart: Vec<Place>,
    /// How many leaves have taken the place of a relay that failed.
    promoted: usize,
    pub traffic: Traffic,
}

struct Place {
    gateway: PublicKey,
    site: SiteId,
    key: SealKey,
    /// The size at which it subscribed.
    since: Seq,
    /// Its relay, and the size since which all its pages have gone there.
    relay: Option<(PublicKey, Seq)>,
    /// Whether its next page goes straight to it.
    has_news: bool,
}

/// A gateway that gets a page from the member, and the leaves to which it passes that.
pub(crate) type Copy = (PublicKey, Vec<(PublicKey, SealKey)>);

impl Tree {
    pub fn all(&self) -> impl Iterator<Item = PublicKey> {
        self.alone().chain(self.places.iter().map(|place| place.gateway))
    }

    fn alone(&self) -> impl Iterator<Item = PublicKey> {
        self.own.into_iter().chain(self.apart.iter().map(|place| place.gateway))
    }

    /// How many gateways get pages over a link.
    pub fn remote(&self) -> usize {
        self.places.len() + self.apart.len()
    }

    pub fn is_heavy(&self) -> bool {
        self.traffic.is_heavy && rule("feed.heavy_pages_are_relayed")
    }

    /// `gateway` must be new to the tree.
    pub fn add(&mut self, Gateway { key: gateway, site, is_own }: Gateway, key: SealKey, since: Seq) {
        if is_own {
            self.own = Some(gateway);
        } else {
            // Most namespaces have one gateway.
            self.places.reserve_exact(usize::from(self.places.is_empty()));
            self.places.push(Place { gateway, site, key, since, relay: None, has_news: true });
        }
    }

    /// Only the last gateway changes its place.
    pub fn remove(&mut self, gateway: PublicKey) {
        self.own.take_if(|own| *own == gateway);
        self.apart.retain(|one| one.gateway != gateway);
        if let Some(at) = self.place_of(gateway) {
            self.places.swap_remove(at);
        }
    }

    /// The gateway's next page goes straight to it.
    pub fn tell_again(&mut self, gateway: PublicKey) {
        if let Some(at) = self.place_of(gateway) {
            self.places[at].has_news = true;
        }
    }

    /// None for the member's own gateway, which is never a leaf.
    pub fn key_of(&self, gateway: PublicKey) -> Option<SealKey> {
        self.find(gateway).map(|place| place.key)
    }

    /// Whether the gateway had subscribed by this size.
    pub fn has_since(&self, gateway: PublicKey, size: Seq) -> bool {
        self.own == Some(gateway) || self.find(gateway).is_some_and(|place| place.since <= size)
    }

    fn find(&self, gateway: PublicKey) -> Option<&Place> {
        self.places.iter().chain(&self.apart).find(|place| place.gateway == gateway)
    }

    /// The leaf's relay, if that is the one which it has `named`, or was to bring it the entry after `had`.
    pub fn culprit(&self, leaf: PublicKey, named: Option<PublicKey>, had: Seq) -> Option<PublicKey> {
        let (relay, since) = self.find(leaf)?.relay?;
        named.map_or(since <= had, |named| named == relay).then_some(relay)
    }

    /// If `relay` still serves `leaf`, both are set apart, since either may be at fault. The leaves take turns as the
    /// heir, so that none can choose to relay.
    pub fn demote(&mut self, relay: PublicKey, leaf: PublicKey, fan_out: usize) {
        let relays = self.deal(fan_out);
        let Some((at, _)) = self
            .place_of(relay)
            .zip(self.place_of(leaf))
            .filter(|&(at, leaf)| relays[leaf] == at && at != leaf)
        else {
            return;
        };
        let leaves = Vec::from_iter((0..relays.len()).filter(|place| relays[*place] != *place));
        self.places.swap(at, leaves[self.promoted % leaves.len()]);
        self.promoted += 1;
        let [relay, leaf] =
            [relay, leaf].map(|gateway| self.place_of(gateway).map(|at| self.places.swap_remove(at)));
        self.apart.extend(leaf.into_iter().chain(relay).map(|place| Place { relay: None, ..place }));
        let most = if self.is_heavy() { HEAVY_APART } else { fan_out };
        self.places.extend(self.apart.drain(..self.apart.len().saturating_sub(most)));
    }

    /// The place of each place's relay. A relay's is its own.
    fn deal(&self, fan_out: usize) -> Vec<usize> {
        let all = 0..self.places.len();
        if !self.is_heavy() {
            return all.map(|at| at % fan_out).collect();
        }
        let mut sites: BTreeMap<SiteId, Vec<usize>> = BTreeMap::new();
        all.clone().for_each(|at| sites.entry(self.places[at].site).or_default().push(at));
        // Each site's first relay comes before any site's second.
        let of_site = |places: &Vec<usize>| {
            Vec::from_iter(places.iter().copied().enumerate().take(places.len().isqrt().max(HEAVY_RELAYS)))
        };
        let mut chosen = Vec::from_iter(sites.values().flat_map(of_site));
        chosen.sort_unstable();
        chosen.truncate(all.len().isqrt().max(HEAVY_RELAYS).min(fan_out));
        let mut relays = Vec::from_iter(all.map(|at| chosen[at % chosen.len()].1));
        for places in sites.values() {
            let own = &places[..chosen.iter().filter(|(_, at)| places.binary_search(at).is_ok()).count()];
            places.iter().zip(own.iter().cycle()).for_each(|(at, relay)| relays[*at] = *relay);
        }
        relays
    }

    /// Where the member sends the page after `size`.
    pub fn route(&mut self, fan_out: usize, size: Seq) -> Vec<Copy> {
        let mut copies = BTreeMap::<usize, Vec<_>>::new();
        for (at, relay_at) in self.deal(fan_out).into_iter().enumerate() {
            let its_relay = self.places[relay_at].gateway;
            let Place { gateway, key, relay, has_news, .. } = &mut self.places[at];
            if std::mem::take(has_news) || at == relay_at {
                *relay = None;
                copies.entry(at).or_default();
            } else {
                mark("feed.source_full");
                *relay = relay.filter(|(known, _)| *known == its_relay).or(Some((its_relay, size)));
                copies.entry(relay_at).or_default().push((*gateway, *key));
            }
        }
        let copies = copies.into_iter().map(|(at, leaves)| (self.places[at].gateway, leaves));
        copies.chain(self.alone().map(|gateway| (gateway, Vec::new()))).collect()
    }

    fn place_of(&self, gateway: PublicKey) -> Option<usize> {
        self.places.iter().position(|place| place.gateway == gateway)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_pages_enter_each_site_through_few_relays_and_reach_every_gateway() {
        for (sites, expected) in [(&[7][..], 5), (&[7, 6], 5), (&[1, 1, 4], 5), (&[1; 12], 5), (&[240], 15)] {
            let mut tree = Tree::default();
            let all = Vec::from_iter(
                (0..).zip(sites).flat_map(|(site, count)| std::iter::repeat_n(SiteId(site), *count)),
            );
            for (number, site) in (0..).zip(&all) {
                tree.add(Gateway { key: PublicKey([number; 32]), site: *site, is_own: false }, SealKey(0), 0);
            }
            tree.traffic.is_heavy = true;
            assert_eq!(tree.route(16, 0).len(), all.len());
            let (copies, mut reached) = (tree.route(16, 1), Vec::new());
            assert_eq!(copies.len(), expected);
            for (relay, leaves) in copies {
                let site = |gateway: &PublicKey| all[usize::from(gateway.0[0])];
                assert!(sites.len() > expected || leaves.iter().all(|(leaf, _)| site(leaf) == site(&relay)));
                reached.extend(leaves.iter().map(|(leaf, _)| *leaf).chain([relay]));
            }
            reached.sort();
            assert_eq!(reached, Vec::from_iter(tree.all()));
        }
    }
}
