//! Which of a consumer's namespaces an owner of the catalog has listed.
//!
//! Any writer of a catalog can list any ID, and a reader reads with its own key, so no other listing lets it in. A
//! listing may be trimmed, so a consumer keeps a [note](super::notes) of it from the moment that it has a place there.

use super::notes;
use crate::app::{CatalogOwners, Listing};
use crate::client::Client;
use keelway_format::{Entry, NsId, PublicKey};
use keelway_protocol::{Access, Cursor, Read, ReadError, Start};
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

pub(crate) struct Listers {
    catalog: NsId,
    /// The catalog's owners, and the IDs of the notes.
    known: Mutex<(CatalogOwners, BTreeSet<NsId>)>,
}

impl Listers {
    pub fn new(catalog: NsId) -> Self {
        Self { catalog, known: Mutex::default() }
    }

    /// The catalog's next entry is the first after a trim.
    pub fn skip_to(&self, owners: CatalogOwners) {
        self.known().0 = owners;
    }

    fn known(&self) -> MutexGuard<'_, (CatalogOwners, BTreeSet<NsId>)> {
        self.known.lock().expect("no holder panics")
    }

    /// Takes the catalog's next entry. Returns its listing, with a note if that is new. A foreign one names no key.
    pub fn take(&self, entry: &Entry) -> Option<(Listing, Option<Cursor>)> {
        let (owners, ids) = &mut *self.known();
        let listing = owners.take(entry)?;
        let key = if listing.is_foreign { PublicKey::default() } else { listing.signer };
        let note = Cursor::mark(notes::lister_id(self.catalog, listing.ns, &key), listing.time.0);
        Some((listing, ids.insert(note.ns).then_some(note)))
    }

    /// Takes up the notes among a consumer's cursors.
    pub fn recall(&self, cursors: impl IntoIterator<Item = Cursor>) {
        self.known().1.extend(cursors.into_iter().filter(Cursor::is_mark).map(|note| note.ns));
    }

    /// Whether an owner has listed a namespace, or None if it has no note.
    pub fn counts(&self, ns: NsId) -> Option<bool> {
        let first = notes::lister_id(self.catalog, ns, &PublicKey([0; 32]));
        let last = notes::of_key(first, &PublicKey([u8::MAX; 32]));
        let (owners, ids) = &*self.known();
        ids.range(first..=last).map(|id| owners.ever.iter().any(|key| notes::names(*id, key))).max()
    }

    /// Fails for a foreign namespace, as a read would if it is deleted or absent. A place from before there were notes
    /// has none left to judge. One that is no longer listed, and of which nothing was read, fails as a private one does.
    pub async fn admit(
        &self,
        client: &Client,
        place: Cursor,
        is_listed: bool,
        access: &Access,
    ) -> Result<(), ReadError> {
        if self.counts(place.ns) != Some(false) {
            return Ok(());
        }
        Err(self.refusal(client, place, is_listed, access).await)
    }

    pub async fn refusal(
        &self,
        client: &Client,
        place: Cursor,
        is_listed: bool,
        access: &Access,
    ) -> ReadError {
        let read = Read { access: access.clone(), ..Read::new(place.ns) };
        match client.look(&read, Start::At(1)).await {
            Err(error @ (ReadError::NotFound | ReadError::Deleted { .. } | ReadError::Stopped)) => error,
            _ if is_listed || place.root.is_some() => ReadError::Foreign,
            _ => ReadError::NotReader,
        }
    }
}
