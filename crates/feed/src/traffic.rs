//! Whether a namespace's pages are too many bytes for a member to send to each of its gateways.

use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(250);
/// So few gateways are always served by the member, since a relay is one more node that can stall.
const FEW: usize = 2;

#[derive(Default)]
pub(crate) struct Traffic {
    since: Duration,
    bytes: usize,
    pub is_heavy: bool,
}

impl Traffic {
    /// `heavy_bytes_per_s` is for all copies together. Each change of the tree can cost its leaves a gap, so it takes a
    /// quarter of that to change back.
    pub fn note(&mut self, page_bytes: usize, gateways: usize, heavy_bytes_per_s: usize, now: Duration) {
        self.bytes += page_bytes * gateways;
        let span = now - self.since;
        if span >= PERIOD {
            let least = (heavy_bytes_per_s / if self.is_heavy { 4 } else { 1 }) as f64;
            let is_heavy = gateways > FEW && self.bytes as f64 > least * span.as_secs_f64();
            *self = Self { since: now, bytes: 0, is_heavy };
        }
    }
}
