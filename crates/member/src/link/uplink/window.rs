//! How many of readers' bytes may be unacknowledged at once.
//!
//! A busy processor, a stall and a long path delay acknowledgements just as a full link does. Holding readers back helps
//! only against the last, so a delay has to pass four tests before the window stays small:
//!
//! - **It is long.** Until the link has proved full, the window holds [`AMPLE`] of what has lately been acknowledged.
//!   A link that carries [`WIDE_BYTES`] in that time keeps that much, unless a trip takes twice as long.
//! - **It stands.** Each gateway counts with its quickest answer of a round, and a slow round lasts [`STANDS_FOR`].
//! - **It is shared.** A round is as quick as the quicker half of its gateways.
//! - **It yields.** If a quarter of the bytes take as long, the delay is excused for a time. If they take far less than
//!   a quarter, it has passed by itself. Either way the window is given back.

use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_BYTES: usize = 256 << 10;
pub(super) const LEAST_BYTES: usize = 32 << 10;
/// How long bytes may queue on the link.
const QUEUE: Duration = Duration::from_millis(50);
/// After a quick round the window is at least so many times what was out. The most leaves room for a spike.
const GROWTH: (f64, f64) = (1.25, 4.0);
const AMPLE: Duration = Duration::from_millis(300);
/// On a link of 24 MB/s long trips mostly come from stalls, which a trial cannot tell from a queue.
const WIDE_BYTES: usize = 7 << 20;
/// The rate is measured over this long, and falls by at most an eighth each time, so it outlasts a failover.
const RATE_PERIOD: Duration = Duration::from_millis(300);
/// A link that has proved full is taken to be thin for this long.
const THIN_FOR: Duration = Duration::from_secs(4);
const LONGEST_REST: Duration = Duration::from_millis(700);
const SHORTEST_ROUND: Duration = Duration::from_millis(20);
const STANDS_FOR: Duration = Duration::from_millis(200);
/// The first rounds may have met a queue or a stall. A longer path than this is excused as any other delay is.
const MOST_USUAL: Duration = Duration::from_millis(50);
/// On a thin link a delay must stay for this long to be excused. The writers' backlog takes the room that a cut leaves,
/// and each excuse for it would let readers make the next one longer.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);
/// How long an excuse lasts. It doubles each time that the delay fails to yield again.
const FIRST_EXCUSE: Duration = Duration::from_secs(2);
const EXCUSED_TRIPS: u32 = 8;
const LONGEST_EXCUSE: Duration = Duration::from_secs(64);

/// One acknowledgement.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Trip {
    pub took: Duration,
    /// All that was unacknowledged when its bytes had been sent.
    pub out_bytes: usize,
    /// What it acknowledges.
    pub bytes: usize,
}

/// It counts only what was sent after it began, and so under the present window.
#[derive(Default)]
struct Round {
    began: Duration,
    quickest: BTreeMap<PublicKey, Trip>,
    /// How many of those are quick enough.
    quick: usize,
    most_gateways: usize,
    /// What has been acknowledged quickly, whenever it was sent.
    quick_bytes: usize,
}

pub(super) struct Window {
    bytes: usize,
    /// What is acknowledged in [`AMPLE`], and what has been since the rate was last measured.
    ample_bytes: usize,
    period: (Duration, usize),
    thin_until: Duration,
    round: Round,
    /// What the last round took, and the least that any has.
    pub last: Duration,
    usual: Duration,
    /// The slow round for which the window has been cut, and its size before, until the effect is known.
    trial: Option<(Trip, usize)>,
    /// A round trip that is not the readers' doing, and until when that is believed.
    excuse: Option<(Duration, Duration)>,
    excuse_lasts: Duration,
    /// When a cut first failed to shorten the trips on a thin link, if no round has been quick since.
    stayed_since: Option<Duration>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            ample_bytes: 0,
            period: (Duration::ZERO, 0),
            thin_until: Duration::ZERO,
            round: Round::default(),
            last: Duration::ZERO,
            usual: MOST_USUAL,
            trial: None,
            excuse: None,
            stayed_since: None,
            excuse_lasts: FIRST_EXCUSE,
        }
    }
}

