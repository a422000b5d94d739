//! What a reader can tell of a namespace's close.
//!
//! Policy entries give the settings, and the number of the last data entry. Its time takes one more read. If that
//! entry has been dropped, the entries around it still bound its time.

use keelway_format::{Action, Closing, Entry, Head, Retention, Seq, Time};
use serde::{Serialize, Serializer};

/// How far a head's stamp may be behind the time by which a retention has dropped entries.
const RETENTION_LEAD_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ClosingState {
    /// The closing time, with the extensions so far. None if there is none, or dropped data leaves it unknown.
    #[serde(serialize_with = "as_text")]
    pub closes_at: Option<Time>,
    /// None if dropped data leaves it unknown.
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
}

impl ClosingBounds {
    /// From all the policy entries up to a head.
    pub fn new(policy_entries: &[Entry], head: &Head) -> Self {
        let mut bounds = Self::default();
        policy_entries.iter().for_each(|entry| bounds.see(entry));
        bounds.see_head(head);
        bounds
    }

    /// Takes in a later entry. Any that come between must be data.
    pub fn see(&mut self, entry: &Entry) {
        self.skip_to(entry.seq.saturating_sub(1), entry.time);
        self.earliest.see(entry);
        self.latest.see(entry);
        self.unread.take_if(|_| matches!(entry.write.body.action, Action::Data { .. }));
        self.last = entry.seq;
    }

    /// Takes in a head that has no policy entry which was not seen.
    pub fn see_head(&mut self, head: &Head) {
        self.skip_to(head.size, head.time);
    }

    fn skip_to(&mut self, last: Seq, time: Time) {
        if last > self.last {
            self.earliest.see_data(self.now);
            self.latest.see_data(time);
            (self.unread, self.last) = (self.latest.heeds_data().then_some(last), last);
        }
        self.now = self.now.max(time);
    }

    /// The number of the last entry that it accounts for.
    pub fn last_seq(&self) -> Seq {
        self.last
    }

    /// The entry whose time would make it exact, unless it is.
    pub fn unread(&self) -> Option<Seq> {
        self.unread
    }

    /// Takes in the time of [`ClosingBounds::unread`].
    pub fn learn(&mut self, time: Time) {
        self.latest.see_data(time);
        (self.earliest, self.unread) = (self.latest, None);
    }

    /// Takes in that [`ClosingBounds::unread`] has been dropped. If only its age explains that, it is so old.
    pub fn learn_dropped(&mut self, policy_entries: &[Entry]) {
        let changes = policy_entries.iter().flat_map(|entry| entry.write.body.action.changes());
        let retention =
            changes.fold(Retention::default(), |so_far, change| so_far.after(change).unwrap_or(so_far));
        if let Retention { max_age_ms: Some(age_ms), max_bytes: None } = retention
            && self.unread == Some(self.last)
        {
            self.latest.see_data(Time(self.now.0.saturating_sub(age_ms.saturating_sub(RETENTION_LEAD_MS))));
        }
    }

    pub fn state(&self) -> ClosingState {
        let is_closed = self.latest.is_closed(self.now);
        ClosingState {
            closes_at: self.latest.time().filter(|_| self.earliest.time() == self.latest.time()),
            closed: (is_closed || !self.earliest.is_closed(self.now)).then_some(is_closed),
        }
    }

    /// How long until it is surely closed, if no entry comes.
    pub fn wait_ms(&self) -> Option<u64> {
        self.latest.time().map(|time| time.0.saturating_sub(self.now.0))
    }
}
