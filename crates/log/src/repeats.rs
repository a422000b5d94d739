//! What owners must repeat of the changes of rights that a recovery has left out.

use crate::{Eras, Policy};
use keelway_format::{
    Action, Change, Entry, Grants, NsId, Owners, PublicKey, Seq, Signers, Write, WriteId, limits,
};
use std::collections::{BTreeMap, BTreeSet};

/// The changes that give a log with these policy entries the effect of `lost`, in order: appointments of overseers, at
/// most one change of owners, and then revocations. A recovery's plan has checked `lost` against the history that saved them.
pub fn repeats(lost: &[Write], entries: &[Entry]) -> Vec<Change> {
    let mut revoked = BTreeMap::new();
    for Entry { write, .. } in entries {
        if let [Change::Revoke { keys, grants }] = write.body.action.changes() {
            keys.iter().for_each(|key| _ = tighten(&mut revoked, *key, *grants));
        }
    }
    let Some(present) = entries.iter().rev().find_map(owners_in) else { return Vec::new() };
    let (mut owners, mut parted) = (present, 0);
    for write in lost {
        if let [Change::SetOwners(new)] = write.body.action.changes()
            && owners.are_signers(&write.signers)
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
    let (eras, mut changes) = (Eras::of(entries), appointments(lost, entries).unwrap_or_default());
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
        let is_due = |key: &PublicKey| !owners.keys.contains(key) && tighten(&mut revoked, *key, grants);
        let keys = Vec::from_iter(keys.iter().copied().filter(is_due));
        changes.extend((!keys.is_empty()).then_some(Change::Revoke { keys, grants }));
    }
    changes
}

/// The owners cannot hand an appointment on, so they appoint those whom it would have reached.
fn appointments(lost: &[Write], entries: &[Entry]) -> Option<Vec<Change>> {
    lost.iter().find_map(overseers_in)?;
    let folded = || {
        let mut policy = None;
        entries.iter().for_each(|entry| Policy::fold(&mut policy, &entry.write, entry.seq));
        policy
    };
    let (now, mut whole, mut taken) = (folded()?, folded(), BTreeMap::<NsId, Vec<&Write>>::new());
    // No revocation spares what has so high a number.
    for (seq, write) in (Seq::MAX / 2..).zip(lost) {
        let policy = whole.as_deref()?;
        let is_owners = policy.owners().are_signers(&write.signers);
        let counts = match write.body.action.changes() {
            &[Change::SetOverseers { app, .. }] => {
                let later = maybe_after(write, app, entries);
                let appointed = later.filter(|one| policy.has_owned_since(&one.signers, 0)).last();
                let appointed = appointed.and_then(overseers_in);
                let counts = match &write.signers {
                    _ if is_owners => appointed.is_none() && policy.keys.has_room_for_overseers(app),
                    Signers::Key(key, _) => {
                        appointed.is_none_or(|(_, keys)| keys.contains(key))
                            && policy.keys.oversees(key, app)
                            && policy.revoked_at(key).is_none()
                    }
                    Signers::Owners(_) => false,
                };
                taken.entry(app).or_default().extend(counts.then_some(write));
                counts
            }
            [Change::SetOwners(_)] => is_owners,
            _ => true,
        };
        if counts {
            Policy::fold(&mut whole, write, seq);
        }
    }
    let whole = whole?;
    let appointment = |(app, writes): (NsId, Vec<&Write>)| {
        let mut due = BTreeSet::from_iter(whole.overseers(app).copied());
        if due.is_empty() {
            // No list is empty, so a handing on that a revocation undid ends at the key that is about to be revoked.
            let signers = writes.iter().flat_map(|write| write.signatures());
            due.extend(signers.map(|(key, _)| key).filter(|key| whole.revoked_at(key).is_some()));
        }
        let stands = |key: &PublicKey| now.revoked_at(key).is_none();
        due.retain(stands);
        let are_due =
            |keys: &[PublicKey]| keys.iter().copied().filter(stands).collect::<BTreeSet<_>>() == due;
        // Overseers whom the log has had since, and replaced, are not brought back.
        let mut since = maybe_after(writes.last()?, app, entries).filter_map(overseers_in);
        let has_had =
            are_due(&Vec::from_iter(now.overseers(app).copied())) || since.any(|(_, keys)| are_due(keys));
        (!has_had && !due.is_empty()).then(|| Change::SetOverseers { app, keys: Vec::from_iter(due) })
    };
    Some(taken.into_iter().filter_map(appointment).collect())
}

fn owners_in(Entry { write, .. }: &Entry) -> Option<&Owners> {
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

fn overseers_in(write: &Write) -> Option<(NsId, &[PublicKey])> {
    let [Change::SetOverseers { app, keys }] = write.body.action.changes() else { return None };
    Some((*app, keys))
}

/// The log's changes of an app's overseers since the first recovery that can have lost a write.
fn maybe_after<'a>(lost: &'a Write, app: NsId, entries: &'a [Entry]) -> impl Iterator<Item = &'a Write> {
    let writes = entries[surely_before(lost, entries)..].iter().map(|entry| &entry.write);
    writes.filter(move |write| overseers_in(write).is_some_and(|(of, _)| of == app))
}

/// Notes up to which number a revoked key's grants stand, and returns whether that takes anything more from it.
fn tighten(revoked: &mut BTreeMap<PublicKey, Seq>, key: PublicKey, grants: Grants) -> bool {
    let trusted = match grants {
        Grants::Stand => Seq::MAX,
        Grants::Fall => 0,
        Grants::FallAfter(seq) => seq,
    };
    let is_tighter = revoked.get(&key).is_none_or(|so_far| trusted < *so_far);
    revoked.extend(is_tighter.then_some((key, trusted)));
    is_tighter
}
