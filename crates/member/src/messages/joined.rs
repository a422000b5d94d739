//! Messages that each stand for several, which would leave together. They say nothing that their parts do not.

use super::peer::{MemberMessage, Message, PeerMessage};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_raft::{Index, Standing, Term};

/// As [`keelway_raft::Message::Ack`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    pub term: Term,
    pub standing: Standing,
    pub held: Index,
    pub acked: Index,
    pub commit: Index,
}

/// As [`keelway_raft::Message::Notice`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub term: Term,
    pub commit: Index,
    pub held_by_all: Index,
}

impl From<Ack> for MemberMessage {
    fn from(Ack { term, standing, held, acked, commit }: Ack) -> Self {
        Self::Raft(keelway_raft::Message::Ack { term, standing, held, acked, commit })
    }
}

impl MemberMessage {
    /// The messages that it stands for, in order. Most stand only for themselves.
    pub(crate) fn parts(self) -> impl Iterator<Item = Self> {
        let (first, rest) = match self {
            Self::Acked(ack @ Ack { term, standing, .. }, signatures) => {
                let signed = |(index, signature)| Self::Signed { term, index, standing, signature };
                (ack.into(), Vec::from_iter(signatures.into_iter().map(signed)))
            }
            Self::Committed(Notice { term, commit, held_by_all }, certificates) => (
                Self::Raft(keelway_raft::Message::Notice { term, commit, held_by_all }),
                Vec::from_iter((!certificates.is_empty()).then_some(Self::Heads(certificates))),
            ),
            other => (other, Vec::new()),
        };
        [first].into_iter().chain(rest)
    }
}

impl PeerMessage {
    /// The messages that it stands for, in order.
    pub fn parts(self) -> Vec<Self> {
        match self.0 {
            Message::Member(envelope, message) => {
                message.parts().map(|part| Self(Message::Member(envelope, part))).collect()
            }
            other => vec![Self(other)],
        }
    }
}
