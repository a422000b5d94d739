//! Judges how soon the journal must show that a batch is committed.
//!
//! A member that stops before then holds the batch as its unsettled tail. A recovery from that member keeps such a tail
//! only in part: see [`keelway_recover::Withheld`].

use super::Replica;
use super::pipeline::Slot;
use crate::host::Host;
use crate::messages::batch::Op;
use crate::storage::Stake;
use keelway_flow::Rate;
use keelway_marks::rule;
use keelway_raft::Index;
use keelway_store::Growth;

/// A tail of this weight is far below the most that a recovery keeps.
const LIGHT_TAIL_BYTES: usize = 64 << 10;
const LONE_GAP_MS: u64 = 100;
/// A leader that commits more often than this has enough batches to judge whether it keeps their writers waiting.
const STEADY_COMMITS: Rate = Rate::new(8, 8);

impl Replica {
    pub(super) fn note_commit(&mut self, host: &mut Host) {
        let commit = self.raft.commit();
        let noted = std::mem::replace(&mut self.noted, commit);
        let Some(term) = self.raft.term_at(commit).filter(|_| noted < commit) else { return };
        let stake = (noted + 1..=commit).map(|index| self.stake_in(index, host)).max();
        let bytes = || self.slots.iter().map(|slot| slot.candidate.batch.data.len()).sum::<usize>();
        let stake = match stake.expect("the commit has risen") {
            Stake::Withheld if bytes() > LIGHT_TAIL_BYTES && rule("core.heavy_commits_are_flushed") => {
                Stake::Loss
            }
            stake => stake,
        };
        let now = host.now.elapsed;
        self.commits.spend(STEADY_COMMITS, now);
        if self.commits.is_spent(STEADY_COMMITS, now) && self.raft.is_leader() {
            host.link.strain.watch_after_a_stall(now);
        }
        host.storage.note_commit(self.committee, (commit, term), stake, now);
    }

    fn stake_in(&self, index: Index, host: &mut Host) -> Stake {
        let at =
            index.checked_sub(self.applied + 1).map(|at| at as usize).filter(|at| *at < self.slots.len());
        let is_batch = self.raft.entry(index).is_some_and(|entry| entry.config.is_none());
        let Some(at) = at.filter(|_| is_batch) else { return Stake::Loss };
        let Slot { candidate, growths, .. } = &self.slots[at];
        let header = &candidate.batch.header;
        // A leader names an app's tickets again in each term.
        let mut is_known = |op: &Op| matches!(op, Op::Ticket(ticket) if !host.apps.is_news(ticket));
        let has_news = !header.ops.iter().all(&mut is_known);
        let grown = header.sections.iter().filter(|section| section.accepted.count > 0).count();
        if !has_news && grown == 0 {
            Stake::Nothing
        } else if !has_news
            && at < self.checked
            && grown == growths.len()
            && growths.iter().all(|one| fits_a_tail(one, host) && is_lone(one, host))
        {
            Stake::Withheld
        } else {
            Stake::Loss
        }
    }
}

/// A namespace that is written in a stream mostly has live readers, who must undo and read again whatever is withheld.
fn is_lone(growth: &Growth, host: &Host) -> bool {
    let last = host.spaces.awake(growth.ns).map(|tip| tip.applied_time);
    last.is_some_and(|last| last.plus_ms(LONE_GAP_MS) <= growth.extent.time)
        || !rule("core.streams_commits_are_flushed")
}

/// Whether a resumption is sure to save these entries again. The roster has no tail, and a change of policy may end one.
/// A namespace that drops entries forgets their IDs, and must then take a withheld write for a possible repeat.
fn fits_a_tail(Growth { ns, policy, .. }: &Growth, host: &Host) -> bool {
    let keeps_all = host.upkeep.retention.floor(*ns).is_none()
        && host.spaces.policy(*ns).is_some_and(|policy| policy.floor() <= 1);
    *ns != host.directory.network()
        && (policy.is_empty() || !rule("core.policy_commits_are_flushed"))
        && (keeps_all || !rule("core.trimmed_commits_are_flushed"))
}
