//! Reads from disk on others' behalf: pages for readers, and namespaces for members that catch up.
//! Only a few run at once, so that they never crowd out the loads that writes wait for.

use crate::Tuning;
use crate::admission::Budget;
use crate::batch::{Batch, Header, Section, Writes};
use crate::deputy::Referred;
use crate::gateway::Referral;
use crate::host::{Asker, Outbox};
use crate::job::Work;
use crate::message::{Envelope, Got, Span};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{
    Certified, Decline, Frontier, Head, NsId, Page, PolicyPage, PublicKey, Seq, Time, limits,
};
use keelway_marks::rule;
use keelway_store::{self as store, Disk, RemainsCursor, StoreError};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const RUNNING: usize = 4;
const WAITING: usize = 4096;
/// How many steps of catch-up may follow each other at once after a pause.
const BURST_STEPS: u32 = 4;

/// What an entry is taken to weigh before it has been read.
const LIKELY_ENTRY_BYTES: usize = 512;

/// What a reader may have: some entries under a head, whose tree this is.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Range {
    pub head: Certified<Head>,
    pub tree: Frontier,
    pub from: Seq,
    pub limit: u32,
}

impl Range {
    pub fn likely_bytes(&self) -> usize {
        let entries = (self.head.item.size + 1 - self.from).min(self.limit.into());
        limits::PAGE_BYTES.min((entries as usize).saturating_mul(LIKELY_ENTRY_BYTES))
    }

    fn read(self, disk: &Disk) -> Result<Arc<Page>, StoreError> {
        let Self { head, tree, from, limit } = self;
        let store::Slice { left, runs, right } = store::read(disk, head.item.ns, from, limit, &tree)?;
        Ok(Arc::new(Page { left, runs, right, head }))
    }
}

pub(crate) enum Reading {
    Page {
        asker: Asker,
        tag: Tag,
        range: Range,
    },
    /// As a deputy.
    Referred(Referred),
    /// As a gateway, of what a deputy has sent. It needs no disk, but takes too long for a turn of the node.
    Check(Referral, Arc<Page>),
    Policy {
        asker: Asker,
        tag: Tag,
        head: Certified<Head>,
        from: Seq,
    },
    List {
        fetch: Fetcher,
        ids: RangeInclusive<NsId>,
        changed_since: Time,
        limit: usize,
    },
    /// It reads nothing, but waits as a list does, so a member with a slow disk does not become the witness.
    Witness(Fetcher),
    Entries {
        fetch: Fetcher,
        spans: Vec<Span>,
        max_bytes: usize,
    },
    Remains {
        fetch: Fetcher,
        span: Span,
        cursor: RemainsCursor,
    },
}

/// A member that is catching up, and the offer that it holds.
#[derive(Clone, Copy)]
pub(crate) struct Fetcher {
    pub envelope: Envelope,
    pub stamp: u64,
    pub token: u64,
}

pub(crate) enum Served {
    Reader(Asker, Reply),
    /// With the bytes by which it was heavier than it seemed.
    Page(Asker, Tag, Arc<Page>, usize),
    Member(Fetcher, Got),
    Referred {
        gateway: PublicKey,
        token: u64,
        page: Option<Arc<Page>>,
    },
    Checked(Referral, Option<Arc<Page>>),
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Each with the epoch that the index must have reached.
    waiting: VecDeque<(u64, Reading)>,
    running: usize,
    /// When what this node has fetched for its own catch-ups will have been paid for.
    fetched_until: Duration,
    /// The ranges that this node has sent to others as a leader.
    pub sent: Budget,
}

impl Reads {
    pub fn has_room(&self) -> bool {
        self.waiting.len() < WAITING
    }

    pub fn push(&mut self, epoch: u64, reading: Reading) {
        self.waiting.push_back((epoch, reading));
    }

    pub fn dispatch(&mut self, indexed: u64, out: &mut Outbox) {
        while self.running < RUNNING {
            let Some((_, reading)) = self.waiting.pop_front_if(|(epoch, _)| *epoch <= indexed) else { break };
            self.running += 1;
            out.job(Work::Read(Box::new(reading)));
        }
    }

