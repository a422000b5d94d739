//! Random runs of an operator who backs up and restores.

use keelway_sim::{Detail, Sweep, run_restores};
use std::ops::Range;

/// `RESTORE_SEEDS=A..B`, or else the first few.
fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("RESTORE_SEEDS") else { return 0..8 };
    let (from, to) = text.split_once("..").expect("RESTORE_SEEDS is a range, such as 0..1000");
    from.parse().expect("a number")..to.parse().expect("a number")
}

#[test]
#[ignore = "fails: nodes do not take decrees yet"]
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
