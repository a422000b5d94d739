//! An app's roles and bans, and the changes that one of its namespaces lacks. It is pure, and
//! `vectors/apps.json` holds the TypeScript client to the same answers.

use super::history::{Given, History, Place, Rank, Revoked};
use super::withdrawals::Roles;
use keelway_format::{Change, Grants, PublicKey, Role, Seq, Setting, Time, limits};
use std::collections::{BTreeMap, BTreeSet};

/// The grants of a key that is trusted until this time all stand.
const FOR_EVER: Time = Time(u64::MAX);

/// One grant, withdrawal or ban, as a caller asks for it. The default asks for nothing new.
#[derive(Clone, Debug, Default)]
pub struct AppChange {
    pub(super) keys: BTreeSet<PublicKey>,
    /// None for a ban.
    pub(super) roles: Option<BTreeSet<Role>>,
    pub(super) grants_fall: bool,
    pub(super) is_sync: bool,
    /// A withdrawal has only this.
    pub(super) withdrawn: Roles,
    /// How far the catalog had come when its sweep began. A grant gives nothing that a later entry has withdrawn.
    pub(super) began: Option<Place>,
}

impl AppChange {
    /// Asks for all that the catalog has taken away: its bans and withdrawals, and the end of its former recovery commitments.
    pub fn sync() -> Self {
        Self { is_sync: true, ..Self::default() }
    }

    pub fn grant(keys: &[PublicKey], roles: &[Role]) -> Self {
        Self { roles: Some(roles.iter().copied().collect()), ..Self::revoke(keys, false) }
    }

    /// Each namespace has its own numbers, so the grants that these keys made either all stand or all fall.
    /// A key whose role in the app falls with them is banned too, unless another owner has given it that role.
    pub fn revoke(keys: &[PublicKey], grants_fall: bool) -> Self {
        Self { keys: keys.iter().copied().collect(), grants_fall, ..Self::default() }
    }

    pub fn withdraw(keys: &[PublicKey], roles: &[Role]) -> Self {
        let roles = BTreeSet::from_iter(roles.iter().copied());
        Self { withdrawn: keys.iter().map(|key| (*key, roles.clone())).collect(), ..Self::default() }
    }

    pub fn is_withdrawal(&self) -> bool {
        !self.withdrawn.is_empty()
    }

    fn withdrawn(&self) -> impl Iterator<Item = (&PublicKey, Role)> {
        self.withdrawn.iter().flat_map(|(key, roles)| roles.iter().map(move |role| (key, *role)))
    }

    /// Whether it takes rights away, as all but a grant do.
    pub fn is_revocation(&self) -> bool {
        self.roles.is_none()
    }

    fn banned(&self) -> impl Iterator<Item = &PublicKey> {
        self.keys.iter().filter(|_| self.is_revocation())
    }

    fn granted(&self) -> impl Iterator<Item = (&PublicKey, Role)> {
        self.keys.iter().flat_map(|key| self.roles.iter().flatten().map(move |role| (key, *role)))
    }

    /// Whether this is a ban that a namespace has.
    pub(super) fn holds_in(&self, lot: &History) -> bool {
        let holds = |key| lot.revocations(key).any(|one| !self.grants_fall || one.trusted == 0);
        self.is_revocation() && !self.keys.is_empty() && self.keys.iter().all(holds)
    }

    /// The last entry that made this change in a namespace. A grant has none if all its keys are revoked there.
    pub(super) fn made_at(&self, lot: &History) -> Option<Seq> {
        let granted = self.granted().filter(|(key, _)| !lot.revoked.contains_key(key));
        let grants = granted.flat_map(|(key, role)| lot.given(key, role).map(|given| given.seq));
        let withdrawals = self.withdrawn().filter_map(|(key, role)| lot.policy.withdrawn_at(key, &[role]));
        let bans = self.banned().flat_map(|key| lot.revocations(key).map(|one| one.seq));
        bans.chain(grants).chain(withdrawals).max()
    }
}

/// What a catalog's policy says of its app.
#[derive(Debug)]
pub(super) struct Rights {
    pub catalog: History,
}

