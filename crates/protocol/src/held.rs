//! Stays with a node that holds writes back because their committee is full.
//!
//! Another node would have to hold them too, and every move sends them all again. So a client whose write has waited for
//! half its patience asks which committees' writes are being held, and does not count those waits against the node.
//! Nothing proves the answer, so it excuses a write for a bounded time, and leaves half of its time-out for other nodes.

use crate::calls::{Calls, NEVER, Owed};
use crate::link::Link;
use keelway_format::wire::Request;
use std::time::Duration;

/// A write is excused for at most this many times the client's patience.
const PATIENCES: u32 = 8;

#[derive(Default)]
pub(crate) struct Held {
    /// When to look whether a write has waited long. None while no write is owed an answer.
    look_at: Option<Duration>,
    has_asked: bool,
}

impl Held {
    /// Asks the node, if it is time to.
    pub fn poll<T>(&mut self, link: &mut Link, writes: &Calls<T>) {
        let (now, half) = (link.now.elapsed, link.tuning.patience / 2);
        if !writes.is_owed_an_answer() {
            self.look_at = None;
        } else if *self.look_at.get_or_insert(now + half) <= now {
            self.look_at = Some(now + half / 2);
            if writes.oldest().is_some_and(|Owed { since, .. }| since + half <= now) {
                link.send(Request::HELD);
                self.has_asked = true;
            }
        }
    }

    /// Takes an answer, which names the writes that `is_held` picks.
    pub fn hear<T>(&mut self, link: &Link, writes: &mut Calls<T>, is_held: impl Fn(&T) -> bool) {
        if std::mem::take(&mut self.has_asked) {
            writes.postpone(link.now.elapsed, PATIENCES * link.tuning.patience, is_held);
        }
    }

    pub fn deadline(&self) -> Duration {
        self.look_at.unwrap_or(NEVER)
    }
}
