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
