//! Making a data folder, and opening one after any kind of stop.
//!
//! Only the last flush can be torn. So bad bytes are cut only if nothing shows that their flush
//! had finished: no later segment, no later flush, no row in the index, and no restart note.

use crate::note::{Flushed, Note, Synced, renounce_other_disks};
use crate::rows::{self, Key, State, Step};
use crate::segment::{Frame, Header};
use crate::unlisted::Unlisted;
use crate::{Disk, Journal, Pos, Result, Segment, StoreError, cleaner};
use bytes::Bytes;
use keelway_format::DiskId;
use keelway_marks::{mark, rule};
use std::ops::ControlFlow::Continue;

#[derive(Debug)]
pub struct Opened {
    pub disk_id: DiskId,
    /// The last start ID if the notes prove a plain restart of the process, or else a new one.
    pub start: [u8; 16],
    /// Of the last [`crate::Update`] that the index holds, or 0.
    pub epoch: u64,
    /// All of the caller's own rows, by key.
    pub meta: Vec<(Vec<u8>, Vec<u8>)>,
    /// The records from the last update's `replay_from` on.
    pub records: Vec<(Pos, Bytes)>,
    /// The length of the torn tail that was cut, to be logged.
    pub cut_bytes: usize,
    pub journal: Journal,
}

/// Makes an empty disk a node's. Its first start ID is `id`, and the first start keeps it.
pub fn init(disk: &Disk, id: DiskId) -> Result<()> {
    match disk_id(disk) {
        Err(StoreError::Empty) => {}
        other => return other.and(Err(StoreError::NotEmpty)),
    }
    Step::first(disk, id)?.commit(true)?;
    let header = Header { disk: id, start: id.0, opening: id.0, segment: Segment(0), previous_end: Pos(0) };
    begin(disk, &header)
}

/// The disk's identity. Unlike [`open`], this changes nothing.
pub fn disk_id(disk: &Disk) -> Result<DiskId> {
    match (disk.files.list()?.is_empty(), State::find(&*disk.index.view()?)?) {
        (false, Some(state)) => Ok(state.disk),
        (false, None) => Err(StoreError::Damaged("the index is missing".into())),
        (true, Some(state)) if state.step > State::FIRST_STEP => Err(journal_missing()),
        (true, _) => Err(StoreError::Empty),
    }
}

/// Collects the records that [`open`] would return, up to any damage, which is then the error. Damage to earlier
/// records is left for those who read them to find. It changes nothing.
pub fn journal_tail(disk: &Disk, records: &mut Vec<(Pos, Bytes)>) -> Result<()> {
    let state = State::find(&*disk.index.view()?)?.ok_or(StoreError::Empty)?;
    let tail = replay(disk, &state, state.replay_from, records)?;
    // Another user may be able to read the data and not the note.
    let note = Flushed::read(disk, state.disk).ok().flatten();
    tail.check_cut(&state, note.filter(|note| note.opening == tail.header.opening).as_ref())
}

/// A journal's disk, and its last segment that has records. Each start begins a segment, so a folder that still has the
/// same ending has taken no record since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Ending(DiskId, Segment);

impl Ending {
    /// None if no segment can be read.
    pub fn of(files: &dyn crate::Files) -> Option<Self> {
        let mut segments = files.list().ok()?;
        segments.retain(|(segment, len)| *segment < Segment::FIRST_ANNEX && *len > Header::BYTES);
        let header = |segment| Header::decode(&files.read(segment, 0, Header::BYTES).ok()??, segment).ok();
        Some(Self(segments.iter().find_map(|(segment, _)| header(*segment))?.disk, segments.last()?.0))
    }
}

impl std::fmt::Display for Ending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.0, self.1)
    }
}

/// Visits the caller's own rows, by key. It changes nothing.
pub fn scan_meta(disk: &Disk, mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
    rows::scan(&*disk.index.view()?, Key::meta(&[]), Key::after_meta(), |key, value| {
        visit(&key[1..], value).map(Continue)
    })
}

fn journal_missing() -> StoreError {
    StoreError::Damaged("the journal is missing".into())
}

