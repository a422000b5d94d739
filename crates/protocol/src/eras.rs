//! What a recovery means to a reader: how much of what it has read is still in the log.

use crate::cursor::Cursor;
use crate::{Draft, Outcome};
use keelway_format::{Action, Certified, Change, Decree, Entry, Era, Head, NotYet, Seq};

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
    pub kept: Seq,
    /// Where it goes on. That is `kept`, or past the trimmed start of an atomic batch whose end was lost.
    pub cursor: Cursor,
}

impl Draft {
    /// Whether it may resume a frozen namespace, and have to be [signed again](Draft::naming_what_was_kept).
    pub fn may_thaw(&self) -> bool {
        matches!(self.action.changes(), [Change::Resume { .. } | Change::Recover(_)])
            && (self.since, self.expect_seq) == (None, None)
    }

    /// The same write as it must be signed again, if `outcome` says that a recovery has withheld something. The leader
    /// holds back any but the right numbers, so a node that lies about them gains nothing.
    pub fn naming_what_was_kept(&self, outcome: Outcome) -> Option<Self> {
        let Outcome::NotYet(NotYet::Withheld { era, kept, last }) = outcome else { return None };
        let expect_seq = last.checked_add(1).filter(|_| kept < last);
        self.may_thaw().then(|| Self { era: Some(era), since: Some(kept), expect_seq, ..self.clone() })
    }
}

/// The era of a `Resume`, and whether it opens its namespace.
pub fn resumption(entry: &Entry) -> Option<(Era, bool)> {
    match &entry.write.body.action {
        Action::Change(change) if let Change::Resume { era, open } = **change => Some((era, open)),
        _ => None,
    }
}
