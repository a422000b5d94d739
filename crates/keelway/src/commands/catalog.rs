//! An app's catalog: an ordinary namespace whose data entries name the app's others.

use crate::{context::Context, print};
use anyhow::Result;
use futures::{Stream, TryStreamExt, future};
use keelway_client::{Listing, Read, ReadError, Start};
use keelway_format::Entry;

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
