//! Calls a committee's former members, in case they are back from old images.
//!
//! A [clearance](super::cold) stops such images unless they hold the roster and list no outsider that knows better.
//! They may then know none of the present members. So leaders tell their committees' former members of the latest
//! charter, and call them again whenever a link breaks. Members that have no leader do so themselves.

use crate::host::Host;
use keelway_format::{Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use keelway_member::messages::peer::Message;
use keelway_member::outbox::Notice;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The gap between calls to a former member that is down.
const SOON: Duration = Duration::from_millis(500);
const COMMITTEES_PER_MESSAGE: usize = 4096;
/// The most chains that one message sets moving. The rest follow in later rounds.
const CHAINS_PER_MESSAGE: usize = 256;

type Generations = Vec<(Prefix, u64)>;

pub(crate) struct FormerMembers {
    /// When to list the former members again and tell the new ones, and when to tell them all.
    tell_at: Duration,
    round_at: Duration,
    /// What each former member was last told.
    told: BTreeMap<PublicKey, Generations>,
    /// Those among them whose links have broken since, and when to call them.
    lost: BTreeSet<PublicKey>,
    recall_at: Option<Duration>,
}

impl FormerMembers {
    pub fn new(host: &Host) -> Self {
        let now = host.now.elapsed;
        let (told, lost) = Default::default();
        Self { tell_at: now, round_at: now, told, lost, recall_at: None }
    }

    pub fn deadline(&self) -> Duration {
        self.recall_at.into_iter().fold(self.tell_at, Duration::min)
    }

    pub fn link_broke(&mut self, node: PublicKey, now: Duration) {
        if self.told.contains_key(&node) {
            self.lost.insert(node);
            self.recall_at.get_or_insert(now + SOON);
        }
    }

    pub fn poll(&mut self, committees: &Committees, host: &mut Host) {
        let (now, period) = (host.now.elapsed, host.tuning.repair.review_every);
        if self.tell_at <= now {
            let before = std::mem::replace(&mut self.told, former_members(committees, host));
            let is_round = self.round_at <= now;
            for (node, news) in self.told.iter().filter(|(node, _)| is_round || !before.contains_key(node)) {
                send(*node, news, host);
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
                self.told.get(&node).into_iter().for_each(|news| send(node, news, host));
            }
        }
    }
}

fn former_members(committees: &Committees, host: &Host) -> BTreeMap<PublicKey, Generations> {
    let mut former = BTreeMap::<PublicKey, Generations>::new();
    for replica in committees.iter().filter(|_| rule("core.former_members_are_told")) {
        let leads = replica.lead.is_some();
        let speaks = leads || (replica.raft.leader().is_none() && rule("core.leaderless_members_tell"));
        let Some(latest) = speaks.then(|| host.directory.latest(&replica.committee)).flatten() else {
            continue;
        };
        let earlier = (keelway_format::first_generation(latest.era())..latest.generation)
            .filter_map(|at| host.directory.charter(&latest.committee, at));
        let mut nodes: BTreeSet<_> =
            earlier.flat_map(|charter| &charter.members).map(|one| one.node).collect();
        nodes.retain(|node| host.nodes.contains_key(node) && latest.everyone().all(|one| one.node != *node));
        for node in nodes {
            former.entry(node).or_default().push((latest.committee, latest.generation));
        }
    }
    former
}

fn send(to: PublicKey, known: &[(Prefix, u64)], host: &mut Host) {
    known
        .chunks(COMMITTEES_PER_MESSAGE)
        .for_each(|part| host.out.send(to, Message::Generations(part.to_vec())));
}

/// Sends `from` the chains that it lacks, and asks it for those that a replica here lacks, or whose births it has missed.
pub(crate) fn compare(from: PublicKey, known: &[(Prefix, u64)], committees: &Committees, host: &mut Host) {
    let mut chains = 0;
    for (committee, theirs) in known {
        let ours = host.directory.latest(committee).map(|charter| charter.generation);
        if ours > Some(*theirs) {
            mark("core.caller_is_behind");
            host.out.notify(from, Notice::Chain(*committee));
        } else if ours < Some(*theirs)
            && (committees.get(committee).is_some() || committees.has_missed(*committee))
        {
            mark("core.former_member_told");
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
