//! Counts the bytes that each app writes and reads, where the network has tickets.

use crate::host::Host;
use crate::messages::batch::Section;
use keelway_format::NsId;
use keelway_roster::version::V0_6;

impl Host {
    fn counts_traffic(&self) -> bool {
        self.apps.has_tickets() && self.version() >= V0_6
    }

    /// A batch that this node made as leader has its certificate. No other node counts it.
    pub(crate) fn count_written(&mut self, sections: &[Section]) {
        let sections = if self.counts_traffic() { sections } else { &[] };
        for section in sections {
            self.apps.count_traffic(self.spaces.policy(section.ns), section.accepted.len.into(), 0);
        }
    }

    /// This node sends entries toward readers. `bytes` is called only if they count.
    pub fn count_read(&mut self, ns: NsId, bytes: impl FnOnce() -> usize) {
        if self.counts_traffic() {
            self.apps.count_traffic(self.spaces.policy(ns), 0, bytes() as u64);
        }
    }
}
