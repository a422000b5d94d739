//! What the model remembers, and what follows from it. Nothing here depends on a rule.
//!
//! There are three namespace IDs. The committee with prefix `p` starts with the IDs from `p` on, and a carve-out hands
//! all but `p` to a child. A second history within one era ends a search, so each committee has one log, and a replica
//! is a length. Fields that no node could know are marked "ghost": only the judge reads them.

use std::hash::{Hash, Hasher};

use super::judge::{Broken, Limit};
use super::nodes::{NODES, Nodes};

pub const GROUPS: usize = 6;
pub const LOG: usize = 12;
pub const IDS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Entry {
    #[default]
    Birth,
    /// This and the next two are entries of the namespace that is written.
    Write,
    /// A write by the key that `Revoke` bars.
    Cheat,
    Revoke,
    /// The era is the one that the owner has signed for.
    Resume {
        ns: u8,
        era: u8,
        is_open: bool,
    },
    Joint(Nodes),
    Leave,
    Carve,
    /// The roster lists one more node.
    Admit,
    Retire(Nodes),
    /// The roster records the joint charter at a place in a committee's log.
    Record {
        group: u8,
        at: u8,
    },
    Decree(u8),
}

/// One committee in one era.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub prefix: u8,
    pub end: u8,
    /// The decree that began its era. Decree 0 is the founding.
    pub decree: u8,
    pub first_members: Nodes,
    /// The parent, and the length of its log through the carve-out.
    pub birth: Option<(u8, u8)>,
    pub len: u8,
    pub gated: Nodes,
    pub copies: Nodes,
    /// Nodes that hold one uncommitted write after their committed entries.
    pub strays: Nodes,
    /// Nodes that have erased their replicas after a move.
    pub erased: Nodes,
    pub clearance: Option<Clearance>,
    /// Ghost: nodes that were put back and have not rejoined.
    pub forgot: Nodes,
    /// Ghost: a recovery of the roster was given no source that knew this committee's latest charter.
    pub is_forgotten: bool,
    /// Ghost: a recovery of the roster missed the decree that replaced it, which excuses only cold starts.
    pub is_decree_missed: bool,
    /// Ghost: nodes that were named lost have carried it on.
    pub has_outlived: bool,
    pub held: [u8; NODES],
    /// The latest place that each node holds a certificate for, apart from its own log.
    pub told: [u8; NODES],
    /// Ghost: each node could once have shown a log shorter than this to be old, and has been put back since.
    pub knew: [u8; NODES],
    /// Ghost: what each node held when it erased or forgot its replica, which an old disk can bring back.
    pub dropped: [u8; NODES],
    pub log: [Entry; LOG],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Clearance {
    pub asker: Nodes,
    /// The gated nodes whose present starts it names.
    pub names: Nodes,
    /// Ghost: why it could not have known better.
    pub excuse: Option<Limit>,
    /// Ghost: a later era had begun by then.
    pub is_late: bool,
}

/// A namespace as one replica held it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Source {
    pub group: u8,
    pub len: u8,
    /// How many writes follow that no committee has saved.
    pub unsaved: u8,
}

/// Handovers, as the latest place in each committee's log that a certificate proves, and a set of decrees.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Facts {
    pub proven: [u8; GROUPS],
    pub decrees: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Decree {
    pub era: u8,
    pub prefix: u8,
    /// The IDs from here on stay with a child that is kept.
    pub end: u8,
    pub group: u8,
    pub lost: Nodes,
    /// The new members that still run under the start IDs that it names.
    pub named: Nodes,
    pub stored_by: Nodes,
    /// Ghost: the lost nodes that have started within reach of a node that holds it.
    pub warned: Nodes,
    /// The nodes that have stored it, and then shown the stewards nothing that the plan lacks.
    pub reported: Nodes,
    /// All that must report have done so.
    pub is_ready: bool,
    pub has_begun: bool,
    pub seed: [Source; IDS as usize],
    /// Whether one write, which a source held uncommitted after the seed's entries, lands just before the `Resume`.
    pub withholds: bool,
    /// All that the plan's sources knew.
    pub known: Facts,
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    pub revokes: u8,
    pub moves: u8,
    pub carves: u8,
    pub admits: u8,
    pub retires: u8,
    pub reboots: u8,
    pub restarts: u8,
    pub images: u8,
    pub copies: u8,
    pub deaths: u8,
    pub recoveries: u8,
    pub strays: u8,
    pub forgeries: u8,
    pub vouches: u8,
    pub relocations: u8,
    pub erasures: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct State {
    pub groups: [Group; GROUPS],
    pub decrees: [Decree; 3],
    pub group_count: u8,
    pub decree_count: u8,
    pub dead: Nodes,
    /// Committee 0's lengths in the folders that were left on old hosts, and which of those are ungated.
    pub left_behind: Option<([u8; NODES], Nodes)>,
    pub budget: Budget,
    pub broken: Option<Broken>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // The unused slots are most of a state, and always alike.
        self.groups[..self.group_count.into()].hash(hasher);
        self.decrees[1..self.decree_count.into()].hash(hasher);
        (self.dead, self.left_behind, self.budget, self.broken).hash(hasher);
    }
}

impl Facts {
    pub fn has_decree(&self, decree: usize) -> bool {
        self.decrees >> decree & 1 == 1
    }
}

