//! Changes to the log and the vote, each with the save that records it, and what is known to be flushed.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::dispute::Dispute;
use crate::log::Log;
use crate::replica::Role;
use crate::{Base, Effect, Entry, Index, Member, Raft};

/// A base beyond this is nonsense, and would let indexes overflow.
pub(crate) const MAX_BASE_INDEX: Index = 1 << 62;

/// How far the saves have got, in tickets.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tickets {
    pub issued: u64,
    pub durable: u64,
    /// The save of the current term and of the vote in it.
    pub vote: u64,
    base: u64,
    /// The save of the rejoin after which its data is no copy.
    pub rejoin: u64,
}

impl Tickets {
    pub fn issue(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    pub fn vote_is_durable(&self) -> bool {
        self.vote <= self.durable
    }
}

impl<M: Member> Raft<M> {
    /// Every save up to `ticket` is durable.
    pub fn flushed(&mut self, now: Duration, ticket: u64) {
        let durable = self.tickets.durable.max(ticket.min(self.tickets.issued));
        let ends_copy = (self.tickets.durable + 1..=durable).contains(&self.tickets.rejoin);
        self.tickets.durable = durable;
        if self.tickets.base <= durable {
            self.flushed = self.flushed.max(self.log.base_index());
        }
        while self.log.ticket(self.flushed + 1).is_some_and(|ticket| ticket <= durable) {
            self.flushed += 1;
        }
        if ends_copy {
            self.standing_rose(now);
        }
        self.count_votes(now);
        self.advance_commit(now);
    }

    /// Installs `base`, up to which the host now holds committed state, and answers the leader.
    /// Call [`follow`](Self::follow) first, for the leader that the state came from.
    pub fn restore(&mut self, now: Duration, base: Base<M>) {
        self.owe_ack();
        if base.index <= self.commit || base.index > MAX_BASE_INDEX {
            return;
        }
        self.resign(now);
        if base.term > self.vote.term {
            self.enter_term(now, base.term);
        }
        let index = base.index;
        self.watching_gate(|raft| raft.rebase(base));
        self.checked = self.checked.max(index);
        if self.leader().is_some() {
            self.matched = self.matched.max(index);
            self.set_adrift(true);
        } else {
            self.await_leader(now);
        }
    }

    fn rebase(&mut self, base: Base<M>) {
        if self.log.term(base.index) == Some(base.term) {
            mark("raft.restore_keeps_tail");
            self.log.drop_through(base.index);
        } else {
            // Earlier entries may have been acknowledged, so on disk only the base may replace them.
            if self.log.last_index() >= base.index {
                mark("raft.restore_cuts_tail");
                self.effects.push(Effect::SaveCut { from: base.index, ticket: self.tickets.issue() });
            }
            self.cut(self.commit + 1);
            self.log = Log::new(base.clone());
        }
        (self.commit, self.dispute) = (base.index, Dispute::None);
        self.tickets.base = self.tickets.issue();
        self.effects.push(Effect::SaveBase { base, ticket: self.tickets.base });
    }

    /// Drops from memory the entries up to `applied` that every member holds, and further ones up to `applied`
    /// while more than `keep_bytes` are held. Entries that are not yet committed and flushed stay.
    pub fn compact(&mut self, applied: Index, keep_bytes: usize) {
        let limit = self.last_spare(applied);
        let mut through = self.held_by_all.min(limit).max(self.log.base_index());
        while through < limit && self.log.bytes_between(through, Index::MAX) > keep_bytes as u64 {
            through += 1;
        }
        self.log.drop_through(through);
        self.checked = self.checked.max(through);
    }

    /// The weight of the entries that are in memory only for members that lag.
    pub fn spare_bytes(&self, applied: Index) -> u64 {
        self.log.bytes_between(self.log.base_index(), self.last_spare(applied))
    }

    /// Drops the oldest of those, until at least `bytes` have gone or none is left.
    pub fn release(&mut self, applied: Index, bytes: u64) {
        let held = self.log.bytes_between(self.log.base_index(), Index::MAX);
        self.compact(applied, held.saturating_sub(bytes) as usize);
    }

    fn last_spare(&self, applied: Index) -> Index {
        applied.min(self.commit).min(self.flushed)
    }

    /// No process has acknowledged more of this log than that.
    pub fn promised(&self) -> Index {
        self.checked.max(self.recovered)
    }

    /// The log is on disk up to here.
    pub(crate) fn durable_index(&self) -> Index {
        if rule("raft.flush_before_ack") { self.flushed } else { self.log.last_index() }
    }

    pub(crate) fn save_vote(&mut self) -> u64 {
        let ticket = self.tickets.issue();
        self.effects.push(Effect::SaveVote { vote: self.vote.clone(), ticket });
        ticket
    }

    pub(crate) fn push(&mut self, entry: Entry<M>) -> Index {
        let (index, ticket) = (self.log.last_index() + 1, self.tickets.issue());
        self.effects.push(Effect::SaveEntry { index, entry: entry.clone(), ticket });
        self.log.push(entry, ticket);
        index
    }

    /// Drops the entries at or after `from`, which is after the base. The caller saves what replaces them.
    pub(crate) fn cut(&mut self, from: Index) {
        self.log.cut(from);
        self.dispute = Dispute::None;
        for index in
            [&mut self.flushed, &mut self.checked, &mut self.recovered, &mut self.matched, &mut self.commit]
        {
            *index = (*index).min(from - 1);
        }
        self.effects.push(Effect::Cut { from });
    }

    pub(crate) fn commit_through(&mut self, index: Index) {
        if index > self.commit {
            self.watching_gate(|raft| raft.commit = index);
            if let Role::Follower(follower) = &mut self.role {
                follower.commit_rose();
            }
        }
    }
}
