//! The placement rules, singly and as a whole network applies them.

use keelway_format::{NodeInfo, NsId, Prefix, PrefixMap, PublicKey};
use keelway_roster::placement::{Flaws, Seat, Wishes, next_split, plan, prefix_bits};
use proptest::prelude::*;
use std::collections::BTreeSet;

/// Each node's operator and site.
fn nodes(shapes: impl IntoIterator<Item = (u8, u8)>) -> Vec<NodeInfo> {
    let node = |(at, (operator, site)): (u8, (u8, u8))| NodeInfo {
        key: PublicKey([at; 32]),
        disk: Default::default(),
        name: String::new(),
        operator: PublicKey([operator; 32]),
        site: site.to_string(),
        address: String::new(),
        url: String::new(),
    };
    (0..=u8::MAX).zip(shapes).map(node).collect()
}

/// The positions of the new members. Every node that is not a member is a candidate.
fn replan(
    nodes: &[NodeInfo],
    loads: &[u32],
    members: &[usize],
    dead: &[usize],
    wishes: Wishes,
) -> Option<Vec<usize>> {
    let seat = |at: usize| Seat {
        node: &nodes[at],
        load: loads[at],
        reluctant: dead.contains(&at),
        is_absent: false,
        is_outgrown: false,
    };
    let seats: Vec<_> = members.iter().copied().map(seat).collect();
    let free = (0..nodes.len()).filter(|at| !members.contains(at) && !dead.contains(at));
    let plan = plan(&seats, &free.map(seat).collect::<Vec<_>>(), wishes)?;
    Some(plan.members.iter().map(|key| key.0[0].into()).collect())
}

fn size(size: usize) -> Wishes<'static> {
    Wishes { size, ..Wishes::default() }
}

#[test]
fn a_new_operator_outweighs_a_new_site_which_outweighs_an_empty_node() {
    let nodes = nodes([(0, 0), (1, 1), (2, 2), (0, 2), (4, 0), (5, 2), (6, 2)]);
    let (loads, members) = ([5, 5, 5, 0, 1, 9, 8], [0, 1, 2]);
    assert_eq!(replan(&nodes, &loads, &members, &[2], size(3)).unwrap(), [0, 1, 6]);
    assert_eq!(replan(&nodes, &loads, &members, &[2, 5, 6], size(3)).unwrap(), [0, 1, 4]);
    assert_eq!(replan(&nodes, &loads, &members, &[2, 4, 5, 6], size(3)).unwrap(), [0, 1, 3]);
    assert_eq!(replan(&nodes, &loads, &members, &[2, 3, 4, 5, 6], size(3)), None);
}

#[test]
fn a_node_that_has_had_no_room_is_the_last_resort_however_well_it_spreads() {
    let nodes = nodes([(0, 0), (1, 1), (2, 2), (3, 3), (0, 0)]);
    let seat = |at: usize| Seat {
        node: &nodes[at],
        load: 0,
        reluctant: [2, 3].contains(&at),
        is_absent: false,
        is_outgrown: at == 3,
    };
    let newcomers = |candidates: &[Seat]| plan(&[0, 1, 2].map(seat), candidates, size(3)).unwrap().newcomers;
    assert_eq!(newcomers(&[3, 4].map(seat)), [nodes[4].key]);
    assert_eq!(newcomers(&[seat(3)]), [nodes[3].key]);
}

#[test]
fn a_committee_grows_only_to_an_odd_size_and_sheds_its_dead_first() {
    let nodes = nodes((0..6).map(|at| (at, at)));
    assert_eq!(replan(&nodes[..4], &[0; 6], &[0, 1, 2], &[], size(5)), None);
    assert_eq!(replan(&nodes, &[0; 6], &[0, 1, 2], &[], size(7)).unwrap().len(), 5);
    assert_eq!(replan(&nodes, &[0; 6], &[0, 1, 2, 3, 4], &[1, 3], size(3)).unwrap(), [0, 2, 4]);
}

