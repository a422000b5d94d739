//! Writes one turn's replies to their clients.
//!
//! Where it can, it leaves the connections' tasks asleep, since waking one and moving it between threads costs a good
//! part of its write. The replies to a crowd are dealt to the helpers in rows.
//!
//! A row that has had to wait for a processor shows that the host is full. More threads then only take processors from
//! the writers, and more pages only queue up. So the rows grow, and the gateway joins its crowds' pages for longer.

use crate::outbox::Writer;
use crate::threads::{Threads, worked};
use futures::FutureExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::unconstrained;

/// How many clients one thread writes to in a row. A short row takes about a millisecond.
const SHORT_ROW: usize = 64;
const LONG_ROW: usize = 1024;
/// Rows are long until this long after a rest.
const LONG_ROWS_FOR: Duration = Duration::from_secs(2);
/// Any host makes a thread wait this long now and then.
const LEAST_WAIT: Duration = Duration::from_millis(5);
/// Crowds rest this many times as long as a row has waited.
const REST_FACTOR: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(300);

pub struct Rounds {
    origin: Instant,
    rest_until: Mutex<Option<Duration>>,
}

/// How long crowds rest after a row that `took` so long, of which it `worked` for a part.
fn rest_after(took: Duration, worked: Duration) -> Option<Duration> {
    let waited = took.saturating_sub(worked);
    (waited > worked.max(LEAST_WAIT)).then(|| (REST_FACTOR * waited).min(LONGEST_REST))
}

impl Rounds {
    /// Times count from `origin`.
    pub fn new(origin: Instant) -> Arc<Self> {
        Arc::new(Self { origin, rest_until: Mutex::new(None) })
    }

    /// Until when crowds should be sent no more pages.
    pub fn rest_until(&self) -> Duration {
        self.rest_until.lock().unwrap_or_default()
    }

    pub fn write(self: &Arc<Self>, mut writers: Vec<Writer>, threads: &Threads) {
        // Without `unconstrained`, Tokio refuses a task's sockets after its first 128 calls.
        if writers.len() <= SHORT_ROW {
            let write = if Threads::is_socket_thread() { Writer::run_here } else { Writer::wake };
            unconstrained(async { writers.into_iter().for_each(write) }).now_or_never();
            return;
        }
        let is_full =
            self.rest_until.lock().is_some_and(|until| self.origin.elapsed() < until + LONG_ROWS_FOR);
        let length = if is_full { LONG_ROW } else { SHORT_ROW };
        while !writers.is_empty() {
            let (row, this) = (writers.split_off(writers.len().saturating_sub(length)), self.clone());
            threads.helpers.spawn(unconstrained(async move { this.write_row(row) }));
        }
    }

    fn write_row(&self, row: Vec<Writer>) {
        let (began, worked_before) = (self.origin.elapsed(), worked());
        row.into_iter().for_each(Writer::run_here);
        let now = self.origin.elapsed();
        let until = rest_after(now - began, worked() - worked_before).map(|rest| now + rest);
        let mut rest_until = self.rest_until.lock();
        *rest_until = until.max(*rest_until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_row_that_waited_longer_than_it_worked_earns_a_rest() {
        let ms = Duration::from_millis;
        let rests =
            [(5, 1), (80, 50), (50, 20), (5000, 20)].map(|(took, worked)| rest_after(ms(took), ms(worked)));
        assert_eq!(rests, [None, None, Some(ms(90)), Some(LONGEST_REST)]);
    }
}
