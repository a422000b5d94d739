//! When a worker is told that a namespace has closed.
//!
//! No entry marks a close by time, so the policy is surveyed: at first, after each entry that may have changed the
//! closing time, and when that time comes. Data can only put it off.

use crate::client::Client;
use keelway_format::{Action, Change, Entry, Seq, Time};
use keelway_protocol::{Read, ReadError};
use std::time::Duration;
use tokio::time::Instant;

/// The shortest wait for a closing time, and the longest, since timers stand still while the machine sleeps.
const WAIT_MS: (u64, u64) = (20, 3_600_000);
/// The wait when the time has come and proves nothing, as in a frozen namespace.
const RETRY_MS: u64 = 1000;

#[derive(Clone, Copy)]
pub(super) enum Close {
    /// It is not asked for, or has been told.
    Done,
    /// The next survey is due then, or else not before a change of policy.
    Open(Option<Instant>),
    /// It is told once the consumer has had entry `last`.
    Found { last: Seq, time: Option<Time> },
}

impl Close {
    pub fn unknown() -> Self {
        Self::Open(Some(Instant::now()))
    }

    pub fn due(self) -> Option<Instant> {
        if let Self::Open(due) = self { due } else { None }
    }

    pub fn see(&mut self, entries: &[Entry]) {
        let bears_on_it = |change: &Change| {
            change.sets_closing() || matches!(change, Change::Close | Change::Resume { .. })
        };
        let is_news = |entry: &Entry| match &entry.write.body.action {
            Action::Data { .. } => false,
            action => action.changes().iter().any(bears_on_it),
        };
        if matches!(self, Self::Open(_)) && entries.iter().any(is_news) {
            *self = Self::unknown();
        }
    }

    /// A close up to the time `since` is older than the group.
    pub async fn survey(client: &Client, read: &Read, since: Time) -> Result<Self, ReadError> {
        let watch = client.closing(read.ns, read.access.clone()).await?;
        let (state, (last, left_ms)) = (watch.state(), watch.outlook());
        let wait =
            |ms| Duration::from_millis(if ms == 0 { RETRY_MS } else { ms }.clamp(WAIT_MS.0, WAIT_MS.1));
        Ok(match state.closed {
            Some(true) if state.closes_at.is_some_and(|time| time <= since) => Self::Done,
            Some(true) => Self::Found { last, time: state.closes_at },
            _ => Self::Open(left_ms.map(|ms| Instant::now() + wait(ms))),
        })
    }
}
