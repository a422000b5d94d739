//! The window of the log that a replica holds in memory: a committed base, and the entries after it.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Config, Index, Member, StartId, Term};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry<M> {
    pub term: Term,
    /// The whole new configuration, in force once appended.
    #[borsh(bound(deserialize = "M: BorshDeserialize + Clone"))]
    pub config: Option<Box<Config<M>>>,
    /// Empty in Raft's own entries: a new leader's first, a rejoin or a change of members.
    pub data: Bytes,
}

impl<M: Member> Entry<M> {
    /// Roughly what it takes in memory or in a message.
    fn weight_bytes(&self) -> u64 {
        let members = self.config.as_ref().map_or(0, |config| config.members().count());
        (size_of::<Slot<M>>() + self.data.len() + members * (2 * size_of::<M>() + size_of::<StartId>()))
            as u64
    }
}

/// A committed position that the log starts after.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Base<M> {
    #[borsh(deserialize_with = "decode_base_index")]
    pub index: Index,
    pub term: Term,
    pub config: Config<M>,
}

fn decode_base_index(reader: &mut impl std::io::Read) -> std::io::Result<Index> {
    let index = Index::deserialize_reader(reader)?;
    if index <= crate::disk::MAX_BASE_INDEX { Ok(index) } else { Err(std::io::ErrorKind::InvalidData.into()) }
}

/// The base of an empty replica, which follows and votes but needs a catch-up.
impl<M> Default for Base<M> {
    fn default() -> Self {
        Self { index: 0, term: 0, config: Config::default() }
    }
}

#[derive(Clone, Debug)]
struct Slot<M> {
    entry: Entry<M>,
    /// The save that makes it durable.
    ticket: u64,
    /// The running total of weights, this one included.
    total_bytes: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Log<M> {
    base: Base<M>,
    base_total_bytes: u64,
    slots: VecDeque<Slot<M>>,
    /// The indexes of the held entries that carry a configuration, in order.
    configs: Vec<Index>,
}

impl<M: Member> Log<M> {
    pub fn new(base: Base<M>) -> Self {
        Self { base, base_total_bytes: 0, slots: VecDeque::new(), configs: Vec::new() }
    }

    pub fn base_index(&self) -> Index {
        self.base.index
    }

    pub fn last_index(&self) -> Index {
        self.base.index + self.slots.len() as Index
    }

    pub fn last_term(&self) -> Term {
        self.slots.back().map_or(self.base.term, |slot| slot.entry.term)
    }

    fn slot(&self, index: Index) -> Option<&Slot<M>> {
        self.slots.get(usize::try_from(index.checked_sub(self.base.index + 1)?).ok()?)
    }

    pub fn entry(&self, index: Index) -> Option<&Entry<M>> {
        self.slot(index).map(|slot| &slot.entry)
    }

    pub fn ticket(&self, index: Index) -> Option<u64> {
        self.slot(index).map(|slot| slot.ticket)
    }

    /// The term of a held entry, or of the base.
    pub fn term(&self, index: Index) -> Option<Term> {
        if index == self.base.index {
            Some(self.base.term)
        } else {
            self.entry(index).map(|entry| entry.term)
        }
    }

    /// The last position, at or before `index`, whose term is at most `term`. It may be the base.
    pub fn last_at_most(&self, index: Index, term: Term) -> Option<Index> {
        let found = self.base.index + self.slots.partition_point(|slot| slot.entry.term <= term) as Index;
        (index >= self.base.index && self.base.term <= term).then_some(found.min(index))
    }

    /// The weight of the held entries after `after`, up to and including `through`.
    pub fn bytes_between(&self, after: Index, through: Index) -> u64 {
        let total = |index: Index| {
            self.slot(index.min(self.last_index())).map_or(self.base_total_bytes, |slot| slot.total_bytes)
        };
        total(through).saturating_sub(total(after))
    }

    /// The entries after `after` and up to `through`: the first, and as many more as keep to `bytes`.
    pub fn part(&self, after: Index, through: Index, bytes: u64) -> Vec<Entry<M>> {
        let fits = |index: &Index| *index == after + 1 || self.bytes_between(after, *index) <= bytes;
        (after + 1..=through).take_while(fits).filter_map(|index| self.entry(index).cloned()).collect()
    }

    pub fn config(&self) -> &Config<M> {
        self.config_at(Index::MAX)
    }

    /// The configuration in force at `index`, or the base's if that is earlier.
    pub fn config_at(&self, index: Index) -> &Config<M> {
        let latest = self.configs.iter().rev().find(|at| **at <= index);
        latest.and_then(|at| self.entry(*at)?.config.as_deref()).unwrap_or(&self.base.config)
    }

    /// The configuration in force at `index`, and every later one.
    pub fn configs_since(&self, index: Index) -> impl Iterator<Item = &Config<M>> {
        let later = self.configs.iter().rev().take_while(move |at| **at > index);
        later.filter_map(|at| self.entry(*at)?.config.as_deref()).chain([self.config_at(index)])
    }

    /// The base that the log would have at `index`, or at the nearest position held.
    pub fn base_at(&self, index: Index) -> Base<M> {
        let index = index.clamp(self.base.index, self.last_index());
        Base {
            index,
            term: self.term(index).unwrap_or(self.base.term),
            config: self.config_at(index).clone(),
        }
    }

    pub fn push(&mut self, entry: Entry<M>, ticket: u64) {
        if entry.config.is_some() {
            self.configs.push(self.last_index() + 1);
        }
        let before = self.slots.back().map_or(self.base_total_bytes, |slot| slot.total_bytes);
        self.slots.push_back(Slot { total_bytes: before + entry.weight_bytes(), entry, ticket });
    }

    /// Drops the entries at or after `from`.
    pub fn cut(&mut self, from: Index) {
        self.slots.truncate(from.saturating_sub(self.base.index + 1) as usize);
        self.configs.retain(|at| *at < from);
    }

    /// Moves the base up to `index`, if that is a held entry.
    pub fn drop_through(&mut self, index: Index) {
        let Some(slot) = self.slot(index) else { return };
        self.base_total_bytes = slot.total_bytes;
        let base = self.base_at(index);
        self.slots.drain(..(index - self.base.index) as usize);
        self.configs.retain(|at| *at > index);
        self.base = base;
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(2 * self.slots.len());
        }
    }
}
