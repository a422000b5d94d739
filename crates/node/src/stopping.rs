//! Remembers that an operator has been told that this node may stop, so that nobody who asks about another counts on it.
//!
//! It is kept in memory, so it ends with the restart that it was for. Anybody may set it, since `ok-to-stop` needs no
//! key, and the only effect is that the command says no about other nodes.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// How long a yes holds.
const LASTS: Duration = Duration::from_secs(60);

/// The parameters of `POST /v1/stopping`.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notice {
    /// Drawn by the asker, so that nobody else can take its notice back.
    pub id: u64,
    pub stopping: bool,
}

#[derive(Default)]
pub(crate) struct Stopping(Mutex<Notices>);

#[derive(Default)]
struct Notices {
    /// When those before the latest end. They can no longer be taken back, so that any number fit.
    earlier: Option<Instant>,
    latest: Option<(u64, Instant)>,
}

impl Stopping {
    pub fn hear(&self, Notice { id, stopping }: Notice, now: Instant) {
        let Notices { earlier, latest } = &mut *self.0.lock();
        latest.take_if(|(latest, _)| *latest == id);
        if stopping && let Some((_, end)) = latest.replace((id, now + LASTS)) {
            *earlier = Some(end);
        }
    }

    pub fn holds(&self, now: Instant) -> bool {
        let Notices { earlier, latest } = *self.0.lock();
        earlier.max(latest.map(|(_, end)| end)).is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_holds_for_a_minute_unless_its_own_asker_takes_it_back() {
        let (node, now) = (Stopping::default(), Instant::now());
        let holds_after = |id, stopping| {
            node.hear(Notice { id, stopping }, now);
            node.holds(now)
        };
        assert!(holds_after(1, true) && holds_after(2, false) && !holds_after(1, false));
        assert!(holds_after(1, true) && holds_after(2, true) && holds_after(2, false));
        assert!(!node.holds(now + LASTS));
    }
}
