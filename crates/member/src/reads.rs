//! Reads from disk on others' behalf: pages for readers, and namespaces for members that catch up.
//! Only a few run at once, so that they never crowd out the loads that writes wait for. Readers and catch-up each have
//! a queue and a share of their own.

use crate::Tuning;
use crate::host::{Outbox, Recipient};
use crate::job::Work;
use crate::messages::batch::{Batch, Header, Op, Section, Writes};
use crate::messages::copies::End;
use crate::messages::peer::{Envelope, Got, Span};
use crate::upkeep::grounds::{self, Unapplied};
use keelway_feed::BacklogId;
use keelway_format::wire::{Query, Reply};
use keelway_format::{
    Certified, Decline, Frontier, Hash, Head, NsId, Page, PolicyPage, Prefix, Retention, Seq, Time,
};
use keelway_log::Policy;
use keelway_marks::rule;
use keelway_peer::Question;
use keelway_store::{self as store, Disk, FirstParts, Remains, RemainsCursor, StoreError};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const RUNNING: usize = 4;
const WAITING: usize = 4096;
/// A namespace with fewer ranges waiting than this finds room when the others do not.
const SHORT_LINE: usize = 16;
/// How many steps of catch-up may follow each other at once after a pause.
const BURST_STEPS: u32 = 4;
/// A gateway changes members in seconds. With no bound, a node and a revoked key could read all that came before.
const ARREARS_MS: u64 = 60_000;

/// What a reader may have: some entries under a head, whose tree this is.
pub struct Range {
    pub head: Certified<Head>,
    pub tree: Frontier,
    pub from: Seq,
    pub(crate) limit: u32,
    pub(crate) max_bytes: usize,
    pub(crate) reason: Reason,
    /// No entry that was stamped before this is served.
    pub(crate) aged: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reason {
    Read,
    /// See [`arrears`] and [`keelway_feed::Backlogs`]. They hold no old entry.
    Arrears,
    /// No leader has judged it, so an entry that seems to have aged out may not have.
    Fill,
}

/// What a gateway may read for a revoked reader whose follow it carried: the part of a range that is before the revocation.
pub(crate) fn arrears(question: &Question, policy: Option<&Policy>, floor: Seq) -> Option<Query> {
    let (Query::Read { from, limit: limit @ 1.. }, Some(token)) = (question.query, question.token) else {
        return None;
    };
    let policy =
        policy.filter(|policy| policy.deleted_at().is_none() && from >= policy.floor().max(floor))?;
    let left = policy.read_until(&token.key)?.checked_sub(from).filter(|left| *left > 0)?;
    Some(Query::Read { from, limit: left.min(limit.into()) as u32 })
}

/// Why a range's first entry is not served.
enum Bar {
    Aged,
    /// See [`ARREARS_MS`].
    Old,
}

impl Range {
    fn read(self, disk: &Disk) -> Result<Result<Arc<Page>, Bar>, StoreError> {
        let Self { head, tree, from, limit, max_bytes, reason, aged } = self;
        let store::Slice { left, runs, right } =
            store::read_within(disk, head.item.ns, from, (limit, max_bytes), &tree)?;
        let is_old =
            |time: Time| time.plus_ms(ARREARS_MS) < head.item.time && rule("core.arrears_are_recent");
        Ok(match runs.first() {
            Some(run) if run.time < aged => Err(Bar::Aged),
            Some(run) if reason == Reason::Arrears && is_old(run.time) => Err(Bar::Old),
            _ => Ok(Arc::new(Page {
                left,
                runs: runs.iter().map(keelway_feed::detached).collect(),
                right,
                head,
            })),
        })
    }
}

pub enum Reading {
    Page {
        to: Recipient,
        range: Range,
    },
    Backlog {
        committee: Prefix,
        id: BacklogId,
        range: Range,
    },
    Policy {
        to: Recipient,
        head: Certified<Head>,
        from: Seq,
    },
    List {
        fetch: Fetcher,
        ids: RangeInclusive<NsId>,
        changed_since: Time,
        limit: usize,
    },
    Dropped {
        fetch: Fetcher,
        ids: RangeInclusive<NsId>,
        limit: usize,
    },
    Expired {
        fetch: Fetcher,
        retentions: Vec<(NsId, Retention)>,
        now: Time,
    },
    Held {
        fetch: Fetcher,
        namespaces: Vec<NsId>,
    },
    NamedIds {
        fetch: Fetcher,
        spans: Vec<Span>,
        after: Option<keelway_format::Fingerprint>,
        max_bytes: usize,
    },
    Heads {
        fetch: Fetcher,
        namespaces: Vec<NsId>,
    },
    OldUses {
        fetch: Fetcher,
        ns: NsId,
        from: Seq,
    },
    Leave {
        fetch: Fetcher,
        namespaces: Vec<(NsId, Unapplied)>,
        after: Seq,
        time: Time,
    },
    Roots {
        fetch: Fetcher,
        sizes: Vec<(NsId, Seq)>,
    },
    Explained {
        fetch: Fetcher,
        floors: Vec<(NsId, Seq)>,
        time: Time,
        is_whole: bool,
    },
    Entries {
        fetch: Fetcher,
        spans: Vec<Span>,
        max_bytes: usize,
    },
    Remains {
        fetch: Fetcher,
        span: Span,
        cursor: RemainsCursor,
        /// The tokens of the parts to read after this one.
        further: Vec<u64>,
    },
    /// It reads nothing, but waits as a list does, so a member with a slow disk does not become the witness.
    Witness(Fetcher, Got),
}

/// A member that is catching up, and the offer that it holds.
#[derive(Clone, Copy)]
pub struct Fetcher {
    pub envelope: Envelope,
    pub stamp: u64,
    pub token: u64,
}

pub enum Served {
    Reader(Recipient, Reply),
    /// The range begins with an entry that has aged out.
    Overdue(Recipient, NsId),
    /// None if the entries may not be read.
    Backlog(Prefix, BacklogId, Option<Arc<Page>>),
    Member(Fetcher, Got),
    /// A part of some remains, and the tokens under which the next ones are wanted.
    Part(Fetcher, Got, Span, Vec<u64>),
}

/// Each namespace's readers have a line, and the lines take turns. All of catch-up is one line.
#[derive(Default)]
struct Queue {
    /// Each reading with the epoch that the index must have reached.
    lines: BTreeMap<Option<NsId>, VecDeque<(u64, Reading)>>,
    rota: VecDeque<Option<NsId>>,
    /// The lines that have left the rota until the index reaches the epoch of their first reading.
    early: BTreeSet<(u64, Option<NsId>)>,
    waiting: usize,
    running: usize,
}

impl Queue {
    fn push(&mut self, line: Option<NsId>, epoch: u64, reading: Reading) {
        let readings = self.lines.entry(line).or_default();
        self.rota.extend(readings.is_empty().then_some(line));
        readings.push_back((epoch, reading));
        self.waiting += 1;
    }

