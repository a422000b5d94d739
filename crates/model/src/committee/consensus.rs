//! Elections, replication and commits. Each step returns `None` if it cannot happen.

use super::replica::{
    Answer, Entry, Index, Kind, MAX_MEMBERS, Member, Members, Replica, Role, Standing, Term,
};
use super::state::{Broken, Committee, OldCopy, State};
use super::{Bounds, Rule};

impl Bounds {
    pub(crate) fn vote(
        &self,
        state: &mut State,
        committee: Committee,
        candidate: Member,
        term: Term,
        voter: Member,
    ) -> Option<()> {
        require(self.listens(state, committee, candidate, voter))?;
        let ballot = (candidate, state.node(candidate).start);
        let asker = state.replica_mut(committee, candidate)?;
        require(self.may_campaign(asker, candidate) && asker.config(self)?.is_voter(voter))?;
        asker.enter_term(term);
        (asker.role, asker.voted_for) = (Role::Candidate, Some(ballot));
        let log_end = asker.log_end();

        let asked = state.replica_mut(committee, voter)?;
        asked.enter_term(term);
        let is_free = asked.voted_for.is_none_or(|earlier| {
            earlier == ballot || earlier.0 == candidate && !self.has(Rule::VoteNamesStart)
        });
        require(asked.term == term && is_free && log_end >= asked.log_end())?;
        asked.voted_for = Some(ballot);

        let answer = state.answer(self, committee, voter, 0);
        state.replica_mut(committee, candidate)?.answers[usize::from(voter)] = Some(answer);
        self.count(state, committee, candidate)
    }

    /// Acts on the answers that a candidate or a leader has.
    pub(crate) fn count(&self, state: &mut State, committee: Committee, counter: Member) -> Option<()> {
        match state.replica(committee, counter)?.role {
            Role::Candidate if self.has_answers(state, committee, counter, 0) => {
                self.lead(state, committee, counter)
            }
            Role::Leader => self.commit(state, committee, counter),
            _ => Some(()),
        }
    }

    /// Whether both replicas run, and `to` goes along with the log of `from`.
    pub(crate) fn listens(&self, state: &State, committee: Committee, from: Member, to: Member) -> bool {
        !self.is_stopped(state, from)
            && !self.is_stopped(state, to)
            && !self.withholds(state, committee, from, to)
    }

    fn may_campaign(&self, replica: &Replica, member: Member) -> bool {
        let votes_at = |index| replica.config_at(self, index).is_some_and(|config| config.is_voter(member));
        (replica.commit..=replica.last_index()).any(votes_at)
    }

    /// The latest answers that `member` has, with its own.
    pub(crate) fn answers(
        &self,
        state: &State,
        committee: Committee,
        member: Member,
    ) -> [Option<Answer>; MAX_MEMBERS] {
        let replica = state.replica(committee, member).expect("it campaigns or leads");
        let mut answers = replica.answers;
        answers[usize::from(member)] = Some(state.answer(self, committee, member, replica.last_index()));
        answers
    }

    /// Whether `member` has a quorum of answers that reach `index`.
    fn has_answers(&self, state: &State, committee: Committee, member: Member, index: Index) -> bool {
        let answers = self.answers(state, committee, member);
        let is_cleared = |voter, said| self.is_cleared(state, committee, member, voter, said);
        self.is_quorum(state, committee, member, is_cleared, |voter| {
            answers[usize::from(voter)].filter(|answer| answer.index >= index)
        })
    }

    fn is_quorum(
        &self,
        state: &State,
        committee: Committee,
        member: Member,
        is_cleared: impl Fn(Member, Answer) -> bool,
        answer: impl Fn(Member) -> Option<Answer>,
    ) -> bool {
        let counter = state.replica(committee, member);
        let Some((counter, config)) = counter.and_then(|it| Some((it, it.config(self)?))) else {
            return false;
        };
        config.has_quorum(self, |voter| {
            answer(voter).or(self.stand_in(state, voter)).map(|said| Standing {
                is_ungated: counter.believes(self, voter, said),
                is_copy: said.is_copy,
                is_cleared: is_cleared(voter, said),
            })
        })
    }

