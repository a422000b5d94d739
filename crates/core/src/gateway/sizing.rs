//! How large a window is. It changes once a round, which is the time that one of its writes takes to be answered.
//!
//! It grows while answers come about as fast as they ever did, and shrinks when a backlog slows them down. But delay
//! may be anybody's, so it only holds writes back for a while, and never below a least rate. The leader knows
//! whether the queue is its own, and its word overrules both.

use keelway_marks::{mark, rule};
use std::time::Duration;

/// How much longer than twice the fastest an answer may take before the window shrinks.
const SLACK: Duration = Duration::from_millis(20);
/// The same over the fastest itself, while a window holds plenty back.
const BACKLOG_SLACK: Duration = Duration::from_millis(10);
/// Only the leader takes a window below its first size, and then to no less than that over this.
const LEAST_DIVISOR: usize = 4;
/// A window's first size is for rounds this long. Longer ones get as much more, up to so many times.
const FIRST_ROUND: Duration = Duration::from_millis(64);
const MOST_STRETCH: f64 = 8.0;
/// A window that has held writes back for this long grows until the leader objects.
const PATIENCE: Duration = Duration::from_secs(2);
/// A delay that outlasts a small window is somebody else's, and in about this many rounds becomes the norm.
const ROUNDS_TO_ADAPT: u32 = 16;

/// What the leader has said of its queue, from the mildest up.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Objection {
    #[default]
    None,
    Warning,
    Busy,
}

/// A round that has ended.
pub(super) struct Round {
    pub took: Duration,
    pub out: usize,
    pub held: usize,
}

pub(super) struct Sizing {
    pub size: usize,
    first: usize,
    fastest: Duration,
    /// The strongest in this round.
    objection: Objection,
    /// Whether there has ever been one, so that the leader's limit is near.
    is_near_limit: bool,
    /// Whether the window has held plenty back in this round.
    pub had_plenty: bool,
    /// When a round last ended with nothing held.
    clear_at: Duration,
}

impl Sizing {
    pub fn new(first: usize, now: Duration) -> Self {
        Self {
            size: first,
            first,
            fastest: Duration::MAX,
            objection: Objection::None,
            is_near_limit: false,
            had_plenty: false,
            clear_at: now,
        }
    }

    pub fn hear(&mut self, objection: Objection) {
        self.objection = self.objection.max(objection);
    }

    pub fn end_round(&mut self, Round { took, out, held }: Round, now: Duration) {
        self.fastest = self.fastest.min(took);
        if held == 0 {
            self.clear_at = now;
        }
        let (is_backlog, objection) =
            (std::mem::take(&mut self.had_plenty), std::mem::take(&mut self.objection));
        self.is_near_limit |= objection != Objection::None;
        let least = self.first.div_ceil(LEAST_DIVISOR);
        self.size = match objection {
            Objection::Busy => (self.size / 2).max(least),
            Objection::Warning => (self.size * 3 / 4).max(least),
            Objection::None if now > self.clear_at + PATIENCE && rule("core.windows_outgrow_delay") => {
                mark("core.window_loses_patience");
                let step = self.size.div_ceil(if self.is_near_limit { 6 } else { 2 });
                (out + held).clamp(self.size, self.size + step)
            }
            Objection::None => self.by_delay(took, out + held, is_backlog),
        };
    }

    fn by_delay(&mut self, took: Duration, wanted: usize, is_backlog: bool) -> usize {
        // A spike may take the room that it needs. A backlog gains nothing from a longer queue at the leader.
        let is_slow = took > if is_backlog { self.fastest + BACKLOG_SLACK } else { 2 * self.fastest + SLACK };
        let outgrows_delay = rule("core.windows_outgrow_delay");
        let stretch = if outgrows_delay { took.div_duration_f64(FIRST_ROUND) } else { 1.0 };
        let (size, least) = (self.size, (self.first as f64 * stretch.clamp(1.0, MOST_STRETCH)) as usize);
        if is_slow && (is_backlog || !outgrows_delay) && size > least {
            (size * 3 / 4).max(least)
        } else if is_slow {
            self.fastest += (took - self.fastest) / ROUNDS_TO_ADAPT;
            size.max(least.min(2 * size))
        } else if is_backlog && took > self.fastest + BACKLOG_SLACK / 2 {
            size.max(least.min(2 * size))
        } else if is_backlog {
            size + size.div_ceil(2)
        } else {
            // Twice what is wanted leaves room for a spike.
            size.max(2 * size.min(wanted))
        }
    }
}
