//! The IDs of saved writes.
//!
//! Automatic IDs are many and seldom asked for, so an update packs those of one bucket into one
//! sorted list. A long list goes to the annex, where it is written once, and the index holds only
//! its place. A named ID is looked up before every use, and is nearly always absent, so it has a
//! row of its own, which the index's filters can rule out.

use crate::rows::{self, Key, Kind, Shelf, Step, Summary, go_on_if};
use crate::{Disk, Extent, Pos, Result, View, extent};
use bytes::Bytes;
use keelway_format::{Bucket, Fingerprint, IdKey, NsId, Run, Seen, Time, decode, encode_into};
use keelway_marks::mark;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

/// A fingerprint and a [`Seen`].
const PACKED_BYTES: usize = 48;
const IDS_PER_LIST: usize = 16_384;
/// A longer list goes to the annex.
const IDS_PER_ROW: usize = 10;
/// An update with fewer IDs for a namespace does not pay for a flush of the annex.
const ANNEX_IDS: usize = 64;

/// Moves the summary's IDs to its shelf.
pub(crate) fn shelve(step: &mut Step, summary: &mut Summary) {
    let mut ids = std::mem::take(&mut summary.ids);
    ids.sort_unstable_by_key(|(key, _)| (key.bucket, u128::from_be_bytes(key.fingerprint.0)));
    let may_annex = ids.len() >= ANNEX_IDS;
    for ids in ids.chunk_by(|a, b| a.0.bucket == b.0.bucket).flat_map(|ids| ids.chunks(IDS_PER_LIST)) {
        let Some(bucket) = ids[0].0.bucket else {
            for (key, seen) in ids {
                let key = step.shelf_key(summary, Kind::Named).bytes(&key.fingerprint.0);
                step.put(key, seen);
            }
            continue;
        };
        let mut list = Vec::with_capacity(ids.len() * PACKED_BYTES);
        for (key, seen) in ids {
            encode_into(&(key.fingerprint, seen), &mut list);
        }
        let kind = if may_annex && ids.len() > IDS_PER_ROW { Kind::Annexed } else { Kind::Automatic };
        let serial = [step.state.step, step.changes.len() as u64].map(u64::to_be_bytes);
        let key = step.shelf_key(summary, kind).number(bucket.0).bytes(serial.as_flattened());
        if kind == Kind::Annexed {
            mark("store.ids_annexed");
            let run = Run { time: Time(0), count: ids.len() as u32, writes: list.into() };
            let mut extent = Extent::of(&run, 0, Pos(0));
            step.annex(&mut extent, &run.writes);
            step.put(key, &[extent][..]);
        } else {
            step.changes.insert(key.0, Some(list));
        }
        summary.last_shelved_bucket = summary.last_shelved_bucket.max(Some(bucket));
    }
}

/// The packed IDs that a row of either kind stands for.
fn list(disk: &Disk, key: &[u8], row: &[u8]) -> Result<Bytes> {
    match Key::on_shelf(key) {
        Some((_, Kind::Annexed)) => Ok(decode::<(u32, Extent)>(row)?.1.read(disk)?.writes),
        _ => Ok(Bytes::copy_from_slice(row)),
    }
}

/// Adds the automatic IDs that a row stands for, and returns their packed length.
pub(crate) fn unpack(disk: &Disk, key: &[u8], row: &[u8], ids: &mut Vec<(IdKey, Seen)>) -> Result<usize> {
    let (_shelf_key, bucket, _serial): ([u8; Key::SHELF_BYTES], [u8; 8], [u8; 16]) = decode(key)?;
    let (bucket, list) = (Some(Bucket(u64::from_be_bytes(bucket))), list(disk, key, row)?);
    for packed in list.chunks(PACKED_BYTES) {
        let (fingerprint, seen) = decode(packed)?;
        ids.push((IdKey { bucket, fingerprint }, seen));
    }
    Ok(list.len())
}

/// Visits the rows of both kinds in those buckets.
fn scan_buckets(
    view: &dyn View,
    shelf: Shelf,
    buckets: RangeInclusive<u64>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    [Kind::Annexed, Kind::Automatic].into_iter().try_for_each(|kind| {
        let key = Key::shelf(shelf, kind);
        rows::scan(view, key.clone().number(*buckets.start()), key.number(*buckets.end()).last(), &mut visit)
    })
}

/// The automatic IDs in the buckets from `horizon` on.
pub(crate) fn recent(
    disk: &Disk,
    view: &dyn View,
    summary: &Summary,
    horizon: Bucket,
) -> Result<Vec<(IdKey, Seen)>> {
    let mut ids = Vec::new();
    if let Some(shelf) = summary.shelf
        && summary.last_shelved_bucket >= Some(horizon)
    {
        scan_buckets(view, shelf, horizon.0..=u64::MAX, |key, row| {
            unpack(disk, key, row, &mut ids).map(|_| go_on_if(true))
        })?;
    }
    ids.extend(summary.ids.iter().filter(|(key, _)| key.bucket >= Some(horizon)));
    // An unfinished copy of remains may have left IDs of entries that are not here yet.
    ids.retain(|(_, seen)| seen.seq <= summary.tree.size());
    Ok(ids)
}

/// What the index knows of each ID, in the order of `keys`.
pub fn find_ids(disk: &Disk, ns: NsId, keys: &[IdKey]) -> Result<Vec<Option<Seen>>> {
    extent::with_view(disk, |view| {
        let summary = Summary::read(view, ns)?;
        let in_summary = |key| summary.ids.iter().find(|(held, _)| held == key).map(|(_, seen)| *seen);
        let mut found: Vec<Option<Seen>> = keys.iter().map(in_summary).collect();
        let Some(shelf) = summary.shelf else { return Ok(found) };

        let mut by_bucket: BTreeMap<Bucket, Vec<(Fingerprint, &mut Option<Seen>)>> = BTreeMap::new();
        for (key, seen) in keys.iter().zip(&mut found).filter(|(_, seen)| seen.is_none()) {
            match key.bucket {
                None => *seen = rows::get(view, Key::shelf(shelf, Kind::Named).bytes(&key.fingerprint.0))?,
                Some(_) if key.bucket > summary.last_shelved_bucket => {}
                Some(bucket) => by_bucket.entry(bucket).or_default().push((key.fingerprint, seen)),
            }
        }
        for (Bucket(bucket), mut wanted) in by_bucket {
            scan_buckets(view, shelf, bucket..=bucket, |key, row| {
                search(&list(disk, key, row)?, &mut wanted)
            })?;
        }
        Ok(found.into_iter().map(|seen| seen.filter(|seen| seen.seq <= summary.tree.size())).collect())
    })
}

/// Fills in those that the list holds, and goes on if any is still wanted.
fn search(list: &[u8], wanted: &mut [(Fingerprint, &mut Option<Seen>)]) -> Result<ControlFlow<()>> {
    let (packed, _) = list.as_chunks::<PACKED_BYTES>();
    for (Fingerprint(wanted), seen) in &mut *wanted {
        if let Ok(at) = packed.binary_search_by(|packed| packed[..wanted.len()].cmp(wanted)) {
            **seen = Some(decode(&packed[at][wanted.len()..])?);
        }
    }
    Ok(go_on_if(wanted.iter().any(|(_, seen)| seen.is_none())))
}
