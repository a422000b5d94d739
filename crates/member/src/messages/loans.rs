//! What a leader and a member say about the room that an app has left under its ticket.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::PublicKey;

/// An amount of what a ticket limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Use {
    pub namespaces: u64,
    pub bytes: u64,
}

/// Asks a member to set room aside for an app.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LoanRequest {
    pub app: PublicKey,
    /// What the member's count, with all its loans, may come to.
    pub(crate) limit: Use,
    /// The least that is of any use, and the most.
    pub needed: Use,
    pub wanted: Use,
    /// By the leader's monotonic clock. The loan runs from then.
    pub(crate) asked_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LoanAnswer {
    Lent(Use),
    /// Other loans take up the room, and may lapse.
    Later,
    /// The member's count leaves only this much.
    Full(Use),
}
