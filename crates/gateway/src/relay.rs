//! A gateway's part in spreading live pages, as its member has dealt it.
//!
//! A relay passes each page to the leaves that come with it. Every grant, and every end of one, still comes from a member.
//!
//! No relay is trusted. A leaf takes only a page and terms that the member has sealed for it, and checks the entries
//! before any reader sees them. The member now and then sends a pulse, which is a head that has had time to arrive. A leaf
//! whose relay dies, forges a page or is behind a pulse asks the member for another. Its readers have the pulse, and fetch
//! what they lack.

use crate::early::Relayed;
use crate::scrutiny::check_page;
use crate::{Context, Gateway};
use keelway_flow::Stage;
use keelway_format::{Head, NsId, Page, Prefix, ProofError, PublicKey, Seal, SealKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Part, Terms, ToGateway, ToMember};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Where a leaf gets one namespace's pages.
pub(crate) struct Relay {
    node: PublicKey,
    /// The member that named it.
    source: PublicKey,
    key: SealKey,
    /// Its latest page, if that is certified under a charter that this node has yet to learn.
    unproved: Option<(Arc<Page>, Terms, Seal)>,
}

impl Gateway {
    /// Passes the source's page to the leaves that come with it.
    pub(crate) fn pass_on(&mut self, page: &Arc<Page>, terms: Terms, part: &Part, cx: Context<'_>) {
        if let Part::Relay(leaves) = part {
            for &(leaf, seal) in leaves.iter().filter(|(leaf, _)| cx.nodes.contains_key(leaf)) {
                self.out.tell_gateway(leaf, ToGateway::Relayed { page: page.clone(), terms, seal });
            }
        }
    }

    /// Notes where the source's next pages will come from.
    pub(crate) fn take_part(&mut self, source: PublicKey, ns: NsId, part: &Part) {
        match *part {
            Part::Leaf(node, key) => {
                self.follows.relays.insert(ns, Relay { node, source, key, unproved: None })
            }
            Part::Relay(_) => self.follows.relays.remove(&ns),
            Part::Same => None,
        };
    }

    /// Takes up the pages of a relay that the source has just named.
    pub(crate) fn take_early(&mut self, ns: NsId, relay: PublicKey, cx: Context<'_>) {
        for Relayed { from, page, terms, seal } in self.follows.early.take(ns, relay) {
            mark("gateway.relayed_page_was_early");
            self.on_relayed(from, &page, terms, seal, cx);
        }
    }

    pub(crate) fn on_relayed(
        &mut self,
        from: PublicKey,
        page: &Arc<Page>,
        terms: Terms,
        seal: Seal,
        cx: Context<'_>,
    ) {
        let ns = page.head.item.ns;
        let Some(source) = self.routes.source_of(ns, cx) else { return };
        let is_named = |relay: &&mut Relay| (relay.node, relay.source) == (from, source);
        let is_sealed = |relay: &&mut Relay| {
            terms.seal(page, relay.key) == seal || !rule("gateway.relayed_pages_are_sealed")
        };
        if page.payload_bytes() == 0 || page.last() <= self.follows.recent.streamed(ns) {
            return;
        }
        let Some(relay) = self.follows.relays.get_mut(&ns).filter(is_named).filter(is_sealed) else {
            if self.follows.has(ns) && rule("gateway.early_relayed_pages_wait") {
                self.follows.early.keep(Relayed { from, page: page.clone(), terms, seal }, cx.now);
            }
            return;
        };
        match check_page(page, cx) {
            // A move is no forgery. If the member knows of no such charter either, its next pulse ends the wait.
            Err(ProofError::UnknownCharter { .. }) if rule("gateway.relayed_pages_wait_for_charters") => {
                mark("gateway.relayed_page_waits");
                if relay.unproved.replace((page.clone(), terms, seal)).is_none() {
                    self.out.tell_member(source, ToMember::Who(cx.directory.owner(ns).committee));
                }
            }
            Err(_) if rule("core.relays_are_checked") => {
                mark("core.relay_lied");
                self.replace_relay(ns, cx);
            }
            _ => {
                self.witnesses.brought(ns, page.last(), cx.now);
                self.out.counters.relayed_pages += 1;
                self.out.time_page(Stage::PageRelayed, page, cx.wall);
                self.hand_out(source, page, terms, cx);
            }
        }
    }

    /// Takes up the relayed pages that waited for these committees' charters.
    pub(crate) fn check_unproved(&mut self, committees: &BTreeSet<Prefix>, cx: Context<'_>) {
        let is_due = |(page, ..): &mut (Arc<Page>, _, _)| {
            committees.contains(&page.head.certificate.statement.committee)
        };
        let take = |relay: &mut Relay| Some((relay.node, relay.unproved.take_if(is_due)?));
        for (node, (page, terms, seal)) in Vec::from_iter(self.follows.relays.values_mut().filter_map(take)) {
            self.receive(node, ToGateway::Relayed { page, terms, seal }, cx);
        }
    }

    pub(crate) fn on_pulse(&mut self, from: PublicKey, page: &Arc<Page>, cx: Context<'_>) {
        let Head { ns, size, .. } = page.head.item;
        if !(rule("core.relays_have_pulses") && page.runs.is_empty() && self.is_source(from, page, cx)) {
            return;
        }
        let is_withheld = size > self.follows.recent.streamed(ns);
        if self.follows.recent.take_missed(ns, size) || is_withheld {
            self.follows.publish(page, &mut self.out, cx.now);
        }
        if is_withheld {
            mark("core.relay_behind");
            self.time_gap(Stage::GapPulse, ns, cx);
            self.replace_relay(ns, cx);
        }
    }

    fn replace_relay(&mut self, ns: NsId, cx: Context<'_>) {
        let relay = self.follows.relays.remove(&ns).map(|relay| relay.node);
        self.out.counters.relays_replaced += u64::from(relay.is_some());
        if let Some(source) = self.routes.source_of(ns, cx) {
            let committee = cx.directory.owner(ns).committee;
            self.out.tell_member(source, ToMember::Unrelay { committee, ns, relay });
        }
    }

    /// Replaces `node` as a relay and as a witness.
    pub(crate) fn relay_down(&mut self, node: PublicKey, cx: Context<'_>) {
        self.witnesses.dismiss(|(_, witness)| witness == node, cx.now);
        let orphans = self.follows.relays.iter().filter(|(_, relay)| relay.node == node);
        Vec::from_iter(orphans.map(|(ns, _)| *ns)).into_iter().for_each(|ns| self.replace_relay(ns, cx));
    }
}
