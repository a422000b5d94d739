//! Handing an app to new owners. No node reads a catalog, so the outgoing key tells each namespace that it oversees.

use super::{App, AppChange, AppError, Listed, Listing, POLICIES_IN_FLIGHT, Rank, saved};
use crate::Changes;
use futures::{StreamExt, TryStreamExt, stream};
use keelway_format::{Change, NotYet, NsId, Owners, PublicKey, Seq};
use keelway_protocol::{Outcome, ReadError, Written};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::Mutex;

/// A namespace that begins with more data than this, and shows no sign of a catalog, is taken for none.
const PREAMBLE_BYTES: usize = 1 << 20;
/// About what an entry takes beside its payload.
const ENTRY_BYTES: usize = 200;

/// What is left to do after a catalog's rotation. A former owner may not read the catalog, so this is read before the
/// rotation, and can be stored for a retry.
#[derive(Debug, Serialize, Deserialize)]
pub struct Succession {
    #[serde(with = "OwnersFields")]
    owners: Owners,
    is_rotated: bool,
    /// The catalog's last policy entry.
    policy_to: Seq,
    lots: BTreeSet<NsId>,
    /// Those of them that the only former key created, and that nobody else listed. It owned them, and did not oversee.
    #[serde(default)]
    own: BTreeSet<NsId>,
    overseers: BTreeSet<PublicKey>,
    /// The other keys that may have been overseers.
    former: BTreeSet<PublicKey>,
    /// The last trimmed entry, if unknown listings may be among those.
    trimmed: Option<Seq>,
    /// The last entry that was read, if listings may follow it.
    read_to: Option<Seq>,
    /// Whether this attempt read it, and not an earlier one.
    #[serde(skip)]
    is_fresh: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Owners")]
struct OwnersFields {
    threshold: u8,
    keys: Vec<PublicKey>,
}

impl Succession {
    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    /// Whether this is a catalog that had those owners already.
    pub fn is_rotated(&self) -> bool {
        self.is_rotated && !self.lots.is_empty()
    }
}

impl App {
    /// Hands the catalog to other owners, and with it the oversight of other keys' namespaces. If a former owner may
    /// still oversee one, it does the rest and then fails. It can be repeated while the key may read the catalog.
    pub async fn rotate(&self, owners: Owners) -> Result<(), AppError> {
        let (mut rest, mut at) = (self.survey(&owners, Vec::new(), true).await?, 0);
        if !rest.is_rotated {
            let rotation = self.draft(self.catalog, Change::SetOwners(owners));
            at = saved(self.catalog, self.client.send(rotation).await)?;
        }
        self.hand_on(&mut rest, at).await.into_iter().next().map_or(Ok(()), Err)
    }

    /// As [`App::rotate`], under a name and for a namespace that need be no catalog. `done` gets the rotation's outcome,
    /// and the first failure to hand on. `kept` serves a retry by a key that may no longer read the namespace. Such a
    /// retry with nothing kept learns only the outcome.
    pub fn rotate_with(
        self,
        owners: Owners,
        id: Option<String>,
        kept: Arc<Mutex<Option<Succession>>>,
        done: impl FnOnce(Written, Option<AppError>) + Send + 'static,
    ) {
        let number = self.client.open_changes().open();
        tokio::spawn(async move {
            let mut kept = kept.lock().await;
            kept.iter_mut().for_each(|rest| rest.is_fresh = false);
            let mut failure = self.succession(&owners, Vec::new()).await.map(|rest| *kept = Some(rest)).err();
            let rotation = Changes::new(vec![Change::SetOwners(owners.clone())]).named(id);
            let written = self.client.change_all(self.catalog, &self.key, &rotation).await;
            match (written.saved(), kept.as_mut().filter(|rest| rest.owners == owners)) {
                (Ok(at), Some(rest)) => failure = self.hand_on(rest, at).await.into_iter().next(),
                (Ok(_), None) if !matches!(failure, Some(AppError::Read(_, ReadError::NotReader))) => {}
                _ => failure = None,
            }
            done(written, failure);
            self.client.open_changes().settle(number);
        });
    }

    /// The first step of [`App::rotate`], for a namespace that need be no catalog. The `known` listings stand in for
    /// those that are trimmed.
    pub async fn succession(&self, owners: &Owners, known: Vec<Listed>) -> Result<Succession, AppError> {
        self.survey(owners, known, false).await
    }

