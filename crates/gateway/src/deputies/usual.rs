//! How long a wait usually takes, and so when one is late.

use std::time::Duration;

/// A deputy needs about this much longer than the member anyway.
const LEAST_MARGIN_MS: f64 = 15.0;
const DEVIATIONS: f64 = 4.0;
/// About how many waits the estimate spans.
const SPAN: f64 = 32.0;
/// A wait that is further off than this is of another kind, as after a clock has been set.
const LEAP_MS: f64 = 2000.0;

pub(super) fn as_ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

/// In milliseconds. A wait may begin on another's clock, and so be of any size or sign.
#[derive(Default)]
pub(super) struct Usual {
    mean: Option<f64>,
    deviation: f64,
}

impl Usual {
    fn margin(&self) -> f64 {
        LEAST_MARGIN_MS.max(DEVIATIONS * self.deviation)
    }

    /// A wait counts as no further off than the margin, so that one stall hides little of the next.
    pub fn note(&mut self, began_ms: f64, now: Duration) {
        let wait = as_ms(now) - began_ms;
        let mean = self.mean.filter(|mean| (wait - mean).abs() < LEAP_MS).unwrap_or(wait);
        let error = (wait - mean).clamp(-self.margin(), self.margin());
        self.mean = Some(mean + error / SPAN);
        self.deviation += (error.abs() - self.deviation) / SPAN;
    }

    /// When a wait that began then is late.
    pub fn due(&self, began_ms: f64) -> Option<Duration> {
        Duration::try_from_secs_f64((began_ms + self.mean? + self.margin()).max(0.0) / 1000.0).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_moves_the_limit_little_and_a_lasting_delay_moves_it_all_the_way() {
        let (mut usual, ms) = (Usual::default(), Duration::from_millis);
        let mut limit_after = |count, wait| {
            (0..count).for_each(|_| usual.note(0.0, ms(wait)));
            usual.due(0.0).unwrap()
        };
        assert!((ms(54)..ms(56)).contains(&limit_after(100, 40)));
        assert!(limit_after(1, 500) < ms(57));
        assert!((ms(500)..ms(530)).contains(&limit_after(400, 500)));
    }
}
