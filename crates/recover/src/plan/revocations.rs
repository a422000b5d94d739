//! Finds what the copies of a namespace say and its seed does not, by the rules of [`Loss`]. Its owners repeat or
//! overrule that before it opens.

use crate::backup::Claim;
use crate::backup::read::Data;
use crate::withheld::{LastWords, Withheld};
use keelway_format::{
    Action, Change, DecreeProof, Entry, Era, Hash, Hashed, LostRevocation, Run, Setting, Time, Write,
    check_writes,
};
use keelway_log::{Loss, Policy, Resumption};
use keelway_marks::rule;
use std::collections::{BTreeMap, BTreeSet};

/// Whether a plan looks for this write among what its seed lacks. A setting that lapses still overrules an earlier one.
pub(crate) fn is_repeated(write: &Write) -> bool {
    matches!(&write.body.action, Action::Change(change) if Loss::of(change) != Loss::Lapses || !change.settings().is_empty())
}

/// Whether the owners repeat it from the signed write. Of the others only the last word counts, which the stewards give.
fn is_repeated_whole(write: &Write) -> bool {
    matches!(write.body.action.changes(), [change] if Loss::of(change) == Loss::IsRepeated && change.settings().is_empty())
}

/// What a write sets. A takeover uses up the recovery commitment.
fn words(write: &Write) -> impl Iterator<Item = Setting> {
    write.body.action.changes().iter().flat_map(|change| match change {
        Change::Recover(_) => vec![Setting::Recovery(None)],
        other => other.settings().into_owned(),
    })
}

/// Whether it is safe to repeat although it may never have been committed.
fn keeps_strangers_out(setting: &Setting) -> bool {
    matches!(setting, Setting::Public(false) | Setting::Open(false))
}

fn settings(write: &Write) -> impl Iterator<Item = Setting> {
    words(write).filter(|word| !matches!(word, Setting::Recovery(_)))
}

fn is_deletion(write: &Write) -> bool {
    write.body.action.changes() == [Change::Delete]
}

/// What bears on rights in one or more copies of a namespace.
#[derive(Default)]
pub(super) struct Revocations {
    histories: Vec<Vec<Entry>>,
    /// Committed writes of copies that have lost their beginnings.
    strays: Vec<Entry>,
    /// Writes that may have followed the seed, and may never have been committed.
    doubted: Vec<Write>,
}

/// What a seed lacks.
#[derive(Default)]
pub(super) struct Lost {
    /// In order. Each write's signers had the right where it stood.
    pub proved: Vec<Write>,
    /// Their signatures hold, but no copy shows that they counted. The owners must decide.
    pub unjudged: Vec<Write>,
    /// A close, and the settings that are the last words on their fields, each with its stamp if that is known.
    pub words: Vec<(Time, Change)>,
    /// The committed changes that lead to a lost last word on the recovery commitment, or on the seed's closing time,
    /// and those that may undo what else is saved again.
    handovers: Vec<Entry>,
    pub last_words: LastWords,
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
                    // A trim bears on no right, and a queue may have millions. The last entry still tells the numbers.
                    history.pop_if(|last| matches!(last.write.body.action.changes(), [Change::Trim { .. }]));
                    history.push(Entry { write: entry.write.stripped(), ..*entry })
                }
                _ => self.strays.extend(is_repeated(&entry.write).then(|| entry.clone())),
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

    /// Whether this seed has a word on its recovery commitment that is later than the bar in `withheld`.
    pub fn lifts_bar_in(&self, withheld: &Withheld) -> bool {
        let is_later = |entry: &Entry| match withheld.size {
            0 => entry.write.resumed_era() >= Some(withheld.era),
            size => entry.seq > size,
        };
        let later = self.histories.first().into_iter().flatten().skip_while(|entry| !is_later(entry));
        later.flat_map(|entry| words(&entry.write)).any(|word| matches!(word, Setting::Recovery(_)))
    }

    pub fn lost(&self, seed: &Self) -> Lost {
        let seed = seed.histories.first().map_or(&[][..], Vec::as_slice);
        let held = seed.iter().map(|entry| &entry.write).filter(|write| is_repeated(write));
        let (mut known, mut lost) = (BTreeSet::<Hash>::from_iter(held.map(Write::hash)), Lost::default());
        let committed = || self.committed().map(|entry| &entry.write);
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
        let stamps = BTreeMap::from_iter(
            self.committed()
                .filter(|entry| is_repeated(&entry.write))
                .map(|entry| (entry.write.hash(), entry)),
        );
        let (mut saved, mut doubted) = (Vec::new(), Vec::new());
        for write in &lost.proved {
            match stamps.get(&write.hash()) {
                Some(entry) => saved.push(*entry),
                None => doubted.push(write),
            }
        }
        saved.sort_by_key(|entry| entry.time);
        lost.words = last_words(seed, &saved, &doubted);
        let sets_closing = |write: &Write| write.body.action.changes().iter().any(Change::sets_closing);
        let lacks_heirs = lost.words.iter().any(|(_, change)| change.recovery().is_some());
        let lacks_closing = lost.words.iter().any(|(_, change)| change.sets_closing())
            && seed.iter().any(|entry| sets_closing(&entry.write));
        let stamp = |write: &Write| stamps.get(&write.hash()).map(|entry| entry.time);
        lost.last_words = as_last_left(seed, lost.unjudged.iter().chain(&lost.proved), stamp);
        let is_needed = |write: &Write| {
            (lacks_heirs && DecreeProof::is_rotation(write)) || (lacks_closing && sets_closing(write))
        };
        let mut replayed = Vec::from_iter(self.doubted.iter().flat_map(settings));
        replayed.retain(|setting| *setting == Setting::Public(true));
        let undoings = undoings(&saved, replayed, is_needed);
        // A commitment that is not needed is older than the seed's, and must not bar it.
        saved.retain(|Entry { write, .. }| {
            is_needed(write) || (undoings.contains(&write) && !DecreeProof::is_rotation(write))
        });
        lost.handovers = handovers(&saved, self.committed());
        lost.words.extend(restorings(seed, &lost.handovers, &lost.last_words));
        let needs_decision = |write: &&Write| {
            write.body.action.changes() == [Change::Close]
                || (!is_repeated_whole(write) && !words(write).all(|setting| keeps_strangers_out(&setting)))
        };
        lost.unjudged.extend(doubted.into_iter().filter(needs_decision).cloned());
        lost.unjudged
            .retain(|write| write.body.action.changes().iter().any(|one| Loss::of(one) != Loss::Lapses));
        lost.proved.retain(is_repeated_whole);
        lost
    }

    fn committed(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.histories.iter().flatten().chain(&self.strays)
    }
}

