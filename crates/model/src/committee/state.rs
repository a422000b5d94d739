//! Everything that exists in one state of the model.

use super::outside::Outside;
use super::replica::{Answer, Config, Gate, Index, Kind, Log, MAX_MEMBERS, Member, Members, Replica, Start};
use super::{Bounds, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Committee {
    Parent,
    Child,
}

/// A running member, or a copy of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub start: Start,
    pub vouched: bool,
    /// The first start since its files were last copied.
    pub copied_at: Option<Start>,
    /// It has stored the decree.
    pub is_fenced: bool,
    pub replicas: [Option<Replica>; 2],
}

/// What has become of a member's old copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OldCopy {
    /// Only the founding state can be restored.
    NotTaken,
    Backup(Node),
    /// Left behind on a host whose note still matches it.
    Moved(Node),
    /// A process that will go on, with its memory.
    Paused(Node),
    Restored,
}

/// What an observer of all replicas remembers about one committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub committed: Log,
    /// A bit for each term that has had a leader.
    pub terms_led: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Broken {
    Loss,
    LedTwice,
}

/// How much of each bound has been used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Used {
    pub writes: u8,
    pub restarts: u8,
    pub reboots: u8,
    pub vouches: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; MAX_MEMBERS],
    pub copies: [OldCopy; MAX_MEMBERS],
    /// The last start that each member has drawn.
    pub starts: [Start; MAX_MEMBERS],
    pub history: [History; 2],
    pub broken: Option<Broken>,
    pub used: Used,
    pub outside: Outside,
    /// The members that have signed an approval of the move, and those that would no longer sign one.
    pub approvers: Members,
    pub regretters: Members,
    /// The member that has restarted under a new key, if any.
    pub dormant: Members,
}

impl Node {
    pub fn founder(bounds: &Bounds) -> Self {
        let birth = Config { voters: bounds.voters, outgoing: Members::NONE, rejoins: [0; MAX_MEMBERS] };
        Self {
            replicas: [Some(Replica { birth: Some(birth), ..Replica::default() }), None],
            ..Self::default()
        }
    }
}

impl State {
    pub fn founded(bounds: &Bounds) -> Self {
        let mut nodes = [Node::default(); MAX_MEMBERS];
        bounds.members().for_each(|member| nodes[usize::from(member)] = Node::founder(bounds));
        Self {
            nodes,
            copies: [OldCopy::NotTaken; MAX_MEMBERS],
            starts: [0; MAX_MEMBERS],
            history: Default::default(),
            broken: None,
            used: Used::default(),
            outside: Outside::default(),
            approvers: Members::NONE,
            regretters: Members::NONE,
            dormant: Members::NONE,
        }
    }

    pub fn node(&self, member: Member) -> &Node {
        &self.nodes[usize::from(member)]
    }

    pub fn node_mut(&mut self, member: Member) -> &mut Node {
        &mut self.nodes[usize::from(member)]
    }

    pub fn replica(&self, committee: Committee, member: Member) -> Option<&Replica> {
        self.node(member).replicas[committee as usize].as_ref()
    }

    pub fn replica_mut(&mut self, committee: Committee, member: Member) -> Option<&mut Replica> {
        self.node_mut(member).replicas[committee as usize].as_mut()
    }

    /// What `member` would say now. One with no replica is asked as if it had an empty one.
    pub fn answer(&self, bounds: &Bounds, committee: Committee, member: Member, index: Index) -> Answer {
        let Node { start, vouched, copied_at, .. } = *self.node(member);
        let replica = self.replica(committee, member).copied().unwrap_or_default();
        let has_rejoined = |since| replica.lifted.is_some_and(|(lifted, _)| lifted >= since);
        let is_vouched = vouched && !(has_rejoined(start) && bounds.has(Rule::VouchesEnd));
        Answer {
            start,
            gate: if is_vouched { Gate::Vouched } else { replica.gate(bounds, member, start) },
            is_copy: copied_at.is_some_and(|since| !has_rejoined(since)),
            index,
        }
    }

    /// Whether the parent has committed an entry of this kind.
    pub fn has_committed(&self, kind: Kind) -> bool {
        self.history[Committee::Parent as usize].committed.iter().any(|entry| entry.kind == kind)
    }
}
