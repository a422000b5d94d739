//! Remembers that an operator has been told that this node may stop, so that nobody who asks about another counts on it.
//!
//! It is kept in memory, so it ends with the restart that it was for. Anybody may set it, since `ok-to-stop` needs no
//! key, and the only effect is that the command says no about other nodes. An asker that cannot reach its own node
//! leaves the notice with that node's fellow members.

use keelway_format::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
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
    /// The node that may stop, if it is not the one that is told.
    pub node: Option<PublicKey>,
}

#[derive(Default)]
pub(crate) struct Stopping(Mutex<BTreeMap<PublicKey, Notices>>);

#[derive(Default)]
struct Notices {
    /// When those before the latest end. They can no longer be taken back, so that any number fit.
    earlier: Option<Instant>,
    latest: Option<(u64, Instant)>,
}

impl Stopping {
    /// `node` must be in the address book, which bounds the memory.
    pub fn hear(&self, node: PublicKey, Notice { id, stopping, .. }: Notice, now: Instant) {
        let mut all = self.0.lock();
        let Notices { earlier, latest } = all.entry(node).or_default();
        latest.take_if(|(latest, _)| *latest == id);
        if stopping && let Some((_, end)) = latest.replace((id, now + LASTS)) {
            *earlier = Some(end);
        }
    }

    /// The nodes whose notices hold.
    pub fn nodes(&self, now: Instant) -> Vec<PublicKey> {
        let mut all = self.0.lock();
        all.retain(|_, Notices { earlier, latest }| {
            (*earlier).max(latest.map(|(_, end)| end)).is_some_and(|end| now < end)
        });
        all.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_holds_for_a_minute_unless_its_own_asker_takes_it_back() {
        let (node, key, now) = (Stopping::default(), PublicKey([1; 32]), Instant::now());
        let holds_after = |id, stopping| {
            node.hear(key, Notice { id, stopping, node: None }, now);
            node.nodes(now) == [key]
        };
        assert!(holds_after(1, true) && holds_after(2, false) && !holds_after(1, false));
        assert!(holds_after(1, true) && holds_after(2, true) && holds_after(2, false));
        assert!(node.nodes(now + LASTS).is_empty());
    }
}
