//! This node's wall clock, held against the clocks that nobody can set.
//!
//! The process's monotonic clock shows a jump while the node runs. The host's uptime also shows one between two
//! starts, and tells a sleep from a jump.

use super::{JUMP_BELIEVED_AFTER, Reading, TOLERANCE_MS, ahead_ms};
use crate::Now;
use keelway_format::Time;
use keelway_marks::{mark, rule};
use keelway_store::{ClockNote, Uptime};
use std::time::Duration;

pub(super) struct OwnClock {
    /// The wall clock as it was before any jump that is not believed yet.
    steady: Reading,
    jump: Option<Jump>,
    /// The host's uptime when the monotonic clock read zero, with every sleep since then added.
    origin: Option<Uptime>,
    noted: Option<ClockNote>,
}

#[derive(Clone, Copy)]
struct Jump {
    /// The wall clock since then.
    to: Reading,
    believed_at: Duration,
    /// The uptime has yet to show whether the host has slept.
    is_unchecked: bool,
}

fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

impl OwnClock {
    /// `uptime` was read at `now`.
    pub fn new(now: Now, uptime: Option<Uptime>, note: Option<ClockNote>) -> Self {
        let origin = uptime.map(|uptime| Uptime { ms: uptime.ms - millis(now.elapsed), ..uptime });
        let mut clock = Self { steady: Reading::of(now), jump: None, origin, noted: None };
        let is_of_this_boot = |(uptime, note): &(Uptime, ClockNote)| uptime.boot == note.boot;
        if let Some((uptime, note)) = uptime.zip(note).filter(is_of_this_boot)
            && rule("core.clocks_outlast_a_restart")
        {
            let reading = |booted_ms: i64| Reading {
                time: Time(booted_ms.saturating_add(uptime.ms).max(0) as u64),
                at: now.elapsed,
            };
            if !reading(note.booted_ms).agrees_with(now) {
                mark("core.clock_jumped_between_starts");
                let is_known = reading(note.wall_booted_ms).agrees_with(now);
                let lasted_ms = if is_known { uptime.ms.saturating_sub(note.jumped_at_ms).max(0) } else { 0 };
                let left = JUMP_BELIEVED_AFTER.saturating_sub(Duration::from_millis(lasted_ms as u64));
                clock.steady = reading(note.booted_ms);
                clock.jump =
                    Some(Jump { to: Reading::of(now), believed_at: now.elapsed + left, is_unchecked: false });
            }
        }
        clock
    }

    /// Compares the wall clock with the monotonic one. Returns whether a jump has just come to be believed.
    pub fn watch(&mut self, now: Now) -> bool {
        self.jump.take_if(|jump| !jump.to.agrees_with(now));
        let has_lasted = self.jump.is_some_and(|jump| jump.believed_at <= now.elapsed);
        let is_steady = self.steady.agrees_with(now);
        if is_steady || has_lasted || !rule("core.jumps_must_last") {
            (self.steady, self.jump) = (Reading::of(now), None);
            return !is_steady;
        }
        if self.jump.is_none() {
            mark("core.clock_jumped");
            let (believed_at, is_unchecked) = (now.elapsed + JUMP_BELIEVED_AFTER, self.origin.is_some());
            self.jump = Some(Jump { to: Reading::of(now), believed_at, is_unchecked });
        }
        false
    }

    pub fn is_steady(&self) -> bool {
        self.jump.is_none()
    }

    /// Whether a peer's time is this node's, but for any jump.
    pub fn agrees_with(&self, time: Time, elapsed: Duration) -> bool {
        self.steady.agrees_with(Now { wall: time, elapsed })
    }

    /// After a jump it is the earlier of the two candidates, which ends nothing too soon.
    pub fn time(&self, now: Now) -> Time {
        if self.steady.agrees_with(now) { now.wall } else { now.wall.min(self.steady.time(now.elapsed)) }
    }

    /// The later of the two candidates.
    pub fn later_time(&self, now: Now) -> Time {
        let is_one = self.steady.agrees_with(now) || !rule("core.steps_back_may_be_wrong");
        if is_one { now.wall } else { now.wall.max(self.steady.time(now.elapsed)) }
    }