impl Decree {
    pub fn covers(&self, id: u8) -> bool {
        (self.prefix..self.end).contains(&id)
    }
}

impl Group {
    pub fn new(prefix: u8, end: u8, decree: u8, members: Nodes) -> Self {
        Self { prefix, end, decree, first_members: members, len: 1, gated: !members, ..Self::default() }
    }

    pub fn entries(&self, len: u8) -> &[Entry] {
        &self.log[..len.into()]
    }

    /// The members, and the outgoing half if the charter is joint.
    pub fn charter(&self, len: u8) -> (Nodes, Nodes) {
        let first = (self.first_members, Nodes::NONE);
        self.entries(len).iter().fold(first, |(members, outgoing), entry| match entry {
            Entry::Joint(aim) => (*aim, members),
            Entry::Leave => (members, Nodes::NONE),
            _ => (members, outgoing),
        })
    }

    /// The length of the log through the last entry within `len` that passes `test`, or 0.
    fn last(&self, len: u8, test: impl Fn(&Entry) -> bool) -> u8 {
        self.entries(len).iter().rposition(test).map_or(0, |at| at as u8 + 1)
    }

    pub fn last_joint(&self, len: u8) -> u8 {
        self.last(len, |entry| matches!(entry, Entry::Joint(_)))
    }

    pub fn last_carve(&self, len: u8) -> u8 {
        self.last(len, |entry| *entry == Entry::Carve)
    }

    pub fn last_handover(&self, len: u8) -> u8 {
        self.last(len, |entry| matches!(entry, Entry::Birth | Entry::Joint(_) | Entry::Leave | Entry::Carve))
    }

    /// The place of the joint charter whose move has finished last, or 0.
    pub fn finished_move(&self) -> u8 {
        self.last_joint(self.last(self.len, |entry| *entry == Entry::Leave))
    }

    /// Whether most of each half sits on both, and holds the joint charter.
    pub fn is_kept_by_stayers(&self, len: u8) -> bool {
        let (members, outgoing) = self.charter(len);
        let stayers = members & outgoing & self.holders(|held| held >= self.last_joint(len));
        stayers.is_most_of(members) && stayers.is_most_of(outgoing)
    }

    /// Whether the ID was its own at its birth.
    pub fn covers(&self, id: u8) -> bool {
        (self.prefix..self.end).contains(&id)
    }

    pub fn owns(&self, len: u8, id: u8) -> bool {
        id == self.prefix || self.covers(id) && self.last_carve(len) == 0
    }

    pub fn holders(&self, test: impl Fn(u8) -> bool) -> Nodes {
        Nodes::all(|node| test(self.held[node]))
    }

    /// These members catch up, and their starts are committed.
    pub fn rejoin(&mut self, by: Nodes) {
        by.iter().for_each(|node| self.held[node] = self.len);
        for flags in [&mut self.gated, &mut self.copies, &mut self.forgot, &mut self.strays, &mut self.erased]
        {
            *flags &= !by;
        }
        self.clearance.take_if(|clearance| {
            clearance.names &= !by;
            clearance.names.is_empty()
        });
    }

    /// The node drops its replica, and keeps the handovers.
    pub fn erase(&mut self, node: usize) {
        self.told[node] = self.told[node].max(self.last_handover(self.held[node]));
        self.dropped[node] = self.dropped[node].max(std::mem::take(&mut self.held[node]));
        self.gated |= Nodes::one(node);
    }
}

impl State {
    pub fn all(&self) -> impl Iterator<Item = (usize, &Group)> {
        self.groups[..self.group_count.into()].iter().enumerate()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = (usize, &mut Group)> {
        self.groups[..self.group_count.into()].iter_mut().enumerate()
    }

    pub fn signed(&self) -> impl Iterator<Item = (usize, &Decree)> {
        self.decrees[..self.decree_count.into()].iter().enumerate().skip(1)
    }

    pub fn add(&mut self, group: Group) {
        self.groups[usize::from(self.group_count)] = group;
        self.group_count += 1;
    }

    pub fn decree_of(&self, group: usize) -> &Decree {
        &self.decrees[usize::from(self.groups[group].decree)]
    }

    pub fn era(&self, group: usize) -> u8 {
        self.decree_of(group).era
    }

    /// Ghost: whether `decree` was signed after the group's era began, and covers its prefix.
    pub fn replaces(&self, decree: usize, group: usize) -> bool {
        let old = &self.groups[group];
        decree > old.decree.into() && self.decrees[decree].covers(old.prefix)
    }

    /// Ghost: whether any decree that has been signed replaces it.
    pub fn is_doomed(&self, group: usize) -> bool {
        self.signed().any(|(decree, _)| self.replaces(decree, group))
    }

    /// Ghost: the later era that has begun for its prefix.
    pub fn replaced_by(&self, group: usize) -> Option<usize> {
        self.signed().find(|(at, one)| one.has_begun && self.replaces(*at, group)).map(|(at, _)| at)
    }

    pub fn descends(&self, child: usize, ancestor: usize) -> bool {
        let parent = self.groups[child].birth.map(|(parent, _)| usize::from(parent));
        parent.is_some_and(|parent| parent == ancestor || self.descends(parent, ancestor))
    }
}
