//! Checks a file from the network ID alone.
//!
//! Decoding, hashing and signatures need no state, so they are handed to the caller as [`Chunk`]s
//! to run in parallel. Certificates, duplicates and rights are then replayed in order, so the first
//! fault in the file is the one reported. Memory holds one window of the file, the policy, the
//! named IDs, and the automatic IDs whose deadlines have not passed.

use super::file::{MAGIC, Record, VERSION, read_record};
use super::fork::{Conflict, check_receipt};
use crate::policy::Policy;
use crate::replay::{BadEntry, Fault, Prepared, Replay, prepare};
use borsh::BorshDeserialize;
use keelway_format::limits::PAGE_ENTRIES;
use keelway_format::{
    Certified, Directory, Entry, Era, Frontier, Head, NotYet, NsId, Page, ProofError, Receipt, Seq, Time,
    Verdict, Write, decode,
};
use std::io::{self, Read};
use std::sync::Arc;

/// How much of the file is handed out at once.
const WINDOW_BYTES: usize = 128 << 20;
const WINDOW_RECORDS: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("the file cannot be read: {0}")]
    Io(#[from] io::Error),
    #[error("this is not a Keelway export, receipt or evidence file")]
    NotKeelway,
    #[error("the file has format version {0} and this program reads {VERSION}: use a newer one")]
    Version(u16),
    #[error("the file is from network {0}, not from the one given")]
    OtherNetwork(NsId),
    #[error("the file is damaged or cut short{}", .next.map_or(String::new(), |seq| format!(" at entry {seq}")))]
    Damaged { next: Option<Seq> },
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Entry(#[from] BadEntry),
    /// Each entry is sound by itself, so the fault is in their order, their times or their proof.
    #[error("entries {first} to {last} are not proved: {why}")]
    Entries { first: Seq, last: Seq, why: ProofError },
    #[error(
        "the file starts at entry {first}, and no trim or retention allows it to leave out those from {floor}"
    )]
    LeftOut { floor: Seq, first: Seq },
    #[error("both pieces of evidence are genuine, but they do not conflict")]
    NoConflict,
    #[error("the two pieces of evidence are from eras {0} and {1}, and a recovery between them is no fork")]
    BetweenEras(Era, Era),
}

impl AuditError {
    /// The first entry that the file fails to prove, if the fault is in an export's entries.
    pub fn first_bad_entry(&self) -> Option<Seq> {
        match self {
            Self::Damaged { next } => *next,
            Self::LeftOut { floor, .. } => Some(*floor),
            Self::Entry(BadEntry { seq, .. }) | Self::Entries { first: seq, .. } => Some(*seq),
            _ => None,
        }
    }
}

/// What a sound file proves.
#[derive(Clone, Debug)]
pub enum Report {
    Export(Summary),
    /// The write is left out if the file does not prove what it is. A creation that is saved at 1 proves only
    /// that the namespace exists: entry 1 may be another owner's.
    Receipt {
        receipt: Receipt,
        write: Option<Box<Write>>,
        /// A later recovery may have lost the write.
        era: Era,
        stamp: Option<Stamp>,
    },
    Fork(Conflict),
}

/// What a receipt proves of its entry's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamp {
    At(Time),
    NoLaterThan(Time),
}

#[derive(Clone, Debug)]
pub struct Summary {
    pub head: Head,
    /// The era in which the head was certified.
    pub era: Era,
    /// Each era in which the owners resumed the namespace, with the number of its first `Resume`.
    pub resumed: Vec<(Era, Seq)>,
    /// Every entry from here to `last` was checked. Outside those, only policy entries were.
    pub first: Seq,
    /// The head's size, unless the export is of a range.
    pub last: Seq,
    /// The policy after the head. None if the namespace does not exist.
    pub policy: Option<Box<Policy>>,
    /// How many entries say `after` a write that could not be confirmed, because it may lie below
    /// `first` or its automatic ID had expired.
    pub unseen_predecessors: u64,
}

/// Counts an export's entries from its `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

/// One record, as it was read.
#[derive(Debug)]
pub struct Chunk(Vec<u8>);

/// A record with its stateless checks done.
#[derive(Debug)]
pub struct Checked(Part);

#[derive(Debug)]
enum Part {
    Unreadable,
    Policy(Vec<Prepared>),
    Page(Box<OpenPage>),
    Other(Record),
}

