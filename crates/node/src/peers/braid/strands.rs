//! A braid's strands: which it has, which it closes, and when it has ended.

use super::pieces::StrandId;
use super::strand::{Carrier, Strand};
use crate::tcp::Control;
use crate::tick::Tick;
use std::io;
use std::ops::{Deref, DerefMut};
use std::time::Duration;
use tokio::time::Instant;

/// They carry an auction over 35 ms on which one packet in 100 is lost.
pub const MOST_STRANDS: usize = 32;
/// Both ends may have asked at once, and stuck strands are closed only after another has come.
const MOST_TAKEN_IN: usize = 2 * MOST_STRANDS + 2;
const UNPROVEN_FOR: Duration = Duration::from_secs(10);
/// A strand other than the first is closed once it has carried no piece for this long.
pub(super) const UNUSED_FOR: Duration = Duration::from_secs(60);

/// They are in the order of their IDs, so that both ends keep the same first one.
pub(super) struct Strands<C> {
    all: Vec<Strand<C>>,
    /// Those that were closed. The other end must be told, and their pieces sent again.
    pub closed: Vec<StrandId>,
    /// Why the braid has ended.
    pub end: Option<io::Error>,
    is_urgent: bool,
    /// The last that was asked to be steady.
    steadied: Option<StrandId>,
}

impl<C> Deref for Strands<C> {
    type Target = [Strand<C>];

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl<C> DerefMut for Strands<C> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.all
    }
}

impl<C: Carrier> Strands<C> {
    pub fn new(first: Strand<C>) -> Self {
        Self { all: vec![first], closed: Vec::new(), end: None, is_urgent: false, steadied: None }
    }

    /// Returns the new strand, unless it is not wanted.
    pub fn add(&mut self, id: StrandId, carrier: C, tick: &Tick) -> Option<&mut Strand<C>> {
        let at = self.find(id).err().filter(|_| self.len() < MOST_TAKEN_IN && self.end.is_none())?;
        self.is_urgent.then(|| carrier.set_urgent(true, tick));
        carrier.prefer(Control::Tolerant);
        self.all.insert(at, Strand::new(id, carrier, false));
        Some(&mut self.all[at])
    }

    pub fn find(&self, id: StrandId) -> Result<usize, usize> {
        self.binary_search_by_key(&id, |strand| strand.id)
    }

    pub fn set_urgent(&mut self, is_urgent: bool, tick: &Tick) {
        self.is_urgent = is_urgent;
        self.iter().for_each(|strand| strand.carrier.set_urgent(is_urgent, tick));
    }

    /// The one that takes all the pieces for which it has room.
    pub fn lead(&self) -> Option<usize> {
        self.iter().position(|strand| strand.is_proven)
    }

    /// The braid is busy, and its leading strand has just been looked at. That may be one that has replaced the first.
    pub fn steady_lead(&mut self) {
        if let Some(lead) = self.lead().map(|lead| &self.all[lead]).filter(|lead| lead.path.is_long())
            && self.steadied.replace(lead.id) != Some(lead.id)
        {
            lead.carrier.prefer(Control::Steady);
        }
    }

    /// The one for notices and asides, and for a closed strand's pieces.
    pub fn spare(&mut self) -> Option<&mut Strand<C>> {
        let is_alone = self.len() == 1;
        let rank = |strand: &&mut Strand<C>| {
            let is_stalled = !is_alone && (strand.path.is_stalled() || strand.is_stuck());
            (is_stalled, !strand.is_free(), strand.room_bytes() == 0, !strand.is_heard)
        };
        self.all.iter_mut().filter(|strand| strand.is_proven).min_by_key(rank)
    }

    pub fn are_settled(&self) -> bool {
        self.iter().all(|strand| !strand.is_unsettled)
    }

    /// Closes those that are of no use. Returns whether the rest are stuck.
    pub fn review(&mut self, now: Instant) -> bool {
        let (is_stuck, lead) = (self.close_stuck(), self.lead());
        for (at, strand) in self.all.iter_mut().enumerate() {
            strand.is_heard = false;
            if std::mem::take(&mut strand.is_used) || Some(at) == lead {
                strand.used_at = now;
            }
        }
        let lasts = |strand: &Strand<C>| if strand.is_proven { UNUSED_FOR } else { UNPROVEN_FOR };
        while let Some(at) = self.iter().position(|strand| strand.used_at + lasts(strand) <= now) {
            self.close(at, io::ErrorKind::TimedOut.into());
        }
        is_stuck
    }

    /// Closes the stuck strands if another shows that the path is sound. Returns whether any are left.
    pub fn close_stuck(&mut self) -> bool {
        let stuck = Vec::from_iter(self.iter().map(Strand::is_stuck));
        let is_sound = self.iter().zip(&stuck).any(|(strand, is_stuck)| strand.is_heard && !is_stuck);
        for at in (0..stuck.len()).rev().filter(|at| is_sound && stuck[*at]) {
            self.close(at, io::ErrorKind::TimedOut.into());
        }
        !is_sound && stuck.contains(&true)
    }

    pub fn close(&mut self, at: usize, why: io::Error) {
        let Strand { id, carrier, is_proven, tells_of, .. } = self.all.remove(at);
        carrier.reset();
        self.closed.extend(is_proven.then_some(id).into_iter().chain(tells_of));
        // A peer that has started afresh hangs up on a new strand, long before the kernel would learn of the old ones.
        let is_disowned =
            !is_proven && why.kind() == io::ErrorKind::UnexpectedEof && self.iter().all(Strand::is_stuck);
        if self.is_empty() || is_disowned {
            self.end.get_or_insert(why);
        }
    }
}
