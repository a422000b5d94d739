//! Counts the bytes that each app writes and reads, where the network has tickets.

use crate::batch::Section;
use crate::host::Host;
use keelway_format::NsId;

impl Host {
    /// A batch that this node made as leader has its certificate. No other node counts it.
    pub fn count_written(&mut self, sections: &[Section]) {
        let sections = if self.apps.has_tickets() { sections } else { &[] };
        for section in sections {
            self.apps.count_traffic(self.spaces.policy(section.ns), section.accepted.len.into(), 0);
        }
    }

    /// This node sends entries toward readers. `bytes` is called only if they count.
    pub fn count_read(&mut self, ns: NsId, bytes: impl FnOnce() -> usize) {
        if self.apps.has_tickets() {
            self.apps.count_traffic(self.spaces.policy(ns), 0, bytes() as u64);
        }
    }
}
