//! Has a deputy send a busy stream's pages while the source's are late.
//!
//! The gateway stands by at the deputy with one reader's follow, which the leader judges as any other. It asks for cover
//! once the source's last page is older than usual, whether the source is silent or slow, or its relay is. It asks again
//! only while the deputy's pages come first.
//!
//! The deputy knows nothing of the other readers. So it sends no page with a change of a private policy, and a page is
//! taken only at the cursor: the source's news that a reader has ended still comes before every later entry.

use super::usual::Usual;
use super::{LASTS, LONGEST_STALL};
use crate::follows::SCOUT;
use crate::witnesses::Seat;
use crate::{Context, Gateway};
use keelway_flow::{Budget, Rate};
use keelway_format::wire::{Query, Request};
use keelway_format::{NsId, Page, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{COVER_LASTS, Forwarded, STANDBY_TAG, Terms, ToMember};
use std::sync::Arc;
use std::time::Duration;

/// Of one committee.
const MOST_STREAMS: usize = 16;
/// Covers that brought nothing first. Each costs up to a round trip's pages twice.
const IN_VAIN: Rate = Rate::new(2, 6);

struct Asked {
    since: Duration,
    /// None once the deputy has been left to stop.
    renew_at: Option<Duration>,
    /// Whether one of its pages has come first since it was last asked.
    has_won: bool,
}

#[derive(Default)]
pub(super) struct Cover {
    busy_at: Duration,
    stands_by: bool,
    /// From one of the source's pages being stamped to the next one's arrival.
    usual: Usual,
    stamp_ms: Option<f64>,
    asked: Option<Asked>,
    budget: Budget,
    /// Whether the budget has been paid for a cover that has brought nothing yet.
    has_paid: bool,
}

impl Cover {
    /// Returns whether the stream is still busy.
    pub fn review(&mut self, now: Duration) -> bool {
        self.stands_by = false;
        now < self.busy_at + LASTS
    }

    pub fn is_asked(&self) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.renew_at.is_some())
    }

    /// There is a new deputy.
    pub fn start_again(&mut self) {
        (self.stands_by, self.asked) = (false, None);
    }

    /// The source has changed.
    pub fn forget(&mut self) {
        *self = Self { busy_at: self.busy_at, budget: self.budget, ..Self::default() };
    }

    pub fn deadline(&self) -> Option<Duration> {
        match &self.asked {
            Some(asked) => asked.renew_at,
            None => self.due().map(|due| due.max(self.budget.ready_at(IN_VAIN))),
        }
    }

    fn due(&self) -> Option<Duration> {
        self.usual.due(self.stamp_ms?)
    }
}

impl Gateway {
    /// A live page has come from the source or its relay.
    pub(crate) fn time_source(&mut self, page: &Page, terms: Terms, cx: Context<'_>) {
        let (ns, committee) = (page.head.item.ns, page.head.certificate.statement.committee);
        if !terms.has_few_gateways || !self.is_busy(committee) {
            return;
        }
        let (deputies, count) = (&mut self.deputies, page.last().saturating_sub(page.left.size()));
        if deputies.entries.add(ns, count, cx.now) >= self.limits.busy_per_s
            && let Some(post) = deputies.keep_post(committee, cx.now)
            && (post.covers.len() < MOST_STREAMS || post.covers.contains_key(&ns))
        {
            post.covers.entry(ns).or_default().busy_at = cx.now;
        }
        if let Some(cover) = deputies.posts.get_mut(&committee).and_then(|post| post.covers.get_mut(&ns))
            && let Some(last) = cover.stamp_ms.replace(page.head.item.time.0 as f64)
            // A delay that the deputy does not share must not come to count as usual.
            && !(cover.is_asked() && self.follows.streams.cursor(ns) >= Some(page.last()))
        {
            cover.usual.note(last, cx.now);
        }
    }

    pub(crate) fn on_cover(&mut self, from: PublicKey, page: &Arc<Page>, terms: Terms, cx: Context<'_>) {
        let ns = page.head.item.ns;
        let is_next = |(_, had)| (page.left.size()..page.last()).contains(&had);
        // A grant that is on its way may start before this page.
        let is_wanted = self.running(ns, cx).is_some_and(is_next)
            && (self.follows.are_all_granted(ns) || !rule("gateway.covers_pass_no_grant"));
        let post = self.deputies.posts.get_mut(&cx.directory.owner(ns).committee);
        let cover = post.filter(|post| post.deputy == Some(from)).and_then(|post| post.covers.get_mut(&ns));
        let Some(cover) = cover.filter(|_| is_wanted) else { return };
        mark("gateway.page_covered");
        cover.asked.iter_mut().for_each(|asked| asked.has_won = true);
        cover.budget.give_back(std::mem::take(&mut cover.has_paid).into(), IN_VAIN);
        self.out.counters.pages_covered += 1;
        self.take_page(page, terms, false, cx);
    }

    /// Returns whether the deputy has stood in for too long.
    pub(super) fn drive_cover(&mut self, seat: Seat, ns: NsId, cover: &mut Cover, cx: Context<'_>) -> bool {
        let ((committee, deputy), now) = (seat, cx.now);
        let running = self.running(ns, cx).filter(|_| cx.directory.owner(ns).committee == committee);
        let Some((_, had)) = running else {
            cover.forget();
            return false;
        };
        if !std::mem::replace(&mut cover.stands_by, true) {
            self.stand_by(seat, ns);
        }
        let mut ask = |had| self.out.tell_member(deputy, ToMember::Cover { committee, ns, had });
        let is_late = cover.due().is_some_and(|due| due <= now);
        match &mut cover.asked {
            None if is_late && cover.budget.take(IN_VAIN, now) => {
                cover.asked =
                    Some(Asked { since: now, renew_at: Some(now + COVER_LASTS / 2), has_won: false });
                cover.has_paid = true;
                ask(Some(had));
            }
            Some(_) if !is_late => {
                cover.asked = None;
                ask(None);
            }
            Some(Asked { since, renew_at, has_won })
                if renew_at.is_some_and(|at| at <= now) || (renew_at.is_none() && *has_won) =>
            {
                *renew_at = std::mem::take(has_won).then_some(now + COVER_LASTS / 2);
                if renew_at.is_some() {
                    ask(Some(had));
                    let is_too_long = *since + LONGEST_STALL <= now;
                    *since = if is_too_long { now } else { *since };
                    return is_too_long;
                }
            }
            _ => {}
        }
        false
    }

    fn stand_by(&mut self, (committee, deputy): Seat, ns: NsId) {
        let granted =
            self.follows.of(ns).filter_map(|call| self.sessions.get(call)).find(|open| open.is_granted);
        let token =
            granted.and_then(|open| open.token().copied()).filter(|_| !self.follows.crowds.contains_key(&ns));
        let request = Request::Query { tag: STANDBY_TAG, ns, token, query: Query::Follow };
        let requests = vec![Forwarded { session: self.out.alias(SCOUT), request }];
        self.out.tell_member(deputy, ToMember::Ask { committee, requests });
    }
}
