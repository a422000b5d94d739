//! The commands of those who run a network. `keelway-ops` does the work.

pub mod backup;
mod network;
mod node;
pub mod plans;
mod recover;
pub mod relocate;
mod rotate;
mod status;
pub mod stewards;
mod unjudged;
pub mod upgrade;

pub use node::Command as NodeCommand;

use super::change::Delivery;
use crate::{context::Context, exit::Exit, print::Out};
use anyhow::{Result, ensure};
use keelway_ops::{Http, roster};
use std::time::Duration;

/// A node that takes longer than this to say how it is counts as down.
const HTTP_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say which nodes answer, and name any committee that has no quorum
    Status(status::Args),
    /// Found a network
    #[command(subcommand)]
    Network(network::Command),
    /// Admit and remove operators, as a steward
    #[command(subcommand)]
    Operator(Operator),
    /// Replace committees that have lost their majority, as a steward
    #[command(subcommand)]
    Recover(recover::Command),
}

#[derive(clap::Subcommand)]
pub enum Operator {
    /// Let a key add nodes
    Admit(Target),
    /// Bar an operator for ever, and retire all its nodes
    Remove(Target),
    /// Replace an operator's key. Its nodes and its customers' tickets go on as they are
    Rotate(rotate::OperatorArgs),
    /// List the operators
    List,
}

#[derive(clap::Args)]
pub struct Target {
    /// A public key, a local key's name, or for `remove` the operator's name
    #[arg(value_name = "KEY")]
    operator: String,
    #[command(flatten)]
    delivery: Delivery,
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Status(args) => args.run(context, out).await,
            Self::Network(command) => command.run(context, out).await,
            Self::Recover(command) => command.run(context, out).await,
            Self::Operator(command) => command.run(context, out).await,
        }
    }
}

impl Operator {
    async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (delivery, change) = match self {
            Self::Admit(Target { operator, delivery }) => {
                (delivery, keelway_roster::admission(context.home.public_key(&operator)?))
            }
            Self::Remove(Target { operator, delivery }) => {
                let local = context.home.public_key(&operator).ok();
                let key = roster::find_operator(context.client()?, &operator, local).await?;
                let roster = roster::read(context.client()?).await?;
                let latest = roster.latest_key(key);
                ensure!(
                    latest == key,
                    "that key has been replaced, and the operator's is now {}",
                    latest.printed()
                );
                let (removal, is_proposal) = (roster.dismissal(key), delivery.is_proposal());
                let exit = delivery.send(context, out, context.network()?, vec![removal.clone()]).await?;
                if exit == Exit::Done && !is_proposal {
                    stewards::confirm_removal(context, context.network()?, &[removal]).await?;
                }
                return Ok(exit);
            }
            Self::Rotate(args) => return args.run(context, out).await,
            Self::List => {
                let roster = roster::read(context.client()?).await?;
                for (key, name) in &roster.operators {
                    let is_own = |one: &&keelway_roster::Listing| one.info.operator == *key;
                    let nodes = roster
                        .nodes
                        .values()
                        .filter(is_own)
                        .filter(|one| one.standing != keelway_roster::Standing::Retired)
                        .count();
                    let json = serde_json::json!({"key": key, "name": name, "nodes": nodes});
                    out.result(&json, format_args!("{}  {nodes:4} nodes  {name}", key.printed()))?;
                }
                return Ok(Exit::Done);
            }
        };
        delivery.send(context, out, context.network()?, vec![change]).await
    }
}

pub(super) fn http(context: &Context) -> Http {
    Http::new(context.global.timeout.min(HTTP_PATIENCE))
}

/// The URLs that the flags and the profile give.
fn known_urls(context: &Context) -> Vec<String> {
    let saved = context.profile.iter().flat_map(|(_, profile)| &profile.nodes);
    context.global.node.iter().chain(saved).cloned().collect()
}
