//! A namespace's policy, with the parts of its past that an app's rights depend on.

use super::CatalogOwners;
use super::withdrawals::Roles;
use keelway_format::{
    Change, Entry, Era, Grants, Hash, NsId, Original, PublicKey, Reading, Role, Seq, Setting, Signers, Time,
    WriteId,
};
use keelway_log::{Policy, Revoker};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    None,
    Inviter,
    Admin,
    Owner,
}

impl Rank {
    /// That of a key which signs alone.
    fn of(policy: &Policy, key: &PublicKey) -> Self {
        if policy.owners().threshold == 1 && policy.is_owner(key) {
            return Self::Owner;
        } else if policy.is_overseer(key) && policy.revoked_at(key).is_none() {
            return Self::Admin;
        }
        policy.rights(key).map(|right| right.role.into()).max().unwrap_or(Self::None)
    }
}

impl From<Role> for Rank {
    fn from(role: Role) -> Self {
        match role {
            Role::Reader | Role::Writer => Self::None,
            Role::Inviter => Self::Inviter,
            Role::Admin => Self::Admin,
        }
    }
}

impl From<Revoker> for Rank {
    fn from(revoker: Revoker) -> Self {
        match revoker {
            Revoker::Host => Self::None,
            Revoker::Inviter => Self::Inviter,
            Revoker::Admin => Self::Admin,
            Revoker::Owner => Self::Owner,
        }
    }
}

/// A grant of one role that was no invitation. It may have fallen.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Given {
    pub seq: Seq,
    pub role: Role,
    /// None if several owners signed together.
    pub issuer: Option<PublicKey>,
    pub rank: Rank,
}

/// One revocation of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Revoked {
    pub seq: Seq,
    /// The key's grants at higher numbers fall.
    pub trusted: Seq,
    /// None for owners who signed together, and for a repeat, which has only the rank of a [`Revoker`].
    pub issuer: Option<PublicKey>,
    pub rank: Rank,
}

/// An entry's era and number, which still rise after a recovery.
pub(crate) type Place = (Era, Seq);

/// One withdrawal of one role.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Withdrawn {
    pub place: Place,
    pub role: Role,
    pub issuer: Option<PublicKey>,
    pub rank: Rank,
    pub copy_of: Option<Original>,
}

#[derive(Debug)]
pub(crate) struct History {
    pub policy: Box<Policy>,
    entries: Vec<Entry>,
    given: HashMap<PublicKey, Vec<Given>>,
    pub app_given: HashMap<PublicKey, Vec<Given>>,
    pub revoked: HashMap<PublicKey, Vec<Revoked>>,
    pub withdrawn: HashMap<PublicKey, Vec<Withdrawn>>,
    /// The number of the last withdrawal, or 0.
    pub last_withdrawal: Seq,
    /// The number of the owners' last change.
    pub last_by_owners: Seq,
    /// Every key that has ever been an owner, or has been an admin with no withdrawal of that since.
    pub governors: HashSet<PublicKey>,
    /// The admins whose rank a withdrawal has ended.
    pub demoted: HashSet<PublicKey>,
    pub ever_owners: HashSet<PublicKey>,
    /// The entry by which each key last ceased to be an owner.
    pub left_at: HashMap<PublicKey, Seq>,
    /// The entries that made a key an owner.
    joinings: Vec<Seq>,
    /// The number of the entry that gave it its present owners.
    pub owned_since: Seq,
    /// Every recovery commitment that it has had.
    pub commitments: HashSet<Hash>,
    /// Each entry that has changed it.
    pub recovery_changes: Vec<Place>,
    /// The last entry that has said which app's invitations count here, or 0.
    pub app_set_at: Seq,
    /// The entries while it was shut after a recovery, if it has opened since. Owners repeat lost changes there.
    repeats: Vec<Range<Seq>>,
}

