//! Finds the roster's [lasting records](Record::lasts) that its best backup lacks, for the stewards to repeat.
//!
//! Every node keeps these entries, so any node that answers and any backup may show one. None comes with a receipt.
//! Signers who still have their right could write the record anew, so their signatures suffice. Those who have lost
//! it can sign with any date, so their record needs witnesses, or the stewards' word.

use super::revocations::is_signed;
use super::roster::RosterCopy;
use crate::error::Error;
use keelway_format::{Action, Author, Change, Directory, Entry, Hash, NsId, Owners, PublicKey, Role};
use keelway_marks::rule;
use keelway_roster::{Lasting, Record, Roster, succession};
use std::collections::{BTreeMap, BTreeSet};

/// The answering nodes of so many operators must show a record whose signers have lost their right.
const WITNESSES: usize = 2;

/// What the stewards have found out about records that nothing proves, by the hashes of their writes.
#[derive(Clone, Debug, Default)]
pub struct Rulings {
    pub saved: Vec<Hash>,
    pub never_saved: Vec<Hash>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// By its position.
    Backup(usize),
    Node(PublicKey),
    /// A backup, among the entries that its node did not know to be committed.
    Tail,
}

/// The signed records that the best backup lacks, each with the sources that show it.
pub(super) struct Sightings {
    network: NsId,
    held: BTreeSet<Hash>,
    lacking: BTreeMap<Hash, (Entry, BTreeSet<Source>)>,
}

impl Sightings {
    pub fn new(saved: &[Entry], network: NsId) -> Self {
        let held = saved.iter().filter(|entry| Lasting::of(entry).is_some()).map(|entry| entry.write.hash());
        Self { network, held: held.collect(), lacking: BTreeMap::new() }
    }

    pub fn see(&mut self, source: Source, entry: &Entry) {
        if entry.write.body.ns != self.network || Lasting::of(entry).is_none() {
            return;
        }
        let hash = entry.write.hash();
        if let Some((known, sources)) = self.lacking.get_mut(&hash) {
            known.time = known.time.min(entry.time);
            sources.insert(source);
        } else if !self.held.contains(&hash) && is_signed(&entry.write) {
            self.lacking.insert(hash, (entry.clone(), [source].into()));
        }
    }

    /// The keys that these records bring in, with their URLs. Nothing proves them.
    pub fn heirs(&self) -> Vec<(PublicKey, String)> {
        let heir = |(entry, _): &(Entry, BTreeSet<Source>)| match Lasting::of(entry)?.record {
            Record::NodeKey { new, url, .. } => Some((new, url)),
            _ => None,
        };
        self.lacking.values().filter_map(heir).collect()
    }

    /// The keys that a record brings in and whose own nodes show that, each with the key before it and its signer.
    pub fn aware_heirs(&self) -> BTreeMap<PublicKey, (PublicKey, Author)> {
        let heir = |(entry, sources): &(Entry, BTreeSet<Source>)| match Lasting::of(entry)? {
            Lasting { record: Record::NodeKey { old, new, .. }, author, .. } => {
                sources.contains(&Source::Node(new)).then_some((new, (old, author)))
            }
            _ => None,
        };
        self.lacking.values().filter_map(heir).collect()
    }

