//! What every part of a member shares.

use crate::CatchUp;
use crate::admission::Apps;
use crate::clocks::Clocks;
use crate::hottest::Hottest;
use crate::leaps::Leaps;
use crate::link::Link;
use crate::link::uplink::Sounding;
use crate::messages::peer::Message;
pub(crate) use crate::outbox::BUSY_RETRY_MS;
pub use crate::outbox::{Notice, Outbox, Recipient};
use crate::reads::Reads;
use crate::replica::entries_in;
use crate::spaces::Spaces;
use crate::steering::Steering;
use crate::storage::Storage;
use crate::upkeep::Upkeep;
use crate::{Counters, Effect, LeaderChanges, Now, Tuning, View};
use keelway_format::{Directory, Era, Head, NodeInfo, NsId, Prefix, PublicKey, SecretKey, Ticket, Time};
use keelway_peer::ToGateway;
use keelway_raft::StartId;
use keelway_store::{Growth, Pos};
use rand::rngs::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

pub struct Host {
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
    pub view: View,
    pub steering: Steering,
    pub leaps: Leaps,
    pub out: Outbox,
    pub storage: Storage,
    pub spaces: Spaces,
    pub reads: Reads,
    pub catch_up: CatchUp,
    pub link: Link,
    pub upkeep: Upkeep,
    pub apps: Apps,
    pub unjudged: crate::unread::Unjudged,
    pub counters: Counters,
    pub leader_changes: LeaderChanges,
    pub hottest: Hottest,
}

impl Host {
    pub fn context(&self) -> keelway_gateway::Context<'_> {
        let (now, wall) = (self.now.elapsed, self.now.wall);
        keelway_gateway::Context { now, wall, directory: &self.directory, nodes: &self.nodes }
    }

    /// The era of the committee that orders `ns`, by the decrees that this node knows.
    pub fn era_of(&self, ns: NsId) -> Era {
        self.directory.era_at(&Prefix::whole(ns))
    }

    /// Whether a decree has taken `ns` from the history of `committee`, whose replica must then leave it alone. A
    /// parent that lags may still have a replaced child's first entries before it.
    pub(crate) fn is_decreed_away(&self, ns: NsId, committee: Prefix) -> bool {
        self.directory.decrees().next().is_some()
            && self.era_of(ns) > self.directory.era_at(&committee)
            && keelway_marks::rule("core.parents_leave_later_eras_alone")
    }

    /// Takes in committed entries. Their extent is relative to `batch`, which stands at `at` in the journal.
    pub fn apply(&mut self, growth: Growth, batch: &[u8], at: Pos) {
        if growth.ns == self.directory.network() {
            let is_unread = growth.extent.last() > self.view.roster.size;
            let unread = if is_unread { entries_in(growth.extent, batch) } else { Vec::new() };
            self.out.effect(Effect::RosterGrew { size: growth.tree.size(), unread });
        }
        self.counters.entries_applied += u64::from(growth.extent.count);
        self.spaces.apply(&growth, &self.tuning);
        if let Some(tip) = self.spaces.tip(growth.ns) {
            self.apps.settle(tip);
            if let Some(policy) = tip.log.policy().filter(|_| self.apps.has_tickets()) {
                self.apps.charge(policy.creator(), &growth);
            }
        }
        self.note_wishes(growth.ns, &growth.policy);
        self.upkeep.heed(growth.ns, &growth.policy, &mut self.storage);
        self.storage.grow(growth, batch, at);
    }

    /// Keeps a ticket if it is news, and an operator's. Returns false if checking it was work wasted.
    pub fn show_ticket(&mut self, ticket: Ticket) -> bool {
        if !self.apps.is_news(&ticket) {
            return true;
        } else if !self.may_count(&ticket) {
            self.judge_later(ticket);
            return true;
        }
        self.apps.offer(ticket, &mut self.storage)
    }

    /// Whether a ticket is worth a check of its signature.
    pub(crate) fn may_count(&self, ticket: &Ticket) -> bool {
        self.apps.has_tickets()
            && self.view.roster.has_issuer(ticket)
            && (ticket.writes_until.is_none() || self.version() >= keelway_roster::version::V0_6)
            && !self.is_far_ahead(ticket.issued)
    }

    /// A ticket from far ahead could not be replaced by the next one. This node's clock may be the wrong one, so
    /// all the others that it knows must agree.
    fn is_far_ahead(&self, time: Time) -> bool {
        let is_behind = |clock: Time| clock.plus_ms(keelway_roster::DATED_AHEAD_MS) < time;
        let others = self.nodes.keys().filter(|node| **node != self.out.me);
        let mut clocks = others.filter_map(|node| self.clocks.of(*node, self.now));
        let is_alone = self.nodes.len() < 2 || !keelway_marks::rule("core.tickets_go_by_all_clocks");
        is_behind(self.now.wall)
            && (is_alone || (clocks.next().is_some_and(is_behind) && clocks.all(is_behind)))
    }

    /// The epoch at which the index will hold an applied head. It is hurried there if need be.
    pub(crate) fn epoch_of(&mut self, head: &Head) -> u64 {
        let is_indexed = self.spaces.is_indexed(head.ns, head.size);
        if is_indexed || !keelway_marks::rule("core.ranges_wait_for_the_index") {
            0
        } else {
            self.storage.hurry()
        }
    }

    pub fn is_nearly_full(&self) -> bool {
        self.upkeep.free_bytes.is_some_and(|free| free < self.tuning.reserve_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.upkeep.free_bytes.is_some_and(|free| free < self.tuning.reserve_bytes / 2)
    }

    pub fn sounded(&mut self, from: PublicKey, sounding: Sounding) {
        self.link.uplink.sounded(
            from,
            sounding,
            self.link.strain.patience(self.now.elapsed),
            self.now.elapsed,
        );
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
