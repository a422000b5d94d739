//! What processes use, as Linux's `/proc` tells it. Elsewhere everything reads as zero.

use serde::Serialize;
use std::collections::HashMap;
use std::fs::read_to_string;
use std::time::Instant;

/// `USER_HZ`, which is fixed in Linux's interface.
const TICKS_PER_S: f64 = 100.0;
const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Copy, Debug, Default)]
struct Process {
    cpu_ticks: u64,
    disk_bytes: u64,
    resident_bytes: u64,
    /// Leaves out the program's own pages, which all nodes of a host share.
    private_bytes: u64,
}

impl Process {
    fn read(pid: u32) -> Option<Self> {
        let file = |name| read_to_string(format!("/proc/{pid}/{name}")).ok();
        let field =
            |text: &str, name| text.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
        let (stat, status) = (file("stat")?, file("status")?);
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        Some(Self {
            cpu_ticks: user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum(),
            disk_bytes: file("io").and_then(|io| field(&io, "\nwrite_bytes:")).unwrap_or(0),
            resident_bytes: field(&status, "VmRSS:")? * 1024,
            private_bytes: field(&status, "RssAnon:")? * 1024,
        })
    }
}

/// The counters at one instant.
#[derive(Clone, Debug)]
pub struct Sample {
    at: Instant,
    nodes: HashMap<u32, Process>,
    own: Process,
    proxy_ticks: u64,
    loopback_bytes: u64,
}

/// Rates between two samples, and memory at the second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub nodes_cores: f64,
    pub busiest_node_cores: f64,
    pub nodes_mib: f64,
    pub mean_node_mib: f64,
    pub mean_node_private_mib: f64,
    pub largest_node_mib: f64,
    pub disk_mib_per_s: f64,
    /// Of the whole host.
    pub loopback_mib_per_s: f64,
    pub proxy_cores: f64,
    pub generator_cores: f64,
    pub generator_mib: f64,
}

impl Sample {
    pub fn take(pids: impl IntoIterator<Item = u32>, proxies: &[u32]) -> Self {
        let loopback = || {
            read_to_string("/proc/net/dev").ok()?.split_once("lo:")?.1.split_whitespace().next()?.parse().ok()
        };
        Self {
            at: Instant::now(),
            nodes: pids.into_iter().filter_map(|pid| Some((pid, Process::read(pid)?))).collect(),
            own: Process::read(std::process::id()).unwrap_or_default(),
            proxy_ticks: proxies.iter().filter_map(|pid| Some(Process::read(*pid)?.cpu_ticks)).sum(),
            loopback_bytes: loopback().unwrap_or(0),
        }
    }

    /// Counts these other load processes as part of the generator.
    pub fn with_parts(mut self, pids: &[u32]) -> Self {
        for part in pids.iter().filter_map(|pid| Process::read(*pid)) {
            self.own.cpu_ticks += part.cpu_ticks;
            self.own.resident_bytes += part.resident_bytes;
        }
        self
    }

    pub fn nodes_bytes(&self) -> u64 {
        self.nodes.values().map(|node| node.resident_bytes).sum()
    }

    pub fn since(&self, earlier: &Self) -> Usage {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let cores = |now: &Process, then: Process| {
            now.cpu_ticks.saturating_sub(then.cpu_ticks) as f64 / TICKS_PER_S / seconds
        };
        let mut usage = Usage {
            nodes_mib: self.nodes_bytes() as f64 / MIB,
            mean_node_mib: self.nodes_bytes() as f64 / MIB / self.nodes.len().max(1) as f64,
            loopback_mib_per_s: self.loopback_bytes.saturating_sub(earlier.loopback_bytes) as f64
                / MIB
                / seconds,
            proxy_cores: self.proxy_ticks.saturating_sub(earlier.proxy_ticks) as f64 / TICKS_PER_S / seconds,
            generator_cores: cores(&self.own, earlier.own),
            generator_mib: self.own.resident_bytes as f64 / MIB,
            ..Usage::default()
        };
        for (pid, now) in &self.nodes {
            let then = earlier.nodes.get(pid).copied().unwrap_or_default();
            usage.nodes_cores += cores(now, then);
            usage.busiest_node_cores = usage.busiest_node_cores.max(cores(now, then));
            usage.mean_node_private_mib += now.private_bytes as f64 / MIB / self.nodes.len() as f64;
            usage.largest_node_mib = usage.largest_node_mib.max(now.resident_bytes as f64 / MIB);
            usage.disk_mib_per_s += now.disk_bytes.saturating_sub(then.disk_bytes) as f64 / MIB / seconds;
        }
        usage
    }
}

impl Usage {
    /// Mean rates and peak memory.
    pub fn over(seconds: &[Self]) -> Self {
        let mean = |of: fn(&Self) -> f64| seconds.iter().map(of).sum::<f64>() / seconds.len().max(1) as f64;
        let peak = |of: fn(&Self) -> f64| seconds.iter().map(of).fold(0.0, f64::max);
        Self {
            nodes_cores: mean(|usage| usage.nodes_cores),
            busiest_node_cores: mean(|usage| usage.busiest_node_cores),
            nodes_mib: peak(|usage| usage.nodes_mib),
            mean_node_mib: peak(|usage| usage.mean_node_mib),
            mean_node_private_mib: peak(|usage| usage.mean_node_private_mib),
            largest_node_mib: peak(|usage| usage.largest_node_mib),
            disk_mib_per_s: mean(|usage| usage.disk_mib_per_s),
            loopback_mib_per_s: mean(|usage| usage.loopback_mib_per_s),
            proxy_cores: mean(|usage| usage.proxy_cores),
            generator_cores: mean(|usage| usage.generator_cores),
            generator_mib: peak(|usage| usage.generator_mib),
        }
    }
}
