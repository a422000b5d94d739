//! What a lagging member must learn before it fetches entries: the committee's children, their births,
//! and the namespaces that have changed. Those of a child that looks after itself are left out.

use super::Finding;
use crate::messages::peer::{Offer, Span, Want};
use crate::reads::root_at;
use keelway_format::{Directory, Hash, NsId, Prefix, PrefixMap, Seq, Time};
use keelway_marks::rule;
use keelway_store::{Disk, StoreError};
use std::collections::{BTreeMap, BTreeSet};

/// Holds a part of a source's list against this disk.
pub(crate) fn compare(disk: &Disk, listed: Vec<(NsId, Seq, Hash)>) -> Result<Finding, StoreError> {
    let mut lacking = Vec::new();
    for (ns, to, root) in listed {
        let held = keelway_store::size(disk, ns)?;
        if held < to {
            lacking.push(Span { ns, from: held + 1, to });
        } else if root_at(disk, ns, to)?.is_some_and(|own| own != root) && rule("core.lists_have_roots") {
            return Ok(Finding::Differs(ns));
        }
    }
    Ok(Finding::Lacking(lacking))
}

pub(super) struct Survey {
    committee: Prefix,
    /// With the children that are known so far.
    pub offer: Offer,
    /// Whether each child looks after its own namespaces. One that does may have one under it that does not.
    settled: PrefixMap<bool>,
    /// Where to go on, in the order of asking.
    pub next_carved: Option<Prefix>,
    pub next_birth: Option<Prefix>,
    pub next_tickets: Option<crate::admission::TicketCursor>,
    next_floor: Option<NsId>,
    next_listed: Option<NsId>,
    /// Those that it lists no more, since nobody else has the entries that the witness lists.
    pub passed_over: BTreeSet<NsId>,
    /// A floor rises with no new entry, so the list does not show it. Each is the lowest that any source has named.
    pub floors: BTreeMap<NsId, Seq>,
}

impl Survey {
    pub fn new(committee: Prefix, mut offer: Offer, is_bare: bool) -> Self {
        let carved = std::mem::take(&mut offer.carved);
        offer.ledger.births.values_mut().for_each(|birth| birth.carved.clear());
        let mut survey = Self {
            committee,
            offer,
            settled: PrefixMap::default(),
            next_carved: is_bare.then_some(committee),
            next_birth: None,
            next_tickets: None,
            next_floor: rule("core.catch_up_carries_floors").then(|| *committee.ids().start()),
            floors: BTreeMap::new(),
            passed_over: BTreeSet::new(),
            next_listed: Some(*committee.ids().start()),
        };
        survey.add_children(carved);
        survey
    }

    /// Begins the floors and the list again, for the source that has given this stamp.
    pub fn list_again(&mut self, stamp: u64) {
        self.offer.stamp = stamp;
        self.next_listed = Some(*self.committee.ids().start());
        self.next_floor = self.next_listed.filter(|_| !self.floors.is_empty());
    }

    pub fn next_want(&self, changed_since: Time) -> Option<Want> {
        let carved = self.next_carved.map(|from| Want::Carved(self.offer.base.index, from));
        let list = self.next_listed.map(|from| Want::List { from, changed_since });
        carved
            .or(self.next_birth.map(Want::Births))
            .or(self.next_floor.map(Want::Floors))
            .or(list)
            .or(self.next_tickets.map(Want::Tickets))
    }

    pub fn add_floors(&mut self, mut floors: Vec<(NsId, Seq)>, next: Option<NsId>) {
        floors.retain(|(ns, _)| self.must_copy(*ns));
        for (ns, floor) in floors {
            let lowest = self.floors.entry(ns).or_insert(floor);
            if rule("core.floors_have_a_witness") {
                *lowest = floor.min(*lowest);
            }
        }
        self.next_floor = next.and_then(|next| self.skip_settled(next));
    }

    pub fn must_copy(&self, ns: NsId) -> bool {
        self.committee.covers(ns) && !self.is_settled(ns)
    }

    /// Takes a part of the list, and returns those on it that this catch-up must copy.
    pub fn listed(
        &mut self,
        mut sizes: Vec<(NsId, Seq, Hash)>,
        next: Option<NsId>,
    ) -> Vec<(NsId, Seq, Hash)> {
        sizes.retain(|(ns, ..)| self.must_copy(*ns) && !self.passed_over.contains(ns));
        self.next_listed = next.and_then(|next| self.skip_settled(next));
        sizes
    }

    /// Nothing is carved out under a child, so the child's own list is the part of its parent's under it.
    pub fn add_children(&mut self, children: Vec<Prefix>) {
        let births = &mut self.offer.ledger.births;
        let unborn: PrefixMap<()> = births.keys().map(|child| (*child, ())).collect();
        for child in children {
            for (above, ()) in unborn.covering(*child.ids().start()).filter(|(one, ())| one.is_above(&child))
            {
                births.entry(*above).and_modify(|birth| birth.carved.push(child));
            }
            let is_settled = !(births.contains_key(&child) && rule("core.catch_up_carries_births"));
            self.settled.insert(child, is_settled);
            self.next_birth.get_or_insert(child);
            self.offer.carved.push(child);
        }
    }

    /// The births have all come. Only a certified one shows that a child looks after its own namespaces.
    pub fn heed_births(&mut self, directory: &Directory) {
        let is_unproven =
            |child: &&Prefix| directory.latest(child).is_none() && rule("core.children_are_certified");
        for child in self.offer.carved.iter().filter(is_unproven) {
            self.settled.insert(*child, false);
        }
    }

    fn is_settled(&self, ns: NsId) -> bool {
        let nearest = if rule("core.nearest_child_decides") { 1 } else { usize::MAX };
        self.settled.covering(ns).take(nearest).any(|(_, settled)| *settled)
    }

    /// Whether the offer needs none of the namespaces that `child` orders.
    pub fn leaves_out(&self, child: &Prefix) -> bool {
        let mut above =
            self.settled.covering(*child.ids().start()).filter(|(one, _)| one.bit_len() <= child.bit_len());
        above.next().is_some_and(|(_, settled)| *settled)
    }

    /// `next`, or the last ID of the settled child that it lies in.
    fn skip_settled(&self, next: NsId) -> Option<NsId> {
        let births = || self.offer.ledger.births.keys();
        let is_done =
            |(child, settled): &(&Prefix, &bool)| **settled && !births().any(|born| child.is_above(born));
        let next =
            self.settled.covering(next).filter(is_done).last().map_or(next, |(child, _)| *child.ids().end());
        self.committee.covers(next).then_some(next)
    }
}
