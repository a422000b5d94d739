//! Random runs.

use keelway_sim::{Detail, Sweep, run, run_in_full};

/// The sample is always the first seeds: this many for each core.
const SEEDS_PER_CORE: u64 = 250;

#[test]
fn a_fixed_sample_of_seeds_keeps_every_promise() {
    let seeds = SEEDS_PER_CORE * rayon::current_num_threads().max(4) as u64;
    let sweep = Sweep::run(0..seeds, |seed| run(seed, Detail::Nothing), |_, _| ());
    let failures: Vec<_> = sweep.failures.iter().map(|(seed, why)| format!("seed {seed}: {why}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(sweep.total.faults > 5 * seeds && sweep.total.saved_in_storm > 10 * seeds, "{}", sweep.total);
}

#[test]
fn a_seed_gives_the_same_trace_again_with_every_signature_checked() {
    let [first, again] = [run, run_in_full]
        .map(|run| Vec::from_iter((0..30).map(|seed| run(seed, Detail::Nothing).expect("the seed passes"))));
    assert_eq!(first, again);
    assert_ne!(first[0].trace_hash, first[1].trace_hash);
}
