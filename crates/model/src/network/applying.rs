//! The stewards apply a decree: nodes store it and report, and then the new members load the seed.
//!
//! They may stop after any step for as long as they like, and may repeat any step at any later time.

use super::nodes::Nodes;
use super::planning::is_born;
use super::state::{Decree, Entry, Facts, State};
use super::{Action, Bounds, Out, Rule};

impl Bounds {
    pub(super) fn apply(&self, state: &State, d: usize, out: Out) {
        let decree = &state.decrees[d];
        if !self.is_recorded(state, d) {
            return;
        }
        let (g, running) = (usize::from(decree.group), self.nodes & !state.dead);
        let (members, must_report) = (state.groups[g].first_members, self.must_report(state, d));
        if self.stepwise {
            // Nodes pass a decree on, so it also reaches those that were named lost.
            for node in (running & (must_report & !decree.reported | decree.lost & !decree.stored_by))
                .iter()
                .map(Nodes::one)
            {
                out(Action::Store { decree: d, nodes: node }, &self.store(state, d, node));
            }
            for node in (members & self.active(state, g)).iter().map(Nodes::one).filter(|_| decree.is_ready) {
                out(Action::Load { decree: d, nodes: node }, &self.load(state, d, node));
            }
        } else if !decree.has_begun && running.has_all(must_report) && self.active(state, g).has_all(members)
        {
            let stored = self.store(state, d, must_report);
            if stored.decrees[d].is_ready {
                out(Action::Load { decree: d, nodes: members }, &self.load(&stored, d, members));
            }
        }
    }

    /// Whether the roster holds the decree, and no charter before it that the plan lacks.
    fn is_recorded(&self, state: &State, d: usize) -> bool {
        let is_latest =
            |r: usize| !(1..d).any(|earlier| state.replaces(earlier, r)) || !self.has(Rule::InLatestRoster);
        // A roster that a later decree has replaced answers only through a majority that was named lost.
        // That is excused if this plan was dropped, and none of its nodes holds the later decree.
        let is_excused = |r: usize| {
            state.replaced_by(r).filter(|later| *later > d).is_some_and(|later| {
                let Decree { known, stored_by, .. } = state.decrees[later];
                !known.has_decree(d) && !stored_by.meets(self.must_report(state, d))
            })
        };
        state.decrees[d].covers(self.roster)
            || !self.has(Rule::DecreeInRoster)
            || self
                .read_back(state, Entry::Decree(d as u8))
                .any(|(r, facts)| is_latest(r) && !is_excused(r) && !self.is_out_of_date(state, d, &facts))
    }

    /// The new members, and every node that a replaced charter has seated, unless it is named lost.
    fn must_report(&self, state: &State, d: usize) -> Nodes {
        let decree = &state.decrees[d];
        let was_root = self.covers_roster(decree.prefix) && self.has(Rule::FormerRootsToo);
        let seated = if !self.has(Rule::DecreeAtMembers) {
            Nodes::NONE
        } else if (decree.covers(self.roster) || was_root) && self.has(Rule::DecreeAtOutsiders) {
            self.nodes
        } else {
            let replaced =
                state.all().filter(|(h, old)| state.replaces(d, *h) && is_born(&decree.known, old));
            replaced
                .flat_map(|(h, old)| (1..=decree.known.proven[h].max(1)).map(|len| old.charter(len).0))
                .collect()
        };
        seated & !decree.lost | state.groups[usize::from(decree.group)].first_members
    }

    fn is_out_of_date(&self, state: &State, d: usize, facts: &Facts) -> bool {
        let decree = &state.decrees[d];
        let rules_out = |other: usize| match other < d {
            true => !decree.known.has_decree(other) && self.has(Rule::DecreesRechecked),
            false => other > d && self.has(Rule::LaterDecreesEndPlans),
        };
        state.signed().any(|(other, _)| facts.has_decree(other) && rules_out(other))
            || self.has_new_charters(state, d, facts)
    }

    fn has_new_charters(&self, state: &State, d: usize, facts: &Facts) -> bool {
        let known = &state.decrees[d].known;
        self.has(Rule::ChartersRechecked)
            && state.all().any(|(h, _)| state.replaces(d, h) && facts.proven[h] > known.proven[h].max(1))
    }

    fn has_new_entries(&self, state: &State, d: usize, nodes: Nodes) -> bool {
        let decree = &state.decrees[d];
        let outranks_seed = |ns: u8| {
            let rank = |source| self.rank(&self.read(state, source, ns));
            let seed = rank(decree.seed[usize::from(ns)]);
            self.sources(state, nodes, ns).into_iter().any(|source| rank(source) > seed)
        };
        self.has(Rule::SeedRechecked) && (decree.prefix..decree.end).any(outranks_seed)
    }

    /// The nodes store the decree and stop. Their report counts only if it shows nothing that the plan lacks.
    fn store(&self, state: &State, d: usize, nodes: Nodes) -> State {
        let (mut next, decree) = (*state, &state.decrees[d]);
        let reporting = nodes & !decree.lost & !decree.reported;
        if !self.is_out_of_date(state, d, &self.facts_of(state, reporting))
            && !self.has_new_entries(state, d, reporting)
        {
            next.decrees[d].reported |= reporting;
            next.decrees[d].is_ready = next.decrees[d].reported.has_all(self.must_report(state, d));
            next.broken = self.judge_seed(state, d, reporting);
        }
        next.decrees[d].stored_by |= nodes;
        if !self.has(Rule::StoringForgetsNothing) {
            forget(&mut next, d, nodes);
        }
        next
    }

    fn load(&self, state: &State, d: usize, nodes: Nodes) -> State {
        let (mut next, decree) = (*state, &state.decrees[d]);
        let g = usize::from(decree.group);
        let group = &mut next.groups[g];
        let has_left = if self.has(Rule::SeatIsTakenOnce) { group.erased } else { Nodes::NONE };
        let loading = nodes & group.holders(|held| held == 0) & !has_left;
        loading.iter().for_each(|node| group.held[node] = 1);
        group.gated &= !if self.has(Rule::DecreeNamesStarts) { loading & decree.named } else { loading };
        forget(&mut next, d, loading);
        next.decrees[d].stored_by |= loading;
        next.decrees[d].has_begun = true;
        // An era that has begun is a move too, and this roster's sources have all missed it.
        for (h, _) in state.all().filter(|_| decree.covers(self.roster) && !decree.has_begun) {
            let is_missed = |earlier: usize| earlier < d && !decree.known.has_decree(earlier);
            let was_careful = self.has(Rule::StewardsRemember) && self.has(Rule::DropsNeedProof);
            next.groups[h].is_decree_missed |= was_careful
                && self.has(Rule::DecreesRechecked)
                && state.replaced_by(h).is_some_and(is_missed);
        }
        next.broken = next.broken.or_else(|| self.judge_lines(&next, g, Entry::Birth));
        next
    }
}

fn forget(state: &mut State, d: usize, nodes: Nodes) {
    for g in 0..state.group_count.into() {
        if state.replaces(d, g) {
            nodes.iter().for_each(|node| state.groups[g].erase(node));
        }
    }
}
