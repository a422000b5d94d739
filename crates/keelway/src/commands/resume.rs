//! `keelway ns resume`: the owners' consent to go on after a recovery.

use super::catalog::{Said, Tally, kept, listings, unread};
use super::change::Delivery;
use super::sweep;
use crate::context::Context;
use crate::exit::{Exit, unknown_if_unheard};
use crate::report::Report;
use crate::{print, print::Out};
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keelway_client::{AppChange, AppError, Changes, Swept};
use keelway_format::{Change, Era, NsId};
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
            return unknown_if_unheard(resume_app(context, out, ns, &self.ns, open).await);
        }
        let client = context.client()?;
        let begun = match self.delivery.is_proposal() {
            true => Ok(client.resumption(ns, context.access()?, open).await?),
            false => client.begin_resumption(ns, &context.signer()?.key, open).await?,
        };
        let remaining = match begun {
            Ok(remaining) => remaining,
            Err(unsaved) => return Report::new(&unsaved, None, Some(&context.signer()?.name)).show(out),
        };
        match remaining {
            (era, steps) if !steps.is_empty() => {
                if steps.last() != Some(&Change::Resume { era, open }) {
                    print::note("This leaves the namespace shut. Once it is saved, run the command again.");
                }
                self.delivery.in_era(era).send(context, out, ns, steps).await
            }
            (era, _) => {
                let why = if era == 0 { "it was never recovered" } else { "it is resumed already" };
                out.result(&json!({"outcome": "unchanged", "era": era}), format_args!("unchanged: {why}"))?;
                Ok(Exit::Done)
            }
        }
    }
}

async fn resume_app(context: &Context, out: &mut Out, catalog: NsId, name: &str, open: bool) -> Result<Exit> {
    let (signer, client, mut tally) = (&context.signer()?, context.client()?, Tally::default());
    let resume_catalog = async || {
        let itself = client.resume(catalog, &signer.key, open).await;
        let itself = itself.map(|written| written.map_or(Swept::Settled, Swept::from));
        Said::of(itself.map_err(|error| AppError::Read(catalog, error)), catalog, name, &signer.name)
    };
    // The catalog comes first, since its resumption can save withheld listings and repeat bans. But a step after which
    // this key may not read it waits until the namespaces have had theirs.
    let (era, mut steps) = client.resumption(catalog, (&*signer.key).into(), open).await.unwrap_or_default();
    let parting = steps.iter().position(|step| match step {
        Change::SetOwners(new) => new.threshold > 1 || !new.keys.contains(&signer.key.public()),
        other => *other == Change::Delete,
    });
    steps.truncate(parting.unwrap_or(0));
    if parting.is_none() {
        tally.say(out, resume_catalog().await)?;
    } else if !steps.is_empty() {
        let written = client.change_all(catalog, &signer.key, &Changes::new(steps).in_era(era)).await;
        if written.saved().is_err() {
            return Report::new(&written, None, Some(&signer.name)).show(out);
        }
    }
    let listed: Vec<_> = listings(context, kept(catalog)).await?.collect().await;
    let (app, nothing_new) = (client.app(catalog, &signer.key), AppChange::default());
    let swept = &app.sweep(&nothing_new).await.map_err(unread)?;
    let results = sweep::in_order(
        stream::iter(listed),
        POLICIES_IN_FLIGHT,
        |listing| listing.as_ref().map(|listing| listing.ns).unwrap_or_default(),
        |listing| async move {
            let listing = listing?;
            anyhow::Ok(Said::of(swept.resume(&listing, open).await, listing.ns, &listing.name, &signer.name))
        },
    );
    let mut results = std::pin::pin!(results);
    while let Some(said) = results.try_next().await? {
        tally.say(out, said)?;
    }
    if parting.is_some() {
        tally.say(out, resume_catalog().await)?;
    }
    out.flush()?;
    if open {
        accept_latest_era(context).await?;
    }
    tally.end("resumed. It is safe to repeat the command")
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
