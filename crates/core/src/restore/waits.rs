//! What cold starts and moves share while they wait for nodes outside their committees.

use crate::host::Host;
use crate::{Awaited, Event};
use keelway_format::PublicKey;
use keelway_member::replica::Replica;
use std::mem::discriminant;
use std::time::Duration;

/// A wait that is shorter than this is not worth a line in the log.
const LOG_AFTER: Duration = Duration::from_secs(5);
/// The first and the longest gap between two rounds of a question.
const FIRST_GAP: Duration = Duration::from_millis(250);
const LONGEST_GAP: Duration = Duration::from_secs(2);
const NODES_NAMED: usize = 8;

pub(super) struct Wait {
    pub awaited: Option<Awaited>,
    /// None once the log has said what it waits for.
    logs_at: Option<Duration>,
}

impl Wait {
    pub fn new(now: Duration) -> Self {
        Self { awaited: None, logs_at: Some(now + LOG_AFTER) }
    }

    pub fn go_on(&mut self, awaited: Awaited, replica: &mut Replica, host: &mut Host) {
        let now = host.now.elapsed;
        if self.awaited.as_ref().map(discriminant) != Some(discriminant(&awaited)) {
            self.logs_at = Some(now + LOG_AFTER);
        }
        if self.logs_at.take_if(|at| *at <= now).is_some() {
            host.out.event(Event::Waits { committee: replica.committee, awaited: awaited.clone() });
        }
        self.logs_at.into_iter().for_each(|at| replica.wake_by(at));
        self.awaited = Some(awaited);
    }
}

/// When to put a question again to the nodes that have not answered it.
#[derive(Default)]
pub(super) struct Rounds {
    next_at: Duration,
    gap: Duration,
}

impl Rounds {
    /// Also has `replica` woken for the next round.
    pub fn is_due(&mut self, replica: &mut Replica, now: Duration) -> bool {
        let is_due = self.next_at <= now;
        if is_due {
            self.gap = (2 * self.gap).clamp(FIRST_GAP, LONGEST_GAP);
            self.next_at = now + self.gap;
        }
        replica.wake_by(self.next_at);
        is_due
    }
}

/// As many of `nodes` as a status shows.
pub(super) fn named<'a>(nodes: impl Iterator<Item = &'a PublicKey>) -> Vec<PublicKey> {
    nodes.take(NODES_NAMED).copied().collect()
}
