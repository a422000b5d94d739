//! What clients and nodes say to each other. Each WebSocket message at [`PATH`] holds one or more
//! [`Request`]s or [`Reply`]s, back to back.
//!
//! Any node takes any request, and passes it to a member of the committee that can answer. While a
//! request is open the node sends it again if that member fails or the leader changes, so a client
//! retries only when it is declined, times out or loses the node.

use crate::certificate::Certificate;
use crate::decree::{DecreeProof, Era};
use crate::directory::{Handover, Reach};
use crate::ids::{NsId, PublicKey, Seq, Time};
use crate::network::NodeInfo;
use crate::outcome::{Decline, Verdict};
use crate::page::{Page, PolicyPage};
use crate::policy::FirstPolicy;
use crate::prefix::Prefix;
use crate::proof::Proof;
use crate::recovery::{Call, SignedAnswer};
use crate::stewardship::Stewardship;
use crate::ticket::Ticket;
use crate::token::Token;
use crate::version::{V0_6, Version};
use crate::write::Write;
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

pub const PATH: &str = "/v1/socket";
pub const VERSION: u16 = 1;

/// Pairs a reply with its request. A request under a tag that is still open replaces the first.
pub type Tag = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Reply::Verdicts`].
    Write {
        tag: Tag,
        write: Write,
    },
    Query {
        tag: Tag,
        ns: NsId,
        token: Option<Token>,
        query: Query,
    },
    /// Ends a [`Query::Follow`], or drops interest in any other request.
    Cancel {
        tag: Tag,
    },
    /// Answered by [`Reply::Founding`].
    Founding,
    /// Answered by [`Reply::Hello`].
    Ping,
    /// Shows the node a ticket, for the creations that follow. It has no answer.
    Ticket(Box<Ticket>),
    /// Answered by [`Reply::Recovered`], or declined as busy. It is for the node that gets it, and goes no further.
    Recover {
        tag: Tag,
        call: Box<Call>,
    },
    /// Has the granted follow under this tag send no more live pages but one: its last entry, as soon as that is later
    /// than `after`. If the node no longer has it, the follow is declined as busy.
    Newest {
        tag: Tag,
        after: Seq,
    },
}

impl Request {
    /// Answered by [`Reply::Stewards`], if they have ever changed or decreed. A node that does not know it passes it over.
    pub const STEWARDS: Self = Self::Cancel { tag: (1 << 53) - 1 };

    /// Names the highest [version](crate::version) that this connection's client knows. It has no answer.
    pub const fn speaks(version: Version) -> Self {
        Self::Cancel { tag: if version == V0_6 { (1 << 53) - 2 } else { (1 << 52) + version as Tag } }
    }

    /// The version that this request names, if that is what it does.
    pub fn spoken(&self) -> Option<Version> {
        let Self::Cancel { tag } = *self else { return None };
        let later = || Version::try_from(tag.checked_sub(1 << 52)?).ok().filter(|version| *version > V0_6);
        if *self == Self::speaks(V0_6) { Some(V0_6) } else { later() }
    }

    /// Answered by [`Reply::Held`], if the node holds any writes back. One that does not know it passes it over.
    pub const HELD: Self = Self::Cancel { tag: (1 << 53) - 3 };

    /// The client would move to a hub. It gets at most one [`Steer::To`] for this, whenever its node has one to name.
    pub const ROAMS: Self = Self::Cancel { tag: (1 << 53) - 4 };

    /// The client has been steered here. Answered by [`Steer::Welcome`] or [`Steer::Full`].
    pub const VISITS: Self = Self::Cancel { tag: (1 << 53) - 5 };
}

/// Every query but a `Fill` is answered from a head that was certified after the query reached the leader.
/// For a namespace that does not exist, that head has size 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// A [`Reply::Page`] of at most `limit` entries and about [`crate::limits::PAGE_BYTES`].
    /// With `limit` 0, or `from` past the end, it is an empty page at the head.
    Read { from: Seq, limit: u32 },
    /// An empty [`Reply::Page`] at the head, then [`Reply::Live`] pages as batches are certified.
    /// The empty page comes again after a change of member or leader, and [`Reply::Declined`] ends the
    /// stream. Live pages can be skipped, never the latest: the reader fills gaps with `Read`.
    /// A namespace that does not exist yet cannot be followed.
    Follow,
    /// A [`Reply::Policy`] with the policy entries numbered `from` or higher.
    Policy { from: Seq },
    /// A [`Reply::Located`]. It needs no token.
    Locate,
    /// As `Locate`, with the next part of a chain that was too long to come whole.
    LocateAfter(Reach),
    /// A [`Reply::Decree`], from any node that holds it. It needs no token, and no head comes with it.
    Decree { era: Era },
    /// As `Read`, for one of several ranges that a connection asks for under one number, `read`. For a short while
    /// they are all held against a retention's age at the time of the first. Otherwise a log whose entries age out
    /// steadily could not be read from its floor, which would have aged out whenever it was asked for.
    ReadOn { from: Seq, limit: u32, read: u64 },
    /// As `Read`, for entries that a follow has been told of and lacks. The page's head need only cover the page.
    /// With `limit` 0, just after a follow, it names that reader's cursor: live pages from there on may come before its answer.
    Fill { from: Seq, limit: u32 },
}

impl Query {
    /// Asks for a head and no entries, and needs no token. A reader whose tokens do not fit the committee's
    /// time learns that time from it. The number is the largest that JavaScript holds exactly.
    pub const TIME: Self = Self::Policy { from: (1 << 53) - 1 };

    /// Asks for the head of a namespace that does not exist. A committee that is unsure of the time answers with
    /// [`Decline::TokenTime`] instead, and names the latest that it may be.
    pub const DOUBT: Self = Self::Read { from: (1 << 53) - 1, limit: 0 };

    /// Asks for the decree that the namespace is under now. A node that knows of none declines.
    pub const PRESENT_DECREE: Self = Self::Decree { era: 0 };

    /// The same query, but a `Read` in place of a `ReadOn` or a `Fill`.
    pub fn plain(self) -> Self {
        if let Self::ReadOn { from, limit, .. } | Self::Fill { from, limit } = self {
            Self::Read { from, limit }
        } else {
            self
        }
    }

    /// Whether a [`Reply::Located`] answers it.
    pub fn locates(&self) -> bool {
        matches!(self, Self::Locate | Self::LocateAfter(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// A node's first words on a connection.
    Hello {
        version: u16,
        network: NsId,
        node: PublicKey,
        time: Time,
    },
    Founding(Arc<FirstPolicy>),
    Verdicts(Verdicts),
    Declined {
        tag: Tag,
        why: Decline,
    },
    Page {
        tag: Tag,
        page: Arc<Page>,
    },
    /// For all of this connection's follows of the page's namespace.
    Live(Arc<Page>),
    Policy {
        tag: Tag,
        page: Arc<PolicyPage>,
    },
    Located {
        tag: Tag,
        location: Box<Location>,
    },
    Decree {
        tag: Tag,
        proof: Arc<DecreeProof>,
    },
    Recovered {
        tag: Tag,
        answer: Box<SignedAnswer>,
    },
    Stewards(Box<Stewardship>),
    /// These committees answer the node, and have no room for all its writes. Only [`Request::HELD`] brings this.
    Held(Vec<Prefix>),
    /// Only a connection that has sent [`Request::ROAMS`] or [`Request::VISITS`] gets this.
    Steer(Steer),
}

/// Where a client that writes to a busy committee costs the least. Nothing proves it, and a client may ignore it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Steer {
    /// At most [`crate::limits::HUBS`], best first. A hub that keeps pausing also sends this to its visitors.
    To(Vec<Hub>),
    Welcome,
    /// The hub has no room for this visitor, or has it no longer. The next may.
    Full,
    /// The visitor should go home, since the committee has been calm for a while or it has enough to bundle by itself.
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hub {
    pub node: PublicKey,
    pub url: String,
    /// Whether its operator sees these writes anyway, as that of a member or of the node that names it.
    pub is_insider: bool,
}

impl Reply {
    /// The namespace and last entry of a live page. A later one that reaches as far makes it dispensable. Its head may
    /// be further, but tells a reader only that more is to come.
    pub fn live(&self) -> Option<(NsId, Seq)> {
        if let Self::Live(page) = self { Some((page.head.item.ns, page.last())) } else { None }
    }
}

/// One batch's verdicts for one connection, under one certificate and one proof. The client
/// rebuilds each [`crate::Receipt`] from the write that it sent under that tag.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdicts {
    /// By ascending position.
    pub verdicts: Vec<Judged>,
    pub proof: Proof,
    pub certificate: Arc<Certificate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Judged {
    pub tag: Tag,
    pub position: u32,
    pub verdict: Verdict,
}

/// Who orders a namespace. Only the handovers are proved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// From the founding to the committee's present charter. Past [`crate::limits::CHAIN_BYTES`], only its end.
    pub chain: Vec<Handover>,
    pub leader: PublicKey,
    pub members: Vec<NodeInfo>,
    pub size: Seq,
}
