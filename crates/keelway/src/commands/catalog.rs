//! An app's catalog: an ordinary namespace whose data entries name the app's others.

use super::revocable;
use crate::context::{Context, Signer};
use crate::print;
use anyhow::Result;
use futures::{Stream, TryStreamExt, future};
use keelway_client::{Client, Draft, Read, ReadError, Start, Written};
use keelway_format::{Action, Entry, NsId, Seq};
use serde::{Deserialize, Serialize};

/// The payload of a catalog's entry.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub ns: NsId,
    pub name: String,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub seq: Option<Seq>,
}

pub struct Catalog {
    pub ns: NsId,
    /// The last entry that has been trimmed, or 0. A key that may only write cannot learn it.
    trimmed: Seq,
}

impl Catalog {
    pub async fn open(context: &Context, ns: NsId) -> Result<Self> {
        let trimmed = context
            .trimmed(ns)
            .await
            .or_else(|error| if revocable::is_hopeless(&error) { Ok(0) } else { Err(error) })?;
        Ok(Self { ns, trimmed })
    }

    /// Lists a namespace once, however often this is called, and again if that listing has been trimmed.
    pub async fn add(&self, client: &Client, signer: &Signer, ns: NsId, name: &str) -> Written {
        let payload =
            serde_json::to_vec(&Listing { ns, name: name.into(), seq: None }).expect("a listing is JSON");
        let draft = Draft::shared(self.ns, signer.key.clone(), Action::data(payload));
        let mut id = Self::first_id(ns);
        loop {
            let written = client.send(draft.clone().id(id)).await;
            let Some(next) = written.saved().ok().and_then(|seq| self.next_id(ns, seq)) else {
                return written;
            };
            id = next;
        }
    }

    /// The name under which a namespace is listed.
    pub fn first_id(ns: NsId) -> String {
        format!("catalog/{ns}")
    }

    /// The name under which it is listed again, if its listing at `seq` has been trimmed.
    pub fn next_id(&self, ns: NsId, seq: Seq) -> Option<String> {
        (seq <= self.trimmed).then(|| format!("{}/after-{seq}", Self::first_id(ns)))
    }
}

pub async fn listings(
    context: &Context,
    read: Read,
) -> Result<impl Stream<Item = Result<Listing, ReadError>>> {
    let parse = |entry: Entry| {
        let listing = serde_json::from_slice(entry.write.payload()?);
        let skip =
            |why| print::note(format_args!("skipped entry {}, which lists no namespace: {why}", entry.seq));
        Some(Listing { seq: Some(entry.seq), ..listing.map_err(skip).ok()? })
    };
    let from_earliest = read.from == Start::Earliest;
    let mut reader = context.client()?.read(Read { access: context.access()?, ..read }).await?;
    if from_earliest && let trimmed @ 1.. = reader.cursor().seq {
        print::note(format_args!(
            "The catalog's entries 1 to {trimmed} have been trimmed, so the namespaces that only they listed are left out."
        ));
    }
    Ok(reader.try_filter_map(move |entry| future::ok(parse(entry))))
}
