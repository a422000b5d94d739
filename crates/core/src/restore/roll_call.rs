//! Clears a log that holds the roster, by asking the nodes outside its committee.
//!
//! A log's **outsiders** are the nodes that it lists, less its members and those that are retired or lost. More than
//! half of them must say that they know of nothing which the log lacks. Half of them [keep](super::leaving) each joint
//! charter before a move ends, so that majority has a node which would know.

use super::{Rounds, named};
use crate::Awaited;
use crate::control::roster::turnover::in_service;
use crate::host::Host;
use keelway_format::{Certified, Directory, DiskId, Head, Member, Prefix, PublicKey, Statement, era_of};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use keelway_member::messages::cold::RollCall;
use keelway_member::messages::peer::Message;
use keelway_member::replica::{Replica, proven};
use keelway_roster::Roster;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The outsiders among the nodes `in_service`, for a log with these members. Each has its latest key in `roster`.
pub(super) fn outsiders(
    in_service: impl Iterator<Item = PublicKey>,
    members: &[Member],
    lost: &BTreeSet<PublicKey>,
    roster: &Roster,
) -> BTreeSet<PublicKey> {
    let node_of = |key| node_of(key, roster);
    let mut nodes = BTreeSet::from_iter(in_service.filter(|node| !lost.contains(node)).map(node_of));
    let seated = members.iter().filter(|_| rule("core.members_are_no_outsiders"));
    seated.for_each(|member| _ = nodes.remove(&node_of(member.node)));
    nodes
}

/// The key by which an outsider is counted, whichever of its keys it runs under.
pub(super) fn node_of(key: PublicKey, roster: &Roster) -> PublicKey {
    if rule("core.outsiders_keys_are_one_node") { roster.node_of(key) } else { key }
}

/// The peers under which `nodes` may be running. A former key is one only for a short while after its last seat.
pub(super) fn keys_of(is_asked: impl Fn(&PublicKey) -> bool, roster: &Roster, host: &Host) -> Vec<PublicKey> {
    let keys = roster.nodes.keys().copied().filter(|key| is_asked(&node_of(*key, roster)));
    keys.filter(|key| is_asked(key) || host.is_peer(key)).collect()
}

/// The roster as the log has it. The node's copy may lack the latest entries, and cannot be read on without the quorum
/// that is in question.
pub(super) fn roster_of(replica: &Replica, host: &Host) -> Arc<Roster> {
    let folded = &host.control.folded;
    match rule("core.outsiders_are_those_of_the_log") {
        true => {
            folded.readings.as_of_log(&folded.roster, &replica.unapplied_entries(host.directory.network()))
        }
        false => folded.roster.clone(),
    }
}

pub(super) fn question(Replica { committee, raft, .. }: &Replica, token: u64) -> RollCall {
    let (generation, last_index) = (raft.config().generation, raft.last_index());
    let last_term = raft.term_at(last_index).unwrap_or(0);
    RollCall { committee: *committee, token, generation, last_term, last_index }
}

/// The nodes that a log of this generation takes for lost: at the start of its era, and after each decree in `roster`.
///
/// A decree that the node merely holds does not count. An image can learn of one from after a move, which told nobody
/// on its account.
pub(super) fn lost_in_turn(
    generation: u64,
    roster: &Roster,
    directory: &Directory,
) -> Vec<BTreeSet<PublicKey>> {
    let own = era_of(generation);
    let later = roster.admissions.recoveries.eras.iter().copied();
    let later = later.filter(|era| *era > own && rule("core.lost_nodes_are_no_outsiders"));
    let mut lost = BTreeSet::new();
    Vec::from_iter([own].into_iter().chain(later).map(|era| {
        lost.extend(directory.decree(era).into_iter().flat_map(|proven| &proven.decree.lost));
        lost.clone()
    }))
}

/// The nodes that a later decree has named lost, and that a committee of its era has since seated.
fn returned(generation: u64, directory: &Directory) -> BTreeSet<PublicKey> {
    let later = directory.charters().filter(|charter| charter.era() > era_of(generation));
    let seats = later.flat_map(|charter| charter.everyone().map(|member| (charter.era(), member.node)));
    let was_lost = |(era, node): &(_, PublicKey)| {
        directory.decree(*era).is_some_and(|proven| proven.decree.lost.contains(node))
            && rule("core.returned_nodes_are_outsiders")
    };
    seats.filter(was_lost).map(|(_, node)| node).collect()
}

pub(crate) struct Call {
    question: RollCall,
    roster: Arc<Roster>,
    /// A joint charter has a list for each half, since it may never have been committed.
    lists: Vec<BTreeSet<PublicKey>>,
    /// The outsiders that have yet to answer from their listed disks.
    silent: BTreeSet<PublicKey>,
    /// Those among them that have answered from other disks. Only their listed disks could make them count.
    on_new_disks: BTreeSet<PublicKey>,
    rounds: Rounds,
    /// With no outsider to ask, it leaves this long for a leader to call its former members.
    listens_until: Duration,
}

