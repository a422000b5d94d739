//! Which member of one committee a gateway asks.
//!
//! Queries go to the nearest member, and so do writes while the committee is busy. The writes of a quiet committee go
//! straight to its leader, which takes the fewest messages. Gateways that are equally near two members are spread
//! between them by a hash of their keys, and return to their own member once it serves again. A busy leader serves its
//! site only if no follower there can be reached, since its load delays every writer.
//!
//! In a large network most routes are seldom used, and a new link costs more than several writes. Such a route is
//! **frugal**: it asks the leader only if there is a link to it, or else any member to which there is one.
//!
//! A gateway leaves a member in one of two ways. If the member lags, only new requests and follows go elsewhere, so a
//! slow committee is never sent anything twice. If it has dropped requests, or has gone silent, they are sent again.

mod crowd;

use crate::canaries::Canaries;
use crate::credit::Credit;
use crate::outbox::Outbox;
use crate::patience::Patience;
use crate::scrutiny::Probe;
use crate::witnesses::Seat;
use crate::{Context, Limits, Output};
use crowd::Spacing;
use keelway_flow::{Budget, Rate};
use keelway_format::{Era, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Outlook, ToMember};
use keelway_roster::Site;
use keelway_roster::placement::{salt, scramble};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A committee that has answered nothing for this long is asked who can serve.
pub(crate) const STALL: Duration = Duration::from_millis(250);
/// A silent leader keeps its requests for this long, since it may only be slow.
const DOUBT_FOR: Duration = Duration::from_secs(1);
/// Credit that has gone unused for this long lapses, since all gateways may wake at once.
const CREDIT_LASTS: Duration = Duration::from_secs(1);
/// A committee's first answers say that it is quiet even as a crowd arrives. So a new route keeps to its member for this
/// long, or a thousand gateways would dial the leader together.
const NEW_FOR: Duration = Duration::from_secs(1);
/// A route with more answers than this is worth links of its own, and so is one with a follow.
const RARE_ANSWERS: Rate = Rate::new(1, 16);
/// It is not frugal again for this long.
const REGULAR_FOR: Duration = Duration::from_secs(60);
/// A route that keeps waiting says this often who owes it answers. A watch for those lapses after twice as long.
const REMIND_EVERY: Duration = Duration::from_secs(1);
/// How long an offer waits for a better one.
const OFFER_WAIT: Duration = Duration::from_millis(10);
/// About how often a route that is in use asks after the members that it would prefer.
const REVIEW_EVERY: Duration = Duration::from_secs(2);
/// A member that has kept something back or forged a page is not believed for this long.
const SHUN_FOR: Duration = Duration::from_secs(60);
/// A question to a committee that is only slow counts as this many, toward the wait before the next.
const SLOW_SEEKS: u32 = 4;
/// After this many questions in vain, even such a member is better than none.
const SEEKS_AMONG_TRUSTED: u32 = 3;
/// After this many questions in vain, other nodes are asked too, in case the committee has moved wholly.
const SEEKS_AMONG_MEMBERS: u32 = 4;
const STRANGERS_PER_SEEK: usize = 8;
/// Each new stranger costs a link, and a slow committee may have a thousand gateways. So all of a gateway's routes go
/// through the nodes in one order, which starts with those that it talks to anyway, and ask each this many times.
const SEEKS_PER_STRANGER: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Query,
    Write,
    /// A write that must not overtake the one before it.
    Ordered,
    /// A large write or an urgent one, which should not share a member's bundles.
    Apart,
}

/// Why a member is avoided. The first is the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flaw {
    /// It serves, but would rather that others did.
    Crowded,
    /// It has been dialled, and has yet to offer.
    Unheard,
    Lagging,
    Lost,
}

/// Only a frugal route heeds who leads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    Here,
    Leads,
    Near,
    NearLeader,
    Far,
}

/// Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    flaw: Option<Flaw>,
    needs_dial: bool,
    distance: Distance,
    is_busy_leader: bool,
    lot: u64,
}

/// From half of `mean` to three halves. Each gateway has its own, so that those which begin together do not go on so.
fn own_period(mean: Duration, out: &Outbox) -> Duration {
    mean / 2 + mean * (salt(&out.me.0) % 1024) as u32 / 1024
}

