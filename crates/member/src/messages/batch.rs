//! A batch: the data of one Raft entry, or of one step of catch-up.
//!
//! It is a header followed by encoded writes, back to back. A section's accepted writes are one
//! contiguous run of bytes, which the journal stores and readers get unchanged.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::{
    Action, Charter, DecodeError, Handover, Member, NsId, Prefix, Retention, Run, Seq, Time, Write, encode,
};
use keelway_roster::version::{FIRST, Version};
use std::{io, ops::Range};

/// No encoded write is shorter,
const MIN_WRITE_BYTES: u64 = 128;
/// and no entry of an atomic batch.
const MIN_ENTRY_BYTES: u64 = 4;
const PIECE_ENTRIES: u32 = 8;
/// So many entries of an atomic batch take about as long to hash as a signature does to check.
const ENTRIES_PER_SIGNATURE: usize = 32;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Comes first, so that [`Batch::time_of`] need not decode the rest.
    pub time: Time,
    pub sections: Vec<Section>,
    /// The writes in pieces that workers can decode apart. Each stretch of a section is some whole pieces.
    pieces: Vec<Stretch>,
    /// They take effect after the sections.
    pub ops: Vec<Op>,
}

/// One namespace's part of a batch. With no writes, it only restates the head.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Section {
    pub ns: NsId,
    pub first: Seq,
    /// The batch's own time, except in catch-up and for entries that [were withheld](Batch::was_withheld).
    pub time: Time,
    pub accepted: Stretch,
    /// Duplicates and refused writes, without payloads, judged after the accepted ones.
    pub judged: Stretch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stretch {
    /// Its entries. A stripped write counts as one.
    pub count: u32,
    /// These are fewer if some are atomic batches.
    pub writes: u32,
    pub len: u32,
}

impl Stretch {
    /// Set in an encoded count that is followed by the number of writes, which only atomic batches need.
    const HAS_FEWER_WRITES: u32 = 1 << 31;

    #[inline]
    fn add(&mut self, write: &Write, len: usize) {
        let entries = write.body.action.entries();
        self.count += if entries > 1 && write.is_stripped() { 1 } else { entries };
        (self.writes, self.len) = (self.writes + 1, self.len + len as u32);
    }

    fn less(self, part: Self) -> Option<Self> {
        let (count, writes) = (self.count.checked_sub(part.count)?, self.writes.checked_sub(part.writes)?);
        Some(Self { count, writes, len: self.len.checked_sub(part.len)? })
    }

    fn is_possible(self) -> bool {
        (u64::from(self.writes) * MIN_WRITE_BYTES).max(u64::from(self.count) * MIN_ENTRY_BYTES)
            <= self.len.into()
    }
}

impl BorshSerialize for Stretch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.writes == self.count {
            true => (self.count, self.len).serialize(writer),
            false => (self.count | Self::HAS_FEWER_WRITES, self.writes, self.len).serialize(writer),
        }
    }
}

impl BorshDeserialize for Stretch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = u32::deserialize_reader(reader)?;
        let count = first & !Self::HAS_FEWER_WRITES;
        let writes = if first == count { count } else { u32::deserialize_reader(reader)? };
        if first != count && !(1..count).contains(&writes) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { count, writes, len: u32::deserialize_reader(reader)? })
    }
}

/// The writes of a batch in the making.
#[derive(Default)]
pub struct Writes {
    bytes: Vec<u8>,
    pieces: Vec<Stretch>,
}

impl Writes {
    pub(crate) fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    /// Adds a write to `stretch`, which is the last so far.
    pub fn push(&mut self, write: &Write, stretch: &mut Stretch) {
        if stretch.count == 0 || self.pieces.last().is_some_and(|piece| piece.count >= PIECE_ENTRIES) {
            self.pieces.push(Stretch::default());
        }
        let before = self.bytes.len();
        write.put(&mut self.bytes);
        for stretch in self.pieces.last_mut().into_iter().chain([stretch]) {
            stretch.add(write, self.bytes.len() - before);
        }
    }

    pub fn push_run(&mut self, run: &Run) -> Stretch {
        let writes = run.write_count().unwrap_or(run.count);
        let stretch = Stretch { count: run.count, writes, len: run.writes.len() as u32 };
        self.bytes.extend_from_slice(&run.writes);
        self.pieces.push(stretch);
        stretch
    }
}