impl History {
    /// None if there are no entries.
    pub fn new(entries: Vec<Entry>) -> Option<Self> {
        let (mut given, mut app_given) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        let (mut revoked, mut governors) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        let (mut policy, mut app_set_at, mut owned_since) = (None::<Box<Policy>>, 0, 1);
        let (mut demoted, mut left_at, mut joinings) = (HashSet::new(), HashMap::new(), vec![1]);
        let (mut recovery_changes, mut last_by_owners) = (Vec::new(), 1);
        let (mut ever_owners, mut commitments) = (HashSet::new(), HashSet::new());
        let (mut withdrawn, mut last_withdrawal) = (HashMap::<_, Vec<_>>::new(), 0);
        let (mut repeats, mut shut_at) = (Vec::new(), None);
        for &Entry { seq, ref write, .. } in &entries {
            let rank = match (&policy, &write.signers) {
                (Some(policy), Signers::Key(key, _)) => Rank::of(policy, key),
                _ => Rank::Owner,
            };
            let issuer =
                write.signatures().next().filter(|_| write.signatures().count() == 1).map(|one| one.0);
            let note = |all: &mut HashMap<_, Vec<_>>, keys: &[PublicKey], roles: &[Role]| {
                for key in keys {
                    all.entry(*key).or_default().extend(roles.iter().map(|&role| Given {
                        seq,
                        role,
                        issuer,
                        rank,
                    }));
                }
            };
            for change in write.body.action.changes() {
                last_by_owners = if rank == Rank::Owner { seq } else { last_by_owners };
                match change {
                    Change::SetOwners(new) | Change::Recover(new) => {
                        let former = &policy.as_ref()?.owners().keys;
                        left_at.extend(
                            former.iter().filter(|key| !new.keys.contains(key)).map(|key| (*key, seq)),
                        );
                        joinings.extend(new.keys.iter().any(|key| !former.contains(key)).then_some(seq));
                        owned_since = seq;
                    }
                    Change::AppGrant { roles, keys } => note(&mut app_given, keys, roles),
                    Change::SetOverseers { keys, .. } => governors.extend(keys),
                    Change::Revoke { keys, grants } => {
                        let trusted = match *grants {
                            Grants::Stand => Seq::MAX,
                            Grants::Fall => 0,
                            Grants::FallAfter(seq) => seq,
                        };
                        let first = keys.iter().filter_map(Revoker::marked_by).min();
                        let (issuer, rank) =
                            first.map_or((issuer, rank), |first| (None, rank.min(first.into())));
                        keys.iter().filter(|key| Revoker::marked_by(key).is_none()).for_each(|key| {
                            revoked.entry(*key).or_default().push(Revoked { seq, trusted, issuer, rank })
                        });
                    }
                    &Change::Withdraw { ref roles, ref keys, copy_of } => {
                        let place = (policy.as_ref()?.era(), seq);
                        let rank = if copy_of.is_some_and(Original::is_lesser) { Rank::None } else { rank };
                        let all = roles.iter().map(|&role| Withdrawn { place, role, issuer, rank, copy_of });
                        keys.iter().for_each(|key| withdrawn.entry(*key).or_default().extend(all.clone()));
                        last_withdrawal = seq;
                        if roles.contains(&Role::Admin) {
                            demoted.extend(keys.iter().filter(|key| governors.remove(*key)));
                        }
                    }
                    _ => note(&mut given, change.granted_keys(), change.roles()),
                }
                if change.roles().contains(&Role::Admin) {
                    governors.extend(change.granted_keys());
                }
                if change.settings().iter().any(|setting| matches!(setting, Setting::App(_))) {
                    app_set_at = seq;
                }
            }
            let held = policy.as_ref().and_then(|policy| policy.recovery());
            Policy::fold(&mut policy, write, seq);
            if policy.as_ref()?.recovery() != held {
                recovery_changes.push((policy.as_ref()?.era(), seq));
            }
            match policy.as_ref()?.is_shut() {
                true => _ = shut_at.get_or_insert(seq),
                false => repeats.extend(shut_at.take().map(|at| at..seq)),
            }
            ever_owners.extend(&policy.as_ref()?.owners().keys);
            commitments.extend(policy.as_ref()?.recovery());
        }
        governors.extend(&ever_owners);
        Some(Self {
            policy: policy?,
            entries,
            given,
            app_given,
            revoked,
            withdrawn,
            last_withdrawal,
            last_by_owners,
            governors,
            demoted,
            ever_owners,
            left_at,
            joinings,
            owned_since,
            commitments,
            recovery_changes,
            app_set_at,
            repeats,
        })
    }

    pub fn ns(&self) -> NsId {
        self.entries[0].write.body.ns
    }

    pub fn rank(&self, key: &PublicKey) -> Rank {
        Rank::of(&self.policy, key)
    }

    /// Whether a key was an owner at entry `seq`.
    pub fn owned_at(&self, key: &PublicKey, seq: Seq) -> bool {
        match self.ever_owners.len() {
            1 => self.ever_owners.contains(key),
            _ => CatalogOwners::at(seq, &self.entries).includes(key),
        }
    }

