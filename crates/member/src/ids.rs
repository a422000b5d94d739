//! The write IDs of one namespace that are in memory.
//!
//! Every automatic ID from the horizon on is here, so an ordinary write costs no disk read. Any
//! other must be looked up first. An ID leaves memory only once the index holds it.
//!
//! None is ever loaded from the index: a namespace wakes with its horizon past them, and most writes
//! have later deadlines than those before.

use foldhash::HashMap;
use hashbrown::HashTable;
use keelway_format::{Bucket, Fingerprint, IdKey, Seen, Seq};
use keelway_marks::mark;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// While a lookup is out, up to this many other IDs stay. It is more than any batch needs.
const OTHERS_KEPT: usize = 1 << 16;

/// However short of memory, a namespace keeps this many of its latest buckets, which new writes fall in.
const BUCKETS_KEPT: usize = 4;

/// A bucket's rows lie in chunks of this many. With more than one chunk, it has [`TABLES`] tables.
const CHUNK_ROWS: usize = 1024;
const TABLES: usize = 16;

/// Half of a fingerprint's keyed hash beside its row, so that a table grows without touching the rows.
#[derive(Clone, Copy)]
struct Slot {
    tag: u32,
    row: u32,
}

impl Slot {
    /// A table reads both ends of a hash.
    fn hash(&self) -> u64 {
        u64::from(self.tag) << 32 | u64::from(self.tag)
    }
}

/// One bucket's IDs, of which a herd brings 100,000. Rows are only appended, and a new ID reads none of them. So only
/// the small tables must stay in the cache, and none is large enough to stop the node when it doubles.
#[derive(Default)]
struct Tables {
    tables: Vec<HashTable<Slot>>,
    chunks: Vec<Vec<(Fingerprint, Seen)>>,
    len: usize,
    /// The latest entry that has its ID here.
    last: Seq,
}

impl Tables {
    fn place(&self, slot: Slot) -> usize {
        (slot.tag >> 20) as usize & self.tables.len().saturating_sub(1)
    }

    fn find(&self, fingerprint: Fingerprint, tag: u32) -> Option<(usize, usize)> {
        let sought = Slot { tag, row: 0 };
        let row = |slot: &Slot| (slot.row as usize / CHUNK_ROWS, slot.row as usize % CHUNK_ROWS);
        let is_it = |slot: &Slot| slot.tag == tag && self.chunks[row(slot).0][row(slot).1].0 == fingerprint;
        self.tables.get(self.place(sought))?.find(sought.hash(), is_it).map(row)
    }

    fn get(&self, fingerprint: Fingerprint, tag: u32) -> Option<Seen> {
        self.find(fingerprint, tag).map(|(chunk, at)| self.chunks[chunk][at].1)
    }

    fn insert(&mut self, fingerprint: Fingerprint, tag: u32, seen: Seen) {
        self.last = self.last.max(seen.seq);
        if let Some((chunk, at)) = self.find(fingerprint, tag) {
            return self.chunks[chunk][at].1 = seen;
        }
        if self.len == 0 {
            (self.tables, self.chunks) = (vec![HashTable::new()], vec![Vec::with_capacity(1)]);
        } else if self.len.is_multiple_of(CHUNK_ROWS) {
            self.chunks.push(Vec::with_capacity(CHUNK_ROWS));
        }
        if self.len == CHUNK_ROWS {
            let tables = (0..TABLES).map(|_| HashTable::with_capacity(4 * CHUNK_ROWS / TABLES)).collect();
            std::mem::replace(&mut self.tables, tables)
                .into_iter()
                .flatten()
                .for_each(|slot| self.file(slot));
        }
        self.chunks[self.len / CHUNK_ROWS].push((fingerprint, seen));
        self.file(Slot { tag, row: self.len as u32 });
        self.len += 1;
    }

