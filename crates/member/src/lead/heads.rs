//! Sends the members the certificates that they store with their [heads](crate::heads).
//!
//! They go together, a few times a second, and a certificate is left out if later ones cover all that it does. So one
//! busy namespace costs a member ten certificates a second, however many batches it fills. At a lull they go in one
//! message with the notice of the last commit, so that a member stores both together.

use crate::host::Host;
use crate::replica::Replica;
use foldhash::HashMap;
use keelway_format::{Certificate, NsId};
use keelway_marks::rule;
use std::sync::Arc;
use std::time::Duration;

const SEND_EVERY: Duration = Duration::from_millis(100);

/// A head that members store. One that was only restated replaces no other, since not every member has asked for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Due {
    pub ns: NsId,
    pub has_grown: bool,
}

#[derive(Default)]
pub(super) struct Unsent {
    latest: HashMap<Due, Arc<Certificate>>,
    send_at: Option<Duration>,
}

impl Unsent {
    pub fn add(&mut self, heads: Vec<Due>, certificate: &Arc<Certificate>, now: Duration) {
        for due in heads {
            self.latest.insert(due, certificate.clone());
            self.send_at.get_or_insert(now + SEND_EVERY);
        }
    }

    pub fn send(&mut self, replica: &mut Replica, host: &mut Host) {
        let Some(at) = self.send_at else { return };
        // A leader that is handing over may have no later chance.
        let is_lull = replica.raft.has_told_all_commits() && rule("core.heads_share_the_commits_flush");
        if host.now.elapsed < at && replica.raft.can_propose() && !is_lull {
            return replica.due_by(at);
        }
        let mut certificates = Vec::from_iter(std::mem::take(self).latest.into_values());
        certificates.sort_unstable_by_key(|certificate| certificate.statement.index);
        certificates.dedup_by_key(|certificate| certificate.statement.index);
        let others = replica.raft.config().members().filter(|member| *member != replica.seat.member);
        for member in Vec::from_iter(others.filter(|_| rule("core.every_member_gets_certificates"))) {
            replica.send_heads(member, certificates.clone(), host);
        }
    }
}