/// A lost close, and the lost settings that are later than any other of their fields. A doubted one has no stamp, and
/// counts only if it keeps strangers out.
fn last_words(seed: &[Entry], saved: &[&Entry], doubted: &[&Write]) -> Vec<(Time, Change)> {
    let stamped =
        |entry: &Entry, is_lost| Vec::from_iter(words(&entry.write).map(|one| (entry.time, one, is_lost)));
    let kept = seed.iter().flat_map(|entry| stamped(entry, false));
    let mut all = Vec::from_iter(kept.chain(saved.iter().flat_map(|entry| stamped(entry, true))));
    all.sort_by_key(|(time, ..)| *time);
    all.extend(
        doubted
            .iter()
            .flat_map(|write| words(write))
            .filter(keeps_strangers_out)
            .map(|one| (Time(0), one, true)),
    );
    let last = BTreeMap::from_iter(all.into_iter().map(|word| (word.1.name(), word))).into_values();
    let lost = last.filter(|(_, setting, is_lost)| *is_lost && Loss::of_setting(setting) != Loss::Lapses);
    let close = saved.iter().find(|entry| entry.write.body.action.changes() == [Change::Close]);
    let close = close.map(|entry| (entry.time, Change::Close));
    lost.map(|(time, setting, _)| (time, Change::set([setting]))).chain(close).collect()
}

/// The last words on the fields that the `lost` writes set. Only a committed write has a `stamp`.
fn as_last_left<'a>(
    seed: &[Entry],
    lost: impl Iterator<Item = &'a Write>,
    stamp: impl Fn(&Write) -> Option<Time>,
) -> LastWords {
    let stamped = |write, stamp: Option<Time>| Vec::from_iter(settings(write).map(|one| (stamp, one)));
    let lost = Vec::from_iter(lost.flat_map(|write| stamped(write, stamp(write))));
    let fields = BTreeSet::from_iter(lost.iter().map(|(_, setting)| setting.name()));
    let kept = seed.iter().flat_map(|entry| settings(&entry.write).map(|one| (Some(entry.time), one)));
    LastWords::of(kept.filter(|(_, setting)| fields.contains(setting.name())).chain(lost))
}

/// The last of the `saved` changes of each field that is `replayed`, or that a needed change or another of these sets.
fn undoings<'a>(
    saved: &[&'a Entry],
    replayed: Vec<Setting>,
    is_needed: impl Fn(&Write) -> bool,
) -> Vec<&'a Write> {
    let writes = || saved.iter().map(|entry| &entry.write);
    let last =
        BTreeMap::from_iter(writes().flat_map(|write| settings(write).map(move |one| (one.name(), write))));
    let (mut fields, mut undoings) = (BTreeSet::from_iter(replayed.iter().map(Setting::name)), Vec::new());
    for write in writes() {
        let undoes = |one: Setting| fields.contains(one.name()) && last[one.name()] == write;
        let is_undoing = settings(write).any(undoes);
        undoings.extend(is_undoing.then_some(write));
        if is_undoing || is_needed(write) {
            fields.extend(settings(write).map(|one| one.name()));
        }
    }
    undoings
}

