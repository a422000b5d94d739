//! Tells overload from failure, by how slow things have lately been here.
//!
//! A node that is itself run late has unread input, and its peers are often starved with it. So every
//! wait that ends in a verdict on another node stretches with the longest recent stall. Stalls far below
//! a wait leave it as it is, and the stretch fades in seconds. No wait bears on safety.

use keelway_marks::rule;
use std::time::Duration;

const HALF_LIFE: Duration = Duration::from_secs(2);
/// A longer stall counts as this long, which bounds every stretch.
const MAX_STALL: Duration = Duration::from_secs(2);
/// Another node gets this many of this node's stalls to answer in, since it may be busier.
const STALLS_PER_ANSWER: u32 = 8;
/// Each step of an election waits for this many stalls or flushes.
const DELAYS_PER_STEP: u32 = 4;
/// A flush or a flight that takes longer is no disk's usual pace.
const MAX_FLUSH: Duration = Duration::from_secs(10);

/// A stall, a job of checks or a flush that takes this long holds the node up.
const LONG_DELAY: Duration = Duration::from_millis(25);
/// It counts as held up while such delays exceed the first of these. No more than the second is remembered.
const HELD_UP: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(1)];

/// A node sees a stall only if a deadline falls in it. One whose word on that is wanted sets itself deadlines for this long.
const WATCHFUL_FOR: Duration = Duration::from_secs(1);

/// For how long delays have filled over a third of the time: it rises while one lasts, and falls half as fast between them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delays {
    excess: Duration,
    at: Duration,
}

impl Delays {
    /// Delays that overlap count once.
    pub fn note(&mut self, took: Duration, now: Duration) {
        let began = now.saturating_sub(took).max(self.at).min(now);
        *self = Self { excess: self.excess(began) + (now - began), at: now };
    }

    pub fn limit(&mut self, most: Duration) {
        self.excess = self.excess.min(most);
    }

    pub fn excess(&self, now: Duration) -> Duration {
        self.excess.saturating_sub(now.saturating_sub(self.at) / 2)
    }
}

/// The longest of some recent delays, fading with time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Peak {
    height: Duration,
    at: Duration,
}

impl Peak {
    pub fn note(&mut self, delay: Duration, now: Duration) {
        let height = delay.min(MAX_STALL);
        if height > self.get(now) {
            *self = Self { height, at: now };
        }
    }

    pub fn get(&self, now: Duration) -> Duration {
        let (age, half_life) = (now.saturating_sub(self.at).as_micros() as u64, HALF_LIFE.as_micros() as u64);
        let halved = (self.height.as_micros() as u64) >> (age / half_life).min(63);
        Duration::from_micros(halved - halved * (age % half_life) / (2 * half_life))
    }
}

/// How long a leader's batches have taken to be certified, which takes a majority's flushes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flights {
    peak: Peak,
    last: Duration,
}

impl Flights {
    pub fn note(&mut self, took: Duration, now: Duration) {
        self.peak.note(took, now);
        self.last = took.min(MAX_FLUSH);
    }

    /// Their peak, but at least half of the last, since a peak fades between batches that take seconds.
    pub fn get(&self, now: Duration) -> Duration {
        let least = if rule("core.slow_flights_do_not_fade") { self.last / 2 } else { Duration::ZERO };
        self.peak.get(now).max(least)
    }

    /// The slack of a leader whose own flush hangs. Its heir must flush the log, and then its vote.
    pub fn slack(&self) -> Duration {
        if rule("core.hung_leaders_wait_for_slow_heirs") {
            DELAYS_PER_STEP * self.last
        } else {
            Duration::ZERO
        }
    }
}

/// How long the journal's last two flushes took. One that is still out tells nothing, since it may hang.
#[derive(Clone, Copy, Default)]
pub struct Flushes {
    pub last: Duration,
    /// The quicker of the two, which one stall leaves as it is.
    pub(crate) steady: Duration,
    ended_at: Duration,
}

