//! What nodes say to each other. The driver authenticates the sender, and nothing else is trusted.
//!
//! What concerns gateways is in [`keelway_peer`].

use super::batch::Batch;
use super::copies::{End, Leave};
use super::joined::{Ack, Notice};
use super::ledger::Ledger;
use super::manifest::Manifest;
use super::notes::{Forward, Report, Sounding, Spent, TicketCursor, Word};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{
    Author, Certificate, Charter, Decline, DecodeError, DecreeProof, Entry, Era, Handover, Hash, Member,
    NsId, Prefix, PublicKey, Reach, Retention, Seq, Signature, Ticket, Time,
};
use keelway_peer::{Packer, Session, ToGateway, ToMember, Unpacker};
use keelway_raft::{Base, Index, Standing, Term};
use keelway_roster::version::{V0_7, Version};
use keelway_store::{Remains, RemainsCursor};
use std::sync::Arc;
use std::time::Duration;

const FULL_LINK_RETRY_MS: u32 = 100;
/// A location with no more handovers than this may travel with votes and batches.
const SHORT_CHAIN: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerMessage(pub Message);

impl PeerMessage {
    /// Whether it may wait for the node's tick. None if it says nothing about what its link is used for.
    pub fn can_wait(&self) -> Option<bool> {
        match &self.0 {
            Message::ToMember(ToMember::Ask { .. }) => Some(true),
            Message::Member(..) | Message::Gateway(_) => Some(false),
            _ => None,
        }
    }

    /// Whether a gateway and its member may exchange it through a hub.
    pub fn is_gathered(&self) -> bool {
        matches!(
            self.0,
            Message::ToMember(ToMember::Ask { .. }) | Message::Gateway(ToGateway::Receipts { .. })
        )
    }

    /// Whether it only follows up a batch, whose receipts should leave first.
    pub fn is_afterword(&self) -> bool {
        matches!(self.0, Message::Member(_, MemberMessage::Committed(..)))
    }

    /// Whether its sender need not learn that it has come: the other node asks again, or it is soon repeated.
    /// Both ends of a link must agree on that, so it goes by the version that they speak.
    pub fn needs_no_receipt(&self, spoken: Version) -> bool {
        if matches!(self.0, Message::Gateway(ToGateway::Receipts { .. })) {
            return spoken >= V0_7;
        }
        matches!(
            self.0,
            Message::Pong
                | Message::Report(_)
                | Message::RosterSize(..)
                | Message::Clock(_)
                | Message::Member(_, MemberMessage::Acked(..) | MemberMessage::Committed(..))
        )
    }

    /// Whether its sender may be a colleague, to whom the time is told now and then. A gateway and its member have no use
    /// for each other's, and it would wake one of them once more.
    pub fn calls_for_the_time(&self) -> bool {
        !matches!(self.0, Message::ToMember(_) | Message::Gateway(_) | Message::Pong | Message::Clock(_))
    }

    /// Whether it is short, needs no order with other messages, and would cost a leader if it waited behind them. Its
    /// sender repeats it if it is lost.
    pub fn passes_others(&self) -> bool {
        use keelway_raft::Message::{PreVote, PreVoteAnswer, Vote, VoteGranted};
        matches!(
            self.0,
            Message::Ping
                | Message::Pong
                | Message::Member(
                    _,
                    MemberMessage::Raft(PreVote(_) | PreVoteAnswer { .. } | Vote(_) | VoteGranted { .. })
                )
        )
    }

    /// Whether it is large and unhurried, and needs no order with other messages.
    pub fn is_bulk(&self) -> bool {
        match &self.0 {
            Message::Member(_, MemberMessage::Fetched { .. }) => true,
            Message::Gateway(ToGateway::Answer { reply: Reply::Page { page, .. }, .. }) => {
                !page.runs.is_empty()
            }
            Message::Gateway(ToGateway::Answer { reply: Reply::Policy { .. }, .. }) => true,
            Message::Sound(sounding) => sounding.follows_range,
            Message::Gateway(ToGateway::Answer { reply: Reply::Located { location, .. }, .. }) => {
                location.chain.len() > SHORT_CHAIN
            }
            _ => false,
        }
    }

