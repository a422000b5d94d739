//! One ordered stream in each direction, carried by as many connections as the path needs. Each is a strand.
//!
//! A braid starts with one strand, and on a sound path needs no other. It asks for more in two cases:
//!
//! - A connection that halves its rate at each lost packet carries under 2 MB/s between distant sites that lose one in
//!   a thousand. So on a long path pieces go to the first strand whose window has room, as far as [`spread`] allows, and
//!   more are dialled while none has. The last pieces of a strand that stalls go again on another.
//! - After a cut, the kernel waits about as long again before it next tries a connection. So a braid whose strands are
//!   stuck keeps dialling, and sends what they hold on the first strand that gets through.
//!
//! Either end may add or close a strand at any time. The braid ends when it has none left. One task must poll all of it.
//! A braid that carries a few messages and hears their answers has no deadline, and asks the kernel nothing.
//! `journal/braids.md` has the figures.

mod pieces;
mod spread;
mod strand;
mod strands;
#[cfg(test)]
mod tests;

pub use pieces::StrandId;
pub use strand::Carrier;
pub use strands::MOST_STRANDS;

use crate::tick::Tick;
use bytes::Bytes;
use pieces::{Breach, Heard, PIECE_BYTES, Pieces};
use spread::{Packets, Spread};
use std::io;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use strand::Strand;
use strands::Strands;
use tokio::io::ReadBuf;
use tokio::time::Instant;

/// A braid that does not spread its pieces asks the kernel about its strand once in so many bytes.
const LOOK_BYTES: usize = 64 << 10;
/// A piece that is spread fits any idle strand's window, in case it has to go again.
const SPREAD_PIECE_BYTES: usize = 8 << 10;
/// A braid is reviewed once so many pieces have left and nothing has come.
const UNHEARD_PIECES: usize = 4;
/// The time between reviews while bytes are on their way. A busy braid that is stuck dials as often.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// How long a dial lasts, and the time between other reviews. A longer dial would back off as the stuck strands have.
pub const DIAL_FOR: Duration = Duration::from_secs(2);

pub struct Braid<C> {
    strands: Strands<C>,
    pieces: Pieces,
    /// The other end's, which have yet to be taken. Nothing more is read until they are.
    asides: Vec<Vec<u8>>,
    /// None while the leading strand has room for all, or the path is short.
    spread: Option<Box<Spread>>,
    /// How many strands it would like added.
    wanted: usize,
    unlooked_bytes: usize,
    /// How many pieces have left since anything came, and when the first did.
    unheard: Option<(usize, Instant)>,
    review_at: Option<Instant>,
    /// Waits for room in the window, or in a strand.
    writer: Option<Waker>,
}

impl<C: Carrier> Braid<C> {
    /// Its first write has the bytes of `preface` as they are, and then `opening` as the start of the stream.
    pub fn new(first: C, preface: &[u8], opening: &[u8]) -> Self {
        let (mut first, mut pieces) = (Strand::new(StrandId(1), first, true), Pieces::default());
        (!preface.is_empty()).then(|| first.queue(preface.to_vec().into()));
        opening.chunks(PIECE_BYTES).for_each(|bytes| first.queue(pieces.cut(bytes, first.id)));
        Self {
            strands: Strands::new(first),
            pieces,
            asides: Vec::new(),
            spread: None,
            wanted: 0,
            unlooked_bytes: 0,
            unheard: None,
            review_at: None,
            writer: None,
        }
    }

    /// Takes in a strand that either end has dialled.
    pub fn add(&mut self, id: StrandId, carrier: C, tick: &Tick) {
        if let Some(strand) = self.strands.add(id, carrier, tick) {
            strand.queue(self.pieces.notice(None));
            self.review_at.get_or_insert(Instant::now() + REVIEW_EVERY);
        }
    }

    pub fn set_urgent(&mut self, is_urgent: bool, tick: &Tick) {
        self.strands.set_urgent(is_urgent, tick);
    }

    pub fn wants_strands(&self) -> bool {
        self.wanted > 0
    }

    /// How many strands to dial.
    pub fn take_wanted(&mut self) -> usize {
        std::mem::take(&mut self.wanted)
    }

    /// When to call [`Braid::handle_deadline`], and then [`Braid::drive`].
    pub fn deadline(&self) -> Option<Instant> {
        let look_at = self.spread.as_ref().and_then(|spread| {
            let is_writing = spread.is_waited_for || self.pieces.late_bytes().is_some();
            let may_stall = self.strands.len() > 1 && !self.strands.are_settled();
            (is_writing || may_stall).then(|| spread.next_look(is_writing && self.is_reached()))
        });
        look_at.into_iter().chain(self.review_at).min()
    }

    pub fn handle_deadline(&mut self, now: Instant) {
        self.look(now);
        let is_due = self.review_at.take_if(|at| *at <= now).is_some();
        if is_due && (self.unheard.is_some() || self.strands.len() > 1) {
            self.review(now);
        }
    }

