//! Entries as readers get them. A page proves itself, so any node can carry it and a reader can
//! check many at once.

use crate::certificate::{Certified, Head, ProofError};
use crate::ids::{Hash, Seq, Time};
use crate::limits::PAGE_ENTRIES;
use crate::merkle::{Frontier, Leaves};
use crate::run::Run;
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{ops::RangeInclusive, sync::Arc};

/// A write that has a number. In an [atomic batch](crate::AtomicBatch), the write is the batch from this entry on, so
/// its [`Write::payload`] is this entry's own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub seq: Seq,
    pub time: Time,
    pub write: Write,
}

impl Entry {
    pub fn leaf(&self) -> Hash {
        self.write.leaf(self.seq, self.time)
    }

    /// The numbers that its signed write has taken, be that single, atomic or gathered. No page or head ends among them.
    pub fn span(&self) -> RangeInclusive<Seq> {
        let action = &self.write.body.action;
        let later = action.entries().saturating_sub(1);
        self.seq.saturating_sub(action.index().into())..=self.seq.saturating_add(later.into())
    }

    /// The numbers of the atomic batch that it is in. A [gathered](crate::Body::is_gathered) write is in none.
    pub fn batch(&self) -> Option<RangeInclusive<Seq>> {
        let body = &self.write.body;
        (body.action.atomic().is_some() && !body.is_gathered()).then(|| self.span())
    }

    /// False if the next entry is of the same atomic batch, so that a consumer must get both or neither.
    pub fn ends_write(&self) -> bool {
        self.batch().is_none_or(|all| *all.end() == self.seq)
    }
}

/// Consecutive entries, perhaps none, with the hashes that tie them to a certified head. They may start inside an
/// atomic batch, and never end inside one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// The tree before the first entry.
    pub left: Frontier,
    pub runs: Vec<Run>,
    /// The hashes of `subtrees(self.last(), head.size)`.
    pub right: Vec<Hash>,
    pub head: Certified<Head>,
}

impl Page {
    /// None if it would have more entries than a reader takes. A bound on [`Run::weight`] keeps a page within that.
    pub fn new(left: Frontier, runs: Vec<Run>, right: Vec<Hash>, head: Certified<Head>) -> Option<Arc<Self>> {
        Some(Self { left, runs, right, head }).filter(Self::is_within_limits).map(Arc::new)
    }

    fn is_within_limits(&self) -> bool {
        self.entries() <= PAGE_ENTRIES
    }

    pub fn first(&self) -> Seq {
        self.left.size() + 1
    }

    /// `first() - 1` if there are no entries.
    pub fn last(&self) -> Seq {
        self.left.size() + self.entries()
    }

    /// How many entries it has.
    pub fn entries(&self) -> u64 {
        self.runs.iter().map(|run| u64::from(run.count)).sum()
    }

    /// The [`Run::weight`] of its entries.
    pub fn payload_bytes(&self) -> usize {
        self.runs.iter().map(Run::weight).sum()
    }

    /// Whether it ends at its head, and `next` goes on from there in the same log.
    pub fn leads_to(&self, next: &Self) -> bool {
        let log = |page: &Self| (page.head.item.ns, page.head.certificate.statement.era());
        self.right.is_empty() && self.head.item.size == next.left.size() && log(self) == log(next)
    }

    /// One page with the entries of all these, of which each [leads to](Self::leads_to) the next. It takes one proof in
    /// place of several. None if there are none, or too many entries.
    pub fn join(pages: &[Arc<Self>]) -> Option<Arc<Self>> {
        let [first, .., last] = pages else { return pages.first().cloned() };
        let runs = pages.iter().flat_map(|page| page.runs.iter().cloned()).collect();
        Self::new(first.left.clone(), runs, last.right.clone(), last.head.clone())
    }

    /// The entries and the tree after them, if they are under the certificate's root and hold
    /// their payloads. The caller checks the certificate's signatures.
    pub fn open(&self) -> Result<(Vec<Entry>, Frontier), ProofError> {
        self.head.check_inclusion()?;
        if !self.is_within_limits() {
            return Err(ProofError::BadEntries);
        }
        let (mut entries, mut tree) = (Vec::new(), self.left.clone());
        for run in &self.runs {
            let writes = run.decode().map_err(|_| ProofError::BadEntries)?;
            let mut leaves = Leaves::with_capacity(writes.len());
            let mut at = 0;
            while let Some(write) = writes.get(at) {
                leaves.push(write, write.hash());
                at += write.body.action.entries() as usize;
            }
            let first = tree.size() + 1;
            let entry = |(at, write)| Entry { seq: first + at as Seq, time: run.time, write };
            entries.extend(writes.into_iter().enumerate().map(entry));
            tree.extend(run.time, &leaves, |_, _| {});
        }
        let head = &self.head.item;
        let whole = !entries.iter().any(|entry| entry.write.is_stripped());
        if whole && tree.root_at(head.size, &self.right) == Some(head.root) {
            Ok((entries, tree))
        } else {
            Err(ProofError::BadEntries)
        }
    }
}

/// Policy entries alone, without payloads. They are proved once the reader has them all: their
/// running hash is then the head's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PolicyPage {
    pub entries: Vec<Entry>,
    /// Whether the head has policy entries after these.
    pub more: bool,
    pub head: Certified<Head>,
}
