//! Asking outside before a cold start: a fresh read of the roster, or a roll call.

use super::judge::{Limit, Verdict};
use super::knowledge::lost_since;
use super::nodes::Nodes;
use super::state::{Clearance, Entry, State};
use super::{Action, Bounds, Out, Rule};

/// Grants a clearance, with the limit that it has needed.
type Grant<'a> = &'a mut dyn FnMut(Option<Limit>);

impl Bounds {
    pub(super) fn clearances(&self, state: &State, g: usize, out: Out) {
        let (group, active) = (&state.groups[g], self.active(state, g));
        for node in (active & group.holders(|held| held > 0)).iter() {
            let (asker, len) = (Nodes::one(node), group.held[node]);
            let (members, outgoing) = group.charter(len);
            // Only a half that can answer whole, and has no ungated majority, has a use for it.
            let needs =
                |half: Nodes| !half.is_empty() && active.has_all(half) && !(!group.gated).is_most_of(half);
            if !(members | outgoing).has(node) || !(needs(members) || needs(outgoing)) {
                continue;
            }
            let mut grant = |excuse: Option<Limit>| {
                let mut next = *state;
                next.groups[g].clearance = Some(Clearance {
                    asker,
                    names: (members | outgoing) & active & group.gated,
                    excuse: self.own_excuse(state, g, len).or(excuse),
                    is_late: state.replaced_by(g).is_some(),
                });
                out(Action::Clear { group: g, asker }, &next);
            };
            if !self.has(Rule::Clearance) {
                grant(None);
            } else if group.owns(len, self.roster) || !self.has(Rule::OnlyRostersCallTheRoll) {
                self.call_roll(state, g, len, &mut grant);
            } else if !self.has(Rule::ReadsNeedAQuorum) {
                if self.any_agrees(state, self.roster_members(state), g, len) {
                    grant(None);
                }
            } else if self.has(Rule::FreshRead) {
                if self.has(Rule::WitnessesAreNoRecord)
                    || self.any_agrees(state, self.witnesses(state, members), g, len)
                {
                    self.read_roster(state, g, node, &mut grant);
                }
            } else {
                // Its own copy of the roster is as old as its log.
                grant(None);
            }
        }
    }

    fn any_agrees(&self, state: &State, nodes: Nodes, g: usize, len: u8) -> bool {
        (nodes & !state.dead)
            .iter()
            .any(|node| !self.contradicts(state, &self.facts_of(state, Nodes::one(node)), g, len))
    }

    fn call_roll(&self, state: &State, g: usize, len: u8, grant: Grant) {
        let unlogged = lost_since(state, g, |_| !self.has(Rule::OnlyLoggedDecreesCount));
        let (group, list) = (&state.groups[g], self.outsiders(state, g, len) & !unlogged);
        let agrees = |node| !self.contradicts(state, &self.facts_of(state, Nodes::one(node)), g, len);
        let agreeing = Nodes::all(|node| (self.nodes & !state.dead).has(node) && agrees(node));
        // One proof vetoes. It may be lost on its way, so only the search for stalls counts on it.
        if self.heals && agreeing != self.nodes & !state.dead {
            return;
        }
        let is_enough = |set: Nodes| {
            set.is_most_of(list)
                || !self.has(Rule::RollCall)
                || set.meets(list) && !self.has(Rule::OutsiderMajority)
        };
        let named_lost = state.signed().filter(|(d, _)| state.replaces(*d, g)).map(|(_, one)| one.lost);
        let excused =
            Nodes::all(|node| group.knew[node] > len) | named_lost.collect() | self.all_retired(state);
        if !list.is_empty() && is_enough(agreeing & !(excused & !group.charter(len).0)) {
            grant(None);
        } else if list.is_empty() || is_enough(agreeing) {
            grant(Some(Limit::Outsiders));
        }
    }

    fn read_roster(&self, state: &State, g: usize, asker: usize, grant: Grant) {
        for (r, root) in state.all().filter(|(_, root)| root.owns(root.len, self.roster)) {
            let mut can_answer = false;
            self.quorums(state, r, &mut |quorum| {
                can_answer |= self.judge_quorum(state, r, quorum) == Verdict::Fine;
            });
            let line = self.roster_line(state, r, root.len);
            let is_ready = root.decree == 0 || line.has(Entry::Decree(root.decree));
            if can_answer
                && self.active(state, r).has(asker)
                && (is_ready || !self.has(Rule::RosterWaitsForDecree))
                && !self.contradicts(state, &self.facts_in(state, &line), g, state.groups[g].held[asker])
            {
                grant(state.replaced_by(r).map(|_| Limit::NamedLost));
            }
        }
    }
}
