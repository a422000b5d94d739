//! The tree over one batch's items, and proofs that some items are in it.
//!
//! Neighbours are paired level by level and an odd node moves up unchanged, which is RFC 6962's
//! shape. One proof serves any number of items, and holds only the hashes that they don't imply.

use crate::ids::Hash;
use crate::merkle::{node_hash, parents};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug)]
pub struct ItemTree {
    /// Leaves first. The last level has one hash, unless there are no items.
    levels: Vec<Vec<Hash>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// How many items the batch has.
    pub items: u32,
    /// Lowest level first, then left to right.
    pub siblings: Vec<Hash>,
}

impl ItemTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let mut up = parents(level);
            up.extend(level.as_chunks::<2>().1);
            levels.push(up);
        }
        Self { levels }
    }

    /// How many items the batch has.
    pub fn items(&self) -> u32 {
        self.levels[0].len() as u32
    }

    /// Zero for a batch with no items.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// `positions` must be ascending and within the tree.
    pub fn prove(&self, positions: impl IntoIterator<Item = u32>) -> Proof {
        let items = self.items();
        let mut siblings = Vec::new();
        let known = positions.into_iter().map(|at| (at, ())).collect();
        let record = |level: usize, at: u32| {
            siblings.push(self.levels[level][at as usize]);
            Some(())
        };
        climb(items, known, record, |(), ()| ());
        Proof { items, siblings }
    }
}

impl Proof {
    /// The root that these leaves, at these ascending positions, lead to.
    pub fn root(&self, leaves: Vec<(u32, Hash)>) -> Option<Hash> {
        if !leaves.is_sorted_by(|a, b| a.0 < b.0) || leaves.last()?.0 >= self.items {
            return None;
        }
        let mut siblings = self.siblings.iter().copied();
        let root = climb(self.items, leaves, |_, _| siblings.next(), node_hash)?;
        siblings.next().is_none().then_some(root)
    }

    /// The proof of the leaf at `position` alone, cut from this proof of all of `leaves`.
    pub fn narrow(&self, leaves: impl Iterator<Item = (u32, Hash)>, position: u32) -> Option<Self> {
        let (mut given, mut siblings) = (self.siblings.iter(), Vec::new());
        let known = leaves.map(|(at, leaf)| (at, (leaf, at == position))).collect();
        let join = |&(left, on_left): &(Hash, bool), &(right, on_right): &(Hash, bool)| {
            siblings.extend((on_left != on_right).then_some(if on_left { right } else { left }));
            (node_hash(&left, &right), on_left || on_right)
        };
        let (_, found) = climb(self.items, known, |_, _| Some((*given.next()?, false)), join)?;
        found.then_some(Self { items: self.items, siblings })
    }
}

/// Walks from the known leaves to the root, asking `sibling` for each node that they don't imply.
fn climb<T: Copy>(
    mut width: u32,
    mut known: Vec<(u32, T)>,
    mut sibling: impl FnMut(usize, u32) -> Option<T>,
    mut join: impl FnMut(&T, &T) -> T,
) -> Option<T> {
    let mut level = 0;
    while width > 1 {
        let (mut read, mut written) = (0, 0);
        while let Some(&(at, node)) = known.get(read) {
            read += 1;
            let parent = match known.get(read) {
                _ if at % 2 == 1 => join(&sibling(level, at - 1)?, &node),
                _ if at + 1 == width => node,
                Some((next, right)) if *next == at + 1 => {
                    read += 1;
                    join(&node, right)
                }
                _ => join(&node, &sibling(level, at + 1)?),
            };
            known[written] = (at / 2, parent);
            written += 1;
        }
        known.truncate(written);
        (width, level) = (width.div_ceil(2), level + 1);
    }
    known.first().map(|top| top.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::Frontier;

    #[test]
    fn every_subset_of_every_small_tree_is_proved_and_no_other_leaf_is() {
        for size in 1..=9u32 {
            let leaves: Vec<Hash> = (0..size).map(|i| Hash([i as u8 + 1; 32])).collect();
            let tree = ItemTree::new(leaves.clone());
            let mut frontier = Frontier::default();
            leaves.iter().for_each(|leaf| frontier.push(*leaf));
            assert_eq!(tree.root(), frontier.root());
            for subset in 1..1u32 << size {
                let positions = || (0..size).filter(|at| subset >> at & 1 == 1);
                let proof = tree.prove(positions());
                let mut shown: Vec<_> = positions().map(|at| (at, leaves[at as usize])).collect();
                assert_eq!(proof.root(shown.clone()), Some(tree.root()));
                for at in positions() {
                    assert_eq!(proof.narrow(shown.iter().copied(), at), Some(tree.prove([at])));
                }
                shown[0].1 = Hash::default();
                assert_ne!(proof.root(shown), Some(tree.root()));
            }
        }
    }
}
