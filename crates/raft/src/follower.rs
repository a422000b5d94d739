//! Following a leader: taking its entries, and answering once they are flushed and checked.
//!
//! It answers when it has more to acknowledge, or when an append brought nothing new. A leader does not repeat the notice
//! of a commit, so a follower that waits long for one acknowledges again. That is its only deadline.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::dispute::Dispute;
use crate::replica::Role;
use crate::timing::{FIRST_REMINDER, backoff};
use crate::{Ballot, Effect, Entry, Index, Member, Message, Raft, Standing, Term, Vacancy};

/// A pre-vote that was denied only because there was a leader.
#[derive(Clone, Debug)]
pub(crate) struct Denied<M> {
    pub at: Duration,
    pub from: M,
    pub ballot: Ballot,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Owed {
    Nothing,
    Ack,
    /// With the entry that the append followed. It is rare, and every idle replica has room for this.
    Miss(Box<(Index, Term)>),
}

#[derive(Clone, Debug)]
pub(crate) struct Follower<M> {
    pub leader: M,
    pub denied: Option<Box<Denied<M>>>,
    /// The ungated voters that have said that they are stranded, since this member last told its own. Each has the bit of its
    /// place among the voters, so a change of members can cause one needless roll call.
    leaderless: u32,
    owed: Owed,
    acked_sent: Index,
    /// When to acknowledge again unless the commit index has risen, and how often it has done so in vain.
    remind_at: Option<Duration>,
    reminders: u8,
    /// See [`Raft::is_adrift`].
    is_adrift: bool,
    leaders_commit: Index,
}

impl<M> Follower<M> {
    pub fn owe_answer(&mut self) {
        if self.owed == Owed::Nothing {
            self.owed = Owed::Ack;
        }
    }

    pub fn deadline(&self, slack: Duration) -> Option<Duration> {
        Some(self.remind_at? + slack)
    }

    pub fn tick(&mut self, now: Duration, slack: Duration) {
        if self.remind_at.take_if(|at| *at + slack <= now).is_some() {
            mark("raft.commit_overdue");
            self.reminders = self.reminders.saturating_add(1);
            self.owe_answer();
        }
    }

    pub fn commit_rose(&mut self) {
        (self.remind_at, self.reminders) = (None, 0);
    }

    pub fn remember_denied(&mut self, at: Duration, from: M, ballot: Ballot) {
        self.denied = Some(Box::new(Denied { at, from, ballot }));
    }
}

impl<M: Member> Raft<M> {
    /// Adopts `leader` and its term, as for a catch-up offer. Returns false if the claim is stale or not believed.
    pub fn follow(&mut self, now: Duration, leader: M, term: Term) -> bool {
        if !self.is_plausible(leader, term) {
            return false;
        }
        if term < self.vote.term {
            self.send(leader, Message::Stale { term: self.vote.term });
            return false;
        }
        match self.leader() {
            Some(known) if term == self.vote.term => return known == leader,
            // It may lead a configuration that this log does not show yet. If so, ours has lost its quorum.
            Some(known)
                if known != leader && !self.config().is_member(leader) && rule("raft.strangers_wait") =>
            {
                mark("raft.stranger_claims_to_lead");
                if known == self.me {
                    self.verify_quorum(now);
                } else {
                    self.send(known, Message::Doubt { term: self.vote.term });
                }
                return false;
            }
            _ if term > self.vote.term => self.enter_term(now, term),
            _ if self.shuns_leader(now) => return false,
            _ => {}
        }
        if self.dispute == Dispute::Won {
            self.dispute = Dispute::None;
        }
        self.role = Role::Follower(Follower {
            leader,
            denied: None,
            leaderless: 0,
            owed: Owed::Nothing,
            acked_sent: 0,
            remind_at: None,
            reminders: 0,
            is_adrift: false,
            leaders_commit: 0,
        });
        true
    }

