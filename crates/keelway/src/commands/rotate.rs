//! Changes of owners. If the namespace is a catalog, the oversight of its sellers' namespaces must go with it.

use super::{catalog, change::Delivery};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Result, ensure};
use keelway_client::{App, AppError, Changes, ReadError, Succession};
use keelway_format::{Change, NsId, Owners, SecretKey, Seq};
use std::{fs, path::PathBuf, sync::Arc};

const UNFINISHED: &str = "the rotation is saved, but if this is a catalog, a former owner may still oversee some of its \
    namespaces. Repeat the command with the same --id, or once this key may read the catalog. Owners who sign together \
    must first give the catalog an admin. Where that does not help, each seller must repeat its `ns create --app`";

const LEFT: &str = "the new owners are saved, but if this is a catalog, a former owner may still oversee some of its \
    namespaces. Only that owner can hand them on, with `ns rotate` while it may read the catalog. Otherwise each \
    seller must repeat its `ns create --app`";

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

async fn send(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    changes: Vec<Change>,
    delivery: Delivery,
    at: &mut Seq,
) -> Result<Exit> {
    let send = async |key: &Arc<SecretKey>, changes: Changes| {
        let written = context.client()?.change_all(ns, key, &changes).await;
        *at = written.saved().unwrap_or(0);
        Ok(written)
    };
    delivery.send_by(context, out, ns, changes, send).await
}

/// A takeover or a proposal, whose sender may have the right to read the namespace before it, after it, or never.
pub struct Transfer<'a> {
    context: &'a Context,
    app: App,
    owners: Owners,
    before: Option<Succession>,
}

impl<'a> Transfer<'a> {
    pub async fn begin(context: &'a Context, ns: NsId, changes: &[Change]) -> Result<Option<Self>> {
        let [Change::SetOwners(owners) | Change::Recover(owners)] = changes else { return Ok(None) };
        let client = context.client()?;
        if ns == client.network() {
            return Ok(None);
        }
        // It takes no key to submit, and any key reads what is public.
        let key =
            context.signer().map_or_else(|_| keelway_client::new_key().into(), |signer| signer.key.clone());
        let mut transfer = Self { context, app: client.app(ns, &key), owners: owners.clone(), before: None };
        // A takeover may be racing a thief.
        if let [Change::SetOwners(_)] = changes {
            transfer.before = transfer.read().await.ok();
        }
        Ok(Some(transfer))
    }

    async fn read(&self) -> Result<Succession, AppError> {
        self.app
            .succession(&self.owners, catalog::remembered(self.context, self.app.catalog()).collect())
            .await
    }

    /// Hands on what this key can, once the change is saved at `at`. Fails if it finds that more may be left.
    pub async fn finish(mut self, at: Seq) -> Result<()> {
        let read = match self.before.take() {
            Some(rest) => Ok(rest),
            None => self.read().await,
        };
        let failures = match read {
            Ok(mut rest) => self.app.hand_on(&mut rest, at).await,
            Err(AppError::Read(_, ReadError::Deleted { .. })) => Vec::new(),
            Err(AppError::Read(_, ReadError::NotReader | ReadError::Frozen { .. })) => {
                print::note(
                    "This key may not read the namespace. If that is a catalog, repeat this as a new owner, \
                    to learn whether a former one still oversees its sellers' namespaces.",
                );
                Vec::new()
            }
            Err(error) => vec![error],
        };
        failures.iter().for_each(print::note);
        ensure!(failures.is_empty(), Exit::NotYet.because(LEFT));
        Ok(())
    }
}

/// `keelway ns recover`.
pub async fn take_over(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    owners: Owners,
    delivery: Delivery,
) -> Result<Exit> {
    let (takeover, mut at) = (vec![Change::Recover(owners)], 0);
    let transfer = Transfer::begin(context, ns, &takeover).await?;
    let exit = send(context, out, ns, takeover, delivery, &mut at).await?;
    if let (Some(transfer), Exit::Done) = (transfer, exit) {
        transfer.finish(at).await?;
    }
    Ok(exit)
}

/// `keelway ns rotate`.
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
        let exit = send(context, out, ns, rotation, delivery, &mut at).await?;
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
