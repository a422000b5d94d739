//! Judges by the true time whatever nodes close, expire or drop.
//!
//! The checker sees only the log's own time stamps, so it cannot tell when those are wrong.

use crate::world::{Failure, World};
use keelway_core::Session;
use keelway_format::challenge::is_challenge;
use keelway_format::wire::{Reply, Request, Tag};
use keelway_format::{
    Action, Change, Decline, Decree, Era, NsId, Prefix, Refusal, Retention, Seq, Time, Verdict, Write,
};
use std::collections::{BTreeMap, BTreeSet};

/// A node may believe a step of its clock that is no longer than this.
const SMALL_STEP_MS: i64 = 1_000;
/// Times are whole milliseconds, and each reading of a clock may round.
const ROUNDING_MS: u64 = 3;
/// How far a time stamp may be behind when no clock is: a clock's word takes time to reach the leader.
const STAMP_LAG_MS: u64 = 2_000;
/// The rogue's queries have this bit in their tags, and share tags between namespaces.
const ROGUE_TAG: Tag = 1 << 63;

#[derive(Default)]
struct Namespace {
    /// Every change that any node was handed, whether or not it was saved.
    changes: Vec<Change>,
    /// When each entry's write was first handed to a node.
    sent_at: BTreeMap<Seq, Time>,
    /// The highest floor that any reader has been told in each era. A decree may take a trim back.
    floors: BTreeMap<Era, Seq>,
    /// The latest that it can have been when a write was first refused as too late.
    closed_by: Option<Time>,
    /// The latest era in which its owner has opened it.
    opened: Era,
}

/// A query, and what was known when it was first asked.
struct Asked {
    ns: NsId,
    floors: BTreeMap<Era, Seq>,
    /// The latest era in which its session had been served the namespace.
    era: Era,
    opened: Era,
}

#[derive(Default)]
pub(crate) struct Truth {
    namespaces: BTreeMap<NsId, Namespace>,
    sent_at: BTreeMap<keelway_format::Hash, Time>,
    queries: BTreeMap<(Session, Tag), Asked>,
    /// The latest era of the pages that each session has been sent.
    served: BTreeMap<(Session, NsId), Era>,
    /// The most that each node has had cause to believe its clock to be ahead by.
    ahead_ms: BTreeMap<usize, i64>,
    /// The nodes whose clocks have been slow.
    slow: BTreeSet<usize>,
    /// Every decree that the stewards have signed.
    pub decrees: Vec<Decree>,
}

impl Truth {
    pub fn closed_by(&self, ns: NsId) -> Option<Time> {
        self.namespaces.get(&ns)?.closed_by
    }

    /// The latest era that the stewards have signed for this prefix.
    pub fn signed_era(&self, prefix: &Prefix) -> Era {
        self.decrees
            .iter()
            .filter(|decree| decree.replaces(prefix))
            .map(|decree| decree.era)
            .max()
            .unwrap_or(0)
    }

    /// A node that starts has nothing to compare its clock with.
    pub fn see_clock(&mut self, node: usize, clock_ms: i64, is_start: bool) {
        let believed = self.ahead_ms.entry(node).or_default();
        if is_start || clock_ms <= *believed + SMALL_STEP_MS {
            *believed = clock_ms.max(*believed);
        }
        self.slow.extend((clock_ms < -SMALL_STEP_MS).then_some(node));
    }

    pub fn see_request(&mut self, session: Session, request: &Request, now: Time) {
        match request {
            Request::Write { write, .. } if !self.sent_at.contains_key(&write.hash()) => {
                self.sent_at.insert(write.hash(), now);
                let changes = &mut self.namespaces.entry(write.body.ns).or_default().changes;
                match &write.body.action {
                    Action::Create(first) => changes.extend(first.changes.iter().cloned()),
                    Action::Change(change) => changes.push((**change).clone()),
                    Action::Data { .. } => {}
                }
            }
            Request::Query { tag, ns, .. } if tag & ROGUE_TAG == 0 => {
                let Namespace { floors, opened, .. } = self.namespaces.entry(*ns).or_default();
                let era = self.served.get(&(session, *ns)).copied().unwrap_or(0);
                self.queries.entry((session, *tag)).or_insert(Asked {
                    ns: *ns,
                    floors: floors.clone(),
                    era,
                    opened: *opened,
                });
            }
            _ => {}
        }
    }
}