impl Rights {
    pub(super) fn all_given(&self, key: &PublicKey) -> impl Iterator<Item = &Given> {
        self.catalog.app_given.get(key).into_iter().flatten()
    }

    fn unwithdrawn(&self, key: &PublicKey) -> impl Iterator<Item = &Given> {
        self.all_given(key).filter(move |given| !self.is_withdrawn(key, given))
    }

    /// The catalog's revocations of a key that ban it, by signers of this rank or more.
    fn bans(&self, key: &PublicKey, least: Rank) -> impl Iterator<Item = &Revoked> {
        self.catalog.revocations(key).filter(move |ban| ban.rank >= least && self.counts(key, ban))
    }

    pub(super) fn is_banned(&self, key: &PublicKey) -> bool {
        self.bans(key, Rank::None).next().is_some()
    }

    /// Whoever copies a revocation lends it its own rank. So it is a ban only if its signer outranks the key in the app.
    fn counts(&self, key: &PublicKey, ban: &Revoked) -> bool {
        let has_invited = |key: PublicKey| {
            self.all_given(&key).any(|given| given.role >= Role::Inviter && given.seq < ban.seq)
        };
        match ban.rank {
            Rank::Owner => true,
            Rank::Admin => self.roles_before(key, ban.seq).all(|role| role != Role::Admin),
            rank => {
                ban.issuer.map_or(rank == Rank::Inviter, has_invited)
                    && self.roles_before(key, ban.seq).next().is_none()
            }
        }
    }

    /// A key's roles in the app just before the catalog's entry `at`.
    fn roles_before(&self, key: &PublicKey, at: Seq) -> impl Iterator<Item = Role> {
        let stood = move |given: &&Given| {
            let mut bans = given.issuer.iter().flat_map(|issuer| self.catalog.revocations(issuer));
            given.seq < at
                && !bans.any(|ban| ban.seq < at && ban.trusted < given.seq)
                && !self.was_withdrawn_before(key, given, at)
        };
        self.all_given(key).filter(stood).map(|given| given.role)
    }

    /// Whether the catalog might take this change from `me`, though it would not count for the app.
    pub fn is_beyond(&self, me: &PublicKey, asked: &AppChange) -> bool {
        if asked.is_withdrawal() {
            return self.catalog.rank(me) < Rank::Owner;
        }
        let ban = Revoked { seq: Seq::MAX, trusted: 0, issuer: Some(*me), rank: self.catalog.rank(me) };
        ban.rank > Rank::None && self.unbanned(ban.rank, asked).any(|(key, _)| !self.counts(&key, &ban))
    }

    /// The keys that `asked` bans, each with whether its grants fall. A namespace's copy of a role has its copier as
    /// issuer, and so does not fall with the original. So the holders of fallen roles are banned by name, but only once
    /// the catalog has taken the fall. A sync bans them all, since it finishes the catalog's plain revocations. It leaves
    /// out a fall that a resumption has repeated, since the grants that spared those keys may be lost too.
    fn banned(&self, asked: &AppChange) -> BTreeMap<PublicKey, bool> {
        let mut banned = BTreeMap::from_iter(asked.banned().map(|key| (*key, asked.grants_fall)));
        let is_asked = |given: &Given, at| {
            (asked.is_sync && !self.catalog.may_be_a_repeat(at))
                || given.issuer.is_some_and(|issuer| asked.keys.contains(&issuer))
        };
        for key in self.catalog.app_given.keys().filter(|_| asked.is_revocation()) {
            let lost = self.unwithdrawn(key).filter(|given| {
                self.fell_at(given)
                    .is_some_and(|at| is_asked(given, at) && !self.is_spared(key, given.role, at))
            });
            if let Some(role) = lost.map(|given| given.role).max() {
                *banned.entry(*key).or_default() |= role >= Role::Inviter;
            }
        }
        banned
    }

