//! The roles that an app has taken back, and which of its namespaces have yet to hear of that.
//!
//! A role can come and go many times, and sweeps may overlap. So each namespace gets each withdrawal, even one that a
//! grant has undone, and its copy says how far the catalog had come. That copy also holds back an earlier sweep's writes.

use super::history::{Given, History, Place, Rank};
use super::rights::{AppChange, Rights, in_lists};
use keelway_format::{Change, Original, PublicKey, Role, Seq};
use std::collections::{BTreeMap, BTreeSet};

pub(super) type Roles = BTreeMap<PublicKey, BTreeSet<Role>>;

impl Rights {
    /// The catalog's last withdrawal of a role in the app. Only owners give those, so only theirs count.
    pub(super) fn withdrawal(&self, key: &PublicKey, role: Role) -> Option<Place> {
        self.catalog.withdrawals(key, role).filter(|one| one.rank == Rank::Owner).map(|one| one.place).last()
    }

    pub(super) fn is_withdrawn(&self, key: &PublicKey, given: &Given) -> bool {
        self.withdrawal(key, given.role).is_some_and(|(_, seq)| given.seq < seq)
    }

    /// Whether the app's last word on a role is a withdrawal, or its holder's end as an owner.
    pub(super) fn has_withdrawn(&self, key: &PublicKey, role: Role) -> bool {
        (self.withdrawal(key, role).is_some() || self.has_lapsed(key, role)) && !self.has_role(key, role)
    }

    /// A namespace's copies of the app's withdrawals of a role: the number of each, and how far the catalog had come.
    /// Any key could claim that, so only the word of present owners counts, and of the catalog's for their own time.
    fn copies<'a>(
        &'a self,
        lot: &'a History,
        me: &'a PublicKey,
        key: &PublicKey,
        role: Role,
    ) -> impl Iterator<Item = (Seq, Place)> {
        lot.withdrawals(key, role).filter_map(move |one| {
            let Some(Original::App { app, era, seq }) = one.copy_of else { return None };
            let catalog = &self.catalog;
            let is_trusted = (one.rank == Rank::Owner && one.place.1 > lot.owned_since)
                || one.issuer.is_some_and(|key| {
                    key == *me || catalog.policy.is_owner(&key) || catalog.has_left_since(&key, seq)
                });
            (app == catalog.ns() && (era, seq) <= catalog.place() && is_trusted)
                .then_some((one.place.1, (era, seq)))
        })
    }

    /// The number of the last of those, or 0. What the namespace had of that role before it is forgotten.
    pub(super) fn copied_at(&self, lot: &History, me: &PublicKey, key: &PublicKey, role: Role) -> Seq {
        self.copies(lot, me, key, role).last().map_or(0, |(seq, _)| seq)
    }

    /// The withdrawals that a namespace lacks: first those that `me` may make, and then those of the others that are
    /// asked for.
    pub(super) fn missing_withdrawals(
        &self,
        lot: &History,
        me: &PublicKey,
        asked: &AppChange,
        may_withdraw: impl Fn(&PublicKey) -> bool,
    ) -> [Vec<Change>; 2] {
        let [mut allowed, mut beyond] = [Roles::new(), Roles::new()];
        let is_left = |key: &&PublicKey| !lot.revoked.contains_key(key) && !self.catalog.policy.is_owner(key);
        for key in self.catalog.withdrawn.keys().filter(is_left) {
            for role in Role::ALL {
                let Some(place) = self.withdrawal(key, role) else { continue };
                let is_asked = asked.is_sync || asked.withdrawn.contains_key(key);
                if self.copies(lot, me, key, role).any(|(_, copied)| copied >= place) {
                    continue;
                } else if may_withdraw(key) {
                    allowed.entry(*key).or_default().insert(role);
                } else if is_asked && self.has_withdrawn(key, role) {
                    beyond.entry(*key).or_default().insert(role);
                }
            }
        }
        for (key, roles) in
            self.leftovers(lot).into_iter().chain(self.spared_in(lot, asked)).filter(|(key, _)| is_left(&key))
        {
            if may_withdraw(&key) {
                allowed.entry(key).or_default().extend(roles);
            } else if asked.is_sync {
                beyond.entry(key).or_default().extend(roles);
            }
        }
        let (era, seq) = self.catalog.place();
        let copy_of = Some(Original::App { app: self.catalog.ns(), era, seq });
        [allowed, beyond].map(|all| {
            // The keys that lose something go first and apart, since no quota or block stops such a list.
            let kinds = all.into_iter().map(|(key, roles)| {
                let roles = Vec::from_iter(roles);
                (key, (!lot.policy.has_any_role(&key, &roles), roles))
            });
            in_lists(kinds).map(|((_, roles), keys)| Change::Withdraw { roles, keys, copy_of }).collect()
        })
    }
}
