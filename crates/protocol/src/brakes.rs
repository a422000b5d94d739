//! Keeps a backlog in the client while a node says that it is full.
//!
//! If each write that is turned away came back on its own timer, a node would spend itself on refusing them. So a
//! refusal puts a **brake** on its namespace. Its writes then wait here, oldest first, and each answer lets out one and
//! a little more. That surplus doubles in every round trip without a refusal, and the brake goes with the backlog.
//!
//! Namespaces that were not refused pass, unless many of their committee were. Other committees always do.

use crate::calls::NEVER;
use crate::link::Link;
use keelway_flow::Rota;
use keelway_format::wire::Tag;
use keelway_format::{NsId, Prefix};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The hints that come with a full queue. Others concern one write or its key.
pub(crate) const FULL_HINTS_MS: RangeInclusive<u32> = 50..=100;
/// A brake counts in these parts of a write. The first surplus is one of them.
const PARTS: u32 = 8;
const MOST_SURPLUS: u32 = 4 * PARTS;
/// With so many of its namespaces refused, a committee is braked as a whole.
const MANY_NAMESPACES: usize = 16;
/// So many writes go when none has gone for a while, and so many on a new connection.
const PROBE_WRITES: u32 = 4;
const FIRST_WRITES: u32 = 1024;
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// An empty brake stays for this long after a refusal, by when the refused write is back.
const LINGER: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Brake {
    refused: Vec<NsId>,
    refused_at: Duration,
    /// It may list writes that have been closed since.
    waiting: Rota<NsId, BinaryHeap<Reverse<Tag>>>,
    allowance: u32,
    surplus: u32,
    /// The write whose answer ends the round trip.
    marker: Option<Tag>,
    probe_at: Duration,
}

impl Brake {
    fn covers(&self, ns: NsId) -> bool {
        self.refused.len() >= MANY_NAMESPACES || self.refused.contains(&ns)
    }
}

#[derive(Default)]
pub(crate) struct Brakes(BTreeMap<Prefix, Brake>);

impl Brakes {
    pub fn are_on(&self) -> bool {
        !self.0.is_empty()
    }

    fn on(&mut self, link: &Link, ns: NsId) -> Option<&mut Brake> {
        let committee = self.are_on().then(|| link.trust.committee(ns))?;
        self.0.get_mut(&committee).filter(|brake| brake.covers(ns))
    }

    pub fn refused(&mut self, link: &Link, ns: NsId) {
        let brake = self.0.entry(link.trust.committee(ns)).or_default();
        brake.refused.extend((!brake.covers(ns)).then_some(ns));
        (brake.surplus, brake.marker) = (1, None);
        (brake.refused_at, brake.probe_at) = (link.now.elapsed, link.after(PROBE_EVERY));
    }

    /// A write that was sent has been answered or given up, which leaves its place to another.
    pub fn closed(&mut self, link: &Link, ns: NsId, tag: Tag) {
        let Some(brake) = self.on(link, ns) else { return };
        if brake.marker.take_if(|marker| *marker == tag).is_some() {
            brake.surplus = MOST_SURPLUS.min(2 * brake.surplus);
        }
        brake.allowance = brake.allowance.saturating_add(PARTS + brake.surplus);
    }

    /// Takes a write that is due to be sent, if it must wait for [`Brakes::release`].
    pub fn holds(&mut self, link: &Link, ns: NsId, tag: Tag) -> bool {
        self.on(link, ns).map(|brake| brake.waiting.join(ns).push(Reverse(tag))).is_some()
    }

    /// Lets out what may go. `send` says whether the write was still open.
    pub fn release(&mut self, now: Duration, mut send: impl FnMut(Tag) -> bool) {
        self.0.retain(|_, Brake { waiting, allowance, marker, probe_at, refused_at, .. }| {
            if *probe_at <= now {
                (*allowance, *marker) = (u32::max(*allowance, PROBE_WRITES * PARTS), None);
            }
            while *allowance >= PARTS && !waiting.is_empty() {
                waiting.serve(|_, tags| {
                    if let Some(Reverse(tag)) = tags.pop().filter(|Reverse(tag)| send(*tag)) {
                        (*allowance, *probe_at) = (*allowance - PARTS, now + PROBE_EVERY);
                        marker.get_or_insert(tag);
                    }
                    !tags.is_empty()
                });
            }
            !waiting.is_empty() || now < *refused_at + LINGER
        });
    }

    /// The connection is gone, and with it the answers that would have let writes out.
    pub fn rewind(&mut self) {
        for brake in self.0.values_mut() {
            (brake.allowance, brake.surplus, brake.marker) = (FIRST_WRITES * PARTS, PARTS, None);
        }
    }

    pub fn deadline(&self) -> Duration {
        let holding = self.0.values().filter(|brake| !brake.waiting.is_empty() && brake.allowance < PARTS);
        holding.map(|brake| brake.probe_at).min().unwrap_or(NEVER)
    }
}