    /// Removes the rows of entries after `size`, which are the last.
    fn truncate(&mut self, size: Seq, tag: impl Fn(Fingerprint) -> u32) {
        while let Some(chunk) = self.chunks.last_mut()
            && let Some((fingerprint, _)) = chunk.pop_if(|(_, seen)| seen.seq > size)
        {
            self.chunks.pop_if(|chunk| chunk.is_empty());
            self.len -= 1;
            let gone = Slot { tag: tag(fingerprint), row: self.len as u32 };
            let at = self.place(gone);
            let filed = self.tables[at].find_entry(gone.hash(), |slot| slot.row == gone.row);
            filed.ok().expect("every row is filed").remove();
        }
        self.last = self.last.min(size);
    }

    fn file(&mut self, slot: Slot) {
        let at = self.place(slot);
        self.tables[at].insert_unique(slot.hash(), slot, Slot::hash);
    }
}

pub(crate) struct Ids {
    horizon: Bucket,
    /// By bucket, so that old ones go at a stroke.
    recent: BTreeMap<Bucket, Tables>,
    others: HashMap<IdKey, Other>,
}

enum Other {
    /// The lookup with this token is out.
    Asked(u64),
    Known(Option<Seen>),
}

fn tag(hasher: &impl BuildHasher, fingerprint: Fingerprint) -> u32 {
    hasher.hash_one(u128::from_le_bytes(fingerprint.0)) as u32
}

impl Ids {
    pub fn new(horizon: Bucket, recent: Vec<(IdKey, Seen)>) -> Self {
        let mut ids = Self { horizon, recent: BTreeMap::new(), others: HashMap::default() };
        recent.into_iter().for_each(|(key, seen)| ids.insert(key, seen));
        ids
    }

    /// Writers choose their IDs, so the hash is keyed.
    fn tag(&self, key: &IdKey) -> u32 {
        tag(self.others.hasher(), key.fingerprint)
    }

    fn recent_bucket(&self, key: &IdKey) -> Option<Bucket> {
        key.bucket.filter(|bucket| *bucket >= self.horizon)
    }

    pub fn knows(&self, key: &IdKey) -> bool {
        self.recent_bucket(key).is_some() || matches!(self.others.get(key), Some(Other::Known(_)))
    }

    /// Meaningful if [`Ids::knows`].
    pub fn get(&self, key: &IdKey) -> Option<Seen> {
        match self.recent_bucket(key) {
            Some(bucket) => self.recent.get(&bucket)?.get(key.fingerprint, self.tag(key)),
            None => match self.others.get(key)? {
                Other::Known(seen) => *seen,
                Other::Asked(_) => None,
            },
        }
    }

    pub fn insert(&mut self, key: IdKey, seen: Seen) {
        let tag = self.tag(&key);
        match self.recent_bucket(&key) {
            Some(bucket) => self.recent.entry(bucket).or_default().insert(key.fingerprint, tag, seen),
            None => drop(self.others.insert(key, Other::Known(Some(seen)))),
        }
    }

    /// Notes that the lookup `token` will find an unknown `key`. False if one is out already.
    pub fn ask(&mut self, key: IdKey, token: u64) -> bool {
        let is_new = !self.others.contains_key(&key);
        self.others.entry(key).or_insert(Other::Asked(token));
        is_new
    }

    pub fn found(&mut self, key: IdKey, token: u64, seen: Option<Seen>) {
        match self.others.get_mut(&key) {
            Some(other) if matches!(*other, Other::Asked(asked) if asked == token) => {
                *other = Other::Known(seen)
            }
            _ => mark("core.late_lookup"),
        }
    }

    /// Forgets the automatic IDs before `horizon`, which the index must hold. It does if it holds every
    /// entry, or one stamped in that bucket: each was accepted before its deadline, so before that entry.
    pub fn advance(&mut self, horizon: Bucket) {
        self.horizon = self.horizon.max(horizon);
        while let Some(oldest) = self.recent.first_entry().filter(|oldest| *oldest.key() < self.horizon) {
            oldest.remove();
        }
    }

