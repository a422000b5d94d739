//! `keelway ns rotate --app` and `keelway ns recover --app`.

use super::catalog::{Said, Tally, remembered};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, bail};
use keelway_client::{AppError, Handover, ReadError, Swept};

const TRIMMED: &str = "every namespace above has its new owners, but not those that only trimmed entries listed. \
    Give each of those to the new owners by its own name";

pub async fn hand_over(context: &Context, out: &mut Out, name: &str, handover: Handover) -> Result<Exit> {
    let (signer, catalog) = (&context.signer()?, context.ns(name)?);
    let (mut tally, mut printed, mut has_catalog) = (Tally::default(), Ok(()), false);
    let report = |ns, lot: Option<&str>, swept: &Result<Swept, AppError>| {
        has_catalog |= lot.is_none();
        let said = Said::of(swept.clone(), ns, lot.unwrap_or(name), &signer.name).failing_if_foreign(ns);
        if printed.is_ok() {
            printed = tally.say(out, said);
        }
    };
    let app = context.client()?.app(catalog, &signer.key);
    let has_recovery = async || {
        let log = super::revocable::policy(context, catalog).await.ok()?;
        log.policy().filter(|policy| policy.recovery().is_some()).map(|policy| policy.owners().clone())
    };
    if let Handover::Rotation(new) = &handover
        && has_recovery().await.is_some_and(|old| old.keys.iter().any(|key| !new.keys.contains(key)))
    {
        print::note(
            "This ends the app's recovery keys. The new owners name theirs with `keelway ns set --recovery`.",
        );
    }
    let ended = app.hand_over(&handover, remembered(context, catalog).collect(), report).await;
    printed.and_then(|()| out.flush())?;
    tally.end(match has_catalog {
        true => "handed over",
        false => {
            "handed over, and the catalog keeps its owners. Repeat the command, or leave out --app to hand over the \
             catalog alone. Only the key that owns a namespace can hand it over, and that key must read the catalog"
        }
    })?;
    match ended {
        Ok(()) => Ok(Exit::Done),
        Err(AppError::Read(_, ReadError::Trimmed { .. })) => bail!(Exit::NotYet.because(TRIMMED)),
        Err(error) => Said::of(Err(error), catalog, name, &signer.name).show(out),
    }
}