#[test]
fn splitting_to_the_end_leaves_equal_shares_and_four_to_eight_seats_a_node() {
    for (count, members) in [(4, 3), (100, 3), (1200, 5)] {
        let bits = prefix_bits(count, members);
        let (mut all, mut waiting) = (BTreeSet::from([Prefix::default()]), vec![Prefix::default()]);
        while let Some(committee) = waiting.pop() {
            while let Some(half) = next_split(committee, bits, |half| all.contains(half)) {
                all.insert(half);
                waiting.push(half);
            }
        }
        assert!((4 * count..8 * count).contains(&(all.len() * members)));
        let owners: PrefixMap<()> = all.iter().map(|prefix| (*prefix, ())).collect();
        let owner = |id: &NsId| *owners.longest(*id).unwrap().0;
        let shares = (0..1 << bits).map(|at| Prefix::nth(at, bits).ids());
        assert!(shares.clone().all(|ids| owner(ids.start()) == owner(ids.end())));
        assert_eq!(shares.map(|ids| owner(ids.start())).collect::<BTreeSet<_>>(), all);
    }
}

proptest! {
    #[test]
    fn committees_that_start_on_three_nodes_come_to_rest_well_spread(
        shapes in prop::collection::vec((0..8u8, 0..4u8), 3..40),
        count in 1..60usize,
    ) {
        let nodes = nodes(shapes);
        let (mut committees, mut loads) = (vec![vec![0, 1, 2]; count], vec![0; nodes.len()]);
        loads[..3].fill(count as u32);
        let flaws = |members: &[usize]| Flaws::of(members.iter().map(|at| &nodes[*at]), 3, &[]);
        let mut moves = 0;
        loop {
            let before = moves;
            for (salt, members) in (0..).zip(&mut committees) {
                let wishes = Wishes { spread: true, load_gap: Some(3), salt, ..size(3) };
                let Some(new) = replan(&nodes, &loads, members, &[], wishes) else { continue };
                prop_assert!(flaws(&new) <= flaws(members) && BTreeSet::from_iter(&new).len() == 3);
                members.iter().for_each(|at| loads[*at] -= 1);
                new.iter().for_each(|at| loads[*at] += 1);
                (*members, moves) = (new, moves + 1);
            }
            prop_assert!(moves <= 8 * count, "the committees keep moving");
            if moves == before {
                break;
            }
        }
        let operators = nodes.iter().map(|node| node.operator).collect::<BTreeSet<_>>().len();
        prop_assert!(operators < 3 || committees.iter().all(|members| flaws(members).colleagues == 0));
    }
}

#[test]
fn two_members_are_swapped_together_where_neither_swap_gains_alone() {
    let (ams, fra, lon) = (0, 1, 2);
    let nodes = nodes([(0, ams), (1, fra), (2, ams), (0, fra), (1, lon)]);
    let wishes = Wishes { spread: true, ..size(3) };
    assert_eq!(replan(&nodes, &[0; 5], &[0, 1, 2], &[], wishes), Some(vec![4, 3, 2]));
    assert_eq!(replan(&nodes, &[0; 5], &[3, 4, 2], &[], wishes), None);
}

#[test]
fn a_site_is_one_however_it_is_spelt() {
    let mut nodes = nodes((0..4).map(|at| (at, 0)));
    nodes
        .iter_mut()
        .zip(["zürich", " ZÜRICH", "ams", "lon"])
        .for_each(|(node, site)| node.site = site.into());
    let wishes = Wishes { spread: true, ..size(3) };
    assert_eq!(replan(&nodes, &[0; 4], &[0, 1, 2], &[], wishes), Some(vec![3, 1, 2]));
    let wishes = Wishes { sites: &["LON".into()], spread: true, ..size(1) };
    assert_eq!(replan(&nodes, &[0; 4], &[0], &[], wishes), Some(vec![3]));
}
