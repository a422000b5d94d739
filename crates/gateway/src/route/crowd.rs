//! How a route looks for a member while it may be one of a thousand that do the same.
//!
//! To each of a crowd, members that are slow look like members that have failed. If all then dialled the other members
//! and sent their requests again, the handshakes and the copies would keep the members slow. A busy committee's members
//! watch their leader themselves, so a gateway needs only one that answers. It therefore asks those to which it has a
//! link, and dials at most one more. The first such dial and the first resending come at once, and later ones are spaced.

use super::{DOUBT_FOR, Flaw, Route, own_period};
use crate::Context;
use crate::outbox::Outbox;
use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use keelway_roster::Site;
use std::collections::BTreeSet;
use std::time::Duration;

/// A route with so many requests waiting is taken for one of a crowd even before a leader has said that it is busy.
const MANY_WAITING: usize = 4;
const FIRST_GAP: Duration = Duration::from_millis(1_500);
/// The gap is twice as long if the last ended less than this long ago.
const RELAPSE_WITHIN: Duration = Duration::from_secs(4);
/// After this many questions in vain, the members that were asked are not enough.
const SEEKS_AMONG_LINKED: u32 = 2;

/// Until when something that has just been done is not done again.
#[derive(Default)]
pub(super) struct Spacing(Option<Duration>);

impl Spacing {
    pub fn is_over(&self, now: Duration) -> bool {
        self.0.is_none_or(|until| until <= now)
    }

    fn is_long_over(&self, now: Duration) -> bool {
        self.0.is_none_or(|until| until + RELAPSE_WITHIN <= now)
    }

    pub fn begin(&mut self, out: &Outbox, now: Duration) {
        self.0 = Some(now + own_period(FIRST_GAP, out) * if self.is_long_over(now) { 1 } else { 2 });
    }
}

impl Route {
    pub fn is_in_crowd(&self) -> bool {
        let may_turn_busy = self.waiting >= MANY_WAITING && (self.is_frugal || self.is_new());
        self.may_be_in_crowd
            && (self.pace.is_some() || may_turn_busy)
            && rule("gateway.crowds_dial_one_member_at_a_time")
    }

    /// `node`, which holds requests, has not answered a ping. It keeps them until another member offers to serve.
    pub(super) fn doubt_in_crowd(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        if !self.resends.is_over(cx.now) && rule("gateway.crowds_seldom_send_again") {
            return mark("gateway.silent_member_kept");
        }
        let is_due = self.doubted.is_none() || self.sought_at + DOUBT_FOR <= cx.now;
        self.doubted.get_or_insert((node, cx.now));
        if is_due {
            self.seek_in_crowd(Some(node), out, cx);
        }
    }

    pub(super) fn seek_after_stall_in_crowd(
        &mut self,
        out: &mut Outbox,
        cx: Context<'_>,
    ) -> BTreeSet<PublicKey> {
        match self.member {
            Some(member) if self.doubted.is_none() && self.seeks_in_vain < SEEKS_AMONG_LINKED => {
                self.seek_among([member].into(), out, cx)
            }
            member => self.seek_in_crowd(member, out, cx),
        }
    }

    /// Asks for a member in place of `suspect`.
    pub(super) fn seek_in_crowd(
        &mut self,
        suspect: Option<PublicKey>,
        out: &mut Outbox,
        cx: Context<'_>,
    ) -> BTreeSet<PublicKey> {
        let members = Vec::from_iter(self.members(cx));
        let was_calm = self.pace.is_some() && !self.is_new() && self.dials.is_long_over(cx.now);
        let has_other = members.iter().any(|node| Some(*node) != suspect && self.may_offer(*node, out));
        let wants_dial = !has_other || self.seeks_in_vain >= SEEKS_AMONG_LINKED;
        let must_dial = self.member.is_none() && !members.iter().any(|node| self.may_offer(*node, out));
        let may_dial = must_dial || (wants_dial && self.dials.is_over(cx.now));
        let mut nodes = BTreeSet::from_iter(self.with_one_dial(members.clone(), may_dial, out, cx));
        // The members of one site often fall silent together.
        if let Some((silent, _)) =
            self.doubted.filter(|_| was_calm && rule("gateway.crowds_try_another_site"))
        {
            let site = |node| cx.nodes.get(&node).map(|info| Site(&info.site));
            let elsewhere = Vec::from_iter(members.into_iter().filter(|node| site(*node) != site(silent)));
            let has_one = elsewhere.iter().any(|node| self.may_offer(*node, out));
            nodes.extend(self.with_one_dial(elsewhere, !has_one, out, cx));
        }
        self.seek_among(nodes, out, cx)
    }

    /// Whether a question to `node` needs no further dial, and is likely to be answered.
    fn may_offer(&self, node: PublicKey, out: &Outbox) -> bool {
        match self.avoided.get(&node) {
            Some(Flaw::Lost) => false,
            Some(Flaw::Unheard) => true,
            _ => out.is_linked(node),
        }
    }

    /// Those of `nodes` that are linked or have been tried, and if it `may_dial`, the best of the rest.
    pub(super) fn with_one_dial(
        &mut self,
        nodes: Vec<PublicKey>,
        may_dial: bool,
        out: &Outbox,
        cx: Context<'_>,
    ) -> Vec<PublicKey> {
        let is_known = |node: &PublicKey| {
            out.is_linked(*node) || self.avoided.contains_key(node) || self.member == Some(*node)
        };
        let (mut known, rest): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_known);
        if let Some(node) = rest.into_iter().filter(|_| may_dial).min_by_key(|node| self.rank(*node, out, cx))
        {
            mark("gateway.crowd_dials_one_member");
            self.dials.begin(out, cx.now);
            self.avoided.insert(node, Flaw::Unheard);
            known.push(node);
        }
        known
    }

    /// Whether a [probe](crate::scrutiny) may go to `node` now. That does not turn on the link to it, or a member that
    /// keeps answers back could have an accomplice take every probe.
    pub fn may_probe(&mut self, node: PublicKey, out: &Outbox, now: Duration) -> bool {
        let may = !self.is_in_crowd() || self.dials.is_over(now);
        if may && !out.is_linked(node) {
            self.dials.begin(out, now);
        }
        may
    }
}
