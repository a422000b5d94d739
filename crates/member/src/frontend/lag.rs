//! Whether a member should send its gateways to the others.
//!
//! A member lags when a majority has signed a batch that it has not checked for some time after. So a committee that
//! is slow as a whole has no member that lags, and a pause of this member's own does not count, since it learns of
//! the signatures only as the pause ends. A member whose jobs hang lags too, since it may check batches and read no range.

use keelway_raft::Index;
use std::time::Duration;

/// How long a member stays reluctant after it has caught up. It doubles while the trouble keeps coming back.
const FIRST_CAUTION: Duration = Duration::from_secs(1);
const MOST_CAUTION: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct Lag {
    /// A batch that others have signed and this member has not checked, and when it will be overdue.
    owed: Option<(Index, Duration)>,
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
        self.owed.take_if(|(index, _)| *index <= checked);
        if signed > checked {
            self.owed.get_or_insert((signed, now + allowed));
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
        self.owed.map(|(_, due)| due)
    }
}
