//! A herd's writes, before their signatures are checked.
//!
//! Once the gateway holds plenty of a namespace's checked writes, checking another at once gains nothing.
//! So the rest wait here in order, and are checked as those get credit: in large groups, which cost less
//! than half as much, and at the leader's pace, not the herd's.

use crate::intake::Unchecked;
use keelway_format::NsId;
use std::collections::{BTreeMap, VecDeque};

/// Each is looked at on every poll. Any further herd is checked as it comes.
const NAMESPACES: usize = 64;

#[derive(Default)]
pub(crate) struct Deferred {
    herds: BTreeMap<NsId, VecDeque<Unchecked>>,
    bytes: usize,
}

impl Deferred {
    /// Whether a write to `ns` must wait here. `is_stocked` says whether the gateway holds plenty.
    pub fn takes(&self, ns: NsId, is_stocked: bool) -> bool {
        self.herds.contains_key(&ns) || (is_stocked && self.herds.len() < NAMESPACES)
    }

    pub fn push(&mut self, ns: NsId, write: Unchecked) {
        self.bytes += write.bytes;
        self.herds.entry(ns).or_default().push_back(write);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn namespaces(&self) -> Vec<NsId> {
        self.herds.keys().copied().collect()
    }

    pub fn pop(&mut self, ns: NsId) -> Option<Unchecked> {
        let herd = self.herds.get_mut(&ns)?;
        let write = herd.pop_front().expect("an empty herd is removed");
        self.bytes -= write.bytes;
        if herd.is_empty() {
            self.herds.remove(&ns);
        }
        Some(write)
    }
}
