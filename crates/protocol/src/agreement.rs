//! Whether so many answers have contradicted the client that it is no longer one node's fault.

use crate::nodes::Nodes;
use std::ops::RangeInclusive;

/// It takes an answer for each known node, within these bounds.
const ANSWERS: RangeInclusive<usize> = 2..=3;

#[derive(Default)]
pub(crate) struct Agreement {
    answers: usize,
    first: String,
    is_shared: bool,
}

impl Agreement {
    /// Counts the current node's answer. One URL is enough only if the client has no other way.
    pub fn is_reached_with(&mut self, nodes: &Nodes) -> bool {
        if self.answers == 0 {
            self.first = nodes.current().into();
        }
        self.answers += 1;
        self.is_shared |= nodes.current() != self.first;
        self.answers >= nodes.count().clamp(*ANSWERS.start(), *ANSWERS.end())
            && (self.is_shared || nodes.is_only_way())
    }
}
