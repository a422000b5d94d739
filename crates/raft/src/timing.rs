//! How long a replica waits, and how far a leader runs ahead. Neither bears on safety.

use std::time::Duration;

use keelway_marks::rule;

/// Waits stop doubling here, unless their base is longer.
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A follower waits this many times `resend` for a commit before it acknowledges again. A broken link is noticed sooner.
pub(crate) const FIRST_REMINDER: u32 = 4;
/// How long a commit index waits for an append to ride on, unless it is the first for a while.
pub(crate) const COMMIT_LULL: Duration = Duration::from_millis(5);
/// It waits this long instead after so many commits in a row that each came within that time of the last.
pub(crate) const STEADY_LULL: Duration = Duration::from_millis(60);
pub(crate) const STEADY_COMMITS: u8 = 16;
/// A member that has voted leaves the next campaign to the candidates for this many waits.
pub(crate) const VOTER_WAITS: u32 = 4;
/// A leader whose quorum answers, but holds nothing more, goes on for this many times `step_down`.
pub(crate) const SLOW_COMMIT_WAITS: u8 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The base of the random wait between campaigns. It should exceed two round trips and two flushes.
    pub election: Duration,
    /// The base of the wait before a leader asks a silent member again.
    pub resend: Duration,
    /// How long a leader goes on without a commit or an answer from a quorum.
    pub step_down: Duration,
    /// The most unacknowledged bytes that a leader sends to one member, plus at most one append.
    pub in_flight_bytes: u64,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            election: Duration::from_millis(40),
            resend: Duration::from_millis(100),
            step_down: Duration::from_millis(1500),
            in_flight_bytes: 16 << 20,
        }
    }
}

impl Timing {
    /// The most bytes in one append, unless its only entry is larger.
    pub fn append_bytes(&self) -> u64 {
        self.in_flight_bytes / 8
    }

    /// A follower takes no more while this much waits to be flushed or checked. One honest leader stops well before.
    pub(crate) fn backlog_bytes(&self) -> u64 {
        4 * self.in_flight_bytes
    }

    /// The gap between the first campaigns of successive members after their leader fails.
    pub(crate) fn stagger(&self) -> Duration {
        self.election / 16
    }

    /// How long proposals are held back for a transfer.
    pub(crate) fn transfer(&self) -> Duration {
        self.resend * 4
    }
}

/// `base`, doubled for each failed try.
pub(crate) fn backoff(base: Duration, tries: u8) -> Duration {
    base.saturating_mul(1 << tries.min(16)).min(MAX_BACKOFF.max(base))
}

/// How much longer a leader waits for answers, after it has lately stepped down for want of them. A quorum whose
/// answers take longer than `step_down` would otherwise elect it and lose it without end.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Patience {
    /// When the last doubling lapses.
    ends_at: Duration,
}

impl Patience {
    const MAX_DOUBLINGS: u64 = 3;
    /// One doubling lapses in this time.
    const LAPSE: Duration = Duration::from_secs(60);

    fn doublings(self, now: Duration) -> u64 {
        self.ends_at.saturating_sub(now).as_nanos().div_ceil(Self::LAPSE.as_nanos()) as u64
    }

    pub fn raise(&mut self, now: Duration) {
        if rule("raft.unanswered_leaders_grow_patient") {
            self.ends_at = now + Self::LAPSE * Self::MAX_DOUBLINGS.min(self.doublings(now) + 1) as u32;
        }
    }

    /// `failed_terms` counts the leaders just before this one that committed nothing, whichever members they were.
    pub fn stretch(self, wait: Duration, failed_terms: u64, now: Duration) -> Duration {
        let shared = if rule("raft.failed_terms_make_all_patient") { failed_terms } else { 0 };
        wait * (1 << self.doublings(now).max(shared.min(Self::MAX_DOUBLINGS)))
    }
}

/// A seeded source of waits (SplitMix64).
#[derive(Clone, Debug)]
pub(crate) struct Jitter(pub u64);

impl Jitter {
    /// Between one and two times `wait`.
    pub fn spread(&mut self, wait: Duration) -> Duration {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        wait + wait / 1024 * (mixed >> 54) as u32
    }
}
