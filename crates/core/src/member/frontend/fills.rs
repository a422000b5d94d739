//! Reads a follower's gap from this member's disk, under the last head that was certified here.

use crate::host::{Host, Recipient};
use crate::reads::{Range, Reading, Reason};
use keelway_feed::Feed;
use keelway_format::wire::Reply;
use keelway_format::{Decline, Prefix, PublicKey, Time};
use keelway_marks::mark;
use keelway_peer::{Fill, TIME_MARGIN_MS};

/// Whatever is in doubt is declined as unavailable, and the gateway then asks the leader.
pub(crate) fn fill(feed: &Feed, (committee, gateway): (Prefix, PublicKey), fill: Fill, host: &mut Host) {
    let Fill { session, tag, ns, reader, from, limit } = fill;
    let (to, floor) =
        (Recipient { committee, gateway, session, tag }, host.upkeep.retention.floor(ns).unwrap_or(1));
    let Some((page, terms)) = feed
        .certified_for(gateway, ns, reader)
        .filter(|(page, terms)| limit > 0 && (terms.floor.max(floor)..=page.last()).contains(&from))
    else {
        return host.out.answer(to, Reply::Declined { tag, why: Decline::Unavailable });
    };
    if !host.reads.has_room_for_reader(ns) {
        return host.out.answer_busy(to);
    }
    mark("core.filled_from_disk");
    let latest = host.clocks.own(host.now).max(terms.latest).plus_ms(TIME_MARGIN_MS);
    let aged = Time(terms.max_age_ms.map_or(0, |age_ms| latest.0.saturating_sub(age_ms)));
    let range =
        Range { head: page.head.clone(), tree: page.left.clone(), from, limit, reason: Reason::Fill, aged };
    let epoch = host.epoch_of(&page.head.item);
    host.reads.push(epoch, Reading::Page { to, range });
}
