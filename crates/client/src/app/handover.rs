//! Giving a whole app to other owners: its catalog, and each namespace that it lists.

use super::sweep::{PLANS, may_be_overtaken};
use super::{App, AppChange, AppError, History, Listed, Listing, Rank, Rights, Skip, Sweep, Swept};
use super::{POLICIES_IN_FLIGHT, not_entitled, saved};
use futures::{StreamExt, stream};
use keelway_format::{
    Action, Body, Change, NsId, Owners, Reading, Refusal, Seq, Signature, Signers, Time, Write, WriteId,
};
use keelway_protocol::{Access, Answer, Doubt, Draft, Outcome, Question, ReadError, Written};
use std::collections::HashSet;
use std::sync::Arc;

/// A rotation reads the catalog again if that has grown meanwhile, up to this often.
const ROUNDS: usize = 16;

/// How an app changes hands. The owners who leave lose their roles too.
#[derive(Clone, Debug)]
pub enum Handover {
    /// The owner gives it to these. The catalog goes last, since a former owner may not read it. If an owner leaves,
    /// the recovery commitments are cleared, since that owner may hold their keys.
    Rotation(Owners),
    /// The same, but the recovery commitments stay.
    RotationKeepingRecovery(Owners),
    /// The keys of the recovery commitment take it. The catalog goes first, since they may not read it before.
    Takeover(Owners),
}

impl Handover {
    fn owners(&self) -> &Owners {
        let (Self::Rotation(owners) | Self::RotationKeepingRecovery(owners) | Self::Takeover(owners)) = self;
        owners
    }

    fn is_takeover(&self) -> bool {
        matches!(self, Self::Takeover(_))
    }

    fn change(&self) -> Change {
        if self.is_takeover() {
            Change::Recover(self.owners().clone())
        } else {
            Change::SetOwners(self.owners().clone())
        }
    }

    /// A rotation has a name, so a former owner that may no longer read a namespace still learns that it is saved.
    /// `occasion` keeps that name apart from those of the app's earlier rotations. Whoever has taken over may read.
    fn name(&self, occasion: &str) -> Option<String> {
        (!self.is_takeover()).then(|| format!("app/owners/{occasion}/{}", self.owners().commitment()))
    }
}

/// A whole rotation is named by the number of its last entry, so a repeat finds it only while that is the catalog's last.
/// After that the app may have come back, and got further namespaces.
fn ending_at(seq: Seq) -> String {
    format!("at-{seq}")
}

impl App {
    /// Gives the app's namespaces and then its catalog to other owners, as a [`Handover::Rotation`]. It is safe to repeat.
    pub async fn rotate(&self, owners: Owners) -> Result<(), AppError> {
        self.hand_over(&Handover::Rotation(owners), Vec::new(), |_, _, _| {}).await
    }

    /// Takes over the catalog and then the app's namespaces, as a key of their recovery commitment. It is safe to repeat.
    pub async fn recover(&self, owners: Owners) -> Result<(), AppError> {
        self.hand_over(&Handover::Takeover(owners), Vec::new(), |_, _, _| {}).await
    }

