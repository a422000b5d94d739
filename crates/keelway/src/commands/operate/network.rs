//! `keelway network`.

use crate::commands::{change::Proposing, ns, proposal};
use crate::{context::Context, exit::Exit, files, print, print::Out, report::Report};
use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use keelway_client::Draft;
use keelway_format::{Action, encode};
use keelway_ops::Card;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a network file from the founders' cards, offline. The same cards and release give the same ID
    Found(Found),
    /// Write the roster's first entry, as the stewards, once the founders run
    Open(Proposing),
    /// Raise the network's version, as the stewards, once its nodes run a new release. No node can go back afterwards
    Upgrade(super::upgrade::Args),
}

#[derive(clap::Args)]
pub struct Found {
    /// What `node init` made for each founding node
    #[arg(value_name = "CARD", required = true)]
    cards: Vec<PathBuf>,
    /// The keys that admit and remove operators, with commas
    #[arg(long, value_name = "KEY", required = true, value_delimiter = ',')]
    stewards: Vec<String>,
    /// How many of the stewards must sign. Needed if there are several
    #[arg(long, value_name = "M")]
    threshold: Option<u8>,
    /// The size of a committee [default: 5 where there are five operators, else 3]
    #[arg(long, value_parser = PossibleValuesParser::new(["3", "5", "7"]).try_map(|size| size.parse::<u8>()))]
    members: Option<u8>,
    /// Give every namespace a committee of its own
    #[arg(long)]
    own_committees: bool,
    /// Let anybody create namespaces, with no operator's ticket and no quota
    #[arg(long)]
    no_tickets: bool,
    #[arg(long, value_name = "FILE", default_value = "network.bin")]
    out: PathBuf,
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Found(args) => args.run(context, out),
            Self::Upgrade(args) => args.run(context, out).await,
            Self::Open(Proposing { propose, expires }) => {
                let client = context.client()?;
                client.ready().await?;
                let create = Action::Create(Box::new((**context.directory()?.founding()).clone()));
                if let Some(file) = propose {
                    return proposal::propose(out, &file, client.network(), [create], None, expires);
                }
                let signer = context.signer()?;
                let written = client.send(Draft::shared(client.network(), signer.key, create)).await;
                Report::new(&written, None, Some(&signer.name)).show(out)
            }
        }
    }
}

impl Found {
    fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let stewards = ns::owners(&context.home, &self.stewards, self.threshold, "--threshold")?;
        let cards = self.cards.iter().map(|file| Card::read(file)).collect::<Result<_>>()?;
        let founding =
            keelway_ops::found(cards, stewards, self.members, self.own_committees, !self.no_tickets)?;
        let (bytes, file, network) = (encode(&founding), self.out.display(), founding.id());
        let is_other = std::fs::read(&self.out).is_ok_and(|old| old != bytes);
        ensure!(!is_other, "{file} is another network's: pick another --out");
        files::replace(&self.out, bytes)?;
        print::note(format_args!(
            "Put {file} beside each founder's node.toml and start the nodes. Then the stewards run `keelway network open`."
        ));
        out.result(&json!({ "network": network, "file": self.out }), network).map(|()| Exit::Done)
    }
}
