//! Leading: appending, counting answers, committing, and stepping down.
//!
//! A leader sends entries before its own flush, and counts itself only after. It commits only entries of its own
//! term by counting, and has a deadline only while something is outstanding.

use std::time::Duration;

use bytes::Bytes;
use keelway_marks::{mark, rule};

use crate::config::Trust;
use crate::membership::Transfer;
use crate::peer::Peer;
use crate::replica::Role;
use crate::timing::{Patience, SLOW_COMMIT_WAITS};
use crate::{Config, Effect, Entry, Gate, Index, Member, Message, Progress, Raft, Standing, Term, Vacancy};

#[derive(Clone, Debug)]
pub(crate) struct Leader<M> {
    /// The other members of the configuration at the tip.
    pub peers: Vec<Peer<M>>,
    pub transfer: Option<Transfer<M>>,
    /// When it last called on the voters of a change to come.
    pub mustered_at: Option<Duration>,
    since: Duration,
    /// It steps down then, unless it has committed something more.
    commit_by: Option<Duration>,
    /// How often that has been put off since the last commit.
    slow_waits: u8,
    /// It steps down then, unless a quorum has answered.
    verify_by: Option<Duration>,
}

impl<M: Member> Leader<M> {
    pub fn deadline(&self, slack: Duration) -> Option<Duration> {
        let own = [self.commit_by, self.verify_by, self.transfer.as_ref().map(|transfer| transfer.until)];
        self.peers.iter().map(Peer::deadline).chain(own.map(|at| Some(at? + slack))).flatten().min()
    }

    pub fn peer(&self, member: M) -> Option<&Peer<M>> {
        self.peers.iter().find(|peer| peer.member == member)
    }

    fn peer_mut(&mut self, member: M) -> Option<&mut Peer<M>> {
        self.peers.iter_mut().find(|peer| peer.member == member)
    }

    pub fn probe(&mut self, member: M) {
        if let Some(peer) = self.peer_mut(member) {
            peer.probe();
        }
    }

    pub fn link_reset(&mut self, member: M) {
        if let Some(peer) = self.peer_mut(member) {
            peer.link_reset();
        }
    }
}

impl<M: Member> Raft<M> {
    /// Appends `data`. Returns `None` unless this replica leads and is not handing over.
    pub fn propose(&mut self, now: Duration, data: Bytes) -> Option<Index> {
        self.can_propose().then(|| self.append(now, None, data))
    }

