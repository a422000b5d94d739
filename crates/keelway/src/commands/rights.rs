//! `keelway grant`, `revoke`, `invite` and `token`.

use super::change::Delivery;
use super::repeats::Asked;
use super::revocable;
use crate::context::{Context, Signer};
use crate::values::{self, RoleName, When};
use crate::{exit::Exit, keys::KeyList, print, print::Out};
use anyhow::{Context as _, Result, bail, ensure};
use keelway_client::{AppError, Outcome, Point, ReadError};
use keelway_format::{Change, Grants, Invitation, NotYet, NsId, PublicKey, Role, limits};
use serde_json::json;

#[derive(clap::Args)]
pub struct Grant {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    what: Granting,
    /// Let the proposal give back roles that were withdrawn up to this entry
    #[arg(long, value_name = "N", requires = "propose")]
    since: Option<Point>,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Granting {
    #[command(flatten)]
    pub keys: KeyList,
    /// One role, or several with commas
    #[arg(long, default_value = "writer", value_delimiter = ',', ignore_case = true)]
    role: Vec<RoleName>,
}

impl Granting {
    pub fn roles(&self) -> Vec<Role> {
        self.role.iter().map(|&role| role.into()).collect()
    }

    pub fn changes(&self, keys: &[PublicKey]) -> Vec<Change> {
        let grant = |keys: &[PublicKey]| Change::grant(self.roles(), keys.into());
        keys.chunks(limits::KEYS_PER_CHANGE).map(grant).collect()
    }
}

impl Grant {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, keys) = (context.ns(&self.ns)?, self.what.keys.read(&context.home, out)?);
        if let Some(since) = self.since {
            let last = context.client()?.head(ns, context.access()?).await?.item.size;
            let why = format!(
                "--since is past the last entry, {last}, so it could undo a withdrawal still to come"
            );
            ensure!(since.seq() <= last, Exit::Usage.because(why));
        }
        let send = async |key: &_, changes| {
            Asked { context, ns, key, waits: Default::default() }.send(changes).await
        };
        self.delivery.since(self.since).send_by(context, out, ns, self.what.changes(&keys), send).await
    }
}

#[derive(clap::Args)]
pub struct Revoke {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    what: Revoking,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Revoking {
    #[command(flatten)]
    pub keys: KeyList,
    /// What becomes of the rights that these keys gave: `stand`, `fall`, or `after N` for those given
    /// after entry N to fall
    #[arg(long, value_name = "HOW", num_args = 1..=2, default_value = "stand", action = clap::ArgAction::Set)]
    grants: Vec<String>,
    /// Also bar keys that were never granted, such as guests whose invitations are unused
    #[arg(long)]
    pub ungranted: bool,
}

impl Revoking {
    pub fn grants(&self) -> Result<Grants> {
        Ok(self.grants_and_point()?.0)
    }

    fn grants_and_point(&self) -> Result<(Grants, Option<Point>)> {
        let words = self.grants.join(" ").to_ascii_lowercase();
        Ok(match (words.as_str(), words.strip_prefix("after").map(|seq| seq.trim().parse::<Point>())) {
            ("stand", _) => (Grants::Stand, None),
            ("fall", _) => (Grants::Fall, None),
            (_, Some(Ok(point))) => (Grants::FallAfter(point.seq()), Some(point)),
            _ => bail!(Exit::Usage.because(format!(
                "--grants takes `stand`, `fall` or `after N`, not `{words}`: put it after the keys"
            ))),
        })
    }

    pub fn changes(&self, keys: &[PublicKey]) -> Result<Vec<Change>> {
        let grants = self.grants()?;
        Ok(keys
            .chunks(limits::KEYS_PER_CHANGE)
            .map(|keys| Change::Revoke { keys: keys.into(), grants })
            .collect())
    }
}

impl Revoke {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (_, point) = self.what.grants_and_point()?;
        let (ns, keys) = (context.ns(&self.ns)?, self.what.keys.read(&context.home, out)?);
        if !self.what.ungranted
            && let Some(unknown) = revocable::check(context, ns, &keys, self.delivery.is_proposal()).await?
        {
            return unknown.show(out);
        }
        self.delivery.at(point).send(context, out, ns, self.what.changes(&keys)?).await
    }
}

#[derive(clap::Args)]
pub struct Invite {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    keys: KeyList,
    /// NS is an app: invite the keys to all its namespaces, later ones too
    #[arg(long)]
    app: bool,
    /// Let the keys read too
    #[arg(long)]
    read: bool,
    /// A wait such as 2h, or a time such as 2030-01-05T18:00:00Z
    #[arg(long, value_name = "WHEN", default_value = "24h")]
    expires: When,
}

impl Invite {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, issuer) = (context.ns(&self.ns)?, context.signer()?);
        let guests = self.keys.read(&context.home, out)?;
        if self.app
            && let Err(error) = context.client()?.app(ns, &issuer.key).take_invitations().await
        {
            match &error {
                // The grant that made this key an inviter of the app has done it.
                AppError::Write(at, written)
                    if *at == ns && written.outcome == Outcome::NotYet(NotYet::NotEntitled) => {}
                AppError::Read(at, ReadError::NotReader) if *at == ns => {}
                _ => print::note(format_args!(
                    "Some of the app's namespaces may not take this yet, since {error}"
                )),
            }
        }
        let sign = if self.app { Invitation::sign_for_app } else { Invitation::sign };
        let expires = self.expires.time(values::local_time());
        for guest in guests {
            let text = sign(&issuer.key, ns, guest, self.read, expires).to_string();
            out.result(&json!({"ns": ns, "key": guest, "invitation": text, "expires": expires.0}), &text)?;
        }
        Ok(Exit::Done)
    }
}

/// Tells a mix-up from a forgery before sending, where the network could say only "bad signature".
pub fn read_invitation(text: &str, ns: NsId, guest: &Signer) -> Result<Invitation> {
    let invitation: Invitation = (text.parse().ok())
        .context("--invitation is neither what `keelway invite` printed nor a file that holds it")?;
    let mix_up = format!(
        "refused: the invitation is not for {} in this namespace; check --key and the name",
        guest.name
    );
    ensure!(invitation.claim(ns, guest.key.public()).holds(), Exit::Refused.because(mix_up));
    Ok(invitation)
}

#[derive(clap::Args)]
pub struct Token {
    /// A namespace's name or ID
    ns: String,
    /// At most 1h away
    #[arg(long, value_name = "WHEN", default_value = "10m")]
    expires: When,
}

impl Token {
    pub fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, reader, now) = (context.ns(&self.ns)?, context.signer()?, values::local_time());
        let expires = self.expires.time(now);
        if expires > now.plus_ms(limits::TOKEN_AHEAD_MS) {
            return Err(
                Exit::Usage.because("a token lasts at most 1h: for longer, grant the bearer's own key")
            );
        }
        let token = keelway_format::Token::sign(&reader.key, ns, expires).to_string();
        out.result(&json!({"ns": ns, "token": token, "expires": expires.0}), &token)?;
        Ok(Exit::Done)
    }
}
