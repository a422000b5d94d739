//! Finds the revocations that only the copies which a seed leaves out hold.

use crate::backup::read::Data;
use keelway_format::{Change, Entry, Hash, LostRevocation, Write};
use std::collections::BTreeMap;

/// Whether the owners repeat this write if a recovery loses it.
pub(crate) fn is_repeated(write: &Write) -> bool {
    matches!(write.body.action.changes(), [Change::Revoke { .. }])
}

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
            }
            self.add(write);
        }
    }

    pub fn add(&mut self, write: &Write) {
        self.writes.extend(is_repeated(write).then(|| (write.hash(), write.clone())));
    }

    pub fn lacking_from(&self, seed: &Self) -> Vec<LostRevocation> {
        let lacking = self.writes.iter().filter(|(hash, _)| !seed.writes.contains_key(hash));
        lacking.filter_map(|(_, write)| Some(LostRevocation::new(write, seed.creation.as_ref()?))).collect()
    }
}
