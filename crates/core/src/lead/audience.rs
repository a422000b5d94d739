//! The gateways that get each namespace's live pages, and the readers on whose behalf they do.

use keelway_format::{NsId, PublicKey};
use std::collections::{BTreeMap, BTreeSet};

/// A reader's key, or None for those who showed no token.
pub(super) type Reader = Option<PublicKey>;

#[derive(Default)]
pub(super) struct Audience(BTreeMap<NsId, BTreeMap<PublicKey, BTreeSet<Reader>>>);

impl Audience {
    pub fn add(&mut self, gateway: PublicKey, ns: NsId, reader: Reader) {
        self.0.entry(ns).or_default().entry(gateway).or_default().insert(reader);
    }

    pub fn remove(&mut self, gateway: PublicKey, ns: NsId) {
        if self
            .0
            .get_mut(&ns)
            .is_some_and(|gateways| gateways.remove(&gateway).is_some() && gateways.is_empty())
        {
            self.0.remove(&ns);
        }
    }

    pub fn remove_gateway(&mut self, gateway: PublicKey) {
        self.0.retain(|_, gateways| gateways.remove(&gateway).is_none() || !gateways.is_empty());
    }

    /// Removes the readers that may read no more, and returns them by gateway.
    pub fn expel(&mut self, ns: NsId, may_read: impl Fn(&Reader) -> bool) -> Vec<(PublicKey, Vec<Reader>)> {
        let mut expelled = Vec::new();
        let Some(gateways) = self.0.get_mut(&ns) else { return expelled };
        gateways.retain(|gateway, readers| {
            let gone: Vec<Reader> = readers.extract_if(.., |reader| !may_read(reader)).collect();
            expelled.extend((!gone.is_empty()).then_some((*gateway, gone)));
            !readers.is_empty()
        });
        if gateways.is_empty() {
            self.0.remove(&ns);
        }
        expelled
    }

    /// Removes the namespaces under `ids`, and returns their gateways.
    pub fn take(&mut self, ids: std::ops::RangeInclusive<NsId>) -> Vec<(PublicKey, NsId)> {
        let taken = self.0.extract_if(ids, |_, _| true);
        taken.flat_map(|(ns, gateways)| gateways.into_keys().map(move |gateway| (gateway, ns))).collect()
    }

    pub fn of(&self, ns: NsId) -> Vec<PublicKey> {
        self.0.get(&ns).map_or_else(Vec::new, |gateways| gateways.keys().copied().collect())
    }

    pub fn gateways(&self) -> impl Iterator<Item = PublicKey> {
        self.0.values().flat_map(|gateways| gateways.keys().copied())
    }
}
