//! The IDs of saved writes.
//!
//! Automatic IDs are many and seldom asked for, so an update packs those of one bucket into one
//! sorted row. A named ID is looked up before every use, and is nearly always absent, so it has a
//! row of its own, which the index's filters can rule out.

use crate::rows::{self, Key, Kind, Shelf, Step, Summary, go_on_if};
use crate::{Disk, Result, View};
use keelway_format::{Bucket, Fingerprint, IdKey, NsId, Seen, decode, encode_into};
use std::collections::BTreeMap;

/// A fingerprint and a [`Seen`].
const PACKED_BYTES: usize = 48;
const IDS_PER_ROW: usize = 16_384;

/// Moves the summary's IDs to its shelf.
pub(crate) fn shelve(step: &mut Step, summary: &mut Summary) {
    let mut ids = std::mem::take(&mut summary.ids);
    ids.sort_unstable_by_key(|(key, _)| *key);
    for ids in ids.chunk_by(|a, b| a.0.bucket == b.0.bucket).flat_map(|ids| ids.chunks(IDS_PER_ROW)) {
        let Some(bucket) = ids[0].0.bucket else {
            for (key, seen) in ids {
                let key = step.shelf_key(summary, Kind::Named).bytes(&key.fingerprint.0);
                step.put(key, seen);
            }
            continue;
        };
        let mut row = Vec::with_capacity(ids.len() * PACKED_BYTES);
        for (key, seen) in ids {
            encode_into(&(key.fingerprint, seen), &mut row);
        }
        let key = step.shelf_key(summary, Kind::Automatic).number(bucket.0).number(ids[0].1.seq);
        step.changes.insert(key.0, Some(row));
        summary.last_shelved_bucket = summary.last_shelved_bucket.max(Some(bucket));
    }
}

/// The IDs in a row of automatic ones.
pub(crate) fn unpack(key: &[u8], row: &[u8], ids: &mut Vec<(IdKey, Seen)>) -> Result<()> {
    let (_shelf_key, bucket, _serial): ([u8; Key::SHELF_BYTES], [u8; 8], [u8; 8]) = decode(key)?;
    let bucket = Some(Bucket(u64::from_be_bytes(bucket)));
    for packed in row.chunks(PACKED_BYTES) {
        let (fingerprint, seen) = decode(packed)?;
        ids.push((IdKey { bucket, fingerprint }, seen));
    }
    Ok(())
}

/// The automatic IDs in the buckets from `horizon` on.
pub(crate) fn recent(view: &dyn View, summary: &Summary, horizon: Bucket) -> Result<Vec<(IdKey, Seen)>> {
    let mut ids = Vec::new();
    if let Some(shelf) = summary.shelf
        && summary.last_shelved_bucket >= Some(horizon)
    {
        let key = Key::shelf(shelf, Kind::Automatic);
        rows::scan(view, key.clone().number(horizon.0), key.last(), |key, row| {
            unpack(key, row, &mut ids).map(|()| go_on_if(true))
        })?;
    }
    ids.extend(summary.ids.iter().filter(|(key, _)| key.bucket >= Some(horizon)));
    ids.retain(|(_, seen)| seen.seq <= summary.tree.size());
    Ok(ids)
}

/// What the index knows of each ID, in the order of `keys`.
pub fn find_ids(disk: &Disk, ns: NsId, keys: &[IdKey]) -> Result<Vec<Option<Seen>>> {
    let view = disk.index.view()?;
    let summary = Summary::read(&*view, ns)?;
    let in_summary = |key| summary.ids.iter().find(|(held, _)| held == key).map(|(_, seen)| *seen);
    let mut found: Vec<Option<Seen>> = keys.iter().map(in_summary).collect();
    let Some(shelf) = summary.shelf else { return Ok(found) };

    let mut by_bucket: BTreeMap<Bucket, Vec<(Fingerprint, &mut Option<Seen>)>> = BTreeMap::new();
    for (key, seen) in keys.iter().zip(&mut found).filter(|(_, seen)| seen.is_none()) {
        match key.bucket {
            None => *seen = rows::get(&*view, Key::shelf(shelf, Kind::Named).bytes(&key.fingerprint.0))?,
            Some(_) if key.bucket > summary.last_shelved_bucket => {}
            Some(bucket) => by_bucket.entry(bucket).or_default().push((key.fingerprint, seen)),
        }
    }
    for (bucket, mut wanted) in by_bucket {
        find_in_bucket(&*view, shelf, bucket, &mut wanted)?;
    }
    Ok(found.into_iter().map(|seen| seen.filter(|seen| seen.seq <= summary.tree.size())).collect())
}

fn find_in_bucket(
    view: &dyn View,
    shelf: Shelf,
    bucket: Bucket,
    wanted: &mut [(Fingerprint, &mut Option<Seen>)],
) -> Result<()> {
    let key = Key::shelf(shelf, Kind::Automatic).number(bucket.0);
    rows::scan(view, key.clone(), key.last(), |_, row| {
        let (packed, _) = row.as_chunks::<PACKED_BYTES>();
        for (Fingerprint(wanted), seen) in &mut *wanted {
            if let Ok(at) = packed.binary_search_by(|packed| packed[..wanted.len()].cmp(wanted)) {
                **seen = Some(decode(&packed[at][wanted.len()..])?);
            }
        }
        Ok(go_on_if(wanted.iter().any(|(_, seen)| seen.is_none())))
    })
}
