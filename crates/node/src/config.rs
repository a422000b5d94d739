//! A node's settings: a TOML file, which flags override.

use anyhow::{Context, Result, anyhow, ensure};
use keelway_client::dial::NodeUrl;
use keelway_core::Tuning;
use keelway_format::{NsId, PublicKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The bounds on each of the waits in [`Repair`].
const REPAIR_WAITS: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_secs(365 * 86_400);
/// Enough for a leader at full load. They sleep while there is nothing to do.
const IO_THREADS: NonZeroUsize = NonZeroUsize::new(4).unwrap();

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub key_file: PathBuf,
    pub network_file: PathBuf,
    /// The network's ID, and nodes' URLs from which to fetch the network file and the roster.
    pub network: Option<NsId>,
    pub join: Vec<String>,
    /// Earlier releases took it, and it has no effect: the stewards raise versions.
    #[serde(skip_serializing)]
    pub version: Option<u16>,
    pub data: PathBuf,
    /// A folder that a reboot empties and that no backup holds.
    pub notes: PathBuf,
    pub io_threads: NonZeroUsize,
    pub peers: Peers,
    pub clients: Clients,
    pub admin: Admin,
    pub log: Log,
    pub repair: Repair,
}

/// [`keelway_core::Repair`] has the meanings and the defaults.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Repair {
    #[serde(with = "crate::duration")]
    pub review_every: Option<Duration>,
    #[serde(with = "crate::duration")]
    pub dead_after: Option<Duration>,
    pub balance: Option<bool>,
    #[serde(with = "crate::duration")]
    pub lasting: Option<Duration>,
    pub busy_writes_per_s: Option<u32>,
    #[serde(with = "crate::duration")]
    pub crowding_delay: Option<Duration>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Peers {
    pub listen: SocketAddr,
    /// `host:port`.
    pub advertise: Option<String>,
    /// The source of this node's own dials, on a host with several addresses.
    pub dial_from: Option<IpAddr>,
    /// A member that more gateways than this keep busy has them send through hubs.
    pub most_gateways: usize,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub listen: SocketAddr,
    /// A URL.
    pub advertise: Option<String>,
    pub max_connections: usize,
    /// Loopback is exempt, since a proxy on this host speaks for many.
    pub max_connections_per_address: usize,
    /// The web origins whose pages may call this node. Empty means all.
    pub origins: Vec<String>,
    /// Whether to serve the console.
    pub console: bool,
    /// Whether other hosts may call without TLS, as a proxy that ends it does.
    pub clear_text: bool,
    /// Without a certificate, the node's own key serves.
    pub tls: Option<Tls>,
}

/// PEM files.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Admin {
    pub listen: SocketAddr,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    /// A level, or levels by module as in `info,keelway_node::peers=debug`.
    pub level: String,
    pub json: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            key_file: "node.key".into(),
            network_file: "network.bin".into(),
            network: None,
            join: Vec::new(),
            version: None,
            repair: Repair::default(),
            data: "data".into(),
            notes: "/dev/shm".into(),
            io_threads: IO_THREADS,
            peers: Peers::default(),
            clients: Clients::default(),
            admin: Admin::default(),
            log: Log::default(),
        }
    }
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::UNSPECIFIED, 7401).into(),
            advertise: None,
            dial_from: None,
            most_gateways: keelway_core::Tuning::default().most_gateways,
        }
    }
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::UNSPECIFIED, 7400).into(),
            advertise: None,
            max_connections: 16_000,
            max_connections_per_address: 256,
            origins: Vec::new(),
            console: true,
            clear_text: false,
            tls: None,
        }
    }
}

impl Default for Admin {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 7402).into() }
    }
}

impl Default for Log {
    fn default() -> Self {
        Self { level: "info".into(), json: false }
    }
}

impl Config {
    /// What the settings are called, unless a flag says otherwise.
    pub const FILE: &str = "node.toml";

    /// Paths in the file start from the file's folder.
    pub fn read(path: &Path) -> Result<Self> {
        read_toml::<Self>(path)?.beside(path)
    }

    /// The same settings, with their paths starting from the folder of `path`.
    pub(crate) fn beside(mut self, path: &Path) -> Result<Self> {
        let Self { key_file, network_file, data, notes, clients, .. } = &mut self;
        let tls = clients.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for named in [key_file, network_file, data, notes].into_iter().chain(tls) {
            ensure!(
                !named.as_os_str().is_empty(),
                "{} has an empty path: fill it in, or remove the line to get the default",
                path.display()
            );
            *named = path.with_file_name("").join(&named);
        }
        Ok(self)
    }

    pub fn tuning(&self) -> Result<Tuning> {
        let (mut tuning, given) = (Tuning::default(), &self.repair);
        let repair = &mut tuning.repair;
        repair.balance = given.balance.unwrap_or(repair.balance);
        repair.busy_writes_per_s = given.busy_writes_per_s.unwrap_or(repair.busy_writes_per_s);
        repair.crowding_delay = given.crowding_delay.unwrap_or(repair.crowding_delay);
        ensure!(repair.crowding_delay <= *REPAIR_WAITS.end(), "set repair.crowding_delay to 1 year at most");
        for (name, wait, given) in [
            ("review_every", &mut repair.review_every, given.review_every),
            ("dead_after", &mut repair.dead_after, given.dead_after),
            ("lasting", &mut repair.lasting, given.lasting),
        ] {
            *wait = given.unwrap_or(*wait);
            ensure!(REPAIR_WAITS.contains(wait), "set repair.{name} to between 1ms and 1 year");
        }
        Ok(tuning)
    }

