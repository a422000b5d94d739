//! How often a member may try to hand over, whatever its reason.
//!
//! An heir may be unable to win its election, may soon lose the lead again, or may have a reason of its own to hand it
//! back. So only an heir whose lead has lasted shows that a handover has worked.

use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::rule;
use keelway_raft::{Raft, Vacancy};
use std::time::Duration;

/// The wait after a first try. It grows fourfold with each, up to 256 times this.
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// A handover has failed if the member wins the lead back within this time. Tries are forgotten once none has been
/// made for as long after their wait.
const LASTS: Duration = Duration::from_secs(60);
/// It has also failed if the member is handed the lead back within this time.
const LASTS_IF_HANDED_BACK: Duration = Duration::from_secs(5);

/// Tries for one reason never delay the first try for a more urgent one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Another member would lead better.
    #[default]
    Placement,
    /// This one cannot do a leader's work.
    Unfit,
    Stopping,
}

#[derive(Default)]
pub(crate) struct BackOff {
    tries: u32,
    /// The highest among those tries.
    urgency: Urgency,
    tried_at: Duration,
    next_at: Duration,
    /// Whether another has led since the last try.
    has_followed: bool,
}

impl BackOff {
    pub fn note_leader(&mut self, raft: &Raft<Member>, now: Duration) {
        if !raft.is_leader() {
            self.has_followed |= raft.leader().is_some() && self.tries > 0;
        } else if std::mem::take(&mut self.has_followed) {
            let lasts = if raft.vacancy() == Vacancy::Handover { LASTS_IF_HANDED_BACK } else { LASTS };
            if now < self.tried_at + lasts && rule("core.handovers_must_last") {
                // It has cost two changes of leader, so it counts twice.
                self.tries += 1;
            } else {
                *self = Self::default();
            }
        }
    }

    fn may_try(&mut self, urgency: Urgency, now: Duration) -> bool {
        if urgency > self.urgency || self.next_at + LASTS <= now {
            *self = Self { urgency, ..Self::default() };
        }
        let is_due = self.next_at <= now || !rule("core.failed_handovers_back_off");
        if is_due {
            (self.tried_at, self.next_at) = (now, now + FIRST_RETRY * 4u32.pow(self.tries.min(4)));
            self.tries += 1;
        }
        is_due
    }
}

impl Replica {
    /// Whether this leader may begin a handover now. If so, it counts as a try.
    pub fn may_hand_over(&mut self, urgency: Urgency, now: Duration) -> bool {
        self.raft.can_propose() && self.back_off.may_try(urgency, now)
    }
}

#[cfg(test)]
mod tests {
    use super::{Urgency::*, *};

    #[test]
    fn only_a_more_urgent_reason_or_a_long_rest_cuts_the_wait_short() {
        let (mut back_off, second) = (BackOff::default(), Duration::from_secs(1));
        let tried = Vec::from_iter((0..60).filter(|at| back_off.may_try(Placement, second * *at)));
        assert_eq!(tried, [0, 1, 3, 11, 43]);
        let tried = [Unfit, Unfit, Placement, Stopping, Unfit].map(|why| back_off.may_try(why, second * 60));
        assert_eq!(tried, [true, false, false, true, false]);
        assert!([200, 201].into_iter().all(|at| back_off.may_try(Placement, second * at)));
    }
}
