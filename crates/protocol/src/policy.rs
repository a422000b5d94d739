//! Fetching a namespace's policy entries, page by page. They are proved together at the end.

use crate::link::Fault;
use keelway_format::{Change, Entry, Hash, PolicyPage, Seq, Setting, next_policy_hash};
use keelway_log::Folded;
use std::time::Duration;

/// The most that is kept on trust before the proof: some 30 million granted keys.
const UNPROVED_BYTES: usize = 1 << 30;
const RESTARTS: u8 = 3;
/// A brief policy has all of its first so many entries.
const WHOLE_ENTRIES: usize = 1024;

/// What a fetch keeps of the entries. It proves them all.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Keep {
    #[default]
    All,
    /// See [`Question::BriefPolicy`](crate::Question::BriefPolicy).
    Brief,
    Resumptions,
    /// None, but their sum.
    Sum,
}

#[derive(Default)]
pub(crate) struct PolicyFetch {
    /// How long each page may take.
    pub timeout: Option<Duration>,
    /// Whether some of the pages came from an earlier connection, so that a mismatch blames no node.
    pub is_mixed: bool,
    keep: Keep,
    last: Seq,
    /// How often it has begun again.
    restarts: u8,
    entries: Vec<Entry>,
    /// It is empty unless it is what is kept.
    pub sum: Folded,
    hash: Hash,
    has_extension: bool,
    bytes: usize,
}

impl PolicyFetch {
    pub fn new(keep: Keep, timeout: Option<Duration>) -> Self {
        Self { keep, timeout, ..Self::default() }
    }

    pub fn start_over(&mut self) {
        *self = Self { restarts: self.restarts.saturating_add(1), ..Self::new(self.keep, self.timeout) };
    }

    /// Whether a page earns the next one its own time-out. Nodes that keep lying must not hold the caller for ever.
    pub fn earns_time(&self) -> bool {
        self.restarts <= RESTARTS
    }

    /// The number to ask from.
    pub fn next(&self) -> Seq {
        self.last + 1
    }

    pub fn keeps_sum(&self) -> bool {
        self.keep == Keep::Sum
    }

    fn take(&mut self, entry: &Entry) {
        self.last = entry.seq;
        if self.keeps_sum() {
            self.sum.add(entry);
            self.hash = self.sum.hash();
            // A trim adds nothing to the sum's memory.
            return self.bytes += if floor_of(entry).is_some() { 0 } else { entry.write.encoded_len() };
        }
        self.hash = next_policy_hash(&self.hash, &entry.leaf());
        let era = |entry: &Entry| entry.write.resumed_era();
        if self.keep == Keep::Resumptions && era(entry) <= self.entries.last().and_then(era) {
            return;
        }
        let extends = |change: &Change| change.settings().iter().any(|one| matches!(one, Setting::Extend(_)));
        self.has_extension |= entry.write.body.action.changes().iter().any(extends);
        let may_thin = self.keep == Keep::Brief && !self.has_extension && self.entries.len() > WHOLE_ENTRIES;
        let is_spent =
            |last: &mut Entry| floor_of(last).zip(floor_of(entry)).is_some_and(|(old, new)| old <= new);
        let spent = self.entries.pop_if(|last| may_thin && is_spent(last));
        self.bytes += entry.write.encoded_len();
        self.bytes -= spent.map_or(0, |spent| spent.write.encoded_len());
        self.entries.push(entry.clone());
    }

    /// Adds a page whose certificate's signatures are checked. After the last, gives the whole.
    pub fn add(&mut self, page: &PolicyPage) -> Result<Option<PolicyPage>, Fault> {
        page.head.check_inclusion().map_err(Fault::lie)?;
        for entry in &page.entries {
            if !(self.next()..=page.head.item.size).contains(&entry.seq) || self.bytes > UNPROVED_BYTES {
                return Err(Fault::lie("its policy entries are out of order or without end"));
            }
            if !entry.write.proves_its_kind() {
                return Err(Fault::lie("it passed a policy entry off as data"));
            }
            self.take(entry);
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

fn floor_of(entry: &Entry) -> Option<Seq> {
    let [Change::Trim { floor }] = entry.write.body.action.changes() else { return None };
    Some(entry.seq.min(*floor))
}
