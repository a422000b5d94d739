//! Appending. The node's thread only hands out places; copying, checksums and I/O are the flush's.

use crate::note::{Flushed, Note};
use crate::segment::{Frame, Header};
use crate::{Disk, Pos, Result, SEGMENT_BYTES};
use bytes::Bytes;
use keelway_marks::{mark, rule};
use std::sync::Arc;

/// The longest record.
pub const RECORD_BYTES: usize = SEGMENT_BYTES as usize / 2;

#[derive(Debug)]
pub struct Journal {
    /// Of the segment that `end` is in.
    header: Header,
    end: Pos,
    segment_bytes: u32,
    /// Whether the next record begins a new segment, however short this one is.
    is_segment_ended: bool,
    waiting: Vec<Part>,
    note_name: Arc<str>,
}

/// Records that are not yet durable.
#[derive(Debug)]
pub struct Flush {
    parts: Vec<Part>,
    note_name: Arc<str>,
}

/// A flush's records for one segment.
#[derive(Debug)]
struct Part {
    header: Header,
    is_new_segment: bool,
    from: Pos,
    to: Pos,
    /// Every record's head, back to back.
    heads: Vec<u8>,
    /// Each record's head length, and its body.
    records: Vec<(usize, Bytes)>,
}

impl Journal {
    /// Goes on in a segment that holds only `header`.
    pub(crate) fn new(header: Header, segment_bytes: u32) -> Self {
        Self {
            header,
            end: header.end(),
            segment_bytes: segment_bytes.min(SEGMENT_BYTES),
            is_segment_ended: false,
            waiting: Vec::new(),
            note_name: Flushed::name(header.disk).into(),
        }
    }

    /// Appends the record `head ‖ body`, of at most [`RECORD_BYTES`], and returns its first byte's
    /// place. The rest follow without a gap.
    pub fn append(&mut self, head: &[u8], body: Bytes) -> Pos {
        assert!(head.len() + body.len() <= RECORD_BYTES, "a record fits a segment");
        let len = Frame::BYTES + (head.len() + body.len()) as u32;
        let is_full =
            std::mem::take(&mut self.is_segment_ended) || self.end.offset() + len >= self.segment_bytes;
        let is_new_segment = is_full && self.end != self.header.end();
        if is_new_segment {
            self.header =
                Header { segment: self.header.segment.next(), previous_end: self.end, ..self.header };
            self.end = self.header.end();
        }
        let (header, from) = (self.header, self.end);
        if is_new_segment || self.waiting.is_empty() {
            let (heads, records) = Default::default();
            self.waiting.push(Part { header, is_new_segment, from, to: from, heads, records });
        }
        self.end = from.plus(len);
        let part = self.waiting.last_mut().expect("a part was pushed if there was none");
        part.to = self.end;
        part.heads.extend(head);
        part.records.push((head.len(), body));
        from.plus(Frame::BYTES)
    }

    /// Has the next record begin a new segment.
    pub fn end_segment(&mut self) {
        self.is_segment_ended = true;
    }

    /// The place after everything appended so far.
    pub fn end(&self) -> Pos {
        self.end
    }

    /// What has been appended since the last call. Flushes must run one at a time, in order, and
    /// none may run after one has failed.
    pub fn take(&mut self) -> Option<Flush> {
        (!self.waiting.is_empty())
            .then(|| Flush { parts: std::mem::take(&mut self.waiting), note_name: self.note_name.clone() })
    }
}

impl Flush {
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Part::bytes).sum()
    }

    /// Makes the records durable, and returns the place after them.
    pub fn run(self, disk: &Disk) -> Result<Pos> {
        let mut end = Pos::default();
        for part in &self.parts {
            if let Err(error) = part.run(disk, &self.note_name) {
                // Nobody knows what the disk holds now, so the next start must be gated.
                mark("store.flush_failed");
                if rule("store.failed_flush_deletes_note") {
                    disk.files.remove_note(&self.note_name)?;
                }
                return Err(error);
            }
            end = part.to;
        }
        Ok(end)
    }
}

impl Part {
    fn bytes(&self) -> usize {
        (self.to.0 - self.from.0) as usize
    }

    fn run(&self, disk: &Disk, note_name: &str) -> Result<()> {
        if self.is_new_segment {
            mark("store.new_segment");
            disk.files.truncate(self.header.previous_end.segment(), self.header.previous_end.offset())?;
            self.header.create(disk)?;
        }
        disk.files.write(self.header.segment, self.from.offset(), &self.encode())?;
        let note = Flushed { opening: self.header.opening, from: self.from, to: self.to };
        disk.files.set_note(note_name, &keelway_format::encode(&note))
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.bytes());
        let mut heads = &self.heads[..];
        for (head_len, body) in &self.records {
            let head;
            (head, heads) = heads.split_at(*head_len);
            let mut hasher = crc32fast::Hasher::new();
            hasher.update(head);
            hasher.update(body);
            let len = (head.len() + body.len()) as u32;
            let frame = Frame { len, flush_from: self.from.offset(), crc: hasher.finalize() };
            bytes.extend(frame.encode(&self.header.opening, self.from.plus(bytes.len() as u32)));
            bytes.extend_from_slice(head);
            bytes.extend_from_slice(body);
        }
        bytes
    }
}

/// The flushed record whose place [`Journal::append`] returned.
pub fn read_record(disk: &Disk, at: Pos) -> Result<Bytes> {
    let header = Header::read(disk, at.segment())?;
    let frame_at = Pos(at.0.saturating_sub(Frame::BYTES.into()));
    let damaged = || at.damaged("a record fails its checksum");
    let frame = frame_at.read(disk, Frame::BYTES)?;
    let frame = Frame::decode(&frame, &header.opening, frame_at).ok_or_else(damaged)?;
    let record = at.read(disk, frame.len)?;
    frame.record(&record).ok_or_else(damaged)?;
    Ok(record)
}