    /// The fallen roles of the keys that `asked` does not ban for them. Only a withdrawal ends the namespaces' copies.
    fn spared(&self, asked: &AppChange) -> Roles {
        let (banned, mut spared) = (self.banned(asked), Roles::new());
        let is_spared = |key: &&PublicKey| {
            !(banned.contains_key(key) || self.is_banned(key) || self.catalog.policy.is_owner(key))
        };
        for key in self.catalog.app_given.keys().filter(|_| asked.is_revocation()).filter(is_spared) {
            let is_left = |given: &&Given| {
                (asked.is_sync || given.issuer.is_some_and(|issuer| asked.keys.contains(&issuer)))
                    && self.has_fallen(given)
                    && !self.catalog.has_left_since(key, given.seq)
                    && self.standing(key).all(|one| one.role != given.role)
            };
            self.unwithdrawn(key)
                .filter(is_left)
                .for_each(|given| _ = spared.entry(*key).or_default().insert(given.role));
        }
        spared
    }

    /// Those that a namespace has had since before they fell. They remain only if no sweep could tell the catalog.
    pub(super) fn spared_in(&self, lot: &History, asked: &AppChange) -> Roles {
        let spared = self.spared(asked);
        lot.roles_of(spared.keys(), |key, role| {
            let falls =
                self.all_given(key).filter(|one| one.role == role).filter_map(|one| self.fell_at(one));
            let fall = falls.max().and_then(|at| self.catalog.entry(at));
            let until = fall.and_then(|fall| lot.until(fall.time).last()).map_or(0, |last| last.seq);
            spared[key].contains(&role)
                && lot.policy.rights(key).all(|right| right.role != role || right.granted_at <= until)
        })
    }

    /// Whether a key has been an owner, or has had this role or a higher one by another grant, at any time since the
    /// entry `at` felled the role. A ban is for ever, so no later handover or withdrawal may bring one about.
    fn is_spared(&self, key: &PublicKey, role: Role, at: Seq) -> bool {
        let covers = |one: &Given| {
            (one.role == role || one.role >= Role::Inviter.max(role))
                && !self.has_fallen(one)
                && !self.catalog.has_left_since(key, one.seq)
                && !self.was_withdrawn_before(key, one, at)
        };
        self.catalog.policy.is_owner(key)
            || self.catalog.has_left_since(key, at)
            || self.all_given(key).any(covers)
    }

    fn was_withdrawn_before(&self, key: &PublicKey, given: &Given, at: Seq) -> bool {
        let mut withdrawals = self.catalog.withdrawals(key, given.role);
        withdrawals.any(|one| one.rank == Rank::Owner && (given.seq..at).contains(&one.place.1))
    }

    /// The bans that are asked for, and that no signer of this rank or more has put in the catalog.
    fn unbanned(&self, rank: Rank, asked: &AppChange) -> impl Iterator<Item = (PublicKey, Seq)> {
        let all = self.banned(asked).into_iter().map(|(key, falls)| (key, if falls { 0 } else { Seq::MAX }));
        all.filter(move |(key, trusted)| self.trusted(key, rank).is_none_or(|so_far| *trusted < so_far))
    }

    /// If a key is banned, the catalog's last entry whose grants by that key stand.
    fn trusted(&self, key: &PublicKey, least: Rank) -> Option<Seq> {
        self.bans(key, least).map(|ban| ban.trusted).min()
    }

    fn has_fallen(&self, given: &Given) -> bool {
        self.fell_at(given).is_some()
    }

    fn fell_at(&self, given: &Given) -> Option<Seq> {
        self.bans(&given.issuer?, Rank::None).find(|ban| ban.trusted < given.seq).map(|ban| ban.seq)
    }

    /// An owner's roles end with its ownership.
    pub(super) fn standing(&self, key: &PublicKey) -> impl Iterator<Item = &Given> {
        self.unwithdrawn(key)
            .filter(move |given| !self.has_fallen(given) && !self.catalog.has_left_since(key, given.seq))
    }

    /// The ban of the first key that a grant names in vain.
    pub fn bars(&self, asked: &AppChange) -> Option<Seq> {
        asked.granted().find_map(|(key, _)| self.bans(key, Rank::None).next()).map(|ban| ban.seq)
    }

