//! One of a braid's connections.

use super::pieces::{HEADER_BYTES, PIECE_BYTES, StrandId};
use super::spread::Packets;
use crate::tcp::{Control, Path};
use crate::tick::Tick;
use bytes::{Buf, Bytes};
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

/// What a read asks for, unless part of a piece waits. A node may have a thousand quiet links.
const READ_BYTES: usize = 2 << 10;
const PIECES_PER_WRITE: usize = 16;
/// The most that TLS adds to a piece.
const RECORD_BYTES: usize = 22;

/// A connection that can be a strand.
pub trait Carrier: AsyncRead + AsyncWrite + Unpin {
    fn path(&self) -> Path;

    /// See [`crate::tick::Urgency`].
    fn set_urgent(&self, is_urgent: bool, tick: &Tick);

    /// Asks for a congestion control, which the host may refuse.
    fn prefer(&self, control: Control);

    /// Closes it without waiting for what it has yet to deliver.
    fn reset(self);
}

pub(super) struct Strand<C> {
    pub id: StrandId,
    pub carrier: C,
    /// Whether the other end is known to have taken it in. Until then it carries no piece.
    pub is_proven: bool,
    /// Whether anything has come since the last review.
    pub is_heard: bool,
    /// Whether the kernel may hold bytes of it that have not arrived.
    pub is_unsettled: bool,
    /// The closed strands that those bytes tell of.
    pub tells_of: Vec<StrandId>,
    /// Whether it has carried a piece since the last review, and when one last found that.
    pub is_used: bool,
    pub used_at: Instant,
    /// What the kernel last said of it, and when.
    pub path: Path,
    looked_at: Instant,
    /// What it could then send at once, less what it has been given since.
    room_bytes: usize,
    pub incoming: Vec<u8>,
    outgoing: VecDeque<Bytes>,
    is_unflushed: bool,
}

impl<C: Carrier> Strand<C> {
    pub fn new(id: StrandId, carrier: C, is_proven: bool) -> Self {
        let now = Instant::now();
        Self {
            id,
            carrier,
            is_proven,
            is_heard: false,
            is_unsettled: false,
            tells_of: Vec::new(),
            is_used: false,
            used_at: now,
            path: Path::default(),
            looked_at: now,
            room_bytes: 0,
            incoming: Vec::new(),
            outgoing: VecDeque::new(),
            is_unflushed: false,
        }
    }

    pub fn queue(&mut self, frame: Bytes) {
        self.room_bytes = self.room_bytes.saturating_sub(frame.len() + RECORD_BYTES);
        self.outgoing.push_back(frame);
        (self.is_unflushed, self.is_unsettled) = (true, true);
    }

    /// Whether the kernel has taken all that was queued, so that it may be given pieces.
    pub fn is_free(&self) -> bool {
        self.is_proven && !self.is_unflushed
    }

    /// Whether far more frames wait for the kernel than the window's pieces.
    pub fn is_crowded(&self) -> bool {
        self.outgoing.len() > 1024
    }

    /// Asks the kernel about it, unless nothing can have changed. Returns what it has done since the last look.
    pub fn look(&mut self, now: Instant) -> Packets {
        let before = self.path;
        if self.is_unsettled || self.path.packet_bytes == 0 {
            (self.path, self.looked_at) = (self.carrier.path(), now);
        }
        self.is_unsettled = self.is_unflushed || self.path.unsettled_bytes() > 0 || self.path.timeouts > 0;
        self.tells_of.retain(|_| self.is_unsettled);
        let has_room = self.is_free() && !self.path.is_stalled();
        let room_packets = if has_room { self.path.room_packets(now - self.looked_at) } else { 0 };
        self.room_bytes = room_packets * self.path.packet_bytes;
        Packets {
            delivered: self.path.delivered_packets.wrapping_sub(before.delivered_packets) as usize,
            lost: self.path.lost_packets.wrapping_sub(before.lost_packets).cast_signed() as isize,
            flying: self.path.flying_packets,
        }
    }

    /// The longest piece that would leave at once.
    pub fn room_bytes(&self) -> usize {
        self.room_bytes.saturating_sub(HEADER_BYTES + RECORD_BYTES)
    }

    pub fn is_stuck(&self) -> bool {
        self.is_unsettled && self.carrier.path().is_stuck()
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.outgoing.is_empty() {
            let mut slices = [IoSlice::new(&[]); PIECES_PER_WRITE];
            slices.iter_mut().zip(&self.outgoing).for_each(|(slice, frame)| *slice = IoSlice::new(frame));
            let slices = &slices[..self.outgoing.len().min(PIECES_PER_WRITE)];
            let mut written = ready!(Pin::new(&mut self.carrier).poll_write_vectored(context, slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(frame) = self.outgoing.pop_front_if(|frame| frame.len() <= written) {
                written -= frame.len();
            }
            self.outgoing.front_mut().into_iter().for_each(|frame| frame.advance(written));
        }
        if self.is_unflushed {
            ready!(Pin::new(&mut self.carrier).poll_flush(context))?;
            self.is_unflushed = false;
            self.outgoing.shrink_to(PIECES_PER_WRITE);
        }
        Poll::Ready(Ok(()))
    }

    /// Adds to `incoming`. The end of the connection is an error.
    pub fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.incoming.reserve(if self.incoming.is_empty() { READ_BYTES } else { PIECE_BYTES });
        let read = tokio_util::io::poll_read_buf(Pin::new(&mut self.carrier), context, &mut self.incoming);
        if read.is_pending() && self.incoming.is_empty() {
            self.incoming.shrink_to(READ_BYTES);
        }
        Poll::Ready(if ready!(read)? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}
