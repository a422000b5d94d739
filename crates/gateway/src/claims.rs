//! Tells a leader of the backlogs that wait here for credit, and takes the shares that it answers with.

use crate::{Context, Gateway};
use keelway_format::{NsId, Prefix, PublicKey};
use keelway_marks::rule;
use keelway_peer::{CLAIM_EVERY, Share, ToMember};

impl Gateway {
    /// Claims credit where writes have been held for a while. `unchecked_bytes` gives the rest of a namespace's backlog.
    pub fn claim(&mut self, unchecked_bytes: impl Fn(NsId) -> usize, cx: Context<'_>) {
        let due = self.claim_at.unwrap_or(cx.now + CLAIM_EVERY);
        self.claim_at = (!self.holding.is_empty()).then_some(due);
        if cx.now < due || !rule("gateway.backlogs_claim_credit") {
            return;
        }
        self.claim_at = self.claim_at.map(|_| cx.now + CLAIM_EVERY);
        for &committee in &self.holding {
            let (claims, next) = self.routes.of(committee).credit.claims(&unchecked_bytes, cx.now);
            if let Some(member) = next.and_then(|call| self.sessions.get(call)?.sent_to) {
                self.out.tell_member(member, ToMember::Claims { committee, claims });
            }
        }
    }

    pub(crate) fn on_shares(
        &mut self,
        (committee, from): (Prefix, PublicKey),
        shares: &[Share],
        cx: Context<'_>,
    ) {
        let route = self.routes.get_mut(committee);
        if let Some(route) = route.filter(|route| [route.member, route.leader].contains(&Some(from))) {
            route.credit.share(shares, cx.now);
        }
    }
}