#[derive(Default)]
pub struct Strain {
    /// When the node asked to be run next.
    due: Option<Duration>,
    watchful_until: Duration,
    stall: Peak,
    flush: Peak,
    delays: Delays,
    /// A running mean of the time from the arrival of a batch to the end of its check.
    pub(crate) check_time: Duration,
    pub flushes: Flushes,
}

impl Strain {
    pub fn sleeps(&mut self, now: Duration, deadline: Option<Duration>) {
        self.due = deadline.map(|deadline| deadline.max(now));
    }

    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        (now < self.watchful_until).then_some(now + LONG_DELAY)
    }

    pub fn wakes(&mut self, now: Duration) {
        if let Some(due) = self.due.take_if(|due| *due < now)
            && rule("core.own_stalls_stretch_waits")
        {
            self.stall.note(now - due, now);
            self.delayed(now - due, now);
        }
    }

    /// The node has waited so long for a processor or for its disk.
    pub fn delayed(&mut self, took: Duration, now: Duration) {
        if took >= LONG_DELAY {
            self.delays.note(took, now);
            self.delays.limit(HELD_UP[1]);
        }
    }

    pub(crate) fn checked(&mut self, took: Duration) {
        self.check_time = (15 * self.check_time + took.min(MAX_STALL)) / 16;
    }

    pub(crate) fn is_held_up(&self, now: Duration) -> bool {
        self.delays.excess(now) >= HELD_UP[0]
    }

    /// A leader with steady batches must know whether a stall is one of many, until it counts as well held up.
    pub(crate) fn watch_after_a_stall(&mut self, now: Duration) {
        let is_in_doubt = self.stall.get(now) >= LONG_DELAY && self.delays.excess(now) < 2 * HELD_UP[0];
        if is_in_doubt && rule("core.stalled_leaders_watch_for_more") {
            self.watchful_until = now + WATCHFUL_FOR;
        }
    }

    /// A flush has taken this long, whether or not it has ended.
    pub fn flushing(&mut self, took: Duration, now: Duration) {
        self.delayed(took, now);
        if rule("core.slow_flushes_stretch_elections") {
            self.flush.note(took, now);
        }
    }

    pub fn flushed(&mut self, took: Duration, now: Duration) {
        self.flushing(took, now);
        let last = took.min(MAX_FLUSH);
        self.flushes = Flushes { last, steady: last.min(self.flushes.last), ended_at: now };
    }

    /// The least that anything gets before it counts as failed.
    pub fn patience(&self, now: Duration) -> Duration {
        STALLS_PER_ANSWER * self.stall.get(now)
    }

    /// See [`keelway_raft::Raft::allow`].
    pub fn slack(&self, now: Duration) -> Duration {
        let fading = DELAYS_PER_STEP * self.stall.get(now).max(self.flush.get(now));
        // A peak would fade while a voter's slow flush is still out.
        let whole = DELAYS_PER_STEP * self.flushes.steady;
        let is_recent = now < self.flushes.ended_at + whole && rule("core.steady_flushes_count_in_full");
        if is_recent { fading.max(whole) } else { fading }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_is_capped_and_fades_and_a_lower_one_does_not_renew_it() {
        let (mut peak, s) = (Peak::default(), Duration::from_secs);
        peak.note(s(100), s(10));
        peak.note(s(1), s(11));
        assert_eq!([10, 11, 12, 14].map(|at| peak.get(s(at)).as_millis()), [2000, 1500, 1000, 500]);
        assert_eq!(peak.get(s(1_000_000)), Duration::ZERO);
    }

    #[test]
    fn a_leader_watches_for_more_stalls_only_after_one() {
        keelway_marks::fails_without("core.stalled_leaders_watch_for_more", || {
            let mut strain = Strain::default();
            let watches = [Duration::ZERO, 2 * LONG_DELAY].map(|now| {
                strain.wakes(now);
                strain.watch_after_a_stall(now);
                strain.sleeps(now, Some(now));
                strain.deadline(now).is_some()
            });
            assert_eq!(watches, [false, true]);
        });
    }
}
