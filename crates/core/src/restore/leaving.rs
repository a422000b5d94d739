//! Makes a move known outside its committee before the leader leaves the joint charter.
//!
//! Until then the outgoing members still take part in every quorum. From then on only the rest of the network can stop
//! their old images. So the charter must be wherever a [cold start](super::cold) would look: in the roster, and with
//! half the [outsiders](super::roll_call) if any earlier log of the committee held the roster.
//!
//! If the roster does not answer, the members that **stay** stand in for it, where they are most of the new ones. A cold
//! start needs every member, so the old members can then return only if most of the present ones are put back.

use super::roll_call::{lost_in_turn, outsiders};
use super::{Rounds, Wait, named};
use crate::Awaited;
use crate::committees::Committees;
use crate::host::Host;
use crate::message::Message;
use crate::replica::Replica;
use crate::roster::readings::FreshRead;
use crate::roster::turnover::in_service;
use keelway_format::{Charter, Handover, Member, Prefix, PublicKey, Time, era_of, first_generation};
use keelway_marks::{mark, rule};
use keelway_raft::Index;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a leader looks again at a charter that the roster lacks.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How long the roster has to record a move, before the members that stay stand in for it.
const RECORD_WITHIN: Duration = Duration::from_secs(3);

/// A leader's work on one joint charter.
pub(crate) struct Leaving {
    generation: u64,
    /// An index at or past the joint entry.
    applied: Index,
    /// A read that shows every list of nodes from before the charter.
    read: Option<FreshRead>,
    kept_by: BTreeSet<PublicKey>,
    rounds: Rounds,
    /// When it may next ask whether the roster has been opened.
    looks_at: Duration,
    stayers_count_from: Duration,
    pub(super) wait: Wait,
}

/// Whether the leader may leave its joint charter, which is certified. If not, it does what that takes.
pub(crate) fn may_leave(replica: &mut Replica, host: &mut Host) -> bool {
    let (committee, generation) = (replica.committee, replica.raft.config().generation);
    if replica.raft.config_at(replica.applied).generation != generation {
        return false;
    }
    let known = host.restore.leaving.remove(&committee).filter(|known| known.generation == generation);
    let mut leaving = known.unwrap_or_else(|| Leaving {
        generation,
        applied: replica.applied,
        read: None,
        kept_by: BTreeSet::new(),
        rounds: Rounds::default(),
        looks_at: Duration::ZERO,
        stayers_count_from: host.now.elapsed + RECORD_WITHIN,
        wait: Wait::new(host.now.elapsed),
    });
    let awaited = leaving.post(replica, host).or_else(|| leaving.tell_outsiders(replica, host));
    let may_leave = awaited.is_none();
    match awaited {
        Some(awaited) => leaving.wait.go_on(awaited, replica, host),
        None => leaving.wait = Wait::new(host.now.elapsed),
    }
    host.restore.leaving.insert(committee, leaving);
    may_leave
}

/// Forgets the work of a replica that no longer leads under a joint charter. Whoever leads after a move that has ended
/// unrecorded goes on posting it.
pub(crate) fn drive(replica: &mut Replica, host: &mut Host) {
    let (leads, generation) = (replica.raft.is_leader(), replica.raft.config().generation);
    if leads && replica.raft.config().is_joint() {
        return;
    }
    host.restore.leaving.remove(&replica.committee);
    let folded = &host.control.folded;
    if leads
        && generation > first_generation(era_of(generation))
        && folded.roster.size > 0
        && !folded.is_posted(replica.committee, generation - 1)
        && !replica.owns(host.directory.network())
        && rule("core.joint_charters_are_read_back")
        && rule("core.ended_moves_are_posted_at_once")
    {
        urge_record(replica, host);
    }
}

/// Has the committee's handovers posted without waiting for a review.
fn urge_record(replica: &mut Replica, host: &mut Host) {
    let (folded, now) = (&mut host.control.folded, host.now.elapsed);
    replica.wake_by(now + LOOK_EVERY);
    folded.readings.urgent.insert(replica.committee);
    // A retired node may have lost its right to write to the roster.
    let serves = |node| {
        folded.roster.nodes.get(&node).is_some_and(|one| one.standing != keelway_roster::Standing::Retired)
    };
    if !serves(host.out.me) && rule("core.retired_leaders_hand_over_their_moves") {
        let voters = replica.raft.config().voters.iter().copied();
        let heard_at = |voter: &_| replica.raft.progress(*voter).map(|progress| progress.heard_at);
        if let Some(heir) = voters.filter(|voter| serves(voter.node)).max_by_key(heard_at) {
            replica.raft.transfer(now, Some(heir));
        }
    }
}