    /// Closes the strands that are of no use, and asks for one if the rest are stuck.
    fn review(&mut self, now: Instant) {
        self.spread.take_if(|spread| spread.is_over(now) && !spread.is_waited_for);
        self.strands.iter_mut().filter(|_| self.spread.is_none()).for_each(|strand| _ = strand.look(now));
        let (is_stuck, is_settled) = (self.strands.review(now), self.strands.are_settled());
        self.wanted += usize::from(is_stuck);
        self.unheard.take_if(|_| is_settled);
        let is_soon = if is_stuck { self.pieces.is_busy() } else { !is_settled };
        let wait = if is_soon { REVIEW_EVERY } else { DIAL_FOR };
        self.review_at = (!is_settled || self.strands.len() > 1).then_some(now + wait);
    }

    fn is_reached(&self) -> bool {
        self.strands.iter().any(|strand| strand.is_proven && !strand.path.is_stalled())
    }

    /// If it spreads its pieces, this finds the strands' room and the late pieces, unless that was just done.
    fn look(&mut self, now: Instant) {
        let Some(mut spread) = self.spread.take_if(|spread| spread.next_look(true) <= now) else { return };
        let (mut packets, is_alone) = (Packets::default(), self.strands.len() == 1);
        for strand in self.strands.iter_mut() {
            let was_stalled = strand.path.is_stalled();
            packets += strand.look(now);
            if strand.path.is_stalled() && !was_stalled && !is_alone {
                self.pieces.find_late(strand.id, strand.path.unsettled_bytes());
            }
        }
        self.strands.steady_lead();
        let lead = self.strands.lead().map(|lead| self.strands[lead].path).unwrap_or_default();
        if spread.look(&lead, packets, now) && self.is_reached() {
            self.wanted = self.strands.len().min(MOST_STRANDS.saturating_sub(self.strands.len()));
        }
        self.spread = Some(spread);
    }

    /// Sends what waits, as far as the kernel takes it. Fails once the braid has ended.
    pub fn drive(&mut self, context: &mut Context) -> io::Result<()> {
        while self.strands.end.is_none() {
            while let Some(at) = self.pieces.late_bytes().and_then(|len| self.roomy(len)) {
                let piece = self.pieces.repeat(self.strands[at].id);
                self.send(at, piece);
            }
            self.send_notices();
            let mut flushes = self.strands.iter_mut().map(|strand| strand.poll_flush(context)).enumerate();
            let failed = flushes.find_map(|(at, flush)| match flush {
                Poll::Ready(Err(why)) => Some((at, why)),
                _ => None,
            });
            let Some((at, why)) = failed else { break };
            self.strands.close(at, why);
        }
        if let Some(why) = &self.strands.end {
            return Err(io::Error::new(why.kind(), why.to_string()));
        }
        if let Some(spread) = self.spread.as_mut().filter(|_| self.writer.is_some()) {
            // A write that waited for the window of pieces now waits for a strand, whose room only a look finds.
            spread.is_waited_for = self.pieces.has_room();
        }
        if self.writer.is_some() && self.may_write() {
            self.writer.take().into_iter().for_each(Waker::wake);
        }
        Ok(())
    }

    /// Tells the other end what has been taken and which strands are closed, and sends their pieces again.
    fn send_notices(&mut self) {
        if (!self.pieces.owes_notice() && self.strands.closed.is_empty()) || self.strands.lead().is_none() {
            return;
        }
        let closed = std::mem::take(&mut self.strands.closed);
        let strand = self.strands.spare().expect("one is proven");
        for closed in closed {
            strand.queue(self.pieces.notice(Some(closed)));
            strand.tells_of.push(closed);
            self.pieces.again(closed, strand.id).for_each(|piece| strand.queue(piece));
        }
        self.pieces.owes_notice().then(|| strand.queue(self.pieces.notice(None)));
    }

    /// The first strand that may take a piece of so many bytes now.
    fn roomy(&self, len: usize) -> Option<usize> {
        let lead = self.strands.lead()?;
        let Some(spread) = &self.spread else { return self.strands[lead].is_free().then_some(lead) };
        let end = if spread.spare_packets > 0 { self.strands.len() } else { lead + 1 };
        (lead..end).find(|at| self.strands[*at].room_bytes() >= len)
    }

    fn may_write(&self) -> bool {
        self.pieces.has_room() && self.roomy(1).is_some()
    }

    fn send(&mut self, at: usize, piece: Bytes) {
        let strand = &mut self.strands[at];
        if let Some(spread) = &mut self.spread {
            let packets = piece.len().div_ceil(strand.path.packet_bytes.max(1));
            spread.spare_packets = spread.spare_packets.saturating_sub(packets);
        }
        strand.queue(piece);
        strand.is_used = true;
    }