impl Window {
    pub fn bytes(&self) -> usize {
        if self.trial.is_some() { self.bytes } else { self.bytes.max(self.ample_bytes) }
    }

    /// So many bytes have been acknowledged.
    pub fn carried(&mut self, bytes: usize, now: Duration) {
        self.period.1 += bytes;
        let (span, bytes) = (now - self.period.0, self.period.1);
        if span >= RATE_PERIOD {
            let ample_bytes = (bytes as f64 * AMPLE.div_duration_f64(span)) as usize;
            if ample_bytes >= WIDE_BYTES {
                self.thin_until = Duration::ZERO;
            }
            let may_be_wide = self.thin_until <= now && rule("core.windows_start_ample");
            self.ample_bytes = if may_be_wide { ample_bytes.max(self.ample_bytes * 7 / 8) } else { 0 };
            self.period = (now, 0);
        }
    }

    /// How long readers must rest after so many bytes took so long. A page that takes most of a thin link's window
    /// has held writes up for all that time, and they get as long to catch up, or half as long after a small one.
    pub fn rest_after(&self, bytes: usize, took: Duration, now: Duration) -> Duration {
        let has_held_up =
            bytes > (2 * LEAST_BYTES).max(self.bytes() / 2) && took > self.limit() && now < self.thin_until;
        let rest = if bytes > FIRST_BYTES { took } else { took / 2 };
        if has_held_up { rest.min(LONGEST_REST) } else { Duration::ZERO }
    }

    /// So many gateways now owe acknowledgements.
    pub fn used(&mut self, gateways: usize) {
        self.round.most_gateways = self.round.most_gateways.max(gateways);
    }

    /// How much longer the last round took than twice the usual, which allows for a long path's jitter.
    pub fn queue(&self) -> Duration {
        self.last.saturating_sub(2 * self.floor())
    }

    /// Takes an acknowledgement, while so many gateways owe more. Returns whether it ends a round.
    pub fn acknowledged(&mut self, from: PublicKey, trip: Trip, owing: usize, now: Duration) -> bool {
        let (limit, round) = (self.limit(), &mut self.round);
        round.quick_bytes += if trip.took <= limit { trip.bytes } else { 0 };
        if now < round.began + trip.took {
            return false;
        }
        let known = round.quickest.get(&from).copied();
        round.quick += usize::from(trip.took <= limit && known.is_none_or(|known| known.took > limit));
        round.quickest.insert(from, known.map_or(trip, |known| known.min(trip)));
        let gateways = round.most_gateways.min(round.quickest.len() + owing).max(round.quickest.len());
        let half = if rule("core.windows_heed_most_gateways") { gateways.div_ceil(2) } else { 1 };
        let lasts = if round.quick >= half { SHORTEST_ROUND } else { STANDS_FOR };
        if round.quickest.len() < half || now < round.began + lasts {
            return false;
        }
        let round = std::mem::replace(round, Round { began: now, ..Round::default() });
        let mut trips = Vec::from_iter(round.quickest.into_values());
        self.end_round(*trips.select_nth_unstable(half - 1).1, round.quick_bytes, now);
        true
    }

    /// A round trip with no queue.
    fn floor(&self) -> Duration {
        self.excuse.map_or(self.usual, |(took, _)| took.max(self.usual))
    }

    /// The longest round trip that is quick enough.
    fn limit(&self) -> Duration {
        self.floor() * 5 / 4 + QUEUE
    }