    /// Whether a key has ceased to be an owner after entry `seq`.
    pub fn has_left_since(&self, key: &PublicKey, seq: Seq) -> bool {
        self.left_at.get(key).is_some_and(|left| seq < *left)
    }

    /// Whether a resumption that has ended may have made entry `seq`, in place of one that a recovery lost.
    pub fn may_be_a_repeat(&self, seq: Seq) -> bool {
        self.repeats.iter().any(|repeats| repeats.contains(&seq))
    }

    /// The last entry that made a key an owner while this key was one, or before.
    pub fn last_joining(&self, key: &PublicKey) -> Seq {
        let left = self.left_at.get(key).filter(|_| !self.policy.is_owner(key));
        self.joinings.iter().copied().rfind(|seq| left.is_none_or(|left| seq < left)).unwrap_or(1)
    }

    /// Those of these keys' roles that are `wanted`.
    pub fn roles_of<'a>(
        &self,
        keys: impl Iterator<Item = &'a PublicKey>,
        wanted: impl Fn(&PublicKey, Role) -> bool,
    ) -> Roles {
        let roles = |key| {
            BTreeSet::from_iter(
                self.policy.rights(key).map(|right| right.role).filter(|role| wanted(key, *role)),
            )
        };
        keys.map(|key| (*key, roles(key))).filter(|(_, roles)| !roles.is_empty()).collect()
    }

    /// Whether some key's policy entry has this name.
    pub fn has_named(&self, text: &str) -> bool {
        let WriteId::Named { name: wanted, .. } = WriteId::from_text(text, Time(0)) else { return false };
        self.entries
            .iter()
            .any(|entry| matches!(entry.write.body.id, WriteId::Named { name, .. } if name == wanted))
    }

    /// Whether a catalog's entries after `place` may have undone a plan that names these keys. Those about other keys
    /// are left to their own sweeps, or no sweep would end while the app goes on changing.
    pub fn overtakes(&self, (era, seq): Place, keys: &BTreeSet<PublicKey>) -> bool {
        let later = self.entries[self.up_to(seq).len()..].iter();
        let names = |listed: &[PublicKey]| listed.iter().any(|key| keys.contains(key));
        let undoes = |change: &Change| match change {
            Change::SetOwners(_) | Change::Recover(_) => true,
            Change::AppGrant { keys, .. } => names(keys),
            _ => change.recovery().is_some() || names(change.listed_keys()),
        };
        self.place().0 != era || later.flat_map(|entry| entry.write.body.action.changes()).any(undoes)
    }

    /// The last policy entry up to this number.
    pub fn entry(&self, seq: Seq) -> Option<&Entry> {
        self.up_to(seq).last()
    }

    pub fn up_to(&self, seq: Seq) -> &[Entry] {
        &self.entries[..self.entries.partition_point(|entry| entry.seq <= seq)]
    }

    /// The policy entries that are stamped `time` or earlier.
    pub fn until(&self, time: Time) -> &[Entry] {
        &self.entries[..self.entries.partition_point(|entry| entry.time <= time)]
    }

    pub fn given(&self, key: &PublicKey, role: Role) -> impl Iterator<Item = &Given> {
        self.given.get(key).into_iter().flatten().filter(move |given| given.role == role)
    }

    pub fn revocations(&self, key: &PublicKey) -> impl Iterator<Item = &Revoked> {
        self.revoked.get(key).into_iter().flatten()
    }

    pub fn withdrawals<'a>(
        &'a self,
        key: &PublicKey,
        role: Role,
    ) -> impl Iterator<Item = &'a Withdrawn> + use<'a> {
        self.withdrawn.get(key).into_iter().flatten().filter(move |one| one.role == role)
    }

    /// That of its last policy entry.
    pub fn place(&self) -> Place {
        (self.policy.era(), self.entries.last().map_or(0, |last| last.seq))
    }

    pub fn reading(&self) -> Reading {
        let (era, seq) = self.place();
        Reading { era, seq }
    }

    /// The first revocation that made some of this key's grants fall.
    pub fn felled_at(&self, key: &PublicKey) -> Option<Seq> {
        self.revocations(key).find(|one| one.trusted < Seq::MAX).map(|one| one.seq)
    }

    pub fn stands(&self, key: &PublicKey, given: &Given) -> bool {
        let mut rights = self.policy.rights(key);
        rights.any(|right| {
            (right.role, right.issuer) == (given.role, given.issuer) && right.granted_at <= given.seq
        })
    }
}
