//! What a network's folder holds, and how it comes to.

use crate::ports;
use anyhow::{Context, Result, ensure};
use keelway_format::{DiskId, Genesis, NetworkSettings, NodeInfo, Operator, Owners, PublicKey, encode};
use keelway_node::durable::{self, Readers};
use keelway_node::founding::{self, Founders};
use keelway_node::{Config, config::Repair, keyfile};
use keelway_ops::Card;
use keelway_roster::version::{self, Version};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

pub const NETWORK_FILE: &str = "network.bin";
pub const STEWARD: &str = "steward";
pub const DEFAULT_MAX_OPERATORS: usize = 70;
/// How many nodes are set up, started or asked at a time.
const THREADS: usize = 16;

#[derive(Clone, Debug)]
pub struct Spec {
    pub nodes: usize,
    /// The default is one for each node, up to 70. Some run more nodes than others.
    pub operators: Option<usize>,
    /// The default is five where there are five operators.
    pub members: Option<u8>,
    pub sites: usize,
    /// How many of the nodes, the last ones, start without a seat.
    pub seatless: usize,
    pub own_committees: bool,
    /// Whether creating a namespace needs an operator's ticket.
    pub tickets: bool,
    /// For every node's file.
    pub repair: Repair,
    /// Whether the nodes outlive the [`crate::Devnet`] and its process.
    pub detach: bool,
    /// Gives each node an IP address of its own for peers, and leaves the address that it
    /// advertises free for a proxy.
    pub proxied: bool,
    /// What comes between the binary and `--config FILE [--new-disk]`.
    pub run_args: Vec<String>,
    /// The version at which the network starts.
    pub version: Version,
}

impl Default for Spec {
    fn default() -> Self {
        Self {
            nodes: 3,
            version: version::LATEST,
            operators: None,
            members: None,
            sites: 1,
            seatless: 0,
            own_committees: false,
            tickets: false,
            repair: Repair::default(),
            detach: false,
            proxied: false,
            run_args: vec!["node".into(), "run".into()],
        }
    }
}

#[derive(Clone, Debug)]
pub struct DevNode {
    pub name: String,
    pub operator: String,
    pub site: String,
    pub key: PublicKey,
    pub url: String,
    pub admin: SocketAddr,
    pub admin_token_file: PathBuf,
    pub peer_listen: SocketAddr,
    pub peer_advertised: SocketAddr,
    /// The node's TOML file, which is read at each start.
    pub config: PathBuf,
    pub data: PathBuf,
    pub log: PathBuf,
    pub(crate) pid_file: PathBuf,
    pub(crate) note_folder: PathBuf,
}

impl DevNode {
    /// The founders, and then the nodes that have joined.
    pub(crate) fn read_all(folder: &Path, genesis: &Genesis) -> Result<Vec<Self>> {
        let founder = |info: &NodeInfo| {
            let operator = genesis.operators.iter().find(|operator| operator.key == info.operator);
            Self::read(folder, &operator.context("a node's operator is not a founder")?.name, info)
        };
        let cards = (genesis.nodes.len()..).map(|at| folder.join(node_name(at)).join(Card::FILE));
        let joiner = |file: PathBuf| {
            Card::read(&file).and_then(|card| Self::read(folder, &card.operator_name, &card.info()))
        };
        genesis.nodes.iter().map(founder).chain(cards.take_while(|file| file.exists()).map(joiner)).collect()
    }

    pub(crate) fn read(folder: &Path, operator: &str, info: &NodeInfo) -> Result<Self> {
        let beside = |file| folder.join(&info.name).join(file);
        let config = Config::read(&beside("node.toml"))?;
        Ok(Self {
            name: info.name.clone(),
            operator: operator.into(),
            site: info.site.clone(),
            key: info.key,
            url: config.url()?,
            admin: config.admin.listen,
            admin_token_file: config.admin_token_file(),
            peer_listen: config.peers.listen,
            peer_advertised: info.address.parse()?,
            config: beside("node.toml"),
            log: beside("node.log"),
            pid_file: beside("node.pid"),
            note_folder: config.note_folder(info.key),
            data: config.data,
        })
    }
}

pub fn key_file(folder: &Path, name: &str) -> PathBuf {
    folder.join("keys").join(format!("{name}.key"))
}

pub fn node_name(at: usize) -> String {
    format!("node{}", at + 1)
}

pub fn site_name(at: usize, sites: usize) -> String {
    format!("site{}", at % sites + 1)
}

