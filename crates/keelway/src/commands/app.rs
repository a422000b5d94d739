//! `keelway app`. An app's catalog is an ordinary namespace whose data entries name the app's others.

use super::revocable::{self, Ungranted};
use super::rights::{Granting, Revoking};
use super::sweep;
use crate::context::{Context, Signer};
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out, report::Report};
use anyhow::{Result, bail};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use keelway_client::{Changes, Draft, Outcome, Read, ReadError};
use keelway_format::{Action, Change, Entry, Grants, NsId, PublicKey, Refusal, Seq, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Bounds the changes in flight, each of which holds its own copy of the keys.
const BYTES_IN_FLIGHT: usize = 32 << 20;
/// One policy may be tens of megabytes.
const POLICIES_IN_FLIGHT: usize = 64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the namespaces that were created with `--app`
    List {
        /// The catalog's name or ID
        app: String,
        /// Start at this entry of the catalog
        #[arg(long, value_name = "N", default_value_t = 1)]
        from: Seq,
        /// Wait for new ones
        #[arg(long, short)]
        follow: bool,
    },
    /// Give keys a role in each of an app's namespaces. Repeat it to resume
    Grant {
        /// The catalog's name or ID
        app: String,
        #[command(flatten)]
        what: Granting,
    },
    /// Bar keys from the catalog and each namespace that it lists. Repeat it to resume
    Revoke {
        /// The catalog's name or ID
        app: String,
        #[command(flatten)]
        what: Revoking,
    },
}

/// The payload of a catalog's entry.
#[derive(Serialize, Deserialize)]
struct Listing {
    ns: NsId,
    name: String,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    seq: Option<Seq>,
}

/// The write that lists a namespace, once however often it is sent.
pub fn listing(catalog: NsId, signer: &Signer, ns: NsId, name: &str) -> Draft {
    let payload =
        serde_json::to_vec(&Listing { ns, name: name.into(), seq: None }).expect("a listing is JSON");
    Draft::shared(catalog, signer.key.clone(), Action::data(payload)).id(format!("catalog/{ns}"))
}

async fn listings(context: &Context, read: Read) -> Result<impl Stream<Item = Result<Listing, ReadError>>> {
    let parse = |entry: Entry| {
        let listing = serde_json::from_slice(entry.write.payload()?);
        let skip =
            |why| print::note(format_args!("skipped entry {}, which lists no namespace: {why}", entry.seq));
        Some(Listing { seq: Some(entry.seq), ..listing.map_err(skip).ok()? })
    };
    let reader = context.client()?.read(Read { access: context.access()?, ..read }).await?;
    Ok(reader.try_filter_map(move |entry| future::ok(parse(entry))))
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::List { app, from, follow } => {
                let read = Read { follow, ..Read::new(context.ns(&app)?).from(from.max(1)) };
                let mut listings =
                    std::pin::pin!(listings(context, read).await?.ready_chunks(sweep::IN_FLIGHT));
                while let Some(ready) = print::unless_closed(listings.next()).await? {
                    for listing in ready {
                        let listing = listing?;
                        out.result(&listing, format_args!("{}  {}", listing.ns, listing.name))?;
                    }
                    out.flush()?;
                }
                Ok(Exit::Done)
            }
            Self::Grant { app, what } => {
                let keys = what.keys.read(&context.home, out)?;
                unknown_if_unheard(change_all(context, out, app, &what.changes(&keys)).await)
            }
            Self::Revoke { app, what } => {
                if matches!(what.grants()?, Grants::FallAfter(_)) {
                    bail!(
                        Exit::Usage
                            .because("each namespace has its own numbers: use `--grants stand` or `fall`")
                    );
                }
                let keys = what.keys.read(&context.home, out)?;
                if !what.ungranted {
                    check_granted(context, context.ns(&app)?, &keys).await?;
                }
                unknown_if_unheard(change_all(context, out, app, &what.changes(&keys)?).await)
            }
        }
    }
}

/// Reads the app's policies until each key has turned up in one.
async fn check_granted(context: &Context, catalog: NsId, keys: &[PublicKey]) -> Result<()> {
    let listed = listings(context, Read::new(catalog)).await?.map_ok(|listing| listing.ns);
    let policies = stream::iter([Ok(catalog)])
        .chain(listed)
        .map(|ns| async move { revocable::policy(context, ns?).await })
        .buffer_unordered(POLICIES_IN_FLIGHT);
    let (mut policies, mut ungranted, mut unread) = (std::pin::pin!(policies), Ungranted::new(keys), None);
    while !ungranted.is_empty()
        && let Some(policy) = policies.next().await
    {
        match policy {
            Ok(log) => ungranted.strike(&log)?,
            Err(error) if revocable::is_hopeless(&error) => {}
            Err(error) => unread = Some(error),
        }
    }
    match unread {
        Some(error) if !ungranted.is_empty() => {
            Err(error.context("the keys cannot be checked (--ungranted leaves that out)"))
        }
        _ => ungranted.refuse(keys.len()),
    }
}

/// The changes' ID is their hash, so a second run finds the first run's entries and adds none.
async fn change_all(context: &Context, out: &mut Out, app: String, changes: &[Change]) -> Result<Exit> {
    let (client, signer, catalog) = (context.client()?, &context.signer()?, context.ns(&app)?);
    let encoded = encode(changes);
    let named =
        &Changes::new(changes.into()).named(Some(format!("app/{}", hex::encode(Sha256::digest(&encoded)))));
    // A revoked key must lose the catalog too, but a writer of lots has no business listing them.
    let itself = matches!(changes, [Change::Revoke { .. }, ..]).then_some(Listing {
        ns: catalog,
        name: app,
        seq: None,
    });
    let results = sweep::in_order(
        stream::iter(itself.map(Ok)).chain(listings(context, Read::new(catalog)).await?),
        (BYTES_IN_FLIGHT / encoded.len()).clamp(1, sweep::IN_FLIGHT),
        |listing| listing.as_ref().map(|listing| listing.ns).unwrap_or_default(),
        |listing| async move {
            let listing = listing?;
            anyhow::Ok((client.change_all(listing.ns, &signer.key, named).await, listing))
        },
    );
    let mut results = std::pin::pin!(results);
    let (mut exit, mut failures) = (Exit::Done, 0u64);
    while let Some((written, Listing { ns, name, .. })) = results.try_next().await? {
        if let Outcome::Refused(Refusal::Deleted { .. }) = written.outcome {
            print::note(format_args!("{name}: skipped, as it is deleted"));
            continue;
        }
        let report = Report::new(&written, None, Some(&signer.name)).about(ns, &name);
        exit = exit.max(report.show(out)?);
        failures += u64::from(report.exit != Exit::Done);
    }
    if failures > 0 {
        bail!(
            exit.because(format!(
                "{failures} of the namespaces are not changed. Repeat the command to resume"
            ))
        );
    }
    Ok(exit)
}