/// The new members of a joint charter that have sat ever since the last move that the roster holds, in the committee
/// or its ancestors. None if it has shrunk since, for copies that are most of the new members may be few of the old.
fn stayers(committee: Prefix, generation: u64, host: &Host) -> Option<Vec<Member>> {
    let directory = &host.directory;
    let mut stayers = directory.charter(&committee, generation)?.members.clone();
    let (size, mut charter) = (stayers.len(), directory.charter(&committee, generation - 1)?);
    while charter.members.len() <= size {
        stayers.retain(|member| charter.members.contains(member));
        let (committee, generation) = (charter.committee, charter.generation);
        let is_settled =
            host.control.folded.is_posted(committee, generation) || !rule("core.stayers_sat_throughout");
        let Some(handover) = directory.handover(&committee, generation).filter(|_| !is_settled) else {
            return Some(stayers);
        };
        let signed = &handover.certificate.statement;
        let before = if charter.is_first() { signed.generation } else { generation - 1 };
        charter = directory.charter(&signed.committee, before)?;
    }
    None
}

impl Leaving {
    /// None once the charter has been read back from the roster. A decree before it would have stopped this replica.
    fn post(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        let is_posted =
            host.control.folded.is_posted(replica.committee, self.generation) && !host.lacks_own_decree();
        let (folded, now) = (&mut host.control.folded, host.now.elapsed);
        if replica.owns(host.directory.network()) || is_posted || !rule("core.joint_charters_are_read_back") {
            return None;
        }
        if folded.roster.size == 0 {
            replica.wake_by(now + LOOK_EVERY);
            if self.looks_at <= now {
                self.looks_at = now + LOOK_EVERY;
                folded.readings.ask();
            }
            return Some(Awaited::Opening);
        }
        urge_record(replica, host);
        let may_stand_in = self.stayers_count_from <= now && rule("core.stayers_stand_in_for_the_roster");
        (!(may_stand_in && self.is_kept_by_stayers(replica, host))).then_some(Awaited::Record)
    }

    /// Whether most of the new members have stayed, and have the joint entry and its certificate on disk. A recovery
    /// goes by the certificate.
    fn is_kept_by_stayers(&mut self, replica: &mut Replica, host: &mut Host) -> bool {
        let (committee, needed) = (replica.committee, replica.raft.config().voters.len() / 2 + 1);
        let stayers = stayers(committee, self.generation, host).unwrap_or_default();
        let holds = |member: &&Member| {
            // A busy member is never level with the leader, so the mark stays where it was first set.
            let has_entry = replica.raft.progress(**member).is_some_and(|one| one.matched >= self.applied);
            (has_entry && self.kept_by.contains(&member.node)) || !rule("core.stayers_hold_the_charter")
        };
        let is_kept = stayers.iter().filter(holds).count() >= needed;
        if !is_kept && stayers.len() >= needed && self.rounds.is_due(replica, host.now.elapsed) {
            let chain = host.chain(&committee);
            for Member { node, .. } in stayers.into_iter().filter(|one| !self.kept_by.contains(&one.node)) {
                host.out.send(node, Message::Keep(committee, self.generation, chain.clone()));
            }
        }
        is_kept
    }

