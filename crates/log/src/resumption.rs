//! The steps by which owners let a recovered namespace go on.
//!
//! Before a namespace opens, its log says all that its copies were known to have taken away, or its owners have decided
//! otherwise. A recovery's plan puts what its seed lacks in the roster, by the rules of [`Loss`]. The steps follow from
//! the log as it is, so it is safe to start again.

use crate::repeats::owners_in;
use crate::{Eras, Loss, repeats};
use keelway_format::{
    Action, Body, Change, Closing, Entry, Era, NsId, Order, PolicyPage, PublicKey, Seq, Setting, Time, Write,
    WriteId, decode, encode,
};
use keelway_marks::rule;

/// A namespace as its owners find it, and how they want it.
#[derive(Clone, Copy, Debug)]
pub struct Resumption<'a> {
    /// All its policy entries.
    pub entries: &'a [Entry],
    pub size: Seq,
    /// The time of its head.
    pub time: Time,
    /// The era of its committee.
    pub era: Era,
    /// Whether it is to admit others than its owners.
    pub open: bool,
}

impl<'a> Resumption<'a> {
    pub fn new(policy: &'a PolicyPage, open: bool) -> Self {
        let (size, era) = (policy.head.item.size, policy.head.certificate.statement.era());
        Self { entries: &policy.entries, size, time: policy.head.item.time, era, open }
    }

    /// An unsigned write by which the stewards say that the seed of `era` lacks a change, which was stamped `time`.
    pub fn vouched(ns: NsId, era: Era, (time, change): (Time, Change)) -> Write {
        let body = Body::new(ns, WriteId::Auto { deadline: time, nonce: 0 }, Action::change(change));
        Body { order: Order::in_era(era, None), ..body }.with_shares(Vec::new())
    }

    /// The same for a change of which no backup shows that it counted. It is data, which no client repeats.
    pub fn doubted(ns: NsId, era: Era, change: &Change) -> Write {
        let mut write = Self::vouched(ns, era, (Time(0), Change::Close));
        write.body.action = Action::data(encode(change));
        write
    }

    /// Whether the steps can depend on what was lost.
    pub fn heeds_losses(&self) -> bool {
        self.era > 0 && !(self.open && self.is_done())
    }

    /// Whether the namespace is already as open or shut as asked.
    pub fn is_done(&self) -> bool {
        let open_in = |entry: &Entry| match entry.write.body.action.changes() {
            [Change::Resume { era, open }] if *era == self.era => Some(*open),
            _ => None,
        };
        let is_open = self.entries.iter().rev().find_map(open_in).unwrap_or(false);
        self.era == 0 || (!self.is_frozen() && is_open == self.open)
    }

    /// The changes to send in order, given the `lost` writes that the roster holds for the namespace.
    ///
    /// The last is the `Resume` that was asked for. If a deletion comes before it, it is refused as `deleted`, just as
    /// it is where the recovery kept the deletion. While something is [undecided](Self::undecided), it is left out.
    pub fn steps(&self, lost: &[Write]) -> Vec<Change> {
        let Self { entries, era, open, .. } = *self;
        let mut steps = self.guards(lost);
        if self.is_done() && steps.is_empty() {
            return steps;
        }
        if self.may_open() {
            steps.extend(self.trim(lost));
            let (closing, others): (Vec<_>, Vec<_>) =
                self.settings(lost).into_iter().partition(|one| Loss::of_setting(one) == Loss::MayClose);
            // A leader judges a placement as a whole.
            let (placement, others): (Vec<_>, Vec<_>) = others.into_iter().partition(|one| {
                matches!(one, Setting::OwnCommittee(_) | Setting::Members(_) | Setting::Sites(_))
            });
            steps.extend(others.into_iter().map(|setting| Change::set([setting])));
            steps.extend((!placement.is_empty()).then(|| Change::set(placement)));
            let is_due = !closing.is_empty() && !self.has_close() && self.closes(lost).is_empty();
            steps.extend(is_due.then(|| Change::set(closing)));
            steps.extend(repeats(lost, entries));
            steps.extend(self.deletes(lost).then_some(Change::Delete));
        }
        let asked = self.undecided(lost).is_empty().then_some(Change::Resume { era, open });
        let goes_by_steps = asked.is_none() || !steps.is_empty();
        let shut = (self.is_frozen() && goes_by_steps).then_some(Change::Resume { era, open: false });
        shut.into_iter().chain(steps).chain(asked).collect()
    }

