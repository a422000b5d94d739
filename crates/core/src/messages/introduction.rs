//! What two nodes say when one does not know the other's key.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Handover, NodeInfo, Prefix, Reach};

/// What a node says to one that does not know its key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    pub(crate) info: NodeInfo,
    /// One that the sender sits on, with the receiver if it can.
    pub(crate) committee: Prefix,
    pub(crate) chain: Vec<Handover>,
    /// The latest charters that the sender knows of its committees with the receiver.
    pub(crate) shared: Vec<Reach>,
}

/// The answer to an [`Introduction`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rebuff {
    /// The introduction's committee, and how far the receiver had come on the way to it.
    pub(crate) reached: (Prefix, Reach),
    /// For a retired node, handovers that it has missed.
    pub(crate) missed: Vec<Handover>,
    /// Whether the receiver has shut the sender out as retired.
    pub(crate) is_retired: bool,
}

impl Introduction {
    /// The longest encoding, and that of its answer. Anybody can send one.
    pub const MAX_BYTES: usize = 128 << 10;
}
