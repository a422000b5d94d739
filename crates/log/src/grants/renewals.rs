//! Grants that repeat an earlier one by the same key, which has gained another right since.
//!
//! Logs of 0.6.0 were judged as if such a grant recorded nothing. So a renewal is kept beside the spares, takes none of
//! their places, and only ever allows more. A rank would also forbid things, so a grant of one is never renewed.

use super::{GRANTS_PER_ROLE, Grant, Issuer, Keys, Rank};
use crate::Policy;
use keelway_format::{Action, Change, PublicKey, Role, Signers, Write};
use smallvec::SmallVec;

impl Keys {
    /// Whether `old`, which stands and has the same issuer, will stand for as long as `new` would.
    pub(super) fn covers(&self, old: &Grant, new: &Grant) -> bool {
        match (old.issuer, new.issuer) {
            (Issuer::Owners | Issuer::Owner(_), _) => true,
            (Issuer::Overseer(_, then), Issuer::Overseer(_, now)) => then == now,
            (Issuer::Delegate(row), Issuer::Delegate(_)) => {
                !self.table[row].grants.iter().any(|basis| old.at < basis.at && self.backs(basis, new))
            }
            _ => false,
        }
    }

    /// The key's spares that stand, and `new` as a renewal if there is room for it.
    pub(super) fn renewed(&self, key: &PublicKey, new: Grant) -> Option<SmallVec<[Grant; 1]>> {
        let standing = || self.spare(key).iter().copied().filter(|grant| self.stands(grant));
        let taken = standing().filter(|grant| grant.renews && grant.role == new.role).count();
        (taken < GRANTS_PER_ROLE).then(|| standing().chain([Grant { renews: true, ..new }]).collect())
    }

    pub fn has_renewal_by(&self, key: &PublicKey, issuer: Option<PublicKey>) -> bool {
        self.standing(self.spare(key).iter().filter(|grant| grant.renews)).any(|right| right.issuer == issuer)
    }

    fn holds_only_renewed(&self, key: &PublicKey, wanted: impl Fn(Role) -> bool) -> bool {
        let has_spare = |renews| {
            self.spare(key)
                .iter()
                .any(|grant| grant.renews == renews && wanted(grant.role) && self.stands(grant))
        };
        has_spare(true)
            && !has_spare(false)
            && !self.table.get(key).is_some_and(|record| self.holds(record, &wanted))
    }
}

impl Policy {
    /// Whether an accepted write is allowed only by a renewal. Release 0.6.0 would not accept it.
    pub fn rests_on_renewal(&self, write: &Write) -> bool {
        let (keys, Signers::Key(signer, _)) = (&self.keys, &write.signers) else { return false };
        let has_no_record =
            |key| keys.table.get(key).is_none_or(|record| keys.rights(record).next().is_none());
        let ousts = |key| key != signer && self.rank_of(signer) == Rank::Inviter && has_no_record(key);
        match (&write.body.action, write.body.action.changes()) {
            (Action::Data { invitation, .. }, _) => {
                keys.holds_only_renewed(signer, |role| role != Role::Reader)
                    && !(self.is_open() || self.is_owner(signer))
                    && (invitation.is_none() || self.withdrawn_at(signer, &[Role::Writer]).is_some())
            }
            (_, [Change::Revoke { keys: listed, .. }]) => listed.iter().any(ousts),
            (_, [Change::Withdraw { roles, keys: listed, .. }]) => {
                listed.iter().any(ousts)
                    || (listed.contains(signer)
                        && keys.holds_only_renewed(signer, |role| roles.contains(&role)))
            }
            _ => false,
        }
    }
}
