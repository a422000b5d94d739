//! Gathers many gateways' requests to one member into few packets, and their receipts too.
//!
//! A gateway with a few dozen writes a second has nothing to bundle, so a thousand of them cost their members four
//! packets for each write. A member with too many therefore makes some of them **hubs**, and the others their **leaves**
//! (`plan`). A leaf's bundles and its receipts then go through its hub, which passes on together what it has read
//! together. They are sealed, and still arrive once and in order with all else on their link (`detour`). So the core knows
//! nothing of this, and a hub can only delay. One that does is left. `journal/hubs.md` has the figures.

mod detour;
mod note;
mod plan;

pub use note::{Carriage, Note};

use super::letter::{Frame, Letter};
use super::{Channel, Link};
use crate::driver::Driver;
use crate::outbox::{Message, Writer};
use detour::{Detour, PARCEL_BYTES, Way};
use keelway_core::{Input, PeerMessage};
use keelway_format::{DecodeError, PublicKey, decode, encode_into};
use parking_lot::Mutex;
use plan::{Parting, Plan};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// After a message that cannot be a parcel, those that can stay on the link's connection for this long. A link that
/// carries pages has packets to spare, and each page would have the parcels before it sent again.
const DIRECT_FOR: Duration = Duration::from_millis(10);
/// The time between two sweeps. Most are part of a turn that comes anyway, and so take no wake-up.
const SWEEPS: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(160);
/// A hub has failed a link if a parcel has been [missed](Detour::missed) for this long.
const MISSED_FOR: Duration = Duration::from_secs(2);
/// Or for this long, if the hub has brought the member nothing for any leaf meanwhile.
const SILENT_FOR: Duration = Duration::from_millis(150);
/// A link leaves a hub through which nothing has gone for this long.
const IDLE_AFTER: Duration = Duration::from_secs(5);

pub struct Gatherer {
    most_gateways: usize,
    plan: Mutex<Plan>,
    /// For the plan's next review. No other lock is taken under this one, or under the next.
    partings: Mutex<Vec<Parting>>,
    /// The links that may have a hub, and when they were last swept.
    swept: Mutex<(Vec<Arc<Link>>, Option<Duration>)>,
}

/// One link's part, from the first word of a hub on.
pub struct Gathered {
    detour: Detour,
    hub: Option<Hub>,
    /// Whether anything has gone on the link's own connection since the last fence.
    is_unfenced: bool,
    direct_until: Duration,
    is_swept: bool,
}

struct Hub {
    node: PublicKey,
    /// A member has none until a parcel has come through the hub.
    link: Option<Weak<Link>>,
    /// Whether this end has chosen it.
    is_own_choice: bool,
    used_at: Duration,
}

impl Hub {
    fn has_failed(&self, missed_at: Option<Duration>, now: Duration) -> bool {
        let link = self.link.as_ref().map(|link| link.upgrade().filter(|link| !link.ended.is_cancelled()));
        let carried_at = link.iter().flatten().next().map_or(Duration::ZERO, |link| *link.carried_at.lock());
        let is_silent = |since| self.is_own_choice && carried_at.max(since) + SILENT_FOR <= now;
        matches!(link, Some(None)) || missed_at.is_some_and(|at| at + MISSED_FOR <= now || is_silent(at))
    }
}

impl Link {
    fn is_up(&self) -> bool {
        self.peers_id.get().is_some() && !self.ended.is_cancelled()
    }

    #[must_use]
    fn push_note(&self, note: Note) -> Option<Writer> {
        self.way(Channel::Main).outbox.push(Letter::free(Frame::Note(note)))
    }

    fn tell(&self, note: Note) {
        self.push_note(note).into_iter().for_each(Writer::wake);
    }
}

impl Gathered {
    fn begin(link: &Link) -> Box<Self> {
        let key = rand::random();
        link.tell(Note::Key(key));
        let (detour, direct_until) = (Detour::new(&key), Duration::ZERO);
        Box::new(Self { detour, hub: None, is_unfenced: true, direct_until, is_swept: false })
    }

