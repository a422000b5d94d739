//! Grants, withdrawals and revocations for a whole app: first in its catalog, and then in each namespace that it lists.

use super::history::History;
use super::rights::{AppChange, Rights, makes_grants_fall, needs_new_plan};
use super::{App, AppError, Listed, Listing, not_entitled, saved};
use futures::{StreamExt, TryStreamExt};
use keelway_format::{Action, Change, NotYet, NsId, PublicKey, Reading, Refusal, Role, Seq, Time};
use keelway_log::Eras;
use keelway_protocol::{Draft, Outcome, ReadError, Written};
use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

const IN_FLIGHT: usize = 8192;
/// Policies and changes that name more keys keep their turn, which bounds their memory.
const KEYS_WITHOUT_A_TURN: usize = 128;
/// How often one namespace is planned again, if other entries keep overtaking the plan.
pub(super) const PLANS: usize = 16;

/// Brings listed namespaces up to the app's rights as they were when it began, or later.
#[derive(Debug)]
pub struct Sweep<'a> {
    pub(super) app: &'a App,
    pub(super) rights: Arc<Rights>,
    asked: AppChange,
    marked: OnceCell<()>,
    is_resuming: bool,
    /// The catalog's entries whose places the listings so far have taken.
    replaced: Mutex<Vec<Seq>>,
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

/// Whether an entry that came after its plan can be why a write is not saved.
pub(super) fn may_be_overtaken(written: &Written) -> bool {
    matches!(
        written.outcome,
        Outcome::Refused(Refusal::NamesRevokedKey { .. })
            | Outcome::NotYet(NotYet::Withdrawn { .. } | NotYet::NotEntitled)
    )
}

fn earlier(history: &History, seq: Seq) -> Written {
    Written {
        write: history.entry(seq).map(|entry| entry.write.clone()),
        ..Written::found(seq, history.policy.era())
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
            let drafts = changes.into_iter().map(|change| self.copy(self.catalog, change, None));
            last = self.send_all(drafts.collect(), None).await.or(last);
            if !(looks_again && last.as_ref().is_some_and(|last| last.saved().is_ok())) {
                let written =
                    last.or_else(|| rights.recorded_at(change).map(|seq| earlier(&rights.catalog, seq)));
                return Ok(written.unwrap_or_else(|| Written::bare(Outcome::Refused(Refusal::Malformed))));
            }
        }
    }

    /// The second step. It must begin before the listings are read. A sync has no first step, so it records here the
    /// bans of those whose roles have fallen. The namespaces get them even if the catalog does not take them.
    pub async fn sweep(&self, asked: &AppChange) -> Result<Sweep<'_>, AppError> {
        let mut rights = self.rights().await?;
        if asked.is_sync && !rights.unrecorded(&self.key.public(), asked).is_empty() {
            drop(self.record(asked).await?);
            rights = self.rights().await?;
        }
        Ok(Sweep::new(self, rights, asked))
    }
}

/// What one namespace lacks.
struct Plan<'a> {
    drafts: Vec<Draft>,
    /// The result if that is nothing.
    otherwise: Swept,
    is_frozen: bool,
    /// The two readings that it follows from.
    reading: Reading,
    rights: Arc<Rights>,
    _turn: Option<tokio::sync::SemaphorePermit<'a>>,
}

impl<'a> Sweep<'a> {
    pub(super) fn new(app: &'a App, rights: Arc<Rights>, asked: &AppChange) -> Self {
        let asked = AppChange { began: Some(rights.catalog.place()), ..asked.clone() };
        Self { app, rights, asked, marked: OnceCell::new(), is_resuming: false, replaced: Mutex::default() }
    }

    fn note(&self, listing: &Listing) {
        self.replaced.lock().expect("no panic").extend(&listing.replaces);
    }

