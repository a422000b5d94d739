//! How many of a committee's seats one operator may gain without anybody's signature.
//!
//! An operator's even share is the committee's size over the operators that have a usable node, rounded up.
//!
//! - It may keep what it has, and gain up to its share.
//! - It may pass its share only if no other operator has a usable node left for the seat, and never for a majority.
//! - It may gain a majority only within its share, and only if no other operator has a usable node left.

use keelway_format::{NodeInfo, PublicKey};
use std::collections::BTreeSet;

/// An operator that would gain too much if the members `present` gave way to `next`.
pub fn gainer<'a>(
    present: &[&NodeInfo],
    next: &[&NodeInfo],
    usable: impl Iterator<Item = &'a NodeInfo> + Clone,
) -> Option<PublicKey> {
    next.iter().map(|node| node.operator).find(|operator| {
        let seats = |members: &[&NodeInfo]| members.iter().filter(|node| node.operator == *operator).count();
        let (had, has) = (seats(present), seats(next));
        let gains_majority = 2 * has > next.len() && 2 * had <= present.len();
        if has <= had.max(1) && !gains_majority {
            return false;
        }
        let operators: BTreeSet<PublicKey> =
            usable.clone().map(|node| node.operator).chain(next.iter().map(|node| node.operator)).collect();
        let is_within_share = has <= next.len().div_ceil(operators.len());
        let is_seated = |node: &NodeInfo| next.iter().any(|member| member.key == node.key);
        let is_needed = usable.clone().all(|node| node.operator == *operator || is_seated(node));
        if gains_majority {
            !(is_within_share && is_needed)
        } else {
            !(is_within_share || (is_needed && 2 * has <= next.len()))
        }
    })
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
    fn an_operator_gains_only_its_share_and_a_majority_only_for_want_of_others() {
        // The present members, the next, the usable nodes outside the next, and who gains too much.
        for (present, next, others, expected) in [
            ("a1 b1 c1", "a1 b1 d1", "c1 a2", None),
            ("a1 b1 c1", "a1 a2 b1", "c1", Some('a')),
            ("a1 b1 c1", "a1 a2 b1", "a3", None),
            ("a1 b1 c1", "a1 a2 a3", "b1", Some('a')),
            ("a1 b1 c1", "a1 a2 b1", "b2", Some('a')),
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
        ] {
            let (present, next, others) = (nodes(present), nodes(next), nodes(others));
            let found = gainer(&Vec::from_iter(&present), &Vec::from_iter(&next), next.iter().chain(&others));
            assert_eq!(found.map(|key| char::from(key.0[0])), expected, "{present:?} to {next:?}");
        }
    }
}
