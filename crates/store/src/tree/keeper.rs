//! The one writer's side of the tree: the list of tables, and the work that is under way on it.

use super::manifest;
use super::merge::Merge;
use super::table::{Folder, Search, Table};
use super::tiers::{self, Size};
use super::writer::{Numbers, Writer};
use crate::disk::{PURGE, piece_bytes, spare_bytes};
use crate::{Changes, Result, Segment};
use keelway_marks::mark;
use std::ops::Range;
use std::sync::Arc;

// Sizes are shares of a segment, so that tests with small segments take every path.
/// A checkpoint begins by itself once memory holds this share of a segment, 32 MiB.
const CHECKPOINTS_PER_SEGMENT: u32 = 2;
/// A step frees this share, 2 MiB.
const FREEINGS_PER_SEGMENT: u32 = 32;
/// Tables are measured in this share, 32 KiB.
const UNITS_PER_SEGMENT: u32 = 2048;
const LEAST_FREED_BYTES: u32 = 1024;
const LEAST_UNIT_BYTES: u32 = 256;

/// With more tables than this, merging has fallen behind, and each write does a share of it.
const MAX_TABLES: usize = 48;
/// That share, in bytes for each byte of the write. It is more than a row is ever written.
const MERGED_PER_WRITTEN: usize = 16;

pub(super) struct Keeper {
    folder: Arc<Folder>,
    segment_bytes: u32,
    piece_bytes: usize,
    /// Oldest first. Those in files come before those in memory.
    pub tables: Vec<Arc<Table>>,
    /// At most one is a checkpoint.
    merges: Vec<Merge>,
    /// Tables that the manifest no longer names, and that a view may still read.
    retired: Vec<Arc<Table>>,
    /// Files to remove, and how long each still is.
    garbage: Vec<(Segment, u32)>,
    numbers: Numbers,
}

impl Keeper {
    pub fn open(folder: Arc<Folder>) -> Result<Self> {
        let manifest::Found { tables, orphans, last } = manifest::read(&folder)?;
        let (segment_bytes, merges, retired) = (folder.files.segment_bytes(), Vec::new(), Vec::new());
        let piece_bytes = piece_bytes(&*folder.files);
        Ok(Self {
            folder,
            segment_bytes,
            piece_bytes,
            tables,
            merges,
            retired,
            garbage: orphans,
            numbers: Numbers(last),
        })
    }

    /// Adds the changes as the newest table, in memory.
    pub fn add(&mut self, changes: Changes) -> Result<()> {
        let bytes =
            changes.iter().map(|(key, value)| 8 + key.len() + value.as_ref().map_or(0, Vec::len)).sum();
        let mut writer = Writer::new(self.folder.clone(), false, bytes);
        for (key, value) in changes {
            writer.push(&key, value.as_deref(), &mut self.numbers)?;
        }
        self.tables.push(Arc::new(writer.finish(&mut self.numbers)?));

        let limit = u64::from(self.segment_bytes / CHECKPOINTS_PER_SEGMENT);
        if self.bytes(self.fresh()) >= limit {
            mark("store.memory_calls_for_checkpoint");
            self.begin_checkpoint()?;
        }
        self.merge_in_memory(limit / 2)?;
        if self.tables.len() > MAX_TABLES {
            mark("store.write_helps_merge");
            self.plan()?;
            (0..=bytes * MERGED_PER_WRITTEN / self.piece_bytes).try_for_each(|_| self.step_merge())?;
        }
        Ok(())
    }

    /// The tables in memory that no checkpoint has taken.
    fn fresh(&self) -> Range<usize> {
        let is_fresh = |table: &&Arc<Table>| table.is_in_memory() && !self.is_taken(table);
        self.tables.len() - self.tables.iter().rev().take_while(is_fresh).count()..self.tables.len()
    }

    fn is_taken(&self, table: &Arc<Table>) -> bool {
        self.merges.iter().flat_map(|merge| &merge.inputs).any(|input| Arc::ptr_eq(input, table))
    }

    fn bytes(&self, tables: Range<usize>) -> u64 {
        self.tables[tables].iter().map(|table| table.meta.bytes).sum()
    }

    /// The tables outside `open` count as taken.
    fn sizes(&self, open: Range<usize>) -> Vec<Size> {
        let unit = u64::from(LEAST_UNIT_BYTES.max(self.segment_bytes / UNITS_PER_SEGMENT));
        let size = |(at, table): (usize, &Arc<Table>)| Size {
            units: table.meta.bytes / unit,
            rows: table.meta.rows,
            tombstones: table.meta.tombstones,
            is_taken: !open.contains(&at) || self.is_taken(table),
        };
        self.tables.iter().enumerate().map(size).collect()
    }

    fn merge_of(&self, inputs: Range<usize>, piece_bytes: Option<usize>) -> Result<Merge> {
        Merge::new(self.tables[inputs.clone()].to_vec(), inputs.start == 0, self.folder.clone(), piece_bytes)
    }