    /// Queues a message for the link's main channel, or for its hub. Returns the writer to wake.
    pub(super) fn send(&mut self, link: &Link, letter: Letter, now: Duration) -> Option<Writer> {
        if let Frame::Message(message) = &letter.message
            && let Some(hub) = self.hub.as_ref().and_then(|hub| hub.link.as_ref()?.upgrade())
        {
            match message.is_gathered().then(|| message.encoded_len()).filter(|len| *len <= PARCEL_BYTES) {
                None => self.direct_until = now + DIRECT_FOR,
                Some(len) if self.direct_until <= now && self.detour.has_room() && hub.is_up() => {
                    self.fence(link).into_iter().for_each(Writer::wake);
                    let parcel = self.detour.seal(len, |bytes| encode_into(message, bytes), now);
                    self.hub.iter_mut().for_each(|hub| hub.used_at = now);
                    let can_wait = message.can_wait() == Some(true);
                    return hub.push_note(Note::Carry(Carriage { node: link.peer, can_wait, parcel }));
                }
                Some(_) => {}
            }
        }
        let writer = self.recall(link, now).or(link.way(Channel::Main).outbox.push(letter));
        self.is_unfenced = true;
        // It shares the message's packet.
        writer.or(if self.hub.is_some() { self.fence(link) } else { None })
    }

    fn fence(&mut self, link: &Link) -> Option<Writer> {
        std::mem::take(&mut self.is_unfenced).then(|| link.push_note(Note::Fence(self.detour.fence())))?
    }

    fn recall(&mut self, link: &Link, now: Duration) -> Option<Writer> {
        let resend = |(parcel, is_late)| link.push_note(Note::Resent { parcel, is_late });
        self.detour.recall(now).map(resend).fold(None, Option::or)
    }

    fn change_hub(&mut self, hub: Option<Hub>, has_failed: bool, link: &Arc<Link>, driver: &Driver) {
        let gatherer = &driver.peers.gatherer;
        // What is late is so by the old hub's fault, so it must not be held against the next.
        self.recall(link, Duration::ZERO).into_iter().for_each(Writer::wake);
        self.detour.missed = None;
        driver.metrics.hubs_lost.inc_by((has_failed && self.hub.is_some()).into());
        if let Some(old) = std::mem::replace(&mut self.hub, hub).filter(|old| old.is_own_choice) {
            gatherer.partings.lock().push(Parting { leaf: link.peer, hub: old.node, has_failed });
        }
        if self.hub.is_some() && !std::mem::replace(&mut self.is_swept, true) {
            gatherer.swept.lock().0.push(link.clone());
        }
    }

    fn lose_hub(&mut self, link: &Arc<Link>, driver: &Driver) {
        self.hub.as_ref().inspect(|hub| link.tell(Note::Lost(hub.node)));
        self.change_hub(None, true, link, driver);
    }

    /// Returns whether the link still has a hub.
    fn sweep(&mut self, link: &Arc<Link>, driver: &Driver, now: Duration) -> bool {
        self.detour.take_owed(now).into_iter().for_each(|number| link.tell(Note::Confirm(number)));
        if self.detour.is_overdue(now) {
            self.recall(link, now).into_iter().for_each(Writer::wake);
        }
        if let Some(hub) = &self.hub {
            if link.ended.is_cancelled() || hub.used_at + IDLE_AFTER <= now {
                self.change_hub(None, false, link, driver);
            } else if hub.has_failed(self.detour.missed.map(|(_, at)| at), now) {
                self.lose_hub(link, driver);
            }
        }
        self.is_swept = self.hub.is_some();
        self.is_swept
    }
}

/// The messages of one read, on their way to the core.
pub(super) struct Delivery<'a> {
    driver: &'a Arc<Driver>,
    now: Duration,
    inputs: Vec<Input>,
    /// The gateway of each bundle of requests.
    askers: Vec<PublicKey>,
}

