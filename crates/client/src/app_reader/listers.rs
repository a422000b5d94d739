//! Who has listed each namespace, and whether that lets an app's readers give its entries.
//!
//! Any writer of a catalog can list any ID, and a reader reads with its own key. Only the namespace's policy shows
//! whether a listing counts, and that may be unreadable until the listing has been trimmed. So a consumer keeps a
//! [note](super::notes) of each lister from the moment that it has a place there.

use super::notes;
use crate::app::{History, Listing};
use crate::client::Client;
use keelway_format::{Change, Entry, NsId, PublicKey, Seq, Time};
use keelway_protocol::{Access, Cursor, ReadError};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

/// One policy may be tens of megabytes, though nearly all are a few entries.
const POLICIES_IN_FLIGHT: usize = 256;

pub(crate) struct Listers {
    catalog: NsId,
    /// By the note's ID, the time of each key's first listing of each namespace.
    times: Mutex<BTreeMap<NsId, Time>>,
    policies: Semaphore,
}

/// The size of a namespace when its listing was found to count. It is 0 while there is no such namespace.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Admitted(Seq);

impl Admitted {
    pub const FOR_GOOD: Self = Self(Seq::MAX);

    /// Whether none of these entries can have changed that.
    pub fn covers(self, entries: &[Entry]) -> bool {
        let only_grants = |changes: &[Change]| changes.iter().all(|change| !change.roles().is_empty());
        self.0 > 0
            && entries
                .iter()
                .all(|entry| entry.seq <= self.0 || only_grants(entry.write.body.action.changes()))
    }
}

impl Listers {
    pub fn new(catalog: NsId) -> Self {
        Self { catalog, times: Mutex::default(), policies: Semaphore::new(POLICIES_IN_FLIGHT) }
    }

    fn times(&self) -> MutexGuard<'_, BTreeMap<NsId, Time>> {
        self.times.lock().expect("no holder panics")
    }

    /// Returns the listing's note, if its signer is new for that namespace.
    pub fn add(&self, listing: &Listing) -> Option<Cursor> {
        let note = Cursor::mark(notes::lister_id(self.catalog, listing.ns, &listing.signer), listing.time.0);
        let is_new = !self.times().contains_key(&note.ns);
        self.recall([note]);
        is_new.then_some(note)
    }

    /// Takes up the notes among a consumer's cursors.
    pub fn recall(&self, cursors: impl IntoIterator<Item = Cursor>) {
        let mut times = self.times();
        for note in cursors.into_iter().filter(Cursor::is_mark) {
            let time = times.entry(note.ns).or_insert(Time(note.seq));
            *time = Time(note.seq).min(*time);
        }
    }

    /// The IDs and times of a namespace's notes.
    pub fn of(&self, ns: NsId) -> Vec<(NsId, Time)> {
        let [first, last] =
            [0, u8::MAX].map(|byte| notes::lister_id(self.catalog, ns, &PublicKey([byte; 32])));
        self.times().range(first..=last).map(|(id, time)| (*id, *time)).collect()
    }

    /// Fails unless some listing of `ns` counts. A place from before there were notes has none left to judge.
    pub async fn admit(&self, client: &Client, ns: NsId, access: &Access) -> Result<Admitted, ReadError> {
        let listers = self.of(ns);
        let listed_at =
            |key: &PublicKey| listers.iter().find(|(id, _)| notes::names(*id, key)).map(|(_, time)| *time);
        let lends_no_right = match access {
            Access::Public => true,
            Access::Key(key) => listed_at(&key.public()).is_some(),
            Access::Token(_) => false,
        };
        if lends_no_right || listers.is_empty() {
            return Ok(Admitted::FOR_GOOD);
        }
        let _turn = self.policies.acquire().await;
        let policy = match client.policy(ns, access.clone()).await {
            // Only the read can tell whether it is yet to come, or has been lost.
            Err(ReadError::NotFound) => return Ok(Admitted(0)),
            policy => policy?,
        };
        let lot = History::new(policy.entries).ok_or(ReadError::NotFound)?;
        if let Some(at) = lot.policy.deleted_at() {
            return Err(ReadError::Deleted { at });
        }
        let lasts = lot.lets_readers_in(self.catalog, listed_at).ok_or(ReadError::Foreign)?;
        Ok(if lasts { Admitted::FOR_GOOD } else { Admitted(policy.head.item.size) })
    }
}
