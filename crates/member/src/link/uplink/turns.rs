//! The ranges that wait for the link. Small ones, large pages of policies and other large ones take turns, and so do the
//! namespaces within each kind.

use super::waiting::Parcel;
use crate::messages::peer::Message;
use keelway_format::wire::Reply;
use keelway_format::{NsId, PublicKey};
use keelway_marks::rule;
use keelway_peer::ToGateway;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

const SMALL: usize = 0;
const POLICY: usize = 1;
const ENTRIES: usize = 2;
const KINDS: usize = 3;

/// Ranges of one lane go in their order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    kind: usize,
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
        let kind = match subject {
            _ if !parcel.is_large_range() => SMALL,
            Some((_, true)) if rule("core.policies_have_their_own_turn") => POLICY,
            _ => ENTRIES,
        };
        Self { kind, subject }
    }
}

#[derive(Default)]
pub(super) struct Turns {
    /// By their places in the order of arrival.
    parcels: BTreeMap<u64, (Lane, Parcel)>,
    lanes: BTreeSet<(Lane, u64)>,
    arrivals: u64,
    bytes: usize,
    /// The kind whose turn it is, and the lane of each kind that was last taken from.
    turn: usize,
    last: [Option<Lane>; KINDS],
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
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

    /// The next of the ranges that there is room for.
    pub fn pop(&mut self, has_room: impl Fn(&Parcel) -> bool) -> Option<Parcel> {
        (0..KINDS).find_map(|_| {
            let kind = self.turn;
            self.turn = (kind + 1) % KINDS;
            self.pop_kind(kind, &has_room)
        })
    }

    pub fn pop_small(&mut self) -> Option<Parcel> {
        self.pop_kind(SMALL, |_| true)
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

    fn pop_kind(&mut self, kind: usize, has_room: impl Fn(&Parcel) -> bool) -> Option<Parcel> {
        let after_last = self.last[kind].map(|lane| Excluded((lane, u64::MAX)));
        let starts = after_last.into_iter().chain([Included((Lane { kind, subject: None }, 0))]);
        let of_kind = |start| self.lanes.range((start, Unbounded)).take_while(|(lane, _)| lane.kind == kind);
        let (lane, place) = *starts.flat_map(of_kind).find(|(_, place)| has_room(&self.parcels[place].1))?;
        self.last[kind] = Some(lane);
        self.remove(place)
    }

    fn remove(&mut self, place: u64) -> Option<Parcel> {
        let (lane, parcel) = self.parcels.remove(&place)?;
        self.lanes.remove(&(lane, place));
        self.bytes -= parcel.bytes;
        Some(parcel)
    }
}
