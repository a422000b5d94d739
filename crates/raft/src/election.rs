//! Finding a leader: pre-votes, votes, and the waits that keep campaigns apart.
//!
//! A member that has a leader denies pre-votes, so one member's bad link never deposes it. When a leader fails,
//! its followers campaign in turn, and each gives way to one that asked first.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::config::Trust;
use crate::dispute::Dispute;
use crate::replica::Role;
use crate::timing::{VOTER_WAITS, backoff};
use crate::{Ballot, Index, Member, Message, Raft, Standing, StartId, Term};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Waiting,
    /// Would campaign, but the host has not checked the whole tail.
    Checking,
    PreVoting,
    /// Has voted for itself, and asks the others once that is durable.
    Flushing,
    Voting,
}

/// How a replica came to be without a leader. It explains an election, and no promise rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vacancy {
    Start,
    BrokenLink,
    Silence,
    Resignation,
    Handover,
    Rejection,
    LaterTerm,
}

impl Vacancy {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Start => "there was no leader yet",
            Self::BrokenLink => "the link to the leader broke",
            Self::Silence => "the leader went silent",
            Self::Resignation => "the leader stepped down",
            Self::Handover => "the leader handed over",
            Self::Rejection => "the leader's batch was rejected",
            Self::LaterTerm => "another member began an election",
        }
    }
}

/// The state of a replica that has no leader.
#[derive(Clone, Debug)]
pub(crate) struct Seeker<M> {
    phase: Phase,
    /// `None` if there is nobody to ask.
    retry_at: Option<Duration>,
    /// It waits for a campaign, its own or another's, and not merely for its turn.
    is_under_way: bool,
    tries: u8,
    /// The other members' grants in this phase.
    grants: Vec<(M, Standing)>,
    /// The voters that have not answered since the last pre-vote began.
    unheard: Vec<M>,
    /// The voters that let a whole pre-vote pass, and have not answered since.
    pub silent: Vec<M>,
    /// The voters whose links have broken since it lost its leader.
    lost: Vec<M>,
}

impl<M> Default for Seeker<M> {
    fn default() -> Self {
        Self {
            phase: Phase::Waiting,
            retry_at: None,
            is_under_way: false,
            tries: 0,
            grants: vec![],
            unheard: vec![],
            silent: vec![],
            lost: vec![],
        }
    }
}

impl<M> Seeker<M> {
    /// Slack counts as it stands when the wait ends, so a stall excuses the wait that it falls in.
    pub fn deadline(&self, slack: Duration) -> Option<Duration> {
        Some(self.retry_at? + if self.is_under_way { slack } else { Duration::ZERO })
    }
}

impl<M: Member> Raft<M> {
    /// The host distrusts the leader. Forgets it, and campaigns as soon as this member's turn comes.
    pub fn suspect(&mut self, now: Duration, why: Vacancy) {
        let head_start = if self.stands_last { self.timing.election } else { Duration::ZERO };
        let Role::Follower(follower) = &mut self.role else { return };
        self.vacancy = why;
        let (leader, denied) = (follower.leader, follower.denied.take());
        // Turns start after the failed leader, so that its committees do not all fall to one node.
        let voters: Vec<M> = self.config().all_voters().collect();
        let after_leader = voters.iter().position(|voter| *voter == leader).map_or(0, |at| at + 1);
        let mut turns = voters.iter().cycle().skip(after_leader).take(voters.len());
        let turn = turns.position(|voter| *voter == self.me).unwrap_or(voters.len());
        self.await_leader(now);
        self.retry_by(now + head_start + self.timing.stagger() * turn as u32);
        if let Role::Seeker(seeker) = &mut self.role {
            seeker.is_under_way = false;
        }
        if let Some(denied) = denied.filter(|denied| now < denied.at + self.timing.election) {
            mark("raft.pre_vote_reconsidered");
            self.on_pre_vote(now, denied.from, denied.ballot);
        }
        self.tick_seeker(now);
    }

    /// Whether this member gives the others a head start when its leader fails, because they are better placed.
    pub fn stand_last(&mut self, stands_last: bool) {
        self.stands_last = stands_last;
    }

    /// Campaigns at once, unless there is a leader. In term 0 there is none to disturb, so it skips the pre-vote.
    pub fn campaign(&mut self, now: Duration) {
        match self.phase() {
            Some(Phase::Waiting) if self.vote.term == 0 && self.may_campaign() => self.stand(now),
            Some(Phase::Waiting | Phase::PreVoting) => self.pre_vote(now),
            _ => {}
        }
    }