    async fn survey(
        &self,
        owners: &Owners,
        known: Vec<Listed>,
        mut is_catalog: bool,
    ) -> Result<Succession, AppError> {
        let (asked, unread) = (AppChange::default(), |error| AppError::Read(self.catalog, error));
        let sweep = self.sweep(&asked).await?;
        let mut entries = self.client.read(self.kept(self.catalog)).await.map_err(unread)?;
        let (catalog, trimmed) = (&sweep.rights.catalog, entries.cursor().seq);
        is_catalog |= !known.is_empty() || !catalog.app_given.is_empty();
        let (recalled, is_whole) = sweep.recall(trimmed, known);
        let overseers = catalog.overseers_under(owners);
        let ever = if catalog.was_joint { &catalog.governors } else { &catalog.ever_owners };
        let former = BTreeSet::from_iter(ever.iter().copied().filter(|key| !overseers.contains(key)));
        let (mut lots, mut others) = (BTreeSet::new(), BTreeSet::new());
        let mut note = |Listing { ns, name, signer, .. }| {
            lots.insert(ns);
            let is_own = former.iter().eq([&signer]) && self.client.namespace(signer, &name) == ns;
            others.extend((!is_own).then_some(ns));
        };
        recalled.into_iter().for_each(&mut note);
        let (mut bytes, mut read_to, mut has_bids) = (0, trimmed, false);
        while (bytes < PREAMBLE_BYTES || is_catalog)
            && let Some(entry) = entries.try_next().await.map_err(unread)?
        {
            is_catalog |= Listing::of(&entry).map(&mut note).is_some();
            has_bids |= entry.write.payload().is_some()
                && entry.write.signatures().all(|(key, _)| !catalog.governors.contains(&key));
            bytes += entry.write.payload().map_or(0, |payload| ENTRY_BYTES + payload.len());
            read_to = entry.seq;
        }
        let may_have_sellers =
            (is_catalog || (!has_bids && catalog.has_given_sellers_roles())) && !catalog.has_had_one_key();
        Ok(Succession {
            owners: owners.clone(),
            is_rotated: catalog.policy.owners() == owners,
            policy_to: catalog.entry(Seq::MAX).map_or(0, |entry| entry.seq),
            own: &lots - &others,
            lots,
            former,
            overseers,
            trimmed: (may_have_sellers && !is_whole).then_some(trimmed),
            read_to: may_have_sellers.then_some(read_to),
            is_fresh: true,
        })
    }

    /// The last step. `at` is the rotation's number, or 0 if that came before the first step.
    /// Returns the failures, each of which holds up no other namespace, and leaves only those in `rest`.
    pub async fn hand_on(&self, rest: &mut Succession, at: Seq) -> Vec<AppError> {
        let mut failures = Vec::new();
        // This is a retry of a rotation that a later one has replaced, so what is left goes to the present owners.
        let mut present;
        let rest = if !rest.is_rotated && (1..=rest.policy_to).contains(&at) && !rest.lots.is_empty() {
            let read =
                async { self.succession(self.rights().await?.catalog.policy.owners(), Vec::new()).await };
            present = match read.await {
                Ok(now) => Succession { lots: &now.lots | &rest.lots, trimmed: rest.trimmed, ..now },
                Err(error) => return vec![error],
            };
            &mut present
        } else {
            rest
        };
        // To a key that may no longer read the catalog, any later entry may be another rotation.
        let is_latest =
            rest.is_fresh || self.client.locate(self.catalog).await.is_ok_and(|now| now.size == at);
        if rest.read_to.is_some_and(|last| last + 1 < at) {
            match self.succession(&rest.owners, Vec::new()).await {
                Ok(Succession { mut lots, own, overseers, former, .. }) => {
                    rest.lots.append(&mut lots);
                    (rest.own, rest.overseers, rest.former, rest.read_to) = (own, overseers, former, None);
                }
                Err(error) => failures.push(error),
            }
        }
        let due = &*rest;
        let each = stream::iter(due.lots.clone())
            .map(|ns| async move { (ns, self.hand_on_one(ns, due, is_latest).await) });
        for (ns, result) in each.buffer_unordered(POLICIES_IN_FLIGHT).collect::<Vec<_>>().await {
            match result {
                Ok(()) => drop(rest.lots.remove(&ns)),
                Err(error) => failures.push(error),
            }
        }
        let trimmed = |last| AppError::Read(self.catalog, ReadError::Trimmed { floor: last + 1 });
        failures.extend(rest.trimmed.map(trimmed));
        failures
    }

    async fn hand_on_one(&self, ns: NsId, due: &Succession, is_latest: bool) -> Result<(), AppError> {
        let me = self.key.public();
        let lot = match self.history(ns).await {
            Err(AppError::Read(_, ReadError::NotFound | ReadError::Deleted { .. })) => return Ok(()),
            // An overseer may read, so that clears this key, but no other.
            Err(AppError::Read(_, ReadError::NotReader))
                if due.own.contains(&ns) || due.former.iter().all(|key| *key == me) =>
            {
                return Ok(());
            }
            read => read?.0,
        };
        let may = is_latest
            && lot.rank(&me) >= Rank::Overseer
            && lot.policy.overseers(self.catalog).any(|key| *key == me || lot.policy.is_owner(&me));
        let remains = |key| due.former.contains(key) && lot.rank(key) == Rank::Overseer;
        let written = match lot.lacks_overseers(self.catalog, &due.overseers) {
            _ if lot.policy.deleted_at().is_some() => return Ok(()),
            Some(change) if may => self.client.send(self.draft(ns, change)).await,
            _ if lot.policy.overseers(self.catalog).any(remains) => {
                Written::bare(Outcome::NotYet(NotYet::NotEntitled))
            }
            _ => return Ok(()),
        };
        saved(ns, written).map(drop)
    }
}
