//! What a node's index holds of a namespace, read without the code that backs it up.

use crate::world::World;
use keelway_format::{Action, Change, Entry, Era, Hash, NsId, Seq};
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Copy {
    /// The era of its latest `Resume`.
    pub resumed: Era,
    pub size: Seq,
    /// Its policy entries, and the entries that are not trimmed.
    pub writes: BTreeMap<Seq, Hash>,
}

pub fn change_in(entry: &Entry) -> Option<&Change> {
    if let Action::Change(change) = &entry.write.body.action { Some(change) } else { None }
}

/// The era of the latest `Resume` among these entries, and whether that is open.
pub fn last_resume(entries: &[Entry]) -> (Era, bool) {
    let resume =
        |change: &Change| if let Change::Resume { era, open } = change { Some((*era, *open)) } else { None };
    entries.iter().rev().filter_map(change_in).find_map(resume).unwrap_or((0, true))
}

impl Copy {
    pub fn on(world: &World, node: usize, ns: NsId) -> Self {
        let disk = &world.hosts[node].disk;
        let Ok(stored) = keelway_store::load(disk, ns, Default::default()) else { return Self::default() };
        let size = stored.tree.size();
        let mut writes =
            BTreeMap::from_iter(stored.policy.iter().map(|entry| (entry.seq, entry.write.hash())));
        for seq in (1..=size).rev() {
            let Ok(runs) = keelway_store::read_runs(disk, ns, seq, seq, 1) else { break };
            writes.extend(
                runs.iter().flat_map(|run| run.decode().unwrap_or_default()).map(|write| (seq, write.hash())),
            );
        }
        Self { resumed: last_resume(&stored.policy).0, size, writes }
    }
}
