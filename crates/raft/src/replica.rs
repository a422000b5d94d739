//! One replica's state, and the inputs that every role shares.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::disk::Tickets;
use crate::dispute::Dispute;
use crate::election::Seeker;
use crate::follower::Follower;
use crate::leader::Leader;
use crate::log::Log;
use crate::rejection::Rejection;
use crate::timing::{Jitter, Patience};
use crate::{
    Base, Config, Effect, Entry, Index, Member, Message, Proven, StartId, Term, Timing, Vacancy, Vote,
};

/// No honest member is this far ahead. Ignoring such terms keeps one bad message from using them all up.
pub(crate) const MAX_TERM_JUMP: Term = 1 << 38;

#[derive(Clone, Debug)]
pub(crate) enum Role<M> {
    /// Has no leader, and campaigns or asks for one.
    Seeker(Box<Seeker<M>>),
    Follower(Follower<M>),
    Leader(Box<Leader<M>>),
}

/// One member's replica of one committee. See the [crate's documentation](crate).
#[derive(Clone, Debug)]
pub struct Raft<M> {
    pub(crate) me: M,
    pub(crate) start: StartId,
    pub(crate) vouched: bool,
    pub(crate) clearance: Option<Box<crate::clearance::Clearance<M>>>,
    pub(crate) proven: Proven,
    pub(crate) vote: Vote<M>,
    pub(crate) role: Role<M>,
    pub(crate) log: Log<M>,
    pub(crate) commit: Index,
    pub(crate) flushed: Index,
    pub(crate) checked: Index,
    /// The entries up to here were on disk when this replica was made.
    pub(crate) recovered: Index,
    /// The log is known to match that of this term's leader up to here.
    pub(crate) matched: Index,
    pub(crate) held_by_all: Index,
    pub(crate) dispute: Dispute,
    pub(crate) tickets: Tickets,
    /// A vote is granted, and its answer waits for the flush.
    pub(crate) owes_vote: bool,
    pub(crate) rejection: Option<Box<Rejection>>,
    pub(crate) vacancy: Vacancy,
    pub(crate) stands_last: bool,
    pub(crate) uses_notices: bool,
    pub(crate) timing: Timing,
    pub(crate) slack: Duration,
    pub(crate) patience: Patience,
    pub(crate) jitter: Jitter,
    pub(crate) effects: Vec<Effect<M>>,
}

impl<M: Member> Raft<M> {
    /// A leaderless replica, from what was on disk. `entries` follow `base`, and are flushed but unchecked.
    #[expect(clippy::too_many_arguments, reason = "each is a separate fact, and none has a default")]
    pub fn new(
        me: M,
        start: StartId,
        vote: Vote<M>,
        base: Base<M>,
        entries: Vec<Entry<M>>,
        timing: Timing,
        seed: u64,
        now: Duration,
    ) -> Self {
        let commit = base.index;
        let mut log = Log::new(base);
        entries.into_iter().for_each(|entry| log.push(entry, 0));
        let mut raft = Self {
            me,
            start,
            vouched: false,
            clearance: None,
            proven: Proven::default(),
            vote,
            role: Role::Seeker(Box::default()),
            commit,
            flushed: log.last_index(),
            checked: commit,
            recovered: log.last_index(),
            matched: 0,
            held_by_all: 0,
            dispute: Dispute::None,
            log,
            tickets: Tickets::default(),
            owes_vote: false,
            rejection: None,
            vacancy: Vacancy::Start,
            stands_last: false,
            uses_notices: false,
            timing,
            slack: Duration::ZERO,
            patience: Patience::default(),
            jitter: Jitter(seed),
            effects: Vec::new(),
        };
        if raft.log.last_term() > raft.vote.term {
            raft.enter_term(now, raft.log.last_term());
        }
        raft.await_leader(now);
        raft
    }