    /// What `me` must add to the catalog. After a change that [`makes_grants_fall`], more may be missing.
    pub fn unrecorded(&self, me: &PublicKey, asked: &AppChange) -> Vec<Change> {
        let Some(roles) = &asked.roles else {
            let bans = revocations(&self.catalog, self.unbanned(self.catalog.rank(me), asked));
            // A withdrawal is always new, since a namespace may have granted the key after the last.
            // Only an owner's withdrawal counts for the app.
            let spared = (self.catalog.rank(me) == Rank::Owner).then(|| self.spared(asked));
            let withdrawn = asked.withdrawn.iter().map(|(key, roles)| (*key, roles.clone()));
            let withdrawn = in_lists(withdrawn.chain(spared.into_iter().flatten()));
            return bans
                .into_iter()
                .chain(withdrawn.map(|(roles, keys)| Change::withdraw(roles, keys)))
                .collect();
        };
        let lacks =
            |key, role| !self.standing(key).any(|given| given.role == role && given.issuer == Some(*me));
        let keys = asked.keys.iter().filter(|key| roles.iter().any(|role| lacks(key, *role)));
        let record = |((), keys)| Change::AppGrant { roles: roles.iter().copied().collect(), keys };
        in_lists(keys.map(|key| (*key, ()))).map(record).collect()
    }

    /// The catalog's last entry that records this change.
    pub fn recorded_at(&self, asked: &AppChange) -> Option<Seq> {
        if asked.is_revocation() {
            return asked.made_at(&self.catalog);
        }
        let given =
            asked.granted().flat_map(|(key, role)| self.standing(key).filter(move |one| one.role == role));
        given.map(|given| given.seq).max()
    }

    /// The changes that a namespace lacks, in the order in which they must land: the bans, the withdrawals, the roles,
    /// the setting that lets guests in, and what only its owner can give. Of those that `me` may not make, it gives only what is `asked`,
    /// and gives that last. After a change that [`needs_new_plan`], other things may be missing.
    pub fn missing(&self, lot: &History, me: &PublicKey, asked: &AppChange) -> Vec<Change> {
        let rank = lot.rank(me);
        let may_ban = |key: &PublicKey| match rank {
            Rank::Owner => !lot.policy.is_owner(key),
            _ => rank == Rank::Admin && !lot.governors.contains(key),
        };
        let is_allowed = |key: &PublicKey, trusted: Seq| {
            may_ban(key) && (rank == Rank::Owner || trusted == Seq::MAX || !lot.demoted.contains(key))
        };
        let banned = self.banned(asked);
        let mut bans = self.missing_bans(lot, &banned);
        bans.retain(|key, trusted| is_allowed(key, *trusted) || asked.is_sync || banned.contains_key(key));
        let (allowed, beyond): (Vec<_>, Vec<_>) =
            bans.into_iter().partition(|(key, trusted)| is_allowed(key, *trusted));
        let barred = BTreeSet::from_iter(allowed.iter().map(|(key, _)| *key));

        let copies = rank == Rank::Owner || (rank >= Rank::Admin && self.catalog.policy.is_owner(me));
        let mut roles = BTreeMap::<PublicKey, BTreeSet<Role>>::new();
        let keys = self.catalog.app_given.keys().filter(|_| copies);
        let is_doubted =
            |issuer| lot.felled_at(&issuer).is_some() && self.catalog.felled_at(&issuer).is_none();
        let of_app = keys.flat_map(|key| {
            self.standing(key)
                .filter(|given| !given.issuer.is_some_and(is_doubted))
                .map(move |given| (key, given.role))
        });
        let of_app =
            of_app.filter(|(key, role)| rank > Rank::from(*role) && !self.has_had(lot, me, key, *role));
        // An owner's grant is in the catalog, where a withdrawal may have followed it.
        let is_recorded = self.catalog.rank(me) == Rank::Owner;
        let is_overtaken = |key, role| {
            (is_recorded || asked.began.is_some_and(|began| Some(began) < self.withdrawal(key, role)))
                && self.has_withdrawn(key, role)
        };
        let granted = asked.granted().filter(|(key, role)| !is_overtaken(key, *role));
        for (key, role) in of_app.chain(granted) {
            let lasts = |given: &Given| {
                given.issuer.is_none_or(|issuer| issuer == *me || lot.policy.is_owner(&issuer))
            };
            let is_barred = barred.contains(key) || lot.revoked.contains_key(key) || self.is_banned(key);
            if !is_barred && !lot.given(key, role).any(|given| lasts(given) && lot.stands(key, given)) {
                roles.entry(*key).or_default().insert(role);
            }
        }

        let invites = || self.catalog.app_given.values().flatten().any(|given| given.role >= Role::Inviter);
        let takes_guests = copies && lot.app_set_at == 0 && lot.app_given.is_empty() && invites();
        let mut changes = revocations(lot, allowed.into_iter());
        let [withdrawals, withdrawals_beyond] = self.missing_withdrawals(lot, me, asked, may_ban);
        changes.extend(withdrawals);
        changes.extend(in_lists(roles.into_iter()).map(|(roles, keys)| Change::grant(roles, keys)));
        changes.extend(takes_guests.then(|| Change::set([Setting::App(Some(self.catalog.ns()))])));
        changes.extend(self.missing_ownership(lot, me).filter(|_| rank == Rank::Owner));
        changes.extend(revocations(lot, beyond.into_iter()));
        changes.extend(withdrawals_beyond);
        if asked.is_sync && rank < Rank::Owner && self.has_former_commitment(lot) {
            changes.push(Change::SetRecovery(self.catalog.policy.recovery()));
        }
        changes
    }

