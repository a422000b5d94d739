//! Grants that a withdrawal has ended.
//!
//! A withdrawal takes grants out of their key's record, so no check of a writer or a reader looks here. It leaves two
//! things: its number, which a later grant must show that it knew of, and the grants on which the key's own rest.

use super::{Grant, Keys, Rank, lists};
use crate::{Policy, table::Row};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Action, Change, Invitation, NotYet, PublicKey, Role, Seq, Signers, Write};
use keelway_marks::rule;
use smallvec::SmallVec;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Withdrawals {
    keys: BTreeMap<PublicKey, Withdrawn>,
    /// The grants of a rank that each withdrawal ended, under its number.
    #[borsh(serialize_with = "lists::save_all", deserialize_with = "lists::load_all")]
    bases: BTreeMap<(Row, Role, Seq), SmallVec<[Grant; 1]>>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Withdrawn {
    /// The last withdrawal of each role, or 0.
    at: [Seq; Role::ALL.len()],
    /// The last that ended a right to read, or 0.
    read_until: Seq,
}

impl Keys {
    pub fn withdraw(&mut self, key: &PublicKey, roles: &[Role], at: Seq) {
        let row = self.table.row(key);
        let rank = self.rank(&self.table[row]);
        let reads = |role: Role| role != Role::Writer && roles.contains(&role);
        let read = self.holds(&self.table[row], reads) || self.spare_rights(key).any(|one| reads(one.role));
        let (record, all) = (&mut self.table[row], self.withdrawals.get_or_insert_default());
        if !record.grants.is_empty() {
            record.former_rank = record.former_rank.max(Some(rank));
        }
        let withdrawn = all.keys.entry(*key).or_default();
        roles.iter().for_each(|role| withdrawn.at[*role as usize] = at);
        if read && record.revoked_at.is_none() {
            withdrawn.read_until = at;
        }
        for grant in record.grants.iter().filter(|grant| roles.contains(&grant.role)) {
            if grant.oversees {
                self.oversight.release(row);
            } else if Rank::from(grant.role) > Rank::None {
                all.bases.entry((row, grant.role, at)).or_default().push(*grant);
            }
        }
        for grants in [&mut record.grants].into_iter().chain(self.spare.get_mut(key)) {
            grants.retain(|grant| !roles.contains(&grant.role));
        }
    }

    /// All the withdrawn grants of a rank that a key can have held at entry `at`. Those of one role end together, so
    /// they are few.
    pub(super) fn ended_after(&self, row: Row, at: Seq) -> impl Iterator<Item = &Grant> {
        let next = move |role| {
            Some(self.withdrawals.as_ref()?.bases.range((row, role, at)..=(row, role, Seq::MAX)).next()?.1)
        };
        [Role::Inviter, Role::Admin].into_iter().filter_map(next).flatten()
    }

    fn withdrawn(&self, key: &PublicKey) -> Option<&Withdrawn> {
        self.withdrawals.as_ref()?.keys.get(key)
    }

    /// The last withdrawal that ended a right of this key's to read.
    pub fn read_until(&self, key: &PublicKey) -> Option<Seq> {
        Some(self.withdrawn(key)?.read_until).filter(|at| *at > 0)
    }
}

impl Policy {
    /// The number of the last withdrawal of one of these roles from the key.
    pub fn withdrawn_at(&self, key: &PublicKey, roles: &[Role]) -> Option<Seq> {
        let withdrawn = self.keys.withdrawn(key)?;
        roles.iter().map(|role| withdrawn.at[*role as usize]).max().filter(|at| *at > 0)
    }

    /// The roles that an invitation gives. Nothing shows when it was signed, so it gives none that was ever withdrawn.
    pub(crate) fn invited_to(&self, guest: &PublicKey, invitation: &Invitation) -> [Option<Role>; 2] {
        [Some(Role::Writer), invitation.may_read.then_some(Role::Reader)]
            .map(|role| role.filter(|role| self.withdrawn_at(guest, &[*role]).is_none()))
    }

    /// Rules on a write that its signers' rights allow. It holds back what would undo a withdrawal that they did not know
    /// of, and what would shut older clients out unasked.
    pub(crate) fn rule_on_withdrawals(&self, write: &Write) -> Result<(), NotYet> {
        let since = write.body.order.since().filter(|_| write.body.kept().is_none());
        if since.is_some() && self.keys.withdrawals.is_none() {
            return Err(NotYet::NotEntitled);
        }
        let last = match (&write.body.action, &write.signers) {
            (Action::Data { invitation: Some(_), .. }, Signers::Key(guest, _)) => self
                .withdrawn_at(guest, &[Role::Writer])
                .filter(|_| !self.is_writer(guest, self.keys.table.get(guest))),
            (Action::Change(change), _) if let Some((roles, keys)) = change.gives() => {
                keys.iter().filter_map(|key| self.withdrawn_at(key, roles)).max()
            }
            (Action::Change(change), _) if matches!(**change, Change::Withdraw { .. }) => {
                let is_allowed = self.takes_withdrawals || self.is_governed_by(write);
                return if is_allowed { Ok(()) } else { Err(NotYet::NoWithdrawals) };
            }
            _ => None,
        };
        match last {
            Some(at) if since < last && rule("old-grants-give-nothing-back") => Err(NotYet::Withdrawn { at }),
            _ => Ok(()),
        }
    }
}