    /// A voter that is deaf or gated could elect nobody, so it is no rival to this member's leader.
    pub(crate) fn on_stranded(&mut self, voter: M, standing: Standing) {
        if self.believes(voter, standing) && !self.gated() || !rule("raft.rivals_must_be_ungated") {
            self.count_leaderless(voter);
        }
    }

    /// `voter` has no leader. If those that have none need only this member for an election, its leader must show at once
    /// that it has a quorum, unless the two of them are one.
    pub(crate) fn count_leaderless(&mut self, voter: M) {
        let (me, config) = (self.me, self.log.config());
        let Role::Follower(Follower { leader, leaderless, .. }) = &mut self.role else { return };
        let place = |member: M| config.all_voters().position(|one| one == member);
        let bit = |member: M| place(member).and_then(|at| 1u32.checked_shl(at as u32)).unwrap_or(0);
        let are_enough = |others: u32| config.has_quorum(|one| (one == me || others & bit(one) != 0, true));
        *leaderless |= bit(voter);
        if are_enough(*leaderless) && !are_enough(bit(*leader)) && rule("raft.rivals_end_patience") {
            mark("raft.rivals_could_elect");
            *leaderless = 0;
            self.effects.push(Effect::Send { to: *leader, message: Message::Doubt { term: self.vote.term } });
        }
    }

    /// The entry at `index` failed the host's check. Cuts it and all after it, and distrusts the leader.
    ///
    /// A second check by one process must give the same verdict, so it must not consult a clock. Another process may
    /// be another build: if [`may_have_promised`](Self::may_have_promised), the host must take a new start ID first.
    pub fn reject(&mut self, now: Duration, index: Index) {
        if self.log.entry(index).is_none() {
            return;
        }
        mark("raft.entry_rejected");
        self.resign(now);
        self.cut(index);
        if self.vote.lifted.take_if(|(_, at)| *at >= index).is_some() {
            self.save_vote();
        }
        self.effects.push(Effect::SaveCut { from: index, ticket: self.tickets.issue() });
        self.note_rejection(now, index);
        if self.leader().is_some() { self.suspect(now, Vacancy::Rejection) } else { self.await_leader(now) }
    }

    /// The host has proof, such as a certificate, that the entry at `index` with `term` is committed.
    /// It is ignored unless this replica holds that entry.
    pub fn learn_commit(&mut self, index: Index, term: Term) {
        if !self.is_leader() && self.log.term(index) == Some(term) {
            self.commit_through(index);
        }
    }

    /// Whether it has jumped to a catch-up's position, and no append has matched since. The leader may have dropped the
    /// entries that follow, and then another catch-up comes.
    pub fn is_adrift(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_adrift)
    }

    /// How far the log is committed by its leader's word, which may be past this log's end. Nothing but a choice of
    /// whom to ask may rest on it.
    pub fn leaders_commit(&self) -> Index {
        let said = if let Role::Follower(follower) = &self.role { follower.leaders_commit } else { 0 };
        said.max(self.commit)
    }

    pub(crate) fn set_adrift(&mut self, is_adrift: bool) {
        if let Role::Follower(follower) = &mut self.role {
            follower.is_adrift = is_adrift;
        }
    }

    fn owe(&mut self, owed: Owed) {
        if let Role::Follower(follower) = &mut self.role {
            follower.owed = owed;
        }
    }

    pub(crate) fn owe_ack(&mut self) {
        self.owe(Owed::Ack);
    }

    pub(crate) fn on_append(
        &mut self,
        (prev_index, prev_term): (Index, Term),
        entries: Vec<Entry<M>>,
        commit: Index,
        held_by_all: Index,
    ) {
        if !self.is_well_formed(prev_term, &entries) {
            return mark("raft.malformed_append");
        }
        if let Role::Follower(follower) = &mut self.role {
            follower.leaders_commit = commit;
        }
        let (base, last_before) = (self.log.base_index(), self.log.last_index());
        // What is before the base is committed, so every later leader has the same. An empty replica matches nothing.
        if prev_index >= base && self.log.term(prev_index) != Some(prev_term) || prev_index == 0 && base == 0
        {
            return self.owe(Owed::Miss(Box::new((prev_index, prev_term))));
        }
        self.set_adrift(false);
        let sent = prev_index + entries.len() as Index;
        let held = self.take_entries(prev_index, entries);
        let news = held > self.matched && held > last_before;
        self.matched = self.matched.max(held).max(base);
        self.hear_of_commit(commit, held_by_all);
        // An answer to entries that it had no room for would only have them sent again at once.
        if !news && (held == sent || !rule("raft.full_backlog_is_silent")) {
            self.owe_ack();
        }
    }

