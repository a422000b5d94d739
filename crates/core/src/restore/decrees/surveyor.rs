//! Tells the stewards' tools which of this node's committees still work.
//!
//! An idle leader may not have noticed that its followers are gone. So the fellow members are pinged first, and a
//! committee counts as led only if a majority of them have just answered.

use crate::host::Host;
use keelway_format::recovery::{Answer, Seat, Survey};
use keelway_format::{Prefix, PublicKey};
use keelway_marks::rule;
use keelway_member::committees::Committees;
use keelway_member::replica::Replica;
use std::collections::BTreeSet;
use std::time::Duration;

const SEATS_PER_ANSWER: usize = 1024;
/// How long pings have to come back, and how long the result then stands.
const PING_WAIT: Duration = Duration::from_secs(1);
const STANDS_FOR: Duration = Duration::from_secs(2);
/// How long a leader has to find that its members answer pings from new disks, and how long the result then stands.
const DOUBT_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Surveyor {
    pinged_at: Option<Duration>,
    doubted_at: Option<Duration>,
}

impl Surveyor {
    /// This node and the fellow members that have just answered. None while the pings are out.
    fn present(&mut self, committees: &Committees, host: &mut Host) -> Option<BTreeSet<PublicKey>> {
        let now = host.now.elapsed;
        self.pinged_at.take_if(|at| *at + PING_WAIT + STANDS_FOR <= now);
        let since = now - *self.pinged_at.get_or_insert(now);
        if since < PING_WAIT {
            host.member.link.liveness.call_roll(committees.colleagues(), now, &mut host.member.out);
        }
        let is_recent = |(_, ms): &(_, u64)| Duration::from_millis(*ms) <= since + PING_WAIT;
        let answered =
            host.link.liveness.answered_ms_ago(now).into_iter().filter(is_recent).map(|(node, _)| node);
        let present = BTreeSet::from_iter(answered.chain([host.out.me]));
        (since >= PING_WAIT || committees.colleagues().all(|node| present.contains(&node))).then_some(present)
    }

    pub fn survey(&mut self, from: Prefix, committees: &Committees, host: &mut Host) -> Answer {
        let Some(present) = self.present(committees, host) else { return Answer::Wait };
        let seat = |replica: &Replica| {
            let (status, has_leader) =
                (replica.status(host.restore.awaited(&replica.committee), host), is_led(replica, &present));
            let is_certified = host.directory.charter(&replica.committee, status.generation).is_some();
            Seat {
                committee: replica.committee,
                member: replica.seat.member,
                generation: status.generation,
                last_index: status.last_index,
                unsettled_entries: status.unsettled_entries,
                is_gated: status.gated,
                is_copy: status.copied,
                has_arrived: status.arrived,
                is_pinned: replica.ledger.pinned,
                has_leader,
                leads: has_leader
                    && status.leads
                    && replica.raft.base_at(replica.applied).term == status.term,
                incoming: if is_certified { Vec::new() } else { replica.raft.config().voters.clone() },
            }
        };
        let mut replicas = committees.from(from);
        Answer::Survey(Box::new(Survey {
            disk: committees.disk,
            start: host.start.0,
            eras: host.directory.decrees().map(|known| known.decree.era).collect(),
            rotations: host.control.folded.roster.admissions.recoveries.rotations.clone(),
            is_disk_full: host.is_nearly_full(),
            seats: replicas.by_ref().take(SEATS_PER_ANSWER).map(seat).collect(),
            next: replicas.next().map(|replica| replica.committee),
        }))
    }

    /// Digests of narrow ranges would let anybody list a node's namespaces. So there are none of a committee that works.
    pub fn bar_to_holdings(
        &mut self,
        prefix: Prefix,
        keeps: &[Prefix],
        committees: &mut Committees,
        host: &mut Host,
    ) -> Option<Answer> {
        let keeps = keelway_format::PrefixMap::from_iter(keeps.iter().map(|keep| (*keep, ())));
        let is_kept = |one: &Prefix| {
            keeps.covering(*one.ids().start()).any(|(keep, ())| keep.bit_len() <= one.bit_len())
        };
        let overlaps = |one: &&Replica| {
            if one.committee.is_above(&prefix) {
                // One that has yet to apply the carve-out, or is empty, cannot tell whose the namespaces are.
                !one.carved.has(&prefix) && host.directory.latest(&prefix).is_none()
            } else {
                (one.committee == prefix || prefix.is_above(&one.committee)) && !is_kept(&one.committee)
            }
        };
        let doubtful =
            Vec::from_iter(committees.iter().filter(|one| one.raft.leader().is_some()).filter(overlaps));
        if doubtful.is_empty() {
            return None;
        }
        let Some(present) = self.present(committees, host) else { return Some(Answer::Wait) };
        let working = doubtful.into_iter().find(|one| is_led(one, &present))?.committee;
        let now = host.now.elapsed;
        self.doubted_at.take_if(|at| *at + 2 * DOUBT_WAIT <= now);
        if now < *self.doubted_at.get_or_insert(now) + DOUBT_WAIT {
            let replica = committees.touch(&working).expect("it was listed");
            replica.raft.verify_quorum(now);
            // A learner hears no election, so it may follow a node that has long stepped down.
            if rule("core.surveyed_followers_ask_their_leader") {
                replica.remind_leader(now);
            }
            return Some(Answer::Wait);
        }
        Some(Answer::Refused(format!(
            "committee {working} has a leader and a majority, so it needs no recovery"
        )))
    }
}

fn is_led(replica: &Replica, present: &BTreeSet<PublicKey>) -> bool {
    replica.raft.leader().is_some_and(|leader| present.contains(&leader.node))
        && replica.raft.config().has_quorum(|voter| (present.contains(&voter.node), true))
}
