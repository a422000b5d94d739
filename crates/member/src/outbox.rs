//! What the parts of a node hand to the driver, and to each other.

use crate::job::Work;
use crate::messages::peer::{Envelope, MemberMessage, Message};
use crate::{Effect, Event, Output, PeerMessage};
use keelway_flow::Trace;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, Prefix, PublicKey};
use keelway_peer::{Asker, Session, ToGateway};
use std::collections::{BTreeSet, VecDeque};

/// How soon a request that a member has no room for may be tried again.
pub(crate) const BUSY_RETRY_MS: u32 = 50;

/// The sessions through which the node follows the roster count down from the top.
pub const ERRAND_SESSIONS: u64 = 1 << 48;

pub fn is_errand(session: Session) -> bool {
    session.0 > u64::MAX - ERRAND_SESSIONS
}

/// A request that this node answers as a member.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub committee: Prefix,
    pub gateway: PublicKey,
    pub session: Session,
    pub tag: Tag,
}

/// News for another node that many requests may call for at once. Chains go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Notice {
    Chain(Prefix),
    Reask(Prefix),
}

pub struct Outbox {
    pub me: PublicKey,
    /// In the order in which they go out. A job that is None holds the place of one from another part of the node.
    pub outputs: Vec<Output<Option<Work>>>,
    pub effects: Vec<Effect>,
    /// What this node has sent to itself, as a gateway does that also leads.
    pub loopback: VecDeque<Message>,
    /// Replies to the session through which the node follows the roster.
    pub own_replies: Vec<(Session, Reply)>,
    pub(crate) notices: BTreeSet<(PublicKey, Notice)>,
    pub trace: Trace,
    tokens: u64,
}

impl Outbox {
    /// `first_token` is random, so that an answer meant for an earlier start matches nothing.
    pub fn new(me: PublicKey, first_token: u64) -> Self {
        Self {
            me,
            outputs: Vec::new(),
            effects: Vec::new(),
            loopback: VecDeque::new(),
            own_replies: Vec::new(),
            notices: BTreeSet::new(),
            trace: Trace::default(),
            tokens: first_token,
        }
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            self.outputs.push(Output::Peer(to, PeerMessage(message)));
        }
    }

    pub fn post(&mut self, envelope: Envelope, message: MemberMessage) {
        self.send(envelope.to.node, Message::Member(envelope, message));
    }

    pub fn notify(&mut self, node: PublicKey, notice: Notice) {
        self.notices.insert((node, notice));
    }

    pub fn answer(&mut self, Recipient { committee, gateway, session, .. }: Recipient, reply: Reply) {
        self.send(gateway, Message::Gateway(ToGateway::Answer { committee, session, reply }));
    }

    pub fn answer_busy(&mut self, to: Recipient) {
        self.answer(to, Reply::Declined { tag: to.tag, why: Decline::Busy { retry_ms: BUSY_RETRY_MS } });
    }

    /// Turns away a request to a committee that this node leads, by the way that it came.
    pub fn decline(
        &mut self,
        committee: Prefix,
        Asker { via, gateway, session }: Asker,
        tag: Tag,
        why: Decline,
    ) {
        match via {
            Some(follower) => {
                self.send(follower, Message::Declined { committee, gateway, session, tag, why })
            }
            None => self.answer(Recipient { committee, gateway, session, tag }, Reply::Declined { tag, why }),
        }
    }

    /// Answers a client of this node.
    pub fn reply(&mut self, session: Session, reply: Reply) {
        if is_errand(session) {
            self.own_replies.push((session, reply));
        } else {
            self.outputs.push(Output::Reply(session, reply));
        }
    }

    pub(crate) fn job(&mut self, work: Work) {
        self.outputs.push(Output::Job(Some(work)));
    }

    pub(crate) fn effect(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn event(&mut self, event: Event) {
        self.outputs.push(Output::Event(event));
    }

    /// A number that pairs a result with what asked for it.
    pub fn token(&mut self) -> u64 {
        self.tokens = self.tokens.wrapping_add(1);
        self.tokens
    }
}