    fn end_round(&mut self, trip @ Trip { took, out_bytes, .. }: Trip, quick_bytes: usize, now: Duration) {
        (self.last, self.usual) = (took, self.usual.min(took));
        // A long delay varies, so an excuse goes by its longer trips, unless the link has proved thin.
        let is_thin = now < self.thin_until;
        let lowered = |was: Duration| if is_thin || took < was / 2 { was.min(took) } else { was };
        self.excuse = self.excuse.filter(|(_, until)| now < *until).map(|(was, until)| (lowered(was), until));
        let is_quick = took <= self.limit();
        let is_decided = |(before, _): &mut (Trip, usize)| {
            is_quick || out_bytes <= before.out_bytes / 2 || self.bytes == LEAST_BYTES
        };
        if let Some((before, bytes)) = self.trial.take_if(is_decided) {
            let as_a_queue = before.took.mul_f64(out_bytes as f64 / before.out_bytes as f64);
            // One large page cannot be cut, and its own time on a thin link is no distance.
            let is_tested = out_bytes <= FIRST_BYTES.max(before.out_bytes / 2);
            let has_stayed =
                is_tested && took > before.took * 3 / 5 && rule("core.delays_that_stay_are_excused");
            let may_be_backlog = has_stayed
                && is_thin
                && now < *self.stayed_since.get_or_insert(now) + BACKLOG_LASTS
                && rule("core.writers_backlog_is_no_excuse");
            if may_be_backlog {
                self.thin_until = now + THIN_FOR;
            } else if has_stayed {
                mark("core.delay_excused");
                let excused = if is_thin { took } else { took.max(before.took) };
                self.excuse = Some((excused, now + self.excuse_lasts.max(EXCUSED_TRIPS * took)));
                self.excuse_lasts = LONGEST_EXCUSE.min(2 * self.excuse_lasts);
            } else if took >= as_a_queue / 2 {
                (self.excuse_lasts, self.thin_until, self.ample_bytes) = (FIRST_EXCUSE, now + THIN_FOR, 0);
            }
            // On a thin link the writers' own bytes fill the room that readers have left, and look like any other delay.
            if self.thin_until <= now {
                self.bytes = bytes;
            }
            if has_stayed {
                return;
            }
        }
        let is_wide = self.ample_bytes >= WIDE_BYTES && took <= 2 * AMPLE;
        if is_quick {
            self.stayed_since = None;
            let growth = self.limit().div_duration_f64(took).clamp(GROWTH.0, GROWTH.1);
            // A small page can pass ranges that fill the link, since they take another connection.
            self.bytes = self.bytes.max((out_bytes.min(quick_bytes) as f64 * growth) as usize);
        } else if self.trial.is_some() || (out_bytes > self.ample_bytes * 7 / 8 && !is_wide) {
            let bytes = self.bytes();
            self.trial.get_or_insert((trip, bytes));
            self.bytes = LEAST_BYTES.max(bytes.min(out_bytes) / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The windows of a minute in which readers always have more, and a round trip takes `took` with so many bytes out.
    fn windows(took: impl Fn(usize, Duration) -> Duration) -> Vec<(Duration, usize)> {
        let (mut window, mut now, mut all) = (Window::default(), Duration::ZERO, Vec::new());
        while now < Duration::from_secs(60) {
            let out_bytes = window.bytes().min(8 << 20);
            let took = took(out_bytes, now);
            now += took;
            window.used(1);
            window.carried(out_bytes, now);
            window.acknowledged(PublicKey([1; 32]), Trip { took, out_bytes, bytes: out_bytes }, 0, now);
            all.push((now, window.bytes()));
        }
        all
    }

    #[test]
    fn a_delay_that_readers_do_not_cause_costs_them_a_round_and_seldom() {
        let (ms, s) = (Duration::from_millis, Duration::from_secs);
        for delay in [80, 300, 900].map(ms) {
            let all = windows(|_, now| if now < s(1) { ms(1) } else { delay });
            let late = Vec::from_iter(all.iter().filter(|(at, _)| *at > s(1)).map(|(_, bytes)| *bytes));
            assert!(late.iter().all(|bytes| *bytes >= 2 << 20), "{delay:?}");
            assert!(late.iter().filter(|bytes| **bytes < 8 << 20).count() < late.len() / 8, "{delay:?}");
        }
    }

    #[test]
    fn a_thin_link_is_kept_full_with_a_short_queue_whatever_a_stall_has_shown() {
        let (ms, s) = (Duration::from_millis, Duration::from_secs);
        for (bytes_per_ms, stall_until) in [(2_000, 0), (2_000, 3), (20_000, 0), (20_000, 3)] {
            let queue = |bytes: usize| ms((bytes / bytes_per_ms) as u64);
            let all = windows(|bytes, now| queue(bytes).max(ms(if now < s(stall_until) { 400 } else { 10 })));
            let mut late = all.iter().filter(|(at, _)| *at > s(15));
            assert!(late.all(|(_, bytes)| (ms(10)..ms(200)).contains(&queue(*bytes))), "{all:?}");
        }
    }
}