    /// What may go in place of a query's answer, or a catch-up's entries, when the link has no room for it.
    pub fn busy_instead(&self) -> Option<Self> {
        if let Message::Member(
            envelope,
            MemberMessage::Fetched { token, got: Got::Entries(..) | Got::Remains(..) },
        ) = self.0
        {
            return Some(Self(Message::Member(
                envelope,
                MemberMessage::Fetched { token, got: Got::Withdrawn },
            )));
        }
        let Message::Gateway(ToGateway::Answer { committee, session, ref reply }) = self.0 else {
            return None;
        };
        let (Reply::Page { tag, .. } | Reply::Policy { tag, .. } | Reply::Located { tag, .. }) = *reply
        else {
            return None;
        };
        let reply = Reply::Declined { tag, why: Decline::Busy { retry_ms: FULL_LINK_RETRY_MS } };
        Some(Self(Message::Gateway(ToGateway::Answer { committee, session, reply })))
    }

    /// As [`Reply::live`].
    pub fn live(&self) -> Option<(NsId, Seq)> {
        match &self.0 {
            Message::Gateway(ToGateway::Page { page, .. } | ToGateway::Relayed { page, .. }) => {
                Some((page.head.item.ns, page.last()))
            }
            _ => None,
        }
    }

    /// Shrinks the writes that it carries. It is of no use until the other end has called [`PeerMessage::unpack`].
    pub fn pack(&mut self, packer: &mut Packer, now: Duration) {
        let is_append = matches!(self.0, Message::Member(..));
        for bytes in self.runs_of_writes() {
            let header = is_append.then(|| Batch::parse(bytes.clone()).ok()).flatten();
            *bytes = packer.pack(bytes, header.map_or(0, |batch| batch.writes_at), now).into();
        }
    }

    pub fn unpack(&mut self, unpacker: &mut Unpacker) -> Result<(), DecodeError> {
        self.runs_of_writes()
            .into_iter()
            .try_for_each(|bytes| unpacker.unpack(bytes).map(|whole| *bytes = whole.into()))
    }

