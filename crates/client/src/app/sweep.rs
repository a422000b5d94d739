//! Grants, withdrawals and revocations for a whole app: first in its catalog, and then in each namespace that it lists.

use super::history::History;
use super::rights::{AppChange, Rights, makes_grants_fall, needs_new_plan};
use super::{App, AppError, Listed, Listing, not_entitled, saved};
use futures::{StreamExt, TryStreamExt};
use keelway_format::{Action, Change, NotYet, NsId, PublicKey, Refusal, Role, Seq, Time};
use keelway_log::Eras;
use keelway_protocol::{Outcome, ReadError, Written};
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

const IN_FLIGHT: usize = 8192;
/// Changes that name more keys keep their policy's turn, which bounds their memory.
const KEYS_WITHOUT_A_TURN: usize = 128;

/// Brings listed namespaces up to the app's rights as they were when it began.
#[derive(Debug)]
pub struct Sweep<'a> {
    pub(super) app: &'a App,
    pub(super) rights: Arc<Rights>,
    pub(super) asked: &'a AppChange,
}

/// What became of one listed namespace.
#[derive(Clone, Debug)]
pub enum Swept {
    /// The first write that is not saved, or else the entry that made the change.
    Written(Box<Written>),
    /// There was nothing to ask of it, and it lacks nothing.
    Settled,
    Skipped(Skip),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Skip {
    #[error("it is deleted")]
    Deleted,
    #[error("it does not exist, or a recovery lost it whole: `keelway ns create` makes it anew")]
    Absent,
    /// A ban that it lacks has failed, and so has a change of owners.
    #[error("it is foreign: the catalog's owner must own it, and list it with `keelway ns create --app`")]
    Foreign,
    #[error("it has revoked the keys")]
    Revoked,
}

impl Swept {
    pub(super) fn saved(self, ns: NsId) -> Result<(), AppError> {
        match self {
            Self::Written(written) => saved(ns, *written).map(drop),
            Self::Settled | Self::Skipped(_) => Ok(()),
        }
    }
}

impl From<Written> for Swept {
    fn from(written: Written) -> Self {
        match written.outcome {
            Outcome::Refused(Refusal::Deleted { .. }) => Self::Skipped(Skip::Deleted),
            _ => Self::Written(written.into()),
        }
    }
}

fn earlier(history: &History, seq: Seq) -> Written {
    Written {
        write: history.entry(seq).map(|entry| entry.write.clone()),
        ..Written::bare(Outcome::Saved(seq))
    }
}

impl App {
    /// Gives keys these roles in all the app's namespaces, later ones too. It takes an owner of the catalog.
    pub async fn grant(&self, keys: &[PublicKey], roles: &[Role]) -> Result<(), AppError> {
        let change = AppChange::grant(keys, roles);
        saved(self.catalog, self.record(&change).await?)?;
        self.in_each(&change).await
    }

    /// Takes these roles from keys in the catalog and all the app's namespaces, and keeps their invitations out of later
    /// ones too. They can be granted again. It takes an owner of the catalog, and fails where a ban does.
    /// Each call is a new withdrawal, and [`App::sync`] finishes one that was cut short.
    pub async fn withdraw(&self, keys: &[PublicKey], roles: &[Role]) -> Result<(), AppError> {
        let change = AppChange::withdraw(keys, roles);
        saved(self.catalog, self.record(&change).await?)?;
        self.in_each(&change).await
    }

    /// Gives each of the app's namespaces the bans, withdrawals, roles and recovery commitment that it lacks. As a ban does, it
    /// fails for a foreign namespace or a trimmed listing, and where this key may not take away what the catalog has.
    pub async fn sync(&self) -> Result<(), AppError> {
        self.in_each(&AppChange::sync()).await
    }

    /// Bars keys from the catalog and all the app's namespaces, later ones too. If listings may have been trimmed, it
    /// reaches the rest and then fails with [`ReadError::Trimmed`].
    pub async fn revoke(&self, keys: &[PublicKey], grants_fall: bool) -> Result<(), AppError> {
        let change = AppChange::revoke(keys, grants_fall);
        let (recorded, swept) = (self.record(&change).await?, self.in_each(&change).await);
        saved(self.catalog, recorded).and(swept)
    }

