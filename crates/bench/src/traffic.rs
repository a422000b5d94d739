//! What each node sent and received under load. Unlike waits, these counts hardly change with the host's other work.

use crate::cluster::Cluster;
use crate::stages::Traced;
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    pub node: String,
    /// From its own clients.
    pub requests: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Writes to other nodes' sockets. Each makes at least one packet, unless the link is full.
    pub socket_writes: u64,
    /// Only a proxy counts packets. They include those of distant clients.
    pub packets_sent: Option<u64>,
    pub packets_received: Option<u64>,
    #[serde(skip)]
    pub traced: Traced,
}

/// A node's totals with its process, since a node that restarts counts from zero.
type Counted = (Option<u32>, Traffic);

/// Every node's totals at one instant.
pub struct Totals(Vec<Counted>);

impl Totals {
    pub fn take(cluster: &Cluster) -> Self {
        let http = ureq::Agent::config_builder().proxy(None).timeout_global(Some(ANSWER_WITHIN));
        let http = ureq::Agent::from(http.max_idle_connections(0).build());
        let one = |at: usize| {
            let node = &cluster.devnet.nodes()[at];
            let page = http.get(format!("http://{}/metrics", node.admin)).call();
            let page = page.and_then(|mut page| page.body_mut().read_to_string()).unwrap_or_default();
            let values: BTreeMap<_, _> = page.lines().filter_map(|line| line.split_once(' ')).collect();
            let count = |name| {
                values.get(&*format!("keelway_{name}_total")).and_then(|n| n.parse().ok()).unwrap_or(0)
            };
            let (packets_sent, packets_received) =
                cluster.proxy.as_ref().map(|proxy| proxy.packets(at)).unzip();
            let traffic = Traffic {
                node: node.name.clone(),
                requests: count("requests"),
                messages_sent: count("peer_sent_messages"),
                messages_received: count("peer_received_messages"),
                bytes_sent: count("peer_sent_bytes"),
                bytes_received: count("peer_received_bytes"),
                socket_writes: count("peer_socket_writes"),
                packets_sent,
                packets_received,
                traced: Traced::read(&values),
            };
            (cluster.devnet.pid(at), traffic)
        };
        Self((0..cluster.devnet.nodes().len()).into_par_iter().map(one).collect())
    }

    /// The node with the most messages comes first.
    pub fn since(self, earlier: &Self) -> Vec<Traffic> {
        let rise = |((pid, now), (earlier_pid, then)): (Counted, &Counted)| {
            let own = |count: fn(&Traffic) -> u64| {
                count(&now).saturating_sub(if pid == *earlier_pid { count(then) } else { 0 })
            };
            let proxied = |count: fn(&Traffic) -> Option<u64>| Some(count(&now)? - count(then)?);
            Traffic {
                node: now.node.clone(),
                requests: own(|traffic| traffic.requests),
                messages_sent: own(|traffic| traffic.messages_sent),
                messages_received: own(|traffic| traffic.messages_received),
                bytes_sent: own(|traffic| traffic.bytes_sent),
                bytes_received: own(|traffic| traffic.bytes_received),
                socket_writes: own(|traffic| traffic.socket_writes),
                packets_sent: proxied(|traffic| traffic.packets_sent),
                packets_received: proxied(|traffic| traffic.packets_received),
                traced: if pid == *earlier_pid { now.traced.since(&then.traced) } else { now.traced.clone() },
            }
        };
        let mut nodes: Vec<_> = self.0.into_iter().zip(&earlier.0).map(rise).collect();
        nodes.sort_by_key(|node| std::cmp::Reverse(node.messages_sent + node.messages_received));
        nodes
    }
}
