//! Time that runs on while the machine sleeps, as `Instant` may not.

use std::time::Duration;

pub(crate) struct Stopwatch(Duration);

impl Stopwatch {
    pub fn start() -> Self {
        Self(read())
    }

    pub fn elapsed(&self) -> Duration {
        read().saturating_sub(self.0)
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn read() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default()
}

/// Here a clock that is set forward passes for a sleep.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read() -> Duration {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
