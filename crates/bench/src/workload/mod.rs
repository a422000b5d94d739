//! What a run does, as its file states it. `workloads/README.md` explains each key.
//!
//! Times are seconds from the end of the warm-up. Sections refer to each other by name, and
//! [`Workload::validate`] has checked that every name exists.

mod fault;
mod file;
mod scale;
mod validate;

pub use fault::{Act, Fault, Target};

use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub about: String,
    /// Another file, which this one adds to.
    extends: Option<PathBuf>,
    #[serde(default)]
    pub seconds: f64,
    #[serde(default = "default_warm_up")]
    pub warm_up: f64,
    /// How long to watch the nodes at rest after the load.
    #[serde(default)]
    pub idle: f64,
    pub seed: Option<u64>,
    /// How many processes share the load, for more connections than one may have open.
    #[serde(default = "one")]
    pub processes: usize,
    #[serde(default)]
    pub network: Network,
    #[serde(default)]
    pub namespaces: Vec<Namespaces>,
    #[serde(default)]
    pub keys: Vec<Keys>,
    #[serde(default)]
    pub writes: Vec<Writes>,
    #[serde(default)]
    pub readers: Vec<Readers>,
    #[serde(default)]
    pub changes: Vec<Changes>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    pub nodes: usize,
    pub operators: Option<usize>,
    pub members: Option<u8>,
    /// How many of the nodes are founded with no seat on any committee.
    pub seatless: usize,
    pub own_committees: bool,
    pub sites: usize,
    /// One for each pair of sites, in the order 1-2, 1-3, 2-3, 1-4. A short list repeats.
    pub round_trips_ms: Vec<f64>,
    /// Between each client and its node.
    pub client_round_trip_ms: f64,
    pub jitter_ms: f64,
    /// What each node's link carries in each direction.
    pub link_mb_per_s: Option<f64>,
    /// What each node's link carries, in and out together.
    pub link_packets_per_s: Option<f64>,
    /// The most data in one packet.
    pub packet_bytes: usize,
    pub least_flush_ms: f64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            nodes: 5,
            operators: None,
            members: None,
            seatless: 0,
            own_committees: false,
            sites: 1,
            round_trips_ms: Vec::new(),
            client_round_trip_ms: 0.0,
            jitter_ms: 0.0,
            link_mb_per_s: None,
            link_packets_per_s: None,
            packet_bytes: 60_000,
            least_flush_ms: 0.0,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Namespaces {
    pub name: String,
    #[serde(default = "one")]
    pub count: usize,
    /// How many owners share them.
    #[serde(default = "one")]
    pub apps: usize,
    #[serde(default)]
    pub made: Made,
    #[serde(default)]
    pub public: bool,
    #[serde(default)]
    pub own_committee: bool,
    /// Whether each has a closing time, which no run reaches.
    #[serde(default)]
    pub closes: bool,
    /// Whether each takes atomic batches.
    #[serde(default)]
    pub batches: bool,
    /// An earlier group, whose first namespace's founding committee these are put on.
    pub beside: Option<String>,
    /// Data entries that each holds before the run.
    #[serde(default)]
    pub entries: usize,
    #[serde(default = "default_payload")]
    pub payload: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Made {
    #[default]
    Before,
    AtFirstWrite,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    pub name: String,
    /// The namespaces that they write to.
    pub of: String,
    #[serde(default = "one")]
    pub count: usize,
    #[serde(default)]
    pub admitted: Admitted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Admitted {
    #[default]
    Before,
    ByInvitation,
    /// Unless a change grants them in mid-run.
    No,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Writes {
    pub name: String,
    pub to: String,
    /// The default is each namespace's owner.
    pub keys: Option<String>,
    #[serde(default)]
    pub rate: f64,
    /// Points of time and rate, joined by straight lines. It replaces `rate`.
    #[serde(default)]
    pub curve: Vec<(f64, f64)>,
    #[serde(default)]
    pub bursts: Vec<Burst>,
    /// The default is the start of the warm-up.
    pub from: Option<f64>,
    pub until: Option<f64>,
    #[serde(default = "default_payload")]
    pub payload: usize,
    /// Sizes are spread evenly from `payload` to this.
    pub payload_up_to: Option<usize>,
    /// The entries in each write. Rates and waits are still those of writes.
    #[serde(default = "one")]
    pub batch: usize,
    #[serde(default)]
    pub pick_keys: Pick,
    #[serde(default)]
    pub pick_namespaces: Pick,
    #[serde(default = "default_skew")]
    pub skew: f64,
    /// 0 dials the leader.
    #[serde(default = "one")]
    pub gateways: usize,
    /// The default is one for each gateway.
    pub connections: Option<usize>,
    /// Whether each connection is opened by its first write, and not before the run.
    #[serde(default)]
    pub new_connections: bool,
    /// After this many seconds with no answer, the application gives up the call and makes it again.
    pub retry_after: Option<f64>,
    #[serde(default)]
    pub conduct: Conduct,
    pub expect: Option<Expect>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at: f64,
    pub count: usize,
    #[serde(default)]
    pub within: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pick {
    #[default]
    Zipf,
    Uniform,
    /// Each once, then each again.
    Each,
    /// Each in turn has an equal share of the measured time to itself.
    InTurn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Conduct {
    #[default]
    Honest,
    /// Sends each write through two connections at once.
    Duplicate,
    /// Sends each write again two seconds later, through another connection.
    Replay,
    Forged,
    /// Sends half of each write and leaves its connection open.
    HalfSent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Expect {
    AllSaved,
    NoneSaved,
    Anything,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Readers {
    pub name: String,
    pub of: String,
    #[serde(default = "one")]
    pub count: usize,
    #[serde(default)]
    pub kind: Reading,
    /// When they connect. Live readers default to before the warm-up, late ones to 0.
    pub from: Option<f64>,
    /// When all of them drop their connections, and go to other nodes.
    pub reconnect_at: Option<f64>,
    /// A slow reader's pause after each page, and a hopping reader's time on each node.
    #[serde(default = "one_second")]
    pub every: f64,
    /// 0 dials the leader. The default is one for each reader, as far as there are nodes.
    pub gateways: Option<usize>,
    /// The default is one for each reader.
    pub connections: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reading {
    /// Follows from the end.
    #[default]
    Live,
    /// Catches up from entry 1, then follows.
    Late,
    Slow,
    /// Subscribes and never reads its socket.
    Stalled,
    /// Moves to another node again and again, and asks each for the last number.
    Hopping,
    /// As late, and checks every signature and right as it goes.
    Auditing,
    /// Asks to read with a key that has no rights.
    Snooping,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Changes {
    pub name: String,
    #[serde(rename = "do")]
    pub change: Amend,
    pub keys: String,
    /// All the keys at this time. The default is one key at a time, in the middle of its turn.
    pub at: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Amend {
    Grant,
    Revoke,
}

impl Workload {
    /// The position of a group of namespaces.
    pub fn group(&self, name: &str) -> usize {
        self.namespaces.iter().position(|group| group.name == name).expect("names were checked")
    }

    /// The position of a group of keys.
    pub fn key_group(&self, name: &str) -> usize {
        self.keys.iter().position(|keys| keys.name == name).expect("names were checked")
    }

    /// What a stream's outcomes must be for the run to count as served.
    pub fn expects(&self, writes: &Writes) -> Expect {
        let keys = writes.keys.as_ref().map(|name| &self.keys[self.key_group(name)]);
        let amended = self.changes.iter().any(|changes| Some(&changes.keys) == writes.keys.as_ref());
        writes.expect.unwrap_or(match writes.conduct {
            Conduct::Forged | Conduct::HalfSent => Expect::NoneSaved,
            _ if amended => Expect::Anything,
            _ if keys.is_some_and(|keys| keys.admitted == Admitted::No) => Expect::NoneSaved,
            _ => Expect::AllSaved,
        })
    }

    /// The most that all writers and readers hold, in all load processes. A writer that visits a hub keeps its first one.
    pub fn connections(&self) -> usize {
        let readers = self.readers.iter().map(|readers| readers.connections.unwrap_or(readers.count));
        self.writes.iter().map(|writes| 2 * writes.connection_count()).chain(readers).sum()
    }

    pub fn needs_proxy(&self) -> bool {
        let Network { round_trips_ms, link_mb_per_s, link_packets_per_s, .. } = &self.network;
        let is_limited = link_mb_per_s.or(*link_packets_per_s).is_some();
        let has_distances = !round_trips_ms.is_empty() || self.network.has_distant_clients();
        is_limited || has_distances || self.faults.iter().any(|fault| fault.act.is_on_links())
    }

    pub fn needs_faulty_hosts(&self) -> bool {
        self.network.least_flush_ms > 0.0 || self.faults.iter().any(|fault| fault.act.is_on_host())
    }
}

impl Network {
    pub fn has_distant_clients(&self) -> bool {
        self.client_round_trip_ms > 0.0
    }
}

impl Writes {
    pub fn connection_count(&self) -> usize {
        let twice = matches!(self.conduct, Conduct::Duplicate | Conduct::Replay);
        self.connections.unwrap_or(self.gateways).max(1 + usize::from(twice))
    }
}

fn one() -> usize {
    1
}

fn one_second() -> f64 {
    1.0
}

fn default_warm_up() -> f64 {
    2.0
}

fn default_payload() -> usize {
    256
}

/// YCSB's.
fn default_skew() -> f64 {
    0.99
}
