//! What the stewards' tools and one node say to each other during a recovery.
//!
//! The node that is called answers by itself, since its committees and the roster may be down. It signs each answer
//! for that one call. Every step may be repeated.
//!
//! A decree is public, so it only stops replicas. The steps that make a node forget or load data are signed by the
//! decree's courier, a key that only the holders of the plan have.

use crate::Entry;
use crate::decree::{DecreeProof, Era};
use crate::directory::Handover;
use crate::ids::{DiskId, Domain, Hash, NsId, PublicKey, Seq};
use crate::network::{Member, NodeInfo};
use crate::prefix::Prefix;
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Answered by [`Answer::Survey`], with the seats from this prefix on.
    Survey { from: Prefix },
    /// Answered by [`Answer::Charters`], with those after this committee and generation.
    Charters { after: Option<(Prefix, u64)> },
    /// Answered by [`Answer::Nodes`], with those after this key.
    Nodes { after: Option<PublicKey> },
    /// Answered by [`Answer::Decree`].
    Decree { era: Era },
    /// Answered by [`Answer::Holdings`], for the IDs under `committee` and not under `keeps`. The first call starts at
    /// the first ID with a zero digest, and each later one goes on with what the last answer gave.
    Holdings {
        committee: Prefix,
        #[borsh(deserialize_with = "crate::codec::committee_list")]
        keeps: Vec<Prefix>,
        from: NsId,
        digest: Hash,
    },
    /// Answered by [`Answer::Stored`], once the decree is on disk and the replaced replicas have stopped.
    Store(Arc<DecreeProof>),
    /// Answered by [`Answer::Stage`]. It changes nothing.
    Stage { era: Era, committee: Prefix },
    /// From the courier: forget the namespaces of this new committee, after archiving them if `archive` is set.
    /// Answered by [`Answer::Stage`], once that is done.
    Clear { era: Era, committee: Prefix, archive: bool },
    /// From the courier: the encoded part of the seed that [`Stage::Loading`] named. Answered by [`Answer::Stage`].
    /// After the last part the member takes its seat.
    Load { era: Era, committee: Prefix, part: Bytes },
    /// Answered by [`Answer::Lasting`], with those after this number.
    Lasting { after: Seq },
}

impl Step {
    /// Answered by [`Answer::Speaks`]. Nodes before 0.7.0 say that they have no such decree.
    pub const RELEASE: Self = Self::Decree { era: 0 };
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Survey(Box<Survey>),
    /// Handovers of every era, by committee and generation. None are left if it is empty.
    Charters(Vec<Handover>),
    /// Those that the node knows of, by key, each with whether it is retired. None are left if it is empty.
    Nodes(Vec<(NodeInfo, bool)>),
    Decree(Option<Arc<DecreeProof>>),
    /// The digest so far, and where to go on. It stays zero if the node holds nothing there.
    Holdings {
        digest: Hash,
        next: Option<NsId>,
    },
    Stored,
    Stage(Stage),
    /// The node is at work, or busy. Call again in about 100 ms.
    Wait,
    /// Calling again will not help. The text names the cause and the cure.
    Refused(String),
    /// The entries in the node's copy of the roster that a recovery must not lose. None are left if it is empty.
    Lasting(Vec<Entry>),
    /// The highest version of the network that the node's release speaks.
    Speaks(u16),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub disk: DiskId,
    /// The ID of the present start.
    pub start: [u8; 16],
    /// The eras of the decrees that it holds.
    pub eras: Vec<Era>,
    /// The stewards' rotations in its copy of the roster.
    pub rotations: Vec<Write>,
    pub is_disk_full: bool,
    pub seats: Vec<Seat>,
    /// Where the seats go on.
    pub next: Option<Prefix>,
}

