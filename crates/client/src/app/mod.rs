//! An app: a catalog, and the namespaces that it lists.
//!
//! The catalog is an ordinary namespace. Its owners create the others and list them in its data entries, and its policy holds the app's roles and
//! bans. No node reads it, so clients copy those into each namespace as ordinary entries.
//!
//! A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then reads
//! the list. The catalog orders the two, so whichever comes second sees the other, and no namespace is missed.
//!
//! Sweeps may overlap, and be paused at any point. So each plans from a namespace and a catalog that it has read in
//! that order, and its writes name that reading of the namespace. A later sweep's copy there holds them back.

mod handover;
mod history;
mod leftovers;
mod listing;
mod marks;
mod rights;
mod sweep;
#[cfg(test)]
mod tests;
mod turns;
mod withdrawals;

pub use handover::Handover;
pub(crate) use listing::CatalogOwners;
pub use listing::{Listed, Listing};
pub(crate) use marks::OwedSweep;
pub use rights::AppChange;
pub use sweep::{Skip, Sweep, Swept};

use crate::Client;
pub(crate) use history::{History, Rank};
use keelway_format::{
    Action, Body, Certified, Change, Entry, FirstPolicy, Hash, Head, Invitation, NotYet, NsId, PublicKey,
    Reading, Refusal, SecretKey, Seq, Signature, Signers, Time, Write, WriteId,
};
use keelway_protocol::{Access, Draft, Outcome, Read, ReadError, Start, Written};
use rights::Rights;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tokio::sync::Mutex;
use turns::{POLICIES_IN_FLIGHT, Turns};

/// The first step that failed, and its namespace. It is safe to repeat the whole call.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AppError {
    #[error("a write to {0} was not saved: {outcome}", outcome = .1.outcome)]
    Write(NsId, Box<Written>),
    #[error("cannot read {0}: {1}")]
    Read(NsId, ReadError),
}

impl AppError {
    /// The catalog, or the listed namespace that failed.
    pub fn ns(&self) -> NsId {
        let (Self::Write(ns, _) | Self::Read(ns, _)) = self;
        *ns
    }

    /// As the outcome of the write that it stopped. A read that timed out leaves that unknown, and whoever may not
    /// read a policy may not change it.
    pub fn written(self) -> Result<Written, ReadError> {
        match self {
            Self::Write(_, written) => Ok(*written),
            Self::Read(_, ReadError::Timeout(why)) => Ok(Written::bare(Outcome::Unknown(why))),
            Self::Read(_, ReadError::NotReader) => Ok(Written::bare(Outcome::NotYet(NotYet::NotEntitled))),
            Self::Read(_, ReadError::NotFound) => Ok(Written::bare(Outcome::NotYet(NotYet::NoNamespace))),
            Self::Read(_, ReadError::Frozen { era }) => {
                Ok(Written::bare(Outcome::NotYet(NotYet::Frozen { era })))
            }
            Self::Read(_, ReadError::Deleted { at }) => {
                Ok(Written::bare(Outcome::Refused(Refusal::Deleted { at })))
            }
            Self::Read(_, error) => Err(error),
        }
    }
}

fn saved(ns: NsId, written: Written) -> Result<Seq, AppError> {
    written.saved().map_err(|_| AppError::Write(ns, written.into()))
}

fn not_entitled(ns: NsId) -> AppError {
    AppError::Write(ns, Written::bare(Outcome::NotYet(NotYet::NotEntitled)).into())
}

/// A read that calls which run together share. Each gets the answer of one that began after it asked.
#[derive(Debug)]
struct Shared<T> {
    begun: AtomicU64,
    last: Mutex<Option<(u64, Result<T, AppError>)>>,
}

impl<T: Clone> Shared<T> {
    fn new() -> Self {
        Self { begun: AtomicU64::new(0), last: Mutex::new(None) }
    }

    /// `read` is given the answer before.
    async fn get<F: Future<Output = Result<T, AppError>>>(
        &self,
        read: impl FnOnce(Option<T>) -> F,
    ) -> Result<T, AppError> {
        let asked = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        match last.clone() {
            Some((number, answer)) if number >= asked => answer,
            before => {
                let number = self.begun.fetch_add(1, SeqCst);
                last.insert((number, read(before.and_then(|(_, answer)| answer.ok())).await)).1.clone()
            }
        }
    }
}

/// One key's handle on an app.
#[derive(Debug)]
pub struct App {
    client: Client,
    catalog: NsId,
    key: Arc<SecretKey>,
    trimmed: Shared<Seq>,
    /// With the hash of the policy entries that they come from.
    rights: Shared<(Hash, Arc<Rights>)>,
    policies: Turns,
    /// The catalog's last setting of an app before this handle marked it.
    marked_after: Mutex<Option<Seq>>,
}

