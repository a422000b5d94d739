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

#[test]
fn no_fill_goes_below_a_floor_that_was_told() {
    run(320_009_858, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn a_gateway_refunds_only_what_it_has_charged() {
    for seed in [420_067_197, 420_074_971] {
        run(seed, Detail::Nothing).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

#[test]
fn no_client_calls_an_honest_certificate_false() {
    run(420_095_735, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn a_leader_makes_no_batch_behind_an_entry_that_has_no_slot() {
    run(440_019_104, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn a_dormant_seat_rejects_no_committed_batch() {
    run(950_019_215, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn a_storm_takes_only_a_minoritys_data() {
    run(1_100_018_967, Detail::Nothing).unwrap_or_else(|why| panic!("{why}"));
}
