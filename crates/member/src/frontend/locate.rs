//! Tells a client who orders a namespace, with the handovers that prove it.
//!
//! New members sign batches before their charter is on record, and a client that gets such a certificate
//! asks for the chain. So the answer waits for the record, or the client would take its node for a liar.

use crate::host::{Host, Recipient};
use keelway_format::wire::{Location, Query, Reply};
use keelway_format::{Certified, Head, Member, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_raft::Config;
use std::collections::VecDeque;

const MAX_WAITING: usize = 65_536;
/// Each answer is a copy of the chain, which nobody is charged for until the poll is over. The last three quarters of
/// this are for each connection's first.
const BYTES_PER_POLL: usize = 16 << 20;

struct Locating {
    to: Recipient,
    query: Query,
    size: Seq,
    /// That of the batch which took the query, and so of any certificate that came before it.
    generation: u64,
}

#[derive(Default)]
pub(super) struct Locator(VecDeque<Locating>);

impl Locator {
    pub fn push(&mut self, to: Recipient, query: Query, head: &Certified<Head>, host: &mut Host) {
        if self.0.len() >= MAX_WAITING {
            return host.out.answer_busy(to);
        }
        let (size, generation) = (head.item.size, head.certificate.statement.generation);
        self.0.push_back(Locating { to, query, size, generation });
    }

    pub fn answer(&mut self, leader: PublicKey, config: &Config<Member>, host: &mut Host) {
        while let Some(&Locating { to, query, size, generation }) = self.0.front() {
            if host.directory.charter(&to.committee, generation).is_none()
                && rule("core.locations_wait_for_their_charter")
            {
                return mark("core.location_waits");
            }
            self.0.pop_front();
            let favours = &mut host.link.favours;
            let is_first = favours.located_for.insert((to.gateway, to.session.connection()));
            let room = if is_first { BYTES_PER_POLL } else { BYTES_PER_POLL / 4 };
            if favours.located_bytes >= room && rule("core.a_poll_makes_few_locations") {
                host.out.answer_busy(to);
                continue;
            }
            let chain = match query {
                Query::LocateAfter(known) => host.chain_after(&to.committee, known),
                _ => host.chain(&to.committee),
            };
            let members =
                config.all_voters().filter_map(|member| host.nodes.get(&member.node)).cloned().collect();
            let location = Box::new(Location { chain, leader, members, size });
            host.link.favours.located_bytes += borsh::object_length(&location).expect("it has a length");
            host.out.answer(to, Reply::Located { tag: to.tag, location });
        }
    }
}
