//! Which writes still lack an outcome, for those who wait until all earlier ones have one.

use std::collections::VecDeque;
use tokio::sync::oneshot;

#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// How many writes in a row, from the first, have their outcomes.
    settled: u64,
    /// Whether each later write has its outcome.
    later: VecDeque<bool>,
    /// Each waits for `settled` to reach its number. The numbers ascend.
    waiters: VecDeque<(u64, oneshot::Sender<()>)>,
}

impl Tally {
    /// Counts a new write, and returns its number.
    pub fn open(&mut self) -> u64 {
        self.later.push_back(false);
        self.count() - 1
    }

    pub fn settle(&mut self, number: u64) {
        self.later[(number - self.settled) as usize] = true;
        while self.later.pop_front_if(|is_settled| *is_settled).is_some() {
            self.settled += 1;
        }
        self.wake();
    }

    /// Drops `waiter` once every write so far has its outcome.
    pub fn flush(&mut self, waiter: oneshot::Sender<()>) {
        self.waiters.push_back((self.count(), waiter));
        self.wake();
    }

    pub fn count(&self) -> u64 {
        self.settled + self.later.len() as u64
    }

    fn wake(&mut self) {
        while self.waiters.pop_front_if(|(count, _)| *count <= self.settled).is_some() {}
    }
}
