//! The promises, and the limits that excuse them. The judge sees everything, the ghosts included.

use super::lines::{Line, NS, Numbered};
use super::nodes::Nodes;
use super::quorums::Quorum;
use super::state::{Entry, Group, Source, State};
use super::{Bounds, Rule};

/// The cases in which the nodes that are asked hold the same bytes as in a harmless history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Limit {
    /// Most present members are put back, most of them unmarked, and no finished move shows it.
    PresentMajority,
    /// A roll call has no outsiders, or needs one that was put back, retired or named lost.
    Outsiders,
    /// The roster was recovered from sources that all missed a move.
    ForgottenMove,
    /// A majority that was named lost runs on, or restarts out of reach. The judge follows it, to see that its numbers stay its own.
    NamedLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Broken {
    CommittedEntriesAreLost,
    OldDataStartsBesideItsSuccessor,
    ReplacedCommitteeCommits,
    RevokedKeyWrites,
    NumberIsGivenTwiceWithoutResume,
    ReaderGoesOnAcrossAFork,
    ReaderKeepsALostEntry,
    LivingChildIsReplaced,
    NoPlanCanBeMade,
    SeedLacksWhatAnAnsweringNodeHolds,
    MemberMixesTwoHistories,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Fine,
    Excused,
    Broken(Broken),
}

impl State {
    /// Whether the stewards have named as lost a majority that now acts.
    pub(super) fn is_named_lost(&self, d: usize, g: usize, quorum: Quorum) -> bool {
        let (members, outgoing) = self.groups[g].charter(quorum.len);
        [members, outgoing].into_iter().any(|half| (quorum.by & self.decrees[d].lost).is_most_of(half))
    }

    /// Whether two logs of a namespace are one, or part at a `Resume` that was signed for its committee's era, or at an
    /// entry that was withheld until such a `Resume`.
    pub(super) fn part_by_consent(&self, one: &Line, other: &Line) -> bool {
        let is_consent = |one: &Numbered| matches!(one.entry, Entry::Resume { era, .. } if era == self.era(one.group.into()));
        let consents = |line: &Line, at: usize| {
            line.get(at + usize::from(line[at].was_withheld)).is_some_and(is_consent)
        };
        one.parting(other).is_none_or(|at| consents(one, at) || consents(other, at))
    }
}

impl Bounds {
    /// Whether this quorum should exist.
    pub(super) fn judge_quorum(&self, state: &State, g: usize, quorum: Quorum) -> Verdict {
        let group = &state.groups[g];
        let clearance = group.clearance.filter(|_| quorum.is_cold);
        let is_excused = clearance.and_then(|one| one.excuse).is_some_and(|limit| Some(limit) != self.shows);
        let is_forgotten =
            || state.all().any(|(h, one)| one.is_forgotten && (h == g || state.descends(g, h)));
        match state.replaced_by(g) {
            _ if is_excused && state.signed().any(|(d, one)| one.is_ready && state.replaces(d, g)) => {
                Verdict::Excused
            }
            None if quorum.len == group.len => Verdict::Fine,
            _ if is_excused => Verdict::Excused,
            None => Verdict::Broken(Broken::CommittedEntriesAreLost),
            Some(_) if quorum.len < group.len => Verdict::Broken(Broken::CommittedEntriesAreLost),
            Some(_) if clearance.is_some_and(|one| one.is_late) => {
                Verdict::Broken(Broken::OldDataStartsBesideItsSuccessor)
            }
            Some(d) if quorum.by.meets(state.decrees[d].warned) => {
                Verdict::Broken(Broken::ReplacedCommitteeCommits)
            }
            Some(d)
                if self.shows != Some(Limit::NamedLost)
                    && (group.has_outlived || state.is_named_lost(d, g, quorum)) =>
            {
                Verdict::Fine
            }
            // A decree cannot reach the members of a move that a recovered roster has lost.
            Some(_) if is_forgotten() => Verdict::Excused,
            Some(_) => Verdict::Broken(Broken::ReplacedCommitteeCommits),
        }
    }

    /// The limit that covers a cold start from `len` entries, whoever clears it. The first never covers undoing a
    /// finished move, of this committee or of a child, unless the roster that records the child's is what was put back.
    pub(super) fn own_excuse(&self, state: &State, g: usize, len: u8) -> Option<Limit> {
        let group = &state.groups[g];
        let (members, outgoing) = group.charter(group.len);
        let is_put_back = |half: Nodes| {
            group.forgot.is_most_of(half) && !group.copies.is_most_of(half) && !half.meets(state.dead)
        };
        let has_moved = |(h, child): (usize, &Group)| {
            state.descends(h, g)
                && child.finished_move() > 0
                && (!group.owns(len, self.roster) || child.owns(child.len, self.roster))
                && !(child.is_forgotten || child.is_decree_missed)
        };
        let forks_child = group.last_carve(group.len) > len && state.all().any(has_moved);
        let is_shown = group.finished_move() > len || forks_child || state.replaced_by(g).is_some();
        if group.is_forgotten || group.is_decree_missed {
            return Some(Limit::ForgottenMove);
        }
        ((is_put_back(members) || is_put_back(outgoing)) && !is_shown).then_some(Limit::PresentMajority)
    }