/// The seed's own words on the fields that a takeover may set again by these `handovers`, though the namespace has
/// opened without them. They have no effect while it is shut, and its resumption puts them back.
fn restorings(seed: &[Entry], handovers: &[Entry], last_words: &LastWords) -> Vec<(Time, Change)> {
    let opens =
        |entry: &&Entry| matches!(entry.write.body.action.changes(), [Change::Resume { open: true, .. }]);
    let opened = seed.iter().rfind(opens).map(|entry| entry.time);
    let lapsed = handovers.iter().filter(|entry| Some(entry.time) < opened);
    let lapsed =
        lapsed.flat_map(|entry| settings(&entry.write).filter(|one| !last_words.overrule(one, entry.time)));
    let restoring = |lost: Setting| {
        let unset = match lost {
            Setting::Open(true) => Setting::Open(false),
            Setting::MaxAge(Some(_)) => Setting::MaxAge(None),
            Setting::MaxBytes(Some(_)) => Setting::MaxBytes(None),
            _ => return None,
        };
        let own =
            seed.iter().flat_map(|entry| settings(&entry.write)).filter(|one| one.is_like(&lost)).last();
        let own = own.unwrap_or(unset);
        let has_lapsed = match (&lost, &own) {
            (Setting::MaxAge(lost), Setting::MaxAge(own @ Some(_)))
            | (Setting::MaxBytes(lost), Setting::MaxBytes(own @ Some(_))) => lost < own,
            _ => lost != own,
        };
        (has_lapsed && rule("recover.lapsed_settings_are_put_back")).then_some(own)
    };
    BTreeSet::from_iter(lapsed.filter_map(restoring))
        .into_iter()
        .map(|own| (Time(0), Change::set([own])))
        .collect()
}

/// The `saved` changes, with the changes that they wait for.
fn handovers<'a>(saved: &[&'a Entry], committed: impl Iterator<Item = &'a Entry> + Clone) -> Vec<Entry> {
    let mut all = Vec::new();
    for entry in saved {
        let awaited = |Entry { seq, write, .. }: &&Entry| {
            let id = write.body.order.predecessor()?.id;
            let is_it = |other: &&Entry| {
                other.seq < *seq && other.write.body.id.key(other.write.author()) == id.key(write.author())
            };
            let is_harmless = |other: &&Entry| {
                !matches!(other.write.body.action.changes(), [] | [Change::Delete | Change::Trim { .. }])
            };
            committed.clone().find(is_it).filter(is_harmless)
        };
        let chain = Vec::from_iter(std::iter::successors(Some(*entry), awaited));
        all.extend(chain.into_iter().rev().cloned());
    }
    all
}

impl Lost {
    /// What the roster keeps for the owners of a seed of `era`. The stewards vouch for all but the proved writes, and
    /// add the trim for a floor that the seed's own entries may not explain.
    pub fn for_owners(&self, seed: &Claim, era: Era) -> Vec<Write> {
        let needs_trim = !seed.drops.leave.is_empty() && rule("recover.floors_are_repeated");
        let trim = needs_trim.then_some((Time(0), Change::Trim { floor: seed.floor }));
        let vouched =
            trim.into_iter().chain(self.words.clone()).map(|word| Resumption::vouched(seed.ns, era, word));
        let doubted = self.unjudged.iter().flat_map(|write| write.body.action.changes());
        let doubted = doubted.map(|change| Resumption::doubted(seed.ns, era, change));
        self.proved.iter().cloned().chain(vouched).chain(doubted).collect()
    }

    pub fn handovers(&self) -> Vec<Run> {
        self.handovers.iter().map(|entry| Run::of(entry.time, [&entry.write])).collect()
    }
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
    use keelway_format::{Body, FirstPolicy, Grants, NsId, Role, SecretKey, Signers, WriteId};

    #[test]
    fn a_copys_trims_take_no_memory() {
        let owner = SecretKey::from_seed([1; 32]);
        let first = FirstPolicy::plain(NsId([9; 32]), owner.public(), "queue");
        let entry = |seq| {
            let action = match seq {
                1 => Action::Create(first.clone().into()),
                50 => Action::change(Change::Close),
                _ => Action::change(Change::Trim { floor: seq }),
            };
            let write = Body::new(first.id(), WriteId::Auto { deadline: Time(1), nonce: seq }, action);
            Entry { seq, time: Time(0), write: write.with_shares(Vec::new()) }
        };
        let mut all = Revocations::default();
        all.extend(&Vec::from_iter((1..=100).map(entry)));
        assert_eq!(Vec::from_iter(all.committed().map(|entry| entry.seq)), [1, 50, 100]);
    }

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
