//! A disk in memory, with the faults of a real one. The same calls and seeds give the same bytes.
//!
//! A write to a segment is durable when it returns. To stop a node in the middle of one, call
//! [`Memory::crash_after`] and run the job: its bytes are left written but not synced, and the job
//! fails. Then [`Memory::crash`] or [`Memory::power_loss`] settles what becomes of them.

use crate::{Changes, Disk, Files, Index, Result, Segment, StoreError, View, Visit};
use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};

/// A torn write keeps or loses each piece of this size. Real sectors are larger, and tear less.
const SECTOR_BYTES: usize = 64;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// One host's disk and notes. Clones share them.
#[derive(Clone)]
pub struct Memory(Arc<Mutex<Host>>);

/// A deep copy of a disk, without the notes.
#[derive(Clone, Default)]
pub struct Backup {
    segments: BTreeMap<Segment, Vec<u8>>,
    rows: Arc<Rows>,
}

#[derive(Default)]
struct Host {
    data: Backup,
    notes: BTreeMap<String, Vec<u8>>,
    /// Writes that were never synced, with the bytes that the device holds in their place.
    unsynced_bytes: Vec<(Segment, usize, Vec<u8>)>,
    /// What undoes each index write since the last synced one.
    unsynced_rows: Vec<Changes>,
    segment_bytes: u32,
    capacity_bytes: u64,
    is_failing: bool,
    /// How many more changes succeed before the process dies.
    changes_left: Option<u32>,
    is_dead: bool,
}

impl Default for Memory {
    fn default() -> Self {
        Self::new()
    }
}

impl Memory {
    /// An empty disk with no limit, and segments small enough that tests fill many.
    pub fn new() -> Self {
        Self::with_segment_bytes(64 << 10)
    }

    pub fn with_segment_bytes(segment_bytes: u32) -> Self {
        Self(Arc::new(Mutex::new(Host { segment_bytes, capacity_bytes: u64::MAX, ..Host::default() })))
    }

    pub fn disk(&self) -> Disk {
        Disk { files: Arc::new(self.clone()), index: Arc::new(self.clone()) }
    }

    fn host(&self) -> MutexGuard<'_, Host> {
        self.0.lock().expect("nothing panics while it holds the disk")
    }

    pub fn backup(&self) -> Backup {
        self.host().data.clone()
    }

    /// Replaces the disk's contents, and leaves the host's notes. The default backup wipes it.
    pub fn restore(&self, backup: &Backup) {
        let mut host = self.host();
        host.data = backup.clone();
        host.unsynced_bytes.clear();
        host.unsynced_rows.clear();
    }

    /// Lets `changes` more changes to segments, rows or notes succeed. The next is left half done,
    /// and all after it fail, until [`Memory::crash`] or [`Memory::power_loss`].
    pub fn crash_after(&self, changes: u32) {
        self.host().changes_left = Some(changes);
    }

    /// The process has died. The kernel keeps all that it was given, synced or not.
    pub fn crash(&self) {
        let mut host = self.host();
        (host.changes_left, host.is_dead) = (None, false);
    }

    /// Loses or tears unsynced bytes, drops some of the latest unsynced index writes, and deletes
    /// the notes.
    pub fn power_loss(&self, seed: u64) {
        self.crash();
        let (host, mut rng) = (&mut *self.host(), ChaCha8Rng::seed_from_u64(seed));
        host.notes.clear();
        for (segment, offset, old) in std::mem::take(&mut host.unsynced_bytes) {
            let Some(bytes) = host.data.segments.get_mut(&segment).and_then(|bytes| bytes.get_mut(offset..))
            else {
                continue;
            };
            let loss = [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)];
            for (new, old) in bytes.chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES)) {
                if rng.random_bool(loss) {
                    new.iter_mut().zip(old).for_each(|(new, old)| *new = *old);
                }
            }
        }
        let undos = std::mem::take(&mut host.unsynced_rows);
        let kept = rng.random_range(0..=undos.len());
        for undo in undos.into_iter().skip(kept).rev() {
            host.apply(undo);
        }
    }

    /// Flips one bit in some segment, if there is one, and returns its place.
    pub fn flip_bit(&self, seed: u64) -> Option<crate::Pos> {
        let (mut host, mut rng) = (self.host(), ChaCha8Rng::seed_from_u64(seed));
        let mut offset = rng.random_range(0..host.used_bytes().max(1)) as usize;
        for (segment, bytes) in &mut host.data.segments {
            if let Some(byte) = bytes.get_mut(offset) {
                *byte ^= 1 << rng.random_range(0..8);
                return Some(segment.at(offset as u32));
            }
            offset -= bytes.len();
        }
        None
    }

    /// While set, a write to a segment reaches the kernel but not the device, and fails.
    pub fn fail_flushes(&self, is_failing: bool) {
        self.host().is_failing = is_failing;
    }

    /// Limits the bytes in all segments together.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.host().capacity_bytes = capacity_bytes;
    }

    /// The bytes in all segments together.
    pub fn used_bytes(&self) -> u64 {
        self.host().used_bytes()
    }

    pub fn row_count(&self) -> usize {
        self.host().data.rows.len()
    }

    /// Makes a change that happens either wholly or not at all.
    fn change(&self, change: impl FnOnce(&mut Host)) -> Result<()> {
        let mut host = self.host();
        host.begin_change()?;
        host.check_alive()?;
        change(&mut host);
        Ok(())
    }
}