    /// The file that holds the admin port's token, which is new at each start.
    pub fn admin_token_file(&self) -> PathBuf {
        self.data.join("admin.token")
    }

    /// Where this node's restart note is kept, unless another user has taken that name.
    pub fn note_folder(&self, node: PublicKey) -> PathBuf {
        self.notes.join(format!("keelway-{node}"))
    }

    /// The address that other nodes dial.
    pub fn address(&self) -> Result<String> {
        let Peers { advertise, listen, .. } = &self.peers;
        let address = advertise.clone().or(dialable(*listen));
        let address = address.with_context(|| format!("nobody can dial {listen}: set peers.advertise"))?;
        let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        ensure!(has_port, "peers.advertise is {address}: write it as host:port");
        Ok(address)
    }

    /// The URL that clients dial. By default it has the host that other nodes dial.
    pub fn url(&self) -> Result<String> {
        let Clients { advertise, listen, clear_text, tls, .. } = &self.clients;
        let url = match advertise {
            Some(url) => url.clone(),
            None => {
                let beside_peers =
                    || Some(format!("{}:{}", self.address().ok()?.rsplit_once(':')?.0, listen.port()));
                let address = dialable(*listen).or_else(beside_peers);
                let address =
                    address.with_context(|| format!("nobody can dial {listen}: set clients.advertise"))?;
                let is_clear = tls.is_none() && (*clear_text || listen.ip().is_loopback());
                format!("{}://{address}", if is_clear { "http" } else { "https" })
            }
        };
        let has_scheme = url.starts_with("http://") || url.starts_with("https://");
        ensure!(has_scheme, "clients.advertise is {url}: start it with https://");
        let parts = NodeUrl::parse(&url).context("correct clients.advertise")?;
        let is_local =
            parts.host() == "localhost" || parts.host().parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        ensure!(
            parts.is_tls() || is_local || *clear_text,
            "clients.advertise is {url}, so payloads and tokens would cross the network in clear text. Start it with \
             https://, which needs no certificate, or on a private network set clients.clear_text (--clients-clear-text)"
        );
        Ok(url)
    }

    /// The URL for the roster. It ends with the node's key if that is what clients will be shown.
    pub fn listed_url(&self, node: PublicKey) -> Result<String> {
        let url = self.url()?;
        let shows_key = self.clients.tls.is_none() && !self.clients.clear_text && url.starts_with("https://");
        Ok(if shows_key && !url.contains('#') { format!("{url}#{node}") } else { url })
    }
}

fn dialable(listen: SocketAddr) -> Option<String> {
    (!listen.ip().is_unspecified()).then(|| listen.to_string())
}

/// Reads a TOML file that a person wrote. An error names the file and the line.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|byte| *byte == b'\n').count();
        anyhow!("{}, line {line}: {}", path.display(), error.message())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> (PathBuf, Result<Config>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        std::fs::write(&path, text).unwrap();
        (folder.path().into(), Config::read(&path))
    }

    #[test]
    fn a_file_saved_on_windows_is_read_and_its_paths_start_beside_it() {
        let (folder, config) = read("\u{feff}data = 'disk'\r\n\r\n[peers]\r\nlisten = '10.0.0.1:9'\r\n");
        let config = config.unwrap();
        assert_eq!(config.data, folder.join("disk"));
        assert_eq!(config.address().unwrap(), "10.0.0.1:9");
    }

    #[test]
    fn clients_get_tls_beyond_loopback_unless_the_operator_says_otherwise() {
        let key = PublicKey([7; 32]);
        let url = |text: &str| read(text).1.unwrap().listed_url(key).map_err(|error| error.to_string());
        let named = "peers.advertise = 'a.example:7401'\n";
        assert_eq!(url(named), Ok(format!("https://a.example:7400#{key}")));
        let certified = format!("{named}clients.tls = {{ certificate = 'c', key = 'k' }}");
        assert_eq!(url(&certified).unwrap(), "https://a.example:7400");
        assert_eq!(url(&format!("{named}clients.clear_text = true")).unwrap(), "http://a.example:7400");
        assert_eq!(url("clients.listen = '127.0.0.1:9'").unwrap(), "http://127.0.0.1:9");
        assert!(url("clients.advertise = 'http://a.example'").unwrap_err().contains("clear text"));
        assert_eq!(url("").unwrap_err(), "nobody can dial 0.0.0.0:7400: set clients.advertise");
    }

    #[test]
    fn an_empty_path_does_not_stand_for_the_files_own_folder() {
        for text in ["data = ''", "notes = ''", "clients.tls = { certificate = '', key = 'k' }"] {
            assert!(read(text).1.unwrap_err().to_string().contains("has an empty path"), "{text}");
        }
    }

    #[test]
    fn a_typo_is_named_with_its_file_its_line_and_the_cure() {
        let error = read("[peers]\n\nlistn = '10.0.0.1:9'\n").1.unwrap_err().to_string();
        let expected = "node.toml, line 3: unknown field `listn`, expected one of `listen`, `advertise`, `dial_from`, `most_gateways`";
        assert!(error.ends_with(expected), "{error}");
    }
}
