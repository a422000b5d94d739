//! Wakes the socket thread at the core's deadline. It keeps time to microseconds, where Tokio's timers step by a
//! millisecond.

use crate::tick::Tick;
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

/// A later deadline takes several steps.
const LONGEST_STEP: Duration = Duration::from_secs(3600);

/// The timer is put off if its deadline has been by this much. That costs less than a wake-up in vain.
const PUT_OFF_BY: Duration = Duration::from_millis(10);

pub struct Alarm {
    origin: Instant,
    timer: AsyncFd<OwnedFd>,
    times: Mutex<Times>,
}

/// A busy node's turns put the deadline off by little. The timer is then left as it is, which saves a system call.
#[derive(Default)]
struct Times {
    deadline: Option<Duration>,
    rings_at: Option<Duration>,
}

impl Alarm {
    #[expect(unsafe_code, reason = "Tokio has no safe way to watch a file")]
    pub fn new(origin: Instant, tick: &Tick) -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        tick.heed(&timer)?;
        // SAFETY: the file is owned, and is never replaced or closed while it is registered.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { origin, timer, times: Mutex::default() })
    }

    /// Replaces the deadline, which counts from the origin.
    pub fn set(&self, deadline: Option<Duration>, now: Duration) {
        let mut times = self.times.lock();
        times.deadline = deadline.map(|deadline| deadline.max(now));
        let (due, rings_at) =
            (times.deadline.unwrap_or(Duration::MAX), times.rings_at.unwrap_or(Duration::MAX));
        if due < rings_at || due - rings_at >= PUT_OFF_BY {
            self.arm(&mut times);
        }
    }

    /// This also takes back a ring that has not been heard.
    fn arm(&self, times: &mut Times) {
        times.rings_at = times.deadline;
        // Zero stops the timer.
        let wait = times.deadline.map_or(Duration::ZERO, |at| {
            at.saturating_sub(self.origin.elapsed()).clamp(Duration::from_nanos(1), LONGEST_STEP)
        });
        let value =
            Itimerspec { it_interval: Default::default(), it_value: wait.try_into().expect("it is short") };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &value)
            .expect("the timer and the time are valid");
    }

    /// Waits until a deadline has come, and forgets it. Returns how long ago it came.
    pub async fn rung(&self) -> Duration {
        loop {
            self.timer.readable().await.expect("the runtime never ends").clear_ready();
            let mut times = self.times.lock();
            let now = self.origin.elapsed();
            let come = times.deadline.take_if(|at| *at <= now);
            self.arm(&mut times);
            if let Some(at) = come {
                return now - at;
            }
        }
    }
}
