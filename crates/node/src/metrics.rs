//! Prometheus metrics. None is labelled by namespace, so their number never grows with use.

use crate::driver::Driver;
use crate::http::Certificate;
use keelway_core::{Depths, Lane, ReplicaStatus, Stage, Status, Trace, Waits};
use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

/// The stages that lie outside the core, which any thread may time.
#[derive(Default)]
pub struct Stages(Mutex<Trace>);

impl Stages {
    /// The wait is left out if another thread is noting one, so that none waits for the trace.
    pub fn note(&self, stage: Stage, wait: Duration) {
        if let Some(mut trace) = self.0.try_lock() {
            trace.note(stage, wait);
        }
    }

    pub fn add_to(&self, trace: &mut Trace) {
        trace.add(&self.0.lock());
    }
}

pub struct Metrics {
    /// Since the Unix epoch.
    started: Duration,
    pub turn_seconds: Histogram,
    flush_seconds: Histogram,
    index_seconds: Histogram,
    read_seconds: Histogram,
    cpu_seconds: Histogram,
    pub peer_sent_messages: Counter,
    pub peer_received_messages: Counter,
    pub peer_socket_writes: Counter,
    pub strands_added: Counter,
    pub peer_sent_bytes: Counter,
    pub peer_received_bytes: Counter,
    pub links_lost: Counter,
    pub parcels_carried: Counter,
    pub hubs_lost: Counter,
    pub refused_peers: Counter,
    pub refused_clients: Counter,
    pub slow_clients: Counter,
    /// Set if the operator has given the node one.
    pub certificate: OnceLock<Arc<Certificate>>,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 16 µs to 2 s.
        let seconds = || Histogram::new(exponential_buckets(16e-6, 2.0, 18));
        Self {
            started: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            turn_seconds: seconds(),
            flush_seconds: seconds(),
            index_seconds: seconds(),
            read_seconds: seconds(),
            cpu_seconds: seconds(),
            peer_sent_messages: Counter::default(),
            peer_received_messages: Counter::default(),
            peer_socket_writes: Counter::default(),
            strands_added: Counter::default(),
            peer_sent_bytes: Counter::default(),
            peer_received_bytes: Counter::default(),
            links_lost: Counter::default(),
            parcels_carried: Counter::default(),
            hubs_lost: Counter::default(),
            refused_peers: Counter::default(),
            refused_clients: Counter::default(),
            slow_clients: Counter::default(),
            certificate: OnceLock::new(),
        }
    }
}

impl Metrics {
    pub fn job_seconds(&self, lane: Lane) -> &Histogram {
        match lane {
            Lane::Journal => &self.flush_seconds,
            Lane::Index => &self.index_seconds,
            Lane::Read => &self.read_seconds,
            Lane::Cpu => &self.cpu_seconds,
        }
    }

    /// Everything, in Prometheus's text format.
    pub fn encode(&self, driver: &Driver) -> String {
        let (status, links, client_bytes) =
            (&driver.status(), driver.peers.link_count(), driver.sessions.budget.bytes());
        let (mut registry, mut text) = (Registry::with_prefix("keelway"), String::new());
        self.register(&mut registry);
        let help = "Memory that replies and pages hold on their way to clients";
        registry.register("client_memory_bytes", help, ConstGauge::new(client_bytes as u64));
        register_status(status, links, &mut registry);
        register_trace(driver, &mut registry);
        prometheus_client::encoding::prometheus_text::encode(&mut text, &registry)
            .expect("a string takes any text");
        text
    }

