//! Evidence that a committee certified two things that cannot both be true.
//!
//! A [`Conflict`] is never found between the words of honest members, so whoever shows one has
//! proved that a majority of a committee broke the protocol. The evidence holds no payloads.
//! Two eras may differ, since that is what a recovery does.

use super::file::{Record, small_file};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Certificate, Certified, Directory, Entry, Frontier, Handover, Hash, Head, IdKey, NsId, Page, Prefix,
    ProofError, Receipt, Seen, Seq, Verdict, Write,
};
use std::{fmt, sync::Arc};

/// Two pieces of evidence, in either order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork(pub Evidence, pub Evidence);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Certificate(Arc<Certificate>),
    History(History),
    /// An entry among the history's leaves.
    Entry {
        history: History,
        entry: Box<Entry>,
    },
    Receipt {
        receipt: Certified<Receipt>,
        write: Box<Write>,
    },
    Handover(Handover),
}

/// A certified head, and perhaps a page under it, with leaves in place of its entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    pub head: Certified<Head>,
    /// A page's `left`, leaves and `right`.
    pub span: Option<(Frontier, Vec<Hash>, Vec<Hash>)>,
}

/// All that evidence proves of a saved write. It has no kind, since a stripped write does not prove one.
#[derive(PartialEq, Eq)]
struct Numbered {
    ns: NsId,
    id: IdKey,
    seen: Seen,
    /// The number of its last entry.
    last: Seq,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    Batch { committee: Prefix, index: u64 },
    Charter { committee: Prefix, generation: u64 },
    History { ns: NsId, size: Seq },
    Number { ns: NsId, seq: Seq },
    SavedTwice { ns: NsId, at: [Seq; 2] },
}

impl fmt::Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Batch { committee, index } => {
                write!(f, "committee {committee} certified batch {index} twice")
            }
            Self::Charter { committee, generation } => {
                write!(f, "committee {committee} has two sets of members in generation {generation}")
            }
            Self::History { ns, size } => {
                write!(f, "namespace {ns} has two histories of entries 1 to {size}")
            }
            Self::Number { ns, seq } => write!(f, "namespace {ns} gave number {seq} to two different writes"),
            Self::SavedTwice { ns, at: [a, b] } => {
                write!(f, "namespace {ns} saved one write ID at {a} and {b}")
            }
        }
    }
}

impl Fork {
    /// Checks both pieces and returns what they disagree on, if anything.
    pub fn check(&self, directory: &Directory) -> Result<Option<Conflict>, ProofError> {
        let Self(a, b) = self;
        a.check(directory)?;
        b.check(directory)?;
        if a.certificate().statement.era() != b.certificate().statement.era() {
            return Ok(None);
        }
        if let (Evidence::Handover(a), Evidence::Handover(b)) = (a, b) {
            let (committee, generation) = (a.item.committee, a.item.generation);
            let differ = (committee, generation) == (b.item.committee, b.item.generation) && a.item != b.item;
            return Ok(differ.then_some(Conflict::Charter { committee, generation }));
        }
        let histories = || a.history()?.conflict_with(b.history()?);
        Ok(a.number_conflict(b).or_else(histories).or_else(|| a.batch_conflict(b)))
    }

    /// The evidence as a file, with the handovers that it needs.
    pub fn to_file(&self, directory: &Directory) -> Vec<u8> {
        let certificates = [self.0.certificate(), self.1.certificate()];
        small_file(directory, &certificates, &[Record::Fork(Box::new(self.clone()))])
    }
}

impl Evidence {
    pub fn head(head: Certified<Head>) -> Self {
        Self::History(History { head, span: None })
    }

    /// A page speaks for the tree at each size from just before its first entry to its last, and
    /// at its head. So two pages conflict if they overlap or touch, and differ up to there.
    pub fn page(page: &Page) -> Result<Self, ProofError> {
        Ok(Self::History(History::of(page, &page.open()?.0)))
    }

    /// One entry of a page, to set against a receipt for that number or that write.
    pub fn entry(page: &Page, seq: Seq) -> Result<Self, ProofError> {
        let (entries, _) = page.open()?;
        let entry = entries.iter().find(|entry| entry.seq == seq).ok_or(ProofError::BadEntries)?;
        let entry = Box::new(Entry { seq, time: entry.time, write: entry.write.stripped() });
        Ok(Self::Entry { history: History::of(page, &entries), entry })
    }

    pub fn receipt(receipt: Certified<Receipt>, write: &Write) -> Self {
        Self::Receipt { receipt, write: Box::new(write.stripped()) }
    }

    pub(super) fn certificate(&self) -> &Certificate {
        match self {
            Self::Certificate(certificate) => certificate,
            Self::History(history) | Self::Entry { history, .. } => &history.head.certificate,
            Self::Receipt { receipt, .. } => &receipt.certificate,
            Self::Handover(handover) => &handover.certificate,
        }
    }

    fn history(&self) -> Option<&History> {
        match self {
            Self::History(history) | Self::Entry { history, .. } => Some(history),
            _ => None,
        }
    }

