//! The one case of the first limit that a run stages: former members of the roster's committee return from unmarked
//! images, and most outsiders have never heard of its move.
//!
//! A disaster counts a node as sound once it has rejoined every seat that it has. But one that has none, and knows of no
//! move, can be offered its former seat. The run is judged as any other unless such a committee is seen to lead again.

use super::disasters::{Fate, Outage};
use super::seats::{nodes_of, prefix_of, replicas_of};
use super::{Nodes, Run};
use keelway_format::{Era, Prefix, era_of};
use keelway_marks::mark;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Revivals {
    /// The nodes that have ever had a disk put back.
    pub once_restored: Nodes,
    /// The nodes that were put back, count as sound, and have yet to learn of some move.
    unaware: BTreeMap<usize, Fate>,
    /// The former members whom nothing is promised to stop, each with the generation that had replaced theirs.
    unstoppable: BTreeSet<(Prefix, Era, Nodes, u64)>,
    /// Whether they have led a second history.
    pub has_happened: bool,
}

impl Run {
    /// `outage` is the one that these fates lead to.
    pub(super) fn see_disaster(&mut self, outage: &Outage, fates: &BTreeMap<usize, Fate>) {
        self.revivals.unaware.retain(|node, _| matches!(fates.get(node), None | Some(Fate::Away { .. })));
        let mut whole = outage.clone();
        whole.damaged.extend(self.revivals.unaware.clone());
        if self.is_within_limits(&whole) {
            return;
        }
        for (prefix, era, members) in &self.seats.ever {
            if let Some(present) = self.seats.living.get(prefix)
                && prefix.covers(self.world.network)
                && !present.sets.contains(members)
                && whole.may_revive(members)
                && members.iter().any(|node| outage.damaged.contains_key(node))
            {
                mark("sim.nothing_can_stop_former_members");
                self.revivals.unstoppable.insert((*prefix, *era, members.clone(), present.generation));
            }
        }
    }

    /// Takes note of the nodes that have got over their fates.
    pub(super) fn see_nodes_taken_back(&mut self) {
        let is_back = |node: &usize, _: &mut Fate| self.seats.has_taken_back(&self.world, *node);
        let mut unaware = std::mem::take(&mut self.revivals.unaware);
        for (node, fate) in self.outage.damaged.extract_if(.., is_back) {
            self.restored.remove(&node);
            unaware.extend(matches!(fate, Fate::Copy(_) | Fate::Image(_)).then_some((node, fate)));
        }
        unaware.retain(|node, _| !self.seats.living.keys().all(|prefix| self.knows(*node, prefix)));
        self.revivals.unaware = unaware;
    }

    pub(super) fn look_for_a_revival(&mut self) {
        for (prefix, era, members, moved_in) in &self.revivals.unstoppable {
            self.revivals.has_happened |=
                members.iter().flat_map(|node| replicas_of(&self.world, *node)).any(|one| {
                    (prefix_of(&one), era_of(one.generation)) == (*prefix, *era)
                        && one.leads
                        && !one.gated
                        && one.generation < *moved_in
                        && nodes_of(&self.world, one.members) == *members
                });
        }
    }
}
