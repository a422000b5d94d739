//! Handing an app to new owners. No node reads a catalog, so the outgoing key tells each namespace that it oversees.

use super::{App, AppError, Listing, POLICIES_IN_FLIGHT, saved};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_format::{Change, NsId, Owners, PublicKey};
use keelway_protocol::ReadError;
use std::collections::BTreeSet;

/// A namespace that begins with more data than this, and lists nothing there, is taken for no catalog.
const PREAMBLE_BYTES: usize = 1 << 20;
/// About what an entry takes beside its payload.
const ENTRY_BYTES: usize = 200;

/// What is left to do after a catalog's rotation. It is read before that, since a former owner may not read.
#[derive(Debug)]
pub struct Succession<'a> {
    app: &'a App,
    lots: BTreeSet<NsId>,
    overseers: BTreeSet<PublicKey>,
    /// Whether the catalog has those owners already.
    pub is_rotated: bool,
}

impl App {
    /// Hands the catalog to other owners, and with it the oversight of other keys' namespaces.
    /// It can be repeated while the key may read the catalog.
    pub async fn rotate(&self, owners: Owners) -> Result<(), AppError> {
        let succession = self.succession(&owners).await?;
        if !succession.is_rotated {
            saved(self.catalog, self.client.send(self.draft(self.catalog, Change::SetOwners(owners))).await)?;
        }
        succession.finish().await.into_iter().next().map_or(Ok(()), Err)
    }

    /// The first step of [`App::rotate`].
    pub async fn succession(&self, owners: &Owners) -> Result<Succession<'_>, AppError> {
        let lots = async { self.lots().await.map_err(|error| AppError::Read(self.catalog, error)) };
        let (rights, lots) = futures::try_join!(self.rights(), lots)?;
        let is_rotated = rights.catalog.policy.owners() == owners;
        Ok(Succession { app: self, lots, overseers: rights.catalog.overseers_under(owners), is_rotated })
    }

    async fn lots(&self) -> Result<BTreeSet<NsId>, ReadError> {
        let (mut entries, mut lots, mut bytes) =
            (self.client.read(self.kept(self.catalog)).await?, BTreeSet::new(), 0);
        while (bytes < PREAMBLE_BYTES || !lots.is_empty())
            && let Some(entry) = entries.try_next().await?
        {
            lots.extend(Listing::of(&entry).map(|listing| listing.ns));
            bytes += entry.write.payload().map_or(0, |payload| ENTRY_BYTES + payload.len());
        }
        Ok(lots)
    }
}

impl Succession<'_> {
    pub fn is_empty(&self) -> bool {
        self.lots.is_empty()
    }

    /// The last step. Returns the failures, each of which holds up no other namespace.
    pub async fn finish(&self) -> Vec<AppError> {
        let results = stream::iter(self.lots.iter().copied())
            .map(|ns| self.hand_on(ns))
            .buffer_unordered(POLICIES_IN_FLIGHT);
        results.filter_map(|result| std::future::ready(result.err())).collect().await
    }

    async fn hand_on(&self, ns: NsId) -> Result<(), AppError> {
        let (app, me) = (self.app, self.app.key.public());
        let lot = match app.history(ns).await {
            Err(AppError::Read(
                _,
                ReadError::NotFound | ReadError::NotReader | ReadError::Deleted { .. },
            )) => return Ok(()),
            read => read?.0,
        };
        let oversees = lot.policy.overseers(app.catalog).any(|key| *key == me || lot.policy.is_owner(&me));
        match lot.lacks_overseers(app.catalog, &self.overseers) {
            Some(change)
                if oversees
                    && lot.policy.deleted_at().is_none()
                    && lot.rank(&me) >= super::Rank::Overseer =>
            {
                saved(ns, app.client.send(app.draft(ns, change)).await).map(drop)
            }
            _ => Ok(()),
        }
    }
}
