//! Which nodes near a gateway are the **hubs** of a busy committee.
//!
//! Every gateway ranks the roster's nodes alike, so neighbours name the same hubs with no message between them. None
//! knows which nodes are alive: clients find that out, and all go on to the same next one.

use keelway_format::wire::Hub;
use keelway_format::{NodeInfo, PublicKey, limits};
use keelway_roster::Site;
use keelway_roster::placement::{salt, scramble};
use std::collections::BTreeMap;

/// A hub is worth having if it stands in for this many gateways.
const GATEWAYS_PER_HUB: usize = 4;
/// So many hubs are named to follow the one that is meant.
const SPARES: usize = 2;

/// The hubs for the clients of `me`, best first, if each of its neighbours has `load` and a hub is meant for `hubs_load`.
pub(super) fn hubs_near(
    me: &NodeInfo,
    (load, hubs_load): (usize, usize),
    members: &[PublicKey],
    nodes: &BTreeMap<PublicKey, NodeInfo>,
) -> Vec<Hub> {
    if members.contains(&me.key) {
        return Vec::new();
    }
    let (site, operators) = neighbours(me, members, nodes);
    let is_insider = |node: &NodeInfo| operators.contains(&node.operator);
    let host = Vec::from_iter(site.iter().copied().filter(|node| host_of(node) == host_of(me)));
    let nearest = if host.len() >= GATEWAYS_PER_HUB { &host } else { &site };
    let wanted = |gateways: &[&NodeInfo]| (gateways.len() * load).div_ceil(hubs_load).max(1);

    let (ranked, count) = (rank(nearest.clone(), is_insider), wanted(nearest));
    if count * GATEWAYS_PER_HUB > ranked.len() || ranked[..count].iter().any(|node| node.key == me.key) {
        return Vec::new();
    }
    // For clients that may use none of those.
    let insiders = rank(site.iter().copied().filter(|node| is_insider(node)).collect(), is_insider);
    let named = pick(&ranked, count, me).chain(pick(&insiders, wanted(&site), me));
    let mut hubs: Vec<Hub> = Vec::new();
    for node in named.take_while(|node| node.key != me.key) {
        if hubs.iter().all(|hub| hub.node != node.key) {
            hubs.push(hub(node, me, &operators));
        }
    }
    hubs.truncate(limits::HUBS);
    hubs
}

/// The nodes in the site of `me` that are no members, and the members' operators.
fn neighbours<'a>(
    me: &NodeInfo,
    members: &[PublicKey],
    nodes: &'a BTreeMap<PublicKey, NodeInfo>,
) -> (Vec<&'a NodeInfo>, Vec<PublicKey>) {
    let is_near = |node: &&NodeInfo| Site(&node.site) == Site(&me.site) && !members.contains(&node.key);
    let operators = members.iter().filter_map(|member| Some(nodes.get(member)?.operator));
    (nodes.values().filter(is_near).collect(), operators.collect())
}

fn hub(node: &NodeInfo, me: &NodeInfo, operators: &[PublicKey]) -> Hub {
    let is_insider = operators.contains(&node.operator) || node.operator == me.operator;
    Hub { node: node.key, url: node.url.clone(), is_insider }
}

fn host_of(node: &NodeInfo) -> &str {
    node.address.rsplit_once(':').map_or(&node.address, |(host, _)| host)
}

/// Insiders come first, and operators take turns, so that one which fails takes few hubs and their spares with it.
fn rank(mut nodes: Vec<&NodeInfo>, is_insider: impl Fn(&NodeInfo) -> bool) -> Vec<&NodeInfo> {
    let mut counts: BTreeMap<PublicKey, usize> = BTreeMap::new();
    let mut turns = BTreeMap::new();
    for node in &nodes {
        turns.insert(node.key, *counts.entry(node.operator).and_modify(|count| *count += 1).or_default());
    }
    nodes.sort_by_cached_key(|node| (!is_insider(node), turns[&node.key], scramble(0, node.key)));
    nodes
}

