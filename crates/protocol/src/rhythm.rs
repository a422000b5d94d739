//! Whether a connection is **brisk**: its node is near, and has proved many answers in a row with no pause.
//!
//! Sudden silence on such a connection most likely means a failure, so it is judged as soon as a committee judges its
//! leader. Overload first shows in pauses that end, and each of those brings back the usual limits.

use crate::api::Tuning;
use keelway_format::wire::{Query, Request};
use keelway_marks::rule;
use std::time::Duration;

const ANSWERS_IN_A_ROW: u8 = 16;
/// A brisk connection's ping may take at least this many times as long as its slowest recent one.
const LAG_FACTOR: u32 = 8;
/// A ping may wait long behind a write of this size.
const LARGE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Rhythm {
    answers: u8,
    /// When it last sent a large request, or one that may have a large answer.
    bulk_at: Option<Duration>,
}

impl Rhythm {
    /// An answer has been proved. `gap` is the time since the last, if nobody had asked for this one.
    pub fn answered(&mut self, gap: Option<Duration>, now: Duration, tuning: &Tuning) {
        let has_paused = gap.is_some_and(|gap| gap >= brisk_limits(tuning).ping_after);
        let is_beside_bulk = self.bulk_at.is_some_and(|at| now < at + tuning.answer_within);
        self.answers = if has_paused || is_beside_bulk { 0 } else { self.answers.saturating_add(1) };
    }

    pub fn sent(&mut self, request: &Request, now: Duration) {
        let is_bulk = match request {
            Request::Write { write, .. } => {
                write.payload().is_none() || write.body.action.payload_bytes() >= LARGE_BYTES
            }
            Request::Query { query, .. } => {
                matches!(query, Query::Read { limit: 1.., .. } | Query::Policy { .. })
            }
            _ => false,
        };
        if is_bulk {
            (self.answers, self.bulk_at) = (0, Some(now));
        }
    }

    pub fn has_sent_bulk_since(&self, time: Duration) -> bool {
        self.bulk_at >= Some(time)
    }

    pub fn interrupt(&mut self) {
        self.answers = 0;
    }

    /// Some if the connection is brisk. `lag` is its slowest recent ping.
    pub fn limits(&self, lag: Duration, tuning: &Tuning) -> Option<Limits> {
        (self.answers >= ANSWERS_IN_A_ROW && rule("client-watches-brisk-nodes-closely"))
            .then(|| brisk_limits(tuning))
            .filter(|limits| lag * LAG_FACTOR <= limits.answer_within)
    }
}

/// They stand in for those of [`Tuning`].
pub(crate) struct Limits {
    pub ping_after: Duration,
    pub answer_within: Duration,
}

fn brisk_limits(tuning: &Tuning) -> Limits {
    Limits { ping_after: tuning.ping_after / 5 * 2, answer_within: tuning.answer_within / 3 }
}
