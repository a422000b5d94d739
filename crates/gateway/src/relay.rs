//! A gateway's place in the tree that spreads one public namespace's live pages.
//!
//! A source serves so many nodes, and then names some of them in its place. Only pages go down the tree: every grant,
//! and every end of one, still comes from a member. A private page never enters it.
//!
//! No relay is trusted. Its pages are checked before any reader sees them, and the member now and then sends a pulse,
//! which is a head that has had time to arrive. A node whose relay dies, forges a page or is behind a pulse asks the
//! member for another. Its readers have the pulse, and fetch what they lack.

use crate::Context;
use crate::outbox::Outbox;
use keelway_format::{NsId, Page, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{RELAYS_OFFERED, ToGateway};
use rand::seq::IteratorRandom;
use std::sync::Arc;

/// How many relays a node asks between two pulses, so that a search always ends.
const TRIES: u8 = 16;

#[derive(Default)]
pub(crate) struct Relay {
    /// None if pages come from a member, or from nowhere yet.
    pub source: Option<PublicKey>,
    /// Whether the source has been there for less than a pulse, and so may not have had that head.
    is_new: bool,
    /// The last source that failed.
    shunned: Option<PublicKey>,
    tries: u8,
    /// The largest head that has gone to all of this node's readers.
    pub size: Seq,
    /// The source's latest page, if it is certified under a charter that this node has yet to learn.
    pub unproved: Option<Arc<Page>>,
    children: Vec<PublicKey>,
}

/// What a pulse shows.
#[derive(PartialEq, Eq)]
pub(crate) enum Pulse {
    Level,
    /// The readers lack this head, which is not the source's fault.
    News,
    Withheld,
}

impl Relay {
    pub fn end(mut self, ns: NsId, out: &mut Outbox) {
        self.leave(ns, out);
        for child in self.children {
            out.tell_gateway(child, ToGateway::Elsewhere { ns, relays: Vec::new() });
        }
    }

    /// A follow starts at this size. A relay's page may have overtaken its grant, and then the next pulse makes up for it.
    pub fn grant_at(&mut self, size: Seq) {
        if rule("core.grants_lower_the_mark") {
            self.size = self.size.min(size);
        }
    }

    pub fn leave(&mut self, ns: NsId, out: &mut Outbox) {
        self.unproved = None;
        if let Some(source) = self.source.take() {
            out.tell_gateway(source, ToGateway::Leave(ns));
        }
    }

    /// Leaves a source that has failed. The caller asks the member for another.
    pub fn shun_source(&mut self, ns: NsId, out: &mut Outbox) {
        out.counters.relays_replaced += u64::from(self.source.is_some());
        self.shunned = self.source.or(self.shunned);
        self.leave(ns, out);
    }

    /// Returns whether the member must be asked for other relays.
    pub fn join_one(&mut self, ns: NsId, relays: Vec<PublicKey>, out: &mut Outbox, cx: Context<'_>) -> bool {
        self.tries = self.tries.saturating_add(1);
        if self.tries > TRIES {
            return false;
        }
        let is_fit = |node: &PublicKey| {
            *node != out.me
                && Some(*node) != self.shunned
                && !self.children.contains(node)
                && cx.nodes.contains_key(node)
        };
        (self.source, self.is_new, self.unproved) = (relays.into_iter().find(is_fit), true, None);
        let Some(source) = self.source else { return true };
        out.tell_gateway(source, ToGateway::Join(ns));
        false
    }

    /// Takes a child, or else names others that it can ask.
    pub fn adopt(&mut self, ns: NsId, child: PublicKey, fan_out: usize, out: &mut Outbox) {
        if self.children.contains(&child) {
            return;
        }
        if self.children.len() < fan_out {
            return self.children.push(child);
        }
        mark("core.relay_full");
        let relays = self.children.iter().copied().sample(&mut out.random, RELAYS_OFFERED);
        out.tell_gateway(child, ToGateway::Elsewhere { ns, relays });
    }

    pub fn drop_child(&mut self, child: PublicKey) {
        self.children.retain(|one| *one != child);
    }

    /// Passes on a page that this node's readers have had.
    pub fn pass_on(&mut self, page: &Arc<Page>, out: &mut Outbox) {
        self.size = self.size.max(page.head.item.size);
        for child in &self.children {
            out.tell_gateway(*child, ToGateway::Relayed(page.clone()));
        }
    }

    pub fn pulse(&mut self, size: Seq) -> Pulse {
        self.tries = 0;
        let is_new = std::mem::take(&mut self.is_new) && self.source.is_some();
        if size <= self.size {
            return Pulse::Level;
        }
        self.size = size;
        if is_new { Pulse::News } else { Pulse::Withheld }
    }
}
