//! Whether the roster's nodes can give a namespace the placement that it asks for.

use crate::{Roster, Site, shares};
use keelway_format::{NodeInfo, Placement, PublicKey};
use std::collections::BTreeMap;

/// Whether a namespace that names these sites may be stored on `node`. With none named, it may on any.
pub fn is_within(sites: &[String], node: &NodeInfo) -> bool {
    sites.is_empty() || sites.iter().any(|site| Site(site) == Site(&node.site))
}

/// Why a placement cannot be met.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error(
        "{has} of the network's nodes can hold it, too few for {needs} members: name other sites, or fewer members"
    )]
    TooFew { has: usize, needs: usize },
    #[error(
        "the operator {} would gain too many of its seats: name more sites, or first move it there with its owners' consent",
        .0.printed()
    )]
    Favours(PublicKey),
}

impl Roster {
    /// Whether a committee that sits on `present` can get to where it is `asked` to, without anybody's consent.
    /// `usual` is the size that the network gives its committees.
    pub fn fit(&self, asked: &Placement, usual: u8, present: &[PublicKey]) -> Result<(), Unfit> {
        let usable = self.nodes.values().filter(|one| one.standing.may_sit()).map(|one| &one.info);
        let mut within = Vec::from_iter(usable.clone().filter(|node| is_within(&asked.sites, node)));
        // A young network may have fewer nodes than it asks for.
        let needs = asked.members.map_or(usable.clone().take(usual.into()).count(), usize::from);
        if within.len() < needs {
            return Err(Unfit::TooFew { has: within.len(), needs });
        }
        let info = |key| self.nodes.get(key).map(|listing| &listing.info);
        if present.iter().filter_map(info).all(|node| is_within(&asked.sites, node)) {
            return Ok(());
        }
        // The fairest choice gives each operator a seat before any gets another, and prefers those that have one now.
        let operators =
            Vec::from_iter(present.iter().map(|key| info(key).map_or(*key, |node| node.operator)));
        let mut taken = BTreeMap::<PublicKey, usize>::new();
        within.sort_by_cached_key(|node| {
            let turn = *taken.entry(node.operator).and_modify(|count| *count += 1).or_default();
            (turn, std::cmp::Reverse(operators.iter().filter(|one| **one == node.operator).count()))
        });
        shares::gainer(&operators, &within[..needs], needs, usable).map(Unfit::Favours).map_or(Ok(()), Err)
    }
}
