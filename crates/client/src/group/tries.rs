//! The one rule by which workers and their sinks try again after a failure that can pass.

use std::time::Duration;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// The pauses between the tries of one step, which double up to a few seconds. A follow's never end. Otherwise the
/// last try begins as the time-out ends.
#[derive(Debug)]
pub struct Tries {
    pause: Duration,
    give_up: Option<Instant>,
}

impl Tries {
    pub fn new(follow: bool, timeout: Duration) -> Self {
        Self { pause: FIRST_PAUSE, give_up: Instant::now().checked_add(timeout).filter(|_| !follow) }
    }

    /// How long to wait before the next try, if there is one. The other side may have `asked` for a longer pause,
    /// and gets no try before that has passed.
    pub fn next_pause(&mut self, asked: Duration) -> Option<Duration> {
        let left = self.give_up.map_or(Duration::MAX, |at| at.duration_since(Instant::now()));
        let pause = self.pause.max(asked).min(left);
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        (!left.is_zero() && asked <= left).then_some(pause)
    }

    /// The try that comes next is the last.
    pub fn end(&mut self) {
        self.give_up = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_stay_short_and_none_is_shorter_than_was_asked() {
        let (minute, hour) = (Duration::from_secs(60), Duration::from_secs(3600));
        assert_eq!(Tries::new(false, minute).next_pause(hour), None);
        assert_eq!(Tries::new(true, minute).next_pause(hour), Some(hour));
        assert!(Tries::new(false, FIRST_PAUSE / 2).next_pause(Duration::ZERO) <= Some(FIRST_PAUSE / 2));
        assert_eq!(Tries::new(false, Duration::ZERO).next_pause(Duration::ZERO), None);
        let mut follow = Tries::new(true, Duration::ZERO);
        assert_eq!((0..100).map(|_| follow.next_pause(Duration::ZERO).unwrap()).max(), Some(LONGEST_PAUSE));
        follow.end();
        assert_eq!(follow.next_pause(Duration::ZERO), None);
    }
}
