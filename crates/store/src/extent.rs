//! Where entries are in the journal, and reading them from there.

use crate::rows::{self, Key, Kind, Step, go_on_if};
use crate::summary::Summary;
use crate::varint::Varint;
use crate::{Disk, Pos, Result, SEGMENT_BYTES, StoreError, View};
use borsh::io::{self, Read};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::{Run, Seq, Time, decode};
use keelway_marks::mark;
use std::ops::ControlFlow::{self, Break};

/// Two extents are read with one call if no more than this lies between them,
const GAP_BYTES: u64 = 8 << 10;
/// and if the call reads no more than this.
const READ_BYTES: u64 = 2 << 20;

/// A run's `writes`, inside a flushed record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub first: Seq,
    pub count: u32,
    pub time: Time,
    pub at: Pos,
    pub len: u32,
    /// The CRC-32 of those bytes.
    pub crc: u32,
}

impl Extent {
    /// The extent of `run`, whose first entry is numbered `first` and whose writes are at `at`.
    pub fn of(run: &Run, first: Seq, at: Pos) -> Self {
        let (len, crc) = (run.writes.len() as u32, crc32fast::hash(&run.writes));
        Self { first, count: run.count, time: run.time, at, len, crc }
    }

    pub fn last(&self) -> Seq {
        self.first.saturating_add(self.count.into()).saturating_sub(1)
    }

    pub(crate) fn end(&self) -> Pos {
        self.at.plus(self.len)
    }

    fn check(&self, writes: Bytes) -> Result<Run> {
        if crc32fast::hash(&writes) == self.crc {
            Ok(Run { time: self.time, count: self.count, writes })
        } else {
            Err(self.at.damaged("entries fail their checksum"))
        }
    }

    pub(crate) fn read(&self, disk: &Disk) -> Result<Run> {
        self.check(self.at.read(disk, self.len)?)
    }

    /// Lets go of the first `count` entries in `run`, which is this extent's, and returns the extents of the rest.
    /// What is left of an atomic batch has new bytes, which go to the annex.
    pub(crate) fn cut(&self, step: &mut Step, run: &Run, count: u64) -> Result<Vec<Self>> {
        let (batch, rest) = run.skip_apart(count)?;
        let len = self.len - rest.writes.len() as u32;
        step.release(&Self { len, ..*self });
        let rest = Self::of(&rest, self.last() + 1 - Seq::from(rest.count), self.at.plus(len));
        let batch = batch.map(|batch| {
            mark("store.batch_cut");
            let mut extent = Self::of(&batch, rest.first - Seq::from(batch.count), Pos(0));
            step.annex(&mut extent, &batch.writes);
            extent
        });
        Ok(batch.into_iter().chain((rest.count > 0).then_some(rest)).collect())
    }
}

impl BorshSerialize for Extent {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let numbers = [self.first, self.count.into(), self.time.0, self.at.0, self.len.into()];
        (numbers.map(Varint), self.crc).serialize(writer)
    }
}

impl BorshDeserialize for Extent {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let extent = Self {
            first: Varint::read(reader)?,
            count: Varint::read(reader)?,
            time: Time(Varint::read(reader)?),
            at: Pos(Varint::read(reader)?),
            len: Varint::read(reader)?,
            crc: u32::deserialize_reader(reader)?,
        };
        let is_possible = extent.len <= SEGMENT_BYTES && extent.end() < Pos(u64::MAX);
        if is_possible { Ok(extent) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

/// Visits the namespace's extents in order, from the one that holds entry `from`.
pub(crate) fn visit_from(
    view: &dyn View,
    summary: &Summary,
    from: Seq,
    mut visit: impl FnMut(&Extent) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut visit_list = |extents: &[Extent]| {
        for extent in &extents[extents.partition_point(|extent| extent.last() < from)..] {
            if visit(extent)?.is_break() {
                return Ok(Break(()));
            }
        }
        Result::<_>::Ok(go_on_if(true))
    };
    let mut flow = go_on_if(true);
    if let Some(shelf) = summary.shelf
        && summary.extents.first().is_none_or(|extent| from < extent.first)
    {
        let key = Key::shelf(shelf, Kind::Extents);
        rows::scan(view, key.clone().number(from), key.last(), |_, row| {
            flow = visit_list(&decode::<Vec<Extent>>(row)?)?;
            Ok(flow)
        })?;
    }
    if flow.is_continue() {
        let _: ControlFlow<()> = visit_list(&summary.extents)?;
    }
    Ok(())
}

/// Runs a read of extents. The cleaner may remove a segment that an older view still points into,
/// so damage counts only if a second view finds it too.
pub(crate) fn with_view<T>(disk: &Disk, mut read: impl FnMut(&dyn View) -> Result<T>) -> Result<T> {
    let mut attempt = || read(&*disk.index.view()?);
    match attempt() {
        Err(StoreError::Damaged(_)) => {
            mark("store.read_again");
            attempt()
        }
        result => result,
    }
}

/// Reads and checks the extents, with one call for those that lie close together.
pub(crate) fn read_all(disk: &Disk, mut extents: &[Extent]) -> Result<Vec<Run>> {
    let mut runs = Vec::with_capacity(extents.len());
    while let Some(first) = extents.first() {
        let is_near = |pair: &&[Extent]| {
            pair[1].at.segment() == first.at.segment()
                && pair[1].at.0.checked_sub(pair[0].end().0).is_some_and(|gap| gap <= GAP_BYTES)
                && pair[1].end().0 - first.at.0 <= READ_BYTES
        };
        let near;
        (near, extents) = extents.split_at(1 + extents.windows(2).take_while(is_near).count());
        let bytes = first.at.read(disk, (near[near.len() - 1].end().0 - first.at.0) as u32)?;
        // Runs share the buffer only if they fill most of it, so a page holds little more than itself.
        let is_dense = 2 * near.iter().map(|extent| extent.len as usize).sum::<usize>() >= bytes.len();
        for extent in near {
            let writes = &bytes[(extent.at.0 - first.at.0) as usize..][..extent.len as usize];
            let writes = if is_dense { bytes.slice_ref(writes) } else { Bytes::copy_from_slice(writes) };
            runs.push(extent.check(writes)?);
        }
    }
    Ok(runs)
}
