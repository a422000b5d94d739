//! Checks copies of namespaces, a window at a time.
//!
//! Hashes and signatures need no state, so a window's are handed to the caller as [`Task`]s to run in parallel. Rights
//! and duplicates are then replayed in order. A fault may thus be reported a window after its copy was taken.

use super::read::{BackupError, Data};
use super::{Claim, Entries};
use keelway_format::{
    Certified, DecodeError, Directory, Entry, Frontier, Head, NsId, ProofError, Seq, Statement,
};
use keelway_log::audit::{CopyAudit, CopyError, Mark, Signed};
use keelway_marks::rule;
use std::collections::HashSet;

const WINDOW_BYTES: usize = 32 << 20;
const WINDOW_TASKS: usize = 4096;
/// How many statements are remembered as checked. One batch's certificate covers many heads.
const STATEMENTS: usize = 1 << 16;

/// Calls [`Task::run`] on each. With rayon it is `&|tasks| tasks.par_iter_mut().for_each(Task::run)`.
pub type Spread<'a> = &'a dyn Fn(&mut [Task]);

/// A [`Spread`] that uses no other thread.
pub fn in_turn(tasks: &mut [Task]) {
    tasks.iter_mut().for_each(Task::run);
}

/// Work that any thread can do.
pub struct Task<'a>(Step<'a>);

/// The number of a backup, among those that the caller reads.
type Source = usize;

enum Step<'a> {
    Begin(Box<Subject>),
    Head(Source, Box<Certified<Head>>, Option<&'a Directory>),
    Data(Data),
    End,
    // Running a task turns a head or some data into one of these.
    Checked(Source, Result<(), ProofError>),
    Policy { ns: NsId, trimmed: Frontier, is_last: bool, entries: Signed },
    Signed { entries: Signed, old_through: Option<Seq> },
    Unreadable,
}

impl Task<'_> {
    pub fn run(&mut self) {
        self.0 = match std::mem::replace(&mut self.0, Step::End) {
            Step::Head(source, head, None) => Step::Checked(source, head.check_inclusion()),
            Step::Head(source, head, Some(directory)) => {
                Step::Checked(source, directory.verify_past_item(&head))
            }
            Step::Data(Data::Remains(part)) => Step::Policy {
                ns: part.ns,
                trimmed: part.tree,
                is_last: part.next.is_none(),
                entries: Signed::check(part.policy),
            },
            Step::Data(Data::Entries(entries)) => entries.open().map_or(Step::Unreadable, |opened| {
                Step::Signed { entries: Signed::check(opened), old_through: entries.old_through }
            }),
            other => other,
        };
    }
}

impl Entries {
    pub fn open(&self) -> Result<Vec<Entry>, DecodeError> {
        let mut entries = Vec::new();
        for run in &self.runs {
            for write in run.decode()? {
                entries.push(Entry {
                    seq: self.first.saturating_add(entries.len() as u64),
                    time: run.time,
                    write,
                });
            }
        }
        Ok(entries)
    }
}

/// What is wrong, and with which backup.
pub(crate) struct Fault {
    pub source: Source,
    /// The other backup, if the fault is that the two differ.
    pub against: Option<Source>,
    pub error: Box<BackupError>,
}

/// The copy that is being replayed.
struct Subject {
    source: Source,
    claim: Claim,
    /// Its own come first.
    marks: Vec<(Source, Mark)>,
    audit: Option<(CopyAudit, Frontier)>,
    /// Whether more of its remains may come, and whether they must.
    remains_due: Option<bool>,
}

pub(crate) struct Checker<'a> {
    directory: &'a Directory,
    spread: Spread<'a>,
    window: Vec<Task<'a>>,
    bytes: usize,
    statements: HashSet<Statement>,
    subject: Option<Box<Subject>>,
}

impl<'a> Checker<'a> {
    pub fn new(directory: &'a Directory, spread: Spread<'a>) -> Self {
        Self { directory, spread, window: Vec::new(), bytes: 0, statements: HashSet::new(), subject: None }
    }

