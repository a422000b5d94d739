//! Reading entries, and the hashes that prove them.
//!
//! The index holds the hash of every subtree of 64 leaves or more, which costs about a byte an
//! entry. A page needs smaller ones only at its two ends, and computes them from the entries there.
//! The leaves of long entries are stored too, so that this stays cheap.

use crate::extent;
use crate::rows::{self, Key, Kind, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Result, StoreError, View};
use keelway_format::limits::{LEAST_ENTRY_BYTES, PAGE_BYTES};
use keelway_format::{Frontier, Hash, NsId, Run, Seq, Subtree, decode, subtrees};
use std::collections::BTreeMap;

/// Subtrees of this level and higher are stored.
pub const TILE_LEVEL: u8 = 6;

/// A subtree's end and level. Subtrees are completed in this order.
pub(crate) type TileKey = (Seq, u8);

pub(crate) fn tile_key(subtree: Subtree) -> TileKey {
    ((subtree.index + 1) << subtree.level, subtree.level)
}

/// A page without its head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub left: Frontier,
    pub runs: Vec<Run>,
    pub right: Vec<Hash>,
}

/// The entries from `from` on, with their proof under `head`, which the index must have reached.
/// Stops at `limit` entries, at [`PAGE_BYTES`] or at the head, but only where an atomic batch ends.
pub fn read(disk: &Disk, ns: NsId, from: Seq, limit: u32, head: &Frontier) -> Result<Slice> {
    read_within(disk, ns, from, (limit, PAGE_BYTES), head)
}

/// As [`read`], for a page that stops at `max_bytes`.
pub fn read_within(
    disk: &Disk,
    ns: NsId,
    from: Seq,
    (limit, max_bytes): (u32, usize),
    head: &Frontier,
) -> Result<Slice> {
    Reader::with(disk, ns, |reader| {
        reader.check_holds(from, head.size())?;
        let to = head.size().min(from - 1 + Seq::from(limit));
        let runs = reader.runs(from, to, max_bytes)?;
        let last = from - 1 + runs.iter().map(|run| Seq::from(run.count)).sum::<Seq>();
        reader.know(head);
        let right = subtrees(last, head.size()).map(|subtree| reader.hash(subtree)).collect::<Result<_>>()?;
        Ok(Slice { left: reader.tree(from - 1)?, runs, right })
    })
}

/// The entries `from..=to`, with no proof. Ends early with the write that reaches `max_bytes`, and late if `to` is
/// inside an atomic batch.
pub fn read_runs(disk: &Disk, ns: NsId, from: Seq, to: Seq, max_bytes: usize) -> Result<Vec<Run>> {
    Reader::with(disk, ns, |reader| {
        reader.check_holds(from, to)?;
        reader.runs(from, to, max_bytes.max(1))
    })
}

/// The last entry that shares a checksum with entry `seq`.
pub fn run_end(disk: &Disk, ns: NsId, seq: Seq) -> Result<Seq> {
    Reader::with(disk, ns, |reader| {
        let mut end = None;
        extent::visit_from(reader.view, reader.summary, seq, |extent| {
            end = Some(extent.last());
            Ok(go_on_if(false))
        })?;
        end.ok_or_else(|| reader.lost("entries"))
    })
}

/// The tree of the first `size` entries, which must include all that were trimmed.
pub fn tree_at(disk: &Disk, ns: NsId, size: Seq) -> Result<Frontier> {
    Reader::with(disk, ns, |reader| {
        reader.check_holds(size.saturating_add(1), size)?;
        reader.tree(size)
    })
}

pub(crate) struct Reader<'a> {
    disk: &'a Disk,
    pub view: &'a dyn View,
    ns: NsId,
    pub summary: &'a Summary,
    known: BTreeMap<TileKey, Hash>,
}

impl<'a> Reader<'a> {
    pub fn new(disk: &'a Disk, view: &'a dyn View, ns: NsId, summary: &'a Summary) -> Self {
        let mut reader = Self { disk, view, ns, summary, known: BTreeMap::new() };
        reader.know(&summary.trimmed);
        reader.know(&summary.tree);
        reader
    }

    pub fn with<T>(disk: &Disk, ns: NsId, read: impl Fn(&mut Reader) -> Result<T>) -> Result<T> {
        extent::with_view(disk, |view| read(&mut Reader::new(disk, view, ns, &Summary::read(view, ns)?)))
    }

    pub fn check_holds(&self, from: Seq, to: Seq) -> Result<()> {
        let floor = self.summary.trimmed.size() + 1;
        if from == 0 || from - 1 > to || to > self.summary.tree.size() {
            Err(StoreError::Absent(format!("entries {from} to {to} of namespace {}", self.ns)))
        } else if from < floor {
            Err(StoreError::Trimmed { floor })
        } else {
            Ok(())
        }
    }

