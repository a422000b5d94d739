//! Followers that send entries to gateways in their leader's place, so that readers do not share its link.
//!
//! The leader still decides who gets what. For each live page and each range it gives a deputy an order,
//! and the deputy adds the entries from its own copy. It keeps nothing about readers.
//!
//! A gateway does not trust a deputy. A live page bears the leader's seal, made with a secret that only
//! that gateway shares, and a range must fit a head that came from the leader. A gateway that is let down
//! says so, and is served by another. See `lead::deputies`, `gateway::seals` and `gateway::referrals`.

use crate::Session;
use crate::batch::Batch;
use crate::host::Host;
use crate::message::Message;
use crate::reads::{Range, Reading};
use crate::replica::Replica;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::wire::Tag;
use keelway_format::{Certified, Frontier, Head, NsId, Page, Prefix, PublicKey, Seq, Statement};
use keelway_marks::{mark, rule};
use std::sync::Arc;

/// The version that brought in these messages. An earlier node would break the link on getting one.
pub(crate) const SINCE: u16 = 3;
/// How many ranges may wait for a deputy to apply their batches.
const RANGES_WAITING: usize = 1024;

pub(crate) type Secret = [u8; 16];
pub(crate) type Seal = [u8; 16];

/// From a leader to a follower.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Order {
    /// Send the section at this place in the certified batch, as a live page.
    Push {
        section: u32,
        left: Frontier,
        head: Certified<Head>,
        is_public: bool,
        to: Vec<(PublicKey, Seal)>,
    },
    Read(Referred),
}

/// A range that a gateway has been told to expect from a deputy, under this token.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Referred {
    pub gateway: PublicKey,
    pub token: u64,
    pub range: Range,
}

/// To a gateway.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum DeputyMessage {
    /// From the leader: pages past `size` may come from anywhere, sealed with this.
    Secret {
        ns: NsId,
        secret: Secret,
        size: Seq,
    },
    Page {
        page: Arc<Page>,
        is_public: bool,
        seal: Seal,
    },
    /// From the leader, in answer to a read: the entries under this head will come from `deputy`.
    Referral {
        session: Session,
        tag: Tag,
        deputy: PublicKey,
        token: u64,
        head: Box<Certified<Head>>,
    },
    /// None if the deputy cannot send them.
    Range {
        token: u64,
        page: Option<Arc<Page>>,
    },
}

/// From a gateway to a leader: a deputy has let it down.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Complaint {
    pub committee: Prefix,
    pub about: Lapse,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Lapse {
    /// Whoever had to send this namespace's live pages.
    Pages(NsId),
    Range {
        deputy: PublicKey,
    },
}

impl Replica {
    pub(crate) fn obey(&mut self, order: Order, host: &mut Host) {
        match order {
            Order::Push { section, left, head, is_public, to } => {
                let batch = self.batch_under(&head.certificate.statement);
                let Some(run) =
                    batch.and_then(|batch| Some(batch.entries(batch.sections().nth(section as usize)?)))
                else {
                    return mark("core.deputy_lacks_batch");
                };
                let page = Arc::new(Page { left, runs: vec![run], right: Vec::new(), head });
                for (gateway, seal) in to {
                    let page = page.clone();
                    host.out.send(gateway, Message::Deputy(DeputyMessage::Page { page, is_public, seal }));
                }
            }
            Order::Read(Referred { gateway, token, .. }) if self.referred.len() >= RANGES_WAITING => {
                send_range(gateway, token, None, host);
            }
            Order::Read(referred) => {
                let Statement { index, term, .. } = referred.range.head.certificate.statement;
                self.raft.learn_commit(index, term);
                self.referred.push_back(referred);
            }
        }
    }

    /// Another term's batch at that index may hold entries that are not for these gateways.
    fn batch_under(&self, statement: &Statement) -> Option<Batch> {
        let entry = self.raft.entry(statement.index)?;
        let is_certified = entry.term == statement.term || !rule("core.deputies_push_only_certified_batches");
        Batch::parse(entry.data.clone()).ok().filter(|_| is_certified)
    }

    /// Starts on the ranges whose heads this replica has reached.
    pub(crate) fn read_referred(&mut self, host: &mut Host) {
        let is_reached = |one: &mut Referred| {
            one.range.head.certificate.statement.index <= self.applied || !rule("core.deputies_apply_first")
        };
        while let Some(referred) = self.referred.pop_front_if(is_reached) {
            if host.reads.has_room() {
                let epoch = host.epoch_of(&referred.range.head.item);
                host.reads.push(epoch, Reading::Referred(referred));
            } else {
                send_range(referred.gateway, referred.token, None, host);
            }
        }
    }
}

pub(crate) fn send_range(gateway: PublicKey, token: u64, page: Option<Arc<Page>>, host: &mut Host) {
    host.out.send(gateway, Message::Deputy(DeputyMessage::Range { token, page }));
}
