//! What a source sends with the entries of a catch-up, so that the member need not take its word for them.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Entry, NsId};
pub(crate) use keelway_store::End;

/// Why a source lacks the first entries of a namespace.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Leave {
    pub ns: NsId,
    /// The policy entries that trim, set a retention or say who owns the namespace, in order.
    pub entries: Vec<Entry>,
    /// Of the entries that the source still has.
    pub bytes: u64,
}