/// Recovers the disk. `entropy` must be fresh. All that this returns is durable.
pub fn open(disk: &Disk, entropy: [u8; 16]) -> Result<Opened> {
    open_with(disk, entropy, Pos(0), |_, _| entropy)
}

/// As [`open`]. If a new start ID is needed, `next_start` makes it from the last one, and from whether the
/// journal has lost flushes. The note can prove that, and so can `marked`, up to which it is known to have been flushed.
pub fn open_with(
    disk: &Disk,
    entropy: [u8; 16],
    marked: Pos,
    next_start: impl FnOnce([u8; 16], bool) -> [u8; 16],
) -> Result<Opened> {
    let disk_id = disk_id(disk)?;
    let (flushed, synced) = (Flushed::read(disk, disk_id)?, Synced::read(disk, disk_id)?);
    let mut step = Step::next(disk)?;
    let state = step.state.clone();
    cleaner::check_none_missing(disk, &*step.view)?;
    crate::Scrubber::clear_suspicion(disk)?;

    let mut records = Vec::new();
    let tail = replay(disk, &state, Pos(0), &mut records)?;
    // Each opening begins a later segment, so this holds for the note of any opening.
    let is_rolled_back = marked > tail.end
        || flushed.as_ref().is_some_and(|note| note.to > tail.end) && rule("store.notes_prove_rollbacks");
    let flushed = flushed.filter(|note| note.opening == tail.header.opening);
    if let Err(damage) = tail.check_cut(&state, flushed.as_ref()) {
        // A reboot would take the note, and with it the only sign of this damage.
        if let Some(note) = flushed
            && tail.check_cut(&state, None).is_ok()
            && rule("store.refusals_outlast_the_note")
        {
            step.keep_proof(note.to)?;
        }
        return Err(damage);
    }

    let is_current = flushed.zip(synced).is_some_and(|(flushed, synced)| {
        !rule("store.note_counts_flushes") || (flushed.to <= tail.end && synced.step <= state.step)
    });
    let is_plain_restart = is_current && marked <= tail.end || !rule("store.new_start_without_note");
    mark(if is_plain_restart { "store.start_kept" } else { "store.start_drawn" });
    let start =
        if is_plain_restart { tail.header.start } else { next_start(tail.header.start, is_rolled_back) };

    let mut meta = Vec::new();
    scan_meta(disk, |key, value| {
        meta.push((key.to_vec(), value.to_vec()));
        Ok(())
    })?;

    // The journal's note must not come to vouch for a disk that it did not vouch for before. One that is ahead
    // never will, and is the only proof until the new start is on disk.
    if !is_plain_restart && !is_rolled_back {
        disk.files.remove_note(&Flushed::name(disk_id))?;
    }
    if rule("store.only_the_last_disk_is_vouched_for") {
        renounce_other_disks(disk, disk_id)?;
    }
    tail.settle(disk)?;
    // Entries that a lost step moved to the annex would stay there, unknown to the index, after they are dropped.
    if let Some(end) = state.annex_end
        && disk.files.read(end.segment(), end.offset(), 1)?.is_some()
    {
        disk.files.truncate(end.segment(), end.offset())?;
    }
    Unlisted::find(&mut step, tail.header.segment)?;
    step.commit(true)?;
    let segment = tail.header.segment.next();
    let header = Header { disk: disk_id, start, opening: entropy, segment, previous_end: tail.end };
    begin(disk, &header)?;
    let journal = Journal::new(header, disk.files.segment_bytes());
    Ok(Opened { disk_id, start, epoch: state.epoch, meta, records, cut_bytes: tail.cut().len(), journal })
}

fn begin(disk: &Disk, header: &Header) -> Result<()> {
    header.create(disk)?;
    Flushed { opening: header.opening, from: header.end(), to: header.end() }.write(disk, header.disk)
}