    /// Whether a leader of this term or an earlier one could have sent `entries` after one of `prev_term`.
    pub(crate) fn is_well_formed(&self, prev_term: Term, entries: &[Entry<M>]) -> bool {
        let terms = entries.iter().map(|entry| entry.term);
        [prev_term].into_iter().chain(terms).chain([self.vote.term]).is_sorted()
            && entries.iter().filter_map(|entry| entry.config.as_ref()).all(|config| config.is_well_formed())
    }

    /// Puts `entries` after `held`, as far as it can. Returns the index of the last that the log holds.
    pub(crate) fn take_entries(&mut self, mut held: Index, entries: Vec<Entry<M>>) -> Index {
        for entry in entries {
            let index = held + 1;
            let is_new = index > self.log.base_index() && self.log.term(index) != Some(entry.term);
            if is_new && !self.take_entry(index, entry) {
                break;
            }
            held = index;
        }
        held
    }

    /// Takes the word of this term's leader.
    pub(crate) fn hear_of_commit(&mut self, commit: Index, held_by_all: Index) {
        let known =
            if rule("raft.notices_commit_what_matches") { self.matched } else { self.log.last_index() };
        self.commit_through(commit.min(known));
        self.held_by_all = held_by_all;
    }

    /// Keeps a deadline for just as long as it has acknowledged more than it knows to be committed.
    pub(crate) fn await_commit(&mut self, now: Duration) {
        if let Role::Follower(follower) = &mut self.role {
            let waits = self.commit < follower.acked_sent && rule("raft.followers_ask_for_overdue_commits");
            let wait = backoff(self.timing.resend * FIRST_REMINDER, follower.reminders);
            follower.remind_at = waits.then(|| follower.remind_at.unwrap_or(now + wait));
        }
    }

    /// Puts `entry` at `index`, over any other that is there.
    fn take_entry(&mut self, index: Index, entry: Entry<M>) -> bool {
        if index <= self.commit || self.log.term(index - 1).is_none_or(|before| before > entry.term) {
            mark("raft.append_contradicts_commit");
            return false;
        }
        if self.log.bytes_between(self.flushed.min(self.checked), index - 1) > self.timing.backlog_bytes() {
            mark("raft.backlog_full");
            return false;
        }
        if index <= self.log.last_index() {
            mark("raft.tail_replaced");
            self.cut(index);
        }
        self.push(entry);
        true
    }

    pub(crate) fn answer_leader(&mut self) {
        let (term, standing, acked) = (self.vote.term, self.standing(), self.acked());
        let Role::Follower(follower) = &mut self.role else { return };
        let message = match &follower.owed {
            Owed::Miss(missed) => {
                let (prev_index, prev_term) = **missed;
                let hint = self.log.last_at_most(prev_index.saturating_sub(1), prev_term);
                let hint_index = hint.unwrap_or(self.log.base_index());
                let hint_term = self.log.term(hint_index).unwrap_or(0);
                Message::Miss { term, standing, prev_index, hint_index, hint_term }
            }
            Owed::Nothing if acked <= follower.acked_sent => return,
            _ if !self.tickets.vote_is_durable() => return,
            _ => {
                follower.acked_sent = acked;
                Message::Ack { term, standing, held: self.matched, acked, commit: self.commit }
            }
        };
        follower.owed = Owed::Nothing;
        let leader = follower.leader;
        self.send(leader, message);
    }
}
