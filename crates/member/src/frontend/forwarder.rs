//! Passes a follower's gateways' requests to the leader, in paced bundles.
//!
//! It checks and keeps nothing. The leader checks the signatures, this member does so when the batch comes, and the
//! gateways hold the requests until they are answered.

use super::Forward;
use crate::host::Host;
use keelway_flow::Bundle;
use keelway_format::wire::Request;
use keelway_format::{Decline, Member, PublicKey, Refusal, limits};
use keelway_marks::{mark, rule};
use keelway_peer::{Forwarded, OVERHEAD_BYTES, Throttle, request_bytes};
use keelway_raft::Term;
use keelway_roster::Site;
use std::time::Duration;

const FULL_RETRY_MS: u32 = 50;
/// The leader confirms what it has read this many times for each whole credit.
const CONFIRMATIONS: u64 = 8;
/// So many of one creation's tickets go together, though the first has used up the credit.
const TICKETS_PAST_CREDIT: usize = 8;

#[derive(Default)]
pub(super) struct Forwarder {
    bundle: Bundle<(PublicKey, Forwarded)>,
    /// Running totals of bytes: taken, covered by the last mark, and known to have reached the leader.
    taken: u64,
    marked: u64,
    confirmed: u64,
    /// How many of the last requests were tickets, which are of no use without the creation after them.
    tickets: usize,
    /// The least time between two bundles, while the committee is busy.
    pub pace: Option<Duration>,
}

impl Forwarder {
    /// Gateways have gathered their writes already, and send them just after their receipts. So a member in its leader's
    /// site waits half as long, and they make the next batch. From further away, each bundle costs readings of clocks too.
    pub fn hear_pace(&mut self, throttle: Throttle, leader: Option<Member>, host: &mut Host) {
        let site = |node| host.nodes.get(&node).map(|info| Site(&info.site));
        let is_near = || leader.is_some_and(|leader| site(leader.node) == site(host.out.me));
        self.pace = throttle.pace().map(|pace| if is_near() { pace / 2 } else { pace });
        host.link.tick.hear_pace(self.pace, host.now.elapsed);
    }

    /// Returns whether the bundle is full. No more than `credit` bytes are ever on their way to the leader, because
    /// this member's acknowledgements wait behind them, and a link that overflows breaks.
    pub fn push(&mut self, gateway: PublicKey, request: Forwarded, credit: usize) -> Result<bool, Decline> {
        let bytes = request_bytes(&request.request);
        if bytes > limits::WRITE_BYTES + OVERHEAD_BYTES {
            return Err(Decline::Invalid(Refusal::TooLarge));
        }
        let is_ticket = matches!(request.request, Request::Ticket(_));
        let is_owed = self.tickets > 0 && (!is_ticket || self.tickets < TICKETS_PAST_CREDIT);
        if self.taken - self.confirmed >= credit as u64 && !is_owed && rule("core.forwarding_needs_credit") {
            mark("core.forwarder_full");
            return Err(Decline::Busy { retry_ms: FULL_RETRY_MS });
        }
        self.tickets = if is_ticket { self.tickets + 1 } else { 0 };
        self.taken += bytes as u64;
        Ok(self.bundle.push((gateway, request), bytes))
    }

    pub fn take(&mut self, term: Term, pace: Duration, credit: usize, now: Duration) -> Option<Forward> {
        let mut requests: Vec<(PublicKey, Vec<Forwarded>)> = Vec::new();
        for (gateway, request) in self.bundle.take(now, pace)? {
            match requests.last_mut() {
                Some((last, group)) if *last == gateway => group.push(request),
                _ => requests.push((gateway, vec![request])),
            }
        }
        let mark = (self.taken - self.marked >= credit as u64 / CONFIRMATIONS).then_some(self.taken);
        self.marked = mark.unwrap_or(self.marked);
        Some(Forward { term, mark, reading: None, requests })
    }

    pub fn confirm(&mut self, mark: u64) {
        self.confirmed = mark.clamp(self.confirmed, self.taken);
    }

    /// Drops what waits, and takes what was sent for lost.
    pub fn reset(&mut self) {
        *self = Self { bundle: Bundle::default(), marked: self.taken, confirmed: self.taken, ..*self };
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.bundle.deadline()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::wire::Query;
    use keelway_format::{NsId, Ticket, Time};
    use keelway_peer::Session;

    #[test]
    fn what_follows_a_ticket_goes_with_it_and_a_flood_of_tickets_does_not() {
        for (shown, expected) in [(2, 2), (1_000, 8)] {
            let (mut forwarder, key) = (Forwarder::default(), PublicKey([1; 32]));
            let mut takes =
                |request| forwarder.push(key, Forwarded { session: Session(0), request }, 1).is_ok();
            let ticket = || Request::Ticket(Box::new(Ticket::draft(key, Time(0), Time(1))));
            let other = || Request::Query { tag: 1, ns: NsId::default(), token: None, query: Query::Follow };
            assert_eq!((0..shown).filter(|_| takes(ticket())).count(), expected);
            assert!(takes(other()));
            assert!(!takes(ticket()) && !takes(other()));
        }
    }
}
