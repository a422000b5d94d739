//! Keeps the writes that one committee has no room for at the gateway, and not at the leader.
//!
//! The leader says with each answer how many bytes of writes a gateway may have outstanding. The rest are held, each
//! namespace's in their order of arrival, and the namespaces take turns as answers free the credit. A namespace with
//! nothing outstanding may overdraw by one write, so a quiet one never waits for a busy neighbour.
//!
//! An overloaded namespace has a [`Share`] instead, which goes by its backlog here. It then uses none of the credit.
//!
//! Large writes also wait for each other. So little stands in front of a small write on the link, and no burst can
//! overflow the link and break it.

use crate::refusals::{Cramp, PROBE_AFTER};
use crate::sessions::{Call, Open};
use crate::{Gateway, Limits, Way};
use foldhash::HashMap;
use keelway_format::wire::Reply;
use keelway_format::{NsId, Prefix};
use keelway_marks::{mark, rule};
use keelway_peer::{Claim, LEAST_PART_DIVISOR, SHARED_NAMESPACES, Session, Share};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The checked writes of one namespace that wait at the gateway.
#[derive(Clone, Copy)]
pub struct Stock {
    pub bytes: usize,
    /// With this much, checking another gains nothing.
    pub ample_bytes: usize,
}

/// A stock need only last until the next writes are checked.
const MOST_STOCK_BYTES: usize = 4 << 20;
/// Shares outlast a change of leader, since every gateway with a backlog would otherwise send a whole credit at once.
const SHARES_LAST: Duration = Duration::from_secs(2);

/// One namespace's writes.
#[derive(Default)]
struct Line {
    outstanding_bytes: usize,
    /// By order of arrival, each with its bytes.
    held: BTreeMap<u64, (Call, usize)>,
    /// Of those, and of the writes that have no member to go to.
    held_bytes: usize,
    /// Of the writes that waited for their checks behind those, at the last claim.
    unchecked_bytes: usize,
    /// Whether it waits for a turn.
    is_listed: bool,
    cramp: Option<Cramp>,
}

impl Line {
    fn is_spent(&self) -> bool {
        self.outstanding_bytes == 0 && self.held_bytes == 0 && !self.is_listed
    }

    fn is_cramped(&self, now: Duration) -> bool {
        self.cramp.is_some_and(|cramp| cramp.bars(self.outstanding_bytes, now))
    }

    fn claim(&self, ns: NsId, trip: Duration) -> Claim {
        let unchecked_bytes = if self.held_bytes > 0 { self.unchecked_bytes } else { 0 };
        let open_bytes = u32::try_from(self.outstanding_bytes + self.held_bytes + unchecked_bytes);
        let trip_us = u32::try_from(trip.as_micros());
        Claim { ns, open_bytes: open_bytes.unwrap_or(u32::MAX), trip_us: trip_us.unwrap_or(u32::MAX) }
    }

    /// What its share lets it have outstanding. That is at least one write.
    fn window(&self, share: &Share, trip: Duration) -> usize {
        share.window(&self.claim(share.ns, trip)).max(1)
    }

    fn next_is_large(&self, limits: &Limits) -> bool {
        self.held.values().next().is_some_and(|(_, bytes)| large(*bytes, limits) > 0)
    }
}

#[derive(Default)]
pub(crate) struct Credit {
    /// None until the leader has said.
    pub granted_bytes: Option<usize>,
    spent_bytes: usize,
    overdrawn_bytes: usize,
    large_bytes: usize,
    lines: HashMap<NsId, Line>,
    /// The lines that wait for credit, and those that wait for earlier large writes.
    turns: VecDeque<NsId>,
    large_turns: VecDeque<NsId>,
    /// A line that has a share is in those only for a large write that the share has room for.
    shares: Vec<Share>,
    shares_until: Duration,
    /// A line that is cramped waits for no turn until it has an answer, or until its time here.
    probes: VecDeque<(Duration, NsId)>,
    /// How many writes all lines hold.
    held: usize,
    /// A running mean of the time from a write's leaving to its answer.
    trip: Duration,
}

fn large(bytes: usize, limits: &Limits) -> usize {
    if bytes >= limits.large_write_bytes { bytes } else { 0 }
}

impl Credit {
    fn bytes(&self, limits: &Limits) -> usize {
        match self.granted_bytes {
            _ if !rule("gateway.writes_need_credit") => usize::MAX / 2,
            Some(granted) => granted.max(1),
            None => limits.first_credit_bytes,
        }
    }

    pub fn holds_any(&self) -> bool {
        self.held > 0 || !(self.turns.is_empty() && self.large_turns.is_empty())
    }

    fn share_of(&self, ns: NsId) -> Option<Share> {
        self.shares.iter().find(|share| share.ns == ns).copied()
    }

    fn shared_lines(&self) -> impl Iterator<Item = (&Share, &Line)> {
        self.shares.iter().filter_map(|share| Some((share, self.lines.get(&share.ns)?)))
    }

    fn has_credit(&self, limits: &Limits) -> bool {
        let shared_bytes: usize = self.shared_lines().map(|(_, line)| line.outstanding_bytes).sum();
        self.spent_bytes < self.bytes(limits) + shared_bytes
    }

