//! One member's replica of one committee: its log, the configurations in it, and its gate.

use tinyvec::ArrayVec;

use super::{Bounds, Rule};

pub const MAX_MEMBERS: usize = 5;
/// No check's bounds allow a longer log. One that did would panic, not cut the search short.
const MAX_ENTRIES: usize = 12;

pub type Member = u8;
pub type Term = u8;
/// A count of entries after the birth.
pub type Index = u8;
/// Each member numbers its starts from 0.
pub type Start = u8;
pub type Log = ArrayVec<[Entry; MAX_ENTRIES]>;

/// A set of members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Members(u8);

impl Members {
    pub const NONE: Self = Self(0);

    pub const fn of(members: &[Member]) -> Self {
        match members {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1 << *first | Self::of(rest).0),
        }
    }

    pub fn with(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    pub fn has(self, member: Member) -> bool {
        self.0 >> member & 1 == 1
    }

    pub fn has_majority(self, test: impl Fn(Member) -> bool) -> bool {
        2 * self.iter().filter(|member| test(*member)).count() > self.iter().count()
    }

    pub fn iter(self) -> impl Iterator<Item = Member> {
        (0..MAX_MEMBERS as Member).filter(move |member| self.has(*member))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Write,
    /// A write that is sent after the era of the decree has begun.
    LateWrite,
    Rejoin(Member, Start),
    Joint,
    Leave,
    CarveOut,
    /// The leader aims at a member's new key.
    Aim,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: Term,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    pub voters: Members,
    pub outgoing: Members,
    pub rejoins: [Start; MAX_MEMBERS],
}

/// How a counter takes one member's answer.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub is_ungated: bool,
    pub is_copy: bool,
    pub is_cleared: bool,
}

impl Config {
    pub fn is_voter(&self, member: Member) -> bool {
        self.voters.with(self.outgoing).has(member)
    }

    /// `answer` is `None` for a voter that does not agree.
    pub fn has_quorum(&self, bounds: &Bounds, answer: impl Fn(Member) -> Option<Standing>) -> bool {
        let agrees = |half: Members| {
            let size = half.iter().count();
            let answers: ArrayVec<[Standing; MAX_MEMBERS]> = half.iter().filter_map(&answer).collect();
            let ungated = answers.iter().filter(|one| one.is_ungated || !bounds.has(Rule::Gate)).count();
            let copies = answers.iter().filter(|one| one.is_copy && !one.is_ungated).count();
            let is_founded = (copies <= size / 2 || !bounds.has(Rule::CopiesMakeNoQuorum))
                && answers.iter().all(|one| one.is_ungated || one.is_cleared);
            let excused = usize::from(!bounds.has(Rule::LostMembersCount));
            ungated > size / 2
                || answers.len() + excused >= size && is_founded && bounds.has(Rule::EveryMemberIsAQuorum)
        };
        agrees(self.voters)
            && (self.outgoing == Members::NONE || !bounds.has(Rule::BothHalves) || agrees(self.outgoing))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    Closed,
    Empty,
    /// By the rejoin at this index, or by the birth.
    Lifted(Index),
    Vouched,
}

/// A granted vote, or an acknowledgement of `index` entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    pub start: Start,
    pub gate: Gate,
    pub is_copy: bool,
    pub index: Index,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

/// `commit`, `role`, `answers` and `cleared` are in memory. The rest is on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// `None` in an empty replica.
    pub birth: Option<Config>,
    pub log: Log,
    pub term: Term,
    pub voted_for: Option<(Member, Start)>,
    /// The start whose gate last lifted, and the index of its rejoin.
    pub lifted: Option<(Start, Index)>,
    pub commit: Index,
    pub role: Role,
    pub answers: [Option<Answer>; MAX_MEMBERS],
    /// The starts that its latest clearance names.
    pub cleared: Option<[Option<Start>; MAX_MEMBERS]>,
}

impl Replica {
    pub fn last_index(&self) -> Index {
        self.log.len() as Index
    }

    /// What a voter compares.
    pub fn log_end(&self) -> (Term, Index, bool) {
        (self.log.last().map_or(0, |entry| entry.term), self.last_index(), self.birth.is_some())
    }

    pub fn find(&self, kind: Kind) -> Option<Index> {
        self.log.iter().position(|entry| entry.kind == kind).map(|at| at as Index + 1)
    }

    pub fn config_at(&self, bounds: &Bounds, index: Index) -> Option<Config> {
        let mut config = self.birth?;
        for entry in self.log.iter().take(index.into()) {
            match entry.kind {
                Kind::Rejoin(member, start) => config.rejoins[usize::from(member)] = start,
                Kind::Joint => (config.outgoing, config.voters) = (config.voters, bounds.new_voters?),
                Kind::Leave => config.outgoing = Members::NONE,
                Kind::Write | Kind::LateWrite | Kind::CarveOut | Kind::Aim => {}
            }
        }
        Some(config)
    }

    pub fn config(&self, bounds: &Bounds) -> Option<Config> {
        self.config_at(bounds, Index::MAX)
    }

    /// The start of `member`'s latest rejoin up to `index`, and where that rejoin is.
    pub fn rejoin_at(&self, member: Member, index: Index) -> Option<(Start, Index)> {
        let mut rejoins = self.log.iter().zip(1..=index).filter_map(|(entry, at)| match entry.kind {
            Kind::Rejoin(who, start) if who == member => Some((start, at)),
            _ => None,
        });
        rejoins.next_back().or(Some((self.birth?.rejoins[usize::from(member)], 0)))
    }

    /// The gate of `me`'s `start`, as this replica sees it.
    pub fn gate(&self, bounds: &Bounds, me: Member, start: Start) -> Gate {
        let known = if bounds.has(Rule::LiftOnCommit) { self.commit } else { self.last_index() };
        let saved = self.lifted.filter(|(who, at)| *who == start && known < *at);
        match saved.or(self.rejoin_at(me, known)) {
            Some((named, at)) if named == start => Gate::Lifted(at),
            None if bounds.has(Rule::EmptyFounderCounts) => Gate::Empty,
            _ => Gate::Closed,
        }
    }

    /// Whether this replica counts `member`'s answer as ungated.
    pub fn believes(&self, bounds: &Bounds, member: Member, answer: Answer) -> bool {
        let last = self.last_index();
        let since = match answer.gate {
            Gate::Closed => return false,
            Gate::Vouched => {
                let is_later =
                    |index| self.rejoin_at(member, index).is_some_and(|(start, _)| start > answer.start);
                return !(bounds.has(Rule::VouchesEnd) && (self.commit..=last).any(is_later));
            }
            Gate::Lifted(at) if bounds.has(Rule::NoOtherStartSince) => at.min(last),
            Gate::Lifted(_) => last,
            Gate::Empty => self.commit,
        };
        let names_it = |index| self.rejoin_at(member, index).is_some_and(|(start, _)| start == answer.start);
        !bounds.has(Rule::LatestRejoinOnly) || (since..=last).all(names_it)
    }

    pub fn learn_commit(&mut self, me: Member, start: Start, commit: Index) {
        self.commit = self.commit.max(commit);
        if let Some((named, at @ 1..)) = self.rejoin_at(me, self.commit)
            && named == start
            && self.lifted.is_none_or(|(who, earlier)| who != start || earlier < at)
        {
            self.lifted = Some((start, at));
        }
    }

    pub fn step_down(&mut self) {
        (self.role, self.answers) = (Role::Follower, [None; MAX_MEMBERS]);
    }

    pub fn enter_term(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.voted_for) = (term, None);
            self.step_down();
        }
    }
}
