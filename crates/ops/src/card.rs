//! A node's public description, and a network founded on some of them.

use anyhow::{Context, Result, ensure};
use keelway_format::{DiskId, FirstPolicy, NetworkSettings, NodeInfo, Operator, Owners, PublicKey};
use keelway_node::durable::{self, Readers};
use keelway_node::founding::{self, Founders};
use keelway_node::{Config, config::read_toml, keyfile};
use keelway_roster::{Record, Roster};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

/// It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub name: String,
    pub site: String,
    pub operator_name: String,
    pub operator: PublicKey,
    pub key: PublicKey,
    pub disk: DiskId,
    pub address: String,
    pub url: String,
}

impl Card {
    /// What a card is called, beside its node's settings.
    pub const FILE: &str = "card.toml";

    /// Gives the node with these settings a key and a data folder, and saves its card in `file`.
    /// A node that has both keeps them, and only the card changes. Without its old card, it must be stopped.
    pub fn issue(file: &Path, config: &Config, name: &str, site: &str, operator: &Operator) -> Result<Self> {
        let address = config.address()?;
        // Bad settings are refused before a key is made.
        config.url()?;
        let old = file.exists().then(|| Self::read(file)).transpose()?;
        let is_new = old.is_none() && !config.key_file.exists();
        let key = (!is_new).then(|| keyfile::read(&config.key_file)).transpose()?.map(|key| key.public());
        let disk = match &old {
            Some(old) => Some(old.disk),
            None => keelway_node::disk_of(config, key)?,
        };
        let key = key.map_or_else(|| keyfile::create(&config.key_file).map(|key| key.public()), Ok)?;
        ensure!(
            old.as_ref().is_none_or(|old| old.key == key),
            "{} is another node's card: give each node a folder of its own",
            file.display()
        );
        let card = Self {
            name: name.into(),
            site: site.into(),
            operator_name: operator.name.clone(),
            operator: operator.key,
            key,
            disk: disk.unwrap_or_else(|| DiskId(rand::random())),
            address,
            url: config.listed_url(key)?,
        };
        card.check(&Roster { operators: [(operator.key, String::new())].into(), ..Roster::default() })?;
        if disk.is_none() {
            keelway_node::init_disk(config, key, card.disk)?;
        }
        durable::replace(file, Readers::Anybody, toml::to_string(&card)?)?;
        Ok(card)
    }

    pub fn read(file: &Path) -> Result<Self> {
        read_toml(file)
    }

    pub fn info(&self) -> NodeInfo {
        let Self { name, site, operator, key, disk, address, url, .. } = self.clone();
        NodeInfo { key, disk, name, operator, site, address, url }
    }

    /// The records that list this node and name its operator.
    pub fn records(&self) -> [Record; 2] {
        [Record::Node(Box::new(self.info())), Record::Name(self.operator_name.clone())]
    }

    pub(crate) fn check(&self, roster: &Roster) -> Result<()> {
        let checked = self.records().iter().try_for_each(|record| roster.check(self.operator, record));
        checked.with_context(|| format!("node {}", self.name))
    }
}

/// The same cards, in any order, give the same network ID. `members` defaults by the number of operators.
pub fn found(
    mut cards: Vec<Card>,
    stewards: Owners,
    members: Option<u8>,
    own_committees: bool,
    tickets: bool,
) -> Result<FirstPolicy> {
    cards.sort_by(|a, b| a.name.cmp(&b.name));
    let operators: BTreeMap<_, _> =
        cards.iter().map(|card| (card.operator, card.operator_name.clone())).collect();
    let roster = Roster { operators, ..Roster::default() };
    for (at, card) in cards.iter().enumerate() {
        card.check(&roster)?;
        if let Some(other) = cards[..at].iter().find(|other| other.address == card.address) {
            anyhow::bail!(
                "{} and {} are both at {}: set peers.advertise",
                other.name,
                card.name,
                card.address
            );
        }
    }
    if let Some(members) = members.filter(|members| usize::from(*members) > cards.len()) {
        anyhow::bail!(
            "committees of {members} need at least {members} founding nodes: add cards, or leave out --members"
        );
    }
    let members = members.unwrap_or(founding::default_members(roster.operators.len()));
    founding::found(Founders {
        stewards,
        settings: NetworkSettings { members, own_committees, tickets },
        operators: roster.operators.into_iter().map(|(key, name)| Operator { key, name }).collect(),
        nodes: cards.iter().map(Card::info).collect(),
        seatless: 0,
    })
}
