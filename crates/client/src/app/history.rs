//! A namespace's policy, with the parts of its past that an app's rights depend on.

use keelway_format::{
    Change, Entry, Grants, NsId, Owners, PublicKey, Role, Seq, Setting, Signers, Time, limits,
};
use keelway_log::Policy;
use std::collections::{BTreeSet, HashMap, HashSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    None,
    Inviter,
    Admin,
    Overseer,
    Owner,
}

impl Rank {
    /// That of a key which signs alone.
    fn of(policy: &Policy, key: &PublicKey) -> Self {
        if policy.owners().threshold == 1 && policy.is_owner(key) {
            return Self::Owner;
        } else if policy.is_overseer(key) && policy.revoked_at(key).is_none() {
            return Self::Overseer;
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

#[derive(Debug)]
pub(crate) struct History {
    pub policy: Box<Policy>,
    entries: Vec<Entry>,
    given: HashMap<PublicKey, Vec<Given>>,
    pub app_given: HashMap<PublicKey, Vec<Given>>,
    pub revoked: HashMap<PublicKey, Vec<Revoked>>,
    /// Every key that has ever been an owner or an admin.
    pub governors: HashSet<PublicKey>,
    /// Those of them that have been owners.
    pub ever_owners: HashSet<PublicKey>,
    /// Whether its owners have ever had to sign together.
    pub was_joint: bool,
    /// Every app that has had overseers here.
    pub overseen_by: HashSet<NsId>,
    /// Whether an entry has said which app's invitations count here, if any.
    pub names_app: bool,
    /// When a revocation last made grants fall.
    pub last_fall: Option<(Seq, Time)>,
}

impl History {
    /// None if there are no entries.
    pub fn new(entries: Vec<Entry>) -> Option<Self> {
        let (mut given, mut app_given) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        let (mut revoked, mut governors) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        let (mut policy, mut names_app, mut last_fall) = (None::<Box<Policy>>, false, None);
        let (mut ever_owners, mut overseen_by, mut was_joint) = (HashSet::new(), HashSet::new(), false);
        for &Entry { seq, time, ref write } in &entries {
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
                    Change::AppGrant { roles, keys } => note(&mut app_given, keys, roles),
                    Change::SetOverseers { app, keys } => {
                        overseen_by.insert(*app);
                        governors.extend(keys);
                    }
                    Change::Revoke { keys, grants } => {
                        let trusted = match *grants {
                            Grants::Stand => Seq::MAX,
                            Grants::Fall => 0,
                            Grants::FallAfter(seq) => seq,
                        };
                        last_fall = (trusted < Seq::MAX).then_some((seq, time)).or(last_fall);
                        keys.iter().for_each(|key| {
                            revoked.entry(*key).or_default().push(Revoked { seq, trusted, issuer, rank })
                        });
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
            was_joint |= policy.as_ref()?.owners().threshold > 1;
        }
        governors.extend(&ever_owners);
        Some(Self {
            policy: policy?,
            entries,
            given,
            app_given,
            revoked,
            governors,
            ever_owners,
            was_joint,
            overseen_by,
            names_app,
            last_fall,
        })
    }

    pub fn ns(&self) -> NsId {
        self.entries[0].write.body.ns
    }

    pub fn rank(&self, key: &PublicKey) -> Rank {
        Rank::of(&self.policy, key)
    }

    /// Whether nobody but its first owner can ever have written to it.
    pub fn has_had_one_key(&self) -> bool {
        let mut changes = self.entries.iter().flat_map(|entry| entry.write.body.action.changes());
        self.governors.len() == 1
            && self.policy.keys().all(|key| self.governors.contains(key))
            && !changes.any(|change| change.settings().contains(&Setting::Open(true)))
    }

    pub fn has_given_sellers_roles(&self) -> bool {
        let has = |key, role| self.given(key, role).next().is_some();
        self.given.keys().any(|key| has(key, Role::Writer) && has(key, Role::Reader))
    }

    /// If this is a catalog with these owners, the keys that carry its bans into other keys' namespaces. Owners who must
    /// sign together do that through their admins.
    pub fn overseers_under(&self, owners: &Owners) -> BTreeSet<PublicKey> {
        match owners.threshold {
            1 => owners.keys.iter().copied().collect(),
            _ => {
                self.governors.iter().copied().filter(|key| self.policy.has_role(key, Role::Admin)).collect()
            }
        }
    }

    /// The change that makes these the app's overseers, unless they are, or they own the namespace and it has none.
    pub fn lacks_overseers(&self, app: NsId, due: &BTreeSet<PublicKey>) -> Option<Change> {
        let due = due.iter().filter(|key| !self.revoked.contains_key(key)).take(limits::KEYS_PER_CHANGE);
        let (due, held) = (BTreeSet::from_iter(due), BTreeSet::from_iter(self.policy.overseers(app)));
        let is_needless =
            due.is_empty() || (held.is_empty() && due.iter().all(|key| self.policy.is_owner(key)));
        (due != held && !is_needless)
            .then(|| Change::SetOverseers { app, keys: due.into_iter().copied().collect() })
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

    /// The first revocation that made some of this key's grants fall.
    pub fn felled_at(&self, key: &PublicKey) -> Option<Seq> {
        self.revocations(key).find(|one| one.trusted < Seq::MAX).map(|one| one.seq)
    }

    /// Whether the key is revoked, while no revocation of the issuer has made this grant fall.
    pub fn outlasts_holder(&self, key: &PublicKey, given: &Given) -> bool {
        let mut of_issuer = given.issuer.iter().flat_map(|issuer| self.revocations(issuer));
        self.revoked.contains_key(key) && of_issuer.all(|one| given.seq <= one.trusted)
    }

    pub fn stands(&self, key: &PublicKey, given: &Given) -> bool {
        let mut rights = self.policy.rights(key);
        rights.any(|right| {
            (right.role, right.issuer) == (given.role, given.issuer) && right.granted_at <= given.seq
        })
    }

    /// The rank with which a listing speaks for this namespace, if at all. Any writer of a catalog can list any ID.
    /// A former owner or admin speaks with none, which still lets in a ban that the caller asks for.
    pub fn voucher(&self, catalog: NsId, signer: &PublicKey, time: Time) -> Option<Rank> {
        let owned_then = || {
            let mut then = None;
            for entry in &self.entries[..self.until(time).len().max(1)] {
                Policy::fold(&mut then, &entry.write, entry.seq);
            }
            then.is_some_and(|then| then.is_owner(signer))
        };
        if self.policy.is_owner(signer) || (self.governors.contains(signer) && owned_then()) {
            Some(Rank::Owner)
        } else if self.policy.overseers(catalog).any(|key| self.rank(key) >= Rank::Overseer) {
            Some(Rank::Overseer)
        } else if self.policy.has_role(signer, Role::Admin) || self.policy.app() == Some(catalog) {
            Some(Rank::Admin)
        } else {
            self.governors.contains(signer).then_some(Rank::None)
        }
    }

    /// An app's readers may give its entries if a listing speaks for it, or if a lister may read them itself.
    /// Returns whether that is for good, as an owner's listing is.
    pub fn lets_readers_in(
        &self,
        catalog: NsId,
        listed_at: impl Fn(&PublicKey) -> Option<Time>,
    ) -> Option<bool> {
        let listers = self.listers(listed_at);
        let rank = listers.iter().filter_map(|(key, time)| self.voucher(catalog, key, *time)).max();
        let counts =
            rank > Some(Rank::None) || listers.iter().any(|(key, _)| self.policy.may_read(Some(key)));
        counts.then_some(rank == Some(Rank::Owner))
    }

    /// Whether a listing let them in at entry `seq`, or at any later one.
    pub fn has_let_readers_in(
        &self,
        catalog: NsId,
        listed_at: impl Fn(&PublicKey) -> Option<Time>,
        seq: Seq,
    ) -> bool {
        let (listers, mut then) = (self.listers(listed_at), None::<Box<Policy>>);
        let counts = |then: &Policy| {
            then.app() == Some(catalog)
                || then.overseers(catalog).any(|key| then.revoked_at(key).is_none())
                || listers.iter().any(|(key, _)| then.may_read(Some(key)))
        };
        self.entries.iter().any(|entry| {
            let counted = entry.seq > seq && then.as_deref().is_some_and(counts);
            Policy::fold(&mut then, &entry.write, entry.seq);
            counted
        })
    }

    /// All those that the policy does not name have the same say, so one key stands for them.
    fn listers(&self, listed_at: impl Fn(&PublicKey) -> Option<Time>) -> Vec<(PublicKey, Time)> {
        let known =
            self.governors.iter().chain(self.policy.keys()).filter_map(|key| Some((*key, listed_at(key)?)));
        known.chain([(PublicKey::default(), Time(0))]).collect()
    }
}
