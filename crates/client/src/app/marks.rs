//! How a catalog is told from any other namespace, so that a plain change of it reaches all that it lists.
//!
//! A catalog names itself as its app, which also keeps other apps' guests out. A listing is followed by that mark and
//! then by a reading of the rights, and a change by a look for the mark. So one of the two sees the other.
//! An owner that cannot sign alone cannot set the mark, so there the listing itself is looked for.

use super::{App, AppError, Listing, Rank, Rights, saved};
use crate::{Changes, Client};
use futures::{StreamExt, TryStreamExt};
use keelway_format::limits::ASKS_FOR_CATALOG;
use keelway_format::{Change, Entry, NotYet, NsId, PublicKey, SecretKey, Setting, Write};
use keelway_protocol::{Outcome, ReadError, Written};
use std::{future::ready, sync::Arc};

/// How many data entries are searched for a listing, so that a ban does not read the whole of a long log.
const SEARCHED_FOR_A_LISTING: usize = 1000;

/// How many calls that had no final outcome a client can still sweep for.
const OWED_SWEEPS: usize = 1024;

pub(crate) type OwedSweep = (Arc<SecretKey>, Changes);

impl Rights {
    /// Whether a change that has just been saved in the catalog is one that its namespaces copy.
    fn is_for_the_app(&self, change: &Change) -> bool {
        match change {
            Change::Revoke { keys, .. } => keys.iter().any(|key| self.is_banned(key)),
            Change::Withdraw { keys, roles, .. } => keys.iter().zip(roles).any(|(key, role)| {
                self.catalog.withdrawals(key, *role).last().is_some_and(|last| last.rank == Rank::Owner)
            }),
            _ => change.recovery().is_some(),
        }
    }
}

impl App {
    /// Marks the catalog, unless it is marked or this key is below an admin there.
    pub(super) async fn mark(&self, Rights { catalog }: &Rights) -> Result<(), AppError> {
        let is_marked = catalog.policy.is_catalog() && catalog.policy.app().is_none();
        if is_marked || catalog.rank(&self.key.public()) < Rank::Admin {
            return Ok(());
        }
        let mut marked_after = self.marked_after.lock().await;
        if *marked_after != Some(catalog.app_set_at) {
            let mark = self.draft(self.catalog, Change::set([Setting::App(Some(self.catalog))]));
            saved(self.catalog, self.client.send(mark).await)?;
            *marked_after = Some(catalog.app_set_at);
        }
        Ok(())
    }

    /// Whether it is marked, or its owners sign together and one of them has listed a namespace that it created.
    async fn is_catalog(&self, Rights { catalog }: &Rights) -> Result<bool, AppError> {
        if catalog.policy.is_catalog() || catalog.policy.owners().threshold == 1 {
            return Ok(catalog.policy.is_catalog());
        }
        let lists = |entry: Entry| {
            Listing::of(&entry, &[]).is_some_and(|Listing { ns, name, signer, seq, .. }| {
                catalog.owned_at(&signer, seq) && self.client.namespace(signer, &name) == ns
            })
        };
        let unread = |error| AppError::Read(self.catalog, error);
        let entries = self.client.read(self.kept(self.catalog)).await.map_err(unread)?;
        let data = entries.try_filter(|entry| ready(entry.write.payload().is_some()));
        data.take(SEARCHED_FOR_A_LISTING).try_any(|entry| ready(lists(entry))).await.map_err(unread)
    }

    /// Whether the leader says that this is no catalog, which spares a read of its whole policy.
    async fn is_no_catalog(&self) -> Result<bool, AppError> {
        let question = self.draft(self.catalog, Change::Trim { floor: 0 }).expect_seq(ASKS_FOR_CATALOG);
        match self.client.send(question).await.outcome {
            Outcome::Unknown(why) => {
                Err(AppError::Write(self.catalog, Written::bare(Outcome::Unknown(why)).into()))
            }
            answer => Ok(answer == Outcome::NotYet(NotYet::SeqAhead { last: ASKS_FOR_CATALOG })),
        }
    }
}

