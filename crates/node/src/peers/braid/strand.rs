//! One of a braid's connections.

use super::pieces::{PIECE_BYTES, StrandId};
use crate::tcp::Path;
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

/// A connection that can be a strand.
pub trait Carrier: AsyncRead + AsyncWrite + Unpin {
    fn path(&self) -> Path;

    /// See [`crate::tick::Urgency`].
    fn set_urgent(&self, is_urgent: bool, tick: &Tick);

    /// Has it take only a little more than it can send at once.
    fn hold_little(&self);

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
    delivered_packets: u32,
    holds_little: bool,
    pub incoming: Vec<u8>,
    outgoing: VecDeque<Bytes>,
    is_unflushed: bool,
}

impl<C: Carrier> Strand<C> {
    pub fn new(id: StrandId, carrier: C, is_proven: bool) -> Self {
        Self {
            id,
            carrier,
            is_proven,
            is_heard: false,
            is_unsettled: false,
            tells_of: Vec::new(),
            is_used: false,
            used_at: Instant::now(),
            delivered_packets: 0,
            holds_little: false,
            incoming: Vec::new(),
            outgoing: VecDeque::new(),
            is_unflushed: false,
        }
    }

    pub fn queue(&mut self, frame: Bytes) {
        self.outgoing.push_back(frame);
        self.is_unflushed = true;
    }

    /// Whether the kernel has taken all that was queued, so that it may be given pieces.
    pub fn is_free(&self) -> bool {
        self.is_proven && !self.is_unflushed
    }

    /// Looks whether all that it was given has arrived.
    pub fn settle(&mut self) {
        if self.is_unsettled && !self.is_unflushed && self.carrier.path().is_settled() {
            (self.is_unsettled, self.tells_of) = (false, Vec::new());
        }
    }

    pub fn hold_little(&mut self) {
        if !std::mem::replace(&mut self.holds_little, true) {
            self.carrier.hold_little();
        }
    }

    /// The bytes that have arrived since the last call.
    pub fn newly_delivered(&mut self, path: &Path) -> usize {
        let before = std::mem::replace(&mut self.delivered_packets, path.delivered_packets);
        path.delivered_packets.wrapping_sub(before) as usize * path.packet_bytes
    }

    pub fn is_stuck(&self) -> bool {
        self.is_unsettled && self.carrier.path().is_stuck()
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.is_unsettled |= self.is_unflushed;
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
        }
        Poll::Ready(Ok(()))
    }

    /// Adds to `incoming`. The end of the connection is an error.
    pub fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.incoming.reserve(if self.incoming.is_empty() { READ_BYTES } else { PIECE_BYTES });
        match ready!(tokio_util::io::poll_read_buf(Pin::new(&mut self.carrier), context, &mut self.incoming))?
        {
            0 => Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            _ => Poll::Ready(Ok(())),
        }
    }

    /// Gives back the memory that a burst has made it take.
    pub fn rest(&mut self) {
        self.incoming.shrink_to(READ_BYTES);
        self.outgoing.shrink_to(PIECES_PER_WRITE);
    }
}
