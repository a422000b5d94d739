//! Finds the revocations and the changes of owners and overseers that only the copies which a seed leaves out hold.

use crate::backup::read::Data;
use keelway_format::{Action, Change, Entry, Hash, Hashed, LostRevocation, Write, check_writes};
use keelway_log::Policy;
use std::collections::BTreeSet;

/// Whether the owners repeat this write if a recovery loses it.
pub(crate) fn is_repeated(write: &Write) -> bool {
    matches!(
        write.body.action.changes(),
        [Change::Revoke { .. } | Change::SetOwners(_) | Change::SetOverseers { .. }]
    )
}

/// What bears on rights in one or more copies of a namespace.
#[derive(Default)]
pub(super) struct Revocations {
    histories: Vec<Vec<Entry>>,
    /// Writes that may have followed the seed.
    doubted: Vec<Write>,
}

impl Revocations {
    pub fn take(&mut self, data: &Data) {
        match data {
            Data::Remains(part) => self.extend(&part.policy),
            Data::Entries(entries) => self.extend(&entries.open().unwrap_or_default()),
        }
    }

    pub fn extend(&mut self, entries: &[Entry]) {
        for entry in entries {
            match (&entry.write.body.action, self.histories.last_mut()) {
                (Action::Data { invitation: None, .. }, _) => {}
                (Action::Create(_), _) => self.histories.push(vec![entry.clone()]),
                (_, Some(history)) if history.last().is_some_and(|last| last.seq < entry.seq) => {
                    history.push(Entry { write: entry.write.stripped(), ..*entry })
                }
                // Its copy has lost its beginning.
                _ => self.add(&entry.write),
            }
        }
    }

    pub fn add(&mut self, write: &Write) {
        self.doubted.extend(is_repeated(write).then(|| write.clone()));
    }

    /// As the roster keeps them.
    pub fn lacking_from(&self, seed: &Self) -> Vec<LostRevocation> {
        let seal = |write: &Write| LostRevocation::new(write, &seed.histories[0][0].write);
        self.lost(seed).iter().map(seal).collect()
    }

    /// What `seed` lacks, in order. Each write's signers had the right where it stood.
    pub fn lost(&self, seed: &Self) -> Vec<Write> {
        let Some(seed @ [.., last]) = seed.histories.first().map(Vec::as_slice) else { return Vec::new() };
        let held = seed.iter().map(|entry| &entry.write).filter(|write| is_repeated(write));
        let mut known = BTreeSet::<Hash>::from_iter(held.map(Write::hash));
        let tail = (last.seq + 1..).zip(&self.doubted);
        let tail = Vec::from_iter(tail.map(|(seq, write)| Entry { seq, write: write.clone(), ..*last }));
        let mut lost = Vec::new();
        for (start, rest) in self.histories.iter().map(|other| (&[][..], other)).chain([(seed, &tail)]) {
            if rest.iter().any(|entry| is_repeated(&entry.write) && !known.contains(&entry.write.hash())) {
                let all = start.iter().chain(rest).filter(|entry| entry.write.body.ns == last.write.body.ns);
                lost.extend(
                    rightful(all).filter(|write| is_repeated(write) && known.insert(write.hash())).cloned(),
                );
            }
        }
        lost
    }
}

/// The creation and the changes whose signatures hold, and whose signers have the right by those before them.
fn rightful<'a>(entries: impl Iterator<Item = &'a Entry>) -> impl Iterator<Item = &'a Write> {
    let mut policy = None::<Box<Policy>>;
    entries.filter_map(move |Entry { seq, write, .. }| {
        let is_signed = || check_writes([Hashed::new(write.clone())].iter()) == [Ok(())];
        let counts = match (&write.body.action, &policy) {
            (Action::Data { .. }, _) => true,
            (Action::Create(first), None) => first.id() == write.body.ns,
            (Action::Change(_), Some(policy)) => policy.entitles(write) && is_signed(),
            _ => false,
        };
        counts.then(|| Policy::fold(&mut policy, write, *seq)).map(|()| write)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Body, FirstPolicy, Grants, NsId, Role, SecretKey, Signers, Time, WriteId};

    #[test]
    fn a_backup_cannot_invent_a_revocation() {
        let [owner, admin, cheat] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let first = FirstPolicy::plain(NsId([9; 32]), owner.public(), "lot");
        let entry = |seq, action, key| {
            let write =
                Body::new(first.id(), WriteId::Auto { deadline: Time(1), nonce: seq }, action).sign(key);
            Entry { seq, time: Time(0), write }
        };
        let created = entry(1, Action::Create(first.clone().into()), &owner);
        let grant = Action::change(Change::Grant { role: Role::Admin, keys: vec![admin.public()] });
        let ban = Change::Revoke { keys: vec![cheat.public()], grants: Grants::Stand };
        let (ban, own_grant) = (entry(3, Action::change(ban), &admin), entry(2, grant.clone(), &admin));
        let mut forged = own_grant.clone();
        if let Signers::Key(key, _) = &mut forged.write.signers {
            *key = owner.public();
        }
        for (grant, count) in [(entry(2, grant, &owner), 1), (own_grant, 0), (forged, 0)] {
            let (mut seed, mut other) = (Revocations::default(), Revocations::default());
            seed.extend(std::slice::from_ref(&created));
            other.extend(&[created.clone(), grant, ban.clone()]);
            assert_eq!(other.lost(&seed).len(), count);
        }
    }
}
