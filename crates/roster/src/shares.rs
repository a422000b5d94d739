//! What part of a committee's seats one operator may gain without anybody's signature.
//!
//! An operator's **share** is the committee's size over the operators that have a usable node, rounded up.
//!
//! - It may keep its fraction of the seats, or a bare majority if it has a majority, and gain up to its share.
//! - It may pass its share only for want of others: no operator has a usable node left that would have two seats
//!   fewer, or would lose a seat and have fewer.
//! - It may reach half of the seats, or pass half, only within its share, only for want of others, and only if no
//!   operator that has as much could keep it.
//! - A committee that changes to a larger size than was asked for makes its own want, so that does not count. Nor
//!   may anybody reach half by a change to an even size, which nobody can ask for.

use keelway_format::{NodeInfo, PublicKey};
use std::cmp::Ordering;
use std::collections::BTreeMap;

/// One operator's usable nodes.
#[derive(Default)]
struct Usable {
    seated: usize,
    left: usize,
}

/// Half of the seats can stop a committee, and more than half can run it.
fn control(seats: usize, size: usize) -> Ordering {
    (2 * seats).cmp(&size)
}

/// An operator that would gain too much if the members gave way to `next`. `present` has the operator of each.
pub fn gainer<'a>(
    present: &[PublicKey],
    next: &[&NodeInfo],
    asked_size: usize,
    usable: impl Iterator<Item = &'a NodeInfo> + Clone,
) -> Option<PublicKey> {
    let (was, size) = (present.len(), next.len());
    let had = |operator: &PublicKey| present.iter().filter(|one| *one == operator).count();
    next.iter().map(|node| node.operator).find(|operator| {
        let has = next.iter().filter(|node| node.operator == *operator).count();
        let gains_control = control(has, size) > control(had(operator), was);
        let keeps_bare_majority = 2 * has == size + 1;
        let keeps = !gains_control && (keeps_bare_majority || has * was <= had(operator) * size);
        if keeps || (has == 1 && size > 1) {
            return false;
        }
        let mut others = BTreeMap::<PublicKey, Usable>::new();
        for node in usable.clone().filter(|node| node.operator != *operator) {
            let Usable { seated, left } = others.entry(node.operator).or_default();
            *(if next.iter().any(|member| member.key == node.key) { seated } else { left }) += 1;
        }
        let is_within_share = has <= size.div_ceil(others.len() + 1);
        let has_better_claim = |(key, other): (&PublicKey, &Usable)| {
            let is_displaced = other.seated < had(key).min(has) && (size >= was || other.seated == 0);
            other.left > 0 && (other.seated + 2 <= has || is_displaced)
        };
        let is_needed = (size == was || size <= asked_size) && !others.iter().any(has_better_claim);
        let could_keep_control = |(key, other): (&PublicKey, &Usable)| {
            control(had(key), was).min(control(other.seated + other.left, size)) >= control(has, size)
        };
        match gains_control {
            true => {
                !(is_within_share && is_needed)
                    || (size != was && size % 2 == 0)
                    || others.iter().any(could_keep_control)
            }
            false => !(is_within_share || is_needed),
        }
    })
}

