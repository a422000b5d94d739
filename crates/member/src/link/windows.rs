//! Bounds the entries that are on their way to one node, from all the committees that this one leads.
//!
//! Raft bounds them for each committee, but the queue is the link's, and a link whose queue overflows is ended.
//! A link keeps its order, so a mark that comes back shows that all before it has arrived.

use crate::host::Outbox;
use crate::messages::peer::Message;
use keelway_format::{Prefix, PublicKey};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A mark follows each such part of the window.
const MARKS_PER_WINDOW: u64 = 16;
/// An answer can be lost with a connection whose end this node has not seen.
const MARK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// An append of this part of the window is small. Small ones get half a window more, so that they need not wait.
const SMALL_PART: u64 = 1024;
/// The committees that wait in turn for one link, and how many each mark wakes. Others try again when they next resend.
const MOST_WAITING: usize = 256;
const WOKEN_PER_MARK: usize = 16;

#[derive(Default)]
struct Window {
    /// Totals of bytes.
    sent: u64,
    marked: u64,
    arrived: u64,
    marked_at: Duration,
    waiting: VecDeque<Prefix>,
}

#[derive(Default)]
pub struct Windows {
    links: BTreeMap<PublicKey, Window>,
    unmarked: BTreeSet<PublicKey>,
}

impl Windows {
    /// Counts `bytes` as sent to `node`, if a window of `size` has room.
    pub fn take(&mut self, node: PublicKey, committee: Prefix, bytes: u64, size: u64, now: Duration) -> bool {
        let window = self.links.entry(node).or_default();
        let limit = if bytes <= size / SMALL_PART { size + size / 2 } else { size };
        if window.sent - window.arrived >= limit && rule("core.committees_share_a_links_window") {
            mark("core.link_window_full");
            if window.waiting.len() < MOST_WAITING && !window.waiting.contains(&committee) {
                window.waiting.push_back(committee);
            }
            self.unmarked.extend((window.marked_at + MARK_AGAIN_AFTER <= now).then_some(node));
            return false;
        }
        window.sent += bytes;
        if window.sent - window.marked >= size / MARKS_PER_WINDOW {
            self.unmarked.insert(node);
        }
        true
    }

    /// Call it once what was taken has been sent.
    pub(crate) fn send_marks(&mut self, now: Duration, out: &mut Outbox) {
        for node in std::mem::take(&mut self.unmarked) {
            let window = self.links.entry(node).or_default();
            (window.marked, window.marked_at) = (window.sent, now);
            out.send(node, Message::Mark(window.sent));
        }
    }

    /// Returns the committees whose turn it is.
    pub fn arrived(&mut self, node: PublicKey, total: u64) -> Vec<Prefix> {
        let Some(window) = self.links.get_mut(&node) else { return Vec::new() };
        window.arrived = total.clamp(window.arrived, window.marked);
        window.waiting.drain(..WOKEN_PER_MARK.min(window.waiting.len())).collect()
    }

    pub fn link_broke(&mut self, node: PublicKey) {
        if let Some(window) = self.links.get_mut(&node) {
            (window.marked, window.arrived) = (window.sent, window.sent);
        }
    }
}
