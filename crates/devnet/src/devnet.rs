//! Starting, asking and stopping a network.

use crate::layout::{self, DevNode, NETWORK_FILE, STEWARD, Spec, in_parallel};
use crate::process::{self, Janitor, wait_until};
use crate::{ports, roster};
use anyhow::{Context, Result, bail, ensure};
use keelway_format::{Directory, FirstPolicy, Genesis, NsId, PublicKey, SecretKey};
use keelway_node::{founding, keyfile};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How long a node may take to start, to become ready or to die, on a very busy host.
const PATIENCE: Duration = Duration::from_secs(120);
const CALL_PATIENCE: Duration = Duration::from_secs(5);
/// Longer than a node takes to hand over leadership and exit.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);
/// Finding out whether a node is shut out may take a call to every other.
const EXCUSE_EVERY: Duration = Duration::from_secs(3);
const LOG_TAIL_LINES: usize = 3;

pub struct Devnet {
    pub(crate) folder: PathBuf,
    binary: PathBuf,
    run_args: Vec<String>,
    directory: Directory,
    pub(crate) nodes: Vec<DevNode>,
    pub(crate) http: ureq::Agent,
    /// The nodes that this process started, which it must reap.
    children: Mutex<BTreeMap<usize, Child>>,
    /// Present if the network ends with this value.
    janitor: Option<Janitor>,
    pub(crate) claims: Vec<TcpListener>,
}

impl Devnet {
    /// Founds a network in `folder`, or reopens the one there, and returns once writes work.
    pub fn start(folder: &Path, binary: &Path, spec: &Spec) -> Result<Self> {
        let devnet = Self::found(folder, binary, spec)?;
        devnet.start_all()?;
        Ok(devnet)
    }

    /// [`Devnet::start`], with no node started yet. A network that exists keeps its shape.
    pub fn found(folder: &Path, binary: &Path, spec: &Spec) -> Result<Self> {
        let new = if Self::exists(folder) { None } else { Some(layout::create(folder, spec)?) };
        let mut devnet = Self::attach(folder, binary)?;
        devnet.claims =
            new.unwrap_or_else(|| ports::reclaim(devnet.nodes.iter().map(|node| node.admin.port())));
        devnet.run_args.clone_from(&spec.run_args);
        devnet.janitor = (!spec.detach).then(|| Janitor::start(devnet.notes())).transpose()?;
        Ok(devnet)
    }

    pub fn exists(folder: &Path) -> bool {
        folder.join(NETWORK_FILE).exists()
    }

    /// A handle on the network in `folder`, running or not. Dropping it stops nothing.
    pub fn attach(folder: &Path, binary: &Path) -> Result<Self> {
        ensure!(
            Self::exists(folder),
            "there is no network in {}: start one with `keelway dev`",
            folder.display()
        );
        let folder = folder.canonicalize()?;
        let directory = founding::read(&folder.join(NETWORK_FILE))?;
        let nodes = DevNode::read_all(&folder, directory.genesis())?;
        let http = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .max_idle_connections(0)
            .timeout_global(Some(CALL_PATIENCE));
        Ok(Self {
            folder,
            binary: binary.into(),
            run_args: Spec::default().run_args,
            directory,
            nodes,
            http: http.build().into(),
            children: Mutex::default(),
            janitor: None,
            claims: Vec::new(),
        })
    }

    /// Starts each node that is not running, and returns once writes work.
    pub fn start_all(&self) -> Result<()> {
        let started = in_parallel(self.nodes.len(), |at| {
            let stopped = !self.stays(at);
            // The network's folder may be a copy. Every node that it has is starting, so none elsewhere holds later data.
            let start = || {
                self.spawn(
                    at,
                    keelway_node::departure::take_as_departed(&self.nodes[at].data)?.then_some("--arrive"),
                )
            };
            stopped.then(start).transpose().map(|_| stopped)
        })?;
        let come_up = || {
            in_parallel(self.nodes.len(), |at| self.wait_for(at, "/livez"))?;
            in_parallel(self.nodes.len(), |at| self.wait_until(at, "/readyz", || self.is_shut_out(at)))?;
            roster::create(self, PATIENCE)
        };
        come_up()
            .inspect_err(|_| (0..started.len()).filter(|at| started[*at]).for_each(|at| _ = self.kill(at)))
    }

    /// Starts one node, and returns once it listens. With `new_disk` it first loses its data.
    pub fn start_node(&self, at: usize, new_disk: bool) -> Result<()> {
        if new_disk {
            self.wipe(at)?;
        }
        self.spawn(at, new_disk.then_some("--new-disk"))?;
        self.wait_for(at, "/livez")
    }

    pub fn wait_ready(&self, at: usize) -> Result<()> {
        self.wait_for(at, "/readyz")
    }

    /// Kills every node and deletes their notes, as a power cut would. The data stays.
    pub fn stop(&self) -> Result<()> {
        self.nodes.iter().try_for_each(|node| process::signal(node, Signal::KILL))?;
        (0..self.nodes.len()).try_for_each(|at| self.wait_gone(at))?;
        layout::remove_folder(self.notes())
    }

    pub fn network(&self) -> NsId {
        self.directory.network()
    }

    pub fn founding(&self) -> &Arc<FirstPolicy> {
        self.directory.founding()
    }

    pub fn genesis(&self) -> &Genesis {
        self.directory.genesis()
    }