    fn register(&self, registry: &mut Registry) {
        let started = ConstGauge::new(self.started.as_secs_f64());
        registry.register("start_timestamp_seconds", "When this process started, as Unix time", started);
        if let Some(certificate) = self.certificate.get() {
            let (help, expires) =
                ("When the clients' certificate expires, as Unix time", certificate.expires());
            registry.register(
                "certificate_expiry_timestamp_seconds",
                help,
                ConstGauge::new(expires.as_secs_f64()),
            );
        }
        for (name, help, histogram) in [
            ("turn_seconds", "Runs of the state machine, one at a time", &self.turn_seconds),
            ("flush_seconds", "Writes and flushes of the journal", &self.flush_seconds),
            ("index_seconds", "Updates of the index", &self.index_seconds),
            ("read_seconds", "Reads from disk", &self.read_seconds),
            ("cpu_seconds", "Jobs that check signatures or hash", &self.cpu_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        for (name, help, counter) in [
            ("peer_sent_messages", "Messages sent to other nodes", &self.peer_sent_messages),
            ("peer_received_messages", "Messages received from other nodes", &self.peer_received_messages),
            ("peer_socket_writes", "Writes to the sockets of other nodes", &self.peer_socket_writes),
            (
                "strands_added",
                "Further connections dialled because a link lost packets or was cut",
                &self.strands_added,
            ),
            ("peer_sent_bytes", "Bytes sent to other nodes", &self.peer_sent_bytes),
            ("peer_received_bytes", "Bytes received from other nodes", &self.peer_received_bytes),
            ("links_lost", "Links to other nodes that closed or could not be dialled", &self.links_lost),
            ("parcels_carried", "Messages passed on as a hub", &self.parcels_carried),
            ("hubs_lost", "Times that a link left a hub that was late or lost", &self.hubs_lost),
            ("refused_peers", "Connections to the peer port that failed the handshake", &self.refused_peers),
            ("refused_clients", "Client connections over a limit", &self.refused_clients),
            ("slow_clients", "Clients dropped for not reading their replies", &self.slow_clients),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}

#[derive(Debug)]
struct ByStage(Trace);

impl EncodeMetric for ByStage {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        for (stage, waits) in self.0.stages() {
            let bound = |bucket| Waits::bound(bucket).map_or(f64::INFINITY, |bound| bound.as_secs_f64());
            let buckets = Vec::from_iter((0..).map(bound).zip(waits.counts));
            let (labels, sum) = ([("stage", stage.name())], waits.sum.as_secs_f64());
            encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                sum,
                waits.count(),
                &buckets,
                None,
            )?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[derive(Debug)]
struct ByQueue<const N: usize>([(&'static str, usize); N]);

impl<const N: usize> EncodeMetric for ByQueue<N> {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        (self.0.iter()).try_for_each(|(queue, depth)| {
            encoder.encode_family(&[("queue", *queue)])?.encode_gauge(&(*depth as i64))
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

fn register_trace(driver: &Driver, registry: &mut Registry) {
    let Depths { bytes, batches } = driver.depths();
    registry.register(
        "stage_seconds",
        "Waits at each stage of the way through this node",
        ByStage(driver.trace()),
    );
    registry.register("queue_bytes", "Requests that wait now", ByQueue(bytes));
    registry.register("queue_batches", "Batches that wait now", ByQueue(batches));
    let worked = ConstCounter::new(driver.threads.socket_thread_worked().as_secs_f64());
    registry.register(
        "socket_thread_seconds",
        "Processor time of the thread that watches all sockets",
        worked,
    );
}

/// A newcomer has no leader at first, and is gated for as long as it copies, so it is left out.
fn count_voters(
    me: keelway_format::PublicKey,
    replicas: &[ReplicaStatus],
    holds: fn(&ReplicaStatus) -> bool,
) -> u64 {
    let votes = |one: &&ReplicaStatus| one.members.contains(&me) || one.outgoing.contains(&me);
    replicas.iter().filter(votes).filter(|one| holds(one)).count() as u64
}

fn register_status(status: &Status, links: usize, registry: &mut Registry) {
    let count =
        |holds: fn(&ReplicaStatus) -> bool| status.replicas.iter().filter(|one| holds(one)).count() as u64;
    let voters = |holds| count_voters(status.node, &status.replicas, holds);
    let gauges = [
        ("ready", "Whether /readyz answers 200", status.ready.into()),
        ("draining", "Whether it has been told to hand over all leadership", status.draining.into()),
        ("listed", "Whether its copy of the roster has it as a peer", status.listed.into()),
        ("roster_size", "Entries in its copy of the roster", status.roster_size),
        ("version", "The highest version that its release speaks", status.version.into()),
        ("network_version", "The version that every node must speak", status.network_version.into()),
        ("replicas", "Committees that this node holds a replica of", count(|_| true)),
        ("replicas_leaderless", "Voting replicas that know no leader", voters(|one| one.leader.is_none())),
        ("replicas_gated", "Voting replicas behind the restart gate", voters(|one| one.gated)),
        ("replicas_leading", "Committees that this node leads", count(|one| one.leads)),
        ("replicas_catching_up", "Replicas that are copying data", count(|one| one.catching_up)),
        ("namespaces_awake", "Namespaces in memory", status.namespaces_awake as u64),
        ("disk_full", "Whether the disk has no room for data", status.disk_full.into()),
        ("clock_faults", "Wrong clocks that it knows of", status.clock_faults.len() as u64),
        ("sessions", "Open client sessions", status.sessions as u64),
        ("visitors", "Client sessions that other gateways have steered here", status.visitors as u64),
        ("links", "Links to other nodes", links as u64),
    ];
    let free = status.disk_free_bytes.map(|free| ("disk_free_bytes", "Room on the data folder's disk", free));
    for (name, help, value) in gauges.into_iter().chain(free) {
        registry.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
    }
    let release = Family::<_, Gauge>::default();
    release.get_or_create(&[("release", crate::seats::RELEASE)]).set(1);
    registry.register("build_info", "Always 1, with the release as a label", release);
    let flush_age = ConstGauge::new(Duration::from_millis(status.flush_age_ms).as_secs_f64());
    registry.register("flush_age_seconds", "How long the flush under way has taken", flush_age);
    for (name, value) in serde_json::json!(status.counters).as_object().into_iter().flatten() {
        if let Some(value) = value.as_u64() {
            registry.register(name, "The counter of this name in /status", ConstCounter::new(value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_learner_does_not_count_as_gated() {
        let me = keelway_format::PublicKey([1; 32]);
        let gated = || ReplicaStatus { gated: true, ..ReplicaStatus::default() };
        let replicas = [
            gated(),
            ReplicaStatus { learners: vec![me], ..gated() },
            ReplicaStatus { members: vec![me], ..gated() },
        ];
        assert_eq!(count_voters(me, &replicas, |one| one.gated), 1);
    }
}
