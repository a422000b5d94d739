//! Keeps former members from reviving a committee that has moved on.
//!
//! A disk that is put back from a block-level image looks to its node like a power cut. Only other nodes can tell it
//! that its committees have since changed their members. So a node with gated replicas asks around, and for its first
//! moments helps no gated members to a quorum. It may know none of the present members, so leaders also tell their
//! committees' former members, and call them again whenever a link breaks. Members that have no leader do so themselves.

pub(crate) mod objections;

use crate::committees::Committees;
use crate::host::{Host, Notice};
use crate::message::Message;
use crate::replica::Replica;
use keelway_format::{Prefix, PublicKey};
use keelway_marks::{mark, rule};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How many nodes each round of questions goes to.
const NODES_ASKED: usize = 8;
/// The gap between rounds just after a start, and between calls to a former member that is down.
const SOON: Duration = Duration::from_millis(500);
const COMMITTEES_PER_MESSAGE: usize = 4096;
/// The most chains that one message sets moving. The rest follow in later rounds.
const CHAINS_PER_MESSAGE: usize = 256;

type Generations = Vec<(Prefix, u64)>;
type Claims = Vec<(Prefix, keelway_raft::Term)>;

/// Of the committees that this node speaks for.
#[derive(Default)]
struct News {
    led: Generations,
    leaderless: Generations,
}

impl News {
    fn send(&self, to: PublicKey, host: &mut Host) {
        send(to, &self.led, true, host);
        send(to, &self.leaderless, false, host);
    }
}

pub(crate) struct Inquiry {
    /// None until the first poll, since a node hears nothing while it recovers.
    ends_at: Option<Duration>,
    ask_at: Duration,
    /// Until then a copy that has lost its leader waits for objections.
    hurries_until: Duration,
    /// When to list the former members again and tell the new ones, and when to tell them all.
    tell_at: Duration,
    round_at: Duration,
    /// What each former member was last told.
    told: BTreeMap<PublicKey, News>,
    /// Those among them whose links have broken since, and when to call them.
    lost: BTreeSet<PublicKey>,
    recall_at: Option<Duration>,
}

impl Inquiry {
    pub fn new(host: &Host) -> Self {
        let now = host.now.elapsed;
        let (told, lost) = Default::default();
        Self {
            ends_at: None,
            ask_at: now,
            hurries_until: now,
            tell_at: now,
            round_at: now,
            told,
            lost,
            recall_at: None,
        }
    }

    /// Another node runs, and will soon have said what it knows.
    pub fn answered(&mut self, host: &Host) {
        self.ends_at = Some(self.end(host).min(host.now.elapsed + host.tuning.inquiry));
    }

    /// A node that holds later data may have been started just before the confirmation, so copies ask once more.
    /// An objection that is not made again meanwhile ends.
    pub fn confirmed(&mut self, committees: &mut Committees, host: &mut Host) {
        let (now, is_first) = (host.now.elapsed, !host.restore.is_restore_confirmed);
        let until = objections_due(host);
        let asks = |copy: &Replica| copy.is_waiting_copy() && (is_first || copy.is_objected_to());
        if !(committees.iter().any(asks) && rule("core.confirmations_ask_again")) {
            return;
        }
        if self.ends_at.is_some() {
            self.ends_at = self.ends_at.max(Some(until));
        }
        self.ask_at = now;
        host.restore.is_inquiring |= is_first;
        committees.visit(|replica| {
            if is_first {
                replica.raft.set_inquiring(now, true);
            }
            replica.end_objection_by(until);
            replica.is_objected_to()
        });
    }

    /// Copies ask nobody while they follow a leader, so those that have just lost one cannot wait for the next round.
    pub fn hurry(&mut self, until: Duration, now: Duration) {
        let next = if now < self.hurries_until { now + SOON } else { now };
        (self.ask_at, self.hurries_until) = (self.ask_at.min(next), until);
    }

    fn end(&mut self, host: &Host) -> Duration {
        *self
            .ends_at
            .get_or_insert(host.now.elapsed + host.tuning.inquiry.max(host.tuning.inquiry_unanswered))
    }

    pub fn deadline(&self) -> Duration {
        self.recall_at.into_iter().fold(self.ask_at.min(self.tell_at), Duration::min)
    }

    pub fn link_broke(&mut self, node: PublicKey, now: Duration) {
        if self.told.contains_key(&node) {
            self.lost.insert(node);
            self.recall_at.get_or_insert(now + SOON);
        }
    }

