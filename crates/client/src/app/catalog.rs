//! Reading a catalog, and which of its entries count as listings.
//!
//! An app's grants go to whatever is listed, so a mere writer of the catalog must not be able to list somebody else's
//! namespace. A listing counts if its signer created that namespace under that name, or owned the catalog at the time.

use crate::Client;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use keelway_format::{Entry, Era, NsId, PublicKey, Seq};
use keelway_protocol::{Read, ReadError};
use serde::{Deserialize, Serialize};

/// The payload of a catalog's entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub ns: NsId,
    #[serde(default)]
    pub name: String,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub seq: Option<Seq>,
}

/// A catalog's data entry that does not count.
#[derive(Clone, Debug, thiserror::Error)]
#[error("skipped entry {seq}, which lists no namespace: {why}")]
pub struct NoListing {
    seq: Seq,
    why: String,
}

/// A read of a catalog.
pub struct Catalog {
    /// The last entry before the read's first.
    pub after: Seq,
    /// Its size and its era when the read started.
    pub size: Seq,
    pub era: Era,
    pub entries: BoxStream<'static, Result<Result<Listing, NoListing>, ReadError>>,
}

/// The owners that an entry names, if it does.
pub(super) fn owners_in(entry: &Entry) -> Option<&[PublicKey]> {
    let action = &entry.write.body.action;
    matches!(action.kind(), "create" | "set_owners" | "recover").then(|| action.keys())
}

impl Client {
    /// Reads the listings of the catalog `read.ns`.
    pub async fn read_catalog(&self, read: Read) -> Result<Catalog, ReadError> {
        let mut reader = self.read(read.clone()).await?;
        let (after, size, mut owners) = (reader.cursor().seq, reader.head().item.size, Vec::new());
        if after > 0 {
            let policy = self.policy(read.ns, read.access).await?.entries;
            let earlier = policy.iter().rev().filter(|entry| entry.seq <= after).find_map(owners_in);
            owners.extend(earlier.unwrap_or_default());
        }
        let (client, era) = (self.clone(), reader.head().certificate.statement.era());
        let entries = reader.try_filter_map(move |entry| {
            if let Some(named) = owners_in(&entry) {
                owners = named.into();
            }
            let no_listing = |why| NoListing { seq: entry.seq, why };
            let listing = entry.write.payload().map(|payload| client.listing(&entry, payload, &owners));
            std::future::ready(Ok(listing.map(|listing| listing.map_err(no_listing))))
        });
        Ok(Catalog { after, size, era, entries: entries.boxed() })
    }

    fn listing(&self, entry: &Entry, payload: &[u8], owners: &[PublicKey]) -> Result<Listing, String> {
        let listing: Listing = serde_json::from_slice(payload).map_err(|why| why.to_string())?;
        let may_list = |(key, _)| owners.contains(&key) || self.namespace(key, &listing.name) == listing.ns;
        if entry.write.signatures().any(may_list) {
            Ok(Listing { seq: Some(entry.seq), ..listing })
        } else {
            Err("its signer neither owns the catalog nor created that namespace under that name".into())
        }
    }
}