    /// The lost changes that keep the namespace shut, until its owners make each again or overrule it.
    pub fn undecided(&self, lost: &[Write]) -> Vec<Change> {
        if self.is_done() || !self.may_open() || self.deletes(lost) || !rule("resume-waits-for-decisions") {
            return Vec::new();
        }
        let doubted =
            lost.iter().filter_map(|write| Some((write.body.order.era(), decode(write.payload()?).ok()?)));
        let doubted =
            doubted.filter(|(era, change)| !self.has_opened(*era) && self.is_open_question(change, *era));
        self.closes(lost).into_iter().chain(doubted.map(|(_, change)| change)).collect()
    }

    fn is_deleted(&self) -> bool {
        self.has(|_, change| *change == Change::Delete)
    }

    fn may_open(&self) -> bool {
        self.open && !self.is_deleted()
    }

    /// The lost settings that matter even while it stays shut: who reads, and who can take it over.
    fn guards(&self, lost: &[Write]) -> Vec<Change> {
        let settings = if self.open || self.is_deleted() { Vec::new() } else { self.settings(lost) };
        let guards = |one: &Setting| matches!(one, Setting::Public(false) | Setting::Recovery(Some(_)));
        settings.into_iter().filter(guards).map(|setting| Change::set([setting])).collect()
    }

    fn deletes(&self, lost: &[Write]) -> bool {
        let is_deletion = |write: &&Write| write.body.action.changes() == [Change::Delete];
        lost.iter().filter(is_deletion).any(|write| self.owes_deletion(write.body.order.era() + 1))
    }

    fn is_frozen(&self) -> bool {
        Eras::of(self.entries).last() != self.era
    }

    fn has(&self, is_it: impl Fn(Seq, &Change) -> bool) -> bool {
        let changes_it =
            |entry: &Entry| entry.write.body.action.changes().iter().any(|one| is_it(entry.seq, one));
        self.entries.iter().any(changes_it)
    }

    /// The trim to the floor from which this era's seed starts. Another era's seed may have started higher.
    fn trim(&self, lost: &[Write]) -> Option<Change> {
        let floor = lost.iter().find_map(|write| match write.body.action.changes() {
            &[Change::Trim { floor }] if write.body.order.era() == self.era => Some(floor),
            _ => None,
        })?;
        let covers =
            |seq: Seq, change: &Change| matches!(*change, Change::Trim { floor: to } if seq.min(to) >= floor);
        (!self.has(covers)).then_some(Change::Trim { floor })
    }

    /// The number of the entry that resumed the log in `era`, or in a later one.
    fn resumed_at(&self, era: Era) -> Option<Seq> {
        self.entries.iter().find(|entry| entry.write.resumed_era() >= Some(era)).map(|entry| entry.seq)
    }

    fn has_since(&self, era: Era, is_it: impl Fn(&Change) -> bool) -> bool {
        self.resumed_at(era).is_some_and(|first| self.has(|seq, change| seq >= first && is_it(change)))
    }

    fn has_opened(&self, era: Era) -> bool {
        self.has_since(era, |change| matches!(change, Change::Resume { open: true, .. }))
    }

    fn has_opened_after(&self, time: Time) -> bool {
        let opens =
            |entry: &Entry| matches!(entry.write.body.action.changes(), [Change::Resume { open: true, .. }]);
        self.entries.iter().any(|entry| entry.time > time && opens(entry))
    }

    /// Whether this retention would drop data that the log's own keeps. Like a deletion, it lapses once the namespace has
    /// opened without it.
    fn keeps_less(&self, lost: &Setting) -> bool {
        let limit = |setting: &Setting| match *setting {
            Setting::MaxAge(limit) | Setting::MaxBytes(limit) => limit,
            _ => None,
        };
        let present = self.last_word(lost).and_then(|(_, last)| limit(&last));
        limit(lost).is_some_and(|lost| present.is_none_or(|present| lost < present))
    }

    /// The last setting of this field in the log, with its entry's stamp.
    fn last_word(&self, field: &Setting) -> Option<(Time, Setting)> {
        self.entries.iter().rev().find_map(|entry| {
            let mut settings =
                entry.write.body.action.changes().iter().flat_map(|one| one.settings().into_owned());
            Some((entry.time, settings.rfind(|one| one.is_like(field))?))
        })
    }

    /// Whether the log lacks a setting that `era` has lost, and has not set its field since. Whoever sets one part of
    /// the closing has decided on all.
    fn lacks(&self, lost: &Setting, era: Era) -> bool {
        let overrules = |change: &Change| match Loss::of_setting(lost) {
            Loss::MayClose => Loss::of(change) == Loss::MayClose,
            _ => change.settings().iter().any(|one| one.is_like(lost)),
        };
        !self.has_since(era, overrules) && self.last_word(lost).is_none_or(|(_, last)| last != *lost)
    }