    /// Has the stewards write each record again, in the order of their stamps. Returns those that `roster` cannot take.
    /// `revocations` are the others that the roster has lost.
    pub fn repeat_in(
        &self,
        roster: &mut RosterCopy,
        (stewards, revocations): (&[Owners], &[Change]),
        rulings: &Rulings,
        directory: &Directory,
    ) -> Result<Vec<Record>, Error> {
        let counts = |entry: &Entry| {
            let is_stewards = stewards.iter().any(|owners| owners.are_signers(&entry.write.signers));
            Lasting::of(entry).filter(|said| is_stewards || !said.needs_stewards)
        };
        let all = self.lacking.iter().filter(|(hash, _)| !rulings.never_saved.contains(hash));
        let mut all = Vec::from_iter(
            all.filter_map(|(hash, (entry, sources))| Some((*hash, entry, sources, counts(entry)?))),
        );
        all.sort_by_key(|(_, entry, ..)| (entry.time, entry.seq));

        // Each key that has lost its right, with the sources that show its replacement. They keep all that came before.
        let revoked = revocations.iter().flat_map(Change::listed_keys);
        let mut former = BTreeMap::from_iter(revoked.map(|key| (*key, BTreeSet::<Source>::new())));
        for (_, _, sources, said) in &all {
            if let Record::OperatorKey { old, .. } = said.record {
                former.entry(old).or_default().extend(*sources);
            }
        }
        let listed = roster.fold.nodes.clone();
        let has_witnesses = |sources: &BTreeSet<Source>| {
            let operators = sources.iter().filter_map(|source| match source {
                Source::Node(node) => Some(listed.get(node)?.info.operator),
                Source::Backup(_) | Source::Tail => None,
            });
            BTreeSet::from_iter(operators).len() >= WITNESSES
        };
        let (mut unproved, mut left_out) = (Vec::new(), Vec::new());
        for (hash, entry, sources, said) in all {
            let is_believed = match entry.write.author() {
                _ if said.needs_stewards => {
                    stewards.last().is_some_and(|present| present.are_signers(&entry.write.signers))
                        || has_witnesses(sources)
                }
                Author::Key(signer) if let Some(informed) = former.get(&signer) => {
                    sources.is_superset(informed) && has_witnesses(sources)
                }
                _ => true,
            };
            let actions = repeat(&said, roster);
            if actions.is_empty() {
                left_out.extend((!is_in_force(&said, &roster.fold)).then_some(said.record));
            } else if is_believed
                || rulings.saved.contains(&hash)
                || !rule("recover.former_keys_need_witnesses")
            {
                roster.repeat(actions, directory);
            } else {
                unproved.push((hash, said.record));
            }
        }
        if unproved.is_empty() { Ok(left_out) } else { Err(Error::Unproved(unproved)) }
    }
}

fn is_in_force(said: &Lasting, roster: &Roster) -> bool {
    match (&said.record, said.author) {
        (Record::Version(version), _) => *version <= roster.version(),
        (Record::OperatorKey { old, .. }, _) => roster.latest_key(*old) != *old,
        (Record::NodeKey { old, .. }, _) => roster.heir(*old).is_some(),
        (Record::Withdrawal { key, through }, Author::Key(signer)) => {
            roster.withdrawals.get(&(*key, signer)) >= Some(through.max(&said.time))
        }
        _ => false,
    }
}

/// Those who have been the stewards since the best backup, which ends with `first`.
pub(super) fn stewards_since(first: &Owners, rotations: &[Entry]) -> Vec<Owners> {
    let changes = rotations.iter().flat_map(|entry| entry.write.body.action.changes());
    let later = changes.filter_map(|change| match change {
        Change::SetOwners(owners) | Change::Recover(owners) => Some(owners),
        _ => None,
    });
    [first].into_iter().chain(later).cloned().collect()
}

/// What the stewards write in place of a lost entry. It is nothing if the entry would not count in `roster`.
fn repeat(said: &Lasting, copy: &RosterCopy) -> Vec<Action> {
    let is_revoked =
        matches!(said.author, Author::Key(key) if !said.needs_stewards && copy.has_revoked(&key));
    if is_revoked
        || !(matches!(said.record, Record::Version(_)) || rule("recover.lasting_records_are_repeated"))
    {
        return Vec::new();
    }
    let roster = &copy.fold;
    match said.record {
        // Its new key is admitted first.
        Record::OperatorKey { old, new } if roster.may_succeed(old, new) => {
            let [admission, _, revocation] = succession(old, new);
            vec![admission, said.repeat().action(), revocation]
        }
        _ if !roster.is_news(&Lasting { needs_stewards: true, ..said.clone() }) => Vec::new(),
        Record::NodeKey { new, .. } => {
            vec![
                said.repeat().action(),
                Action::change(Change::Grant { role: Role::Writer, keys: vec![new] }),
            ]
        }
        _ => vec![said.repeat().action()],
    }
}
