//! From the roster's entries to its operators and nodes.
//!
//! The log has judged each entry's right to be there. The fold adds one rule: a record counts only if
//! it is about its own signer, or its signer's own node. Any other is skipped, never an error.

use crate::{Admissions, NetworkVersion, Record, Standing};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Author, Change, DecreeProof, Entry, Genesis, Handover, NodeInfo, PublicKey, Role, Seq, Time,
    decode, limits,
};
use std::collections::{BTreeMap, BTreeSet};

/// Retired nodes count, since their keys are remembered.
const NODES_PER_OPERATOR: usize = 4096;
const URL_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub info: NodeInfo,
    pub standing: Standing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// How many entries are folded in.
    pub size: Seq,
    /// The present operators' names.
    pub operators: BTreeMap<PublicKey, String>,
    pub nodes: BTreeMap<PublicKey, Listing>,
    pub admissions: Admissions,
    /// The entry that gave each node its present URL, unless the founding did. Nodes do not store this.
    pub url_since: BTreeMap<PublicKey, Seq>,
    pub successions: Successions,
    /// The latest date of the tickets that are withdrawn, by the key that was named and the key that named it.
    pub withdrawals: BTreeMap<(PublicKey, PublicKey), Time>,
    pub version: NetworkVersion,
}

/// The keys that have been replaced, each with the next. A key that has been replaced never comes back.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Successions {
    pub nodes: BTreeMap<PublicKey, PublicKey>,
    /// With the time of the change.
    pub operators: BTreeMap<PublicKey, (PublicKey, Time)>,
}

/// What one entry brought.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Folded {
    /// The nodes whose listings it set.
    pub nodes: Vec<PublicKey>,
    /// Not checked yet.
    pub handovers: Vec<Handover>,
    /// The stewards have signed the entry, but these are not checked yet.
    pub decrees: Vec<DecreeProof>,
    /// Whether a stored roster must keep the entry, for [`Admissions::take`].
    pub is_kept: bool,
    pub has_succession: bool,
    pub has_version: bool,
    /// The key in [`Roster::withdrawals`] that it set.
    pub withdrawal: Option<(PublicKey, PublicKey)>,
}

/// Why a record does not count.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ignored {
    #[error("the key {} is not an operator's: ask the stewards to run `keelway operator admit`", .0.printed())]
    NotOperator(PublicKey),
    #[error("the node is not in the roster: add it with `keelway node add`")]
    NoSuchNode,
    #[error("the node belongs to the operator {}: sign with that key", .0.printed())]
    OtherOperator(PublicKey),
    #[error("the node is retired for good: set up a new one with `keelway node init`")]
    Retired,
    #[error("the name {0} is taken: choose another")]
    NameTaken(String),
    #[error("names, sites and addresses are 1 to 255 bytes and URLs 1 to {URL_BYTES}, all printable")]
    BadText,
    #[error("an operator may list {NODES_PER_OPERATOR} nodes in all: ask the stewards to admit another key")]
    TooManyNodes,
    #[error("the new key is in the roster already: make another")]
    KeyTaken,
}

impl Roster {
    /// The roster before any entry. A founder with no seat starts as a spare.
    pub fn founded(genesis: &Genesis) -> Self {
        let seated: BTreeSet<u32> = genesis.committees.iter().flat_map(|(_, seats)| seats).copied().collect();
        let listing = |(at, info): (u32, &NodeInfo)| {
            let standing = if seated.contains(&at) { Standing::Serving } else { Standing::Spare };
            (info.key, Listing { info: info.clone(), standing })
        };
        Self {
            operators: genesis.operators.iter().map(|one| (one.key, one.name.clone())).collect(),
            nodes: (0..).zip(&genesis.nodes).map(listing).collect(),
            ..Self::default()
        }
    }

