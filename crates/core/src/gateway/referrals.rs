//! Takes ranges from a leader's deputies.
//!
//! The head comes from the leader and the entries from the deputy, in either order. A job checks that
//! they fit. If they do not, or do not come in time, the leader is told and asked again.

use super::{Call, Gateway};
use crate::deputy::{Complaint, DeputyMessage, Lapse};
use crate::host::Host;
use crate::intake::What;
use crate::message::Message;
use crate::reads::Reading;
use keelway_format::wire::{Query, Reply};
use keelway_format::{Certified, Head, Page, PublicKey, Seq, limits};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How many ranges may wait for their referrals.
const EARLY: usize = 16;

/// A deputy, and the leader's token.
type Source = (PublicKey, u64);

pub(crate) struct Referral {
    call: Call,
    /// That of the request, since its tag may be used again.
    order: u64,
    leader: PublicKey,
    deputy: PublicKey,
    head: Certified<Head>,
    from: Seq,
    to: Seq,
    came_at: Duration,
    due: Duration,
}

impl Referral {
    /// Whether the page is proved, and is not a sliver of what was asked for.
    pub fn is_met_by(&self, page: &Page) -> bool {
        let is_whole = || page.last() == self.to || page.payload_bytes() >= limits::PAGE_BYTES / 2;
        let is_proved = page.head == self.head && page.left.size() == self.from - 1 && page.open().is_ok();
        (is_proved && page.last() <= self.to && is_whole()) || !rule("core.ranges_are_checked")
    }
}

#[derive(Default)]
pub(super) struct Referrals {
    waiting: BTreeMap<Source, Referral>,
    early: VecDeque<(Source, Option<Arc<Page>>)>,
    /// No later than any is due.
    pub check_at: Option<Duration>,
}

impl Referrals {
    /// Stops waiting for `node`.
    pub fn lost(&mut self, node: PublicKey, now: Duration) {
        for (_, referral) in self.waiting.range_mut((node, 0)..=(node, u64::MAX)) {
            (referral.due, self.check_at) = (now, Some(now));
        }
    }
}

fn patience(host: &Host) -> Duration {
    2 * host.tuning.pulse_every
}

impl Gateway {
    pub fn deputy(&mut self, from: PublicKey, message: DeputyMessage, host: &mut Host) {
        match message {
            DeputyMessage::Secret { ns, secret, size } => self.keep_secret(from, ns, secret, size, host),
            DeputyMessage::Page { page, is_public, seal } => self.sealed_page(&page, is_public, seal, host),
            DeputyMessage::Referral { session, tag, deputy, token, head } => {
                self.expect_range(from, (host.out.alias(session, from), tag), (deputy, token), *head, host)
            }
            DeputyMessage::Range { token, page } => self.range((from, token), page, host),
        }
    }

    fn expect_range(
        &mut self,
        leader: PublicKey,
        call: Call,
        source: Source,
        head: Certified<Head>,
        host: &mut Host,
    ) {
        let Some(open) = self.open(call).filter(|open| open.sent_to == Some(leader)) else { return };
        let What::Query(asked) = &open.ask.what else { return };
        let Query::Read { from, limit } = asked.query else { return };
        let (from, order, committee, came_at) = (from.max(1), open.order, open.committee, host.now.elapsed);
        let (to, due) =
            (head.item.size.min((from - 1).saturating_add(limit.into())), came_at + patience(host));
        self.routes.get_mut(&committee).into_iter().for_each(|route| route.answered(came_at));
        let Referrals { waiting, early, check_at } = &mut self.referrals;
        waiting
            .insert(source, Referral { call, order, leader, deputy: source.0, head, from, to, came_at, due });
        *check_at = Some(check_at.map_or(due, |at| at.min(due)));
        if let Some((_, page)) = early.iter().position(|one| one.0 == source).and_then(|at| early.remove(at))
        {
            mark("core.range_came_early");
            self.range(source, page, host);
        }
    }

    fn range(&mut self, source: Source, page: Option<Arc<Page>>, host: &mut Host) {
        let Referrals { waiting, early, .. } = &mut self.referrals;
        let Some(referral) = waiting.remove(&source) else {
            early.drain(..early.len().saturating_sub(EARLY - 1));
            return early.extend(rule("core.early_ranges_wait").then_some((source, page)));
        };
        let Some(page) = page else { return self.range_checked(referral, None, host) };
        // The link is slow, perhaps, but it moves.
        for (_, later) in waiting.range_mut(source..=(source.0, u64::MAX)) {
            later.due = (host.now.elapsed + patience(host)).min(later.came_at + 4 * patience(host));
        }
        host.reads.push(0, Reading::Check(referral, page));
    }

    /// Passes on a good page. With none, the request goes to the leader again.
    pub fn range_checked(&mut self, referral: Referral, page: Option<Arc<Page>>, host: &mut Host) {
        let Referral { call, order, leader, deputy, .. } = referral;
        let open = self.open(call).filter(|open| open.order == order && open.sent_to == Some(leader));
        let Some(committee) = open.map(|open| open.committee) else { return };
        if let Some(page) = page {
            return self.answer(leader, call.0, Reply::Page { tag: call.1, page }, host);
        }
        mark("core.range_failed");
        host.out.send(leader, Message::Complaint(Complaint { committee, about: Lapse::Range { deputy } }));
        self.resend(vec![call], host);
    }

    pub(super) fn check_referrals(&mut self, host: &mut Host) {
        let (now, Referrals { waiting, check_at, .. }) = (host.now.elapsed, &mut self.referrals);
        if check_at.take_if(|at| *at <= now).is_none() || !rule("core.referrals_run_out") {
            return;
        }
        let late: Vec<_> = waiting.extract_if(.., |_, referral| referral.due <= now).collect();
        *check_at = waiting.values().map(|referral| referral.due).min();
        late.into_iter().for_each(|(_, referral)| self.range_checked(referral, None, host));
    }
}
