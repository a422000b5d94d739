//! Keeps the owner who repeats a lost revocation in a catalog from lending it an owner's rank in the app.
//!
//! Such a repeat lists one more key, which nobody holds and which names the rank of the first signer.

use crate::repeats::owners_named;
use keelway_format::{Change, Entry, PublicKey, Role, Setting, Signers, Write};
use std::collections::BTreeSet;

/// How far a revocation in a catalog counts for its app.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Revoker {
    /// It invites to the catalog alone, and so bans nobody.
    Host,
    /// It also invites to the app.
    Inviter,
    Admin,
    Owner,
}

impl Revoker {
    /// The key that a repeat lists for it. The last letter makes it a point of the curve, as clients demand.
    pub(crate) fn mark(self) -> Option<PublicKey> {
        Some(PublicKey(match self {
            Self::Host => *b"Keelway: only a host revoked itk",
            Self::Inviter => *b"Keelway: an inviter revoked it b",
            Self::Admin => *b"Keelway: an admin revoked thesec",
            Self::Owner => return None,
        }))
    }

    /// The revoker that a key stands for, if it is such a mark.
    pub fn marked_by(key: &PublicKey) -> Option<Self> {
        [Self::Host, Self::Inviter, Self::Admin].into_iter().find(|one| one.mark() == Some(*key))
    }
}

/// The keys that a log has ever given each standing.
#[derive(Default)]
pub(crate) struct Revokers {
    is_catalog: bool,
    owners: BTreeSet<PublicKey>,
    admins: BTreeSet<PublicKey>,
    inviters: BTreeSet<PublicKey>,
    app_inviters: BTreeSet<PublicKey>,
}

impl Revokers {
    pub fn of(lost: &[Write], entries: &[Entry]) -> Self {
        let mut all = Self::default();
        for write in entries.iter().map(|entry| &entry.write).chain(lost) {
            all.owners.extend(owners_named(write).into_iter().flat_map(|owners| &owners.keys));
            for change in write.body.action.changes() {
                all.is_catalog |= change.settings().contains(&Setting::App(Some(write.body.ns)));
                let (roles, keys, of_app) = match change {
                    Change::AppGrant { roles, keys } => (&roles[..], &keys[..], true),
                    other => (other.roles(), other.granted_keys(), false),
                };
                all.is_catalog |= of_app;
                match roles.iter().max() {
                    Some(Role::Inviter | Role::Admin) if of_app => all.app_inviters.extend(keys),
                    Some(Role::Admin) => all.admins.extend(keys),
                    Some(Role::Inviter) => all.inviters.extend(keys),
                    _ => {}
                }
            }
        }
        all
    }

    /// That of a revocation of these keys. Outside a catalog all count alike. A signer whose grant is lost passes for an
    /// admin, so that no ban is lost with it.
    pub fn behind(&self, write: &Write, keys: &[PublicKey]) -> Revoker {
        let signer = match &write.signers {
            Signers::Key(key, _) if self.is_catalog && !self.owners.contains(key) => {
                match (
                    self.inviters.contains(key) && !self.admins.contains(key),
                    self.app_inviters.contains(key),
                ) {
                    (true, false) => Revoker::Host,
                    (true, true) => Revoker::Inviter,
                    (false, _) => Revoker::Admin,
                }
            }
            _ => Revoker::Owner,
        };
        keys.iter().filter_map(Revoker::marked_by).fold(signer, Revoker::min)
    }
}