    /// Folds in the next entry. One with any other number changes nothing.
    pub fn fold(&mut self, entry: &Entry) -> Folded {
        if entry.seq != self.size + 1 {
            return Folded::default();
        }
        self.size = entry.seq;
        let decrees = self.admissions.decrees_in(entry);
        let is_kept = self.admissions.take(entry);
        let record = entry.write.payload().and_then(|payload| decode(payload).ok());
        let folded = match (&entry.write.body.action, entry.write.author(), record) {
            (Action::Change(change), ..) => Folded { nodes: self.change(change), ..Folded::default() },
            (.., Some(Record::OperatorKey { old, new })) if self.admissions.is_stewards(entry) => {
                self.replace_operator(old, new, entry.time)
            }
            (.., Some(Record::Version(version))) if self.admissions.is_stewards(entry) => {
                self.version.raise(version);
                Folded { has_version: true, ..Folded::default() }
            }
            (.., Some(Record::Card(info))) if self.admissions.is_stewards(entry) => {
                self.take_card(&info).unwrap_or_default()
            }
            (_, Author::Key(signer), Some(record)) if self.check(signer, &record).is_ok() => {
                self.record(signer, record, entry.time)
            }
            (_, Author::Owners, Some(Record::Handovers(handovers))) => {
                Folded { handovers, ..Folded::default() }
            }
            _ => Folded::default(),
        };
        Folded { is_kept, decrees, ..folded }
    }

