//! Whether the copy of the roster has caught up since this node started.
//!
//! It has once a read has ended, or it is as long as the neighbours' copies. The roster's committee may be down, so the
//! node waits only for as long as the copy keeps growing, or a neighbour names a later version.

use crate::host::Host;
use keelway_format::Seq;
use keelway_marks::rule;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lag {
    has_caught_up: bool,
    /// The largest size that a neighbour has named.
    pub heard: Option<Seq>,
    /// How much has been read, and since when.
    progress: Option<(Seq, Duration)>,
}

impl Host {
    /// Brings [`keelway_member::View::may_lag`] up to date.
    pub(super) fn review_lag(&mut self) {
        let (folded, member) = (&mut self.control.folded, &mut self.member);
        if folded.lag.has_caught_up {
            return;
        }
        let (size, now) = (folded.read_size(), member.now.elapsed);
        let is_alone = size > 0 && member.nodes.keys().all(|node| *node == member.out.me);
        let is_level = (is_alone || folded.lag.heard.is_some())
            && folded.lag.heard.unwrap_or(0).max(folded.held_size) <= size
            && folded.history.replacement.is_none();
        if is_level || folded.readings.has_any_ended() || !rule("core.verdicts_wait_for_the_roster") {
            (folded.lag.has_caught_up, member.view.may_lag) = (true, false);
            return member.judge_tickets();
        }
        let (_, since) = folded.lag.progress.filter(|(read, _)| *read == size).unwrap_or((size, now));
        folded.lag.progress = Some((size, since));
        member.view.may_lag = now < since + PATIENCE || folded.has_heard_of_a_raise();
    }
}