    /// `report` gets each namespace's ID, name and result, and the catalog's with no name. The `known` listings stand in
    /// for those that are trimmed.
    ///
    /// While a namespace fails, a rotation leaves the catalog with its owners, so that they can repeat it. A foreign
    /// namespace or an unknown trimmed listing, which no repeat would cure, fails it only at the end.
    pub async fn hand_over(
        &self,
        handover: &Handover,
        known: Vec<Listed>,
        mut report: impl FnMut(NsId, Option<&str>, &Result<Swept, AppError>),
    ) -> Result<(), AppError> {
        let (catalog, me) = (self.catalog, self.key.public());
        let (mut seen, mut seen_at, mut missed, mut has_written) = (HashSet::new(), None, None, false);
        if handover.is_takeover() {
            let swept = self.hand_over_one(handover, catalog, None, |_| false).await;
            report(catalog, None, &swept);
            swept?.saved(catalog)?;
        }
        for _ in 0..ROUNDS {
            let (rights, size) = match self.history(catalog).await {
                // A rotation by a key that may not read is the repeat of one that has reached its end, or is refused.
                Err(AppError::Read(_, ReadError::NotReader)) if !handover.is_takeover() => {
                    let name = handover.name(&ending_at(self.size().await?));
                    let swept = self.hand_over_one(handover, catalog, name, |_| false).await;
                    report(catalog, None, &swept);
                    return swept?.saved(catalog);
                }
                read => read.map(|(catalog, head)| (Arc::new(Rights { catalog }), head.item.size))?,
            };
            let is_owner = rights.catalog.rank(&me) == Rank::Owner;
            if !is_owner && rights.catalog.policy.owners() != handover.owners() {
                return Err(not_entitled(catalog));
            }
            if let Some(why) = self.refusal_of(handover, &rights.catalog).filter(|_| is_owner) {
                return Err(AppError::Write(catalog, Written::bare(Outcome::Refused(why)).into()));
            }
            let mut steps = self.steps(handover, &rights, &rights.catalog);
            let sweep = &Sweep::new(self, rights.clone(), &AppChange::default());
            let (mut listings, trimmed) = sweep.listings(known.clone()).await?;
            // This comes first, or another sweep would give the namespaces the commitment again.
            if steps.contains(&Change::SetRecovery(None)) {
                sweep.rehearse(handover, listings, &mut report).await?;
                saved(catalog, self.client.send(self.draft(catalog, Change::SetRecovery(None))).await)?;
                continue;
            }
            // Another handover or a sweep may have been through those that this one has seen.
            if seen_at.replace(rights.catalog.last_by_owners) != Some(rights.catalog.last_by_owners) {
                seen = HashSet::from([catalog]);
            }
            listings.retain(|listing| seen.insert(listing.ns));
            let each = |listing: Listing| async move { (sweep.hand_over(handover, &listing).await, listing) };
            let (mut results, mut failure) =
                (stream::iter(listings).map(each).buffered(POLICIES_IN_FLIGHT), None);
            while let Some((swept, Listing { ns, name, .. })) = results.next().await {
                report(ns, Some(&name), &swept);
                has_written |= matches!(swept, Ok(Swept::Written(_)));
                if let Ok(Swept::Skipped(Skip::Foreign)) = swept {
                    missed.get_or_insert(not_entitled(ns));
                }
                failure = failure.or(swept.and_then(|swept| swept.saved(ns)).err());
            }
            failure.map_or(Ok(()), Err)?;
            // An entry in the catalog is what sends a rotation that overlaps this one through the namespaces again.
            if steps.is_empty() && has_written && is_owner && !handover.is_takeover() {
                steps.push(handover.change());
            }
            // A repeat must not take it for a whole rotation, if it is none. A key that stays can read what is done,
            // and must not take another rotation's entry for its own.
            let leaves = !handover.owners().keys.contains(&me);
            let is_whole = missed.is_none() && trimmed.is_none();
            let name = handover.name(&ending_at(size + steps.len() as Seq)).filter(|_| is_whole && leaves);
            let mut drafts = self.drafts(handover, catalog, steps, rights.catalog.last_withdrawal, name);
            // A namespace that is listed meanwhile must not stay behind, so all up to the new owners expect a number.
            let handing = drafts.iter().rposition(|draft| draft.action.changes() == [handover.change()]);
            for (draft, seq) in drafts.iter_mut().take(handing.map_or(0, |at| at + 1)).zip(size + 1..) {
                draft.expect_seq = Some(seq);
            }
            let swept = match self.send_all(drafts, None).await {
                Some(Written { outcome: Outcome::Refused(Refusal::SeqPassed { .. }), .. }) => continue,
                written => Ok(written.map_or(Swept::Settled, Swept::from)),
            };
            report(catalog, None, &swept);
            swept?.saved(catalog)?;
            return missed.or(trimmed).map_or(Ok(()), Err);
        }
        Err(AppError::Write(catalog, Written::bare(Outcome::Unknown(Doubt::Busy)).into()))
    }

    /// Why a namespace will refuse the new owners. By its turn, the recovery keys are gone.
    fn refusal_of(&self, handover: &Handover, lot: &History) -> Option<Refusal> {
        let body =
            Body::new(self.catalog, WriteId::from_text("", Time(0)), Action::change(handover.change()));
        let write = Write { body, signers: Signers::Key(self.key.public(), Signature([0; 64])) };
        let revoked = handover.owners().keys.iter().find_map(|key| lot.policy.revoked_at(key));
        write.check_form().err().or(revoked.map(|at| Refusal::NamesRevokedKey { at }))
    }

    fn steps(&self, handover: &Handover, rights: &Rights, lot: &History) -> Vec<Change> {
        let keeps_recovery = !matches!(handover, Handover::Rotation(_));
        rights.handing_over(lot, &self.key.public(), handover.owners(), keeps_recovery)
    }

    /// The last step that gives a namespace to its new owners gets the name.
    fn drafts(
        &self,
        handover: &Handover,
        ns: NsId,
        steps: Vec<Change>,
        since: Seq,
        name: Option<String>,
    ) -> Vec<Draft> {
        let handing = steps.iter().rposition(|step| *step == handover.change());
        let draft = |(at, step)| match step {
            // It is for the present era, which its key may have no right to read.
            Change::Recover(_) => self.draft(ns, step),
            _ => {
                Draft { id: name.clone().filter(|_| Some(at) == handing), ..self.copy(ns, step, Some(since)) }
            }
        };
        steps.into_iter().enumerate().map(draft).collect()
    }