/// One of the first `count` nodes, and the spares behind those.
fn pick<'a>(ranked: &[&'a NodeInfo], count: usize, me: &NodeInfo) -> impl Iterator<Item = &'a NodeInfo> {
    let (first, spares) = ranked.split_at(count.min(ranked.len()));
    let lot = |node: &&&NodeInfo| scramble(salt(&me.key.0), node.key);
    first.iter().min_by_key(lot).into_iter().chain(spares.iter().take(SPARES)).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::SecretKey;
    use std::collections::BTreeSet;

    const HUBS_LOAD: usize = 6_000;

    /// 360 nodes of 30 operators in three sites, with so many on each host. The first five are the members.
    fn network(per_host: u16) -> (Vec<NodeInfo>, Vec<PublicKey>) {
        let key =
            |number: u16| SecretKey::from_seed(std::array::from_fn(|at| (number >> (at % 2 * 8)) as u8));
        let nodes = Vec::from_iter((0..360).map(|number: u16| NodeInfo {
            key: key(number).public(),
            disk: Default::default(),
            name: number.to_string(),
            operator: key(1000 + number % 30).public(),
            site: (number / 120).to_string(),
            address: format!("[::{}]:{number}", number / per_host),
            url: format!("https://{number}"),
        }));
        let members = nodes[..5].iter().map(|node| node.key).collect();
        (nodes, members)
    }

    fn all_hubs(per_host: u16, load: usize) -> Vec<(NodeInfo, Vec<(NodeInfo, bool)>)> {
        let (nodes, members) = network(per_host);
        let roster = BTreeMap::from_iter(nodes.iter().map(|node| (node.key, node.clone())));
        let hubs = |me: &NodeInfo| {
            let hubs = hubs_near(me, (load, HUBS_LOAD), &members, &roster);
            assert!(hubs.iter().all(|hub| !members.contains(&hub.node) && hub.node != me.key));
            hubs.into_iter().map(|hub| (roster[&hub.node].clone(), hub.is_insider)).collect()
        };
        nodes.iter().map(|me| (me.clone(), hubs(me))).collect()
    }

    #[test]
    fn neighbours_agree_on_the_fewest_hubs_of_their_host_or_else_their_site() {
        for (per_host, load, count) in [(60, 33, 6), (60, 250, 18), (1, 33, 3), (1, 100, 6)] {
            let all = all_hubs(per_host, load);
            let firsts = BTreeSet::from_iter(all.iter().filter_map(|(_, hubs)| Some(hubs.first()?.0.key)));
            assert_eq!(firsts.len(), count, "{per_host} {load}");
            // Only the hubs and the members keep their clients.
            assert_eq!(all.iter().filter(|(_, hubs)| hubs.is_empty()).count(), count + 5);
            for (me, hubs) in all.iter().filter(|(_, hubs)| !hubs.is_empty()) {
                assert!(per_host == 1 || host_of(&hubs[0].0) == host_of(me));
                assert!(hubs.iter().all(|(hub, _)| hub.site == me.site));
                assert!(hubs.get(1).is_none_or(|spare| load > 33 || spare.0.operator != hubs[0].0.operator));
            }
        }
    }

    #[test]
    fn only_nodes_of_a_members_operator_or_the_gateways_own_are_insiders() {
        let operators = Vec::from_iter(network(4).0[..5].iter().map(|member| member.operator));
        let all = all_hubs(4, 33);
        for (me, hubs) in &all {
            for (hub, is_insider) in hubs {
                assert_eq!(*is_insider, operators.contains(&hub.operator) || hub.operator == me.operator);
            }
        }
        let flags = BTreeSet::from_iter(all.iter().flat_map(|(_, hubs)| hubs.iter().map(|hub| hub.1)));
        assert_eq!(flags.len(), 2);
    }

    #[test]
    fn gateways_that_have_enough_to_bundle_keep_their_clients() {
        assert!(all_hubs(60, HUBS_LOAD / GATEWAYS_PER_HUB + 1).iter().all(|(_, hubs)| hubs.is_empty()));
    }
}
