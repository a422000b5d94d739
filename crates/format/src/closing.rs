//! When a namespace closes. Committees, auditors and readers all work that out from its entries, with this type.

use crate::{Action, Change, Entry, Setting, Time};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a namespace's entries so far say about its close.
///
/// It closes at the later of `close_at` and the last data entry's time plus `extend_ms`, and never after `close_by`,
/// a `Close` or a `Delete`.
/// Data from before the first entry that set an extension does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closing {
    pub close_at: Option<Time>,
    pub extend_ms: Option<u64>,
    pub close_by: Option<Time>,
    /// Whether there has been a `Close` or a `Delete`.
    is_ended: bool,
    /// The time of the first of those, if it came through [`Closing::see`].
    ended_at: Option<Time>,
    /// None until an extension is set, and then `Time(0)` until there is data.
    last_data: Option<Time>,
}

impl Closing {
    /// The closing time, unless more data extends it.
    pub fn time(&self) -> Option<Time> {
        let last_data = self.last_data.filter(|time| *time > Time(0));
        let extended = last_data.zip(self.extend_ms).map_or(Time(0), |(last, ms)| last.plus_ms(ms));
        self.close_at
            .map(|time| time.max(extended))
            .into_iter()
            .chain(self.close_by)
            .chain(self.ended_at)
            .min()
    }

    /// Whether data stamped `time` comes too late. If so, all later data does too.
    pub fn is_closed(&self, time: Time) -> bool {
        self.is_ended || self.time().is_some_and(|closing| time >= closing)
    }

    /// Whether the times of data entries count from here on.
    pub fn heeds_data(&self) -> bool {
        self.last_data.is_some()
    }

    /// Takes in the next entry.
    pub fn see(&mut self, entry: &Entry) {
        match &entry.write.body.action {
            Action::Data { .. } => self.see_data(entry.time),
            action => action.changes().iter().for_each(|change| self.see_change(change)),
        }
        self.ended_at = self.ended_at.or(self.is_ended.then_some(entry.time));
    }

    pub fn see_data(&mut self, time: Time) {
        if let Some(last) = &mut self.last_data {
            *last = time;
        }
    }

    pub fn see_change(&mut self, change: &Change) {
        self.is_ended |= matches!(change, Change::Close | Change::Delete);
        for setting in change.settings().iter() {
            match *setting {
                Setting::CloseAt(time) => self.close_at = time,
                Setting::CloseBy(time) => self.close_by = time,
                Setting::Extend(ms) => {
                    (self.extend_ms, self.last_data) = (ms, self.last_data.or(ms.map(|_| Time(0))));
                }
                _ => {}
            }
        }
    }
}

impl Change {
    /// Whether this sets a field of a [`Closing`]. A namespace that has closed refuses that.
    pub fn sets_closing(&self) -> bool {
        let is_it =
            |one: &Setting| matches!(one, Setting::CloseAt(_) | Setting::Extend(_) | Setting::CloseBy(_));
        self.settings().iter().any(is_it)
    }

    /// The times that this gives as `close_at` or `close_by`.
    pub fn closing_times(&self) -> Vec<Time> {
        self.settings().iter().filter_map(Setting::time).collect()
    }
}
