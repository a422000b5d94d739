//! What a reader can tell of a namespace's close.
//!
//! Policy entries give the settings, and the number of the last data entry. Its time takes one more read. If that
//! entry has been dropped, the entries around it still bound its time.
//!
//! All of it is concluded as of one head. An answer that was given later counts only if it is of the same history.

use crate::Policy;
use keelway_format::{Action, Change, Closing, Entry, Era, Hash, Head, Retention, Seq, Time};
use serde::{Serialize, Serializer};

/// How far a head's stamp may be behind the time by which a retention has dropped entries.
const RETENTION_LEAD_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ClosingState {
    /// The closing time, with the extensions so far. None if there is none, or it is unknown.
    #[serde(serialize_with = "as_text")]
    pub closes_at: Option<Time>,
    /// None if dropped data leaves it unknown, or the namespace is frozen and may yet get lost entries back.
    pub closed: Option<bool>,
}

pub(crate) fn as_text<S: Serializer>(time: &Option<Time>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(|time| time.to_string()).serialize(serializer)
}

/// The earliest and the latest close that the entries seen so far allow.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClosingBounds {
    earliest: Closing,
    latest: Closing,
    /// The last data entry, if its time counts and is not known.
    unread: Option<Seq>,
    last: Seq,
    /// A time that the log has reached with no later entry.
    now: Time,
    /// The era in which the log was last resumed, and that of its committee.
    resumed: Era,
    era: Era,
    is_deleted: bool,
    retention: Retention,
    /// That of the first head.
    policy_hash: Hash,
    /// The time of the last entry that set any of the closing times.
    set_at: Time,
}

impl ClosingBounds {
    /// From all the policy entries up to a head of `era`.
    pub fn new(policy_entries: &[Entry], head: &Head, era: Era) -> Self {
        let mut bounds = Self::default();
        policy_entries.iter().for_each(|entry| bounds.see(entry));
        bounds.at(head, era)
    }

    /// The same, for bounds that have [seen](Self::see) just those entries.
    #[must_use]
    pub fn at(mut self, head: &Head, era: Era) -> Self {
        self.skip_to(head.size, head.time);
        Self { era, policy_hash: head.policy_hash, ..self }
    }

    /// Takes in a later entry. Any that come between must be data. One that was seen before is passed over.
    pub fn see(&mut self, entry: &Entry) {
        if entry.seq <= self.last {
            return;
        }
        self.skip_to(entry.seq.saturating_sub(1), entry.time);
        self.earliest.see(entry);
        self.latest.see(entry);
        if let Action::Data { .. } = entry.write.body.action {
            self.unread = None;
        }
        self.last = entry.seq;
        self.resumed = self.resumed.max(entry.write.resumed_era().unwrap_or(0));
        for change in entry.write.body.action.changes() {
            self.is_deleted |= matches!(change, Change::Delete);
            self.set_at = if change.sets_closing() { entry.time } else { self.set_at };
            self.retention = self.retention.after(change).unwrap_or(self.retention);
        }
    }

    /// Takes in the era that the namespace's committee is in now.
    pub fn see_era(&mut self, era: Era) {
        self.era = era;
    }

    /// Takes in a later head. If it has just the entries that were seen, the log has reached its time without more.
    pub fn see_head(&mut self, head: &Head, era: Era) {
        self.see_era(era);
        if (era, head.size) == (self.resumed, self.last) {
            self.now = self.now.max(head.time);
        }
    }

    fn skip_to(&mut self, last: Seq, time: Time) {
        if last > self.last {
            self.earliest.see_data(self.now);
            self.latest.see_data(time);
            (self.unread, self.last) = (self.latest.heeds_data().then_some(last), last);
        }
        self.now = self.now.max(time);
    }

    /// The entry whose time would make it exact, unless it is.
    pub fn unread(&self) -> Option<Seq> {
        self.unread
    }

    /// Takes in the time of [`ClosingBounds::unread`], as it was read in `era`.
    pub fn learn(&mut self, time: Time, era: Era) {
        if era == self.era {
            self.latest.see_data(time);
            (self.earliest, self.unread) = (self.latest, None);
        }
        self.see_era(era);
    }

    /// Takes in that [`ClosingBounds::unread`] was dropped before the head `later` of `era`. If no change of policy
    /// can explain that, but only its age, it is so old. A limit on size keeps at least that much, and so the last entry.
    pub fn learn_dropped(&mut self, later: &Head, era: Era) {
        if let Retention { max_age_ms: Some(age_ms), max_bytes } = self.retention
            && max_bytes != Some(0)
            && (era, later.policy_hash, Some(self.last)) == (self.era, self.policy_hash, self.unread)
        {
            let aged = Time(later.time.0.saturating_sub(age_ms.saturating_sub(RETENTION_LEAD_MS)));
            self.latest.see_data(aged.min(self.now));
        }
        self.see_head(later, era);
    }

    /// Takes in that [`ClosingBounds::unread`] is stamped no later than `time`.
    pub fn learn_before(&mut self, time: Time) {
        let mut latest = self.latest;
        latest.see_data(time);
        if latest.time() < self.latest.time() {
            self.latest = latest;
        }
    }

    /// Whether it had surely closed at `time`. An entry may set a closing time that is past, and so close it only then.
    pub fn had_closed(&self, time: Time) -> bool {
        self.set_at <= time && self.latest.time().is_some_and(|closing| closing <= time)
    }

    pub fn state(&self) -> ClosingState {
        if self.resumed < self.era && !self.is_deleted {
            return ClosingState { closes_at: None, closed: None };
        }
        let is_closed = self.latest.is_closed(self.now);
        ClosingState {
            closes_at: self.latest.time().filter(|_| self.earliest.time() == self.latest.time()),
            closed: (is_closed || !self.earliest.is_closed(self.now)).then_some(is_closed),
        }
    }

    /// How long after `time` it is surely closed, if no entry comes.
    pub fn left_ms(&self, time: Time) -> Option<u64> {
        self.latest.time().map(|closing| closing.0.saturating_sub(time.0))
    }

    /// The latest time that the log is known to have reached.
    pub fn now(&self) -> Time {
        self.now
    }
}

impl Policy {
    /// Whether data that is stamped `time` extends the close less than it would at `latest`.
    pub fn extends_less(&self, time: Time, latest: Time) -> bool {
        let after = |time| {
            let mut closing = self.closing;
            closing.see_data(time);
            closing.time()
        };
        after(time) < after(latest)
    }
}
