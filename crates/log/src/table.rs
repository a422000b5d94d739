//! A table of keys that only grows, and never stalls to do so.
//!
//! Rows sit in fixed-size chunks, so none is moved twice and a [`Row`] stays valid. The index is
//! split into shards of unequal sizes, so they double one at a time instead of all together.

use borsh::{BorshDeserialize, BorshSerialize, io};
use hashbrown::HashTable;
use keelway_format::PublicKey;
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::ops::{Index, IndexMut};

/// Also the size at which the index is split.
const CHUNK_ROWS: usize = 4096;
const SHARDS: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row(u32);

/// Half of a key's hash beside its row, so that a shard grows without touching the rows.
#[derive(Clone, Copy, Debug)]
struct Slot {
    tag: u32,
    row: Row,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Table<T> {
    /// Writers choose their keys, so the hash is keyed. Nothing observable depends on its seed.
    hasher: RandomState,
    shards: Vec<HashTable<Slot>>,
    chunks: Vec<Vec<(PublicKey, T)>>,
}

impl<T: Default> Table<T> {
    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_ROWS + last.len())
    }

    pub fn key(&self, row: Row) -> &PublicKey {
        &self.chunks[row.0 as usize / CHUNK_ROWS][row.0 as usize % CHUNK_ROWS].0
    }

    /// In order of arrival.
    pub fn iter(&self) -> impl Iterator<Item = &(PublicKey, T)> {
        self.chunks.iter().flatten()
    }

    pub fn get(&self, key: &PublicKey) -> Option<&T> {
        self.find(key, self.hash(key)).map(|row| &self[row])
    }

    /// Brings these keys' rows into the cache. A look-up waits for memory three times in a row, and
    /// taking each step for all the keys at once lets those waits overlap.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a PublicKey>, touch: impl Fn(&T)) {
        if self.shards.len() > 1 {
            let hashes: SmallVec<[u64; 64]> = keys.map(|key| self.hash(key)).collect();
            let slot = |hash: u64| self.shards[self.shard_of(hash)].find(widen(hash as u32), |_| true);
            let slots: SmallVec<[&Slot; 64]> = hashes.into_iter().filter_map(slot).collect();
            for Slot { row, .. } in slots {
                black_box(self.key(*row).0[0]);
                touch(&self[*row]);
            }
        }
    }

    /// The key's row, or the one that it would get next, which nothing may be read from.
    pub fn row_for(&self, key: &PublicKey) -> Row {
        self.find(key, self.hash(key)).unwrap_or(Row(self.len() as u32))
    }

    /// The key's row, which is added if it is new.
    pub fn row(&mut self, key: &PublicKey) -> Row {
        let hash = self.hash(key);
        if let Some(row) = self.find(key, hash) {
            return row;
        }
        let len = self.len();
        match len {
            0 => (self.shards, self.chunks) = (vec![HashTable::new()], vec![Vec::with_capacity(1)]),
            CHUNK_ROWS => self.split(),
            _ => {}
        }
        if len / CHUNK_ROWS == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(CHUNK_ROWS));
        }
        self.chunks[len / CHUNK_ROWS].push((*key, T::default()));
        let row = Row(u32::try_from(len).expect("memory ends before 2^32 keys do"));
        self.file(row, hash);
        row
    }

    fn hash(&self, key: &PublicKey) -> u64 {
        self.hasher.hash_one(key)
    }

    fn find(&self, key: &PublicKey, hash: u64) -> Option<Row> {
        let tag = hash as u32;
        let shard = self.shards.get(self.shard_of(hash))?;
        shard.find(widen(tag), |slot| slot.tag == tag && self.key(slot.row) == key).map(|slot| slot.row)
    }

    fn file(&mut self, row: Row, hash: u64) {
        let (shard, tag) = (self.shard_of(hash), hash as u32);
        self.shards[shard].insert_unique(widen(tag), Slot { tag, row }, |slot| widen(slot.tag));
    }

    fn split(&mut self) {
        self.shards = (0..SHARDS).map(|_| HashTable::new()).collect();
        for row in (0..CHUNK_ROWS as u32).map(Row) {
            self.file(row, self.hash(self.key(row)));
        }
    }

    /// Bends the hash by `x(4 - x)/3`, which gives the last shard twice the keys of the first.
    fn shard_of(&self, hash: u64) -> usize {
        const ONE: u64 = 1 << 16;
        let x = hash >> 48;
        (x * (4 * ONE - x) * self.shards.len() as u64 / (3 * ONE * ONE)) as usize
    }
}

impl<T: Default + BorshSerialize> BorshSerialize for Table<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|row| row.serialize(writer))
    }
}

impl<T: Default + BorshDeserialize> BorshDeserialize for Table<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut table = Self::default();
        for number in 0..u32::deserialize_reader(reader)? {
            let row = table.row(&PublicKey::deserialize_reader(reader)?);
            if row != Row(number) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            table[row] = T::deserialize_reader(reader)?;
        }
        Ok(table)
    }
}

/// A shard reads both ends of a hash.
fn widen(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl<T> Index<Row> for Table<T> {
    type Output = T;
    fn index(&self, row: Row) -> &T {
        &self.chunks[row.0 as usize / CHUNK_ROWS][row.0 as usize % CHUNK_ROWS].1
    }
}

impl<T> IndexMut<Row> for Table<T> {
    fn index_mut(&mut self, row: Row) -> &mut T {
        &mut self.chunks[row.0 as usize / CHUNK_ROWS][row.0 as usize % CHUNK_ROWS].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> PublicKey {
        PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 4]))
    }

    #[test]
    fn rows_stay_put_as_the_table_grows_and_splits() {
        let mut table = Table::<u32>::default();
        let count = 5 * CHUNK_ROWS as u32 + 1;
        for number in 0..count {
            assert_eq!(table.get(&key(number)), None);
            let row = table.row(&key(number));
            table[row] = number;
        }
        assert_eq!(table.len(), count as usize);
        for number in 0..count {
            assert_eq!(table.get(&key(number)), Some(&number));
            assert_eq!(table.row(&key(number)), Row(number));
        }
        assert!(table.shards.iter().all(|shard| (1..CHUNK_ROWS / 8).contains(&shard.len())));
    }
}
