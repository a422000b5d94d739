//! Stands in for another member that has stalled, toward that one's busy gateways.

use super::Frontend;
use crate::host::Host;
use crate::messages::peer::Message;
use crate::replica::Replica;
use keelway_format::wire::Request;
use keelway_format::{NsId, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{COVER_LASTS, Forwarded, Part, ToGateway};
use std::time::Duration;

/// A busy leader that has sent no batch for this long may be the one that has stalled.
const LEADER_IS_QUIET: Duration = Duration::from_millis(20);
/// A gateway that lacks more has to wait for its source.
const MOST_PAGES: usize = 32;

impl Frontend {
    /// Drops the copies of writes that would only add to a stalled leader's backlog. One stays, since the leader may
    /// instead have had no writes but the stalled member's.
    pub fn sift_copies(&self, copies: &mut Vec<Forwarded>, now: Duration) {
        copies.retain(|one| matches!(one.request, Request::Write { .. }));
        if self.last_batch_at + LEADER_IS_QUIET <= now && rule("core.stalled_leaders_get_no_copies") {
            copies.truncate(1);
        }
    }
}

impl Replica {
    /// See [`keelway_peer::ToMember::Cover`]. It is served from memory, and only while this node's link has room.
    pub fn cover(&mut self, gateway: PublicKey, ns: NsId, had: Option<Seq>, host: &mut Host) {
        let now = host.now.elapsed;
        let floor = self.frontend.feed.past(ns).and_then(|past| past.kept).map(|(floor, _)| floor);
        let floor = floor.map(|floor| floor.max(self.floor(ns, host)));
        let has_room = host.link.uplink.backlog(now) < COVER_LASTS / 2;
        let had = had.filter(|had| has_room && floor.is_some_and(|floor| floor <= had.saturating_add(1)));
        let (outlook, feed) = (self.frontend.outlook(), &mut self.frontend.feed);
        let begins = feed.cover(gateway, ns, had, now);
        let end = feed.past(ns).and_then(|past| past.end.clone());
        let (true, Some(mut had), Some((end, terms)), Some(outlook)) = (begins, had, end, outlook) else {
            return;
        };
        let (uplink, mut pages) = (&mut host.link.uplink, Vec::new());
        while had < end.last() {
            let page = uplink.recent.read((ns, terms.era), had + 1..=end.last(), uplink.page_bytes(), now);
            let Some(page) = page.filter(|_| pages.len() < MOST_PAGES) else {
                mark("core.cover_out_of_reach");
                feed.cover(gateway, ns, None, now);
                return;
            };
            had = page.last();
            pages.push(page);
        }
        for page in pages {
            host.out
                .send(gateway, Message::Gateway(ToGateway::Page { page, terms, part: Part::Cover, outlook }));
        }
    }
}
