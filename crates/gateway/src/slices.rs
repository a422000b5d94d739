//! Cuts parts from a page, each of which proves itself under the page's own head.

use foldhash::HashMap;
use keelway_format::{Frontier, Hash, Page, Run, Seq, Subtree, leaf_hash, subtrees};

/// About what an [`Index`] takes for each entry.
pub(crate) const INDEX_BYTES_PER_ENTRY: usize = 192;

/// What it takes to cut a page without hashing it again.
pub(crate) struct Index {
    /// Where each entry ends in its run.
    ends: Vec<usize>,
    hashes: HashMap<Subtree, Hash>,
}

impl Index {
    /// None if the page is malformed. It is not checked: a false page gives false parts.
    pub fn of(page: &Page) -> Option<Self> {
        let (mut ends, mut added) = (Vec::new(), Vec::new());
        for run in &page.runs {
            let mut end = 0;
            for write in run.decode().ok()? {
                let index = page.left.size() + ends.len() as u64;
                added.push((Subtree { level: 0, index }, leaf_hash(index + 1, run.time, &write.hash())));
                end += write.encoded_len();
                ends.push(end);
            }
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

    /// The entries from `first` to `last`, which the page must hold.
    pub fn cut(&self, page: &Page, first: Seq, last: Seq) -> Option<Page> {
        let hashes =
            |from, to| subtrees(from, to).map(|one| self.hashes.get(&one).copied()).collect::<Option<_>>();
        let (from, until) = ((first - page.first()) as usize, (last - page.left.size()) as usize);
        let (mut runs, mut run_at) = (Vec::new(), 0);
        for run in &page.runs {
            let (from, until) = (from.max(run_at), until.min(run_at + run.count as usize));
            if from < until {
                let start = if from == run_at { 0 } else { self.ends[from - 1] };
                // A copy, since a part that waits for a slow reader is charged only for its own length.
                let writes = run.writes.get(start..self.ends[until - 1])?.to_vec().into();
                runs.push(Run { time: run.time, count: (until - from) as u32, writes });
            }
            run_at += run.count as usize;
        }
        let left = Frontier::new(first - 1, hashes(0, first - 1)?)?;
        Some(Page { left, runs, right: hashes(last, page.head.item.size)?, head: page.head.clone() })
    }
}