    pub fn poll(&mut self, committees: &mut Committees, host: &mut Host) {
        let (now, period) = (host.now.elapsed, host.tuning.repair.review_every);
        if self.ask_at <= now {
            if self.ends_at.is_none() && !host.tuning.listen.is_zero() {
                committees.listen_until(now + host.tuning.listen);
            }
            let ends_at = self.end(host);
            if ends_at <= now && std::mem::take(&mut host.restore.is_inquiring) {
                committees.visit(|replica| {
                    replica.raft.set_inquiring(now, false);
                    replica.raft.gated()
                });
            }
            ask_around(committees, host);
            objections::invite(committees, host);
            self.ask_at = if now < ends_at { ends_at.min(now + SOON) } else { now + period };
            if now + SOON < self.hurries_until {
                self.ask_at = self.ask_at.min(now + SOON);
            }
        }
        if self.tell_at <= now {
            let before = std::mem::replace(&mut self.told, former_members(committees, host));
            let is_round = self.round_at <= now;
            for (node, news) in self.told.iter().filter(|(node, _)| is_round || !before.contains_key(node)) {
                news.send(*node, host);
            }
            if is_round {
                self.round_at = now + period;
            }
            self.tell_at = self.round_at;
        } else if host.control.folded.news {
            self.tell_at = self.tell_at.min(now + SOON);
        }
        if self.recall_at.take_if(|at| *at <= now).is_some() {
            for node in std::mem::take(&mut self.lost) {
                self.told.get(&node).into_iter().for_each(|news| news.send(node, host));
            }
        }
    }
}

/// When a node that is asked now has had time to object, even if the first question is lost.
pub(crate) fn objections_due(host: &Host) -> Duration {
    host.now.elapsed + host.tuning.inquiry.min(2 * SOON)
}

/// A vouch makes a copy count at once, so one that is still asking puts off standing.
pub(crate) fn await_objections(replica: &mut Replica, host: &Host) {
    if host.restore.is_inquiring && replica.is_waiting_copy() && rule("core.vouched_copies_await_objections")
    {
        replica.defers_until = replica.defers_until.max(objections_due(host));
    }
}

fn ask_around(committees: &Committees, host: &mut Host) {
    let gated = committees.iter().filter(|replica| replica.raft.gated() && replica.raft.leader().is_none());
    let latest = gated.filter_map(|replica| host.directory.latest(&replica.committee));
    let known: Generations = latest.map(|charter| (charter.committee, charter.generation)).collect();
    if known.is_empty() || !rule("core.gated_members_ask_around") {
        return;
    }
    let others = host.nodes.keys().copied().filter(|node| *node != host.out.me);
    for node in others.sample(&mut host.random, NODES_ASKED) {
        send(node, &known, false, host);
    }
}

fn former_members(committees: &Committees, host: &Host) -> BTreeMap<PublicKey, News> {
    let mut former = BTreeMap::<PublicKey, News>::new();
    for replica in committees.iter().filter(|_| rule("core.former_members_are_told")) {
        let leads = replica.lead.is_some();
        let speaks = leads || (replica.raft.leader().is_none() && rule("core.leaderless_members_tell"));
        let Some(latest) = speaks.then(|| host.directory.latest(&replica.committee)).flatten() else {
            continue;
        };
        let earlier = (0..latest.generation).filter_map(|at| host.directory.charter(&latest.committee, at));
        let mut nodes: BTreeSet<_> =
            earlier.flat_map(|charter| &charter.members).map(|one| one.node).collect();
        nodes.retain(|node| host.nodes.contains_key(node) && latest.everyone().all(|one| one.node != *node));
        for node in nodes {
            let News { led, leaderless } = former.entry(node).or_default();
            if leads { led } else { leaderless }.push((latest.committee, latest.generation));
        }
    }
    former
}

fn send(to: PublicKey, known: &[(Prefix, u64)], leads: bool, host: &mut Host) {
    known
        .chunks(COMMITTEES_PER_MESSAGE)
        .for_each(|part| host.out.send(to, Message::Generations(part.to_vec(), leads)));
}

/// Sends `from` the chains that it lacks, and asks it for those that a replica here lacks, or whose births it has missed.
pub(crate) fn compare(
    from: PublicKey,
    known: &[(Prefix, u64)],
    leads: bool,
    committees: &Committees,
    host: &mut Host,
) {
    let mut chains = 0;
    for (committee, theirs) in known {
        let ours = host.directory.latest(committee).map(|charter| charter.generation);
        if ours > Some(*theirs) {
            mark("core.inquiry_answered");
            host.out.notify(from, Notice::Chain(*committee));
        } else if ours < Some(*theirs)
            && (committees.get(committee).is_some() || committees.has_missed(*committee))
        {
            mark("core.former_member_told");
            if leads {
                host.restore.eras.hear_leader(*committee);
            }
            host.ask_for_part(from, *committee);
        } else {
            continue;
        }
        chains += 1;
        if chains == CHAINS_PER_MESSAGE {
            return;
        }
    }
}
