//! Founds a network: lays its first committees out over its first nodes.
//!
//! The layout is a pure function of its arguments, so every founder can work it out and compare
//! network IDs before starting a node.

use anyhow::{Context, Result, ensure};
use keelway_format::{
    Change, Directory, FirstPolicy, Genesis, Network, NetworkSettings, NodeInfo, Operator, Owners, Prefix,
    Role, decode,
};
use keelway_roster::{Site, version};
use std::collections::BTreeSet;
use std::{fs, path::Path, sync::Arc};

pub struct Founders {
    /// The roster's owners, who admit operators.
    pub stewards: Owners,
    pub settings: NetworkSettings,
    pub operators: Vec<Operator>,
    pub nodes: Vec<NodeInfo>,
    /// How many nodes, at the end of `nodes`, start without a seat.
    pub seatless: usize,
}

/// Five members where there are five operators.
pub fn default_members(operators: usize) -> u8 {
    if operators >= 5 { 5 } else { 3 }
}

/// The roster's first policy. Its ID is the network's.
pub fn found(founders: Founders) -> Result<FirstPolicy> {
    let Founders { stewards, settings, operators, nodes, seatless } = founders;
    ensure!(matches!(settings.members, 3 | 5 | 7), "a committee has 3, 5 or 7 members");
    ensure!(seatless < nodes.len(), "a network needs at least one node that holds seats");
    let (mut keys, mut names) = (BTreeSet::new(), BTreeSet::new());
    for NodeInfo { key, name, operator, .. } in &nodes {
        ensure!(keys.insert(key), "node {name} has another node's key: give each node its own");
        ensure!(names.insert(name.to_ascii_lowercase()), "two nodes are named {name}: rename one");
        let known = operators.iter().any(|listed| listed.key == *operator);
        ensure!(known, "the operator of node {name} is not a founder: list the key {}", operator.printed());
    }
    let committees = lay_out(&nodes[..nodes.len() - seatless], settings.members.into());
    let inviters =
        Change::Grant { role: Role::Inviter, keys: operators.iter().map(|each| each.key).collect() };
    let writers = Change::Grant { role: Role::Writer, keys: nodes.iter().map(|each| each.key).collect() };
    Ok(FirstPolicy {
        network: Network::Founding(Box::new(Genesis { settings, operators, nodes, committees })),
        name: version::roster_name(version::LATEST),
        owners: stewards,
        changes: vec![Change::SetPublic(true), inviters, writers],
    })
}

/// Reads a network file: the encoded first policy of the roster.
pub fn read(path: &Path) -> Result<Directory> {
    let bytes = fs::read(path).with_context(|| format!("cannot read the network file {}", path.display()))?;
    let open = || anyhow::Ok(Directory::new(Arc::new(decode(&bytes)?))?);
    open().with_context(|| format!("{} is not a network file: copy it again from a founder", path.display()))
}

/// The first committees, each with positions in `nodes`. A committee's first seat leads first.
///
/// In order of weight: members come from distinct operators, no site holds a majority, every
/// node holds as many seats as any other, and no two members share a host.
pub fn lay_out(nodes: &[NodeInfo], members: usize) -> Vec<(Prefix, Vec<u32>)> {
    if nodes.len() <= members {
        return vec![(Prefix::default(), (0..nodes.len() as u32).collect())];
    }
    let count = 1usize << keelway_roster::placement::prefix_bits(nodes.len(), members);
    let leader = |committee: usize| committee % nodes.len();
    let hosts = Vec::from_iter(nodes.iter().map(|node| node.address.rsplit_once(':').map(|(host, _)| host)));
    let mut seats = vec![0; nodes.len()];
    (0..count).for_each(|committee| seats[leader(committee)] += 1);
    let fill = |committee: usize| {
        let mut chosen = vec![leader(committee)];
        while chosen.len() < members {
            let cost = |&at: &usize| {
                let others = || chosen.iter().map(|other| &nodes[*other]);
                let colleagues = others().filter(|other| other.operator == nodes[at].operator).count();
                let neighbours = others().filter(|other| Site(&other.site) == Site(&nodes[at].site)).count();
                let past_minority = (neighbours + 1).saturating_sub(members / 2);
                let housemates = chosen.iter().filter(|other| hosts[**other] == hosts[at]).count();
                (colleagues, past_minority, seats[at], housemates, neighbours, scramble(committee, at))
            };
            let free = (0..nodes.len()).filter(|at| !chosen.contains(at));
            let best = free.min_by_key(cost).expect("there are more nodes than members");
            seats[best] += 1;
            chosen.push(best);
        }
        let prefix = Prefix::nth(committee as u32, count.ilog2() as u16);
        (prefix, chosen.into_iter().map(|at| at as u32).collect())
    };
    (0..count).map(fill).collect()
}

