//! The host's part when a restored committee adopts a charter that none of its logs has reached.

use super::Replica;
use crate::host::Host;
use keelway_format::Member;
use keelway_marks::{mark, rule};
use keelway_raft::Config;

impl Replica {
    pub(super) fn consider_adoption(&mut self, host: &Host) {
        let is_wanted =
            host.restore.is_restore_confirmed && self.raft.is_outrun() && rule("core.charters_are_adopted");
        let charter = is_wanted.then(|| host.directory.latest(&self.committee)).flatten();
        let config = charter.filter(|_| self.knows_its_children(host)).map(|charter| Config {
            generation: charter.generation,
            voters: charter.members.clone(),
            outgoing: charter.outgoing.clone(),
            ..Config::default()
        });
        self.raft.set_adoptable(host.now.elapsed, config);
    }

    /// Whether every known birth is in the log, and every one in the log is certified. A child that the log lacks may
    /// have no other data than the parent's, and one that is still to be certified would be so with the wrong members.
    fn knows_its_children(&self, host: &Host) -> bool {
        let mut unrecorded = self.ledger.births.keys().copied().chain(self.carving());
        unrecorded.all(|child| host.directory.latest(&child).is_some()) && self.missed_child(host).is_none()
            || !rule("core.adopters_know_their_children")
    }

    /// Whether `member` has a seat in the log, or in the charter that the log may come to adopt.
    pub(super) fn may_admit(&self, member: Member, host: &Host) -> bool {
        // The newcomer would learn this log's charters, which a restore may have undone.
        if self.is_objected_to() && rule("core.objections_stop_admissions") {
            return false;
        }
        let charter = host.directory.latest(&self.committee).filter(|_| host.restore.is_restore_confirmed);
        self.raft.config().is_member(member)
            || self.raft.is_outrun() && charter.is_some_and(|one| one.everyone().any(|one| *one == member))
    }

    /// Whether the ledger has yet to learn of an adopted charter.
    pub fn is_adopting(&self) -> bool {
        (self.applied + 1..=self.raft.last_index()).any(|index| self.raft.adopts_at(index))
    }

    /// If the entry at `self.applied` adopts a charter, does what the lost aim that led to it did.
    pub(super) fn apply_adoption(&mut self) {
        if self.raft.adopts_at(self.applied) && rule("core.adoption_sets_the_aim") {
            mark("core.charter_adopted");
            let config = self.raft.config_at(self.applied);
            let after = config.members().map(|member| member.number.saturating_add(1));
            self.ledger.next_number = after.fold(self.ledger.next_number, u32::max);
            self.ledger.aim = config.voters.clone();
        }
    }
}