    fn lead(&self, state: &mut State, committee: Committee, leader: Member) -> Option<()> {
        let replica = *state.replica(committee, leader)?;
        self.append_rejoins(state, committee, leader)?;
        let history = &mut state.history[committee as usize];
        if history.terms_led >> replica.term & 1 == 1 {
            state.broken.get_or_insert(Broken::LedTwice);
        }
        history.terms_led |= 1 << replica.term;

        let leader = state.replica_mut(committee, leader)?;
        if leader.log == replica.log {
            leader.log.push(Entry { term: leader.term, kind: Kind::Write });
        }
        (leader.role, leader.answers) = (Role::Leader, [None; MAX_MEMBERS]);
        Some(())
    }

    fn append_rejoins(&self, state: &mut State, committee: Committee, leader: Member) -> Option<()> {
        let answers = self.answers(state, committee, leader);
        let replica = state.replica_mut(committee, leader)?;
        let rejoins = replica.config(self)?.rejoins;
        for member in self.members() {
            if let Some(Answer { start, .. }) = answers[usize::from(member)]
                && rejoins[usize::from(member)] != start
            {
                replica.log.push(Entry { term: replica.term, kind: Kind::Rejoin(member, start) });
            }
        }
        Some(())
    }

    pub(crate) fn append(
        &self,
        state: &mut State,
        committee: Committee,
        leader: Member,
        kind: Kind,
    ) -> Option<()> {
        let replica = *state.replica(committee, leader)?;
        let has = |kind| replica.find(kind).is_some();
        let is_settled =
            replica.log[..replica.commit.into()].last().is_some_and(|entry| entry.term == replica.term);
        let child_is_pending =
            has(Kind::CarveOut) && state.history[Committee::Child as usize].committed.is_empty();
        let is_next = committee == Committee::Parent && !has(kind);
        require(!self.is_stopped(state, leader))?;
        require(match kind {
            Kind::Write => state.used.writes < self.writes,
            Kind::LateWrite => is_next && self.has_era_begun(state),
            Kind::Joint => {
                let is_approved = self.is_approved(state) || !self.has(Rule::Approvals);
                is_next
                    && is_settled
                    && is_approved
                    && !child_is_pending
                    && self.is_mustered(state, leader)?
            }
            Kind::Leave => {
                is_next && is_settled && replica.find(Kind::Joint)? <= replica.commit && self.may_leave(state)
            }
            Kind::CarveOut => is_next && self.terms[1] > 0 && replica.config(self)?.outgoing == Members::NONE,
            Kind::Aim => is_next && self.may_aim(state, &replica),
            Kind::Rejoin(..) => false,
        })?;
        state.used.writes += u8::from(kind == Kind::Write);
        state.replica_mut(committee, leader)?.log.push(Entry { term: replica.term, kind });
        self.commit(state, committee, leader)
    }

    /// Whether a majority of the new voters have answered `leader`, ungated. Only the dead can fail to, and without
    /// any it is not asked, so that the other searches cover changes that begin at any moment.
    fn is_mustered(&self, state: &State, leader: Member) -> Option<bool> {
        let (voters, replica) = (self.new_voters?, state.replica(Committee::Parent, leader)?);
        let answers = self.answers(state, Committee::Parent, leader);
        let counts = |voter: Member| {
            answers[usize::from(voter)].is_some_and(|said| replica.believes(self, voter, said))
        };
        let is_asked = self.dead != Members::NONE && self.has(Rule::NewVotersAreMustered);
        Some(!is_asked || voters.has_majority(counts))
    }