/// Saves a node's settings, with the first three of `ports`, and returns them as the node will read them.
pub fn write_config(
    folder: &Path,
    at: usize,
    mut config: Config,
    ports: &[u16],
    proxied: bool,
) -> Result<Config> {
    let address = |which: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, ports[which]));
    (config.clients.listen, config.admin.listen) = (address(0), address(2));
    config.peers = keelway_node::config::Peers { listen: address(1), ..Default::default() };
    if proxied {
        let own = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + at as u32).into();
        config.peers.listen.set_ip(own);
        (config.peers.dial_from, config.peers.advertise) = (Some(own), Some(address(1).to_string()));
    }
    let file = folder.join(node_name(at)).join("node.toml");
    fs::create_dir_all(file.with_file_name(""))?;
    durable::replace(&file, Readers::Anybody, toml::to_string(&config)?)?;
    Config::read(&file)
}

/// Founds a network in `folder`. Returns the claims on its ports.
pub fn create(folder: &Path, spec: &Spec) -> Result<Vec<TcpListener>> {
    let seated = spec.nodes.saturating_sub(spec.seatless);
    let operators = spec.operators.unwrap_or(spec.nodes.min(DEFAULT_MAX_OPERATORS));
    let members = spec.members.unwrap_or(founding::default_members(operators.min(seated)));
    ensure!(seated > 0 && spec.sites > 0, "a network needs at least one node with a seat, and one site");
    ensure!((1..=spec.nodes).contains(&operators), "{} nodes can have 1 to {0} operators", spec.nodes);
    let enough = spec.members.is_none() || seated >= members.into();
    ensure!(
        enough,
        "committees of {members} need at least {members} nodes: add nodes, or ask for fewer members"
    );

    let (ports, claims) = ports::reserve(3 * spec.nodes)?;
    fs::create_dir_all(folder.join("keys"))?;
    let steward = key(&key_file(folder, STEWARD))?;
    let operator = |at: usize| {
        let name = format!("operator{}", at + 1);
        Ok(Operator { key: key(&key_file(folder, &name))?, name })
    };
    let operators = in_parallel(operators, operator)?;
    let runs = share_out(spec.nodes, operators.len());
    let notes = Config::default().notes.join(format!("keelway-dev-{steward:?}{:08x}", rand::random::<u32>()));
    let node = |at: usize| {
        let network_file = Path::new("..").join(NETWORK_FILE);
        let config =
            Config { notes: notes.clone(), network_file, repair: spec.repair.clone(), ..Config::default() };
        let (name, config) =
            (node_name(at), write_config(folder, at, config, &ports[3 * at..], spec.proxied)?);
        let (key, disk) = (key(&config.key_file)?, DiskId(rand::random()));
        remove_folder(&config.data)?;
        keelway_node::init_disk(&config, key, disk)?;
        let (operator, site) = (operators[runs[at]].key, site_name(at, spec.sites));
        Ok(NodeInfo { key, disk, name, operator, site, address: config.address()?, url: config.url()? })
    };
    let nodes = in_parallel(spec.nodes, node).inspect_err(|_| _ = remove_folder(&notes))?;
    let settings = NetworkSettings { members, own_committees: spec.own_committees, tickets: spec.tickets };
    let founders =
        Founders { stewards: Owners::one(steward), settings, operators, nodes, seatless: spec.seatless };
    let mut founding = founding::found(founders)?;
    founding.name = version::roster_name(spec.version);
    durable::replace(&folder.join(NETWORK_FILE), Readers::Anybody, encode(&founding))?;
    Ok(claims)
}

/// A founding that was interrupted may have left the key already.
pub fn key(path: &Path) -> Result<PublicKey> {
    Ok(if path.exists() { keyfile::read(path) } else { keyfile::create(path) }?.public())
}

/// Each node's operator. All have one node, and the k-th has about 1/√k of the first's share of the rest.
fn share_out(nodes: usize, operators: usize) -> Vec<usize> {
    let mut held = vec![0; operators];
    let next = |_| {
        let most_owed = (0..operators).min_by_key(|at| (held[*at] * held[*at] * (at + 1), *at)).unwrap_or(0);
        let at = held.iter().position(|count| *count == 0).unwrap_or(most_owed);
        held[at] += 1;
        at
    };
    (0..nodes).map(next).collect()
}

pub fn remove_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", folder.display())),
    }
}

/// `work(0)` to `work(count - 1)`, on a few threads.
pub fn in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let (all, work) = ((0..count).collect::<Vec<_>>(), &work);
    std::thread::scope(|scope| {
        let parts = all.chunks(count.div_ceil(THREADS).max(1));
        let threads: Vec<_> =
            parts.map(|part| scope.spawn(move || part.iter().map(|at| work(*at)).collect())).collect();
        let parts: Result<Vec<Vec<T>>> =
            threads.into_iter().map(|thread| thread.join().expect("no panic")).collect();
        Ok(parts?.into_iter().flatten().collect())
    })
}
