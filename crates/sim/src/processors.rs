//! A crowded machine, whose threads wake late and whose checks take turns at a few processors.

use crate::dice::Dice;
use std::time::Duration;

/// By default no thread is late, and any number of checks run at once.
#[derive(Clone, Default)]
pub struct Processors {
    /// The longest that a thread waits for a processor: before a turn, before a check, and again after it.
    late: Duration,
    signature: Duration,
    /// When each processor for checks has done all that it was given.
    free_at: Vec<Duration>,
    next_turn_at: Duration,
}

impl Processors {
    /// So many, each of which takes this long for a signature.
    pub fn few(count: usize, signature: Duration) -> Self {
        Self { signature, free_at: vec![Duration::ZERO; count], ..Self::default() }
    }

    pub fn late_by(self, late: Duration) -> Self {
        Self { late, ..self }
    }

    /// It draws nothing on a machine that is never late.
    fn lateness(&self, dice: &mut Dice) -> Duration {
        if self.late.is_zero() { Duration::ZERO } else { dice.up_to(self.late) }
    }

    pub(crate) fn end_turn(&mut self, dice: &mut Dice, now: Duration) {
        self.next_turn_at = now + self.lateness(dice);
    }

    pub(crate) fn wait_for_turn(&self, now: Duration) -> Duration {
        self.next_turn_at.saturating_sub(now)
    }

    /// Starts a check of so many signatures, and returns how much longer it takes here than on a roomy machine.
    pub(crate) fn check(&mut self, signatures: usize, dice: &mut Dice, now: Duration) -> Duration {
        let [before, after] = [(); 2].map(|()| self.lateness(dice));
        let Some(free_at) = self.free_at.iter_mut().min() else { return before + after };
        // Work that is not counted in signatures claims more than any job has.
        *free_at = (now + before).max(*free_at) + self.signature * u32::try_from(signatures).unwrap_or(1);
        *free_at - now + after
    }
}
