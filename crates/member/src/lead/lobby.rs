//! Where timed writes wait for the clocks while those from other members would be ready sooner.
//!
//! In its namespace's queue, such a write would hold up all behind it. Here it holds up only the writes to that
//! namespace that came through the same member, which keep their order.

use keelway_format::{NsId, PublicKey};
use keelway_peer::Ask;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Past this, writes go on to their queues, which have the limits and the fair shares.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Lobby {
    lines: BTreeMap<(Option<PublicKey>, NsId), VecDeque<Ask>>,
    bytes: usize,
}

impl Lobby {
    /// Whether an earlier write that came the same way is waiting.
    pub fn has_line_for(&self, ask: &Ask) -> bool {
        self.bytes > 0 && self.lines.contains_key(&(ask.asker.via, ask.ns()))
    }

    pub fn push(&mut self, ask: Ask) {
        self.bytes += ask.bytes;
        self.lines.entry((ask.asker.via, ask.ns())).or_default().push_back(ask);
    }

    pub fn first_came_at(&self) -> Option<Duration> {
        self.lines.values().filter_map(|line| Some(line.front()?.came_at)).min()
    }

    /// Takes the writes that `may_go` from the front of each line.
    pub fn release(&mut self, mut may_go: impl FnMut(&Ask) -> bool) -> Vec<Ask> {
        let (mut released, is_full) = (Vec::new(), self.bytes > MOST_BYTES);
        self.lines.retain(|_, line| {
            released.extend(std::iter::from_fn(|| line.pop_front_if(|ask| is_full || may_go(ask))));
            !line.is_empty()
        });
        self.bytes -= released.iter().map(|ask| ask.bytes).sum::<usize>();
        released
    }
}
