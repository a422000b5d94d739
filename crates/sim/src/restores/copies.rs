//! What a node holds of a namespace. Its index is read without the code that backs it up.

use crate::world::{Failure, World};
use keelway_format::{Action, Change, Entry, Era, Hash, NsId, Prefix, Seq, Setting};
use keelway_store::StoreError;
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Copy {
    /// The era of its latest `Resume`.
    pub resumed: Era,
    pub size: Seq,
    /// The first entry that is not trimmed.
    pub floor: Seq,
    /// Its policy entries, and the entries that are not trimmed.
    pub writes: BTreeMap<Seq, Hash>,
    /// The entries after those, which the node does not know to be committed.
    pub unsettled: BTreeMap<Seq, Hash>,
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

/// The floor that the trims among these entries demand.
pub fn trimmed_to(entries: &[Entry]) -> Seq {
    let trim = |entry: &Entry| match change_in(entry)? {
        Change::Trim { floor } => Some(entry.seq.min(*floor)),
        _ => None,
    };
    entries.iter().filter_map(trim).fold(1, Seq::max)
}

/// The highest floor that the trims and byte limits among these entries allow. A limit drops nothing after its end.
pub fn allowed_floor(entries: &[Entry]) -> Seq {
    let settings = entries.iter().flat_map(|entry| {
        change_in(entry)
            .into_iter()
            .flat_map(|change| change.settings().into_owned())
            .map(|one| (entry.seq, one))
    });
    let limited = settings.fold(1, |until: Seq, (seq, setting)| match setting {
        Setting::MaxBytes(Some(_)) => Seq::MAX,
        Setting::MaxBytes(None) => until.min(seq),
        _ => until,
    });
    limited.max(trimmed_to(entries))
}

fn unreadable(node: usize, ns: NsId, why: String) -> Failure {
    Failure::Tool(format!("n{node}'s copy of {ns:?} is unreadable: {why}"))
}

impl Copy {
    /// What the node has applied. Fails unless every entry from the disk's own floor on can be read.
    pub fn indexed(world: &World, node: usize, ns: NsId) -> Result<Self, Failure> {
        let disk = &world.hosts[node].disk;
        let unreadable = |why| unreadable(node, ns, why);
        let stored =
            keelway_store::load(disk, ns, Default::default()).map_err(|why| unreadable(why.to_string()))?;
        let (size, mut floor) = (stored.tree.size(), 1);
        let mut writes =
            BTreeMap::from_iter(stored.policy.iter().map(|entry| (entry.seq, entry.write.hash())));
        for seq in (1..=size).rev() {
            let runs = match keelway_store::read_runs(disk, ns, seq, seq, 1) {
                Err(StoreError::Trimmed { .. }) => {
                    floor = seq + 1;
                    break;
                }
                runs => runs.map_err(|why| unreadable(format!("entry {seq}: {why}")))?,
            };
            let read = Vec::from_iter(runs.iter().flat_map(|run| run.decode().unwrap_or_default()));
            let Some(write) = read.first().filter(|first| first.body.action.entries() as usize == read.len())
            else {
                return Err(unreadable(format!("entry {seq} decodes to {} writes", read.len())));
            };
            writes.insert(seq, write.hash());
        }
        Ok(Self { resumed: last_resume(&stored.policy).0, size, floor, writes, unsettled: BTreeMap::new() })
    }

    /// All that the node knows to be committed. A decree may have stopped the replica before it had applied that.
    pub fn on(world: &World, node: usize, ns: NsId) -> Result<Self, Failure> {
        let mut copy = Self::indexed(world, node, ns)?;
        let unapplied = world.hosts[node].process.as_ref().map(|one| one.node.unapplied(Prefix::whole(ns)));
        for entries in unapplied.iter().flat_map(|all| all.within(ns..=ns)) {
            let writes = entries.run.decode().map_err(|why| unreadable(node, ns, why.to_string()))?;
            for (seq, write) in (entries.first..).zip(writes) {
                if seq == copy.size + 1 {
                    (copy.size, copy.resumed) = (seq, write.resumed_era().unwrap_or(copy.resumed));
                    copy.writes.insert(seq, write.hash());
                }
            }
        }
        let unsettled = unapplied.iter().flat_map(|all| &all.unsettled).filter(|one| one.ns == ns);
        let writes = unsettled.flat_map(|one| (one.first..).zip(one.run.decode().unwrap_or_default()));
        let writes = writes.take_while(|(_, write)| write.resumed_era().is_none());
        copy.unsettled.extend(writes.map(|(seq, write)| (seq, write.hash())));
        Ok(copy)
    }
}
