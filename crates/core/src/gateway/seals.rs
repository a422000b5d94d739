//! Takes live pages from a leader's deputies.
//!
//! The leader gives up a secret whenever it ends a reader here, and sends the next one after that news.
//! So a page that follows a revocation is worthless until this node has stopped the revoked reader,
//! whichever way is quicker.

use super::Gateway;
use crate::deputy::{Complaint, Lapse, Seal, Secret};
use crate::host::Host;
use crate::message::Message;
use keelway_format::{NsId, Page, PublicKey, Seq};
use keelway_marks::{mark, rule};
use std::sync::Arc;

pub(super) struct Sealed {
    pub leader: PublicKey,
    secret: Secret,
    /// The largest head that has come since, by any way.
    pub size: Seq,
}

impl Gateway {
    pub(super) fn keep_secret(&mut self, from: PublicKey, ns: NsId, secret: Secret, size: Seq, host: &Host) {
        if self.is_followed(ns) && self.leader_of(ns, host) == Some(from) {
            let size = self.sealed.get(&ns).map_or(size, |known| known.size.max(size));
            self.sealed.insert(ns, Sealed { leader: from, secret, size });
        }
    }

    /// A page with the right seal counts as the leader's own. Any other is dropped, and a pulse shows the loss.
    pub(super) fn sealed_page(&mut self, page: &Arc<Page>, is_public: bool, seal: Seal, host: &mut Host) {
        let Some(&Sealed { leader, secret, .. }) = self.sealed.get(&page.head.item.ns) else { return };
        if page.digest().seal(&secret, is_public) != seal && rule("core.seals_are_checked") {
            return mark("core.seal_refused");
        }
        host.counters.sealed_pages += 1;
        if is_public { self.shared_page(leader, page, host) } else { self.private(leader, page, host) }
    }

    /// Complains if the leader's pulse is ahead of the pages.
    pub(super) fn check_deputy(&self, leader: PublicKey, pulse: &Page, host: &mut Host) {
        let (ns, committee) = (pulse.head.item.ns, pulse.head.certificate.statement.committee);
        if self
            .sealed
            .get(&ns)
            .is_some_and(|sealed| sealed.leader == leader && sealed.size < pulse.head.item.size)
        {
            mark("core.deputy_behind");
            host.out.send(leader, Message::Complaint(Complaint { committee, about: Lapse::Pages(ns) }));
        }
    }
}
