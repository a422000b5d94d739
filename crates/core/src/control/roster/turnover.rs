//! When each node was listed or retired, so that the roster's earlier lists of nodes can be worked out.
//!
//! Changes that a release before 0.5.0 folded are not on record, and count as made at the founding.

use keelway_format::{Entry, PublicKey, Time};
use keelway_member::messages::record::Row;
use keelway_member::storage::Storage;
use keelway_roster::{Roster, Standing};
use std::collections::{BTreeMap, BTreeSet};

/// The time of an entry, and each node that it has put into service (true) or out of it.
type Changes = (Time, Vec<(PublicKey, bool)>);

#[derive(Default)]
pub(crate) struct Turnover {
    pub(super) entries: BTreeMap<[u8; 8], Changes>,
    /// The nodes in service before the entry that is being folded. None until the first one is.
    serving: Option<BTreeSet<PublicKey>>,
}

/// The listed nodes that are not retired.
pub(crate) fn in_service(roster: &Roster) -> impl Iterator<Item = PublicKey> {
    roster.nodes.values().filter(|one| one.standing != Standing::Retired).map(|one| one.info.key)
}

impl Turnover {
    pub(super) fn before_fold(&mut self, roster: &Roster) {
        self.serving.get_or_insert_with(|| in_service(roster).collect());
    }

    /// `entry` has set the listings of `nodes`.
    pub(super) fn note(
        &mut self,
        entry: &Entry,
        nodes: &[PublicKey],
        roster: &Roster,
        storage: &mut Storage,
    ) {
        let serving = self.serving.get_or_insert_default();
        let change = |node: &PublicKey| {
            let is_in = roster.nodes[node].standing != Standing::Retired;
            if is_in { serving.insert(*node) } else { serving.remove(node) }.then_some((*node, is_in))
        };
        let changes: Changes = (entry.time, nodes.iter().filter_map(change).collect());
        if !changes.1.is_empty() {
            storage.put(Row::Turnover(entry.seq.to_be_bytes()), &changes);
            self.entries.insert(entry.seq.to_be_bytes(), changes);
        }
    }

    /// Shows `visit` the nodes in service at every moment from `since` to `until`.
    pub fn each_list(
        &self,
        roster: &Roster,
        (since, until): (Time, Time),
        mut visit: impl FnMut(&BTreeSet<PublicKey>),
    ) {
        let mut list: BTreeSet<PublicKey> = in_service(roster).collect();
        for (time, changes) in self.entries.values().rev().take_while(|(time, _)| *time >= since) {
            if *time <= until {
                visit(&list);
            }
            for (node, is_in) in changes {
                _ = if *is_in { list.remove(node) } else { list.insert(*node) };
            }
        }
        visit(&list);
    }
}