    /// Counts the grants that it still holds, or else asks again at once.
    pub(crate) fn resume_campaign(&mut self, now: Duration) {
        self.count_votes(now);
        if matches!(self.phase(), Some(Phase::Waiting | Phase::PreVoting)) {
            self.pre_vote(now);
        }
    }

    /// The host has verified the entries up to `index`. A lower index than before is ignored.
    pub fn checked(&mut self, now: Duration, index: Index) {
        self.checked = self.checked.max(index.min(self.log.last_index()));
        if matches!(self.dispute, Dispute::Open(at) if at <= index) {
            self.dispute = Dispute::None;
        }
        if self.phase() == Some(Phase::Checking) && self.may_campaign() {
            self.pre_vote(now);
        }
    }

    /// How this replica lost its last leader.
    pub fn vacancy(&self) -> Vacancy {
        self.vacancy
    }

    fn phase(&self) -> Option<Phase> {
        if let Role::Seeker(seeker) = &self.role { Some(seeker.phase) } else { None }
    }

    /// Whether it has voted for itself in this term, and may yet win.
    pub(crate) fn is_standing(&self) -> bool {
        matches!(self.phase(), Some(Phase::Flushing | Phase::Voting))
    }

    /// Drops any leader or campaign, and waits a random time before the next.
    pub(crate) fn await_leader(&mut self, now: Duration) {
        self.enter_phase(now, Phase::Waiting);
    }

    fn enter_phase(&mut self, now: Duration, phase: Phase) {
        if self.phase().is_none() {
            self.role = Role::Seeker(Box::default());
        }
        let Role::Seeker(seeker) = &mut self.role else { return };
        let wait = self.jitter.spread(backoff(self.timing.election, seeker.tries.saturating_sub(1)));
        // An heir has no rival, and its links may be full. A second try would only throw away the votes on their way.
        let is_heir = (phase, self.vacancy, seeker.tries) == (Phase::Voting, Vacancy::Handover, 0);
        let wait = if is_heir && rule("raft.heirs_wait_for_their_votes") { VOTER_WAITS * wait } else { wait };
        seeker.retry_at = (!self.log.config().voters.is_empty()).then_some(now + wait);
        (seeker.phase, seeker.is_under_way) = (phase, true);
        seeker.grants.clear();
    }

    fn retry_by(&mut self, at: Duration) {
        if let Role::Seeker(seeker) = &mut self.role {
            seeker.retry_at = seeker.retry_at.map(|planned| planned.min(at));
        }
    }

    /// Leaves another member's campaign alone until then.
    fn hold_back(&mut self, until: Duration) {
        if let Role::Seeker(seeker) = &mut self.role {
            (seeker.retry_at, seeker.is_under_way) = (seeker.retry_at.map(|at| at.max(until)), true);
        }
    }

    /// Something has changed that may let a campaign succeed, so the backoff is cut short.
    pub(crate) fn retry_soon(&mut self, now: Duration) {
        let wait = self.jitter.spread(self.timing.election);
        self.retry_by(now + wait);
    }

    /// Each failed dial to a dead voter breaks its link again. That is no news, and must not cut short a campaign
    /// that the living are answering, or members that are far apart would never finish one.
    pub(crate) fn lose_voter(&mut self, now: Duration, voter: M) {
        let Role::Seeker(seeker) = &mut self.role else { return };
        let is_news = !seeker.lost.contains(&voter);
        seeker.lost.extend(is_news.then_some(voter));
        let is_unanswered = seeker.phase == Phase::PreVoting && seeker.grants.is_empty();
        if is_news
            || is_unanswered
            || seeker.phase == Phase::Checking
            || !rule("raft.failed_dials_end_no_campaign")
        {
            self.retry_soon(now);
        }
    }

    pub(crate) fn tick_seeker(&mut self, now: Duration) {
        if let Role::Seeker(seeker) = &mut self.role
            && seeker.deadline(self.slack).is_some_and(|at| at <= now)
        {
            seeker.tries = seeker.tries.saturating_add(1);
            seeker.silent = seeker.unheard.clone();
            self.pre_vote(now);
        }
    }

    fn may_campaign(&self) -> bool {
        !self.is_removed()
            && !self.is_outrun()
            && (self.checked == self.log.last_index() || !rule("raft.check_before_campaign"))
    }

