//! What this node [withholds](Withheld) from frozen namespaces. It comes with a seed or a catch-up, and goes once the
//! namespace has been resumed, or has left the node.

use crate::messages::record::Row;
use crate::storage::Storage;
use keelway_format::{Change, Entry, Era, NsId};
use keelway_recover::Withheld;
use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

#[derive(Default)]
pub struct Withholdings(BTreeMap<NsId, Arc<Withheld>>);

impl Withholdings {
    /// Takes in one of its rows.
    pub(crate) fn restore(&mut self, withheld: Withheld) {
        self.0.insert(withheld.ns, Arc::new(withheld));
    }

    /// It never replaces what it has of that era or a later one.
    pub fn keep(&mut self, withheld: Withheld, storage: &mut Storage) {
        if self.0.get(&withheld.ns).is_none_or(|held| held.era < withheld.era) {
            storage.put(Row::Withheld(withheld.ns), &withheld);
            self.restore(withheld);
        }
    }

    pub(crate) fn of(&self, ns: NsId, era: Era) -> Option<&Arc<Withheld>> {
        self.0.get(&ns).filter(|withheld| withheld.era == era)
    }

    pub fn within(&self, ids: impl RangeBounds<NsId>) -> impl Iterator<Item = &Withheld> {
        self.0.range(ids).map(|(_, withheld)| &**withheld)
    }

    pub fn forget(&mut self, ns: NsId, storage: &mut Storage) {
        if self.0.remove(&ns).is_some() {
            storage.delete(Row::Withheld(ns));
        }
    }

    /// Whether this change, if it follows the resumption, ends the bar to former recovery keys.
    pub fn ends_bar(change: &Change) -> bool {
        matches!(change, Change::Recover(_)) || change.recovery().is_some()
    }

    /// Acts on a newly committed policy entry. The bar to former recovery keys stays until the log names others.
    pub(super) fn heed(&mut self, ns: NsId, entry: &Entry, storage: &mut Storage) {
        let Some(held) = self.0.get(&ns).filter(|held| entry.seq > held.size) else { return };
        let [change] = entry.write.body.action.changes() else { return };
        let is_resumed = held.size == 0;
        if matches!(change, Change::Delete | Change::Recover(_))
            || (is_resumed && change.recovery().is_some())
        {
            self.forget(ns, storage);
        } else if !is_resumed && entry.write.resumed_era() >= Some(held.era) {
            let rest = Withheld { ns, era: held.era, heirs: held.heirs.clone(), ..Withheld::default() };
            self.forget(ns, storage);
            if !rest.is_empty() {
                self.keep(rest, storage);
            }
        }
    }
}
