//! What a node holds in a range of IDs, as one hash.
//!
//! A backup gives the same hash if it holds the same. So a plan knows whether it has heard all that a node could
//! tell it, and no entry need leave the node for that.

use crate::backup::Entries;
use crate::unapplied::{Committed, Unapplied};
use crate::withheld::Withheld;
use borsh::BorshSerialize;
use keelway_format::{Certified, Era, Hash, Hashed, Head, NsId, Prefix, PrefixMap, Seq, Time};
use keelway_log::{Folded, Log};
use keelway_marks::rule;
use keelway_store::{self as store, Disk, Folding, StoreError, Stored};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const LISTED_AT_ONCE: usize = 2048;

/// The IDs under one prefix, less those under some longer ones.
#[derive(Clone, Debug)]
pub struct Range {
    pub prefix: Prefix,
    keeps: PrefixMap<()>,
}

impl Range {
    pub fn new(prefix: Prefix, keeps: &[Prefix]) -> Self {
        Self { prefix, keeps: keeps.iter().map(|keep| (*keep, ())).collect() }
    }

    pub fn holds(&self, ns: NsId) -> bool {
        self.prefix.covers(ns) && self.keeps.longest(ns).is_none()
    }

    /// Some of the node's namespaces in this range, from `from` on, and where to go on.
    pub fn list(&self, node: (&Disk, &Unapplied), from: NsId) -> Result<Listed, StoreError> {
        self.list_up_to(LISTED_AT_ONCE, node, from)
    }

    pub(crate) fn list_up_to(
        &self,
        limit: usize,
        (disk, unapplied): (&Disk, &Unapplied),
        from: NsId,
    ) -> Result<Listed, StoreError> {
        let (first, last) = self.prefix.ids().into_inner();
        let (sizes, next) = store::list(disk, from.max(first)..=last, Time(0), limit)?;
        let growing = unapplied.within(from..).map(|entries| entries.ns);
        let growing = growing.take_while(|ns| next.is_none_or(|next| *ns < next));
        let all = BTreeSet::from_iter(sizes.into_iter().map(|(ns, _)| ns).chain(growing));
        Ok((all.into_iter().filter(|ns| self.holds(*ns)).collect(), next))
    }
}

type Listed = (Vec<NsId>, Option<NsId>);

/// A node's copy of one namespace, as far as it knows that to be committed.
pub(crate) struct Local {
    /// It lacks its policy if that is damaged.
    pub log: Log,
    pub is_damaged: bool,
    /// How many of the entries the index holds, and the rest of them.
    pub indexed: Seq,
    pub later: VecDeque<Entries>,
    /// Those behind a batch that the journal has lost. The log does not count them.
    pub overhang: Vec<Entries>,
    /// The longest of its heads that is in the journal.
    pub unfiled_head: Option<Certified<Head>>,
}

impl Local {
    pub fn read(node: (&Disk, &Unapplied), ns: NsId) -> Result<Self, StoreError> {
        Self::of(node, ns, Folding::new(ns))
    }

    /// The same, with as much of its policy as has been read.
    pub fn of(
        (disk, unapplied): (&Disk, &Unapplied),
        ns: NsId,
        read: Folding<Folded>,
    ) -> Result<Self, StoreError> {
        let (stored, is_damaged) = match read.load_all(disk, Default::default()) {
            Err(StoreError::Damaged(_)) => (
                Stored { tree: store::tree_at(disk, ns, store::size(disk, ns)?)?, ..Stored::default() },
                true,
            ),
            stored => (stored?, false),
        };
        // The network matters only to a log that judges writes.
        let mut log = Log::of(NsId::default(), ns, stored.tree, stored.policy);
        let (indexed, mut later, mut overhang) = (log.size(), VecDeque::new(), Vec::new());
        let mut unfiled_head = unapplied.heads.longest_within(ns, indexed);
        for Committed { first, run, old_through, .. } in unapplied.within(ns..=ns) {
            let end = overhang.last().map_or(log.size(), Entries::last) + 1;
            let next = if unapplied.has_gaps { end.max(*first) } else { end };
            let Some(held) = next.checked_sub(*first).filter(|held| *held < run.count.into()) else {
                continue;
            };
            let run = run.skip(held)?;
            let writes = run.decode()?;
            let old_uses = (next..=*old_through).zip(&writes).filter(|(_, write)| write.is_old_use());
            let (time, last_old_use) = (run.time, old_uses.last().map(|(seq, _)| seq));
            let entries = Entries { first: next, runs: vec![run], old_through: last_old_use };
            if next > log.size() + 1 {
                overhang.push(entries);
                continue;
            }
            log.set_old_through(*old_through);
            for write in Hashed::all(entries.runs[0].writes()?) {
                log.append(&write, time, |_, _| ());
            }
            unfiled_head = unapplied.heads.of(ns, log.tree()).or(unfiled_head);
            later.push_back(entries);
        }
        Ok(Self { log, is_damaged, indexed, later, overhang, unfiled_head: unfiled_head.cloned() })
    }

    pub fn holding(&self) -> Holding {
        let (log, resumed) = (&self.log, self.log.policy().map_or(0, |policy| policy.era()));
        Holding { ns: log.ns(), size: log.size(), root: log.tree().root(), resumed }
    }
}

/// One copy of a namespace, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Holding {
    pub ns: NsId,
    pub size: Seq,
    pub root: Hash,
    /// The era of its latest `Resume`.
    pub resumed: Era,
}

impl Holding {
    /// Adds it to a digest, which starts at zero. Namespaces are added by ascending ID.
    pub fn add_to(&self, digest: &mut Hash) {
        *digest = crate::hash("keelway holdings", &(*digest, self));
    }
}

/// What a node holds in one range beyond its copies, as its backups note it.
#[derive(Default)]
pub struct Beyond {
    pub withheld: Vec<Withheld>,
    pub unsettled: Vec<Committed>,
}

impl Beyond {
    /// Ends a digest. The result is the same once a decree has stopped the node's replicas.
    pub(crate) fn add_to(self, digest: &mut Hash) {
        let mut all = BTreeMap::from_iter(self.withheld.into_iter().map(|one| (one.ns, one)));
        let tails = Vec::from_iter(Withheld::of_tails(0, self.unsettled, |ns| all.get(&ns)));
        all.extend(tails.into_iter().map(|one| (one.ns, one)));
        for Withheld { ns, size, tail, handovers, heirs, .. } in all.into_values() {
            *digest = crate::hash("keelway tail", &(*digest, ns, size, tail, handovers, heirs));
        }
    }
}

/// Adds a few thousand of the disk's namespaces from `from` on to `digest`, and returns it and where to go on.
pub fn holdings(
    (disk, unapplied): (&Disk, &Unapplied),
    beyond: Beyond,
    range: &Range,
    from: NsId,
    mut digest: Hash,
) -> Result<(Hash, Option<NsId>), StoreError> {
    let (listed, next) = range.list((disk, unapplied), from)?;
    for ns in listed {
        let holding = Local::read((disk, unapplied), ns)?.holding();
        if holding.size > 0 {
            holding.add_to(&mut digest);
        }
    }
    if next.is_none() && rule("recover.holdings_cover_tails") {
        beyond.add_to(&mut digest);
    }
    Ok((digest, next))
}