    /// Judges what readers can be shown, now that the committee has committed `entry`.
    pub(super) fn judge_lines(&self, state: &State, g: usize, entry: Entry) -> Option<Broken> {
        if entry == Entry::Cheat {
            return Some(Broken::RevokedKeyWrites);
        }
        let serves = |h: usize, ns| {
            let group = &state.groups[h];
            group.owns(group.len, ns) && (group.decree == 0 || state.decree_of(h).has_begun)
        };
        for ns in [NS, self.roster].into_iter().filter(|ns| state.decree_count > 1 && serves(g, *ns)) {
            let ours = self.line(state, g, state.groups[g].len, ns);
            for (h, other) in state.all().filter(|(h, _)| *h != g && serves(*h, ns)) {
                let theirs = self.line(state, h, other.len, ns);
                if !state.part_by_consent(&ours, &theirs) {
                    return Some(Broken::NumberIsGivenTwiceWithoutResume);
                }
                if state.era(h) < state.era(g)
                    && self.reads_on(state, &theirs, state.era(h), &ours)
                    && !ours.starts_with(&theirs)
                {
                    return Some(Broken::ReaderGoesOnAcrossAFork);
                }
                let kept = self.kept_for(state.era(h), &ours).min(theirs.len());
                if state.era(h) < state.era(g) && ours[..kept] != theirs[..kept] {
                    return Some(Broken::ReaderKeepsALostEntry);
                }
            }
        }
        None
    }

    /// How many entries a later log tells a reader of `era` that it may keep.
    fn kept_for(&self, era: u8, later: &Line) -> usize {
        let resumed = |entry| if let Entry::Resume { era, .. } = entry { Some(era) } else { None };
        if era > 0 && later.entries().all(|entry| resumed(entry) != Some(era)) {
            return 0;
        }
        let Some(at) = later.entries().position(|entry| resumed(entry) > Some(era)) else {
            return later.len();
        };
        at - usize::from(at > 0 && later[at - 1].was_withheld && self.has(Rule::ResumeNamesFirst))
    }

    /// Whether a reader that has read `seen` in `era` goes on in a later era's log.
    fn reads_on(&self, state: &State, seen: &Line, era: u8, later: &Line) -> bool {
        later.get(..seen.len()).is_some_and(|same_size| match self.has(Rule::CursorsCompareRoots) {
            true => same_size == &seen[..],
            false => same_size.iter().all(|one| state.era(one.group.into()) <= era),
        })
    }

    /// Judges the entries that these nodes apply as they catch up. Applying passes over the numbers that a node has.
    pub(super) fn judge_catch_up(&self, state: &State, g: usize, by: Nodes) -> Option<Broken> {
        if self.has(Rule::AncestorsSkipLaterEras) || !state.groups[g].covers(NS) {
            return None;
        }
        let applied = self.line(state, g, state.groups[g].len, NS).len();
        let is_mixed = |(h, later): (usize, &Group)| {
            let is_shorter = |node: usize| {
                later.held[node] > 0 && self.line(state, h, later.held[node], NS).len() < applied
            };
            state.era(h) > state.era(g) && later.covers(NS) && by.iter().any(is_shorter)
        };
        state.all().any(is_mixed).then_some(Broken::MemberMixesTwoHistories)
    }

    /// Judges a seed against what these nodes hold when they report, or have forgotten for an era that never began.
    pub(super) fn judge_seed(&self, state: &State, d: usize, nodes: Nodes) -> Option<Broken> {
        let decree = &state.decrees[d];
        let members = state.groups[usize::from(decree.group)].first_members;
        let era_of = |line: &Line| line.last().map_or(0, |last| state.era(last.group.into()));
        for ns in decree.prefix..decree.end {
            let seed = self.read(state, decree.seed[usize::from(ns)], ns);
            for (g, group) in
                state.all().filter(|(_, group)| group.covers(ns) && usize::from(group.decree) < d)
            {
                for node in nodes.iter() {
                    let is_wasted = state.replaced_by(g).is_none() && !group.erased.has(node);
                    let len = group.held[node].max(if is_wasted { group.dropped[node] } else { 0 });
                    let line = self.read(state, Source { group: g as u8, len, unsaved: 0 }, ns);
                    if seed.starts_with(&line) {
                        continue;
                    } else if era_of(&line) >= era_of(&seed) {
                        return Some(Broken::SeedLacksWhatAnAnsweringNodeHolds);
                    } else if members.has(node) && !self.has(Rule::ForgetFirst) {
                        return Some(Broken::MemberMixesTwoHistories);
                    }
                }
            }
        }
        None
    }

    /// Judges the decree that has just been signed, by the nodes that its plan heard.
    pub(super) fn judge_plan(&self, before: &State, after: &State, heard: Nodes) -> Option<Broken> {
        let d = usize::from(before.decree_count);
        let is_wronged = |(h, group): (usize, &Group)| {
            let (members, outgoing) = group.charter(group.len);
            let sound = heard & !group.forgot & group.holders(|held| held > 0);
            let is_well = sound.is_most_of(members) && outgoing.is_empty() && !before.is_doomed(h);
            is_well && after.replaces(d, h) && group.prefix > after.decrees[d].prefix
        };
        before.all().any(is_wronged).then_some(Broken::LivingChildIsReplaced)
    }
}
