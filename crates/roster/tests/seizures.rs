//! Searches every small network for moves that seize a committee, and for repairs that the planner misses.

use keelway_format::{NodeInfo, PublicKey};
use keelway_roster::placement::{Seat, Wishes, lower_cap, plan};
use keelway_roster::shares::gainer;
use std::collections::BTreeSet;

const OPERATORS: usize = 4;
const SIZES: [usize; 3] = [3, 5, 7];

/// How many nodes, or seats, each operator has. Its nodes are all alike, so the first ones sit.
type Counts = [usize; OPERATORS];

fn total(counts: &Counts) -> usize {
    counts.iter().sum()
}

fn up_to(most: Counts) -> impl Iterator<Item = Counts> {
    let digits = move |mut code: usize| {
        most.map(|most| {
            let digit = code % (most + 1);
            code /= most + 1;
            digit
        })
    };
    (0..most.iter().map(|most| most + 1).product()).map(digits)
}

fn networks() -> impl Iterator<Item = Counts> {
    up_to([7; OPERATORS]).filter(|counts| counts.is_sorted() && total(counts) <= 11)
}

fn committees(network: Counts) -> impl Iterator<Item = Counts> {
    up_to(network).filter(|seats| SIZES.contains(&total(seats)))
}

fn nodes(counts: Counts) -> Vec<NodeInfo> {
    let node = |operator: usize, at: usize| NodeInfo {
        key: PublicKey([(operator * 16 + at) as u8; 32]),
        disk: Default::default(),
        name: String::new(),
        operator: PublicKey([operator as u8; 32]),
        site: String::new(),
        address: String::new(),
        url: String::new(),
    };
    (0..OPERATORS).flat_map(|operator| (0..counts[operator]).map(move |at| node(operator, at))).collect()
}

fn judge(present: &[NodeInfo], next: &[NodeInfo], asked: usize, usable: &[NodeInfo]) -> Option<PublicKey> {
    let operators = Vec::from_iter(present.iter().map(|node| node.operator));
    gainer(&operators, &Vec::from_iter(next), asked, usable.iter())
}

/// The committees to which moves that need no consent can lead.
fn reach(network: Counts, start: Counts, asked: usize) -> BTreeSet<Counts> {
    let (all, mut reached, mut open) = (nodes(network), BTreeSet::from([start]), vec![start]);
    while let Some(present) = open.pop().map(nodes) {
        let fair = up_to(network).filter(|next| {
            (asked.min(present.len())..=7).contains(&total(next))
                && judge(&present, &nodes(*next), asked, &all).is_none()
        });
        open.extend(fair.filter(|next| reached.insert(*next)));
    }
    reached
}

#[test]
fn a_change_of_size_gives_no_operator_half_of_the_seats_if_nobody_need_have_them() {
    let has_half = |seats: &Counts, at: usize| 2 * seats[at] >= total(seats);
    for (network, asked) in networks().flat_map(|network| SIZES.map(|asked| (network, asked))) {
        if up_to(network)
            .any(|seats| total(&seats) == asked && !(0..OPERATORS).any(|at| has_half(&seats, at)))
        {
            for start in committees(network) {
                for end in reach(network, start, asked) {
                    let gains = (0..OPERATORS).any(|at| has_half(&end, at) && !has_half(&start, at));
                    assert!(
                        !gains,
                        "{start:?} can become {end:?} among {network:?}, if {asked} are asked for"
                    );
                }
            }
        }
    }
}

#[test]
fn no_series_of_moves_takes_a_healthy_committee_past_an_operators_share_or_gives_it_a_majority() {
    for (network, start) in networks().flat_map(|network| committees(network).map(move |one| (network, one)))
    {
        let asked = total(&start);
        let reached = reach(network, start, asked);
        let operators = network.iter().filter(|count| **count > 0).count();
        for (end, at) in reached.iter().flat_map(|end| (0..OPERATORS).map(move |at| (end, at))) {
            let (had, has, size) = (start[at], end[at], total(end));
            let kept =
                if 2 * had > asked { (had * size / asked).max(size / 2 + 1) } else { had * size / asked };
            let share = size.div_ceil(operators).min((size - 1) / 2);
            assert!(has <= kept.max(share), "{start:?} can become {end:?} among {network:?}");
        }
    }
}

/// The members once a leader has carried out all the plans that it can have approved.
fn settle(mut members: Vec<NodeInfo>, size: usize, usable: &[NodeInfo], salt: u64) -> Vec<NodeInfo> {
    let mut caps = Vec::new();
    for _ in 0..100 {
        let seat = |node| {
            let is_dead = !usable.contains(node);
            Seat { node, load: 0, reluctant: is_dead, is_absent: is_dead, is_outgrown: false }
        };
        let free = Vec::from_iter(usable.iter().filter(|node| !members.contains(node)).map(seat));
        let wishes = Wishes { size, salt, caps: &caps, ..Wishes::default() };
        let Some(plan) = plan(&Vec::from_iter(members.iter().map(seat)), &free, wishes) else {
            return members;
        };
        let find = |key: &PublicKey| members.iter().chain(usable).find(|node| node.key == *key).cloned();
        let next = Vec::from_iter(plan.members.iter().filter_map(find));
        match judge(&members, &next, size, usable) {
            None => (members, caps) = (next, Vec::new()),
            Some(operator) => {
                if !lower_cap(
                    &mut caps,
                    operator,
                    next.iter().filter(|node| node.operator == operator).count(),
                ) {
                    return members;
                }
            }
        }
    }
    panic!("the committee keeps moving");
}

#[test]
fn the_planner_finds_whole_members_of_the_asked_size_wherever_some_would_be_approved() {
    for (network, start) in networks().flat_map(|network| committees(network).map(move |one| (network, one)))
    {
        let members = nodes(start);
        let minorities = up_to(start).filter(|dead| 2 * total(dead) < members.len());
        for (salt, (dead, size)) in (0..).zip(minorities.flat_map(|dead| SIZES.map(|size| (dead, size)))) {
            let (mut usable, gone) = (nodes(network), nodes(dead));
            usable.retain(|node| !gone.contains(node));
            let living = |seats: Counts| {
                let mut next = nodes(std::array::from_fn(|at| dead[at] + seats[at]));
                next.retain(|node| !gone.contains(node));
                next
            };
            let mut whole =
                up_to(std::array::from_fn(|at| network[at] - dead[at])).filter(|seats| total(seats) == size);
            if whole.any(|seats| judge(&members, &living(seats), size, &usable).is_none()) {
                let end = settle(members.clone(), size, &usable, salt);
                let is_whole = end.len() == size && end.iter().all(|node| usable.contains(node));
                assert!(is_whole, "{start:?} less {dead:?} finds no {size} among {network:?}");
            }
        }
    }
}
