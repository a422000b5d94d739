//! Has the journal show what is committed, so that a restart can apply it with no leader, and a recovery can keep it.

use super::Replica;
use crate::host::Host;
use crate::messages::batch::Op;
use keelway_flow::Rate;
use keelway_raft::Index;

/// A leader that commits more often than this has enough batches to judge whether it keeps their writers waiting.
const STEADY_COMMITS: Rate = Rate::new(8, 8);

impl Replica {
    pub(super) fn note_commit(&mut self, host: &mut Host) {
        let commit = self.raft.commit();
        let noted = std::mem::replace(&mut self.noted, commit);
        let Some(term) = self.raft.term_at(commit).filter(|_| noted < commit) else { return };
        let has_news = (noted + 1..=commit).any(|index| self.is_news(index, host));
        let now = host.now.elapsed;
        self.commits.spend(STEADY_COMMITS, now);
        if self.commits.is_spent(STEADY_COMMITS, now) && self.raft.is_leader() {
            host.link.strain.watch_after_a_stall(now);
        }
        host.storage.note_commit(self.committee, (commit, term), has_news, now);
    }

    /// A batch that only answers queries, and the entry that opens a term, are no news.
    fn is_news(&self, index: Index, host: &mut Host) -> bool {
        let slot = index.checked_sub(self.applied + 1).and_then(|at| self.slots.get(at as usize));
        let is_batch = self.raft.entry(index).is_some_and(|entry| entry.config.is_none());
        let Some(slot) = slot.filter(|_| is_batch) else { return true };
        let header = &slot.candidate.batch.header;
        // A leader names an app's tickets again in each term.
        let is_known = |op: &Op| matches!(op, Op::Ticket(ticket) if !host.apps.is_news(ticket));
        !header.ops.iter().all(is_known) || header.sections.iter().any(|section| section.accepted.count > 0)
    }
}
