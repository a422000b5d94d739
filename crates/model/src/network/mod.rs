//! Several committees, the roster and the stewards: cold starts, and recovery by decree.
//!
//! Any member, past or present, can be put back to any length of each log, and any nodes can be cut off.
//! A step that needs one of the four [`Limit`]s is excused and not followed.
//!
//! # What it leaves out
//! - An election, replication and a commit are one step, with no terms. [`committee`](crate::committee) has those.
//! - A decree has one prefix, and a replica holds whole namespaces: there are no trims and no half-loaded seeds.
//! - There are no signatures, new disks, private reads or creations of namespaces.
//! - It checks that restarts and moves finish, but not that a recovery does.

mod applying;
mod bounds;
pub mod checks;
mod clearances;
mod commits;
mod faults;
mod healing;
mod judge;
mod knowledge;
mod lines;
mod nodes;
mod planning;
mod quorums;
mod state;
mod walks;

use std::fmt;

pub use bounds::{Bounds, Rule};
pub use judge::{Broken, Limit};
use nodes::Nodes;
use state::{Entry, GROUPS, Group, IDS, State};
use stateright::{Model, Property};
pub use walks::walk;

pub const SAFE: &str = "outside the limits, nothing is lost, numbered twice or written by a revoked key";
pub const HEALS: &str = "every move and restart finishes";
pub const PROMISES: &[&str] = &[SAFE, HEALS];

/// Committees are numbered as they come to be, and decrees from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit {
        group: usize,
        by: Nodes,
        entry: Option<Entry>,
    },
    Clear {
        group: usize,
        asker: Nodes,
    },
    Reboot(Nodes),
    /// A process starts again on a host that has not rebooted, and can reach a node that holds the decree.
    Restart {
        node: Nodes,
        decree: usize,
    },
    /// `held` is its length of each committee's log.
    PutBack {
        node: Nodes,
        is_copy: bool,
        held: [u8; GROUPS],
    },
    LoseDisk(Nodes),
    Vouch(Nodes),
    /// The node appends a write that never commits.
    Stray {
        group: usize,
        node: Nodes,
    },
    /// Former members erase their replicas.
    Erase {
        group: usize,
        nodes: Nodes,
    },
    MoveToNewHosts,
    OldFoldersStart,
    Sign {
        prefix: u8,
        end: u8,
        members: Nodes,
        lost: Nodes,
    },
    Store {
        decree: usize,
        nodes: Nodes,
    },
    Load {
        decree: usize,
        nodes: Nodes,
    },
}

/// An action with the state that it leads to.
#[derive(Clone, PartialEq, Eq)]
pub struct Step {
    action: Action,
    next: State,
}

impl fmt::Debug for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}", self.action)?;
        self.next.broken.map_or(Ok(()), |broken| write!(formatter, " breaks: {broken:?}"))
    }
}

/// Takes each step that can happen.
type Out<'a> = &'a mut dyn FnMut(Action, &State);

impl Bounds {
    fn founding(&self) -> State {
        let mut state = State { budget: self.budget, decree_count: 1, ..State::default() };
        for (members, prefix) in self.founded.iter().zip(0..) {
            let end = if usize::from(prefix + 1) == self.founded.len() { IDS } else { prefix + 1 };
            let mut group = Group::new(prefix, end, 0, *members);
            group.rejoin(*members);
            state.add(group);
        }
        state
    }

    fn steps(&self, state: &State, out: Out) {
        for (g, _) in state.all() {
            self.quorums(state, g, &mut |quorum| self.commits(state, g, quorum, out));
            self.clearances(state, g, out);
        }
        self.faults(state, out);
        self.plans(state, out);
        state.signed().for_each(|(d, _)| self.apply(state, d, out));
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.founding()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.broken.is_none() {
            self.steps(state, &mut |action, next| {
                steps.extend((next != state).then_some(Step { action, next: *next }));
            });
        }
    }

    fn next_state(&self, _: &State, step: Step) -> Option<State> {
        Some(step.next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.broken.is_none()),
            Property::always(HEALS, |bounds: &Self, state: &State| !bounds.heals || bounds.can_heal(state)),
        ]
    }
}
