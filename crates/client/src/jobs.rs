//! Where a connection's jobs run: on its own task, or on the pool of threads.
//!
//! The pool costs a job two hand-overs, and wakes threads that then spin. On a crowded machine each hand-over may wait
//! for milliseconds. So the pool gets work only once there is more than one thread does in a moment.

use keelway_protocol::{Done, Job};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::mpsc;

/// The most work that one turn of the task does itself.
const IN_PLACE: Duration = Duration::from_millis(2);
/// The same while the pool has some of its jobs. That is awake then, and the task has enough to do.
const BESIDE_POOL: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct Jobs {
    /// Made when it is first needed, since most connections never need it.
    done: Option<(mpsc::UnboundedSender<Done>, mpsc::UnboundedReceiver<Done>)>,
    pooled: usize,
    /// The work that this turn has taken on itself.
    spent: Duration,
    is_in_place: bool,
}

impl Jobs {
    pub fn start_turn(&mut self) {
        self.spent = Duration::ZERO;
    }

    /// Chooses one place for these jobs, which are about to be started.
    pub fn plan<'a>(&mut self, jobs: impl Iterator<Item = &'a Job>) {
        self.plan_for(jobs.map(Job::cost).sum());
    }

    fn plan_for(&mut self, cost: Duration) {
        self.is_in_place = self.spent + cost <= if self.pooled == 0 { IN_PLACE } else { BESIDE_POOL };
        if self.is_in_place {
            self.spent += cost;
        }
    }

    /// Returns the result if the job ran in place.
    pub fn start(&mut self, job: Job, cx: &mut Context) -> Option<Done> {
        if self.is_in_place {
            return Some(job.run());
        } else if self.done.is_none() {
            // A new channel has no waker yet, so it needs one more turn.
            cx.waker().wake_by_ref();
        }
        let done = self.done.get_or_insert_with(mpsc::unbounded_channel).0.clone();
        self.pooled += 1;
        rayon::spawn_fifo(move || drop(done.send(job.run())));
        None
    }

    pub fn next_done(&mut self, cx: &mut Context) -> Option<Done> {
        let Poll::Ready(done) = self.done.as_mut()?.1.poll_recv(cx) else { return None };
        done.inspect(|_| self.pooled -= 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_does_a_moments_work_itself_and_little_beside_the_pool() {
        let places = |pooled, costs: [u64; 3]| {
            let mut jobs = Jobs { pooled, spent: IN_PLACE, ..Jobs::default() };
            jobs.start_turn();
            costs.map(|micros| {
                jobs.plan_for(Duration::from_micros(micros));
                jobs.is_in_place
            })
        };
        assert_eq!(places(0, [1500, 1500, 400]), [true, false, true]);
        assert_eq!(places(1, [1500, 80, 80]), [false, true, false]);
    }
}
