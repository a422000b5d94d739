//! Where work waits in this node, for its operator.

use super::Node;
use keelway_flow::{Stage, Trace};
use keelway_member::lead::Lead;
use keelway_member::replica::Replica;

/// What waits now, by the name of its queue.
pub struct Depths {
    pub bytes: [(&'static str, usize); 4],
    pub batches: [(&'static str, usize); 2],
}

impl Node {
    /// The waits since the node started.
    pub fn trace(&self) -> Trace {
        let mut trace = self.host.out.trace.clone();
        trace.add(self.edge.gateway.trace());
        trace.of(Stage::MemberPage).add(&self.host.link.uplink.waits);
        trace
    }

    pub fn depths(&self) -> Depths {
        let leads = || self.committees.iter().filter_map(|replica| replica.lead.as_deref());
        Depths {
            bytes: [
                ("gateway", self.edge.gateway.open_bytes()),
                ("gateway_check", self.edge.intake.queue.bytes()),
                ("leader_check", self.intake.queue.bytes()),
                ("leader_queue", leads().map(Lead::queued_bytes).sum()),
            ],
            batches: [
                ("member_check", self.committees.iter().map(Replica::unchecked_batches).sum()),
                ("leader_flight", leads().map(Lead::batches_in_flight).sum()),
            ],
        }
    }
}
