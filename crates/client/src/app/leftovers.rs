//! What an app's former owners still hold in one of its namespaces, and the changes that hand a namespace over.
//! It is pure, and `vectors/apps.json` holds the TypeScript client to the same answers.

use super::history::{History, Rank};
use super::rights::{Rights, in_lists};
use super::withdrawals::Roles;
use keelway_format::{Change, Owners, PublicKey, Role};

impl Rights {
    /// Whether the app gave a key this role before the key gave up the catalog, which ended it.
    pub(super) fn has_lapsed(&self, key: &PublicKey, role: Role) -> bool {
        self.all_given(key).any(|given| given.role == role && self.catalog.has_left_since(key, given.seq))
    }

    pub(super) fn has_role(&self, key: &PublicKey, role: Role) -> bool {
        self.standing(key).any(|given| given.role == role)
    }

    /// The roles that the catalog's owners, past or present, have kept in a namespace from their time as owners.
    /// A role that was given afterwards stays.
    pub(super) fn leftovers(&self, lot: &History) -> Roles {
        let catalog = &self.catalog;
        let is_left_over = |key: &PublicKey, role| {
            let mut held = lot.policy.rights(key).filter(|right| right.role == role);
            let left = catalog.left_at.get(key).and_then(|seq| catalog.entry(*seq));
            let is_copy = left.is_some_and(|left| !lot.until(left.time).is_empty())
                && self.has_lapsed(key, role)
                && lot.policy.withdrawn_at(key, &[role]).is_none();
            let is_given_again = left.is_some() && self.has_role(key, role);
            !is_given_again && (is_copy || held.all(|right| lot.has_left_since(key, right.granted_at)))
        };
        lot.roles_of(catalog.ever_owners.iter().filter(|key| !lot.policy.is_owner(key)), is_left_over)
    }

    /// The changes by which `me` gives the catalog or a listed namespace to the `new` owners, and leaves the former
    /// ones nothing there. They are none once that is done.
    pub fn handing_over(
        &self,
        lot: &History,
        me: &PublicKey,
        new: &Owners,
        keeps_recovery: bool,
    ) -> Vec<Change> {
        let (catalog, present, rank) = (&self.catalog, lot.policy.owners(), lot.rank(me));
        let leaves = |key: &PublicKey| !new.keys.contains(key);
        let leavers = || present.keys.iter().chain(&catalog.policy.owners().keys).filter(|key| leaves(key));
        let mut roles = self.leftovers(lot);
        roles.retain(|key, _| leaves(key));
        let stays = |key: &PublicKey, role| !catalog.policy.is_owner(key) && self.has_role(key, role);
        roles.extend(lot.roles_of(leavers(), |key, role| !stays(key, role)));
        // A shut namespace takes nothing from a former owner. The sweep that opens it withdraws these.
        let mut own = roles.remove(me).filter(|_| rank >= Rank::Admin && !lot.policy.is_shut());
        let mut changes = Vec::new();
        if rank == Rank::Owner {
            changes.extend(lot.policy.end_of_oversight(catalog.ns()));
            let stays_in_app =
                catalog.policy.is_owner(me) && !catalog.policy.owners().keys.iter().any(leaves);
            let held = lot
                .policy
                .recovery()
                .filter(|held| !stays_in_app || catalog.policy.recovery() != Some(*held));
            if !keeps_recovery && leavers().next().is_some() && held.is_some() {
                changes.push(Change::SetRecovery(None));
            }
            // No role can be withdrawn from an owner.
            let others = Vec::from_iter(present.keys.iter().copied().filter(|key| !roles.contains_key(key)));
            changes.extend((others != present.keys).then(|| Change::SetOwners(Owners::new(1, others))));
            changes.extend(in_lists(roles.into_iter()).map(|(roles, keys)| Change::withdraw(roles, keys)));
            // Only an admin can give up its roles wherever it is.
            if own.as_mut().is_some_and(|own| own.insert(Role::Admin)) {
                changes.push(Change::grant([Role::Admin], vec![*me]));
            }
        }
        // A sweep may be about to add the catalog's other owners to a namespace that has only had its creator.
        let may_get_others = lot.owned_since == 1
            && catalog.ever_owners.len() > 1
            && (rank == Rank::Owner || catalog.policy.owners() != new);
        let handing = Change::SetOwners(new.clone());
        if (present != new || may_get_others) && !changes.contains(&handing) {
            changes.push(handing);
        }
        changes.extend(own.map(|own| Change::withdraw(own, vec![*me])));
        changes
    }
}
