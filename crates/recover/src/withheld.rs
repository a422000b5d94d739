//! What a recovered committee holds back from a frozen namespace, until its owners consent.
//!
//! A survivor cannot tell whether its last batches were saved, or whether a later leader gave their numbers to other
//! writes. So a seed takes them apart from the log. They get their own numbers and stamps just before the entry that
//! resumes the namespace, which [says](keelway_format::Body::kept) that its era begins with them.

use crate::Committed;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Era, Hash, NsId, Owners, Run, Seq, Setting, Time};
use std::collections::BTreeMap;

/// The most that a leader lets one namespace's uncommitted runs weigh. See [`Withheld::weight`].
pub const TAIL_BYTES: usize = 6 << 20;
/// The most that a tail and its handovers may weigh. They are one batch, which must fit a message.
const BYTES: usize = TAIL_BYTES + (1 << 20);
const SECTION_BYTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withheld {
    pub ns: NsId,
    /// Only a committee of this era acts on it. For any other, it is what a replaced replica has left for a plan.
    pub era: Era,
    /// The size of the frozen log.
    pub size: Seq,
    /// Its last entry that is not part of an atomic batch whose end is lost.
    pub kept: Seq,
    /// The entries after `size` that may have been saved.
    pub tail: Vec<Run>,
    /// The owners that the tail's last change of owners names. Only they can resume after it.
    pub successors: Option<Owners>,
    /// The lost changes that lead to the latest recovery commitment or closing time, and those that may undo what else
    /// they set. They are saved again just before the write that resumes the namespace, since no later entry can have
    /// their stamps.
    pub handovers: Vec<Run>,
    /// How the owners last left each field that a lost change sets.
    pub last_words: LastWords,
    /// The only commitments under which a takeover counts, if the log's own has been replaced.
    pub heirs: Option<Vec<Hash>>,
}

/// The last committed setting of each field with its stamp, and the last that may have followed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastWords(Vec<(Option<Time>, Setting)>);

impl LastWords {
    /// Of words with equal stamps, or with none, the one that comes last counts.
    pub fn of(words: impl IntoIterator<Item = (Option<Time>, Setting)>) -> Self {
        let mut all = Vec::from_iter(words);
        all.sort_by_key(|(stamp, _)| *stamp);
        let by_field = all.into_iter().map(|word| ((word.1.name(), word.0.is_some()), word));
        Self(BTreeMap::from_iter(by_field).into_values().collect())
    }

    /// What two plans know together.
    #[must_use]
    pub fn and(&self, later: Self) -> Self {
        Self::of(self.0.iter().cloned().chain(later.0))
    }

    /// Whether the owners may have given its field another value since `stamp`.
    pub fn overrule(&self, setting: &Setting, stamp: Time) -> bool {
        let is_later = |time: &Option<Time>| time.is_none_or(|time| time >= stamp);
        self.0.iter().any(|(time, last)| last.is_like(setting) && last != setting && is_later(time))
    }
}

impl Withheld {
    /// What a replica of `era` leaves of each namespace if it stops with these `unsettled` entries. `held` gives what
    /// its node withholds already. A tail takes the place of that only once the log has gone on, and keeps its bar.
    pub fn of_tails<'a>(
        era: Era,
        unsettled: impl IntoIterator<Item = Committed>,
        held: impl Fn(NsId) -> Option<&'a Self>,
    ) -> impl Iterator<Item = Self> {
        let mut tails = BTreeMap::<NsId, Self>::new();
        for Committed { ns, first, run, .. } in unsettled {
            let size = first.saturating_sub(1);
            tails.entry(ns).or_insert(Self { ns, era, size, kept: size, ..Self::default() }).tail.push(run);
        }
        tails.into_values().filter_map(move |mut tail| {
            let held = held(tail.ns);
            tail.heirs = held.and_then(|held| held.heirs.clone());
            tail.shorten();
            held.is_none_or(|held| held.size < tail.size).then_some(tail)
        })
    }

    /// What a run counts for in the batch that releases it.
    pub fn weight(run: &Run) -> usize {
        run.weight() + SECTION_BYTES
    }

    /// Drops the last of its tail, and then of its handovers, until they fit one batch.
    pub fn shorten(&mut self) {
        let mut room = Some(BYTES);
        let mut fits = |run: &Run| {
            room = room.and_then(|room| room.checked_sub(Self::weight(run)));
            room.is_some()
        };
        self.handovers.retain(&mut fits);
        self.tail.retain(fits);
    }

    pub fn tail_entries(&self) -> u64 {
        self.tail.iter().map(|run| u64::from(run.count)).sum()
    }

    /// The runs of its tail, each with its first number.
    pub fn numbered(&self) -> impl Iterator<Item = (Seq, &Run)> {
        self.tail.iter().scan(self.size.saturating_add(1), |next, run| {
            Some((std::mem::replace(next, next.saturating_add(run.count.into())), run))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.kept == self.size && self.tail.is_empty() && self.handovers.is_empty() && self.heirs.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_replica_leaves_its_tail_beside_an_earlier_bar_and_not_in_place_of_a_frozen_logs() {
        let (ns, run) = (NsId::default(), Run { time: Time(0), count: 1, writes: vec![0].into() });
        let left = |held: &Withheld| {
            let unsettled = Committed { ns, first: 6, run: run.clone(), old_through: 0 };
            Vec::from_iter(Withheld::of_tails(1, [unsettled], |_| Some(held)))
        };
        let bar = Withheld { era: 1, heirs: Some(vec![Hash([7; 32])]), ..Withheld::default() };
        assert_eq!(left(&bar), [Withheld { size: 5, kept: 5, tail: vec![run.clone()], ..bar.clone() }]);
        assert_eq!(left(&Withheld { size: 5, ..bar }), []);
    }
}
