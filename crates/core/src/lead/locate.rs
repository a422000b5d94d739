//! Tells a client who orders a namespace, with the handovers that prove it.
//!
//! New members sign batches before their charter is on record, and a client that gets such a certificate
//! asks for the chain. So the answer waits for the record, or the client would take its node for a liar.

use super::{BUSY_RETRY_MS, Lead};
use crate::host::{Asker, Host};
use crate::replica::Replica;
use keelway_format::wire::{Location, Query, Reply, Tag};
use keelway_format::{Certified, Decline, Head, Seq};
use keelway_marks::{mark, rule};

const MAX_WAITING: usize = 65_536;

pub(super) struct Locating {
    pub asker: Asker,
    tag: Tag,
    query: Query,
    size: Seq,
    /// That of the batch which took the query, and so of any certificate that came before it.
    generation: u64,
}

impl Lead {
    pub(super) fn locate(
        &mut self,
        (asker, tag, query): (Asker, Tag, Query),
        head: &Certified<Head>,
        replica: &Replica,
        host: &mut Host,
    ) {
        if self.locating.len() >= MAX_WAITING {
            return host.out.decline(asker, tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
        }
        let (size, generation) = (head.item.size, head.certificate.statement.generation);
        self.locating.push_back(Locating { asker, tag, query, size, generation });
        self.answer_locating(replica, host);
    }

    pub(super) fn answer_locating(&mut self, replica: &Replica, host: &mut Host) {
        while let Some(&Locating { asker, tag, query, size, generation }) = self.locating.front() {
            if host.directory.charter(&replica.committee, generation).is_none()
                && rule("core.locations_wait_for_their_charter")
            {
                return mark("core.location_waits");
            }
            self.locating.pop_front();
            let chain = match query {
                Query::LocateAfter(known) => host.chain_after(&replica.committee, known),
                _ => host.chain(&replica.committee),
            };
            let voters = replica.raft.config().all_voters();
            let members = voters.filter_map(|member| host.nodes.get(&member.node)).cloned().collect();
            let location = Box::new(Location { chain, leader: host.out.me, members, size });
            host.out.answer(asker, Reply::Located { tag, location });
        }
    }
}
