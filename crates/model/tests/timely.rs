//! Readings that are taken on a bid's way let no late bid in, unless most hosts are paused.

use keelway_model::search;
use keelway_model::timely::{NO_LATE_BID, Timely};

fn breaks(members: u8, paused: u8, readings_name_their_bundle: bool) -> bool {
    let search = search(Timely { members, paused, readings_name_their_bundle }, &[NO_LATE_BID], 1);
    println!("{paused} of {members} are paused: {search:?}");
    search.counterexample.is_some()
}

#[test]
fn a_paused_minority_lets_no_late_bid_in() {
    assert!(!breaks(3, 1, true) && !breaks(5, 2, true));
}

#[test]
fn a_reading_must_name_its_bundle() {
    assert!(breaks(3, 1, false) && breaks(5, 2, false));
}

#[test]
fn a_paused_majority_does_let_one_in() {
    assert!(breaks(3, 2, true) && breaks(5, 3, true));
}
