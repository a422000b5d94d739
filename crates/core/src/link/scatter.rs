//! Gathers requests that are scattered over many namespaces, so that each does not pay for a batch of its own.
//!
//! While the leaders here get such requests densely, they all wait for the end of a *round*. Rounds end on multiples of
//! the wall clock, so a follower gets its leaders' batches together, and checks and flushes them together.
//!
//! Writers that each wait for a receipt would only be slowed down. Their requests all come early in a round, so a few
//! rounds with no late request end the gathering for a while.

use crate::{Now, Tuning};
use keelway_flow::Budget;
use keelway_format::NsId;
use keelway_marks::{mark, rule};
use std::time::Duration;

const ROUND_MS: u64 = 12;
const ROUND: Duration = Duration::from_millis(ROUND_MS);
/// A round ends with this many requests, which make up for its fixed cost.
const ENOUGH_REQUESTS: u32 = 128;
/// A request is late if it comes this near the end of its round. Requests may also wait this long to be read.
const TICK: Duration = Duration::from_millis(4);
/// After this many rounds in a row with no late request, none is begun for a pause. That doubles up to the second
/// while it keeps happening.
const IDLE_ROUNDS: u32 = 4;
const PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
/// So many rounds with late requests show that the traffic has changed, and the next pause is a short one again.
const USEFUL_ROUNDS: u32 = 8;

#[derive(Default)]
pub(crate) struct Scatter {
    last_ns: NsId,
    /// Spent by each request for another namespace than the last.
    density: Budget,
    round: Option<Round>,
    idle_rounds: u32,
    /// Since the last pause.
    useful_rounds: u32,
    pause: Duration,
    paused_until: Duration,
    ticks_until: Duration,
}

struct Round {
    ends_at: Duration,
    requests: u32,
    has_late_request: bool,
}

impl Scatter {
    fn asked(&mut self, ns: NsId, tuning: &Tuning, Now { elapsed: now, wall, .. }: Now) {
        if std::mem::replace(&mut self.last_ns, ns) != ns {
            self.density.spend(tuning.scattered_requests, now);
        }
        let is_dense = self.density.is_spent(tuning.scattered_requests, now);
        if self.round_ends_at(now).is_none() && is_dense && self.paused_until <= now {
            mark("core.scattered_round");
            let ends_at = now + Duration::from_millis(ROUND_MS - wall.0 % ROUND_MS);
            self.round = Some(Round { ends_at, requests: 0, has_late_request: false });
        }
        if let Some(round) = &mut self.round {
            round.requests += 1;
            round.has_late_request = round.ends_at <= now + TICK;
        }
    }

    fn round_ends_at(&mut self, now: Duration) -> Option<Duration> {
        self.round.take_if(|round| round.requests >= ENOUGH_REQUESTS);
        match self.round.take_if(|round| round.ends_at <= now) {
            Some(Round { has_late_request: true, ends_at, .. }) => {
                (self.idle_rounds, self.useful_rounds) = (0, self.useful_rounds.saturating_add(1));
                if self.useful_rounds >= USEFUL_ROUNDS {
                    (self.pause, self.ticks_until) = (Duration::ZERO, ends_at + 2 * ROUND);
                }
            }
            Some(_) if self.idle_rounds + 1 < IDLE_ROUNDS => self.idle_rounds += 1,
            Some(_) if rule("core.idle_rounds_end_the_gathering") => {
                self.pause = (2 * self.pause).clamp(PAUSE.0, PAUSE.1);
                (self.idle_rounds, self.useful_rounds, self.paused_until) = (0, 0, now + self.pause);
            }
            _ => {}
        }
        self.round.as_ref().map(|round| round.ends_at)
    }

    /// How long requests may wait unread.
    pub fn tick(&self, now: Duration) -> Duration {
        if now < self.ticks_until { TICK / 4 * 3 } else { Duration::ZERO }
    }
}

/// One leader's part in its node's rounds.
#[derive(Default)]
pub(crate) struct Share {
    last_ns: NsId,
    /// A running mean of how many requests in [`Share::WHOLE`] are for the same namespace as the one before.
    repeats: u32,
    /// The end of the round that it is waiting for. It never waits for a second one.
    awaited: Option<Duration>,
}

impl Share {
    const WHOLE: u32 = 1 << 12;

    /// A busy committee whose requests are largely for one namespace takes no part.
    fn is_hot(&self, is_busy: bool) -> bool {
        is_busy && self.repeats > Self::WHOLE / 8 && rule("core.hot_namespaces_wait_for_no_round")
    }

    pub fn asked(&mut self, ns: NsId, is_busy: bool, scatter: &mut Scatter, tuning: &Tuning, now: Now) {
        let repeats = u32::from(std::mem::replace(&mut self.last_ns, ns) == ns) * Self::WHOLE;
        self.repeats = (31 * self.repeats + repeats) / 32;
        if !self.is_hot(is_busy) {
            scatter.asked(ns, tuning, now);
        }
    }

    /// When it may make the batch that it has ready, unless that is now.
    pub fn waits_until(&mut self, is_busy: bool, scatter: &mut Scatter, now: Duration) -> Option<Duration> {
        let ends_at = scatter
            .round_ends_at(now)
            .filter(|_| !self.is_hot(is_busy) && rule("core.scattered_requests_gather"));
        self.awaited = ends_at.filter(|at| self.awaited.is_none_or(|awaited| awaited == *at));
        self.awaited
    }
}
