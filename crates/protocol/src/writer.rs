//! The order of one ordered writer's open writes.
//!
//! Each names the one before it as `after`, so the committee keeps the order whatever the network
//! does. Sending in order only saves time: once one write is turned away, so are all those behind
//! it, and the writer lets those answers drain before it goes back and sends them again.

use crate::calls::NEVER;
use crate::gathering::{Callers, Gathered};
use crate::link::Link;
use crate::outcome::{Outcome, Written};
use keelway_format::wire::Tag;
use keelway_format::{Action, NotYet, NsId, Refusal, SecretKey, WriteId};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// How much longer than its back-off a writer waits for the answers still under way.
const DRAIN: Duration = Duration::from_millis(250);

pub(crate) struct Writer {
    pub ns: NsId,
    pub key: Arc<SecretKey>,
    /// Tags ascend in the order of appending.
    pub open: BTreeSet<Tag>,
    pub unsent: BTreeSet<Tag>,
    /// Saved writes that are reported only after the open ones before them, which may yet end `Unknown`.
    pub saved: BTreeMap<Tag, (Callers, Written)>,
    /// What comes behind the open writes.
    pub gathered: Gathered,
    /// The last write that was reported saved. A recovery may yet lose it, so the next one names it all the same.
    pub last_saved: Option<WriteId>,
    /// What becomes of every write from now on, since one has failed.
    pub broken: Option<Outcome>,
    pub closed: bool,
    /// Pauses since the last saved write.
    pub tries: u32,
    paused_until: Option<Duration>,
}

impl Writer {
    pub fn new(ns: NsId, key: Arc<SecretKey>) -> Self {
        let (open, unsent, saved, last_saved) = Default::default();
        Self {
            ns,
            key,
            open,
            unsent,
            saved,
            last_saved,
            gathered: Gathered::default(),
            broken: None,
            closed: false,
            tries: 0,
            paused_until: None,
        }
    }

    pub fn report_saved(&mut self, link: &mut Link, tag: Tag, callers: Callers, written: Written) {
        self.open.remove(&tag);
        self.unsent.remove(&tag);
        self.tries = 0;
        self.saved.insert(tag, (callers, written));
        let first_open = self.open.first().copied().unwrap_or(Tag::MAX);
        while let Some(next) = self.saved.first_entry().filter(|next| *next.key() < first_open) {
            let (callers, written) = next.remove();
            self.last_saved = written.id();
            callers.tell(link, written);
        }
    }

    pub fn turned_away(&mut self, link: &mut Link, tag: Tag, hint_ms: u32) {
        self.unsent.insert(tag);
        if self.paused_until.is_none() {
            keelway_marks::mark("protocol.writer-paused");
            self.paused_until = Some(link.backoff(self.tries, hint_ms));
            self.tries += 1;
        }
    }

    pub fn rewind(&mut self) {
        (self.unsent, self.paused_until) = (self.open.clone(), None);
    }

    /// When a pause ends.
    pub fn deadline(&self) -> Duration {
        let drained = self.unsent.len() == self.open.len();
        self.paused_until.map_or(NEVER, |until| if drained { until } else { until + DRAIN })
    }

    pub fn may_send(&mut self, now: Duration) -> bool {
        if self.deadline() <= now {
            self.paused_until = None;
        }
        self.paused_until.is_none()
    }
}

/// What a write behind a failed one comes to, if its bytes never leave the client.
pub(crate) fn unsent_successors_outcome(failed: Outcome) -> Outcome {
    match failed {
        Outcome::Refused(_) => Outcome::Refused(Refusal::PredecessorLost),
        Outcome::NotYet(_) => Outcome::NotYet(NotYet::PredecessorMissing),
        Outcome::Saved(_) | Outcome::Unknown(_) => failed,
    }
}

/// What a write behind a failed one comes to, if a node may hold a copy of it.
///
/// It waits for an ID, which the application may yet save with other bytes. So it is refused only if the
/// certified reason also bars this write for ever.
pub(crate) fn sent_successors_outcome(failed: Outcome, action: &Action) -> Outcome {
    match (failed, action) {
        (Outcome::Refused(Refusal::Revoked { .. } | Refusal::Deleted { .. }), _)
        | (Outcome::Refused(Refusal::Closed), Action::Data { .. }) => unsent_successors_outcome(failed),
        (Outcome::Refused(_), _) => Outcome::NotYet(NotYet::PredecessorMissing),
        _ => unsent_successors_outcome(failed),
    }
}
