//! Judges what readers saw: its order, its content and their right to it.

use crate::digest::Logged;
use crate::policy::Policy;
use crate::record::{Reading, View};
use crate::violation::Breach;
use keelway_format::{PublicKey, Seq};
use std::collections::BTreeMap;

/// The log's first entries, summed.
#[derive(Clone, Copy, Default)]
struct Sum {
    digests: u64,
    /// How many came whole, and are in the sum.
    whole: u64,
}

pub(crate) struct Readers<'a> {
    readings: &'a [Reading],
    /// The sums at the spans' edges, by number of entries. They are filled as the log passes.
    edges: Vec<(Seq, Sum)>,
    filled: usize,
    sum: Sum,
    /// For each key, the last entry that it was ever allowed to read. `Seq::MAX` while it still may.
    allowed_to: BTreeMap<Option<PublicKey>, Seq>,
}

impl<'a> Readers<'a> {
    pub fn new(readings: &'a [Reading]) -> Self {
        let spans = readings.iter().flat_map(|reading| &reading.spans);
        let mut edges: Vec<Seq> = spans.flat_map(|span| [span.first.saturating_sub(1), span.last]).collect();
        edges.sort_unstable();
        edges.dedup();
        Self {
            readings,
            edges: edges.into_iter().map(|edge| (edge, Sum::default())).collect(),
            filled: 0,
            sum: Sum::default(),
            allowed_to: readings.iter().map(|reading| (reading.key, 0)).collect(),
        }
    }

    /// `policy` is the one after `entry`.
    pub fn push(&mut self, entry: &Logged, policy: &Policy) {
        self.fill_below(entry.seq);
        if let Some(digest) = entry.digest {
            self.sum = Sum { digests: self.sum.digests.wrapping_add(digest.0), whole: self.sum.whole + 1 };
        }
        if entry.write.body.action.is_policy() {
            for (key, to) in &mut self.allowed_to {
                if policy.may_read(key.as_ref()) {
                    *to = Seq::MAX;
                } else if *to == Seq::MAX {
                    *to = entry.seq;
                }
            }
        }
    }

    /// Returns how many entries were read.
    pub fn judge(mut self, views: &[View], size: Seq, flag: &mut impl FnMut(Breach)) -> u64 {
        self.fill_below(Seq::MAX);
        let mut entries_read = 0;
        for reading in self.readings {
            let mut next = reading.from;
            for span in &reading.spans {
                match next {
                    Some(expected) if span.first > expected => {
                        flag(Breach::Gap { expected, got: span.first })
                    }
                    Some(expected) if span.first < expected => {
                        flag(Breach::Repeated { expected, got: span.first })
                    }
                    _ => {}
                }
                let count = span.last - span.first + 1;
                let (before, after) = (self.sum_at(span.first.saturating_sub(1)), self.sum_at(span.last));
                if span.last > size {
                    flag(Breach::LostRead { seq: span.last, size });
                } else if after.whole - before.whole == count
                    && after.digests.wrapping_sub(before.digests) != span.sum
                {
                    flag(Breach::Differs { first: span.first, last: span.last });
                }
                next = Some(span.last.saturating_add(1));
                entries_read += count;
            }
            if reading.last_data > self.allowed_to[&reading.key] {
                flag(Breach::Leaked { seq: reading.last_data });
            }
        }
        for &View { knew, told, .. } in views {
            if told < knew {
                flag(Breach::Backward { knew, told });
            }
            if told > size {
                flag(Breach::LostRead { seq: told, size });
            }
        }
        entries_read
    }

    fn fill_below(&mut self, seq: Seq) {
        while let Some((_, sum)) = self.edges.get_mut(self.filled).filter(|(edge, _)| *edge < seq) {
            *sum = self.sum;
            self.filled += 1;
        }
    }

    fn sum_at(&self, edge: Seq) -> Sum {
        self.edges[self.edges.partition_point(|(at, _)| *at < edge)].1
    }
}
