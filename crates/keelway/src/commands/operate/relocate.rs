//! `keelway ns move`.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::{Result, ensure};
use keelway_devnet::Devnet;
use keelway_format::limits;
use keelway_node::Config;
use keelway_ops::{AdminPort, relocate, survey};
use serde_json::json;
use std::{collections::BTreeSet, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// The nodes that are to order it, with commas
    #[arg(long, value_name = "NODE", required = true, value_delimiter = ',')]
    to: Vec<String>,
    /// The settings of the node that leads it now, or of several [default: the dev network's, or else node.toml]
    #[arg(long, value_name = "FILE", value_delimiter = ',', env = "KEELWAY_NODE_CONFIG")]
    config: Vec<PathBuf>,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, client, http) = (context.ns(&self.ns)?, context.client()?, super::http(context));
        let book = survey::book(client, &http).await?;
        let nodes = self.to.iter().map(|name| survey::find(&book, name)).collect::<Result<Vec<_>>>()?;
        let keys: Vec<_> = nodes.iter().map(|node| node.key).collect();
        let fits = BTreeSet::from_iter(&keys).len() == keys.len() && keys.len() % 2 == 1;
        ensure!(
            fits && (3..=limits::MEMBERS).contains(&keys.len()),
            Exit::Usage.because("name 3, 5 or 7 different nodes")
        );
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
        relocate::to(client, &admins, ns, &keys).await?;
        let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
        out.result(&json!({"ns": ns, "members": names}), format_args!("moved to {}", names.join(", ")))?;
        Ok(Exit::Done)
    }
}

fn default_configs(context: &Context) -> Result<Vec<PathBuf>> {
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