impl Call {
    pub fn new(replica: &Replica, host: &mut Host) -> Self {
        let (config, roster, now) = (replica.raft.config(), roster_of(replica, host), host.now.elapsed);
        let halves = [&config.voters, &config.outgoing].into_iter().filter(|half| !half.is_empty());
        let lost = lost_in_turn(config.generation, &roster, &host.directory).pop().unwrap_or_default();
        // No move has told the list with those that are back, so it can only be called beside the other.
        let gone = &lost - &returned(config.generation, &host.directory);
        let lists = halves
            .flat_map(|half| [&lost, &gone].map(|lost| outsiders(in_service(&roster), half, lost, &roster)));
        let lists = Vec::from_iter(BTreeSet::from_iter(lists));
        let listens = lists.iter().any(BTreeSet::is_empty) && rule("core.logs_without_outsiders_listen");
        let question = question(replica, host.out.token());
        // Retired and lost nodes do not count, but they too may hold a proof.
        let is_other = |node: &&PublicKey| !lists.iter().any(|list| list.contains(node));
        for node in host.member.nodes.keys().filter(is_other) {
            host.member.out.send(*node, Message::RollCall(question));
        }
        Self {
            question,
            roster,
            silent: lists.iter().flatten().copied().collect(),
            lists,
            on_new_disks: BTreeSet::new(),
            rounds: Rounds::default(),
            listens_until: if listens { now + host.tuning.listen } else { now },
        }
    }

    /// Asks those that have not answered, if that is due. None once the call has passed.
    pub fn awaited(&mut self, replica: &mut Replica, host: &mut Host) -> Option<Awaited> {
        let lacking = |list: &BTreeSet<PublicKey>| {
            let needed = if rule("core.roll_calls_need_a_majority") { list.len() / 2 + 1 } else { 1 };
            let present = list.iter().filter(|node| !self.silent.contains(node)).count();
            needed.min(list.len()).saturating_sub(present)
        };
        let more = self.lists.iter().map(lacking).max().filter(|_| rule("core.the_roll_is_called"));
        if let Some(more @ 1..) = more {
            if self.rounds.is_due(replica, host.now.elapsed) {
                for node in keys_of(|node| self.silent.contains(node), &self.roster, host) {
                    host.admit_listed(&self.roster.nodes[&node].info);
                    host.out.send(node, Message::RollCall(self.question));
                }
            }
            let may_come =
                |node: &&PublicKey| self.silent.contains(node) && !self.on_new_disks.contains(node);
            let may_pass =
                self.lists.iter().all(|list| list.iter().filter(may_come).count() >= lacking(list));
            return Some(match may_pass {
                true => Awaited::Outsiders { more, among: named(self.silent.iter().filter(may_come)) },
                false => Awaited::Vouching { on_new_disks: named(self.on_new_disks.iter()) },
            });
        }
        (host.now.elapsed < self.listens_until).then(|| {
            replica.wake_by(self.listens_until);
            Awaited::Listening
        })
    }
}

/// Sends `present`, or else this node's proof of something that the caller's log lacks.
pub(crate) fn answer(from: PublicKey, call: RollCall, present: Message, host: &mut Host) {
    let (directory, committee) = (&host.directory, call.committee);
    // The caller is sent the decree as any peer is.
    if directory.era_at(&committee) > era_of(call.generation) {
        return;
    }
    let is_later = |signed: &Statement| {
        (signed.committee, signed.era()) == (committee, era_of(call.generation))
            && !proven(signed).is_reached(call.generation, call.last_term, call.last_index)
            && !keelway_member::has_leapt(signed.term, call.last_term)
    };
    let moved =
        directory.latest(&committee).and_then(|latest| directory.handover(&committee, latest.generation));
    let later = moved
        .into_iter()
        .chain(directory.births_under(committee))
        .find(|one| is_later(&one.certificate.statement));
    let head = host.control.folded.readings.head.as_ref().filter(|_| rule("core.later_roster_entries_veto"));
    let answer = match (later, head.filter(|head| is_later(&head.certificate.statement))) {
        (Some(handover), _) => Message::Chain(host.chain(&handover.item.committee)),
        (None, Some(head)) => Message::RosterHead(Box::new(head.clone())),
        (None, None) => present,
    };
    host.oblige(from, answer);
}

pub(crate) fn hear_present(
    (from, disk): (PublicKey, DiskId),
    (committee, token): (Prefix, u64),
    committees: &mut Committees,
    host: &mut Host,
) {
    let call = host.restore.asks.get_mut(&committee).and_then(|ask| ask.call.as_mut());
    let Some(call) = call.filter(|call| call.question.token == token) else { return };
    let is_listed = |node: &PublicKey| {
        call.roster.nodes[node].info.disk == disk || !rule("core.outsiders_answer_from_listed_disks")
    };
    let from = node_of(from, &call.roster);
    let is_news = match call.silent.get(&from).map(is_listed) {
        Some(true) => {
            call.on_new_disks.remove(&from);
            call.silent.remove(&from)
        }
        Some(false) => call.on_new_disks.insert(from),
        None => false,
    };
    if is_news {
        committees.touch(&committee);
    }
}

pub(crate) fn hear_head(head: &Certified<Head>, committees: &mut Committees, host: &Host) {
    let signed = &head.certificate.statement;
    if host.restore.asks.contains_key(&signed.committee)
        && host.directory.verify_item(head).is_ok()
        && let Some(replica) = committees.touch(&signed.committee)
    {
        mark("core.roll_call_vetoed_by_a_head");
        replica.heed(signed, host.now.elapsed);
    }
}
