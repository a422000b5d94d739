//! What hosts and operators do to nodes: reboots, lost disks, old disks, vouches and new hosts.

use super::lines::NS;
use super::nodes::Nodes;
use super::state::{GROUPS, State};
use super::{Action, Bounds, Out, Rule};

impl Bounds {
    pub(super) fn faults(&self, state: &State, out: Out) {
        let (running, budget) = (self.victims & !state.dead, state.budget);
        let mut step = |action, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            out(action, &next);
        };
        for nodes in running.subsets().filter(|nodes| budget.reboots > 0 && !nodes.is_empty()) {
            step(Action::Reboot(nodes), &|next| {
                next.budget.reboots -= 1;
                self.reboot(next, nodes);
            });
        }
        for (d, decree) in
            state.signed().filter(|(_, one)| budget.restarts > 0 && one.stored_by.meets(!state.dead))
        {
            for node in (decree.lost & running & !decree.stored_by).iter().map(Nodes::one) {
                let is_heard = self.has(Rule::RefusalsCarryDecrees) || !self.all_retired(state).meets(node);
                step(Action::Restart { node, decree: d }, &|next| {
                    next.budget.restarts -= 1;
                    next.decrees[d].warned |= node;
                    if is_heard && self.has(Rule::StartsAsk) {
                        next.decrees[d].stored_by |= node;
                    }
                });
            }
        }
        for node in running.iter().map(Nodes::one) {
            if budget.deaths > 0 {
                step(Action::LoseDisk(node), &|next| {
                    next.budget.deaths -= 1;
                    next.dead |= node;
                    self.reboot(next, node);
                });
            }
            if budget.vouches > 0 {
                step(Action::Vouch(node), &|next| self.vouch(next, node));
            }
        }
        for (g, group) in state.all() {
            let whole = group.holders(|held| held == group.len) & running;
            for node in
                whole.iter().map(Nodes::one).filter(|_| budget.strays > 0 && group.owns(group.len, NS))
            {
                step(Action::Stray { group: g, node }, &|next| {
                    next.budget.strays -= 1;
                    next.groups[g].strays |= node;
                });
            }
            let (members, outgoing) = group.charter(group.len);
            let former = group.holders(|held| held > 0) & !members & !outgoing & !state.dead;
            for nodes in former.subsets().filter(|nodes| budget.erasures > 0 && !nodes.is_empty()) {
                step(Action::Erase { group: g, nodes }, &|next| {
                    next.budget.erasures -= 1;
                    next.groups[g].erased |= nodes;
                    nodes.iter().for_each(|node| next.groups[g].erase(node));
                });
            }
        }
        if budget.relocations > 0 {
            step(Action::MoveToNewHosts, &|next| {
                next.budget.relocations -= 1;
                let first = &state.groups[0];
                next.left_behind = (!self.has(Rule::LeftFoldersStay)).then_some((first.held, !first.gated));
                self.reboot(next, running);
            });
        }
        if let Some((held, ungated)) = state.left_behind {
            step(Action::OldFoldersStart, &|next| {
                (next.groups[0].held, next.groups[0].gated, next.left_behind) = (held, !ungated, None);
            });
        }
        for (is_copy, _) in
            [(false, budget.images), (true, budget.copies)].into_iter().filter(|(_, left)| *left > 0)
        {
            for node in self.victims.iter() {
                each_past(state, node, [0; GROUPS], 0, &mut |held| {
                    let action = Action::PutBack { node: Nodes::one(node), is_copy, held };
                    step(action, &|next| self.put_back(next, node, is_copy, held));
                });
            }
        }
    }

    fn reboot(&self, state: &mut State, nodes: Nodes) {
        for (_, group) in state.all_mut() {
            group.gated |= nodes;
            group.clearance.take_if(|clearance| clearance.asker.meets(nodes));
            if let Some(clearance) = group.clearance.as_mut().filter(|_| self.has(Rule::ClearanceNamesStarts))
            {
                clearance.names &= !nodes;
            }
        }
        for decree in &mut state.decrees {
            decree.named &= !nodes;
            if !decree.is_ready && self.has(Rule::ReportsNameStarts) {
                decree.reported &= !nodes;
            }
        }
    }

    /// The operator is right about an image, and careless about a copy.
    fn vouch(&self, state: &mut State, node: Nodes) {
        state.budget.vouches -= 1;
        for (_, group) in state.all_mut() {
            let careless = if self.has(Rule::CopiesTakeNoVouch) { Nodes::NONE } else { group.copies };
            group.gated &= !((!group.forgot | careless) & group.holders(|held| held > 0) & node);
        }
    }

    fn put_back(&self, state: &mut State, node: usize, is_copy: bool, held: [u8; GROUPS]) {
        let (before, it) = (*state, Nodes::one(node));
        *(if is_copy { &mut state.budget.copies } else { &mut state.budget.images }) -= 1;
        self.reboot(state, it);
        state.dead &= !it;
        state.decrees.iter_mut().for_each(|decree| decree.warned &= !it);
        for (g, group) in state.all_mut() {
            if held[g] < group.held[node].max(group.dropped[node]) || is_copy {
                group.forgot |= it;
            }
            group.copies = if is_copy { group.copies | it } else { group.copies & !it };
            (group.held[node], group.told[node], group.dropped[node]) = (held[g], 0, 0);
            group.strays &= !it;
            group.erased &= !it;
        }
        for (d, decree) in before.signed().filter(|(_, decree)| decree.stored_by.has(node)) {
            if !before.all().any(|(g, group)| usize::from(group.decree) == d && held[g] > 0) {
                state.decrees[d].stored_by = decree.stored_by & !it;
                state
                    .all_mut()
                    .filter(|(g, _)| before.replaces(d, *g))
                    .for_each(|(_, group)| group.forgot |= it);
            }
        }
        let (knew, knows) = (self.facts_of(&before, it), self.facts_of(state, it));
        for (g, group) in before.all().filter(|(_, group)| group.covers(self.roster)) {
            let is_lost = |len: &u8| {
                self.contradicts(&before, &knew, g, *len) && !self.contradicts(&before, &knows, g, *len)
            };
            if let Some(len) = (1..=group.len).rfind(is_lost) {
                state.groups[g].knew[node] =
                    group.knew[node].max(if len == group.len { u8::MAX } else { len + 1 });
            }
        }
    }
}

/// Visits every mix of earlier lengths of the node's logs, which covers every image that can have been made, and more.
fn each_past(
    state: &State,
    node: usize,
    mut held: [u8; GROUPS],
    g: usize,
    visit: &mut dyn FnMut([u8; GROUPS]),
) {
    if g == usize::from(state.group_count) {
        return visit(held);
    }
    let group = &state.groups[g];
    for len in 0..=group.held[node].max(group.dropped[node]) {
        held[g] = len;
        each_past(state, node, held, g + 1, visit);
    }
}
