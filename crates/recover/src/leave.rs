//! A leave: the signed policy entries that let a namespace's first entries go, and those that prove their signers' rights.
//!
//! Only its changes of owners make it long. Of everything else, it holds a few entries however many the policy has.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Change, Entry, Hash, Hashed, NsId, Retention, Role, Seq, Setting, check_writes,
};
use keelway_log::Policy;
use keelway_marks::rule;
use std::collections::BTreeSet;

/// A copy's leave shares one frame of a backup with the rest of its claim.
const CLAIMED_BYTES: usize = keelway_format::limits::MESSAGE_BYTES - (16 << 10);

/// Picks a leave out of a namespace's entries, which it is given in order.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Gathering {
    /// The first entry, the changes of owners with the commitments that they used, and the deletion.
    chain: Vec<Entry>,
    /// The latest setting of the recovery keys.
    commitment: Option<Entry>,
    /// The entries that make admins, who may trim a group's log.
    appointments: Vec<Entry>,
    /// The highest.
    trim: Option<Entry>,
    retention: Retention,
    age: Limit,
    bytes: Limit,
}

/// The entries that bound what one limit of a retention can have let go. Each pair set a limit and ended it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Limit {
    setter: Option<Entry>,
    latest: Option<[Entry; 2]>,
    /// With how much it let go.
    tightest: Option<(u64, [Entry; 2])>,
}

impl Limit {
    /// `tightness` is that of the limit which the entry ends, if there was one.
    fn change(&mut self, entry: &Entry, tightness: Option<u64>) {
        let Some((setter, tightness)) = self.setter.replace(entry.clone()).zip(tightness) else { return };
        let pair = self.latest.insert([setter, entry.clone()]);
        if self.tightest.as_ref().is_none_or(|(most, _)| *most < tightness) {
            self.tightest = Some((tightness, pair.clone()));
        }
    }

    fn into_entries(self) -> impl Iterator<Item = Entry> {
        self.latest.into_iter().chain(self.tightest.map(|(_, pair)| pair)).flatten().chain(self.setter)
    }
}

impl Gathering {
    pub fn add(&mut self, entry: Entry) {
        let changes = entry.write.body.action.changes();
        let was = self.retention;
        self.retention = changes.iter().fold(was, |so_far, change| so_far.after(change).unwrap_or(so_far));
        if self.retention.max_age_ms != was.max_age_ms {
            self.age.change(&entry, was.max_age_ms.map(|age_ms| entry.time.0.saturating_sub(age_ms)));
        }
        if self.retention.max_bytes != was.max_bytes {
            self.bytes.change(&entry, was.max_bytes.map(|bytes| u64::MAX - bytes));
        }
        match changes {
            _ if entry.seq == 1 => self.chain.push(entry),
            [Change::SetOwners(_) | Change::Delete] => self.chain.push(entry),
            [Change::Recover(_)] => self.chain.extend(self.commitment.take().into_iter().chain([entry])),
            [Change::Trim { .. }] if self.trim.as_ref().and_then(floor_of) <= floor_of(&entry) => {
                self.trim = Some(entry)
            }
            [change] if change.settings().iter().any(|one| matches!(one, Setting::Recovery(_))) => {
                self.commitment = Some(entry)
            }
            [change]
                if matches!(change, Change::SetOverseers { .. }) || change.roles().contains(&Role::Admin) =>
            {
                self.appointments.push(entry)
            }
            _ => {}
        }
    }

    /// The leave that these entries give together with `other`, which may be of a history that a recovery has lost.
    ///
    /// It keeps all of `other`'s retentions, since one that seems to last until the next may have ended sooner.
    pub fn join(self, other: Vec<Entry>) -> Vec<Entry> {
        let mut all = self.chain;
        all.extend(self.commitment.into_iter().chain(self.appointments).chain(self.trim));
        all.extend(self.age.into_entries().chain(self.bytes.into_entries()).chain(other));
        let mut seen = BTreeSet::new();
        all.retain(|entry| seen.insert((entry.seq, entry.write.hash())));
        all.sort_by_key(|entry| entry.seq);
        let trim =
            all.iter().filter(|entry| floor_of(entry).is_some()).max_by_key(|entry| floor_of(entry)).cloned();
        let is_group = all.first().is_some_and(
            |entry| matches!(&entry.write.body.action, Action::Create(first) if first.is_group()),
        );
        let admins_trim = trim.as_ref().filter(|_| is_group && rule("recover.leaves_prove_admins"));
        let basis = admins_trim.and_then(|trim| all.iter().rfind(|entry| entitles(entry, trim))).cloned();
        all.retain(|entry| match change_in(entry) {
            Some(Change::Trim { .. }) => trim.as_ref() == Some(entry),
            Some(Change::SetOverseers { .. }) => admins_trim.is_some(),
            Some(change) if !change.roles().is_empty() => basis.as_ref() == Some(entry),
            _ => true,
        });
        all
    }
}

fn change_in(entry: &Entry) -> Option<&Change> {
    entry.write.body.action.changes().first().filter(|_| entry.seq > 1)
}

fn floor_of(entry: &Entry) -> Option<Seq> {
    let Some(Change::Trim { floor }) = change_in(entry) else { return None };
    Some(entry.seq.min(*floor))
}

/// Whether `entry` is an earlier grant of `Admin` to a signer of `trim`.
fn entitles(entry: &Entry, trim: &Entry) -> bool {
    let grant =
        change_in(entry).filter(|change| entry.seq < trim.seq && change.roles().contains(&Role::Admin));
    grant.is_some_and(|grant| trim.write.signatures().any(|(key, _)| grant.granted_keys().contains(&key)))
}

