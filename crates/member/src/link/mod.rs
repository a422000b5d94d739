//! The links to other nodes: which peers are down, and what may leave for each now.

pub(crate) mod beat;
pub(crate) mod favours;
pub mod liveness;
pub(crate) mod strain;
pub mod uplink;
pub(crate) mod watchdog;
pub(crate) mod windows;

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
