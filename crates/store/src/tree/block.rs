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
        let shared = self.last_key.iter().zip(key).take_while(|(last, new)| last == new).count();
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
        if self.next == self.bytes.len() {
            return Ok(false);
        }
        self.decode()
            .map(|()| true)
            .ok_or_else(|| StoreError::Damaged("a block of the index is malformed".into()))
    }

    /// Moves on to the first row that is not below `key`, if there is one. That may be the present row.
    pub fn seek(&mut self, key: &[u8]) -> Result<bool> {
        while self.next == 0 || *self.key < *key {
            if !self.advance()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    fn decode(&mut self) -> Option<()> {
        let mut rest = &self.bytes[self.next..];
        let mut len = || Varint::take(&mut rest).map(|len| len as usize);
        let (shared, unshared, value) = (len()?, len()?, len()?.checked_sub(1));
        self.key.truncate(shared);
        self.key.extend_from_slice(rest.split_off(..unshared)?);
        let start = self.bytes.len() - rest.len();
        self.next = start + rest.get(..value.unwrap_or(0))?.len();
        self.value = value.map(|_| start..self.next);
        Some(())
    }
}
