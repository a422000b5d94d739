//! Fetching a namespace's policy entries, page by page. They are proved together at the end.

use crate::link::Fault;
use keelway_format::{Entry, Hash, PolicyPage, Seq, next_policy_hash};

/// The most that is taken on trust before the proof: some 30 million granted keys.
const UNPROVED_BYTES: usize = 1 << 30;

#[derive(Default)]
pub(crate) struct PolicyFetch {
    entries: Vec<Entry>,
    hash: Hash,
    bytes: usize,
}

impl PolicyFetch {
    /// The number to ask from.
    pub fn next(&self) -> Seq {
        self.entries.last().map_or(1, |entry| entry.seq + 1)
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
            self.entries.push(entry.clone());
        }
        if page.more && !page.entries.is_empty() {
            Ok(None)
        } else if self.hash == page.head.item.policy_hash {
            Ok(Some(PolicyPage {
                more: false,
                entries: std::mem::take(&mut self.entries),
                head: page.head.clone(),
            }))
        } else {
            Err(Fault::lie("its policy entries do not match their certified head"))
        }
    }
}
