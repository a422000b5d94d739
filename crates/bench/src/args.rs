//! The command line, and the auction as a preset of the one engine.

use crate::faults::host::NodeArgs;
use crate::parts::Part;
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use keelway_format::NsId;
use std::path::PathBuf;

/// Enough client tasks for the highest rates.
const FEWEST_CONNECTIONS: usize = 16;
const QUIET_NAMESPACES_PER_APP: usize = 133;

#[derive(Debug, clap::Args)]
#[command(arg_required_else_help = true)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
    #[command(flatten)]
    pub(crate) options: Options,
}

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Send signed bids to one busy namespace, and time their receipts and their arrival at readers
    Auction(Auction),
    /// Check a record that --record saved, with no network
    Check {
        #[arg(value_name = "RECORD")]
        saved: PathBuf,
    },
    #[command(hide = true)]
    FaultyNode(NodeArgs),
    #[command(hide = true)]
    Links,
}

#[derive(Debug, Default, clap::Args)]
#[group(id = "bench-options")]
pub struct Options {
    /// A workload file
    #[arg(value_name = "FILE.toml")]
    pub file: Option<PathBuf>,
    /// How long to measure, after the warm-up. A file's times stretch to fit [default: 30, or the file's]
    #[arg(long, global = true)]
    pub seconds: Option<f64>,
    /// Multiply every count and rate, as in 0.01 for a small form
    #[arg(long, global = true)]
    pub scale: Option<f64>,
    /// Picks the keys, namespaces and send times [default: a new one]
    #[arg(long, global = true)]
    pub seed: Option<u64>,
    /// Where the nodes' data goes for the run. It should be a real disk [default: the temporary folder]
    #[arg(long, global = true, env = "KEELWAY_BENCH_DATA", value_name = "FOLDER")]
    pub data: Option<PathBuf>,
    /// Leave the nodes' data and logs behind
    #[arg(long, global = true)]
    pub keep: bool,
    /// Write a page of plots
    #[arg(long, global = true, value_name = "FILE.html")]
    pub page: Option<PathBuf>,
    /// Save the record and the final logs, for `bench check`
    #[arg(long, global = true, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// Read back every namespace that was only created, and not a sample of 10,000
    #[arg(long, global = true)]
    pub check_all: bool,
    /// Keep the clients on their gateways, where they would move to hubs
    #[arg(long, global = true)]
    pub stay: bool,
    /// Print each stage on stderr as it begins, with the time, for scripts
    #[arg(long, global = true)]
    pub stages: bool,
    /// Split a run on a running network in two, with one seed: its setup, and later the rest
    #[arg(long, global = true, requires_all = ["url", "seed"])]
    pub setup: Option<SetupPhase>,
    /// Load the running network that has these nodes, and start none
    #[arg(long, global = true, value_delimiter = ',')]
    pub url: Vec<String>,
    /// That network's ID. The default is what the first node says.
    #[arg(skip)]
    pub network: Option<NsId>,
    /// Send this share of the load, as in 2/4. Run every share with the same seed; the first reports
    #[arg(long, global = true, requires_all = ["url", "seed"], value_name = "N/OF")]
    pub part: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SetupPhase {
    /// Create, grant and fill, and then stop
    Only,
    /// That has been done
    Done,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Auction {
    /// Bids a second
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    /// Keys that bid, picked with a Zipf skew
    #[arg(long, default_value_t = 200_000)]
    bidders: usize,
    /// Bytes in a bid
    #[arg(long, default_value_t = 256)]
    payload: usize,
    /// Node processes
    #[arg(long, default_value_t = 12)]
    nodes: usize,
    /// Members of each committee: 3, 5 or 7 [default: 5, or 3 with fewer than 5 nodes]
    #[arg(long)]
    members: Option<u8>,
    /// Nodes that bids enter by. 0 dials the leader
    #[arg(long, default_value_t = 5)]
    gateways: usize,
    /// Live readers of every bid
    #[arg(long, default_value_t = 2)]
    readers: usize,
    /// Bidders' connections [default: one for each gateway, and at least 16]
    #[arg(long)]
    connections: Option<usize>,
    /// Other namespaces to create first
    #[arg(long, default_value_t = 0)]
    quiet_namespaces: usize,
    /// Make the auction's leader fail half way through
    #[arg(long, value_parser = ["kill", "freeze"])]
    fail_leader: Option<String>,
}

impl Auction {
    pub fn workload(&self, seconds: f64) -> Result<Workload> {
        let Self { rate, bidders, payload, nodes, gateways, readers, quiet_namespaces: quiet, .. } = *self;
        ensure!(seconds.is_finite() && seconds > 0.0, "--seconds must be above 0");
        ensure!(rate > 0 && bidders > 0, "--rate and --bidders must be at least 1");
        let connections = self.connections.unwrap_or(gateways.max(FEWEST_CONNECTIONS));
        let mut text = format!(
            "about = 'The auction'
            seconds = {seconds:?}
            network.nodes = {nodes}
            keys = [{{ name = 'bidders', of = 'auction', count = {bidders} }}]
            [[namespaces]]
            name = 'auction'
            closes = true
            [[writes]]
            name = 'bids'
            to = 'auction'
            keys = 'bidders'
            rate = {rate}
            payload = {payload}
            gateways = {gateways}
            connections = {connections}\n"
        );
        if quiet > 0 {
            let apps = quiet.div_ceil(QUIET_NAMESPACES_PER_APP);
            text += &format!("[[namespaces]]\nname = 'quiet'\ncount = {quiet}\napps = {apps}\n");
        }
        if readers > 0 {
            text += &format!("[[readers]]\nname = 'readers'\nof = 'auction'\ncount = {readers}\n");
        }
        if let Some(act) = &self.fail_leader {
            text += &format!("[[faults]]\nat = {:?}\ndo = '{act}'\n", seconds / 2.0);
        }
        let mut workload: Workload = toml::from_str(&text).context("a flag's value is too large")?;
        workload.network.members = self.members;
        Ok(workload)
    }
}
