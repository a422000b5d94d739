//! Changes of policy that take several entries, under one name.

use crate::client::Client;
use keelway_format::{Action, Change, Hash, NsId, PublicKey, SecretKey, Seq, limits};
use keelway_protocol::{Draft, Written};
use std::sync::Arc;

/// One or more changes, to be saved in order.
#[derive(Clone, Debug)]
pub struct Changes {
    list: Vec<Change>,
    id: Option<String>,
    expect_seq: Option<Seq>,
}

impl Changes {
    /// Several changes get a random name, because one automatic ID could not retry them all.
    ///
    /// # Panics
    /// If the list is empty.
    pub fn new(list: Vec<Change>) -> Self {
        assert!(!list.is_empty(), "there is a change to make");
        let id = (list.len() > 1).then(|| format!("change-{:.24}", Hash(crate::entropy())));
        Self { list, id, expect_seq: None }
    }

    /// A grant or a revocation of any number of keys, in as many entries as that takes.
    pub fn of_keys(keys: &[PublicKey], change: impl Fn(Vec<PublicKey>) -> Change) -> Self {
        let parts = keys.chunks(limits::KEYS_PER_CHANGE).chain(keys.is_empty().then_some(keys));
        Self::new(parts.map(|part| change(part.to_vec())).collect())
    }

    /// The first change is written under this ID, the second under `ID/2`, and so on. Sending them all
    /// again under the same ID saves only those that are missing.
    #[must_use]
    pub fn named(self, id: Option<String>) -> Self {
        Self { id: id.or(self.id), ..self }
    }

    /// The changes take this number and the following ones, or none.
    #[must_use]
    pub fn expecting(self, expect_seq: Option<Seq>) -> Self {
        Self { expect_seq, ..self }
    }

    /// Other changes in their places, under the same ID.
    #[must_use]
    pub fn map(self, change: impl FnMut(&Change) -> Change) -> Self {
        Self { list: self.list.iter().map(change).collect(), ..self }
    }

    /// The ID that retries them. A single change with no name has its write's automatic ID.
    pub fn id(&self) -> Option<&str> {
        self.id.as_deref()
    }

    pub fn list(&self) -> &[Change] {
        &self.list
    }
}

impl Client {
    /// Sends each change once the one before it is saved. The outcome is that of the first that is not
    /// saved, or else of the last. Dropping the future leaves the later changes unsent.
    pub async fn change_all(&self, ns: NsId, key: &Arc<SecretKey>, changes: &Changes) -> Written {
        let mut done = 0;
        loop {
            let id = changes.id().map(|id| if done == 0 { id.into() } else { format!("{id}/{}", done + 1) });
            let expect_seq = changes.expect_seq.map(|seq| seq.saturating_add(done as u64));
            let draft = Draft::shared(ns, key.clone(), Action::change(changes.list[done].clone()));
            let written = self.send(Draft { id, expect_seq, ..draft }).await;
            done += 1;
            if done == changes.list.len() || written.saved().is_err() {
                return written;
            }
        }
    }
}
