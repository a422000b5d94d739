//! Finds what the copies of a namespace have taken away, and its seed does not say: revocations, changes of owners and
//! overseers, a deletion, strangers' access, and the entries below a floor. Its owners repeat those before it opens.

use crate::backup::Claim;
use crate::backup::read::Data;
use keelway_format::{
    Action, Body, Change, Entry, Era, Hash, Hashed, LostRevocation, Order, Setting, Time, Write, WriteId,
    check_writes,
};
use keelway_log::Policy;
use keelway_marks::rule;
use std::collections::BTreeSet;

/// Whether a plan looks for this write among what its seed lacks.
pub(crate) fn is_repeated(write: &Write) -> bool {
    let is_change = matches!(write.body.action, Action::Change(_));
    is_change
        && (is_repeated_whole(write)
            || is_only_printed(write)
            || ACCESS.iter().any(|one| word_on(one, write).is_some()))
}

fn is_repeated_whole(write: &Write) -> bool {
    matches!(
        write.body.action.changes(),
        [Change::Revoke { .. }
            | Change::Withdraw { .. }
            | Change::SetOwners(_)
            | Change::SetOverseers { .. }
            | Change::Delete]
    )
}

/// Whether it takes something away that only the owners can weigh, since the entries before it may be lost too.
fn is_only_printed(write: &Write) -> bool {
    let is_it = |setting: &Setting| matches!(setting, Setting::Recovery(_) | Setting::App(None));
    matches!(write.body.action.changes(), [change] if *change == Change::Close || change.settings().iter().any(is_it))
}

/// The settings that keep strangers out.
const ACCESS: [Setting; 2] = [Setting::Public(false), Setting::Open(false)];

/// Whether a write keeps strangers out by this field, if it sets the field.
fn word_on(barring: &Setting, write: &Write) -> Option<bool> {
    let mut settings = write.body.action.changes().iter().flat_map(|change| change.settings().into_owned());
    settings.rfind(|setting| setting.is_like(barring)).map(|setting| setting == *barring)
}

fn is_deletion(write: &Write) -> bool {
    write.body.action.changes() == [Change::Delete]
}

/// What bears on rights in one or more copies of a namespace.
#[derive(Default)]
pub(super) struct Revocations {
    histories: Vec<Vec<Entry>>,
    /// Committed writes of copies that have lost their beginnings.
    strays: Vec<Write>,
    /// Writes that may have followed the seed, and may never have been committed.
    doubted: Vec<Write>,
}

