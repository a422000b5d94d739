//! Keeps a namespace's payloads at the sites that it names.
//!
//! Only a leader applies this, so no committed entry is ever rejected for it. `journal/chosen-sites.md` has the reasons.

use super::Lead;
use crate::host::BUSY_RETRY_MS;
use crate::replica::Replica;
use keelway_format::{Action, Decline, Directory, NodeInfo, NotYet, NsId, Placement, Prefix, PublicKey};
use keelway_log::Policy;
use keelway_marks::{mark, rule};
use keelway_roster::{Roster, is_within};
use std::collections::BTreeMap;

/// The nodes that get a committee's batches, or are about to.
pub(super) struct Whereabouts {
    committee: Prefix,
    voters: Vec<PublicKey>,
    /// The voters, and those that are joining or leaving.
    holders: Vec<PublicKey>,
}

/// What the leader knows of the network's nodes.
#[derive(Clone, Copy)]
pub(super) struct Map<'a> {
    pub roster: &'a Roster,
    pub book: &'a BTreeMap<PublicKey, NodeInfo>,
    pub directory: &'a Directory,
}

impl Lead {
    pub(super) fn whereabouts(&self, replica: &Replica) -> Whereabouts {
        let (latest, committed) = (replica.raft.config(), replica.raft.config_at(replica.raft.commit()));
        let aimed = replica.aimed_at().iter().chain(self.coming_aim(replica).unwrap_or_default()).copied();
        Whereabouts {
            committee: replica.committee,
            voters: latest.voters.iter().map(|member| member.node).collect(),
            holders: latest.members().chain(committed.members()).chain(aimed).map(|one| one.node).collect(),
        }
    }
}

impl Whereabouts {
    /// Why an action that the policy accepts must not be numbered here and now, if so.
    pub fn objection(&self, ns: NsId, action: &Action, policy: Option<&Policy>, map: Map) -> Option<Decline> {
        let (unset, usual) = (Placement::default(), map.directory.genesis().settings.members);
        let now = policy.map_or(&unset, Policy::placement);
        let unfit = |asked: &Placement| {
            let is_met = *asked == unset || map.roster.fit(asked, usual, &self.voters).is_ok();
            (!is_met && rule("core.placements_must_fit")).then_some(Decline::NotYet(NotYet::Unplaceable))
        };
        if !matches!(action, Action::Data { .. }) {
            let set =
                |so_far: Option<Placement>, change| so_far.as_ref().unwrap_or(now).after(change).or(so_far);
            return unfit(&action.changes().iter().fold(None, set)?);
        }
        let is_there = |key| {
            let node = map.roster.nodes.get(key).map(|listing| &listing.info).or_else(|| map.book.get(key));
            node.is_some_and(|node| is_within(&now.sites, node))
        };
        // A shared committee may move anywhere. The roster is on every node, and its entries may be what a move needs.
        let holds = now.sites.is_empty()
            || ns == map.directory.network()
            || (self.committee == Prefix::whole(ns) && self.holders.iter().all(is_there));
        if holds || !rule("core.payloads_wait_for_their_sites") {
            return None;
        }
        mark("core.payload_awaits_its_sites");
        unfit(now).or(Some(Decline::Busy { retry_ms: BUSY_RETRY_MS }))
    }
}