    /// Begins a copy, which must be as it claims, and must extend each of `prefixes` and its certified head.
    pub fn begin(&mut self, (source, claim): (Source, &Claim), prefixes: &[(Source, &Claim)]) {
        let mut marks = Vec::new();
        for &(source, claim) in [(source, claim)].iter().chain(prefixes) {
            marks.push((source, Mark { size: claim.size, root: claim.root, policy_hash: None }));
            if let Some(head) = claim.certified(self.directory).filter(|_| rule("recover.seeds_extend_heads"))
            {
                let Head { size, root, policy_hash, .. } = head.item;
                marks.push((source, Mark { size, root, policy_hash: Some(policy_hash) }));
                if self.statements.len() == STATEMENTS {
                    self.statements.clear();
                }
                let directory = self.statements.insert(head.certificate.statement).then_some(self.directory);
                self.window.push(Task(Step::Head(source, Box::new(head.clone()), directory)));
            }
        }
        let subject = Subject { source, claim: claim.clone(), marks, audit: None, remains_due: Some(false) };
        self.window.push(Task(Step::Begin(Box::new(subject))));
    }

    pub fn take(&mut self, data: Data) -> Result<(), Fault> {
        self.bytes += match &data {
            Data::Remains(part) => part.encoded_len(),
            Data::Entries(entries) => entries.runs.iter().map(|run| run.writes.len()).sum(),
        };
        self.push(Step::Data(data))
    }

    pub fn end(&mut self) -> Result<(), Fault> {
        self.push(Step::End)
    }

    fn push(&mut self, step: Step<'a>) -> Result<(), Fault> {
        self.window.push(Task(step));
        if self.bytes >= WINDOW_BYTES || self.window.len() >= WINDOW_TASKS { self.finish() } else { Ok(()) }
    }

    /// Checks all that it has taken.
    pub fn finish(&mut self) -> Result<(), Fault> {
        (self.spread)(&mut self.window);
        self.bytes = 0;
        for Task(step) in self.window.drain(..) {
            match step {
                Step::Checked(source, checked) => {
                    checked.map_err(|error| Fault { source, against: None, error: Box::new(error.into()) })?
                }
                Step::Begin(subject) => self.subject = Some(subject),
                step => {
                    let subject = self.subject.as_mut().expect("a copy has begun");
                    subject.replay(step, self.directory).map_err(|why| subject.fault(why))?;
                }
            }
        }
        Ok(())
    }
}

impl Subject {
    /// An error of None says that the data does not fit the claim.
    fn replay(&mut self, step: Step, directory: &Directory) -> Result<(), Option<CopyError>> {
        let (audit, trimmed) = self.audit.get_or_insert_with(|| {
            let trimmed =
                if let Step::Policy { trimmed, .. } = &step { trimmed.clone() } else { Frontier::default() };
            let marks = self.marks.iter().map(|(_, mark)| *mark).collect();
            (CopyAudit::new(directory.network(), self.claim.ns, trimmed.clone(), marks), trimmed)
        });
        match step {
            Step::Policy { ns, trimmed: tree, is_last, entries }
                if self.remains_due.is_some() && tree == *trimmed && ns == self.claim.ns =>
            {
                self.remains_due = (!is_last).then_some(true);
                Ok(audit.take_policy(&entries)?)
            }
            Step::Signed { entries, old_through } if self.remains_due != Some(true) => {
                self.remains_due = None;
                Ok(audit.take(&entries, old_through)?)
            }
            Step::End if self.remains_due != Some(true) && trimmed.size() < self.claim.floor => {
                let (audit, _) = self.audit.take().expect("it was just used");
                let size = audit.size();
                let Claim { resumed, floor, is_retained, .. } = self.claim;
                let policy = audit.finish(if self.claim.has_leave_for(floor) { 0 } else { floor })?;
                let fits =
                    (size, policy.era(), policy.floor() < floor) == (self.claim.size, resumed, is_retained);
                if fits { Ok(()) } else { Err(None) }
            }
            _ => Err(None),
        }
    }

    fn fault(&self, why: Option<CopyError>) -> Fault {
        let (source, ns) = (self.source, self.claim.ns);
        let against = self.marks.iter().find(|(_, mark)| why == Some(CopyError::Differs(*mark)));
        let error = Box::new(why.map_or(BackupError::NotAsClaimed(ns), |why| BackupError::False { ns, why }));
        Fault { source, against: against.map(|(other, _)| *other).filter(|other| *other != source), error }
    }
}