/// Breaks ties differently for each committee, so that a dead node's load falls on many others.
fn scramble(committee: usize, node: usize) -> u64 {
    let mixed = ((committee as u64) << 32 | node as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::PublicKey;

    fn nodes(count: usize, operators: usize, sites: usize) -> Vec<NodeInfo> {
        let node = |at: usize| NodeInfo {
            key: PublicKey::default(),
            disk: Default::default(),
            name: at.to_string(),
            operator: PublicKey([(at % operators) as u8; 32]),
            site: (at % sites).to_string(),
            address: String::new(),
            url: String::new(),
        };
        (0..count).map(node).collect()
    }

    #[test]
    fn names_that_differ_only_in_case_are_one_name() {
        let mut nodes = nodes(2, 1, 1);
        (nodes[0].name, nodes[1].name, nodes[1].key) = ("node".into(), "Node".into(), PublicKey([1; 32]));
        let operators = vec![Operator { key: nodes[0].operator, name: "acme".into() }];
        let settings = NetworkSettings { members: 3, own_committees: false, tickets: false };
        let stewards = Owners::new(1, vec![nodes[0].operator]);
        let founded = found(Founders { stewards, settings, operators, nodes, seatless: 0 });
        assert!(founded.is_err_and(|error| error.to_string().contains("two nodes are named")));
    }

    #[test]
    fn a_network_with_no_spare_node_has_one_committee() {
        assert_eq!(lay_out(&nodes(3, 3, 1), 3), [(Prefix::default(), vec![0, 1, 2])]);
    }

    #[test]
    fn members_seldom_share_a_host() {
        let mut nodes = nodes(1200, 70, 3);
        nodes.iter_mut().enumerate().for_each(|(at, node)| node.address = format!("host{}:{at}", at % 15));
        let committees = lay_out(&nodes, 5);
        let hosts = |chosen: &[u32]| BTreeSet::from_iter(chosen.iter().map(|at| at % 15)).len();
        let sharing = committees.iter().filter(|(_, chosen)| hosts(chosen) < 5).count();
        assert!(sharing * 50 < committees.len(), "{sharing} of {} do", committees.len());
    }

    #[test]
    fn seats_and_leaders_are_even_and_no_operator_or_site_can_stop_a_committee() {
        for (count, operators, members) in [(6, 6, 3), (9, 9, 5), (200, 20, 5), (1200, 70, 5), (60, 10, 7)] {
            let nodes = nodes(count, operators, 3);
            let (mut seats, mut leads) = (vec![0; count], vec![0; count]);
            for (_, chosen) in lay_out(&nodes, members) {
                leads[chosen[0] as usize] += 1;
                chosen.iter().for_each(|at| seats[*at as usize] += 1);
                let chosen = || chosen.iter().map(|at| &nodes[*at as usize]);
                assert_eq!(chosen().map(|node| node.operator).collect::<BTreeSet<_>>().len(), members);
                let at_site = |site: &str| chosen().filter(|node| node.site == site).count();
                assert!(chosen().all(|node| at_site(&node.site) <= members / 2));
            }
            assert!(seats.iter().all(|held| (4..=8).contains(held)), "{count} nodes hold {seats:?}");
            assert!(leads.iter().max().unwrap() - leads.iter().min().unwrap() <= 1);
        }
    }
}
