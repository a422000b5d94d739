//! Paces what a node sends for readers, so that what it sends for writers passes on a thin link.
//!
//! Pages and ranges share the node's link with its batches and signatures. So only a [`window`] of them may be
//! [unacknowledged](self::unacked) by their gateways. What finds no room [waits](waiting) here, where it delays nobody else.
//! A few small ranges pass a full window, so that a look at a policy does not wait for other readers' pages.

mod turns;
mod unacked;
mod waiting;
mod window;

pub(crate) use crate::messages::notes::Sounding;

use crate::messages::peer::Message;
use crate::{Output, PeerMessage};
use keelway_format::{NsId, PublicKey, limits};
use keelway_marks::{mark, rule};
use std::time::Duration;
use unacked::Unacked;
use waiting::{Parcel, SMALL_BYTES, Waiting};

/// How often what waits is looked over.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A link is slow if bytes queue on it for longer than this, and stays so for that long.
const SLOW: Duration = Duration::from_millis(10);
const SLOW_FOR: Duration = Duration::from_secs(1);
/// A node that is run late cannot tell a queue of up to this long from its own lateness.
const MOST_DOUBT: Duration = Duration::from_millis(100);
/// A reader that asks for one page at a time pays a round to the leader for each.
const LEAST_PAGE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Uplink {
    unacked: Unacked,
    waiting: Waiting,
    /// Whether something that waits may have room now.
    has_news: bool,
    /// The bytes of small ranges that have passed a full window since the last review.
    passed_bytes: usize,
    review_at: Duration,
    slow_until: Duration,
    /// How long the last parcel that went had waited.
    waited: Duration,
    pub waits: keelway_flow::Waits,
    /// The pages that this node has lately published, for the gateways that miss them.
    pub(crate) recent: keelway_gateway::Recent,
}

impl Uplink {
    /// Moves `outputs` to `sent`, but for what must wait, and adds what has waited and may go now.
    pub fn pass<J>(
        &mut self,
        outputs: impl Iterator<Item = Output<J>>,
        sent: &mut Vec<Output<J>>,
        now: Duration,
    ) {
        self.recent.thin(now);
        self.has_news |= self.unacked.end_rest(now);
        if self.review_at <= now {
            (self.review_at, self.passed_bytes, self.has_news) = (now + REVIEW_EVERY, 0, true);
            self.unacked.lapse(now);
            self.waiting.thin_pages(now);
        }
        for output in outputs {
            let Output::Peer(to, message) = output else {
                sent.push(output);
                continue;
            };
            match Parcel::of(to, message, now) {
                Ok(parcel) if self.waiting.is_empty() && self.unacked.has_room(&parcel) => {
                    self.send(parcel, sent, now)
                }
                Ok(parcel) => {
                    self.waiting.push(parcel);
                    self.has_news = true;
                }
                Err(message) => sent.push(Output::Peer(to, message)),
            }
        }
        if std::mem::take(&mut self.has_news) {
            self.send_waiting(sent, now);
        }
    }

    /// `from` has answered a sounding. `patience` is as in `Strain::patience`.
    pub fn sounded(&mut self, from: PublicKey, sounding: Sounding, patience: Duration, now: Duration) {
        self.has_news = true;
        if self.unacked.acknowledged(from, sounding, now) {
            let is_slow = self.unacked.window.queue() > SLOW.max(MOST_DOUBT.min(patience / 2));
            self.slow_until = if is_slow { now + SLOW_FOR } else { now };
        }
    }

    /// `gateway` has no more use for this namespace's pages.
    pub fn unfollowed(&mut self, gateway: PublicKey, ns: NsId) {
        self.waiting
            .retain_pages(gateway, |parcel| parcel.message.live().is_none_or(|(other, _)| other != ns));
    }

    /// What waits for `node` must not outlive a message before it, which may have ended a reader.
    pub fn link_broke(&mut self, node: PublicKey) {
        self.waiting.forget(node);
        self.unacked.forget(node);
        self.has_news = true;
    }

    /// Whether readers' bytes have lately had to queue on the link.
    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    /// How long readers have been waiting here.
    pub fn backlog(&self, now: Duration) -> Duration {
        self.waiting.since().map_or(Duration::ZERO, |since| now - since)
    }

    /// How large a page of earlier entries may be. It cannot be interrupted, so on a thin link every write waits for it.
    pub(crate) fn page_bytes(&self) -> usize {
        let window = if rule("core.pages_fit_the_window") { self.unacked.window.bytes() } else { usize::MAX };
        window.min(2 * LEAST_PAGE_BYTES).max(window / 2).clamp(LEAST_PAGE_BYTES, limits::PAGE_BYTES)
    }

    /// Of the pages that wait for `gateway`.
    pub(crate) fn waiting_bytes(&self, gateway: PublicKey) -> usize {
        self.waiting.page_bytes_for(gateway)
    }

    /// About how long a page takes to reach a gateway that is well.
    pub fn lag(&self, now: Duration) -> Duration {
        self.waited + if self.is_slow(now) { self.unacked.window.queue() } else { Duration::ZERO }
    }

    pub fn deadline(&self) -> Option<Duration> {
        let due = self.unacked.rests_until().map_or(self.review_at, |until| until.min(self.review_at));
        (!self.waiting.is_empty()).then_some(due).or(self.recent.deadline())
    }

    fn send_waiting<J>(&mut self, sent: &mut Vec<Output<J>>, now: Duration) {
        while let Some(parcel) = self.waiting.pop(|parcel| self.unacked.has_room(parcel)) {
            if parcel.since < now {
                mark("core.readers_gave_way");
            }
            self.send(parcel, sent, now);
        }
        while self.passed_bytes < SMALL_BYTES / 4
            && rule("core.small_ranges_pass")
            && let Some(parcel) = self.waiting.pop_small_range()
        {
            self.passed_bytes += parcel.bytes;
            sent.push(Output::Peer(parcel.to, parcel.message));
        }
        self.waiting.thin_ranges(now, sent);
    }

    fn send<J>(&mut self, parcel: Parcel, sent: &mut Vec<Output<J>>, now: Duration) {
        self.waited = now.saturating_sub(parcel.since);
        self.waits.note(self.waited);
        let (to, sounding) = (parcel.to, self.unacked.send(&parcel, now));
        sent.push(Output::Peer(to, parcel.message));
        sent.extend(sounding.map(|sounding| Output::Peer(to, PeerMessage(Message::Sound(sounding)))));
    }
}
