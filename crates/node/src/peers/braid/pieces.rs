//! Cuts a stream into numbered pieces, and puts the other end's in order. It does no I/O.
//!
//! A piece is kept until the other end says that it has taken it, so it can be sent again on another strand. Every
//! header says how many pieces its sender has taken. A header with no bytes is a notice, whose number names a strand
//! that its sender has closed, or is zero. An aside has the greatest number: it is no part of the stream, and is not kept.

use bytes::{Buf, BufMut, Bytes};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The number, the count of pieces taken, and the length.
pub const HEADER_BYTES: usize = 8 + 8 + 2;
/// With its header, a piece fits one TLS record.
pub const PIECE_BYTES: usize = (16 << 10) - HEADER_BYTES;
/// What a piece counts for beyond its bytes.
const OVERHEAD_BYTES: usize = 96;
/// No piece is cut while so much is kept. Linux lets one connection hold as much by default.
pub const WINDOW_BYTES: usize = 4 << 20;
/// An end that has taken so much says so, even if it has nothing to send.
const NOTICE_BYTES: usize = WINDOW_BYTES / 16;
const ASIDE: u64 = u64::MAX;
/// How often a piece is sent again only because it is late.
const MOST_REPEATS: u8 = 2;

/// Both ends know a strand by the same ID, which is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StrandId(pub u64);

/// What has come on a strand.
#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Piece,
    Aside(Vec<u8>),
    Notice { closed: Option<StrandId> },
}

