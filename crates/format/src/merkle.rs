//! A namespace's RFC 6962 Merkle tree, held as its right edge.

use crate::codec::invalid;
use crate::ids::{Domain, Hash, Seq, Time};
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use std::{io, ops::Range};

/// The leaf of a write that is no atomic batch. [`Write::leaf`] serves for any.
pub fn leaf_hash(seq: Seq, time: Time, write: &Hash) -> Hash {
    Hash::of(Domain::Leaf, &(seq, time, write))
}

/// All that the leaves of some consecutive writes need of them.
#[derive(Clone, Debug, Default)]
pub struct Leaves {
    writes: Vec<Hash>,
    /// Which of those are atomic batches, with the places of their entries.
    batches: Vec<(usize, Range<u32>)>,
    entries: usize,
}

impl Leaves {
    pub fn with_capacity(writes: usize) -> Self {
        Self { writes: Vec::with_capacity(writes), ..Self::default() }
    }

    /// `hash` is the write's.
    #[inline]
    pub fn push(&mut self, write: &Write, hash: Hash) {
        if let Some(batch) = write.body.action.atomic() {
            self.batches.push((self.writes.len(), batch.places()));
        }
        self.entries += write.body.action.entries() as usize;
        self.writes.push(hash);
    }

    pub fn writes(&self) -> usize {
        self.writes.len()
    }

    pub fn entries(&self) -> Seq {
        self.entries as Seq
    }

    /// Each write's hash, with the number of its first entry.
    pub fn numbered(&self, first: Seq) -> impl ExactSizeIterator<Item = (Seq, Hash)> {
        let (mut next, mut batches) = (first, self.batches.iter().peekable());
        self.writes.iter().enumerate().map(move |(at, hash)| {
            let seq = next;
            next += batches.next_if(|(batch, _)| *batch == at).map_or(1, |(_, places)| places.len() as Seq);
            (seq, *hash)
        })
    }

    /// Each entry's leaf.
    pub fn hashes(&self, first: Seq, time: Time) -> Vec<Hash> {
        let of_singles = |first: Seq, writes: &[Hash]| {
            Hash::of_each(
                Domain::Leaf,
                writes.iter().enumerate().map(|(at, one)| (first + at as Seq, time, one)),
            )
        };
        if self.batches.is_empty() {
            return of_singles(first, &self.writes);
        }
        let (mut leaves, mut done) = (Vec::with_capacity(self.entries + 1), 0);
        for (at, places) in &self.batches {
            leaves.extend(of_singles(first + leaves.len() as Seq, &self.writes[done..*at]));
            let (first, write) = (first + leaves.len() as Seq, &self.writes[*at]);
            let entries =
                places.clone().map(|index| (first + Seq::from(index - places.start), time, write, index));
            leaves.extend(Hash::of_each(Domain::BatchLeaf, entries));
            done = at + 1;
        }
        leaves.extend(of_singles(first + leaves.len() as Seq, &self.writes[done..]));
        leaves
    }
}

/// Adds a policy entry's leaf to the running hash of policy entries, which starts at zero.
pub fn next_policy_hash(previous: &Hash, leaf: &Hash) -> Hash {
    Hash::of(Domain::PolicyChain, &(previous, leaf))
}

pub(crate) fn node_hash(left: &Hash, right: &Hash) -> Hash {
    Hash::of(Domain::Node, &(left, right))
}

/// The parent of each pair. An odd node is left out.
pub(crate) fn parents(nodes: &[Hash]) -> Vec<Hash> {
    Hash::of_each(Domain::Node, nodes.as_chunks().0.iter().map(|[left, right]| (left, right)))
}

/// The perfect subtree over the leaves `index << level .. (index + 1) << level`, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subtree {
    pub level: u8,
    pub index: u64,
}

/// The fewest perfect subtrees that cover the leaves `from..to`, counted from 0, left to right.
pub fn subtrees(mut from: u64, to: u64) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = to.checked_sub(from)?.checked_ilog2()?.min(from.trailing_zeros());
        let subtree = Subtree { level: level as u8, index: from >> level };
        from += 1 << level;
        Some(subtree)
    })
}

/// The hashes of `subtrees(0, size)`: enough to compute the root and to append.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    size: u64,
    hashes: Vec<Hash>,
}

impl Frontier {
    /// Keeps sums of sizes from overflowing.
    const MAX_SIZE: u64 = 1 << 62;

