//! Fetching a namespace's policy entries, page by page. They are proved together at the end.

use crate::link::Fault;
use keelway_format::{Entry, Hash, PolicyPage, Seq, next_policy_hash};
use std::time::Duration;

/// The most that is taken on trust before the proof: some 30 million granted keys.
const UNPROVED_BYTES: usize = 1 << 30;
const RESTARTS: u8 = 3;

#[derive(Default)]
pub(crate) struct PolicyFetch {
    /// How long each page may take.
    pub timeout: Option<Duration>,
    /// Whether some of the pages came from an earlier connection, so that a mismatch blames no node.
    pub is_mixed: bool,
    pub keeps_only_resumptions: bool,
    last: Seq,
    /// How often it has begun again.
    restarts: u8,
    entries: Vec<Entry>,
    hash: Hash,
    bytes: usize,
}

impl PolicyFetch {
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { timeout, ..Self::default() }
    }

    pub fn start_over(&mut self) {
        *self = Self {
            restarts: self.restarts.saturating_add(1),
            keeps_only_resumptions: self.keeps_only_resumptions,
            ..Self::new(self.timeout)
        };
    }

    /// Whether a page earns the next one its own time-out. Nodes that keep lying must not hold the caller for ever.
    pub fn earns_time(&self) -> bool {
        self.restarts <= RESTARTS
    }

    /// The number to ask from.
    pub fn next(&self) -> Seq {
        self.last + 1
    }

    /// Adds a page whose certificate's signatures are checked. After the last, gives the whole.
    pub fn add(&mut self, page: &PolicyPage) -> Result<Option<PolicyPage>, Fault> {
        page.head.check_inclusion().map_err(Fault::lie)?;
        for entry in &page.entries {
            self.bytes += entry.write.encoded_len();
            if !(self.next()..=page.head.item.size).contains(&entry.seq) || self.bytes > UNPROVED_BYTES {
                return Err(Fault::lie("its policy entries are out of order or without end"));
            }
            if !entry.write.proves_its_kind() {
                return Err(Fault::lie("it passed a policy entry off as data"));
            }
            self.hash = next_policy_hash(&self.hash, &entry.leaf());
            self.last = entry.seq;
            let era = |entry: &Entry| entry.write.resumed_era();
            if !self.keeps_only_resumptions || era(entry) > self.entries.last().and_then(era) {
                self.entries.push(entry.clone());
            }
        }
        if page.more && !page.entries.is_empty() {
            Ok(None)
        } else if self.hash == page.head.item.policy_hash {
            Ok(Some(PolicyPage {
                more: false,
                entries: std::mem::take(&mut self.entries),
                head: page.head.clone(),
            }))
        } else if self.is_mixed {
            self.start_over();
            Ok(None)
        } else {
            Err(Fault::lie("its policy entries do not match their certified head"))
        }
    }
}
