//! The time that a member is told, and what it hands to the node's driver.

use crate::PeerMessage;
use keelway_format::wire::Reply;
use keelway_format::{NodeInfo, NsId, Prefix, PublicKey, Seq, Time};
use keelway_peer::Session;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic, from any origin.
    pub elapsed: Duration,
    /// May be wrong, and may jump.
    pub wall: Time,
}

/// What the driver must do. `J` is the type of its jobs.
#[expect(
    clippy::large_enum_variant,
    reason = "most outputs are messages, and a box would cost each an allocation"
)]
pub enum Output<J> {
    Reply(Session, Reply),
    /// Close this session, so that its client tries another node.
    Dismiss(Session),
    /// Send this node, which is no peer, the introduction, and bring back any rebuff.
    Introduce(Box<NodeInfo>),
    Peer(PublicKey, PeerMessage),
    Job(J),
    /// The whole address book: the nodes that may talk to this one as peers.
    Nodes(Vec<NodeInfo>),
    Event(Event),
    /// The node cannot go on, and has gone silent. Exit.
    Stop(String),
}

impl<J> Output<J> {
    pub fn map_job<K>(self, map: impl FnOnce(J) -> K) -> Output<K> {
        match self {
            Self::Reply(session, reply) => Output::Reply(session, reply),
            Self::Dismiss(session) => Output::Dismiss(session),
            Self::Introduce(node) => Output::Introduce(node),
            Self::Peer(node, message) => Output::Peer(node, message),
            Self::Job(job) => Output::Job(map(job)),
            Self::Nodes(nodes) => Output::Nodes(nodes),
            Self::Event(event) => Output::Event(event),
            Self::Stop(why) => Output::Stop(why),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("this node does not lead that committee: send the command to its leader")]
    NotLeader,
    #[error("node {0} is not in the roster")]
    UnknownNode(PublicKey),
    #[error("a committee has 1 to 7 members, on different nodes")]
    BadMembers,
    #[error(
        "that committee is to have {0} members: name as many, or have its namespace ask for another number"
    )]
    WrongSize(usize),
    #[error("node {0} is drained or retired: choose another")]
    Drained(PublicKey),
    #[error(
        "node {0} is not at a site that the namespace names: choose another, or first change its `--sites`"
    )]
    OutsideSites(PublicKey),
    #[error(
        "the operator {0} would gain a majority of the seats, or more than its share: choose other operators' nodes, or \
         add the consent of the namespace's owners or the stewards, from `keelway ns consent`"
    )]
    NeedsConsent(PublicKey),
    #[error(
        "this node's data is a copy, so the vouch does not count in the committees that have not taken it back ({0}): \
         bring back their other members. If those are lost, the stewards must recover the committees"
    )]
    Copy(usize),
    #[error("that prefix has a committee already")]
    AlreadyCarved,
    #[error("the committee is changing its members: try again shortly")]
    Busy,
}

/// Worth a line in the operator's log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Event {
    #[error("leading committee {committee} in term {term}: {why}")]
    Leading { committee: Prefix, term: u64, why: &'static str },
    #[error("no longer leading committee {0}")]
    SteppedDown(Prefix),
    #[error(
        "committee {0} went on from a restore under 0.4.0 that this node has missed: move this node's data folder away, \
         and start it with --new-disk"
    )]
    MissedRestore(Prefix),
    #[error("stored the decree of era {0}, and stopped the committees that it replaces")]
    Decreed(keelway_format::Era),
    #[error(
        "refused the decree of era {0}, since this node knows of a change of stewards that its signers lack: ask the \
         stewards. If their recovery lost that change, back this node up, move its data folder away, and start it \
         with --new-disk"
    )]
    DecreeRefused(keelway_format::Era),
    #[error(
        "kept what a decree replaces in archive/{0}, in the data folder: delete that once no owner needs it"
    )]
    Archived(String),
    #[error(
        "cannot archive what a decree replaces under {committee}, and so cannot join its new era ({why})"
    )]
    NotArchived { committee: Prefix, why: String },
    #[error("committee {committee} {awaited}")]
    Waits { committee: Prefix, awaited: crate::Awaited },
    #[error("joined committee {0}")]
    Joined(Prefix),
    #[error("left committee {0}")]
    Left(Prefix),
    #[error("catching up with committee {0}")]
    CatchingUp(Prefix),
    #[error("caught up with committee {0}")]
    CaughtUp(Prefix),
    #[error("the disk is too full to follow committee {0}: free some space, or have owners trim or delete")]
    LeftBehind(Prefix),
    #[error("rejected a batch of committee {committee}: {why}")]
    Rejected { committee: Prefix, why: &'static str },
    #[error(
        "cannot catch up: the leader lacks the entries of {ns} up to {last}, and shows no trim or retention that allows that. \
         Start the committee's other members. Start the leader with --new-disk only once a majority runs without it"
    )]
    Unexplained { ns: NsId, last: Seq },
    #[error(
        "cannot catch up: node {node} has other entries in {ns} than this node. \
         Compare both with `keelway verify`, and start the wrong one with --new-disk"
    )]
    Differs { ns: NsId, node: PublicKey },
    #[error("the clock of node {0} is well ahead of this node's: check both")]
    ClockAhead(PublicKey),
    #[error("node {0} has gone silent")]
    Silent(PublicKey),
    #[error(
        "node {1} changes the members of committee {0} without their approval, and is not followed: tell the stewards"
    )]
    Unapproved(Prefix, PublicKey),
    #[error("changing the members of committee {committee}: {why}")]
    Moving { committee: Prefix, why: &'static str },
    #[error(
        "cannot change the members of committee {committee}, though {why}, since one operator would gain too many seats: \
         add another operator's node, or have the owners or the stewards run `keelway ns consent NS --to {to}` \
         and pass that to `ns move`"
    )]
    AwaitsConsent { committee: Prefix, why: &'static str, to: String },
    #[error("giving {prefix} a committee of its own: {why}")]
    Carving { prefix: Prefix, why: &'static str },
    #[error("handing over committee {committee}: {why}")]
    HandingOver { committee: Prefix, why: &'static str },
    #[error("could not write to the roster, and will try again: {0}")]
    NotPosted(String),
}
