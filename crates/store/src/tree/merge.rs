//! Makes one table out of several neighbours, a step at a time.

use super::cursor::Cursor;
use super::table::{Folder, Table};
use super::writer::{Numbers, Writer};
use crate::Result;
use std::sync::Arc;

/// A step reads up to this many times what it may write, since rows may drop out.
const READS_PER_WRITE: usize = 2;

pub(super) struct Merge {
    /// Oldest first.
    pub inputs: Vec<Arc<Table>>,
    /// About how much it has yet to read.
    pub left_bytes: u64,
    /// No table is older than these, so a tombstone has nothing left to hide.
    is_bottom: bool,
    cursor: Cursor,
    pub writer: Writer,
}

impl Merge {
    /// `piece_bytes` is how much to write to files at a time. With None, the result stays in memory.
    pub fn new(
        inputs: Vec<Arc<Table>>,
        is_bottom: bool,
        folder: Arc<Folder>,
        piece_bytes: Option<usize>,
    ) -> Result<Self> {
        let left_bytes = inputs.iter().map(|table| table.meta.bytes).sum();
        let held_bytes = piece_bytes.map_or(usize::MAX, |bytes| 2 * bytes).min(left_bytes as usize);
        let writer = Writer::new(folder, piece_bytes.is_some(), held_bytes);
        Ok(Self { cursor: Cursor::new(&inputs, &[], false)?, inputs, left_bytes, is_bottom, writer })
    }

    pub fn is_checkpoint(&self) -> bool {
        self.inputs.last().is_some_and(|table| table.is_in_memory())
    }

    /// Goes on until it has written a piece. Returns whether it has reached the end instead.
    pub fn step(&mut self, piece_bytes: usize, numbers: &mut Numbers) -> Result<bool> {
        let mut read_bytes = 0;
        while let Some((key, value)) = self.cursor.row() {
            if value.is_some() || !self.is_bottom {
                self.writer.push(key, value, numbers)?;
            }
            read_bytes += self.cursor.advance()?;
            let is_full = self.writer.unwritten_bytes() >= piece_bytes;
            if is_full || read_bytes / READS_PER_WRITE >= piece_bytes {
                self.left_bytes = self.left_bytes.saturating_sub(read_bytes as u64);
                return if is_full { self.writer.write().map(|()| false) } else { Ok(false) };
            }
        }
        Ok(true)
    }
}
