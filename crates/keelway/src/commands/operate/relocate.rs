//! `keelway ns move` and `keelway ns consent`.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::{Result, ensure};
use keelway_client::ReadError;
use keelway_devnet::Devnet;
use keelway_format::{Consent, Move, NsId, limits};
use keelway_node::Config;
use keelway_ops::{AdminPort, relocate, survey};
use serde_json::json;
use std::{collections::BTreeSet, path::PathBuf};

#[derive(clap::Args)]
pub struct Destination {
    /// A namespace's name or ID
    ns: String,
    /// The nodes that are to order it, with commas
    #[arg(long, value_name = "NODE", required = true, value_delimiter = ',')]
    to: Vec<String>,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    destination: Destination,
    /// What `ns consent` printed for an owner or a steward. The key that signs here consents too
    #[arg(long, value_name = "TEXT", value_delimiter = ',')]
    consent: Vec<Consent>,
    /// The settings of the node that leads it now, or of several [default: the dev network's, or else node.toml]
    #[arg(long, value_name = "FILE", value_delimiter = ',', env = "KEELWAY_NODE_CONFIG")]
    config: Vec<PathBuf>,
}

impl Destination {
    async fn find(&self, context: &Context) -> Result<(NsId, Vec<survey::Node>)> {
        let ns = context.ns(&self.ns)?;
        let mut book = survey::book(context.client()?, &super::http(context)).await?;
        // The book keeps a node's former key for a while, and only the roster tells that from a retired node.
        let is_shared = |name: &String| survey::find_all(&book, name).is_ok_and(|found| found.len() > 1);
        if self.to.iter().any(is_shared) {
            let roster = keelway_ops::roster::read(context.client()?).await?;
            book.retain(|node| roster.heir(node.key).is_none());
        }
        let find = |name: &String| survey::find(&book, name).cloned();
        let nodes = self.to.iter().map(find).collect::<Result<Vec<_>>>()?;
        let distinct = BTreeSet::from_iter(nodes.iter().map(|node| node.key)).len();
        ensure!(
            distinct == nodes.len() && distinct % 2 == 1 && (3..=limits::MEMBERS).contains(&distinct),
            Exit::Usage.because("name 3, 5 or 7 different nodes")
        );
        Ok((ns, nodes))
    }

    pub async fn consent(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (signer, client, (ns, nodes)) = (context.signer()?, context.client()?, self.find(context).await?);
        client.learn_era(ns).await?;
        ensure!(client.locate(ns).await?.size > 0, ReadError::NotFound);
        let keys: Vec<_> = nodes.iter().map(|node| node.key).collect();
        let consent = relocate::next_move(client, ns, &keys)?.sign(&signer.key);
        out.result(&json!({"ns": ns, "consent": consent.to_string()}), consent)?;
        Ok(Exit::Done)
    }
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (client, http, (ns, nodes)) =
            (context.client()?, super::http(context), self.destination.find(context).await?);
        let keys: Vec<_> = nodes.iter().map(|node| node.key).collect();
        for node in &nodes {
            let answer = http.get::<serde_json::Value>(&node.url, "/v1/network").await;
            ensure!(
                answer.is_ok(),
                Exit::NotYet.because(format!("{} does not answer: start it, or choose another", node.name))
            );
        }
        let files = if self.config.is_empty() { default_configs(context)? } else { self.config };
        let admin = |file: &PathBuf| AdminPort::of(&Config::read(file)?, http.clone());
        let admins = files.iter().map(admin).collect::<Result<Vec<_>>>()?;
        let signer = context.key_name().map(|_| context.signer()).transpose()?;
        let consents = |asked: &Move| {
            signer.iter().map(|signer| asked.sign(&signer.key)).chain(self.consent.iter().copied()).collect()
        };
        relocate::to(client, &admins, ns, &keys, consents).await?;
        let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
        out.result(&json!({"ns": ns, "members": names}), format_args!("moved to {}", names.join(", ")))?;
        Ok(Exit::Done)
    }
}

pub(super) fn default_configs(context: &Context) -> Result<Vec<PathBuf>> {
    let (dev, network) =
        (Devnet::attach(&context.home.folder("dev")?, &std::env::current_exe()?), context.network()?);
    Ok(match dev.ok().filter(|dev| dev.network() == network) {
        Some(dev) => {
            let running = (0..dev.nodes().len()).filter(|at| dev.pid(*at).is_some());
            running.map(|at| dev.nodes()[at].config.clone()).collect()
        }
        None => vec![Config::FILE.into()],
    })
}
