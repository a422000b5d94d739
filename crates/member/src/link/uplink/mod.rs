//! Makes what a node sends for readers give way to what it sends for writers.
//!
//! Pages and ranges share the node's link with its batches and signatures. So only a window of them may be on that link.
//! A sounding follows them to the node's fellow members, and frees their part of the window once a majority has it. The window
//! halves when a sounding has waited, and grows when it has not. What finds no room waits here, where it delays nobody else.
//! A few small ranges pass a full window, so that a look at a policy does not wait for other readers' pages.

mod fellows;
mod flight;
mod gauge;
mod turns;
mod waiting;

pub(crate) use crate::messages::notes::Sounding;

use crate::messages::peer::Message;
use crate::{Output, PeerMessage};
use fellows::Fellows;
use flight::Flight;
use gauge::Gauge;
use keelway_format::{Directory, PublicKey};
use keelway_marks::{mark, rule};
use std::collections::BTreeSet;
use std::time::Duration;
use waiting::{Parcel, Waiting};

const FIRST_WINDOW_BYTES: usize = 256 << 10;
const MOST_WINDOW_BYTES: usize = 1 << 30;
/// Fewer bytes than this hold nobody up, and are not worth a sounding.
const LEAST_WINDOW_BYTES: usize = 16 << 10;
/// Soundings are at least this far apart. One can pass bytes that still wait in another connection's buffer, so a quick
/// answer must not free window after window before a queue has had time to show.
const SOUND_EVERY: Duration = Duration::from_millis(20);
/// A link is clear if a sounding waits no longer than the first, and full if it waits longer than the second.
const CLEAR: Duration = Duration::from_millis(10);
const FULL: Duration = Duration::from_millis(50);
/// A node that is run late cannot tell a wait of up to this long from its own lateness. The window then stays as it is.
const MOST_DOUBT: Duration = Duration::from_millis(100);
/// For this long after the link was full, the window grows by a quarter where it would double.
const WARY_FOR: Duration = Duration::from_secs(10);
/// Readers' bytes may wait in the connections' buffers for this long after the window has shut. A delay that lasts longer
/// is not theirs. A lesser delay that lasts as long shuts the window too, to find that out.
const DRAINS_IN: Duration = Duration::from_secs(2);
/// A sounding that has no answer after this long counts as answered, so readers are slowed and never stopped.
const LOST_AFTER: Duration = Duration::from_secs(1);

/// The time, and what the node knows.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Duration,
    /// See `Strain::patience`. A sounding also waits for a node that is run late.
    pub patience: Duration,
    pub me: PublicKey,
    pub directory: &'a Directory,
}

#[derive(Default)]
pub struct Uplink {
    /// None until a sounding has changed it.
    window_bytes: Option<usize>,
    /// Readers' bytes that no sounding follows yet.
    unsounded_bytes: usize,
    /// The bytes that the sounding which is out follows.
    sounded_bytes: Option<usize>,
    sounded_at: Duration,
    /// Whose answers would count, how many more it needs, and the longest that one has waited.
    awaited: Vec<PublicKey>,
    answers_needed: usize,
    longest_wait: Duration,
    /// The bytes of small ranges that have passed a full window since the last sounding ended.
    passed_bytes: usize,
    wary_until: Duration,
    /// Since when no sounding has found the link clear, and since when that has held with the least window.
    slow_since: Option<Duration>,
    pinched_since: Option<Duration>,
    fellows: Fellows,
    gauge: Gauge,
    flight: Flight,
    waiting: Waiting,
    pub waits: keelway_flow::Waits,
}

