//! Lets the operators' word stand in for a [clearance](super::cold), where members' folders have been moved.
//!
//! Such a folder may have arrived elsewhere too, so no vouch lifts its gate. But once every member has answered, only
//! the outside word is missing. The member that waits for it then asks those that have arrived, and from then on they
//! take a vouch for that one purpose.

use super::Rounds;
use crate::host::Host;
use keelway_format::{Member, Prefix, PublicKey};
use keelway_marks::rule;
use keelway_member::committees::Committees;
use keelway_member::messages::peer::Message;
use keelway_member::replica::Replica;
use keelway_raft::StartId;
use std::collections::BTreeSet;

/// What the member that waits has heard.
#[derive(Default)]
pub(super) struct Vouches {
    given: BTreeSet<Member>,
    rounds: Rounds,
}

impl Vouches {
    /// Whether most of each half is vouched for, or is not among the gated `starts`. If not, it asks when that is due.
    pub fn suffice(&mut self, starts: &[(Member, StartId)], replica: &mut Replica, host: &mut Host) -> bool {
        let (committee, me) = (replica.committee, replica.seat.member);
        if is_vouched_for(replica, host) {
            self.given.insert(me);
        }
        let unvouched = || starts.iter().filter(|(member, _)| !self.given.contains(member));
        let is_sound = |half: &Vec<Member>| {
            let doubted = unvouched().filter(|(member, _)| half.contains(member)).count();
            half.is_empty() || 2 * doubted < half.len() || !rule("core.most_arrivals_are_vouched_for")
        };
        let config = replica.raft.config();
        if !self.given.is_empty() && is_sound(&config.voters) && is_sound(&config.outgoing) {
            return true;
        }
        let arrived =
            Vec::from_iter(unvouched().filter(|(member, start)| *member != me && start.arrivals() > 0));
        if !arrived.is_empty() && self.rounds.is_due(replica, host.now.elapsed) {
            for (member, start) in arrived {
                host.out.send(member.node, Message::IsVouchedFor(committee, *start));
            }
        }
        false
    }
}

/// Also notes that the question has been put.
fn is_vouched_for(replica: &Replica, host: &mut Host) -> bool {
    let raft = &replica.raft;
    let may_be = raft.has_arrived() && !raft.is_copy() && rule("core.vouches_clear_arrivals");
    may_be && *host.restore.arrivals.entry(replica.committee).or_default()
}

/// Takes the operator's word for this node's replica of `committee`, if a member has asked for it.
pub(crate) fn vouch(committee: &Prefix, host: &mut Host) -> bool {
    host.restore.arrivals.get_mut(committee).map(|is_vouched| *is_vouched = true).is_some()
}

pub(crate) fn answer(
    from: PublicKey,
    committee: Prefix,
    start: StartId,
    committees: &Committees,
    host: &mut Host,
) {
    if let Some(replica) = committees.get(&committee).filter(|_| start == host.start)
        && replica.raft.config().members().any(|member| member.node == from)
        && is_vouched_for(replica, host)
    {
        host.out.send(from, Message::VouchedFor(committee, start));
    }
}

pub(crate) fn hear(
    from: PublicKey,
    committee: Prefix,
    start: StartId,
    committees: &mut Committees,
    host: &mut Host,
) {
    if let Some(ask) = host.restore.asks.get_mut(&committee)
        && let Some((member, _)) =
            ask.starts.iter().find(|(member, asked)| (member.node, *asked) == (from, start))
        && ask.vouches.given.insert(*member)
    {
        committees.touch(&committee);
    }
}