impl World {
    /// The true time, plus the most that a majority of any committee may rightly be ahead by.
    fn latest_time(&self) -> Time {
        let mut ahead_ms = Vec::from_iter(self.truth.ahead_ms.values().copied());
        ahead_ms.sort_unstable_by(|one, other| other.cmp(one));
        let by_majority = ahead_ms.get(self.plan.members() / 2).copied().unwrap_or(0);
        self.time().plus_ms(by_majority as u64 + ROUNDING_MS)
    }

    pub(crate) fn judge_verdict(&mut self, write: &Write, verdict: Verdict) {
        let latest = self.latest_time();
        let namespace = self.truth.namespaces.entry(write.body.ns).or_default();
        let is_early = match (verdict, &write.body.action) {
            (Verdict::Saved(seq), action) => {
                if let Action::Change(change) = action
                    && let Change::Resume { era, open: true } = **change
                {
                    namespace.opened = namespace.opened.max(era);
                }
                namespace.sent_at.entry(seq).or_insert(self.truth.sent_at[&write.hash()]);
                false
            }
            (Verdict::Refused(Refusal::Expired { now }), _) => latest < now,
            (Verdict::Refused(Refusal::InvitationExpired), Action::Data { invitation: Some(one), .. }) => {
                latest < one.expires.time()
            }
            (Verdict::Refused(Refusal::Closed), _) => {
                namespace.closed_by.get_or_insert(latest);
                !namespace.changes.iter().any(|change| {
                    *change == Change::Close || change.closing_times().iter().any(|time| *time <= latest)
                })
            }
            _ => false,
        };
        if is_early {
            self.fail(Failure::Untimely(format!("a write is {verdict:?}")));
        }
    }

    pub(crate) fn judge_answer(&mut self, session: Session, reply: &Reply) {
        let latest = self.latest_time();
        if let Reply::Page { tag, page } = reply
            && let Some(asked) = self.truth.queries.get(&(session, *tag))
        {
            let served = self.truth.served.entry((session, asked.ns)).or_default();
            *served = page.head.certificate.statement.era().max(*served);
        }
        let (tag, lowest, era) = match reply {
            Reply::Declined { why: Decline::TokenTime { now }, .. }
                if latest < *now && !is_challenge(*now) =>
            {
                return self.fail(Failure::Untimely("a token is judged".into()));
            }
            Reply::Page { page, .. } if latest < page.head.item.time => {
                return self.fail(Failure::Untimely("a head is stamped".into()));
            }
            Reply::Page { tag, page } if !page.runs.is_empty() => {
                (tag, page.first(), Some(page.head.certificate.statement.era()))
            }
            Reply::Declined { tag, why: Decline::Trimmed { floor } } => (tag, *floor, None),
            _ => return,
        };
        let Some(asked) = self.truth.queries.get(&(session, *tag)) else { return };
        let ns = asked.ns;
        // A decline names no era. It is of one from that which its session had reached to the last that is signed.
        let eras = era.map_or(asked.era..=self.truth.signed_era(&Prefix::whole(ns)), |era| era..=era);
        let era = Some(*eras.start()).filter(|first| first == eras.end());
        let known = eras.map(|era| asked.floors.get(&era).copied().unwrap_or(0)).min().unwrap_or(0);
        if lowest < known {
            return self.fail(Failure::FloorFell { ns, from: known, to: lowest });
        }
        if matches!(reply, Reply::Declined { .. }) {
            let namespace = self.truth.namespaces.entry(ns).or_default();
            // Until a recovered namespace is open, a retention only withholds entries, and its end gives them back.
            let has_retention =
                namespace.changes.iter().any(|change| Retention::default().after(change).is_some());
            if let Some(era) = era.filter(|era| *era <= asked.opened || !has_retention) {
                let floor = namespace.floors.entry(era).or_default();
                *floor = lowest.max(*floor);
            }
            let sent_at = namespace
                .sent_at
                .get(&(lowest - 1))
                .filter(|_| self.truth.slow.len() <= self.plan.members() / 2);
            let is_old = |age_ms| sent_at.is_none_or(|at| at.plus_ms(age_ms) < latest.plus_ms(STAMP_LAG_MS));
            let allows = |change: &Change| match *change {
                Change::Trim { floor } => lowest <= floor,
                _ if let Some(Retention { max_age_ms, max_bytes }) = Retention::default().after(change) => {
                    max_bytes.is_some() || max_age_ms.is_some_and(is_old)
                }
                _ => *change == Change::Delete,
            };
            if !namespace.changes.iter().any(allows) {
                self.fail(Failure::Untimely(format!("entry {} is dropped", lowest - 1)));
            }
        }
    }
}