#[derive(Debug)]
struct OpenPage {
    left: Frontier,
    /// Up to the first write that does not decode.
    entries: Vec<Prepared>,
    is_whole: bool,
    tree: Frontier,
    fits_head: bool,
    head: Certified<Head>,
}

impl Chunk {
    /// Nearly all of the work. It can run on any thread.
    pub fn check(self) -> Checked {
        Checked(match decode(&self.0) {
            Ok(Record::Policy(entries)) => Part::Policy(prepare(entries)),
            Ok(Record::Page(page)) => Part::Page(Box::new(OpenPage::new(&page))),
            Ok(record) => Part::Other(record),
            Err(_) => Part::Unreadable,
        })
    }
}

impl OpenPage {
    fn new(page: &Page) -> Self {
        let mut entries = Vec::new();
        let is_whole = page.runs.iter().all(|run| {
            let (mut bytes, end) = (&run.writes[..], entries.len() as u64 + u64::from(run.count));
            while (entries.len() as u64) < end.min(PAGE_ENTRIES)
                && let Ok(write) = Write::deserialize(&mut bytes)
            {
                write.for_each_entry(|write| {
                    entries.push(Entry { seq: page.first() + entries.len() as u64, time: run.time, write })
                });
            }
            entries.len() as u64 == end && bytes.is_empty()
        });
        let (entries, mut tree) = (prepare(entries), page.left.clone());
        entries.iter().flat_map(Prepared::leaves).for_each(|leaf| tree.push(leaf));
        let fits_head = tree.root_at(page.head.item.size, &page.right) == Some(page.head.item.root);
        Self { left: page.left.clone(), entries, is_whole, tree, fits_head, head: page.head.clone() }
    }
}

/// Checks an export, a receipt or evidence of a fork.
///
/// `check_all` maps [`Chunk::check`] over its chunks and keeps their order. With rayon it is
/// `|chunks| chunks.into_par_iter().map(Chunk::check).collect()`.
pub fn verify(
    network: NsId,
    mut file: impl Read,
    mut check_all: impl FnMut(Vec<Chunk>) -> Vec<Checked>,
    mut progress: impl FnMut(Progress),
) -> Result<Report, AuditError> {
    let mut verifier = Verifier { directory: read_start(network, &mut file)?, subject: Subject::Awaited };
    loop {
        let (chunks, more) = read_window(&mut file);
        for Checked(part) in check_all(chunks) {
            verifier.apply(part)?;
            if let Subject::Export(export) = &verifier.subject {
                let (done, total) =
                    (export.next.min(export.last + 1) - export.first, export.last - (export.first - 1));
                progress(Progress { done, total });
            }
        }
        if !more.map_err(|error| blame(error, verifier.damaged()))? {
            return verifier.finish();
        }
    }
}

/// The entries of a file that [`verify`] has passed, a page at a time.
pub fn pages(
    network: NsId,
    file: impl Read,
) -> Result<impl Iterator<Item = Result<Vec<Entry>, AuditError>>, AuditError> {
    Ok(unopened_pages(network, file)?.map(|page| Ok(page?.open()?.0)))
}

/// As [`pages`], with their proofs.
pub fn unopened_pages(
    network: NsId,
    mut file: impl Read,
) -> Result<impl Iterator<Item = Result<Arc<Page>, AuditError>>, AuditError> {
    read_start(network, &mut file)?;
    let page = |record: io::Result<Vec<u8>>| match decode(&record?) {
        Ok(Record::Page(page)) => Ok(Some(page)),
        Ok(_) => Ok(None),
        Err(_) => Err(AuditError::Damaged { next: None }),
    };
    let records = std::iter::from_fn(move || read_record(&mut file).transpose());
    Ok(records.filter_map(move |record| page(record).transpose()))
}

fn read_start(network: NsId, file: &mut impl Read) -> Result<Directory, AuditError> {
    match BorshDeserialize::deserialize_reader(file).map_err(|error| blame(error, AuditError::NotKeelway))? {
        (MAGIC, VERSION) => {}
        (MAGIC, version) => return Err(AuditError::Version(version)),
        _ => return Err(AuditError::NotKeelway),
    }
    let damaged = || AuditError::Damaged { next: None };
    match read_record(file).map_err(|error| blame(error, damaged()))?.as_deref().map(decode) {
        Some(Ok(Record::Founding(first))) if first.id() == network => Ok(Directory::new(first)?),
        Some(Ok(Record::Founding(first))) => Err(AuditError::OtherNetwork(first.id())),
        _ => Err(damaged()),
    }
}

