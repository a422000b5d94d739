//! Keeps the writes that one committee has no room for at the gateway, and not at the leader.
//!
//! The leader says with each answer how many bytes of writes a gateway may have outstanding. The rest are held, each
//! namespace's in their order of arrival, and the namespaces take turns as answers free the credit. A namespace with
//! nothing outstanding may overdraw by one write, so a quiet one never waits for a busy neighbour.
//!
//! Large writes also wait for each other. So little stands in front of a small write on the link, and no burst can
//! overflow the link and break it.

use crate::sessions::{Call, Open};
use crate::{Gateway, Limits, Way};
use foldhash::HashMap;
use keelway_format::wire::Reply;
use keelway_format::{NsId, Prefix};
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The checked writes of one namespace that wait at the gateway.
#[derive(Clone, Copy)]
pub struct Stock {
    pub bytes: usize,
    /// With this much, checking another gains nothing.
    pub ample_bytes: usize,
}

/// A stock need only last until the next writes are checked.
const MOST_STOCK_BYTES: usize = 4 << 20;

/// One namespace's writes.
#[derive(Default)]
struct Line {
    outstanding: usize,
    /// By order of arrival, each with its bytes.
    held: BTreeMap<u64, (Call, usize)>,
    /// Of those, and of the writes that have no member to go to.
    held_bytes: usize,
    /// Whether it waits for a turn.
    is_listed: bool,
}

impl Line {
    fn is_spent(&self) -> bool {
        self.outstanding == 0 && self.held_bytes == 0 && !self.is_listed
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
        !(self.turns.is_empty() && self.large_turns.is_empty())
    }

    /// Decides whether a write goes now.
    pub fn enter(&mut self, open: &Open, limits: &Limits) -> Way {
        let (ns, bytes, credit) = (open.ask.ns(), open.ask.bytes, self.bytes(limits));
        let line = self.lines.entry(ns).or_default();
        let is_large = large(bytes, limits) > 0;
        let is_next = line.held.is_empty()
            && !(is_large && (self.large_bytes >= limits.large_out_bytes || !self.large_turns.is_empty()));
        let may_overdraw = line.outstanding == 0 && !is_large;
        let way = if is_next && self.turns.is_empty() && self.spent_bytes < credit {
            self.spent_bytes += bytes;
            Way::OnCredit
        } else if is_next && may_overdraw && self.overdrawn_bytes < credit.min(limits.first_credit_bytes) {
            self.overdrawn_bytes += bytes;
            Way::Overdrawn
        } else {
            mark("core.write_held");
            line.held.insert(open.order, (open.call(), bytes));
            line.held_bytes += bytes;
            self.turns.extend((!std::mem::replace(&mut line.is_listed, true)).then_some(ns));
            return Way::Held;
        };
        line.outstanding += 1;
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
            line.held.remove(&open.order);
            line.held_bytes -= bytes;
        } else {
            line.outstanding -= 1;
            self.large_bytes -= large(bytes, limits);
            *(if open.way == Way::Overdrawn { &mut self.overdrawn_bytes } else { &mut self.spent_bytes }) -=
                bytes;
        }
        if line.is_spent() {
            self.lines.remove(&ns);
        }
    }

    /// The next held write that there is credit for. The caller sends it, as [`Way::OnCredit`].
    pub fn release(&mut self, limits: &Limits) -> Option<Call> {
        while self.spent_bytes < self.bytes(limits) {
            let has_room = self.large_bytes < limits.large_out_bytes;
            let (ns, has_waited) = match self.large_turns.pop_front_if(|_| has_room) {
                Some(ns) => (ns, true),
                None => (self.turns.pop_front()?, false),
            };
            let line = self.lines.get_mut(&ns).expect("a line stays while it is listed");
            let is_large = line.held.values().next().is_some_and(|(_, bytes)| large(*bytes, limits) > 0);
            if is_large && !has_waited && !(has_room && self.large_turns.is_empty()) {
                self.large_turns.push_back(ns);
                continue;
            }
            let next = line.held.pop_first();
            line.is_listed = !line.held.is_empty();
            self.turns.extend(line.is_listed.then_some(ns));
            if let Some((_, (call, bytes))) = next {
                (line.outstanding, line.held_bytes) = (line.outstanding + 1, line.held_bytes - bytes);
                (self.spent_bytes, self.large_bytes) =
                    (self.spent_bytes + bytes, self.large_bytes + large(bytes, limits));
                return Some(call);
            }
            if line.is_spent() {
                self.lines.remove(&ns);
            }
        }
        None
    }

    /// The namespaces that take turns share a stock as large as the credit, which is all that can leave at once.
    pub fn stock(&self, ns: NsId, limits: &Limits) -> Stock {
        let all_bytes = MOST_STOCK_BYTES.min(self.bytes(limits));
        Stock {
            bytes: self.lines.get(&ns).map_or(0, |line| line.held_bytes),
            ample_bytes: all_bytes.div_ceil(self.turns.len().max(1)),
        }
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