/// The other end has sent what no honest node does.
#[derive(Debug, PartialEq, Eq)]
pub struct Breach(pub &'static str);

struct Kept {
    /// With its header.
    piece: Bytes,
    /// The one that it last went on.
    strand: StrandId,
    repeats: u8,
}

#[derive(Default)]
pub struct Pieces {
    /// The first has the number `confirmed`.
    kept: VecDeque<Kept>,
    /// The numbers of those that should go again on another strand.
    late: BTreeSet<u64>,
    confirmed: u64,
    kept_bytes: usize,
    /// The other end's, from the number `taken` on.
    held: BTreeMap<u64, Bytes>,
    held_bytes: usize,
    taken: u64,
    /// What has been taken since the last header was made.
    untold_bytes: usize,
}

impl Pieces {
    pub fn has_room(&self) -> bool {
        self.kept_bytes < WINDOW_BYTES
    }

    /// The next piece, to be sent on `strand`. There must be room, and from one to [`PIECE_BYTES`] bytes.
    pub fn cut(&mut self, bytes: &[u8], strand: StrandId) -> Bytes {
        assert!(self.has_room() && (1..=PIECE_BYTES).contains(&bytes.len()));
        let piece = self.frame(self.confirmed + self.kept.len() as u64, bytes);
        self.kept.push_back(Kept { piece: piece.clone(), strand, repeats: 0 });
        self.kept_bytes += bytes.len() + OVERHEAD_BYTES;
        piece
    }

    /// Whether the other end has yet to confirm more than a quiet link sends.
    pub fn is_busy(&self) -> bool {
        self.kept_bytes > 2 * PIECE_BYTES
    }

    /// It must have from one to [`PIECE_BYTES`] bytes.
    pub fn aside(&mut self, bytes: &[u8]) -> Bytes {
        assert!((1..=PIECE_BYTES).contains(&bytes.len()));
        self.frame(ASIDE, bytes)
    }

    pub fn owes_notice(&self) -> bool {
        self.untold_bytes >= NOTICE_BYTES
    }

    pub fn notice(&mut self, closed: Option<StrandId>) -> Bytes {
        self.frame(closed.map_or(0, |strand| strand.0), &[])
    }

    fn frame(&mut self, number: u64, bytes: &[u8]) -> Bytes {
        let mut frame = Vec::with_capacity(HEADER_BYTES + bytes.len());
        frame.put_u64_le(number);
        frame.put_u64_le(self.taken);
        frame.put_u16_le(bytes.len() as u16);
        frame.put_slice(bytes);
        self.untold_bytes = 0;
        frame.into()
    }

    /// The pieces that may have been lost with the strand `closed`, to be sent on `strand`.
    pub fn again(&mut self, closed: StrandId, strand: StrandId) -> impl Iterator<Item = Bytes> {
        self.kept.iter_mut().filter(move |kept| kept.strand == closed).map(move |kept| {
            kept.strand = strand;
            kept.piece.clone()
        })
    }

    /// The last so many bytes that went on `strand` are late.
    pub fn find_late(&mut self, strand: StrandId, mut bytes: usize) {
        for (at, kept) in self.kept.iter().enumerate().rev().filter(|(_, kept)| kept.strand == strand) {
            if bytes == 0 {
                break;
            }
            bytes = bytes.saturating_sub(kept.piece.len());
            self.late.extend((kept.repeats < MOST_REPEATS).then_some(self.confirmed + at as u64));
        }
    }

    /// The length of the first piece that is late.
    pub fn late_bytes(&self) -> Option<usize> {
        Some(self.kept[(self.late.first()? - self.confirmed) as usize].piece.len() - HEADER_BYTES)
    }

    /// That piece, to be sent on `strand`.
    pub fn repeat(&mut self, strand: StrandId) -> Bytes {
        let kept = &mut self.kept[(self.late.pop_first().expect("one is late") - self.confirmed) as usize];
        (kept.strand, kept.repeats) = (strand, kept.repeats + 1);
        kept.piece.clone()
    }

    /// Takes the first piece or notice off `incoming`, if all of it is there.
    pub fn hear(&mut self, incoming: &mut &[u8]) -> Result<Option<Heard>, Breach> {
        let Some((mut header, rest)) = incoming.split_at_checked(HEADER_BYTES) else { return Ok(None) };
        let (number, taken, len) = (header.get_u64_le(), header.get_u64_le(), header.get_u16_le().into());
        if len > PIECE_BYTES {
            return Err(Breach("it sent a piece that is over the limit"));
        } else if taken > self.confirmed + self.kept.len() as u64 {
            return Err(Breach("it confirmed a piece that was never sent"));
        }
        let Some((bytes, rest)) = rest.split_at_checked(len) else { return Ok(None) };
        *incoming = rest;
        for Kept { piece, .. } in self.kept.drain(..taken.saturating_sub(self.confirmed) as usize) {
            self.kept_bytes -= piece.len() - HEADER_BYTES + OVERHEAD_BYTES;
        }
        self.confirmed = self.confirmed.max(taken);
        while self.late.first().is_some_and(|late| *late < self.confirmed) {
            self.late.pop_first();
        }
        if bytes.is_empty() {
            return Ok(Some(Heard::Notice { closed: (number > 0).then_some(StrandId(number)) }));
        } else if number == ASIDE {
            return Ok(Some(Heard::Aside(bytes.to_vec())));
        }
        if number >= self.taken && !self.held.contains_key(&number) {
            self.held_bytes += len + OVERHEAD_BYTES;
            self.held.insert(number, Bytes::copy_from_slice(bytes));
        }
        if self.held_bytes > WINDOW_BYTES + PIECE_BYTES + OVERHEAD_BYTES {
            return Err(Breach("it sent more than the window allows"));
        }
        Ok(Some(Heard::Piece))
    }

    /// Moves as much of the other end's stream into `out` as has come and fits. Returns how much that was.
    pub fn take(&mut self, out: &mut impl BufMut) -> usize {
        let room = out.remaining_mut();
        while out.has_remaining_mut()
            && let Some(mut next) = self.held.first_entry().filter(|next| *next.key() == self.taken)
        {
            let mut freed = next.get().len().min(out.remaining_mut());
            out.put_slice(&next.get()[..freed]);
            next.get_mut().advance(freed);
            if next.get().is_empty() {
                next.remove();
                (self.taken, freed) = (self.taken + 1, freed + OVERHEAD_BYTES);
            }
            (self.held_bytes, self.untold_bytes) = (self.held_bytes - freed, self.untold_bytes + freed);
        }
        room - out.remaining_mut()
    }
}
