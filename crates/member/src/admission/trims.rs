//! Bounds what an app can store by trims, which no quota stops.
//!
//! A single write costs about as much as the trim that drops it. An entry of an atomic batch can cost a fortieth of
//! that, so [small trims](keelway_log::Log::is_small_trim) are taken freely only while the app holds under twice its limit.
//! Past that it gets one a minute, since a few entries may also be large. A larger trim is always taken.

use super::tickets::Standing;
use keelway_flow::{Budget, Rate};
use keelway_format::{Decline, NotYet};
use keelway_roster::Roster;
use std::time::Duration;

/// About what a trim counts for, with its second copy.
const TRIM_BYTES: u64 = 320;
/// Trims count only once they are committed, so those of one second may take at most this share of the limit.
const SHARE_PER_S: u64 = 4;
const MOST_PER_S: u64 = 1_000_000;
const OVER_LIMIT_EVERY: Duration = Duration::from_secs(60);
const RETRY_MS: u32 = 100;

/// The pace of one app's small trims at this leader.
#[derive(Default)]
pub(super) struct SmallTrims {
    budget: Budget,
    next_over_limit: Duration,
}

impl SmallTrims {
    /// A ticket that has lapsed counts here like any other.
    pub fn admit(&mut self, app: &Standing, roster: &Roster, now: Duration) -> Result<(), Decline> {
        let Some(limit) = app.limits(roster).map(|ticket| ticket.max_bytes).max() else { return Ok(()) };
        if app.used.bytes > limit.saturating_mul(2) {
            if now < self.next_over_limit {
                return Err(Decline::NotYet(NotYet::OverQuota));
            }
            self.next_over_limit = now + OVER_LIMIT_EVERY;
        }
        let per_s = (limit / SHARE_PER_S / TRIM_BYTES).clamp(1, MOST_PER_S);
        self.budget
            .take(Rate::new(per_s, per_s), now)
            .then_some(())
            .ok_or(Decline::Busy { retry_ms: RETRY_MS })
    }
}
