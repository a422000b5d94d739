//! Has a quiet committee rest between its batches while its leader's host is full.
//!
//! A batch costs each member several wake-ups and a flush, however little it holds. Processors are shared by thread, so a
//! thousand quiet committees that each make a batch for every write leave a busy one nearly nothing. While this node's
//! timers come late, scattered writes therefore wait for each other, and the work shrinks as the host fills.
//!
//! The rest counts from the last batch, so a write that is alone never waits. It ends at once for anything but plain data,
//! for a batch that is large enough, and for a gateway that wrote to the same namespace in the last one, whose client may
//! be waiting for each receipt before it goes on.

use super::pacing::Pacing;
use crate::host::Host;
use keelway_format::{NsId, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, What};
use std::time::Duration;

/// So many writes share a batch's cost well enough.
const AMPLE_WRITES: usize = 16;

/// The rest is this many times the timers' lateness. So the load settles where they are only a little late.
const REST_PER_LATENESS: u32 = 256;
/// The longest rest is this part of the time after which a gateway gives up.
const GIVE_UP_DIVISOR: u32 = 4;

impl Host {
    /// How long a quiet committee that this node leads would rest. A small network has few, whose batches fill anyway.
    pub(crate) fn rest(&self) -> Duration {
        if self.nodes.len() < self.tuning.crowd_nodes || !rule("core.quiet_committees_rest_on_a_full_host") {
            return Duration::ZERO;
        }
        let length = self.link.strain.lateness.excess() * REST_PER_LATENESS;
        length.min(self.tuning.give_up / GIVE_UP_DIVISOR)
    }
}

#[derive(Default)]
pub(super) struct Rest {
    until: Duration,
    /// Where the writes that wait have come from and go to, and the same for those that waited before them.
    writers: [Vec<(PublicKey, NsId)>; 2],
}

impl Rest {
    /// A request joins the queue, which it `begins` if that was empty.
    pub fn queued(&mut self, ask: &Ask, begins: bool, pacing: &Pacing, host: &Host) {
        let [these, earlier] = &mut self.writers;
        if begins {
            std::mem::swap(these, earlier);
            these.clear();
            self.until = pacing.last_batch_at + host.rest();
        }
        these.extend((these.len() < AMPLE_WRITES).then(|| (ask.asker.gateway, ask.ns())));
        if pacing.is_busy(host.now.elapsed) {
            self.until = Duration::ZERO;
        }
        if self.until <= host.now.elapsed {
            return;
        }
        let is_plain = matches!(&ask.what, What::Write(write)
            if write.payload().is_some() && !super::recheck::is_timed(write, host));
        if is_plain && these.len() < AMPLE_WRITES && !earlier.contains(&(ask.asker.gateway, ask.ns())) {
            mark("core.write_waits_for_company");
        } else {
            self.until = Duration::ZERO;
        }
    }

    pub fn until(&self) -> Duration {
        self.until
    }
}
