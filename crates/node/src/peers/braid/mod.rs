//! One ordered stream in each direction, carried by as many connections as the path needs. Each is a strand.
//!
//! A braid starts with one strand, and on a sound path never has another. It asks for more in two cases:
//!
//! - A connection that halves its rate at each lost packet carries under 2 MB/s between distant sites that lose one in
//!   a thousand. So pieces go to the first strand whose window has room, and while none has, [`width`] tries more.
//! - After a cut, the kernel waits about as long again before it next tries a connection. So a braid whose strands are
//!   stuck keeps dialling, and sends what they hold on the first strand that gets through.
//!
//! Either end may add or close a strand at any time. The braid ends when it has none left. One task must poll all of it.
//! `journal/braids.md` has the figures.

mod pieces;
mod strand;
#[cfg(test)]
mod tests;
mod width;

pub use pieces::StrandId;
pub use strand::Carrier;

use crate::tcp::Path;
use crate::tick::Tick;
use pieces::{Breach, Heard, PIECE_BYTES, Pieces};
use std::io;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use strand::Strand;
use tokio::io::ReadBuf;
use tokio::time::Instant;
use width::{Full, MOST_STRANDS, Width};

/// Both ends may have asked at once, and stuck strands are closed only after another has come.
const MOST_TAKEN_IN: usize = 2 * MOST_STRANDS + 2;
/// A braid that uses one strand asks the kernel about it once in so many bytes.
const LOOK_BYTES: usize = 64 << 10;
/// A long write is cut no smaller, since the loss of a lone packet is found only by a timer.
const LEAST_PIECE_BYTES: usize = 4 << 10;
/// A braid that has sent so many pieces since its last review is busy.
const BUSY_PIECES: usize = 8;
const UNPROVEN_FOR: Duration = Duration::from_secs(10);
/// A strand other than the first is closed once it has carried no piece for this long.
const UNUSED_FOR: Duration = Duration::from_secs(60);

pub struct Braid<C> {
    /// In the order of their IDs, so that both ends keep the same first one.
    strands: Vec<Strand<C>>,
    pieces: Pieces,
    /// Those that were closed. The other end must be told, and their pieces sent again.
    closed: Vec<StrandId>,
    width: Width,
    /// How many strands it would like added, and whether it has asked for its width since the last review.
    wanted: usize,
    has_asked: bool,
    unlooked_bytes: usize,
    unreviewed_pieces: usize,
    /// Waits for room in the window, or for a free strand.
    writer: Option<Waker>,
    /// Why it has ended.
    end: Option<io::Error>,
    is_urgent: bool,
}

impl<C: Carrier> Braid<C> {
    pub fn new(first: C) -> Self {
        Self {
            strands: vec![Strand::new(StrandId(1), first, true)],
            pieces: Pieces::default(),
            closed: Vec::new(),
            width: Width::default(),
            wanted: 0,
            has_asked: false,
            unlooked_bytes: 0,
            unreviewed_pieces: 0,
            writer: None,
            end: None,
            is_urgent: false,
        }
    }

    /// Takes in a strand that either end has dialled.
    pub fn add(&mut self, id: StrandId, carrier: C, tick: &Tick) {
        if let Err(at) = self.strands.binary_search_by_key(&id, |strand| strand.id)
            && self.strands.len() < MOST_TAKEN_IN
            && self.end.is_none()
        {
            self.is_urgent.then(|| carrier.set_urgent(true, tick));
            self.strands.insert(at, Strand::new(id, carrier, false));
            self.strands[at].queue(self.pieces.notice(None));
        }
    }

    pub fn set_urgent(&mut self, is_urgent: bool, tick: &Tick) {
        self.is_urgent = is_urgent;
        self.strands.iter().for_each(|strand| strand.carrier.set_urgent(is_urgent, tick));
    }

    /// How many strands to dial.
    pub fn take_wanted(&mut self) -> usize {
        std::mem::take(&mut self.wanted)
    }

