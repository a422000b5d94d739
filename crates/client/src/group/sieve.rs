//! Finds what a worker rejects in a batch, by giving it the halves.
//!
//! Each namespace's pieces stay in order, and all of them are given before anything newer is read.

use crate::app_reader::{AppBatch, Piece};
use keelway_format::NsId;
use std::collections::{BTreeSet, HashSet, VecDeque};

#[derive(Default)]
pub(super) struct Sieve {
    in_hand: Vec<Piece>,
    waiting: VecDeque<Vec<Piece>>,
}

impl Sieve {
    /// Takes what has been read. A write that was rejected before gets a batch of its own, after the other namespaces.
    pub fn push(&mut self, pieces: Vec<Piece>) {
        let (mut suspects, mut lone, mut first, mut last) =
            (HashSet::new(), Vec::new(), Vec::new(), Vec::new());
        for mut piece in pieces {
            if piece.tries > 0 {
                suspects.insert(piece.ns());
                last.extend(piece.cuts().first().map(|cut| piece.split_off(*cut)));
                lone.push(vec![piece]);
            } else if suspects.contains(&piece.ns()) {
                last.push(piece);
            } else {
                first.push(piece);
            }
        }
        self.waiting.extend([first].into_iter().chain(lone).chain([last]));
    }

    pub fn has_next(&self) -> bool {
        self.waiting.iter().any(|pieces| !pieces.is_empty())
    }

    pub fn next(&mut self) -> AppBatch {
        let mut waiting = std::iter::from_fn(|| self.waiting.pop_front());
        self.in_hand = waiting.find(|pieces| !pieces.is_empty()).unwrap_or_default();
        self.in_hand.iter().cloned().collect()
    }

    pub fn in_hand(&self) -> &[Piece] {
        &self.in_hand
    }

    /// The last batch is dealt with.
    pub fn accept(&mut self) {
        self.in_hand.clear();
    }

    /// Whether the last batch is only the notice of a dead letter, and has had the last of its `tries`.
    pub fn holds_spent_notice(&self, tries: u32) -> bool {
        matches!(&self.in_hand[..], [piece] if !piece.is_work() && piece.tries + 1 >= tries)
    }

    /// The last batch is rejected. Returns the one write or notice that is to blame, once that is known. No later piece
    /// of its namespace is given then.
    pub fn reject(&mut self) -> Option<Piece> {
        let mut first = std::mem::take(&mut self.in_hand);
        let namespaces = BTreeSet::from_iter(first.iter().map(Piece::ns));
        let second = match &mut first[..] {
            [] => return None,
            [piece] => match &piece.cuts()[..] {
                [] if piece.is_work() || piece.notice.is_some() => {
                    self.forget(piece.ns());
                    return first.pop();
                }
                // It only moves a place, so nothing in it is to blame.
                [] => Vec::new(),
                cuts => vec![piece.split_off(cuts[(cuts.len() - 1) / 2])],
            },
            pieces if namespaces.len() == 1 => {
                let half = pieces.len() / 2;
                first.split_off(half)
            }
            _ => {
                let middle = namespaces.iter().nth(namespaces.len() / 2);
                first.extract_if(.., |piece| Some(&piece.ns()) >= middle).collect()
            }
        };
        self.waiting.push_front(second);
        self.waiting.push_front(first);
        None
    }

    fn forget(&mut self, ns: NsId) {
        self.waiting.iter_mut().for_each(|pieces| pieces.retain(|piece| piece.ns() != ns));
    }
}
