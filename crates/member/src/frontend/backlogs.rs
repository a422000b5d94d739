//! Sends gateways the entries that they have missed, from memory or else from disk. See [`keelway_feed::Backlogs`].

use super::fills::TIME_MARGIN_MS;
use crate::host::Host;
use crate::messages::peer::Message;
use crate::reads::{Range, Reading, Reason};
use crate::replica::Replica;
use keelway_feed::{BacklogId, Grant};
use keelway_format::{NsId, Page, PublicKey, Seq, Time, limits};
use keelway_marks::{mark, rule};
use keelway_peer::ToGateway;
use std::sync::Arc;

/// A gateway for which so much waits already is sent nothing a second time.
const CROWDED_BYTES: usize = 16 << 20;

impl Host {
    /// The most that a range may bring this gateway at once.
    pub(super) fn page_bytes_for(&self, gateway: PublicKey) -> usize {
        if gateway == self.out.me { limits::PAGE_BYTES } else { self.link.uplink.page_bytes() }
    }
}

impl Replica {
    /// `gateway` lacks the entries after `had`, up to `until`.
    pub fn resend(&mut self, gateway: PublicKey, ns: NsId, (had, until): (Seq, Seq), host: &mut Host) {
        let grant = self.standing_grant(gateway, ns, host);
        let end = grant.as_ref().map(|grant| grant.end.clone());
        let grant = grant.filter(|_| host.link.uplink.waiting_bytes(gateway) < CROWDED_BYTES);
        if !grant.is_some_and(|grant| self.frontend.feed.backlogs.open(gateway, (had, until), grant)) {
            host.out.send(gateway, Message::Gateway(ToGateway::Resent { ns, had, end }));
        }
    }

    /// A subscription stands for all that this member has published, since it ends in order with that.
    fn standing_grant(&self, gateway: PublicKey, ns: NsId, host: &Host) -> Option<Grant> {
        let past = self.frontend.feed.past_of_subscriber(gateway, ns)?;
        let latest =
            self.clock.read_within(host.clocks.own(host.now), host.now.elapsed).plus_ms(TIME_MARGIN_MS);
        let aged = Time(past.kept?.1.map_or(0, |max_age_ms| latest.0.saturating_sub(max_age_ms)));
        let (end, terms) = past.end.clone()?;
        Some(Grant { end, terms, outlook: self.frontend.outlook()?, aged })
    }

    pub(crate) fn drive_backlogs(&mut self, host: &mut Host) {
        while let Some((id @ (ns, _), (from, last), grant)) = self.frontend.feed.backlogs.next_wanted() {
            let (end, aged, max_bytes) = (&grant.end, grant.aged, host.link.uplink.page_bytes());
            let floor = self.frontend.feed.past(ns).and_then(|past| past.kept).map(|(floor, _)| floor);
            let is_kept = floor.is_some_and(|floor| from >= floor.max(self.floor(ns, host)))
                && !host.upkeep.retention.is_inherited(ns);
            if !is_kept && rule("core.backlogs_stop_at_a_trim") {
                self.backlog_read(id, None, host);
            } else if rule("core.backlogs_come_from_memory")
                && let Some(page) = host.link.uplink.recent.read(
                    (ns, grant.terms.era),
                    from..=last,
                    max_bytes,
                    host.now.elapsed,
                )
            {
                mark("core.backlog_from_memory");
                self.backlog_read(id, Some(page).filter(|page| page.runs[0].time >= aged), host);
            } else if host.reads.has_room_for_reader(ns) {
                let (head, tree) = (end.head.clone(), end.left.clone());
                let (epoch, limit) =
                    (host.epoch_of(&head.item), (last - from + 1).try_into().unwrap_or(u32::MAX));
                let range = Range { head, tree, from, limit, max_bytes, reason: Reason::Arrears, aged };
                host.reads.push(epoch, Reading::Backlog { committee: self.committee, id, range });
            } else {
                self.backlog_read(id, None, host);
            }
        }
    }

    pub fn backlog_read(&mut self, id: BacklogId, page: Option<Arc<Page>>, host: &mut Host) {
        self.frontend
            .feed
            .backlogs
            .read(id, page, |gateway, message| host.out.send(gateway, Message::Gateway(message)));
    }
}
