//! The network's time, which sets deadlines and tokens' expiries.
//!
//! It starts from a node's `Hello` and runs on the monotonic clock. Each committee keeps its own log
//! time, so a correction applies to one committee only.

use crate::api::Now;
use keelway_format::{NsId, Prefix, PrefixMap, Time, limits};
use std::time::Duration;

/// How many committees' corrections are kept.
const CORRECTIONS: usize = 1024;
/// How far a node's word alone may put a deadline ahead of the local clock.
const BELIEVED_AHEAD_MS: u64 = limits::DEADLINE_AHEAD_MS - 2 * limits::DEFAULT_DEADLINE_MS;

#[derive(Clone, Copy)]
struct Reading {
    time: Time,
    at: Duration,
}

impl Reading {
    fn time(self, now: Now) -> Time {
        self.time.plus_ms(now.elapsed.saturating_sub(self.at).as_millis() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    hello: Option<Reading>,
    corrections: PrefixMap<Reading>,
}

impl Clock {
    pub fn hear(&mut self, now: Now, time: Time) {
        self.hello = Some(Reading { time, at: now.elapsed });
    }

    pub fn correct(&mut self, now: Now, committee: Prefix, time: Time) {
        keelway_marks::mark("protocol.clock-corrected");
        if self.corrections.len() >= CORRECTIONS {
            self.corrections = PrefixMap::default();
        }
        self.corrections.insert(committee, Reading { time, at: now.elapsed });
    }

    /// The best guess, once any node has spoken.
    pub fn time(&self, now: Now, ns: NsId) -> Option<Time> {
        self.corrected(now, ns).or(self.hello.map(|hello| hello.time(now)))
    }

    /// A guess that errs early when the node's clock and the local one disagree. A deadline that is
    /// too early gets a certified refusal, after which it is safe to sign again. One that is too late
    /// leaves the write able to land.
    pub fn early_time(&self, now: Now, ns: NsId) -> Time {
        let heard = self.hello.map_or(now.wall, |hello| hello.time(now));
        self.corrected(now, ns).unwrap_or(heard.min(now.wall.plus_ms(BELIEVED_AHEAD_MS)))
    }

    fn corrected(&self, now: Now, ns: NsId) -> Option<Time> {
        self.corrections.longest(ns).map(|(_, reading)| reading.time(now))
    }
}