    /// Takes in one message.
    pub fn step(&mut self, now: Duration, from: M, message: Message<M>) {
        if !self.is_plausible(from, message.term().unwrap_or(0)) {
            return mark("raft.implausible_message");
        }
        let current = message.term() == Some(self.vote.term);
        let from_leader = self.leader() == Some(from);
        match message {
            Message::PreVote(ballot) => self.on_pre_vote(now, from, ballot),
            Message::PreVoteAnswer { term, granted, standing } => {
                self.on_pre_vote_answer(now, from, term, granted.then_some(standing));
            }
            Message::Vote(ballot) => self.on_vote(now, from, ballot),
            Message::VoteGranted { candidate, standing, .. } if current => {
                self.on_vote_granted(now, from, candidate, standing);
            }
            Message::Append { term, prev_index, prev_term, entries, commit, held_by_all } => {
                if self.follow(now, from, term) {
                    self.on_append((prev_index, prev_term), entries, commit, held_by_all);
                }
            }
            Message::Notice { commit, held_by_all, .. }
                if (current && from_leader) || !rule("raft.notices_count_in_their_term") =>
            {
                self.hear_of_commit(commit, held_by_all)
            }
            Message::Notice { term, .. } if term < self.vote.term => {
                self.send(from, Message::Stale { term: self.vote.term })
            }
            Message::Ack { term, .. } | Message::Miss { term, .. } | Message::Doubt { term }
                if !(current && self.is_leader()) =>
            {
                if rule("raft.former_leader_says_so") {
                    self.send(from, Message::Resign { term });
                }
            }
            Message::Ack { standing, held, acked, commit, .. } => {
                self.on_ack(now, from, standing, held, acked, commit);
            }
            Message::Miss { standing, prev_index, hint_index, hint_term, .. } => {
                self.on_miss(now, from, standing, prev_index, (hint_index, hint_term));
            }
            Message::Doubt { .. } => self.on_doubt(now),
            Message::Stale { term } if term > self.vote.term && self.config().is_member(from) => {
                self.enter_term(now, term);
            }
            Message::Seek => self.on_leaderless(now, from),
            Message::Stranded { standing } => self.on_stranded(from, standing),
            Message::Resign { .. } if current && from_leader => self.suspect(now, Vacancy::Resignation),
            Message::TakeOver { .. } if current && from_leader => {
                self.stand(now);
                self.vacancy = Vacancy::Handover;
            }
            Message::VoteGranted { .. }
            | Message::Notice { .. }
            | Message::Stale { .. }
            | Message::Resign { .. }
            | Message::TakeOver { .. } => {}
        }
    }

    /// How long one step of an election may take just now, when nothing has failed. Campaigns and
    /// leaders wait this much longer before they give up.
    pub fn allow(&mut self, slack: Duration) {
        self.slack = slack;
    }

    /// Whether every member can read a [`Message::Notice`]. Until then a leader sends each commit in a probe, and repeats
    /// that until it is answered.
    pub fn use_notices(&mut self, uses_notices: bool) {
        self.uses_notices = uses_notices;
    }

    /// Acts on the deadlines that have passed. It may be called at any time.
    pub fn tick(&mut self, now: Duration) {
        match &mut self.role {
            Role::Seeker(_) => self.tick_seeker(now),
            Role::Follower(follower) => follower.tick(now, self.slack),
            Role::Leader(_) => self.tick_leader(now),
        }
    }

    /// When to call [`tick`](Self::tick) and [`drain`](Self::drain) next. Read it after each drain.
    pub fn deadline(&self) -> Option<Duration> {
        match &self.role {
            Role::Seeker(seeker) => seeker.deadline(self.slack),
            Role::Follower(follower) => follower.deadline(self.slack),
            Role::Leader(leader) => leader.deadline(self.slack),
        }
    }

    /// What the host must do, in order. Appends and answers are composed here, so many inputs give one message.
    pub fn drain(&mut self, now: Duration) -> Vec<Effect<M>> {
        self.drain_within(now, |_, _| true)
    }

    /// As [`drain`](Self::drain), for a host whose replicas share links. Entries of so many bytes go to a member only
    /// if `may_carry` allows it. Drain again once there is room.
    pub fn drain_within(&mut self, now: Duration, may_carry: impl FnMut(M, u64) -> bool) -> Vec<Effect<M>> {
        self.answer_vote();
        match self.role {
            Role::Seeker(_) => {}
            Role::Follower(_) => {
                self.answer_leader();
                self.await_commit(now);
            }
            Role::Leader(_) => self.replicate(now, may_carry),
        }
        std::mem::take(&mut self.effects)
    }