    fn start_next(&mut self, indexed: u64) -> Option<Reading> {
        while let Some(&(_, line)) = self.early.first().filter(|(epoch, _)| *epoch <= indexed) {
            self.early.pop_first();
            self.rota.push_back(line);
        }
        let (line, readings, reading) = loop {
            let line = self.rota.pop_front_if(|_| self.running < RUNNING)?;
            let readings = self.lines.get_mut(&line).expect("the rota lists the lines");
            match readings.pop_front_if(|(epoch, _)| *epoch <= indexed) {
                Some((_, reading)) => break (line, readings, reading),
                None => _ = self.early.insert((readings[0].0, line)),
            }
        };
        if readings.is_empty() {
            self.lines.remove(&line);
        } else {
            self.rota.push_back(line);
        }
        (self.waiting, self.running) = (self.waiting - 1, self.running + 1);
        Some(reading)
    }
}

#[derive(Default)]
pub struct Reads {
    readers: Queue,
    members: Queue,
    /// When what this node has fetched for its own catch-ups will have been paid for.
    fetched_until: Duration,
}

impl Reads {
    pub fn has_room(&self) -> bool {
        self.members.waiting < WAITING
    }

    pub(crate) fn has_room_for_reader(&self, ns: NsId) -> bool {
        let is_short = self.readers.lines.get(&Some(ns)).is_none_or(|line| line.len() < SHORT_LINE);
        self.readers.waiting < if is_short { WAITING + WAITING / 4 } else { WAITING }
    }

    fn queue(&mut self, is_for_reader: bool) -> &mut Queue {
        if is_for_reader || !rule("core.catch_up_has_its_own_reads") {
            &mut self.readers
        } else {
            &mut self.members
        }
    }