    /// Closes the strands that are of no use, and asks for one if the rest are stuck. Returns whether the next review
    /// should come soon.
    pub fn review(&mut self) -> bool {
        let (now, is_stuck) = (Instant::now(), self.close_stuck());
        (self.wanted, self.has_asked) = (self.wanted.max(is_stuck.into()), false);
        let first = self.strands.iter().position(|strand| strand.is_proven);
        for (at, strand) in self.strands.iter_mut().enumerate() {
            strand.is_heard = false;
            strand.settle();
            if std::mem::take(&mut strand.is_used) || Some(at) == first {
                strand.used_at = now;
            }
        }
        let lasts = |strand: &Strand<C>| if strand.is_proven { UNUSED_FOR } else { UNPROVEN_FOR };
        while let Some(at) = self.strands.iter().position(|strand| strand.used_at + lasts(strand) <= now) {
            self.close(at, io::ErrorKind::TimedOut.into());
        }
        let is_busy = std::mem::take(&mut self.unreviewed_pieces) >= BUSY_PIECES;
        self.strands.iter_mut().filter(|_| !is_busy).for_each(Strand::rest);
        is_busy || is_stuck
    }

    /// Closes the stuck strands if another shows that the path is sound. Returns whether any are left.
    fn close_stuck(&mut self) -> bool {
        let stuck = Vec::from_iter(self.strands.iter().map(Strand::is_stuck));
        let is_sound = self.strands.iter().zip(&stuck).any(|(strand, is_stuck)| strand.is_heard && !is_stuck);
        for at in (0..stuck.len()).rev().filter(|at| is_sound && stuck[*at]) {
            self.close(at, io::ErrorKind::TimedOut.into());
        }
        !is_sound && stuck.contains(&true)
    }

    fn close(&mut self, at: usize, why: io::Error) {
        let Strand { id, carrier, is_proven, tells_of, .. } = self.strands.remove(at);
        carrier.reset();
        self.closed.extend(is_proven.then_some(id).into_iter().chain(tells_of));
        // A peer that has started afresh hangs up on a new strand, long before the kernel would learn of the old ones.
        let is_disowned = !is_proven
            && why.kind() == io::ErrorKind::UnexpectedEof
            && self.strands.iter().all(Strand::is_stuck);
        if self.strands.is_empty() || is_disowned {
            self.end.get_or_insert(why);
        }
    }

    /// Sends what waits, as far as the kernel takes it. Fails once the braid has ended.
    pub fn drive(&mut self, context: &mut Context) -> io::Result<()> {
        while self.end.is_none() {
            if (self.pieces.owes_notice() || !self.closed.is_empty())
                && let Some(at) = self.spare()
            {
                let strand = &mut self.strands[at];
                for closed in self.closed.drain(..) {
                    strand.queue(self.pieces.notice(Some(closed)));
                    strand.tells_of.push(closed);
                    self.pieces.again(closed, strand.id).for_each(|piece| strand.queue(piece));
                }
                self.pieces.owes_notice().then(|| strand.queue(self.pieces.notice(None)));
            }
            let mut flushes = self.strands.iter_mut().map(|strand| strand.poll_flush(context)).enumerate();
            let failed = flushes.find_map(|(at, flush)| match flush {
                Poll::Ready(Err(why)) => Some((at, why)),
                _ => None,
            });
            let Some((at, why)) = failed else { break };
            self.close(at, why);
        }
        if let Some(why) = &self.end {
            return Err(io::Error::new(why.kind(), why.to_string()));
        }
        if self.writer.is_some() && self.may_write() {
            self.writer.take().into_iter().for_each(Waker::wake);
        }
        Ok(())
    }

    /// The strand for notices, and for pieces that are sent again.
    fn spare(&self) -> Option<usize> {
        let proven = self.strands.iter().enumerate().filter(|(_, strand)| strand.is_proven);
        let is_alone = self.strands.len() == 1;
        let rank = |strand: &Strand<C>| (!is_alone && strand.is_stuck(), !strand.is_free(), !strand.is_heard);
        proven.min_by_key(|(_, strand)| rank(strand)).map(|(at, _)| at)
    }

    fn may_write(&self) -> bool {
        self.pieces.has_room() && self.in_use().any(|at| self.strands[at].is_free())
    }

