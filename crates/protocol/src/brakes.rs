//! Keeps a backlog in the client while a node says that it is full.
//!
//! If each write that is turned away came back on its own timer, a node would spend itself on refusing them. So a
//! refusal puts a **brake** on its namespace. Its writes then wait here, oldest first, and each answer lets out one and
//! a little more. That surplus doubles in every round trip without a refusal, and the brake goes with the backlog.
//! In an overload a round trip may take seconds, but a full node says so at once. So once refusals have ended, further
//! writes go by the clock, twice as many each time.
//!
//! Namespaces that were not refused pass, unless many of their committee were. Other committees always do.
//! A namespace may have a committee that the client has yet to hear of, so the newest of those held is tried now and then.

use crate::calls::NEVER;
use crate::link::Link;
use keelway_flow::Rota;
use keelway_format::wire::Tag;
use keelway_format::{NsId, Prefix};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A brake counts in these parts of a write. The first surplus is one of them.
const PARTS: u32 = 8;
const MOST_SURPLUS: u32 = 4 * PARTS;
/// With so many of its namespaces refused, a committee is braked as a whole.
const MANY_NAMESPACES: usize = 16;
/// So many writes go when none has gone for a while, and so many on a new connection.
const PROBE_WRITES: u32 = 4;
const FIRST_WRITES: u32 = 1024;
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A brake on a whole committee remembers which so many of its writes are the newest.
const NEWEST_KEPT: usize = 64;
/// An empty brake stays for this long after a refusal, by when the refused write is back.
const LINGER: Duration = Duration::from_millis(250);
/// So many writes go by the clock once the brake has lingered, and at most so many at each later probe's time.
const EASED_WRITES: RangeInclusive<u32> = 2..=4096;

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
    /// How many writes go by the clock next, and when.
    easing: (u32, Duration),
    /// Those with their namespaces, and when the next may go.
    newest: BTreeMap<Tag, NsId>,
    try_at: Duration,
}

impl Brake {
    fn covers(&self, ns: NsId) -> bool {
        self.refused.len() >= MANY_NAMESPACES || self.refused.contains(&ns)
    }

    fn hold(&mut self, ns: NsId, tag: Tag) {
        self.waiting.join(ns).push(Reverse(tag));
        self.newest.extend((self.refused.len() >= MANY_NAMESPACES).then_some((tag, ns)));
        if self.newest.len() > NEWEST_KEPT {
            self.newest.pop_first();
        }
    }

    fn refused(&mut self, ns: NsId, now: Duration) {
        self.refused.extend((!self.covers(ns)).then_some(ns));
        (self.surplus, self.marker, self.easing) = (1, None, (*EASED_WRITES.start(), now + LINGER));
        (self.refused_at, self.probe_at) = (now, now + PROBE_EVERY);
    }

    fn ease(&mut self, now: Duration) {
        let (writes, at) = self.easing;
        if at <= now {
            self.allowance = self.allowance.saturating_add(writes * PARTS);
            self.easing = ((2 * writes).min(*EASED_WRITES.end()), now + PROBE_EVERY);
        }
    }

    fn try_newest(&mut self, now: Duration, mut send: impl FnMut(Tag) -> bool) {
        while self.try_at <= now
            && let Some((_, ns)) = self.newest.pop_last()
        {
            if self.waiting.get_mut(&ns).and_then(BinaryHeap::pop).is_some_and(|Reverse(tag)| send(tag)) {
                self.try_at = now + PROBE_EVERY;
            }
        }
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
        self.0.entry(link.trust.committee(ns)).or_default().refused(ns, link.now.elapsed);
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
        self.on(link, ns).map(|brake| brake.hold(ns, tag)).is_some()
    }

    /// Lets out what may go. `send` says whether the write was still open.
    pub fn release(&mut self, now: Duration, mut send: impl FnMut(Tag) -> bool) {
        self.0.retain(|_, brake| {
            brake.try_newest(now, &mut send);
            brake.ease(now);
            let Brake { waiting, allowance, marker, probe_at, refused_at, .. } = brake;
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
        let tries = self.0.values().filter(|brake| !brake.newest.is_empty()).map(|brake| brake.try_at);
        holding.map(|brake| brake.probe_at.min(brake.easing.1)).chain(tries).min().unwrap_or(NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 5,000 writes go in 2 s with no answer, if those that go until `full_until` are refused.
    fn sent_unanswered(full_until: Duration) -> usize {
        let (ns, mut brake, mut count) = (NsId([1; 32]), Brake::default(), 0);
        brake.refused(ns, Duration::ZERO);
        (0..5000).for_each(|tag| brake.hold(ns, tag));
        let mut brakes = Brakes([(Prefix::default(), brake)].into());
        while let Some(now) = Some(brakes.deadline()).filter(|now| *now < Duration::from_secs(2)) {
            brakes.release(now, |_| {
                count += 1;
                true
            });
            brakes.0.values_mut().filter(|_| now < full_until).for_each(|brake| brake.refused(ns, now));
        }
        count
    }

    #[test]
    fn a_backlog_leaves_soon_after_the_last_refusal_however_late_the_answers_are() {
        assert_eq!([Duration::from_millis(500), NEVER].map(sent_unanswered), [5000, 76]);
    }

    #[test]
    fn a_newcomer_is_tried_ahead_of_a_backlog_that_brakes_its_whole_committee() {
        let ns = |tag: Tag| NsId([tag as u8; 32]);
        let mut brake = Brake {
            refused: (0..16).map(ns).collect(),
            probe_at: NEVER,
            easing: (0, NEVER),
            ..Brake::default()
        };
        [201, 202].into_iter().chain(0..200).for_each(|tag| brake.hold(ns(tag), tag));
        let mut brakes = Brakes([(Prefix::default(), brake)].into());
        let sent = [0, 99, 100].map(|ms| {
            let mut sent = Vec::new();
            brakes.release(Duration::from_millis(ms), |tag| {
                sent.push(tag);
                true
            });
            (sent, brakes.deadline() == PROBE_EVERY)
        });
        assert_eq!(sent, [(vec![202], true), (vec![], true), (vec![201], false)]);
    }
}