/// Whether a shrink to `next` gives each operator just the seats that it had before the committee grew, and has held
/// ever since, and gives none more control than it has now. Both name each member's operator, and `history` goes
/// back from the present members.
pub fn undoes_growth(history: impl Iterator<Item = Vec<PublicKey>>, next: &[PublicKey]) -> bool {
    let seats = |members: &[PublicKey], operator| members.iter().filter(|one| *one == operator).count();
    let power = |members: &[PublicKey], operator| control(seats(members, operator), members.len());
    let mut history = history.peekable();
    history.peek().is_some_and(|present| next.iter().all(|one| power(next, one) <= power(present, one)))
        && history
            .take_while(|members| next.iter().all(|one| seats(next, one) <= seats(members, one)))
            .any(|members| members.len() == next.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is its operator's letter and a digit.
    fn nodes(names: &str) -> Vec<NodeInfo> {
        let node = |name: &str| NodeInfo {
            key: PublicKey(std::array::from_fn(|at| name.as_bytes()[at % 2])),
            operator: PublicKey([name.as_bytes()[0]; 32]),
            disk: Default::default(),
            name: name.into(),
            site: String::new(),
            address: String::new(),
            url: String::new(),
        };
        names.split_whitespace().map(node).collect()
    }

    #[test]
    fn growth_is_undone_only_to_seats_that_were_held_throughout_and_for_no_more_control() {
        let operators = |letters: &str| Vec::from_iter(letters.bytes().map(|letter| PublicKey([letter; 32])));
        for (history, next, expected) in [
            ("aaabc aaa abc", "aaa", true),
            ("aaaabcd aaabc aaa", "aaa", true),
            ("aaabc", "aaa", false),
            ("aaabc aab aaa", "aaa", false),
            ("aaabc aabcd aaabc aaa", "aaa", false),
            ("aabcd aab", "aab", false),
        ] {
            let found = undoes_growth(history.split(' ').map(operators), &operators(next));
            assert_eq!(found, expected, "{history} to {next}");
        }
    }

    #[test]
    fn an_operator_gains_only_its_share_and_a_majority_only_for_want_of_others() {
        // The present members, the next, the usable nodes outside the next, and who gains too much if three are asked for.
        for (present, next, others, expected) in [
            ("a1 b1 c1", "a1 b1 d1", "c1 a2", None),
            ("a1 b1 c1", "a1 a2 b1", "c1", Some('a')),
            ("a1 b1 c1", "a1 a2 b1", "a3", None),
            ("a1 b1 c1", "a1 a2 a3", "b1", Some('a')),
            ("a1 b1 c1", "a1 a2 b1", "b2", None),
            ("a1 b1 b2", "a1 a2 b1", "b2", Some('a')),
            ("a1 a2 b1", "a1 a3 b1", "c1", None),
            ("a1 a2 b1", "a1 a2 a3", "b1", Some('a')),
            ("a1 a2 a3", "a4 a5 a6", "a1", None),
            ("a1", "a1 b1 b2", "", None),
            ("a1 b1 c1", "a1 a2 b1 b2 c1", "a3 c2", None),
            ("a1 b1 c1", "a1 a2 a3 b1 c1", "", Some('a')),
            ("a1 a2 b1 c1 d1", "a1 a2 b1", "c1 d1", Some('a')),
            ("a1 b1 c1 d1 e1", "a1 a2 b1 c1 d1", "e1", Some('a')),
            ("a1 a2 b1 b2 c1 d1 e1", "a1 a2 a3 b1 b2 c1 d1", "", None),
            ("a1 b1 c1", "a1", "b1 c1", Some('a')),
            ("a1 b1 b2", "a1 a2 a3 b1 b2", "", Some('a')),
            ("a1 a2 a3 b1 b2", "a1 a2 a3", "b1 b2", Some('a')),
            ("a1 a2 a3 b1 b2", "a1 a2 b1", "b2 c1 d1", None),
            ("a1 a2 a3 b1 b2", "a1 a2 a3 a4 b1", "", None),
            ("a1 a2 b1", "a1 a2 a3 a4 b1", "", Some('a')),
            ("a1 b1 c1", "a1 a2 b1 c1", "", Some('a')),
            ("a1 b1 b2 b3", "a1 a2 b1 b2", "b3", Some('a')),
        ] {
            let (present, next, others) = (nodes(present), nodes(next), nodes(others));
            let operators = Vec::from_iter(present.iter().map(|node| node.operator));
            let found = gainer(&operators, &Vec::from_iter(&next), 3, next.iter().chain(&others));
            assert_eq!(found.map(|key| char::from(key.0[0])), expected, "{present:?} to {next:?}");
        }
    }
}
