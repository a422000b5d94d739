//! `keelway ns resume`: the owners' consent to go on after a recovery.

use super::catalog::listings;
use super::change::Delivery;
use super::sweep;
use crate::context::{Context, Signer};
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out, report::Report};
use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_client::{Listing, Outcome, Read, ReadError, Start};
use keelway_format::{Change, Era, NsId, Refusal};
use serde_json::json;

/// One policy may be tens of megabytes.
const POLICIES_IN_FLIGHT: usize = 64;

#[derive(clap::Args)]
#[group(id = "resume")]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// Admit only the owners, who repeat lost revocations and then resume it again without this flag
    #[arg(long)]
    shut: bool,
    /// NS is an app's catalog: resume it and all that it lists, and let this profile create more
    #[arg(long, conflicts_with_all = ["id", "expect_seq", "receipt", "propose"])]
    app: bool,
    #[command(flatten)]
    delivery: Delivery,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, open) = (context.ns(&self.ns)?, !self.shut);
        if self.app {
            return unknown_if_unheard(
                resume_app(context, out, Listing { ns, name: self.ns, seq: None }, open).await,
            );
        }
        match context.client()?.resumable(ns, context.access()?, open).await? {
            (era, true) => self.delivery.send(context, out, ns, vec![Change::Resume { era, open }]).await,
            (era, false) => {
                let why = if era == 0 { "it was never recovered" } else { "it is resumed already" };
                out.result(&json!({"outcome": "unchanged", "era": era}), format_args!("unchanged: {why}"))?;
                Ok(Exit::Done)
            }
        }
    }
}

async fn resume_app(context: &Context, out: &mut Out, catalog: Listing, open: bool) -> Result<Exit> {
    let signer = &context.signer()?;
    let listed = listings(context, Read { from: Start::Earliest, ..Read::new(catalog.ns) }).await?;
    let results = sweep::in_order(
        stream::iter([Ok(catalog)]).chain(listed),
        POLICIES_IN_FLIGHT,
        |listing| listing.as_ref().map(|listing| listing.ns).unwrap_or_default(),
        |listing| async move { resume_listed(context, signer, listing?, open).await },
    );
    let mut results = std::pin::pin!(results);
    let (mut exit, mut failures) = (Exit::Done, 0u64);
    while let Some(result) = results.try_next().await? {
        let ended = match result {
            Listed::Settled => continue,
            Listed::Written(report) => report.list(out)?,
            Listed::Unread(name, error) => {
                print::note(format_args!("{name}: {error}"));
                Exit::from(&error)
            }
        };
        (exit, failures) = (exit.max(ended), failures + u64::from(ended != Exit::Done));
    }
    out.flush()?;
    if open {
        accept_latest_era(context).await?;
    }
    if failures > 0 {
        bail!(exit.because(format!(
            "{failures} of the namespaces are not resumed. It is safe to repeat the command"
        )));
    }
    Ok(exit)
}

enum Listed {
    Settled,
    Written(Report),
    Unread(String, ReadError),
}

async fn resume_listed(context: &Context, signer: &Signer, listing: Listing, open: bool) -> Result<Listed> {
    let Listing { ns, name, .. } = listing;
    Ok(match context.client()?.resume(ns, &signer.key, open).await {
        Ok(Some(written)) if matches!(written.outcome, Outcome::Refused(Refusal::Deleted { .. })) => {
            Listed::Settled
        }
        Ok(Some(written)) => {
            Listed::Written(Report::new(&written, None, Some(&signer.name)).about(ns, &name).without_flag())
        }
        Ok(None) | Err(ReadError::Deleted { .. }) => Listed::Settled,
        Err(ReadError::NotFound) => {
            print::note(format_args!(
                "{name}: skipped, as the recovery lost it whole: `keelway ns create` makes it anew"
            ));
            Listed::Settled
        }
        Err(error) => Listed::Unread(name, error),
    })
}

/// A new namespace may fall under any decree, also one that touched none of the app's. The roster holds them all.
async fn accept_latest_era(context: &Context) -> Result<()> {
    keelway_ops::roster::glance(context.client()?, context.global.timeout).await;
    let era: Era = context.directory()?.decrees().last().map_or(0, |latest| latest.decree.era);
    if era > context.accept_era() {
        if context.profile.is_some() {
            context.edit_profile(|profile| profile.accept_era = profile.accept_era.max(era))?;
            print::note(format_args!(
                "The profile now accepts era {era}, so `keelway ns create` resumes what it creates."
            ));
        } else {
            print::note(format_args!(
                "There is no profile, so give `keelway ns create` the flag --accept-era {era}."
            ));
        }
    }
    Ok(())
}

/// Says so if a namespace that was just created cannot be used yet.
pub async fn note_if_frozen(context: &Context, ns: NsId, name: &str) -> Result<()> {
    let client = context.client()?;
    if context.directory()?.owner(ns).era() > 0
        && let Ok(head) = client.head(ns, context.access()?).await
        && let (era, 1) = (head.certificate.statement.era(), head.item.size)
    {
        print::note(format_args!(
            "It is frozen, since the recovery of era {era} may have lost a namespace of this name. \
             `keelway ns resume {name}` lets it go on."
        ));
    }
    Ok(())
}
