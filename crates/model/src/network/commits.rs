//! What a quorum can commit: moves, carve-outs, the roster's records, and the entries of one namespace.

use super::judge::Verdict;
use super::knowledge::retired;
use super::lines::NS;
use super::nodes::Nodes;
use super::quorums::Quorum;
use super::state::{Entry, Group, LOG, State};
use super::{Action, Bounds, Out, Rule};

/// Commits an entry by these nodes, with what else that changes.
type Commit<'a> = &'a mut dyn FnMut(Nodes, Option<Entry>, &dyn Fn(&mut State));

impl Bounds {
    pub(super) fn commits(&self, state: &State, g: usize, quorum: Quorum, out: Out) {
        let Quorum { by, len, .. } = quorum;
        match self.judge_quorum(state, g, quorum) {
            Verdict::Fine => {}
            Verdict::Excused => return,
            Verdict::Broken(broken) => {
                return out(
                    Action::Commit { group: g, by, entry: None },
                    &State { broken: Some(broken), ..*state },
                );
            }
        }
        let mut commit = |by: Nodes, entry: Option<Entry>, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            let group = &mut next.groups[g];
            group.has_outlived |=
                state.signed().any(|(d, _)| state.replaces(d, g) && state.is_named_lost(d, g, quorum));
            if let Some(entry) = entry {
                assert!(usize::from(len) < LOG, "the log is too short for these bounds");
                group.log[usize::from(len)] = entry;
                group.len += 1;
            }
            group.rejoin(by);
            change(&mut next);
            next.broken = self.judge_catch_up(state, g, by).or_else(|| self.judge_lines(&next, g, entry?));
            out(Action::Commit { group: g, by, entry }, &next);
        };
        let group = &state.groups[g];
        let outgoing = group.charter(len).1;
        if outgoing.is_empty() {
            self.begin_moves(state, g, by, &mut commit);
            self.carve(state, g, by, &mut commit);
        } else {
            self.leave(state, g, by, &mut commit);
            if !by.is_most_of(outgoing) {
                return;
            }
        }
        commit(by, None, &|_| {});
        if group.owns(len, self.roster) {
            self.write_roster(state, g, by, &mut commit);
        }
        if group.owns(len, NS) && state.budget.writes > 0 {
            self.write_namespace(state, g, by, &mut commit);
        }
    }

    fn begin_moves(&self, state: &State, g: usize, by: Nodes, commit: Commit) {
        let group = &state.groups[g];
        let members = group.charter(group.len).0;
        let is_listed = |aim: Nodes| {
            state.all().any(|(r, root)| {
                root.owns(root.len, self.roster) && self.listed(state, r, root.len).has_all(aim)
            })
        };
        for (prefix, aim) in self.aims.iter().copied().filter(|_| state.budget.moves > 0) {
            if prefix == group.prefix && aim != members && is_listed(aim) {
                let newcomers = (aim & !members & self.active(state, g)).subsets();
                for by in newcomers.map(|some| by | some).filter(|by| by.is_most_of(aim)) {
                    commit(by, Some(Entry::Joint(aim)), &|next| next.budget.moves -= 1);
                }
            }
        }
    }

    fn leave(&self, state: &State, g: usize, by: Nodes, commit: Commit) {
        let group = &state.groups[g];
        if self.may_leave(state, g, group.len) {
            for told in self.outsiders_to_tell(state, g, group.len) {
                commit(by, Some(Entry::Leave), &|next| {
                    told.iter().for_each(|node| next.groups[g].told[node] = group.last_joint(group.len));
                });
            }
        }
    }

    fn carve(&self, state: &State, g: usize, by: Nodes, commit: Commit) {
        let group = &state.groups[g];
        if state.budget.carves == 0 || !group.owns(group.len, group.prefix + 1) {
            return;
        }
        let members = group.charter(group.len).0;
        commit(by, Some(Entry::Carve), &|next| {
            let parent = next.groups[g];
            let mut child = Group {
                birth: Some((g as u8, parent.len)),
                has_outlived: parent.has_outlived,
                gated: parent.gated | !members,
                copies: parent.copies,
                knew: parent.knew.map(|knew| if knew == u8::MAX { knew } else { 0 }),
                ..Group::new(group.prefix + 1, group.end, group.decree, members)
            };
            child.rejoin(by);
            next.add(child);
            next.budget.carves -= 1;
        });
    }

    fn write_roster(&self, state: &State, g: usize, by: Nodes, commit: Commit) {
        let group = &state.groups[g];
        let (line, era) = (self.roster_line(state, g, group.len), state.era(g));
        if group.decree > 0 && !line.has(Entry::Decree(group.decree)) {
            // The stewards' own resumption comes first. The decree stands for the handovers that the plan carries too.
            let resume = Entry::Resume { ns: self.roster, era, is_open: true };
            return commit(
                by,
                Some(if line.resumed().0 < era { resume } else { Entry::Decree(group.decree) }),
                &|_| {},
            );
        }
        for (h, other) in state.all().filter(|(_, other)| !other.charter(other.len).1.is_empty()) {
            let record = Entry::Record { group: h as u8, at: other.last_joint(other.len) };
            if !other.owns(other.len, self.roster) && !line.has(record) {
                // What a replaced roster records, the next one never hears of.
                commit(by, Some(record), &|next| next.groups[h].is_forgotten |= state.is_doomed(g));
            }
        }
        for (d, decree) in state.signed() {
            if !decree.covers(self.roster) && !line.has(Entry::Decree(d as u8)) {
                commit(by, Some(Entry::Decree(d as u8)), &|_| {});
            }
        }
        if state.budget.admits > 0 {
            commit(by, Some(Entry::Admit), &|next| next.budget.admits -= 1);
        }
        // A node that is retired may go on running. Only a dead one is retired where every state must heal.
        let leaving = self.victims & if self.heals { state.dead } else { self.listed(state, g, group.len) };
        for node in (leaving & !retired(line.entries())).iter().filter(|_| state.budget.retires > 0) {
            commit(by, Some(Entry::Retire(Nodes::one(node))), &|next| next.budget.retires -= 1);
        }
    }

    fn write_namespace(&self, state: &State, g: usize, by: Nodes, commit: Commit) {
        let (line, era) = (self.line(state, g, state.groups[g].len, NS), state.era(g));
        let (resumed_in, is_open) = line.resumed();
        // The owner remembers its revocation, and repeats it before it opens the namespace.
        let owes = state.budget.revokes < self.budget.revokes && !line.has(Entry::Revoke);
        let resume = |is_open| Entry::Resume { ns: NS, era, is_open };
        if resumed_in < era && self.has(Rule::Freeze) {
            commit(by, Some(resume(!(owes && self.has(Rule::ResumeShutFirst)))), &|_| {});
            let is_replayable = |entry: &&Entry| {
                matches!(entry, Entry::Resume { ns: NS, is_open: true, .. })
                    && !line.has(**entry)
                    && !self.has(Rule::ResumeNamesEra)
            };
            for replayed in state.all().flat_map(|(_, other)| other.entries(other.len)).filter(is_replayable)
            {
                commit(by, Some(*replayed), &|_| {});
            }
        } else if !is_open {
            commit(by, Some(if owes { Entry::Revoke } else { resume(true) }), &|_| {});
        } else {
            commit(by, Some(Entry::Write), &|next| next.budget.writes -= 1);
            if state.budget.revokes > 0 && state.replaced_by(g).is_none() {
                commit(by, Some(Entry::Revoke), &|next| next.budget.revokes -= 1);
            }
            if owes && state.replaced_by(g).is_none() {
                commit(by, Some(Entry::Cheat), &|_| {});
            }
        }
    }
}
