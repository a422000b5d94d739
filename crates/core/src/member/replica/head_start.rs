//! Entries that catch-up has put in the index, and that the log has yet to reach.
//!
//! If the committee goes on from a restore before it does, they are of a lost history, though the log is not. The
//! replica then passes them on to nobody, and is discarded once the others hold all that it has acknowledged.

use super::Replica;
use crate::host::Host;
use crate::message::Offer;
use crate::record::Row;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::Time;
use keelway_marks::{mark, rule};
use keelway_raft::{Era, Index, Term};
use std::time::Duration;

/// A busy committee's slowest member may never be level with this one, unless this one waits for it now and then.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_EVERY: Duration = Duration::from_secs(10);

/// The term of the leader whose offer brought the entries, and the time of the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Copied {
    term: Term,
    time: Time,
}

#[derive(Default)]
pub(super) struct HeadStart {
    copied: Option<Copied>,
    /// What its row holds, if that is known.
    saved: Option<Option<Copied>>,
    /// The term in which it has last offered its entries, as the leader.
    offered_in: Term,
    has_made_way: bool,
    held_by_all: Index,
    paused_at: Option<Duration>,
    is_spent: bool,
}

impl HeadStart {
    pub fn new(copied: Option<Copied>) -> Self {
        Self { copied, ..Self::default() }
    }

    fn is_lost_by(&self, term: Term) -> bool {
        self.copied.is_some_and(|copied| has_leapt(copied.term, term))
    }
}

fn has_leapt(from: Term, to: Term) -> bool {
    Era::of(to).is_some_and(|era| era.is_after(from))
}

impl Replica {
    /// Entries up to `time` are going into the index. Those that a restore's first leader offers begin its history.
    pub(super) fn note_copied(&mut self, offer: &Offer, time: Time) {
        let head_start = &mut self.head_start;
        if time > self.ledger.time
            && !has_leapt(offer.base.term, offer.term)
            && !head_start.is_lost_by(offer.term)
            && rule("core.copies_are_on_record")
        {
            let time = head_start.copied.map_or(time, |copied| copied.time.max(time));
            head_start.copied = Some(Copied { term: offer.term, time });
        }
    }

    /// `applied` has risen.
    pub(super) fn note_reached(&mut self) {
        let is_reached = self.head_start.copied.is_some_and(|copied| copied.time <= self.ledger.time);
        if is_reached && !self.head_start.is_lost_by(self.raft.base_at(self.applied).term) {
            self.head_start.copied = None;
        }
    }

    pub(super) fn save_head_start(&mut self, host: &mut Host) {
        let HeadStart { copied, saved, .. } = &mut self.head_start;
        match *copied {
            _ if saved.replace(*copied) == Some(*copied) => {}
            Some(copied) => host.storage.put(Row::Copied(self.committee), &copied),
            None => host.storage.delete(Row::Copied(self.committee)),
        }
    }

    /// Whether its index may hold entries that the present term's history lacks.
    pub(super) fn may_hold_lost_entries(&self) -> bool {
        self.head_start.is_lost_by(self.raft.term()) && rule("core.lost_copies_are_not_passed_on")
    }

    /// Whether its own log has a committed entry from after the restore.
    fn has_committed_the_loss(&self) -> bool {
        self.head_start.copied.is_some()
            && self.head_start.is_lost_by(self.raft.base_at(self.raft.commit()).term)
    }

    /// Takes its leader's word that a quorum holds the log up to `commit`, and every member up to `held_by_all`.
    pub(super) fn weigh_head_start(&mut self, commit: Index, held_by_all: Index, now: Duration) {
        if !self.has_committed_the_loss() {
            return;
        }
        let (promised, head_start) = (self.raft.promised(), &mut self.head_start);
        head_start.is_spent |=
            commit > promised || held_by_all >= promised || !rule("core.needed_logs_are_kept");
        let do_all_answer = std::mem::replace(&mut head_start.held_by_all, held_by_all) < held_by_all;
        if do_all_answer && head_start.paused_at.is_none_or(|at| at + PAUSE_EVERY <= now) {
            head_start.paused_at = Some(now).filter(|_| rule("core.lost_copies_let_others_draw_level"));
        }
    }

    /// Whether it holds lost entries, and no write depends on its log.
    pub fn is_spent(&self) -> bool {
        self.head_start.is_spent
    }

    /// Whether it acknowledges nothing more for the moment.
    pub(super) fn lets_others_draw_level(&mut self, now: Duration) -> bool {
        let until = self.head_start.paused_at.map(|at| at + PAUSE);
        let until = until.filter(|until| now < *until && self.raft.leader().is_some());
        until.inspect(|until| self.wake_by(*until)).is_some()
    }

    pub(super) fn note_offered(&mut self) {
        self.head_start.offered_in = self.raft.term();
    }

    /// Whether, as the leader, it must order nothing until it has tried to hand over.
    pub fn must_make_way(&self) -> bool {
        self.may_hold_lost_entries() && !self.head_start.has_made_way
    }

    /// Whether to hand over, now that its term has committed. If members have copied from it, the entries are saved
    /// again, and there is no need.
    pub fn makes_way(&mut self, host: &Host) -> bool {
        if !self.must_make_way() {
            return false;
        }
        if self.raft.base_at(self.applied).term != self.raft.term() {
            // Whoever is behind must then copy. Nobody would take a copy whose trim has yet to be explained.
            let is_whole = host.upkeep.retention.unexplained(self.committee).next().is_none();
            if is_whole && rule("core.leaders_pass_their_copy_to_all") {
                self.raft.compact(self.applied, 0);
            }
            return false;
        }
        if self.head_start.offered_in == self.raft.term() {
            mark("core.head_start_is_kept");
            self.head_start.copied = None;
            return false;
        }
        self.head_start.has_made_way = true;
        true
    }
}
