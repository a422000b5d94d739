//! Entries that a node knows to be committed, and that its index does not hold yet.
//!
//! A node applies its journal's last seconds anew at each start, which takes a while, and a stopped node never does.
//! So backups, archives and holdings take these entries from the batches. A plan checks them like any others.

use crate::holdings::Local;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Certified, Frontier, Head, NsId, Run, Seq};
use keelway_store::Disk;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{RangeBounds, RangeInclusive};

/// Consecutive entries of one namespace, from one batch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Committed {
    pub ns: NsId,
    pub first: Seq,
    pub run: Run,
    /// The entries up to this number may be old uses of invitations.
    pub old_through: Seq,
}

#[derive(Clone, Debug, Default)]
pub struct Unapplied {
    entries: BTreeMap<NsId, BTreeMap<Seq, Committed>>,
    pub heads: UnfiledHeads,
    /// Whether the journal is damaged, so that batches may be missing between these.
    pub has_gaps: bool,
    /// The namespaces that the index has lost, so that these are all their entries.
    pub unindexed: BTreeSet<NsId>,
    /// The floors that the log has agreed for retentions.
    pub(crate) floors: BTreeMap<NsId, Seq>,
    pub tickets: Vec<keelway_format::Ticket>,
    /// In the order in which the batches record them. They are not checked.
    pub handovers: Vec<keelway_format::Handover>,
    /// See [`Note::Doubted`](crate::backup::Note::Doubted).
    pub(crate) doubted: Vec<keelway_format::Write>,
    /// The entries that may not be committed.
    pub unsettled: Vec<Committed>,
    /// The stamp of each committee's last batch that is committed, by its prefix and era.
    pub settled: BTreeMap<(keelway_format::Prefix, keelway_format::Era), keelway_format::Time>,
}

impl Unapplied {
    pub fn add(&mut self, entries: Committed) {
        self.entries.entry(entries.ns).or_default().insert(entries.first, entries);
    }

    /// Keeps entries that may not be committed. Their changes are also kept apart, since those matter under any number.
    pub fn add_doubted(&mut self, entries: &Committed) {
        self.unsettled.push(entries.clone());
        self.doubted.extend(entries.run.decode().into_iter().flatten().filter(crate::plan::is_repeated));
    }

    /// Adds those of the `doubted` that one of its heads proves, and returns how many entries the others have.
    pub fn add_certified(&mut self, disk: &Disk, doubted: Vec<Committed>) -> u64 {
        let mut left_out = 0;
        doubted.iter().for_each(|entries| self.add_doubted(entries));
        for (ns, mut doubted) in Self::from_iter(doubted).entries {
            let sure = self.entries.remove(&ns).unwrap_or_default();
            let legible = doubted.clone().into_iter().filter(|(_, one)| one.run.decode().is_ok());
            self.entries.insert(ns, legible.chain(sure.clone()).collect());
            let local = Local::read((&self.disk_for(ns, disk), self), ns);
            let head = local.ok().and_then(|local| local.unfiled_head);
            let proved = head.map_or(0, |head| head.item.size);
            let unproved =
                doubted.extract_if(.., |first, one| first.saturating_add(one.run.count.into()) > proved + 1);
            left_out += unproved.map(|(_, one)| u64::from(one.run.count)).sum::<u64>();
            self.entries.insert(ns, doubted.into_iter().chain(sure).collect());
        }
        left_out
    }

    /// The disk from which to read the entries of `ns` that come before these.
    pub(crate) fn disk_for<'a>(&self, ns: NsId, disk: &'a Disk) -> Cow<'a, Disk> {
        if self.unindexed.contains(&ns) { Cow::Owned(disk.without_index()) } else { Cow::Borrowed(disk) }
    }

    pub fn raise_floor(&mut self, ns: NsId, floor: Seq) {
        let highest = self.floors.entry(ns).or_default();
        *highest = floor.max(*highest);
    }

    /// By namespace, and then in order.
    pub fn within(&self, ids: impl RangeBounds<NsId>) -> impl Iterator<Item = &Committed> {
        self.entries.range(ids).flat_map(|(_, all)| all.values())
    }

    pub fn extract(&mut self, goes: impl Fn(NsId) -> bool) -> Vec<Committed> {
        self.entries.extract_if(.., |ns, _| goes(*ns)).flat_map(|(_, all)| all.into_values()).collect()
    }
}

impl FromIterator<Committed> for Unapplied {
    fn from_iter<I: IntoIterator<Item = Committed>>(all: I) -> Self {
        let mut unapplied = Self::default();
        all.into_iter().for_each(|entries| unapplied.add(entries));
        unapplied
    }
}

/// Certified heads that the journal has, and that the index may lack.
#[derive(Clone, Debug, Default)]
pub struct UnfiledHeads(BTreeMap<(NsId, Seq), Certified<Head>>);

impl UnfiledHeads {
    pub fn add(&mut self, head: Certified<Head>) {
        self.0.insert((head.item.ns, head.item.size), head);
    }

    pub fn all(&self) -> impl Iterator<Item = &Certified<Head>> {
        self.0.values()
    }

    /// The head of just this tree. A decree may have given the namespace another history since.
    pub fn of(&self, ns: NsId, tree: &Frontier) -> Option<&Certified<Head>> {
        self.0.get(&(ns, tree.size())).filter(|head| head.item.root == tree.root())
    }

    pub(crate) fn longest_within(&self, ns: NsId, size: Seq) -> Option<&Certified<Head>> {
        self.within(ns, 0..=size).next_back()
    }

    pub(crate) fn within(
        &self,
        ns: NsId,
        sizes: RangeInclusive<Seq>,
    ) -> impl DoubleEndedIterator<Item = &Certified<Head>> {
        self.0.range((ns, *sizes.start())..=(ns, *sizes.end())).map(|(_, head)| head)
    }
}
