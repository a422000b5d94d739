//! Keeps moves that do not finish from holding up later ones.
//!
//! A move that is called off makes no new charter, and its leader says so only once. So a learner that has nothing to
//! copy asks the members in each period, and a leader that no longer wants it dismisses it.

use crate::committees::Committees;
use crate::host::Host;
use crate::message::MemberMessage;
use crate::replica::Replica;
use keelway_format::PublicKey;
use keelway_marks::rule;

pub(super) fn ask_if_wanted(committees: &Committees, host: &mut Host) {
    let is_idle = |one: &&Replica| !one.raft.config().is_voter(one.seat.member) && !one.is_importing();
    for learner in committees.iter().filter(is_idle).filter(|_| rule("core.idle_learners_ask")) {
        let charter = host.directory.latest(&learner.committee);
        let charter = charter.filter(|charter| charter.everyone().all(|one| *one != learner.seat.member));
        for member in charter.into_iter().flat_map(|charter| charter.everyone()) {
            host.out.post(learner.envelope(*member), MemberMessage::Raft(keelway_raft::Message::Seek));
        }
    }
}

/// Whether the replica takes one of the node's turns at copying. One whose committee has lost its leader does not.
pub(super) fn is_copying(replica: &Replica, host: &Host) -> bool {
    let is_stalled =
        replica.leaderless_since.is_some_and(|at| at + host.tuning.repair.review_every <= host.now.elapsed);
    replica.applied == 0 && !(is_stalled && rule("core.stalled_copies_take_no_turn"))
}

/// Whether `node` has been copying, with no break, for as long as it takes to call a member dead.
pub(super) fn is_slow(node: &PublicKey, host: &Host) -> bool {
    host.control.reports.copying_for(node, host.now.elapsed) > host.tuning.repair.dead_after
        && rule("core.slow_copies_hold_up_no_repair")
}

/// Whether the committee's move waits for such a node, and so takes none of its leader's turns.
pub(super) fn are_slow(replica: &Replica, host: &Host) -> bool {
    replica.raft.config().learners.iter().any(|learner| is_slow(&learner.node, host))
}