    fn ballot(&self, term: Term) -> Ballot {
        Ballot {
            term,
            start: self.start,
            last_term: self.log.last_term(),
            last_index: self.log.last_index(),
            generation: self.config().generation,
        }
    }

    fn next_term(&self) -> Term {
        self.vote.term.saturating_add(1)
    }

    fn other_voters(&self) -> Vec<M> {
        self.config().all_voters().filter(|voter| *voter != self.me).collect()
    }

    fn tell_voters(&mut self, message: &Message<M>) {
        for voter in self.other_voters() {
            self.send(voter, message.clone());
        }
    }

    fn pre_vote(&mut self, now: Duration) {
        if !(self.may_campaign() || self.sounds_voters()) {
            self.enter_phase(now, if self.is_removed() { Phase::Waiting } else { Phase::Checking });
            return self.tell_voters(&Message::Seek);
        }
        self.enter_phase(now, Phase::PreVoting);
        let voters = self.other_voters();
        if let Role::Seeker(seeker) = &mut self.role {
            seeker.unheard = voters;
        }
        self.tell_voters(&Message::PreVote(self.ballot(self.next_term())));
        self.count_votes(now);
    }

    /// Starts a real election.
    pub(crate) fn stand(&mut self, now: Duration) {
        if self.may_campaign() && self.next_term() > self.vote.term {
            self.enter_term_voting(now, self.next_term(), Some((self.me, self.start)));
            self.enter_phase(now, Phase::Flushing);
            self.count_votes(now);
        }
    }

    /// Moves a campaign on, as far as its flushes and grants allow.
    pub(crate) fn count_votes(&mut self, now: Duration) {
        if self.phase() == Some(Phase::Flushing)
            && (self.tickets.vote_is_durable() || !rule("raft.flush_before_leading"))
        {
            self.enter_phase(now, Phase::Voting);
            self.tell_voters(&Message::Vote(self.ballot(self.vote.term)));
        }
        let Role::Seeker(seeker) = &self.role else { return };
        if !matches!(seeker.phase, Phase::PreVoting | Phase::Voting) {
            return;
        }
        let grants = [&seeker.grants[..], &[(self.me, self.standing())]].concat();
        let grant = |voter| {
            let given = grants.iter().find(|(from, _)| *from == voter).map(|(_, standing)| *standing);
            given.or_else(|| self.stand_in(voter))
        };
        let is_quorum = |trust: fn(&Self, M, Standing) -> Trust| {
            self.config().is_trusted_quorum(|voter| Some(trust(self, voter, grant(voter)?)))
        };
        // It may have heard of a later charter since it stood.
        let (phase, is_spent) = (seeker.phase, self.is_outrun() && seeker.phase == Phase::Voting);
        let won = !is_spent && is_quorum(Self::cleared_trust);
        if won || is_quorum(Self::trust) {
            let voters = self.config().all_voters().filter(|_| !won);
            let answers = Vec::from_iter(voters.filter_map(|voter| Some((voter, grant(voter)?))));
            self.want_clearance(&answers);
        }
        match phase {
            Phase::PreVoting if won && self.is_disputed() => self.win_dispute(),
            Phase::PreVoting if won => self.stand(now),
            Phase::Voting if won => self.lead(now, &grants),
            _ => {}
        }
    }

    /// The end of the log, as a voter compares it. Unchecked entries count: they may have been acknowledged.
    fn log_end(&self) -> (Term, Index) {
        let last = if rule("raft.vote_counts_unchecked_tail") { self.log.last_index() } else { self.checked };
        (self.log.term(last).unwrap_or(0), last)
    }

    fn is_up_to_date(&self, ballot: Ballot) -> bool {
        let Ballot { generation, last_term, last_index, .. } = ballot;
        (last_term, last_index) >= self.log_end() && self.proven.is_reached(generation, last_term, last_index)
    }

    /// `from` says that it has no leader.
    pub(crate) fn on_leaderless(&mut self, now: Duration, from: M) {
        match &mut self.role {
            Role::Leader(leader) => leader.probe(from),
            Role::Follower(follower) if follower.leader == from && rule("raft.former_leader_says_so") => {
                mark("raft.leader_is_leaderless");
                self.suspect(now, Vacancy::Resignation);
            }
            // This one's leader may have given way unheard and then left, and would never speak up unasked.
            Role::Follower(follower) if rule("raft.followers_ask_their_leader") => follower.owe_answer(),
            _ => {}
        }
        if !rule("raft.rivals_must_hear") {
            self.count_leaderless(from);
        }
    }