    /// Gives a fold that kept no admissions those of these policy entries, which must be all up to its size. It is for a
    /// roster that cannot be read from entry 1. Returns the entries to keep, and the nodes that fall with their operators.
    pub fn readmit<'a>(&mut self, policy: &'a [Entry]) -> (Vec<&'a Entry>, Vec<PublicKey>) {
        self.admissions = Admissions::default();
        let kept =
            policy.iter().filter(|entry| entry.seq <= self.size && self.admissions.take(entry)).collect();
        (kept, self.revoke(&BTreeSet::new()))
    }

    /// Whether a revocation of `keys` names an operator, be it one whose admission has fallen, or a node that is not
    /// `signer`'s.
    pub fn names_another(&self, keys: &[PublicKey], signer: Author) -> bool {
        keys.iter().any(|key| {
            self.operators.contains_key(key)
                || self.admissions.fallen.contains_key(key)
                || self.nodes.get(key).is_some_and(|node| Author::Key(node.info.operator) != signer)
        })
    }

    /// Whether `record` would count as the next entry.
    pub fn check(&self, signer: PublicKey, record: &Record) -> Result<(), Ignored> {
        let demand = |holds: bool, why: Ignored| if holds { Ok(()) } else { Err(why) };
        let is_operator = demand(self.operators.contains_key(&signer), Ignored::NotOperator(signer));
        let is_own = |operator: PublicKey| demand(operator == signer, Ignored::OtherOperator(operator));
        let listed = |node: &PublicKey| match self.nodes.get(node) {
            None => Err(Ignored::NoSuchNode),
            Some(Listing { standing: Standing::Retired, .. }) => Err(Ignored::Retired),
            Some(listing) => Ok(listing.info.operator),
        };
        let has_room = || {
            let held = self.nodes.values().filter(|one| one.info.operator == signer).count();
            demand(held < NODES_PER_OPERATOR, Ignored::TooManyNodes)
        };
        match record {
            Record::Name(name) => {
                is_operator?;
                demand(is_text(name, limits::NAME_BYTES), Ignored::BadText)?;
                let taken = self.operators.iter().any(|(key, other)| *key != signer && other == name);
                demand(!taken, Ignored::NameTaken(name.clone()))
            }
            Record::Node(info) => {
                is_own(info.operator)?;
                is_operator?;
                let short = [&info.name, &info.site, &info.address];
                let fits = short.iter().all(|text| is_text(text, limits::NAME_BYTES));
                demand(fits && is_text(&info.url, URL_BYTES), Ignored::BadText)?;
                let taken = self.named(&info.name).is_some_and(|other| other.info.key != info.key);
                demand(!taken, Ignored::NameTaken(info.name.clone()))?;
                if self.nodes.contains_key(&info.key) {
                    return is_own(listed(&info.key)?);
                }
                has_room()
            }
            Record::Standing(node, _) => is_own(listed(node)?),
            Record::Card(_) => Ok(()),
            Record::Disk(_) => listed(&signer).map(drop),
            Record::Withdrawal { .. } => is_operator,
            Record::NodeKey { old, new, url } => {
                is_own(listed(old)?)?;
                demand(is_text(url, URL_BYTES), Ignored::BadText)?;
                demand(!self.nodes.contains_key(new), Ignored::KeyTaken)?;
                has_room()
            }
            Record::Handovers(_)
            | Record::Decree(_)
            | Record::Decrees(_)
            | Record::OperatorKey { .. }
            | Record::Version(_) => Ok(()),
        }
    }

    /// Whether `node` is listed at a place, which belongs to the operator who has listed a node there the longest.
    /// `is_there` says whether a URL leads to it. Retired nodes do not count.
    pub fn vouches_for(&self, node: &PublicKey, is_there: impl Fn(&str) -> bool) -> bool {
        let live = self.nodes.values().filter(|one| one.standing != Standing::Retired);
        let there: Vec<&NodeInfo> = live.map(|one| &one.info).filter(|info| is_there(&info.url)).collect();
        let first = there.iter().min_by_key(|info| self.url_since.get(&info.key));
        first.is_some_and(|first| {
            there.iter().any(|info| info.key == *node && info.operator == first.operator)
        })
    }

    /// The node of this name, in any letter case, that is not retired.
    pub fn named(&self, name: &str) -> Option<&Listing> {
        let is_it = |one: &&Listing| one.info.name.eq_ignore_ascii_case(name);
        self.nodes.values().filter(is_it).find(|one| one.standing != Standing::Retired)
    }

    fn record(&mut self, signer: PublicKey, record: Record, time: Time) -> Folded {
        let mut folded = Folded::default();
        match record {
            Record::Card(_) => {}
            Record::Name(name) => drop(self.operators.insert(signer, name)),
            Record::Node(info) => {
                // Only the node knows its disk: the operator's copy of its card may be old.
                let known = self.nodes.get(&info.key).map(|old| (old.info.disk, old.standing));
                let (disk, standing) = known.unwrap_or((info.disk, Standing::Serving));
                if self.nodes.get(&info.key).is_none_or(|old| old.info.url != info.url) {
                    self.url_since.insert(info.key, self.size);
                }
                folded.nodes.push(info.key);
                self.nodes.insert(info.key, Listing { info: NodeInfo { disk, ..*info }, standing });
            }
            Record::Standing(node, standing) => {
                self.nodes.entry(node).and_modify(|listing| listing.standing = standing);
                folded.nodes.push(node);
            }
            Record::Disk(disk) => {
                self.nodes.entry(signer).and_modify(|listing| listing.info.disk = disk);
                folded.nodes.push(signer);
            }
            Record::Handovers(handovers) => folded.handovers = handovers,
            Record::Withdrawal { key, through } => {
                let latest = self.withdrawals.entry((key, signer)).or_default();
                (*latest, folded.withdrawal) = (through.max(time).max(*latest), Some((key, signer)));
            }
            Record::NodeKey { old, new, url } => {
                let former = self.nodes.get_mut(&old).expect("the record was checked");
                let standing = std::mem::replace(&mut former.standing, Standing::Retired);
                let info = NodeInfo { key: new, url, ..former.info.clone() };
                // A URL may end with the node's key, which is no part of its place.
                let is_moved = info.url.split('#').next() != former.info.url.split('#').next();
                let since = if is_moved { Some(self.size) } else { self.url_since.get(&old).copied() };
                self.url_since.extend(since.map(|since| (new, since)));
                self.nodes.insert(new, Listing { info, standing });
                self.successions.nodes.insert(old, new);
                (folded.nodes, folded.has_succession) = (vec![old, new], true);
            }
            Record::Decree(_) | Record::Decrees(_) | Record::OperatorKey { .. } | Record::Version(_) => {}
        }
        folded
    }

    /// Lists a node as its operator would, in place of any that has its name. It changes nothing if it fails.
    pub fn take_card(&mut self, info: &NodeInfo) -> Result<Folded, Ignored> {
        let (node, operator) = (Record::Node(Box::new(info.clone())), info.operator);
        let succession = match self.check(operator, &node) {
            Err(Ignored::NameTaken(name)) => {
                let old = self.named(&name).expect("the name is taken").info.key;
                let record = Record::NodeKey { old, new: info.key, url: info.url.clone() };
                self.check(operator, &record)?;
                Some(self.record(operator, record, Time(0)))
            }
            checked => checked.map(|()| None)?,
        };
        let listed = self.record(operator, node, Time(0));
        Ok(succession.unwrap_or(listed))
    }

    fn replace_operator(&mut self, old: PublicKey, new: PublicKey, time: Time) -> Folded {
        let is_present =
            |key| self.operators.contains_key(key) && !self.successions.operators.contains_key(key);
        if old == new || !is_present(&old) || !is_present(&new) {
            return Folded::default();
        }
        let name = self.operators.remove(&old).expect("it is present");
        self.operators.insert(new, name);
        self.successions.operators.insert(old, (new, time));
        let mut folded = Folded { has_succession: true, ..Folded::default() };
        for Listing { info, .. } in self.nodes.values_mut().filter(|one| one.info.operator == old) {
            info.operator = new;
            folded.nodes.push(info.key);
        }
        folded
    }

    /// The key under which the data folder of `node` goes on, if that is another.
    pub fn heir(&self, node: PublicKey) -> Option<PublicKey> {
        std::iter::successors(Some(node), |key| self.successions.nodes.get(key).copied()).skip(1).last()
    }

    /// Returns the nodes whose standing it sets.
    fn change(&mut self, change: &Change) -> Vec<PublicKey> {
        match change {
            _ if change.roles().contains(&Role::Inviter) => {
                change.granted_keys().iter().flat_map(|key| self.admit(*key)).collect()
            }
            Change::Revoke { keys, .. } => self.revoke(&keys.iter().collect()),
            _ => Vec::new(),
        }
    }

    /// An operator whose admission had fallen gets back its nodes, but for any whose name has been taken.
    fn admit(&mut self, operator: PublicKey) -> Vec<PublicKey> {
        self.operators.entry(operator).or_insert_with(|| format!("{operator:?}"));
        let mut nodes = self.admissions.fallen.remove(&operator).unwrap_or_default();
        nodes.retain(|node, _| self.nodes.get(node).is_some_and(|one| self.named(&one.info.name).is_none()));
        for (node, standing) in &nodes {
            self.nodes.entry(*node).and_modify(|listing| listing.standing = *standing);
        }
        nodes.into_keys().collect()
    }

    /// Removes the operators whom it names or whose admissions fall with it, and retires their nodes.
    fn revoke(&mut self, keys: &BTreeSet<&PublicKey>) -> Vec<PublicKey> {
        let Self { operators, nodes, admissions, .. } = self;
        operators.retain(|key, _| !keys.contains(key));
        let fell: Vec<_> = operators.extract_if(.., |key, _| admissions.has_fallen(key)).collect();
        let fallen = &mut admissions.fallen;
        fallen.retain(|key, _| !keys.contains(key));
        fallen.extend(fell.into_iter().map(|(key, _)| (key, BTreeMap::new())));
        let mut retired = Vec::new();
        for Listing { info, standing } in nodes.values_mut() {
            let (is_named, kept) = (keys.contains(&info.key), fallen.get_mut(&info.operator));
            match kept {
                Some(kept) if is_named => _ = kept.remove(&info.key),
                Some(kept) if *standing != Standing::Retired => _ = kept.insert(info.key, *standing),
                None if is_named || keys.contains(&info.operator) => {}
                _ => continue,
            }
            *standing = Standing::Retired;
            retired.push(info.key);
        }
        retired
    }
}

fn is_text(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len()) && !text.contains(char::is_control)
}
