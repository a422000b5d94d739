//! One member's subscribers: the gateways that get each namespace's live pages from it, and the readers on whose
//! behalf they do.
//!
//! The work has two steps. When the member has checked a section of a batch, [`Feed::advance`] decides by the policy
//! after that section who may see it, and returns a [`Publication`]. Once the batch is certified, [`Feed::publish`]
//! sends that out. Sections are checked and published in order.
//!
//! # Guarantees
//! - A gateway is told that a reader has ended before it is sent the entry that ended it, or any later one.
//! - A private namespace's pages go only to gateways that have a reader with a right to them.
//!
//! # What the caller owes
//! It shows [`Feed::advance`] every section of every namespace that [`Feed::has`], or else starts a new feed. If it
//! drops a publication, it first tells [`Publication::gateways`] to ask again.
//!
//! Pages go to the first few gateways, which relay them to the rest. Those get pulses, by which to judge their relays.
//! [`Watchers`] lets other members' gateways judge those members. [`Backlogs`] sends a gateway what it has missed.

mod backlogs;
mod pulses;
mod subscribers;
mod traffic;
mod tree;
mod watchers;

pub use backlogs::{BacklogId, Backlogs, Grant};
pub use watchers::Watchers;

use keelway_format::{Frontier, NsId, Page, PublicKey, Run, SealKey, Seq};
use keelway_marks::rule;
use keelway_peer::{Outlook, Part, Reader, Terms, ToGateway};
use pulses::Pulses;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use subscribers::Subscribers;

#[derive(Default)]
pub struct Feed {
    namespaces: BTreeMap<NsId, Subscribers>,
    pulses: Pulses,
    deserted: Vec<NsId>,
    pub backlogs: Backlogs,
}

#[derive(Clone, Copy)]
pub struct Limits {
    pub pulse_every: Duration,
    /// Once all copies of a namespace's pages come to this, few gateways get them from the member.
    pub heavy_bytes_per_s: usize,
}

#[derive(Clone, Copy)]
pub struct Gateway {
    pub key: PublicKey,
    pub site: SiteId,
    /// Whether it is on the member's own node.
    pub is_own: bool,
}

/// It only groups gateways, so two sites that share one cost no more than some bytes between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SiteId(u32);

impl SiteId {
    pub fn of(name: &str) -> Self {
        let letters = name.trim().chars().flat_map(char::to_lowercase);
        Self(letters.fold(0, |sum: u32, letter| sum.wrapping_mul(31).wrapping_add(letter.into())))
    }
}

/// What a namespace's subscribers may have of its earlier entries.
#[derive(Default)]
pub struct Past {
    /// The policy's floor and greatest age after the last checked section. None while it awaits its owners.
    pub kept: Option<(Seq, Option<u64>)>,
    /// An empty page at the last certified head, and the terms there.
    pub end: Option<(Arc<Page>, Terms)>,
}

/// What one section of a batch means for its namespace's subscribers.
pub struct Publication {
    /// The tree before the section.
    left: Frontier,
    ended: Vec<(PublicKey, Vec<Reader>)>,
    /// The gateways that get its entries from here.
    copies: Vec<tree::Copy>,
}

/// A copy for a page. A run is cut from a whole batch, all of which a page that waits for a slow reader would keep
/// alive, though only its own length is counted.
pub fn detached(run: &Run) -> Run {
    if rule("feed.pages_own_their_bytes") {
        Run { writes: run.writes.to_vec().into(), ..*run }
    } else {
        run.clone()
    }
}

impl Publication {
    /// How many gateways get its page from here.
    pub fn copies(&self) -> usize {
        self.copies.len()
    }

    /// The gateways that would miss something without it. Those behind relays find out from the next pulse.
    pub fn gateways(&self) -> impl Iterator<Item = PublicKey> {
        self.ended.iter().map(|(gateway, _)| *gateway).chain(self.copies.iter().map(|(gateway, _)| *gateway))
    }
}