/// What a seed lacks.
#[derive(Default)]
pub(super) struct Lost {
    /// In order. Each write's signers had the right where it stood.
    pub proved: Vec<Write>,
    /// Their signatures hold, but no copy shows that they counted, or they are not safe to repeat unasked.
    pub unjudged: Vec<Write>,
    /// Those of [`ACCESS`] that are the last word on their fields.
    pub barring: Vec<Setting>,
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
                _ => self.strays.extend(is_repeated(&entry.write).then(|| entry.write.clone())),
            }
        }
    }

    /// Puts the uses of invitations that lie in the last copy's gaps in their places.
    pub fn fill(&mut self, uses: &[Entry]) {
        if let Some(history) = self.histories.last_mut() {
            history.extend(uses.iter().filter(|entry| entry.seq > 1).cloned());
            history.sort_by_key(|entry| entry.seq);
        }
    }

    /// Takes the deletion for which a copy's node has dropped all its entries, although it had no room to store that.
    pub fn take_leave(&mut self, claim: &Claim, seed: &Claim) {
        // A leave can end in an entry that was never committed, and whose number another has taken.
        let last = if seed.resumed == claim.resumed { seed.size.max(claim.size) } else { claim.size };
        let deletes = |entry: &Entry| is_deletion(&entry.write) && entry.seq > last;
        if claim.floor > claim.size
            && claim.drops.leave.iter().any(deletes)
            && rule("recover.deletions_are_repeated")
        {
            self.extend(&claim.drops.leave);
        }
    }

    pub fn doubt(&mut self, write: &Write) {
        self.doubted.extend(is_repeated(write).then(|| write.clone()));
    }

    /// As the roster keeps a write that this seed lacks.
    pub fn seal(&self, write: &Write) -> Option<LostRevocation> {
        Some(LostRevocation::new(write, &self.histories.first()?.first()?.write))
    }

    pub fn lost(&self, seed: &Self) -> Lost {
        let seed = seed.histories.first().map_or(&[][..], Vec::as_slice);
        let held = seed.iter().map(|entry| &entry.write).filter(|write| is_repeated(write));
        let (mut known, mut lost) = (BTreeSet::<Hash>::from_iter(held.map(Write::hash)), Lost::default());
        let committed = || self.histories.iter().flatten().map(|entry| &entry.write).chain(&self.strays);
        if let Some(last) = seed.last() {
            let mut judge = |start: &[Entry], rest: &[Entry], known: &mut BTreeSet<Hash>| {
                if rest.iter().any(|entry| is_lacking(&entry.write, known)) {
                    let all = start.iter().chain(rest).filter(|one| one.write.body.ns == last.write.body.ns);
                    let new = rightful(all).filter(|write| is_repeated(write) && known.insert(write.hash()));
                    lost.proved.extend(new.cloned());
                }
            };
            self.histories.iter().for_each(|history| judge(&[], history, &mut known));
            // The seed may have the grant that a copy's gap hides. A deletion cannot be undone, so it must be committed.
            let doubted = self.doubted.iter().filter(|write| !is_deletion(write));
            let mut tail = Vec::from_iter(committed().filter(|write| is_lacking(write, &known)));
            tail.extend(doubted);
            tail.sort_by_key(|write| is_deletion(write));
            let entry = |(seq, write): (_, &Write)| Entry { seq, write: write.clone(), ..*last };
            judge(seed, &Vec::from_iter((last.seq + 1..).zip(tail).map(entry)), &mut known);
        }
        let rest = committed().chain(&self.doubted).filter(|write| is_repeated(write));
        lost.unjudged.extend(rest.filter(|write| known.insert(write.hash()) && is_signed(write)).cloned());
        lost.barring = ACCESS.into_iter().filter(|barring| self.bars(barring, &lost.proved, seed)).collect();
        let bars = |write: &Write| ACCESS.iter().any(|barring| word_on(barring, write) == Some(true));
        lost.unjudged.retain(|write| is_repeated_whole(write) || is_only_printed(write) || bars(write));
        lost.unjudged.extend(lost.proved.iter().filter(|write| is_only_printed(write)).cloned());
        lost.proved.retain(is_repeated_whole);
        lost
    }

    /// Whether a lost write that keeps strangers out is later than any other that sets its field. One whose stamp is
    /// not known may be the latest, and counts only if it keeps them out.
    fn bars(&self, barring: &Setting, lost: &[Write], seed: &[Entry]) -> bool {
        let kept = seed.iter().filter(|entry| word_on(barring, &entry.write).is_some());
        let words = lost.iter().filter_map(|write| {
            let bars = word_on(barring, write)?;
            let time =
                self.histories.iter().flatten().find(|entry| entry.write == *write).map(|one| one.time);
            Some((time.or(bars.then_some(Time(u64::MAX)))?, bars))
        });
        let last = kept.map(|entry| (entry.time, false)).chain(words).max_by_key(|(time, _)| *time);
        last.is_some_and(|(_, bars)| bars)
    }
}

/// What the stewards vouch that a seed of `era` needs beside the lost writes: the trim for a floor that its own entries
/// may not explain, and the settings that kept strangers out. Nobody has signed these writes.
pub(super) fn vouched_for(seed: &Claim, barring: Vec<Setting>, era: Era) -> impl Iterator<Item = Write> {
    let needs_trim = !seed.drops.leave.is_empty() && rule("recover.floors_are_repeated");
    let (ns, id) = (seed.ns, WriteId::Auto { deadline: Time(0), nonce: 0 });
    let changes = needs_trim.then_some(Change::Trim { floor: seed.floor }).into_iter();
    changes.chain(barring.into_iter().map(|setting| Change::set([setting]))).map(move |change| {
        Body { order: Order::in_era(era, None), ..Body::new(ns, id, Action::change(change)) }
            .with_shares(Vec::new())
    })
}

fn is_lacking(write: &Write, known: &BTreeSet<Hash>) -> bool {
    is_repeated(write) && !known.contains(&write.hash())
}

pub(super) fn is_signed(write: &Write) -> bool {
    check_writes([Hashed::new(write.clone())].iter()) == [Ok(())]
}

/// The creation and the changes whose signatures hold, and whose signers have the right by those before them.
fn rightful<'a>(entries: impl Iterator<Item = &'a Entry>) -> impl Iterator<Item = &'a Write> {
    let mut policy = None::<Box<Policy>>;
    entries.filter_map(move |Entry { seq, write, .. }| {
        let counts = match (&write.body.action, &policy) {
            (Action::Data { .. }, _) => true,
            (Action::Create(first), None) => first.id() == write.body.ns,
            (Action::Change(_), Some(policy)) => policy.entitles(write) && is_signed(write),
            _ => false,
        };
        counts.then(|| Policy::fold(&mut policy, write, *seq)).map(|()| write)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{FirstPolicy, Grants, NsId, Role, SecretKey, Signers};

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
            let Lost { proved, unjudged, .. } = other.lost(&seed);
            assert_eq!((proved.len(), unjudged.len()), (count, 1 - count));
        }
    }
}
