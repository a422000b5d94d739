//! A seat whose key the node has since replaced, and what its fellow members do about it.
//!
//! It hears and signs nothing. It applies what it knows to be committed, and keeps its namespaces and its log until the
//! new key is admitted in its place.

use super::Replica;
use crate::host::Host;
use keelway_format::Member;
use keelway_marks::rule;
use keelway_raft::Legacy;

impl Replica {
    pub fn is_dormant(&self, host: &Host) -> bool {
        self.seat.member.node != host.out.me
    }

    /// All that a dormant replica does in place of [`Replica::advance`].
    pub fn end_replay(&mut self, host: &mut Host) {
        self.wake_at = None;
        if self.applied < self.raft.commit() {
            self.check(host);
            self.apply(host);
        }
    }

    /// Whether it has yet to apply a batch that it knows to be committed, and can.
    pub(crate) fn is_replaying(&self) -> bool {
        let is_stuck = self.invalid_at == Some(self.applied + 1) && rule("core.stuck_dormant_seats_give_way");
        self.committed_batches().next().is_some() && !is_stuck
    }

    /// Whether `newcomer` is a voter's new key that has not been heard from. An aim at it must wait, so that it commits
    /// without the former seat. The others then hold all that the seat has acknowledged, before its log is dropped.
    pub(crate) fn is_unstarted_heir(&self, newcomer: &Member, host: &Host) -> bool {
        let is_former = |voter: Member| voter.disk == newcomer.disk && voter.node != newcomer.node;
        let config = self.raft.config();
        !config.is_member(*newcomer)
            && config.all_voters().any(is_former)
            && !host.steering.reports.has_answered(&newcomer.node)
            && rule("core.aims_wait_for_the_new_key")
    }

    /// As [`keelway_raft::Raft::inherit`]. It takes no change of voters that it would refuse from a leader.
    pub fn inherit(&mut self, mut legacy: Legacy<Member>, host: &mut Host) -> bool {
        if !self.may_append(legacy.prev, &legacy.entries, host) {
            legacy.entries.clear();
        }
        let is_reached = self.raft.inherit(host.now.elapsed, legacy);
        self.perform_effects(host);
        is_reached
    }
}
