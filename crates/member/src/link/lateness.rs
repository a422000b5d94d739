//! How late this node's timers have lately been, which shows how long its host's threads wait for a processor.

use std::time::Duration;

/// Timers are no later than this on a host with processors to spare.
const PROMPT: Duration = Duration::from_millis(2);
/// No timer counts as later than this, so that one pause is not taken for a full host.
const LATEST: Duration = Duration::from_millis(12);
const TIMERS_IN_MEAN: u32 = 16;
/// A node with little to do has few timers. So one that is prompt stands for all the time since the last, of this much.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Lateness {
    mean: Duration,
    at: Duration,
}

impl Lateness {
    pub fn note(&mut self, late: Duration, now: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.at, now));
        let span = if late < PROMPT { gap.min(REMEMBERED_FOR) } else { Duration::ZERO };
        let weight = span.max(REMEMBERED_FOR / TIMERS_IN_MEAN).div_duration_f64(REMEMBERED_FOR);
        self.mean = self.mean.mul_f64(1.0 - weight) + late.min(LATEST).mul_f64(weight);
    }

    /// Zero on a host with processors to spare.
    pub fn excess(&self) -> Duration {
        self.mean.saturating_sub(PROMPT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_late_timers_counts_and_a_calm_second_or_two_ends_it() {
        let (mut lateness, ms) = (Lateness::default(), Duration::from_millis);
        lateness.note(ms(5_000), ms(10_000));
        assert!(lateness.excess().is_zero());
        (1..=32).for_each(|nth| lateness.note(ms(10), ms(10_000 + 50 * nth)));
        assert!(lateness.excess() > ms(6));
        lateness.note(ms(1), ms(14_000));
        assert!(lateness.excess().is_zero());
    }
}
