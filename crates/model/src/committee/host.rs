//! What hosts and operators do: restarts, the restart note, old copies, vouching, and the birth of a child.

use super::consensus::require;
use super::replica::{Kind, Member, Replica};
use super::state::{Committee, Node, OldCopy, State};
use super::{Action, Bounds, Rule};

impl Bounds {
    pub(crate) fn host_actions(&self, state: &State, member: Member, actions: &mut Vec<Action>) {
        let copy = &state.copies[usize::from(member)];
        let (restorable, not_taken) = (self.restorable.has(member), *copy == OldCopy::NotTaken);
        let one_history =
            matches!(copy, OldCopy::NotTaken | OldCopy::Backup(_)) || !self.has(Rule::VouchIsTrue);
        let is_refused =
            state.answer(self, Committee::Parent, member, 0).is_copy && self.has(Rule::CopiesTakeNoVouch);
        let may_vouch = (one_history || self.restores_show)
            && !is_refused
            && state.node(member).start > 0
            && !state.node(member).vouched;
        let is_over = self.named_lost.map_or(state.has_committed(Kind::Leave), |_| self.has_era_begun(state));
        let may_restore = is_over || !self.late_restores;
        let possible = [
            (Action::Replay(member), self.terms[1] > 0),
            (Action::HearOfBirth(member), state.has_committed(Kind::CarveOut)),
            (Action::Restart(member), state.used.restarts < self.restarts),
            (Action::Reboot(member), state.used.reboots < self.reboots),
            (Action::BackUp(member), restorable && not_taken && self.backups),
            (Action::MoveDisk(member), restorable && not_taken && self.moves),
            (Action::Pause(member), restorable && not_taken && self.pauses),
            (Action::Restore(member), restorable && may_restore && *copy != OldCopy::Restored),
            (Action::Vouch(member), may_vouch && state.used.vouches < self.vouches),
        ];
        actions.extend(possible.into_iter().filter_map(|(action, possible)| possible.then_some(action)));
    }

    pub(crate) fn restart(&self, state: &mut State, member: Member) {
        state.used.restarts += 1;
        let node = state.node_mut(member);
        *node = node.on_disk();
        node.vouched = !self.has(Rule::NoteKeepsGates);
    }

    pub(crate) fn restore(&self, state: &mut State, member: Member) -> Option<()> {
        let mut latest = state.node(member).on_disk();
        latest.is_fenced &= self.has(Rule::DecreeAdvancesNote);
        // The note has the start ID and the flush counter of the last disk that ran on its host.
        // A member that can tell a copy drops it.
        let matches = |old: &Node| {
            !self.restores_show
                && old.start == latest.start
                && (*old == latest || !self.has(Rule::NoteHasCounter))
        };
        let (old, note_matches) = match state.copies[usize::from(member)] {
            OldCopy::NotTaken => (Node::founder(self), matches(&Node::founder(self))),
            OldCopy::Backup(old) => (old, matches(&old)),
            OldCopy::Moved(old) | OldCopy::Paused(old) => (old, true),
            OldCopy::Restored => return None,
        };
        state.copies[usize::from(member)] = OldCopy::Restored;
        *state.node_mut(member) = old;
        if !note_matches {
            state.draw_start(member);
            let node = state.node_mut(member);
            node.copied_at = self.restores_show.then_some(node.start).or(node.copied_at);
        }
        Some(())
    }

    pub(crate) fn replay(&self, state: &mut State, member: Member) -> Option<()> {
        let parent = state.replica(Committee::Parent, member)?;
        let index = parent.find(Kind::CarveOut)?;
        require(index <= parent.commit || !self.has(Rule::ChildStartsOnCommit))?;
        let mut birth = parent.config_at(self, index)?;
        require(birth.is_voter(member))?;
        let node = state.node_mut(member);
        if !self.has(Rule::ChildInheritsGate) {
            birth.rejoins[usize::from(member)] = node.start;
        }
        let child = &mut node.replicas[Committee::Child as usize];
        child.take_if(|_| !self.has(Rule::NeverOverAReplica));
        // An empty replica takes the birth, and keeps its vote.
        child.get_or_insert_default().birth.get_or_insert(birth);
        Some(())
    }

    pub(crate) fn hear_of_birth(&self, state: &mut State, member: Member) -> Option<()> {
        let child = &mut state.node_mut(member).replicas[Committee::Child as usize];
        require(child.is_none())?;
        *child = Some(Replica::default());
        Some(())
    }
}

impl Node {
    /// What is left when the process ends.
    fn on_disk(mut self) -> Self {
        self.vouched = false;
        for replica in self.replicas.iter_mut().flatten() {
            (replica.commit, replica.cleared) = (0, None);
            replica.step_down();
        }
        self
    }
}

impl State {
    fn draw_start(&mut self, member: Member) {
        let at = usize::from(member);
        self.starts[at] += 1;
        self.nodes[at] = Node { start: self.starts[at], ..self.nodes[at].on_disk() };
    }

    pub(crate) fn reboot(&mut self, member: Member) {
        self.used.reboots += 1;
        self.draw_start(member);
    }

    pub(crate) fn back_up(&mut self, member: Member, moves: bool) {
        let old = self.node(member).on_disk();
        self.copies[usize::from(member)] = if moves { OldCopy::Moved(old) } else { OldCopy::Backup(old) };
        if moves {
            self.draw_start(member);
        }
    }

    pub(crate) fn pause(&mut self, member: Member) {
        self.copies[usize::from(member)] = OldCopy::Paused(*self.node(member));
        self.draw_start(member);
    }

    pub(crate) fn vouch(&mut self, member: Member) {
        self.used.vouches += 1;
        self.node_mut(member).vouched = true;
    }
}
