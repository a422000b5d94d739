//! Grants and revocations for a whole app: first in its catalog, and then in each namespace that it lists.

use super::{App, AppError, Listing, rights::may_invite, saved};
use crate::Changes;
use futures::{StreamExt, TryStreamExt, future};
use keelway_format::{Change, Grants, NotYet, NsId, PublicKey, Refusal, Role, Seq, encode};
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
        self.change(&AppChange::grant(keys, roles)).await.map(drop)
    }

    /// Bars keys from the catalog and all the app's namespaces, later ones too. If the catalog has been trimmed,
    /// it bars them from those that are still listed, and then fails.
    pub async fn revoke(&self, keys: &[PublicKey], grants_fall: bool) -> Result<(), AppError> {
        self.change(&AppChange::revoke(keys, grants_fall)).await.map(drop)
    }

    /// As an owner, makes this key an inviter of the app, so that all its namespaces take the app's invitations.
    /// Namespaces that are created after it has ceased to own the catalog do not give it that role.
    /// Once the call is finished, a repeat is one question. Any other inviter has nothing to do, since its own grant did that.
    pub async fn take_invitations(&self) -> Result<(), AppError> {
        let (keys, roles) = (vec![self.key.public()], vec![Role::Inviter]);
        let change = AppChange::grant(&keys, &roles);
        let finished = self.draft(self.catalog, Change::AppGrant { roles, keys }).id("app/takes-invitations");
        if self.client.send(finished.clone().question()).await.saved().is_err() {
            if self.record(&change).await.outcome == Outcome::NotYet(NotYet::NotEntitled) {
                return Ok(());
            }
            self.change(&change).await.map(drop)?;
            saved(self.catalog, self.client.send(finished).await)?;
        }
        Ok(())
    }

    /// Makes a change in the catalog and every namespace, and returns the catalog's entry. A namespace that fails
    /// holds up no other.
    pub async fn change(&self, change: &AppChange) -> Result<Written, AppError> {
        let recorded = self.record(change).await;
        let recorded_at = saved(self.catalog, recorded.clone())?;
        let unread = |error| AppError::Read(self.catalog, error);
        let catalog = self.client.read_catalog(self.listings()).await.map_err(unread)?;
        let listings = catalog.entries.try_filter_map(|listing| future::ok(listing.ok()));
        let listings: Vec<Listing> = listings.try_collect().await.map_err(unread)?;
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
            .await?;
        match catalog.after {
            trimmed @ 1.. if change.is_revocation() => Err(unread(ReadError::Trimmed { floor: trimmed + 1 })),
            _ => Ok(recorded),
        }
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
        let has_more = match written.outcome {
            Outcome::Saved(_) => may_invite(change.changes[0].roles()),
            // The other keys still get their roles.
            outcome => matches!(outcome, Outcome::Refused(Refusal::NamesRevokedKey { .. })),
        };
        if let Some(seq) = recorded_at.filter(|_| has_more) {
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