    fn lost(&self, what: &str) -> StoreError {
        StoreError::Damaged(format!("the index has lost {what} of namespace {}", self.ns))
    }

    fn runs(&self, from: Seq, to: Seq, max_bytes: usize) -> Result<Vec<Run>> {
        if from > to {
            return Ok(Vec::new());
        }
        let to = to.min(from.saturating_add((max_bytes / LEAST_ENTRY_BYTES) as Seq));
        let (mut extents, mut next, mut bytes) = (Vec::new(), from, 0);
        extent::visit_from(self.view, self.summary, from, |extent| {
            if extent.first > next {
                return Err(self.lost("entries"));
            }
            // How much of the first extent lies before `from` is not known until it is read.
            bytes += if extent.first < from { 0 } else { extent.len as usize };
            next = extent.last() + 1;
            extents.push(*extent);
            Ok(go_on_if(next <= to && bytes < max_bytes))
        })?;
        let mut before = from - extents.first().ok_or_else(|| self.lost("entries"))?.first;
        let (mut runs, mut count, mut bytes) = (Vec::with_capacity(extents.len()), to - from + 1, max_bytes);
        for run in extent::read_all(self.disk, &extents)? {
            let run = run.skip(std::mem::take(&mut before))?.take(count, bytes)?;
            (count, bytes) = (count.saturating_sub(run.count.into()), bytes.saturating_sub(run.writes.len()));
            runs.push(run);
            if bytes == 0 {
                break;
            }
        }
        Ok(runs)
    }

    /// The tree of the first `size` entries, which include all that were trimmed.
    pub fn tree(&mut self, size: Seq) -> Result<Frontier> {
        let hashes = subtrees(0, size).map(|subtree| self.hash(subtree)).collect::<Result<_>>()?;
        Ok(Frontier::new(size, hashes).expect("one hash for each subtree"))
    }

    fn know(&mut self, tree: &Frontier) {
        self.known.extend(subtrees(0, tree.size()).map(tile_key).zip(tree.hashes().iter().copied()));
    }

    pub fn hash(&mut self, subtree: Subtree) -> Result<Hash> {
        let key @ (end, level) = tile_key(subtree);
        if !self.known.contains_key(&key) {
            if level >= TILE_LEVEL { self.load_tiles(key, key) } else { self.compute_tile(end) }?;
        }
        self.known.get(&key).copied().ok_or_else(|| self.lost("hashes"))
    }

    fn load_tiles(&mut self, (end, level): TileKey, last: TileKey) -> Result<()> {
        let Some(shelf) = self.summary.shelf else { return Ok(()) };
        let key = Key::shelf(shelf, Kind::Tiles);
        rows::scan(self.view, key.clone().number(end).bytes(&[level]), key.last(), |_, row| {
            let tiles: Vec<(TileKey, Hash)> = decode(row)?;
            self.known.extend(tiles.iter().copied());
            Ok(go_on_if(tiles.last().is_some_and(|(key, _)| *key < last)))
        })
    }

    /// Computes every subtree inside the tile that holds entry `seq`, as far as there are entries.
    fn compute_tile(&mut self, seq: Seq) -> Result<()> {
        let start = (seq - 1) >> TILE_LEVEL << TILE_LEVEL;
        let end = self.summary.tree.size().min(start + (1 << TILE_LEVEL));
        let mut tree = self.tree(start.max(self.summary.trimmed.size()))?;
        self.load_tiles((tree.size() + 1, 0), (end, 0))?;
        for seq in tree.size() + 1..=end {
            if !self.known.contains_key(&(seq, 0)) {
                let next_known = (seq..=end).find(|seq| self.known.contains_key(&(*seq, 0)));
                self.compute_leaves(seq, next_known.map_or(end, |next| next - 1))?;
            }
            let leaf = self.known.get(&(seq, 0)).copied().ok_or_else(|| self.lost("entries"))?;
            tree.push_subtree(0, leaf, |subtree, hash| {
                self.known.insert(tile_key(subtree), *hash);
            });
        }
        Ok(())
    }

    /// Computes the leaves `from..=to`, or a page of them.
    fn compute_leaves(&mut self, from: Seq, to: Seq) -> Result<()> {
        let mut next = from;
        for run in self.runs(from, to, PAGE_BYTES)? {
            let leaves = (next..=to).map(|seq| (seq, 0)).zip(run.leaves(next)?);
            self.known.extend(leaves);
            next += Seq::from(run.count);
        }
        Ok(())
    }
}
