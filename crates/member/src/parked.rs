//! Gateways that have asked a committee about namespaces which it has carved out.

use crate::host::{Host, Notice};
use keelway_format::{NsId, Prefix, PublicKey};

/// Past this, a gateway's requests wait for its own time-out.
const MAX_PARKED: usize = 65_536;

/// Each is sent on once the committee that now owns its namespace is on record.
#[derive(Default)]
pub(crate) struct Parked(Vec<(PublicKey, NsId)>);

impl Parked {
    pub fn extend(&mut self, waiting: impl IntoIterator<Item = (PublicKey, NsId)>) {
        for one in waiting {
            if self.0.len() < MAX_PARKED && self.0.last() != Some(&one) {
                self.0.push(one);
            }
        }
    }

    pub fn release(&mut self, committee: Prefix, host: &mut Host) {
        self.0.retain(|(gateway, ns)| {
            let owner = host.directory.owner(*ns).committee;
            if owner != committee {
                host.out.notify(*gateway, Notice::Chain(owner));
            }
            owner == committee
        });
    }
}