    pub fn nodes(&self) -> &[DevNode] {
        &self.nodes
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    pub fn index_of(&self, key: &PublicKey) -> Option<usize> {
        self.nodes.iter().position(|node| node.key == *key)
    }

    pub fn find(&self, name: &str) -> Result<usize> {
        let at = self.nodes.iter().position(|node| node.name.eq_ignore_ascii_case(name));
        at.with_context(|| {
            format!("no node is named {name}: the names are node1 to node{}", self.nodes.len())
        })
    }

    /// `None` if the node is not running. A frozen node is.
    pub fn pid(&self, at: usize) -> Option<u32> {
        process::pid(&self.nodes[at])
    }

    /// Whether the node runs and is not on its way out. A process outlives the signal that ends it, so one that
    /// does not answer, or is handing over leadership, is given time to exit.
    pub fn stays(&self, at: usize) -> bool {
        let is_well = || self.status(at).is_ok_and(|status| status["draining"] == false);
        _ = wait_until(EXIT_PATIENCE, || Ok(self.pid(at).is_none() || is_well()));
        self.pid(at).is_some()
    }

    pub fn steward(&self) -> Result<SecretKey> {
        self.operator_key(STEWARD)
    }

    pub fn operator_key(&self, name: &str) -> Result<SecretKey> {
        keyfile::read(&layout::key_file(&self.folder, name))
    }

    pub fn status(&self, at: usize) -> Result<Value> {
        Ok(self.http.get(format!("http://{}/status", self.nodes[at].admin)).call()?.body_mut().read_json()?)
    }

    /// Makes the admin call `POST /{name}`.
    pub fn command(&self, at: usize, name: &str, body: Value) -> Result<()> {
        let node = &self.nodes[at];
        let token = format!("Bearer {}", std::fs::read_to_string(&node.admin_token_file)?);
        let request = self.http.post(format!("http://{}/{name}", node.admin)).header("authorization", token);
        let mut answer = request.send_json(body)?;
        ensure!(
            answer.status().is_success(),
            "{} refused {name}: {}",
            node.name,
            answer.body_mut().read_to_string()?
        );
        Ok(())
    }

    pub(crate) fn wait_gone(&self, at: usize) -> Result<()> {
        ensure!(
            wait_until(PATIENCE, || Ok(self.pid(at).is_none()))?,
            "{} does not exit",
            self.nodes[at].name
        );
        let child = self.children.lock().expect("no panic").remove(&at);
        child.map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    fn notes(&self) -> &Path {
        self.nodes[0].note_folder.parent().expect("a node's note folder is inside its network's")
    }

    fn spawn(&self, at: usize, flag: Option<&str>) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(&self.run_args).arg("--config").arg(&self.nodes[at].config);
        command.args(flag);
        // A node that cannot start should end its log with the reason, not with a backtrace.
        command.env("RUST_LIB_BACKTRACE", "0");
        let child =
            process::spawn(&self.nodes[at], command, self.janitor.as_ref().map_or(0, Janitor::group))?;
        let earlier = self.children.lock().expect("no panic").insert(at, child);
        earlier.map(|mut earlier| earlier.wait()).transpose()?;
        Ok(())
    }

    /// Whether a node that is ready does not have this one as a peer. A retired node is never ready itself.
    fn is_shut_out(&self, at: usize) -> bool {
        let book = || -> Option<Value> {
            let ready = (0..self.nodes.len()).find(|other| self.answers(*other, "/readyz"))?;
            let url = format!("{}/v1/nodes?limit={}", self.nodes[ready].url, u32::MAX);
            self.http.get(url).call().ok()?.body_mut().read_json().ok()
        };
        let key = self.nodes[at].key.to_string();
        let lacks_it = |book: Value| {
            book["nodes"].as_array().is_some_and(|nodes| nodes.iter().all(|node| node["key"] != key))
        };
        book().is_some_and(lacks_it)
    }

    fn answers(&self, at: usize, path: &str) -> bool {
        let url = format!("http://{}{path}", self.nodes[at].admin);
        self.http.get(url).call().is_ok_and(|answer| answer.status().is_success())
    }

    fn wait_for(&self, at: usize, path: &str) -> Result<()> {
        self.wait_until(at, path, || false)
    }

    /// Waits until the node answers at `path`. One that is slow to do so may turn out to be `excused`.
    fn wait_until(&self, at: usize, path: &str, excused: impl Fn() -> bool) -> Result<()> {
        let excused_at = std::cell::Cell::new(Instant::now() + EXCUSE_EVERY);
        let is_excused = || {
            let is_due = excused_at.get() <= Instant::now();
            is_due.then(|| excused_at.set(Instant::now() + EXCUSE_EVERY)).is_some() && excused()
        };
        let DevNode { name, url, log, admin, .. } = &self.nodes[at];
        let answers = || {
            if self.pid(at).is_none() {
                let text = String::from_utf8_lossy(&std::fs::read(log)?).into_owned();
                let lines: Vec<_> = text.lines().filter(|line| !line.is_empty()).collect();
                let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
                bail!("{name} has stopped. {} ends:\n{tail}", log.display());
            }
            Ok(self.answers(at, path) || is_excused())
        };
        let in_time = wait_until(PATIENCE, answers)?;
        ensure!(
            in_time,
            "{name} does not answer {url}{path}: see {} and http://{admin}/status",
            log.display()
        );
        Ok(())
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if self.janitor.is_some() {
            _ = self.stop();
        }
    }
}
