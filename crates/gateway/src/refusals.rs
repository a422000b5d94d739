//! What a gateway does when a member has no room for a write that had credit.
//!
//! If that answer freed the credit, the whole backlog would pass through the full member and back to the clients, as fast
//! as it can be refused. So the namespace is [cramped](Cramp) to what it still has out, and the write goes back to the
//! head of its line. The same answer may concern only that write, so its client hears of it if it keeps coming.

use crate::sessions::Call;
use crate::{Gateway, Way};
use keelway_format::limits::{FULL_HINTS_MS, VERDICTS_HINT_MS};
use keelway_marks::{mark, rule};
use keelway_peer::What;
use std::time::Duration;

/// How often one write is turned away before its client is told.
const KEPT_REFUSALS: u8 = 3;
/// A namespace with nothing out tries one write this long after a refusal.
pub(crate) const PROBE_AFTER: Duration = Duration::from_millis(100);
/// For so long after that, a cramp eases by only its size over the divisor in a round trip. Then it doubles in each.
const WARY_FOR: Duration = Duration::from_millis(400);
const WARY_DIVISOR: usize = 8;

/// A bound on one namespace's outstanding writes.
#[derive(Clone, Copy)]
pub(crate) struct Cramp {
    pub bytes: usize,
    pub probe_at: Duration,
}

impl Cramp {
    /// A write of so many bytes has its verdict.
    pub fn ease(&mut self, bytes: usize, now: Duration) {
        let divisor = if now < self.probe_at + WARY_FOR { WARY_DIVISOR } else { 1 };
        self.bytes = self.bytes.saturating_add(bytes / divisor);
    }

    pub fn bars(self, outstanding_bytes: usize, now: Duration) -> bool {
        if outstanding_bytes == 0 {
            self.bytes == 0 && now < self.probe_at
        } else {
            outstanding_bytes >= self.bytes
        }
    }
}

impl Gateway {
    /// The member that was asked has answered "busy". Returns whether the request stays here, to be sent again.
    pub(crate) fn keeps_refused(&mut self, call: Call, retry_ms: u32, now: Duration) -> bool {
        let open = self.sessions.get_mut(call).expect("it is open");
        let What::Write(write) = &open.ask.what else { return false };
        if !(matches!(open.way, Way::OnCredit | Way::Overdrawn)
            && FULL_HINTS_MS.contains(&retry_ms)
            && retry_ms != VERDICTS_HINT_MS
            && rule("gateway.refusals_free_no_credit"))
        {
            return false;
        }
        let credit = &mut self.routes.of(open.committee).credit;
        credit.cramp(open, now);
        // An ordered writer must hear, since the writes that it has out behind this one will fail.
        let stays = open.refusals < KEPT_REFUSALS && write.after.is_none();
        if stays {
            mark("gateway.refused_write_kept");
            credit.take_back(open, &self.limits);
            (open.way, open.sent_at, open.refusals) = (Way::Held, None, open.refusals + 1);
            self.holding.insert(open.committee);
        }
        stays
    }
}
