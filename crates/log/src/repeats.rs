//! What owners must repeat of the changes of rights that a recovery has left out.

use crate::Eras;
use keelway_format::{Action, Change, Entry, Grants, Owners, PublicKey, Seq, Write};
use std::collections::BTreeMap;

/// The changes that give a log with these policy entries the effect of `lost`, in order: at most one change of owners,
/// and then revocations. A recovery's plan has checked `lost` against the history that saved them.
pub fn repeats(lost: &[Write], entries: &[Entry]) -> Vec<Change> {
    let (mut all_owners, mut revoked) = (Vec::<&Owners>::new(), BTreeMap::new());
    for Entry { write, .. } in entries {
        match (&write.body.action, write.body.action.changes()) {
            (Action::Create(first), _) => all_owners.push(&first.owners),
            (_, [Change::SetOwners(new) | Change::Recover(new)]) => all_owners.push(new),
            (_, [Change::Revoke { keys, grants }]) => {
                keys.iter().for_each(|key| _ = tighten(&mut revoked, *key, *grants))
            }
            _ => {}
        }
    }
    let Some(&(mut owners)) = all_owners.last() else { return Vec::new() };
    for write in lost {
        if let [Change::SetOwners(new)] = write.body.action.changes()
            && owners.are_signers(&write.signers)
            && new.keys.iter().all(|key| !revoked.contains_key(key))
        {
            owners = new;
        }
    }
    // Owners whom the log has had and replaced are not brought back.
    let is_new = !all_owners.contains(&owners);
    let owners = if is_new { owners } else { all_owners[all_owners.len() - 1] };
    let (eras, mut changes) =
        (Eras::of(entries), Vec::from_iter(is_new.then(|| Change::SetOwners(owners.clone()))));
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
