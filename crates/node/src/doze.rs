//! How long a node with only scattered work leaves its sockets unread, while its host is full.
//!
//! Such a node pays far more for each wake-up than for each message, and the kernel gives it as much as it gives a busy
//! committee's member. So the longer its socket thread waits for a processor, the longer it dozes after each wake-up, and
//! the next one serves all that has come meanwhile. With processors to spare it never dozes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A doze is this many times the mean wait for a processor, within these bounds. A shorter one would gather nothing.
const DOZE_PER_WAIT: u32 = 80;
const SHORTEST: Duration = Duration::from_millis(20);
const LONGEST: Duration = Duration::from_millis(60);
/// The mean follows each review by this part.
const REVIEWS_IN_MEAN: u32 = 4;

/// It belongs to the thread that made it.
pub struct Doze {
    /// The kernel's counts for this thread. A node that cannot read them never dozes.
    counts: Option<File>,
    reviewed_at: Instant,
    seen: Waits,
    pace: Pace,
}

/// For how long a thread has waited for a processor in all, and how many times it has got one.
#[derive(Clone, Copy, Default)]
struct Waits(Duration, u64);

#[derive(Default)]
struct Pace {
    mean_wait: Duration,
    length: Duration,
}

impl Pace {
    /// In `span`, the thread has had these waits and read so many times.
    fn review(&mut self, Waits(waited, times): Waits, reads: u32, span: Duration) {
        // One pause is no full host.
        let wait = waited.div_f64(times.max(1) as f64).min(2 * LONGEST / DOZE_PER_WAIT);
        self.mean_wait = (self.mean_wait * (REVIEWS_IN_MEAN - 1) + wait) / REVIEWS_IN_MEAN;
        let length = LONGEST.min(self.mean_wait * DOZE_PER_WAIT);
        // A doze in which nothing comes is one more wake-up.
        let gathers = length * reads >= span;
        self.length = if length >= SHORTEST && gathers { length } else { Duration::ZERO };
    }
}

impl Doze {
    pub fn new() -> Self {
        let counts = File::open("/proc/thread-self/schedstat").ok();
        Self { counts, reviewed_at: Instant::now(), seen: Waits::default(), pace: Pace::default() }
    }

    /// `take_reads` gives the number of reads since it was last called.
    pub fn length(&mut self, take_reads: impl FnOnce() -> u32) -> Duration {
        let span = self.reviewed_at.elapsed();
        if span >= REVIEW_EVERY {
            self.reviewed_at += span;
            let all = self.waits().unwrap_or(self.seen);
            let seen = std::mem::replace(&mut self.seen, all);
            self.pace.review(Waits(all.0 - seen.0, all.1 - seen.1), take_reads(), span);
        }
        self.pace.length
    }

    fn waits(&self) -> Option<Waits> {
        let mut line = [0; 64];
        let len = self.counts.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut numbers = str::from_utf8(&line[..len]).ok()?.split_whitespace().skip(1).flat_map(str::parse);
        Some(Waits(Duration::from_nanos(numbers.next()?), numbers.next()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The doze after so many reviews, in each of which 40 wake-ups have waited this long.
    fn after(pace: &mut Pace, reviews: usize, wait_us: u64, reads: u32) -> Duration {
        (0..reviews)
            .for_each(|_| pace.review(Waits(Duration::from_micros(40 * wait_us), 40), reads, REVIEW_EVERY));
        pace.length
    }

    #[test]
    fn a_node_dozes_only_while_its_host_is_full_and_its_dozes_gather_something() {
        let pace = &mut Pace::default();
        assert_eq!(after(pace, 20, 50, 1000), Duration::ZERO);
        assert!((SHORTEST..LONGEST).contains(&after(pace, 20, 500, 40)));
        assert_eq!(after(pace, 20, 90_000, 40), LONGEST);
        assert_eq!(after(pace, 1, 90_000, 4), Duration::ZERO);
        assert_eq!(after(pace, 10, 50, 40), Duration::ZERO);
    }

    #[test]
    fn the_kernel_counts_this_threads_turns_on_a_processor() {
        let doze = Doze::new();
        let before = doze.waits().unwrap();
        std::thread::sleep(Duration::from_millis(1));
        assert!(doze.waits().unwrap().1 > before.1);
    }
}
