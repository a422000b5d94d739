//! Keeps the stored sums of long policies up to date, so that a load, a backup or the check of a floor reads few entries.
//!
//! Release 0.6.0 would not remove those rows, so none is stored until the data folder is closed to it. Until then all
//! three read every entry, a page at a time.

use super::grounds::{Evidence, History};
use crate::host::Host;
use keelway_format::NsId;
use keelway_log::Folded;
use keelway_marks::rule;
use keelway_roster::version::V0_7;
use keelway_store::Refold;
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub(super) struct Refolds {
    /// Each namespace that waits, with the epoch at which the index holds the entries that called for it.
    waiting: VecDeque<(u64, NsId)>,
    listed: BTreeSet<NsId>,
    /// What is left to do for one namespace. So only one sum at a time is in memory.
    begun: VecDeque<Refold>,
}

impl Refolds {
    pub fn add(&mut self, ns: NsId, epoch: u64) {
        if self.listed.insert(ns) {
            self.waiting.push_back((epoch, ns));
        }
    }

    pub fn go_on_with(&mut self, rest: Refold) {
        self.begun.push_front(rest);
    }

    /// Some policy's earlier entries have changed. Its next load calls for its sums again.
    pub fn abandon(&mut self) {
        self.begun.clear();
    }
}

pub(super) fn next(host: &mut Host) -> Option<Refold> {
    if host.storage.version() < V0_7 || host.is_nearly_full() || !rule("core.sums_are_stored") {
        return None;
    }
    let (Refolds { waiting, listed, begun }, storage) = (&mut host.upkeep.refolds, &host.storage);
    if let Some((_, ns)) = waiting.pop_front_if(|(epoch, _)| begun.is_empty() && *epoch <= storage.indexed) {
        listed.remove(&ns);
        begun.extend([Refold::new::<History>(ns), Refold::new::<Folded>(ns), Refold::new::<Evidence>(ns)]);
    }
    begun.pop_front_if(|step| !step.writes() || storage.is_index_free())
}
