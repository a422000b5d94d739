//! What the index knows of namespaces.

use crate::rows::{self, Key, Kind, Summary, go_on_if};
use crate::{Disk, Result, View, extent, ids};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Bucket, Entry, Frontier, IdKey, NsId, Seen, Seq, Time, decode};
use std::ops::RangeInclusive;

/// All that it takes to judge a namespace's next write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    /// Empty if the namespace is absent.
    pub tree: Frontier,
    pub policy: Vec<Entry>,
    /// The automatic IDs in the buckets from the horizon on, in no given order.
    pub recent: Vec<(IdKey, Seen)>,
}

/// For a quiet or absent namespace this reads one row.
pub fn load(disk: &Disk, ns: NsId, horizon: Bucket) -> Result<Stored> {
    extent::with_view(disk, |view| {
        let mut summary = Summary::read(view, ns)?;
        let recent = ids::recent(disk, view, &summary, horizon)?;
        let (policy, _) = policy(disk, view, &mut summary, 1..=Seq::MAX, usize::MAX)?;
        Ok(Stored { tree: summary.tree, policy, recent })
    })
}

/// About a page of the policy entries in `from..=size`, and whether that range has more.
pub fn read_policy(disk: &Disk, ns: NsId, from: Seq, size: Seq) -> Result<(Vec<Entry>, bool)> {
    extent::with_view(disk, |view| policy(disk, view, &mut Summary::read(view, ns)?, from..=size, PAGE_BYTES))
}

fn policy(
    disk: &Disk,
    view: &dyn View,
    summary: &mut Summary,
    seqs: RangeInclusive<Seq>,
    max_bytes: usize,
) -> Result<(Vec<Entry>, bool)> {
    summary.fill_policy(disk)?;
    let (mut entries, mut bytes, mut more) = (Vec::new(), 0, false);
    if let Some(shelf) = summary.shelf.filter(|_| summary.has_shelved_policy) {
        let key = Key::shelf(shelf, Kind::Policy);
        let last = summary.policy.first().map_or(summary.tree.size(), |entry| entry.seq - 1).min(*seqs.end());
        rows::scan(view, key.clone().number(*seqs.start()), key.number(last), |_, row| {
            more = bytes >= max_bytes;
            if !more {
                bytes += row.len();
                entries.push(decode(row)?);
            }
            Ok(go_on_if(!more))
        })?;
    }
    if !more {
        entries.extend(summary.policy.drain(..).filter(|entry| seqs.contains(&entry.seq)));
    }
    Ok((entries, more))
}

/// The number of the namespace's last entry, or 0 if it is absent.
pub fn size(disk: &Disk, ns: NsId) -> Result<Seq> {
    disk.index.view()?.get(&Key::summary(ns).0)?.map_or(Ok(0), |row| Ok(Summary::peek(&row)?.1))
}

/// Namespaces with their sizes, and where to go on.
type Listing = (Vec<(NsId, Seq)>, Option<NsId>);

/// Looks at up to `scan_limit` of the namespaces in `ids`, and returns those whose last entry is
/// stamped `changed_since` or later.
pub fn list(
    disk: &Disk,
    ids: RangeInclusive<NsId>,
    changed_since: Time,
    scan_limit: usize,
) -> Result<Listing> {
    let mut listed = Vec::new();
    let next = scan_summaries(&*disk.index.view()?, ids, scan_limit, |ns, row| {
        let (time, size) = Summary::peek(row)?;
        listed.extend((size > 0 && time >= changed_since).then_some((ns, size)));
        Ok(())
    })?;
    Ok((listed, next))
}

/// Visits up to `limit` summaries, at least one, and returns the next one's ID.
pub(crate) fn scan_summaries(
    view: &dyn View,
    ids: RangeInclusive<NsId>,
    limit: usize,
    mut visit: impl FnMut(NsId, &[u8]) -> Result<()>,
) -> Result<Option<NsId>> {
    let (mut left, mut next) = (limit.max(1), None);
    rows::scan(view, Key::summary(*ids.start()), Key::summary(*ids.end()), |key, row| {
        let ns = Key::ns_in(key)?;
        if left == 0 {
            next = Some(ns);
        } else {
            left -= 1;
            visit(ns, row)?;
        }
        Ok(go_on_if(next.is_none()))
    })?;
    Ok(next)
}
