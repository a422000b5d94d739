//! A disk in memory, with the faults of a real one. The same calls and seeds give the same bytes.
//!
//! A write to a segment is durable when it returns. To stop a node in the middle of one, call
//! [`Memory::crash_after`] and run the job: its bytes are left written but not synced, and the job
//! fails. Then [`Memory::crash`] or [`Memory::power_loss`] settles what becomes of them.
//!
//! The index is the real [`Tree`], on segments of its own. They share the journal's faults, but not its capacity.

use crate::{Changes, Disk, Files, Index, Result, Segment, StoreError, Tree, Uptime, View};
use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, Mutex, MutexGuard};

/// A torn write keeps or loses each piece of this size. Real sectors are larger, and tear less.
const SECTOR_BYTES: usize = 64;

/// The host keeps both folders' segments in one map, under these numbers.
const JOURNAL: Range<Segment> = Segment(0)..INDEX.start;
const INDEX: Range<Segment> = Segment(1 << 63)..Segment(u64::MAX);

/// One host's disk and notes. Clones share them.
#[derive(Clone)]
pub struct Memory {
    host: Arc<Mutex<Host>>,
    /// The folder that it shows as [`Files`].
    folder: Range<Segment>,
    /// The index, if the process that runs now has opened it.
    tree: Arc<Mutex<Option<Arc<Tree>>>>,
}

/// A deep copy of a disk, without the notes or what the index holds only in memory.
#[derive(Clone, Default)]
pub struct Backup {
    segments: BTreeMap<Segment, Vec<u8>>,
    is_suspect: bool,
    draft: Vec<u8>,
    archives: BTreeMap<String, Vec<u8>>,
}

#[derive(Default)]
struct Host {
    data: Backup,
    notes: BTreeMap<String, Vec<u8>>,
    /// Writes that were never synced, with the bytes that the device holds in their place.
    unsynced_bytes: Vec<(Segment, usize, Vec<u8>)>,
    segment_bytes: u32,
    capacity_bytes: u64,
    is_failing: bool,
    uptime: Option<Uptime>,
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
        let host = Host { segment_bytes, capacity_bytes: u64::MAX, ..Host::default() };
        Self { host: Arc::new(Mutex::new(host)), folder: JOURNAL, tree: Arc::default() }
    }

    pub fn disk(&self) -> Disk {
        Disk { files: Arc::new(self.clone()), index: Arc::new(self.clone()) }
    }

    fn host(&self) -> MutexGuard<'_, Host> {
        self.host.lock().expect("nothing panics while it holds the disk")
    }

    /// The same host, showing the index's folder.
    pub fn index_files(&self) -> Self {
        Self { host: self.host.clone(), folder: INDEX, tree: Arc::default() }
    }

    fn open_tree(&self) -> MutexGuard<'_, Option<Arc<Tree>>> {
        self.tree.lock().expect("nothing panics while it holds the index")
    }

    fn tree(&self) -> Result<Arc<Tree>> {
        match &mut *self.open_tree() {
            Some(tree) => Ok(tree.clone()),
            closed => Ok(closed.insert(Arc::new(Tree::open(Arc::new(self.index_files()))?)).clone()),
        }
    }

    /// The segment's number in the host's map.
    fn place(&self, segment: Segment) -> Segment {
        Segment(self.folder.start.0 + segment.0)
    }

    fn check_room(&self, host: &Host, bytes: usize) -> Result<()> {
        let is_limited = self.folder == JOURNAL && host.capacity_bytes < u64::MAX;
        let is_full = is_limited && host.used_bytes(JOURNAL) + bytes as u64 > host.capacity_bytes;
        if is_full { Err(StoreError::Full) } else { Ok(()) }
    }

    /// The archives, by name. They count toward no capacity.
    pub fn archives(&self) -> BTreeMap<String, Vec<u8>> {
        self.host().data.archives.clone()
    }

    pub fn backup(&self) -> Backup {
        self.host().data.clone()
    }

    /// Replaces the disk's contents, and leaves the host's notes. The default backup wipes it.
    pub fn restore(&self, backup: &Backup) {
        *self.open_tree() = None;
        let mut host = self.host();
        host.data = backup.clone();
        host.unsynced_bytes.clear();
    }

    /// Lets `changes` more changes to segments, rows or notes succeed. The next is left half done,
    /// and all after it fail, until [`Memory::crash`] or [`Memory::power_loss`].
    pub fn crash_after(&self, changes: u32) {
        self.host().changes_left = Some(changes);
    }

    /// The process has died. The kernel keeps all that it was given, synced or not. The index
    /// falls back to its last checkpoint.
    pub fn crash(&self) {
        *self.open_tree() = None;
        let mut host = self.host();
        (host.changes_left, host.is_dead) = (None, false);
    }

    /// As [`Memory::crash`], and also loses or tears unsynced bytes, and deletes the notes.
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
    }

    /// Flips one bit in some segment, if there is one, and returns its place.
    pub fn flip_bit(&self, seed: u64) -> Option<crate::Pos> {
        let (mut host, mut rng) = (self.host(), ChaCha8Rng::seed_from_u64(seed));
        let mut offset = rng.random_range(0..host.used_bytes(self.folder.clone()).max(1)) as usize;
        for (segment, bytes) in host.data.segments.range_mut(self.folder.clone()) {
            if let Some(byte) = bytes.get_mut(offset) {
                *byte ^= 1 << rng.random_range(0..8);
                return Some(Segment(segment.0 - self.folder.start.0).at(offset as u32));
            }
            offset -= bytes.len();
        }
        None
    }

    /// While set, a write to a segment reaches the kernel but not the device, and fails.
    pub fn fail_flushes(&self, is_failing: bool) {
        self.host().is_failing = is_failing;
    }

    /// The host cannot tell its uptime until this is called, and that does not run on by itself.
    pub fn set_uptime(&self, uptime: Uptime) {
        self.host().uptime = Some(uptime);
    }

    /// Limits the bytes in the journal's segments together.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.host().capacity_bytes = capacity_bytes;
    }

    /// The bytes in the folder's segments together.
    pub fn used_bytes(&self) -> u64 {
        self.host().used_bytes(self.folder.clone())
    }

    /// Whether any file of the journal or the index has these bytes.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        self.host().data.segments.values().any(|file| file.windows(bytes.len()).any(|part| part == bytes))
    }

    pub fn row_count(&self) -> usize {
        let mut count = 0;
        let mut visit = |_: &[u8], _: &[u8]| {
            count += 1;
            Ok(ControlFlow::Continue(()))
        };
        self.view()
            .and_then(|view| view.scan(&[][..]..=&[u8::MAX][..], &mut visit))
            .expect("the index is sound");
        count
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
    fn used_bytes(&self, folder: Range<Segment>) -> u64 {
        self.data.segments.range(folder).map(|(_, bytes)| bytes.len() as u64).sum()
    }

    /// Removes a file. What was never synced in it cannot tear the next one of that name.
    fn unlink(&mut self, segment: Segment) {
        self.data.segments.remove(&segment);
        self.unsynced_bytes.retain(|(other, ..)| *other != segment);
    }

    fn check_alive(&self) -> Result<()> {
        if self.is_dead { Err(StoreError::Io("the process has crashed".into())) } else { Ok(()) }
    }

    /// Fails if the process died before this change. It may die during it.
    fn begin_change(&mut self) -> Result<()> {
        self.check_alive()?;
        self.is_dead = self.changes_left == Some(0);
        self.changes_left = self.changes_left.and_then(|left| left.checked_sub(1));
        Ok(())
    }
}

