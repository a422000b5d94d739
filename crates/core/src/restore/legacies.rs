//! Lets a cold quorum count a seat whose node has restarted under a new key.
//!
//! The member that has heard all the others asks that node what the seat has left. The seat is [cleared](super::cold)
//! once the member's log reaches that, and the node sends any entries that it lacks.

use super::{Rounds, named, roll_call};
use crate::Awaited;
use crate::host::Host;
use keelway_format::{DiskId, Member, Prefix, PublicKey, era_of};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use keelway_member::messages::cold::RollCall;
use keelway_member::messages::peer::Message;
use keelway_member::replica::Replica;
use keelway_raft::{Legacy, Outline, Standing, StartId};
use keelway_roster::version::V0_7;

/// Tells a replica that has no leader which of its voters have had their keys replaced.
pub(super) fn note_replaced(replica: &mut Replica, host: &Host) {
    if replica.raft.leader().is_none() && host.version() >= V0_7 && rule("core.heirs_stand_in") {
        let roster = roll_call::roster_of(replica, host);
        let replaced = replica.raft.config().all_voters().filter(|voter| roster.heir(voter.node).is_some());
        let replaced = replaced.collect();
        replica.raft.set_replaced(host.now.elapsed, replaced);
    }
}

/// The dormant seats that one clearance has yet to hear about.
pub(super) struct Legacies {
    token: u64,
    /// Each with every later key of its node. The last may have yet to start.
    unheard: Vec<(Member, Vec<PublicKey>)>,
    rounds: Rounds,
}

impl Legacies {
    pub fn new(starts: &[(Member, StartId)], replica: &Replica, host: &mut Host) -> Self {
        let roster = roll_call::roster_of(replica, host);
        let dormant = starts.iter().filter(|(_, start)| *start == Standing::DORMANT.start);
        let unheard = dormant.map(|(seat, _)| (*seat, roster.heirs(seat.node).collect())).collect();
        Self { token: host.out.token(), unheard, rounds: Rounds::default() }
    }

    /// Asks their nodes, if that is due. None once the log has reached all that they have left.
    pub fn awaited(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        if self.unheard.is_empty() {
            return None;
        }
        if self.rounds.is_due(replica, host.now.elapsed) {
            let (roster, call) =
                (roll_call::roster_of(replica, host), roll_call::question(replica, self.token));
            let heirs = self.unheard.iter().flat_map(|(_, heirs)| heirs);
            for heir in heirs.filter_map(|heir| roster.nodes.get(heir)) {
                host.admit_listed(&heir.info);
                host.out.send(heir.info.key, Message::WhatIsLeft(call, replica.raft.outline()));
            }
        }
        Some(Awaited::NewKeys { among: named(self.unheard.iter().filter_map(|(_, heirs)| heirs.last())) })
    }
}

/// Says what this node holds of the committee, or else sends its proof of something that the caller's log lacks.
pub(crate) fn answer(
    from: PublicKey,
    call: RollCall,
    outline: &Outline,
    committees: &Committees,
    host: &mut Host,
) {
    let replica = committees.get(&call.committee).filter(|one| one.seat.era() == era_of(call.generation));
    let mut legacy = replica.map(|one| one.raft.legacy(outline)).unwrap_or_default();
    if !replica.is_some_and(|one| one.raft.config().all_voters().any(|voter| voter.node == from)) {
        legacy.entries.clear();
    }
    let left = Message::Left(call.committee, call.token, committees.disk, Box::new(legacy));
    roll_call::answer(from, call, left, host);
}

pub(crate) fn hear(
    (from, disk): (PublicKey, DiskId),
    (committee, token): (Prefix, u64),
    legacy: Legacy<Member>,
    committees: &mut Committees,
    host: &mut Host,
) {
    let Host { restore, member, .. } = host;
    let asked = restore.asks.get_mut(&committee).map(|ask| &mut ask.legacies);
    let is_its = |(seat, heirs): &(Member, Vec<PublicKey>)| {
        heirs.contains(&from) && (seat.disk == disk || !rule("core.heirs_answer_from_their_seats_disks"))
    };
    if let Some(Legacies { unheard, .. }) = asked.filter(|asked| asked.token == token)
        && unheard.iter().any(is_its)
        && committees.touch(&committee).is_some_and(|replica| replica.inherit(legacy, member))
    {
        mark("core.dormant_seat_cleared");
        unheard.retain(|one| !is_its(one));
    }
}
