//! The gateways that get a namespace's pages from another member, and hear from this one how far it has grown.

use keelway_format::{NsId, PublicKey, Seq};
use keelway_peer::{NAMESPACES_PER_WATCH, ToGateway};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Further watches are ignored, which costs their gateways only the second opinion.
const WATCHES: usize = 1 << 20;

/// A namespace that does not grow costs no message, and a gateway gets one for all those that do.
#[derive(Default)]
pub struct Watchers {
    watches: BTreeSet<(NsId, PublicKey)>,
    /// The committed sizes that have not been reported yet.
    grown: BTreeMap<NsId, Seq>,
    report_at: Option<Duration>,
}

impl Watchers {
    pub fn add(&mut self, gateway: PublicKey, namespaces: Vec<NsId>) {
        let room = WATCHES - self.watches.len();
        self.watches.extend(namespaces.into_iter().take(room).map(|ns| (ns, gateway)));
    }

    pub fn remove(&mut self, gateway: PublicKey, ns: NsId) {
        self.watches.remove(&(ns, gateway));
    }

    pub fn remove_gateway(&mut self, gateway: PublicKey) {
        self.watches.retain(|(_, watcher)| *watcher != gateway);
    }

    fn of(&self, ns: NsId) -> impl Iterator<Item = PublicKey> {
        self.watches
            .range((ns, PublicKey([0; 32]))..=(ns, PublicKey([0xff; 32])))
            .map(|(_, gateway)| *gateway)
    }

    /// `ns` has `size` committed entries. Its watchers hear of that by `report_by`.
    pub fn grew(&mut self, ns: NsId, size: Seq, report_by: Duration) {
        if self.of(ns).next().is_some() {
            self.grown.insert(ns, size);
            self.report_at.get_or_insert(report_by);
        }
    }

    /// Sends the report if it is due, and otherwise returns when it is.
    pub fn report(&mut self, now: Duration, mut send: impl FnMut(PublicKey, ToGateway)) -> Option<Duration> {
        if self.report_at.take_if(|at| *at <= now).is_some() {
            let mut reports: BTreeMap<PublicKey, Vec<(NsId, Seq)>> = BTreeMap::new();
            for (ns, size) in std::mem::take(&mut self.grown) {
                self.of(ns).for_each(|gateway| reports.entry(gateway).or_default().push((ns, size)));
            }
            for (gateway, sizes) in reports {
                sizes
                    .chunks(NAMESPACES_PER_WATCH)
                    .for_each(|part| send(gateway, ToGateway::Grown(part.into())));
            }
        }
        self.report_at
    }
}