    /// The batches of an append, or the runs of a page.
    fn runs_of_writes(&mut self) -> Vec<&mut Bytes> {
        match &mut self.0 {
            Message::Member(_, MemberMessage::Raft(keelway_raft::Message::Append { entries, .. })) => {
                entries.iter_mut().map(|entry| &mut entry.data).collect()
            }
            Message::Gateway(
                ToGateway::Page { page, .. }
                | ToGateway::Relayed { page, .. }
                | ToGateway::Answer { reply: Reply::Page { page, .. }, .. },
            ) => Arc::make_mut(page).runs.iter_mut().map(|run| &mut run.writes).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether it carries entries that its sender has from another gateway.
    pub fn is_relayed(&self) -> bool {
        matches!(self.0, Message::Gateway(ToGateway::Relayed { .. }))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Member(Envelope, MemberMessage),
    /// Handovers that the receiver seems to lack, oldest first.
    Chain(Vec<Handover>),
    Ping,
    Pong,
    /// With the size of the sender's copy of the roster.
    HowAreYou(Seq),
    /// The same, with its root if the sender knows that.
    RosterSize(Seq, Option<keelway_format::Hash>),
    Report(Report),

    ToMember(ToMember),
    Gateway(ToGateway),
    /// From a follower to its leader.
    Forward(Envelope, Forward),
    /// From a leader, at once: it turns away a request that the receiver forwarded.
    Declined {
        committee: Prefix,
        gateway: PublicKey,
        session: Session,
        tag: Tag,
        why: Decline,
    },
    /// A link has broken since the last of these, perhaps unseen by the receiver: it should ask everything again.
    ReaskAll,

    /// To a node that sent only the end of this committee's chain. Answered by `ChainPart`.
    ChainAfter(Prefix, Reach),
    /// With what was asked.
    ChainPart(Prefix, Reach, Vec<Handover>),

    /// The time by the sender. It counts only in committees where the sender votes.
    Clock(Word),

    /// Asks for the listings of nodes that the sender's copy of the roster lacks. Answered by `Listed`.
    Describe(Vec<PublicKey>),
    Listed(Vec<keelway_format::NodeInfo>),
    /// To a leader that has sent entries: the sender's disk is nearly full, whatever it last reported.
    NearlyFull,
    /// The latest generation that the sender knows of each committee. Whichever node knows less is sent the chain.
    Generations(Vec<(Prefix, u64)>),
    RollCall(super::cold::RollCall),
    /// With the roll call's committee and token, and the sender's disk.
    Present(Prefix, u64, keelway_format::DiskId),
    /// To the caller of a roll: the roster has had this head, which the caller's log does not reach.
    RosterHead(Box<keelway_format::Certified<keelway_format::Head>>),
    /// Store this generation of the committee, with which the chain ends. Answered by `Kept`, once it is on disk.
    Keep(Prefix, u64, Vec<Handover>),
    Kept(Prefix, u64),
    /// Answered by `Marked`, with the same number. See `link::windows`.
    Mark(u64),
    Marked(u64),
    /// A long message from the receiver is coming in, and whatever follows it will be answered late.
    Receiving,
    /// Answered by `Sounded`, with the same value. See [`crate::link::uplink`].
    Sound(Sounding),
    Sounded(Sounding),
    /// Asks for the first ticket that the receiver holds for this app. Answered by `ThisTicket`.
    WhichTicket(PublicKey),
    ThisTicket(PublicKey, keelway_format::DiskId, Option<Box<Ticket>>),
    /// The eras of the decrees that the sender holds.
    Eras(Vec<Era>),
    /// Answered by `Decree`.
    WhichDecree(Era),
    Decree(Arc<DecreeProof>),
    /// From a member that has heard all the others, and waits for a clearance. Answered by `VouchedFor`, if that is so.
    IsVouchedFor(Prefix, keelway_raft::StartId),
    VouchedFor(Prefix, keelway_raft::StartId),
    /// Asks for all the tickets that the receiver knows for this app. Answered by `Tickets`.
    TicketsOf(PublicKey),
    /// They prove themselves, as those do that a client shows.
    Tickets(Vec<Ticket>),
    /// A roll call to the node of a dormant seat, with the outline of the caller's log. Answered by `Left`.
    WhatIsLeft(super::cold::RollCall, keelway_raft::Outline),
    /// As `Present`, with what the sender holds of that committee.
    Left(Prefix, u64, keelway_format::DiskId, Box<keelway_raft::Legacy<Member>>),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub committee: Prefix,
    pub from: Member,
    pub to: Member,
    /// A later era's members may have the same numbers and terms.
    pub era: Era,
}

impl Envelope {
    pub fn back(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

/// Between the members of one committee.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum MemberMessage {
    Raft(keelway_raft::Message<Member>),
    /// The sender holds this batch, has checked it, and signs its items.
    Signed {
        term: Term,
        index: Index,
        standing: Standing,
        signature: Signature,
    },
    /// A batch for this large namespace is coming.
    Warm(NsId),
    /// A reader waits for this namespace's floor to pass entries that have aged out.
    Overdue(NsId),
    /// Answered by `Loan`.
    Borrow(Box<super::loans::LoanRequest>),
    Loan(Box<super::loans::LoanRequest>, super::loans::LoanAnswer),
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
    /// From the leader, with any consents that it was given. Answered by `Approved`, or not at all.
    Propose(Box<keelway_format::Move>, Vec<keelway_format::Consent>),
    Approved(keelway_format::Consent),
    /// From the leader.
    Manifest(Manifest),
    /// From the leader, to a follower that has somebody waiting for that batch.
    Certified(Arc<Certificate>),
    /// From the leader of a busy committee: measure the round trips to the other voters.
    Survey,
    /// Answered by `Echoed`, with the same time. That is the sender's own, in microseconds.
    Echo(u64),
    Echoed(u64),
    /// To the leader: the sender's round trip to this voter, in microseconds.
    Distance(Member, u64),
    /// From the leader: it has read the [`Forward`] with this mark.
    Confirmed(u64),
    /// From a follower that has forwarded timed writes: tell the leader the time.
    ReadClock {
        nonce: u64,
    },
    /// To the leader, at that follower's request.
    Reading {
        follower: Member,
        nonce: u64,
        time: Time,
    },
    /// To the leader: the sender has no subscribers to these, as of the batch that it checked last.
    Unfollowed {
        term: Term,
        checked: Index,
        namespaces: Vec<NsId>,
    },
    /// To one that has no leader: the committee, whose birth is not on record, has committed an entry.
    Viable,
    /// To the leader: a part of the floors that the sender has inherited, and that the log has yet to agree on.
    Inherited {
        floors: Vec<(NsId, Seq)>,
        is_last: bool,
    },
    /// This entry is the last [old use](keelway_format::Expiry) of an invitation in the sender's copy.
    OldUse(NsId, Seq),
    /// To the leader: the sender holds entries of these that no certified head of its own covers.
    Restate(Vec<NsId>),
    /// From the leader, in order: the certificates of the latest heads that it has stated since it last sent any.
    Heads(Vec<Arc<Certificate>>),
    /// From a member that has fills to judge. Answered by `ThisFar`, with the same nonce.
    HowFar(u64),
    ThisFar(super::notes::Extent),
    /// From the leader of a busy committee, at each review: this follower keeps pausing. A leader of 0.6.0 may name itself.
    Unsteady(Member),
    /// Raft's acknowledgement, and what `Signed` would say of these batches in its term. It needs version 13.
    Acked(Ack, Vec<(Index, Signature)>),
    /// Raft's notice of a commit, and what `Heads` would say. It needs version 13.
    Committed(Notice, Vec<Arc<Certificate>>),
    /// To the leader: what the sender's gateways have claimed.
    Claimed(Vec<(PublicKey, Vec<keelway_peer::Claim>)>),
    /// From the leader, while any gateway claims.
    Shared(Vec<keelway_peer::Share>),
}

/// A leader's invitation to catch up to `base` by fetching namespaces.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub term: Term,
    /// Good for as long as the source holds every namespace that it held at `base`.
    pub stamp: u64,
    pub base: Base<Member>,
    pub ledger: Ledger,
    /// Whether the source has counted any write against a rate.
    pub(crate) has_accounts: bool,
    /// The body of the joint entry, if the configuration at `base` is joint.
    pub(crate) approvals: Bytes,
    pub carved: Vec<Prefix>,
    pub chain: Vec<Handover>,
}

impl Offer {
    /// Whether `base` covers every trim that the source knows of. An earlier source may have applied one that a new
    /// leader holds, but cannot commit alone.
    pub(crate) fn is_current(&self) -> bool {
        self.base.term == self.term
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// The births of the committees carved out, from this prefix on.
    Births(Prefix),
    List {
        from: NsId,
        changed_since: Time,
    },
    Entries(Vec<Span>),
    /// The next part of a [`Got::Remains`], and one more for each of these tokens, as far as there are any.
    Remains(Span, RemainsCursor, Vec<u64>),
    /// The prefixes that had been carved out at this index, from this prefix on.
    Carved(Index, Prefix),
    /// Leave to fetch from a voter that has applied this index. It needs no stamp.
    Witness(Index),
    /// The tickets that the source has taken since this.
    Tickets(TicketCursor),
    /// The floors that retention has raised, from this namespace on.
    Floors(NsId),
    /// The floors to which namespaces are trimmed on disk, from this one on. It needs no stamp.
    Dropped(NsId),
    /// From the leader: the floors that these retentions allow, by the receiver's own disk and clock. It needs no stamp.
    Expired(Vec<(NsId, Retention)>),
    /// The sizes and floors of these on the disk of a voter that has applied this index. It needs no stamp.
    Held(Index, Vec<NsId>),
    /// The next few old uses of invitations, from this entry on. It needs no stamp.
    OldUses(NsId, Seq),
    /// Why the source has dropped entries of these.
    Leave(Vec<NsId>),
    /// The roots at these sizes on the disk of a voter that has applied this index. It needs no stamp.
    Roots(Index, Vec<(NsId, Seq)>),
    /// How much of these floors the receiver's own copies explain at this log time. It needs no stamp.
    Explained {
        floors: Vec<(NsId, Seq)>,
        time: Time,
        /// The index by which a copy holds all that could explain them.
        whole_at: Index,
    },
    /// The certified heads that the receiver has stored of these. It needs no stamp.
    Heads(Vec<NsId>),
    /// The next part of a [`Got::Leave`] that was cut after this entry. It needs version 13, and no stamp.
    LeaveAfter(NsId, Seq),
    /// The named IDs of these entries on the disk of a voter that has applied this index. Those of the first span begin
    /// after the given one. It needs version 13, and no stamp.
    NamedIds(Index, Vec<Span>, Option<keelway_format::Fingerprint>),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub ns: NsId,
    pub from: Seq,
    pub to: Seq,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Got {
    Births {
        births: Vec<Handover>,
        next: Option<Prefix>,
    },
    List {
        sizes: Vec<(NsId, Seq, Hash)>,
        next: Option<NsId>,
    },
    /// The start of the spans, in order: the whole remains of those that begin with trimmed entries, and all the other
    /// entries as an encoded [`crate::messages::batch::Batch`].
    Entries(Vec<Remains>, Bytes, Vec<End>),
    /// In place of the start of the first span, which is trimmed, and whose remains take several parts. Only the first has an end.
    Remains(Box<Remains>, Option<Box<End>>),
    Tickets {
        tickets: Vec<Ticket>,
        accounts: Vec<((NsId, Author), Spent)>,
        cursor: TicketCursor,
        has_more: bool,
    },
    /// The offer does not stand any more.
    Withdrawn,
    /// The stamp with which to fetch from a witness, and its own committed charter and log time.
    Witness(u64, Charter, Time),
    Carved {
        prefixes: Vec<Prefix>,
        next: Option<Prefix>,
    },
    Floors {
        floors: Vec<(NsId, Seq)>,
        next: Option<NsId>,
    },
    /// A [`Got::List`] that leaves out the namespaces of these children, in which the asker has no seat.
    Screened {
        sizes: Vec<(NsId, Seq, Hash)>,
        next: Option<NsId>,
        withheld: Vec<Prefix>,
    },
    Expired(Vec<(NsId, Retention, Seq)>),
    /// Each namespace's entries from its floor to its size.
    Held(Vec<Span>),
    OldUses(NsId, Vec<Entry>),
    /// For the first few of the namespaces, with a time that no batch in the source's log has passed.
    Leave(Vec<Leave>, Time),
    /// Those that the voter has.
    Roots(Vec<(NsId, Seq, Hash)>),
    /// Each floor, and how much of it is explained. Where a copy may not be whole, it is all or no answer.
    Explained(Vec<(NsId, Seq, Seq)>),
    Heads(Vec<keelway_format::Certified<keelway_format::Head>>),
    /// A [`Got::Floors`] with what is withheld from the namespaces up to `next`. Only seeds of version 13 withhold anything.
    Withheld {
        withheld: Vec<keelway_recover::Withheld>,
        floors: Vec<(NsId, Seq)>,
        next: Option<NsId>,
    },
    /// For the first few of the spans.
    NamedIds(Vec<keelway_store::NamedIds>),
}
