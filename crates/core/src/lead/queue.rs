//! Requests that wait for a batch.
//!
//! Namespaces take turns, so a hot one cannot starve a quiet one, and one that waits for the disk
//! holds up nobody else. Within a namespace, order of arrival is kept, except that a revocation goes
//! first. Once a queue is long, no key may have more than its share of it.

use crate::Tuning;
use crate::intake::{Ask, What};
use foldhash::HashMap;
use keelway_format::{Action, Author, Change, Hashed, NsId, PublicKey};
use keelway_marks::rule;
use std::collections::VecDeque;

/// Revocations have this much room of their own in each namespace, whatever else is full.
const REVOCATION_BYTES: usize = 2 << 20;
/// A queue with fewer bytes than its limit over this is short, and takes requests from anybody.
const SHORT_QUEUE_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct Queue {
    revocations: VecDeque<Ask>,
    revocation_bytes: usize,
    writes: VecDeque<Ask>,
    pub queries: Vec<Ask>,
    bytes: usize,
    /// What each author has added since the queue was last short.
    added: HashMap<Author, usize>,
    /// Whether it is out of the rota until its namespace is woken.
    blocked: bool,
}

impl Queue {
    pub fn writes(&self) -> impl Iterator<Item = &Hashed> {
        self.revocations.iter().chain(&self.writes).filter_map(|ask| match &ask.what {
            What::Write(write) => Some(&**write),
            What::Query(_) => None,
        })
    }

    pub fn pop_write(&mut self) -> Option<Ask> {
        let revocation = self.revocations.pop_front().inspect(|ask| self.revocation_bytes -= ask.bytes);
        revocation.or_else(|| self.writes.pop_front()).inspect(|ask| self.bytes -= ask.bytes)
    }

    pub fn take_queries(&mut self) -> Vec<Ask> {
        self.bytes -= self.queries.iter().map(|ask| ask.bytes).sum::<usize>();
        std::mem::take(&mut self.queries)
    }

    pub fn asks(&self) -> impl Iterator<Item = &Ask> {
        self.revocations.iter().chain(&self.writes).chain(&self.queries)
    }
}

pub(super) fn is_revocation(write: &Hashed) -> bool {
    matches!(&write.body.action, Action::Change(change) if matches!(**change, Change::Revoke { .. }))
}

#[derive(Default)]
pub(super) struct Queues {
    queues: HashMap<NsId, Queue>,
    /// The queues that are not blocked.
    rota: VecDeque<NsId>,
    bytes: usize,
}

impl Queues {
    /// Gives the request back if there is no room for it.
    pub fn push(&mut self, ask: Ask, tuning: &Tuning) -> Result<(), Ask> {
        let (ns, bytes) = (ask.ns(), ask.bytes);
        let queue = self.queues.get_mut(&ns);
        let (held, revocation_bytes) =
            queue.as_ref().map_or((0, 0), |queue| (queue.bytes, queue.revocation_bytes));
        let write = match &ask.what {
            What::Write(write) => Some(write),
            What::Query(_) => None,
        };
        let urgent = write.is_some_and(|write| is_revocation(write) && write.body.after.is_none())
            && revocation_bytes < REVOCATION_BYTES
            && self.bytes < 2 * tuning.committee_queue_bytes;
        let short = tuning.namespace_queue_bytes / SHORT_QUEUE_DIVISOR;
        let is_fair = match (queue, write) {
            (Some(queue), Some(write)) if held >= short => {
                let added = queue.added.entry(write.author()).or_default();
                *added += bytes;
                *added <= bytes.max(short / 16)
            }
            _ => true,
        };
        // The last quarter of the committee's room is for namespaces with little waiting.
        let room = tuning.committee_queue_bytes
            - if held < short / 64 { 0 } else { tuning.committee_queue_bytes / 4 };
        if !(urgent || (is_fair && held < tuning.namespace_queue_bytes && self.bytes < room)) {
            return Err(ask);
        }

        let queue = self.queues.entry(ns).or_insert_with(|| {
            self.rota.push_back(ns);
            Queue::default()
        });
        if held < short {
            queue.added.clear();
        }
        queue.bytes += bytes;
        self.bytes += bytes;
        if write.is_none() {
            queue.queries.push(ask);
        } else if urgent && rule("core.revocation_goes_first") {
            queue.revocation_bytes += bytes;
            queue.revocations.push_back(ask);
        } else {
            queue.writes.push_back(ask);
        }
        Ok(())
    }

    pub fn has_ready(&self) -> bool {
        !self.rota.is_empty()
    }

    pub fn ready_count(&self) -> usize {
        self.rota.len()
    }

    /// Takes the queue whose turn it is. It goes back by [`Queues::put_back`].
    pub fn take_turn(&mut self) -> Option<(NsId, Queue)> {
        let ns = self.rota.pop_front()?;
        let queue = self.queues.remove(&ns).expect("the rota lists queues");
        self.bytes -= queue.bytes;
        Some((ns, queue))
    }

    pub fn put_back(&mut self, ns: NsId, mut queue: Queue, blocked: bool) {
        if queue.asks().next().is_some() {
            queue.blocked = blocked;
            self.bytes += queue.bytes;
            self.rota.extend((!blocked).then_some(ns));
            self.queues.insert(ns, queue);
        }
    }

    pub fn unblock(&mut self, ns: NsId) {
        if self.queues.get_mut(&ns).is_some_and(|queue| std::mem::take(&mut queue.blocked)) {
            self.rota.push_back(ns);
        }
    }

    /// In no fixed order.
    pub fn gateways(&self) -> impl Iterator<Item = PublicKey> {
        self.queues.values().flat_map(Queue::asks).map(|ask| ask.asker.gateway)
    }
}