    /// Whether keys that the catalog has replaced can still take a namespace over.
    pub fn has_former_commitment(&self, lot: &History) -> bool {
        let held = lot.policy.recovery().filter(|held| self.catalog.commitments.contains(held));
        held.is_some() && held != self.catalog.policy.recovery()
    }

    /// The name for a namespace's copy of the catalog's last change of recovery keys, if it lacks that copy.
    ///
    /// A paused sweep may still be about to write an earlier commitment. So once there has been one, a namespace
    /// gets the copy even if its commitment is right, which holds back that write.
    pub fn missing_recovery_copy(&self, lot: &History) -> Option<String> {
        let [_, .., (era, seq)] = self.catalog.recovery_changes[..] else { return None };
        Some(format!("app/recovery/{}/{era}/{seq}", self.catalog.ns())).filter(|name| !lot.has_named(name))
    }

    /// The end of an oversight, the catalog's recovery commitment, and its other owners if each of them signs alone.
    /// A namespace keeps the owners that it was given by hand, and a commitment of its own while the catalog has none.
    fn missing_ownership(&self, lot: &History, me: &PublicKey) -> impl Iterator<Item = Change> {
        let (catalog, held) = (&self.catalog.policy, lot.policy.recovery());
        let due = catalog.recovery().or(held.filter(|held| !self.catalog.commitments.contains(held)));
        let owners = catalog.owners();
        let lacks_owners = owners.threshold == 1
            && catalog.is_owner(me)
            && lot.ever_owners.len() == 1
            && lot.owned_since == 1
            && lot.policy.owners() != owners
            && owners.keys.iter().all(|key| !lot.revoked.contains_key(key));
        let changes = [
            lot.policy.end_of_oversight(self.catalog.ns()),
            (due != held || self.missing_recovery_copy(lot).is_some()).then_some(Change::SetRecovery(due)),
            lacks_owners.then(|| Change::SetOwners(owners.clone())),
        ];
        changes.into_iter().flatten()
    }

