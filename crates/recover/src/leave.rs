//! A leave: the policy entries that trim a namespace, set its retention or say who may, from its first entry on.

use keelway_format::{Action, Entry, Hashed, NsId, Seq, check_writes};
use keelway_log::Policy;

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
