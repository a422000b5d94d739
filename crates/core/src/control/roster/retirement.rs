//! Whether this node is retired and shut out by its peers, so that it can serve no client.
//!
//! A node that was retired while it was off cannot read the entry that says so. It goes by the word of a majority of
//! the roster's committee. A retired node can be listed again, so a peer's word stands only until it takes a link.

use crate::host::Host;
use keelway_format::PublicKey;
use keelway_roster::Standing;
use std::collections::BTreeSet;

/// The peers that refuse this node as retired.
#[derive(Default)]
pub(super) struct Refusals(BTreeSet<PublicKey>);

impl Host {
    /// Whether this node's copy of the roster has retired `node`, and its address book has dropped it.
    pub(super) fn shuts_out(&self, node: &PublicKey) -> bool {
        let listing = || self.control.folded.roster.nodes.get(node);
        !self.nodes.contains_key(node) && listing().is_some_and(|one| one.standing == Standing::Retired)
    }

    /// `peer` says that it shuts this node out. The read of the roster that follows gets its members' word too.
    pub(super) fn hear_of_retirement(&mut self, peer: PublicKey) {
        let folded = &mut self.control.folded;
        folded.refusals.0.insert(peer);
        folded.hear_of(folded.roster.size + 1);
    }

    pub fn forget_refusal(&mut self, peer: PublicKey) {
        self.control.folded.refusals.0.remove(&peer);
    }

    pub fn is_refused_by_any(&self) -> bool {
        !self.control.folded.refusals.0.is_empty()
    }

    pub fn is_shut_out(&self) -> bool {
        let Refusals(refusals) = &self.control.folded.refusals;
        let is_refused = || {
            let members = &self.directory.owner(self.directory.network()).members;
            2 * members.iter().filter(|member| refusals.contains(&member.node)).count() > members.len()
        };
        self.shuts_out(&self.out.me) || (!refusals.is_empty() && is_refused())
    }
}
