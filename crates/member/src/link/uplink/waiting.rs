//! The pages and ranges that wait for room on the link.
//!
//! Live pages keep their order, with each other and with the news that a reader has ended. Any other message may pass
//! them: a gateway hands a page only to the follows that stand granted when it comes.

use super::turns::Turns;
use crate::messages::peer::Message;
use crate::{Output, PeerMessage};
use keelway_format::PublicKey;
use keelway_format::wire::Reply;
use keelway_marks::mark;
use keelway_peer::ToGateway;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After this long a range is answered with "busy", before its gateway takes the silence for a fault, and a live page
/// may be dropped for a later one.
const MOST_WAIT: Duration = Duration::from_secs(1);
const THIN_EVERY: Duration = Duration::from_millis(100);
/// Ranges past this are answered with "busy" at once. Live pages are shared among their gateways, and ranges are not.
const MOST_RANGE_BYTES: usize = 64 << 20;

/// A message for readers.
pub(super) struct Parcel {
    pub to: PublicKey,
    pub message: PeerMessage,
    pub bytes: usize,
    pub since: Duration,
}

impl Parcel {
    /// Gives any other message back.
    #[expect(clippy::result_large_err, reason = "both sides hold the message")]
    pub fn of(to: PublicKey, message: PeerMessage, now: Duration) -> Result<Self, PeerMessage> {
        let is_for_readers = match &message.0 {
            Message::Gateway(ToGateway::Answer {
                reply: Reply::Page { .. } | Reply::Policy { .. }, ..
            }) => message.is_bulk(),
            Message::Gateway(ToGateway::Ended { .. }) => true,
            _ => message.live().is_some(),
        };
        if !is_for_readers {
            return Err(message);
        }
        let bytes = borsh::object_length(&message).expect("a message has a length");
        Ok(Self { to, message, bytes, since: now })
    }

    pub fn is_large_range(&self) -> bool {
        self.message.is_bulk() && self.bytes > super::LEAST_WINDOW_BYTES
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    pages: VecDeque<Parcel>,
    ranges: Turns,
    /// How many more bytes of pages than of ranges have gone while both waited. They share the link evenly, since a
    /// reader that has missed a page has no use for the next until it has the range.
    pages_lead: isize,
    thin_at: Duration,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.ranges.is_empty()
    }

    pub fn push(&mut self, parcel: Parcel) {
        if parcel.message.is_bulk() {
            self.ranges.push(parcel);
        } else {
            self.pages.push_back(parcel);
        }
    }

    /// `may_be_large` concerns only ranges.
    pub fn pop(&mut self, may_be_large: bool) -> Option<Parcel> {
        let has_range = if may_be_large { !self.ranges.is_empty() } else { self.ranges.has_small() };
        let is_shared = has_range && !self.pages.is_empty();
        let parcel = match if is_shared { self.pages_lead > 0 } else { has_range } {
            true if may_be_large => self.ranges.pop(),
            true => self.ranges.pop_small(),
            false => self.pages.pop_front(),
        }?;
        if is_shared {
            self.pages_lead += parcel.bytes as isize * if parcel.message.is_bulk() { -1 } else { 1 };
        }
        Some(parcel)
    }

    pub fn pop_small_range(&mut self) -> Option<Parcel> {
        self.ranges.pop_small()
    }

    pub fn forget(&mut self, node: PublicKey) {
        self.pages.retain(|parcel| parcel.to != node);
        self.ranges.forget(node);
    }

    /// When the oldest came.
    pub fn since(&self) -> Option<Duration> {
        self.pages.front().into_iter().chain(self.ranges.oldest()).map(|parcel| parcel.since).min()
    }

    /// When to call [`Waiting::thin`]. None if nothing waits.
    pub fn deadline(&self) -> Option<Duration> {
        let pages = self.pages.front().map(|parcel| self.thin_at.max(parcel.since + MOST_WAIT));
        pages.into_iter().chain(self.ranges.oldest().map(|parcel| parcel.since + MOST_WAIT)).min()
    }

    /// Gives up what has waited too long. What goes in its place is added to `sent`.
    pub fn thin<J>(&mut self, now: Duration, sent: &mut Vec<Output<J>>) {
        let is_overdue = |parcel: &Parcel| parcel.since + MOST_WAIT <= now;
        while (self.ranges.oldest().is_some_and(is_overdue) || self.ranges.bytes() > MOST_RANGE_BYTES)
            && let Some(range) = self.ranges.pop_oldest()
        {
            mark("core.range_gave_up");
            sent.extend(range.message.busy_instead().map(|busy| Output::Peer(range.to, busy)));
        }
        if self.thin_at > now || !self.pages.front().is_some_and(is_overdue) {
            return;
        }
        self.thin_at = now + THIN_EVERY;
        // A gateway's first page of a namespace holds its turn, and its largest tells its readers what they lack.
        let mut streams = BTreeMap::new();
        for parcel in &self.pages {
            if let Some((ns, size)) = parcel.message.live() {
                let (_, largest) = streams.entry((parcel.to, ns)).or_insert((size, size));
                *largest = size.max(*largest);
            }
        }
        self.pages.retain(|parcel| {
            let is_needed = |(ns, size)| <[_; 2]>::from(streams[&(parcel.to, ns)]).contains(&size);
            !is_overdue(parcel) || parcel.message.live().is_none_or(is_needed)
        });
    }
}
