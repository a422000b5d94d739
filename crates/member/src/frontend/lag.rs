//! Whether a member should send its gateways to the others.
//!
//! A member lags when a majority has signed a batch that it has not checked for some time after. So a committee that
//! is slow as a whole has no member that lags, and a pause of this member's own does not count, since it learns of
//! the signatures only as the pause ends. A member whose jobs hang lags too, since it may check batches and read no range.
//!
//! A member that keeps pausing is [unsteady](crate::lead::steadiness), which only its leader can tell it.
//!
//! It sends them away a few at a time, since it may need to lose only a few, and all at once would swamp the next member.

use keelway_marks::rule;
use keelway_raft::Index;
use std::collections::VecDeque;
use std::time::Duration;

/// How long a member stays reluctant after it has caught up. It doubles while the trouble keeps coming back.
const FIRST_CAUTION: Duration = Duration::from_secs(1);
const MOST_CAUTION: Duration = Duration::from_secs(64);
const MOST_OWED: usize = 64;
/// A member that lags sends one gateway in so many away at each step. One that checks nothing at all loses more, and all of a few.
const STEP: Duration = Duration::from_millis(50);
const SHARE: usize = 16;
const SHARE_IF_STUCK: usize = 4;
const LEAST_IF_STUCK: usize = 8;

#[derive(Default)]
pub(super) struct Lag {
    /// Some of the batches that others have signed and this member has not checked, and when each will be overdue.
    owed: VecDeque<(Index, Duration)>,
    is_hung: bool,
    /// The last batch that it has checked, and when it counts as stuck if it checks no other.
    checked: (Index, Duration),
    next_step_at: Duration,
    reluctant_until: Duration,
    caution: Duration,
    unsteady_until: Duration,
}

impl Lag {
    /// `signed` is the last batch that a majority is known to hold.
    pub fn measure(
        &mut self,
        checked: Index,
        signed: Index,
        is_hung: bool,
        allowed: Duration,
        now: Duration,
    ) {
        self.is_hung = is_hung;
        if self.checked.0 != checked {
            self.checked = (checked, now + allowed);
        }
        while self.owed.pop_front_if(|(index, _)| *index <= checked).is_some() {}
        // With only one, a member that is seconds behind would seem on time whenever it had just passed that.
        let is_next = |(index, due): &(Index, Duration)| {
            *index < signed && *due <= now + allowed / 2 && rule("core.lags_last_until_caught_up")
        };
        if signed > checked && self.owed.back().is_none_or(is_next) {
            self.owed.truncate(MOST_OWED - 1);
            self.owed.push_back((signed, now + allowed));
        }
        if self.is_overdue(now) {
            self.be_reluctant(now);
        }
    }

    /// How many of its gateways an overdue or unsteady member sends away now.
    pub fn step(&mut self, gateways: usize, now: Duration) -> usize {
        if !rule("core.gateways_leave_a_few_at_a_time") {
            return gateways;
        } else if now < self.next_step_at {
            return 0;
        }
        self.next_step_at = now + STEP;
        if !self.is_overdue(now) {
            // It still keeps up, and may be unsteady from its load alone.
            return 1;
        }
        let is_stuck = self.is_hung || self.checked.1 <= now;
        if is_stuck { LEAST_IF_STUCK.max(gateways / SHARE_IF_STUCK) } else { gateways.div_ceil(SHARE) }
    }

    pub fn next_step_at(&self) -> Duration {
        self.next_step_at
    }

    pub fn be_reluctant(&mut self, now: Duration) {
        if !self.is_reluctant(now) {
            let has_relapsed = now < self.reluctant_until + 4 * self.caution;
            self.caution = if has_relapsed { MOST_CAUTION.min(2 * self.caution) } else { FIRST_CAUTION };
        }
        self.reluctant_until = now + self.caution;
    }

    pub fn be_unsteady(&mut self, until: Duration, now: Duration) {
        self.be_reluctant(now);
        self.unsteady_until = until;
    }

    pub fn is_unsteady(&self, now: Duration) -> bool {
        now < self.unsteady_until
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.is_hung || self.deadline().is_some_and(|due| due <= now)
    }

    pub fn is_reluctant(&self, now: Duration) -> bool {
        now < self.reluctant_until
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.owed.front().map(|(_, due)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_lags_for_as_long_as_it_is_far_behind_and_no_longer() {
        keelway_marks::fails_without("core.lags_last_until_caught_up", || {
            let (mut lag, ms) = (Lag::default(), Duration::from_millis);
            let mut is_overdue = |signed: Index, behind: Index| {
                lag.measure(signed.saturating_sub(behind), signed, false, ms(100), ms(10 * signed));
                lag.is_overdue(ms(10 * signed))
            };
            assert!((1..1000).all(|signed| is_overdue(signed, 200) == (signed > 10)));
            assert!((1000..2000).all(|signed| !is_overdue(signed, 5)));
        });
    }
}
