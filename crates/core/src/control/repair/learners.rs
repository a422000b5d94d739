//! Keeps moves that do not finish from holding up later ones.
//!
//! A move that is called off makes no new charter, and its leader says so only once. So a learner that has nothing to
//! copy asks the members in each period, and a leader that no longer wants it dismisses it.

use crate::host::Host;
use keelway_format::PublicKey;
use keelway_marks::rule;
use keelway_member::committees::Committees;
use keelway_member::messages::peer::MemberMessage;
use keelway_member::replica::Replica;

pub(super) fn ask_if_wanted(committees: &Committees, host: &mut Host) {
    let is_idle = |one: &&Replica| !one.raft.config().is_voter(one.seat.member) && !one.is_importing();
    for learner in committees.iter().filter(is_idle).filter(|_| rule("core.idle_learners_ask")) {
        let charter = host.member.directory.latest(&learner.committee);
        let charter = charter.filter(|charter| charter.everyone().all(|one| *one != learner.seat.member));
        for member in charter.into_iter().flat_map(|charter| charter.everyone()) {
            host.member.out.post(learner.envelope(*member), MemberMessage::Raft(keelway_raft::Message::Seek));
        }
    }
}

/// Whether `node` has been copying, with no break, for as long as it takes to call a member dead.
pub(super) fn is_slow(node: &PublicKey, host: &Host) -> bool {
    host.steering.reports.copying_for(node, host.now.elapsed) > host.tuning.repair.dead_after
        && rule("core.slow_copies_hold_up_no_repair")
}

/// Whether the committee's move waits for such a node, and so takes none of its leader's turns.
pub(super) fn are_slow(replica: &Replica, host: &Host) -> bool {
    replica.raft.config().learners.iter().any(|learner| is_slow(&learner.node, host))
}
