//! Within the quick bounds every promise holds, every rule is needed for one, and every limit is real.

use std::collections::BTreeSet;

use keelway_model::network::checks::{LIMITS, NEEDS, WALKS};
use keelway_model::network::{Bounds, PROMISES, walk};
use keelway_model::search;

fn bounds(text: &str) -> Bounds {
    text.parse().unwrap()
}

/// Searches, prints what was found, and says whether a promise broke.
fn breaks(name: &str, bounds: Bounds) -> bool {
    let search = search(bounds, PROMISES, 1);
    println!("{name}: {} states, {:?}", search.states, search.counterexample);
    search.counterexample.is_some()
}

#[test]
fn every_promise_holds() {
    let texts = NEEDS.iter().map(|(_, text)| *text).chain(LIMITS.iter().map(|(_, text)| *text));
    let broken = BTreeSet::from_iter(texts).into_iter().filter(|text| breaks(text, bounds(text)));
    assert_eq!(Vec::from_iter(broken), [""; 0]);
}

#[test]
fn every_rule_is_needed() {
    let unneeded = NEEDS.iter().filter(|(rule, text)| {
        let mut bounds = bounds(text);
        bounds.without = Some(*rule);
        !breaks(&format!("without {rule:?}"), bounds)
    });
    assert_eq!(Vec::from_iter(unneeded.map(|(rule, _)| *rule)), []);
}

#[test]
fn every_limit_is_real() {
    for (limit, text) in LIMITS {
        let mut bounds = bounds(text);
        bounds.shows = Some(*limit);
        assert!(breaks(&format!("showing {limit:?}"), bounds), "{limit:?}");
    }
}

#[test]
fn every_promise_holds_on_random_walks_in_wide_bounds() {
    for text in WALKS {
        let bounds = bounds(&format!("{text} stepwise=1"));
        (0..100).for_each(|seed| assert_eq!(walk(&bounds, seed), None, "{text}, seed {seed}"));
    }
}
