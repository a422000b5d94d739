//! The messages, each with who may send it.

use crate::{Claim, Session, Share};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::wire::{Judged, Reply, Request, Tag};
use keelway_format::{
    Certificate, Era, Hash, NsId, Page, Prefix, Proof, PublicKey, Seal, SealKey, Seq, Time,
};
use keelway_marks::rule;
use std::sync::Arc;
use std::time::Duration;

/// How many of a silent committee's namespaces one [`ToMember::Whose`] asks after.
pub const NAMESPACES_PER_SEEK: usize = 32;
/// How many namespaces one [`ToMember::Watch`], [`ToMember::Resume`] or [`ToGateway::Grown`] names.
pub const NAMESPACES_PER_WATCH: usize = 4096;

/// A reader's key, or None for those who showed no token.
pub type Reader = Option<PublicKey>;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Forwarded {
    pub session: Session,
    pub request: Request,
}

impl Forwarded {
    /// Whether this is the follow with which a gateway of 0.6.0 keeps a second member in reserve. That gateway waits for
    /// no answer to it, and wants no pages.
    pub fn stands_by(&self) -> bool {
        self.session.is_own() && matches!(self.request, Request::Query { tag: Tag::MAX, .. })
    }
}

/// Any node in the roster may send these. Each concerns only that node's own requests and subscriptions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ToMember {
    Ask {
        committee: Prefix,
        requests: Vec<Forwarded>,
    },
    /// Answered by [`ToGateway::Serving`]: now, or once the member can serve.
    Who(Prefix),
    /// Answered with a chain of handovers for each namespace that is known to have been carved out of `committee`.
    Whose {
        committee: Prefix,
        namespaces: Vec<NsId>,
    },
    Unfollow {
        committee: Prefix,
        ns: NsId,
    },
    /// The same as `Ask`, to learn whether another member keeps answers back. A member that is slow itself ignores it,
    /// since a batch for it would slow the committee further.
    Probe {
        committee: Prefix,
        requests: Vec<Forwarded>,
    },
    /// The sender follows these namespaces at another member, and wants [`ToGateway::Grown`] for them.
    Watch {
        committee: Prefix,
        namespaces: Vec<NsId>,
    },
    Unwatch {
        committee: Prefix,
        ns: NsId,
    },
    /// The entry after `had` has not reached the sender. It names the relay, if it has seen one fail.
    Unrelay {
        committee: Prefix,
        ns: NsId,
        relay: Option<PublicKey>,
        had: Seq,
    },
    /// The sender has had these namespaces up to these entries. Its next grant for each is followed by the rest.
    Resume {
        committee: Prefix,
        cursors: Vec<(NsId, Seq)>,
    },
    /// The sender's subscription lacks the entries after `had`, up to `until`. Answered by them and a [`ToGateway::Resent`].
    Resend {
        committee: Prefix,
        ns: NsId,
        had: Seq,
        until: Seq,
    },
    /// Only 0.6.0 sends it, with writes that another member still owes their answers. It is dropped.
    Copies {
        committee: Prefix,
        requests: Vec<Forwarded>,
    },
    /// Only 0.6.0 sends it, for pages that another member still owes. It is dropped.
    Cover {
        committee: Prefix,
        ns: NsId,
        had: Option<Seq>,
    },
    /// The sender holds these namespaces' writes back for want of credit. Answered by [`ToGateway::Shares`].
    Claims {
        committee: Prefix,
        claims: Vec<Claim>,
    },
}

/// What a gateway must know of a namespace's policy and time, as of one head.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub era: Era,
    pub is_public: bool,
    /// The latest that the time may be. The head's stamp may be early.
    pub latest: Time,
    /// Only a member of 0.6.0 sets it, to let gateways [stand by](Forwarded::stands_by). Seals cover it.
    pub has_few_gateways: bool,
}

impl Terms {
    /// What a member seals for a leaf, as its word that the leaf may hand out this very page on these terms.
    pub fn digest(&self, page: &Page) -> Hash {
        let runs = rule("core.relays_are_checked").then_some(&page.runs);
        SealKey::digest(&(self, &page.left, runs, &page.right, &page.head))
    }
}

/// Why a member sends a gateway a page.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Part {
    /// It is new, and the gateway passes it to these leaves, each with its seal.
    Live(Vec<(PublicKey, Seal)>),
    Missed,
}

/// How a member sees its committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outlook {
    pub term: u64,
    pub leader: PublicKey,
    pub throttle: Throttle,
}

/// How fast a leader lets gateways send to it. It rides on every batch's answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Throttle {
    /// While the committee is busy, the least time between two of a sender's messages to it.
    pub pace_us: Option<u16>,
    /// The writes that one gateway may have outstanding, counted as [`crate::request_bytes`].
    pub credit_bytes: u32,
}

impl Throttle {
    pub fn pace(&self) -> Option<Duration> {
        self.pace_us.map(|us| Duration::from_micros(us.into()))
    }
}

/// A gateway takes an answer only from the member that it asked, and a page only from the source that it chose.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    /// One batch's verdicts, with a proof for each session.
    Receipts { certificate: Arc<Certificate>, outlook: Outlook, sessions: Vec<(Session, Vec<Judged>, Proof)> },
    /// Any other answer to a request.
    Answer { committee: Prefix, session: Session, reply: Reply },
    /// From a member of the charter: it takes requests. A crowded leader does so only for want of another.
    Serving { committee: Prefix, outlook: Outlook, is_crowded: bool },
    /// The sender has dropped some of the receiver's requests or subscriptions, which must all be asked again.
    Reask(Prefix),
    /// The sender will answer what it has been asked, but another member would be quicker from now on.
    Lagging(Prefix),

    /// From a member: a namespace's new entries.
    Page { page: Arc<Page>, terms: Terms, part: Part, outlook: Outlook },
    /// From a member: these readers may have nothing past entry `after`.
    Ended { ns: NsId, after: Seq, readers: Vec<Reader> },
    /// From a member, before it grants a follow. `key` seals the pages that it has relayed. If it says that it `resumes`
    /// after an entry, the rest follows as if the gateway had sent a [`ToMember::Resend`]. A granted reader may have any entry
    /// from `floor` on, which is None if entries age out.
    Terms { ns: NsId, terms: Terms, key: Option<SealKey>, resumes: Option<Seq>, floor: Option<Seq> },
    /// From a member: a head that every relay should have passed on by now.
    Pulse(Arc<Page>),
    /// From a member that was asked to watch them: these namespaces have so many committed entries.
    Grown(Vec<(NsId, Seq)>),

    /// From a relay: a namespace's new entries, which the receiver checks. `seal` is from [`Part::Live`].
    Relayed { page: Arc<Page>, terms: Terms, seal: Seal },

    /// From a member: it has sent all that it will of the entries after `had`. `end` is an empty page at its head, if the
    /// gateway is still subscribed.
    Resent { ns: NsId, had: Seq, end: Option<Arc<Page>> },

    /// From a member: these namespaces are overloaded, and no others.
    Shares { committee: Prefix, shares: Vec<Share> },
}
