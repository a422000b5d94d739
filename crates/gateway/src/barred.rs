//! The keys that leaders have lately turned away, whose further writes go on at a trickle.
//!
//! A gateway's view may be stale, and a revoked key's retry may be of a write that was saved. So it
//! never answers for the leader: some writes go on, and the rest are told that the node is busy.
//! A key's settings and revocations are barred apart from its other writes, so an owner that is over
//! its quota can still make them.

use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{Decline, NotYet, NsId, PublicKey, Refusal, Signers, Verdict, Write};
use keelway_marks::{mark, rule};
use std::time::Duration;

/// For each key and namespace.
const TRICKLE: Rate = Rate::new(10, 16);
/// A write counts once more for each this many bytes.
const TRICKLE_BYTES: usize = 32 << 10;
/// A key that is over its rate goes on at twice that, so some of its writes are saved. This many in a row lift its bar.
const SAVES_WITHIN_RATE: u32 = 8;
/// All are forgotten after this long, or when there are this many. A flood is known again in a round trip.
const MEMORY: Duration = Duration::from_secs(10);
const KEYS: usize = 4096;

/// A namespace, a key, and whether the bar is for that key's settings and revocations.
type Filed = (NsId, PublicKey, bool);

fn filed(write: &Write, key: PublicKey) -> Filed {
    (write.body.ns, key, keelway_log::guard(&write.body.action).is_some())
}

struct Bar {
    budget: Budget,
    /// Whether a saved write proves nothing, since it can only be a duplicate.
    is_for_ever: bool,
    rate: Rate,
    /// How many writes can be saved in a row before one lifts it.
    saves_left: u32,
}

#[derive(Default)]
pub(crate) struct Barred {
    /// A bit for each value of a key's first two bytes, so that other keys cost no look-up. Empty at rest.
    sieve: Vec<u64>,
    bars: HashMap<Filed, Bar>,
    since: Duration,
}

fn bit(key: &PublicKey) -> (usize, u64) {
    let bits = usize::from(u16::from_le_bytes([key.0[0], key.0[1]]));
    (bits / 64, 1 << (bits % 64))
}

impl Barred {
    /// Where the write's bar is filed, if it may have one.
    fn sift(&self, write: &Write) -> Option<Filed> {
        if self.sieve.is_empty() {
            return None;
        }
        let Signers::Key(key, _) = &write.signers else { return None };
        let (word, mask) = bit(key);
        (self.sieve[word] & mask != 0).then(|| filed(write, *key))
    }

    /// Whether to go on with a write, whose signature need not be checked yet.
    pub fn admits(&mut self, write: &Write, now: Duration) -> bool {
        let Some(filed) = self.sift(write) else { return true };
        self.age(now);
        let Some(Bar { budget, rate, .. }) = self.bars.get_mut(&filed) else { return true };
        if budget.is_spent(*rate, now) {
            return !rule("core.barred_keys_trickle");
        }
        budget.spend_many(1 + (write.encoded_len() / TRICKLE_BYTES) as u32, *rate, now);
        true
    }

    /// Takes note of a verdict. Returns whether it bars a new key. `write` is None if the verdict may be
    /// for another.
    pub fn judged(&mut self, write: Option<&Write>, verdict: Verdict, now: Duration) -> bool {
        match verdict {
            Verdict::Saved(_) => {
                if let Some(filed) = write.and_then(|write| self.sift(write))
                    && let Some(bar) = self.bars.get_mut(&filed).filter(|bar| !bar.is_for_ever)
                {
                    match bar.saves_left.checked_sub(1) {
                        Some(left) => bar.saves_left = left,
                        None => _ = self.bars.remove(&filed),
                    }
                }
                false
            }
            Verdict::Refused(Refusal::Revoked { .. }) => self.bar(write, true, now),
            Verdict::Refused(Refusal::IssuerRevoked { .. }) => self.bar(write, false, now),
            Verdict::Refused(_) => false,
        }
    }

    /// Takes note of a decline. Returns whether it bars a new key.
    pub fn declined(&mut self, write: Option<&Write>, why: Decline, now: Duration) -> bool {
        use NotYet::{
            Blocked, NoTicket, NotEntitled, NotWriter, OverQuota, OverRate, OverSize, TicketLapsed,
        };
        if let Decline::NotYet(OverRate { retry_ms }) = why {
            self.bar(write, false, now);
            if let Some(bar) =
                write.and_then(|write| self.sift(write)).and_then(|filed| self.bars.get_mut(&filed))
            {
                let per_s = 2000 / retry_ms.clamp(1, 100);
                (bar.rate, bar.saves_left) = (Rate::new(per_s, 16 + per_s / 2), SAVES_WITHIN_RATE);
            }
            // The key is no stranger, and its connection may carry many others.
            return false;
        }
        matches!(
            why,
            Decline::NotYet(
                NotWriter | NotEntitled | NoTicket | TicketLapsed | OverQuota | Blocked | OverSize { .. }
            )
        ) && self.bar(write, false, now)
    }

    fn bar(&mut self, write: Option<&Write>, is_for_ever: bool, now: Duration) -> bool {
        // With no one key to bar, each such write counts against its connection.
        let Some(write @ Write { signers: Signers::Key(key, _), .. }) = write else { return true };
        self.age(now);
        if self.sieve.is_empty() {
            (self.sieve, self.since) = (vec![0; (1 << 16) / 64], now);
        }
        let (word, mask) = bit(key);
        self.sieve[word] |= mask;
        let known = self.bars.len();
        let bar = self.bars.entry(filed(write, *key));
        bar.or_insert(Bar { budget: Budget::default(), is_for_ever, rate: TRICKLE, saves_left: 0 })
            .is_for_ever |= is_for_ever;
        mark("core.key_barred");
        self.bars.len() > known
    }

    fn age(&mut self, now: Duration) {
        if now >= self.since + MEMORY || self.bars.len() >= KEYS {
            *self = Self::default();
        }
    }
}
