//! `keelway ns rotate`. If the namespace is a catalog, the oversight of its sellers' namespaces goes with it.

use super::change::Delivery;
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, ensure};
use keelway_client::{AppError, ReadError};
use keelway_format::{Change, NsId, Owners};

const CURE: &str =
    "Let this key read the catalog and repeat the command, or have each seller repeat its `ns create --app`";

pub async fn run(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    owners: Owners,
    delivery: Delivery,
) -> Result<Exit> {
    let app = context.client()?.app(ns, &context.signer()?.key);
    // No failure here may hold up the rotation of a key that has leaked.
    let succession = app.succession(&owners).await;
    if !succession.as_ref().is_ok_and(|rest| rest.is_rotated && !rest.is_empty()) {
        let exit = delivery.send(context, out, ns, vec![Change::SetOwners(owners)]).await?;
        if exit != Exit::Done {
            return Ok(exit);
        }
    }
    match succession {
        Ok(rest) => {
            let failures = rest.finish().await;
            failures.iter().for_each(print::note);
            let left = format!(
                "the catalog is rotated, but {} of its namespaces may keep their overseers. {CURE}",
                failures.len()
            );
            ensure!(failures.is_empty(), Exit::NotYet.because(left));
        }
        Err(AppError::Read(_, ReadError::Timeout(_))) => {
            print::note(format_args!(
                "If this is a catalog, its namespaces keep their overseers, since it could not be read. {CURE}."
            ));
        }
        Err(_) => {}
    }
    Ok(Exit::Done)
}
