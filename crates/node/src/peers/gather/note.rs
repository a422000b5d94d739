//! The words about hubs and parcels on a link.

use super::detour::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::PublicKey;

/// What the two ends of a connection say to each other, and not to their cores.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// What the sender seals its parcels with. It is the first note of each end.
    Key(Key),
    /// From a member: the hub to use.
    Use(Option<PublicKey>),
    /// This hub has failed the link.
    Lost(PublicKey),
    Fence(u64),
    Resent {
        parcel: Bytes,
        is_late: bool,
    },
    Confirm(u64),
    /// To a hub.
    Carry(Carriage),
    /// From a hub.
    Carried(Carriage),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Carriage {
    /// The end that is not on this connection.
    pub node: PublicKey,
    /// See [`keelway_core::PeerMessage::can_wait`].
    pub can_wait: bool,
    pub parcel: Bytes,
}
