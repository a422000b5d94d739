//! What owners must repeat of the changes of rights that a recovery has left out.

use crate::revokers::{Revoker, Revokers};
use crate::{Eras, Policy};
use keelway_format::{
    Action, Change, Entry, Grants, Hash, Original, Owners, PublicKey, Seq, Signers, Write, WriteId, limits,
};
use std::collections::{BTreeMap, BTreeSet};

/// The changes that give a log with these policy entries the effect of `lost`, in order: ends of oversights, at
/// most one change of owners, revocations, and then withdrawals. A recovery's plan has checked `lost` against the history that saved them.
pub fn repeats(lost: &[Write], entries: &[Entry]) -> Vec<Change> {
    let (mut revoked, revokers) = (BTreeMap::new(), Revokers::of(lost, entries));
    for Entry { write, .. } in entries {
        if let [Change::Revoke { keys, grants }] = write.body.action.changes() {
            let revoker = revokers.behind(write, keys);
            keys.iter().for_each(|key| _ = tighten(&mut revoked, *key, *grants, revoker));
        }
    }
    let Some(present) = entries.iter().rev().find_map(owners_in) else { return Vec::new() };
    let (mut owners, mut parted) = (present, 0);
    for write in lost {
        if let [change @ (Change::SetOwners(new) | Change::Recover(new))] = write.body.action.changes()
            && (matches!(change, Change::Recover(_)) || owners.are_signers(&write.signers))
            && new.keys.iter().all(|key| !revoked.contains_key(key))
            && entries.iter().all(|entry| entry.write != *write)
        {
            (owners, parted) = (new, surely_before(write, entries));
        }
    }
    // Owners whom the log has had since the loss, and replaced, are not brought back.
    let (before, since) = entries.split_at(parted);
    let mut had =
        before.iter().rev().find_map(owners_in).into_iter().chain(since.iter().filter_map(owners_in));
    let is_new = had.all(|former| former != owners);
    let owners = if is_new { owners } else { present };
    let (eras, mut changes) = (Eras::of(entries), ended_oversights(lost, entries));
    changes.extend(is_new.then(|| Change::SetOwners(owners.clone())));
    for write in lost {
        let [Change::Revoke { keys, grants }] = write.body.action.changes() else { continue };
        let grants = match *grants {
            Grants::FallAfter(seq) => match seq.min(eras.shared_with(write.body.order.era())) {
                0 => Grants::Fall,
                shared => Grants::FallAfter(shared),
            },
            other => other,
        };
        let revoker = revokers.behind(write, keys);
        let is_due = |key: &PublicKey| {
            !owners.keys.contains(key)
                && Revoker::marked_by(key).is_none()
                && tighten(&mut revoked, *key, grants, revoker)
        };
        let keys = Vec::from_iter(keys.iter().copied().filter(is_due));
        for keys in keys.chunks(limits::KEYS_PER_CHANGE - revoker.mark().iter().len()) {
            changes
                .push(Change::Revoke { keys: keys.iter().copied().chain(revoker.mark()).collect(), grants });
        }
    }
    changes
        .extend(withdrawals(lost, entries, |key| !owners.keys.contains(key) && !revoked.contains_key(key)));
    changes
}

/// A key may have been granted again since a withdrawal was repeated. So each repeat names its original, and is made once.
fn withdrawals(lost: &[Write], entries: &[Entry], may_lose: impl Fn(&PublicKey) -> bool) -> Vec<Change> {
    let originals = BTreeSet::from_iter(lost.iter().filter_map(original).map(stem));
    let owners = entries.iter().map(|entry| &entry.write).chain(lost).filter_map(owners_named);
    let owners = BTreeSet::from_iter(owners.flat_map(|owners| &owners.keys));
    let (mut done, mut changes) = (BTreeSet::new(), Vec::new());
    let kept = entries.iter().filter(|_| !originals.is_empty()).map(|entry| (&entry.write, false));
    for (write, is_lost) in kept.chain(lost.iter().map(|write| (write, true))) {
        if let [Change::Withdraw { roles, keys, .. }] = write.body.action.changes()
            && let Some(hash) = original(write).filter(|hash| originals.contains(&stem(*hash)))
        {
            let is_due = |key: &PublicKey| done.insert((stem(hash), roles, *key)) && is_lost && may_lose(key);
            let is_lesser =
                matches!(write.signers, Signers::Key(key, _) if !owners.contains(&key) || *keys == [key]);
            let copy_of =
                Some(if is_lesser { Original::lesser(hash) } else { Original::Lost { write: hash } });
            let keys = Vec::from_iter(keys.iter().copied().filter(is_due));
            changes.extend((!keys.is_empty()).then(|| Change::Withdraw {
                roles: roles.clone(),
                keys,
                copy_of,
            }));
        }
    }
    changes
}

/// The part of a hash that every repeat keeps.
fn stem(hash: Hash) -> [u8; 24] {
    hash.short()
}

/// The hash of a withdrawal, or of the one that it repeats.
fn original(write: &Write) -> Option<Hash> {
    match write.body.action.changes() {
        [Change::Withdraw { copy_of: Some(Original::Lost { write }), .. }] => Some(*write),
        [Change::Withdraw { .. }] => Some(write.hash()),
        _ => None,
    }
}

/// Leaders take no new overseers, so a change of overseers that was lost ends that app's oversight.
fn ended_oversights(lost: &[Write], entries: &[Entry]) -> Vec<Change> {
    let apps = lost.iter().filter_map(|write| match write.body.action.changes() {
        [Change::SetOverseers { app, .. }] if entries.iter().all(|entry| entry.write != *write) => Some(*app),
        _ => None,
    });
    let (apps, mut policy) = (BTreeSet::from_iter(apps), None);
    for entry in entries.iter().filter(|_| !apps.is_empty()) {
        Policy::fold(&mut policy, &entry.write, entry.seq);
    }
    apps.into_iter().filter_map(|app| policy.as_ref()?.end_of_oversight(app)).collect()
}

pub(crate) fn owners_in(entry: &Entry) -> Option<&Owners> {
    owners_named(&entry.write)
}

pub(crate) fn owners_named(write: &Write) -> Option<&Owners> {
    match (&write.body.action, write.body.action.changes()) {
        (Action::Create(first), _) => Some(&first.owners),
        (_, [Change::SetOwners(new) | Change::Recover(new)]) => Some(new),
        _ => None,
    }
}

/// How many entries come before the first recovery that can have lost a write.
fn surely_before(lost: &Write, entries: &[Entry]) -> usize {
    let is_earlier = |entry: &&Entry| {
        entry.write.resumed_era().unwrap_or(0) == 0
            || matches!(lost.body.id, WriteId::Auto { deadline, .. }
                if entry.time.plus_ms(limits::DEADLINE_AHEAD_MS) < deadline)
    };
    entries.iter().take_while(is_earlier).count()
}

/// Notes up to which number a revoked key's grants stand, and by whose word. Returns whether that takes anything more.
fn tighten(
    revoked: &mut BTreeMap<PublicKey, Vec<(Seq, Revoker)>>,
    key: PublicKey,
    grants: Grants,
    revoker: Revoker,
) -> bool {
    let trusted = match grants {
        Grants::Stand => Seq::MAX,
        Grants::Fall => 0,
        Grants::FallAfter(seq) => seq,
    };
    let so_far = revoked.entry(key).or_default();
    let is_tighter = so_far.iter().all(|(until, by)| trusted < *until || revoker > *by);
    so_far.extend(is_tighter.then_some((trusted, revoker)));
    is_tighter
}
