//! A member's choice of hubs among the gateways that send it requests.
//!
//! It goes by how many bundles are offered, which hubs do not change. A hub serves gateways of its own site, and of its
//! own host where several share one.

use foldhash::HashMap;
use keelway_format::PublicKey;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A member has hubs while it has more gateways than it wants, and this many bundles a second for each that it wants.
const BUNDLES_PER_S: f64 = 100.0;
/// It keeps them for this long after, since a stall on the requests' way makes them seem few.
const KEPT_FOR: Duration = Duration::from_secs(10);
const LEAVES_PER_HUB: usize = 48;
/// So many gateways on one host have a hub of their own.
const FEWEST_ON_A_HOST: usize = 4;
/// A hub that fails its leaves' number over this between two reviews is shunned.
const FAILURES_DIVISOR: usize = 4;
const SHUN_FOR: Duration = Duration::from_secs(30);

/// A gateway's site, and the address that its link comes from.
pub type Place = (String, Option<IpAddr>);

/// A leaf that no longer uses a hub.
pub struct Parting {
    pub leaf: PublicKey,
    pub hub: PublicKey,
    pub has_failed: bool,
}

#[derive(Default)]
struct Hub {
    place: Place,
    leaves: usize,
    failures: usize,
}

#[derive(Default)]
pub struct Plan {
    /// Each gateway's bundles since the last review.
    bundles: HashMap<PublicKey, u32>,
    reviewed_at: Duration,
    crowded_until: Duration,
    hubs: BTreeMap<PublicKey, Hub>,
    /// Each with its hub.
    leaves: HashMap<PublicKey, PublicKey>,
    /// Each with until when.
    shunned: HashMap<PublicKey, Duration>,
}

impl Plan {
    pub fn asked(&mut self, gateway: PublicKey) {
        *self.bundles.entry(gateway).or_default() += 1;
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.reviewed_at + REVIEW_EVERY <= now
    }

    /// Returns the gateways whose hubs change. The member wants no more than `most_gateways` to send to it themselves.
    pub fn review(
        &mut self,
        most_gateways: usize,
        partings: Vec<Parting>,
        place_of: impl Fn(PublicKey) -> Option<Place>,
        now: Duration,
    ) -> BTreeMap<PublicKey, Option<PublicKey>> {
        let (senders, span) =
            (std::mem::take(&mut self.bundles), now - std::mem::replace(&mut self.reviewed_at, now));
        let per_s = senders.values().map(|bundles| f64::from(*bundles)).sum::<f64>() / span.as_secs_f64();
        if senders.len() > most_gateways && per_s > most_gateways as f64 * BUNDLES_PER_S {
            self.crowded_until = now + KEPT_FOR;
        }
        let mut changes = self.drop_hubs(partings, now);
        if now < self.crowded_until {
            let is_free = |key: &PublicKey| !self.leaves.contains_key(key) && !self.hubs.contains_key(key);
            let free = senders.into_keys().filter(is_free).filter_map(|key| Some((place_of(key)?, key)));
            self.assign(free.collect(), &mut changes);
        }
        self.hubs.retain(|_, hub| hub.leaves > 0);
        changes
    }

    fn drop_hubs(&mut self, partings: Vec<Parting>, now: Duration) -> BTreeMap<PublicKey, Option<PublicKey>> {
        for Parting { leaf, hub, has_failed } in partings {
            if self.leaves.get(&leaf) == Some(&hub) {
                self.leaves.remove(&leaf);
                let hub = self.hubs.get_mut(&hub).expect("a hub stays while it has leaves");
                (hub.leaves, hub.failures) = (hub.leaves - 1, hub.failures + usize::from(has_failed));
            }
        }
        self.shunned.retain(|_, until| now < *until);
        self.hubs.retain(|key, hub| {
            let failures = std::mem::take(&mut hub.failures);
            let has_failed = failures > 0 && FAILURES_DIVISOR * failures >= hub.leaves + failures;
            self.shunned.extend(has_failed.then_some((*key, now + SHUN_FOR)));
            !has_failed && now < self.crowded_until
        });
        self.leaves.extract_if(|_, hub| !self.hubs.contains_key(hub)).map(|(leaf, _)| (leaf, None)).collect()
    }