    /// Waits until the kernel has taken what was written. Pieces that are spread are cut only when it will.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.spread.is_some() { Poll::Ready(self.drive(context)) } else { self.poll_free(context) }
    }

    fn poll_free(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.drive(context)?;
        if !self.may_write() {
            self.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (now, mut rest) = (Instant::now(), bytes);
        self.prepare(bytes.len(), now);
        let (is_free, lead) = (self.poll_free(context)?.is_ready(), self.strands.lead());
        let mut is_lead_enough = true;
        while is_free && !rest.is_empty() && self.pieces.has_room() {
            let way = if self.spread.is_some() { self.roomy(1) } else { lead };
            let Some(at) = way else { break };
            let room_bytes =
                self.spread.as_ref().map(|_| self.strands[at].room_bytes().min(SPREAD_PIECE_BYTES));
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(room_bytes.unwrap_or(PIECE_BYTES)));
            let piece = self.pieces.cut(piece, self.strands[at].id);
            self.send(at, piece);
            self.await_answer(now);
            is_lead_enough &= way == lead;
        }
        if let Some(spread) = &mut self.spread {
            // A full window of pieces opens when the other end says so, which needs no look.
            spread.is_waited_for = !rest.is_empty() && self.pieces.has_room();
            (!rest.is_empty() || !is_lead_enough).then(|| spread.needed_at = now);
        }
        if is_free {
            Poll::Ready(self.drive(context).map(|()| bytes.len() - rest.len()))
        } else {
            Poll::Pending
        }
    }

    fn await_answer(&mut self, now: Instant) {
        let (count, since) = self.unheard.get_or_insert((0, now));
        *count += 1;
        if *count >= UNHEARD_PIECES {
            self.review_at.get_or_insert(*since + REVIEW_EVERY);
        }
    }

    /// Decides whether a write of so many bytes is spread.
    fn prepare(&mut self, len: usize, now: Instant) {
        self.spread.take_if(|spread| spread.is_over(now) && !spread.is_waited_for);
        self.look(now);
        self.unlooked_bytes += if self.spread.is_none() { len } else { 0 };
        let Some(lead) = self.strands.lead().filter(|_| self.unlooked_bytes >= LOOK_BYTES) else { return };
        self.unlooked_bytes = 0;
        self.strands.iter_mut().for_each(|strand| _ = strand.look(now));
        self.strands.steady_lead();
        let lead = &self.strands[lead];
        if lead.path.is_long() && lead.room_bytes() < len {
            self.spread = Some(Box::new(Spread::new(&lead.path, now)));
        }
    }

    /// Sends from one to [`PIECE_BYTES`] bytes past all of the stream that waits. They are lost if their strand is.
    pub fn send_aside(&mut self, bytes: &[u8]) {
        // A peer that does not read must not make them pile up.
        if let Some(strand) = self.strands.spare().filter(|strand| !strand.is_crowded()) {
            strand.queue(self.pieces.aside(bytes));
            self.await_answer(Instant::now());
        }
    }

    /// The asides that [`Braid::poll_read`] has come across. If there are any, it must be polled again.
    pub fn take_asides(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.asides)
    }

    pub fn poll_read(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let has_come = loop {
            let is_more_coming = self.strands.end.is_none() && self.asides.is_empty() && self.listen(context);
            let has_come = self.pieces.take(out) > 0;
            if has_come || !is_more_coming {
                break has_come;
            }
        };
        let driven = self.drive(context);
        if has_come {
            Poll::Ready(Ok(()))
        } else {
            driven.map_or_else(|why| Poll::Ready(Err(why)), |()| Poll::Pending)
        }
    }

    /// Reads from each strand once. False if none had anything.
    fn listen(&mut self, context: &mut Context) -> bool {
        let (mut closed, mut has_any, mut has_newcomer) = (Vec::new(), false, false);
        for strand in self.strands.iter_mut() {
            let Poll::Ready(read) = strand.poll_read(context) else { continue };
            has_any = true;
            closed.extend(read.err().map(|why| (strand.id, why)));
            let mut rest = &strand.incoming[..];
            while let Some(heard) = self.pieces.hear(&mut rest).transpose() {
                match heard {
                    Ok(Heard::Piece) => strand.is_used = true,
                    Ok(Heard::Aside(aside)) => self.asides.push(aside),
                    Ok(Heard::Notice { closed: id }) => {
                        closed.extend(id.map(|id| (id, io::ErrorKind::ConnectionReset.into())))
                    }
                    Err(Breach(why)) => {
                        self.strands.end = Some(io::Error::new(io::ErrorKind::InvalidData, why));
                        return false;
                    }
                }
                (strand.is_heard, self.unheard) = (true, None);
                has_newcomer |= !std::mem::replace(&mut strand.is_proven, true);
            }
            let used = strand.incoming.len() - rest.len();
            strand.incoming.drain(..used);
        }
        for (id, why) in closed {
            if let Ok(at) = self.strands.find(id) {
                self.strands.close(at, why);
            }
        }
        if has_newcomer {
            self.strands.close_stuck();
        }
        has_any
    }
}
