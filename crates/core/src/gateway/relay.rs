//! Spreads a public namespace's live pages over a tree of gateways.
//!
//! A source serves so many nodes, and then names some of them in its place. Only pages go down the
//! tree: every grant, and every end of one, still comes from the leader. A private page never enters it.
//!
//! No relay is trusted. Its pages are checked before any reader sees them, and the leader now and then
//! sends a pulse, which is a head that has had time to arrive. A node whose relay dies, forges a page or
//! is behind a pulse asks the leader for another. Its readers have the pulse, and fetch what they lack.

use super::Gateway;
use crate::host::Host;
use crate::message::Message;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{NsId, Page, PublicKey, Seq};
use keelway_marks::{mark, rule};
use rand::seq::IteratorRandom;
use std::sync::Arc;

/// How many nodes a full source names.
pub(crate) const RELAYS_OFFERED: usize = 4;
/// How many relays a node asks between two pulses, so that a search always ends.
const TRIES: u8 = 16;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum RelayMessage {
    /// From the leader, before it grants a follow. If it names relays, it is full: ask one of these.
    Public {
        ns: NsId,
        relays: Vec<PublicKey>,
    },
    /// From the leader: a head that every relay should have passed on by now.
    Pulse(Arc<Page>),
    /// A live page of a public namespace, which may be passed on.
    Page(Arc<Page>),
    Join(NsId),
    Leave(NsId),
    /// The sender will not relay: ask one of these, or else the leader.
    Elsewhere {
        ns: NsId,
        relays: Vec<PublicKey>,
    },
}

/// A node's place in one namespace's tree.
#[derive(Default)]
pub(super) struct Relay {
    /// None if pages come from the leader, or from nowhere yet.
    source: Option<PublicKey>,
    /// Whether the source has been there for less than a pulse, and so may not have had that head.
    is_new: bool,
    /// The last source that failed.
    shunned: Option<PublicKey>,
    tries: u8,
    /// The largest head that has gone to all of this node's readers.
    size: Seq,
    children: Vec<PublicKey>,
}

fn send(to: PublicKey, message: RelayMessage, host: &mut Host) {
    host.out.send(to, Message::Relay(message));
}

impl Relay {
    pub fn end(mut self, ns: NsId, host: &mut Host) {
        self.leave(ns, host);
        for child in self.children {
            send(child, RelayMessage::Elsewhere { ns, relays: Vec::new() }, host);
        }
    }

    /// A follow starts at this size. A relay's page may have overtaken its grant, and then the next pulse makes up for it.
    pub fn grant_at(&mut self, size: Seq) {
        if rule("core.grants_lower_the_mark") {
            self.size = self.size.min(size);
        }
    }

    fn leave(&mut self, ns: NsId, host: &mut Host) {
        self.source.take().into_iter().for_each(|source| send(source, RelayMessage::Leave(ns), host));
    }

    /// Returns whether the leader must be asked for other relays.
    fn join_one(&mut self, ns: NsId, relays: Vec<PublicKey>, host: &mut Host) -> bool {
        self.tries = self.tries.saturating_add(1);
        if self.tries > TRIES {
            return false;
        }
        let is_fit = |node: &PublicKey| {
            *node != host.out.me
                && Some(*node) != self.shunned
                && !self.children.contains(node)
                && host.nodes.contains_key(node)
        };
        (self.source, self.is_new) = (relays.into_iter().find(is_fit), true);
        self.source.inspect(|source| send(*source, RelayMessage::Join(ns), host)).is_none()
    }
}

impl Gateway {
    pub fn relay(&mut self, from: PublicKey, message: RelayMessage, host: &mut Host) {
        match message {
            RelayMessage::Public { ns, relays } => self.public(from, ns, relays, host),
            RelayMessage::Pulse(page) => self.pulse(from, &page, host),
            RelayMessage::Page(page) => self.shared_page(from, &page, host),
            RelayMessage::Join(ns) => self.join(from, ns, host),
            RelayMessage::Leave(ns) => {
                if let Some(crowd) = self.crowds.get_mut(&ns) {
                    crowd.relay.children.retain(|child| *child != from);
                }
            }
            RelayMessage::Elsewhere { ns, relays } => {
                if let Some(crowd) = self.crowds.get_mut(&ns)
                    && crowd.relay.source.take_if(|source| *source == from).is_some()
                    && crowd.relay.join_one(ns, relays, host)
                {
                    self.restless.insert(ns);
                }
            }
        }
    }

