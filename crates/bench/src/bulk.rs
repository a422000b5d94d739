//! The order and the pace of writes in bulk.

use keelway_format::NsId;
use std::time::Duration;

/// Fewer runs are kept out while answers take longer than this.
const TARGET_WAIT: Duration = Duration::from_millis(500);
/// Runs are signed this many at a time, and so at least this many may be out.
const RUNS_AT_ONCE: usize = 8;
const MAX_RUNS_OUT: usize = 256;

pub struct Order {
    /// Positions in the group.
    namespaces: Vec<usize>,
    run_writes: usize,
}

impl Order {
    pub fn new(ids: &[NsId], run_writes: usize) -> Self {
        Self { namespaces: keelway_client::bulk_order(ids, run_writes), run_writes }
    }

    pub fn runs(&self, writes: usize) -> usize {
        writes.div_ceil(self.run_writes)
    }

    /// Which of `writes` are in this run. Write `n` is for the namespace at `n` modulo their number.
    pub fn run(&self, run: usize, writes: usize) -> impl Iterator<Item = usize> {
        let count = self.namespaces.len();
        (run * self.run_writes..writes.min((run + 1) * self.run_writes))
            .map(move |turn| turn - turn % count + self.namespaces[turn % count])
    }
}

/// How many runs may be unanswered: one more for each prompt answer, and one fewer for each late one.
pub struct Pace(usize);

impl Default for Pace {
    fn default() -> Self {
        Self(2 * RUNS_AT_ONCE)
    }
}

impl Pace {
    pub fn room(&self, out: usize) -> usize {
        Some(self.0.saturating_sub(out)).filter(|room| *room >= RUNS_AT_ONCE).unwrap_or(0)
    }

    pub fn answered(&mut self, wait: Duration) {
        self.0 = if wait < TARGET_WAIT { self.0 + 1 } else { self.0 - 1 }.clamp(RUNS_AT_ONCE, MAX_RUNS_OUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_write_goes_once_in_runs_of_neighbours() {
        let order = Order::new(&[9, 1, 8, 2, 5, 4, 3].map(|id| NsId([id; 32])), 2);
        let mut all: Vec<usize> = (0..order.runs(21)).flat_map(|run| order.run(run, 21)).collect();
        assert_eq!(all[..7], [1, 3, 4, 2, 6, 5, 0]);
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..21));
    }

    #[test]
    fn late_answers_slow_the_writer_but_never_stop_it() {
        let mut pace = Pace::default();
        (0..1000).for_each(|_| pace.answered(Duration::ZERO));
        assert_eq!(pace.room(0), MAX_RUNS_OUT);
        (0..1000).for_each(|_| pace.answered(TARGET_WAIT));
        assert_eq!((pace.room(0), pace.room(1)), (RUNS_AT_ONCE, 0));
    }
}