    /// None once half of every list of outsiders that an image of the outgoing members may hold has kept the charter.
    fn tell_outsiders(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        let (committee, network) = (replica.committee, host.directory.network());
        let tells =
            replica.owns(network) || (committee.covers(network) && rule("core.former_roots_tell_outsiders"));
        if !(tells && rule("core.outsiders_keep_joint_charters")) {
            return None;
        }
        let read = *self.read.get_or_insert_with(|| host.control.folded.readings.ask());
        let (folded, outgoing) = (&host.control.folded, &replica.raft.config().outgoing);
        // An image calls the roll only from before the roster was carved out, so a copy from after that has every list.
        let is_past_carving = folded.readings.head.as_ref().is_some_and(|head| {
            committee.is_above(&head.certificate.statement.committee)
                && head.item.size <= folded.roster.size
                && !replica.owns(network)
                && rule("core.former_roots_need_no_read")
        });
        if !(is_past_carving || folded.readings.has_ended(read)) {
            return Some(Awaited::Record);
        }
        let losses = lost_in_turn(self.generation, &folded.roster, &host.directory);
        let mut unkept = outsiders(in_service(&folded.roster), outgoing, &losses[0]);
        unkept.retain(|node| !self.kept_by.contains(node));
        // Only those on a list that falls short hold the move up.
        let mut awaited = BTreeSet::new();
        folded.turnover.each_list(&folded.roster, tenure(replica), |serving| {
            for lost in &losses[..if rule("core.lists_after_decrees_are_told") { losses.len() } else { 1 }] {
                let list = outsiders(serving.iter().copied(), outgoing, lost);
                if 2 * list.intersection(&unkept).count() > list.len() {
                    awaited.extend(list.intersection(&unkept).copied());
                }
            }
        });
        if awaited.is_empty() {
            return None;
        }
        if self.rounds.is_due(replica, host.now.elapsed) {
            let chain = host.chain(&committee);
            unkept.iter().for_each(|node| {
                host.out.send(*node, Message::Keep(committee, self.generation, chain.clone()))
            });
        }
        Some(Awaited::Keepers { among: named(awaited.iter()) })
    }
}

/// Whether the move in which this node left `committee` is missing from its copy of the roster.
pub(super) fn has_left_unrecorded(committee: Prefix, host: &Host) -> bool {
    let (directory, folded) = (&host.directory, &host.control.folded);
    let Some(latest) = directory.latest(&committee) else { return false };
    let earlier = (first_generation(latest.era())..latest.generation)
        .filter_map(|at| directory.charter(&committee, at));
    let last_seat =
        earlier.rev().find(|charter| charter.outgoing.iter().any(|member| member.node == host.out.me));
    last_seat.is_some_and(|joint| !folded.is_posted(committee, joint.generation))
        && folded.roster.size > 0
        && directory.owner(directory.network()).committee != committee
        && rule("core.former_members_await_the_record")
}

/// From the seating of the outgoing members to the joint entry that ends it, or else to the present.
fn tenure(replica: &Replica) -> (Time, Time) {
    let [since, until] = replica.ledger.joints;
    let until = if until == Time(0) { Time(u64::MAX) } else { until };
    (if rule("core.every_list_is_told") { since } else { until }, until)
}

/// The joint charters that this node has been asked to keep, as an outsider or a member that stays.
#[derive(Default)]
pub(crate) struct Keeping {
    /// Each committee's latest, and the update of the index after which it is on disk.
    charters: BTreeMap<Prefix, (u64, u64)>,
    /// The leaders that wait to hear so.
    owed: BTreeSet<(Prefix, PublicKey)>,
}

pub(crate) fn keep(from: PublicKey, committee: Prefix, generation: u64, chain: &[Handover], host: &mut Host) {
    host.learn_from(from, chain);
    let directory = &host.directory;
    let is_concerned = |charter: &Charter| {
        committee.covers(directory.network())
            || charter.members.iter().any(|member| member.node == host.out.me)
    };
    if directory.charter(&committee, generation).is_some_and(is_concerned)
        && directory.era_at(&committee) <= era_of(generation)
    {
        let Keeping { charters, owed } = &mut host.restore.keeping;
        if charters.get(&committee).is_none_or(|(kept, _)| *kept < generation) {
            charters.insert(committee, (generation, host.storage.sync()));
        }
        owed.insert((committee, from));
    }
}

/// Tells the leaders whose charters are on disk by now.
pub(crate) fn answer_leaders(host: &mut Host) {
    let Keeping { charters, owed } = &mut host.restore.keeping;
    let is_kept = |(committee, _): &(Prefix, PublicKey)| {
        charters[committee].1 <= host.storage.synced || !rule("core.charters_are_kept_on_disk")
    };
    for (committee, leader) in owed.extract_if(.., is_kept) {
        mark("core.joint_charter_kept");
        host.out.send(leader, Message::Kept(committee, charters[&committee].0));
    }
}

pub(crate) fn hear_kept(
    from: PublicKey,
    committee: Prefix,
    generation: u64,
    committees: &mut Committees,
    host: &mut Host,
) {
    let leaving = host.restore.leaving.get_mut(&committee).filter(|one| one.generation == generation);
    if leaving.is_some_and(|leaving| leaving.kept_by.insert(from)) {
        committees.touch(&committee);
    }
}
