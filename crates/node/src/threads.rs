//! The threads that serve connections.
//!
//! One **socket thread** watches every socket, and does all the work for as long as it keeps up, since each hop between
//! threads costs a wake-up. When it falls behind, the node **splits** for a while: the core's turns and jobs leave it.
//! If it still falls behind, the node goes **wide**, and each connection moves to a pool of helpers at its next event.

use crate::metrics::Stages;
use crate::tick::Tick;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle, Runtime};

/// The socket thread is behind once it has worked for [`BURST`] more than this share of the time.
const MOST_BUSY_PERCENT: u32 = 60;
const BURST: Duration = Duration::from_millis(2);
/// Reading a thread's processor time takes a system call.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How long the node stays split, or wide. It doubles each time that fewer threads soon prove too few again.
const SHORTEST_STAY: Duration = Duration::from_millis(25);
const LONGEST_STAY: Duration = Duration::from_secs(3);
/// The socket thread has time to spare while it has lately worked for less than this share of the time.
const SPARE_PERCENT: u32 = 45;
const LATELY: Duration = Duration::from_millis(50);

thread_local! {
    /// Only the socket thread has one.
    static LOAD: Cell<Option<Load>> = const { Cell::new(None) };
}

/// It counts processor time, so that a host which is short of processors does not make its nodes spend more of them.
#[derive(Clone, Copy, Default)]
struct Load {
    looked_at: Duration,
    worked: Duration,
    excess: Duration,
    /// About how much of the last [`LATELY`] it has worked.
    lately: Duration,
    split: Stay,
    wide: Stay,
}

#[derive(Clone, Copy, Default)]
struct Stay {
    length: Duration,
    until: Duration,
}

impl Stay {
    fn begin(&mut self, now: Duration) {
        let is_again = now < self.until + SHORTEST_STAY;
        self.length = (2 * u32::from(is_again) * self.length).clamp(SHORTEST_STAY, LONGEST_STAY);
        self.until = now + self.length;
    }
}

impl Load {
    fn look(&mut self, worked: Duration, now: Duration) {
        let (span, work) = (now - self.looked_at, worked - self.worked);
        self.excess = (self.excess + work).saturating_sub(span * MOST_BUSY_PERCENT / 100).min(BURST);
        self.lately = (self.lately + work).mul_f64(LATELY.div_duration_f64(LATELY + span));
        (self.looked_at, self.worked) = (now, worked);
        if self.excess < BURST || now < self.wide.until {
            return;
        }
        if now < self.split.until {
            self.wide.begin(now);
            self.split.until = self.split.until.max(self.wide.until + SHORTEST_STAY);
        } else {
            self.split.begin(now);
        }
        self.excess = Duration::ZERO;
    }
}

/// The calling thread's processor time.
fn worked() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

pub struct Threads {
    pub sockets: Handle,
    pub helpers: Handle,
    pub tick: Arc<Tick>,
    pub stages: Arc<Stages>,
    origin: Instant,
    split_until_ns: AtomicU64,
    wide_until_ns: AtomicU64,
    worked_ns: AtomicU64,
}

/// What [`Threads`] runs on. It must outlive them.
pub struct Runtimes {
    pub sockets: Runtime,
    _helpers: Runtime,
}

impl Runtimes {
    /// Makes the calling thread the socket thread, until `work` ends.
    pub fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        LOAD.set(Some(Load { worked: worked(), ..Load::default() }));
        self.sockets.block_on(work)
    }
}

/// Wakes whichever task runs a connection now. A waker that was taken before a move may still be used after it.
struct Forward(Mutex<Waker>);

impl Wake for Forward {
    fn wake(self: Arc<Self>) {
        self.0.lock().wake_by_ref();
    }
}

impl Threads {
    pub fn new(helpers: usize) -> io::Result<(Arc<Self>, Runtimes)> {
        let tick = Arc::new(Tick::new()?);
        let stages = Arc::<Stages>::default();
        let (resting, rests) = (tick.clone(), stages.clone());
        let sockets = Builder::new_current_thread()
            .on_thread_park(move || resting.rest(&rests))
            .enable_all()
            .build()?;
        let helpers = Builder::new_multi_thread().worker_threads(helpers).thread_name("helper").build()?;
        let threads = Self {
            sockets: sockets.handle().clone(),
            helpers: helpers.handle().clone(),
            tick,
            stages,
            origin: Instant::now(),
            split_until_ns: AtomicU64::new(0),
            wide_until_ns: AtomicU64::new(0),
            worked_ns: AtomicU64::new(0),
        };
        Ok((Arc::new(threads), Runtimes { sockets, _helpers: helpers }))
    }

    pub fn is_socket_thread() -> bool {
        LOAD.get().is_some()
    }

