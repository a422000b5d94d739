//! Cold quorums: those that count gated members, as after a power cut.
//!
//! Every member of a configuration may be back from an old image, while the committee has gone on elsewhere. Nothing
//! in their logs shows it. So whoever would count such a quorum first has its host ask outside the committee, and
//! then counts exactly the starts that it had heard before the question was put.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::config::Trust;
use crate::replica::Role;
use crate::{Member, Raft, Standing, StartId};

#[derive(Clone, Debug)]
pub(crate) struct Clearance<M> {
    wanted: Vec<(M, StartId)>,
    granted: Vec<(M, StartId)>,
    /// The voters that may be [dormant](crate::dormant).
    pub replaced: Vec<M>,
}

impl<M> Default for Clearance<M> {
    fn default() -> Self {
        Self { wanted: Vec::new(), granted: Vec::new(), replaced: Vec::new() }
    }
}

impl<M: Member> Raft<M> {
    /// The gated starts with which this replica would have a quorum, if they were [cleared](Self::clear).
    pub fn wants_clearance(&self) -> Option<&[(M, StartId)]> {
        let wanted = &self.clearance.as_ref()?.wanted;
        let counts = !matches!(self.role, Role::Follower(_)) && !self.is_outrun();
        (counts && !wanted.is_empty()).then_some(wanted)
    }

    /// The host has asked outside the committee since it was shown `starts`, and has passed on all that it learned to
    /// [`outrun`](Self::outrun).
    pub fn clear(&mut self, now: Duration, starts: Vec<(M, StartId)>) {
        mark("raft.cleared");
        let clearance = self.clearance.get_or_insert_default();
        (clearance.wanted, clearance.granted) = (Vec::new(), starts);
        self.advance_commit(now);
        self.resume_campaign(now);
    }

    /// As [`trust`](Self::trust), but a gated answer is worth nothing until its start is cleared.
    pub(crate) fn cleared_trust(&self, member: M, standing: Standing) -> Trust {
        let names = |(named, start): &(M, StartId)| {
            *named == member && (*start == standing.start || !rule("raft.clearances_name_starts"))
        };
        let is_cleared = self.clearance.iter().flat_map(|one| &one.granted).any(names)
            || !rule("raft.cold_quorums_need_a_clearance");
        match self.trust(member, standing) {
            Trust::Dormant | Trust::Copy | Trust::Gated if !is_cleared => Trust::Uncleared,
            trust => trust,
        }
    }

    /// These answers would be a quorum, but for a clearance. With none, nothing is wanted any more.
    pub(crate) fn want_clearance(&mut self, answers: &[(M, Standing)]) {
        let gated = answers.iter().filter(|(member, said)| !self.believes(*member, *said));
        let mut wanted = Vec::from_iter(gated.map(|(member, said)| (*member, said.start)));
        wanted.sort_unstable();
        if self.clearance.is_some() || !wanted.is_empty() {
            self.clearance.get_or_insert_default().wanted = wanted;
        }
    }
}
