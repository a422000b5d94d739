//! Which gateway passes a namespace's pages to which.
//!
//! The first few gateways are relays, which get each page from the member with a list of their leaves. So a relay keeps
//! nothing, and a gateway that has lost its last reader is in no later list.
//!
//! A relayed page could overtake the member's news that a reader has ended. So a leaf gets a page straight from the
//! member, behind that news, and takes later ones from its relay only if they are sealed with the new key that came
//! with that page. The same page tells it of a new relay.

use keelway_format::{PublicKey, SealKey};
use keelway_marks::mark;
use keelway_peer::Part;

#[derive(Default)]
pub(crate) struct Tree {
    /// The member's own gateway, which would relay over the member's link.
    own: Option<PublicKey>,
    /// The relays, and then the leaves, which are dealt to them in turn.
    places: Vec<Place>,
    /// The last few relays that have failed, and the leaves that said so. The member serves them, and they serve nobody.
    apart: Vec<PublicKey>,
    /// How many leaves have taken the place of a relay that failed.
    promoted: usize,
}

struct Place {
    gateway: PublicKey,
    /// The relay that it was last told of, and the key.
    told: Option<(PublicKey, SealKey)>,
}

impl Tree {
    pub fn all(&self) -> impl Iterator<Item = PublicKey> {
        self.alone().chain(self.places.iter().map(|place| place.gateway))
    }

    fn alone(&self) -> impl Iterator<Item = PublicKey> {
        self.own.iter().chain(&self.apart).copied()
    }

    /// `gateway` must be new to the tree.
    pub fn add(&mut self, gateway: PublicKey, is_own: bool) {
        if is_own {
            self.own = Some(gateway);
        } else {
            // Most namespaces have one gateway.
            self.places.reserve_exact(usize::from(self.places.is_empty()));
            self.places.push(Place { gateway, told: None });
        }
    }

    /// Only the last gateway changes its place.
    pub fn remove(&mut self, gateway: PublicKey) {
        self.own.take_if(|own| *own == gateway);
        self.apart.retain(|one| *one != gateway);
        if let Some(at) = self.place_of(gateway) {
            self.places.swap_remove(at);
        }
    }

    /// The gateway's next page goes straight to it.
    pub fn tell_again(&mut self, gateway: PublicKey) {
        if let Some(at) = self.place_of(gateway) {
            self.places[at].told = None;
        }
    }

    /// If `relay` still serves `leaf`, both are set apart, since either may be at fault. The leaves take turns as the
    /// heir, so that none can choose to relay.
    pub fn demote(&mut self, relay: PublicKey, leaf: PublicKey, fan_out: usize) {
        if self.place_of(leaf).is_some_and(|at| at >= fan_out && self.places[at % fan_out].gateway == relay)
            && let Some(at) = self.place_of(relay)
        {
            let heir = fan_out + self.promoted % (self.places.len() - fan_out);
            self.places.swap(at, heir);
            self.promoted += 1;
            [relay, leaf].into_iter().for_each(|gateway| self.remove(gateway));
            self.apart.extend([leaf, relay]);
            let back = self.apart.drain(..self.apart.len().saturating_sub(fan_out));
            self.places.extend(back.map(|gateway| Place { gateway, told: None }));
        }
    }

    /// The gateways to which the member sends the next page.
    pub fn route(
        &mut self,
        fan_out: usize,
        mut new_key: impl FnMut() -> SealKey,
    ) -> Vec<(PublicKey, Part<SealKey>)> {
        let mut copies = Vec::new();
        for (at, Place { gateway, told }) in self.places.iter_mut().enumerate() {
            let Some((relay, Part::Relay(leaves))) = copies.get_mut(at % fan_out) else {
                *told = None;
                copies.push((*gateway, Part::Relay(Vec::new())));
                continue;
            };
            let relay = *relay;
            if let Some((_, key)) = told.filter(|(known, _)| *known == relay) {
                leaves.push((*gateway, key));
            } else {
                mark("feed.source_full");
                let key = new_key();
                *told = Some((relay, key));
                copies.push((*gateway, Part::Leaf(relay, key)));
            }
        }
        copies.extend(self.alone().map(|gateway| (gateway, Part::Relay(Vec::new()))));
        copies
    }

    fn place_of(&self, gateway: PublicKey) -> Option<usize> {
        self.places.iter().position(|place| place.gateway == gateway)
    }
}