/// Collects the records from `state.replay_from` on, and returns the last segment. Those from `checked_from` on
/// must be whole.
fn replay(disk: &Disk, state: &State, checked_from: Pos, records: &mut Vec<(Pos, Bytes)>) -> Result<Scanned> {
    let wanted = state.replay_from.segment()..Segment::FIRST_ANNEX;
    let mut last: Option<Scanned> = None;
    for (segment, len) in disk.files.list()?.into_iter().filter(|(segment, _)| wanted.contains(segment)) {
        let expected = last.as_ref().map_or(wanted.start, |last| last.header.segment.next());
        if segment != expected {
            return Err(StoreError::Damaged(format!("segment {expected} is missing")));
        }
        let header = Header::read(disk, segment)?;
        if header.disk != state.disk {
            return Err(StoreError::Damaged(format!("segment {segment} and the index are from two disks")));
        }
        if let Some(last) = last.take() {
            if last.end < header.previous_end {
                return Err(last.end.damaged("a flushed record fails its checksum"));
            }
            records.truncate(records.partition_point(|(at, _)| *at <= header.previous_end));
        }
        let bytes = segment.at(0).read(disk, len)?;
        last = Some(Scanned::new(header, bytes, (checked_from, state.replay_from), records));
    }
    last.ok_or_else(journal_missing)
}

/// A segment, and how far its records are whole.
struct Scanned {
    header: Header,
    bytes: Bytes,
    /// The offset at which the last whole record's flush began.
    flush_from: u32,
    end: Pos,
}

impl Scanned {
    fn new(
        header: Header,
        bytes: Bytes,
        (checked_from, from): (Pos, Pos),
        records: &mut Vec<(Pos, Bytes)>,
    ) -> Self {
        let mut scanned = Self { header, bytes, flush_from: Header::BYTES, end: header.end() };
        scanned.go_on(from, records);
        if scanned.end < checked_from && checked_from.offset() as usize <= scanned.bytes.len() {
            // It may be the place of a record, which is behind its frame.
            let framed = Pos(checked_from.0 - u64::from(Frame::BYTES));
            scanned.end = if scanned.frame(framed).is_some() { framed } else { checked_from };
            scanned.go_on(from, records);
        }
        scanned
    }

    fn go_on(&mut self, from: Pos, records: &mut Vec<(Pos, Bytes)>) {
        while let Some(frame) = self.frame(self.end) {
            let at = self.end.plus(Frame::BYTES);
            let Some(record) = frame.record(&self.bytes[at.offset() as usize..]) else { break };
            if at > from || (at == from && frame.len > 0) {
                // A copy, so that one record does not keep a whole segment in memory.
                records.push((at, Bytes::copy_from_slice(record)));
            }
            (self.flush_from, self.end) = (frame.flush_from, at.plus(frame.len));
        }
    }

    fn frame(&self, at: Pos) -> Option<Frame> {
        Frame::decode(&self.bytes[at.offset() as usize..], &self.header.opening, at)
    }

    /// What was written after the last whole record.
    fn cut(&self) -> &[u8] {
        let rest = &self.bytes[self.end.offset() as usize..];
        &rest[..rest.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
    }

    fn check_cut(&self, state: &State, note: Option<&Flushed>) -> Result<()> {
        let cut_bytes = self.cut().len() as u32;
        let mut later_frames = (0..cut_bytes).filter_map(|skip| self.frame(self.end.plus(skip)));
        let was_flushed = state.flushed > self.end
            || later_frames.any(|frame| frame.flush_from > self.end.offset())
            || (cut_bytes > 0 && note.is_some_and(|note| self.end < note.to));
        if was_flushed && rule("store.damage_is_not_cut") {
            return Err(self.end.damaged("a flushed record is missing or fails its checksum"));
        }
        if cut_bytes > 0 {
            mark("store.torn_tail_cut");
        }
        Ok(())
    }

    /// Makes the whole records durable. The last flush is written again, because after a failed
    /// sync the kernel may hold its pages as clean, and a second sync would do nothing.
    fn settle(&self, disk: &Disk) -> Result<()> {
        let last_flush = &self.bytes[self.flush_from as usize..self.end.offset() as usize];
        if !last_flush.is_empty() && rule("store.open_flushes_tail") {
            disk.files.write(self.header.segment, self.flush_from, last_flush)?;
        }
        disk.files.truncate(self.header.segment, self.end.offset())
    }
}
