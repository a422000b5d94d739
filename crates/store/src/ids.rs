//! The IDs of saved writes. They are searched where they lie, and never loaded.
//!
//! An ID is a row of its own, which the index's filters can rule out. A busy namespace's automatic IDs
//! are too many for that, and seldom asked for. So an update sorts those of one bucket into a list in
//! the annex, where it is written once, and a row holds only the list's pages and its filter.

use crate::census::Census;
use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::varint::Varint;
use crate::walk::Listed;
use crate::{Disk, Extent, Pos, Result, extent, filter};
use keelway_format::{Bucket, Fingerprint, IdKey, NsId, Run, Seen, Time, decode, encode_into};
use keelway_marks::mark;

/// A fingerprint and a [`Seen`], as the annex holds them.
pub(crate) const PACKED_BYTES: usize = 48;
const IDS_PER_LIST: usize = 16_384;
/// A search reads one page of a list.
const IDS_PER_PAGE: usize = 128;
/// A longer list goes to the annex.
const IDS_IN_ROWS: usize = 10;
/// An update with fewer IDs for a namespace does not pay for a flush of the annex.
const ANNEX_IDS: usize = 64;

pub(crate) fn row_key(shelf: Shelf, id: &IdKey) -> Key {
    match id.bucket {
        None => Key::shelf(shelf, Kind::Named).bytes(&id.fingerprint.0),
        Some(bucket) => Key::shelf(shelf, Kind::Automatic).number(bucket.0).bytes(&id.fingerprint.0),
    }
}

pub(crate) fn seen_in(row: &[u8]) -> Result<Seen> {
    let (Varint(seq), content) = decode(row)?;
    Ok(Seen { seq, content })
}

/// The halves of a fingerprint. Lists are sorted by the first, and filtered by the second.
fn halves(fingerprint: &[u8]) -> [u64; 2] {
    let (halves, _) = fingerprint.as_chunks();
    [u64::from_be_bytes(halves[0]), u64::from_be_bytes(halves[1])]
}

/// Gives each ID a row.
pub(crate) fn put_rows(step: &mut Step, shelf: Shelf, ids: &[(IdKey, Seen)]) {
    for (id, seen) in ids {
        step.put(row_key(shelf, id), &(Varint(seen.seq), seen.content));
    }
}

/// Moves the summary's IDs to its shelf.
pub(crate) fn shelve(step: &mut Step, summary: &mut Summary, shelf: Shelf) -> Result<()> {
    let mut ids = std::mem::take(&mut summary.ids);
    ids.sort_unstable_by_key(|(key, _)| (key.bucket, u128::from_be_bytes(key.fingerprint.0)));
    if let named @ [_, ..] = &ids[..ids.partition_point(|(key, _)| key.bucket.is_none())] {
        Census::add(step, shelf, named)?;
    }
    let may_annex = ids.len() >= ANNEX_IDS;
    for ids in ids.chunk_by(|a, b| a.0.bucket == b.0.bucket).flat_map(|ids| ids.chunks(IDS_PER_LIST)) {
        let after = Bucket(ids[0].0.bucket.map_or(0, |bucket| bucket.0.saturating_add(1)));
        summary.shelved_until = summary.shelved_until.max(after);
        let Some(bucket) = ids[0].0.bucket.filter(|_| may_annex && ids.len() > IDS_IN_ROWS) else {
            put_rows(step, shelf, ids);
            continue;
        };
        mark("store.ids_annexed");
        summary.annexed_until = summary.annexed_until.max(after);
        let mut list = Vec::with_capacity(ids.len() * PACKED_BYTES);
        ids.iter().for_each(|(key, seen)| encode_into(&(key.fingerprint, seen), &mut list));
        let serial = [step.state.step, step.changes.len() as u64].map(u64::to_be_bytes);
        let row = list_row(list.into(), |page, bytes| step.annex(page, bytes));
        step.put(Key::shelf(shelf, Kind::Annexed).number(bucket.0).bytes(serial.as_flattened()), &row);
    }
    Ok(())
}

/// The row for a sorted list, whose pages `place` must each give a place. A page's `first` is the
/// first half of its last fingerprint.
pub(crate) fn list_row(list: bytes::Bytes, mut place: impl FnMut(&mut Extent, &[u8])) -> Listed {
    let mut row = Listed::default();
    for bytes in list.chunks(IDS_PER_PAGE * PACKED_BYTES) {
        let (ids, _) = bytes.as_chunks::<PACKED_BYTES>();
        let run = Run { time: Time(0), count: ids.len() as u32, writes: list.slice_ref(bytes) };
        let mut page = Extent::of(&run, ids.last().map_or(0, |last| halves(last)[0]), Pos(0));
        place(&mut page, bytes);
        row.extents.push(page);
    }
    filter::build(list.as_chunks::<PACKED_BYTES>().0.iter().map(|id| halves(id)[1]), &mut row.filter);
    row
}

