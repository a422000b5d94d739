//! Random losses of disks, and the recoveries from them.

use keelway_marks::without_rule;
use keelway_sim::{Detail, Sweep, run_restores};
use rayon::prelude::*;
use std::ops::Range;

/// `RESTORE_SEEDS=A..B`, or else the first few.
fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("RESTORE_SEEDS") else { return 0..24 };
    let (from, to) = text.split_once("..").expect("RESTORE_SEEDS is a range, such as 0..1000");
    from.parse().expect("a number")..to.parse().expect("a number")
}

#[test]
fn restores_that_have_failed_pass() {
    for seed in [
        835,
        1_115,
        711_289,
        720_877,
        721_336,
        480_021_214,
        440_082_379,
        420_055_620,
        420_076_287,
        420_041_448,
        420_004_413,
        420_005_026,
        420_008_035,
        420_014_614,
        420_026_300,
        420_037_116,
        450_013_346,
        450_036_919,
        133_001_895,
        133_004_480,
        133_006_405,
        143_000_054,
        143_000_295,
        143_000_537,
        143_000_860,
        143_001_474,
        143_001_660,
        143_002_423,
        143_002_486,
        143_002_567,
        143_002_753,
        1_330_000_011,
    ] {
        run_restores(seed, Detail::Nothing).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

#[test]
fn a_sample_of_restores_keeps_what_the_manual_says() {
    let sweep = Sweep::run(seeds(), |seed| run_restores(seed, Detail::Nothing), |_, _| ());
    let failures: Vec<_> = sweep.failures.iter().map(|(seed, why)| format!("seed {seed}: {why}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(
        sweep.total.faults >= seeds().end - seeds().start && sweep.total.entries_read > 0,
        "{}",
        sweep.total
    );
}

#[test]
fn random_restores_notice_the_loss_of_a_rule() {
    for rule in [
        "raft.copies_make_no_quorum",
        "raft.cold_quorums_need_a_clearance",
        "recover.plans_hear_every_node",
        "recover.retired_nodes_are_awaited",
        "core.commits_outlast_checkpoints",
        "core.decrees_spread",
        "core.seats_wait_for_clearing",
        "recovered-namespaces-freeze",
    ] {
        let play = |seed| std::panic::catch_unwind(|| run_restores(seed, Detail::Nothing));
        let needs_it = |seed: &u64| {
            !matches!(without_rule(rule, || play(*seed)), Ok(Ok(_))) && matches!(play(*seed), Ok(Ok(_)))
        };
        assert!((0..500).into_par_iter().find_any(needs_it).is_some(), "no seed needs {rule}");
    }
}

#[test]
fn a_follower_that_starts_at_a_floor_hears_of_a_recovery() {
    run_restores(510_005_899, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn no_member_drops_what_readers_get_after_a_recovery() {
    run_restores(440_018_880, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn a_plan_replaces_a_moved_committee_whose_members_all_return_from_before_the_move() {
    run_restores(710_011_457, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn no_client_calls_an_honest_node_a_liar_after_a_recovery() {
    run_restores(1_110_005_427, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}
