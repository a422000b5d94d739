//! The network that a run starts for itself, in a folder that is removed afterwards.

use crate::faults::host::Conditions;
use crate::leaders::Census;
use crate::links::Proxy;
use crate::usage::Sample;
use crate::workload::Workload;
use anyhow::{Context, Result};
use keelway_devnet::{Devnet, Spec};
use std::path::Path;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::runtime::Handle;

/// The shell's code for a program that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

/// The fields are dropped in order: the nodes end before their folder goes.
pub struct Cluster {
    pub devnet: Arc<Devnet>,
    pub proxy: Option<Proxy>,
    pub folder: TempDir,
}

impl Cluster {
    pub fn start(workload: &Workload, parent: &Path, keep: bool, runtime: &Handle) -> Result<Self> {
        let network = &workload.network;
        let make = || {
            std::fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in("keelway-bench-", parent))
        };
        let mut folder = make().with_context(|| {
            format!("cannot make a folder in {}: choose another with --data", parent.display())
        })?;
        folder.disable_cleanup(keep);
        let mut spec = Spec {
            nodes: network.nodes,
            operators: network.operators,
            members: network.members,
            sites: network.sites,
            seatless: network.seatless,
            own_committees: network.own_committees,
            proxied: workload.needs_proxy(),
            ..Spec::default()
        };
        if workload.needs_faulty_hosts() {
            spec.run_args = vec!["bench".into(), "faulty-node".into()];
        }
        let devnet = Arc::new(Devnet::found(folder.path(), &std::env::current_exe()?, &spec)?);
        let proxy = spec
            .proxied
            .then(|| Proxy::start(devnet.nodes(), network, workload.connections(), folder.path()))
            .transpose()?;
        let cluster = Self { devnet, proxy, folder };
        cluster.clean_up_if_interrupted(keep, runtime)?;
        if workload.needs_faulty_hosts() {
            for node in cluster.devnet.nodes() {
                Conditions::change(&node.config, |host| host.least_flush_ms = network.least_flush_ms)?;
            }
        }
        cluster.devnet.start_all().map_err(|error| cluster.blame(error))?;
        Ok(cluster)
    }

    /// Why the network was not the one that the workload describes. Every fault must have been undone.
    pub fn failures(&self) -> Vec<String> {
        let nodes = self.devnet.nodes().iter().enumerate();
        let stopped = nodes.filter(|(at, _)| self.devnet.pid(*at).is_none()).map(|(_, node)| {
            let log = std::fs::read_to_string(&node.log).unwrap_or_default();
            format!("{} stopped by itself: {}", node.name, log.trim_end().lines().last().unwrap_or_default())
        });
        let proxy = self.proxy.as_ref().and_then(|proxy| proxy.check().err());
        proxy.map(|error| format!("{error:#}")).into_iter().chain(stopped).collect()
    }

    /// Adds a proxy's failure to an error that it may have caused.
    pub fn blame(&self, error: anyhow::Error) -> anyhow::Error {
        match self.proxy.as_ref().map(Proxy::check) {
            Some(Err(cause)) => error.context(cause),
            _ => error,
        }
    }

    pub fn sample(&self) -> Sample {
        let nodes = (0..self.devnet.nodes().len()).filter_map(|at| self.devnet.pid(at));
        Sample::take(nodes, self.proxy.as_ref().map_or(&[], |proxy| &proxy.pids))
    }

    pub fn census(&self) -> Census {
        Census::take(&self.devnet)
    }

    fn clean_up_if_interrupted(&self, keep: bool, runtime: &Handle) -> Result<()> {
        let (_inside, devnet, folder) =
            (runtime.enter(), Arc::downgrade(&self.devnet), self.folder.path().to_owned());
        let (mut interrupt, mut terminate) = keelway_node::ending::take_signals()?;
        runtime.spawn(async move {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            _ = devnet.upgrade().map(|devnet| devnet.stop());
            _ = (!keep).then(|| std::fs::remove_dir_all(folder));
            std::process::exit(INTERRUPTED);
        });
        Ok(())
    }
}
