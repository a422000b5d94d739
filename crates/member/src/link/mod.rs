//! The links to other nodes: which peers are down, and what may leave for each now.

pub mod beat;
pub(crate) mod favours;
pub(crate) mod jitter;
pub mod liveness;
pub mod strain;
pub mod uplink;
pub(crate) mod watchdog;
pub(crate) mod windows;

use crate::Lane;
use std::time::Duration;

#[derive(Default)]
pub struct Link {
    pub beat: beat::Beat,
    pub tick: beat::Tick,
    pub liveness: liveness::Liveness,
    pub strain: strain::Strain,
    pub watchdog: watchdog::Watchdog,
    pub windows: windows::Windows,
    pub uplink: uplink::Uplink,
    pub favours: favours::Favours,
}

impl Link {
    /// A job has come back.
    pub fn finished(&mut self, (lane, issued_at): (Lane, Duration), now: Duration) {
        self.watchdog.finished((lane, issued_at), now);
        if lane == Lane::Cpu {
            self.strain.delayed(now.saturating_sub(issued_at), now);
        }
    }
}