    /// Counts bytes that a catch-up has fetched, and returns when it may go on. All of a node's share one rate.
    pub fn throttle(&mut self, bytes: usize, now: Duration, tuning: &Tuning) -> Duration {
        let cost = Duration::from_nanos(bytes as u64 * 1_000_000_000 / tuning.catch_up_bytes_per_s);
        let owed = if rule("core.catch_ups_share_a_rate") { self.fetched_until } else { now };
        self.fetched_until = owed.max(now.saturating_sub(BURST_STEPS * cost)) + cost;
        self.fetched_until
    }

    pub fn done(&mut self) {
        self.running -= 1;
    }
}

impl Reading {
    /// Entries can be trimmed or moved away while a read waits, and that is no fault of the disk.
    pub fn run(self, disk: &Disk) -> Result<Served, StoreError> {
        let whom = match &self {
            Self::Page { asker, tag, .. } | Self::Policy { asker, tag, .. } => Ok((*asker, *tag)),
            Self::List { fetch, .. } | Self::Entries { fetch, .. } | Self::Remains { fetch, .. } => {
                Err(Served::Member(*fetch, Got::Withdrawn))
            }
            &Self::Referred(Referred { gateway, token, .. }) => {
                Err(Served::Referred { gateway, token, page: None })
            }
            Self::Check(..) | Self::Witness(_) => return self.read(disk),
        };
        let why = match self.read(disk) {
            Err(StoreError::Trimmed { floor }) => Decline::Trimmed { floor },
            Err(StoreError::Absent(_)) => Decline::Unavailable,
            other => return other,
        };
        Ok(match whom {
            Ok((asker, tag)) => Served::Reader(asker, Reply::Declined { tag, why }),
            Err(nothing) => nothing,
        })
    }

    fn read(self, disk: &Disk) -> Result<Served, StoreError> {
        Ok(match self {
            Self::Remains { fetch, span, cursor } => {
                let remains = store::read_remains(disk, span.ns, span.from, Some(cursor))?;
                Served::Member(fetch, Got::Remains(Box::new(remains)))
            }
            Self::Page { asker, tag, range } => {
                let (likely, page) = (range.likely_bytes(), range.read(disk)?);
                let excess = page.payload_bytes().saturating_sub(likely);
                Served::Page(asker, tag, page, excess)
            }
            Self::Referred(Referred { gateway, token, range }) => {
                Served::Referred { gateway, token, page: Some(range.read(disk)?) }
            }
            Self::Check(referral, page) => {
                let page = referral.is_met_by(&page).then_some(page);
                Served::Checked(referral, page)
            }
            Self::Policy { asker, tag, head, from } => {
                let (entries, more) = store::read_policy(disk, head.item.ns, from, head.item.size)?;
                Served::Reader(
                    asker,
                    Reply::Policy { tag, page: Arc::new(PolicyPage { entries, more, head }) },
                )
            }
            Self::List { fetch, ids, changed_since, limit } => {
                let (sizes, next) = store::list(disk, ids, changed_since, limit)?;
                Served::Member(fetch, Got::List { sizes, next })
            }
            Self::Witness(fetch) => Served::Member(fetch, Got::Witness(fetch.stamp)),
            Self::Entries { fetch, spans, max_bytes } => {
                Served::Member(fetch, entries(disk, spans, max_bytes)?)
            }
        })
    }
}

/// The start of `spans` as one batch, with a section for each run.
fn entries(disk: &Disk, spans: Vec<Span>, max_bytes: usize) -> Result<Got, StoreError> {
    let (mut header, mut writes) = (Header::default(), Writes::default());
    for Span { ns, mut from, to } in spans {
        if from == 0 || from > to || to > store::size(disk, ns)? {
            return Ok(Got::Withdrawn);
        }
        let runs = match store::read_runs(disk, ns, from, to, max_bytes - writes.len()) {
            Err(StoreError::Trimmed { .. }) if header.sections.is_empty() => {
                return Ok(Got::Remains(Box::new(store::read_remains(disk, ns, from, None)?)));
            }
            Err(StoreError::Trimmed { .. }) => break,
            runs => runs?,
        };
        for run in runs {
            let accepted = writes.push_run(&run);
            header.sections.push(Section { accepted, ..Section::new(ns, from, run.time) });

            from += Seq::from(run.count);
        }
        if from <= to || writes.len() >= max_bytes {
            break;
        }
    }
    Ok(Got::Entries(Batch::new(header, writes).data))
}