    /// The catalog's last number, which needs no right to read.
    async fn size(&self) -> Result<Seq, AppError> {
        let answer = self.client.ask(self.catalog, Access::Public, Question::AnyHead).await;
        let Answer::Head(head) = answer.map_err(|error| AppError::Read(self.catalog, error))? else {
            unreachable!("a head was asked for")
        };
        Ok(head.item.size)
    }

    /// In the catalog, it changes only the owners. `is_foreign` gets its policy, if this key may read that.
    async fn hand_over_one(
        &self,
        handover: &Handover,
        ns: NsId,
        name: Option<String>,
        is_foreign: impl Fn(Option<&History>) -> bool,
    ) -> Result<Swept, AppError> {
        let mut last = None::<(Option<Reading>, Written)>;
        for _ in 0..PLANS {
            let lot = match self.history(ns).await {
                Err(AppError::Read(_, ReadError::NotFound)) if ns != self.catalog => {
                    return Ok(Swept::Skipped(Skip::Absent));
                }
                Err(AppError::Read(_, ReadError::NotReader | ReadError::Frozen { .. })) => None,
                read => Some(read?.0),
            };
            let reading = lot.as_ref().map(History::reading);
            if lot.as_ref().is_some_and(|lot| lot.policy.deleted_at().is_some()) && ns != self.catalog {
                return Ok(Swept::Skipped(Skip::Deleted));
            } else if is_foreign(lot.as_ref()) {
                return Ok(Swept::Skipped(Skip::Foreign));
            } else if last.as_ref().is_some_and(|(before, _)| *before == reading) {
                break;
            }
            let is_taken = lot.as_ref().is_some_and(|lot| lot.policy.owners() == handover.owners());
            let steps = match lot.as_ref().filter(|_| ns != self.catalog) {
                Some(lot) if is_taken || !handover.is_takeover() => {
                    self.steps(handover, &*self.rights().await?, lot)
                }
                _ if is_taken => Vec::new(),
                _ => vec![handover.change()],
            };
            let since = lot.map_or(0, |lot| lot.last_withdrawal);
            let drafts = self.drafts(handover, ns, steps, since, name.clone());
            let Some(written) = self.send_all(drafts, reading).await else {
                return Ok(last
                    .filter(|(_, last)| last.saved().is_ok())
                    .map_or(Swept::Settled, |(_, last)| last.into()));
            };
            // Only once it has taken over can a key see what the former owners hold, and take that.
            let has_taken =
                handover.is_takeover() && !is_taken && written.saved().is_ok() && ns != self.catalog;
            if !(has_taken || may_be_overtaken(&written)) {
                return Ok(written.into());
            }
            last = Some((reading, written));
        }
        Ok(last.map_or(Swept::Settled, |(_, last)| last.into()))
    }
}

impl Sweep<'_> {
    /// Reports each namespace that is sure to fail a rotation, and fails if there is one.
    async fn rehearse(
        &self,
        handover: &Handover,
        listings: Vec<Listing>,
        mut report: impl FnMut(NsId, Option<&str>, &Result<Swept, AppError>),
    ) -> Result<(), AppError> {
        let each = |listing: Listing| async move { (self.foresee(handover, &listing).await, listing) };
        let (mut results, mut failure) =
            (stream::iter(listings).map(each).buffered(POLICIES_IN_FLIGHT), None);
        while let Some((swept, Listing { ns, name, .. })) = results.next().await {
            if let Err(error) = swept.clone().and_then(|swept| swept.saved(ns)) {
                report(ns, Some(&name), &swept);
                failure.get_or_insert(error);
            }
        }
        failure.map_or(Ok(()), Err)
    }

    async fn foresee(&self, handover: &Handover, listing: &Listing) -> Result<Swept, AppError> {
        match self.app.history(listing.ns).await {
            Ok((lot, _)) if lot.rank(&self.app.key.public()) == Rank::Owner => {
                let is_due = lot.policy.deleted_at().is_none() && !self.is_foreign(listing, Some(&lot));
                let refusal = self.app.refusal_of(handover, &lot).filter(|_| is_due);
                Ok(refusal.map_or(Swept::Settled, |why| Written::bare(Outcome::Refused(why)).into()))
            }
            Err(error @ AppError::Read(_, ReadError::Timeout(_))) if !listing.is_foreign => Err(error),
            // This key can give nothing away there, so it may as well try.
            _ => self.hand_over(handover, listing).await,
        }
    }

    async fn hand_over(&self, handover: &Handover, listing: &Listing) -> Result<Swept, AppError> {
        // A key that may not read a namespace may yet take it over, or have rotated it.
        let is_foreign =
            |lot: Option<&History>| listing.is_foreign || (lot.is_some() && self.is_foreign(listing, lot));
        let name = handover.name(&self.rights.catalog.last_joining(&self.app.key.public()).to_string());
        let _turn = self.app.turn(listing.ns).await?;
        self.app.hand_over_one(handover, listing.ns, name, is_foreign).await
    }
}
