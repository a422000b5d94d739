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
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle, Runtime};

/// A thread is full once it has been busy for [`BURST`] more than this share of the time.
const MOST_BUSY_PERCENT: u32 = 75;
const BURST: Duration = Duration::from_millis(8);
/// A turn with replies for more connections than this makes the node wide at once.
const CROWD: usize = 1024;
/// Time awake counts for no more than so many times the processor time in it. A host that gives less is full, or has
/// paused, and more threads would only cost it more.
const MOST_STRETCH: u32 = 3;
/// Reading a thread's processor time takes a system call.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How long the node stays split, or wide. It doubles each time that fewer threads prove too few again so soon.
const SHORTEST_STAY: Duration = Duration::from_millis(50);
const LONGEST_STAY: Duration = Duration::from_secs(3);
const SOON: Duration = Duration::from_millis(100);
/// The socket thread has time to spare while it has lately been busy for less than this share of the time.
const SPARE_PERCENT: u32 = 55;
/// A node is also split, and stays so, while turns on other threads have lately taken this share of the time.
const HEAVY_CORE_PERCENT: u32 = 50;
const LATELY: Duration = Duration::from_millis(50);

thread_local! {
    /// Only the socket thread has one.
    static LOAD: Cell<Option<Load>> = const { Cell::new(None) };
    /// When the socket thread fell asleep, if it sleeps, and for how long it has slept since its last look.
    static SLEEP: Cell<(Option<Instant>, Duration)> = const { Cell::new((None, Duration::ZERO)) };
}

/// It counts the time for which the socket thread is awake, and not only its processor time. A thread that must share its
/// processor is then full sooner, and other processors take over. One that is only woken late is no fuller for that.
#[derive(Clone, Copy, Default)]
struct Load {
    looked_at: Duration,
    worked: Duration,
    excess: Duration,
    /// About how much of the last [`LATELY`] it has been awake.
    lately: Duration,
    /// The same for the turns of other threads.
    lately_elsewhere: Duration,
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
        let is_again = now < self.until + SOON;
        self.length = (2 * u32::from(is_again) * self.length).clamp(SHORTEST_STAY, LONGEST_STAY);
        self.until = now + self.length;
    }
}

impl Load {
    /// `worked` is all its processor time. Since the last look it has `slept` for so long, and other threads have taken
    /// turns that took `elsewhere`. Those count unless the node is split, since they would be its own if it had the time.
    fn look(&mut self, worked: Duration, slept: Duration, elsewhere: Duration, now: Duration) {
        let most = MOST_STRETCH * (worked - std::mem::replace(&mut self.worked, worked));
        let span = now - std::mem::replace(&mut self.looked_at, now);
        let (awake, is_split) = (span.saturating_sub(slept).min(most), now < self.split.until);
        let busy = if is_split { awake } else { span.min(awake + elsewhere) };
        self.excess = (self.excess + busy).saturating_sub(span * MOST_BUSY_PERCENT / 100).min(BURST);
        let kept = LATELY.div_duration_f64(LATELY + span);
        self.lately = (self.lately + awake).mul_f64(kept);
        // One turn that the host has paused is no heavy load.
        self.lately_elsewhere = (self.lately_elsewhere + elsewhere.min(span + 2 * BURST)).mul_f64(kept);
        if self.lately_elsewhere >= LATELY * HEAVY_CORE_PERCENT / 100 {
            self.split.until = self.split.until.max(now + SHORTEST_STAY);
        }
        if self.excess < BURST || now < self.wide.until {
            return;
        }
        if is_split {
            self.widen(now)
        } else {
            self.split.begin(now)
        }
        self.excess = Duration::ZERO;
    }

