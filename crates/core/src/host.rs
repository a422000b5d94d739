//! What every part of a node shares.

use crate::admission::Apps;
use crate::clocks::Clocks;
use crate::hottest::Hottest;
use crate::job::Work;
use crate::liveness::Liveness;
use crate::message::{Envelope, MemberMessage, Message};
use crate::reads::Reads;
use crate::repair::{Meter, Reports};
use crate::replica::Lookahead;
use crate::roster::{self, Folded};
use crate::spaces::Spaces;
use crate::storage::Storage;
use crate::strain::Strain;
use crate::upkeep::Upkeep;
use crate::watchdog::Watchdog;
use crate::{Counters, Event, Job, LeaderChanges, Now, Output, PeerMessage, Session, Tuning};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, Directory, Head, NodeInfo, Prefix, PublicKey, SecretKey, Ticket};
use keelway_marks::rule;
use keelway_raft::StartId;
use keelway_store::{Growth, Pos};
use rand::rngs::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) struct Host {
    pub key: SecretKey,
    pub start: StartId,
    pub tuning: Tuning,
    pub now: Now,
    pub clocks: Clocks,
    pub random: ChaCha8Rng,
    pub directory: Directory,
    /// The committees whose charters have changed since the node last looked.
    pub learned: BTreeSet<Prefix>,
    /// Newborn committees that have committed an entry, and whose births can now be certified.
    pub viable: BTreeSet<Prefix>,
    /// The address book.
    pub nodes: BTreeMap<PublicKey, NodeInfo>,
    pub folded: Folded,
    pub reports: Reports,
    pub meter: Meter,
    pub draining: bool,
    pub vouched: bool,
    pub out: Outbox,
    pub storage: Storage,
    pub spaces: Spaces,
    pub reads: Reads,
    pub lookahead: Lookahead,
    pub liveness: Liveness,
    pub strain: Strain,
    pub watchdog: Watchdog,
    pub upkeep: Upkeep,
    pub apps: Apps,
    pub counters: Counters,
    pub leader_changes: LeaderChanges,
    pub hottest: Hottest,
}

impl Host {
    /// Takes in committed entries. Their extent is relative to `batch`, which stands at `at` in the journal.
    pub fn apply(&mut self, growth: Growth, batch: &[u8], at: Pos) {
        if growth.ns == self.directory.network() {
            self.folded.held_size = growth.tree.size();
        }
        self.counters.entries_applied += u64::from(growth.extent.count);
        self.spaces.apply(&growth);
        if self.apps.has_tickets()
            && let Some(policy) = self.spaces.tip(growth.ns).and_then(|tip| tip.log.policy())
        {
            self.apps.charge(policy.creator(), growth.extent.first == 1, growth.extent.len);
        }
        self.upkeep.heed(growth.ns, &growth.policy, &mut self.storage);
        self.storage.grow(growth, batch, at);
    }

    /// Keeps a ticket if it is news, and an operator's. Returns false if checking it was work wasted.
    pub fn show_ticket(&mut self, ticket: Ticket) -> bool {
        /// A ticket from further ahead could not be replaced by the next one.
        const AHEAD_MS: u64 = 600_000;
        let is_timely = ticket.issued <= self.now.wall.plus_ms(AHEAD_MS);
        if !(is_timely && self.apps.is_news(&ticket) && self.is_operator(&ticket.operator)) {
            return true;
        }
        let holds = ticket.claim(self.directory.network()).holds();
        if holds {
            self.apps.keep(ticket, &mut self.storage);
        }
        holds
    }

    /// The epoch at which the index will hold an applied head. It is hurried there if need be.
    pub fn epoch_of(&mut self, head: &Head) -> u64 {
        if self.spaces.is_indexed(head.ns, head.size) { 0 } else { self.storage.hurry() }
    }

    fn is_operator(&self, key: &PublicKey) -> bool {
        self.folded.roster.operators.contains_key(key)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.upkeep.free_bytes.is_some_and(|free| free < self.tuning.reserve_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.upkeep.free_bytes.is_some_and(|free| free < self.tuning.reserve_bytes / 2)
    }

    /// Sends the notices that this poll has gathered, each once.
    pub fn send_notices(&mut self) {
        for (node, notice) in std::mem::take(&mut self.out.notices) {
            let message = match notice {
                Notice::Reask(committee) => Message::Reask(committee),
                Notice::Chain(committee) => Message::Chain(self.chain(&committee)),
            };
            if !matches!(&message, Message::Chain(chain) if chain.is_empty()) {
                self.out.send(node, message);
            }
        }
    }
}

/// A client, as a leader knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Asker {
    pub session: Session,
    pub gateway: PublicKey,
}

/// News for another node that many requests may call for at once. Chains go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Notice {
    Chain(Prefix),
    Reask(Prefix),
}

pub(crate) struct Outbox {
    pub me: PublicKey,
    pub outputs: Vec<Output>,
    /// What this node has sent to itself, as a gateway does that also leads.
    pub loopback: VecDeque<Message>,
    /// Replies to the session through which the node follows the roster.
    pub own_replies: Vec<(Session, Reply)>,
    notices: BTreeSet<(PublicKey, Notice)>,
    tokens: u64,
    session_mask: u64,
}

impl Outbox {
    /// `first_token` is random, so that an answer meant for an earlier start matches nothing.
    pub fn new(me: PublicKey, first_token: u64) -> Self {
        Self {
            me,
            outputs: Vec::new(),
            loopback: VecDeque::new(),
            own_replies: Vec::new(),
            notices: BTreeSet::new(),
            tokens: first_token,
            session_mask: if rule("core.sessions_differ_by_start") {
                first_token % Session::FIRST_OWN
            } else {
                0
            },
        }
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            self.outputs.push(Output::Peer(to, PeerMessage(message)));
        }
    }

    /// Turns a session's number into the one that `peer` knows it by, and back. Every start numbers its sessions
    /// afresh, and a leader may yet answer an earlier start's, with a page that is not for the new one's client.
    pub fn alias(&self, session: Session, peer: PublicKey) -> Session {
        if peer == self.me { session } else { Session(session.0 ^ self.session_mask) }
    }

    pub fn post(&mut self, envelope: Envelope, message: MemberMessage) {
        self.send(envelope.to.node, Message::Member(envelope, message));
    }

    pub fn notify(&mut self, node: PublicKey, notice: Notice) {
        self.notices.insert((node, notice));
    }

    /// Answers a request through the gateway that it came by.
    pub fn answer(&mut self, asker: Asker, reply: Reply) {
        self.send(asker.gateway, Message::Answer { session: asker.session, reply });
    }

    pub fn decline(&mut self, asker: Asker, tag: Tag, why: Decline) {
        self.answer(asker, Reply::Declined { tag, why });
    }

    /// Answers a client of this node.
    pub fn reply(&mut self, session: Session, reply: Reply) {
        if roster::is_own(session) {
            self.own_replies.push((session, reply));
        } else {
            self.outputs.push(Output::Reply(session, reply));
        }
    }

    pub fn job(&mut self, work: Work) {
        self.outputs.push(Output::Job(Job(work, Default::default())));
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
