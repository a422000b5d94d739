//! How much one key may write.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, time::Duration};

/// So many writes, or bytes of payload, in a period. A key that has rested may use the whole amount at once, and
/// regains it evenly over the period. Neither field may be 0.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    pub amount: u64,
    pub per_ms: u64,
}

impl Rate {
    pub(crate) fn describe(self, unit: &str, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let period = humantime::format_duration(Duration::from_millis(self.per_ms));
        write!(f, "limit each key to {} {unit} in {period}", self.amount)
    }
}
