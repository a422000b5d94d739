//! The network's time, which sets deadlines and tokens' expiries.
//!
//! What is signed for too early a time is refused at once, and can be signed again. What is signed for too
//! late a time stays usable by whoever holds it. So a node's word may set the time back freely, but only the
//! local clock or a certificate can carry it forward. Each committee keeps its own time, and readings run
//! on by the monotonic clock.

use crate::api::Now;
use keelway_format::wire::Query;
use keelway_format::{NsId, Prefix, PrefixMap, Time, challenge, limits};
use keelway_marks::mark;
use std::time::Duration;

/// How many committees' readings are kept.
const COMMITTEES: usize = 1024;
/// How far a node's word alone may move the time ahead.
const BELIEVED_AHEAD_MS: u64 = 5_000;
const TOKEN_LIFETIME_MS: u64 = 600_000;
/// Expiries are rounded down to this, so that a node sees one token many times and checks it once.
const TOKEN_STEP_MS: u64 = 60_000;
/// Whoever carries a follow of a private namespace can keep it up until its token expires, so that is soon.
const FOLLOW_LIFETIME_MS: u64 = 60_000;
/// A client with very many open queries gives each follow so long for each, which bounds its renewals a second.
const FOLLOW_LIFETIME_EACH_MS: u64 = 100;
/// It is short, so that a crowd's renewals are spread.
const FOLLOW_STEP_MS: u64 = 1000;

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

/// The latest reading for each committee.
#[derive(Default)]
struct Readings(PrefixMap<Reading>);

impl Readings {
    fn set(&mut self, now: Now, committee: Prefix, time: Time) {
        mark("protocol.clock-corrected");
        if self.0.len() >= COMMITTEES {
            self.0 = PrefixMap::default();
        }
        self.0.insert(committee, Reading { time, at: now.elapsed });
    }

    fn time(&self, now: Now, ns: NsId) -> Option<Time> {
        self.0.longest(ns).map(|(_, reading)| reading.time(now))
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    /// The last `Hello`, and how long it may have been under way.
    hello: Option<(Reading, Duration)>,
    certified: Readings,
    /// Deadlines go by log time and tokens by the nodes' clocks, which may differ.
    for_deadlines: Readings,
    /// A challenge takes the place of a time here, and does not run on.
    for_tokens: Readings,
}

impl Clock {
    pub fn hear(&mut self, now: Now, time: Time, round_trip: Duration) {
        self.hello = Some((Reading { time, at: now.elapsed }, round_trip));
    }

    /// A committee has certified this time.
    pub fn certify(&mut self, now: Now, committee: Prefix, time: Time) {
        self.certified.set(now, committee, time);
        self.for_deadlines.set(now, committee, time);
    }

    /// A node says that a deadline was too far ahead of this time.
    pub fn correct_deadlines(&mut self, now: Now, committee: Prefix, time: Time) {
        self.for_deadlines.set(now, committee, time);
    }

    /// A node says that a token does not fit this time, or this challenge.
    pub fn correct_tokens(&mut self, now: Now, committee: Prefix, time: Time) {
        self.for_tokens.set(now, committee, time);
    }

    /// A node says that the committee is too unsure of the time to judge a token.
    pub fn ask_for_challenge(&mut self, now: Now, committee: Prefix) {
        self.for_tokens.set(now, committee, challenge::FIRST);
    }

    /// The time from which to set a deadline.
    pub fn for_deadline(&self, now: Now, ns: NsId) -> Time {
        self.for_deadlines.time(now, ns).unwrap_or(self.heard(now)).min(self.latest(now, ns))
    }

    /// Whether to get a certified time before signing. A deadline that is far too early may be taken for one that
    /// has been forgotten, which is no refusal and so cannot be signed again.
    pub fn is_far_behind(&self, now: Now, ns: NsId) -> bool {
        now.wall.plus_ms(limits::TRIMMED_IDS_KEPT_MS / 2) < self.heard(now)
            && self.certified.time(now, ns).is_none()
    }

    /// The expiry of a token that is signed now, by a client with so many `open` queries.
    pub fn expiry(&self, now: Now, ns: NsId, query: Query, open: usize) -> Time {
        let (lifetime_ms, step_ms) = match query {
            Query::Follow => {
                let spread_ms = open as u64 * FOLLOW_LIFETIME_EACH_MS;
                (spread_ms.clamp(FOLLOW_LIFETIME_MS, TOKEN_LIFETIME_MS), FOLLOW_STEP_MS)
            }
            _ => (TOKEN_LIFETIME_MS, TOKEN_STEP_MS),
        };
        let told = self.for_tokens.0.longest(ns).map(|(_, reading)| reading.time);
        told.filter(|told| challenge::is_challenge(*told)).unwrap_or_else(|| {
            let time = self.for_tokens.time(now, ns).unwrap_or(self.heard(now)).min(self.latest(now, ns));
            let Time(ms) = time.plus_ms(lifetime_ms);
            Time(ms - ms % step_ms)
        })
    }

    /// The latest time that is believed on a node's word.
    pub fn latest(&self, now: Now, ns: NsId) -> Time {
        self.certified.time(now, ns).unwrap_or_default().max(now.wall).plus_ms(BELIEVED_AHEAD_MS)
    }

    /// The time, if a node has spoken and all that is known agrees with the local clock.
    pub fn undisputed(&self, now: Now, ns: NsId) -> Option<Time> {
        let agrees = |time: &Time| time.0.abs_diff(now.wall.0) <= BELIEVED_AHEAD_MS;
        let heard = self.hello.map(|_| self.heard(now)).filter(agrees);
        heard.filter(|_| self.certified.time(now, ns).as_ref().is_none_or(agrees))
    }

    /// The local clock, moved as little as it takes to fit the last `Hello`. A `Hello` that was held up,
    /// as in a paused process, only widens the range.
    fn heard(&self, now: Now) -> Time {
        let Some((hello, round_trip)) = self.hello else { return now.wall };
        let earliest = hello.time(now);
        now.wall.clamp(earliest, earliest.plus_ms(round_trip.as_millis() as u64))
    }
}
