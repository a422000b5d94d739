//! A gateway's part in spreading live pages, as its member has dealt it.
//!
//! A relay passes each page to the leaves that come with it. Every grant, and every end of one, still comes from a member.
//!
//! No relay is trusted. A leaf takes only the very bytes and terms that its member has sealed for it, so a relayed page is
//! as good as one from the member. The member now and then sends a pulse, which is a head that has had time to arrive.
//! A leaf whose relay dies, forges a page or is behind a pulse tells the member, which sends it what it lacks.

use crate::{Context, Gateway};
use keelway_flow::Stage;
use keelway_format::{NsId, Page, PublicKey, Seal, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{Terms, ToGateway, ToMember};
use std::sync::Arc;
use std::time::Duration;

/// How long a relay that has left its member still passes on its pages, which were dealt before the member heard.
const NOTICE: Duration = Duration::from_secs(1);

impl Gateway {
    /// Passes a member's page to the leaves that come with it. No other node can have this one send copies.
    pub(crate) fn pass_on(
        &mut self,
        (from, is_source): (PublicKey, bool),
        page: &Arc<Page>,
        terms: Terms,
        leaves: &[(PublicKey, Seal)],
        cx: Context<'_>,
    ) {
        if is_source && !leaves.is_empty() {
            self.follows.relays_for.insert(from, cx.now + NOTICE);
        }
        let has_just_left = self.follows.relays_for.get(&from).is_some_and(|until| cx.now < *until);
        if !(is_source || (has_just_left && rule("gateway.relays_give_notice"))) {
            return;
        }
        for &(leaf, seal) in leaves.iter().filter(|(leaf, _)| cx.nodes.contains_key(leaf)) {
            self.out.tell_gateway(leaf, ToGateway::Relayed { page: page.clone(), terms, seal });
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
        let Some((source, had)) = self.running(ns, cx) else { return };
        let is_sealed = self.follows.streams.get(ns).is_some_and(|stream| {
            stream.key.is_some_and(|key| key.seal(&terms.digest(page)) == seal)
                || !rule("gateway.relayed_pages_are_sealed")
        });
        if is_sealed {
            self.witnesses.brought(ns, page.last(), cx.now);
        }
        if page.last() <= had {
            return;
        } else if !is_sealed {
            mark("core.relay_lied");
            return self.blame_relay(ns, Some(from), had, cx);
        }
        if !self.catches_forged_page(source, page, cx) {
            self.follows.relays.insert(ns, from);
            self.out.counters.relayed_pages += 1;
            self.out.time_page(Stage::PageRelayed, page, cx.wall);
            self.take_page(page, terms, false, cx);
        }
    }

    pub(crate) fn on_pulse(&mut self, from: PublicKey, head: &Arc<Page>, cx: Context<'_>) {
        let ns = head.head.item.ns;
        if !(rule("core.relays_have_pulses") && head.runs.is_empty() && self.is_source(from, head, cx)) {
            return;
        }
        let Some(stream) = self.follows.streams.get(ns) else { return };
        let is_of_this_era = head.head.certificate.statement.era() == stream.era;
        if let Some((_, had)) = self.running(ns, cx).filter(|(_, had)| *had < head.last() && is_of_this_era) {
            if !stream.is_behind() {
                mark("core.relay_behind");
                self.time_gap(Stage::GapPulse, ns, cx);
                self.blame_relay(ns, None, had, cx);
            }
            self.follows.streams.expect(head, cx.now);
            self.advance(ns, cx);
        }
    }

    /// Tells the source that the entry after `had` has not come. It knows whether `relay`, or any, was to bring that.
    fn blame_relay(&mut self, ns: NsId, relay: Option<PublicKey>, had: Seq, cx: Context<'_>) {
        let Some((source, _)) = self.running(ns, cx) else { return };
        let committee = cx.directory.owner(ns).committee;
        self.out.tell_member(source, ToMember::Unrelay { committee, ns, relay, had });
        let last = self.follows.relays.get(&ns).copied();
        self.out.counters.relays_replaced += u64::from(relay.is_some() || last.is_some());
        if relay.is_none_or(|relay| last == Some(relay)) {
            self.follows.relays.remove(&ns);
            if let Some(had) = self.follows.streams.doubt(ns, cx.now) {
                self.out.tell_member(source, ToMember::Resend { committee, ns, had, until: Seq::MAX });
            }
        }
    }

    /// Replaces `node` as a relay and as a witness.
    pub(crate) fn relay_down(&mut self, node: PublicKey, cx: Context<'_>) {
        self.witnesses.dismiss(|(_, witness)| witness == node, cx.now);
        let orphans = self.follows.relays.iter().filter(|(_, relay)| **relay == node);
        for ns in Vec::from_iter(orphans.map(|(ns, _)| *ns)) {
            self.blame_relay(ns, Some(node), self.follows.streams.cursor(ns).unwrap_or_default(), cx);
        }
    }
}