impl Uplink {
    /// Moves `outputs` to `sent`, but for what must wait, and adds what has waited and may go now.
    pub fn pass<J>(
        &mut self,
        outputs: impl Iterator<Item = Output<J>>,
        sent: &mut Vec<Output<J>>,
        cx: Context<'_>,
    ) {
        if self.sounded_bytes.is_some() && self.sounded_at + LOST_AFTER <= cx.now {
            self.awaited.iter().for_each(|node| self.fellows.missed(*node));
            self.end_sounding(LOST_AFTER, cx.patience, cx.now);
        }
        self.flight.lapse(cx.now);
        for output in outputs {
            let Output::Peer(to, message) = output else {
                sent.push(output);
                continue;
            };
            self.fellows.note(&message.0);
            match Parcel::of(to, message, cx.now) {
                Ok(parcel) if self.waiting.is_empty() && self.has_room() && !parcel.is_large_range() => {
                    self.send(parcel, sent, cx)
                }
                Ok(parcel) => self.waiting.push(parcel),
                Err(message) => sent.push(Output::Peer(to, message)),
            }
        }
        while self.has_room()
            && let Some(parcel) = self.waiting.pop(self.has_flight_room())
        {
            if parcel.since < cx.now {
                mark("core.readers_gave_way");
            }
            self.send(parcel, sent, cx);
        }
        while self.passed_bytes < LEAST_WINDOW_BYTES
            && rule("core.small_ranges_pass")
            && let Some(parcel) = self.waiting.pop_small_range()
        {
            self.passed_bytes += parcel.bytes;
            sent.push(Output::Peer(parcel.to, parcel.message));
        }
        self.waiting.thin(cx.now, sent);
        let is_due = self.sounded_at + SOUND_EVERY <= cx.now;
        if self.sounded_bytes.is_none() && self.unsounded_bytes >= LEAST_WINDOW_BYTES && is_due {
            // A message that is larger than the window is paid off over several soundings.
            let bytes = self.unsounded_bytes.min(self.window().max(self.unsounded_bytes / 4));
            self.unsounded_bytes -= bytes;
            (self.sounded_bytes, self.sounded_at) = (Some(bytes), cx.now);
            // The first answer may be a neighbour's, which has not crossed the link that a certificate must.
            let fellows =
                if rule("core.soundings_need_a_majority") { self.fellows.all(cx).count() } else { 1 };
            (self.awaited, self.longest_wait) = (self.fellows.awaited(cx), Duration::ZERO);
            self.answers_needed = fellows.div_ceil(2).min(self.awaited.len()).max(1);
            self.sound(Sounding::new(cx.now, false), sent, cx);
            self.fellows.age();
        }
    }

    /// `from` has answered a sounding.
    pub fn sounded(&mut self, from: PublicKey, sounding: Sounding, patience: Duration, now: Duration) {
        self.fellows.answered(from);
        if sounding.follows_range {
            return self.flight.arrived(from, sounding, now);
        }
        let Some(waited) = self.gauge.measure(from, sounding, now) else { return };
        if sounding.is_bare && waited > CLEAR {
            // The delay was not the readers' doing.
            self.wary_until = now;
        } else if self.sounded_bytes.is_some()
            && sounding == Sounding::new(self.sounded_at, false)
            && self.awaited.contains(&from)
        {
            self.awaited.retain(|node| *node != from);
            (self.answers_needed, self.longest_wait) =
                (self.answers_needed - 1, self.longest_wait.max(waited));
            if self.answers_needed == 0 {
                self.end_sounding(self.longest_wait, patience, now);
            }
        }
    }

    /// What waits for `node` must not outlive a message before it, which may have ended a reader.
    pub fn link_broke(&mut self, node: PublicKey) {
        self.waiting.forget(node);
        self.flight.forget(node);
        self.fellows.link_broke(node);
    }

