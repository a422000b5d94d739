//! How long a route may go unanswered before its committee is asked who can serve.
//!
//! In a large network those questions cost dials, and on full hosts every route would ask them. So a gateway waits for as
//! long as nearly all its answers have lately taken.

use crate::route::{Route, STALL};
use keelway_marks::rule;
use std::time::Duration;

const LONGEST: Duration = Duration::from_secs(1);
/// Each silence that outlasts the wait makes it longer by half, and it falls by a second in this many.
const FADING_SECONDS: u32 = 32;
const MOST_GIVE_UPS: f64 = 3.0;

fn fade((wait, at): (Duration, Duration), now: Duration) -> Duration {
    wait.saturating_sub(now.saturating_sub(at) / FADING_SECONDS).max(STALL)
}

/// For quiet committees and for busy ones, the wait and when it last grew.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience([(Duration, Duration); 2]);

impl Patience {
    pub fn of(self, route: &Route, now: Duration) -> Duration {
        fade(self.0[usize::from(route.pace.is_some())], now)
    }

    /// Whether quiet committees take so long that a ping before a stall would go out for nearly every request.
    pub fn spares_pings(self, route: &Route, now: Duration) -> bool {
        route.pace.is_none() && self.of(route, now) > 3 * STALL / 2
    }

    /// How long the route may go unanswered before its requests are declined. A crowd's would all come again, so it waits
    /// longer while answers are slow and still come.
    pub fn give_up(self, route: &Route, usual: Duration, now: Duration) -> Duration {
        if !(route.is_in_crowd() && rule("gateway.crowds_wait_for_slow_answers")) {
            return usual;
        }
        let wait = self.0.into_iter().map(|one| fade(one, now)).max().unwrap_or(STALL);
        usual.mul_f64(wait.div_duration_f64(STALL).min(MOST_GIVE_UPS))
    }

    /// An answer ends the route's silence now.
    pub fn learn(&mut self, route: &Route, now: Duration) {
        let wait = self.of(route, now);
        if route.may_be_in_crowd
            && route.waiting > 0
            && route.heard_at + wait < now
            && rule("gateway.usual_waits_are_no_stalls")
        {
            self.0[usize::from(route.pace.is_some())] = (LONGEST.min(wait + wait / 2), now);
        }
    }
}