    fn check(&self, directory: &Directory) -> Result<(), ProofError> {
        match self {
            Self::Certificate(certificate) => directory.verify_past(certificate),
            Self::History(history) => history.check(directory),
            Self::Entry { history, entry } => {
                let is_leaf = history.leaf(entry.seq) == Some(entry.leaf());
                history.check(directory).and(fits(is_leaf && entry.write.body.ns == history.head.item.ns))
            }
            Self::Receipt { receipt, write } => check_receipt(directory, receipt, Some(write)),
            Self::Handover(handover) => match directory.clone().learn(handover) {
                Err(ProofError::ForkedCharter { .. }) | Ok(_) => Ok(()),
                Err(error) => Err(error),
            },
        }
    }

    /// Number 1 never counts, because every repeat of a creation is answered with it.
    fn saved(&self) -> Option<Numbered> {
        let (write, seq) = match self {
            Self::Entry { entry, .. } => {
                (&entry.write, entry.seq.checked_sub(entry.write.body.action.index().into())?)
            }
            Self::Receipt { receipt, write } => match receipt.item.verdict {
                Verdict::Saved(seq) => (&**write, seq),
                Verdict::Refused(_) => return None,
            },
            _ => return None,
        };
        let (id, content) = (write.body.id.key(write.author()), write.body.action.content().short());
        let last = seq.saturating_add(
            write.body.action.atomic().map_or(0, |batch| batch.count().saturating_sub(1).into()),
        );
        (seq > 1).then_some(Numbered { ns: write.body.ns, id, seen: Seen { seq, content }, last })
    }

    /// A retry may be signed anew, so writes are compared by identity and content, not by hash.
    fn number_conflict(&self, other: &Self) -> Option<Conflict> {
        let (a, b) = (self.saved()?, other.saved()?);
        match (a.ns, [a.seen.seq, b.seen.seq]) {
            (ns, _) if ns != b.ns => None,
            (ns, [seq, other]) if seq == other => {
                ((a.id, a.seen) != (b.id, b.seen)).then_some(Conflict::Number { ns, seq })
            }
            (ns, at) if a.id == b.id => Some(Conflict::SavedTwice { ns, at }),
            (ns, [seq, other]) => {
                (seq.max(other) <= a.last.min(b.last)).then_some(Conflict::Number { ns, seq: seq.max(other) })
            }
        }
    }

    /// The certificate of a handover that the directory already holds goes unchecked, so none counts.
    fn batch_conflict(&self, other: &Self) -> Option<Conflict> {
        let checked = |evidence: &Self| !matches!(evidence, Self::Handover(_));
        let (a, b) = (self.certificate().statement, other.certificate().statement);
        (checked(self)
            && checked(other)
            && (a.committee, a.index) == (b.committee, b.index)
            && a.root != b.root)
            .then_some(Conflict::Batch { committee: a.committee, index: a.index })
    }
}

pub(super) fn check_receipt(
    directory: &Directory,
    receipt: &Certified<Receipt>,
    write: Option<&Write>,
) -> Result<(), ProofError> {
    directory.verify_past_item(receipt)?;
    let is_named = |write: &Write| (write.body.ns, write.hash()) == (receipt.item.ns, receipt.item.write);
    if write.is_none_or(is_named) { Ok(()) } else { Err(ProofError::NotUnderRoot) }
}

fn fits(holds: bool) -> Result<(), ProofError> {
    if holds { Ok(()) } else { Err(ProofError::BadEntries) }
}

impl History {
    fn of(page: &Page, entries: &[Entry]) -> Self {
        let leaves = entries.iter().map(Entry::leaf).collect();
        Self { head: page.head.clone(), span: Some((page.left.clone(), leaves, page.right.clone())) }
    }

    fn check(&self, directory: &Directory) -> Result<(), ProofError> {
        directory.verify_past_item(&self.head)?;
        let Some((_, _, right)) = &self.span else { return Ok(()) };
        let root = self.tree_at(self.last()).and_then(|tree| tree.root_at(self.head.item.size, right));
        fits(root == Some(self.head.item.root))
    }

    fn last(&self) -> Seq {
        self.span.as_ref().map_or(self.head.item.size, |(left, leaves, _)| left.size() + leaves.len() as u64)
    }

    fn leaf(&self, seq: Seq) -> Option<Hash> {
        let (left, leaves, _) = self.span.as_ref()?;
        leaves.get(usize::try_from(seq.checked_sub(left.size() + 1)?).ok()?).copied()
    }

    fn tree_at(&self, size: Seq) -> Option<Frontier> {
        let (left, leaves, _) = self.span.as_ref()?;
        let mut tree = left.clone();
        let added = leaves.get(..usize::try_from(size.checked_sub(left.size())?).ok()?)?;
        added.iter().for_each(|leaf| tree.push(*leaf));
        Some(tree)
    }

    fn root_at(&self, size: Seq) -> Option<Hash> {
        let head = &self.head.item;
        if size == head.size { Some(head.root) } else { Some(self.tree_at(size)?.root()) }
    }

    fn conflict_with(&self, other: &Self) -> Option<Conflict> {
        let (a, b) = (&self.head.item, &other.head.item);
        let differ = |size: &Seq| {
            self.root_at(*size).zip(other.root_at(*size)).is_some_and(|(ours, theirs)| ours != theirs)
                || (*size == a.size && *size == b.size && a.policy_hash != b.policy_hash)
        };
        let size = [self.last(), other.last(), a.size, b.size].into_iter().filter(differ).min()?;
        (a.ns == b.ns).then_some(Conflict::History { ns: a.ns, size })
    }
}