    /// Each key with the namespace's last entry whose grants by it may stand. Time stamps join the two logs' numbers.
    fn missing_bans(&self, lot: &History, asked: &BTreeMap<PublicKey, bool>) -> BTreeMap<PublicKey, Seq> {
        let of_app = self.catalog.revoked.keys().filter_map(|key| {
            let has_banned = |issuer| self.bans(key, Rank::None).any(|ban| ban.issuer == issuer);
            let least = match lot.governors.contains(key) {
                true => Rank::Owner,
                false
                    if lot.withdrawals(key, Role::Inviter).next().is_some()
                        && lot.given(key, Role::Inviter).next().is_some() =>
                {
                    Rank::Admin
                }
                false if lot.policy.rights(key).all(|right| has_banned(right.issuer)) => Rank::Inviter,
                false => Rank::Admin,
            };
            let trusted = self.trusted(key, least)?;
            // What a demoted admin has granted is as safe from other admins as it was.
            let is_safe = lot.demoted.contains(key);
            Some(match if is_safe { self.trusted(key, Rank::Owner).unwrap_or(Seq::MAX) } else { trusted } {
                Seq::MAX => (key, FOR_EVER),
                seq => (key, self.catalog.entry(seq).map_or(Time(0), |entry| entry.time)),
            })
        });
        let asked = asked.iter().map(|(key, falls)| (key, if *falls { Time(0) } else { FOR_EVER }));
        let mut bans = BTreeMap::<_, Seq>::new();
        for (key, time) in of_app.chain(asked) {
            let trusted =
                if time == FOR_EVER { Seq::MAX } else { lot.until(time).last().map_or(0, |last| last.seq) };
            if lot.revocations(key).all(|so_far| trusted < so_far.trusted) {
                bans.entry(*key).and_modify(|so_far| *so_far = trusted.min(*so_far)).or_insert(trusted);
            }
        }
        bans
    }

    /// A copy is not made again once the namespace has had it, so that no later change there is undone. That does not
    /// hold if the app's own ban of the copier makes it fall, or the app has withdrawn the role since.
    fn has_had(&self, lot: &History, me: &PublicKey, key: &PublicKey, role: Role) -> bool {
        let is_trusted = |issuer| self.trusted(&issuer, Rank::None).is_none_or(|until| until == Seq::MAX);
        let (copied_at, left_at) =
            (self.copied_at(lot, me, key, role), lot.policy.withdrawn_at(key, &[role]));
        lot.given(key, role).filter(|given| given.seq > copied_at).any(|given| {
            (given.rank == Rank::Owner || given.issuer == Some(*me))
                && (given.issuer.is_none_or(is_trusted) || left_at > Some(given.seq))
        })
    }
}

pub(super) fn makes_grants_fall(change: &Change) -> bool {
    matches!(change, Change::Revoke { grants, .. } if *grants != Grants::Stand)
}

/// Whether a namespace can come to lack something by this change.
pub(super) fn needs_new_plan(change: &Change) -> bool {
    makes_grants_fall(change) || matches!(change, Change::Withdraw { .. })
}

/// The keys that lose something go first and apart, since no quota or block stops such a list.
fn revocations(lot: &History, bans: impl Iterator<Item = (PublicKey, Seq)>) -> Vec<Change> {
    let kinds = bans.map(|(key, trusted)| (key, (!lot.policy.can_lose(&key, trusted == 0), trusted)));
    let revoke = |((_, trusted), keys)| match trusted {
        0 => Change::Revoke { keys, grants: Grants::Fall },
        Seq::MAX => Change::Revoke { keys, grants: Grants::Stand },
        seq => Change::Revoke { keys, grants: Grants::FallAfter(seq) },
    };
    in_lists(kinds).map(revoke).collect()
}

/// The keys of each kind, in lists that fit one entry.
pub(super) fn in_lists<K: Ord + Clone>(
    all: impl Iterator<Item = (PublicKey, K)>,
) -> impl Iterator<Item = (K, Vec<PublicKey>)> {
    let mut kinds = BTreeMap::<K, Vec<PublicKey>>::new();
    all.for_each(|(key, kind)| kinds.entry(kind).or_default().push(key));
    kinds.into_iter().flat_map(|(kind, keys)| {
        Vec::from_iter(keys.chunks(limits::KEYS_PER_CHANGE).map(|keys| (kind.clone(), keys.to_vec())))
    })
}
