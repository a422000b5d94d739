//! Entries as readers get them. A page proves itself, so any node can carry it and a reader can
//! check many at once.

use crate::certificate::{Certified, Head, ProofError};
use crate::codec::{DecodeError, decode_all};
use crate::ids::{Hash, Seq, Time};
use crate::merkle::{Frontier, leaf_hash};
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// A write that has a number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub seq: Seq,
    pub time: Time,
    pub write: Write,
}

impl Entry {
    pub fn leaf(&self) -> Hash {
        leaf_hash(self.seq, self.time, &self.write.hash())
    }
}

/// Consecutive entries with one time stamp. The writes stay encoded, back to back, so the same
/// bytes go from the leader's batch to the journal and on to readers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub time: Time,
    pub count: u32,
    pub writes: Bytes,
}

impl Run {
    pub fn decode(&self) -> Result<Vec<Write>, DecodeError> {
        let writes = decode_all(&self.writes)?;
        if writes.len() == self.count as usize {
            Ok(writes)
        } else {
            Err(DecodeError("a run's count does not match its writes".into()))
        }
    }
}

/// Consecutive entries, perhaps none, with the hashes that tie them to a certified head.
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
    pub fn first(&self) -> Seq {
        self.left.size() + 1
    }

    /// `first() - 1` if there are no entries.
    pub fn last(&self) -> Seq {
        self.left.size() + self.runs.iter().map(|run| u64::from(run.count)).sum::<u64>()
    }

    pub fn payload_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.writes.len()).sum()
    }

    /// The entries and the tree after them, if they are under the certificate's root and hold
    /// their payloads. The caller checks the certificate's signatures.
    pub fn open(&self) -> Result<(Vec<Entry>, Frontier), ProofError> {
        self.head.check_inclusion()?;
        let (mut entries, mut tree) = (Vec::new(), self.left.clone());
        for run in &self.runs {
            for write in run.decode().map_err(|_| ProofError::BadEntries)? {
                let entry = Entry { seq: tree.size() + 1, time: run.time, write };
                tree.push(entry.leaf());
                entries.push(entry);
            }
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