/// The rights by which the next entry of a leave is judged.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Rights {
    ns: NsId,
    policy: Option<Box<Policy>>,
    /// What was signed for each change so far that would do more if it came again.
    signed: BTreeSet<Hash>,
}

impl Rights {
    pub fn new(ns: NsId) -> Self {
        Self { ns, policy: None, signed: BTreeSet::new() }
    }

    /// Takes in the next entry that is known to be the namespace's own.
    pub fn learn(&mut self, entry: &Entry) {
        let gives_less =
            |change: &Change| !change.roles().is_empty() && !change.roles().contains(&Role::Admin);
        // Nearly all of a large policy is grants that let nobody trim.
        if entry.seq == 1 || !entry.write.body.action.changes().iter().all(gives_less) {
            // Nearly all of a long one is trims, which drop no more under a later number unless their floors were ahead.
            let is_spent = matches!(change_in(entry), Some(Change::Trim { floor }) if *floor <= entry.seq);
            self.signed.extend((!is_spent).then(|| digest(entry)));
            Policy::fold(&mut self.policy, &entry.write, entry.seq);
        }
    }

    /// Whether `entry` is none of the earlier ones again, and is signed by keys that had the right.
    pub fn admit(&self, entry: &Entry) -> bool {
        let is_entitled = match (&self.policy, &entry.write.body.action) {
            (None, Action::Create(first)) => first.id() == self.ns,
            (Some(policy), Action::Change(_)) => policy.has_rank_for(&entry.write),
            _ => false,
        };
        is_entitled
            && entry.write.body.ns == self.ns
            && !self.signed.contains(&digest(entry))
            && check_writes([&Hashed::new(entry.write.clone())].into_iter()) == [Ok(())]
    }
}

fn digest(Entry { write, .. }: &Entry) -> Hash {
    write.body.digest(write.author())
}

/// Whether a backup can hold this leave, and keys that had the right have signed away the entries below `floor` in it.
pub(crate) fn allows(ns: NsId, leave: &[Entry], floor: Seq) -> bool {
    if !borsh::object_length(leave).is_ok_and(|bytes| bytes <= CLAIMED_BYTES) {
        return false;
    }
    let mut rights = Rights::new(ns);
    for entry in leave {
        if rights.admit(entry) {
            rights.learn(entry);
        }
    }
    rights.policy.is_some_and(|policy| policy.may_start_at(floor))
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Body, FirstPolicy, Grants, Order, Owners, SecretKey, Time, WriteId};

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    fn admin(seed: u8) -> Change {
        Change::Grant { role: Role::Admin, keys: vec![key(seed).public()] }
    }

    /// The log of a group that key 1 owns, with these changes by these keys. Each grant knows of all that is before it.
    fn group(changes: Vec<(u8, Change)>) -> Vec<Entry> {
        let name = FirstPolicy::group_prefix(NsId([8; 32]), false) + "mail";
        let first = FirstPolicy::plain(NsId([9; 32]), key(1).public(), &name);
        let (ns, creation) = (first.id(), (1, Action::Create(Box::new(first))));
        let actions = changes.into_iter().map(|(signer, change)| (signer, Action::change(change)));
        let entry = |(seq, (signer, action)): (Seq, (u8, Action))| {
            let knows = if action.changes().iter().any(|one| !one.roles().is_empty()) { seq - 1 } else { 0 };
            let body = Body::new(ns, WriteId::Auto { deadline: Time(9), nonce: seq }, action);
            let write = Body { order: Order::knowing(0, knows, None), ..body }.sign(&key(signer));
            Entry { seq, time: Time(1), write }
        };
        (1..).zip([creation].into_iter().chain(actions)).map(entry).collect()
    }

    fn leave_of(log: &[Entry]) -> Vec<Entry> {
        let mut gathering = Gathering::default();
        log.iter().for_each(|entry| gathering.add(entry.clone()));
        gathering.join(Vec::new())
    }

    #[test]
    fn an_admins_trim_comes_with_the_grant_and_the_owners_behind_it() {
        let heirs = Owners::new(1, vec![key(2).public()]);
        let recovery = |owners: &Owners| Change::SetRecovery(Some(owners.commitment()));
        let log = group(vec![
            (1, admin(5)),
            (1, Change::withdraw([Role::Admin], vec![key(5).public()])),
            (1, recovery(&Owners::new(1, vec![key(3).public()]))),
            (1, recovery(&heirs)),
            (2, Change::Recover(heirs)),
            (2, admin(5)),
            (2, admin(6)),
            (6, Change::Trim { floor: 3 }),
            (5, Change::Trim { floor: 9 }),
            (2, admin(5)),
        ]);
        let (ns, leave) = (log[0].write.body.ns, leave_of(&log));
        assert_eq!(Vec::from_iter(leave.iter().map(|entry| entry.seq)), [1, 5, 6, 7, 10]);
        assert_eq!([9, 10].map(|floor| allows(ns, &leave, floor)), [true, false]);
        for left_out in 0..leave.len() {
            assert!(!allows(ns, &[&leave[..left_out], &leave[left_out + 1..]].concat(), 9));
        }
    }

    #[test]
    fn an_admin_who_is_known_to_be_revoked_gives_no_leave_and_no_trim_counts_twice() {
        let revocation = Change::Revoke { keys: vec![key(5).public()], grants: Grants::Stand };
        let trim = Change::Trim { floor: 99 };
        let log = group(vec![(1, admin(5)), (1, trim.clone()), (1, revocation), (5, trim)]);
        let mut rights = Rights::new(log[0].write.body.ns);
        log[..3].iter().for_each(|entry| rights.learn(entry));
        assert!(rights.admit(&log[4]) && !rights.admit(&Entry { seq: 50, ..log[2].clone() }));
        rights.learn(&log[3]);
        assert!(!rights.admit(&log[4]));
    }
}