/// One of a node's running replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub committee: Prefix,
    pub member: Member,
    /// The generation at the end of its log.
    pub generation: u64,
    /// Zero if it has yet to copy the committee's data.
    pub last_index: u64,
    /// The namespaces' entries in its log that it has not applied, and that no backup holds.
    pub unsettled_entries: u64,
    /// Whether the committee has yet to take this start back.
    pub is_gated: bool,
    /// Whether it is gated, and its data is known to have been copied.
    pub is_copy: bool,
    /// Whether it is gated, and its data has been moved. It then counts only if every member is back.
    pub has_arrived: bool,
    /// Whether an operator has chosen the members.
    pub is_pinned: bool,
    pub has_leader: bool,
    /// Whether it leads, and has committed an entry as the leader.
    pub leads: bool,
    /// The members that the end of its log seats, if it knows no certified charter of that generation.
    pub incoming: Vec<Member>,
}

/// How far a node has come with the namespaces of one decreed committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// It holds the decree, and still holds the namespaces as the replaced committees left them.
    Stored,
    /// It is archiving or forgetting them.
    Clearing,
    /// It is one of the first members, and awaits the part of the seed that has this hash.
    Loading { next: Hash },
    /// It holds nothing of the earlier eras there. If it is one of the first members, it has taken its seat.
    Done,
    /// As `Done`, for a first member that has no seat, since the decree names another disk.
    OnAnotherDisk,
}

/// One step, for one node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub node: PublicKey,
    /// Random, so that no earlier answer fits this call.
    pub nonce: u64,
    pub step: Step,
    /// The courier's.
    pub signature: Option<Signature>,
}

impl Call {
    pub fn new(network: NsId, node: PublicKey, nonce: u64, step: Step, courier: Option<&SecretKey>) -> Self {
        let call = Self { node, nonce, step, signature: None };
        Self { signature: courier.map(|key| key.sign(Purpose::Recovery, &call.digest(network))), ..call }
    }

    pub fn digest(&self, network: NsId) -> Hash {
        Hash::of(Domain::Call, &(network, self.node, self.nonce, &self.step))
    }

    /// Whether `courier` has signed the call, whose digest this is.
    pub fn is_from(&self, courier: PublicKey, digest: Hash) -> bool {
        self.signature.is_some_and(|signature| holds(courier, digest, signature))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAnswer {
    answer: Answer,
    signature: Signature,
}

impl SignedAnswer {
    /// `call` is the digest of the call that this answers.
    pub fn new(call: Hash, answer: Answer, node: &SecretKey) -> Self {
        Self { signature: node.sign(Purpose::Recovery, &Hash::of(Domain::Answer, &(call, &answer))), answer }
    }

    /// The answer, if the node that was called has signed it for this call.
    pub fn open(self, network: NsId, call: &Call) -> Option<Answer> {
        let digest = Hash::of(Domain::Answer, &(call.digest(network), &self.answer));
        holds(call.node, digest, self.signature).then_some(self.answer)
    }
}

fn holds(key: PublicKey, digest: Hash, signature: Signature) -> bool {
    Claim { key, purpose: Purpose::Recovery, digest, signature }.holds()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_fits_only_its_own_call_and_node() {
        let (network, [node, other]) = (NsId([1; 32]), [2, 3].map(|seed| SecretKey::from_seed([seed; 32])));
        let call = |nonce| Call::new(network, node.public(), nonce, Step::Decree { era: 1 }, None);
        let answer = |key| SignedAnswer::new(call(1).digest(network), Answer::Stored, key);
        assert_eq!(answer(&node).open(network, &call(1)), Some(Answer::Stored));
        assert_eq!(answer(&node).open(network, &call(2)), None);
        assert_eq!(answer(&other).open(network, &call(1)), None);
    }

    #[test]
    fn a_couriers_signature_serves_for_one_step_at_one_node() {
        let (network, [courier, a, b]) =
            (NsId([1; 32]), [2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32])));
        let clear = |archive| Step::Clear { era: 1, committee: Prefix::default(), archive };
        let signed = Call::new(network, a.public(), 0, clear(true), Some(&courier));
        let is_taken = |call: &Call| call.is_from(courier.public(), call.digest(network));
        assert!(is_taken(&signed));
        assert!(!is_taken(&Call { node: b.public(), ..signed.clone() }));
        assert!(!is_taken(&Call { step: clear(false), ..signed.clone() }));
        assert!(!is_taken(&Call { signature: None, ..signed }));
    }
}