    pub(crate) fn on_pre_vote(&mut self, now: Duration, from: M, ballot: Ballot) {
        self.on_leaderless(now, from);
        if ballot.term <= self.vote.term {
            self.send(from, Message::Stale { term: self.vote.term });
        }
        let (theirs, ours) = ((ballot.last_term, ballot.last_index), self.log_end());
        let worthy = ballot.term > self.vote.term
            && self.is_up_to_date(ballot)
            && !self.may_resend_rejected(now, ballot);
        let granted = worthy && self.leader().is_none();
        self.send(from, Message::PreVoteAnswer { term: ballot.term, granted, standing: self.standing() });
        if !self.config().is_member(from) {
            return;
        }
        match (self.phase(), &mut self.role) {
            (_, Role::Follower(follower)) if worthy => follower.remember_denied(now, from, ballot),
            // Of two that ask at once, the longer log goes on, or else the lower name.
            (Some(Phase::PreVoting), _) if granted && (theirs > ours || from < self.me) => {
                self.await_leader(now)
            }
            // It may have just come back, and missed the question.
            (Some(Phase::PreVoting), _) if theirs < ours => {
                self.send(from, Message::PreVote(self.ballot(self.next_term())));
            }
            (Some(Phase::Waiting), _) if granted => self.hold_back(now + self.timing.election),
            _ => {}
        }
    }

    pub(crate) fn on_pre_vote_answer(&mut self, now: Duration, from: M, term: Term, grant: Option<Standing>) {
        if let Role::Seeker(seeker) = &mut self.role {
            seeker.unheard.retain(|voter| *voter != from);
            seeker.silent.retain(|voter| *voter != from);
            if grant.is_none() && rule("raft.rivals_must_hear") {
                self.send(from, Message::Stranded { standing: self.standing() });
            }
        }
        if let Some(standing) = grant.filter(|_| term == self.next_term()) {
            self.record_grant(now, Phase::PreVoting, from, standing);
        }
    }

    pub(crate) fn on_vote(&mut self, now: Duration, from: M, ballot: Ballot) {
        if ballot.term < self.vote.term {
            return self.send(from, Message::Stale { term: self.vote.term });
        }
        let up_to_date = self.is_up_to_date(ballot);
        // A stranger may be a newcomer that this log does not show yet. It is heard only if it can be of use.
        if !self.config().is_member(from) && (self.leader().is_some() || !up_to_date) {
            return mark("raft.stranger_vote_ignored");
        }
        let free = ballot.term > self.vote.term
            || match self.vote.voted_for {
                None => self.leader().is_none(),
                Some((member, start)) => {
                    member == from && (start == ballot.start || !rule("raft.vote_names_start"))
                }
            };
        if free && up_to_date {
            self.enter_term_voting(now, ballot.term, Some((from, ballot.start)));
            self.owes_vote = true;
            if rule("raft.voters_wait_for_their_candidate") {
                let wait = self.jitter.spread(VOTER_WAITS * self.timing.election);
                self.hold_back(now + wait);
            }
        } else if ballot.term > self.vote.term {
            self.enter_term(now, ballot.term);
        }
    }

    /// Sends a granted vote once it is durable.
    pub(crate) fn answer_vote(&mut self) {
        if let Some((member, candidate)) = self.vote.voted_for
            && self.owes_vote
            && (self.tickets.vote_is_durable() || !rule("raft.flush_before_vote"))
        {
            self.owes_vote = false;
            self.send(
                member,
                Message::VoteGranted { term: self.vote.term, candidate, standing: self.standing() },
            );
        }
    }

    pub(crate) fn on_vote_granted(&mut self, now: Duration, from: M, candidate: StartId, standing: Standing) {
        if candidate == self.start || !rule("raft.vote_names_start") {
            self.record_grant(now, Phase::Voting, from, standing);
        }
    }

    fn record_grant(&mut self, now: Duration, phase: Phase, from: M, standing: Standing) {
        if self.config().is_voter(from)
            && let Role::Seeker(seeker) = &mut self.role
            && seeker.phase == phase
        {
            seeker.grants.retain(|(voter, _)| *voter != from);
            seeker.grants.push((from, standing));
            self.count_votes(now);
        }
    }
}
