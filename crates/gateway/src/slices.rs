//! Cuts parts from a page, each of which proves itself under the page's own head.

use foldhash::HashMap;
use keelway_format::{Frontier, Hash, Leaves, Page, Run, Seq, Subtree, subtrees};

/// About what an [`Index`] takes for each entry.
pub(crate) const INDEX_BYTES_PER_ENTRY: usize = 192;

/// What it takes to cut a page without hashing it again.
pub(crate) struct Index {
    /// Where each entry's write ends in its run.
    ends: Vec<usize>,
    hashes: HashMap<Subtree, Hash>,
}

impl Index {
    /// None if the page is malformed. It is not checked: a false page gives false parts.
    pub fn of(page: &Page) -> Option<Self> {
        let (mut ends, mut added) = (Vec::new(), Vec::new());
        for run in &page.runs {
            let mut end = 0;
            let (before, mut leaves) = (page.left.size() + ends.len() as u64, Leaves::default());
            for write in run.writes().ok()? {
                leaves.push(&write, write.hash());
                end += write.encoded_len();
                ends.resize(ends.len() + write.body.action.entries() as usize, end);
            }
            let places = (before..).map(|index| Subtree { level: 0, index });
            added.extend(places.zip(leaves.hashes(before + 1, run.time)));
        }
        added.extend(subtrees(page.last(), page.head.item.size).zip(page.right.iter().copied()));
        let (mut tree, mut hashes) = (page.left.clone(), HashMap::default());
        hashes.reserve(2 * added.len() + tree.hashes().len());
        hashes.extend(subtrees(0, tree.size()).zip(tree.hashes().iter().copied()));
        for (subtree, hash) in added {
            hashes.insert(subtree, hash);
            tree.push_subtree(subtree.level, hash, |larger, hash| _ = hashes.insert(larger, *hash));
        }
        Some(Self { ends, hashes })
    }

    /// The length of the write that holds entry `seq`. A cut there copies and hashes all of it, however little it keeps.
    pub fn write_bytes(&self, page: &Page, seq: Seq) -> usize {
        let (at, mut run_at) = ((seq - page.first()) as usize, 0);
        for run in &page.runs {
            let ends = &self.ends[run_at..][..run.count as usize];
            if let Some(end) = ends.get(at - run_at) {
                return end - ends[..ends.partition_point(|one| one < end)].last().unwrap_or(&0);
            }
            run_at += ends.len();
        }
        0
    }

    /// The entries from `first` to `last`, which the page must hold, and the rest of an atomic batch that they end in.
    pub fn cut(&self, page: &Page, first: Seq, last: Seq) -> Option<Page> {
        let hashes =
            |from, to| subtrees(from, to).map(|one| self.hashes.get(&one).copied()).collect::<Option<_>>();
        let (from, until) = ((first - page.first()) as usize, (last - page.left.size()) as usize);
        let (mut runs, mut run_at) = (Vec::new(), 0);
        for run in &page.runs {
            let (from, until) = (from.max(run_at), until.min(run_at + run.count as usize));
            if from < until {
                let ends = &self.ends[run_at..][..run.count as usize];
                let (first_end, end) = (self.ends[from], self.ends[until - 1]);
                let whole =
                    ends.partition_point(|one| *one < first_end)..ends.partition_point(|one| *one <= end);
                let start = whole.start.checked_sub(1).map_or(0, |before| ends[before]);
                // A copy, since a part that waits for a slow reader is charged only for its own length.
                let writes = run.writes.get(start..end)?.to_vec().into();
                let part = Run { time: run.time, count: whole.len() as u32, writes };
                runs.push(part.skip((from - run_at - whole.start) as u64).ok()?);
            }
            run_at += run.count as usize;
        }
        let last = first - 1 + runs.iter().map(|run| Seq::from(run.count)).sum::<Seq>();
        let left = Frontier::new(first - 1, hashes(0, first - 1)?)?;
        Some(Page { left, runs, right: hashes(last, page.head.item.size)?, head: page.head.clone() })
    }
}
