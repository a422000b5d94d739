//! An app: a catalog, and the namespaces that it lists.
//!
//! The catalog is an ordinary namespace. Its data entries list the others, and its policy holds the app's roles and
//! bans. No node reads it, so clients copy those into each namespace as ordinary entries.
//!
//! A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then reads
//! the list. The catalog orders the two, so whichever comes second sees the other, and no namespace is missed.

mod rights;
mod sweep;

pub use sweep::AppChange;

use crate::Client;
use keelway_format::{Action, Change, Entry, Invitation, NsId, PublicKey, Refusal, SecretKey, Seq, Time};
use keelway_protocol::{Access, Draft, Outcome, Read, ReadError, Start, Written};
use rights::Rights;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::{Mutex, OnceCell, Semaphore};

/// One policy may be tens of megabytes.
const POLICIES_IN_FLIGHT: usize = 64;

/// The payload of a catalog's entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub ns: NsId,
    pub name: String,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub seq: Option<Seq>,
}

/// The first step that failed, and its namespace. It is safe to repeat the whole call.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AppError {
    #[error("a write to {0} was not saved: {outcome}", outcome = .1.outcome)]
    Write(NsId, Box<Written>),
    #[error("cannot read {0}: {1}")]
    Read(NsId, ReadError),
}

impl AppError {
    /// As the outcome of the write that it stopped. A read that timed out leaves that unknown.
    pub fn written(self) -> Result<Written, ReadError> {
        match self {
            Self::Write(_, written) => Ok(*written),
            Self::Read(_, ReadError::Timeout(why)) => Ok(Written::bare(Outcome::Unknown(why))),
            Self::Read(_, error) => Err(error),
        }
    }
}

fn saved(ns: NsId, written: Written) -> Result<Seq, AppError> {
    written.saved().map_err(|_| AppError::Write(ns, written.into()))
}

/// One key's handle on an app.
#[derive(Debug)]
pub struct App {
    client: Client,
    catalog: NsId,
    key: Arc<SecretKey>,
    /// The catalog's last entry that has been trimmed, or 0.
    trimmed: OnceCell<Seq>,
    /// Creations that run together share a read.
    rights: Mutex<Arc<Rights>>,
    policies: Semaphore,
}

impl Client {
    /// The app whose catalog is `catalog`. [`Client::create`] makes a catalog, as it does any namespace.
    pub fn app(&self, catalog: NsId, key: &SecretKey) -> App {
        let (client, key, policies) =
            (self.clone(), Arc::new(key.clone()), Semaphore::new(POLICIES_IN_FLIGHT));
        App { client, catalog, key, trimmed: OnceCell::new(), rights: Mutex::default(), policies }
    }
}

impl App {
    pub fn catalog(&self) -> NsId {
        self.catalog
    }

    /// Creates a namespace, lists it, and gives it the app's bans and roles. It is safe to repeat.
    /// The key must be able to write and read the catalog.
    pub async fn create(&self, name: &str) -> Result<NsId, AppError> {
        let (ns, created) = self.client.create(&self.key, name);
        saved(ns, created.await)?;
        self.copy_rights(ns, self.list(ns, name).await?).await.map(|_| ns)
    }

    /// Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin.
    pub fn invite(&self, guest: PublicKey, may_read: bool, expires: Time) -> Invitation {
        Invitation::sign_for_app(&self.key, self.catalog, guest, may_read, expires)
    }

    /// Lists a namespace once, however often this is called, and again if that listing has been trimmed.
    pub async fn list(&self, ns: NsId, name: &str) -> Result<Seq, AppError> {
        let payload =
            serde_json::to_vec(&Listing { ns, name: name.into(), seq: None }).expect("a listing is JSON");
        let (draft, mut last) = (Draft::shared(self.catalog, self.key.clone(), Action::data(payload)), None);
        while let Some(id) = self.listing_id(ns, last).await? {
            last = Some(saved(self.catalog, self.client.send(draft.clone().id(id)).await)?);
        }
        Ok(last.expect("a namespace's first listing has an ID"))
    }

