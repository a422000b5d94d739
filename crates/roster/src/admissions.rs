//! Whether an operator's admission still stands, by the roster's own policy.

use crate::{Recoveries, Standing};
use keelway_format::{Action, Change, DecreeProof, Entry, Network, Owners, PublicKey, Role};
use keelway_log::Policy;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default)]
pub struct Admissions {
    /// The part of the policy that decides who is an inviter. No entry by an inviter is in it.
    policy: Option<Box<Policy>>,
    /// The network's ID names them, so they do not depend on the steward who signed its first entry.
    founders: BTreeSet<PublicKey>,
    /// The operators whose admissions have fallen, with the standing that each of their nodes had.
    pub fallen: BTreeMap<PublicKey, BTreeMap<PublicKey, Standing>>,
    pub recoveries: Recoveries,
}

impl PartialEq for Admissions {
    fn eq(&self, other: &Self) -> bool {
        self.fallen == other.fallen
    }
}

impl Eq for Admissions {}

impl Admissions {
    /// Takes in an entry, and returns whether it bears on admissions or recoveries. Those that do are enough to
    /// rebuild this.
    pub fn take(&mut self, entry: &Entry) -> bool {
        let is_recovery = self.recoveries.take(&entry.write, self.decrees_in(entry));
        let bears = match (&entry.write.body.action, &self.policy) {
            (Action::Create(first), None) => {
                if let Network::Founding(genesis) = &first.network {
                    self.founders = genesis.operators.iter().map(|founder| founder.key).collect();
                }
                true
            }
            (Action::Change(change), Some(policy)) => match **change {
                Change::Grant { .. } | Change::GrantRoles { .. } => {
                    change.roles().iter().any(|role| *role >= Role::Inviter)
                }
                Change::Revoke { .. } => policy.is_governed_by(&entry.write),
                Change::SetOwners(_) | Change::Recover(_) => true,
                _ => false,
            },
            _ => false,
        };
        if bears {
            Policy::fold(&mut self.policy, &entry.write, entry.seq);
        }
        bears || is_recovery
    }

    /// None before entry 1.
    pub fn stewards(&self) -> Option<&Owners> {
        self.policy.as_deref().map(Policy::owners)
    }

    /// The decrees that the next entry records, if the stewards have signed it.
    pub(crate) fn decrees_in(&self, entry: &Entry) -> Vec<DecreeProof> {
        let is_stewards = self.stewards().is_some_and(|stewards| stewards.are_signers(&entry.write.signers));
        if is_stewards { self.recoveries.decrees_in(&entry.write) } else { Vec::new() }
    }

    pub(crate) fn has_fallen(&self, operator: &PublicKey) -> bool {
        let lacks_role = |policy: &Policy| !policy.has_role(operator, Role::Inviter);
        !self.founders.contains(operator) && self.policy.as_deref().is_some_and(lacks_role)
    }
}