    /// Gives a listed namespace the change that was asked for, and whatever else of the app's rights it lacks.
    pub async fn apply(&self, listing: &Listing) -> Result<Swept, AppError> {
        self.note(listing);
        // A catalog from before 0.7.0 gets its mark here, and a failure of that must stop no ban.
        if !listing.is_foreign && !listing.is_trimmed {
            self.marked.get_or_init(async || drop(self.app.mark(&self.rights).await)).await;
        }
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
        listings.iter().for_each(|listing| self.note(listing));
        let (recalled, is_whole) = self.recall(trimmed, known);
        let mut seen = HashSet::<NsId>::from_iter(listings.iter().map(|listing| listing.ns));
        listings.extend(recalled.into_iter().filter(|listing| seen.insert(listing.ns)));
        Ok((listings, (!is_whole).then(|| unread(ReadError::Trimmed { floor: trimmed + 1 }))))
    }

    /// Those of the `known` listings that the catalog had up to entry `trimmed`, and whether it can have had no other.
    /// One that has been made again counts as known, once this sweep has been given the later listing.
    pub fn recall(&self, trimmed: Seq, known: impl IntoIterator<Item = Listed>) -> (Vec<Listing>, bool) {
        let policy = self.rights.catalog.up_to(trimmed);
        let eras = Eras::of(policy);
        let known = known.into_iter().filter(|one| one.seq <= trimmed.min(eras.shared_with(one.era)));
        let listing = |Listed { ns, name, seq, signer, .. }| {
            let is_foreign = !self.rights.catalog.owned_at(&signer, seq);
            Listing {
                ns,
                name,
                seq,
                is_foreign,
                signer,
                time: Time(0),
                is_trimmed: true,
                replaces: Vec::new(),
            }
        };
        let replaced = self.replaced.lock().expect("no panic");
        let mut all = BTreeMap::from_iter(
            replaced.iter().filter(|seq| (1..=trimmed).contains(seq)).map(|seq| (*seq, None)),
        );
        all.extend(known.map(|one| (one.seq, Some(listing(one)))));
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
        let sweep = Sweep { is_resuming: true, ..Sweep::new(self.app, self.rights.clone(), &self.asked) };
        let (is_whole, is_frozen) = match sweep.plan(ns, Some(listing), self.rights.clone()).await? {
            Plan { otherwise: skipped @ Swept::Skipped(_), .. } => return Ok(skipped),
            plan => (plan.drafts.is_empty(), plan.is_frozen),
        };
        let mut last = Swept::Settled;
        if !is_whole {
            if is_frozen && let Some(failed) = resume(false).await?.filter(|shut| shut.saved().is_err()) {
                return Ok(failed.into());
            }
            last = sweep.complete(ns, Some(listing)).await?;
            if matches!(&last, Swept::Written(written) if written.saved().is_err()) {
                return Ok(last);
            }
        }
        Ok(resume(open).await?.map_or(last, Swept::from))
    }

    /// With no listing, the caller has put the namespace into the app.
    pub(super) async fn complete(&self, ns: NsId, listing: Option<&Listing>) -> Result<Swept, AppError> {
        let (mut last, mut rights, mut declined) =
            (None::<Written>, self.rights.clone(), None::<(Reading, Written)>);
        let mut plans_left = PLANS;
        loop {
            let mut plan = match (self.plan(ns, listing, rights).await, &last) {
                (Err(AppError::Read(_, ReadError::Timeout(why))), Some(last)) => {
                    return Ok(
                        Written { write: last.write.clone(), ..Written::bare(Outcome::Unknown(why)) }.into()
                    );
                }
                (plan, _) => plan?,
            };
            if let Some((_, written)) = declined.take().filter(|(reading, _)| *reading == plan.reading) {
                return Ok(written.into());
            }
            let first_stage =
                plan.drafts.iter().position(|draft| draft.action.changes().iter().any(needs_new_plan));
            plan.drafts.truncate(first_stage.map_or(usize::MAX, |at| at + 1));
            let changes = plan.drafts.iter().flat_map(|draft| draft.action.changes());
            let keys = changes.flat_map(Change::listed_keys).copied().collect();
            let Some(written) = self.app.send_all(plan.drafts, Some(plan.reading)).await else {
                return Ok(match plan.otherwise {
                    Swept::Settled => last.map_or(Swept::Settled, Swept::from),
                    other => other,
                });
            };
            rights = plan.rights;
            match written.outcome {
                Outcome::Saved(_) => {
                    // A leader of 0.6.0 holds nothing back, and none holds back what only an admin has overtaken.
                    let present = self.present_rights().await?;
                    if present.catalog.overtakes(rights.catalog.place(), &keys) {
                        rights = present;
                    } else if first_stage.is_none() {
                        return Ok(if let Swept::Skipped(_) = plan.otherwise {
                            plan.otherwise
                        } else {
                            written.into()
                        });
                    }
                    last = Some(written);
                }
                _ if may_be_overtaken(&written) && plans_left > 0 => {
                    (declined, plans_left) = (Some((plan.reading, written)), plans_left - 1);
                }
                _ => return Ok(written.into()),
            }
        }
    }

