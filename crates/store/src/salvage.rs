//! Finds what is left of a damaged journal, or of one whose index is damaged. A start needs all of it, but a backup can use any part.

use crate::rows::State;
use crate::segment::{Frame, Header};
use crate::summary::Summary;
use crate::{Disk, Pos, Reach, Result, Segment, StoreError, Stored, Tree, extent};
use bytes::Bytes;
use keelway_format::{DiskId, NsId, Seq};
use std::ops::ControlFlow::Continue;
use std::sync::Arc;

/// How much one bad sector makes unreadable.
const PAGE_BYTES: u32 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Salvaged {
    Sound(Bytes),
    /// It fails its checksum.
    Damaged(Bytes),
    /// Any number of records.
    Missing,
}

/// The records that [`crate::open`] would return, as far as they can be found. It changes nothing.
pub fn salvage_tail(disk: &Disk) -> Result<Vec<Salvaged>> {
    let state = State::find(&*disk.index.view()?)?.ok_or(StoreError::Empty)?;
    let mut all = Vec::new();
    salvage_from(disk, state.replay_from, Some(state.disk), |record| all.push(record)).map(|()| all)
}

/// Shows `take` every record that is left in the journal, in order. It needs no index.
pub fn salvage_journal(disk: &Disk, take: impl FnMut(Salvaged)) -> Result<()> {
    salvage_from(disk, Pos(0), None, take)
}

/// A namespace's size, unless the index has lost one of the rows that say what its entries are and where.
pub fn size_if_whole(disk: &Disk, ns: NsId) -> Result<Seq> {
    let view = disk.index.view()?;
    let summary = Summary::read(&*view, ns)?;
    extent::visit_from(&*view, &summary, 1, |_| Ok(Continue(())))?;
    Reach::default().go_on((disk, &*view, &summary), &mut { usize::MAX }, drop)?;
    Ok(Stored::read(&*view, summary, Default::default())?.tree.size())
}

impl Disk {
    /// The same journal, with an index that has no row.
    pub fn without_index(&self) -> Self {
        let lost = StoreError::Damaged("the index is left out".into());
        Self { files: self.files.clone(), index: Arc::new(Tree::lost(self.files.clone(), lost)) }
    }
}

/// Passes over the segments of any disk but `own`, which is that of the first one unless it is given.
fn salvage_from(
    disk: &Disk,
    from: Pos,
    mut own: Option<DiskId>,
    mut take: impl FnMut(Salvaged),
) -> Result<()> {
    let mut found = Vec::<(Pos, Salvaged)>::new();
    let (mut end, mut opening) = (from, [0; 16]);
    let wanted = from.segment()..Segment::FIRST_ANNEX;
    for (segment, len) in disk.files.list()?.into_iter().filter(|(segment, _)| wanted.contains(segment)) {
        let bytes = read_around_damage(disk, segment.at(0), len)?;
        let frame =
            |opening, offset: u32| Frame::decode(bytes.get(offset as usize..)?, &opening, segment.at(offset));
        match Header::mend(&bytes, segment) {
            Some(header) if header.disk != *own.get_or_insert(header.disk) => continue,
            Some(header) => {
                found.drain(..).filter(|(at, _)| *at < header.previous_end).for_each(|(_, one)| take(one));
                end = if end >= header.previous_end { header.end() } else { end };
                opening = header.opening;
            }
            // It is the last segment's opening, unless the node restarted between them.
            None => {}
        }
        let mut offset = Header::BYTES;
        while let Some((start, frame)) =
            (offset..len).find_map(|at| Some((segment.at(at), frame(opening, at)?)))
        {
            let at = start.plus(Frame::BYTES);
            offset = at.offset().saturating_add(frame.len);
            if at.plus(frame.len) > from {
                found.extend((start > end).then_some((end, Salvaged::Missing)));
                found.push((start, Salvaged::of(frame, &bytes.slice(at.offset() as usize..))));
                end = at.plus(frame.len);
            }
        }
    }
    found.into_iter().for_each(|(_, record)| take(record));
    Ok(())
}

/// As [`crate::read_record`], for one that may be damaged.
pub fn salvage_record(disk: &Disk, at: Pos) -> Result<Salvaged> {
    let start = Pos(at.0.saturating_sub(Frame::BYTES.into()));
    let header = read_around_damage(disk, at.segment().at(0), Header::BYTES)?;
    let frame = read_around_damage(disk, start, Frame::BYTES)?;
    Ok(
        match Header::mend(&header, at.segment())
            .and_then(|header| Frame::decode(&frame, &header.opening, start))
        {
            Some(frame) => Salvaged::of(frame, &read_around_damage(disk, at, frame.len)?),
            None => Salvaged::Missing,
        },
    )
}

impl Salvaged {
    fn of(frame: Frame, after_frame: &Bytes) -> Self {
        let bytes = after_frame.slice(..after_frame.len().min(frame.len as usize));
        if frame.record(&bytes).is_some() { Self::Sound(bytes) } else { Self::Damaged(bytes) }
    }
}

/// Zeros stand for the pages that cannot be read.
fn read_around_damage(disk: &Disk, at: Pos, len: u32) -> Result<Bytes> {
    let mut bytes = Vec::with_capacity(len as usize);
    while bytes.len() < len as usize {
        let from = at.plus(bytes.len() as u32);
        let more = (PAGE_BYTES - from.offset() % PAGE_BYTES).min(len - bytes.len() as u32);
        match from.read(disk, more) {
            Err(StoreError::Damaged(_)) => bytes.resize(bytes.len() + more as usize, 0),
            page => bytes.extend_from_slice(&page?),
        }
    }
    Ok(bytes.into())
}
