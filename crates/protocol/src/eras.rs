//! What a recovery means to a reader: how much of what it has read is still in the log.

use crate::cursor::Cursor;
use keelway_format::{Action, Certified, Change, Decree, Entry, Era, Head, Seq};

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
}

/// The era of a `Resume`, and whether it opens its namespace.
pub fn resumption(entry: &Entry) -> Option<(Era, bool)> {
    match &entry.write.body.action {
        Action::Change(change) if let Change::Resume { era, open } = **change => Some((era, open)),
        _ => None,
    }
}