    pub(crate) fn replicate(
        &self,
        state: &mut State,
        committee: Committee,
        leader: Member,
        follower: Member,
        answered: bool,
    ) -> Option<()> {
        require(self.listens(state, committee, leader, follower))?;
        let source = *state.replica(committee, leader)?;
        let is_voter = source.config(self)?.is_voter(follower);
        require(is_voter || committee == Committee::Parent && self.new_voters?.has(follower))?;
        let takes_tail = is_voter || !self.has(Rule::LearnersGetCommittedOnly);
        let index = if takes_tail { source.last_index() } else { source.commit };
        let entries = &source.log[..index.into()];

        let start = state.node(follower).start;
        let replica = state.replica_mut(committee, follower)?;
        require(replica.term <= source.term)?;
        replica.enter_term(source.term);
        replica.step_down();
        replica.birth = replica.birth.or(source.birth);
        let loses_committed = !agree(&replica.log[..replica.commit.into()], entries);
        if !replica.log.starts_with(entries) {
            replica.log = entries.iter().copied().collect();
            replica.commit = replica.commit.min(index);
        }
        replica.learn_commit(follower, start, source.commit);
        if loses_committed {
            state.broken = Some(Broken::Loss);
        }

        if answered {
            let answer = state.answer(self, committee, follower, index);
            state.replica_mut(committee, leader)?.answers[usize::from(follower)] = Some(answer);
            self.append_rejoins(state, committee, leader)?;
            self.commit(state, committee, leader)?;
        }
        Some(())
    }

    fn commit(&self, state: &mut State, committee: Committee, leader: Member) -> Option<()> {
        let (replica, start) = (*state.replica(committee, leader)?, state.node(leader).start);
        let is_own = |index: &Index| replica.log[usize::from(index - 1)].term == replica.term;
        let mut uncommitted = (replica.commit + 1..=replica.last_index()).rev().take_while(is_own);
        let Some(index) = uncommitted.find(|index| self.has_answers(state, committee, leader, *index)) else {
            return Some(());
        };
        state.replica_mut(committee, leader)?.learn_commit(leader, start, index);
        let (known, entries) =
            (&mut state.history[committee as usize].committed, &replica.log[..index.into()]);
        if !agree(known, entries) {
            state.broken = Some(Broken::Loss);
        } else if entries.len() > known.len() {
            *known = entries.iter().copied().collect();
        }
        // The leader's own gate may have lifted, which can commit more.
        self.commit(state, committee, leader)
    }

    /// Whether each committee could elect somebody with every living member up. While none is dead and no start ID has
    /// changed, three or more must also manage with any one member down.
    pub(crate) fn is_electable(&self, state: &State) -> bool {
        let same_starts = state.starts == [0; MAX_MEMBERS] && !state.copies.contains(&OldCopy::Restored);
        let has_spare = self.dead.with(state.dormant) == Members::NONE && self.voters.iter().count() > 2;
        let mut outages = self.members().filter(|_| same_starts && has_spare).map(Some).chain([None]);
        outages.all(|down| {
            [Committee::Parent, Committee::Child].iter().all(|it| self.can_elect(state, *it, down))
        })
    }

    pub(crate) fn can_elect(&self, state: &State, committee: Committee, down: Option<Member>) -> bool {
        let log_end = |member| state.replica(committee, member).copied().unwrap_or_default().log_end();
        let up = || self.living().filter(|member| Some(*member) != down);
        let wins = |member: Member| {
            let stands =
                state.replica(committee, member).is_some_and(|replica| self.may_campaign(replica, member));
            let is_cleared = |_, _| {
                !self.cold_starts
                    || self.would_clear(state, committee, member) && self.can_reach_legacy(state, member)
            };
            stands
                && self.is_quorum(state, committee, member, is_cleared, |voter| {
                    let grants = up().any(|one| one == voter)
                        && log_end(member) >= log_end(voter)
                        && self.listens(state, committee, member, voter);
                    grants.then(|| state.answer(self, committee, voter, 0))
                })
        };
        // A child that no live member has replayed yet waits for its parent, not for an election.
        up().all(|member| !log_end(member).2) || up().any(wins)
    }
}

/// Whether one log is a prefix of the other.
pub(crate) fn agree(one: &[Entry], other: &[Entry]) -> bool {
    one.iter().zip(other).all(|(a, b)| a == b)
}

pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
