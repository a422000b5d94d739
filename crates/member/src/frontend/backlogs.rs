//! Reads the entries that gateways have missed between two subscriptions. See [`keelway_feed::Backlogs`].

use crate::host::Host;
use crate::messages::peer::Message;
use crate::reads::{Range, Reading, Reason};
use crate::replica::Replica;
use keelway_feed::{BacklogId, Grant};
use keelway_format::Page;
use keelway_marks::rule;
use std::sync::Arc;
use std::time::Duration;

impl Replica {
    /// Returns when to be driven again.
    pub(crate) fn drive_backlogs(&mut self, host: &mut Host) -> Option<Duration> {
        for (id @ (ns, ..), from, Grant { end, aged, .. }) in self.frontend.feed.backlogs.take_wanted() {
            let floor = self.frontend.feed.past(ns).and_then(|past| past.kept).map(|(floor, _)| floor);
            let is_kept = floor.is_some_and(|floor| from >= floor.max(self.floor(ns, host)))
                && !host.upkeep.retention.is_inherited(ns);
            if (is_kept || !rule("core.backlogs_stop_at_a_trim")) && host.reads.has_room_for_reader(ns) {
                let (head, tree) = (end.head.clone(), end.left.clone());
                let epoch = host.epoch_of(&head.item);
                let range = Range { head, tree, from, limit: u32::MAX, reason: Reason::Arrears, aged };
                host.reads.push(epoch, Reading::Backlog { committee: self.committee, id, range });
            } else {
                self.backlog_read(id, None, host);
            }
        }
        let send = |gateway, message| host.out.send(gateway, Message::Gateway(message));
        self.frontend.feed.backlogs.expire(host.now.elapsed, send)
    }

    pub fn backlog_read(&mut self, id: BacklogId, page: Option<Arc<Page>>, host: &mut Host) {
        self.frontend
            .feed
            .backlogs
            .read(id, page, |gateway, message| host.out.send(gateway, Message::Gateway(message)));
    }
}
