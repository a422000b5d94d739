//! What a policy allows: the part of the accept function that policy entries alone decide.
//!
//! A [`Refusal`] here rests only on facts that no later entry can undo: a revocation, a close, a
//! deletion or a time that has passed. A right that is merely missing is a [`NotYet`].

use crate::grants::{Rank, Record};
use crate::policy::Policy;
use keelway_format::{
    Action, Change, FirstPolicy, Grants, Network, NotYet, NsId, Owners, PublicKey, Refusal, Seq, Setting,
    Signers, Time, Write,
};
use keelway_marks::rule;

/// The outer error is for ever, the inner one for now.
pub(crate) type Ruling = Result<Result<(), NotYet>, Refusal>;

/// Rules on the write that would create a namespace.
pub(crate) fn create(network: NsId, first: &FirstPolicy, write: &Write) -> Ruling {
    let named = match first.network {
        Network::Id(id) => id,
        Network::Founding(_) => write.body.ns,
    };
    if named != network {
        return Err(Refusal::WrongNetwork);
    }
    if !first.changes.iter().all(fits_first_policy) {
        return Err(Refusal::Malformed);
    }
    Ok(entitled(first.owners.are_signers(&write.signers)))
}

fn fits_first_policy(change: &Change) -> bool {
    use Change::{Close, Delete, Recover, Resume, Revoke, SetOverseers, SetOwners, Trim, Withdraw};
    !matches!(
        change,
        Revoke { .. }
            | Withdraw { .. }
            | SetOwners(_)
            | Recover(_)
            | Close
            | Trim { .. }
            | Delete
            | Resume { .. }
            | SetOverseers { .. }
    )
}

/// The lowest rank that may make this change, unless the keys that it revokes or the owners that it names say more.
pub(crate) fn rank_for(policy: &Policy, change: &Change) -> Rank {
    let of_setting = |setting: &Setting| match setting {
        Setting::CloseAt(_) | Setting::OwnCommittee(_) | Setting::Members(_) | Setting::Sites(_) => {
            Rank::Admin
        }
        Setting::Extend(_) | Setting::CloseBy(_) | Setting::App(_) | Setting::Withdrawals(_) => Rank::Admin,
        Setting::MaxPayload(_) | Setting::WritesPerKey(_) | Setting::BytesPerKey(_) => Rank::Admin,
        Setting::Public(_) | Setting::Open(_) | Setting::Recovery(_) => Rank::Owner,
        Setting::MaxAge(_) | Setting::MaxBytes(_) | Setting::Batches(_) => Rank::Owner,
    };
    match change {
        Change::Grant { .. } | Change::GrantRoles { .. } | Change::Revoke { .. } => Rank::Inviter,
        Change::Withdraw { .. } => Rank::None,
        Change::Close => Rank::Admin,
        // Its admins are workers, which can move every place anyway.
        Change::Trim { .. } if policy.is_group => Rank::Admin,
        Change::SetOverseers { .. } => Rank::Overseer,
        _ => change.settings().iter().map(of_setting).max().unwrap_or(Rank::Owner),
    }
}

fn entitled(holds: bool) -> Result<(), NotYet> {
    if holds { Ok(()) } else { Err(NotYet::NotEntitled) }
}

impl Policy {
    /// Rules on data or a change stamped `time`. Plain data costs one look-up.
    pub(crate) fn rule_on(&self, write: &Write, time: Time) -> Ruling {
        let mut right = self.rule_on_rights(write, time)?;
        if write.body.action.is_policy() {
            right = right.and_then(|()| self.rule_on_withdrawals(write));
        }
        let takes_over = matches!(write.body.action.changes(), [Change::Recover(_)]);
        let is_shut_out = self.is_shut() && !takes_over && !self.owners().are_signers(&write.signers);
        Ok(if is_shut_out { Err(NotYet::Frozen { era: self.era() }) } else { right })
    }

    /// Whether a change is within its signers' rights, whenever it came. The signatures are the caller's to check.
    pub fn entitles(&self, write: &Write) -> bool {
        matches!(self.rule_on(write, Time(0)), Ok(Ok(()) | Err(NotYet::NoWithdrawals)))
    }

    /// The same by a policy that was folded from only some entries, and so may lack a thaw or a withdrawal.
    pub fn has_rank_for(&self, write: &Write) -> bool {
        self.rule_on_rights(write, Time(0)) == Ok(Ok(()))
    }

    fn rule_on_rights(&self, write: &Write, time: Time) -> Ruling {
        if let Some(at) = self.deleted_at() {
            return Err(Refusal::Deleted { at });
        }
        let (record, revoked_at) = match &write.signers {
            Signers::Key(key, _) => {
                let record = self.keys.table.get(key);
                (record, record.and_then(Record::revoked_at))
            }
            Signers::Owners(shares) => (None, shares.iter().find_map(|(key, _)| self.revoked_at(key))),
        };
        // Trap 9: an invitation does not bring a revoked key back.
        if let Some(at) = revoked_at
            && (write.body.action.invitation().is_none() || rule("revocation-is-for-ever"))
        {
            return Err(Refusal::Revoked { at });
        }
        match &write.body.action {
            Action::Data { invitation: None, .. } => {
                self.check_not_closed(time)?;
                let allowed = match &write.signers {
                    Signers::Key(key, _) => self.is_writer(key, record),
                    shares => self.owners().are_signers(shares),
                };
                Ok(match allowed {
                    false => Err(NotYet::NotWriter),
                    true if write.body.action.atomic().is_some() && !self.takes_batches() => {
                        Err(NotYet::NoBatches)
                    }
                    true => Ok(()),
                })
            }
            Action::Data { invitation: Some(invitation), .. } => {
                // Trap 9: revoking an issuer voids its invitations.
                if let Some(at) = self.revoked_at(&invitation.issuer)
                    && rule("issuer-unrevoked")
                {
                    return Err(Refusal::IssuerRevoked { at });
                }
                self.check_not_closed(time)?;
                if invitation.expires.time() < time {
                    return Err(Refusal::InvitationExpired);
                }
                let is_for_here =
                    invitation.app.is_none_or(|app| self.app() == Some(app) || !rule("apps-are-named"));
                Ok(entitled(is_for_here && self.rank_of(&invitation.issuer) >= Rank::Inviter))
            }
            Action::Change(change) => self.rule_on_change(change, &write.signers, time),
            Action::Create(_) => Err(Refusal::Conflict { at: 1 }),
        }
    }