impl Host {
    fn used_bytes(&self) -> u64 {
        self.data.segments.values().map(|bytes| bytes.len() as u64).sum()
    }

    fn check_alive(&self) -> Result<()> {
        if self.is_dead { Err(StoreError::Io("the process has crashed".into())) } else { Ok(()) }
    }

    fn check_room(&self, bytes: usize) -> Result<()> {
        let fits = self.capacity_bytes == u64::MAX || self.used_bytes() + bytes as u64 <= self.capacity_bytes;
        if fits { Ok(()) } else { Err(StoreError::Full) }
    }

    /// Fails if the process died before this change. It may die during it.
    fn begin_change(&mut self) -> Result<()> {
        self.check_alive()?;
        self.is_dead = self.changes_left == Some(0);
        self.changes_left = self.changes_left.and_then(|left| left.checked_sub(1));
        Ok(())
    }

    /// Returns the changes that undo these.
    fn apply(&mut self, changes: Changes) -> Changes {
        let rows = Arc::make_mut(&mut self.data.rows);
        let apply = |(key, value): (Vec<u8>, _)| match value {
            Some(value) => (key.clone(), rows.insert(key, value)),
            None => (key.clone(), rows.remove(&key)),
        };
        changes.into_iter().map(apply).collect()
    }
}

impl Files for Memory {
    fn segment_bytes(&self) -> u32 {
        self.host().segment_bytes
    }

    fn list(&self) -> Result<Vec<(Segment, u32)>> {
        Ok(self.host().data.segments.iter().map(|(segment, bytes)| (*segment, bytes.len() as u32)).collect())
    }

    fn create(&self, segment: Segment, bytes: &[u8]) -> Result<()> {
        self.host().check_room(bytes.len())?;
        self.change(|host| drop(host.data.segments.insert(segment, bytes.to_vec())))
    }

    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Result<()> {
        let host = &mut *self.host();
        host.begin_change()?;
        let range = offset as usize..offset as usize + bytes.len();
        let len = host.data.segments.get(&segment).ok_or(StoreError::Io("no such segment".into()))?.len();
        host.check_room(range.end.saturating_sub(len))?;
        let file = host.data.segments.entry(segment).or_default();
        file.resize(len.max(range.end), 0);
        let old = file[range.clone()].to_vec();
        file[range.clone()].copy_from_slice(bytes);
        if host.is_dead || host.is_failing {
            host.unsynced_bytes.push((segment, range.start, old));
            return Err(StoreError::Io("a flush failed".into()));
        }
        for (_, start, old) in host.unsynced_bytes.iter_mut().filter(|(other, ..)| *other == segment) {
            for at in range.start.max(*start)..range.end.min(*start + old.len()) {
                old[at - *start] = file[at];
            }
        }
        Ok(())
    }

    fn read(&self, segment: Segment, offset: u32, len: u32) -> Result<Option<Bytes>> {
        let (host, range) = (self.host(), offset as usize..offset as usize + len as usize);
        Ok(host.data.segments.get(&segment).and_then(|bytes| bytes.get(range)).map(Bytes::copy_from_slice))
    }

    fn truncate(&self, segment: Segment, len: u32) -> Result<()> {
        self.change(|host| {
            host.data.segments.get_mut(&segment).map_or((), |file| file.truncate(len as usize))
        })
    }

    fn remove(&self, segment: Segment) -> Result<()> {
        self.change(|host| drop(host.data.segments.remove(&segment)))
    }

    fn free_bytes(&self) -> Result<u64> {
        let host = self.host();
        Ok(host.capacity_bytes.saturating_sub(host.used_bytes()))
    }

    fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.host().notes.get(name).cloned())
    }

    fn set_note(&self, name: &str, note: &[u8]) -> Result<()> {
        self.change(|host| drop(host.notes.insert(name.into(), note.into())))
    }

    fn remove_note(&self, name: &str) -> Result<()> {
        self.change(|host| drop(host.notes.remove(name)))
    }
}

impl Index for Memory {
    fn view(&self) -> Result<Arc<dyn View + '_>> {
        Ok(self.host().data.rows.clone())
    }

    fn write(&self, changes: Changes, sync: bool) -> Result<()> {
        let mut host = self.host();
        host.begin_change()?;
        let undo = host.apply(changes);
        host.unsynced_rows.push(undo);
        host.check_alive()?;
        if sync {
            host.unsynced_rows.clear();
        }
        Ok(())
    }
}

impl View for Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(Rows::get(self, key).cloned())
    }

    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()> {
        for (key, value) in
            self.range::<[u8], _>((Bound::Included(*keys.start()), Bound::Included(*keys.end())))
        {
            if visit(key, value)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}
