//! What a committee that holds the roster, or once did, says to the nodes outside it.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::Prefix;
use keelway_raft::{Index, Term};

/// Do you know of anything that this log lacks? If not, the answer is `Present`, and otherwise it is the proof.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RollCall {
    pub committee: Prefix,
    pub token: u64,
    pub generation: u64,
    pub last_term: Term,
    pub last_index: Index,
}
