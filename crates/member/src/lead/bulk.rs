//! Keeps little bulk in flight.
//!
//! Batches are flushed and certified in order, so a write waits for every byte that is in flight before
//! it. Bulk therefore waits in its queue, where others can pass it. Large writes are always bulk. A long
//! queue of small ones is bulk only while its namespace has company, so alone it may fill the pipeline.
//!
//! The limit caps the rate while batches are slow, which is also when queues grow long. So a few neighbours' writes are
//! no company: they would gain milliseconds, and the busy namespace would fall behind for good.

use super::Lead;
use super::queue::Queue;
use crate::Tuning;
use keelway_flow::{Budget, Rate};
use keelway_format::NsId;
use keelway_marks::rule;
use keelway_raft::Index;
use std::time::Duration;

/// The room grows by its first size for each this much of the quickest flight, so that distance does not cap
/// the rate. With the default room that allows 200 MB/s.
const ROOM_PER_FLIGHT: Duration = Duration::from_millis(5);
/// A queue is long if it holds the room over this.
const LONG_QUEUE_DIVISOR: usize = 4;
/// Batches in which the turn passes to another namespace. A neighbour's write makes about two.
const FEW_CHANGES: Rate = Rate::new(32, 16);
/// How long a namespace has company after more of those.
const COMPANY: Duration = Duration::from_secs(1);

/// Whether turns go to more than one namespace.
#[derive(Default)]
pub(super) struct Company {
    last: Option<NsId>,
    changes: Budget,
    changed_at: Duration,
    until: Duration,
}

impl Company {
    /// Notes a turn, and returns whether it is one for bulk.
    pub fn is_bulk(&mut self, ns: NsId, queue: &Queue, tuning: &Tuning, now: Duration) -> bool {
        if self.last.replace(ns).is_some_and(|last| last != ns)
            && std::mem::replace(&mut self.changed_at, now) < now
            && !(self.changes.take(FEW_CHANGES, now) && rule("core.few_neighbours_are_no_company"))
        {
            self.until = now + COMPANY;
        }
        let (count, bytes) = queue.size();
        let is_long = now < self.until && bytes >= tuning.bulk_flight_bytes / LONG_QUEUE_DIVISOR;
        is_long || bytes >= count * tuning.large_write_bytes
    }
}

impl Lead {
    /// How much more bulk may be in flight beside `drafted_bytes` of it, if any.
    pub(super) fn room_for_bulk(&self, drafted_bytes: usize, tuning: &Tuning) -> Option<usize> {
        let flying: usize = self.flights.iter().map(|flight| flight.bulk_bytes).sum();
        let steps = self.care.quickest.unwrap_or_default().as_micros() / ROOM_PER_FLIGHT.as_micros();
        (tuning.bulk_flight_bytes * (1 + steps as usize)).checked_sub(flying + drafted_bytes)
    }

    pub(super) fn resume_bulk(&mut self, commit: Index, tuning: &Tuning) {
        self.full_at.take_if(|at| *at < commit);
        if self.queues.has_aside() && self.full_at.is_none() && self.room_for_bulk(0, tuning).is_some() {
            self.queues.resume();
        }
    }
}
