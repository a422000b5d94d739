//! Grants and revocations for a whole app: first in its catalog, and then in each namespace that it lists.

use super::history::{History, Rank};
use super::rights::{AppChange, Rights, copy_id, shifts_ranks};
use super::{App, AppError, Listed, Listing, saved};
use futures::{StreamExt, TryStreamExt, future};
use keelway_format::{Action, Change, Entry, NotYet, NsId, PublicKey, Refusal, Role, Seq, Setting, WriteId};
use keelway_log::Eras;
use keelway_protocol::{Draft, Outcome, ReadError, Written};
use std::collections::BTreeMap;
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
#[derive(Debug)]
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
    /// Readers of the app still read it, so a ban that it lacks has failed.
    #[error("none of its owners or admins listed it")]
    Foreign,
    #[error("it has revoked the keys")]
    Revoked,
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
        self.in_each(&change).await.map(drop)
    }

    /// Bars keys from the catalog and all the app's namespaces, later ones too. If listings may have been trimmed, it
    /// reaches the rest and then fails with [`ReadError::Trimmed`].
    pub async fn revoke(&self, keys: &[PublicKey], grants_fall: bool) -> Result<(), AppError> {
        let change = AppChange::revoke(keys, grants_fall);
        let (recorded, swept) = (self.record(&change).await?, self.in_each(&change).await);
        match saved(self.catalog, recorded).and(swept)? {
            0 => Ok(()),
            trimmed => Err(AppError::Read(self.catalog, ReadError::Trimmed { floor: trimmed + 1 })),
        }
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

    /// A namespace that fails holds up no other. Returns the catalog's last entry that has been trimmed, or 0.
    async fn in_each(&self, change: &AppChange) -> Result<Seq, AppError> {
        let (sweep, unread) = (&self.sweep(change).await?, |error| AppError::Read(self.catalog, error));
        let mut entries = self.client.read(self.kept(self.catalog)).await.map_err(unread)?;
        let trimmed = entries.cursor().seq;
        let listings: Vec<Listing> = entries
            .try_filter_map(|entry| future::ok(Listing::of(&entry)))
            .try_collect()
            .await
            .map_err(unread)?;
        let apply = |listing: Listing| async move { (sweep.apply(&listing).await, listing) };
        let mut results = futures::stream::iter(listings).map(apply).buffer_unordered(IN_FLIGHT);
        let check = |swept: Result<Swept, AppError>, listing: &Listing| match swept? {
            Swept::Written(written) => saved(listing.ns, *written).map(drop),
            Swept::Skipped(Skip::Foreign) if change.is_revocation() => {
                Err(AppError::Write(listing.ns, Written::bare(Outcome::NotYet(NotYet::NotEntitled)).into()))
            }
            Swept::Skipped(_) | Swept::Settled => Ok(()),
        };
        let (mut first, mut foreign) = (Ok(()), Vec::new());
        while let Some((swept, listing)) = results.next().await {
            match swept {
                Ok(Swept::Skipped(Skip::Foreign)) if change.is_revocation() => foreign.push(listing),
                Ok(Swept::Skipped(why @ Skip::Foreign)) => tracing::warn!("skipped {}, as {why}", listing.ns),
                swept => first = first.and(check(swept, &listing)),
            }
        }
        // Another listing of the same namespace may have brought it the ban since.
        for listing in foreign {
            first = first.and(check(sweep.apply(&listing).await, &listing));
        }
        first.map(|()| trimmed)
    }

    /// Whether the key is one of the catalog's owners.
    pub async fn is_owner(&self) -> Result<bool, AppError> {
        Ok(self.rights().await?.catalog.policy.is_owner(&self.key.public()))
    }

    /// The first step of a change: puts it in the catalog, from which later namespaces copy it.
    pub async fn record(&self, change: &AppChange) -> Result<Written, AppError> {
        let (rights, me) = (self.rights().await?, self.key.public());
        if let Some(at) = rights.bars(change) {
            return Ok(Written::bare(Outcome::Refused(Refusal::NamesRevokedKey { at })));
        }
        let changes = rights.unrecorded(&me, change);
        if !changes.is_empty() && rights.is_beyond(&me, change) {
            return Ok(Written::bare(Outcome::NotYet(NotYet::NotEntitled)));
        }
        let written = self.send_all(self.catalog, changes, false).await;
        let written = written.or_else(|| rights.recorded_at(change).map(|seq| earlier(&rights.catalog, seq)));
        Ok(written.unwrap_or_else(|| Written::bare(Outcome::Refused(Refusal::Malformed))))
    }

    /// The second step. It must begin before the listings are read.
    pub async fn sweep<'a>(&'a self, asked: &'a AppChange) -> Result<Sweep<'a>, AppError> {
        Ok(Sweep { app: self, rights: self.rights().await?, asked })
    }

    /// The first that is not saved, or else the last.
    async fn send_all(&self, ns: NsId, changes: Vec<Change>, are_copies: bool) -> Option<Written> {
        // Their numbers come from the policy that was just read.
        let (mut last, era) = (None, Some(self.client.trust().era(ns)));
        for change in changes {
            let id = (are_copies && !change.roles().is_empty()).then(|| copy_id(rand::random()));
            if last
                .insert(self.client.send(Draft { id, era, ..self.draft(ns, change) }).await)
                .saved()
                .is_err()
            {
                break;
            }
        }
        last
    }

    /// Whether an owner or admin has listed a namespace in it, or a seller its own. Nothing in a policy need show that.
    async fn is_catalog(&self, rights: &Rights, lot: &History) -> Result<bool, ReadError> {
        let mut entries = self.client.read(self.kept(lot.ns())).await?;
        let is_trimmed = entries.cursor().seq > 0;
        let lists = |entry: Entry| {
            let id = entry.write.body.id;
            future::ready(Listing::of(&entry).is_some_and(|Listing { ns, name, signer, .. }| {
                let is_own = ns == self.client.namespace(signer, &name);
                // The ID of a listing that is made again depends on an entry that is gone.
                let is_again = is_trimmed && is_own && !matches!(id, WriteId::Auto { .. });
                (is_again || id == WriteId::from_text(&Self::listing_id(ns, None), id.deadline()))
                    && (lot.governors.contains(&signer) || (is_own && rights.is_seller(lot, &signer)))
            }))
        };
        entries.try_any(lists).await
    }
}

