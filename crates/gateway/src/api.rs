//! What goes into a gateway and what comes out.

use keelway_format::wire::Reply;
use keelway_format::{Directory, NodeInfo, Prefix, PublicKey, Time};
use keelway_peer::{Ask, Session, ToGateway, ToMember};
use std::collections::BTreeMap;
use std::time::Duration;

/// The time, and what the node knows of the network.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// Monotonic, from any origin.
    pub now: Duration,
    /// Only for the trace, and to keep in step with other gateways.
    pub wall: Time,
    pub directory: &'a Directory,
    pub nodes: &'a BTreeMap<PublicKey, NodeInfo>,
}

/// None of these bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// One client connection's open requests.
    pub session_bytes: usize,
    /// All client connections' open requests.
    pub gateway_bytes: usize,
    /// The writes that may be outstanding at a committee until its leader has said how many.
    pub first_credit_bytes: usize,
    /// A write of this size is large. Large writes wait for each other, so that small ones need not.
    pub large_write_bytes: usize,
    /// The large writes that may be out to one committee.
    pub large_out_bytes: usize,
    /// How long a committee may give no answer at all before its requests are declined.
    pub give_up: Duration,
    /// In a network of so many nodes, gateways come in crowds and have links to few members, so they dial sparingly.
    pub crowd_nodes: usize,
}

pub enum Output {
    Reply(Session, Reply),
    Member(PublicKey, ToMember),
    Gateway(PublicKey, ToGateway),
    /// A request for this node's own replica of a committee. Its signatures need no second check.
    Local(Prefix, Ask),
    /// Report this node to [`crate::Gateway::silent`] if it goes silent, until a matching `Unwatch`.
    Watch(PublicKey),
    Unwatch(PublicKey),
    /// This node has sent a live page, and more may be due.
    Expect(PublicKey),
    /// This member owes answers, so even a short silence matters. That may end with an `Answered`.
    Asked(PublicKey, Prefix),
    Answered(PublicKey, Prefix),
}

/// Totals since the gateway started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub busy_answers: u64,
    pub writes_held: u64,
    pub crowd_queries: u64,
    pub relayed_pages: u64,
    pub relays_replaced: u64,
    pub members_left: u64,
    pub requests_resent: u64,
}
