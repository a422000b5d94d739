//! How much an ordered writer keeps open.
//!
//! A write's time-out and lifetime run while it is open, so the window holds what the link and the committee
//! can save in a few seconds. It doubles with each round trip until writes take that long.

use keelway_format::{Action, limits};
use std::time::Duration;

/// A link of 512 kbit/s carries this in 4 s.
const LEAST_BYTES: usize = 256 << 10;
const MOST_BYTES: usize = 16 << 20;
/// This many hide a round trip of 200 ms at 100,000 writes a second.
const MOST_WRITES: usize = 20_000;
/// Writes that are gathered into batches cost a node far less.
const MOST_GATHERED: usize = 65_536;
/// A write that is saved sooner than this widens the window, and a slower one narrows it.
const PROMPT: Duration = Duration::from_secs(2);
/// About what a write takes on the link beside its action.
const OVERHEAD_BYTES: usize = 192;

#[derive(Debug)]
pub(crate) struct Window {
    open_writes: usize,
    open_bytes: usize,
    limit_bytes: usize,
    /// Whether the last write to end was gathered.
    pub gathers: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { open_writes: 0, open_bytes: 0, limit_bytes: LEAST_BYTES, gathers: false }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.open_bytes < self.limit_bytes
            && self.open_writes < if self.gathers { MOST_GATHERED } else { MOST_WRITES }
    }

    /// Returns the write's weight, for [`Window::close`].
    pub fn open(&mut self, action: &Action) -> usize {
        let bytes = weight(action);
        self.open_writes += 1;
        self.open_bytes += bytes;
        bytes
    }

    pub fn close(&mut self, bytes: usize, took: Duration) {
        // A window that is mostly empty says nothing about what a fuller one would take.
        let carried = self.open_bytes;
        self.open_writes -= 1;
        self.open_bytes -= bytes;
        if took >= PROMPT {
            self.limit_bytes = self.limit_bytes.saturating_sub(bytes).max(LEAST_BYTES);
        } else if 2 * carried >= self.limit_bytes {
            self.limit_bytes = (self.limit_bytes + bytes).min(MOST_BYTES);
        }
    }
}

fn weight(action: &Action) -> usize {
    let bytes = match action {
        Action::Data { .. } => action.payload_bytes(),
        Action::Change(change) => size_of_val(change.listed_keys()),
        _ => 0,
    };
    bytes.min(limits::WRITE_BYTES) + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Keeps the window full over a link of this rate, and returns the longest wait and the last limit.
    fn fill(bytes_per_s: u32, window: &mut Window) -> (Duration, usize) {
        let (action, mut open) = (Action::data(vec![0; 10_000]), VecDeque::new());
        let (mut now, mut longest) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..10_000 {
            while window.has_room() {
                open.push_back((window.open(&action), now));
            }
            now += Duration::from_secs(10_000) / bytes_per_s;
            let (bytes, opened_at) = open.pop_front().unwrap();
            window.close(bytes, now - opened_at);
            longest = longest.max(now - opened_at);
        }
        (longest, window.limit_bytes)
    }

    #[test]
    fn the_window_fits_the_link() {
        for bytes_per_s in [64_000, 250_000, 2_000_000] {
            let (longest, _) = fill(bytes_per_s, &mut Window::default());
            assert!(longest < 3 * PROMPT, "{longest:?} at {bytes_per_s}");
        }
        assert_eq!(fill(100_000_000, &mut Window::default()).1, MOST_BYTES);
    }

    #[test]
    fn a_trickle_does_not_widen_the_window() {
        let mut window = Window::default();
        for _ in 0..10_000 {
            let bytes = window.open(&Action::data("bid"));
            window.close(bytes, Duration::ZERO);
        }
        assert_eq!(window.limit_bytes, LEAST_BYTES);
    }
}