/// The next records, and whether the file goes on. A failed read counts only after those before it.
fn read_window(file: &mut impl Read) -> (Vec<Chunk>, io::Result<bool>) {
    let (mut chunks, mut bytes) = (Vec::new(), 0);
    while bytes < WINDOW_BYTES && chunks.len() < WINDOW_RECORDS {
        match read_record(file) {
            Ok(Some(record)) => {
                bytes += record.len();
                chunks.push(Chunk(record));
            }
            end => return (chunks, end.map(|_| false)),
        }
    }
    (chunks, Ok(true))
}

/// Tells a fault in the file's bytes from one in reading them.
fn blame(error: io::Error, on_the_file: AuditError) -> AuditError {
    match error.kind() {
        io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData => on_the_file,
        _ => error.into(),
    }
}

struct Verifier {
    directory: Directory,
    subject: Subject,
}

enum Subject {
    Awaited,
    Export(Box<Export>),
    Proved(Report),
}

struct Export {
    head: Head,
    era: Era,
    resumed: Vec<(Era, Seq)>,
    first: Seq,
    last: Seq,
    /// Whether the file says that it leaves entries out by choice.
    is_range: bool,
    next: Seq,
    /// After the last page.
    tree: Option<Frontier>,
    replay: Replay,
}

impl Verifier {
    fn apply(&mut self, part: Part) -> Result<(), AuditError> {
        let directory = &mut self.directory;
        match (part, &mut self.subject) {
            (Part::Other(Record::Decree(proof)), _) => drop(directory.learn_decree(&proof)?),
            (Part::Other(Record::Handover(handover)), _) => drop(directory.learn(&handover)?),
            (Part::Other(Record::Export { head, first }), Subject::Awaited)
                if head.item.size < Seq::MAX && (1..=head.item.size + 1).contains(&first) =>
            {
                self.subject = Subject::Export(Box::new(Export::new(directory, &head, first)?));
            }
            (Part::Other(Record::Range { head, first, last }), Subject::Awaited)
                if head.item.size < Seq::MAX && 1 <= first && first <= last && last <= head.item.size =>
            {
                let range = Export { last, is_range: true, ..Export::new(directory, &head, first)? };
                self.subject = Subject::Export(Box::new(range));
            }
            (Part::Other(Record::OldThrough(seq)), Subject::Export(export)) => {
                export.replay.old_through = seq
            }
            (Part::Policy(entries), Subject::Export(export)) => {
                let last_allowed =
                    if export.next > export.last { export.head.size } else { export.first - 1 };
                entries.iter().try_for_each(|entry| export.replay.step_policy(entry, last_allowed))?;
                entries.iter().try_for_each(|entry| export.note_resume(entry))?;
            }
            (Part::Page(page), Subject::Export(export)) => export.apply(*page, directory)?,
            (Part::Other(Record::Receipt { receipt, write }), Subject::Awaited) => {
                check_receipt(directory, &receipt, write.as_deref())?;
                let write = write.filter(|write| write.proves_its_kind());
                let era = receipt.certificate.statement.era();
                self.subject =
                    Subject::Proved(Report::Receipt { receipt: receipt.item, write, era, stamp: None });
            }
            (
                Part::Page(page),
                Subject::Proved(Report::Receipt { receipt, era, stamp: stamp @ None, .. }),
            ) => {
                let seq = reached(directory, &page.head, receipt, *era)?;
                let entry =
                    page.entries.iter().find(|entry| entry.seq == seq && page.is_whole && page.fits_head);
                *stamp = Some(Stamp::At(entry.ok_or(ProofError::BadEntries)?.time));
            }
            (
                Part::Other(Record::Reached(head)),
                Subject::Proved(Report::Receipt { receipt, era, stamp: stamp @ None, .. }),
            ) => {
                reached(directory, &head, receipt, *era)?;
                *stamp = Some(Stamp::NoLaterThan(head.item.time));
            }
            (Part::Other(Record::Fork(fork)), Subject::Awaited) => {
                let [a, b] = [&fork.0, &fork.1].map(|evidence| evidence.certificate().statement.era());
                let none = if a == b { AuditError::NoConflict } else { AuditError::BetweenEras(a, b) };
                let conflict = fork.check(directory)?.ok_or(none)?;
                self.subject = Subject::Proved(Report::Fork(conflict));
            }
            _ => return Err(self.damaged()),
        }
        Ok(())
    }

