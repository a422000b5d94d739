//! Whether a network finishes its moves and takes back its members by itself, once every node that has a disk runs.

use super::state::{Entry, Group, State};
use super::{Action, Bounds};

impl Bounds {
    pub(super) fn can_heal(&self, state: &State) -> bool {
        let mut state = *state;
        loop {
            if !state.all().any(|(_, group)| waits(&state, group)) {
                return true;
            }
            let mut found = self.routine_commit(&state);
            for (g, _) in state.all() {
                self.clearances(&state, g, &mut |_, cleared| {
                    found = found.or_else(|| self.routine_commit(cleared))
                });
            }
            let Some(next) = found else { return false };
            state = next;
        }
    }

    /// The state after some commit that changes something and needs no user.
    fn routine_commit(&self, state: &State) -> Option<State> {
        let mut found = None;
        for (g, _) in state.all() {
            self.quorums(state, g, &mut |quorum| {
                if found.is_none() {
                    self.commits(state, g, quorum, &mut |action, next| {
                        let is_routine = matches!(
                            action,
                            Action::Commit {
                                entry: None | Some(Entry::Leave | Entry::Record { .. } | Entry::Retire(_)),
                                ..
                            }
                        );
                        found = found.or((is_routine && next != state).then_some(*next));
                    });
                }
            });
        }
        found
    }
}

fn waits(state: &State, group: &Group) -> bool {
    let (members, outgoing) = group.charter(group.len);
    !outgoing.is_empty() || members.meets(group.gated & !state.dead)
}