    /// When the wall clock jumped ahead, if it has and that is not believed yet.
    pub fn ahead_since(&self, now: Now) -> Option<Duration> {
        self.jump.filter(|_| self.time(now) < now.wall).map(|jump| jump.to.at)
    }

    /// What the next start should know, if the host must be told that or be asked for its uptime.
    pub fn note(&self) -> Option<ClockNote> {
        let origin = self.origin?;
        let booted_ms = |reading: Reading| ahead_ms(reading.time, Time(0)) - millis(reading.at) - origin.ms;
        let jumped_at_ms = |jump: Jump| origin.ms + millis(jump.believed_at) - millis(JUMP_BELIEVED_AFTER);
        let note = ClockNote {
            boot: origin.boot,
            booted_ms: booted_ms(self.steady),
            wall_booted_ms: booted_ms(self.jump.map_or(self.steady, |jump| jump.to)),
            jumped_at_ms: self.jump.map_or(0, jumped_at_ms),
        };
        let is_near = |one: i64, other: i64| one.abs_diff(other) <= TOLERANCE_MS / 4;
        let is_noted = self.noted.is_some_and(|noted| {
            is_near(noted.booted_ms, note.booted_ms) && is_near(noted.wall_booted_ms, note.wall_booted_ms)
        });
        (!is_noted || self.jump.is_some_and(|jump| jump.is_unchecked)).then_some(note)
    }

    /// `note` is left, and the host had this uptime no later than `now`. Returns how long it is found to have slept.
    pub fn noted(&mut self, note: ClockNote, uptime: Option<Uptime>, now: Now) -> u64 {
        self.noted = Some(note);
        if let Some(jump) = self.jump.as_mut() {
            jump.is_unchecked = false;
        }
        let Some((origin, uptime)) = self.origin.as_mut().zip(uptime) else { return 0 };
        let slept_ms = uptime.ms - millis(now.elapsed) - origin.ms;
        if slept_ms <= TOLERANCE_MS as i64 / 2 || !rule("core.sleep_is_no_jump") {
            return 0;
        }
        mark("core.host_slept");
        origin.ms += slept_ms;
        self.steady.time = self.steady.time.plus_ms(slept_ms as u64);
        self.watch(now);
        slept_ms as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn at(seconds: u64, off_ms: u64) -> Now {
        Now { elapsed: Duration::from_secs(seconds), wall: Time(DAY_MS + 1000 * seconds + off_ms) }
    }

    #[test]
    fn a_jump_is_believed_only_once_that_very_jump_has_lasted() {
        let mut clocks = OwnClock::new(at(0, 0), None, None);
        let mut believed_off_ms = |seconds, off_ms| {
            clocks.watch(at(seconds, off_ms));
            clocks.time(at(seconds, off_ms)).0 - at(seconds, 0).wall.0
        };
        assert_eq!(believed_off_ms(10, 5_000), 0);
        assert_eq!(believed_off_ms(609, DAY_MS), 0);
        assert_eq!(believed_off_ms(1208, DAY_MS), 0);
        assert_eq!(believed_off_ms(1209, DAY_MS), DAY_MS);
        assert_eq!(believed_off_ms(1210, 0), 0);
    }

    #[test]
    fn restarts_neither_hide_a_jump_nor_put_off_the_belief_in_it() {
        let mut note = None;
        let mut believed_off_ms = |boot, seconds: u64, off_ms| {
            let now = Now { elapsed: Duration::ZERO, ..at(seconds, off_ms) };
            let mut clock =
                OwnClock::new(now, Some(Uptime { boot: [boot; 16], ms: 1000 * seconds as i64 }), note);
            clock.watch(now);
            note = clock.note();
            clock.time(now).0 - at(seconds, 0).wall.0
        };
        assert_eq!(believed_off_ms(1, 10, 0), 0);
        assert_eq!(believed_off_ms(1, 20, DAY_MS), 0);
        assert_eq!(believed_off_ms(1, 619, DAY_MS), 0);
        assert_eq!(believed_off_ms(1, 620, DAY_MS), DAY_MS);
        assert_eq!(believed_off_ms(2, 630, 2 * DAY_MS), 2 * DAY_MS);
    }
}
