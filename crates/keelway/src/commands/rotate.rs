//! `keelway ns rotate`. If the namespace is a catalog, the oversight of its sellers' namespaces goes with it.

use super::{catalog, change::Delivery};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, ensure};
use keelway_client::{Changes, Succession};
use keelway_format::{Change, NsId, Owners, SecretKey};
use std::{fs, path::PathBuf, sync::Arc};

const UNFINISHED: &str = "the rotation is saved, but if this is a catalog, a former owner may still oversee some of its \
    namespaces. Repeat the command with the same --id, or once this key may read the catalog. Owners who sign together \
    must first give the catalog an admin. Where that does not help, each seller must repeat its `ns create --app`";

/// Where the home keeps what is left of a rotation, for a retry by a key that may no longer read the namespace.
/// Without it, that retry fails.
struct Kept(Option<PathBuf>);

impl Kept {
    fn load(&self, owners: &Owners) -> Option<Succession> {
        let rest: Succession = serde_json::from_slice(&fs::read(self.0.as_ref()?).ok()?).ok()?;
        (rest.owners() == owners).then_some(rest)
    }

    fn store(&self, rest: &Succession) -> Option<()> {
        fs::write(self.0.as_ref()?, serde_json::to_vec(rest).ok()?).ok()
    }
}

pub async fn run(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    owners: Owners,
    delivery: Delivery,
) -> Result<Exit> {
    let rotation = vec![Change::SetOwners(owners.clone())];
    let (client, key) = (context.client()?, &context.signer()?.key);
    if ns == client.network() {
        return delivery.send(context, out, ns, rotation).await;
    }
    let (app, name) = (client.app(ns, key), format!("{ns}-{}", key.public()));
    let kept = Kept(context.home.folder("rotations").ok().map(|folder| folder.join(name)));
    // No failure here may hold up the rotation of a key that has leaked.
    let read = app.succession(&owners, catalog::remembered(context, ns).collect()).await;
    let mut at = 0;
    if let Ok(rest) = &read {
        kept.store(rest);
    }
    if !read.as_ref().is_ok_and(Succession::is_rotated) {
        let send = async |key: &Arc<SecretKey>, changes: Changes| {
            let written = client.change_all(ns, key, &changes).await;
            at = written.saved().unwrap_or(0);
            Ok(written)
        };
        let exit = delivery.send_by(context, out, ns, rotation, send).await?;
        if exit != Exit::Done {
            return Ok(exit);
        }
    }
    let failures = match read.or_else(|error| kept.load(&owners).ok_or(error)) {
        Ok(mut rest) => {
            let failures = app.hand_on(&mut rest, at).await;
            kept.store(&rest);
            failures
        }
        Err(error) => vec![error],
    };
    failures.iter().for_each(print::note);
    ensure!(failures.is_empty(), Exit::NotYet.because(UNFINISHED));
    Ok(Exit::Done)
}