/// One of the committee's other members, drawn at random.
pub(crate) fn other_member((committee, node): Seat, out: &mut Outbox, cx: Context<'_>) -> Option<PublicKey> {
    let members = cx.directory.latest(&committee)?.everyone().map(|member| member.node);
    members.filter(|other| *other != node).choose(&mut out.random)
}

pub(crate) struct Route {
    committee: Prefix,
    /// None while one is sought.
    pub member: Option<PublicKey>,
    pub leader: Option<PublicKey>,
    /// Terms start again in each era.
    term: Option<u64>,
    era: Era,
    /// None while the committee is quiet.
    pub pace: Option<Duration>,
    pub credit: Credit,
    /// The members that have failed or lagged, and have not offered to serve since.
    avoided: BTreeMap<PublicKey, Flaw>,
    /// The members whose offers do not count, each with until when. They are always a minority.
    shunned: Vec<(PublicKey, Duration)>,
    /// It concerns the silence since `heard_at`.
    pub probe: Option<Probe>,
    pub canaries: Canaries,
    /// The nodes that hold open requests, and how many.
    targets: Vec<(PublicKey, usize)>,
    /// Those that have been named in an [`Output::Asked`], and in no [`Output::Answered`] since.
    pub asked: BTreeSet<PublicKey>,
    /// When it began to wait, or last named all of those.
    reminded_at: Duration,
    /// Whether they are named only once it has stalled.
    pub spares_pings: bool,
    last_write_to: Option<PublicKey>,
    /// The best offer so far, and when it is taken.
    offer: Option<(PublicKey, Duration)>,
    /// A target that is silent, and since when.
    doubted: Option<(PublicKey, Duration)>,
    /// Some if open requests must be sent again: those held by these nodes or by none, and follows not at `member`.
    pub void: Option<Vec<PublicKey>>,
    pub open: usize,
    /// The open requests that are not granted follows.
    pub waiting: usize,
    /// When it last answered, or began to owe an answer.
    pub heard_at: Duration,
    sought_at: Duration,
    /// Since `heard_at`.
    seeks: u32,
    /// Since the last answer, however many requests have been given up meanwhile.
    seeks_in_vain: u32,
    /// Whether its member has since offered to serve, so that the committee is slow and not lost.
    is_slow: bool,
    review_at: Duration,
    first_answered_at: Option<Duration>,
    pub may_be_in_crowd: bool,
    /// They hold back only a route that is in a [`crowd`].
    dials: Spacing,
    resends: Spacing,
    is_frugal: bool,
    answers: Budget,
    regular_until: Duration,
}

impl Route {
    pub fn new(committee: Prefix, limits: &Limits, cx: Context<'_>) -> Self {
        let (now, may_be_in_crowd) = (cx.now, cx.nodes.len() >= limits.crowd_nodes);
        Self {
            committee,
            member: None,
            leader: None,
            term: None,
            era: cx.directory.era_at(&committee),
            pace: None,
            credit: Credit::default(),
            avoided: BTreeMap::new(),
            shunned: Vec::new(),
            probe: None,
            canaries: Canaries::default(),
            targets: Vec::new(),
            asked: BTreeSet::new(),
            reminded_at: now,
            spares_pings: false,
            last_write_to: None,
            offer: None,
            doubted: None,
            void: None,
            open: 0,
            waiting: 0,
            heard_at: now,
            sought_at: now,
            seeks: 0,
            seeks_in_vain: 0,
            is_slow: false,
            review_at: now,
            first_answered_at: None,
            may_be_in_crowd,
            dials: Spacing::default(),
            resends: Spacing::default(),
            is_frugal: false,
            answers: Budget::default(),
            regular_until: Duration::ZERO,
        }
    }