    /// A write has its verdict.
    pub fn judged(&mut self, open: &Open, sent_at: Duration, now: Duration) {
        if let Some(Line { cramp: Some(cramp), .. }) = self.lines.get_mut(&open.ask.ns()) {
            cramp.ease(open.ask.bytes, now);
        }
        let (known, took) = (self.trip.as_micros() as u64, (now - sent_at).as_micros() as u64);
        self.trip = Duration::from_micros(if known == 0 { took } else { (15 * known + took) / 16 });
    }

    /// A member has had no room for this write, which is still counted as outstanding.
    pub fn cramp(&mut self, open: &Open, now: Duration) {
        let (ns, probe_at) = (open.ask.ns(), now + PROBE_AFTER);
        let line = self.lines.get_mut(&ns).expect("a line stays while it has writes");
        let bytes = line.outstanding_bytes - open.ask.bytes;
        line.cramp = Some(Cramp { bytes, probe_at });
        while self.probes.pop_front_if(|(at, _)| *at + PROBE_AFTER <= now && self.held == 0).is_some() {}
        self.probes.extend((bytes == 0).then_some((probe_at, ns)));
    }

    /// Holds an outstanding write again, in its place.
    pub fn take_back(&mut self, open: &Open, limits: &Limits) {
        self.hold(open);
        self.leave(open, limits);
    }

    fn hold(&mut self, open: &Open) {
        let line = self.lines.get_mut(&open.ask.ns()).expect("a line stays while it has writes");
        line.held.insert(open.order, (open.call(), open.ask.bytes));
        (line.held_bytes, self.held) = (line.held_bytes + open.ask.bytes, self.held + 1);
    }

    /// Has a line wait for its turn, if it holds writes and has no share.
    fn list_if_due(&mut self, ns: NsId) {
        if self.share_of(ns).is_none() && self.lines.get(&ns).is_some_and(|line| !line.held.is_empty()) {
            self.list(ns);
        }
    }

    /// Replaces the shares.
    pub fn share(&mut self, shares: &[Share], now: Duration) {
        let shares = Vec::from_iter(shares.iter().take(SHARED_NAMESPACES).copied());
        for Share { ns, .. } in std::mem::replace(&mut self.shares, shares) {
            self.list_if_due(ns);
        }
        self.shares_until = now + SHARES_LAST;
    }

    fn drop_old_shares(&mut self, now: Duration) {
        if !self.shares.is_empty() && self.shares_until <= now {
            self.share(&[], now);
        }
    }

    fn list(&mut self, ns: NsId) {
        let line = self.lines.get_mut(&ns).expect("a line stays while it has writes");
        self.turns.extend((!std::mem::replace(&mut line.is_listed, true)).then_some(ns));
    }

    /// The claims of the longest lines that hold writes, and the next write of the first of them.
    pub fn claims(
        &mut self,
        unchecked_bytes: impl Fn(NsId) -> usize,
        now: Duration,
    ) -> (Vec<Claim>, Option<Call>) {
        self.drop_old_shares(now);
        let mut claims = Vec::new();
        for (ns, line) in self.lines.iter_mut().filter(|(_, line)| !line.held.is_empty()) {
            line.unchecked_bytes = unchecked_bytes(*ns);
            claims.push(line.claim(*ns, self.trip));
        }
        let all: usize = claims.iter().map(|claim| claim.open_bytes as usize).sum();
        let is_shared = |claim: &Claim| self.share_of(claim.ns).is_some();
        claims.retain(|claim| is_shared(claim) || claim.open_bytes as usize * LEAST_PART_DIVISOR >= all);
        claims.sort_unstable_by_key(|claim| (!is_shared(claim), u32::MAX - claim.open_bytes, claim.ns));
        claims.truncate(SHARED_NAMESPACES);
        let next = claims.first().and_then(|claim| Some(self.lines[&claim.ns].held.values().next()?.0));
        (claims, next)
    }

    /// Decides whether a write goes now.
    pub fn enter(&mut self, open: &Open, limits: &Limits, now: Duration) -> Way {
        self.drop_old_shares(now);
        let (ns, bytes, credit) = (open.ask.ns(), open.ask.bytes, self.bytes(limits));
        let (share, has_credit) = (self.share_of(ns), self.turns.is_empty() && self.has_credit(limits));
        let line = self.lines.entry(ns).or_default();
        let is_large = large(bytes, limits) > 0;
        let is_next = line.held.is_empty()
            && !line.is_cramped(now)
            && !(is_large && (self.large_bytes >= limits.large_out_bytes || !self.large_turns.is_empty()));
        let may_overdraw = line.outstanding_bytes == 0 && !is_large;
        let has_room =
            share.map_or(has_credit, |share| line.outstanding_bytes < line.window(&share, self.trip));
        let way = if is_next && has_room {
            self.spent_bytes += bytes;
            Way::OnCredit
        } else if is_next && may_overdraw && self.overdrawn_bytes < credit.min(limits.first_credit_bytes) {
            self.overdrawn_bytes += bytes;
            Way::Overdrawn
        } else {
            mark("core.write_held");
            self.hold(open);
            self.list_if_due(ns);
            return Way::Held;
        };
        line.outstanding_bytes += bytes;
        self.large_bytes += large(bytes, limits);
        way
    }

