//! Makes a move known outside its committee before the leader leaves the joint charter.
//!
//! Until then the outgoing members still take part in every quorum. From then on only the rest of the network can stop
//! their old images. So the charter must be wherever a [cold start](super::cold) would look: in the roster, and with
//! half the [outsiders](super::roll_call) if any earlier log of the committee held the roster.

use super::roll_call::{keys_of, lost_in_turn, node_of, outsiders};
use super::{Rounds, Wait, named};
use crate::Awaited;
use crate::control::roster::readings::FreshRead;
use crate::control::roster::turnover::in_service;
use crate::host::Host;
use keelway_format::{Handover, Prefix, PublicKey, Time, era_of};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use keelway_member::messages::peer::Message;
use keelway_member::replica::Replica;
use keelway_member::steering::Urgency;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a leader looks again at a charter that the roster lacks.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A leader's work on one joint charter.
pub(crate) struct Leaving {
    generation: u64,
    /// A read that shows every list of nodes from before the charter.
    read: Option<FreshRead>,
    /// A read that shows whether the roster lists this node, if its copy does not.
    own_listing: Option<FreshRead>,
    kept_by: BTreeSet<PublicKey>,
    rounds: Rounds,
    /// When it may next ask whether the roster has been opened.
    looks_at: Duration,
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
        read: None,
        own_listing: None,
        kept_by: BTreeSet::new(),
        rounds: Rounds::default(),
        looks_at: Duration::ZERO,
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

/// Forgets the work of a replica that no longer leads under a joint charter.
pub(crate) fn drive(replica: &Replica, host: &mut Host) {
    if !(replica.raft.is_leader() && replica.raft.config().is_joint()) {
        host.restore.leaving.remove(&replica.committee);
    }
}

impl Leaving {
    /// None once the charter has been read back from the roster. A decree before it would have stopped this replica.
    fn post(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        let is_posted =
            host.control.folded.is_posted(replica.committee, self.generation) && !host.lacks_own_decree();
        let (folded, now) = (&mut host.control.folded, host.member.now.elapsed);
        if replica.owns(host.member.directory.network())
            || is_posted
            || !rule("core.joint_charters_are_read_back")
        {
            return None;
        }
        replica.wake_by(now + LOOK_EVERY);
        if folded.roster.size == 0 {
            if self.looks_at <= now {
                self.looks_at = now + LOOK_EVERY;
                folded.readings.ask();
            }
            return Some(Awaited::Opening);
        }
        folded.readings.urgent.insert(replica.committee);
        // A copy may be older than this node's own key.
        if !folded.roster.nodes.contains_key(&host.member.out.me) && rule("core.unlisted_leaders_read_again")
        {
            let read = *self.own_listing.get_or_insert_with(|| folded.readings.ask());
            if !folded.readings.has_ended(read) {
                return Some(Awaited::Record);
            }
        }
        // A retired node may have lost its right to write to the roster.
        let serves = |node| {
            folded
                .roster
                .nodes
                .get(&node)
                .is_some_and(|one| one.standing != keelway_roster::Standing::Retired)
        };
        if !serves(host.member.out.me) && rule("core.retired_leaders_hand_over_their_moves") {
            let voters = replica.raft.config().voters.iter().copied();
            let heard_at = |voter: &_| replica.raft.progress(*voter).map(|progress| progress.heard_at);
            if let Some(heir) = voters.filter(|voter| serves(voter.node)).max_by_key(heard_at)
                && replica.may_hand_over(Urgency::Unfit, now)
            {
                replica.raft.transfer(now, Some(heir));
            }
        }
        Some(Awaited::Record)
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
        if !folded.readings.has_ended(read) {
            return Some(Awaited::Record);
        }
        let losses = lost_in_turn(self.generation, &folded.roster, &host.directory);
        let mut unkept = outsiders(in_service(&folded.roster), outgoing, &losses[0], &folded.roster);
        self.kept_by.iter().for_each(|key| _ = unkept.remove(&node_of(*key, &folded.roster)));
        // Only those on a list that falls short hold the move up.
        let mut awaited = BTreeSet::new();
        folded.turnover.each_list(&folded.roster, tenure(replica), |serving| {
            for lost in &losses[..if rule("core.lists_after_decrees_are_told") { losses.len() } else { 1 }] {
                let list = outsiders(serving.iter().copied(), outgoing, lost, &folded.roster);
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
            for node in keys_of(|node| unkept.contains(node), &host.control.folded.roster, host) {
                host.out.send(node, Message::Keep(committee, self.generation, chain.clone()));
            }
        }
        Some(Awaited::Keepers { among: named(awaited.iter()) })
    }
}

/// From the seating of the outgoing members to the joint entry that ends it, or else to the present.
fn tenure(replica: &Replica) -> (Time, Time) {
    let [since, until] = replica.ledger.joints;
    let until = if until == Time(0) { Time(u64::MAX) } else { until };
    (if rule("core.every_list_is_told") { since } else { until }, until)
}

/// The joint charters that this node has been asked to keep as an outsider.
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
    if committee.covers(directory.network())
        && directory.charter(&committee, generation).is_some()
        && directory.era_at(&committee) <= era_of(generation)
    {
        let Keeping { charters, owed } = &mut host.restore.keeping;
        if charters.get(&committee).is_none_or(|(kept, _)| *kept < generation) {
            charters.insert(committee, (generation, host.member.storage.sync()));
        }
        owed.insert((committee, from));
    }
}

/// Tells the leaders whose charters are on disk by now.
pub(crate) fn answer_leaders(host: &mut Host) {
    let Keeping { charters, owed } = &mut host.restore.keeping;
    let is_kept = |(committee, _): &(Prefix, PublicKey)| {
        charters[committee].1 <= host.member.storage.synced || !rule("core.charters_are_kept_on_disk")
    };
    for (committee, leader) in owed.extract_if(.., is_kept) {
        mark("core.joint_charter_kept");
        host.member.out.send(leader, Message::Kept(committee, charters[&committee].0));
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