impl<'a> Delivery<'a> {
    pub fn new(driver: &'a Arc<Driver>) -> Self {
        Self { driver, now: driver.clock.origin.elapsed(), inputs: Vec::new(), askers: Vec::new() }
    }

    /// Hands the core what has come on the link's own connection. Returns whether there was anything for it.
    pub fn direct(&mut self, link: &Arc<Link>, frames: Vec<Frame>) -> anyhow::Result<bool> {
        // The table of links is never locked under a link's own locks.
        let named = frames.iter().filter_map(|frame| match frame {
            Frame::Note(Note::Use(hub)) => Some(*hub),
            _ => None,
        });
        let hub = named.last().flatten().and_then(|hub| self.driver.peers.reach(self.driver, hub));
        self.deliver(link, |this| {
            frames.into_iter().try_for_each(|frame| match frame {
                Frame::Message(message) => {
                    this.add(link.peer, message);
                    Ok(())
                }
                Frame::Note(note) => this.hear(link, note, hub.as_ref()),
            })
        })
    }

    /// The same for a parcel that `hub` has brought. One that is not genuine is dropped.
    pub fn carried(&mut self, hub: &Arc<Link>, Carriage { node, parcel, .. }: Carriage) -> bool {
        *hub.carried_at.lock() = self.now;
        let Some(link) = self.driver.peers.link(node) else { return false };
        let delivered = self.deliver(&link, |this| {
            let (mut gathered, mut due) = (link.gathered.lock(), Vec::new());
            let Some(Gathered { detour, hub: chosen, .. }) = gathered.as_deref_mut() else { return Ok(()) };
            if detour.open(&parcel, Way::Hub, &mut due, this.now)
                && let Some(chosen) = chosen.as_mut().filter(|chosen| chosen.node == hub.peer)
            {
                chosen.link.get_or_insert_with(|| Arc::downgrade(hub));
                chosen.used_at = this.now;
            }
            this.add_encoded(node, due)
        });
        delivered.unwrap_or_else(|_| self.driver.peers.table.lock().end(&self.driver.inbox, &link))
    }

    fn deliver(
        &mut self,
        link: &Link,
        add: impl FnOnce(&mut Self) -> Result<(), DecodeError>,
    ) -> anyhow::Result<bool> {
        let _delivering = link.delivering.lock();
        anyhow::ensure!(!link.ended.is_cancelled(), "the link has ended");
        add(self).inspect_err(|_| self.inputs.clear())?;
        let has_any = !self.inputs.is_empty();
        self.driver.metrics.peer_received_messages.inc_by(self.inputs.len() as u64);
        self.driver.inbox.append(&mut self.inputs);
        Ok(has_any)
    }

    fn add(&mut self, from: PublicKey, message: PeerMessage) {
        self.askers.extend((message.can_wait() == Some(true)).then_some(from));
        self.inputs.push(Input::Peer(from, message));
    }

    fn add_encoded(&mut self, from: PublicKey, messages: Vec<Vec<u8>>) -> Result<(), DecodeError> {
        messages.iter().try_for_each(|bytes| decode(bytes).map(|message| self.add(from, message)))
    }

