//! Keeps what a former member holds until the present members show that they have it.
//!
//! A handover proves that its members once held the data. A node that was away hears of it later, when they may have
//! lost their disks, and its own copy may be the last. So it asks for each namespace's head as a client would, and
//! forgets the committee only once a majority has certified them all.

use super::decrees::Task;
use crate::host::Host;
use crate::job::Work;
use crate::{Input, Session};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{NsId, Prefix};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// One of the node's own sessions, far from the others.
const SESSION: Session = Session(u64::MAX - (1 << 46));
pub(crate) const ASKED_AT_ONCE: usize = 256;
/// The waits after a round that has brought an answer, and the longest after one that has not.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Successors {
    left: BTreeMap<Prefix, Left>,
    /// The last committee that a round has reached, when the next round is due, and how long it waits.
    turn: Prefix,
    round_at: Option<Duration>,
    wait: Duration,
    is_listing: bool,
    is_open: bool,
}

/// The namespaces of one committee that still lack their proof: those that are listed, and all from an ID on.
struct Left {
    listed: BTreeSet<NsId>,
    rest: Option<NsId>,
}

impl Host {
    /// Forgets the namespaces of a committee that has gone on without this node, once they are known to be served.
    pub fn leave_once_served(&mut self, committee: Prefix) {
        if !rule("core.former_members_await_proof") {
            return self.member.upkeep.leave(committee, self.member.storage.sync());
        }
        let successors = &mut self.restore.successors;
        successors
            .left
            .insert(committee, Left { listed: BTreeSet::new(), rest: Some(*committee.ids().start()) });
        (successors.round_at, successors.wait) = (Some(self.member.now.elapsed), SHORTEST_WAIT);
    }
}

impl Successors {
    pub fn deadline(&self) -> Option<Duration> {
        self.round_at.filter(|_| !self.is_listing)
    }

    /// The committees below `committee` that still await their proof.
    pub fn under(&self, committee: Prefix) -> impl Iterator<Item = Prefix> {
        self.left
            .keys()
            .copied()
            .filter(move |left| committee.is_above(left) && rule("core.parents_spare_unproved_children"))
    }

    /// Takes a page of each of these committees' namespaces, and where it goes on.
    pub fn listed(&mut self, pages: Vec<(Prefix, Vec<NsId>, Option<NsId>)>, now: Duration) {
        for (committee, listed, rest) in pages {
            self.left
                .entry(committee)
                .and_modify(|left| *left = Left { listed: BTreeSet::from_iter(listed), rest });
        }
        (self.is_listing, self.round_at) = (false, Some(now));
    }
}

/// Takes the gateway's replies, and returns what to feed the node.
pub(crate) fn poll(committees: &mut Committees, host: &mut Host) -> Vec<Input> {
    let (now, successors) = (host.member.now.elapsed, &mut host.restore.successors);
    for (_, reply) in host.member.out.own_replies.extract_if(.., |(to, _)| *to == SESSION) {
        if let Reply::Policy { page, .. } = reply
            && host.member.directory.verify_item(&page.head).is_ok()
        {
            successors.left.values_mut().for_each(|left| _ = left.listed.remove(&page.head.item.ns));
            successors.wait = SHORTEST_WAIT;
            successors.round_at = successors.round_at.map(|at| at.min(now + SHORTEST_WAIT));
        }
    }
    if successors.deadline().is_some_and(|at| at <= now) { round(committees, host) } else { Vec::new() }
}

/// Takes the committees in turn, so that a dead one holds up no other.
fn round(committees: &mut Committees, host: &mut Host) -> Vec<Input> {
    let successors = &mut host.restore.successors;
    successors.left.retain(|committee, _| committees.get(committee).is_none());
    let (mut inputs, mut unlisted, mut served) = (Vec::new(), Vec::new(), Vec::new());
    let (later, earlier): (Vec<Prefix>, Vec<_>) =
        successors.left.keys().partition(|one| **one > successors.turn);
    for committee in later.into_iter().chain(earlier) {
        if inputs.len() + unlisted.len() >= ASKED_AT_ONCE {
            break;
        }
        let left = successors.left.get_mut(&committee).expect("it was listed");
        left.listed.retain(|ns| !committees.keeps_under(committee, *ns));
        successors.turn = committee;
        inputs.extend(left.listed.iter().map(|ns| ask_for_head(SESSION, *ns)));
        match left.rest {
            _ if !left.listed.is_empty() => {}
            Some(from) => unlisted.push((committee, from)),
            None => {
                mark("core.successors_serve");
                successors.left.remove(&committee);
                served.push(committee);
            }
        }
    }
    successors.round_at = (!successors.left.is_empty()).then_some(host.member.now.elapsed + successors.wait);
    if !inputs.is_empty() {
        (successors.is_open, successors.wait) = (true, LONGEST_WAIT.min(2 * successors.wait));
    } else if successors.left.is_empty() && std::mem::take(&mut successors.is_open) {
        inputs.push(Input::Closed(SESSION));
    }
    if !unlisted.is_empty() {
        host.restore.successors.is_listing = true;
        host.job(Work::Recovery(Task::List(unlisted)));
    }
    served.into_iter().for_each(|committee| committees.forget(committee, host));
    inputs
}

/// A repeat has the same tag, and so takes the place of the last request.
pub(super) fn ask_for_head(session: Session, ns: NsId) -> Input {
    let tag = u64::from_le_bytes(std::array::from_fn(|at| ns.0[31 - at]));
    Input::Request(session, Request::Query { tag, ns, token: None, query: Query::TIME })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaving_a_parent_spares_only_the_children_that_await_their_proof() {
        keelway_marks::fails_without("core.parents_spare_unproved_children", || {
            let [parent, child, other] = [Prefix::nth(0, 1), Prefix::nth(1, 2), Prefix::nth(2, 2)];
            let left = [child, other].map(|one| (one, Left { listed: BTreeSet::new(), rest: None }));
            let successors = Successors { left: left.into(), ..Successors::default() };
            assert_eq!(Vec::from_iter(successors.under(parent)), [child]);
        });
    }
}