    /// Counts a write that has no member to go to.
    pub fn park(&mut self, open: &Open) -> Way {
        self.lines.entry(open.ask.ns()).or_default().held_bytes += open.ask.bytes;
        Way::Parked
    }

    /// The write has been answered, given up or recalled.
    pub fn leave(&mut self, open: &Open, limits: &Limits) {
        let (ns, bytes) = (open.ask.ns(), open.ask.bytes);
        let line = self.lines.get_mut(&ns).expect("a line stays while it has writes");
        if matches!(open.way, Way::Held | Way::Parked) {
            self.held -= usize::from(line.held.remove(&open.order).is_some());
            line.held_bytes -= bytes;
        } else {
            line.outstanding_bytes -= bytes;
            self.large_bytes -= large(bytes, limits);
            *(if open.way == Way::Overdrawn { &mut self.overdrawn_bytes } else { &mut self.spent_bytes }) -=
                bytes;
        }
        if line.is_spent() {
            self.lines.remove(&ns);
        } else if line.cramp.is_some() {
            self.list_if_due(ns);
        }
    }

    /// The next held write that there is credit for. The caller sends it, as [`Way::OnCredit`].
    pub fn release(&mut self, limits: &Limits, now: Duration) -> Option<Call> {
        while let Some((_, ns)) = self.probes.pop_front_if(|(at, _)| *at <= now) {
            self.list_if_due(ns);
        }
        let is_due = |(share, line): &(&Share, &Line)| {
            let has_room = line.outstanding_bytes < line.window(share, self.trip) && !line.is_cramped(now);
            let awaits_turn = line.is_listed && line.next_is_large(limits);
            has_room && !awaits_turn && !line.held.is_empty()
        };
        let due =
            self.shared_lines().find(is_due).map(|(share, line)| (share.ns, line.next_is_large(limits)));
        match due {
            Some((ns, false)) => return self.take_next(ns, limits),
            Some((ns, true)) => {
                self.list(ns);
                return self.release(limits, now);
            }
            None => {}
        }
        while self.has_credit(limits) {
            let has_room = self.large_bytes < limits.large_out_bytes;
            let (ns, has_waited) = match self.large_turns.pop_front_if(|_| has_room) {
                Some(ns) => (ns, true),
                None => (self.turns.pop_front()?, false),
            };
            let is_large = self.lines[&ns].next_is_large(limits);
            if is_large && !has_waited && !(has_room && self.large_turns.is_empty()) {
                self.large_turns.push_back(ns);
                continue;
            }
            let (is_shared, is_cramped) = (self.share_of(ns).is_some(), self.lines[&ns].is_cramped(now));
            let next = if is_cramped { None } else { self.take_next(ns, limits) };
            let line = self.lines.get_mut(&ns).expect("a line stays while it is listed");
            line.is_listed = !(line.held.is_empty() || is_shared || is_cramped);
            self.turns.extend(line.is_listed.then_some(ns));
            if next.is_some() {
                return next;
            }
            if line.is_spent() {
                self.lines.remove(&ns);
            }
        }
        None
    }

    fn take_next(&mut self, ns: NsId, limits: &Limits) -> Option<Call> {
        let line = self.lines.get_mut(&ns)?;
        let (_, (call, bytes)) = line.held.pop_first()?;
        self.held -= 1;
        (line.outstanding_bytes, line.held_bytes) = (line.outstanding_bytes + bytes, line.held_bytes - bytes);
        (self.spent_bytes, self.large_bytes) =
            (self.spent_bytes + bytes, self.large_bytes + large(bytes, limits));
        Some(call)
    }

    /// The namespaces that take turns share a stock as large as the credit, which is all that can leave at once.
    /// One that has a share has a stock as large as that.
    pub fn stock(&self, ns: NsId, limits: &Limits) -> Stock {
        let line = self.lines.get(&ns);
        let ample_bytes = match line.zip(self.share_of(ns)) {
            Some((line, share)) => MOST_STOCK_BYTES.min(line.window(&share, self.trip)),
            None => MOST_STOCK_BYTES.min(self.bytes(limits)).div_ceil(self.turns.len().max(1)),
        };
        Stock { bytes: line.map_or(0, |line| line.held_bytes), ample_bytes }
    }
}

impl Gateway {
    /// Tells a client which committees' writes wait here only for credit, or are among these `others` that have yet
    /// to be asked. Another node may reach one that is mute.
    pub fn tell_what_is_held(&mut self, session: Session, others: BTreeSet<Prefix>) {
        let answers = |committee: &_| self.routes.get(*committee).is_none_or(|route| !route.is_mute());
        let held = self.holding.union(&others).copied().take(keelway_format::limits::HELD_COMMITTEES);
        let held = Vec::from_iter(held.filter(answers));
        if !held.is_empty() {
            self.out.reply(session, Reply::Held(held));
        }
    }
}
