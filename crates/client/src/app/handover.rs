//! Giving a whole app to other owners: its catalog, and each namespace that it lists.

use super::{
    App, AppChange, AppError, Listed, Listing, POLICIES_IN_FLIGHT, Skip, Sweep, Swept, not_entitled,
};
use super::{History, Rank};
use crate::Changes;
use futures::{StreamExt, stream};
use keelway_format::{Change, NsId, Owners, Refusal, Seq};
use keelway_protocol::{Access, Answer, Doubt, Outcome, Question, ReadError, Written};
use std::collections::HashSet;

/// A rotation reads the catalog again if that has grown meanwhile, up to this often.
const ROUNDS: usize = 16;

/// How an app changes hands.
#[derive(Clone, Debug)]
pub enum Handover {
    /// The owner gives it to these. The catalog goes last, since a former owner may not read it.
    Rotation(Owners),
    /// The keys of the recovery commitment take it. The catalog goes first, since they may not read it before.
    Takeover(Owners),
}

impl Handover {
    fn owners(&self) -> &Owners {
        let (Self::Rotation(owners) | Self::Takeover(owners)) = self;
        owners
    }

    fn change(&self) -> Change {
        match self {
            Self::Rotation(owners) => Change::SetOwners(owners.clone()),
            Self::Takeover(owners) => Change::Recover(owners.clone()),
        }
    }
}

/// The entry that ends a whole rotation is named by its number, so a repeat finds it only while it is the catalog's last.
/// After that the app may have come back, and got further namespaces.
fn ending_at(seq: Seq) -> String {
    format!("at-{seq}")
}

