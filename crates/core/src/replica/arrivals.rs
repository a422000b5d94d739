//! The steps of catch-up that have lately come to this node, for any committee.
//!
//! They share one link, so a copy's answer can wait long behind the others'. It is not overdue while answers to earlier
//! questions still come. There are only so many of those, so a question that is lost times out all the same.

use std::collections::VecDeque;
use std::time::Duration;

/// A source that takes longer than this to answer is given up.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

/// Each answer's token, and when it came.
#[derive(Default)]
pub(crate) struct Arrivals(VecDeque<(u64, Duration)>);

impl Arrivals {
    pub fn note(&mut self, token: u64, now: Duration) {
        // A later answer to an earlier question says all that these do.
        while self.0.pop_back_if(|(other, _)| *other >= token).is_some() {}
        while self.0.pop_front_if(|(_, at)| *at + PATIENCE <= now).is_some() {}
        self.0.push_back((token, now));
    }

    /// When an answer last came to a question from before the one with this token.
    pub fn last_before(&self, token: u64) -> Option<Duration> {
        self.0.iter().rfind(|(other, _)| *other < token).map(|(_, at)| *at)
    }
}
