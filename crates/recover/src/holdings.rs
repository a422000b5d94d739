//! What a node holds in a range of IDs, as one hash.
//!
//! A backup gives the same hash if it holds the same. So a plan knows whether it has heard all that a node could
//! tell it, and no entry need leave the node for that.

use borsh::BorshSerialize;
use keelway_format::{Action, Change, Entry, Era, Hash, NsId, Prefix, PrefixMap, Seq, Time};
use keelway_store::{self as store, Disk, StoreError, Stored};

const LISTED_AT_ONCE: usize = 2048;

/// The IDs under one prefix, less those under some longer ones.
#[derive(Clone, Debug)]
pub struct Range {
    pub prefix: Prefix,
    keeps: PrefixMap<()>,
}

impl Range {
    pub fn new(prefix: Prefix, keeps: &[Prefix]) -> Self {
        Self { prefix, keeps: keeps.iter().map(|keep| (*keep, ())).collect() }
    }

    pub fn holds(&self, ns: NsId) -> bool {
        self.prefix.covers(ns) && self.keeps.longest(ns).is_none()
    }

    /// Some of the disk's namespaces in this range, from `from` on, and where to go on.
    pub fn list(&self, disk: &Disk, from: NsId) -> Result<(Vec<NsId>, Option<NsId>), StoreError> {
        let (first, last) = self.prefix.ids().into_inner();
        let (sizes, next) = store::list(disk, from.max(first)..=last, Time(0), LISTED_AT_ONCE)?;
        Ok((sizes.into_iter().map(|(ns, _)| ns).filter(|ns| self.holds(*ns)).collect(), next))
    }
}

/// One copy of a namespace, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Holding {
    pub ns: NsId,
    pub size: Seq,
    pub root: Hash,
    /// The era of its latest `Resume`.
    pub resumed: Era,
}

impl Holding {
    pub fn of(ns: NsId, stored: &Stored) -> Self {
        Self { ns, size: stored.tree.size(), root: stored.tree.root(), resumed: resumed_in(&stored.policy) }
    }

    /// Adds it to a digest, which starts at zero. Namespaces are added by ascending ID.
    pub fn add_to(&self, digest: &mut Hash) {
        *digest = crate::hash("keelway holdings", &(*digest, self));
    }
}

/// The era of the latest `Resume` among these entries, or 0.
fn resumed_in(entries: &[Entry]) -> Era {
    let era = |entry: &Entry| match &entry.write.body.action {
        Action::Change(change) if let Change::Resume { era, .. } = **change => Some(era),
        _ => None,
    };
    entries.iter().rev().find_map(era).unwrap_or(0)
}

/// Adds a few thousand of the disk's namespaces from `from` on to `digest`, and returns it and where to go on.
pub fn holdings(
    disk: &Disk,
    range: &Range,
    from: NsId,
    mut digest: Hash,
) -> Result<(Hash, Option<NsId>), StoreError> {
    let (listed, next) = range.list(disk, from)?;
    for ns in listed {
        let holding = Holding::of(ns, &store::load(disk, ns, Default::default())?);
        if holding.size > 0 {
            holding.add_to(&mut digest);
        }
    }
    Ok((digest, next))
}
