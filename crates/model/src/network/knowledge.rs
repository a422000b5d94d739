//! What nodes know. They learn only what a rule makes them learn, since knowledge only ever stops something.

use super::lines::Line;
use super::nodes::Nodes;
use super::state::{Entry, Facts, State};
use super::{Bounds, Rule};

impl Bounds {
    /// A handover comes with the births above it, and the decree of its era.
    fn prove(&self, state: &State, facts: &mut Facts, g: usize, at: u8) {
        let group = &state.groups[g];
        facts.proven[g] = facts.proven[g].max(at);
        facts.decrees |= 1 << group.decree;
        if let Some((parent, born_at)) = group.birth.filter(|_| self.has(Rule::BirthsCount)) {
            self.prove(state, facts, parent.into(), born_at);
        }
    }

    /// A decree proves the births above its prefix.
    pub(super) fn learn_decree(&self, state: &State, facts: &mut Facts, d: usize) {
        facts.decrees |= 1 << d;
        let decree = &state.decrees[d];
        for (g, group) in state.all().filter(|(_, group)| group.prefix < decree.prefix) {
            let carved = group.last_carve(decree.known.proven[g]);
            if carved > 0 && self.has(Rule::BirthsCount) {
                self.prove(state, facts, g, carved);
            }
        }
    }

    fn learn_roster(&self, state: &State, facts: &mut Facts, line: &Line) {
        for entry in line.entries() {
            match entry {
                Entry::Record { group, at } => self.prove(state, facts, group.into(), at),
                Entry::Decree(d) => {
                    self.learn_decree(state, facts, d.into());
                    let decree = &state.decrees[usize::from(d)];
                    if decree.covers(self.roster) && self.has(Rule::CarriesHandovers) {
                        facts.decrees |= decree.known.decrees;
                        for (proven, carried) in facts.proven.iter_mut().zip(decree.known.proven) {
                            *proven = carried.max(*proven);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    pub(super) fn facts_in(&self, state: &State, roster: &Line) -> Facts {
        let mut facts = Facts::default();
        self.learn_roster(state, &mut facts, roster);
        facts
    }

    /// For each roster that holds `entry`, its committee and what a read up to that entry shows.
    pub(super) fn read_back(&self, state: &State, entry: Entry) -> impl Iterator<Item = (usize, Facts)> {
        state.all().filter_map(move |(r, root)| {
            let at = root.entries(root.len).iter().position(|one| *one == entry)?;
            Some((r, self.facts_in(state, &self.roster_line(state, r, at as u8))))
        })
    }

    pub(super) fn facts_of(&self, state: &State, nodes: Nodes) -> Facts {
        let mut facts = Facts::default();
        for (g, group) in state.all() {
            let held = nodes.iter().map(|node| group.held[node]).max().unwrap_or(0);
            let proven = nodes.iter().map(|node| group.told[node]).fold(group.last_handover(held), u8::max);
            if proven > 0 {
                self.prove(state, &mut facts, g, proven);
            }
            if held > 0 && group.covers(self.roster) {
                self.learn_roster(state, &mut facts, &self.roster_line(state, g, held));
            }
        }
        for (d, _) in state.signed().filter(|(_, one)| one.stored_by.meets(nodes)) {
            self.learn_decree(state, &mut facts, d);
        }
        facts
    }

    /// Whether the roster's ID starts with this prefix, even if a child holds the roster now.
    pub(super) fn covers_roster(&self, prefix: u8) -> bool {
        prefix == self.roster || (self.founded.len() as u8 - 1..self.roster).contains(&prefix)
    }

    /// Whether a node takes the decree to replace the committee.
    pub(super) fn fences(&self, state: &State, d: usize, g: usize) -> bool {
        let (decree, prefix) = (&state.decrees[d], state.groups[g].prefix);
        decree.era > state.era(g)
            && decree.covers(prefix)
            && (prefix == decree.prefix || self.has(Rule::CoversChildren))
    }

    pub(super) fn is_fenced_by(&self, state: &State, facts: &Facts, g: usize) -> bool {
        state.signed().any(|(d, _)| facts.has_decree(d) && self.fences(state, d, g))
    }

    /// Whether the facts show `len` entries of the committee's log to be out of date.
    pub(super) fn contradicts(&self, state: &State, facts: &Facts, g: usize, len: u8) -> bool {
        facts.proven[g] > len || self.is_fenced_by(state, facts, g)
    }

    /// The nodes that run, and have stored no decree against this committee.
    pub(super) fn active(&self, state: &State, g: usize) -> Nodes {
        let against = state.signed().filter(|(d, _)| self.fences(state, *d, g) && self.has(Rule::Fence));
        self.nodes & !state.dead & !Nodes::from_iter(against.map(|(_, decree)| decree.stored_by))
    }

    /// The nodes that this log's roster lists, retired or not.
    pub(super) fn listed(&self, state: &State, g: usize, len: u8) -> Nodes {
        let admitted = self.roster_line(state, g, len).entries().filter(|one| *one == Entry::Admit).count();
        Nodes::first(self.nodes.count() - usize::from(self.budget.admits) + admitted)
    }

    /// The nodes that any roster has retired.
    pub(super) fn all_retired(&self, state: &State) -> Nodes {
        state.all().map(|(_, group)| retired(group.entries(group.len).iter().copied())).collect()
    }

    pub(super) fn outsiders(&self, state: &State, g: usize, len: u8) -> Nodes {
        let members =
            if self.has(Rule::MembersDoNotCount) { state.groups[g].charter(len).0 } else { Nodes::NONE };
        let line = self.roster_line(state, g, len);
        let lost = lost_since(state, g, |d| line.has(Entry::Decree(d as u8)));
        self.listed(state, g, len) & !members & !retired(line.entries()) & !lost & !state.decree_of(g).lost
    }

    /// The members of the roster's committee.
    pub(super) fn roster_members(&self, state: &State) -> Nodes {
        let rosters = state.all().filter(|(_, root)| root.owns(root.len, self.roster));
        rosters.map(|(_, root)| root.charter(root.len).0).collect()
    }

    pub(super) fn witnesses(&self, state: &State, members: Nodes) -> Nodes {
        self.nodes & !members & !self.roster_members(state)
    }
}

/// The nodes that the decrees after the committee's own have named lost, of those decrees that `count`.
pub(super) fn lost_since(state: &State, g: usize, count: impl Fn(usize) -> bool) -> Nodes {
    state.signed().filter(|(d, one)| one.era > state.era(g) && count(*d)).map(|(_, one)| one.lost).collect()
}

pub(super) fn retired(entries: impl Iterator<Item = Entry>) -> Nodes {
    entries.map(|entry| if let Entry::Retire(node) = entry { node } else { Nodes::NONE }).collect()
}
