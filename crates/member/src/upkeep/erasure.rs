//! Decides when the cleaner overwrites what has been dropped.
//!
//! It waits a while, so that one pass serves many drops and segments that empty altogether are simply removed. What is
//! in the journal's last segment cannot be overwritten, so that segment is first ended, and left behind by a checkpoint.

use crate::Tuning;
use crate::storage::Storage;
use keelway_marks::rule;
use keelway_store::Unerased;
use std::time::Duration;

/// A pass comes this many rounds of retention after the first drop that no pass has reached: 30 s.
const ROUNDS_PER_PASS: u32 = 6;

#[derive(Clone, Copy, Default)]
pub(super) enum Erasure {
    #[default]
    Idle,
    Gathering {
        until: Duration,
        unerased: Unerased,
    },
    /// The segment has been ended, and the batches that were in flight have time to commit. Any that remain are copied.
    Leaving {
        until: Duration,
    },
    Syncing {
        epoch: u64,
    },
    Passing,
}

impl Erasure {
    /// The cleaner has taken a step, after which this much waits and its pass may go on.
    pub fn cleaned(&mut self, unerased: Unerased, is_passing: bool, now: Duration, tuning: &Tuning) {
        let until = match *self {
            Self::Gathering { until, .. } => until,
            Self::Passing if is_passing => return,
            Self::Idle | Self::Passing => now + ROUNDS_PER_PASS * tuning.retain_every,
            Self::Leaving { .. } | Self::Syncing { .. } => return,
        };
        let is_wanted = unerased != Unerased::Nothing && rule("core.dropped_bytes_are_erased");
        *self = if is_wanted { Self::Gathering { until, unerased } } else { Self::Idle };
    }

    /// Takes the next step that is due. Returns whether the cleaner is to begin a pass.
    pub fn advance(&mut self, now: Duration, tuning: &Tuning, storage: &mut Storage) -> bool {
        *self = match *self {
            Self::Gathering { until, unerased: Unerased::Recent } if until <= now => {
                storage.end_segment();
                Self::Leaving { until: now + tuning.retain_every / 5 }
            }
            Self::Leaving { until } if until <= now => Self::Syncing { epoch: storage.leave_old_segments() },
            Self::Gathering { until, .. } if until <= now => Self::Passing,
            Self::Syncing { epoch } if epoch <= storage.indexed => Self::Passing,
            _ => return false,
        };
        matches!(self, Self::Passing)
    }

    pub fn deadline(self) -> Option<Duration> {
        match self {
            Self::Gathering { until, .. } | Self::Leaving { until } => Some(until),
            Self::Idle | Self::Syncing { .. } | Self::Passing => None,
        }
    }
}
