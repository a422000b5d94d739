//! `keelway app`: commands for all the namespaces in an app's catalog.

use super::catalog::{Listing, listings};
use super::revocable::{self, Ungranted};
use super::rights::{Granting, Revoking};
use super::sweep;
use crate::context::{Context, Signer};
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out, report::Report};
use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_client::{Changes, Outcome, Read, ReadError, Start, Written};
use keelway_format::{Change, Grants, NsId, PublicKey, Refusal, Role, Seq, encode};
use keelway_log::{Policy, Right};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;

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
        /// Start at this entry of the catalog [default: the earliest that is kept]
        #[arg(long, value_name = "N")]
        from: Option<Seq>,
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

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::List { app, from, follow } => {
                let from = from.map_or(Start::Earliest, |seq| Start::At(seq.max(1)));
                let read = Read { from, follow, ..Read::new(context.ns(&app)?) };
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

fn kept(catalog: NsId) -> Read {
    Read { from: Start::Earliest, ..Read::new(catalog) }
}

/// Reads the app's policies until each key has turned up in one.
async fn check_granted(context: &Context, catalog: NsId, keys: &[PublicKey]) -> Result<()> {
    let listed = listings(context, kept(catalog)).await?.map_ok(|listing| listing.ns);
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
    let (signer, catalog) = (&context.signer()?, context.ns(&app)?);
    let encoded = encode(changes);
    // Under 0.3.0, `app/` named the first of several entries, and an ID now names the last.
    let kind = if changes.len() == 1 { "app" } else { "app-whole" };
    let id = &format!("{kind}/{}", hex::encode(Sha256::digest(&encoded)));
    let policies = &Semaphore::new(POLICIES_IN_FLIGHT);
    // A revoked key must lose the catalog too, but a writer of lots has no business listing them.
    let itself = matches!(changes, [Change::Revoke { .. }, ..]).then_some(Listing {
        ns: catalog,
        name: app,
        seq: None,
    });
    let results = sweep::in_order(
        stream::iter(itself.map(Ok)).chain(listings(context, kept(catalog)).await?),
        (BYTES_IN_FLIGHT / encoded.len()).clamp(1, sweep::IN_FLIGHT),
        |listing| listing.as_ref().map(|listing| listing.ns).unwrap_or_default(),
        |listing| async move {
            let listing = listing?;
            anyhow::Ok((change_one(context, signer, listing.ns, changes, id, policies).await?, listing))
        },
    );
    let mut results = std::pin::pin!(results);
    let (mut exit, mut failures) = (Exit::Done, 0u64);
    while let Some((written, Listing { ns, name, .. })) = results.try_next().await? {
        if let Outcome::Refused(Refusal::Deleted { .. }) = written.outcome {
            print::note(format_args!("{name}: skipped, as it is deleted"));
            continue;
        }
        let report = Report::new(&written, None, Some(&signer.name)).about(ns, &name).without_flag();
        exit = exit.max(report.list(out)?);
        failures += u64::from(report.exit != Exit::Done);
    }
    out.flush()?;
    if failures > 0 {
        bail!(
            exit.because(format!(
                "{failures} of the namespaces are not changed. Repeat the command to resume"
            ))
        );
    }
    Ok(exit)
}

/// An earlier run's grant may have fallen since. It is then made anew, under an ID that names the fallen one.
async fn change_one(
    context: &Context,
    signer: &Signer,
    ns: NsId,
    changes: &[Change],
    first_id: &str,
    policies: &Semaphore,
) -> Result<Written> {
    let (mut id, mut checked_to) = (first_id.to_owned(), Seq::MAX);
    loop {
        let named = Changes::new(changes.into()).named(Some(id));
        let written = context.client()?.change_all(ns, &signer.key, &named).await;
        let (Ok(seq), [Change::Grant { .. } | Change::GrantRoles { .. }, ..]) = (written.saved(), changes)
        else {
            return Ok(written);
        };
        if seq > checked_to {
            return Ok(written);
        }
        let _turn = policies.acquire().await?;
        match revocable::policy(context, ns).await {
            Ok(log) if log.policy().is_none_or(|policy| stand(policy, changes, seq)) => return Ok(written),
            Ok(_) => checked_to = context.client()?.head(ns, context.access()?).await?.item.size,
            Err(error) if !revocable::is_hopeless(&error) => {
                let why = match error.downcast()? {
                    ReadError::Timeout(why) => why,
                    other => return Err(other.into()),
                };
                return Ok(Written::bare(Outcome::Unknown(why)));
            }
            // A key that may not read the policy may not grant either, and the committee will say so.
            Err(_) => {}
        }
        id = format!("{first_id}/after-{seq}");
    }
}

/// Whether every key still has its role from entry `seq` or earlier. A revoked key can never have it again.
fn stand(policy: &Policy, changes: &[Change], seq: Seq) -> bool {
    let has = |key: &PublicKey, role: &Role| {
        let gives = |right: Right| right.role == *role && right.granted_at <= seq;
        policy.rights(key).any(gives) || policy.revoked_at(key).is_some()
    };
    changes.iter().all(|change| {
        change.granted_keys().iter().all(|key| change.roles().iter().all(|role| has(key, role)))
    })
}
