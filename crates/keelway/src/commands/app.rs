//! `keelway app`: commands for all the namespaces in an app's catalog.

use super::catalog::{Said, Tally, kept, listings, recall, unread};
use super::revocable::{self, Ungranted};
use super::rights::{Granting, Revoking};
use super::sweep;
use super::withdraw::Withdrawing;
use crate::context::Context;
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out};
use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_client::{App, AppChange, AppError, Changes, Listing, Outcome, Read, Start, Swept};
use keelway_format::{Grants, NotYet, NsId, PublicKey};
use std::collections::HashSet;

/// One policy may be tens of megabytes.
const POLICIES_IN_FLIGHT: usize = 64;
const MISSED: &str = "the bans hold in every namespace above, but not in those that only trimmed entries listed. \
    Repeat the `ns create --app` of each that is still in use, which gives it them. \
    This command cannot tell when that is done";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the namespaces that were created with `--app`
    List {
        /// The catalog's name or ID
        app: String,
        /// Start at this entry of the catalog [default: the earliest that is kept]
        #[arg(long, value_name = "N")]
        from: Option<keelway_client::Point>,
        /// Wait for new ones
        #[arg(long, short)]
        follow: bool,
    },
    /// Give keys a role in all of an app's namespaces, later ones too. Repeat it to resume
    Grant {
        /// The catalog's name or ID
        app: String,
        #[command(flatten)]
        what: Granting,
    },
    /// Take roles from keys in the catalog and all of the app's namespaces. `app sync` resumes it
    Withdraw {
        /// The catalog's name or ID
        app: String,
        #[command(flatten)]
        what: Withdrawing,
    },
    /// Give each of an app's namespaces the bans, withdrawals, roles and recovery commitment that it lacks
    Sync {
        /// The catalog's name or ID
        app: String,
    },
    /// Bar keys from the catalog and all of the app's namespaces, later ones too. Repeat it to resume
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
                let from = context.number(context.ns(&app)?, from).await?;
                let from = from.map_or(Start::Earliest, |seq| Start::At(seq.max(1)));
                let read = Read { from, follow, ..Read::new(context.ns(&app)?) };
                let mut listings =
                    std::pin::pin!(listings(context, read).await?.ready_chunks(sweep::IN_FLIGHT));
                while let Some(ready) = print::unless_closed(listings.next()).await? {
                    for listing in ready {
                        let listing = listing?;
                        let name = print::Escaped(listing.name.as_bytes());
                        let mark = if listing.is_foreign { "  (foreign)" } else { "" };
                        out.result(&listing, format_args!("{}  {name}{mark}", listing.ns))?;
                    }
                    out.flush()?;
                }
                Ok(Exit::Done)
            }
            Self::Grant { app, what } => {
                let keys = what.keys.read(&context.home, out)?;
                unknown_if_unheard(
                    change_all(context, out, app, &AppChange::grant(&keys, &what.roles())).await,
                )
            }
            Self::Withdraw { app, what } => {
                let keys = what.keys.read(&context.home, out)?;
                if !what.ungranted {
                    check_granted(context, context.ns(&app)?, &keys).await?;
                }
                let change = AppChange::withdraw(&keys, &what.roles.list());
                unknown_if_unheard(change_all(context, out, app, &change).await)
            }
            Self::Sync { app } => {
                let app = context.client()?.app(context.ns(&app)?, &context.signer()?.key);
                let undone = "changed. Repeat the command to resume";
                unknown_if_unheard(sync(context, out, &app, Tally::default(), undone).await)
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
                unknown_if_unheard(
                    change_all(context, out, app, &AppChange::revoke(&keys, what.grants()? == Grants::Fall))
                        .await,
                )
            }
        }
    }
}

