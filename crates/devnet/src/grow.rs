//! Nodes that join after the founding, as they would anywhere: by the roster, from the network ID and a URL.

use crate::layout::{self, DEFAULT_MAX_OPERATORS, DevNode, in_parallel};
use crate::{Devnet, ports};
use anyhow::{Context, Result, ensure};
use keelway_client::{Client, Options, Trust};
use keelway_format::Operator;
use keelway_node::Config;
use keelway_ops::{Card, roster};
use std::{fs, ops::Range};

/// How many running nodes a new one is told of.
const JOIN_URLS: usize = 3;

impl Devnet {
    /// Starts `count` more nodes, each with a new operator while there are fewer than 70, and returns their
    /// positions once they are in the roster. They copy the first node's settings.
    pub fn add(&mut self, count: usize) -> Result<Range<usize>> {
        let added = self.nodes.len()..self.nodes.len() + count;
        let running = (0..added.start).rev().filter(|at| self.pid(*at).is_some());
        let urls: Vec<_> = running.take(JOIN_URLS).map(|at| self.nodes[at].url.clone()).collect();
        ensure!(!urls.is_empty(), "the network is not running: start it with `keelway dev --detach`");
        let (ports, claims) = ports::reserve(3 * count)?;
        self.claims.extend(claims);
        let model: Config = keelway_node::config::read_toml(&self.nodes[0].config)?;
        let founders = self.genesis();
        let sites =
            founders.nodes.iter().map(|node| &node.site).collect::<std::collections::BTreeSet<_>>().len();
        let operator = |at: usize| {
            let number = (founders.operators.len() + at - founders.nodes.len()) % DEFAULT_MAX_OPERATORS + 1;
            let name = format!("operator{number}");
            anyhow::Ok(Operator { key: layout::key(&layout::key_file(&self.folder, &name))?, name })
        };
        let operators = added.clone().map(operator).collect::<Result<Vec<_>>>()?;
        let cards = in_parallel(count, |nth| {
            let (at, mut config) = (added.start + nth, model.clone());
            config.network_file = Config::default().network_file;
            (config.network, config.join) = (Some(self.network()), urls.clone());
            let config = layout::write_config(&self.folder, at, config, &ports[3 * nth..], false)?;
            let (name, site) = (layout::node_name(at), layout::site_name(at, sites));
            Card::issue(&self.folder.join(&name).join(Card::FILE), &config, &name, &site, &operators[nth])
        })?;
        let enrol = || {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(self.enrol(urls, &cards))
        };
        std::thread::scope(|scope| scope.spawn(enrol).join().expect("no panic")).inspect_err(|_| {
            cards.iter().for_each(|card| _ = fs::remove_dir_all(self.folder.join(&card.name)));
        })?;
        for card in &cards {
            self.nodes.push(DevNode::read(&self.folder, &card.operator_name, &card.info())?);
        }
        in_parallel(count, |nth| self.start_node(added.start + nth, false))?;
        in_parallel(count, |nth| self.wait_ready(added.start + nth))?;
        Ok(added)
    }

    async fn enrol(&self, urls: Vec<String>, cards: &[Card]) -> Result<()> {
        let client = Client::start(Options::with_trust(urls, Trust::founded(self.founding().clone())?))?;
        let (steward, before) = (self.steward()?, roster::read(&client).await?);
        for card in cards.iter().filter(|card| !before.operators.contains_key(&card.operator)) {
            let admission = keelway_roster::admission(card.operator);
            client
                .change(self.network(), &steward, admission)
                .await
                .saved()
                .context("cannot admit an operator")?;
        }
        let roster = roster::read(&client).await?;
        for card in cards {
            roster::add(&client, &self.operator_key(&card.operator_name)?, &roster, card).await?;
        }
        Ok(())
    }
}