impl Feed {
    pub fn is_empty(&self) -> bool {
        self.namespaces.is_empty()
    }

    pub fn has(&self, ns: NsId) -> bool {
        self.namespaces.contains_key(&ns)
    }

    /// The gateways that follow `ns`, by relays too.
    pub fn gateways_of(&self, ns: NsId) -> impl Iterator<Item = PublicKey> {
        self.namespaces.get(&ns).into_iter().flat_map(|subscribers| subscribers.gateways.all())
    }

    /// Adds a reader from the section after `tree` on. For one with no key, the gateway may grant any reader until it
    /// is told that this one has ended. No other node may be able to guess a `new_key`.
    pub fn subscribe(
        &mut self,
        gateway: Gateway,
        ns: NsId,
        reader: Reader,
        tree: &Frontier,
        new_key: impl FnOnce() -> SealKey,
    ) {
        let subscribers = self.namespaces.entry(ns).or_insert_with(|| Subscribers::new(tree.clone()));
        assert_eq!(subscribers.tree.size(), tree.size(), "a feed is shown every section");
        subscribers.add(gateway, reader, new_key);
    }

    /// What the gateway's relayed pages are sealed with.
    pub fn key_of(&self, gateway: PublicKey, ns: NsId) -> Option<SealKey> {
        self.namespaces.get(&ns)?.gateways.key_of(gateway)
    }

    /// None unless the gateway is subscribed, by a batch that is certified.
    pub fn past_of_subscriber(&self, gateway: PublicKey, ns: NsId) -> Option<&Past> {
        let Subscribers { past, gateways, .. } = self.namespaces.get(&ns)?;
        gateways.has_since(gateway, past.end.as_ref()?.0.last()).then_some(past)
    }

    /// None unless the gateway follows for this reader.
    pub fn past_for(&self, gateway: PublicKey, ns: NsId, reader: Reader) -> Option<&Past> {
        self.namespaces.get(&ns).filter(|known| known.serves(gateway, reader)).map(|known| &known.past)
    }

    pub fn past(&mut self, ns: NsId) -> Option<&mut Past> {
        self.namespaces.get_mut(&ns).map(|known| &mut known.past)
    }

    /// The entry after `had` has not reached `leaf`, which may name its relay.
    pub fn unrelay(
        &mut self,
        leaf: PublicKey,
        ns: NsId,
        (named, had): (Option<PublicKey>, Seq),
        fan_out: usize,
    ) {
        if let Some(Subscribers { gateways, .. }) = self.namespaces.get_mut(&ns)
            && let Some(relay) = gateways.culprit(leaf, named, had)
        {
            gateways.demote(relay, leaf, fan_out);
        }
    }

    pub fn unsubscribe(&mut self, gateway: PublicKey, ns: NsId) {
        self.retain(ns..=ns, |subscribers| subscribers.remove(gateway));
        self.backlogs.unsubscribe(gateway, ns);
    }

    pub fn remove_gateway(&mut self, gateway: PublicKey) {
        self.retain(NsId([0; 32])..=NsId([0xff; 32]), |subscribers| subscribers.remove(gateway));
        self.backlogs.remove_gateway(gateway);
    }

    /// Removes the namespaces under `ids`, and returns their gateways.
    pub fn take(&mut self, ids: RangeInclusive<NsId>) -> Vec<(PublicKey, NsId)> {
        let mut taken = Vec::new();
        for (ns, subscribers) in self.namespaces.extract_if(ids, |_, _| true) {
            taken.extend(subscribers.gateways.all().map(|gateway| (gateway, ns)));
            self.deserted.push(ns);
        }
        taken
    }

    /// The namespaces that have lost their last subscriber since the last call, and have none now.
    pub fn take_deserted(&mut self) -> Vec<NsId> {
        self.deserted.retain(|ns| !self.namespaces.contains_key(ns));
        std::mem::take(&mut self.deserted)
    }