    /// Messages to or from `member` may have been lost.
    pub fn link_reset(&mut self, now: Duration, member: M) {
        match &mut self.role {
            Role::Seeker(_) if self.log.config().is_voter(member) => self.lose_voter(now, member),
            Role::Follower(follower) if follower.leader == member => self.owe_ack(),
            Role::Leader(leader) => leader.link_reset(member),
            _ => {}
        }
    }

    pub fn me(&self) -> M {
        self.me
    }

    pub fn term(&self) -> Term {
        self.vote.term
    }

    pub fn vote(&self) -> &Vote<M> {
        &self.vote
    }

    pub fn leader(&self) -> Option<M> {
        match &self.role {
            Role::Seeker(_) => None,
            Role::Follower(follower) => Some(follower.leader),
            Role::Leader(_) => Some(self.me),
        }
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// It can be ahead of what this replica has flushed or checked.
    pub fn commit(&self) -> Index {
        self.commit
    }

    pub fn last_index(&self) -> Index {
        self.log.last_index()
    }

    /// The index just after the base.
    pub fn first_index(&self) -> Index {
        self.log.base_index() + 1
    }

    pub fn entry(&self, index: Index) -> Option<&Entry<M>> {
        self.log.entry(index)
    }

    /// The term of the entry at `index`, if the log holds that entry or has it as its base.
    pub fn term_at(&self, index: Index) -> Option<Term> {
        self.log.term(index)
    }

    /// The configuration at the tip, which is the one in force.
    pub fn config(&self) -> &Config<M> {
        self.log.config()
    }

    /// The configuration in force at `index`, or at the nearest position held.
    pub fn config_at(&self, index: Index) -> &Config<M> {
        self.log.config_at(index)
    }

    /// The base at `index`, or at the nearest position held.
    pub fn base_at(&self, index: Index) -> Base<M> {
        self.log.base_at(index)
    }

    /// The highest index that this replica has flushed, has checked, and knows to match this term's leader.
    pub fn acked(&self) -> Index {
        if !self.tickets.vote_is_durable() {
            return 0;
        }
        let checked = if rule("raft.check_before_ack") { self.checked } else { Index::MAX };
        self.durable_index().min(checked).min(self.matched)
    }

    /// For status: the voters that did not answer the last campaign, or that lack a leader's uncommitted entries.
    pub fn waits_for(&self) -> Vec<M> {
        match &self.role {
            Role::Seeker(seeker) => seeker.silent.clone(),
            Role::Follower(_) => Vec::new(),
            Role::Leader(_) => {
                let last = self.last_index();
                let lacks = |voter: &M| self.progress(*voter).is_none_or(|progress| progress.matched < last);
                self.config().all_voters().filter(|voter| self.commit < last && lacks(voter)).collect()
            }
        }
    }

    pub(crate) fn is_plausible(&self, from: M, term: Term) -> bool {
        from != self.me && self.is_plausible_term(term)
    }

    pub(crate) fn is_plausible_term(&self, term: Term) -> bool {
        term.saturating_sub(self.vote.term) <= MAX_TERM_JUMP
    }

    pub(crate) fn send(&mut self, to: M, message: Message<M>) {
        self.effects.push(Effect::Send { to, message });
    }

    /// Moves to a later term, with no vote and no leader.
    pub(crate) fn enter_term(&mut self, now: Duration, term: Term) {
        self.enter_term_voting(now, term, None);
    }

    pub(crate) fn enter_term_voting(&mut self, now: Duration, term: Term, voted_for: Option<(M, StartId)>) {
        if self.leader().is_some() {
            self.vacancy = Vacancy::LaterTerm;
        }
        if term > self.vote.term {
            self.matched = 0;
        }
        (self.vote.term, self.vote.voted_for, self.owes_vote) = (term, voted_for, false);
        self.tickets.vote = self.save_vote();
        self.await_leader(now);
    }
}
