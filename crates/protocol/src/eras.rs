//! What a recovery means to a reader: how much of what it has read is still in the log.

use crate::cursor::Cursor;
use keelway_format::{Action, Certified, Change, Decree, Entry, Era, Head, PolicyPage, Seq};

/// How far a namespace has come. Any log of a later era is ahead of every log of an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Height {
    pub era: Era,
    pub size: Seq,
}

impl Height {
    pub fn of(head: &Certified<Head>) -> Self {
        Self { era: head.certificate.statement.era(), size: head.item.size }
    }
}

/// Why entries that a reader has seen are gone, and where it can go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The stewards' decree, under which the namespace is now served.
    pub decree: Decree,
    /// The reader's entries up to here are still in the log. It must undo those after.
    pub cursor: Cursor,
    /// The era in which the last of those that remain was written.
    pub written_in: Era,
}

/// The era of a `Resume`, and whether it opens its namespace.
pub fn resumption(entry: &Entry) -> Option<(Era, bool)> {
    match &entry.write.body.action {
        Action::Change(change) if let Change::Resume { era, open } = **change => Some((era, open)),
        _ => None,
    }
}

/// The era in which entry `seq` was written. No era gives a number twice, so the two name one history up to there,
/// as a root does. The era in which it was read does not: a frozen log has no entry of that era.
pub fn written_in(policy: &PolicyPage, seq: Seq) -> Era {
    let up_to = policy.entries.iter().filter(|entry| entry.seq <= seq);
    up_to.filter_map(resumption).map(|(era, _)| era).max().unwrap_or(0)
}

/// How many of a log's entries are known to be those that a reader of the earlier `era` was given.
///
/// A log is that era's own from its `Resume` up to a later one. A log that was recovered from a copy with no
/// such `Resume` may have parted from the reader's anywhere.
pub(crate) fn shared_entries(policy: &PolicyPage, era: Era) -> Seq {
    let resumes = || policy.entries.iter().filter_map(|entry| Some((resumption(entry)?.0, entry.seq)));
    if era > 0 && resumes().all(|(resumed, _)| resumed != era) {
        return 0;
    }
    resumes().find(|(resumed, _)| *resumed > era).map_or(policy.head.item.size, |(_, seq)| seq - 1)
}
