//! How much of a sounding's round trip is the fault of readers.
//!
//! Distance, slow peers and the writers' own traffic delay it too. So each round trip is held against that of a bare
//! sounding, which had no reader's bytes before it, or against any shorter one since.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::PublicKey;
use std::collections::BTreeMap;
use std::time::Duration;

/// Bare soundings are at least this far apart.
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// A peer that has not been sounded for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sounding {
    /// By the sender's own clock.
    sent_us: u64,
    pub is_bare: bool,
}

impl Sounding {
    pub fn new(now: Duration, is_bare: bool) -> Self {
        Self { sent_us: now.as_micros() as u64, is_bare }
    }
}

#[derive(Default)]
struct Peer {
    usual: Option<Duration>,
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
        let usual = peer.usual.map_or(took, |usual| usual.min(took));
        peer.usual = Some(if sounding.is_bare { took } else { usual });
        Some(took.saturating_sub(2 * usual))
    }
}
