//! Sorted rows, back to back. Each is the length that its key shares with the one before, the lengths
//! of the rest of the key and of the value, and then those bytes.

use crate::varint::Varint;
use crate::{Result, StoreError};
use bytes::Bytes;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Builder {
    pub bytes: Vec<u8>,
    pub last_key: Vec<u8>,
    pub rows: usize,
}

impl Builder {
    /// Keys must rise. A row without a value is a tombstone, which hides the key in older tables.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let shared = shared_len(&self.last_key, key);
        for len in [shared, key.len() - shared, value.map_or(0, |value| value.len() + 1)] {
            Varint(len as u64).push(&mut self.bytes);
        }
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        self.rows += 1;
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_key.clear();
        self.rows = 0;
    }
}

/// A place in a block. It starts before the first row.
#[derive(Default)]
pub(super) struct Rows {
    bytes: Bytes,
    /// Where the next row starts.
    next: usize,
    key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl Rows {
    /// Starts over in another block.
    pub fn reset(&mut self, bytes: Bytes) {
        (self.bytes, self.next) = (bytes, 0);
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|value| &self.bytes[value])
    }

    /// Moves to the next row, if there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        let Some(row) = self.row_at(self.next)? else { return Ok(false) };
        self.key.truncate(row.shared);
        self.enter(row);
        Ok(true)
    }

    /// Moves on to the first row that is not below `key`, which may be the present one. The block must have one.
    pub fn seek(&mut self, key: &[u8]) -> Result<()> {
        if self.next > 0 && *self.key >= *key {
            return Ok(());
        }
        // How much of `key` the row before has. A row that shares more than that with it is below `key` too.
        let (mut matched, mut at) = (if self.next > 0 { shared_len(&self.key, key) } else { 0 }, self.next);
        loop {
            let row = self.row_at(at)?.ok_or_else(malformed)?;
            if row.shared <= matched {
                let (unshared, wanted) = (&self.bytes[row.unshared.clone()], &key[row.shared..]);
                let common = shared_len(unshared, wanted);
                if unshared.get(common) >= wanted.get(common) {
                    self.key.clear();
                    self.key.extend_from_slice(&key[..row.shared]);
                    self.enter(row);
                    return Ok(());
                }
                matched = row.shared + common;
            }
            at = row.end;
        }
    }

    /// `key` must hold just what the row shares.
    #[inline]
    fn enter(&mut self, row: Row) {
        self.value = row.has_value.then_some(row.unshared.end..row.end);
        self.key.extend_from_slice(&self.bytes[row.unshared]);
        self.next = row.end;
    }

    /// None at the block's end.
    #[inline(always)]
    fn row_at(&self, at: usize) -> Result<Option<Row>> {
        let mut rest = &self.bytes[at..];
        if rest.is_empty() {
            return Ok(None);
        }
        let mut len = || Varint::take(&mut rest).map(|len| len as u32 as usize).ok_or_else(malformed);
        let (shared, unshared, value) = (len()?, len()?, len()?);
        let start = self.bytes.len() - rest.len();
        let end = start + unshared + value.saturating_sub(1);
        let row = Row { shared, unshared: start..start + unshared, has_value: value > 0, end };
        if end <= self.bytes.len() { Ok(Some(row)) } else { Err(malformed()) }
    }
}

/// Where a row's parts are in its block.
struct Row {
    shared: usize,
    unshared: Range<usize>,
    has_value: bool,
    end: usize,
}

#[inline]
fn shared_len(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

#[cold]
pub(super) fn malformed() -> StoreError {
    StoreError::Damaged("a block of the index is malformed".into())
}