impl Files for Memory {
    fn segment_bytes(&self) -> u32 {
        self.host().segment_bytes
    }

    fn list(&self) -> Result<Vec<(Segment, u32)>> {
        let listed = |(place, bytes): (&Segment, &Vec<u8>)| {
            (Segment(place.0 - self.folder.start.0), bytes.len() as u32)
        };
        Ok(self.host().data.segments.range(self.folder.clone()).map(listed).collect())
    }

    fn create(&self, segment: Segment, bytes: &[u8]) -> Result<()> {
        self.check_room(&self.host(), bytes.len())?;
        self.change(|host| {
            host.unlink(self.place(segment));
            host.data.segments.insert(self.place(segment), bytes.to_vec());
        })
    }

    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Result<()> {
        let (host, segment) = (&mut *self.host(), self.place(segment));
        host.begin_change()?;
        let range = offset as usize..offset as usize + bytes.len();
        let len = host.data.segments.get(&segment).ok_or(StoreError::Io("no such segment".into()))?.len();
        self.check_room(host, range.end.saturating_sub(len))?;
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
        Ok(host
            .data
            .segments
            .get(&self.place(segment))
            .and_then(|bytes| bytes.get(range))
            .map(Bytes::copy_from_slice))
    }

    fn truncate(&self, segment: Segment, len: u32) -> Result<()> {
        self.change(|host| {
            host.data.segments.get_mut(&self.place(segment)).map_or((), |file| file.truncate(len as usize))
        })
    }

    fn remove(&self, segment: Segment) -> Result<()> {
        self.change(|host| host.unlink(self.place(segment)))
    }

    fn free_bytes(&self) -> Result<u64> {
        let host = self.host();
        Ok(host.capacity_bytes.saturating_sub(host.used_bytes(JOURNAL)))
    }

    fn write_draft(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.change(|host| {
            host.data.draft.truncate(offset as usize);
            host.data.draft.extend_from_slice(bytes);
        })
    }

    fn keep_draft(&self, name: &str) -> Result<()> {
        self.change(|host| _ = host.data.archives.insert(name.into(), std::mem::take(&mut host.data.draft)))
    }

    fn drop_draft(&self) -> Result<()> {
        self.change(|host| host.data.draft.clear())
    }

    fn is_suspect(&self) -> Result<bool> {
        Ok(self.host().data.is_suspect)
    }

    fn set_suspect(&self, is_suspect: bool) -> Result<()> {
        self.change(|host| host.data.is_suspect = is_suspect)
    }

    fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.host().notes.get(name).cloned())
    }

    fn set_note(&self, name: &str, note: &[u8]) -> Result<()> {
        self.change(|host| drop(host.notes.insert(name.into(), note.into())))
    }

    fn note_names(&self) -> Result<Vec<String>> {
        Ok(self.host().notes.keys().cloned().collect())
    }

    fn remove_note(&self, name: &str) -> Result<()> {
        self.change(|host| drop(host.notes.remove(name)))
    }

    fn uptime(&self) -> Option<Uptime> {
        self.host().uptime
    }
}

impl Index for Memory {
    fn view(&self) -> Result<Arc<dyn View + '_>> {
        Ok(self.tree()?.latest())
    }

    fn write(&self, changes: Changes, sync: bool) -> Result<()> {
        self.change(|_| ())?;
        self.tree()?.write(changes, sync)
    }

    fn begin_checkpoint(&self) -> Result<()> {
        self.tree()?.begin_checkpoint()
    }

    fn needs_tending(&self) -> bool {
        self.tree().is_ok_and(|tree| tree.needs_tending())
    }

    fn tend(&self) -> Result<()> {
        self.tree()?.tend()
    }
}
