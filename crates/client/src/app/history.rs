//! A namespace's policy, with the parts of its past that an app's rights depend on.

use super::CatalogOwners;
use keelway_format::{
    Change, Entry, Era, Grants, Hash, NsId, Original, PublicKey, Role, Seq, Setting, Signers, Time,
};
use keelway_log::Policy;
use std::collections::{HashMap, HashSet};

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
    /// Every key that has ever been an owner or an admin.
    pub governors: HashSet<PublicKey>,
    /// Those of them that have been owners.
    pub ever_owners: HashSet<PublicKey>,
    /// The number of the entry that gave it its present owners.
    pub owned_since: Seq,
    /// Every recovery commitment that it has had.
    pub commitments: HashSet<Hash>,
    /// Whether an entry has said which app's invitations count here, if any.
    pub names_app: bool,
}

impl History {
    /// None if there are no entries.
    pub fn new(entries: Vec<Entry>) -> Option<Self> {
        let (mut given, mut app_given) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        let (mut revoked, mut governors) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        let (mut policy, mut names_app, mut owned_since) = (None::<Box<Policy>>, false, 1);
        let (mut ever_owners, mut commitments) = (HashSet::new(), HashSet::new());
        let (mut withdrawn, mut last_withdrawal) = (HashMap::<_, Vec<_>>::new(), 0);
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
                match change {
                    Change::SetOwners(_) | Change::Recover(_) => owned_since = seq,
                    Change::AppGrant { roles, keys } => note(&mut app_given, keys, roles),
                    Change::SetOverseers { keys, .. } => governors.extend(keys),
                    Change::Revoke { keys, grants } => {
                        let trusted = match *grants {
                            Grants::Stand => Seq::MAX,
                            Grants::Fall => 0,
                            Grants::FallAfter(seq) => seq,
                        };
                        keys.iter().for_each(|key| {
                            revoked.entry(*key).or_default().push(Revoked { seq, trusted, issuer, rank })
                        });
                    }
                    &Change::Withdraw { ref roles, ref keys, copy_of } => {
                        let place = (policy.as_ref()?.era(), seq);
                        let all = roles.iter().map(|&role| Withdrawn { place, role, issuer, rank, copy_of });
                        keys.iter().for_each(|key| withdrawn.entry(*key).or_default().extend(all.clone()));
                        last_withdrawal = seq;
                    }
                    _ => note(&mut given, change.granted_keys(), change.roles()),
                }
                if change.roles().contains(&Role::Admin) {
                    governors.extend(change.granted_keys());
                }
                names_app |= change.settings().iter().any(|setting| matches!(setting, Setting::App(_)));
            }
            Policy::fold(&mut policy, write, seq);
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
            governors,
            ever_owners,
            owned_since,
            commitments,
            names_app,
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