    fn public(&mut self, from: PublicKey, ns: NsId, relays: Vec<PublicKey>, host: &mut Host) {
        if !self.is_followed(ns) || self.leader_of(ns, host) != Some(from) {
            return;
        }
        let relay = &mut self.crowds.entry(ns).or_default().relay;
        if relays.is_empty() {
            relay.leave(ns, host);
        } else if relay.source.is_none() && relay.join_one(ns, relays, host) {
            self.restless.insert(ns);
        }
    }

    fn join(&mut self, from: PublicKey, ns: NsId, host: &mut Host) {
        let relays = match self.crowds.get_mut(&ns).map(|crowd| &mut crowd.relay) {
            Some(relay) if relay.children.contains(&from) => return,
            Some(relay) if relay.children.len() < host.tuning.fan_out => return relay.children.push(from),
            Some(relay) => {
                mark("core.relay_full");
                relay.children.iter().copied().sample(&mut host.random, RELAYS_OFFERED)
            }
            None => Vec::new(),
        };
        send(from, RelayMessage::Elsewhere { ns, relays }, host);
    }

    pub(super) fn shared_page(&mut self, from: PublicKey, page: &Arc<Page>, host: &mut Host) {
        let (ns, size) = (page.head.item.ns, page.head.item.size);
        let relay = self.crowds.get(&ns).map(|crowd| &crowd.relay).filter(|relay| relay.source == Some(from));
        match relay.map(|relay| relay.size).filter(|_| self.leader_of(ns, host) != Some(from)) {
            Some(published) if size <= published => return,
            Some(_) => {
                let holds = || page.open().is_ok() && host.directory.verify(&page.head.certificate).is_ok();
                if rule("core.relays_are_checked") && !holds() {
                    mark("core.relay_lied");
                    return self.replace_source(ns, host);
                }
                host.counters.relayed_pages += 1;
                self.publish(page, host);
            }
            None if self.live(from, page, host) => {}
            None => return send(from, RelayMessage::Leave(ns), host),
        }
        let Some(relay) = self.crowds.get_mut(&ns).map(|crowd| &mut crowd.relay) else { return };
        relay.size = relay.size.max(size);
        relay.children.iter().for_each(|child| send(*child, RelayMessage::Page(page.clone()), host));
    }

    fn pulse(&mut self, from: PublicKey, page: &Arc<Page>, host: &mut Host) {
        let (ns, size) = (page.head.item.ns, page.head.item.size);
        if self.leader_of(ns, host) != Some(from) || !rule("core.relays_have_pulses") {
            return;
        }
        self.check_deputy(from, page, host);
        // With no crowd, the namespace is private, or this node has been declined a scout or has no readers left.
        let Some(relay) = self.crowds.get_mut(&ns).map(|crowd| &mut crowd.relay) else {
            self.live(from, page, host);
            return;
        };
        relay.tries = 0;
        let is_new = std::mem::take(&mut relay.is_new) && relay.source.is_some();
        if size > relay.size {
            relay.size = size;
            self.publish(page, host);
            if !is_new {
                mark("core.relay_behind");
                self.replace_source(ns, host);
            }
        }
    }

    fn replace_source(&mut self, ns: NsId, host: &mut Host) {
        let relay = &mut self.crowds.entry(ns).or_default().relay;
        host.counters.relays_replaced += u64::from(relay.source.is_some());
        relay.shunned = relay.source.or(relay.shunned);
        relay.leave(ns, host);
        self.restless.insert(ns);
    }

    pub(super) fn relay_down(&mut self, node: PublicKey, host: &mut Host) {
        let mut orphans = Vec::new();
        for (ns, crowd) in &mut self.crowds {
            crowd.relay.children.retain(|child| *child != node);
            orphans.extend((crowd.relay.source == Some(node)).then_some(*ns));
        }
        orphans.into_iter().for_each(|ns| self.replace_source(ns, host));
    }
}
