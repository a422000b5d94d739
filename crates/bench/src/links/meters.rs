//! Each node's link as a queue with a limited rate, in a file that all proxy processes map.
//!
//! As on a virtual machine, bytes are limited in each direction, and packets in and out together.
//! Only packets with data count, and none is ever dropped.

use crate::net::since_epoch;
use crate::workload::Network;
use anyhow::Result;
use memmap2::MmapRaw;
use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The first three are the Unix times, in nanoseconds, at which the link will have carried all that it was given.
#[repr(C, align(64))]
struct Meter {
    packets_done: AtomicU64,
    sending_done: AtomicU64,
    receiving_done: AtomicU64,
    packets_sent: AtomicU64,
    packets_received: AtomicU64,
}

pub struct Meters {
    map: MmapRaw,
    packet_bytes: usize,
    /// 0 where there is no limit.
    ns_per_packet: f64,
    ns_per_byte: f64,
}

impl Meters {
    pub fn create(file: &Path, nodes: usize, network: &Network) -> Result<Self> {
        std::fs::write(file, vec![0; nodes * size_of::<Meter>()])?;
        Self::open(file, network)
    }

    pub fn open(file: &Path, network: &Network) -> Result<Self> {
        Ok(Self {
            map: MmapRaw::map_raw(&File::options().read(true).write(true).open(file)?)?,
            packet_bytes: network.packet_bytes,
            ns_per_packet: network.link_packets_per_s.map_or(0.0, |rate| 1e9 / rate),
            ns_per_byte: network.link_mb_per_s.map_or(0.0, |rate| 1e3 / rate),
        })
    }

    #[expect(unsafe_code, reason = "the standard library has no safe way to share atomics between processes")]
    fn all(&self) -> &[Meter] {
        // SAFETY: The mapping is aligned to a page, and lives as long as `self`. Any bytes are a valid `Meter`,
        // every process reaches them only through atomics, and none changes the file's length once it is mapped.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<Meter>()) }
    }

    pub fn packets(&self, node: usize) -> (u64, u64) {
        let meter = &self.all()[node];
        (meter.packets_sent.load(Relaxed), meter.packets_received.load(Relaxed))
    }

    /// Queues bytes at both ends, and returns how long they wait. `None` is a client, whose own link has no limit.
    pub fn queue(&self, from: Option<usize>, to: Option<usize>, bytes: usize) -> Duration {
        self.queue_at(since_epoch().as_nanos() as u64, from, to, bytes)
    }

    fn queue_at(&self, now: u64, from: Option<usize>, to: Option<usize>, bytes: usize) -> Duration {
        let (packets, mut wait) = (bytes.div_ceil(self.packet_bytes), 0);
        let mut add = |done: &AtomicU64, ns: f64| {
            let after = |done: u64| done.max(now) + ns as u64;
            if ns > 0.0 {
                wait = wait.max(after(done.update(Relaxed, Relaxed, after)) - now);
            }
        };
        let meter = |node: usize| &self.all()[node];
        let sender = from.map(meter).map(|meter| (meter, &meter.sending_done, &meter.packets_sent));
        let receiver = to.map(meter).map(|meter| (meter, &meter.receiving_done, &meter.packets_received));
        for (meter, bytes_done, count) in sender.into_iter().chain(receiver) {
            add(&meter.packets_done, packets as f64 * self.ns_per_packet);
            add(bytes_done, bytes as f64 * self.ns_per_byte);
            count.fetch_add(packets as u64, Relaxed);
        }
        Duration::from_nanos(wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    /// Two mappings of one file, as two processes have.
    fn meters(network: &str) -> [Meters; 2] {
        let (file, network) = (tempfile::NamedTempFile::new().unwrap(), toml::from_str(network).unwrap());
        [Meters::create(file.path(), 4, &network).unwrap(), Meters::open(file.path(), &network).unwrap()]
    }

    #[test]
    fn packets_in_and_out_share_one_limit_in_all_processes() {
        let [a, b] = meters("link_packets_per_s = 1000\npacket_bytes = 1500");
        assert_eq!(a.queue_at(0, Some(1), Some(0), 10).as_millis(), 1);
        assert_eq!(b.queue_at(0, Some(0), Some(2), 1501).as_millis(), 3);
        assert_eq!(a.queue_at(0, None, Some(3), 10).as_millis(), 1);
        assert_eq!(a.queue_at(50 * MS, Some(0), None, 10).as_millis(), 1);
        assert_eq!(b.packets(0), (3, 1));
    }

    #[test]
    fn bytes_have_a_limit_in_each_direction() {
        let [a, b] = meters("link_mb_per_s = 1");
        assert_eq!(a.queue_at(0, Some(0), Some(1), 2000).as_millis(), 2);
        assert_eq!(b.queue_at(0, Some(1), Some(0), 2000).as_millis(), 2);
        assert_eq!(b.queue_at(MS, Some(0), Some(2), 2000).as_millis(), 3);
    }
}
