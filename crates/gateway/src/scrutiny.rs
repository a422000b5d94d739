//! Leaves a member that says it serves, but keeps answers or pages back, or forges pages.
//!
//! Silence alone convicts nobody, since the whole committee may be slow. It takes another member's evidence that the
//! committee works: an answer to a later query, or a [witness](crate::witnesses)'s report.
//!
//! Clients check every page, so a check here only decides whom to ask. A sample is enough for that.

use crate::follows::SCOUT;
use crate::route::{STALL, other_member};
use crate::witnesses::Seat;
use crate::{Context, Gateway};
use keelway_flow::Rate;
use keelway_format::wire::{Query, Reply, Request, Tag};
use keelway_format::{Page, Prefix, ProofError, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Forwarded, ToGateway, ToMember};
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The KiB of members' pages that are checked. Each page counts for more than its entries, for its signatures.
const CHECKED_KIB: Rate = Rate::new(1024, 256);
const CERTIFICATE_BYTES: usize = 16 << 10;
/// Past that budget one page in so many is checked, so that a member cannot know that a page will pass.
const SAMPLED_ONE_IN: u32 = 64;

/// A query to another member, about a route that has had no answer for long.
pub(crate) struct Probe {
    /// The member that holds the route's oldest request.
    suspect: PublicKey,
    sent_to: PublicKey,
    tag: Tag,
    answered_at: Option<Duration>,
}

/// Whether the page's entries are under its head, and the head is certified.
fn check_page(page: &Page, cx: Context<'_>) -> Result<(), ProofError> {
    page.open().and_then(|_| cx.directory.verify(&page.head.certificate))
}

impl Gateway {
    /// Whether the message holds a member's page that was checked and is false. Its sender has then been left.
    pub(crate) fn catches_forgery(&mut self, from: PublicKey, message: &ToGateway, cx: Context<'_>) -> bool {
        let (ToGateway::Page { page, .. }
        | ToGateway::Pulse(page)
        | ToGateway::Resent { end: Some(page), .. }
        | ToGateway::Answer { reply: Reply::Page { page, .. }, .. }) = message
        else {
            return false;
        };
        self.catches_forged_page(from, page, cx)
    }

    /// As [`Gateway::catches_forgery`], for a page that the member `from` has sent or sealed.
    pub(crate) fn catches_forged_page(&mut self, from: PublicKey, page: &Page, cx: Context<'_>) -> bool {
        if from == self.out.me || !rule("gateway.members_pages_are_checked") {
            return false;
        }
        if self.checks.is_spent(CHECKED_KIB, cx.now) && !self.out.random.random_ratio(1, SAMPLED_ONE_IN) {
            return false;
        }
        self.checks.spend_kib(CERTIFICATE_BYTES + page.payload_bytes(), CHECKED_KIB, cx.now);
        if matches!(check_page(page, cx), Ok(()) | Err(ProofError::UnknownCharter { .. })) {
            return false;
        }
        mark("gateway.member_forged");
        self.routes.change_using(from, |route| {
            route.shun(from, cx);
            route.fail(from, &mut self.out, cx);
        });
        true
    }

    /// Leaves the sources that their witnesses have shown to keep pages back.
    pub(crate) fn judge_sources(&mut self, cx: Context<'_>) {
        for (committee, source) in self.witnesses.poll(&mut self.out, cx) {
            self.routes.change(committee, |route| {
                if route.member != Some(source) || !rule("gateway.sources_have_witnesses") {
                    return;
                }
                mark("gateway.pages_withheld");
                route.shun(source, cx);
                // A member that still answers keeps the writes that it has.
                if cx.now < route.heard_at + STALL {
                    route.lagging(source, &mut self.out, cx);
                } else {
                    route.fail(source, &mut self.out, cx);
                }
            });
        }
    }

    /// Leaves the members that have passed over a [canary](crate::canaries).
    pub(crate) fn leave_droppers(&mut self, cx: Context<'_>) {
        for (committee, member) in std::mem::take(&mut self.droppers) {
            if member != self.out.me && rule("gateway.dropped_requests_are_noticed") {
                mark("gateway.request_dropped");
                self.routes.change(committee, |route| {
                    route.shun(member, cx);
                    route.fail(member, &mut self.out, cx);
                });
            }
        }
    }

    /// Probes the routes that have had no answer for long, and leaves a member that a probe has overtaken.
    pub(crate) fn judge_stalls(&mut self, doubtful: BTreeSet<Prefix>, cx: Context<'_>) {
        let mut oldest: BTreeMap<Prefix, Option<_>> = BTreeMap::new();
        for committee in doubtful.into_iter().filter(|_| rule("gateway.stalls_are_probed")) {
            self.routes.change(committee, |route| match route.probe {
                None => _ = oldest.insert(committee, None),
                Some(Probe { suspect, answered_at: Some(at), .. }) if at + STALL <= cx.now => {
                    mark("gateway.answers_withheld");
                    route.shun(suspect, cx);
                    route.fail(suspect, &mut self.out, cx);
                    route.answered(suspect, cx.now);
                }
                Some(_) => {}
            });
        }
        if oldest.is_empty() {
            return;
        }
        for open in self.sessions.iter().filter(|open| self.is_owed(open, cx.now)) {
            if let Some((known, node)) = oldest.get_mut(&open.committee).zip(open.sent_to) {
                let this = (open.order, node, open.ask.ns());
                *known = Some(known.map_or(this, |known| this.min(known)));
            }
        }
        for (committee, request) in oldest {
            let Some((_, suspect, ns)) = request else { continue };
            let Some(sent_to) = other_member((committee, suspect), &mut self.out, cx) else { continue };
            if !self.routes.of(committee).may_probe(sent_to, &self.out, cx.now) {
                continue;
            }
            let tag = self.next_order();
            self.routes.of(committee).probe = Some(Probe { suspect, sent_to, tag, answered_at: None });
            let request = Request::Query { tag, ns, token: None, query: Query::Locate };
            let requests = vec![Forwarded { session: self.out.alias(SCOUT), request }];
            self.out.tell_member(sent_to, ToMember::Probe { committee, requests });
        }
    }

    pub(crate) fn on_probe_answered(&mut self, (committee, from): Seat, tag: Tag, cx: Context<'_>) {
        self.routes.change(committee, |route| {
            if let Some(probe) = route.probe.as_mut().filter(|one| (one.sent_to, one.tag) == (from, tag)) {
                probe.answered_at.get_or_insert(cx.now);
            }
        });
    }
}