    fn assign(
        &mut self,
        mut free: Vec<(Place, PublicKey)>,
        changes: &mut BTreeMap<PublicKey, Option<PublicKey>>,
    ) {
        // Those that may be hubs come first.
        free.sort_by_cached_key(|(place, key)| (place.clone(), self.shunned.contains_key(key), *key));
        let mut loners = Vec::new();
        for host in free.chunk_by(|one, next| one.0 == next.0) {
            let place = &host[0].0;
            if host.len() >= FEWEST_ON_A_HOST || self.hubs.values().any(|hub| hub.place == *place) {
                self.group(place, host.iter().map(|(_, key)| *key).collect(), changes);
            } else {
                loners
                    .extend(host.iter().map(|((site, _), key)| (site, self.shunned.contains_key(key), *key)));
            }
        }
        loners.sort();
        for site in loners.chunk_by(|one, next| one.0 == next.0) {
            self.group(&(site[0].0.clone(), None), site.iter().map(|(.., key)| *key).collect(), changes);
        }
    }

    /// Makes as many of the first gateways hubs as the place needs, and gives each of the rest the hub with the fewest.
    fn group(
        &mut self,
        place: &Place,
        gateways: Vec<PublicKey>,
        changes: &mut BTreeMap<PublicKey, Option<PublicKey>>,
    ) {
        let here = self.hubs.values().filter(|hub| hub.place == *place);
        let room: usize = here.map(|hub| LEAVES_PER_HUB - hub.leaves).sum();
        let mut wanted = gateways.len().saturating_sub(room).div_ceil(LEAVES_PER_HUB + 1);
        for key in gateways {
            if wanted > 0 && !self.shunned.contains_key(&key) {
                self.hubs.insert(key, Hub { place: place.clone(), ..Hub::default() });
                wanted -= 1;
                continue;
            }
            let open =
                self.hubs.iter_mut().filter(|(_, hub)| hub.place == *place && hub.leaves < LEAVES_PER_HUB);
            if let Some((chosen, hub)) = open.min_by_key(|(_, hub)| hub.leaves) {
                hub.leaves += 1;
                self.leaves.insert(key, *chosen);
                changes.insert(key, Some(*chosen));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn key(number: u16) -> PublicKey {
        PublicKey(std::array::from_fn(|at| number.to_be_bytes()[at % 2]))
    }

    /// Of the first 400, each 80 share a host. The rest have one each, in two other sites.
    fn place(key: PublicKey) -> Option<Place> {
        let [high, low] = [key.0[0], key.0[1]];
        Some(match u16::from_be_bytes([high, low]) {
            number @ ..400 => ("a".into(), Some([10, 0, 0, (number / 80) as u8].into())),
            number => (format!("b{}", number % 2), Some([10, 1, high, low].into())),
        })
    }

    /// So many gateways send so many bundles each before the next review.
    fn review(
        plan: &mut Plan,
        (gateways, bundles): (u16, u32),
        partings: Vec<Parting>,
    ) -> BTreeMap<PublicKey, Option<PublicKey>> {
        (0..bundles).for_each(|_| (0..gateways).for_each(|number| plan.asked(key(number))));
        plan.review(32, partings, place, plan.reviewed_at + REVIEW_EVERY)
    }

    #[test]
    fn few_gateways_and_quiet_ones_get_no_hub() {
        for load in [(32, 1000), (600, 1)] {
            assert!(review(&mut Plan::default(), load, Vec::new()).is_empty());
        }
    }

    #[test]
    fn a_crowd_gets_the_fewest_hubs_that_are_near_and_loses_them_once_it_has_gone() {
        let mut plan = Plan::default();
        let changes = review(&mut plan, (600, 8), Vec::new());
        let hubs = BTreeSet::from_iter(changes.values().flatten().copied());
        assert_eq!((hubs.len(), changes.len()), (5 * 2 + 2 * 3, 600 - 16));
        for (leaf, hub) in &changes {
            let ((site, host), (hubs_site, hubs_host)) =
                (place(*leaf).unwrap(), place(hub.unwrap()).unwrap());
            assert!(!hubs.contains(leaf) && site == hubs_site && (site != "a" || host == hubs_host));
        }
        assert!(review(&mut plan, (600, 8), Vec::new()).is_empty());
        let later = Vec::from_iter((0..50).flat_map(|_| review(&mut plan, (600, 1), Vec::new())));
        assert_eq!(later, Vec::from_iter(changes.into_keys().map(|leaf| (leaf, None))));
    }

    #[test]
    fn a_hub_is_replaced_if_it_fails_many_leaves_but_not_on_the_word_of_one() {
        let mut plan = Plan::default();
        review(&mut plan, (40, 100), Vec::new());
        let hub = key(0);
        let failed = |count| {
            Vec::from_iter((1..=count).map(|leaf| Parting { leaf: key(leaf), hub, has_failed: true }))
        };
        assert_eq!(review(&mut plan, (40, 100), failed(1)), [(key(1), Some(hub))].into());
        let changes = review(&mut plan, (40, 100), failed(10));
        assert_eq!(changes.values().filter(|hub| **hub == Some(key(1))).count(), 39);
    }
}
