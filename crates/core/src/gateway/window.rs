//! Keeps a crowd of writes at its gateways, where each is checked once, and not at the leader.
//!
//! Once a committee owes this gateway many answers, each namespace gets a window: so many writes may be
//! out, and the rest are held in their order of arrival. The window grows while answers come about as fast as
//! they ever did, and shrinks when they slow down or the leader is busy. Writes that are sent again after a
//! stall go through it too. A revocation is never held, and a quiet route has no windows.

use super::{Call, Open, Way};
use crate::admission::is_urgent;
use crate::host::Host;
use foldhash::HashMap;
use keelway_format::NsId;
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::time::Duration;

/// How much longer than twice the fastest an answer may take before the window shrinks.
const SLACK: Duration = Duration::from_millis(20);
/// Only a busy leader takes a window below its first size, and then to no less than that over this.
const LEAST_DIVISOR: usize = 4;
/// A delay that outlasts a small window is somebody else's, and in about this many rounds becomes the norm.
const ROUNDS_TO_ADAPT: u32 = 16;

struct Window {
    size: usize,
    out: usize,
    /// By order of arrival.
    held: BTreeMap<u64, Call>,
    /// The one write that is being timed, by its order, and when it went. Its answer ends a round.
    timed: Option<(u64, Duration)>,
    fastest: Duration,
    /// Whether the leader has been busy in this round.
    was_busy: bool,
    is_stirred: bool,
}

impl Window {
    fn send(&mut self, order: u64, now: Duration) {
        self.out += 1;
        self.timed.get_or_insert((order, now));
    }
}

#[derive(Default)]
pub(super) struct Windows {
    windows: HashMap<NsId, Window>,
    /// Those that may have room for a held write.
    stirred: Vec<NsId>,
}

impl Windows {
    /// `waiting` is how many answers the write's committee owes.
    pub fn enter(&mut self, open: &Open, waiting: usize, host: &mut Host) -> Way {
        let size = host.tuning.window_writes;
        let is_calm =
            waiting <= size && (self.windows.is_empty() || !self.windows.contains_key(&open.ask.ns()));
        if is_calm || is_urgent(&open.ask) || !rule("core.writes_have_windows") {
            return Way::Direct;
        }
        let window = self.windows.entry(open.ask.ns()).or_insert_with(|| Window {
            size,
            out: 0,
            held: BTreeMap::new(),
            timed: None,
            fastest: Duration::MAX,
            was_busy: false,
            is_stirred: false,
        });
        if window.held.is_empty() && window.out < window.size {
            window.send(open.order, host.now.elapsed);
            return Way::Windowed;
        }
        mark("core.write_held");
        host.counters.writes_held += 1;
        window.held.insert(open.order, (open.ask.asker.session, open.ask.tag));
        Way::Held
    }

    pub fn answered(&mut self, open: &Open, is_busy: bool, host: &Host) {
        let window = self.windows.get_mut(&open.ask.ns()).expect("a window stays while it has writes");
        window.was_busy |= is_busy;
        let Some((_, sent_at)) = window.timed.take_if(|(order, _)| *order == open.order) else { return };
        let took = host.now.elapsed.saturating_sub(sent_at);
        window.fastest = window.fastest.min(took);
        let (first, is_slow) = (host.tuning.window_writes, took > 2 * window.fastest + SLACK);
        window.size = if std::mem::take(&mut window.was_busy) {
            (window.size / 2).max(first.div_ceil(LEAST_DIVISOR))
        } else if is_slow && window.size > first {
            (window.size * 3 / 4).max(first)
        } else if is_slow {
            window.fastest += (took - window.fastest) / ROUNDS_TO_ADAPT;
            window.size
        } else {
            // Twice what is wanted leaves room for a spike.
            window.size.max(2 * window.size.min(window.out + window.held.len()))
        };
    }

    pub fn leave(&mut self, open: &Open, way: Way) {
        let ns = open.ask.ns();
        let window = self.windows.get_mut(&ns).expect("a window stays while it has writes");
        if way == Way::Held {
            window.held.remove(&open.order);
        } else {
            window.out -= 1;
            window.timed.take_if(|(order, _)| *order == open.order);
        }
        if window.out == 0 && window.held.is_empty() {
            self.windows.remove(&ns);
        } else if !window.held.is_empty() && !std::mem::replace(&mut window.is_stirred, true) {
            self.stirred.push(ns);
        }
    }

    /// The next held write that has room. The caller sends it.
    pub fn release(&mut self, host: &Host) -> Option<Call> {
        loop {
            if let Some(window) = self.windows.get_mut(self.stirred.last()?) {
                if window.out < window.size
                    && let Some((order, call)) = window.held.pop_first()
                {
                    window.send(order, host.now.elapsed);
                    return Some(call);
                }
                window.is_stirred = false;
            }
            self.stirred.pop();
        }
    }
}
