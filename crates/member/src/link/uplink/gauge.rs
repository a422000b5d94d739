//! How much of a sounding's round trip is the fault of readers.
//!
//! Distance, slow peers and the writers' own traffic delay it too. So each round trip is held against that of a bare
//! sounding, which had no reader's bytes before it, or against any shorter one since. Other nodes' readers can delay a bare
//! one as well. So it raises the usual no higher than the shortest round trip since the delay began.

use super::CLEAR;
use super::Sounding;
use keelway_format::PublicKey;
use keelway_marks::rule;
use std::collections::BTreeMap;
use std::time::Duration;

/// Bare soundings are at least this far apart.
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// The first round trip may have met a stall, and no later one would show that, since readers fill whatever delay passes
/// for usual. So it counts as this long at most. A path that is over twice as long must prove it with a shut window.
const MOST_FIRST_TRIP: Duration = Duration::from_millis(150);
/// A peer that has not been sounded for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Peer {
    usual: Option<Duration>,
    /// The shortest round trip since the last that was bare or had not waited.
    least_slow: Option<Duration>,
    sounded_at: Duration,
    renew_at: Duration,
}

#[derive(Default)]
pub(super) struct Gauge(BTreeMap<PublicKey, Peer>);

impl Gauge {
    /// Whether to send these peers a bare sounding now. One is measured again only if its figure `is_doubted`.
    pub fn renews(
        &mut self,
        peers: impl Iterator<Item = PublicKey>,
        is_doubted: bool,
        now: Duration,
    ) -> bool {
        let mut is_due = false;
        for node in peers {
            let peer = self.0.entry(node).or_default();
            if peer.renew_at <= now && (is_doubted || peer.usual.is_none()) {
                (peer.sounded_at, peer.renew_at, is_due) = (now, now + RENEW_EVERY, true);
            }
        }
        if is_due {
            self.0.retain(|_, peer| now < peer.sounded_at + FORGET_AFTER);
        }
        is_due
    }

    pub fn expect(&mut self, node: PublicKey, now: Duration) {
        self.0.entry(node).or_default().sounded_at = now;
    }

    /// How much longer the answer took than twice the usual, which allows for a long path's jitter.
    /// None if `from` was not sounded.
    pub fn measure(&mut self, from: PublicKey, sounding: Sounding, now: Duration) -> Option<Duration> {
        let (peer, took) =
            (self.0.get_mut(&from)?, now.checked_sub(Duration::from_micros(sounding.sent_us))?);
        let most = if rule("core.first_soundings_are_bounded") { MOST_FIRST_TRIP } else { took };
        let usual = took.min(peer.usual.unwrap_or(most));
        let waited = took.saturating_sub(2 * usual);
        let least = peer.least_slow.map_or(took, |least| least.min(took));
        peer.usual = Some(if sounding.is_bare && peer.usual.is_some() { least } else { usual });
        peer.least_slow = (!sounding.is_bare && waited > CLEAR).then_some(least);
        Some(waited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bare_sounding_that_met_a_queue_raises_the_usual_only_to_the_least_of_late() {
        let (mut gauge, peer, mut now) = (Gauge::default(), PublicKey([1; 32]), Duration::ZERO);
        gauge.expect(peer, now);
        let trips = [(1, true), (300, false), (40, false), (400, true), (400, false)];
        let waits = trips.map(|(took_ms, is_bare)| {
            let sounding = Sounding::new(now, is_bare);
            now += Duration::from_millis(took_ms);
            gauge.measure(peer, sounding, now).unwrap().as_millis()
        });
        assert_eq!(waits[4], 400 - 2 * 40);
    }
}