    /// Keeps the tables in memory few. A merge of more than `max_bytes` is left to the next checkpoint.
    fn merge_in_memory(&mut self, max_bytes: u64) -> Result<()> {
        while let Some(inputs) = tiers::due(&self.sizes(self.fresh()))
            .into_iter()
            .find(|inputs| self.bytes(inputs.clone()) <= max_bytes)
        {
            let mut merge = self.merge_of(inputs.clone(), None)?;
            merge.step(usize::MAX, &mut self.numbers)?;
            self.tables.splice(inputs, [Arc::new(merge.writer.finish(&mut self.numbers)?)]);
        }
        Ok(())
    }

    /// Starts to move all that is in memory to files. A checkpoint that is under way is finished first.
    pub fn begin_checkpoint(&mut self) -> Result<()> {
        if !self.fresh().is_empty() {
            self.finish_checkpoint()?;
            let mut inputs = tiers::widen(&self.sizes(0..self.tables.len()), self.fresh());
            // A checkpoint cannot give way, so on a full disk it writes only what it must.
            if inputs != self.fresh() && self.bytes(inputs.clone()) >= spare_bytes(&*self.folder.files)? / 2 {
                inputs = self.fresh();
            }
            self.merges.push(self.merge_of(inputs, Some(self.piece_bytes))?);
        }
        Ok(())
    }

    pub fn finish_checkpoint(&mut self) -> Result<()> {
        while let Some(at) = self.merges.iter().position(Merge::is_checkpoint) {
            self.step(at)?;
        }
        Ok(())
    }

    /// Begins the merges that are due, and that the disk has room for.
    fn plan(&mut self) -> Result<()> {
        let stored = 0..self.tables.partition_point(|table| !table.is_in_memory());
        loop {
            let sizes = self.sizes(stored.clone());
            let mut due: Vec<_> =
                tiers::due(&sizes).into_iter().map(|one| tiers::widen(&sizes, one)).collect();
            if self.merges.is_empty()
                && (tiers::is_littered(&sizes[stored.clone()]) || self.owes_purge(stored.clone())?)
            {
                due.insert(0, stored.clone());
            }
            let free_bytes = if due.is_empty() { 0 } else { spare_bytes(&*self.folder.files)? };
            let Some(inputs) = due.into_iter().find(|inputs| self.bytes(inputs.clone()) < free_bytes / 2)
            else {
                return Ok(());
            };
            self.merges.push(self.merge_of(inputs, Some(self.piece_bytes))?);
        }
    }

    /// The tombstone that asks for it lasts until all these tables have been merged, and so through any crash.
    fn owes_purge(&self, stored: Range<usize>) -> Result<bool> {
        let mut search = [Search::new(PURGE)];
        for table in &self.tables[stored] {
            table.find(&mut search)?;
        }
        Ok(search[0].found.is_some())
    }

    pub fn has_work(&self) -> bool {
        !self.merges.is_empty()
            || !self.garbage.is_empty()
            || self.retired.iter().any(|table| Arc::strong_count(table) == 1)
    }

    /// Does one step of the most urgent work: a checkpoint, then freeing space, then the shortest merge.
    pub fn tend(&mut self) -> Result<()> {
        let unread = self.retired.extract_if(.., |table| Arc::strong_count(table) == 1);
        self.garbage.extend(unread.flat_map(|table| table.meta.segments.clone()));
        if self.merges.iter().any(Merge::is_checkpoint) {
            return self.step_merge();
        }
        let Some((segment, len)) = self.garbage.pop() else { return self.step_merge() };
        let freed_bytes = LEAST_FREED_BYTES.max(self.segment_bytes / FREEINGS_PER_SEGMENT);
        if len <= freed_bytes {
            return self.folder.files.remove(segment);
        }
        self.garbage.push((segment, len - freed_bytes));
        self.folder.files.truncate(segment, len - freed_bytes)
    }

    fn step_merge(&mut self) -> Result<()> {
        let urgency = |at: &usize| (!self.merges[*at].is_checkpoint(), self.merges[*at].left_bytes);
        let Some(at) = (0..self.merges.len()).min_by_key(urgency) else { return Ok(()) };
        if !self.merges[at].is_checkpoint() && spare_bytes(&*self.folder.files)? <= self.merges[at].left_bytes
        {
            mark("store.merge_gives_way");
            self.garbage.extend(self.merges.remove(at).writer.segments());
            return Ok(());
        }
        self.step(at)
    }

    fn step(&mut self, at: usize) -> Result<()> {
        if !self.merges[at].step(self.piece_bytes, &mut self.numbers)? {
            return Ok(());
        }
        let Merge { inputs, writer, .. } = self.merges.remove(at);
        let start = self.tables.iter().position(|table| Arc::ptr_eq(table, &inputs[0]));
        let start = start.expect("a merge's tables stay listed until it ends");
        self.tables.splice(start..start + inputs.len(), [Arc::new(writer.finish(&mut self.numbers)?)]);
        manifest::write(&*self.folder.files, &self.tables)?;
        self.retired.extend(inputs.into_iter().filter(|table| !table.is_in_memory()));
        self.plan()
    }
}
