//! Finds the revocations that only the copies which a seed leaves out hold.

use crate::backup::read::Data;
use keelway_format::{Change, Entry, Hash, LostRevocation, Write};
use std::collections::BTreeMap;

/// Those of one or more copies of a namespace. Nothing here has checked them.
#[derive(Default)]
pub(super) struct Revocations {
    creation: Option<Write>,
    writes: BTreeMap<Hash, Write>,
}

impl Revocations {
    pub fn take(&mut self, data: &Data) {
        let entries = match data {
            Data::Remains(part) => &part.policy,
            Data::Entries(entries) => &entries.open().unwrap_or_default(),
        };
        for Entry { seq, write, .. } in entries {
            if *seq == 1 {
                self.creation = Some(write.clone());
            } else if let [Change::Revoke { .. }] = write.body.action.changes() {
                self.writes.insert(write.hash(), write.clone());
            }
        }
    }

    pub fn lacking_from(&self, seed: &Self) -> Vec<LostRevocation> {
        let lacking = self.writes.iter().filter(|(hash, _)| !seed.writes.contains_key(hash));
        lacking.filter_map(|(_, write)| Some(LostRevocation::new(write, seed.creation.as_ref()?))).collect()
    }
}
