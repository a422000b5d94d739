//! Whether this node is retired and shut out by its peers, so that it can serve no client.
//!
//! A node that was retired while it was off cannot read the entry that says so. It goes by the word of a majority of
//! the roster's committee. A retired node can be listed again, so a peer's word stands only until it takes a link.

use crate::host::Host;
use keelway_format::PublicKey;
use keelway_marks::rule;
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
    ///
    /// The peer says so at each dial, and each read costs the roster's committee a batch. So only the first counts.
    pub(super) fn hear_of_retirement(&mut self, peer: PublicKey) {
        let folded = &mut self.control.folded;
        if folded.refusals.0.insert(peer) || !rule("core.refusals_are_news_once") {
            folded.hear_of(folded.roster.size + 1);
        }
    }

    pub fn forget_refusal(&mut self, peer: PublicKey) {
        self.control.folded.refusals.0.remove(&peer);
    }

    pub fn is_refused_by_any(&self) -> bool {
        !self.control.folded.refusals.0.is_empty()
    }

    /// Whether this node's key is shut out, and its copy of the roster does not show that the node itself is retired.
    pub fn is_key_spent(&self) -> bool {
        let roster = &self.control.folded.roster;
        let listing = roster.nodes.get(&roster.node_of(self.out.me));
        (self.shuts_out(&self.out.me) || self.is_refused_by_any())
            && listing.is_none_or(|one| one.standing != Standing::Retired)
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
