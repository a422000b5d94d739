//! What the index knows of namespaces.

use crate::rows::{self, Key, Kind, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Folding, Forgotten, Result, StoreError, View, extent};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Bucket, Entry, Frontier, IdKey, NsId, Seen, Seq, Time, decode};
use std::ops::RangeInclusive;

/// All that it takes to judge a namespace's next write, if its ID is automatic and newer than those before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored<F = Vec<Entry>> {
    /// Empty if the namespace is absent.
    pub tree: Frontier,
    /// The stamp of the last entry, unless that is trimmed.
    pub time: Option<Time>,
    /// The stamp of the last data entry, trimmed or not, or else of entry 1. It can be later if 0.4.0 or an earlier
    /// release saved that entry, or if later data is committed and has yet to be copied.
    pub data_time: Time,
    /// The sum of its policy entries.
    pub policy: F,
    /// An automatic ID in an earlier bucket must be looked up.
    pub horizon: Bucket,
    /// All the automatic IDs in the buckets from the horizon on. They are a few at most.
    pub recent: Vec<(IdKey, Seen)>,
    pub forgotten: Forgotten,
}

/// Reads the namespace with all its policy entries, whose memory has no bound. A node uses [`Folding::load`].
pub fn load(disk: &Disk, ns: NsId, horizon: Bucket) -> Result<Stored> {
    Folding::new(ns).load_all(disk, horizon)
}

impl Stored<()> {
    pub(crate) fn read(view: &dyn View, mut summary: Summary, horizon: Bucket) -> Result<Self> {
        let horizon = horizon.max(summary.shelved_until);
        summary.ids.retain(|(key, _)| key.bucket >= Some(horizon));
        let time = (summary.trimmed.size() < summary.tree.size()).then_some(summary.time);
        Ok(Self {
            forgotten: Forgotten::read(view, &summary)?,
            tree: summary.tree,
            time,
            data_time: summary.data_time,
            policy: (),
            horizon,
            recent: summary.ids,
        })
    }

    pub fn with<F>(self, policy: F) -> Stored<F> {
        let Self { tree, time, data_time, policy: (), horizon, recent, forgotten } = self;
        Stored { tree, time, data_time, policy, horizon, recent, forgotten }
    }
}

/// About a page of the policy entries in `from..=size`, and whether that range has more.
pub fn read_policy(disk: &Disk, ns: NsId, from: Seq, size: Seq) -> Result<(Vec<Entry>, bool)> {
    extent::with_view(disk, |view| policy(disk, view, &Summary::read(view, ns)?, from..=size, PAGE_BYTES))
}

/// The last of these entries that is an [old use](keelway_format::Expiry) of an invitation.
pub fn last_old_use(disk: &Disk, ns: NsId, seqs: RangeInclusive<Seq>) -> Result<Option<Seq>> {
    if seqs.is_empty() || *seqs.end() == 1 {
        return Ok(None);
    }
    extent::with_view(disk, |view| {
        let (entries, _) = policy(disk, view, &Summary::read(view, ns)?, seqs.clone(), usize::MAX)?;
        Ok(entries.iter().rfind(|entry| entry.write.is_old_use()).map(|entry| entry.seq))
    })
}

pub(crate) fn policy(
    disk: &Disk,
    view: &dyn View,
    summary: &Summary,
    seqs: RangeInclusive<Seq>,
    max_bytes: usize,
) -> Result<(Vec<Entry>, bool)> {
    // An unfinished copy of remains may have left entries past the end.
    let seqs = *seqs.start()..=summary.tree.size().min(*seqs.end());
    let Some(shelf) = summary.shelf else {
        let entries = summary.tiny_policy(disk)?.into_iter().filter(|entry| seqs.contains(&entry.seq));
        return Ok((entries.collect(), false));
    };
    let (mut entries, mut bytes, mut more) = (Vec::new(), 0, false);
    let mut take = |row: &[u8]| {
        more = bytes >= max_bytes;
        if !more {
            bytes += row.len();
            entries.push(decode(row)?);
        }
        Result::<_>::Ok(go_on_if(!more))
    };
    let key = |seq: &Seq| Key::shelf(shelf, Kind::Policy).number(*seq);
    if let Some(listed) = summary.listed_policy() {
        let keys: Vec<Key> = listed.iter().filter(|seq| seqs.contains(seq)).map(key).collect();
        for row in rows::get_many(view, &keys)? {
            _ = take(&row.ok_or_else(|| StoreError::Damaged("the index has lost a policy entry".into()))?)?;
        }
    } else {
        rows::scan(view, key(seqs.start()), key(seqs.end()), |_, row| take(row))?;
    }
    Ok((entries, more))
}

/// The number of the namespace's last entry, or 0 if it is absent.
pub fn size(disk: &Disk, ns: NsId) -> Result<Seq> {
    disk.index.view()?.get(&Key::summary(ns).0)?.map_or(Ok(0), |row| Ok(Summary::peek(&row)?.1))
}

/// Namespaces with their sizes, and where to go on.
type Listing = (Vec<(NsId, Seq)>, Option<NsId>);

/// A list passes over up to this many namespaces for each that it may hold.
const PASSED_PER_LISTED: usize = 256;

/// The first of the namespaces in `ids` whose last entry is stamped `changed_since` or later, up to `limit`.
/// It may end sooner, after many that have not changed.
pub fn list(disk: &Disk, ids: RangeInclusive<NsId>, changed_since: Time, limit: usize) -> Result<Listing> {
    let mut listed = Vec::new();
    let next =
        scan_summaries(&*disk.index.view()?, ids, limit.saturating_mul(PASSED_PER_LISTED), |ns, row| {
            let (time, size) = Summary::peek(row)?;
            let is_listed = size > 0 && time >= changed_since;
            listed.extend(is_listed.then_some((ns, size)));
            Ok(if is_listed { PASSED_PER_LISTED } else { 1 })
        })?;
    Ok((listed, next))
}

/// Visits at least one summary, and more until the costs that `visit` returns reach `limit`. Returns the next one's ID.
pub(crate) fn scan_summaries(
    view: &dyn View,
    ids: RangeInclusive<NsId>,
    limit: usize,
    mut visit: impl FnMut(NsId, &[u8]) -> Result<usize>,
) -> Result<Option<NsId>> {
    let (mut left, mut next) = (limit.max(1), None);
    rows::scan(view, Key::summary(*ids.start()), Key::summary(*ids.end()), |key, row| {
        let ns = Key::ns_in(key)?;
        if left == 0 {
            next = Some(ns);
        } else {
            left = left.saturating_sub(visit(ns, row)?);
        }
        Ok(go_on_if(next.is_none()))
    })?;
    Ok(next)
}