impl Client {
    /// The app whose catalog is `catalog`. [`Client::create`] makes a catalog, as it does any namespace.
    pub fn app(&self, catalog: NsId, key: &SecretKey) -> App {
        let (client, key, policies) = (self.clone(), Arc::new(key.clone()), Turns::new());
        let (trimmed, rights, marked_after) = (Shared::new(), Shared::new(), Mutex::new(None));
        App { client, catalog, key, trimmed, rights, policies, marked_after }
    }
}

impl App {
    pub fn catalog(&self) -> NsId {
        self.catalog
    }

    /// Creates a namespace, lists it, and gives it the app's bans and roles. It is safe to repeat.
    /// It takes an owner of the catalog.
    pub async fn create(&self, name: &str) -> Result<NsId, AppError> {
        self.rights_as_owner().await?;
        let (ns, created) = self.client.create(&self.key, name);
        saved(ns, created.await)?;
        self.list(ns, name).await?;
        self.copy_rights(ns, 2).await.map(|_| ns)
    }

    /// Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin.
    pub fn invite(&self, guest: PublicKey, may_read: bool, expires: Time) -> Invitation {
        Invitation::sign_for_app(&self.key, self.catalog, guest, may_read, expires)
    }

    /// Lists a namespace once, however often this is called, and again if that listing has been trimmed.
    /// It takes an owner of the catalog.
    pub async fn list(&self, ns: NsId, name: &str) -> Result<Listed, AppError> {
        let ((rights, trimmed), signer) =
            (futures::try_join!(self.rights_as_owner(), self.trimmed())?, self.key.public());
        let mut earlier = Vec::new();
        loop {
            let listing = Action::data(Listing::payload(ns, name, &earlier));
            let draft = Draft::shared(self.catalog, self.key.clone(), listing);
            let written = self.client.send(draft.id(Self::listing_id(ns, earlier.last().copied()))).await;
            match written.outcome {
                Outcome::Refused(Refusal::Conflict { at }) => earlier.push(at),
                Outcome::Saved(at) if at <= trimmed => earlier.push(at),
                // The key listed it before it owned the catalog.
                Outcome::Saved(at) if !rights.catalog.owned_at(&signer, at) => earlier.push(at),
                _ => {
                    let (seq, era) = (saved(self.catalog, written)?, rights.catalog.policy.era());
                    self.mark(&rights).await?;
                    return Ok(Listed { ns, name: name.into(), seq, era, signer });
                }
            }
        }
    }

    /// The name under which a namespace is listed, once the entry at `last` has used up the name before.
    pub fn listing_id(ns: NsId, last: Option<Seq>) -> String {
        last.map_or_else(|| format!("catalog/{ns}"), |last| format!("catalog/{ns}/after-{last}"))
    }

    /// The catalog's last entry that has been trimmed, or 0.
    pub async fn trimmed(&self) -> Result<Seq, AppError> {
        let read = |_| async {
            let reader = self.client.read(self.kept(self.catalog)).await;
            reader.map(|mut reader| reader.cursor().seq).map_err(|error| AppError::Read(self.catalog, error))
        };
        self.trimmed.get(read).await
    }

    /// Gives the app's rights to a namespace that this key has listed. If it is new, `next` is its next number, and the
    /// one after these entries is returned.
    pub async fn copy_rights(&self, ns: NsId, mut next: Seq) -> Result<Seq, AppError> {
        let (rights, asked) = (self.rights().await?, AppChange::default());
        if ns == self.catalog {
            return Ok(next);
        }
        let (lot, mut since) = (self.new_history(), 0);
        for change in rights.missing(&lot, &self.key.public(), &asked) {
            since = if matches!(change, Change::Withdraw { .. }) { next } else { since };
            let id = change.recovery().and_then(|_| rights.missing_recovery_copy(&lot));
            let draft = Draft { id, ..self.copy(ns, change, Some(since)).expect_seq(next) };
            let written = self.client.send(draft).await;
            if let Outcome::Refused(
                Refusal::SeqPassed { .. } | Refusal::NamesRevokedKey { .. } | Refusal::Conflict { .. },
            ) = written.outcome
            {
                return Sweep::new(self, rights, &asked).complete(ns, None).await?.saved(ns).map(|()| next);
            }
            next = saved(ns, written)? + 1;
        }
        Ok(next)
    }

    /// Whether [`App::copy_rights`] has nothing left to do.
    pub async fn has_rights(&self, ns: NsId) -> Result<bool, AppError> {
        let (rights, (lot, _), me) = (self.rights().await?, self.history(ns).await?, self.key.public());
        Ok(ns == self.catalog || rights.missing(&lot, &me, &AppChange::default()).is_empty())
    }

