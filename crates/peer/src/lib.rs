//! What gateways and committee members say to each other.
//!
//! A gateway sends its clients' requests to any member of the committee that owns the namespace. That member
//! answers them, whether or not it leads. The driver authenticates the sender of each message, and delivers one
//! sender's messages in order or reports that the link broke. Nothing else about a message is trusted.

mod ask;
mod changes;
mod message;
mod packing;
mod shares;

pub use ask::{Ask, Asker, OVERHEAD_BYTES, Question, Session, What, request_bytes};
pub use changes::{is_long_list, is_revocation, may_be_urgent};
pub use message::{
    Forwarded, NAMESPACES_PER_SEEK, NAMESPACES_PER_WATCH, Outlook, Part, Reader, Terms, Throttle, ToGateway,
    ToMember,
};
pub use packing::{Packer, Unpacker};
pub use shares::{CLAIM_EVERY, Claim, LEAST_PART_DIVISOR, SHARED_NAMESPACES, Share};
