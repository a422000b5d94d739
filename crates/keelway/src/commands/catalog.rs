//! An app's catalog: an ordinary namespace whose data entries name the app's others.

use crate::{context::Context, print};
use anyhow::Result;
use futures::{Stream, TryStreamExt, future};
use keelway_client::{Listing, Read, ReadError, Start};

pub async fn listings(
    context: &Context,
    read: Read,
) -> Result<impl Stream<Item = Result<Listing, ReadError>>> {
    let from_earliest = read.from == Start::Earliest;
    let catalog = context.client()?.read_catalog(Read { access: context.access()?, ..read }).await?;
    if from_earliest && let trimmed @ 1.. = catalog.after {
        print::note(format_args!(
            "The catalog's entries 1 to {trimmed} have been trimmed, so the namespaces that only they listed are left out."
        ));
    }
    Ok(catalog.entries.try_filter_map(|listing| future::ok(listing.map_err(print::note).ok())))
}
