//! `keelway withdraw` and `leave`.

use super::change::Delivery;
use super::revocable;
use crate::{context::Context, exit::Exit, keys::KeyList, print, print::Out, values::RoleName};
use anyhow::Result;
use keelway_client::{Changes, Outcome};
use keelway_format::{Change, NotYet, PublicKey, Role};

#[derive(clap::Args)]
pub struct Withdraw {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    what: Withdrawing,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Withdrawing {
    #[command(flatten)]
    pub keys: KeyList,
    #[command(flatten)]
    pub roles: Roles,
    /// Also name keys that were never granted, such as guests whose invitations are unused
    #[arg(long)]
    pub ungranted: bool,
}

#[derive(clap::Args)]
pub struct Roles {
    /// One role, or several with commas [default: all]
    #[arg(long, value_delimiter = ',', ignore_case = true)]
    role: Vec<RoleName>,
}

impl Roles {
    pub fn list(&self) -> Vec<Role> {
        if self.role.is_empty() {
            Role::ALL.into()
        } else {
            self.role.iter().map(|&role| role.into()).collect()
        }
    }

    fn changes(&self, keys: &[PublicKey]) -> Vec<Change> {
        Changes::of_keys(keys, |keys| Change::withdraw(self.list(), keys)).list().into()
    }
}

impl Withdraw {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, keys) = (context.ns(&self.ns)?, self.what.keys.read(&context.home, out)?);
        if !self.what.ungranted
            && let Some(unknown) = revocable::check(context, ns, &keys, self.delivery.is_proposal()).await?
        {
            return unknown.show(out);
        }
        self.delivery.send(context, out, ns, self.what.roles.changes(&keys)).await
    }
}

#[derive(clap::Args)]
pub struct Leave {
    /// A namespace's name or ID
    ns: String,
    #[command(flatten)]
    roles: Roles,
    #[command(flatten)]
    delivery: Delivery,
}

impl Leave {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, changes) = (context.ns(&self.ns)?, self.roles.changes(&[context.signer()?.key.public()]));
        let send = async |key: &_, changes| {
            let written = context.client()?.change_all(ns, key, &changes).await;
            if written.outcome == Outcome::NotYet(NotYet::NotEntitled) {
                print::note(
                    "The key has no such role to give up, or it is an owner, which leaves by `keelway ns rotate`.",
                );
            }
            Ok(written)
        };
        self.delivery.send_by(context, out, ns, changes, send).await
    }
}