impl Section {
    pub fn new(ns: NsId, first: Seq, time: Time) -> Self {
        Self { ns, first, time, accepted: Stretch::default(), judged: Stretch::default() }
    }

    pub fn writes(&self) -> usize {
        self.accepted.writes as usize + self.judged.writes as usize
    }

    /// The number after its last entry.
    pub fn end(&self) -> Seq {
        self.first.saturating_add(self.accepted.count.into())
    }
}

/// A change that adds no entry to any namespace. Batches are stored, so new kinds go last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Op {
    /// The IDs under this prefix pass to a new committee on the same members.
    Carve(Prefix),
    /// The members that the committee works toward, whoever leads.
    Aim(Vec<Member>),
    /// States a charter, so that the batch's certificate makes it a handover.
    Certify(Charter),
    /// Gives every member these handovers to keep.
    Record(Vec<Handover>),
    /// An operator chose the last aim, so it is not changed for evenness.
    Pin,
    /// The namespace's entries below `floor` are past this retention, which is in force at the end of the batch.
    Trim { ns: NsId, floor: Seq, retention: Retention },
    /// The number of the last [old use](keelway_format::Expiry) of an invitation among the entries. A leader says 0
    /// for each section that has an invitation, which tells its batches from those of earlier releases.
    OldThrough { ns: NsId, seq: Seq },
    /// Gives every member this ticket to keep, for when it leads.
    Ticket(Box<keelway_format::Ticket>),
    /// This batch's stamp may be early by so much, and so may every later one until `Sure`.
    Unsure { width_ms: u64 },
    /// A majority's clocks bear this batch's stamp out.
    Sure,
    /// By a majority's clocks, this batch's stamp is early by no more than this.
    Narrower { width_ms: u64 },
    /// As `Unsure`, from an earlier stamp on. The leader has found that its host may have been paused.
    UnsureSince { since: Time, width_ms: u64 },
}

