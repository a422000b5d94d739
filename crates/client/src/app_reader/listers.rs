//! Who has listed each namespace, and whether that lets an app's readers give its entries.
//!
//! Any writer of a catalog can list any ID, and a reader reads with its own key. Only the namespace's policy shows
//! whether a listing counts, and that may be unreadable until the listing has been trimmed. So a consumer keeps a
//! [note](super::notes) of each lister from the moment that it has a place there.

use super::notes;
use crate::app::{History, Listing};
use crate::client::Client;
use keelway_format::{Change, Entry, Era, NsId, PublicKey, Seq, Time};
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

/// The size and era of a namespace when its listing was found to count. The size is 0 while there is no such namespace.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Admitted(Seq, Era);

impl Admitted {
    pub const FOR_GOOD: Self = Self(Seq::MAX, Era::MAX);

    /// Whether none of these entries can have changed that.
    pub fn covers(self, entries: &[Entry]) -> bool {
        let only_grants = |changes: &[Change]| changes.iter().all(|change| !change.roles().is_empty());
        let is_covered = |entry: &Entry| match entry.write.body.action.changes() {
            // A recovery gives the numbers that were judged to other entries.
            [Change::Resume { era, .. }] if *era > self.1 => false,
            changes => entry.seq <= self.0 || only_grants(changes),
        };
        self.0 > 0 && entries.iter().all(is_covered)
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

    /// Fails unless some listing of the place's namespace counts. A place from before there were notes has none left to
    /// judge. One that is no longer listed, and of which the consumer was owed nothing, fails as a private one does.
    pub async fn admit(
        &self,
        client: &Client,
        place: Cursor,
        is_listed: bool,
        access: &Access,
    ) -> Result<Admitted, ReadError> {
        let (ns, listers) = (place.ns, self.of(place.ns));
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
            Err(ReadError::NotFound) => return Ok(Admitted::default()),
            policy => policy?,
        };
        let lot = History::new(policy.entries).ok_or(ReadError::NotFound)?;
        if let Some(at) = lot.policy.deleted_at() {
            return Err(ReadError::Deleted { at });
        }
        let was_owed = || place.root.is_some() || lot.has_let_readers_in(self.catalog, listed_at, place.seq);
        match lot.lets_readers_in(self.catalog, listed_at) {
            Some(true) => Ok(Admitted::FOR_GOOD),
            Some(false) => Ok(Admitted(policy.head.item.size, lot.policy.era())),
            None if is_listed || was_owed() => Err(ReadError::Foreign),
            None => Err(ReadError::NotReader),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, Signature, Signers, Write, WriteId};

    #[test]
    fn a_listing_is_judged_again_after_a_recovery_that_shortens_the_log() {
        let resume = Action::change(Change::Resume { era: 1, open: true });
        let body = Body::new(NsId::default(), WriteId::from_text("", Time(0)), resume);
        let write = Write { body, signers: Signers::Key(PublicKey::default(), Signature([0; 64])) };
        let entries = [Entry { seq: 5, time: Time(0), write }];
        assert_eq!([0, 1].map(|era| Admitted(9, era).covers(&entries)), [false, true]);
    }
}
