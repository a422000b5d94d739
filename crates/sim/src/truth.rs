//! Judges by the true time whatever nodes close, expire or drop.
//!
//! The checker sees only the log's own time stamps, so it cannot tell when those are wrong.

use crate::releases::Releases;
use crate::world::{Failure, World};
use keelway_core::Session;
use keelway_format::challenge::is_challenge;
use keelway_format::wire::{Reply, Request, Tag};
use keelway_format::{
    Action, Change, Decline, Decree, Entry, Era, Hash, NsId, Prefix, Refusal, Retention, Seq, Time, Verdict,
    Write,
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
    /// The same for floors that a retention only withholds, since its last change.
    withheld: BTreeMap<Era, Seq>,
    /// The changes of retention that any node was handed, and whether each has a verdict.
    retentions: BTreeMap<Hash, bool>,
    /// The latest that it can have been when a write was first refused as too late.
    closed_by: Option<Time>,
    /// The latest era in which its owner has opened it.
    opened: Era,
}

/// A query, and what was known when it was first asked.
struct Asked {
    ns: NsId,
    floors: BTreeMap<Era, Seq>,
    withheld: BTreeMap<Era, Seq>,
    retentions: usize,
    opened: Era,
}

#[derive(Default)]
pub(crate) struct Truth {
    namespaces: BTreeMap<NsId, Namespace>,
    sent_at: BTreeMap<Hash, Time>,
    queries: BTreeMap<(Session, Tag), Asked>,
    /// Whether users have been told that each later era has an entry, or that it has lost it.
    is_kept: BTreeMap<(NsId, Era, Hash), bool>,
    /// The most that each node has had cause to believe its clock to be ahead by.
    ahead_ms: BTreeMap<usize, i64>,
    /// The nodes whose clocks have been slow.
    slow: BTreeSet<usize>,
    /// Every decree that the stewards have signed.
    pub decrees: Vec<Decree>,
    pub releases: Releases,
}

impl Truth {
    pub fn closed_by(&self, ns: NsId) -> Option<Time> {
        self.namespaces.get(&ns)?.closed_by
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
                let Namespace { changes, withheld, retentions, .. } =
                    self.namespaces.entry(write.body.ns).or_default();
                if write
                    .body
                    .action
                    .changes()
                    .iter()
                    .any(|change| Retention::default().after(change).is_some())
                {
                    retentions.insert(write.hash(), false);
                    withheld.clear();
                }
                match &write.body.action {
                    Action::Create(first) => changes.extend(first.changes.iter().cloned()),
                    Action::Change(change) => changes.push((**change).clone()),
                    Action::Data { .. } => {}
                }
            }
            Request::Query { tag, ns, .. } if tag & ROGUE_TAG == 0 => {
                let Namespace { floors, withheld, retentions, opened, .. } =
                    self.namespaces.entry(*ns).or_default();
                self.queries.entry((session, *tag)).or_insert(Asked {
                    ns: *ns,
                    floors: floors.clone(),
                    withheld: withheld.clone(),
                    retentions: retentions.len(),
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
        namespace.retentions.entry(write.hash()).and_modify(|is_judged| *is_judged = true);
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

    /// A user has read this entry in `era`, or has been told to undo it there.
    pub(crate) fn judge_kept(&mut self, era: Era, entry: &Entry, is_kept: bool) {
        let (ns, seq) = (entry.write.body.ns, entry.seq);
        if era > 0 && self.truth.is_kept.insert((ns, era, entry.leaf()), is_kept) == Some(!is_kept) {
            self.fail(Failure::Misnumbered {
                ns,
                era,
                seq,
                how: "is read, though a reader was told to undo it",
            });
        }
    }

    pub(crate) fn judge_answer(&mut self, node: usize, session: Session, reply: &Reply) {
        let latest = self.latest_time();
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
        // A decline names no era. It is of the one that its node is in.
        let process = self.hosts[node].process.as_ref();
        let own_era = || Some(process?.node.directory().era_at(&Prefix::whole(ns)));
        let Some(era) = era.or_else(own_era) else { return };
        let namespace = self.truth.namespaces.entry(ns).or_default();
        let withheld = asked.withheld.get(&era).filter(|_| asked.retentions == namespace.retentions.len());
        let known = asked.floors.get(&era).max(withheld).copied().unwrap_or(0);
        if lowest < known {
            return self.fail(Failure::FloorFell { ns, from: known, to: lowest });
        }
        if matches!(reply, Reply::Declined { .. }) {
            // Until a recovered namespace is open, a retention only withholds entries, and its end gives them back.
            let is_final = era <= asked.opened || namespace.retentions.is_empty();
            if is_final || namespace.retentions.values().all(|is_judged| *is_judged) {
                let floors = if is_final { &mut namespace.floors } else { &mut namespace.withheld };
                let floor = floors.entry(era).or_default();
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
