//! What nodes say to each other. The driver authenticates the sender, and nothing else is trusted.

use crate::Session;
use crate::deputy::{self, Complaint, DeputyMessage, Order};
use crate::gateway::RelayMessage;
use crate::repair::Report;
use crate::replica::Ledger;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::wire::{Reply, Request};
use keelway_format::{
    Decline, Handover, Member, NsId, Page, Prefix, PublicKey, Reach, Seq, Signature, Ticket, Time,
};
use keelway_raft::{Base, Index, Term};
use keelway_store::{Remains, RemainsCursor};
use std::sync::Arc;

const FULL_LINK_RETRY_MS: u32 = 100;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerMessage(pub(crate) Message);

impl PeerMessage {
    /// Whether it is large and unhurried, and needs no order with other messages.
    pub fn is_bulk(&self) -> bool {
        match &self.0 {
            Message::Member(_, MemberMessage::Fetched { .. }) => true,
            Message::Answer { reply: Reply::Page { page, .. }, .. } => !page.runs.is_empty(),
            Message::Deputy(DeputyMessage::Range { page, .. }) => page.is_some(),
            _ => false,
        }
    }

    /// What may go in place of a reader's page when the link has no room for it.
    pub fn busy_instead(&self) -> Option<Self> {
        if let Message::Deputy(DeputyMessage::Range { token, .. }) = self.0 {
            return Some(Self(Message::Deputy(DeputyMessage::Range { token, page: None })));
        }
        let Message::Answer { session, reply: Reply::Page { tag, .. } } = self.0 else { return None };
        let reply = Reply::Declined { tag, why: Decline::Busy { retry_ms: FULL_LINK_RETRY_MS } };
        Some(Self(Message::Answer { session, reply }))
    }

    /// As [`Reply::live`].
    pub fn live(&self) -> Option<(NsId, Seq)> {
        match &self.0 {
            Message::Live(page)
            | Message::Relay(RelayMessage::Page(page))
            | Message::Deputy(DeputyMessage::Page { page, .. }) => {
                Some((page.head.item.ns, page.head.item.size))
            }
            _ => None,
        }
    }

    /// The version that brought in this kind. It is sent only to a node that has reported as much.
    pub fn since(&self) -> u16 {
        match self.0 {
            Message::Deputy(_) | Message::Complaint(_) | Message::Member(_, MemberMessage::Order(_)) => {
                deputy::SINCE
            }
            _ => 1,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    Member(Envelope, MemberMessage),
    /// Handovers that the receiver seems to lack, oldest first.
    Chain(Vec<Handover>),
    Ping,
    Pong,
    /// With the size of the sender's copy of the roster.
    HowAreYou(Seq),
    RosterSize(Seq),
    Report(Report),

    // From a gateway to a committee.
    Ask {
        committee: Prefix,
        session: Session,
        request: Request,
    },
    /// Answered by the leader alone: now, or once there is a new one.
    Who(Prefix),
    /// Answered with a chain for each namespace that is known to have been carved out of `committee`.
    Whose {
        committee: Prefix,
        namespaces: Vec<NsId>,
    },
    Unfollow {
        committee: Prefix,
        ns: NsId,
    },

    // From a committee to a gateway.
    Answer {
        session: Session,
        reply: Reply,
    },
    Leads {
        committee: Prefix,
        term: Term,
    },
    /// Some of the receiver's requests were dropped: it should find the leader and ask again.
    Reask(Prefix),
    /// A link has broken since the last of these, perhaps unseen by the receiver: it should ask everything again.
    ReaskAll,
    Live(Arc<Page>),
    /// These readers may read no further. None stands for those without a key.
    Ended {
        ns: NsId,
        readers: Vec<Option<PublicKey>>,
    },

    Relay(RelayMessage),
    /// From a gateway before a creation, and from a leader to its followers after one.
    Ticket(Box<Ticket>),

    /// To a node that sent only the end of this committee's chain. Answered by `ChainPart`.
    ChainAfter(Prefix, Reach),
    /// With what was asked.
    ChainPart(Prefix, Reach, Vec<Handover>),

    Deputy(DeputyMessage),
    Complaint(Complaint),
    /// The time by the sender. It counts only in committees where the sender votes.
    Clock(Time),

    /// Asks for the listings of nodes that the sender's copy of the roster lacks. Answered by `Listed`.
    Describe(Vec<PublicKey>),
    Listed(Vec<keelway_format::NodeInfo>),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope {
    pub committee: Prefix,
    pub from: Member,
    pub to: Member,
}

impl Envelope {
    pub fn back(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

/// Between the members of one committee.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum MemberMessage {
    Raft(keelway_raft::Message<Member>),
    /// The sender holds this batch, has checked it, and signs its items.
    Signed {
        term: Term,
        index: Index,
        signature: Signature,
    },
    /// The sender's disk is nearly full.
    NearlyFull,
    /// A batch for this large namespace is coming.
    Warm(NsId),
    /// The sender's node has no such replica, or does not know the receiver as a member.
    Missing,
    /// Is this one a voter? The sender's log does not show it.
    WhoIs(Member),
    /// This one is a voter in the sender's log.
    Introduce(Member),
    /// The receiver is a member or learner in this generation, and should make an empty replica.
    Admit {
        generation: u64,
        chain: Vec<Handover>,
    },
    /// The receiver was a learner and is not wanted any more.
    Dismiss,
    Offer(Box<Offer>),
    Fetch {
        stamp: u64,
        token: u64,
        want: Want,
    },
    Fetched {
        token: u64,
        got: Got,
    },
    /// An offer that would be too long with its lists of carved prefixes. They are left empty, to be fetched.
    BareOffer(Box<Offer>),
    Order(Box<Order>),
}

/// A leader's invitation to catch up to `base` by fetching namespaces.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub term: Term,
    /// Good for as long as the source holds every namespace that it held at `base`.
    pub stamp: u64,
    pub base: Base<Member>,
    pub ledger: Ledger,
    pub carved: Vec<Prefix>,
    pub chain: Vec<Handover>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Want {
    /// The births of the committees carved out, from this prefix on.
    Births(Prefix),
    List {
        from: NsId,
        changed_since: Time,
    },
    Entries(Vec<Span>),
    /// The next part of a [`Got::Remains`].
    Remains(Span, RemainsCursor),
    /// The prefixes that had been carved out at this index, from this prefix on.
    Carved(Index, Prefix),
    /// Leave to fetch from a voter that has applied this index. It needs no stamp.
    Witness(Index),
    /// The floors that retention has raised, from this namespace on.
    Floors(NsId),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    pub ns: NsId,
    pub from: Seq,
    pub to: Seq,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Got {
    Births {
        births: Vec<Handover>,
        next: Option<Prefix>,
    },
    List {
        sizes: Vec<(NsId, Seq)>,
        next: Option<NsId>,
    },
    /// The start of the spans, in order, as an encoded [`crate::Batch`].
    Entries(Bytes),
    /// In place of the start of the first span, which is trimmed.
    Remains(Box<Remains>),
    /// The offer does not stand any more.
    Withdrawn,
    /// The stamp with which to fetch from a witness.
    Witness(u64),
    Carved {
        prefixes: Vec<Prefix>,
        next: Option<Prefix>,
    },
    Floors {
        floors: Vec<(NsId, Seq)>,
        next: Option<NsId>,
    },
}