    /// Moves the horizon past about `count` IDs, which must be looked up from now on. The index holds the
    /// first `indexed` entries.
    pub fn shed(&mut self, mut count: usize, indexed: Seq) {
        while count > 0 && self.recent.len() > BUCKETS_KEPT {
            let (bucket, oldest) = self.recent.pop_first().expect("there are buckets");
            mark("core.ids_shed");
            (self.horizon, count) = (Bucket(bucket.0 + 1), count.saturating_sub(oldest.len));
            if oldest.last > indexed {
                for (fingerprint, seen) in
                    oldest.chunks.into_iter().flatten().filter(|(_, seen)| seen.seq > indexed)
                {
                    self.insert(IdKey { bucket: Some(bucket), fingerprint }, seen);
                }
            }
        }
    }

    /// Forgets the IDs of the entries after `size`, which have been taken back.
    pub fn truncate(&mut self, size: Seq) {
        for tables in self.recent.values_mut() {
            tables.truncate(size, |fingerprint| tag(self.others.hasher(), fingerprint));
        }
        self.others.retain(|_, other| !matches!(other, Other::Known(Some(seen)) if seen.seq > size));
    }

    /// Forgets what was looked up, and the other IDs of the first `indexed` entries.
    pub fn forget_others(&mut self, indexed: Seq) {
        // A write may need one ID that is here and one that is being looked up. They must meet.
        let is_asked = |other: &Other| matches!(other, Other::Asked(_));
        if self.others.len() < OTHERS_KEPT
            && self.others.values().any(is_asked)
            && keelway_marks::rule("core.lookups_meet")
        {
            return;
        }
        self.others.retain(|_, other| match other {
            Other::Asked(_) => true,
            Other::Known(seen) => seen.is_some_and(|seen| seen.seq > indexed),
        });
    }

    pub fn len(&self) -> usize {
        self.recent.values().map(|tables| tables.len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_is_shed_is_looked_up_or_else_still_known() {
        let key =
            |seq: Seq| IdKey { bucket: Some(Bucket(seq % 10)), fingerprint: Fingerprint([seq as u8; 16]) };
        let seen = |seq| Seen { seq, content: [0; 24] };
        let mut ids = Ids::new(Bucket(0), (1..=100).map(|seq| (key(seq), seen(seq))).collect());
        ids.shed(usize::MAX, 80);
        assert_eq!(ids.len(), 10 * BUCKETS_KEPT);
        for seq in 1..=100 {
            let is_kept = seq > 80 || seq % 10 >= 6;
            assert_eq!(ids.knows(&key(seq)).then(|| ids.get(&key(seq))), is_kept.then_some(Some(seen(seq))));
        }
    }

    #[test]
    fn ids_that_are_taken_back_are_gone_and_their_numbers_can_be_used_again() {
        let key = |id: u64| IdKey {
            bucket: (!id.is_multiple_of(7)).then_some(Bucket(id % 2)),
            fingerprint: Fingerprint(u128::from(id).to_le_bytes()),
        };
        let seen = |seq| Seen { seq, content: [0; 24] };
        let (mut ids, mut log, mut fresh) = (Ids::new(Bucket(0), Vec::new()), Vec::new(), 0..);
        for (grown, kept) in [(5, 0), (3000, 2990), (9000, 2389), (2500, 1), (6000, 0), (4000, 3999)] {
            for id in fresh.by_ref().take(grown - log.len()) {
                log.push(id);
                ids.insert(key(id), seen(log.len() as Seq));
            }
            ids.truncate(kept as Seq);
            assert!(log.drain(kept..).all(|id| ids.get(&key(id)).is_none()));
            assert!((1..).zip(&log).all(|(seq, id)| ids.get(&key(*id)) == Some(seen(seq))));
        }
    }

    #[test]
    fn every_id_is_found_as_its_bucket_splits() {
        let id = |seq: Seq| Fingerprint(u128::from(seq).to_le_bytes());
        let tag = |seq: Seq| ((seq / 2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let (mut tables, count) = (Tables::default(), 30 * CHUNK_ROWS as Seq + 7);
        for seq in 0..count {
            assert_eq!(tables.get(id(seq), tag(seq)), None);
            tables.insert(id(seq), tag(seq), Seen { seq, content: [0; 24] });
        }
        assert!((0..count).all(|seq| tables.get(id(seq), tag(seq)).is_some_and(|seen| seen.seq == seq)));
        assert!(tables.tables.iter().all(|table| (1..3000).contains(&table.len())));
    }
}