    /// `named` is the link to the hub that the peer has last named, if that is a peer too.
    fn hear(&mut self, link: &Arc<Link>, note: Note, named: Option<&Arc<Link>>) -> Result<(), DecodeError> {
        let (driver, now, mut due) = (self.driver, self.now, Vec::new());
        let mut gathered = link.gathered.lock();
        let gathered = gathered.get_or_insert_with(|| Gathered::begin(link));
        match note {
            Note::Key(key) => gathered.detour.hear_key(&key),
            Note::Use(node) => {
                let hub =
                    named.filter(|hub| Some(hub.peer) == node && hub.peer != link.peer).map(|hub| Hub {
                        node: hub.peer,
                        link: Some(Arc::downgrade(hub)),
                        is_own_choice: false,
                        used_at: now,
                    });
                gathered.change_hub(hub, false, link, driver);
            }
            Note::Lost(node) if gathered.hub.as_ref().is_some_and(|hub| hub.node == node) => {
                gathered.change_hub(None, true, link, driver)
            }
            Note::Fence(number) => gathered.detour.pass(number, &mut due, now),
            Note::Resent { parcel, is_late } => {
                gathered.detour.open(&parcel, Way::Resent { is_late }, &mut due, now);
            }
            Note::Confirm(number) => gathered.detour.confirm(number),
            Note::Lost(_) | Note::Carry(_) | Note::Carried(_) => {}
        }
        self.add_encoded(link.peer, due)
    }

    /// Counts the bundles, and tells the gateways if their hubs change.
    pub fn end(self) {
        let Self { driver, now, askers, .. } = self;
        let (peers, gatherer) = (&driver.peers, &driver.peers.gatherer);
        if askers.is_empty() {
            return;
        }
        let mut plan = gatherer.plan.lock();
        askers.into_iter().for_each(|gateway| plan.asked(gateway));
        if !plan.is_due(now) {
            return;
        }
        let place_of = |key| Some((peers.node(key)?.site.clone(), peers.link(key)?.host.get().copied()));
        let partings = std::mem::take(&mut *gatherer.partings.lock());
        for (leaf, node) in plan.review(gatherer.most_gateways, partings, place_of, now) {
            let Some(link) = peers.link(leaf) else {
                gatherer.partings.lock().extend(node.map(|hub| Parting { leaf, hub, has_failed: false }));
                continue;
            };
            let mut gathered = link.gathered.lock();
            let gathered = gathered.get_or_insert_with(|| Gathered::begin(&link));
            // The plan knows of this change, which is no parting.
            gathered.hub.iter_mut().for_each(|old| old.is_own_choice = false);
            let hub = node.map(|node| Hub { node, link: None, is_own_choice: true, used_at: now });
            gathered.change_hub(hub, false, &link, driver);
            link.tell(Note::Use(node));
        }
    }
}

/// Passes a parcel on, as a hub. It dials nobody for that, and drops what finds no room: the ends will send it again.
pub(super) fn carry(from: PublicKey, Carriage { node, can_wait, parcel }: Carriage, driver: &Driver) {
    let has_room = |link: &Arc<Link>| link.is_up() && !link.way(Channel::Main).outbox.is_behind();
    if let Some(link) =
        driver.peers.link(node).filter(|link| has_room(link) && parcel.len() <= 2 * PARCEL_BYTES)
    {
        driver.metrics.parcels_carried.inc();
        link.tell(Note::Carried(Carriage { node: from, can_wait, parcel }));
        if can_wait {
            driver.threads.tick.carried();
        }
    }
}

impl Gatherer {
    pub fn new(most_gateways: usize) -> Self {
        let (plan, partings, swept) = Default::default();
        Self { most_gateways, plan, partings, swept }
    }

    /// A link has ended, which may be one to a hub.
    pub fn hurry(&self) {
        self.swept.lock().1 = None;
    }

    /// Confirms parcels and leaves hubs that have failed. It is called in each turn, and returns when it needs another.
    pub fn sweep(&self, driver: &Driver, now: Duration) -> Option<Duration> {
        let mut swept = self.swept.lock();
        if swept.1.is_none_or(|at| at + SWEEPS.start <= now) {
            let (mut links, _) = std::mem::replace(&mut *swept, (Vec::new(), Some(now)));
            drop(swept);
            links
                .retain(|link| link.gathered.lock().as_mut().is_some_and(|one| one.sweep(link, driver, now)));
            swept = self.swept.lock();
            swept.0.append(&mut links);
        }
        (!swept.0.is_empty()).then(|| swept.1.map_or(now, |at| at + SWEEPS.end))
    }
}