    /// Its processor time, when it last looked.
    pub fn socket_thread_worked(&self) -> Duration {
        Duration::from_nanos(self.worked_ns.load(Relaxed))
    }

    /// Whether the caller is the socket thread, and could take on more work.
    pub fn has_time_to_spare() -> bool {
        LOAD.get().is_some_and(|load| load.lately < LATELY * SPARE_PERCENT / 100)
    }

    /// A wide node is split too.
    pub fn is_split(&self) -> bool {
        self.look() < Duration::from_nanos(self.split_until_ns.load(Relaxed))
    }

    fn is_wide(&self) -> bool {
        self.look() < Duration::from_nanos(self.wide_until_ns.load(Relaxed))
    }

    /// Returns the time. On the socket thread, this also looks whether that has fallen behind.
    fn look(&self) -> Duration {
        let now = self.origin.elapsed();
        if let Some(mut load) = LOAD.get().filter(|load| load.looked_at + LOOK_EVERY <= now) {
            load.look(worked(), now);
            self.split_until_ns.store(load.split.until.as_nanos() as u64, Relaxed);
            self.wide_until_ns.store(load.wide.until.as_nanos() as u64, Relaxed);
            self.worked_ns.store(load.worked.as_nanos() as u64, Relaxed);
            LOAD.set(Some(load));
        }
        now
    }

    /// Runs a connection on the socket thread, or on the helpers while the node is wide.
    pub fn spawn(self: &Arc<Self>, connection: impl Future + Send + 'static) {
        let forward = Arc::new(Forward(Mutex::new(Waker::noop().clone())));
        self.place(connection.map(drop).boxed(), forward, self.is_wide());
    }

    fn place(self: &Arc<Self>, work: BoxFuture<'static, ()>, forward: Arc<Forward>, on_helpers: bool) {
        let (this, waker) = (self.clone(), Waker::from(forward.clone()));
        let (mut work, mut is_new) = (Some(work), true);
        let task = std::future::poll_fn(move |context| {
            if std::mem::take(&mut is_new) {
                forward.0.lock().clone_from(context.waker());
            }
            if let Some(work) = work.take_if(|_| this.is_wide() != on_helpers) {
                this.place(work, forward.clone(), !on_helpers);
                return Poll::Ready(());
            }
            // Sockets and timers belong to the socket thread, whoever makes them.
            let _entered = on_helpers.then(|| this.sockets.enter());
            work.as_mut().expect("it has not moved").poll_unpin(&mut Context::from_waker(&waker))
        });
        if on_helpers { &self.helpers } else { &self.sockets }.spawn(task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_work_splits_a_node_and_then_makes_it_wide_and_for_longer_each_time() {
        let (ms, mut load) = (Duration::from_millis, Load::default());
        (1..=1000).for_each(|at| load.look(ms(at / 2), ms(at)));
        assert!(load.split.until.is_zero() && (LATELY * 9 / 20..LATELY * 11 / 20).contains(&load.lately));
        (1..=6).for_each(|at| load.look(ms(500 + at), ms(1000 + at)));
        assert_eq!([load.split.length, load.wide.length], [SHORTEST_STAY, Duration::ZERO]);
        (7..=12).for_each(|at| load.look(ms(500 + at), ms(1000 + at)));
        assert_eq!(load.wide.length, SHORTEST_STAY);
        (13..=9000).for_each(|at| load.look(ms(500 + at), ms(1000 + at)));
        assert!(load.wide.length == LONGEST_STAY && load.split.until > load.wide.until);
    }

    #[test]
    fn a_node_that_keeps_up_once_it_is_split_never_goes_wide() {
        let (ms, mut load, mut worked) = (Duration::from_millis, Load::default(), Duration::ZERO);
        for at in (1..=9000).map(ms) {
            worked += if at <= load.split.until { ms(1) / 2 } else { ms(1) };
            load.look(worked, at);
        }
        assert_eq!([load.split.length, load.wide.length], [LONGEST_STAY, Duration::ZERO]);
    }

    #[test]
    fn a_connection_moves_to_a_helper_and_back_and_its_first_waker_still_works() {
        let (threads, runtimes) = Threads::new(1).unwrap();
        let (polled, mut polls) = tokio::sync::mpsc::unbounded_channel();
        threads.spawn(std::future::poll_fn(move |context| {
            polled.send((Threads::is_socket_thread(), context.waker().clone())).unwrap();
            Poll::<()>::Pending
        }));
        runtimes.serve(async {
            // It never looks at its load.
            LOAD.set(Some(Load { looked_at: Duration::MAX / 2, ..Load::default() }));
            let (_, first) = polls.recv().await.unwrap();
            for until in [u64::MAX, 0, u64::MAX] {
                threads.wide_until_ns.store(until, Relaxed);
                first.wake_by_ref();
                assert_eq!(polls.recv().await.unwrap().0, until == 0);
            }
        });
    }
}
