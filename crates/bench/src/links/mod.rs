//! The links between a run's nodes: TCP proxies that delay, limit and hold traffic.
//!
//! A connection costs a proxy two open files, and a few hundred nodes have more connections than one process
//! may hold. So the nodes are shared out among proxy processes, each of which relays all that its own nodes are
//! sent. A node's [`meters`] lie in shared memory, because what it sends passes through all of them.

mod meters;
mod relay;

pub use relay::Rule;

use crate::workload::Network;
use anyhow::{Context, Result, ensure};
use keelway_devnet::DevNode;
use keelway_node::Config;
use meters::Meters;
use relay::{Ends, Plan, Relay, Rules};
use serde::Serialize;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;

/// Open files that a proxy process needs beside its connections.
const SPARE_FILES: usize = 256;

pub struct Proxy {
    pub pids: Vec<u32>,
    meters: Meters,
    state: Mutex<(Rules, Vec<Process>)>,
}

/// It is sent a [`Plan`] and then [`Rules`], one a line. It answers each with its first failure so far, or
/// an empty line, and ends when its input does.
struct Process {
    child: Child,
    answers: BufReader<ChildStdout>,
}

impl Proxy {
    /// `clients` is how many connections the clients make in all. No node may be running yet.
    pub fn start(nodes: &[DevNode], network: &Network, clients: usize, folder: &Path) -> Result<Self> {
        let meters_file = folder.join("link-meters");
        let meters = Meters::create(&meters_file, nodes.len(), network)?;
        let ends = |node: &DevNode| {
            let clients = network.has_distant_clients().then(|| move_client_port(node)).transpose()?;
            Ok(Ends { peers: (node.peer_advertised, node.peer_listen), clients })
        };
        let ends: Vec<Ends> = nodes.iter().map(ends).collect::<Result<_>>()?;
        let files = rlimit::increase_nofile_limit(u64::MAX)? as usize;
        let clients = if network.has_distant_clients() { clients } else { 0 };
        let (all, mut processes) = (Vec::from_iter(0..nodes.len()), Vec::new());
        for served in all.chunks(nodes_for_each_process(files, nodes.len(), clients)) {
            let (ends, network, meters_file) = (ends.clone(), network.clone(), meters_file.clone());
            let mut process = Process::spawn()?;
            process.tell(&Plan { ends, served: served.to_vec(), network, meters_file })?;
            processes.push(process);
        }
        let pids = processes.iter().map(|process| process.child.id()).collect();
        Ok(Self { pids, meters, state: Mutex::new((Rules::new(), processes)) })
    }

    /// Returns once the rule is in force, or lifted. It is an error if a proxy has failed at any time.
    pub fn set(&self, fault: usize, rule: Option<Rule>) -> Result<()> {
        let (rules, processes) = &mut *self.state.lock().expect("no fault panicked");
        rules.remove(&fault);
        rules.extend(rule.map(|rule| (fault, rule)));
        let answers: Vec<_> = processes.iter_mut().map(|process| process.tell(rules)).collect();
        answers.into_iter().collect()
    }

    /// It is an error if a proxy has ever failed to carry a connection, since the run then measured another network than it says.
    pub fn check(&self) -> Result<()> {
        let (rules, processes) = &mut *self.state.lock().expect("no fault panicked");
        processes.iter_mut().try_for_each(|process| process.tell(rules))
    }

    /// How many packets a node has sent and received.
    pub fn packets(&self, node: usize) -> (u64, u64) {
        self.meters.packets(node)
    }
}

/// Any node may be dialled by all the others, and may get its share of the clients four times over.
fn nodes_for_each_process(files: usize, nodes: usize, clients: usize) -> usize {
    let connections = nodes + 4 * clients.div_ceil(nodes);
    (files.saturating_sub(SPARE_FILES) / (2 * connections + 2)).max(1)
}

/// Makes a node listen for clients on its own address, which frees its advertised one for the proxy. Returns both.
fn move_client_port(node: &DevNode) -> Result<(SocketAddr, SocketAddr)> {
    let mut config = Config::read(&node.config)?;
    let advertised = config.clients.listen;
    config.clients.advertise = Some(node.url.clone());
    config.clients.listen.set_ip(node.peer_listen.ip());
    std::fs::write(&node.config, toml::to_string(&config)?)?;
    Ok((advertised, config.clients.listen))
}

impl Process {
    fn spawn() -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut child =
            command.args(["bench", "links"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(Self { child, answers })
    }

    fn tell(&mut self, what: &impl Serialize) -> Result<()> {
        let (input, mut failure) = (self.child.stdin.as_mut().expect("it is piped"), String::new());
        writeln!(input, "{}", serde_json::to_string(what)?).context("a proxy between the nodes has ended")?;
        ensure!(self.answers.read_line(&mut failure)? > 0, "a proxy between the nodes has ended");
        ensure!(failure.trim().is_empty(), "a proxy between the nodes failed: {}", failure.trim());
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Waiting closes its input first.
        _ = self.child.wait();
    }
}

/// The other side of a [`Process`].
pub fn serve() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let mut lines = std::io::stdin().lines();
    let relay = Relay::start(serde_json::from_str(&lines.next().context("there is no plan")??)?)?;
    loop {
        writeln!(std::io::stdout(), "{}", relay.failure().unwrap_or_default())?;
        let Some(line) = lines.next() else { return Ok(()) };
        relay.set(serde_json::from_str(&line?)?);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_process_can_be_asked_for_more_files_than_it_may_open() {
        for (files, nodes) in [(1024, 100), (20_000, 200), (20_000, 1200)] {
            let served = nodes_for_each_process(files, nodes, 0);
            assert!(served * (2 * (nodes - 1) + 1) < files, "{nodes} nodes");
        }
        assert!(nodes_for_each_process(20_000, 75, 0) >= 75);
    }
}
