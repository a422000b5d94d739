//! Threads for the core's jobs. They start on demand, and the one that worked last works next.
//!
//! So a steady load stays on a few threads with warm caches, and the rest run out their time and end.
//! The core bounds how many jobs are out, and so how many threads there are.

use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::ThreadId;
use std::time::Duration;

/// How long a thread waits for a job before it ends. Each draws its own, so that they do not all end at once.
pub const LINGER: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

#[derive(Clone, Default)]
pub struct Workers {
    idle: Arc<Mutex<Vec<(ThreadId, SyncSender<Task>)>>>,
}

impl Workers {
    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        let warmest = self.idle.lock().pop();
        match warmest {
            Some((_, worker)) => worker.send(Box::new(task)).expect("a worker that was listed waits"),
            None => {
                let (this, thread) = (self.clone(), std::thread::Builder::new().name("worker".into()));
                thread.spawn(move || this.work(Box::new(task))).expect("the host has room for a thread");
            }
        }
    }

    fn work(&self, first: Task) {
        let (me, linger) = (std::thread::current().id(), rand::random_range(LINGER));
        let (sender, tasks) = sync_channel(1);
        let mut next = Some(first);
        while let Some(task) = next {
            task();
            self.idle.lock().push((me, sender.clone()));
            next = tasks.recv_timeout(linger).ok().or_else(|| {
                let was_listed = self.idle.lock().extract_if(.., |(id, _)| *id == me).count() > 0;
                // If not, somebody has just picked this thread.
                if was_listed { None } else { tasks.recv().ok() }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc::channel};

    #[test]
    fn jobs_never_wait_for_each_other_and_a_lone_one_stays_on_its_thread() {
        let (workers, barrier, (done, threads)) = (Workers::default(), Arc::new(Barrier::new(8)), channel());
        let run = |barrier: Option<Arc<Barrier>>| {
            let done = done.clone();
            workers.run(move || {
                barrier.map(|barrier| barrier.wait());
                done.send(std::thread::current().id()).unwrap();
            });
        };
        let settle = || {
            while workers.idle.lock().len() < 8 {
                std::thread::yield_now();
            }
        };
        (0..8).for_each(|_| run(Some(barrier.clone())));
        assert_eq!(threads.iter().take(8).collect::<foldhash::HashSet<_>>().len(), 8);
        let lone = (0..20).map(|_| {
            settle();
            run(None);
            threads.recv().unwrap()
        });
        assert_eq!(lone.collect::<foldhash::HashSet<_>>().len(), 1);
    }
}
