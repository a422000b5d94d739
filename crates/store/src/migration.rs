//! Converts the index's rows from the form that versions 0.1.0 and 0.2.0 wrote.
//!
//! It reads the old index, the journal and the annex, and writes only the new index. So it can be
//! stopped at any point, and begun again with an empty one.

use crate::rows::{self, Key, Kind, Shelf, State, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Extent, Pos, Result, Segment, StoreError, View, ids};
use borsh::BorshDeserialize;
use keelway_format::{Bucket, Entry, Fingerprint, Frontier, IdKey, Seen, Seq, Time, decode};
use std::collections::BTreeMap;

/// The table in which each write put a row and deleted the one before.
const LINKS: u8 = b'b';
const WRITE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, BorshDeserialize)]
struct OldExtent {
    first: Seq,
    count: u32,
    time: Time,
    at: Pos,
    len: u32,
    crc: u32,
}

#[derive(BorshDeserialize)]
struct OldSummary {
    time: Time,
    tree: Frontier,
    trimmed: Frontier,
    bytes: u64,
    shelf: Option<Shelf>,
    has_shelved_policy: bool,
    last_shelved_bucket: Option<Bucket>,
    extents: Vec<OldExtent>,
    ids: Vec<(IdKey, Seen)>,
    policy: Vec<Entry>,
}

struct Migration<'a> {
    old: &'a dyn View,
    step: Step<'a>,
    /// The length of the old rows that `step` holds.
    bytes: usize,
    links: usize,
    /// For each segment, the bytes that the old index counts as in use, less those of the extents so far.
    unfound: BTreeMap<Segment, i64>,
}

/// Fills the empty index of `disk` with the rows of `old`, durably.
///
/// The old index could lose rows unnoticed, so this refuses one whose rows do not add up.
pub fn migrate(old: &dyn View, disk: &Disk) -> Result<()> {
    let lost = || StoreError::Damaged("the index has lost some of its rows".into());
    let state = State::find(old)?.ok_or_else(lost)?;
    let step = Step::new(disk, disk.index.view()?, state);
    let mut migration = Migration { old, step, bytes: 0, links: 0, unfound: BTreeMap::new() };
    rows::scan(old, Key::state(), Key(vec![u8::MAX]), |key, row| {
        migration.convert(key, row)?;
        migration.bytes += key.len() + row.len();
        if migration.bytes >= WRITE_BYTES {
            migration.write(false)?;
        }
        Ok(go_on_if(true))
    })?;
    if migration.links != 1 || migration.unfound.values().any(|bytes| *bytes != 0) {
        return Err(lost());
    }
    migration.step.put(Key::state(), &migration.step.state.clone());
    migration.step.put(Key::migrated(), &true);
    migration.write(true)
}

/// Whether the folder came straight from 0.1.0 or 0.2.0, so that none of its batches is of 0.3.0.
pub fn skipped_0_3(disk: &Disk) -> Result<bool> {
    Ok(disk.index.view()?.get(&Key::migrated().0)?.is_some())
}

impl Migration<'_> {
    fn write(&mut self, sync: bool) -> Result<()> {
        let index = &self.step.disk.index;
        self.bytes = 0;
        index.write(std::mem::take(&mut self.step.changes), sync)?;
        while index.needs_tending() {
            index.tend()?;
        }
        Ok(())
    }

    fn convert(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        let same_key = Key(key.into());
        match Key::on_shelf(key) {
            Some((_, Kind::Extents)) => {
                let extents = self.extents(decode(row)?);
                self.step.put(same_key, &extents);
            }
            Some((_, Kind::Annexed)) => {
                let (_, list): (u32, OldExtent) = decode(row)?;
                let list = self.extents(vec![list])[0];
                let mut at = list.at;
                let place = |page: &mut Extent, _: &[u8]| (page.at, at) = (at, at.plus(page.len));
                self.step.put(same_key, &ids::list_row(list.read(self.step.disk)?.writes, place));
            }
            Some((shelf, Kind::Automatic)) => {
                let (bucket, _serial): ([u8; 8], [u8; 16]) = decode(&key[Key::SHELF_BYTES..])?;
                ids::put_rows(&mut self.step, shelf, &ids::unpack(row, Bucket(u64::from_be_bytes(bucket)))?);
            }
            Some((shelf, Kind::Named)) => {
                let fingerprint: Fingerprint = decode(&key[Key::SHELF_BYTES..])?;
                ids::put_rows(&mut self.step, shelf, &[(IdKey { bucket: None, fingerprint }, decode(row)?)]);
            }
            _ if key.first() == Some(&LINKS) => self.links += 1,
            _ if key.starts_with(&Key::after_meta().0) => {
                let summary = self.summary(decode(row)?)?;
                self.step.put(same_key, &summary);
            }
            _ => {
                if key.first() == Key::live(Segment(0)).0.first() {
                    *self.unfound.entry(Segment(Key::number_in(key)?)).or_default() += decode::<i64>(row)?;
                }
                self.step.changes.insert(same_key.0, Some(row.into()));
            }
        }
        Ok(())
    }

    fn extents(&mut self, extents: Vec<OldExtent>) -> Vec<Extent> {
        let convert = |OldExtent { first, count, time, at, len, crc }| {
            *self.unfound.entry(at.segment()).or_default() -= i64::from(len);
            Extent { first, count, time, at, len, crc }
        };
        extents.into_iter().map(convert).collect()
    }

    fn summary(&mut self, mut old: OldSummary) -> Result<Summary> {
        let OldSummary { time, tree, trimmed, bytes, shelf, ids, .. } = old;
        // Any other namespace had a shelf, or held its policy entries in its summary.
        let mut is_tiny = shelf.is_none() && old.policy.is_empty();
        let until = Bucket(old.last_shelved_bucket.map_or(0, |last| last.0.saturating_add(1)));
        let (shelved_until, annexed_until, extents) = (until, until, self.extents(old.extents));
        let policy = Vec::new();
        let mut summary = Summary {
            time,
            data_time: time,
            tree,
            trimmed,
            bytes,
            shelf,
            shelved_until,
            annexed_until,
            policy,
            extents,
            ids,
        };
        // An old use of an invitation cannot be told from the entries, so it goes on a shelf.
        if is_tiny && summary.tree.size() > 1 {
            old.policy = summary.old_tiny_policy(self.step.disk)?;
            is_tiny = !old.policy.iter().any(|entry| entry.write.is_old_use());
        }
        if !is_tiny {
            let shelf = *summary.shelf.get_or_insert_with(|| self.step.new_shelf());
            if old.has_shelved_policy {
                let first = Key::shelf(shelf, Kind::Policy);
                rows::scan(self.old, first.clone(), first.last(), |key, _| {
                    Ok(go_on_if(summary.list_policy(u64::from_be_bytes(decode(&key[Key::SHELF_BYTES..])?))))
                })?;
            }
            summary.shelve_policy(&mut self.step, shelf, old.policy);
        }
        Ok(summary)
    }
}