    /// As an owner, makes this key an inviter of the app, so that all its namespaces take the app's invitations.
    /// Once that is finished, a repeat is one question.
    pub async fn take_invitations(&self) -> Result<(), AppError> {
        let (keys, roles) = ([self.key.public()], [Role::Inviter]);
        let finished = Change::AppGrant { roles: roles.into(), keys: keys.into() };
        let finished = self.draft(self.catalog, finished).id("app/takes-invitations");
        if self.client.send(finished.clone().question()).await.saved().is_err() {
            self.grant(&keys, &roles).await?;
            // It only spares the next call its sweep.
            drop(self.client.send(finished).await);
        }
        Ok(())
    }

    /// A namespace that fails holds up no other.
    async fn in_each(&self, change: &AppChange) -> Result<(), AppError> {
        let (sweep, is_ban) = (&self.sweep(change).await?, change.is_revocation());
        let (listings, trimmed) = sweep.listings(Vec::new()).await?;
        let apply = |listing: Listing| async move { (sweep.apply(&listing).await, listing.ns) };
        let mut results = futures::stream::iter(listings).map(apply).buffer_unordered(IN_FLIGHT);
        let mut failure = None;
        while let Some((swept, ns)) = results.next().await {
            let result = swept.and_then(|swept| match swept {
                Swept::Skipped(Skip::Foreign) if is_ban => Err(not_entitled(ns)),
                Swept::Skipped(why @ Skip::Foreign) => {
                    tracing::warn!("skipped {ns}, as {why}");
                    Ok(())
                }
                swept => swept.saved(ns),
            });
            failure = failure.or(result.err());
        }
        failure.or(trimmed.filter(|_| is_ban)).map_or(Ok(()), Err)
    }

    /// The first step of a change: puts it in the catalog, from which later namespaces copy it.
    pub async fn record(&self, change: &AppChange) -> Result<Written, AppError> {
        let (me, mut last) = (self.key.public(), None);
        loop {
            let rights = self.rights().await?;
            if let Some(at) = rights.bars(change) {
                return Ok(Written::bare(Outcome::Refused(Refusal::NamesRevokedKey { at })));
            }
            let changes = rights.unrecorded(&me, change);
            if !changes.is_empty() && rights.is_beyond(&me, change) {
                return Ok(Written::bare(Outcome::NotYet(NotYet::NotEntitled)));
            }
            // The holders of the roles that fall are banned in a second round.
            let looks_again = last.is_none() && changes.iter().any(makes_grants_fall);
            last = self.send_all(self.catalog, changes, None).await.or(last);
            if !(looks_again && last.as_ref().is_some_and(|last| last.saved().is_ok())) {
                let written =
                    last.or_else(|| rights.recorded_at(change).map(|seq| earlier(&rights.catalog, seq)));
                return Ok(written.unwrap_or_else(|| Written::bare(Outcome::Refused(Refusal::Malformed))));
            }
        }
    }

    /// The second step. It must begin before the listings are read.
    pub async fn sweep<'a>(&'a self, asked: &'a AppChange) -> Result<Sweep<'a>, AppError> {
        Ok(Sweep { app: self, rights: self.rights().await?, asked })
    }

    /// The first that is not saved, or else the last.
    async fn send_all(&self, ns: NsId, changes: Vec<Change>, since: Option<Seq>) -> Option<Written> {
        let mut last = None;
        for change in changes {
            if last.insert(self.client.send(self.copy(ns, change, since)).await).saved().is_err() {
                break;
            }
        }
        last
    }
}

/// What one namespace lacks.
struct Plan<'a> {
    changes: Vec<Change>,
    /// The result if that is nothing.
    otherwise: Swept,
    is_frozen: bool,
    last_withdrawal: Seq,
    _turn: Option<tokio::sync::SemaphorePermit<'a>>,
}

