//! What every part of a node shares.

use crate::admission::Apps;
use crate::clocks::Clocks;
use crate::favours::Favours;
use crate::hottest::Hottest;
use crate::job::Work;
use crate::liveness::Liveness;
use crate::message::{Envelope, MemberMessage, Message};
use crate::reads::Reads;
use crate::repair::{Meter, Reports, Wishes};
use crate::replica::Lookahead;
use crate::roster::{self, Folded};
use crate::spaces::Spaces;
use crate::storage::Storage;
use crate::strain::Strain;
use crate::upkeep::Upkeep;
use crate::uplink::{Sounding, Uplink};
use crate::watchdog::Watchdog;
use crate::windows::Windows;
use crate::{Counters, Event, Job, LeaderChanges, Now, Output, PeerMessage, Session, Tuning};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, Directory, Head, NodeInfo, Prefix, PublicKey, SecretKey, Ticket, Time};
use keelway_peer::{Asker, ToGateway};
use keelway_raft::StartId;
use keelway_store::{Growth, Pos};
use rand::rngs::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How soon a request that a member has no room for may be tried again.
pub(crate) const BUSY_RETRY_MS: u32 = 50;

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
    pub wishes: Wishes,
    pub draining: bool,
    pub vouched: bool,
    pub is_restore_confirmed: bool,
    pub eras: crate::eras::Eras,
    /// See [`crate::inquiry`].
    pub is_inquiring: bool,
    /// Set by a copy that has lost its leader, for the inquiry to take.
    pub awaits_objections_until: Option<std::time::Duration>,
    pub out: Outbox,
    pub storage: Storage,
    pub spaces: Spaces,
    pub reads: Reads,
    pub lookahead: Lookahead,
    pub arrivals: crate::replica::Arrivals,
    pub liveness: Liveness,
    pub strain: Strain,
    pub watchdog: Watchdog,
    pub windows: Windows,
    pub uplink: Uplink,
    pub favours: Favours,
    pub upkeep: Upkeep,
    pub apps: Apps,
    pub counters: Counters,
    pub leader_changes: LeaderChanges,
    pub hottest: Hottest,
}

impl Host {
    pub fn context(&self) -> keelway_gateway::Context<'_> {
        keelway_gateway::Context { now: self.now.elapsed, directory: &self.directory, nodes: &self.nodes }
    }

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
            self.apps.charge(policy.creator(), &growth);
        }
        self.note_wishes(growth.ns, &growth.policy);
        self.upkeep.heed(growth.ns, &growth.policy, &mut self.storage);
        self.storage.grow(growth, batch, at);
    }

    /// Keeps a ticket if it is news, and an operator's. Returns false if checking it was work wasted.
    pub fn show_ticket(&mut self, ticket: Ticket) -> bool {
        let is_wanted = self.apps.is_news(&ticket) && self.is_operator(&ticket.operator);
        !is_wanted || self.is_far_ahead(ticket.issued) || self.apps.offer(ticket, &mut self.storage)
    }

    /// A ticket from far ahead could not be replaced by the next one. This node's clock may be the wrong one, so
    /// all the others that it knows must agree.
    fn is_far_ahead(&self, time: Time) -> bool {
        const AHEAD_MS: u64 = 600_000;
        let is_behind = |clock: Time| clock.plus_ms(AHEAD_MS) < time;
        let others = self.nodes.keys().filter(|node| **node != self.out.me);
        let mut clocks = others.filter_map(|node| self.clocks.of(*node, self.now));
        let is_alone = self.nodes.len() < 2 || !keelway_marks::rule("core.tickets_go_by_all_clocks");
        is_behind(self.now.wall)
            && (is_alone || (clocks.next().is_some_and(is_behind) && clocks.all(is_behind)))
    }

    /// The epoch at which the index will hold an applied head. It is hurried there if need be.
    pub fn epoch_of(&mut self, head: &Head) -> u64 {
        let is_indexed = self.spaces.is_indexed(head.ns, head.size);
        if is_indexed || !keelway_marks::rule("core.ranges_wait_for_the_index") {
            0
        } else {
            self.storage.hurry()
        }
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

    /// Hands the driver this poll's outputs, as far as the link has room for those that are for readers.
    pub fn release(&mut self, sent: &mut Vec<Output>) {
        let (now, me, directory) = (self.now.elapsed, self.out.me, &self.directory);
        let cx = crate::uplink::Context { now, patience: self.strain.patience(now), me, directory };
        self.uplink.pass(&mut self.out.outputs, sent, cx);
        self.favours.polled();
    }

    pub fn sounded(&mut self, from: PublicKey, sounding: Sounding) {
        self.uplink.sounded(from, sounding, self.strain.patience(self.now.elapsed), self.now.elapsed);
    }

    /// Sends the notices that this poll has gathered, each once.
    pub fn send_notices(&mut self) {
        for (node, notice) in std::mem::take(&mut self.out.notices) {
            match notice {
                Notice::Reask(committee) => {
                    self.out.send(node, Message::Gateway(ToGateway::Reask(committee)))
                }
                Notice::Chain(committee) if self.may_oblige(node) => {
                    let chain = self.chain(&committee);
                    if !chain.is_empty() {
                        self.oblige(node, Message::Chain(chain));
                    }
                }
                Notice::Chain(_) => {}
            }
        }
    }
}

/// A request that this node answers as a member.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub committee: Prefix,
    pub gateway: PublicKey,
    pub session: Session,
    pub tag: Tag,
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
