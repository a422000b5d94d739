//! The pages and ranges that wait for room on the link.
//!
//! A gateway's live pages keep their order, with each other and with all else that belongs to a stream. Any other message
//! may pass them: a gateway hands a page only to the follows that stand granted when it comes.

use super::turns::Turns;
use crate::messages::peer::Message;
use crate::{Output, PeerMessage};
use keelway_format::PublicKey;
use keelway_format::wire::Reply;
use keelway_marks::mark;
use keelway_peer::ToGateway;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After this long a range is answered with "busy", before its gateway takes the silence for a fault.
const RANGES_WAIT: Duration = Duration::from_secs(1);
/// Ranges past this are answered with "busy" at once.
const MOST_RANGE_BYTES: usize = 64 << 20;
/// No live page is skipped within these limits. Gateways share a page, which counts for each of them.
const PAGES_WAIT: Duration = Duration::from_secs(5);
const MOST_PAGE_BYTES: usize = 256 << 20;
const MOST_LEAD_BYTES: isize = 2 << 20;
/// A range of up to this size is small.
pub(super) const SMALL_BYTES: usize = 16 << 10;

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
            Message::Gateway(ToGateway::Ended { .. } | ToGateway::Pulse(_) | ToGateway::Resent { .. }) => {
                true
            }
            _ => message.live().is_some(),
        };
        if !is_for_readers {
            return Err(message);
        }
        let bytes = borsh::object_length(&message).expect("a message has a length");
        Ok(Self { to, message, bytes, since: now })
    }

    pub fn is_large_range(&self) -> bool {
        self.message.is_bulk() && self.bytes > SMALL_BYTES
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    /// Each gateway's live pages, and the order in which those gateways take turns.
    pages: BTreeMap<PublicKey, VecDeque<Parcel>>,
    rota: VecDeque<PublicKey>,
    page_bytes: usize,
    ranges: Turns,
    /// How many more bytes of pages than of ranges have gone while both waited. They share the link evenly.
    pages_lead: isize,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.ranges.is_empty()
    }

    pub fn push(&mut self, parcel: Parcel) {
        if parcel.message.is_bulk() {
            return self.ranges.push(parcel);
        }
        self.page_bytes += parcel.bytes;
        let line = self.pages.entry(parcel.to).or_default();
        self.rota.extend(line.is_empty().then_some(parcel.to));
        line.push_back(parcel);
    }

    /// The next of the parcels that there is room for.
    pub fn pop(&mut self, has_room: impl Fn(&Parcel) -> bool) -> Option<Parcel> {
        let is_shared = !self.ranges.is_empty() && !self.pages.is_empty();
        let parcel = if self.pages_lead > 0 {
            self.ranges.pop(&has_room).or_else(|| self.pop_page(&has_room))
        } else {
            self.pop_page(&has_room).or_else(|| self.ranges.pop(&has_room))
        }?;
        if is_shared {
            let lead =
                self.pages_lead + parcel.bytes as isize * if parcel.message.is_bulk() { -1 } else { 1 };
            self.pages_lead = lead.clamp(-MOST_LEAD_BYTES, MOST_LEAD_BYTES);
        }
        Some(parcel)
    }

    fn pop_page(&mut self, has_room: impl Fn(&Parcel) -> bool) -> Option<Parcel> {
        let place = self.rota.iter().position(|gateway| has_room(&self.pages[gateway][0]))?;
        let gateway = self.rota.remove(place)?;
        let line = self.pages.get_mut(&gateway)?;
        let parcel = line.pop_front()?;
        if line.is_empty() {
            self.pages.remove(&gateway);
        } else {
            self.rota.push_back(gateway);
        }
        self.page_bytes -= parcel.bytes;
        Some(parcel)
    }

    pub fn pop_small_range(&mut self) -> Option<Parcel> {
        self.ranges.pop_small()
    }

    pub fn forget(&mut self, gateway: PublicKey) {
        self.retain_pages(gateway, |_| false);
        self.ranges.forget(gateway);
    }

    pub fn retain_pages(&mut self, gateway: PublicKey, mut is_kept: impl FnMut(&Parcel) -> bool) {
        let Some(line) = self.pages.get_mut(&gateway) else { return };
        line.retain(|parcel| {
            let stays = is_kept(parcel);
            self.page_bytes -= if stays { 0 } else { parcel.bytes };
            stays
        });
        if line.is_empty() {
            self.pages.remove(&gateway);
            self.rota.retain(|other| *other != gateway);
        }
    }

    pub fn page_bytes_for(&self, gateway: PublicKey) -> usize {
        self.pages.get(&gateway).into_iter().flatten().map(|parcel| parcel.bytes).sum()
    }

    /// When the oldest came.
    pub fn since(&self) -> Option<Duration> {
        self.pages.values().map(|line| &line[0]).chain(self.ranges.oldest()).map(|parcel| parcel.since).min()
    }

    /// Answers with "busy" for the ranges that have waited too long or are too many. Those answers are added to `sent`.
    pub fn thin_ranges<J>(&mut self, now: Duration, sent: &mut Vec<Output<J>>) {
        let is_overdue = |parcel: &Parcel| parcel.since + RANGES_WAIT <= now;
        while (self.ranges.oldest().is_some_and(is_overdue) || self.ranges.bytes() > MOST_RANGE_BYTES)
            && let Some(range) = self.ranges.pop_oldest()
        {
            mark("core.range_gave_up");
            sent.extend(range.message.busy_instead().map(|busy| Output::Peer(range.to, busy)));
        }
    }

    /// Drops the pages of gateways that are too far behind to be served from memory. They ask for them again.
    pub fn thin_pages(&mut self, now: Duration) {
        let mut lines = Vec::from_iter(self.pages.iter().map(|(gateway, line)| (line[0].since, *gateway)));
        lines.sort_unstable();
        for (since, gateway) in lines {
            if now < since + PAGES_WAIT && self.page_bytes <= MOST_PAGE_BYTES {
                return;
            }
            mark("core.pages_dropped");
            // The largest page of a namespace tells its gateway what it lacks.
            let mut largest = BTreeMap::new();
            for (ns, size) in self.pages[&gateway].iter().filter_map(|parcel| parcel.message.live()) {
                largest.entry(ns).and_modify(|known| *known = size.max(*known)).or_insert(size);
            }
            self.retain_pages(gateway, |parcel| {
                parcel.message.live().is_none_or(|(ns, size)| largest[&ns] == size)
            });
        }
    }
}
