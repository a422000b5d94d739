//! When a worker is told that a namespace has closed.
//!
//! No entry marks a close by time, so the policy is surveyed: at first, after each entry that may have changed the
//! closing time, and when that time comes. Data can only put it off. What is known of the last data's time goes from
//! one survey to the next, since that entry may age out before the close.

use crate::{client::Client, closing::Stamp};
use keelway_format::{Action, Change, Entry, Era, NsId, Seq, Time};
use keelway_protocol::{Batch, Read, ReadError};
use std::{collections::HashMap, time::Duration};
use tokio::time::Instant;

/// The shortest wait for a closing time, and the longest, since timers stand still while the machine sleeps.
const WAIT_MS: (u64, u64) = (20, 3_600_000);
/// The wait when the time has come and proves nothing, as in a frozen namespace.
const RETRY_MS: u64 = 1000;

#[derive(Clone, Copy)]
pub(super) enum Close {
    Unwanted,
    /// It has been told in this era, and is told again in a later one.
    Told(Era),
    /// The next survey is due then, or else not before a change of policy.
    Open(Option<Instant>, Option<Stamp>),
    /// It is older than the group, which must note that: a trim may take what shows it.
    Older,
    /// It is told once the consumer has had entry `last`.
    Found {
        last: Seq,
        time: Option<Time>,
    },
}

/// Bounds on the times of namespaces' last data, which a group keeps from one run to the next.
#[derive(Default)]
pub(crate) struct DroppedData {
    pub known: HashMap<NsId, Stamp>,
    /// Those that surveys have found since the group last saved any.
    pub unsaved: Vec<(NsId, Stamp)>,
}

impl DroppedData {
    pub(super) fn see(&mut self, ns: NsId, close: Close) {
        if let Close::Open(_, Some(stamp @ Stamp { is_exact: false, .. })) = close
            && self.known.insert(ns, stamp) != Some(stamp)
        {
            self.unsaved.push((ns, stamp));
        }
    }
}

impl Close {
    pub fn unknown() -> Self {
        Self::Open(Some(Instant::now()), None)
    }

    pub fn due(self) -> Option<Instant> {
        if let Self::Open(due, _) = self { due } else { None }
    }

    pub fn see(&mut self, Batch { entries, page, .. }: &Batch) {
        let Self::Open(due, known) = self else { return };
        if let Some(&Entry { seq, time, .. }) = entries.iter().rfind(|entry| entry.write.payload().is_some())
        {
            *known = Some(Stamp { seq, era: page.head.certificate.statement.era(), time, is_exact: true });
        }
        let bears_on_it = |change: &Change| {
            change.sets_closing() || matches!(change, Change::Close | Change::Resume { .. })
        };
        let is_news = |entry: &Entry| match &entry.write.body.action {
            Action::Data { .. } => false,
            action => action.changes().iter().any(bears_on_it),
        };
        if entries.iter().any(is_news) {
            *due = Some(Instant::now());
        }
    }

    /// A close up to the time `since` is older than the group.
    pub async fn survey(self, client: &Client, read: &Read, since: Time) -> Result<Self, ReadError> {
        let known = if let Self::Open(_, known) = self { known } else { None };
        let watch = client.closing_with(read.ns, read.access.clone(), known).await?;
        let (state, (last, left_ms)) = (watch.state(), watch.outlook());
        let wait =
            |ms| Duration::from_millis(if ms == 0 { RETRY_MS } else { ms }.clamp(WAIT_MS.0, WAIT_MS.1));
        Ok(match state.closed {
            Some(true) if watch.had_closed(since) => Self::Older,
            Some(true) => Self::Found { last, time: state.closes_at },
            _ => Self::Open(left_ms.map(|ms| Instant::now() + wait(ms)), watch.last_data()),
        })
    }
}