impl App {
    /// Gives the app's namespaces and then its catalog to other owners. It is safe to repeat.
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
        let (asked, mut seen, mut missed) = (AppChange::default(), HashSet::from([self.catalog]), None);
        let is_takeover = matches!(handover, Handover::Takeover(_));
        for _ in 0..ROUNDS {
            let read = if is_takeover { None } else { Some(self.history(self.catalog).await) };
            let size = match read {
                Some(Ok((catalog, head))) => {
                    let is_due = catalog.policy.owners() != handover.owners();
                    if is_due && catalog.rank(&self.key.public()) < Rank::Owner {
                        return Err(not_entitled(self.catalog));
                    }
                    head.item.size
                }
                // A rotation by a key that may not read is the repeat of one that has reached its end, or is refused.
                None | Some(Err(AppError::Read(_, ReadError::NotReader))) => {
                    let occasion = if is_takeover { None } else { Some(ending_at(self.size().await?)) };
                    let swept = self.hand_over_one(handover, self.catalog, occasion, None, |_| false).await;
                    report(self.catalog, None, &swept);
                    swept?.saved(self.catalog)?;
                    if !is_takeover {
                        return Ok(());
                    }
                    0
                }
                Some(Err(error)) => return Err(error),
            };
            let sweep = &self.sweep(&asked).await?;
            let (mut listings, trimmed) = sweep.listings(known.clone()).await?;
            listings.retain(|listing| seen.insert(listing.ns));
            let each = |listing: Listing| async move { (sweep.hand_over(handover, &listing).await, listing) };
            let (mut results, mut failure) =
                (stream::iter(listings).map(each).buffered(POLICIES_IN_FLIGHT), None);
            while let Some((swept, Listing { ns, name, .. })) = results.next().await {
                report(ns, Some(&name), &swept);
                if let Ok(Swept::Skipped(Skip::Foreign)) = swept {
                    missed.get_or_insert(not_entitled(ns));
                }
                failure = failure.or(swept.and_then(|swept| swept.saved(ns)).err());
            }
            failure.map_or(Ok(()), Err)?;
            if !is_takeover {
                // A repeat must not take it for a whole rotation, if it is none.
                let occasion = (missed.is_none() && trimmed.is_none()).then(|| ending_at(size + 1));
                // A namespace that is listed meanwhile must not stay behind.
                let swept =
                    self.hand_over_one(handover, self.catalog, occasion, Some(size + 1), |_| false).await;
                if matches!(&swept, Ok(Swept::Written(one)) if matches!(one.outcome, Outcome::Refused(Refusal::SeqPassed { .. })))
                {
                    continue;
                }
                report(self.catalog, None, &swept);
                swept?.saved(self.catalog)?;
            }
            return missed.or(trimmed).map_or(Ok(()), Err);
        }
        Err(AppError::Write(self.catalog, Written::bare(Outcome::Unknown(Doubt::Busy)).into()))
    }

    /// The catalog's last number, which needs no right to read.
    async fn size(&self) -> Result<Seq, AppError> {
        let answer = self.client.ask(self.catalog, Access::Public, Question::AnyHead).await;
        let Answer::Head(head) = answer.map_err(|error| AppError::Read(self.catalog, error))? else {
            unreachable!("a head was asked for")
        };
        Ok(head.item.size)
    }

    /// A rotation has a name, so a former owner that may no longer read the namespace still learns that it is saved.
    /// `occasion` keeps that name apart from those of the app's earlier rotations, and None gives it no name.
    /// Whoever has taken over may read.
    /// `is_foreign` gets its policy, if this key may read that.
    async fn hand_over_one(
        &self,
        handover: &Handover,
        ns: NsId,
        occasion: Option<String>,
        expect_seq: Option<Seq>,
        is_foreign: impl Fn(Option<&History>) -> bool,
    ) -> Result<Swept, AppError> {
        let read = match self.history(ns).await {
            Err(AppError::Read(_, ReadError::NotFound)) if ns != self.catalog => {
                return Ok(Swept::Skipped(Skip::Absent));
            }
            Err(AppError::Read(_, ReadError::NotReader | ReadError::Frozen { .. })) => None,
            read => Some(read?),
        };
        let lot = read.as_ref().map(|(lot, _)| lot);
        if lot.is_some_and(|lot| lot.policy.deleted_at().is_some()) && ns != self.catalog {
            return Ok(Swept::Skipped(Skip::Deleted));
        } else if is_foreign(lot) {
            return Ok(Swept::Skipped(Skip::Foreign));
        } else if lot.is_some_and(|lot| lot.policy.owners() == handover.owners()) {
            return Ok(Swept::Settled);
        }
        let send = async |id: Option<String>| {
            let changes = Changes::new(vec![handover.change()]).named(id).expecting(expect_seq);
            let era = expect_seq.map(|_| self.client.trust().era(ns));
            self.client.change_all(ns, &self.key, &changes.in_era(era)).await
        };
        let name =
            occasion.map(|occasion| format!("app/owners/{occasion}/{}", handover.owners().commitment()));
        let written = send(name.filter(|_| matches!(handover, Handover::Rotation(_)))).await;
        // The policy shows that it has come back since, or that data has taken the name.
        Ok(match (written.outcome, read) {
            (Outcome::Saved(at), Some((_, head))) if at <= head.item.size => send(None).await.into(),
            (Outcome::Refused(Refusal::Conflict { .. }), _) => send(None).await.into(),
            _ => written.into(),
        })
    }
}

impl Sweep<'_> {
    /// A former owner must not stay on as an overseer. Only an owner can end that, so it comes before a rotation and
    /// after a takeover.
    async fn hand_over(&self, handover: &Handover, listing: &Listing) -> Result<Swept, AppError> {
        let (app, ns) = (self.app, listing.ns);
        // A key that may not read a namespace may yet take it over, or have rotated it.
        let is_foreign =
            |lot: Option<&History>| listing.is_foreign || (lot.is_some() && self.is_foreign(listing, lot));
        let end_oversight = async || match app.history(ns).await {
            Ok((lot, _)) if !is_foreign(Some(&lot)) && lot.policy.is_owner(&app.key.public()) => {
                let Some(end) = lot.policy.end_of_oversight(app.catalog) else { return Ok(()) };
                Swept::from(app.client.send(app.draft(ns, end)).await).saved(ns)
            }
            Err(error @ AppError::Read(_, ReadError::Timeout(_))) => Err(error),
            _ => Ok(()),
        };
        let is_takeover = matches!(handover, Handover::Takeover(_));
        if !is_takeover {
            end_oversight().await?;
        }
        let occasion = Some(self.rights.catalog.owned_since.to_string());
        let swept = app.hand_over_one(handover, ns, occasion, None, is_foreign).await?;
        if is_takeover {
            end_oversight().await?;
        }
        Ok(swept)
    }
}
