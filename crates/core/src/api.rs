//! What goes into a node and what comes out.

use crate::{Done, Job, PeerMessage, Session, Tuning};
use keelway_format::wire::Request;
use keelway_format::{Entry, FirstPolicy, Handover, Prefix, PublicKey, SecretKey};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Config {
    pub key: SecretKey,
    pub founding: Arc<FirstPolicy>,
    pub tuning: Tuning,
    pub provenance: crate::Provenance,
    /// What [`crate::Node::flushed`] has said of this disk, as noted outside it. A journal that ends sooner is a copy.
    pub flushed: keelway_store::Pos,
}

pub enum Input {
    Request(Session, Request),
    Closed(Session),
    Peer(PublicKey, PeerMessage),
    /// A message from this peer has been coming in for a while, and more of it has just arrived. Repeat it every
    /// [`crate::RECEIVING_EVERY`] for as long as that is so.
    Receiving(PublicKey),
    /// Messages to or from this peer may have been lost.
    PeerDown(PublicKey),
    /// Part of a long bulk message has come from this peer. A driver says so a few times a second while that lasts.
    ReceivingBulk(PublicKey),
    /// From a node that has proved its key and may be no peer. See [`crate::Node::introduction`].
    Stranger(PublicKey, Box<crate::Introduction>),
    Done(Done),
}

pub type Output = keelway_member::Output<Job>;

/// What an operator can ask of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Hand over all leadership, and any that comes later.
    Drain,
    /// Put all that is applied in the index, durably. [`crate::Status::syncing`] shows when that is done.
    Checkpoint,
    /// The operator's word that this disk was never restored from a copy.
    Vouch,
    /// Stop taking an app's writes, or take them again.
    Block {
        app: PublicKey,
        blocked: bool,
    },
    /// Make these nodes the committee's members, and keep them so for as long as they are all fit.
    Move {
        committee: Prefix,
        nodes: Vec<PublicKey>,
    },
    /// The owners' or the stewards' consents to the next move, if the members would not approve it by themselves.
    Consent {
        committee: Prefix,
        consents: Vec<keelway_format::Consent>,
    },
    /// Ping the fellow members, so that [`crate::Status::answered_ms_ago`] shows which of them can be reached.
    PingColleagues,
    /// Give the IDs under this prefix a committee of their own.
    Carve {
        prefix: Prefix,
    },
    Transfer {
        committee: Prefix,
        to: Option<PublicKey>,
    },
    /// The roster's next entries, which the driver has read and verified as a client, and the handovers that
    /// it met. This is how a node finds peers when it knows none that are alive.
    Join {
        entries: Vec<Entry>,
        /// The root after the last of them.
        root: Option<keelway_format::Hash>,
        handovers: Vec<Handover>,
    },
    /// The whole roster and its root, which the driver has read because this node's copy is of a lost history.
    ReplaceRoster(Vec<Entry>, Option<keelway_format::Hash>),
}
