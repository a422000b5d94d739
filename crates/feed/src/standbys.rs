//! The gateways that get a namespace's pages from another member, and from this one only while they ask for cover.
//!
//! Each stands by for one reader, and may have others that this member does not know of. So no cover reaches across a
//! change of a private policy, which may have ended one of those.

use crate::Feed;
use crate::subscribers::Subscribers;
use keelway_format::{Frontier, NsId, PublicKey, Seq};
use keelway_marks::rule;
use keelway_peer::{COVER_LASTS, Reader};
use std::collections::BTreeMap;
use std::time::Duration;

/// A member's gateways may stand by at others while it has no more than these.
const FEW_GATEWAYS: usize = 16;
const MOST_STANDBYS: usize = 2 * FEW_GATEWAYS;
/// A gateway renews its place every second.
const LASTS: Duration = Duration::from_secs(3);

struct Standby {
    reader: Reader,
    lapses_at: Duration,
    covered_until: Duration,
}

pub(crate) struct Standbys {
    all: BTreeMap<PublicKey, Standby>,
    /// No entry after this one has changed a private policy.
    barrier: Seq,
}

impl Standbys {
    pub fn new(size: Seq) -> Self {
        Self { all: BTreeMap::new(), barrier: size }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn remove(&mut self, gateway: PublicKey) {
        self.all.remove(&gateway);
    }

    /// The section that ends at `size` has changed a private policy.
    pub fn bar(&mut self, size: Seq, may_read: impl Fn(&Reader) -> bool) {
        if rule("feed.covers_stop_at_a_change") {
            self.barrier = size;
            self.all.retain(|_, standby| may_read(&standby.reader));
            self.all.values_mut().for_each(|standby| standby.covered_until = Duration::ZERO);
        }
    }

    /// Those that get the page after `size`.
    pub fn covered(&self, size: Seq, now: Duration) -> impl Iterator<Item = PublicKey> {
        let is_covered = move |standby: &Standby| now < standby.covered_until && self.barrier <= size;
        self.all.iter().filter(move |(_, standby)| is_covered(standby)).map(|(gateway, _)| *gateway)
    }
}

impl Feed {
    /// As [`Feed::subscribe`], for a gateway that gets no page until it asks for cover.
    pub fn stand_by(&mut self, gateway: PublicKey, ns: NsId, reader: Reader, tree: &Frontier, now: Duration) {
        let subscribers = self.namespaces.entry(ns).or_insert_with(|| Subscribers::new(tree.clone()));
        let (all, lapses_at) = (&mut subscribers.standbys.all, now + LASTS);
        let covered_until = all.remove(&gateway).map_or(Duration::ZERO, |standby| standby.covered_until);
        if all.len() < MOST_STANDBYS {
            all.insert(gateway, Standby { reader, lapses_at, covered_until });
            self.lapses.push_back((lapses_at, ns));
        }
    }

    pub fn has_few_gateways(&self, ns: NsId) -> bool {
        self.namespaces.get(&ns).is_some_and(|subscribers| subscribers.gateways.remote() <= FEW_GATEWAYS)
    }

    /// Sends `gateway` the coming pages for a time, or with no cursor no longer. True if a cover begins, so that the
    /// caller owes it the published entries after its cursor.
    pub fn cover(&mut self, gateway: PublicKey, ns: NsId, had: Option<Seq>, now: Duration) -> bool {
        let Some(Subscribers { standbys, .. }) = self.namespaces.get_mut(&ns) else { return false };
        let Some(standby) = standbys.all.get_mut(&gateway) else { return false };
        let is_allowed = had.is_some_and(|had| standbys.barrier <= had);
        let until = if is_allowed { now + COVER_LASTS } else { now };
        std::mem::replace(&mut standby.covered_until, until) <= now && is_allowed
    }

    /// Drops the standbys that have not been renewed, and returns when the next may be.
    pub fn lapse(&mut self, now: Duration) -> Option<Duration> {
        while let Some((_, ns)) = self.lapses.pop_front_if(|(at, _)| *at <= now) {
            self.retain(ns..=ns, |subscribers| subscribers.standbys.all.retain(|_, one| now < one.lapses_at));
        }
        self.lapses.front().map(|(at, _)| *at)
    }
}