    /// Waits until a write would be taken. One slow strand does not hold that up.
    pub fn poll_free(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.drive(context)?;
        if !self.may_write() {
            self.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_free(context))?;
        let mut ways = self.look(bytes.len(), context);
        let (mut rest, is_alone) = (bytes, self.width.strands() == 1);
        while !rest.is_empty() && !ways.is_empty() && self.pieces.has_room() {
            let (whole, least) = (rest.len().min(PIECE_BYTES), rest.len().min(LEAST_PIECE_BYTES));
            let roomy = ways.iter().position(|(_, path)| path.room_bytes() >= least);
            let soonest = || (0..ways.len()).min_by_key(|way| ways[*way].1.wait_for(least));
            let way = roomy.or_else(soonest).expect("a strand is free");
            let (at, path) = &mut ways[way];
            let len = if is_alone { whole } else { path.room_bytes().clamp(least, whole) };
            let strand = &mut self.strands[*at];
            strand.queue(self.pieces.cut(&rest[..len], strand.id));
            (strand.is_used, path.unsent_bytes, rest) = (true, path.unsent_bytes + len, &rest[len..]);
            if roomy.is_none() && !is_alone {
                // Its window may halve, and the whole stream would wait for what it holds.
                ways.remove(way);
            }
            self.unreviewed_pieces += 1;
        }
        Poll::Ready(self.drive(context).map(|()| bytes.len() - rest.len()))
    }

    /// The free strands that a write of so many bytes may use, each with its path if that is worth asking for.
    fn look(&mut self, len: usize, context: &mut Context) -> Vec<(usize, Path)> {
        let width = self.width.strands();
        self.unlooked_bytes += len;
        if width == 1 && self.unlooked_bytes < LOOK_BYTES && !self.width.is_sampling() {
            return Vec::from_iter(self.in_use().map(|at| (at, Path::default())));
        }
        let (mut ways, mut room_bytes) = (Vec::new(), 0);
        for at in self.in_use() {
            let path = self.strands[at].carrier.path();
            ways.push((at, path));
            room_bytes += if self.strands[at].is_free() { path.room_bytes() } else { 0 };
            if room_bytes >= 2 * len {
                break;
            }
        }
        let is_full = Path::are_full(ways.iter().map(|(_, path)| path));
        let full = (is_full && ways.len() == width).then(|| Full {
            delivered_bytes: ways.iter().map(|(at, path)| self.strands[*at].newly_delivered(path)).sum(),
            round_trip: ways[0].1.least_round_trip,
            is_lossy: ways.iter().any(|(_, path)| path.is_lossy()),
        });
        if width > 1 || full.as_ref().is_some_and(|full| full.is_lossy) {
            ways.iter().for_each(|(at, _)| self.strands[*at].hold_little());
        }
        self.width.look(full, Instant::now());
        self.unlooked_bytes = 0;
        let lacking = self.width.strands().saturating_sub(self.strands.len());
        if is_full && lacking > 0 && (self.width.strands() > width || !self.has_asked) {
            (self.wanted, self.has_asked) = (lacking, true);
            context.waker().wake_by_ref();
        }
        ways.retain(|(at, _)| self.strands[*at].is_free());
        ways
    }

    fn in_use(&self) -> impl Iterator<Item = usize> {
        (0..self.strands.len()).filter(|at| self.strands[*at].is_proven).take(self.width.strands())
    }

    pub fn poll_read(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let has_come = loop {
            let is_more_coming = self.end.is_none() && self.listen(context);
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
        for strand in &mut self.strands {
            let Poll::Ready(read) = strand.poll_read(context) else { continue };
            has_any = true;
            closed.extend(read.err().map(|why| (strand.id, why)));
            let mut rest = &strand.incoming[..];
            while let Some(heard) = self.pieces.hear(&mut rest).transpose() {
                match heard {
                    Ok(Heard::Piece) => strand.is_used = true,
                    Ok(Heard::Notice { closed: id }) => {
                        closed.extend(id.map(|id| (id, io::ErrorKind::ConnectionReset.into())))
                    }
                    Err(Breach(why)) => {
                        self.end = Some(io::Error::new(io::ErrorKind::InvalidData, why));
                        return false;
                    }
                }
                strand.is_heard = true;
                has_newcomer |= !std::mem::replace(&mut strand.is_proven, true);
            }
            let used = strand.incoming.len() - rest.len();
            strand.incoming.drain(..used);
        }
        for (id, why) in closed {
            if let Ok(at) = self.strands.binary_search_by_key(&id, |strand| strand.id) {
                self.close(at, why);
            }
        }
        if has_newcomer {
            self.close_stuck();
        }
        has_any
    }
}
