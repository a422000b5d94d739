//! The namespaces that have asked for a committee of their own, and may not have one yet.
//!
//! Every member keeps them on disk, so whoever leads next starts the births that are left.

use crate::host::Host;
use crate::messages::record::Row;
use crate::upkeep::changes;
use keelway_format::{Entry, NsId, Placement};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Wishes {
    pub open: BTreeSet<NsId>,
    /// Where the last review stopped.
    pub cursor: NsId,
}

impl Host {
    /// Takes in a namespace's committed policy entries.
    pub fn note_wishes(&mut self, ns: NsId, entries: &[Entry]) {
        if !entries.is_empty() {
            self.steering.mandates.policy_changed(ns);
        }
        let everyone = self.directory.genesis().settings.own_committees;
        // An entry sets only some parts of a placement. The others are as the namespace's tip has them.
        let policy = self.spaces.tip(ns).and_then(|tip| tip.log.policy());
        let (unset, mut placement) = (Placement::default(), None);
        for change in entries.iter().flat_map(changes) {
            let before = placement.as_ref().or(policy.map(|policy| policy.placement())).unwrap_or(&unset);
            placement = before.after(change).or(placement);
        }
        let asked = placement.map(|placement| everyone || placement != unset);
        let is_new = entries.first().is_some_and(|entry| entry.seq == 1);
        match asked.or((everyone && is_new).then_some(true)) {
            Some(true) if self.steering.wishes.open.insert(ns) => self.storage.put(Row::Wish(ns), &()),
            Some(false) => self.drop_wish(ns),
            _ => {}
        }
    }

    pub fn drop_wish(&mut self, ns: NsId) {
        if self.steering.wishes.open.remove(&ns) {
            self.storage.delete(Row::Wish(ns));
        }
    }
}