    /// The lost settings that are still the last words on their fields.
    fn settings(&self, lost: &[Write]) -> Vec<Setting> {
        let mut latest = Vec::<(&Body, Setting)>::new();
        for Write { body, .. } in lost {
            for setting in body.action.changes().iter().flat_map(|change| change.settings().into_owned()) {
                latest.retain(|(_, earlier)| !earlier.is_like(&setting));
                latest.push((body, setting));
            }
        }
        // The seed of a later era may have come from a longer copy.
        let is_outdated = |body: &Body, setting: &Setting| {
            let stamp = body.id.deadline();
            stamp > Time(0) && self.last_word(setting).is_some_and(|(time, _)| time > stamp)
                || (self.keeps_less(setting) && self.has_opened_after(stamp))
        };
        latest.retain(|(body, setting)| self.lacks(setting, body.order.era()) && !is_outdated(body, setting));
        let mut settings = Vec::from_iter(latest.into_iter().map(|(_, setting)| setting));
        settings.sort();
        settings
    }

    /// The closing by the policy entries alone. Data may have extended it.
    fn closing(&self) -> Closing {
        let mut closing = Closing::default();
        self.entries
            .iter()
            .flat_map(|entry| entry.write.body.action.changes())
            .for_each(|one| closing.see_change(one));
        closing
    }

    /// Whether it has closed, however late its last data came.
    fn has_closed(&self) -> bool {
        let mut closing = self.closing();
        closing.see_data(self.time);
        closing.is_closed(self.time)
    }

    /// Whether an entry has closed it. Only then can no lost closing time matter.
    fn has_close(&self) -> bool {
        self.has(|_, change| *change == Change::Close)
    }

    fn awaits_word_on_close(&self, era: Era) -> bool {
        !self.has_closed()
            && !self.has_opened(era)
            && !self.has_since(era, |change| Loss::of(change) == Loss::MayClose)
    }

    /// The lost changes of its closing, if by those or by its own the namespace may have closed.
    fn closes(&self, lost: &[Write]) -> Vec<Change> {
        let is_close = |write: &Write| {
            write.body.action.changes() == [Change::Close]
                && self.awaits_word_on_close(write.body.order.era())
        };
        let settings = self.settings(lost).into_iter().filter(|one| Loss::of_setting(one) == Loss::MayClose);
        let mut changes = Vec::from_iter(settings.map(|setting| Change::set([setting])));
        changes.extend(lost.iter().any(is_close).then_some(Change::Close));
        let (before, mut after) = (self.closing(), self.closing());
        changes.iter().for_each(|change| after.see_change(change));
        let may_close = !self.has_close() && (before.is_closed(self.time) || after.is_closed(self.time));
        if may_close { changes } else { Vec::new() }
    }

    /// Whether the log neither has the effect of a change that `era` may have lost, nor has overruled it since.
    fn is_open_question(&self, doubted: &Change, era: Era) -> bool {
        let owners = self.entries.iter().rev().find_map(owners_in);
        let keeps_rights = |key: &PublicKey| {
            !owners.is_some_and(|owners| owners.keys.contains(key))
                && !self.has(|_, change| matches!(change, Change::Revoke { keys, .. } if keys.contains(key)))
                && !self.has_since(era, |change| change.listed_keys().contains(key))
        };
        match doubted {
            Change::Revoke { keys, .. } | Change::Withdraw { keys, .. } => keys.iter().any(keeps_rights),
            Change::SetOwners(new) | Change::Recover(new) => {
                owners != Some(new)
                    && !self
                        .has_since(era, |change| matches!(change, Change::SetOwners(_) | Change::Recover(_)))
            }
            Change::Delete => self.owes_deletion(era),
            Change::Close => self.awaits_word_on_close(era),
            _ if doubted.sets_closing() && self.has_close() => false,
            _ => doubted
                .settings()
                .iter()
                .any(|one| Loss::of_setting(one) != Loss::Lapses && self.lacks(one, era)),
        }
    }

    /// A lost deletion lapses once `era` or a later one has opened the namespace or taken data, which it never covered.
    fn owes_deletion(&self, era: Era) -> bool {
        let Some(first) = self.resumed_at(era) else { return true };
        let keeps_shut = |entry: &&Entry| match &entry.write.body.action {
            Action::Change(change) => !matches!(**change, Change::Resume { open: true, .. }),
            _ => false,
        };
        let since = self.entries.iter().filter(|entry| entry.seq >= first);
        first + since.filter(keeps_shut).count() as Seq > self.size
    }
}
