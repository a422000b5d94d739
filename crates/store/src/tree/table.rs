//! A sorted run of rows that never changes, in memory or in files.
//!
//! Its root lists its parts, and each part lists up to 64 blocks and has a filter of their keys. Every
//! such reference carries the checksum of what it points to, from the manifest down. So a file that is
//! damaged, older or another's fails as soon as it is read.

use super::block::{Rows, malformed};
use crate::{Files, Pos, Result, Segment, StoreError, filter};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::decode;
use std::borrow::Cow;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// Parts stay in memory once they are read, up to this many segments' worth. That is 256 MiB, or the filters
/// of about 125 million rows. Past that, a search reads a part of each large table from its file.
const KEPT_SEGMENTS: usize = 4;

/// Some bytes of a table, and their CRC-32.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Place {
    pub at: Pos,
    pub len: u32,
    pub crc: u32,
}

/// What the manifest says of a table.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Meta {
    pub root: Place,
    /// With their lengths. A table in memory has none.
    pub segments: Vec<(Segment, u32)>,
    pub bytes: u64,
    /// Tombstones included.
    pub rows: u64,
    pub tombstones: u64,
}

impl Meta {
    pub fn is_possible(&self) -> bool {
        let held_bytes: u64 = self.segments.iter().map(|(_, len)| u64::from(*len)).sum();
        self.tombstones <= self.rows && self.rows <= self.bytes && self.bytes <= held_bytes
    }
}

/// What all the tables of one tree share.
pub(super) struct Folder {
    pub files: Arc<dyn Files>,
    pub kept_bytes: AtomicUsize,
    /// None if nothing may be mended.
    pub has_mended: Option<AtomicBool>,
}

impl Folder {
    pub fn new(files: Arc<dyn Files>) -> Self {
        Self { files, kept_bytes: 0.into(), has_mended: None }
    }

    /// What was written with checksum `crc`, given the bytes that were read.
    pub fn checked(&self, bytes: Bytes, crc: u32) -> Option<Bytes> {
        if crc32fast::hash(&bytes) == crc {
            return Some(bytes);
        }
        let has_mended = self.has_mended.as_ref()?;
        super::mend::mend(&bytes, crc).inspect(|_| has_mended.store(true, Relaxed))
    }
}

pub(super) struct Table {
    pub meta: Meta,
    folder: Arc<Folder>,
    pub memory: Option<Bytes>,
    /// The start of each part's last key, as a number. Most searches of the root need no more.
    prefixes: Vec<u128>,
    /// Each part's last key and place.
    root: Vec<(Vec<u8>, Place)>,
    kept: Vec<OnceLock<Part>>,
}

#[derive(Clone)]
pub(super) struct Part {
    /// A block whose rows are the last key and the place of each block of rows.
    pub blocks: Bytes,
    filter: Bytes,
}

/// A key to look for, and what has been found.
pub(super) struct Search<'a> {
    key: &'a [u8],
    prefix: u128,
    hash: u64,
    /// The newest row for the key, which may be a tombstone.
    pub found: Option<Option<Vec<u8>>>,
}

impl<'a> Search<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, prefix: prefix(key), hash: hash(key), found: None }
    }
}

pub(super) fn hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

fn prefix(key: &[u8]) -> u128 {
    let (mut bytes, len) = ([0; 16], key.len().min(16));
    bytes[..len].copy_from_slice(&key[..len]);
    u128::from_be_bytes(bytes)
}

impl Table {
    /// `memory` holds the table's bytes, unless files do.
    pub fn open(meta: Meta, folder: Arc<Folder>, memory: Option<Bytes>) -> Result<Self> {
        let (prefixes, root, kept) = Default::default();
        let mut table = Self { meta, folder, memory, prefixes, root, kept };
        table.root = decode(&table.read(table.meta.root)?)?;
        table.prefixes = table.root.iter().map(|(key, _)| prefix(key)).collect();
        table.kept.resize_with(table.root.len(), OnceLock::new);
        Ok(table)
    }

    pub fn is_in_memory(&self) -> bool {
        self.memory.is_some()
    }

    pub fn parts(&self) -> usize {
        self.root.len()
    }

