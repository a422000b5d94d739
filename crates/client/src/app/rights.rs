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
        for (_, change) in changes(entries) {
            let Change::Revoke { keys, grants } = change else { continue };
            let trusted = match *grants {
                Grants::Stand => Seq::MAX,
                Grants::Fall => 0,
                Grants::FallAfter(seq) => seq,
            };
            for key in keys {
                let until = rights.bans.entry(*key).or_insert(trusted);
                *until = trusted.min(*until);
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
            for key in keys.iter().filter(|key| !rights.bans.contains_key(key)) {
                rights.roles.entry(*key).or_default().extend(roles);
            }
        }
        rights
    }

    /// The changes that a namespace with these owners and policy entries lacks, in the order in which they must land.
    /// What it has had once is not given again, so that a repeat undoes no later change.
    pub fn missing(&self, owners: &[PublicKey], entries: &[Entry]) -> Vec<Change> {
        let (mut bans, mut roles, mut invites) = (self.bans.clone(), self.roles.clone(), self.invites);
        bans.retain(|key, _| !owners.contains(key));
        for (_, change) in changes(entries) {
            for key in change.listed_keys() {
                if matches!(change, Change::Revoke { .. }) {
                    bans.remove(key);
                    roles.remove(key);
                } else if let Some(lacked) = roles.get_mut(key) {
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