impl Op {
    /// The version that the network must be at before a leader uses this kind.
    pub fn since(&self) -> Version {
        match self {
            Self::Carve(_)
            | Self::Aim(_)
            | Self::Certify(_)
            | Self::Record(_)
            | Self::Pin
            | Self::Trim { .. }
            | Self::OldThrough { .. }
            | Self::Ticket(_)
            | Self::Unsure { .. }
            | Self::Sure
            | Self::Narrower { .. } => FIRST,
            Self::UnsureSince { .. } => keelway_roster::version::V0_7,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub header: Header,
    /// The whole encoding.
    pub data: Bytes,
    /// Where in `data` the writes start.
    pub writes_at: usize,
}

/// Whether a full disk turns it away.
pub(crate) fn is_data(write: &Write) -> bool {
    !write.is_stripped() && !matches!(write.body.action, Action::Change(_))
}

impl Batch {
    pub fn new(mut header: Header, Writes { bytes, pieces }: Writes) -> Self {
        header.pieces = pieces;
        let head = encode(&header);
        Self { header, writes_at: head.len(), data: [head, bytes].concat().into() }
    }

    /// Decodes the header and checks that its lengths fit. Raft's own entries are empty batches.
    pub fn parse(data: Bytes) -> Result<Self, DecodeError> {
        if data.is_empty() {
            return Ok(Self::default());
        }
        let mut rest = &data[..];
        let header = Header::deserialize(&mut rest)?;
        let mut pieces = header.pieces.iter();
        let mut is_whole_pieces = |mut stretch: Stretch| {
            while stretch.count > 0 {
                stretch = stretch.less(*pieces.next().filter(|piece| piece.count > 0)?)?;
            }
            (stretch == Stretch::default()).then_some(())
        };
        let stretches = || header.sections.iter().flat_map(|section| [section.accepted, section.judged]);
        let fits = stretches().map(|stretch| u64::from(stretch.len)).sum::<u64>() == rest.len() as u64
            && stretches().all(Stretch::is_possible)
            && stretches().all(|stretch| is_whole_pieces(stretch).is_some())
            && pieces.next().is_none()
            && header.sections.iter().all(|section| section.first > 0);
        if !fits {
            return Err(DecodeError("a batch's sections do not fit its writes".into()));
        }
        Ok(Self { header, writes_at: data.len() - rest.len(), data })
    }

    /// An entry that changes the configuration holds no batch. Its body is the members' approvals, if it has one.
    pub fn bytes_of(entry: &keelway_raft::Entry<Member>) -> Bytes {
        if entry.config.is_some() { Bytes::new() } else { entry.data.clone() }
    }

    pub fn time_of(data: &[u8]) -> Option<Time> {
        Time::deserialize(&mut &data[..]).ok()
    }

    /// Each section, with the place in `data` where its accepted writes start.
    pub fn sections(&self) -> impl Iterator<Item = (&Section, usize)> {
        self.header.sections.iter().scan(self.writes_at, |at, section| {
            let start = *at;
            *at += section.accepted.len as usize + section.judged.len as usize;
            Some((section, start))
        })
    }

    /// Whether the section at this place holds entries that a recovery [withheld](keelway_recover::Withheld). Only
    /// those are followed by another section of their namespace, the last of which resumes it.
    pub fn was_withheld(&self, at: usize) -> bool {
        matches!(self.header.sections.get(at..at + 2), Some([one, next]) if one.ns == next.ns)
    }

    /// The entries of a section that [`Batch::sections`] gave.
    pub fn entries(&self, (section, at): (&Section, usize)) -> Run {
        let Stretch { count, len, .. } = section.accepted;
        Run { time: section.time, count, writes: self.data.slice(at..at + len as usize) }
    }

    /// The last of a namespace's entries that may be an old use of an invitation. `is_old` says that a batch which is
    /// silent on that is of 0.2.0 or earlier.
    pub fn old_through(&self, ns: NsId, is_old: bool) -> Seq {
        let named = self.header.ops.iter().filter_map(|op| match op {
            Op::OldThrough { ns: named, seq } if *named == ns => Some(*seq),
            _ => None,
        });
        named.max().unwrap_or(if is_old { Seq::MAX } else { 0 })
    }

    /// How many entries it gives the namespaces under `prefix`.
    pub fn entries_under(&self, prefix: Prefix) -> u64 {
        let sections = self.header.sections.iter().filter(|section| prefix.covers(section.ns));
        sections.map(|section| u64::from(section.accepted.count)).sum()
    }

    /// What checking its writes costs, counted in signatures.
    pub fn work(&self) -> usize {
        let beyond = |stretch: Stretch| (stretch.count - stretch.writes) as usize / ENTRIES_PER_SIGNATURE;
        self.header.sections.iter().map(|section| section.writes() + beyond(section.accepted)).sum()
    }

    pub fn write_count(&self) -> usize {
        self.header.sections.iter().map(Section::writes).sum()
    }

    /// Every write, in order.
    pub fn decode_writes(&self) -> Result<Vec<Write>, DecodeError> {
        self.decode_pieces(0..usize::MAX)
    }

    pub fn has_data(&self) -> bool {
        self.decode_writes().is_ok_and(|writes| writes.iter().any(is_data))
    }

    /// The writes of the pieces that start at these places, counted in writes from 0.
    pub fn decode_pieces(&self, wanted: Range<usize>) -> Result<Vec<Write>, DecodeError> {
        let (mut place, mut at) = (0, self.writes_at);
        let most = self.write_count();
        let mut writes = Vec::with_capacity(wanted.len().saturating_add(PIECE_ENTRIES as usize).min(most));
        // The payloads get a count of references that no other worker shares.
        let data = Bytes::from_owner(self.data.clone());
        for piece in &self.header.pieces {
            if wanted.contains(&place) {
                let mut bytes = &data[at..][..piece.len as usize];
                let mut found = Stretch { len: piece.len, ..Stretch::default() };
                for _ in 0..piece.writes {
                    let write = Write::take(&mut bytes, &data)?;
                    found.add(&write, 0);
                    writes.push(write);
                }
                if found != *piece || !bytes.is_empty() {
                    return Err(DecodeError("a batch has stray bytes".into()));
                }
            }
            (place, at) = (place + piece.writes as usize, at + piece.len as usize);
        }
        Ok(writes)
    }
}
