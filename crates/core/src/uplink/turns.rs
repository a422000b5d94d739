//! The ranges that wait for the link. Namespaces take turns, and so do each one's policy, small ranges and large ones.

use super::waiting::Parcel;
use crate::message::Message;
use keelway_format::wire::Reply;
use keelway_format::{NsId, PublicKey};
use keelway_marks::rule;
use keelway_peer::ToGateway;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

/// Ranges of one lane go in their order of arrival. Small lanes sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    is_large: bool,
    /// The namespace, and whether these are pages of its policy.
    subject: Option<(NsId, bool)>,
}

impl Lane {
    fn of(parcel: &Parcel) -> Self {
        let subject = match &parcel.message.0 {
            _ if !rule("core.ranges_take_turns") => None,
            Message::Gateway(ToGateway::Answer { reply: Reply::Page { page, .. }, .. }) => {
                Some((page.head.item.ns, false))
            }
            Message::Gateway(ToGateway::Answer { reply: Reply::Policy { page, .. }, .. }) => {
                Some((page.head.item.ns, true))
            }
            _ => None,
        };
        Self { is_large: parcel.is_large_range(), subject }
    }
}

#[derive(Default)]
pub(super) struct Turns {
    /// By their places in the order of arrival.
    parcels: BTreeMap<u64, (Lane, Parcel)>,
    lanes: BTreeSet<(Lane, u64)>,
    arrivals: u64,
    bytes: usize,
    /// The lanes that [`Turns::pop`] and [`Turns::pop_small`] last took from.
    last: Option<Lane>,
    last_small: Option<Lane>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
    }

    pub fn has_small(&self) -> bool {
        self.lanes.first().is_some_and(|(lane, _)| !lane.is_large)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn oldest(&self) -> Option<&Parcel> {
        self.parcels.values().next().map(|(_, parcel)| parcel)
    }

    pub fn push(&mut self, parcel: Parcel) {
        let lane = Lane::of(&parcel);
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + parcel.bytes);
        self.lanes.insert((lane, self.arrivals));
        self.parcels.insert(self.arrivals, (lane, parcel));
    }

    pub fn pop(&mut self) -> Option<Parcel> {
        let (lane, place) = *self.after(self.last).or(self.lanes.first())?;
        self.last = Some(lane);
        self.remove(place)
    }

    pub fn pop_small(&mut self) -> Option<Parcel> {
        let next = [self.after(self.last_small), self.lanes.first()];
        let (lane, place) = *next.into_iter().flatten().find(|(lane, _)| !lane.is_large)?;
        self.last_small = Some(lane);
        self.remove(place)
    }

    pub fn pop_oldest(&mut self) -> Option<Parcel> {
        self.remove(*self.parcels.keys().next()?)
    }

    pub fn forget(&mut self, node: PublicKey) {
        let theirs = self.parcels.iter().filter(|(_, (_, parcel))| parcel.to == node);
        Vec::from_iter(theirs.map(|(place, _)| *place))
            .into_iter()
            .for_each(|place| drop(self.remove(place)));
    }

    fn after(&self, lane: Option<Lane>) -> Option<&(Lane, u64)> {
        self.lanes.range((Excluded((lane?, u64::MAX)), Unbounded)).next()
    }

    fn remove(&mut self, place: u64) -> Option<Parcel> {
        let (lane, parcel) = self.parcels.remove(&place)?;
        self.lanes.remove(&(lane, place));
        self.bytes -= parcel.bytes;
        Some(parcel)
    }
}
