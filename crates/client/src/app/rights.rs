//! An app's roles and bans, and the entries that bring them to one of its namespaces.

use keelway_format::{Change, Entry, Grants, NsId, PolicyPage, PublicKey, Role, Seq, Setting, limits};
use std::collections::{BTreeMap, BTreeSet};

/// What a catalog's policy entries say of its app.
#[derive(Debug, Default)]
pub(super) struct Rights {
    catalog: NsId,
    /// The catalog's size when they were read.
    pub size: Seq,
    /// Every key that the catalog has revoked, and the last entry whose grants by that key stand.
    bans: BTreeMap<PublicKey, Seq>,
    roles: BTreeMap<PublicKey, BTreeSet<Role>>,
    /// Whether the app has ever had an inviter or an admin, and so its namespaces take its invitations.
    invites: bool,
}

pub(super) fn may_invite(roles: &[Role]) -> bool {
    roles.iter().any(|role| *role >= Role::Inviter)
}

fn changes(entries: &[Entry]) -> impl Iterator<Item = (&Entry, &Change)> {
    entries
        .iter()
        .flat_map(|entry| entry.write.body.action.changes().iter().map(move |change| (entry, change)))
}

impl Rights {
    pub fn new(PolicyPage { entries, head, .. }: &PolicyPage) -> Self {
        let mut rights = Self { catalog: head.item.ns, size: head.item.size, ..Self::default() };
        // An inviter of the catalog can grant any key there, and so revoke it. That must not take away a role that
        // the owners gave.
        let granted = changes(entries).flat_map(|(_, change)| match change {
            Change::AppGrant { keys, .. } => &keys[..],
            _ => &[],
        });
        let (granted, mut admins, mut owners) = (BTreeSet::from_iter(granted), BTreeSet::new(), &[][..]);
        for entry in entries {
            owners = super::catalog::owners_in(entry).unwrap_or(owners);
            for change in entry.write.body.action.changes() {
                if change.roles().contains(&Role::Admin) {
                    admins.extend(change.granted_keys().iter().copied());
                }
                let Change::Revoke { keys, grants } = change else { continue };
                let is_by_chief =
                    entry.write.signatures().any(|(key, _)| owners.contains(&key) || admins.contains(&key));
                let trusted = match *grants {
                    Grants::Stand => Seq::MAX,
                    Grants::Fall => 0,
                    Grants::FallAfter(seq) => seq,
                };
                for key in keys.iter().filter(|key| is_by_chief || !granted.contains(key)) {
                    let until = rights.bans.entry(*key).or_insert(trusted);
                    *until = trusted.min(*until);
                }
            }
        }
        for (entry, change) in changes(entries) {
            let Change::AppGrant { roles, keys } = change else { continue };
            rights.invites |= may_invite(roles);
            let signers = Vec::from_iter(entry.write.signatures());
            if matches!(signers[..], [(issuer, _)] if rights.bans.get(&issuer).is_some_and(|until| *until < entry.seq))
            {
                continue;
            }
            // This is how an owner's first invitation makes it an inviter, which it is only while it is an owner.
            if matches!(signers[..], [(issuer, _)] if *keys == [issuer] && !owners.contains(&issuer))
                && *roles == [Role::Inviter]
            {
                continue;
            }
            for key in keys.iter().filter(|key| !rights.bans.contains_key(key)) {
                rights.roles.entry(*key).or_default().extend(roles);
            }
        }
        rights
    }

    /// The changes that a namespace with these owners and policy entries lacks, in the order in which they must land.
    /// What it has had once is not given again, so that a repeat undoes no later change. Only grants by the
    /// owners and by `giver` count, since those of others can fall.
    pub fn missing(&self, giver: PublicKey, owners: &[PublicKey], entries: &[Entry]) -> Vec<Change> {
        let (mut bans, mut roles, mut invites) = (self.bans.clone(), self.roles.clone(), self.invites);
        bans.retain(|key, _| !owners.contains(key));
        for (entry, change) in changes(entries) {
            let lasts = entry.write.signatures().any(|(key, _)| key == giver || owners.contains(&key));
            for key in change.listed_keys() {
                if let Change::Revoke { grants, .. } = change {
                    if *grants == Grants::Fall || bans.get(key) != Some(&0) {
                        bans.remove(key);
                    }
                    roles.remove(key);
                } else if let Some(lacked) = roles.get_mut(key).filter(|_| lasts) {
                    lacked.retain(|role| !change.roles().contains(role));
                }
            }
            invites &= !change.settings().iter().any(|setting| matches!(setting, Setting::App(_)));
        }
        let bans = in_lists(bans.into_iter().map(|(key, until)| (key, until == 0)));
        let roles = in_lists(roles.into_iter().filter(|(_, roles)| !roles.is_empty()));
        let bans = bans.map(|(falls, keys)| Change::Revoke {
            keys,
            grants: if falls { Grants::Fall } else { Grants::Stand },
        });
        let grants = roles.map(|(roles, keys)| Change::grant(roles, keys));
        bans.chain(grants).chain(invites.then(|| Change::set([Setting::App(Some(self.catalog))]))).collect()
    }
}

/// The keys of each kind, in lists that fit one entry.
fn in_lists<K: Ord + Clone>(
    all: impl Iterator<Item = (PublicKey, K)>,
) -> impl Iterator<Item = (K, Vec<PublicKey>)> {
    let mut kinds = BTreeMap::<K, Vec<PublicKey>>::new();
    all.for_each(|(key, kind)| kinds.entry(kind).or_default().push(key));
    kinds.into_iter().flat_map(|(kind, keys)| {
        Vec::from_iter(keys.chunks(limits::KEYS_PER_CHANGE).map(|keys| (kind.clone(), keys.to_vec())))
    })
}
