//! Makes a table from rows in order.

use super::block::Builder;
use super::table::{self, Folder, Meta, Place, Table};
use crate::{Pos, Result, Segment, filter};
use keelway_format::{encode, encode_into};
use std::sync::Arc;

const BLOCK_BYTES: usize = 4096;
const BLOCKS_PER_PART: usize = 64;

pub(super) struct Writer {
    folder: Arc<Folder>,
    is_for_files: bool,
    block_bytes: usize,
    rows: Builder,
    /// The blocks of the part in the making, and the hashes of their keys.
    list: Builder,
    hashes: Vec<u64>,
    root: Vec<(Vec<u8>, Place)>,
    meta: Meta,
    /// The end of the last segment, which is not written yet. For a table in memory, all of it.
    unwritten: Vec<u8>,
}

/// Hands out the numbers of new files.
pub(super) struct Numbers(pub Segment);

impl Writer {
    /// `bytes` is about what it will hold in memory at most.
    pub fn new(folder: Arc<Folder>, is_for_files: bool, bytes: usize) -> Self {
        // Tests have small segments, and so get many blocks and parts.
        let block_bytes = BLOCK_BYTES.min(folder.files.segment_bytes() as usize / 64);
        let (rows, list, hashes, root, meta) = Default::default();
        let unwritten = Vec::with_capacity(bytes);
        Self { folder, is_for_files, block_bytes, rows, list, hashes, root, meta, unwritten }
    }

    /// The files that it has begun.
    pub fn segments(&self) -> impl Iterator<Item = (Segment, u32)> {
        self.meta.segments.iter().copied().filter(|(_, len)| *len > 0)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len()
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>, numbers: &mut Numbers) -> Result<()> {
        if self.rows.bytes.len() + value.map_or(0, <[u8]>::len) > self.block_bytes {
            self.end_block(numbers)?;
        }
        self.rows.push(key, value);
        self.hashes.push(table::hash(key));
        self.meta.rows += 1;
        self.meta.tombstones += u64::from(value.is_none());
        Ok(())
    }

    fn end_block(&mut self, numbers: &mut Numbers) -> Result<()> {
        if self.rows.rows == 0 {
            return Ok(());
        }
        let mut rows = std::mem::take(&mut self.rows);
        let place = self.append(&rows.bytes, numbers)?;
        self.list.push(&rows.last_key, Some(&encode(&place)));
        rows.clear();
        self.rows = rows;
        if self.list.rows == BLOCKS_PER_PART { self.end_part(numbers) } else { Ok(()) }
    }

    fn end_part(&mut self, numbers: &mut Numbers) -> Result<()> {
        if self.list.rows > 0 {
            let mut bytes = Vec::with_capacity(self.list.bytes.len() + 2 * self.hashes.len());
            encode_into(&self.list.bytes, &mut bytes);
            filter::build(self.hashes.drain(..), &mut bytes);
            let place = self.append(&bytes, numbers)?;
            self.root.push((self.list.last_key.clone(), place));
            self.list.clear();
        }
        Ok(())
    }

    fn append(&mut self, bytes: &[u8], numbers: &mut Numbers) -> Result<Place> {
        let mut place = Place { at: Pos(self.meta.bytes), len: bytes.len() as u32, crc: 0 };
        if self.is_for_files {
            let room = self.folder.files.segment_bytes() as usize;
            let fits = |(_, len): &(Segment, u32)| *len as usize + self.unwritten.len() + bytes.len() < room;
            if !self.meta.segments.last().is_some_and(fits) {
                self.end_segment()?;
                numbers.0 = numbers.0.next();
                self.meta.segments.push((numbers.0, 0));
            }
            let (segment, len) = self.meta.segments[self.meta.segments.len() - 1];
            (place.at, place.crc) = (segment.at(len + self.unwritten.len() as u32), crc32fast::hash(bytes));
        }
        self.unwritten.extend_from_slice(bytes);
        self.meta.bytes += bytes.len() as u64;
        Ok(place)
    }

    /// Makes the finished blocks durable, if they are for files.
    pub fn write(&mut self) -> Result<()> {
        if let Some((segment, len)) = self.meta.segments.last_mut().filter(|_| !self.unwritten.is_empty()) {
            match *len {
                0 => self.folder.files.create(*segment, &self.unwritten)?,
                offset => self.folder.files.write(*segment, offset, &self.unwritten)?,
            }
            *len += self.unwritten.len() as u32;
            self.unwritten.clear();
        }
        Ok(())
    }

    fn end_segment(&mut self) -> Result<()> {
        let has_grown = self.meta.segments.last().is_some_and(|(_, len)| *len > 0);
        self.write()?;
        match self.meta.segments.last().filter(|_| has_grown) {
            Some(&(segment, len)) => self.folder.files.truncate(segment, len),
            None => Ok(()),
        }
    }

    pub fn finish(mut self, numbers: &mut Numbers) -> Result<Table> {
        self.end_block(numbers)?;
        self.end_part(numbers)?;
        self.meta.root = self.append(&encode(&self.root), numbers)?;
        self.end_segment()?;
        let memory = (!self.is_for_files).then(|| self.unwritten.into());
        Table::open(self.meta, self.folder, memory)
    }
}