    /// Whether the key is one of the catalog's owners.
    pub async fn is_owner(&self) -> Result<bool, AppError> {
        Ok(self.rights().await?.catalog.policy.is_owner(&self.key.public()))
    }

    /// Fails unless the key is one of the catalog's owners.
    pub async fn need_owner(&self) -> Result<(), AppError> {
        self.rights_as_owner().await.map(drop)
    }

    async fn rights_as_owner(&self) -> Result<Arc<Rights>, AppError> {
        let rights = self.rights().await?;
        rights
            .catalog
            .policy
            .is_owner(&self.key.public())
            .then_some(rights)
            .ok_or_else(|| not_entitled(self.catalog))
    }

    /// As of now, or later.
    async fn rights(&self) -> Result<Arc<Rights>, AppError> {
        let read = |known: Option<(Hash, Arc<Rights>)>| async {
            if let Some(known) = known {
                let head = self.client.head(self.catalog, Access::Key(self.key.clone())).await;
                if head.map_err(|error| AppError::Read(self.catalog, error))?.item.policy_hash == known.0 {
                    return Ok(known);
                }
            }
            let (catalog, head) = self.history(self.catalog).await?;
            Ok((head.item.policy_hash, Arc::new(Rights { catalog })))
        };
        Ok(self.rights.get(read).await?.1)
    }

    async fn history(&self, ns: NsId) -> Result<(History, Certified<Head>), AppError> {
        let page = self.client.brief_policy(ns, Access::Key(self.key.clone())).await;
        let read =
            page.and_then(|page| Ok((History::new(page.entries).ok_or(ReadError::NotFound)?, page.head)));
        self.policies.measure(read.as_ref().map_or(0, |(history, _)| history.policy.weight()));
        read.map_err(|error| AppError::Read(ns, error))
    }

    /// Waits for room for a namespace's policy. One whose committee is down takes none of the few turns of large ones.
    async fn turn(&self, ns: NsId) -> Result<Option<tokio::sync::SemaphorePermit<'_>>, AppError> {
        if self.policies.are_scarce()
            && let Err(error @ ReadError::Timeout(_)) =
                self.client.head(ns, Access::Key(self.key.clone())).await
        {
            return Err(AppError::Read(ns, error));
        }
        Ok(self.policies.take().await)
    }

    /// That of any namespace which this key has just created.
    fn new_history(&self) -> History {
        let first = FirstPolicy::plain(self.client.network(), self.key.public(), "");
        let body = Body::new(first.id(), WriteId::from_text("", Time(0)), Action::Create(first.into()));
        let write = Write { body, signers: Signers::Key(self.key.public(), Signature([0; 64])) };
        History::new(vec![Entry { seq: 1, time: Time(u64::MAX), write }]).expect("it has a first policy")
    }

    fn kept(&self, ns: NsId) -> Read {
        Read::new(ns).key(&self.key).start(Start::Earliest)
    }

    /// Its numbers come from a policy that was just read. A grant gives back nothing that is withdrawn after `since`.
    fn copy(&self, ns: NsId, change: Change, since: Option<Seq>) -> Draft {
        let since = change.gives().and(since);
        Draft { since, ..self.draft(ns, change) }.in_era(self.client.trust().era(ns))
    }

    /// Sends each once the one before is saved, and gives the first that is not, or else the last. All but grants and
    /// bans name the `reading` that they were planned from. One whose name is taken goes without.
    async fn send_all(&self, drafts: Vec<Draft>, mut reading: Option<Reading>) -> Option<Written> {
        let mut last = None;
        for draft in drafts {
            let is_ordered = |one: &Change| one.gives().is_none() && !matches!(one, Change::Revoke { .. });
            let named = reading.as_mut().filter(|_| draft.action.changes().iter().all(is_ordered));
            let draft = Draft { reading: named.as_deref().copied(), ..draft };
            let unnamed = draft.id.is_some().then(|| Draft { id: None, ..draft.clone() });
            let mut written = self.client.send(draft).await;
            let is_taken = match (written.outcome, &named) {
                (Outcome::Saved(at), Some(reading)) => at <= reading.seq,
                (outcome, _) => matches!(outcome, Outcome::Refused(Refusal::Conflict { .. })),
            };
            if let Some(unnamed) = unnamed.filter(|_| is_taken) {
                written = self.client.send(unnamed).await;
            }
            match (last.insert(written).saved(), named) {
                (Err(_), _) => break,
                (Ok(at), Some(reading)) => reading.seq = at,
                (Ok(_), None) => {}
            }
        }
        last
    }

    fn draft(&self, ns: NsId, change: Change) -> Draft {
        Draft::shared(ns, self.key.clone(), Action::change(change))
    }
}
