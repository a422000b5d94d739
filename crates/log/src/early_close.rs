//! Keeps a namespace open for its extension after data that came before its first extension.
//!
//! [`Closing`](keelway_format::Closing) does not count such data, and stored logs were judged by it. So a leader takes
//! no setting that would close the namespace too early, and names the `close_at` that would do. A client then sends
//! that with the setting, in one entry.

use crate::{Log, Policy};
use keelway_format::{Action, Change, Entry, NotYet, Seq, Setting, Time, Write};
use keelway_marks::rule;

/// The most that a client adds to the time that a leader names, so that a busy namespace's data cannot outrun it.
pub const CLOSE_SLACK_MS: u64 = 10_000;
/// The largest number that JavaScript holds exactly.
const LATEST: Time = Time((1 << 53) - 1);

impl Log {
    /// The answer to a setting that would close the namespace too soon after its last data.
    pub fn closes_early(&self, write: &Write) -> Option<NotYet> {
        let Action::Change(change) = &write.body.action else { return None };
        let close_at = self.policy()?.close_due(change, (self.size(), self.data_time))?;
        rule("extensions-cover-earlier-data").then_some(NotYet::ClosesEarly { close_at })
    }
}

impl Policy {
    /// The `close_at` that `change` lacks, in a log of `size` entries whose last data is stamped `data_time`.
    fn close_due(&self, change: &Change, (size, data_time): (Seq, Time)) -> Option<Time> {
        if !(change.sets_closing() && self.has_uncounted_data(size)) {
            return None;
        }
        let mut closing = self.closing;
        closing.see_change(change);
        let due = data_time.plus_ms(closing.extend_ms?).min(LATEST);
        (closing.close_at? < due.min(closing.close_by.unwrap_or(due))).then_some(due)
    }
}

/// The same settings, with this `close_at`.
pub fn closing_at(asked: &Change, time: Time) -> Change {
    let close_at = Setting::CloseAt(Some(time));
    let others = Vec::from_iter(asked.settings().iter().filter(|one| !one.is_like(&close_at)).cloned());
    Change::set(others.into_iter().chain([close_at]))
}

/// Whether a leader can have a reason to move the close of `asked` to `to`, after a log of `size` entries at `time`.
/// Nobody certifies its answer, so a client asks this of the proved policy entries before it signs.
pub fn may_move_close(entries: &[Entry], (size, time): (Seq, Time), asked: &Change, to: Time) -> bool {
    let mut policy = None;
    for entry in entries.iter().take_while(|entry| entry.seq <= size) {
        Policy::fold(&mut policy, &entry.write, entry.seq);
    }
    policy.is_some_and(|policy| {
        let mut closing = policy.closing;
        closing.see_change(asked);
        let latest = policy.close_due(asked, (size, time.plus_ms(CLOSE_SLACK_MS)));
        closing.close_at < Some(to) && Some(to) <= latest
    })
}

/// The change in entry `at`, if an earlier try of `asked` can have saved it.
pub fn saved_as<'a>(entries: &'a [Entry], at: Seq, asked: &Change) -> Option<&'a Change> {
    let entry = entries.iter().find(|entry| entry.seq == at)?;
    let Action::Change(saved) = &entry.write.body.action else { return None };
    let is_moved = |to: Time| {
        **saved == closing_at(asked, to) && may_move_close(entries, (at - 1, entry.time), asked, to)
    };
    (**saved == *asked || saved.closing_times().into_iter().any(is_moved)).then_some(saved)
}