/// Reads the app's policies until each key has turned up in one.
pub(super) async fn check_granted(context: &Context, catalog: NsId, keys: &[PublicKey]) -> Result<()> {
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

async fn change_all(context: &Context, out: &mut Out, name: String, change: &AppChange) -> Result<Exit> {
    let (signer, catalog) = (&context.signer()?, context.ns(&name)?);
    let app = &context.client()?.app(catalog, &signer.key);
    let (recorded, mut tally) = (app.record(change).await.or_else(AppError::written)?, Tally::default());
    let is_refused = matches!(recorded.outcome, Outcome::Refused(_));
    // Each copy of a withdrawal names the catalog's, so that must be there.
    let goes_on =
        if change.is_withdrawal() { recorded.saved().is_ok() } else { change.is_revocation() || !is_refused };
    // A revoked key loses the catalog too. A grant gives nothing there, so only its failure is a result.
    let is_a_result = match recorded.outcome {
        _ if change.is_revocation() => true,
        Outcome::NotYet(NotYet::NotEntitled) if !app.is_owner().await? => {
            print::note("This will not reach later namespaces, since the key does not own the catalog.");
            false
        }
        _ => recorded.saved().is_err(),
    };
    let is_silently_saved = !is_a_result && recorded.saved().is_ok();
    if is_a_result {
        tally.say(out, Said::of(Ok(Swept::Written(recorded.into())), catalog, &name, &signer.name))?;
        out.flush()?;
    }
    let mut is_whole = true;
    if goes_on {
        is_whole = in_each(context, out, &mut tally, app, change).await?;
    }
    let exit = tally.end(match (is_refused, is_silently_saved) {
        (true, _) => "changed",
        _ if change.is_revocation() => {
            "changed. Repeat the command to resume. Where this key lacks the rank, the namespace's owner must"
        }
        (_, true) => "changed, though later ones will get the role. Repeat the command to resume",
        _ => "changed. Repeat the command to resume",
    })?;
    ensure!(is_whole, Exit::NotYet.because(MISSED));
    Ok(exit)
}

/// Brings changes that are saved in `ns` to the namespaces that it lists, if it is a catalog and they are for its app.
pub(super) async fn sync_after(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    changes: &Changes,
) -> Result<Exit> {
    let undone = "changed, though their catalog is. `keelway app sync` resumes that, with a key that has the rank there";
    let swept = match context.client()?.app_to_sync(ns, &context.signer()?.key, changes).await {
        Ok(None) => Ok(Exit::Done),
        Ok(Some(app)) => sync(context, out, &app, Tally::quiet(), undone).await,
        Err(error) => Err(Exit::Unknown.because(format!(
            "the change is saved. If this is an app's catalog, run `keelway app sync`, since {error}"
        ))),
    };
    unknown_if_unheard(swept)
}

/// `undone` ends the sentence about the namespaces that failed.
async fn sync(context: &Context, out: &mut Out, app: &App, mut tally: Tally, undone: &str) -> Result<Exit> {
    let is_whole = in_each(context, out, &mut tally, app, &AppChange::sync()).await?;
    let exit = tally.end(undone)?;
    ensure!(is_whole, Exit::NotYet.because(MISSED));
    Ok(exit)
}

/// Returns false if a ban may have missed namespaces that only trimmed entries listed.
async fn in_each(
    context: &Context,
    out: &mut Out,
    tally: &mut Tally,
    app: &App,
    change: &AppChange,
) -> Result<bool> {
    let (signer, catalog, is_ban) = (&context.signer()?, app.catalog(), change.is_revocation());
    let swept = &app.sweep(change).await.map_err(unread)?;
    let apply = |listing: Listing| async move {
        let said = Said::of(swept.apply(&listing).await, listing.ns, &listing.name, &signer.name);
        (if is_ban { said.failing_if_foreign(listing.ns) } else { said }, listing.ns)
    };
    let results = sweep::in_order(
        listings(context, kept(catalog)).await?,
        sweep::IN_FLIGHT,
        |listing| listing.as_ref().map(|listing| listing.ns).unwrap_or_default(),
        |listing| async move { anyhow::Ok(apply(listing?).await) },
    );
    let (mut results, mut seen, mut is_whole) = (std::pin::pin!(results), HashSet::new(), true);
    while let Some((said, ns)) = results.try_next().await? {
        seen.insert(ns);
        tally.say(out, said)?;
    }
    if is_ban {
        let dropped;
        (dropped, is_whole) = recall(context, catalog, swept, app.trimmed().await.map_err(unread)?);
        let dropped = stream::iter(dropped.into_iter().filter(|listing| seen.insert(listing.ns)));
        let mut results = dropped.map(apply).buffered(sweep::IN_FLIGHT);
        while let Some((said, _)) = results.next().await {
            tally.say(out, said)?;
        }
    }
    out.flush()?;
    Ok(is_whole)
}
