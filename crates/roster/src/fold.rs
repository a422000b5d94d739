//! From the roster's entries to its operators and nodes.
//!
//! The log has judged each entry's right to be there. The fold adds one rule: a record counts only if
//! it is about its own signer, or its signer's own node. Any other is skipped, never an error.

use crate::version::{FIRST, Version};
use crate::{Admissions, Lasting, Record, Standing, Successions};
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
    /// The entries whose records have counted and must [last](Record::lasts), in order.
    pub lasting: Vec<Entry>,
    pub successions: Successions,
    /// The latest date of the tickets that are withdrawn, by the key that was named and the key that named it.
    pub withdrawals: BTreeMap<(PublicKey, PublicKey), Time>,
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
    /// Whether a stored roster must keep the entry, for [`Roster::restore`].
    pub is_kept: bool,
    /// What it set in [`Roster::withdrawals`].
    pub withdrawal: Option<((PublicKey, PublicKey), Time)>,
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
    #[error(
        "this needs version {0}, and the network is below it: once all nodes run a release that speaks it, the \
         stewards run `keelway network upgrade`"
    )]
    NeedsVersion(Version),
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
            size: 0,
            operators: genesis.operators.iter().map(|one| (one.key, one.name.clone())).collect(),
            nodes: (0..).zip(&genesis.nodes).map(listing).collect(),
            admissions: Admissions::default(),
            url_since: BTreeMap::new(),
            lasting: Vec::new(),
            successions: Successions::default(),
            withdrawals: BTreeMap::new(),
        }
    }

    /// The version that every node must speak. Entry 1 sets it, and only the stewards raise it.
    pub fn version(&self) -> Version {
        self.admissions.version.max(FIRST)
    }

    /// Whether the network has been raised to the version `since`.
    pub fn check_version(&self, since: Version) -> Result<(), Ignored> {
        if since <= self.version() { Ok(()) } else { Err(Ignored::NeedsVersion(since)) }
    }

    /// Folds in the next entry. One with any other number changes nothing.
    pub fn fold(&mut self, entry: &Entry) -> Folded {
        if entry.seq != self.size + 1 {
            return Folded::default();
        }
        self.size = entry.seq;
        if !keelway_marks::rule("roster.raises_are_read") && Lasting::of(entry).is_some() {
            return Folded::default();
        }
        let decrees = self.admissions.decrees_in(entry);
        let is_stewards = self.admissions.is_stewards(entry);
        let lasting =
            Lasting::of(entry).filter(|said| (is_stewards || !said.needs_stewards) && self.is_news(said));
        let is_kept = self.admissions.take(entry);
        if let Some(said) = lasting {
            self.lasting.push(entry.clone());
            self.successions.note(&said.record, said.time);
            let folded = match (said.record, said.author) {
                (Record::OperatorKey { old, new }, _) => self.replace_operator(old, new),
                (record, Author::Key(signer)) => self.record(signer, record, said.time),
                _ => Folded::default(),
            };
            return Folded { is_kept: true, ..folded };
        }
        let record = entry.write.payload().and_then(|payload| decode(payload).ok());
        let record = record.filter(|record: &Record| !record.lasts());
        let folded = match (&entry.write.body.action, entry.write.author(), record) {
            (Action::Change(change), ..) => Folded { nodes: self.change(change), ..Folded::default() },
            (_, Author::Key(signer), Some(record)) if self.check(signer, &record).is_ok() => {
                self.record(signer, record, entry.time)
            }
            (_, Author::Owners, Some(record))
                if let Some((signer, listing)) = record.repeated_listing()
                    && is_stewards
                    && self.version() >= crate::version::V0_7
                    && self.check(signer, &listing).is_ok() =>
            {
                self.record(signer, listing, entry.time)
            }
            (_, Author::Owners, Some(Record::Handovers(handovers))) => {
                Folded { handovers, ..Folded::default() }
            }
            _ => Folded::default(),
        };
        Folded { is_kept, decrees, ..folded }
    }

    /// Takes in the next of the entries that a stored roster has kept. Its operators and nodes are stored apart.
    pub fn restore(&mut self, entry: Entry) {
        self.admissions.take(&entry);
        if let Some(said) = Lasting::of(&entry) {
            self.successions.note(&said.record, said.time);
            self.lasting.push(entry);
        }
    }

    /// Whether it would count in the next entry, and change something.
    pub fn is_news(&self, Lasting { author, time, record, needs_stewards }: &Lasting) -> bool {
        match (record, *author) {
            _ if record.since() > self.version() => false,
            (Record::Version(version), _) => *version > self.version(),
            (Record::OperatorKey { old, new }, _) => {
                self.may_succeed(*old, *new) && self.operators.contains_key(new)
            }
            (Record::Withdrawal { key, through }, Author::Key(signer))
                if self.withdrawals.get(&(*key, signer)) >= Some(through.max(time)) =>
            {
                false
            }
            // A recovered roster may have lost the operator too, whose tickets count again once it is admitted.
            (Record::Withdrawal { .. }, Author::Key(_))
                if *needs_stewards && self.version() >= crate::version::V0_7 =>
            {
                true
            }
            (_, Author::Key(signer)) => self.check(signer, record).is_ok(),
            (_, Author::Owners) => false,
        }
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
        self.check_version(record.since())?;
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
            Record::NodeKey { old, new, url } => {
                is_own(listed(old)?)?;
                demand(is_text(url, URL_BYTES), Ignored::BadText)?;
                demand(!self.nodes.contains_key(new), Ignored::KeyTaken)?;
                has_room()
            }
            Record::Standing(node, _) => is_own(listed(node)?),
            Record::Withdrawal { .. } => is_operator,
            Record::Disk(_) => listed(&signer).map(drop),
            Record::Handovers(_)
            | Record::Decree(_)
            | Record::Decrees(_)
            | Record::Revocations(_)
            | Record::Version(_)
            | Record::OperatorKey { .. }
            | Record::Repeated { .. } => Ok(()),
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
            Record::Withdrawal { key, through } => {
                let latest = self.withdrawals.entry((key, signer)).or_default();
                *latest = through.max(time).max(*latest);
                folded.withdrawal = Some(((key, signer), *latest));
            }
            Record::NodeKey { old, new, url } => {
                self.replace_node(old, new, url);
                folded.nodes.extend([old, new]);
            }
            Record::Handovers(handovers) => folded.handovers = handovers,
            Record::Decree(_)
            | Record::Decrees(_)
            | Record::Revocations(_)
            | Record::Version(_)
            | Record::OperatorKey { .. }
            | Record::Repeated { .. } => {}
        }
        folded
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