/// The IDs in a list of that bucket.
pub(crate) fn unpack(list: &[u8], bucket: Bucket) -> Result<Vec<(IdKey, Seen)>> {
    let unpack = |packed| {
        decode(packed).map(|(fingerprint, seen)| (IdKey { bucket: Some(bucket), fingerprint }, seen))
    };
    Ok(list.chunks(PACKED_BYTES).map(unpack).collect::<Result<_, _>>()?)
}

/// The IDs that a row on a shelf stands for.
pub(crate) fn in_row(disk: &Disk, kind: Kind, key: &[u8], row: &[u8]) -> Result<Vec<(IdKey, Seen)>> {
    let rest = &key[Key::SHELF_BYTES..];
    if kind == Kind::Named {
        return Ok(vec![(IdKey { bucket: None, fingerprint: decode(rest)? }, seen_in(row)?)]);
    }
    let (bucket, fingerprint): ([u8; 8], Fingerprint) = decode(rest)?;
    let bucket = Bucket(u64::from_be_bytes(bucket));
    if kind == Kind::Automatic {
        return Ok(vec![(IdKey { bucket: Some(bucket), fingerprint }, seen_in(row)?)]);
    }
    let mut ids = Vec::new();
    for page in extent::read_all(disk, &decode::<Listed>(row)?.extents)? {
        ids.extend(unpack(&page.writes, bucket)?);
    }
    Ok(ids)
}

/// What the index knows of each ID, in the order of `ids`.
pub fn find_ids(disk: &Disk, ns: NsId, ids: &[IdKey]) -> Result<Vec<Option<Seen>>> {
    extent::with_view(disk, |view| {
        let summary = Summary::read(view, ns)?;
        let in_summary = |id| summary.ids.iter().find(|(held, _)| held == id).map(|(_, seen)| *seen);
        let mut found: Vec<Option<Seen>> = ids.iter().map(in_summary).collect();
        let Some(shelf) = summary.shelf else { return Ok(found) };

        let may_be_shelved = |(id, seen): &(&IdKey, &mut Option<Seen>)| {
            seen.is_none() && id.bucket.is_none_or(|bucket| bucket < summary.shelved_until)
        };
        let mut wanted: Vec<_> = ids.iter().zip(&mut found).filter(may_be_shelved).collect();
        // The order of their rows.
        wanted.sort_by_cached_key(|(id, _)| (id.bucket.is_none(), id.bucket, halves(&id.fingerprint.0)));
        let keys: Vec<Key> = wanted.iter().map(|(id, _)| row_key(shelf, id)).collect();
        for ((_, seen), row) in wanted.iter_mut().zip(rows::get_many(view, &keys)?) {
            **seen = row.as_deref().map(seen_in).transpose()?;
        }
        wanted.retain(|(_, seen)| seen.is_none());
        for wanted in wanted.chunk_by_mut(|a, b| a.0.bucket == b.0.bucket) {
            if let Some(bucket) = wanted[0].0.bucket.filter(|bucket| *bucket < summary.annexed_until) {
                let first = Key::shelf(shelf, Kind::Annexed).number(bucket.0);
                rows::scan(view, first.clone(), first.last(), |_, row| {
                    search(disk, &decode(row)?, wanted).map(|()| go_on_if(true))
                })?;
            }
        }
        // An unfinished copy of remains may have left IDs of entries that are not here yet.
        Ok(found.into_iter().map(|seen| seen.filter(|seen| seen.seq <= summary.tree.size())).collect())
    })
}

/// Fills in those that the list holds.
fn search(disk: &Disk, list: &Listed, wanted: &mut [(&IdKey, &mut Option<Seen>)]) -> Result<()> {
    for (IdKey { fingerprint: Fingerprint(fingerprint), .. }, seen) in wanted {
        let [order, hash] = halves(fingerprint);
        if seen.is_some() || !filter::may_hold(&list.filter, hash) {
            continue;
        }
        // Fingerprints that share their first half can lie on both sides of a page's end.
        for page in &list.extents[list.extents.partition_point(|page| page.first < order)..] {
            let bytes = page.read(disk)?.writes;
            let (packed, _) = bytes.as_chunks::<PACKED_BYTES>();
            if let Ok(at) = packed.binary_search_by(|packed| packed[..fingerprint.len()].cmp(fingerprint)) {
                **seen = Some(decode(&packed[at][fingerprint.len()..])?);
            }
            if page.first > order {
                break;
            }
        }
    }
    Ok(())
}