    pub fn push(&mut self, epoch: u64, reading: Reading) {
        let ns = match &reading {
            Reading::Page { range: Range { head, .. }, .. }
            | Reading::Backlog { range: Range { head, .. }, .. }
            | Reading::Policy { head, .. } => Some(head.item.ns),
            _ => None,
        };
        let takes_turns = rule("core.ranges_take_turns") && rule("core.catch_up_has_its_own_reads");
        self.queue(ns.is_some()).push(ns.filter(|_| takes_turns), epoch, reading);
    }

    pub fn dispatch(&mut self, indexed: u64, out: &mut Outbox) {
        for queue in [&mut self.members, &mut self.readers] {
            while let Some(reading) = queue.start_next(indexed) {
                out.job(Work::Read(Box::new(reading)));
            }
        }
    }

    /// Counts bytes that a catch-up has fetched, and returns when it may go on. All of a node's share one rate.
    pub(crate) fn throttle(&mut self, bytes: usize, now: Duration, tuning: &Tuning) -> Duration {
        let cost = Duration::from_nanos(bytes as u64 * 1_000_000_000 / tuning.catch_up_bytes_per_s);
        let owed = if rule("core.catch_ups_share_a_rate") { self.fetched_until } else { now };
        self.fetched_until = owed.max(now.saturating_sub(BURST_STEPS * cost)) + cost;
        self.fetched_until
    }

    pub fn done(&mut self, served: &Served) {
        self.queue(matches!(served, Served::Reader(..) | Served::Overdue(..) | Served::Backlog(..)))
            .running -= 1;
        if let Served::Part(fetch, Got::Remains(part, _), span, further) = served
            && let Some((cursor, (token, further))) = part.next.clone().zip(further.split_first())
        {
            let fetch = Fetcher { token: *token, ..*fetch };
            self.push(0, Reading::Remains { fetch, span: *span, cursor, further: further.to_vec() });
        }
    }
}

impl Reading {
    /// Entries can be trimmed or moved away while a read waits, and that is no fault of the disk.
    pub fn run(self, disk: &Disk) -> Result<Served, StoreError> {
        let whom = match &self {
            Self::Page { to, .. } | Self::Policy { to, .. } => Ok(*to),
            Self::List { fetch, .. }
            | Self::Dropped { fetch, .. }
            | Self::Expired { fetch, .. }
            | Self::Held { fetch, .. }
            | Self::NamedIds { fetch, .. }
            | Self::Heads { fetch, .. }
            | Self::OldUses { fetch, .. }
            | Self::Leave { fetch, .. }
            | Self::Roots { fetch, .. }
            | Self::Explained { fetch, .. }
            | Self::Entries { fetch, .. }
            | Self::Remains { fetch, .. } => Err(Served::Member(*fetch, Got::Withdrawn)),
            Self::Backlog { committee, id, .. } => Err(Served::Backlog(*committee, *id, None)),
            Self::Witness(..) => return self.read(disk),
        };
        let why = match self.read(disk) {
            Err(StoreError::Trimmed { floor }) => Decline::Trimmed { floor },
            Err(StoreError::Absent(_)) => Decline::Unavailable,
            other => return other,
        };
        Ok(match whom {
            Ok(to) => Served::Reader(to, Reply::Declined { tag: to.tag, why }),
            Err(nothing) => nothing,
        })
    }

