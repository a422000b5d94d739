//! Prometheus metrics. None is labelled by namespace, so their number never grows with use.

use keelway_core::Lane;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub struct Metrics {
    pub turn_seconds: Histogram,
    flush_seconds: Histogram,
    index_seconds: Histogram,
    read_seconds: Histogram,
    cpu_seconds: Histogram,
    pub peer_sent_bytes: Counter,
    pub peer_received_bytes: Counter,
    pub links_lost: Counter,
    pub refused_peers: Counter,
    pub refused_clients: Counter,
    pub slow_clients: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 16 µs to 2 s.
        let seconds = || Histogram::new(exponential_buckets(16e-6, 2.0, 18));
        Self {
            turn_seconds: seconds(),
            flush_seconds: seconds(),
            index_seconds: seconds(),
            read_seconds: seconds(),
            cpu_seconds: seconds(),
            peer_sent_bytes: Counter::default(),
            peer_received_bytes: Counter::default(),
            links_lost: Counter::default(),
            refused_peers: Counter::default(),
            refused_clients: Counter::default(),
            slow_clients: Counter::default(),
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

    pub fn register(&self, registry: &mut Registry) {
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
            ("peer_sent_bytes", "Bytes sent to other nodes", &self.peer_sent_bytes),
            ("peer_received_bytes", "Bytes received from other nodes", &self.peer_received_bytes),
            ("links_lost", "Links to other nodes that closed or could not be dialled", &self.links_lost),
            ("refused_peers", "Connections to the peer port that failed the handshake", &self.refused_peers),
            ("refused_clients", "Client connections over a limit", &self.refused_clients),
            ("slow_clients", "Clients dropped for not reading their replies", &self.slow_clients),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
