//! The steps of catch-up that have lately come to this node, for any committee.
//!
//! They share one link, so a copy's answer can wait long behind the others'. It is not overdue while answers to earlier
//! questions still come. There are only so many of those, so a question that is lost times out all the same.
//!
//! Answers from different sources do not queue. They cross together, and all come late. So an answer that comes after its
//! copy was given up shows how long the link takes, and copies wait accordingly for as long as steps keep coming.

use keelway_marks::{mark, rule};
use std::collections::VecDeque;
use std::time::Duration;

/// A source that takes longer than this to answer is given up.
const PATIENCE: Duration = Duration::from_secs(5);
/// The most that late answers stretch that.
const MOST_PATIENCE: Duration = Duration::from_secs(40);
/// So many questions that were given up are remembered.
const MOST_GIVEN_UP: usize = 1024;

#[derive(Default)]
pub struct Arrivals {
    /// Each answer's token, and when it came.
    steps: VecDeque<(u64, Duration)>,
    /// The last question of each copy that has timed out, and since when it had waited.
    given_up: VecDeque<(u64, Duration)>,
    /// The patience that late answers have earned, for waits that begin before `stretched_until`.
    stretched: Duration,
    stretched_until: Duration,
}

impl Arrivals {
    pub fn note(&mut self, token: u64, now: Duration) {
        // A later answer to an earlier question says all that these do.
        while self.steps.pop_back_if(|(other, _)| *other >= token).is_some() {}
        while self.steps.pop_front_if(|(_, at)| *at + MOST_PATIENCE <= now).is_some() {}
        self.steps.push_back((token, now));
        if now < self.stretched_until {
            self.stretched_until = now + self.stretched;
        }
    }

    /// When an answer last came to a question from before the one with this token.
    pub(crate) fn last_before(&self, token: u64) -> Option<Duration> {
        self.steps.iter().rfind(|(other, _)| *other < token).map(|(_, at)| *at)
    }

    pub fn give_up(&mut self, token: u64, since: Duration) {
        self.given_up.push_front((token, since));
        self.given_up.truncate(MOST_GIVEN_UP);
    }

    /// Takes any answer, and learns from it if its question was given up.
    pub(crate) fn note_if_late(&mut self, token: u64, now: Duration) {
        let at = self.given_up.iter().position(|(other, _)| *other == token);
        if let Some((_, since)) = at.and_then(|at| self.given_up.remove(at))
            && rule("core.late_steps_earn_patience")
        {
            mark("core.step_came_late");
            self.stretched = (2 * now.saturating_sub(since)).clamp(self.patience(now), MOST_PATIENCE);
            self.stretched_until = now + self.stretched;
        }
    }

    /// When a copy that has waited since this time is given up.
    pub fn deadline(&self, since: Duration) -> Duration {
        since + self.patience(since)
    }

    fn patience(&self, since: Duration) -> Duration {
        if since < self.stretched_until { self.stretched } else { PATIENCE }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answer_that_does_come_earns_patience_and_only_while_steps_come() {
        let (mut arrivals, s) = (Arrivals::default(), Duration::from_secs);
        arrivals.give_up(1, s(0));
        arrivals.note_if_late(2, s(16));
        assert_eq!(arrivals.deadline(s(16)), s(21));
        arrivals.note_if_late(1, s(17));
        assert_eq!(arrivals.deadline(s(17)), s(17 + 34));
        arrivals.note(3, s(40));
        assert_eq!(arrivals.deadline(s(70)), s(70 + 34));
        arrivals.note(4, s(80));
        assert_eq!(arrivals.deadline(s(80)), s(85));
    }
}
