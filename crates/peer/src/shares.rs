//! How the gateways of an overloaded namespace split its credit, so that its writes wait about alike at all of them.
//!
//! A gateway that holds writes back makes a [`Claim`], and the leader answers all gateways with one [`Share`]. Both wait
//! for version 13 of the network.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::NsId;
use std::time::Duration;

/// How often a gateway claims while it holds writes back, and how often a leader then works the shares out.
pub const CLAIM_EVERY: Duration = Duration::from_millis(100);
/// The most namespaces that a gateway claims for at one committee, and that a committee has shares for.
pub const SHARED_NAMESPACES: usize = 4;
/// A namespace is shared only if it has at least a committee's writes over this.
pub const LEAST_PART_DIVISOR: usize = 8;
/// A longer answer time gains a gateway nothing.
const LONGEST_TRIP_US: u32 = 2_000_000;

/// A namespace's writes at one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub ns: NsId,
    /// Of all that have no answer, whether they have left, wait for credit or wait for their checks.
    pub open_bytes: u32,
    /// How long its writes have lately taken from leaving to their answers.
    pub trip_us: u32,
}

impl Claim {
    /// A far gateway needs more bytes outstanding for the same rate.
    pub fn trip_us(&self) -> u32 {
        self.trip_us.clamp(1, LONGEST_TRIP_US)
    }
}

/// What each gateway may have outstanding of one namespace's writes, in place of its credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub ns: NsId,
    /// Each gateway sends at the rate that would empty it in this time, which is therefore about every write's wait.
    pub wait_us: u32,
    /// Any gateway may have this much, so a light one does not wait behind another's flood.
    pub least_bytes: u32,
    /// This bounds a burst that the leader has yet to hear of.
    pub most_bytes: u32,
}

impl Share {
    /// The bytes that a gateway with this claim may have outstanding.
    pub fn window(&self, claim: &Claim) -> usize {
        let due = u64::from(claim.open_bytes) * u64::from(claim.trip_us()) / u64::from(self.wait_us.max(1));
        due.min(self.most_bytes.into()).max(self.least_bytes.into()) as usize
    }
}
