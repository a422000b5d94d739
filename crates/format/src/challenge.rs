//! How a reader proves its key to a committee that is unsure of the time.
//!
//! Such a committee cannot tell whether a token has expired, and a reader signs no date on a node's word. So the
//! leader draws a number that is too large to be a date, and takes a token with that very number as its expiry.
//! Nobody knew the number before, so the token is fresh whatever the time is. Any other such token is worthless.

use crate::ids::Time;
use crate::outcome::Decline;
use borsh::{BorshDeserialize, BorshSerialize};

/// The lowest challenge. A reader that knows none signs this one, and is told the right one.
pub const FIRST: Time = Time(1 << 52);

/// The answer to a token that may have expired. It is a `Busy`, which every client knows, with a wait of its own.
pub const WANTED: Decline = Decline::Busy { retry_ms: 251 };

const PERIOD_MS: u64 = 600_000;

/// Whether a token's expiry is a challenge, and not a date.
pub fn is_challenge(expires: Time) -> bool {
    expires >= FIRST
}

/// A challenge that JavaScript holds exactly.
pub fn from_random(bits: u64) -> Time {
    FIRST.plus_ms(bits % FIRST.0)
}

/// A challenge holds until the earliest or the latest that it may be passes a multiple of 10 minutes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Period([u64; 2]);

impl Period {
    pub fn of(earliest: Time, latest: Time) -> Self {
        Self([earliest, latest].map(|time| time.0 / PERIOD_MS))
    }
}