impl Sweep<'_> {
    /// Gives a listed namespace the change that was asked for, and whatever else of the app's rights it lacks.
    pub async fn apply(&self, listing: &Listing) -> Result<Swept, AppError> {
        self.complete(listing.ns, Some(listing)).await
    }

    /// All the listings, with those of the `known` ones that have been trimmed, and an error if there may be others.
    pub(super) async fn listings(
        &self,
        known: Vec<Listed>,
    ) -> Result<(Vec<Listing>, Option<AppError>), AppError> {
        let (app, unread) = (self.app, |error| AppError::Read(self.app.catalog, error));
        let (trimmed, kept) = app.client.listings(app.kept(app.catalog), drop).await.map_err(unread)?;
        let mut listings: Vec<Listing> = kept.try_collect().await.map_err(unread)?;
        let (recalled, is_whole) = self.recall(trimmed, known);
        let mut seen = HashSet::<NsId>::from_iter(listings.iter().map(|listing| listing.ns));
        listings.extend(recalled.into_iter().filter(|listing| seen.insert(listing.ns)));
        Ok((listings, (!is_whole).then(|| unread(ReadError::Trimmed { floor: trimmed + 1 }))))
    }

    /// Those of the `known` listings that the catalog had up to entry `trimmed`, and whether it can have had no other.
    pub fn recall(&self, trimmed: Seq, known: impl IntoIterator<Item = Listed>) -> (Vec<Listing>, bool) {
        let policy = self.rights.catalog.up_to(trimmed);
        let eras = Eras::of(policy);
        let known = known.into_iter().filter(|one| one.seq <= trimmed.min(eras.shared_with(one.era)));
        let listing = |Listed { ns, name, seq, signer, .. }| {
            let is_foreign = !self.rights.catalog.owned_at(&signer, seq);
            Listing { ns, name, seq, is_foreign, signer, time: Time(0), is_trimmed: true }
        };
        let mut all = BTreeMap::from_iter(known.map(|one| (one.seq, Some(listing(one)))));
        let changes = policy.iter().filter(|one| !matches!(one.write.body.action, Action::Data { .. }));
        all.extend(changes.map(|one| (one.seq, None)));
        let is_whole = all.len() as Seq == trimmed;
        (all.into_values().flatten().collect(), is_whole)
    }

    /// As [`crate::Client::resume`]. A namespace that lacks some of the app's rights stays shut until it has them.
    pub async fn resume(&self, listing: &Listing, open: bool) -> Result<Swept, AppError> {
        let (App { client, key, .. }, ns) = (self.app, listing.ns);
        let resume =
            async |open| client.resume(ns, key, open).await.map_err(|error| AppError::Read(ns, error));
        let (is_whole, is_frozen) = match self.plan(ns, Some(listing)).await? {
            Plan { otherwise: skipped @ Swept::Skipped(_), .. } => return Ok(skipped),
            plan => (plan.changes.is_empty(), plan.is_frozen),
        };
        let mut last = Swept::Settled;
        if !is_whole {
            if is_frozen && let Some(failed) = resume(false).await?.filter(|shut| shut.saved().is_err()) {
                return Ok(failed.into());
            }
            last = self.apply(listing).await?;
            if matches!(&last, Swept::Written(written) if written.saved().is_err()) {
                return Ok(last);
            }
        }
        Ok(resume(open).await?.map_or(last, Swept::from))
    }

    /// With no listing, the caller has put the namespace into the app.
    pub(super) async fn complete(&self, ns: NsId, listing: Option<&Listing>) -> Result<Swept, AppError> {
        let (mut last, mut overtaken) = (None::<Written>, None);
        loop {
            let plan = match (self.plan(ns, listing).await, &last) {
                (Err(AppError::Read(_, ReadError::Timeout(why))), Some(last)) => {
                    return Ok(
                        Written { write: last.write.clone(), ..Written::bare(Outcome::Unknown(why)) }.into()
                    );
                }
                (plan, _) => plan?,
            };
            let (mut changes, mut looks_again) = (plan.changes, false);
            if let Some(at) = changes.iter().position(needs_new_plan) {
                changes.truncate(at + 1);
                looks_again = true;
            }
            let Some(written) = self.app.send_all(ns, changes, Some(plan.last_withdrawal)).await else {
                return Ok(match plan.otherwise {
                    Swept::Settled => last.map_or(Swept::Settled, Swept::from),
                    other => other,
                });
            };
            match written.outcome {
                // A key has been revoked meanwhile, and the next round leaves it out.
                Outcome::Refused(Refusal::NamesRevokedKey { .. }) => {}
                // The same for a withdrawal, unless the policy showed none when a node last said so.
                Outcome::NotYet(NotYet::Withdrawn { .. })
                    if overtaken.replace(plan.last_withdrawal) < Some(plan.last_withdrawal) => {}
                Outcome::Saved(_) if looks_again => last = Some(written),
                Outcome::Saved(_) if matches!(plan.otherwise, Swept::Skipped(_)) => return Ok(plan.otherwise),
                _ => return Ok(written.into()),
            }
        }
    }

    /// Whether no owner of the catalog has listed a namespace, or none has owned it. If its policy cannot be read, an
    /// owner takes it for the app's only if its lister created it.
    pub(super) fn is_foreign(&self, listing: &Listing, lot: Option<&History>) -> bool {
        let (catalog, App { client, key, .. }) = (&self.rights.catalog, self.app);
        let is_created = || client.namespace(listing.signer, &listing.name) == listing.ns;
        listing.is_foreign
            || lot.map_or_else(
                || catalog.policy.is_owner(&key.public()) && !is_created(),
                |lot| lot.ever_owners.is_disjoint(&catalog.ever_owners),
            )
    }

    async fn plan(&self, ns: NsId, listing: Option<&Listing>) -> Result<Plan<'_>, AppError> {
        let (Self { app, rights, asked }, me) = (self, self.app.key.public());
        let nothing = |otherwise| {
            Ok(Plan { changes: Vec::new(), otherwise, is_frozen: false, last_withdrawal: 0, _turn: None })
        };
        if ns == app.catalog {
            return nothing(Swept::Settled);
        }
        let turn = app.policies.acquire().await.ok();
        let (lot, head) = match app.history(ns).await {
            Err(AppError::Read(_, ReadError::NotFound)) => return nothing(Swept::Skipped(Skip::Absent)),
            Err(AppError::Read(_, ReadError::NotReader))
                if listing.is_some_and(|one| self.is_foreign(one, None)) =>
            {
                return nothing(Swept::Skipped(Skip::Foreign));
            }
            read => read?,
        };
        if lot.policy.deleted_at().is_some() {
            return nothing(Swept::Skipped(Skip::Deleted));
        } else if listing.is_some_and(|listing| self.is_foreign(listing, Some(&lot))) {
            return nothing(if asked.holds_in(&lot) {
                Swept::Settled
            } else {
                Swept::Skipped(Skip::Foreign)
            });
        }
        // This sweep's own copy of a withdrawal may have landed on a grant that a later sweep has made.
        let rights = if rights.knows_less_than(&lot) { app.rights().await? } else { rights.clone() };
        let mut changes = rights.missing(&lot, &me, asked);
        if listing.is_some_and(|listing| listing.is_trimmed) {
            changes.retain(|change| match change {
                Change::SetRecovery(_) => rights.has_former_commitment(&lot),
                other => matches!(other, Change::Revoke { .. } | Change::Withdraw { .. }),
            });
        }
        let is_in_vain = !asked.is_revocation() && asked.keys.iter().all(|key| lot.revoked.contains_key(key));
        let otherwise = match asked.made_at(&lot).filter(|_| changes.is_empty()) {
            Some(seq) => earlier(&lot, seq).into(),
            None if is_in_vain && !asked.keys.is_empty() => Swept::Skipped(Skip::Revoked),
            None => Swept::Settled,
        };
        let keys: usize = changes.iter().map(|change| change.listed_keys().len()).sum();
        let is_frozen = lot.policy.is_frozen(head.certificate.statement.era());
        Ok(Plan {
            changes,
            otherwise,
            is_frozen,
            last_withdrawal: lot.last_withdrawal,
            _turn: turn.filter(|_| keys > KEYS_WITHOUT_A_TURN),
        })
    }
}
