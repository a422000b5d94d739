//! Grants and revocations for a whole app: first in its catalog, and then in each namespace that it lists.

use super::{App, AppError, Listing, rights::may_invite, saved};
use crate::Changes;
use futures::{StreamExt, TryStreamExt, future};
use keelway_format::{Change, Entry, Grants, NsId, PublicKey, Refusal, Role, Seq, encode};
use keelway_log::{Log, Policy, Right};
use keelway_protocol::{Outcome, ReadError, Written};
use sha2::{Digest, Sha256};

/// These bound the changes in flight, each of which holds its own copy of the keys.
const IN_FLIGHT: usize = 8192;
const BYTES_IN_FLIGHT: usize = 32 << 20;

/// One grant or revocation. Its ID is its hash, so a second run finds the first run's entries and adds none.
#[derive(Clone, Debug)]
pub struct AppChange {
    changes: Vec<Change>,
    id: String,
    bytes: usize,
}

impl AppChange {
    pub fn grant(keys: &[PublicKey], roles: &[Role]) -> Self {
        Self::new(&Changes::of_keys(keys, |keys| Change::grant(roles.iter().copied(), keys)))
    }

    /// Each namespace has its own numbers, so the grants that these keys made either all stand or all fall.
    pub fn revoke(keys: &[PublicKey], grants_fall: bool) -> Self {
        let grants = if grants_fall { Grants::Fall } else { Grants::Stand };
        Self::new(&Changes::of_keys(keys, |keys| Change::Revoke { keys, grants }))
    }

    fn new(changes: &Changes) -> Self {
        let (encoded, changes) = (encode(changes.list()), changes.list().to_vec());
        // Under 0.3.0, `app/` named the first of several entries, and an ID now names the last.
        let kind = if changes.len() == 1 { "app" } else { "app-whole" };
        let hash = keelway_format::Hash(Sha256::digest(&encoded).into());
        Self { changes, id: format!("{kind}/{hash}"), bytes: encoded.len() }
    }

    pub fn is_revocation(&self) -> bool {
        matches!(self.changes[0], Change::Revoke { .. })
    }

    /// How many namespaces to change at once.
    pub fn in_flight(&self) -> usize {
        (BYTES_IN_FLIGHT / self.bytes).clamp(1, IN_FLIGHT)
    }
}

impl App {
    /// Gives keys these roles in all the app's namespaces, later ones too. It takes an owner of the catalog.
    pub async fn grant(&self, keys: &[PublicKey], roles: &[Role]) -> Result<(), AppError> {
        self.change(&AppChange::grant(keys, roles)).await
    }

    /// Bars keys from the catalog and all the app's namespaces, later ones too.
    pub async fn revoke(&self, keys: &[PublicKey], grants_fall: bool) -> Result<(), AppError> {
        self.change(&AppChange::revoke(keys, grants_fall)).await
    }

    /// As an owner, makes this key an inviter of the app, so that all its namespaces take the app's invitations.
    /// Once that is finished, a repeat is one question.
    pub async fn take_invitations(&self) -> Result<(), AppError> {
        let (keys, roles) = (vec![self.key.public()], vec![Role::Inviter]);
        let change = AppChange::grant(&keys, &roles);
        let finished = self.draft(self.catalog, Change::AppGrant { roles, keys }).id("app/takes-invitations");
        if self.client.send(finished.clone().question()).await.saved().is_err() {
            self.change(&change).await?;
            saved(self.catalog, self.client.send(finished).await)?;
        }
        Ok(())
    }

    /// A namespace that fails holds up no other.
    async fn change(&self, change: &AppChange) -> Result<(), AppError> {
        let recorded_at = saved(self.catalog, self.record(change).await)?;
        let unread = |error| AppError::Read(self.catalog, error);
        let listed = |entry: Entry| serde_json::from_slice::<Listing>(entry.write.payload()?).ok();
        let listings = self.client.read(self.listings()).await.map_err(unread)?;
        let listings: Vec<Listing> =
            listings.try_filter_map(|entry| future::ok(listed(entry))).try_collect().await.map_err(unread)?;
        let results = futures::stream::iter(listings).map(|Listing { ns, .. }| async move {
            let written = self.apply(ns, change, Some(recorded_at)).await?;
            if let Outcome::Refused(Refusal::Deleted { .. }) = written.outcome {
                Ok(())
            } else {
                saved(ns, written).map(drop)
            }
        });
        results
            .buffer_unordered(change.in_flight())
            .fold(Ok(()), |first, next| future::ready(first.and(next)))
            .await
    }

    /// The first step of a change: puts it in the catalog, from which later namespaces copy it.
    pub async fn record(&self, change: &AppChange) -> Written {
        let for_catalog = |change: &Change| match change {
            Change::Revoke { .. } => change.clone(),
            grant => Change::AppGrant { roles: grant.roles().into(), keys: grant.listed_keys().into() },
        };
        let changes = Changes::new(change.changes.iter().map(for_catalog).collect());
        self.client.change_all(self.catalog, &self.key, &changes.named(Some(change.id.clone()))).await
    }

    /// The second step, for each listed namespace. `recorded_at` is the number that the first step got.
    pub async fn apply(
        &self,
        ns: NsId,
        change: &AppChange,
        recorded_at: Option<Seq>,
    ) -> Result<Written, AppError> {
        if ns == self.catalog {
            return Ok(self.record(change).await);
        }
        let written = self.make_stand(ns, change).await?;
        if let Some(seq) =
            recorded_at.filter(|_| written.saved().is_ok() && may_invite(change.changes[0].roles()))
        {
            self.complete(ns, &*self.rights(seq).await?).await?;
        }
        Ok(written)
    }

    /// An earlier run's grant may have fallen since. It is then made anew, under an ID that names the fallen one.
    async fn make_stand(&self, ns: NsId, change: &AppChange) -> Result<Written, AppError> {
        let (mut id, mut checked_to) = (change.id.clone(), Seq::MAX);
        loop {
            let named = Changes::new(change.changes.clone()).named(Some(id));
            let written = self.client.change_all(ns, &self.key, &named).await;
            let Some(seq) = written.saved().ok().filter(|seq| !change.is_revocation() && *seq <= checked_to)
            else {
                return Ok(written);
            };
            let _turn = self.policies.acquire().await;
            match self.policy(ns).await {
                Ok(page) => {
                    let log = Log::restore(self.client.network(), ns, Default::default(), page.entries);
                    if log.policy().is_none_or(|policy| stand(policy, &change.changes, seq)) {
                        return Ok(written);
                    }
                    checked_to = page.head.item.size;
                }
                // A key that may not read the policy may not grant either, and the committee will say so.
                Err(AppError::Read(
                    _,
                    ReadError::NotFound | ReadError::NotReader | ReadError::Deleted { .. },
                )) => {}
                Err(error) => return Err(error),
            }
            id = format!("{}/after-{seq}", change.id);
        }
    }
}

/// Whether every key still has its role from entry `seq` or earlier. A revoked key can never have it again.
fn stand(policy: &Policy, changes: &[Change], seq: Seq) -> bool {
    let has = |key: &PublicKey, role: &Role| {
        let gives = |right: Right| right.role == *role && right.granted_at <= seq;
        policy.rights(key).any(gives) || policy.revoked_at(key).is_some()
    };
    changes.iter().all(|change| {
        change.granted_keys().iter().all(|key| change.roles().iter().all(|role| has(key, role)))
    })
}