    fn damaged(&self) -> AuditError {
        let Subject::Export(export) = &self.subject else { return AuditError::Damaged { next: None } };
        AuditError::Damaged { next: Some(export.next).filter(|next| *next <= export.last) }
    }

    fn finish(self) -> Result<Report, AuditError> {
        match self.subject {
            Subject::Proved(report) => Ok(report),
            Subject::Export(export) if export.next > export.last => export.finish(),
            _ => Err(self.damaged()),
        }
    }
}

/// Checks that a head is of the log that a receipt's entry is in, and has that entry. Returns its number.
fn reached(
    directory: &Directory,
    head: &Certified<Head>,
    receipt: &Receipt,
    era: Era,
) -> Result<Seq, ProofError> {
    directory.verify_past_item(head)?;
    let is_same_log = head.item.ns == receipt.ns && head.certificate.statement.era() == era;
    match receipt.verdict {
        Verdict::Saved(seq) if is_same_log && seq <= head.item.size => Ok(seq),
        _ => Err(ProofError::BadEntries),
    }
}

impl Export {
    fn new(directory: &Directory, head: &Certified<Head>, first: Seq) -> Result<Self, ProofError> {
        directory.verify_past_item(head)?;
        Ok(Self {
            head: head.item,
            era: head.certificate.statement.era(),
            resumed: Vec::new(),
            first,
            last: head.item.size,
            is_range: false,
            next: first,
            tree: None,
            replay: Replay::new(directory.network(), head.item.ns),
        })
    }

    fn apply(&mut self, page: OpenPage, directory: &Directory) -> Result<(), AuditError> {
        let (first, last) = (self.next, page.tree.size());
        if page.left.size() + 1 != first {
            return Err(BadEntry { seq: first, fault: Fault::OutOfOrder }.into());
        }
        for entry in &page.entries {
            if !entry.is_whole {
                return Err(BadEntry { seq: entry.seq, fault: Fault::NoPayload }.into());
            }
            self.replay.step(entry)?;
            self.note_resume(entry)?;
        }
        if !page.is_whole {
            return Err(BadEntry { seq: last + 1, fault: Fault::Unreadable }.into());
        }
        let unproved = |why| AuditError::Entries { first, last, why };
        directory.verify_past_item(&page.head).map_err(unproved)?;
        let follows = self.tree.as_ref().is_none_or(|tree| *tree == page.left);
        // No root ties a range to the head, so its pages must be of the same era.
        let is_same_log = page.head.item.ns == self.head.ns
            && (!self.is_range || page.head.certificate.statement.era() == self.era);
        // A range that ends inside an atomic batch has the rest of it too.
        let reached = page.entries.last().map_or(last, |write| write.seq);
        if !(follows && page.fits_head && is_same_log && reached <= self.last && last <= self.head.size) {
            return Err(unproved(ProofError::BadEntries));
        }
        (self.next, self.tree) = (last + 1, Some(page.tree));
        Ok(())
    }

    /// No committee takes a `Resume` for an era after its own.
    fn note_resume(&mut self, entry: &Prepared) -> Result<(), BadEntry> {
        if let Some(era) = entry.write.resumed_era()
            && self.resumed.last().is_none_or(|(last, _)| *last < era)
        {
            if era > self.era {
                return Err(BadEntry { seq: entry.seq, fault: Fault::NotAllowed(NotYet::NotEntitled) });
            }
            self.resumed.push((era, entry.seq));
        }
        Ok(())
    }

    fn finish(self) -> Result<Report, AuditError> {
        self.replay.check_turns()?;
        let Self { head, era, resumed, first, last, is_range, tree, replay, .. } = self;
        // An export by 0.2.0 does not say that its invitations are old uses.
        let has_policy = [replay.policy_hash, replay.old_policy_hash].contains(&head.policy_hash);
        if tree.is_some_and(|tree| last == head.size && tree.root() != head.root) || !has_policy {
            return Err(AuditError::Entries { first: 1, last: head.size, why: ProofError::BadEntries });
        }
        let Replay { policy, unseen_predecessors, .. } = replay;
        if let Some(policy) = policy.as_ref().filter(|policy| !is_range && !policy.may_start_at(first)) {
            return Err(AuditError::LeftOut { floor: policy.floor(), first });
        }
        Ok(Report::Export(Summary { head, era, resumed, first, last, policy, unseen_predecessors }))
    }
}