    pub fn new(size: u64, hashes: Vec<Hash>) -> Option<Self> {
        (size < Self::MAX_SIZE && hashes.len() == size.count_ones() as usize).then_some(Self { size, hashes })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub fn push(&mut self, leaf: Hash) {
        self.push_subtree(0, leaf, |_, _| {});
    }

    /// Appends a perfect subtree, and shows `completed` each larger one that this completes.
    /// The size must be a multiple of `1 << level`.
    pub fn push_subtree(&mut self, level: u8, mut hash: Hash, mut completed: impl FnMut(Subtree, &Hash)) {
        assert!(self.size.trailing_zeros() >= level.into(), "a subtree starts at a multiple of its size");
        let mut subtree = Subtree { level, index: self.size >> level };
        self.size += 1 << level;
        while subtree.index % 2 == 1 {
            hash = node_hash(&self.hashes.pop().expect("one hash for each set bit"), &hash);
            subtree = Subtree { level: subtree.level + 1, index: subtree.index / 2 };
            completed(subtree, &hash);
        }
        self.hashes.push(hash);
    }

    /// Appends these writes' entries, which have one time, a level at a time. It shows `completed` each subtree
    /// above the leaves that this completes.
    pub fn extend(&mut self, time: Time, writes: &Leaves, mut completed: impl FnMut(Subtree, &Hash)) {
        let before = self.size;
        let (mut nodes, mut level, mut edge) = (writes.hashes(before + 1, time), 0, Vec::new());
        if nodes.len() < crate::hashes::FEW {
            return nodes.into_iter().for_each(|leaf| self.push_subtree(0, leaf, &mut completed));
        }
        while !nodes.is_empty() {
            if before >> level & 1 == 1 {
                nodes.insert(0, self.hashes.pop().expect("one hash for each set bit"));
            }
            edge.extend(nodes.as_chunks::<2>().1);
            (nodes, level) = (parents(&nodes), level + 1);
            (before >> level..)
                .zip(&nodes)
                .for_each(|(index, hash)| completed(Subtree { level, index }, hash));
        }
        edge.reverse();
        self.hashes.append(&mut edge);
        self.size += writes.entries();
    }

    pub fn root(&self) -> Hash {
        let root = self.hashes.iter().copied().rev().reduce(|right, left| node_hash(&left, &right));
        root.unwrap_or_else(|| Hash(Sha256::digest([]).into()))
    }

    /// The root at `size` leaves, given the hashes of `subtrees(self.size(), size)`.
    pub fn root_at(&self, size: u64, right: &[Hash]) -> Option<Hash> {
        if size < self.size || subtrees(self.size, size).count() != right.len() {
            return None;
        }
        let mut whole = self.clone();
        for (subtree, hash) in subtrees(self.size, size).zip(right) {
            whole.push_subtree(subtree.level, *hash, |_, _| {});
        }
        Some(whole.root())
    }
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (size, hashes) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(size, hashes).ok_or_else(|| invalid("a tree's edge does not fit its size"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RFC 6962's own recursive definition.
    fn naive_root(leaves: &[Hash]) -> Hash {
        match leaves {
            [leaf] => *leaf,
            _ => {
                let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
                node_hash(&naive_root(left), &naive_root(right))
            }
        }
    }

    #[test]
    fn a_tree_grows_alike_by_runs_and_by_single_entries() {
        let writes = Vec::from_iter((0..90).map(|byte| Hash([byte; 32])));
        let (mut by_runs, mut singly) = (Frontier::default(), Frontier::default());
        for run in (0..90).map(|len| &writes[..len]) {
            let [mut shown, mut expected] = [(); 2].map(|()| std::collections::BTreeMap::new());
            let leaves = Leaves { writes: run.to_vec(), batches: Vec::new(), entries: run.len() };
            by_runs.extend(Time(5), &leaves, |subtree, hash| _ = shown.insert(subtree, *hash));
            for write in run {
                let leaf = leaf_hash(singly.size + 1, Time(5), write);
                singly.push_subtree(0, leaf, |subtree, hash| _ = expected.insert(subtree, *hash));
            }
            assert_eq!((&by_runs, shown), (&singly, expected));
        }
    }

    #[test]
    fn every_cut_of_every_small_tree_gives_the_naive_root() {
        let leaves: Vec<Hash> = (0..70).map(|seq| leaf_hash(seq, Time(0), &Hash::default())).collect();
        let hash_of = |s: Subtree| naive_root(&leaves[(s.index << s.level) as usize..][..1 << s.level]);
        let mut frontier = Frontier::default();
        for (cut, leaf) in leaves.iter().enumerate() {
            for size in cut + 1..=leaves.len() {
                let right: Vec<Hash> = subtrees(cut as u64, size as u64).map(hash_of).collect();
                assert_eq!(frontier.root_at(size as u64, &right), Some(naive_root(&leaves[..size])));
                assert_eq!(frontier.root_at(size as u64, &right[1..]), None);
            }
            frontier.push_subtree(0, *leaf, |subtree, hash| assert_eq!(*hash, hash_of(subtree)));
        }
    }
}
