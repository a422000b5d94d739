//! The list of the tables in files. It is replaced whole, and only after they are durable, so a crash
//! can tear nothing that it names.

use super::mend::SEALED_CRC;
use super::table::{Folder, Meta, Table};
use crate::segment::{seal, unseal};
use crate::{Files, Result, Segment, StoreError};
use keelway_format::decode;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) const MANIFEST: Segment = Segment(0);

pub(super) struct Found {
    /// Oldest first.
    pub tables: Vec<Arc<Table>>,
    /// The files that no table has, with their lengths.
    pub orphans: Vec<(Segment, u32)>,
    pub last: Segment,
}

/// With no manifest, there are no tables.
pub(super) fn read(folder: &Arc<Folder>) -> Result<Found> {
    let mut files: BTreeMap<Segment, u32> = folder.files.list()?.into_iter().collect();
    let last = files.last_key_value().map_or(MANIFEST, |(last, _)| *last);
    let mut tables = Vec::new();
    if let Some(len) = files.remove(&MANIFEST) {
        let bytes = folder.files.read(MANIFEST, 0, len)?;
        let bytes = bytes.and_then(|bytes| folder.checked(bytes, SEALED_CRC)).unwrap_or_default();
        let damaged = || StoreError::Damaged("the index's list of tables fails its checksum".into());
        for meta in decode::<Vec<Meta>>(unseal(&bytes)?.ok_or_else(damaged)?)? {
            if !meta.is_possible() {
                return Err(StoreError::Damaged("the index's list of tables has an impossible count".into()));
            }
            let is_lost = |(file, len): &&(Segment, u32)| files.remove(file).is_none_or(|found| found < *len);
            if let Some((lost, _)) = meta.segments.iter().find(is_lost) {
                return Err(StoreError::Damaged(format!("the index's file {lost} is missing or too short")));
            }
            tables.push(Arc::new(Table::open(meta, folder.clone(), None)?));
        }
    }
    Ok(Found { tables, orphans: files.into_iter().collect(), last })
}

pub(super) fn write(files: &dyn Files, tables: &[Arc<Table>]) -> Result<()> {
    let stored = tables.iter().filter(|table| !table.is_in_memory());
    files.create(MANIFEST, &seal(&stored.map(|table| &table.meta).collect::<Vec<_>>()))
}
