//! Whether a member should send its gateways to the others.
//!
//! A member lags when a majority has signed a batch that it has not checked for some time after. So a committee that
//! is slow as a whole has no member that lags, and a pause of this member's own does not count, since it learns of
//! the signatures only as the pause ends. A member whose jobs hang lags too, since it may check batches and read no range.

use keelway_marks::rule;
use keelway_raft::Index;
use std::collections::VecDeque;
use std::time::Duration;

/// How long a member stays reluctant after it has caught up. It doubles while the trouble keeps coming back.
const FIRST_CAUTION: Duration = Duration::from_secs(1);
const MOST_CAUTION: Duration = Duration::from_secs(64);
const MOST_OWED: usize = 64;

#[derive(Default)]
pub(super) struct Lag {
    /// Some of the batches that others have signed and this member has not checked, and when each will be overdue.
    owed: VecDeque<(Index, Duration)>,
    is_hung: bool,
    reluctant_until: Duration,
    caution: Duration,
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

    pub fn be_reluctant(&mut self, now: Duration) {
        if !self.is_reluctant(now) {
            let has_relapsed = now < self.reluctant_until + 4 * self.caution;
            self.caution = if has_relapsed { MOST_CAUTION.min(2 * self.caution) } else { FIRST_CAUTION };
        }
        self.reluctant_until = now + self.caution;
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
        let (mut lag, ms) = (Lag::default(), Duration::from_millis);
        let mut is_overdue = |signed: Index, behind: Index| {
            lag.measure(signed.saturating_sub(behind), signed, false, ms(100), ms(10 * signed));
            lag.is_overdue(ms(10 * signed))
        };
        assert!((1..1000).all(|signed| is_overdue(signed, 200) == (signed > 10)));
        assert!((1000..2000).all(|signed| !is_overdue(signed, 5)));
    }
}