    fn read(self, disk: &Disk) -> Result<Served, StoreError> {
        Ok(match self {
            Self::Remains { fetch, span, cursor, further } => {
                let remains = store::read_remains(disk, span.ns, span.from, Some(cursor))?;
                Served::Part(fetch, Got::Remains(Box::new(remains), None), span, further)
            }
            Self::Page { to, range } => {
                let (tag, ns, reason) = (to.tag, range.head.item.ns, range.reason);
                match range.read(disk)? {
                    Ok(page) => Served::Reader(to, Reply::Page { tag, page }),
                    Err(Bar::Aged) if reason == Reason::Fill => {
                        Served::Reader(to, Reply::Declined { tag, why: Decline::Unavailable })
                    }
                    Err(Bar::Aged) => Served::Overdue(to, ns),
                    Err(Bar::Old) => Served::Reader(to, Reply::Declined { tag, why: Decline::NotReader }),
                }
            }
            Self::Backlog { committee, id, range } => Served::Backlog(committee, id, range.read(disk)?.ok()),
            Self::Policy { to, head, from } => {
                let (entries, more) = store::read_policy(disk, head.item.ns, from, head.item.size)?;
                Served::Reader(
                    to,
                    Reply::Policy { tag: to.tag, page: Arc::new(PolicyPage { entries, more, head }) },
                )
            }
            Self::List { fetch, ids, changed_since, limit } => {
                let (sizes, next) = store::list(disk, ids, changed_since, limit)?;
                Served::Member(fetch, Got::List { sizes: with_roots(disk, sizes)?, next })
            }
            Self::Witness(fetch, got) => Served::Member(fetch, got),
            Self::Dropped { fetch, ids, limit } => {
                let (sizes, next) = store::list(disk, ids, Time(0), limit)?;
                let floor = |(ns, _)| match store::read_runs(disk, ns, 1, 0, 1) {
                    Err(StoreError::Trimmed { floor }) => Some(Ok((ns, floor))),
                    other => other.err().map(Err),
                };
                let floors = sizes.into_iter().filter_map(floor).collect::<Result<_, _>>()?;
                Served::Member(fetch, Got::Floors { floors, next })
            }
            Self::Expired { fetch, retentions, now } => {
                let floor = |(ns, retention)| {
                    store::retention_floor(disk, ns, retention, now)
                        .map(|expiry| (ns, retention, expiry.floor))
                };
                Served::Member(
                    fetch,
                    Got::Expired(retentions.into_iter().map(floor).collect::<Result<_, _>>()?),
                )
            }
            Self::Held { fetch, namespaces } => {
                let held =
                    |ns| Ok(Span { ns, from: store::trim_floor(disk, ns)?, to: store::size(disk, ns)? });
                Served::Member(
                    fetch,
                    Got::Held(namespaces.into_iter().map(held).collect::<Result<_, StoreError>>()?),
                )
            }
            Self::NamedIds { fetch, spans, after, max_bytes } => {
                let spans = Vec::from_iter(spans.iter().map(|span| (span.ns, span.from..=span.to)));
                Served::Member(fetch, Got::NamedIds(store::read_named_ids(disk, &spans, after, max_bytes)?))
            }
            Self::Heads { fetch, namespaces } => {
                let heads =
                    namespaces.into_iter().filter_map(|ns| store::certified_head(disk, ns).transpose());
                Served::Member(fetch, Got::Heads(heads.collect::<Result<_, _>>()?))
            }
            Self::OldUses { fetch, ns, from } => {
                Served::Member(fetch, Got::OldUses(ns, store::read_old_uses(disk, ns, from)?))
            }
            Self::Leave { fetch, namespaces, after, time } => {
                Served::Member(fetch, Got::Leave(grounds::leave(disk, namespaces, after)?, time))
            }
            Self::Roots { fetch, sizes } => {
                let root =
                    |(ns, size)| root_at(disk, ns, size).map(|root| Some((ns, size, root?))).transpose();
                Served::Member(
                    fetch,
                    Got::Roots(sizes.into_iter().filter_map(root).collect::<Result<_, _>>()?),
                )
            }
            Self::Explained { fetch, floors, time, is_whole } => {
                let mut explained = Vec::new();
                for (ns, floor) in floors {
                    let part = grounds::explained(disk, ns, floor, time)?;
                    explained.extend((is_whole || part == floor).then_some((ns, floor, part)));
                }
                Served::Member(fetch, Got::Explained(explained))
            }
            Self::Entries { fetch, spans, max_bytes } => {
                Served::Member(fetch, entries(disk, spans, max_bytes)?)
            }
        })
    }
}

/// None if this disk has fewer entries, or has trimmed more.
pub(crate) fn root_at(disk: &Disk, ns: NsId, size: Seq) -> Result<Option<Hash>, StoreError> {
    match store::tree_at(disk, ns, size) {
        Err(StoreError::Absent(_) | StoreError::Trimmed { .. }) => Ok(None),
        tree => Ok(Some(tree?.root())),
    }
}

/// A namespace that has grown and been trimmed past its listed size is given as it is now.
fn with_roots(disk: &Disk, sizes: Vec<(NsId, Seq)>) -> Result<Vec<(NsId, Seq, Hash)>, StoreError> {
    let with_root = |(ns, size)| match root_at(disk, ns, size)? {
        Some(root) => Ok((ns, size, root)),
        None => store::tree_at(disk, ns, store::size(disk, ns)?).map(|tree| (ns, tree.size(), tree.root())),
    };
    sizes.into_iter().map(with_root).collect()
}

/// The start of `spans`: the remains of what is trimmed, one batch with a section for each run, and where each of them ends.
fn entries(disk: &Disk, spans: Vec<Span>, mut max_bytes: usize) -> Result<Got, StoreError> {
    let (mut header, mut writes) = (Header::default(), Writes::default());
    let (mut gaps, mut parts) = (Vec::<Remains>::new(), FirstParts::default());
    let (mut spans, mut ends) = (VecDeque::from(spans), Vec::<End>::new());
    let length = |end: &End| borsh::object_length(end).unwrap_or_default();
    while let Some(Span { ns, mut from, to }) = spans.pop_front() {
        if from == 0 || from > to || to > store::size(disk, ns)? {
            return Ok(Got::Withdrawn);
        }
        let gap = gaps.last().filter(|gap| gap.ns == ns);
        from = gap.map_or(from, |gap| from.max(gap.tree.size() + 1));
        if from > to {
            continue;
        }
        let runs = match store::read_runs(disk, ns, from, to, max_bytes - writes.len()) {
            // A namespace's remains are filed before any of its entries.
            Err(StoreError::Trimmed { .. })
                if gap.is_some() || header.sections.last().is_some_and(|last| last.ns == ns) =>
            {
                break;
            }
            Err(StoreError::Trimmed { .. }) => {
                let (part, is_first) =
                    (parts.read(disk, ns, from)?, gaps.is_empty() && header.sections.is_empty());
                let is_whole = part.next.is_none() && rule("core.gaps_are_copied_together");
                let end = match store::end_at(disk, ns, part.tree.size()) {
                    // It will be the first of the next step, and its trims then wait.
                    Err(StoreError::Trimmed { .. }) if !is_first => break,
                    end => end?,
                };
                match (is_whole, is_first) {
                    (true, _) => max_bytes = max_bytes.saturating_sub(part.encoded_len() + length(&end)),
                    (false, true) => return Ok(Got::Remains(Box::new(part), Some(Box::new(end)))),
                    (false, false) => break,
                }
                ends.push(end);
                gaps.push(part);
                if writes.len() >= max_bytes {
                    break;
                }
                spans.push_front(Span { ns, from, to });
                continue;
            }
            runs => runs?,
        };
        let first = from;
        for run in runs {
            let accepted = writes.push_run(&run);
            header.sections.push(Section { accepted, ..Section::new(ns, from, run.time) });

            from += Seq::from(run.count);
        }
        let old = store::last_old_use(disk, ns, first..=from - 1)?;
        header.ops.extend(old.map(|seq| Op::OldThrough { ns, seq }));
        let end = store::end_at(disk, ns, from - 1)?;
        max_bytes = max_bytes.saturating_sub(length(&end));
        ends.push(end);
        if from <= to || writes.len() >= max_bytes {
            break;
        }
    }
    Ok(Got::Entries(gaps, Batch::new(header, writes).data, ends))
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{DiskId, Member, Prefix, PublicKey};

    #[test]
    fn a_line_that_waits_for_the_index_holds_up_no_other_and_keeps_its_order() {
        let member = Member { number: 0, node: PublicKey([0; 32]), disk: DiskId(Default::default()) };
        let envelope = Envelope { committee: Prefix::default(), from: member, to: member, era: 0 };
        let mut queue = Queue::default();
        for (token, (ns, epoch)) in (0..).zip([(1, 5), (1, 0), (2, 0), (2, 0), (3, 6)]) {
            queue.push(
                Some(NsId([ns; 32])),
                epoch,
                Reading::Witness(Fetcher { envelope, stamp: 0, token }, Got::Withdrawn),
            );
        }
        let mut start_all = |indexed| {
            queue.running = 0;
            Vec::from_iter(std::iter::from_fn(|| match queue.start_next(indexed)? {
                Reading::Witness(fetch, _) => Some(fetch.token),
                _ => None,
            }))
        };
        assert_eq!([4, 5, 6].map(&mut start_all), [vec![2, 3], vec![0, 1], vec![4]]);
    }
}