    pub fn members<'a>(&self, cx: Context<'a>) -> impl Iterator<Item = PublicKey> + use<'a> {
        let charter = cx.directory.latest(&self.committee);
        charter.into_iter().flat_map(|charter| charter.everyone()).map(|member| member.node)
    }

    fn rank(&self, node: PublicKey, out: &Outbox, cx: Context<'_>) -> Rank {
        let rank = self.rank_if_well(node, out, cx);
        Rank { flaw: rank.flaw.max(self.avoided.get(&node).copied()), ..rank }
    }

    fn rank_if_well(&self, node: PublicKey, out: &Outbox, cx: Context<'_>) -> Rank {
        let me = out.me;
        let site = |node| cx.nodes.get(&node).map(|info| Site(&info.site));
        let is_busy_leader = self.pace.is_some() && self.leader == Some(node);
        let stands_in = |other| {
            other != node && site(other) == site(node) && self.avoided.get(&other) != Some(&Flaw::Lost)
        };
        let is_spared = is_busy_leader
            && node != me
            && self.members(cx).any(stands_in)
            && rule("gateway.busy_leaders_are_spared");
        // A committee's first member leads it until something goes wrong, and any other passes a request on.
        let first = || self.members(cx).next().filter(|_| rule("gateway.first_members_are_taken_to_lead"));
        let aim = if self.is_frugal { self.leader.or_else(first) } else { None };
        Rank {
            flaw: is_spared.then_some(Flaw::Crowded),
            needs_dial: self.is_frugal && !out.is_linked(node),
            distance: match aim {
                _ if node == me => Distance::Here,
                Some(leader) if leader == node && out.is_linked(node) => Distance::Leads,
                _ if site(node) == site(me) => Distance::Near,
                Some(leader) if site(leader) == site(node) => Distance::NearLeader,
                _ => Distance::Far,
            },
            is_busy_leader,
            lot: scramble(salt(&me.0), node),
        }
    }

    /// Only a busy committee's gateways move between members that differ in nothing but their lots.
    fn is_better(&self, one: Rank, other: Rank) -> bool {
        let has_lots =
            self.pace.is_some() && one.flaw.is_none() && rule("gateway.gateways_return_to_their_member");
        Rank { lot: if has_lots { one.lot } else { other.lot }, ..one } < other
    }

    fn best(&self, out: &Outbox, cx: Context<'_>) -> Option<PublicKey> {
        self.members(cx).min_by_key(|node| self.rank(*node, out, cx))
    }

    /// Counts one more open request. A route that had none tries the best member without asking first.
    pub fn add(&mut self, is_follow: bool, out: &Outbox, cx: Context<'_>) {
        let was_frugal = self.is_frugal;
        if is_follow {
            self.be_regular(cx.now);
        } else if self.open == 0 && self.pace.is_none() && self.regular_until <= cx.now {
            self.is_frugal = self.may_be_in_crowd && rule("gateway.rare_routes_use_open_links");
        }
        if self.open == 0 && (self.member.is_none() || was_frugal) {
            self.member = self.best(out, cx);
            if self.member.is_some_and(|member| !out.is_linked(member)) {
                self.dials.begin(out, cx.now);
            }
        }
        if self.waiting == 0 {
            self.credit.granted_bytes.take_if(|_| self.heard_at + CREDIT_LASTS < cx.now);
            (self.heard_at, self.reminded_at, self.seeks, self.probe) = (cx.now, cx.now, 0, None);
        }
        (self.open, self.waiting) = (self.open + 1, self.waiting + 1);
    }

    fn be_regular(&mut self, now: Duration) {
        (self.is_frugal, self.regular_until) = (false, now + REGULAR_FOR);
    }

    pub fn remove(&mut self, is_granted: bool) {
        (self.open, self.waiting) = (self.open - 1, self.waiting - usize::from(!is_granted));
    }

    /// Picks the node for a request, and counts it there until [`Route::release`]. None if it must wait.
    pub fn assign(&mut self, kind: Kind, out: &mut Outbox) -> Option<PublicKey> {
        let leader = self.leader.filter(|leader| !self.avoided.contains_key(leader));
        let spares_dial = (self.is_frugal || (kind == Kind::Write && self.is_new()))
            && leader.is_some_and(|leader| !out.is_linked(leader));
        let target = match kind {
            _ if self.void.is_some() => None,
            Kind::Query => self.member,
            Kind::Ordered if self.last_write_to.is_some() && self.waiting > 1 => self.last_write_to,
            Kind::Write | Kind::Ordered
                if self.pace.is_some() && rule("gateway.busy_writes_use_a_member") =>
            {
                self.member
            }
            _ if spares_dial && rule("gateway.busy_writes_use_a_member") => self.member.or(leader),
            // The way through a member is longer, so a write that left it would overtake those that are on it.
            Kind::Write if self.last_write_to == self.member && self.waiting > 1 => self.member.or(leader),
            Kind::Write | Kind::Ordered | Kind::Apart => leader.or(self.member),
        }?;
        if kind != Kind::Query {
            self.last_write_to = Some(target);
        }
        let held = self.targets.iter_mut().find(|(node, _)| *node == target);
        let is_new = held.map(|(_, count)| *count += 1).is_none();
        if is_new {
            self.targets.push((target, 1));
        }
        if target != out.me {
            out.outputs.extend(is_new.then_some(Output::Watch(target)));
            if (is_new || self.waiting == 1) && !self.spares_pings {
                out.outputs.push(Output::Asked(target, self.committee));
                self.asked.insert(target);
            }
        }
        Some(target)
    }

    /// Keeps up the watch on each node that holds requests. A route that anybody answers never stalls, so only a ping
    /// shows that one of them has gone silent.
    pub fn remind(&mut self, out: &mut Outbox) {
        if self.heard_at >= self.reminded_at + REMIND_EVERY && rule("gateway.waiting_routes_keep_their_watch")
        {
            self.reminded_at = self.heard_at;
            self.name_debtors(out);
        }
    }

    /// Goes on looking for a member while the leader's receipts keep the route from stalling, since queries wait for one.
    pub fn keep_seeking(&mut self, out: &mut Outbox, cx: Context<'_>) {
        let is_due = self.sought_at + STALL <= self.heard_at;
        if self.member.or(self.offer.map(|(node, _)| node)).is_none()
            && is_due
            && rule("gateway.receipts_end_no_search")
        {
            if self.is_in_crowd() {
                self.seek_in_crowd(None, out, cx)
            } else {
                self.seek_everyone(out, cx)
            };
        }
    }

    fn name_debtors(&mut self, out: &mut Outbox) {
        for (node, _) in self.targets.iter().filter(|(node, _)| *node != out.me) {
            out.outputs.push(Output::Asked(*node, self.committee));
            self.asked.insert(*node);
        }
    }

    /// Has the nodes that hold its requests pinged, if that was put off.
    pub fn spare_no_pings(&mut self, out: &mut Outbox) {
        if std::mem::take(&mut self.spares_pings) {
            self.name_debtors(out);
        }
    }

    fn is_new(&self) -> bool {
        self.may_be_in_crowd && self.first_answered_at.is_none_or(|at| self.heard_at < at + NEW_FOR)
    }

    pub fn release(&mut self, target: PublicKey, out: &mut Outbox) {
        let at = self.targets.iter().position(|(node, _)| *node == target).expect("it was assigned");
        self.targets[at].1 -= 1;
        if self.targets[at].1 == 0 {
            self.targets.swap_remove(at);
            out.outputs.extend((target != out.me).then_some(Output::Unwatch(target)));
        }
    }

    pub fn uses(&self, node: PublicKey) -> bool {
        self.member == Some(node)
            || self.leader == Some(node)
            || self.holds(node)
            || self.canaries.are_at(node)
            || self.avoided.get(&node).is_some_and(|flaw| *flaw != Flaw::Lost)
    }

    fn holds(&self, node: PublicKey) -> bool {
        self.targets.iter().any(|(target, _)| *target == node)
    }

    pub fn answered(&mut self, by: PublicKey, now: Duration) {
        (self.heard_at, self.seeks, self.seeks_in_vain, self.probe) = (now, 0, 0, None);
        self.is_slow = false;
        self.first_answered_at.get_or_insert(now);
        self.doubted.take_if(|(node, _)| *node == by);
    }

    /// Takes the outlook that came with receipts or a page.
    pub fn observe(&mut self, from: PublicKey, outlook: Outlook, out: &mut Outbox, cx: Context<'_>) {
        if self.term > Some(outlook.term) {
            return;
        }
        let turns_busy = self.pace.is_none() && outlook.throttle.pace_us.is_some();
        if turns_busy {
            self.spare_no_pings(out);
        }
        self.pace = outlook.throttle.pace();
        self.credit.granted_bytes = Some(outlook.throttle.credit_bytes as usize);
        self.enter_term(from, outlook, out, cx);
        // Its writers may soon be steered to a hub, and the members are greeting a crowd.
        let puts_off = turns_busy && self.is_frugal && rule("gateway.crowds_dial_one_member_at_a_time");
        if puts_off {
            self.review_at = cx.now + own_period(REVIEW_EVERY, out);
        }
        if self.pace.is_some() || !self.answers.take(RARE_ANSWERS, cx.now) {
            self.be_regular(cx.now);
        }
        if (turns_busy && !puts_off) || (self.review_at <= cx.now && !self.is_frugal) {
            self.review(out, cx);
        }
    }

    /// What other nodes hold was sent in an earlier term, and they may not know that it has ended.
    fn enter_term(&mut self, from: PublicKey, outlook: Outlook, out: &mut Outbox, cx: Context<'_>) {
        if self.term.replace(outlook.term).is_some_and(|known| known < outlook.term) {
            let others: Vec<_> =
                self.targets.iter().map(|target| target.0).filter(|node| *node != from).collect();
            others.into_iter().for_each(|node| self.forsake(node, out, cx));
        }
        self.leader = Some(outlook.leader).filter(|leader| self.members(cx).any(|member| member == *leader));
    }

    /// Asks after the leader if it is avoided, and after the members that would be better than the one in use.
    fn review(&mut self, out: &mut Outbox, cx: Context<'_>) {
        self.review_at = cx.now + own_period(REVIEW_EVERY, out);
        let Some(present) = self.member.map(|member| self.rank(member, out, cx)) else { return };
        let mut wanted = Vec::from_iter(self.members(cx).filter(|node| {
            self.is_better(self.rank_if_well(*node, out, cx), present)
                || (self.avoided.contains_key(node) && self.leader == Some(*node))
        }));
        if self.is_in_crowd() {
            wanted = self.with_one_dial(wanted, self.dials.is_over(cx.now), out, cx);
        }
        wanted.into_iter().for_each(|node| out.tell_member(node, ToMember::Who(self.committee)));
    }

    /// `from` offers to serve.
    pub fn serving(
        &mut self,
        from: PublicKey,
        outlook: Outlook,
        is_crowded: bool,
        out: &mut Outbox,
        cx: Context<'_>,
    ) {
        let is_outdated = self.term > Some(outlook.term) && self.member.is_some() && self.doubted.is_none();
        if is_outdated || !self.members(cx).any(|member| member == from) {
            return;
        }
        let is_shunned = self.shunned.iter().any(|(node, until)| *node == from && cx.now < *until);
        if is_shunned && self.seeks_in_vain < SEEKS_AMONG_TRUSTED {
            return;
        }
        self.is_slow |= self.member == Some(from);
        self.avoided.remove(&from);
        self.avoided.extend(is_crowded.then_some((from, Flaw::Crowded)));
        self.avoided.extend(is_shunned.then_some((from, Flaw::Lost)));
        self.enter_term(from, outlook, out, cx);
        match self.doubted {
            // If it had dropped any request, it would have said so.
            Some((node, _)) if node == from => self.doubted = None,
            Some((node, since))
                if node != outlook.leader || (self.is_in_crowd() && since + DOUBT_FOR <= cx.now) =>
            {
                self.resends.begin(out, cx.now);
                self.fail(node, out, cx)
            }
            _ => {}
        }
        let rank = |node| self.rank(node, out, cx);
        if self.member.is_some_and(|member| !self.is_better(rank(from), rank(member))) {
            return;
        }
        let (known, due) = self.offer.unwrap_or((from, cx.now + OFFER_WAIT));
        let better = std::cmp::min_by_key(known, from, |node| rank(*node));
        let is_best = self.best(out, cx) == Some(better);
        self.offer = Some((better, due));
        if is_best {
            self.take_offer(out);
        }
    }

    pub fn offer_due(&self) -> Option<Duration> {
        self.offer.map(|(_, due)| due)
    }

    pub fn take_offer(&mut self, out: &mut Outbox) {
        let Some((node, _)) = self.offer.take() else { return };
        if self.member.replace(node).is_some_and(|old| old != node) {
            mark("gateway.better_member");
            out.counters.members_left += 1;
            self.last_write_to.take_if(|last| self.avoided.contains_key(last));
        }
        self.void.get_or_insert_default();
    }

    /// `node` says that another member would be quicker.
    pub fn lagging(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        if self.member == Some(node) && rule("gateway.lagging_members_are_left") {
            self.avoided.insert(node, Flaw::Lagging);
            self.review(out, cx);
        }
    }

    /// Disbelieves `node`'s offers to serve, for a time.
    pub fn shun(&mut self, node: PublicKey, cx: Context<'_>) {
        self.shunned.retain(|(other, _)| *other != node);
        self.shunned.insert(0, (node, cx.now + SHUN_FOR));
        self.shunned.truncate(self.members(cx).count() / 2);
    }

    /// `node` has not answered a ping.
    pub fn silent(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        self.doubted.take_if(|(other, _)| !self.targets.iter().any(|(target, _)| target == other));
        if self.is_in_crowd() && self.holds(node) && self.doubted.is_none_or(|(other, _)| other == node) {
            return self.doubt_in_crowd(node, out, cx);
        }
        let (doubted, since) = *self.doubted.get_or_insert((node, cx.now));
        let is_spared = doubted == node && (cx.now < since + DOUBT_FOR || !rule("core.doubt_ends"));
        if self.holds(node) && is_spared && rule("core.silence_resends_nothing") {
            self.seek_everyone(out, cx);
        } else {
            self.fail(node, out, cx);
        }
    }

    /// `node` cannot be reached.
    pub fn fail(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        let was_dialled = self.avoided.insert(node, Flaw::Lost) == Some(Flaw::Unheard);
        let is_wanted = was_dialled && self.open > 0 && (self.member.is_none() || self.doubted.is_some());
        self.forsake(node, out, cx);
        if is_wanted {
            self.dials = Spacing::default();
            self.seek_in_crowd(self.member, out, cx);
        }
    }

    /// Messages to or from `node` have been lost, which says nothing of its leader.
    pub fn lost_messages(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        if self.may_be_in_crowd && self.pace.is_none() && rule("gateway.lost_messages_dial_nobody") {
            self.member
                .take_if(|member| *member == node && self.open > 0)
                .inspect(|_| _ = self.seek(out, cx));
        }
        self.forsake(node, out, cx);
    }

    /// Nothing that `node` holds will be answered.
    pub fn forsake(&mut self, node: PublicKey, out: &mut Outbox, cx: Context<'_>) {
        out.recall(self.committee, node);
        self.canaries.forget_node(node);
        self.offer.take_if(|(offered, _)| *offered == node);
        self.doubted.take_if(|(doubted, _)| *doubted == node);
        self.last_write_to.take_if(|last| *last == node);
        self.leader.take_if(|leader| *leader == node);
        if self.holds(node) {
            self.void.get_or_insert_default().push(node);
        }
        if self.member.take_if(|member| *member == node).is_some() && self.open > 0 {
            // A member that drops requests has lost its leader, and the others may not have noticed.
            // But a lost operator voids thousands of quiet follows, and each of their dials is taken from the busy.
            let is_sparing = self.may_be_in_crowd && self.pace.is_none() && self.waiting == 0;
            if self.is_in_crowd() {
                self.seek_in_crowd(Some(node), out, cx)
            } else if self.avoided.contains_key(&node)
                || (is_sparing && rule("gateway.quiet_follows_dial_nobody"))
            {
                self.seek(out, cx)
            } else {
                self.seek_everyone(out, cx)
            };
        }
    }

    /// The committee has a new charter.
    pub fn learned(&mut self, out: &mut Outbox, cx: Context<'_>) {
        let era = cx.directory.era_at(&self.committee);
        let is_anew = std::mem::replace(&mut self.era, era) < era && rule("gateway.eras_start_routes_over");
        self.term.take_if(|_| is_anew);
        // A node that sits in both eras has dropped what it held in the first.
        let members: Vec<PublicKey> = self.members(cx).filter(|_| !is_anew).collect();
        self.avoided.retain(|node, _| members.contains(node));
        let used = self.targets.iter().map(|(node, _)| *node).chain(self.member).chain(self.leader);
        let gone: BTreeSet<_> = used.filter(|node| !members.contains(node)).collect();
        if self.member.is_none() && self.open > 0 {
            self.seek(out, cx);
        }
        gone.into_iter().for_each(|node| self.forsake(node, out, cx));
    }

    /// Whether the committee owes an answer, and has been sought more than once since its last.
    pub fn is_mute(&self) -> bool {
        self.waiting > 0 && self.seeks_in_vain > 1
    }

    pub fn is_stalled(&self, patience: Patience, now: Duration) -> bool {
        now >= self.idle_since() + patience.of(self, now).max(STALL * (1 + self.seeks.min(8) / 2))
    }

    /// When it was last answered or sought.
    pub fn idle_since(&self) -> Duration {
        self.heard_at.max(self.sought_at)
    }

    pub fn has_sought(&self) -> bool {
        self.seeks > 0
    }

    /// Asks the members who can serve, and in time other nodes where the committee has gone. Returns whom it asked.
    ///
    /// A gateway has links to only one or two members of a quiet committee, and may use a thousand such committees.
    /// So it asks the best member first, and one more each time.
    pub fn seek(&mut self, out: &mut Outbox, cx: Context<'_>) -> BTreeSet<PublicKey> {
        let mut members = Vec::from_iter(self.members(cx));
        members.sort_by_cached_key(|node| self.rank(*node, out, cx));
        let count = if self.pace.is_some() { members.len() } else { 1 + self.seeks_in_vain as usize };
        self.seek_among(members.into_iter().take(count).collect(), out, cx)
    }

    /// The committee has answered nothing for long. That `is_rare` unless many others of this gateway's have stalled too.
    ///
    /// In a large network each further node costs a dial. So a quiet committee's members are asked one at a time, since
    /// pings find one that has failed, and only its member is asked for as long as that offers to serve.
    pub fn seek_after_stall(
        &mut self,
        is_rare: bool,
        out: &mut Outbox,
        cx: Context<'_>,
    ) -> BTreeSet<PublicKey> {
        let is_sparing = self.is_in_crowd()
            || (self.may_be_in_crowd && self.pace.is_none() && rule("gateway.slow_routes_dial_nobody"));
        if let Some(member) = self.member.filter(|_| std::mem::take(&mut self.is_slow) && is_sparing) {
            (self.sought_at, self.seeks) = (cx.now, self.seeks + SLOW_SEEKS);
            self.seeks_in_vain = self.seeks_in_vain.max(2);
            out.tell_member(member, ToMember::Who(self.committee));
            return [member].into();
        }
        if self.is_in_crowd() {
            return self.seek_after_stall_in_crowd(out, cx);
        }
        if is_sparing && !is_rare {
            // Many committees have not all moved at once.
            self.seeks_in_vain = self.seeks_in_vain.min(1);
        }
        if is_rare && !is_sparing { self.seek_everyone(out, cx) } else { self.seek(out, cx) }
    }

    /// As [`Route::seek`], but with all members at once, which has each of them look after its leader.
    /// A route that is still dialling its first member may be one of a crowd, and adds no such dials.
    pub fn seek_everyone(&mut self, out: &mut Outbox, cx: Context<'_>) -> BTreeSet<PublicKey> {
        let is_dialling = self.member.is_some_and(|member| !out.is_linked(member));
        if self.may_be_in_crowd && self.first_answered_at.is_none() && is_dialling {
            return self.seek(out, cx);
        }
        self.seek_among(self.members(cx).collect(), out, cx)
    }

    fn seek_among(
        &mut self,
        mut nodes: BTreeSet<PublicKey>,
        out: &mut Outbox,
        cx: Context<'_>,
    ) -> BTreeSet<PublicKey> {
        let in_vain = if rule("gateway.searches_outlast_requests") { self.seeks_in_vain } else { self.seeks };
        self.seeks_in_vain = self.seeks_in_vain.saturating_add(1);
        if in_vain >= SEEKS_AMONG_MEMBERS && rule("core.strangers_are_asked") {
            mark("core.asking_strangers");
            let (mut all, salt) = (Vec::from_iter(cx.nodes.keys().copied()), salt(&out.me.0));
            all.sort_by_cached_key(|node| scramble(salt, *node));
            let asked = STRANGERS_PER_SEEK * ((in_vain - SEEKS_AMONG_MEMBERS) / SEEKS_PER_STRANGER) as usize;
            nodes.extend(all.iter().cycle().skip(asked % all.len().max(1)).take(STRANGERS_PER_SEEK));
        }
        (self.sought_at, self.seeks) = (cx.now, self.seeks + 1);
        nodes.iter().for_each(|node| out.tell_member(*node, ToMember::Who(self.committee)));
        nodes
    }
}
