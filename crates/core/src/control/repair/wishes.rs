//! The namespaces that have asked for a committee of their own, and may not have one yet.
//!
//! Every member keeps them on disk, so whoever leads next starts the births that are left.

use crate::committees::Committees;
use crate::host::Host;
use crate::record::Row;
use crate::upkeep::changes;
use keelway_format::{Entry, NsId, Placement, Prefix};
use keelway_marks::rule;
use std::collections::BTreeSet;

const WISHES_PER_REVIEW: usize = 4096;

#[derive(Default)]
pub(crate) struct Wishes {
    pub open: BTreeSet<NsId>,
    /// Where the last review stopped.
    cursor: NsId,
}

impl Host {
    /// Takes in a namespace's committed policy entries.
    pub fn note_wishes(&mut self, ns: NsId, entries: &[Entry]) {
        if !entries.is_empty() {
            self.control.mandates.policy_changed(ns);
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
            Some(true) if self.control.wishes.open.insert(ns) => self.storage.put(Row::Wish(ns), &()),
            Some(false) => self.drop_wish(ns),
            _ => {}
        }
    }

    fn drop_wish(&mut self, ns: NsId) {
        if self.control.wishes.open.remove(&ns) {
            self.storage.delete(Row::Wish(ns));
        }
    }
}

/// Drops the wishes that are met or are another node's to meet, and hands the rest to their committees if they are led
/// here. Returns whether there are more to look at.
pub(super) fn review(committees: &mut Committees, host: &mut Host) -> bool {
    let mut rest = host.control.wishes.open.range(host.control.wishes.cursor..).copied();
    let (some, next) = (Vec::from_iter(rest.by_ref().take(WISHES_PER_REVIEW)), rest.next());
    host.control.wishes.cursor = next.unwrap_or_default();
    for ns in some {
        let Some(replica) = committees.owner(ns).filter(|replica| replica.committee != Prefix::whole(ns))
        else {
            host.drop_wish(ns);
            continue;
        };
        if let Some(mut lead) = replica.lead.take_if(|_| rule("core.wishes_outlast_a_term")) {
            lead.carve_in_turn(ns, replica);
            replica.lead = Some(lead);
        }
    }
    next.is_some()
}
