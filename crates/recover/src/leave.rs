//! A leave: the policy entries that trim a namespace, set its retention or say who may, from its first entry on.

use keelway_format::{Action, Change, Entry, Hashed, NsId, Seq, Setting, check_writes};
use keelway_log::Policy;

/// Adds a later policy entry, if it trims, sets a retention or says who may. Of the trims, only the highest stays.
pub fn keep(kept: &mut Vec<Entry>, entry: Entry) {
    let trim = |entry: &Entry| match entry.write.body.action.changes() {
        [Change::Trim { floor }] => Some(entry.seq.min(*floor)),
        _ => None,
    };
    let bears = |change: &Change| {
        let is_it =
            |one: &Setting| matches!(one, Setting::MaxAge(_) | Setting::MaxBytes(_) | Setting::Recovery(_));
        matches!(change, Change::Delete | Change::SetOwners(_) | Change::Recover(_))
            || change.settings().iter().any(is_it)
    };
    if let Some(floor) = trim(&entry) {
        kept.retain(|earlier| trim(earlier).is_none_or(|earlier| floor < earlier));
        if kept.iter().all(|earlier| trim(earlier).is_none()) {
            kept.push(entry);
        }
    } else if entry.seq == 1 || entry.write.body.action.changes().iter().any(bears) {
        kept.push(entry);
    }
}

/// Adds the entries of another leave.
pub fn join(kept: &mut Vec<Entry>, other: Vec<Entry>) {
    for entry in other {
        if !kept.contains(&entry) {
            keep(kept, entry);
        }
    }
    kept.sort_by_key(|entry| entry.seq);
}

/// Whether `entry` is none of the `known` ones again, and is signed by keys that had the right under their `policy`.
pub fn may_follow(ns: NsId, (known, policy): (&[Entry], Option<&Policy>), entry: &Entry) -> bool {
    let is_entitled = match (policy, &entry.write.body.action) {
        (None, Action::Create(first)) => first.id() == ns,
        (Some(policy), Action::Change(_)) => policy.entitles(&entry.write),
        _ => false,
    };
    is_entitled
        && entry.write.body.ns == ns
        && known.iter().all(|one| one.write.body != entry.write.body)
        && check_writes([&Hashed::new(entry.write.clone())].into_iter()) == [Ok(())]
}

/// Whether the namespace's owners have signed away the entries below `floor`.
pub(crate) fn allows(ns: NsId, leave: &[Entry], floor: Seq) -> bool {
    let mut policy = None;
    for (at, entry) in leave.iter().enumerate() {
        if may_follow(ns, (&leave[..at], policy.as_deref()), entry) {
            Policy::fold(&mut policy, &entry.write, entry.seq);
        }
    }
    policy.is_some_and(|policy| policy.may_start_at(floor))
}
