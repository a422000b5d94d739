//! Reads several tables as one, in order. Of the rows for one key it shows the newest.

use super::block::{Rows, malformed};
use super::table::Table;
use crate::Result;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

pub(super) struct Cursor {
    heap: BinaryHeap<Box<Reader>>,
    /// The key that it is leaving.
    passed: Vec<u8>,
}

/// A place at a row of one table.
struct Reader {
    table: Arc<Table>,
    /// Higher for a newer table.
    rank: usize,
    keeps_parts: bool,
    part: usize,
    list: Rows,
    rows: Rows,
}

impl Cursor {
    /// Starts at `from`. The tables are oldest first.
    pub fn new(tables: &[Arc<Table>], from: &[u8], keeps_parts: bool) -> Result<Self> {
        let mut readers = Vec::with_capacity(tables.len());
        for (rank, table) in tables.iter().enumerate() {
            let part = table.part_for(from);
            if part < table.parts() {
                let (mut list, mut rows) = (Rows::default(), Rows::default());
                list.reset(table.part(part, keeps_parts)?.blocks.clone());
                list.seek(from)?;
                rows.reset(table.block(&list)?);
                rows.seek(from)?;
                readers.push(Box::new(Reader { table: table.clone(), rank, keeps_parts, part, list, rows }));
            }
        }
        Ok(Self { heap: readers.into(), passed: Vec::new() })
    }

    /// The present key, and its value unless it is deleted.
    pub fn row(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.heap.peek().map(|reader| (reader.rows.key(), reader.rows.value()))
    }

    /// Moves to the next key, and returns the length of the rows that it has passed.
    pub fn advance(&mut self) -> Result<usize> {
        self.passed.clear();
        self.passed.extend_from_slice(self.heap.peek().map_or(&[], |reader| reader.rows.key()));
        let mut bytes = 0;
        while let Some(mut reader) = self.heap.peek_mut().filter(|reader| reader.rows.key() == self.passed) {
            bytes += self.passed.len() + reader.rows.value().map_or(0, <[u8]>::len);
            if !reader.advance()? {
                PeekMut::pop(reader);
            } else if *reader.rows.key() <= *self.passed {
                // Callers resume from the last key that they saw, so one that goes back would send them round for ever.
                return Err(malformed());
            }
        }
        Ok(bytes)
    }
}

impl Reader {
    fn advance(&mut self) -> Result<bool> {
        while !self.rows.advance()? {
            while !self.list.advance()? {
                self.part += 1;
                if self.part == self.table.parts() {
                    return Ok(false);
                }
                self.list.reset(self.table.part(self.part, self.keeps_parts)?.blocks.clone());
            }
            self.rows.reset(self.table.block(&self.list)?);
        }
        Ok(true)
    }
}

/// The greatest has the lowest key, and the newest row for it.
impl Ord for Reader {
    fn cmp(&self, other: &Self) -> Ordering {
        other.rows.key().cmp(self.rows.key()).then(self.rank.cmp(&other.rank))
    }
}

impl PartialOrd for Reader {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Reader {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Reader {}
