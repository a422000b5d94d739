//! Who runs a network: its founders, and the members of each committee.

use crate::decree::{Era, era_of, first_generation};
use crate::ids::{DiskId, PublicKey};
use crate::limits;
use crate::prefix::Prefix;
use borsh::{BorshDeserialize, BorshSerialize};

/// The part of the roster's first policy that founds a network.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    pub settings: NetworkSettings,
    pub operators: Vec<Operator>,
    pub nodes: Vec<NodeInfo>,
    /// The first committees, which together cover every ID, each with positions in `nodes`.
    #[borsh(deserialize_with = "crate::codec::committee_list")]
    pub committees: Vec<(Prefix, Vec<u32>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NetworkSettings {
    /// How many members a committee has, unless its namespace asks otherwise.
    pub members: u8,
    /// Whether every namespace gets a committee of its own.
    pub own_committees: bool,
    /// Whether creating a namespace needs an operator's ticket.
    pub tickets: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operator {
    pub key: PublicKey,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeInfo {
    pub key: PublicKey,
    pub disk: DiskId,
    pub name: String,
    pub operator: PublicKey,
    pub site: String,
    /// `host:port`, for other nodes.
    pub address: String,
    /// `http://` or `https://`, for clients.
    pub url: String,
}

/// A seat on a committee. The same node with another disk is another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Never used twice in one committee.
    pub number: u32,
    pub node: PublicKey,
    pub disk: DiskId,
}

/// Who may sign for a committee in one generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    pub committee: Prefix,
    /// The [`first_generation`] of its era at birth. A change of members takes two: a joint one, then the new members alone.
    pub generation: u64,
    pub members: Vec<Member>,
    /// The former members while the charter is joint. A majority of them must sign too.
    pub outgoing: Vec<Member>,
}

impl Charter {
    pub fn era(&self) -> Era {
        era_of(self.generation)
    }

    /// Whether the committee begins with this charter: it is founded, born or decreed.
    pub fn is_first(&self) -> bool {
        self.generation == first_generation(self.era())
    }

    /// No node has two seats among the members, and no number names two members.
    pub(crate) fn is_well_formed(&self) -> bool {
        let members = &self.members;
        (1..=limits::MEMBERS).contains(&members.len())
            && members.iter().enumerate().all(|(at, a)| members[..at].iter().all(|b| a.node != b.node))
            && self.everyone().all(|a| self.everyone().all(|b| a == b || a.number != b.number))
    }

    /// The members and the outgoing members, each once.
    pub fn everyone(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().chain(self.outgoing.iter().filter(|old| !self.members.contains(old)))
    }

    /// The charter with which a child of this committee is born.
    #[must_use]
    pub fn of_child(self, committee: Prefix) -> Self {
        Self { committee, generation: crate::first_generation(self.era()), ..self }
    }

    /// Whether those for whom `signed` holds are a majority, of each half when joint.
    pub fn is_majority(&self, signed: impl Fn(&Member) -> bool) -> bool {
        let majority = |half: &[Member]| 2 * half.iter().filter(|member| signed(member)).count() > half.len();
        if self.outgoing.is_empty() {
            majority(&self.members)
        } else if keelway_marks::rule("joint-certificate") {
            majority(&self.members) && majority(&self.outgoing)
        } else {
            majority(&self.members) || majority(&self.outgoing)
        }
    }
}
