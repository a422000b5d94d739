//! Finds a member that answers some requests and drops others.
//!
//! A route watches one write and one query at a time, and takes up the next that it sends once those are answered. So a
//! member that keeps dropping requests soon drops one that is watched. The evidence is that member's own: it has taken
//! a much later request through a batch, by when a leader has numbered the earlier one or turned it away.
//!
//! A request stays watched after its client has given it up, which is sooner than a member can fairly be blamed.

use crate::sessions::{Call, Open};
use keelway_format::PublicKey;
use keelway_marks::rule;
use keelway_peer::What;
use std::time::Duration;

/// A request that was dropped by a member which is no longer asked must not keep its place for ever.
const WATCH_FOR: Duration = Duration::from_secs(30);
/// After its batch a range waits for the member's index, which slow disks hold up for as long as several batches.
const BATCHES_PER_RANGE: u32 = 4;

#[derive(Clone, Copy)]
struct Canary {
    call: Call,
    sent_to: PublicKey,
    sent_at: Duration,
    brings_entries: bool,
}

#[derive(Default)]
pub(crate) struct Canaries([Option<Canary>; 2]);

impl Canaries {
    /// Notes that the request leaves for its member now.
    pub fn sent(&mut self, open: &mut Open, now: Duration) {
        open.sent_at = Some(now);
        if let Some(sent_to) = open.sent_to {
            let canary =
                Canary { call: open.call(), sent_to, sent_at: now, brings_entries: open.brings_entries() };
            let watched = &mut self.0[usize::from(matches!(open.ask.what, What::Write(_)))];
            *watched = watched.filter(|old| now < old.sent_at + WATCH_FOR).or(Some(canary));
        }
    }

    pub fn are_at(&self, node: PublicKey) -> bool {
        self.0.iter().flatten().any(|canary| canary.sent_to == node)
    }

    /// No answer is owed to this request any more.
    pub fn forget(&mut self, call: Call) {
        self.0.iter_mut().for_each(|canary| _ = canary.take_if(|canary| canary.call == call));
    }

    /// No answer is owed by this node any more.
    pub fn forget_node(&mut self, node: PublicKey) {
        self.0.iter_mut().for_each(|canary| _ = canary.take_if(|canary| canary.sent_to == node));
    }

    /// Whether the member that has just answered has had a request for `give_up`, half of that before the answered one.
    /// A range does not count while others `are_coming`.
    pub fn are_passed_by(&self, answered: &Open, are_coming: bool, give_up: Duration, now: Duration) -> bool {
        let took = answered.sent_at.map_or(Duration::ZERO, |sent_at| now.saturating_sub(sent_at));
        self.0.iter().flatten().any(|canary| {
            let reads_disk = canary.brings_entries && rule("gateway.ranges_wait_for_slow_disks");
            canary.sent_at + give_up + took * u32::from(reads_disk) * BATCHES_PER_RANGE <= now
                && answered.sent_to == Some(canary.sent_to)
                && answered.sent_at >= Some(canary.sent_at + give_up / 2)
                && !(are_coming && canary.brings_entries)
        })
    }
}
