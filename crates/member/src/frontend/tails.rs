//! The last entries of a busy committee's busy namespaces, whether or not anybody follows them here.
//!
//! A gateway that comes from another member, or returns after an election, lacks entries that this member has never
//! published. The disk has them only once the index does, which may be in a checkpoint. These need no proof of their own,
//! since a page that runs to a certified head is proved by the tree before it.

use crate::host::Host;
use crate::messages::batch::Batch;
use keelway_format::{Frontier, NsId, Page, Run, Seq, Statement};
use keelway_raft::{Index, Term};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A namespace is kept from its first section with this many bytes on.
const BUSY_BYTES: usize = 4 << 10;
/// Of the batches that the entries keep in memory.
const MOST_BYTES: usize = 16 << 20;
const KEPT_FOR: Duration = Duration::from_secs(2);

struct Section {
    run: Run,
    /// The tree after it.
    tree: Frontier,
}

/// One batch's part.
struct Kept {
    place: (Index, Term),
    at: Duration,
    bytes: usize,
    sections: BTreeMap<NsId, Section>,
}

#[derive(Default)]
pub(crate) struct Tails {
    /// A batch that is only checked may yet be cut.
    checked: VecDeque<Kept>,
    committed: VecDeque<Kept>,
    bytes: usize,
    /// When each namespace last had a busy section.
    busy: BTreeMap<NsId, Duration>,
}

impl Tails {
    /// Takes a batch that has just been checked, so that the tips stand just after it.
    pub fn checked(&mut self, statement: &Statement, batch: &Batch, host: &mut Host) {
        let (now, mut sections) = (host.now.elapsed, BTreeMap::new());
        for part @ (section, _) in batch.sections().filter(|(section, _)| section.accepted.count > 0) {
            if section.accepted.len as usize >= BUSY_BYTES {
                self.busy.insert(section.ns, now);
            }
            if self.busy.contains_key(&section.ns)
                && let Some(tip) =
                    host.spaces.tip(section.ns).filter(|tip| tip.log.size() + 1 == section.end())
            {
                sections
                    .insert(section.ns, Section { run: batch.entries(part), tree: tip.log.tree().clone() });
            }
        }
        if !sections.is_empty() {
            let place = (statement.index, statement.term);
            self.checked.retain(|kept| kept.place.0 < place.0);
            self.checked.push_back(Kept { place, at: now, bytes: batch.data.len(), sections });
        }
    }

    /// `term_at` is by the Raft log. Returns when to be called again.
    pub fn settle(
        &mut self,
        committed: Index,
        term_at: impl Fn(Index) -> Option<Term>,
        now: Duration,
    ) -> Option<Duration> {
        while let Some(kept) = self.checked.pop_front_if(|kept| kept.place.0 <= committed) {
            if term_at(kept.place.0) == Some(kept.place.1) {
                self.bytes += kept.bytes;
                self.committed.push_back(kept);
            }
        }
        while let Some(old) =
            self.committed.pop_front_if(|old| old.at + KEPT_FOR <= now || self.bytes > MOST_BYTES)
        {
            self.bytes -= old.bytes;
            self.busy.retain(|_, at| now < *at + KEPT_FOR);
        }
        self.committed.back().map(|last| last.at + KEPT_FOR)
    }

    /// One page from the entry `from`, which must begin a section, to the head of the empty page `end`.
    pub fn read(&self, from: Seq, end: &Page, max_bytes: usize) -> Option<Arc<Page>> {
        let sections = self.committed.iter().rev().filter_map(|kept| kept.sections.get(&end.head.item.ns));
        let (mut runs, mut size, mut bytes) = (Vec::new(), end.last(), 0);
        for Section { run, tree } in sections.skip_while(|section| section.tree.size() > end.last()) {
            if tree.size() != size || size + 1 < from || bytes > max_bytes {
                return None;
            } else if size + 1 == from {
                let runs = runs.into_iter().rev().map(keelway_feed::detached).collect();
                return Page::new(tree.clone(), runs, Vec::new(), end.head.clone());
            }
            (size, bytes) = (size - Seq::from(run.count), bytes + run.weight());
            runs.push(run);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Certificate, Certified, Hash, Head, Proof, Time};

    #[test]
    fn a_page_of_short_entries_is_bounded_by_what_they_count_for() {
        const EACH: u32 = 30_000;
        let (ns, root) = (NsId([1; 32]), Hash::default());
        let tree = |size: Seq| Frontier::new(size, vec![root; size.count_ones() as usize]).unwrap();
        let section = |nth: Seq| {
            let run = Run { time: Time(0), count: EACH, writes: vec![0; 8 * EACH as usize].into() };
            let sections = [(ns, Section { run, tree: tree(nth * Seq::from(EACH)) })].into();
            Kept { place: (nth, 1), at: Duration::ZERO, bytes: 0, sections }
        };
        let (tails, size) =
            (Tails { committed: (1..=6).map(section).collect(), ..Tails::default() }, 180_000);
        let statement = Statement { committee: Default::default(), generation: 0, term: 1, index: 6, root };
        let head = Certified {
            item: Head { ns, size, root, policy_hash: root, time: Time(0) },
            position: 0,
            proof: Proof { items: 1, siblings: Vec::new() },
            certificate: Arc::new(Certificate { statement, signatures: Vec::new() }),
        };
        let end = Page { left: tree(size), runs: Vec::new(), right: Vec::new(), head };
        let entries = |from, max_bytes| tails.read(from, &end, max_bytes).map(|page| page.entries());
        assert_eq!([4 << 20, 2 << 20].map(|max_bytes| entries(60_001, max_bytes)), [Some(120_000), None]);
        assert_eq!([4 << 20, usize::MAX].map(|max_bytes| entries(30_001, max_bytes)), [None; 2]);
    }
}