    /// Takes in a checked section, after which the namespace has this tree, and this policy on who may read.
    /// None if nobody follows the namespace, or the section has no entries.
    pub fn advance(
        &mut self,
        ns: NsId,
        tree: &Frontier,
        has_change: bool,
        fan_out: usize,
        may_read: impl Fn(&Reader) -> bool,
    ) -> Option<Publication> {
        let subscribers = self.namespaces.get_mut(&ns).filter(|known| known.tree.size() < tree.size())?;
        let (left, is_public) = (std::mem::replace(&mut subscribers.tree, tree.clone()), may_read(&None));
        let (may_end, mut ended) = (has_change && !is_public, Vec::new());
        if may_end {
            ended = subscribers.keep_readers(may_read);
        }
        let copies = subscribers.gateways.route(fan_out, left.size());
        if may_end {
            self.retain(ns..=ns, |_| {});
        }
        Some(Publication { left, ended, copies })
    }

    /// Sends a section's entries, after which `end` is an empty page. A pulse, if it needs one, follows within `pulse_every`.
    /// Returns the page, if a gateway is likely to miss some like it.
    pub fn publish(
        &mut self,
        Publication { left, ended, copies }: Publication,
        (entries, end, terms): (Run, &Arc<Page>, Terms),
        (outlook, Limits { pulse_every, heavy_bytes_per_s }, now): (Outlook, Limits, Duration),
        mut send: impl FnMut(PublicKey, ToGateway),
    ) -> Option<Arc<Page>> {
        let ns = end.head.item.ns;
        for (gateway, readers) in ended {
            send(gateway, ToGateway::Ended { ns, after: left.size(), readers });
        }
        let is_heavy = self.namespaces.get_mut(&ns).is_some_and(|Subscribers { gateways, .. }| {
            gateways.traffic.note(entries.writes.len(), gateways.remote(), heavy_bytes_per_s, now);
            gateways.is_heavy()
        });
        if copies.is_empty() {
            return None;
        }
        let page = Arc::new(Page {
            left,
            runs: vec![detached(&entries)],
            right: Vec::new(),
            head: end.head.clone(),
        });
        let digest = copies.iter().any(|(_, leaves)| !leaves.is_empty()).then(|| terms.digest(&page));
        if digest.is_some() {
            self.pulses.add(end.clone(), pulse_every / if is_heavy { 4 } else { 1 }, now);
        }
        for (gateway, leaves) in copies {
            let seals = leaves.into_iter().filter_map(|(leaf, key)| Some((leaf, key.seal(&digest?))));
            send(
                gateway,
                ToGateway::Page { page: page.clone(), terms, part: Part::Live(seals.collect()), outlook },
            );
        }
        (digest.is_some() || outlook.throttle.pace().is_some()).then_some(page)
    }

    /// Sends the pulses that are due, and returns when the next is. A gateway that is served from here gets them too,
    /// since it may have had a relay when the page went out. Pages take `lag` to leave this node and arrive, which is no
    /// relay's fault.
    pub fn pulse(
        &mut self,
        now: Duration,
        lag: Duration,
        mut send: impl FnMut(PublicKey, ToGateway),
    ) -> Option<Duration> {
        while let Some(page) = self.pulses.pop(now, lag) {
            let ns = page.head.item.ns;
            for gateway in
                self.namespaces.get(&ns).into_iter().flat_map(|subscribers| subscribers.gateways.all())
            {
                send(gateway, ToGateway::Pulse(page.clone()));
            }
        }
        self.pulses.deadline(lag)
    }

    /// Changes the subscribers of some namespaces, and drops those that are left with none.
    fn retain(&mut self, ids: RangeInclusive<NsId>, mut change: impl FnMut(&mut Subscribers)) {
        let emptied = self.namespaces.extract_if(ids, |_, subscribers| {
            change(subscribers);
            subscribers.gateways.all().next().is_none()
        });
        self.deserted.extend(emptied.map(|(ns, _)| ns));
    }
}