    /// A key that has lost the catalog fails, unless it is resuming: the catalog's resumption may have repeated a
    /// handover, which only this key can repeat in the namespaces.
    async fn present_rights(&self) -> Result<Arc<Rights>, AppError> {
        match self.app.rights().await {
            Err(AppError::Read(_, ReadError::NotReader | ReadError::Frozen { .. })) if self.is_resuming => {
                Ok(self.rights.clone())
            }
            read => read,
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

    /// `known` may be out of date, so it only decides that nothing is missing.
    async fn plan(
        &self,
        ns: NsId,
        listing: Option<&Listing>,
        known: Arc<Rights>,
    ) -> Result<Plan<'_>, AppError> {
        let (Self { app, asked, .. }, me) = (self, self.app.key.public());
        let nothing = |otherwise| {
            let (drafts, reading, rights) = (Vec::new(), Reading::default(), known.clone());
            Ok(Plan { drafts, otherwise, is_frozen: false, reading, rights, _turn: None })
        };
        if ns == app.catalog {
            return nothing(Swept::Settled);
        }
        let mut turn = app.turn(ns).await?;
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
        let missing = |rights: &Rights| {
            let mut changes = rights.missing(&lot, &me, asked);
            if listing.is_some_and(|listing| listing.is_trimmed) {
                changes.retain(|change| match change {
                    Change::SetRecovery(_) => rights.has_former_commitment(&lot),
                    other => matches!(other, Change::Revoke { .. } | Change::Withdraw { .. }),
                });
            }
            changes
        };
        let is_small = |changes: &[Change]| {
            changes.iter().map(|change| change.listed_keys().len()).sum::<usize>() <= KEYS_WITHOUT_A_TURN
        };
        let (mut changes, mut rights) = (missing(&known), known.clone());
        if !changes.is_empty() {
            turn.take_if(|_| is_small(&changes) && lot.policy.weight() <= KEYS_WITHOUT_A_TURN as u64);
            rights = self.present_rights().await?;
            if !Arc::ptr_eq(&known, &rights) {
                changes = missing(&rights);
            }
        }
        let is_in_vain = !asked.is_revocation() && asked.keys.iter().all(|key| lot.revoked.contains_key(key));
        let otherwise = match asked.made_at(&lot).filter(|_| changes.is_empty()) {
            Some(seq) => earlier(&lot, seq).into(),
            None if is_in_vain && !asked.keys.is_empty() => Swept::Skipped(Skip::Revoked),
            None => Swept::Settled,
        };
        turn.take_if(|_| is_small(&changes));
        let draft = |change: Change| Draft {
            id: change.recovery().and_then(|_| rights.missing_recovery_copy(&lot)),
            ..app.copy(ns, change, Some(lot.last_withdrawal))
        };
        let drafts = changes.into_iter().map(draft).collect();
        let is_frozen = lot.policy.is_frozen(head.certificate.statement.era());
        Ok(Plan { drafts, otherwise, is_frozen, reading: lot.reading(), rights, _turn: turn })
    }
}