impl Client {
    /// Whether these changes would need a sweep if `ns` were a catalog. A key that leaves needs none.
    pub(crate) fn may_need_sweep(&self, ns: NsId, me: PublicKey, changes: &Changes) -> bool {
        ns != self.network()
            && changes.list().last().is_some_and(|last| match last {
                Change::Revoke { .. } => true,
                Change::Withdraw { keys, .. } => *keys != [me],
                other => other.recovery().is_some(),
            })
    }

    /// The app that needs [`App::sync`], now that these changes are saved in `ns`. It is for changes that were sent
    /// [alone](Changes::alone).
    pub async fn app_to_sync(
        &self,
        ns: NsId,
        key: &SecretKey,
        changes: &Changes,
    ) -> Result<Option<App>, AppError> {
        let app = self.app(ns, key);
        if !self.may_need_sweep(ns, key.public(), changes) || app.is_no_catalog().await? {
            return Ok(None);
        }
        let rights = match app.rights().await {
            // This is the repeat of a change by a key that has lost its rank since.
            Err(AppError::Read(
                _,
                ReadError::NotReader | ReadError::Frozen { .. } | ReadError::Deleted { .. },
            )) => {
                return Ok(None);
            }
            read => read?,
        };
        let is_due = changes.list().iter().any(|change| rights.is_for_the_app(change))
            && app.is_catalog(&rights).await?;
        Ok(is_due.then_some(app))
    }

    /// Finishes a call whose changes may need a sweep. Until that has ended well, it keeps the key for a
    /// [`submit`](Client::submit) of the outcome's bytes.
    pub(crate) fn sweep_if_saved(
        self,
        ns: NsId,
        owed: OwedSweep,
        written: Written,
        finish: impl FnOnce(Self, Written) + Send + 'static,
    ) {
        let (key, changes) = owed.clone();
        let finish = move |client: Self, written: Written| {
            if let Some(write) = &written.write {
                let mut all = client.owed_sweeps();
                all.retain(|(hash, _)| *hash != write.hash());
                if matches!(written.outcome, Outcome::Unknown(_) | Outcome::NotYet(_)) {
                    all.truncate(OWED_SWEEPS - 1);
                    all.push_front((write.hash(), owed));
                }
            }
            finish(client, written);
        };
        if written.saved().is_err() {
            return finish(self, written);
        }
        tokio::spawn(async move {
            let written = self.sweep_after(ns, &key, &changes, written).await;
            finish(self, written);
        });
    }

    /// What an earlier call still owes once these bytes are saved.
    pub(crate) fn owed_sweep(&self, write: &Write) -> Option<OwedSweep> {
        let hash = (!write.body.action.changes().is_empty()).then(|| write.hash())?;
        self.owed_sweeps().iter().find(|(of, _)| *of == hash).map(|(_, owed)| owed.clone())
    }

    /// The outcome of saved changes, once they have also reached the namespaces that `ns` lists, if any.
    async fn sweep_after(&self, ns: NsId, key: &SecretKey, changes: &Changes, saved: Written) -> Written {
        let swept = match self.app_to_sync(ns, key, changes).await {
            Ok(Some(app)) => app.sync().await,
            other => other.map(drop),
        };
        let Err(error) = swept else { return saved };
        tracing::warn!("a change is saved in {ns}, but may not have reached all of its app: {error}");
        let outcome = match error.written().map(|written| written.outcome) {
            Ok(open @ (Outcome::NotYet(_) | Outcome::Unknown(_))) => open,
            Err(ReadError::Stopped) => Outcome::Unknown(keelway_protocol::Doubt::Stopped),
            // A refusal would say that the change itself is not in the log.
            _ => Outcome::NotYet(NotYet::NotEntitled),
        };
        Written { outcome, receipt: None, ..saved }
    }
}