    fn rule_on_change(&self, change: &Change, signers: &Signers, time: Time) -> Ruling {
        match change {
            Change::Grant { keys, .. }
            | Change::GrantRoles { keys, .. }
            | Change::SetOverseers { keys, .. }
            | Change::SetOwners(Owners { keys, .. })
            | Change::Recover(Owners { keys, .. }) => {
                if let Some(at) = keys.iter().find_map(|key| self.revoked_at(key)) {
                    return Err(Refusal::NamesRevokedKey { at });
                }
            }
            _ if change.sets_closing() => self.check_not_closed(time)?,
            _ => {}
        }
        let (rank, signer) = match signers {
            Signers::Key(key, _) => (self.rank_of(key), Some(*key)),
            shares if self.owners().are_signers(shares) => (Rank::Owner, None),
            Signers::Owners(_) => (Rank::None, None),
        };
        Ok(entitled(match change {
            Change::Grant { .. } | Change::GrantRoles { .. } => {
                change.roles().iter().all(|role| rank > Rank::from(*role))
            }
            Change::Revoke { keys, grants } => keys.iter().all(|key| {
                // What a key gave with a rank outlasts that rank, and is as safe from lower keys as it was.
                let former_rank = || self.keys.table.get(key).and_then(|record| record.former_rank);
                self.may_revoke(rank, signer, key) && (*grants == Grants::Stand || former_rank() < Some(rank))
            }),
            Change::Withdraw { roles, keys, .. } => keys.iter().all(|key| match signer == Some(*key) {
                true => !self.is_owner(key) && self.has_any_role(key, roles),
                false => self.may_revoke(rank, signer, key),
            }),
            Change::Recover(owners) => {
                self.recovery() == Some(owners.commitment()) && owners.are_signers(signers)
            }
            Change::Resume { era, .. } => rank == Rank::Owner && *era >= self.era(),
            Change::SetOverseers { app, .. } if rank == Rank::Owner => self.keys.has_room_for_overseers(*app),
            Change::SetOverseers { app, .. } => signer.is_some_and(|key| self.keys.oversees(&key, *app)),
            _ => rank >= rank_for(self, change),
        }))
    }

    /// A revocation cannot be undone, so an inviter reaches only the keys that nobody else vouches for.
    fn may_revoke(&self, rank: Rank, signer: Option<PublicKey>, target: &PublicKey) -> bool {
        let record = self.keys.table.get(target);
        let outranks = |record: &Record| !record.former_owner && self.keys.rank(record) < rank;
        let is_own_guest = |record: &Record| {
            let mut rights = self.keys.rights(record).peekable();
            (rights.peek().is_some() || self.keys.has_renewal_by(target, signer))
                && rights.all(|right| right.issuer == signer)
        };
        !self.is_owner(target)
            && match rank {
                Rank::Owner => true,
                Rank::Overseer | Rank::Admin => record.is_none_or(outranks),
                Rank::Inviter => {
                    !self.is_open() && record.is_some_and(|record| outranks(record) && is_own_guest(record))
                }
                Rank::None => false,
            }
    }

    /// Whether the signers were the owners when entry `seq` was judged, or have been since.
    pub(crate) fn has_owned_since(&self, signers: &Signers, seq: Seq) -> bool {
        /// Bounds the work of a check. The first two sets are those just before and after the entry.
        const LATEST_SETS: usize = 64;
        let since = &self.former_owners[self.former_owners.partition_point(|(until, _)| *until < seq)..];
        let former = since.iter().take(2).chain(since.iter().rev().take(LATEST_SETS));
        former.map(|(_, owners)| owners).chain([self.owners()]).any(|owners| owners.are_signers(signers))
    }

    /// Whether the signers of an accepted change are the owners, those who recover the namespace, or an admin.
    pub fn is_governed_by(&self, write: &Write) -> bool {
        match (&write.signers, crate::guard(&write.body.action)) {
            (Signers::Owners(_), _) | (_, Some(Change::Recover(_))) => true,
            (Signers::Key(key, _), _) => self.rank_of(key) >= Rank::Admin,
        }
    }

    /// The rank of a key that signs alone, if it is not revoked.
    pub(crate) fn rank_of(&self, key: &PublicKey) -> Rank {
        if self.owners().threshold == 1 && self.is_owner(key) {
            return Rank::Owner;
        }
        self.keys.table.get(key).map_or(Rank::None, |record| self.keys.rank(record))
    }

    fn check_not_closed(&self, time: Time) -> Result<(), Refusal> {
        if self.is_closed(time) { Err(Refusal::Closed) } else { Ok(()) }
    }
}