    fn read(&self, Place { at, len, crc }: Place) -> Result<Bytes> {
        if let Some(memory) = &self.memory {
            let bytes = memory.get(at.0 as usize..).and_then(|rest| rest.get(..len as usize));
            return bytes.map(|bytes| memory.slice_ref(bytes)).ok_or_else(malformed);
        }
        let bytes = self.folder.files.read(at.segment(), at.offset(), len)?;
        bytes.and_then(|bytes| self.folder.checked(bytes, crc)).ok_or_else(|| {
            let (offset, file) = (at.offset(), at.segment());
            StoreError::Damaged(format!("the index fails its checksum at byte {offset} of its file {file}"))
        })
    }

    /// The block that the present row of a part's list points to.
    pub fn block(&self, list: &Rows) -> Result<Bytes> {
        self.read(decode(list.value().unwrap_or_default())?)
    }

    /// The first part whose last key is not below `key`.
    pub fn part_for(&self, key: &[u8]) -> usize {
        self.part_by_prefix(key, prefix(key))
    }

    #[inline]
    fn part_by_prefix(&self, key: &[u8], prefix: u128) -> usize {
        let first = self.prefixes.partition_point(|last| *last < prefix);
        if self.prefixes.get(first) != Some(&prefix) {
            return first;
        }
        first + self.root[first..].partition_point(|(last, _)| **last < *key)
    }

    /// With `keep`, the part stays in memory if there is room.
    #[inline]
    pub fn part(&self, number: usize, keep: bool) -> Result<Cow<'_, Part>> {
        match self.kept[number].get() {
            Some(part) => Ok(Cow::Borrowed(part)),
            None => self.read_part(number, keep),
        }
    }

    fn read_part(&self, number: usize, keep: bool) -> Result<Cow<'_, Part>> {
        let bytes = self.read(self.root[number].1)?;
        let mut rest = &bytes[..];
        let list = u32::deserialize(&mut rest).ok().and_then(|len| rest.split_off(..len as usize));
        let list = list.ok_or_else(|| StoreError::Damaged("a part of the index is malformed".into()))?;
        let part = Part { blocks: bytes.slice_ref(list), filter: bytes.slice_ref(rest) };
        let kept_bytes = &self.folder.kept_bytes;
        let segment_bytes = self.folder.files.segment_bytes() as usize;
        // A small table keeps its parts regardless, since they are few and the most often searched.
        let is_small = self.meta.bytes <= segment_bytes as u64 / 2;
        if !keep || (!is_small && kept_bytes.load(Relaxed) >= KEPT_SEGMENTS * segment_bytes) {
            return Ok(Cow::Owned(part));
        }
        Ok(Cow::Borrowed(self.kept[number].get_or_init(|| {
            kept_bytes.fetch_add(part.len(), Relaxed);
            part
        })))
    }

    /// Looks for the keys that no newer table has had. They must be in order, so that neighbours share a read.
    pub fn find(&self, mut searches: &mut [Search]) -> Result<()> {
        while let Some(first) = searches.first() {
            let number = self.part_by_prefix(first.key, first.prefix);
            let Some(&prefix) = self.prefixes.get(number) else { break };
            let is_within = |search: &&Search| {
                search.prefix < prefix || (search.prefix == prefix && *search.key <= *self.root[number].0)
            };
            let within;
            (within, searches) = searches.split_at_mut(searches.iter().take_while(is_within).count());
            if within.iter().any(|search| search.found.is_none()) {
                self.find_in(&*self.part(number, true)?, within)?;
            }
        }
        Ok(())
    }

    fn find_in(&self, part: &Part, searches: &mut [Search]) -> Result<()> {
        let mut open: Option<(Rows, Rows)> = None;
        for search in searches {
            if search.found.is_some() || !filter::may_hold(&part.filter, search.hash) {
                continue;
            }
            let is_first = open.is_none();
            let (list, rows) = open.get_or_insert_default();
            if is_first {
                list.reset(part.blocks.clone());
            }
            if is_first || list.key() < search.key {
                list.seek(search.key)?;
                rows.reset(self.block(list)?);
            }
            rows.seek(search.key)?;
            if rows.key() == search.key {
                search.found = Some(rows.value().map(<[u8]>::to_vec));
            }
        }
        Ok(())
    }
}

impl Part {
    fn len(&self) -> usize {
        self.blocks.len() + self.filter.len()
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.folder
            .kept_bytes
            .fetch_sub(self.kept.iter().filter_map(OnceLock::get).map(Part::len).sum(), Relaxed);
    }
}
