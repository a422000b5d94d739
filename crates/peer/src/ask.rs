//! A client's request inside the network.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::limits::LEAST_ENTRY_BYTES;
use keelway_format::wire::{Query, Request, Tag};
use keelway_format::{Hashed, NsId, PublicKey, Signers, Token};
use keelway_marks::rule;
use std::sync::Arc;
use std::time::Duration;

/// What a request costs in memory beyond its payload.
pub const OVERHEAD_BYTES: usize = 512;

/// A client's socket, or one request on an HTTP connection. No two connections of one start share a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Session(pub u64);

impl Session {
    /// Sessions above this number are the node's own, which may fetch any namespace's policy entries.
    pub const FIRST_OWN: u64 = 1 << 63;

    /// These bits tell apart the sessions of one connection.
    const REQUEST_BITS: u64 = (1 << 62) - (1 << 44);

    /// The `nth` session of the same connection.
    pub fn nth(self, nth: u64) -> Self {
        Self(self.connection().0 | nth << Self::REQUEST_BITS.trailing_zeros() & Self::REQUEST_BITS)
    }

    /// The same for all sessions of one connection. Floods are slowed by this.
    pub fn connection(self) -> Self {
        Self(self.0 & !Self::REQUEST_BITS)
    }

    pub fn is_own(self) -> bool {
        self.0 >= Self::FIRST_OWN
    }
}

/// A client, and the way that its answers go. The order groups the answers that travel together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asker {
    /// The follower that forwarded the request and will answer it. None if the gateway sent it here itself.
    pub via: Option<PublicKey>,
    pub gateway: PublicKey,
    pub session: Session,
}

impl Asker {
    pub fn direct(gateway: PublicKey, session: Session) -> Self {
        Self { via: None, gateway, session }
    }
}

/// A request whose signatures hold.
#[derive(Clone)]
pub struct Ask {
    pub asker: Asker,
    pub tag: Tag,
    /// What it counts for in a bounded queue.
    pub bytes: usize,
    /// When it came to this node, or left its gateway for a leader on the same node.
    pub came_at: Duration,
    /// False if its gateway has left its signature to the leader.
    pub is_checked: bool,
    pub what: What,
}

#[derive(Clone)]
pub enum What {
    Write(Arc<Hashed>),
    Query(Arc<Question>),
}

pub struct Question {
    pub ns: NsId,
    pub token: Option<Token>,
    pub query: Query,
}

impl Ask {
    pub fn ns(&self) -> NsId {
        match &self.what {
            What::Write(write) => write.body.ns,
            What::Query(question) => question.ns,
        }
    }

    pub fn request(&self) -> Request {
        let tag = self.tag;
        match &self.what {
            What::Write(write) => Request::Write { tag, write: write.write.clone() },
            What::Query(asked) => {
                Request::Query { tag, ns: asked.ns, token: asked.token, query: asked.query }
            }
        }
    }
}

/// What a request counts for in a bounded queue.
pub fn request_bytes(request: &Request) -> usize {
    let Request::Write { write, .. } = request else { return OVERHEAD_BYTES };
    OVERHEAD_BYTES
        + match (&write.signers, write.payload()) {
            (Signers::Key(..), Some(_)) if let entries @ 2.. = write.body.action.entries() as usize => {
                (write.body.action.payload_bytes() + entries * size_of::<u32>())
                    .max(entries * LEAST_ENTRY_BYTES)
            }
            (Signers::Key(..), Some(payload)) => payload.len(),
            (_, Some(payload)) if !rule("core.signatures_take_room") => payload.len(),
            _ => write.memory_bytes(),
        }
}