    /// Whether the last sounding had to wait for the link.
    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.flight.slow_until
    }

    /// How long readers have been waiting here.
    pub fn backlog(&self, now: Duration) -> Duration {
        self.waiting.since().map_or(Duration::ZERO, |since| now - since)
    }

    pub fn deadline(&self) -> Option<Duration> {
        let step = self.sounded_at + if self.sounded_bytes.is_some() { LOST_AFTER } else { SOUND_EVERY };
        let deadlines = [self.waiting.deadline(), self.flight.deadline(), (!self.has_room()).then_some(step)];
        deadlines.into_iter().flatten().min()
    }

    fn window(&self) -> usize {
        self.window_bytes.unwrap_or(FIRST_WINDOW_BYTES)
    }

    fn out_bytes(&self) -> usize {
        self.unsounded_bytes + self.sounded_bytes.unwrap_or(0)
    }

    fn has_room(&self) -> bool {
        self.out_bytes() < self.window() || !rule("core.strained_leaders_shed_readers")
    }

    fn has_flight_room(&self) -> bool {
        self.flight.has_room() || !rule("core.strained_leaders_shed_readers")
    }

    fn send<J>(&mut self, parcel: Parcel, sent: &mut Vec<Output<J>>, cx: Context<'_>) {
        // A node with no fellow members has no batch or signature to send.
        let bytes = if self.fellows.all(cx).next().is_some() { parcel.bytes } else { 0 };
        self.fellows.last_gateway = Some(parcel.to);
        self.waits.note(cx.now.saturating_sub(parcel.since));
        let is_first = (self.out_bytes()..=self.out_bytes() + bytes).contains(&LEAST_WINDOW_BYTES);
        let is_doubted = self.pinched_since.is_some_and(|since| since + DRAINS_IN <= cx.now);
        if is_first && self.gauge.renews(self.fellows.awaited(cx).into_iter(), is_doubted, cx.now) {
            self.sound(Sounding::new(cx.now, true), sent, cx);
        }
        self.unsounded_bytes += bytes;
        let trailer =
            (bytes > 0 && parcel.is_large_range()).then(|| self.flight.send(parcel.to, bytes, cx.now));
        sent.push(Output::Peer(parcel.to, parcel.message));
        sent.extend(trailer.map(|sounding| Output::Peer(parcel.to, PeerMessage(Message::Sound(sounding)))));
    }

    fn sound<J>(&mut self, sounding: Sounding, sent: &mut Vec<Output<J>>, cx: Context<'_>) {
        for node in BTreeSet::from_iter(self.fellows.all(cx).chain(self.fellows.awaited(cx))) {
            self.gauge.expect(node, cx.now);
            sent.push(Output::Peer(node, PeerMessage(Message::Sound(sounding))));
        }
    }

    fn end_sounding(&mut self, waited: Duration, patience: Duration, now: Duration) {
        let (used, window) = (self.out_bytes(), self.window());
        let (is_clear, doubt) = (waited <= CLEAR, MOST_DOUBT.min(patience / 2));
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| !is_clear);
        let has_lasted = self.slow_since.is_some_and(|since| since + DRAINS_IN <= now);
        let window = match is_clear {
            true if used >= window / 4 => window + if now < self.wary_until { window / 4 } else { window },
            false if has_lasted || waited > FULL.max(doubt) => {
                self.wary_until = now + WARY_FOR;
                self.flight.halve();
                used.min(window) / 2
            }
            _ => window,
        };
        self.window_bytes = Some(window.clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES));
        let is_pinched = !is_clear && window <= LEAST_WINDOW_BYTES;
        self.pinched_since = self.pinched_since.or(Some(now)).filter(|_| is_pinched);
        (self.sounded_bytes, self.passed_bytes) = (None, 0);
        self.flight.slow_until =
            if waited <= CLEAR.max(doubt) { now.min(self.flight.slow_until) } else { now + LOST_AFTER };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_run_late_takes_no_queue_for_a_clear_link() {
        let window_after = |waited_ms| {
            let mut uplink = Uplink { sounded_bytes: Some(FIRST_WINDOW_BYTES), ..Uplink::default() };
            uplink.end_sounding(Duration::from_millis(waited_ms), Duration::from_secs(1), Duration::ZERO);
            uplink.window()
        };
        assert_eq!(
            [5, 80, 150].map(window_after),
            [2 * FIRST_WINDOW_BYTES, FIRST_WINDOW_BYTES, FIRST_WINDOW_BYTES / 2]
        );
    }
}
