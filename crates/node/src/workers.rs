//! Threads for the core's jobs. They start on demand, and the one that worked last works next.
//!
//! So a steady load stays on a few threads with warm caches, and the rest run out their time and end.
//! A job belongs to no thread until one takes it, so it does not wait for a thread that the host is slow to wake.
//! The last one stays, since a host may be out of threads when the next job comes.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::ThreadId;
use std::time::Duration;

/// How long a thread waits for a job before it ends. Each draws its own, so that they do not all end at once.
const LINGER: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub struct Workers {
    name: &'static str,
    most_threads: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    threads: usize,
    idle: Vec<(ThreadId, SyncSender<()>)>,
    /// The core bounds how many jobs are out.
    waiting: VecDeque<Task>,
}

impl Workers {
    pub fn new(name: &'static str, most_threads: usize) -> io::Result<Self> {
        let workers = Self { name, most_threads, state: Arc::default() };
        workers.add_thread(&mut workers.state.lock())?;
        Ok(workers)
    }

    fn add_thread(&self, state: &mut State) -> io::Result<()> {
        let (this, thread) = (self.clone(), std::thread::Builder::new().name(self.name.into()));
        thread.spawn(move || this.work()).map(|_| state.threads += 1)
    }

    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.waiting.push_back(Box::new(task));
        if let Some((_, warmest)) = state.idle.pop() {
            drop(state);
            return warmest.send(()).expect("a worker that was listed waits");
        }
        if state.threads < self.most_threads {
            // A host that is out of threads only makes the job wait.
            _ = self.add_thread(&mut state);
        }
    }

    /// Whether a job waits for a thread. A worker must then not go on to a newer one of its own.
    pub fn has_waiting(&self) -> bool {
        !self.state.lock().waiting.is_empty()
    }

    fn work(&self) {
        let (me, linger) = (std::thread::current().id(), rand::random_range(LINGER));
        let (bell, rung) = sync_channel(1);
        loop {
            let mut state = self.state.lock();
            if let Some(task) = state.waiting.pop_front() {
                drop(state);
                task();
                continue;
            }
            state.idle.push((me, bell.clone()));
            drop(state);
            if rung.recv_timeout(linger).is_ok() {
                continue;
            }
            let mut state = self.state.lock();
            // Somebody may just have picked this thread.
            let at = state.idle.iter().position(|(id, _)| *id == me);
            if let Some(at) = at.filter(|_| state.threads > 1) {
                state.idle.remove(at);
                state.threads -= 1;
                return;
            }
            drop(state);
            if at.is_some() {
                crate::rest::give_back();
            }
            rung.recv().expect("this thread holds a sender");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc::channel};

    #[test]
    fn jobs_run_side_by_side_up_to_the_limit_and_a_lone_one_stays_on_its_thread() {
        let (workers, barrier, (done, threads)) =
            (Workers::new("test", 8).unwrap(), Arc::new(Barrier::new(8)), channel());
        let run = |barrier: Option<Arc<Barrier>>| {
            let done = done.clone();
            workers.run(move || {
                barrier.map(|barrier| barrier.wait());
                done.send(std::thread::current().id()).unwrap();
            });
        };
        let settle = || {
            while workers.state.lock().idle.len() < 8 {
                std::thread::yield_now();
            }
        };
        (0..24).for_each(|_| run(Some(barrier.clone())));
        assert_eq!(threads.iter().take(24).collect::<foldhash::HashSet<_>>().len(), 8);
        let lone = (0..20).map(|_| {
            settle();
            run(None);
            threads.recv().unwrap()
        });
        assert_eq!(lone.collect::<foldhash::HashSet<_>>().len(), 1);
    }

    #[test]
    fn an_idle_pool_keeps_a_thread_so_that_no_job_depends_on_starting_one() {
        let (workers, (done, threads)) = (Workers::new("test", 1).unwrap(), channel());
        let thread = || {
            let done = done.clone();
            workers.run(move || done.send(std::thread::current().id()).unwrap());
            threads.recv().unwrap()
        };
        let first = thread();
        std::thread::sleep(LINGER.end + Duration::from_secs(1));
        assert_eq!(thread(), first);
    }

    #[test]
    fn a_job_beyond_the_limit_is_seen_to_wait() {
        let (workers, (release, held), (done, ran)) =
            (Workers::new("test", 1).unwrap(), channel(), channel());
        workers.run(move || held.recv().unwrap());
        workers.run(move || done.send(()).unwrap());
        assert!(workers.has_waiting());
        release.send(()).unwrap();
        ran.recv().unwrap();
        assert!(!workers.has_waiting());
    }

    #[test]
    fn a_job_does_not_wait_for_a_thread_that_is_slow_to_wake() {
        let (workers, (done, ran), (bell, _never_heard)) =
            (Workers::new("test", 2).unwrap(), channel(), sync_channel(1));
        while workers.state.lock().idle.is_empty() {
            std::thread::yield_now();
        }
        workers.state.lock().idle.push((std::thread::current().id(), bell));
        for job in 0..2 {
            let done = done.clone();
            workers.run(move || done.send(job).unwrap());
        }
        assert_eq!(Vec::from_iter(ran.iter().take(2)), [0, 1]);
    }
}
