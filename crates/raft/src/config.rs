//! Who is in a committee, and what makes a quorum of them.
//!
//! A quorum is a majority of ungated voters, or else every voter, in each half when joint. Every voter is not enough
//! if a majority of them are copies or dormant, or if a gated one lacks a clearance.
//! Elections and commits share that one definition.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_marks::rule;

use crate::{Index, StartId};

/// The most voters in a half, and the most learners.
pub const MAX_MEMBERS: usize = 32;

/// The host's name for a member. A member that loses its disk must come back under another name.
pub trait Member: Copy + Ord + Debug {}
impl<M: Copy + Ord + Debug> Member for M {}

/// What a voter's answer is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trust {
    Uncleared,
    Dormant,
    Copy,
    Gated,
    Ungated,
}

/// A committee's members. It is in force from the moment that it is appended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Config<M> {
    /// Rises by one on entering a joint configuration, and again on leaving it.
    pub generation: u64,
    pub voters: Vec<M>,
    /// The old half. It is empty unless the configuration is joint.
    pub outgoing: Vec<M>,
    pub learners: Vec<M>,
    /// The start ID of each member's latest rejoin.
    pub rejoins: Vec<(M, StartId)>,
}

impl<M> Default for Config<M> {
    fn default() -> Self {
        Self { generation: 0, voters: vec![], outgoing: vec![], learners: vec![], rejoins: vec![] }
    }
}

impl<M: Member> Config<M> {
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Whether `member` votes in either half.
    pub fn is_voter(&self, member: M) -> bool {
        self.voters.contains(&member) || self.outgoing.contains(&member)
    }

    /// Whether `member` is a voter or a learner.
    pub fn is_member(&self, member: M) -> bool {
        self.is_voter(member) || self.learners.contains(&member)
    }

    /// The voters of both halves, each once.
    pub fn all_voters(&self) -> impl Iterator<Item = M> + '_ {
        self.voters.iter().chain(self.outgoing.iter().filter(|old| !self.voters.contains(old))).copied()
    }

    /// The voters and learners, each once.
    pub fn members(&self) -> impl Iterator<Item = M> + '_ {
        self.all_voters().chain(self.learners.iter().copied())
    }

    /// The start ID of `member`'s latest rejoin.
    pub fn start_of(&self, member: M) -> Option<StartId> {
        self.rejoins.iter().find(|(listed, _)| *listed == member).map(|(_, start)| *start)
    }

    pub(crate) fn rejoin(&mut self, member: M, start: StartId) {
        self.rejoins.retain(|(listed, _)| *listed != member);
        self.rejoins.push((member, start));
    }

    /// Whether it has voters, keeps to [`MAX_MEMBERS`], and lists nobody twice.
    pub fn is_well_formed(&self) -> bool {
        let is_set = |list: &[M]| {
            list.len() <= MAX_MEMBERS && list.iter().enumerate().all(|(at, one)| !list[..at].contains(one))
        };
        !self.voters.is_empty()
            && [&self.voters, &self.outgoing, &self.learners].into_iter().all(|list| is_set(list))
            && !self.learners.iter().any(|learner| self.is_voter(*learner))
            && self.rejoins.len() <= 3 * MAX_MEMBERS
    }

    /// The highest index that a quorum has reached. `answer` gives a voter's index, and whether it is ungated.
    pub fn quorum_index(&self, answer: impl Fn(M) -> (Index, bool)) -> Index {
        self.trusted_index(|voter| {
            let (index, ungated) = answer(voter);
            (index, if ungated { Trust::Ungated } else { Trust::Gated })
        })
    }

    pub(crate) fn is_trusted_quorum(&self, agrees: impl Fn(M) -> Option<Trust>) -> bool {
        self.trusted_index(|voter| agrees(voter).map_or((0, Trust::Gated), |trust| (1, trust))) > 0
    }

    pub(crate) fn trusted_index(&self, answer: impl Fn(M) -> (Index, Trust)) -> Index {
        let incoming = half_index(&self.voters, &answer);
        if self.is_joint() && rule("raft.joint_needs_both_halves") {
            incoming.min(half_index(&self.outgoing, &answer))
        } else {
            incoming
        }
    }

    /// Whether a quorum agrees. `answer` gives whether a voter agrees, and whether it is ungated.
    pub fn has_quorum(&self, answer: impl Fn(M) -> (bool, bool)) -> bool {
        self.quorum_index(|voter| {
            let (agrees, ungated) = answer(voter);
            (Index::from(agrees), ungated)
        }) > 0
    }
}

fn half_index<M: Member>(half: &[M], answer: &impl Fn(M) -> (Index, Trust)) -> Index {
    let mut answers: Vec<(Index, Trust)> = half.iter().map(|voter| answer(*voter)).collect();
    answers.sort_unstable_by(|a, b| b.cmp(a));
    let by_majority = answers.iter().filter(|(_, trust)| *trust == Trust::Ungated).nth(half.len() / 2);
    let count = |wanted: Trust| answers.iter().filter(|(_, trust)| *trust == wanted).count();
    let dormant = count(Trust::Dormant);
    let copies = count(Trust::Copy) + dormant;
    // Dormant voters store nothing more, so the others must be a majority.
    let are_cleared = count(Trust::Uncleared) == 0 && 2 * dormant < half.len();
    let excused = usize::from(!rule("raft.lost_members_count"));
    let by_everyone = answers
        .iter()
        .nth_back(excused)
        .filter(|_| are_cleared && copies <= half.len() / 2 && rule("raft.every_member_is_a_quorum"));
    by_majority.max(by_everyone).map_or(0, |(index, _)| *index)
}