    fn widen(&mut self, now: Duration) {
        self.wide.begin(now);
        self.split.until = self.split.until.max(self.wide.until + SHORTEST_STAY);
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
    /// What the socket thread has yet to see at its next look.
    elsewhere_ns: AtomicU64,
    has_crowd: AtomicBool,
}

/// What [`Threads`] runs on. It must outlive them.
pub struct Runtimes {
    pub sockets: Runtime,
    _helpers: Runtime,
    origin: Instant,
}

impl Runtimes {
    /// Makes the calling thread the socket thread, until `work` ends.
    pub fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        LOAD.set(Some(Load { looked_at: self.origin.elapsed(), worked: worked(), ..Load::default() }));
        SLEEP.take();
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
            .on_thread_park(move || {
                SLEEP.set((Some(Instant::now()), SLEEP.get().1));
                resting.rest(&rests);
            })
            .on_thread_unpark(|| {
                let (since, slept) = SLEEP.get();
                SLEEP.set((None, slept + since.map_or(Duration::ZERO, |since| since.elapsed())));
            })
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
            elsewhere_ns: AtomicU64::new(0),
            has_crowd: AtomicBool::new(false),
        };
        let origin = threads.origin;
        Ok((Arc::new(threads), Runtimes { sockets, _helpers: helpers, origin }))
    }

    pub fn is_socket_thread() -> bool {
        LOAD.get().is_some()
    }

    /// Its processor time, when it last looked.
    pub fn socket_thread_worked(&self) -> Duration {
        Duration::from_nanos(self.worked_ns.load(Relaxed))
    }

    /// Whether the caller is the socket thread, and could take on more work.
    pub fn has_time_to_spare(&self) -> bool {
        self.look();
        LOAD.get().is_some_and(|load| load.lately < LATELY * SPARE_PERCENT / 100)
    }

    pub fn took_turn_elsewhere(&self, took: Duration) {
        self.elsewhere_ns.fetch_add(took.as_nanos() as u64, Relaxed);
    }

    /// So many connections are about to be written to.
    pub fn expect_writes(&self, connections: usize) {
        if connections > CROWD {
            self.has_crowd.store(true, Relaxed);
        }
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
            let elsewhere = Duration::from_nanos(self.elsewhere_ns.swap(0, Relaxed));
            load.look(worked(), SLEEP.take().1, elsewhere, now);
            if self.has_crowd.swap(false, Relaxed) && load.wide.until <= now {
                load.widen(now);
            }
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

    const MS: Duration = Duration::from_millis(1);

    /// Looks in each of so many milliseconds, of which the socket thread and other threads' turns take these percents.
    fn run(load: &mut Load, ms: u32, percents: impl Fn(&Load) -> (u32, u32)) {
        for _ in 0..ms {
            let (awake, elsewhere) = percents(load);
            let awake = MS * awake / 100;
            load.look(load.worked + awake, MS - awake, MS * elsewhere / 100, load.looked_at + MS);
        }
    }

    #[test]
    fn only_lasting_work_splits_a_node_and_then_makes_it_wide_and_for_longer_each_time() {
        let mut load = Load::default();
        run(&mut load, 1000, |_| (50, 0));
        assert!(load.split.until.is_zero() && (LATELY * 9 / 20..LATELY * 11 / 20).contains(&load.lately));
        run(&mut load, 30, |_| (100, 0));
        assert!(load.split.until.is_zero());
        run(&mut load, 3, |_| (100, 0));
        assert_eq!([load.split.length, load.wide.length], [SHORTEST_STAY, Duration::ZERO]);
        run(&mut load, 33, |_| (100, 0));
        assert_eq!(load.wide.length, SHORTEST_STAY);
        run(&mut load, 9000, |_| (100, 0));
        assert!(load.wide.length == LONGEST_STAY && load.split.until > load.wide.until);
    }

    #[test]
    fn a_node_that_keeps_up_once_it_is_split_never_goes_wide() {
        for unsplit in [(100, 0), (50, 40)] {
            let mut load = Load::default();
            run(&mut load, 9000, |load| if load.looked_at < load.split.until { (50, 40) } else { unsplit });
            assert_eq!([load.split.length, load.wide.length], [LONGEST_STAY, Duration::ZERO]);
        }
    }

    #[test]
    fn long_turns_on_other_threads_keep_a_node_split_and_one_paused_turn_does_not() {
        let mut load = Load::default();
        run(&mut load, 1, |_| (10, 100_000));
        assert!(load.split.until.is_zero());
        let turns = |load: &Load| (10, if load.looked_at.as_millis().is_multiple_of(10) { 700 } else { 0 });
        run(&mut load, 200, turns);
        for _ in 0..5000 {
            run(&mut load, 1, turns);
            assert!(load.looked_at < load.split.until);
        }
    }

    #[test]
    fn a_thread_that_shares_its_processor_gets_help_unless_the_host_is_full() {
        for (share, splits) in [(2, true), (10, false)] {
            let mut load = Load::default();
            (1..=1000).for_each(|at| load.look(MS * at / share, Duration::ZERO, Duration::ZERO, MS * at));
            assert_eq!(!load.split.until.is_zero(), splits);
        }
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