    /// Whether [`propose`](Self::propose) would append.
    pub fn can_propose(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.transfer.is_none())
    }

    /// Whether this replica leads, has committed its whole log, and has said so to each member that takes its entries.
    pub fn has_told_all_commits(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        self.commit == self.log.last_index()
            && leader.peers.iter().all(|peer| !peer.awaits_notice(self.commit))
    }

    /// Steps down, if leading, and tells the followers.
    pub fn resign(&mut self, now: Duration) {
        let Role::Leader(leader) = &self.role else { return };
        if rule("raft.former_leader_says_so") {
            let message = Message::Resign { term: self.vote.term };
            let notices =
                leader.peers.iter().map(|peer| Effect::Send { to: peer.member, message: message.clone() });
            self.effects.extend(notices);
        }
        self.vacancy = Vacancy::Resignation;
        self.await_leader(now);
    }

    /// What this leader knows of `member`, which may be itself.
    pub fn progress(&self, member: M) -> Option<Progress> {
        let Role::Leader(leader) = &self.role else { return None };
        let (matched, standing, heard_at) = match leader.peer(member) {
            Some(peer) => (peer.matched, peer.standing, peer.heard_at),
            None if member == self.me => (self.durable_index(), Some(self.standing()), leader.since),
            None => return None,
        };
        Some(Progress {
            matched,
            ungated: standing.is_some_and(|said| self.believes(member, said)),
            heard_at,
        })
    }

    /// `member` said at that time that it is busy receiving from this node, so its answers will be late.
    pub fn is_receiving(&mut self, member: M, at: Duration) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.peer_mut(member).filter(|peer| peer.heard_at < at)
        {
            (peer.heard_at, peer.answered) = (at, true);
        }
    }

    /// Whether this leader counts `member`'s latest answer, or its own state, as ungated.
    pub fn counts(&self, member: M) -> bool {
        self.progress(member).is_some_and(|progress| progress.ungated)
    }

    /// How far `voter` holds this leader's log, and what it last said of itself.
    fn latest_answer(&self, voter: M) -> Option<(Index, Standing)> {
        let Role::Leader(leader) = &self.role else { return None };
        match leader.peer(voter) {
            Some(Peer { matched, standing: Some(standing), .. }) => Some((*matched, *standing)),
            Some(_) => Some((self.log.last_index(), self.stand_in(voter)?)),
            None => (voter == self.me).then(|| (self.durable_index(), self.standing())),
        }
    }

    /// The same, with what its word is worth by `trust`.
    fn weighed_answer(&self, voter: M, trust: fn(&Self, M, Standing) -> Trust) -> (Index, Trust) {
        self.latest_answer(voter).map_or((0, Trust::Gated), |(held, said)| (held, trust(self, voter, said)))
    }

    /// Wants a clearance if only the lack of one keeps more from being committed.
    fn check_for_cold_quorum(&mut self) {
        let is_cold = self.commit < self.log.last_index()
            && self.config().all_voters().any(|voter| !self.counts(voter))
            && self.config().trusted_index(|voter| self.weighed_answer(voter, Self::trust))
                > self.commit.max(self.cleared_index());
        let voters = self.config().all_voters().filter(|_| is_cold);
        let answers = Vec::from_iter(voters.filter_map(|voter| Some((voter, self.latest_answer(voter)?.1))));
        self.want_clearance(&answers);
    }

    /// The highest index that a quorum holds.
    fn cleared_index(&self) -> Index {
        self.config().trusted_index(|voter| self.weighed_answer(voter, Self::cleared_trust))
    }

    /// Whether the voters that `agree` are a quorum, by their latest answers.
    fn is_quorum(&self, agrees: impl Fn(M) -> bool) -> bool {
        self.config().is_trusted_quorum(|voter| {
            Some(self.weighed_answer(voter, Self::trust).1)
                .filter(|trust| agrees(voter) || *trust == Trust::Dormant)
        })
    }

    /// Takes office. The first entry also rejoins the voters that need it.
    pub(crate) fn lead(&mut self, now: Duration, grants: &[(M, Standing)]) {
        let leader = Leader {
            peers: vec![],
            transfer: None,
            mustered_at: None,
            since: now,
            commit_by: None,
            slow_waits: 0,
            verify_by: None,
        };
        self.role = Role::Leader(Box::new(leader));
        let mut config = self.config().clone();
        for (voter, standing) in grants {
            if config.is_member(*voter) && config.start_of(*voter) != Some(standing.start) {
                config.rejoin(*voter, standing.start);
            }
        }
        let changed = config != *self.config();
        self.append(now, changed.then_some(config), Bytes::new());
    }

    pub(crate) fn append(&mut self, now: Duration, config: Option<Config<M>>, data: Bytes) -> Index {
        let new_members = config.is_some() || self.log.last_term() < self.vote.term;
        let index = self.push(Entry { term: self.vote.term, config: config.map(Box::new), data });
        (self.checked, self.matched) = (index, index);
        let Role::Leader(leader) = &mut self.role else { return index };
        leader.commit_by.get_or_insert(now + self.timing.step_down);
        if new_members || leader.peers.is_empty() {
            let config = self.log.config();
            leader.peers.retain(|peer| config.is_member(peer.member));
            for member in config.members().filter(|member| *member != self.me) {
                if leader.peer(member).is_none() {
                    let sent = if config.is_voter(member) { index - 1 } else { self.commit };
                    leader.peers.push(Peer::new(now, member, sent));
                }
            }
        }
        index
    }

    pub(crate) fn on_ack(
        &mut self,
        now: Duration,
        from: M,
        standing: Standing,
        held: Index,
        acked: Index,
        commit: Index,
    ) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.peer_mut(from)
            && acked <= held
            && held <= self.log.last_index()
        {
            peer.on_ack(now, standing, held, acked, commit);
            self.advance_commit(now);
        }
    }

    pub(crate) fn on_miss(
        &mut self,
        now: Duration,
        from: M,
        standing: Standing,
        prev: Index,
        hint: (Index, Term),
    ) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.peer_mut(from)
        {
            if peer.on_miss(now, standing, prev, hint, &self.log, &self.timing) {
                mark("raft.catch_up_needed");
                self.effects.push(Effect::CatchUp { member: from });
            }
            self.advance_commit(now);
        }
    }

    /// Commits what a quorum holds, and does what waited for that.
    pub(crate) fn advance_commit(&mut self, now: Duration) {
        // A commit can lift this leader's own gate, which can commit more.
        while self.is_leader() {
            let index = self.cleared_index();
            let own_term = self.log.term(index) == Some(self.vote.term) || !rule("raft.commit_own_term_only");
            if index <= self.commit || !own_term {
                break;
            }
            self.commit_through(index);
            if let Role::Leader(leader) = &mut self.role {
                leader.slow_waits = 0;
                leader.commit_by = (index < self.log.last_index()).then_some(now + self.timing.step_down);
            }
        }
        let Role::Leader(leader) = &self.role else { return };
        self.held_by_all = leader.peers.iter().map(|peer| peer.matched).fold(self.flushed, Index::min);
        self.check_for_cold_quorum();
        self.append_rejoins(now);
        self.leave_if_removed(now);
    }

    /// Rejoins the members that answer under a new start ID, each at most once for each commit.
    fn append_rejoins(&mut self, now: Duration) {
        let Role::Leader(leader) = &mut self.role else { return };
        let mut changed: Option<Config<M>> = None;
        for peer in &mut leader.peers {
            if let Some(Standing { start, .. }) = peer.standing
                && self.log.config().start_of(peer.member) != Some(start)
                && peer.rejoin_index <= self.commit
            {
                changed.get_or_insert_with(|| self.log.config().clone()).rejoin(peer.member, start);
                peer.rejoin_index = self.log.last_index() + 1;
            }
        }
        if changed.is_some() {
            mark("raft.rejoin_appended");
            self.append(now, changed, Bytes::new());
        }
    }

    /// Asks every member, and steps down unless a quorum answers in time.
    pub fn verify_quorum(&mut self, now: Duration) {
        self.verify_quorum_within(now, self.wait_for_answers(now));
    }

    /// Its own patience is for a quorum that nobody else could lead, so a leader that has rivals goes without it. What it
    /// has from failed terms stays, since those were its rivals' turns.
    pub(crate) fn on_doubt(&mut self, now: Duration) {
        let failed_terms = if rule("raft.failed_rivals_are_not_heeded") { self.failed_terms() } else { 0 };
        self.verify_quorum_within(now, Patience::default().stretch(self.timing.step_down, failed_terms, now));
    }

    fn verify_quorum_within(&mut self, now: Duration, wait: Duration) {
        if let Role::Leader(leader) = &mut self.role
            && leader.verify_by.is_none_or(|by| by > now + wait)
        {
            leader.verify_by = Some(now + wait);
            leader.peers.iter_mut().for_each(Peer::call_roll);
        }
    }

    fn wait_for_answers(&self, now: Duration) -> Duration {
        self.patience.stretch(self.timing.step_down, self.failed_terms(), now)
    }

    /// Each leader appends an entry, so the uncommitted tail has a change of term for each that failed.
    fn failed_terms(&self) -> u64 {
        let tail = self.commit + 1..self.log.last_index();
        tail.filter(|index| self.log.term(*index) != self.log.term(index + 1)).count() as u64
    }

    pub(crate) fn tick_leader(&mut self, now: Duration) {
        let Role::Leader(leader) = &mut self.role else { return };
        let fell_silent = leader.peers.iter_mut().map(|peer| peer.tick(now)).filter(|fell| *fell).count() > 0;
        let is_past = |at: Duration| at + self.slack <= now;
        let verify = leader.verify_by.take_if(|at| is_past(*at)).is_some();
        let gave_up = leader.transfer.take_if(|transfer| is_past(transfer.until)).is_some();
        let stuck = leader.commit_by.is_some_and(is_past) && !self.waits_for_slow_quorum(now);
        let is_unanswered = stuck || verify && !self.quorum_answered();
        if is_unanswered {
            self.patience.raise(now);
        }
        if is_unanswered || gave_up && self.is_removed() {
            mark("raft.stepped_down");
            self.resign(now);
        } else if fell_silent || gave_up {
            // It may be this leader that is deaf, while its questions keep the followers from electing.
            // After a failed transfer, the answers also show who could take over.
            self.verify_quorum(now);
        }
    }

    /// A quorum that still answers is only slow, and would be as slow for any other leader.
    fn waits_for_slow_quorum(&mut self, now: Duration) -> bool {
        let lately = self.wait_for_answers(now) + self.slack;
        let answers = |voter| self.progress(voter).is_some_and(|progress| now < progress.heard_at + lately);
        let is_slow = self.is_quorum(|voter| voter == self.me || answers(voter));
        let Role::Leader(leader) = &mut self.role else { return false };
        // A member that holds the whole log says nothing unless it is asked.
        let complete = leader.peers.iter_mut().filter(|peer| peer.matched == self.log.last_index());
        complete.filter(|_| rule("raft.waiting_leaders_call_the_roll")).for_each(Peer::probe);
        leader.slow_waits += 1;
        leader.commit_by = Some(now + self.timing.step_down);
        is_slow && leader.slow_waits < SLOW_COMMIT_WAITS && rule("raft.slow_quorum_keeps_its_leader")
    }

    fn quorum_answered(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        self.is_quorum(|voter| leader.peer(voter).is_none_or(|peer| peer.answered))
    }

    /// Whether `peer` can read a notice, and no commit can change what its answers are worth.
    fn takes_notices(&self, peer: &Peer<M>) -> bool {
        let is_settled =
            |said: Standing| matches!(said.gate, Gate::Lifted { .. }) && self.believes(peer.member, said);
        self.uses_notices
            && (peer.standing.is_some_and(is_settled) || !rule("raft.gated_members_answer_commits"))
    }

    /// Composes the appends that are due, and sets the deadlines for their answers.
    pub(crate) fn replicate(&mut self, now: Duration, mut may_carry: impl FnMut(M, u64) -> bool) {
        let Role::Leader(leader) = &mut self.role else { return };
        let (term, commit, held_by_all) = (self.vote.term, self.commit, self.held_by_all);
        let mut peers = std::mem::take(&mut leader.peers);
        for peer in &mut peers {
            peer.takes_notices = self.takes_notices(peer);
            peer.note_commit(now, commit, self.log.last_index());
            let takes_tail =
                self.log.config().is_voter(peer.member) || !rule("raft.learners_get_committed_only");
            let limit = if takes_tail { self.log.last_index() } else { commit };
            if peer.take_notice(limit, commit) {
                self.send(peer.member, Message::Notice { term, commit, held_by_all });
            }
            while let Some((prev_index, entries)) =
                peer.next_append(&self.log, limit, commit, &self.timing, &mut may_carry)
            {
                let prev_term = self.log.term(prev_index).unwrap_or(0);
                let message = Message::Append { term, prev_index, prev_term, entries, commit, held_by_all };
                self.effects.push(Effect::Send { to: peer.member, message });
            }
            peer.plan(now, limit, commit, &self.timing, self.slack);
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.peers = peers;
        }
        self.hand_over_if_ready();
    }
}
