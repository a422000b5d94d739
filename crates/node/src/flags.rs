//! The flags that override a node's settings, and that `node init` writes into them.

use crate::config::{Config, read_toml};
use crate::durable::{self, Readers};
use anyhow::{Context, Result};
use keelway_format::NsId;
use std::{net::SocketAddr, path::PathBuf};

/// The flags that override the file.
#[derive(Debug, clap::Args)]
pub struct Flags {
    /// The node's settings, in TOML [default: node.toml, if there is one]
    #[arg(long, value_name = "FILE", env = "KEELWAY_NODE_CONFIG")]
    config: Option<PathBuf>,
    /// The node's secret key [default: node.key]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The network's founding policy [default: network.bin]
    #[arg(long, value_name = "FILE")]
    network_file: Option<PathBuf>,
    /// A running node's URL, from which a new node fetches the network file and the roster
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    join: Vec<String>,
    /// The data folder [default: data]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// A memory file system for the restart note [default: /dev/shm]
    #[arg(long, value_name = "FOLDER")]
    notes: Option<PathBuf>,
    /// Where to listen for other nodes [default: 0.0.0.0:7401]
    #[arg(long, value_name = "IP:PORT")]
    peers_listen: Option<SocketAddr>,
    /// The address that other nodes dial
    #[arg(long, value_name = "HOST:PORT")]
    peers_advertise: Option<String>,
    /// Where to listen for clients [default: 0.0.0.0:7400]
    #[arg(long, value_name = "IP:PORT")]
    clients_listen: Option<SocketAddr>,
    /// The URL that clients dial [default: https://, with the host that other nodes dial]
    #[arg(long, value_name = "URL")]
    clients_advertise: Option<String>,
    /// Take clients without TLS from other hosts, such as a proxy that ends it
    #[arg(long, env = "KEELWAY_CLEAR_TEXT")]
    clients_clear_text: bool,
    /// Where to serve status, metrics and admin calls [default: 127.0.0.1:7402]
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// What to log [default: info]
    #[arg(long, value_name = "LEVEL", env = "KEELWAY_LOG")]
    log_level: Option<String>,
}

impl Flags {
    pub fn load(self) -> Result<Config> {
        let file = self.file();
        let config =
            if self.config.is_some() || file.exists() { Config::read(&file)? } else { Config::default() };
        self.over(config)
    }

    /// The file that [`Flags::save`] writes.
    pub fn file(&self) -> PathBuf {
        self.config.clone().unwrap_or(Config::FILE.into())
    }

    /// Puts the flags and `network` in the file, once `accept` has taken the result. It is rewritten only if they change it.
    pub fn save<T>(mut self, network: Option<NsId>, accept: impl FnOnce(&Config) -> Result<T>) -> Result<T> {
        let file = self.file();
        for path in [&mut self.key_file, &mut self.network_file, &mut self.data, &mut self.notes]
            .into_iter()
            .flatten()
        {
            *path = std::path::absolute(&path)?;
        }
        let old: Option<Config> = file.exists().then(|| read_toml(&file)).transpose()?;
        let mut config = self.over(old.clone().unwrap_or_default())?;
        config.network = network.or(config.network);
        let text = toml::to_string(&config)?;
        durable::create_folder(&file.with_file_name(""), Readers::Anybody)
            .with_context(|| format!("cannot write {}", file.display()))?;
        let config = config.beside(&file)?;
        crate::slips::check(&config, old.clone().map(|old| old.beside(&file)).transpose()?.as_ref())?;
        let accepted = accept(&config)?;
        if old.map(|old| toml::to_string(&old)).transpose()?.as_ref() != Some(&text) {
            durable::replace(&file, Readers::Anybody, text)?;
        }
        Ok(accepted)
    }

    fn over(self, mut config: Config) -> Result<Config> {
        config.join = if self.join.is_empty() { config.join } else { self.join };
        config.key_file = self.key_file.unwrap_or(config.key_file);
        config.network_file = self.network_file.unwrap_or(config.network_file);
        config.data = self.data.unwrap_or(config.data);
        config.notes = self.notes.unwrap_or(config.notes);
        config.peers.listen = self.peers_listen.unwrap_or(config.peers.listen);
        config.peers.advertise = self.peers_advertise.or(config.peers.advertise);
        config.clients.listen = self.clients_listen.unwrap_or(config.clients.listen);
        config.clients.advertise = self.clients_advertise.or(config.clients.advertise);
        config.clients.clear_text |= self.clients_clear_text;
        config.admin.listen = self.admin_listen.unwrap_or(config.admin.listen);
        config.log.level = self.log_level.unwrap_or(config.log.level);
        Ok(config)
    }
}
