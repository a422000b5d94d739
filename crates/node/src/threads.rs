//! The threads that serve connections.
//!
//! One **socket thread** watches every socket, and serves them all for as long as it keeps up, since each hop between
//! threads costs a wake-up. When it falls behind, the node goes **wide** for a while: each connection moves to a pool of
//! helpers at its next event, and the core's turns and jobs leave the socket thread too.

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
/// How long the node stays wide. It doubles each time that one thread soon proves too few again.
const SHORTEST_WIDE: Duration = Duration::from_millis(25);
const LONGEST_WIDE: Duration = Duration::from_secs(3);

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
    wide_for: Duration,
    wide_until: Duration,
}

impl Load {
    fn look(&mut self, worked: Duration, now: Duration) {
        let allowed = (now - self.looked_at) * MOST_BUSY_PERCENT / 100;
        self.excess = (self.excess + worked - self.worked).saturating_sub(allowed).min(BURST);
        (self.looked_at, self.worked) = (now, worked);
        if self.excess == BURST && self.wide_until <= now {
            let is_again = now < self.wide_until + SHORTEST_WIDE;
            self.wide_for = (2 * u32::from(is_again) * self.wide_for).clamp(SHORTEST_WIDE, LONGEST_WIDE);
            self.wide_until = now + self.wide_for;
        }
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

    /// On the socket thread, this also looks whether that has fallen behind.
    pub fn is_wide(&self) -> bool {
        let now = self.origin.elapsed();
        if let Some(mut load) = LOAD.get().filter(|load| load.looked_at + LOOK_EVERY <= now) {
            load.look(worked(), now);
            self.wide_until_ns.store(load.wide_until.as_nanos() as u64, Relaxed);
            self.worked_ns.store(load.worked.as_nanos() as u64, Relaxed);
            LOAD.set(Some(load));
        }
        now < Duration::from_nanos(self.wide_until_ns.load(Relaxed))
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
    fn only_lasting_work_makes_a_node_wide_and_for_longer_each_time() {
        let (ms, mut load) = (Duration::from_millis, Load::default());
        (1..=1000).for_each(|at| load.look(ms(at / 2), ms(at)));
        assert!(load.wide_until.is_zero());
        (1..=10).for_each(|at| load.look(ms(500 + at), ms(1000 + at)));
        assert_eq!(load.wide_for, SHORTEST_WIDE);
        (11..=9000).for_each(|at| load.look(ms(500 + at), ms(1000 + at)));
        assert_eq!(load.wide_for, LONGEST_WIDE);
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