/// What one namespace lacks.
struct Plan<'a> {
    changes: Vec<Change>,
    /// Whether more is missing after those.
    is_part: bool,
    /// The result if that is nothing.
    otherwise: Swept,
    is_frozen: bool,
    _turn: Option<tokio::sync::SemaphorePermit<'a>>,
}

impl Sweep<'_> {
    /// Gives a listed namespace the change that was asked for, and whatever else of the app's rights it lacks.
    pub async fn apply(&self, listing: &Listing) -> Result<Swept, AppError> {
        self.complete(listing.ns, Some(listing)).await
    }

    /// Those of the `known` listings that the catalog had up to entry `trimmed`, and whether it can have had no other.
    pub fn recall(&self, trimmed: Seq, known: impl IntoIterator<Item = Listed>) -> (Vec<Listing>, bool) {
        let policy = self.rights.catalog.up_to(trimmed);
        let eras = Eras::of(policy);
        let known = known.into_iter().filter(|one| one.seq <= trimmed.min(eras.shared_with(one.era)));
        let mut all = BTreeMap::from_iter(known.map(|one| (one.seq, Some(one.into()))));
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
        let mut last = None::<Written>;
        loop {
            let plan = match (self.plan(ns, listing).await, &last) {
                (Err(AppError::Read(_, ReadError::Timeout(why))), Some(last)) => {
                    return Ok(
                        Written { write: last.write.clone(), ..Written::bare(Outcome::Unknown(why)) }.into()
                    );
                }
                (plan, _) => plan?,
            };
            let (mut changes, mut looks_again) = (plan.changes, plan.is_part);
            if let Some(at) = changes.iter().position(shifts_ranks) {
                changes.truncate(at + 1);
                looks_again = true;
            }
            let Some(written) = self.app.send_all(ns, changes, self.asked.keys.is_empty()).await else {
                return Ok(match plan.otherwise {
                    Swept::Settled => last.map_or(Swept::Settled, Swept::from),
                    other => other,
                });
            };
            match written.outcome {
                // A key has been revoked meanwhile, and the next round leaves it out.
                Outcome::Refused(Refusal::NamesRevokedKey { .. }) => {}
                Outcome::Saved(_) if looks_again => last = Some(written),
                Outcome::Saved(_) if matches!(plan.otherwise, Swept::Skipped(_)) => return Ok(plan.otherwise),
                _ => return Ok(written.into()),
            }
        }
    }

    async fn plan(&self, ns: NsId, listing: Option<&Listing>) -> Result<Plan<'_>, AppError> {
        let (Self { app, rights, asked }, me) = (self, self.app.key.public());
        let nothing = |otherwise| {
            Ok(Plan { changes: Vec::new(), is_part: false, otherwise, is_frozen: false, _turn: None })
        };
        if ns == app.catalog {
            return nothing(Swept::Settled);
        }
        let turn = app.policies.acquire().await.ok();
        let (lot, head) = match app.history(ns).await {
            Err(AppError::Read(_, ReadError::NotFound)) => return nothing(Swept::Skipped(Skip::Absent)),
            // A lot that its own creator has listed is the app's, so it counts as a failure.
            Err(AppError::Read(_, ReadError::NotReader))
                if rights.catalog.policy.is_owner(&me)
                    && listing.is_some_and(|one| app.client.namespace(one.signer, &one.name) != ns) =>
            {
                return nothing(Swept::Skipped(Skip::Foreign));
            }
            read => read?,
        };
        let has_say = lot.governors.contains(&me) || lot.rank(&me) > Rank::None;
        let anothers = listing.filter(|listing| listing.signer != me || !has_say);
        let voucher = anothers
            .map_or(Some(Rank::Owner), |listing| lot.voucher(app.catalog, &listing.signer, listing.time));
        if lot.policy.deleted_at().is_some() {
            return nothing(Swept::Skipped(Skip::Deleted));
        }
        let Some(voucher) = voucher.filter(|voucher| asked.is_within(*voucher)) else {
            return nothing(if asked.holds_in(&lot) {
                Swept::Settled
            } else {
                Swept::Skipped(Skip::Foreign)
            });
        };
        let mut changes = if asked.keys.is_empty() && voucher == Rank::Owner {
            rights.missing_to_join(&lot, &me)
        } else {
            rights.missing(&lot, &me, asked, voucher)
        };
        if listing.is_some_and(|listing| listing.is_trimmed) {
            changes.retain(|change| matches!(change, Change::Revoke { .. }));
        }
        let takes_guests = Change::set([Setting::App(Some(app.catalog))]);
        // That setting takes a read of the whole namespace, for which no ban waits.
        let bans = changes.iter().take_while(|change| matches!(change, Change::Revoke { .. })).count();
        let is_part = bans > 0 && changes.contains(&takes_guests);
        if is_part {
            changes.truncate(bans);
        } else if changes.contains(&takes_guests)
            && app.is_catalog(rights, &lot).await.map_err(|error| AppError::Read(ns, error))?
        {
            changes
                .iter_mut()
                .filter(|one| **one == takes_guests)
                .for_each(|one| *one = Change::set([Setting::App(None)]));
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
            is_part,
            otherwise,
            is_frozen,
            _turn: turn.filter(|_| keys > KEYS_WITHOUT_A_TURN),
        })
    }
}