    /// The name under which a namespace is listed, after its listing at `last`. None unless that has been trimmed.
    pub async fn listing_id(&self, ns: NsId, last: Option<Seq>) -> Result<Option<String>, AppError> {
        let Some(last) = last else { return Ok(Some(format!("catalog/{ns}"))) };
        let find = async || match self.client.read(self.listings()).await {
            Ok(mut reader) => Ok(reader.cursor().seq),
            // A key that may only write cannot learn it.
            Err(ReadError::NotReader) => Ok(0),
            Err(error) => Err(AppError::Read(self.catalog, error)),
        };
        Ok((last <= *self.trimmed.get_or_try_init(find).await?).then(|| format!("catalog/{ns}/after-{last}")))
    }

    /// Gives the app's bans and roles to this key's namespace, which the catalog lists at `listed_at`.
    /// Returns its next number if it is new, and so has no other entries.
    pub async fn copy_rights(&self, ns: NsId, listed_at: Seq) -> Result<Seq, AppError> {
        let (rights, mut next) = (self.rights(listed_at).await?, 2);
        for change in rights.missing(&[self.key.public()], &[]).into_iter().filter(|_| ns != self.catalog) {
            let written = self.client.send(self.draft(ns, change).expect_seq(next)).await;
            if let Outcome::Refused(Refusal::SeqPassed { .. } | Refusal::NamesRevokedKey { .. }) =
                written.outcome
            {
                return self.complete(ns, &rights).await.map(|()| next);
            }
            next = saved(ns, written)? + 1;
        }
        Ok(next)
    }

    /// Whether a namespace that the catalog lists at `listed_at` has all the app's bans and roles.
    pub async fn has_rights(&self, ns: NsId, listed_at: Seq) -> Result<bool, AppError> {
        Ok(self.missing(ns, &*self.rights(listed_at).await?).await?.is_empty())
    }

    /// Gives a namespace with any history the rights that it lacks.
    async fn complete(&self, ns: NsId, rights: &Rights) -> Result<(), AppError> {
        // Each further round is for a key that was revoked during the last, and leaves that key out.
        'round: loop {
            for change in self.missing(ns, rights).await? {
                let written = self.client.send(self.draft(ns, change)).await;
                if let Outcome::Refused(Refusal::NamesRevokedKey { .. }) = written.outcome {
                    continue 'round;
                }
                saved(ns, written)?;
            }
            return Ok(());
        }
    }

    async fn missing(&self, ns: NsId, rights: &Rights) -> Result<Vec<Change>, AppError> {
        if ns == self.catalog || rights.missing(&[], &[]).is_empty() {
            return Ok(Vec::new());
        }
        let _turn = self.policies.acquire().await;
        let entries = self.policy(ns).await?.entries;
        let names_owners =
            |entry: &&Entry| matches!(entry.write.body.action.kind(), "create" | "set_owners" | "recover");
        let owners = entries.iter().rfind(names_owners).map(|entry| entry.write.body.action.keys());
        Ok(rights.missing(owners.unwrap_or_default(), &entries))
    }

    /// As of the catalog's entry `since`, or later.
    async fn rights(&self, since: Seq) -> Result<Arc<Rights>, AppError> {
        let mut known = self.rights.lock().await;
        if known.size < since {
            *known = Arc::new(Rights::new(&self.policy(self.catalog).await?));
        }
        Ok(known.clone())
    }

    async fn policy(&self, ns: NsId) -> Result<keelway_format::PolicyPage, AppError> {
        self.client.policy(ns, Access::Key(self.key.clone())).await.map_err(|error| AppError::Read(ns, error))
    }

    fn listings(&self) -> Read {
        Read::new(self.catalog).key(&self.key).start(Start::Earliest)
    }

    fn draft(&self, ns: NsId, change: Change) -> Draft {
        Draft::shared(ns, self.key.clone(), Action::change(change))
    }
}
