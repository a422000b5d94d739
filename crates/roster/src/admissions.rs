//! Whether an operator's admission still stands, by the roster's own policy.

use crate::version::{self, Version};
use crate::{Record, Recoveries, Standing};
use keelway_format::{Action, Change, DecreeProof, Entry, Network, Owners, PublicKey, Role, decode};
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
    /// Zero before entry 1.
    pub(crate) version: Version,
}

impl PartialEq for Admissions {
    fn eq(&self, other: &Self) -> bool {
        self.fallen == other.fallen
    }
}

impl Eq for Admissions {}

impl Admissions {
    /// Takes in an entry, and returns whether it bears on admissions, recoveries or the version. Those that do are
    /// enough to rebuild this.
    pub fn take(&mut self, entry: &Entry) -> bool {
        let is_recovery = self.recoveries.take(&entry.write, self.decrees_in(entry));
        let raised = self.version_in(entry).filter(|version| *version > self.version);
        self.version = raised.unwrap_or(self.version);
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
        bears || is_recovery || raised.is_some()
    }

    /// None before entry 1.
    pub fn stewards(&self) -> Option<&Owners> {
        self.policy.as_deref().map(Policy::owners)
    }

    /// The decrees that the next entry records, if the stewards have signed it.
    pub(crate) fn decrees_in(&self, entry: &Entry) -> Vec<DecreeProof> {
        if self.is_stewards(entry) { self.recoveries.decrees_in(&entry.write) } else { Vec::new() }
    }

    /// Whether the stewards have signed the next entry.
    pub(crate) fn is_stewards(&self, entry: &Entry) -> bool {
        self.stewards().is_some_and(|stewards| stewards.are_signers(&entry.write.signers))
    }

    fn version_in(&self, entry: &Entry) -> Option<Version> {
        if let Action::Create(founding) = &entry.write.body.action {
            return Some(version::founded_at(founding));
        }
        match decode(entry.write.payload().filter(|_| self.is_stewards(entry))?) {
            Ok(Record::Version(version)) => Some(version),
            _ => None,
        }
    }

    pub(crate) fn has_fallen(&self, operator: &PublicKey) -> bool {
        let lacks_role = |policy: &Policy| !policy.has_role(operator, Role::Inviter);
        !self.founders.contains(operator) && self.policy.as_deref().is_some_and(lacks_role)
    }
}
