//! Lets a few changes of policy past the gateway's queues.
//!
//! Urgency comes from the signers' rights, and a gateway does not hold the policy. So it lets each connection put a
//! little before the leader at once, and bars the keys that the leader turns away.

use crate::sessions::Open;
use keelway_marks::rule;
use keelway_peer::{Ask, What, is_long_list, may_be_urgent};

/// A connection gets no further pass while it has this much out on passes.
const CONNECTION_PASS_BYTES: usize = 16 << 10;
/// No long list gets a pass while a node has this much out on passes.
const NODE_PASS_BYTES: usize = 1 << 20;

/// The bytes of the changes that a connection, or a whole gateway, has sent past its own queues.
#[derive(Default)]
pub(crate) struct Passes(usize);

impl Passes {
    /// Whether a connection that has these passes out may have one for `ask`.
    pub fn allow(&self, ask: &Ask, node: &Self) -> bool {
        let What::Write(write) = &ask.what else { return false };
        may_be_urgent(write)
            && ((self.0 < CONNECTION_PASS_BYTES && (node.0 < NODE_PASS_BYTES || !is_long_list(write)))
                || !rule("core.urgency_comes_from_rights"))
    }

    pub fn take(&mut self, ask: &Ask, node: &mut Self) {
        (self.0, node.0) = (self.0 + ask.bytes, node.0 + ask.bytes);
    }

    pub fn give_back(&mut self, open: &Open) {
        self.0 -= if open.has_pass { open.ask.bytes } else { 0 };
    }
}
