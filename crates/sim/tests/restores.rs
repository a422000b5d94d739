//! Random runs of an operator who backs up and restores.

use keelway_marks::without_rule;
use keelway_sim::{Detail, Sweep, run_restores};
use rayon::prelude::*;
use std::ops::Range;

/// `RESTORE_SEEDS=A..B`, or else the first few.
fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("RESTORE_SEEDS") else { return 0..8 };
    let (from, to) = text.split_once("..").expect("RESTORE_SEEDS is a range, such as 0..1000");
    from.parse().expect("a number")..to.parse().expect("a number")
}

#[test]
#[ignore = "fails: these runs confirm their restores, and have yet to be ported to decrees"]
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

/// Any change to the nodes can give a seed another story, so one that comes to pass is not thereby fixed.
#[test]
#[ignore = "fails: these restores stall, or leave a member at odds with its leader, and have not been traced"]
fn the_restores_that_have_no_script_yet_keep_it_too() {
    let seeds = [
        133001895, 133004480, 133006405, 143000054, 143000295, 143000537, 143000860, 143001474, 143001660,
        143002423, 143002486, 143002567, 143002753,
    ];
    let failed =
        Vec::from_iter(seeds.into_iter().filter(|seed| run_restores(*seed, Detail::Nothing).is_err()));
    assert!(failed.is_empty(), "{failed:?}");
}

#[test]
#[ignore = "fails: these runs confirm their restores, and have yet to be ported to decrees"]
fn random_restores_notice_the_loss_of_a_rule() {
    for rule in [
        "raft.confirmed_terms_leap",
        "core.no_catch_up_across_a_leap",
        "core.discarded_parents_spare_children",
    ] {
        let play = |seed| std::panic::catch_unwind(|| run_restores(seed, Detail::Nothing));
        let needs_it = |seed: &u64| {
            !matches!(without_rule(rule, || play(*seed)), Ok(Ok(_))) && matches!(play(*seed), Ok(Ok(_)))
        };
        assert!((0..2_000).into_par_iter().find_any(needs_it).is_some(), "no seed needs {rule}");
    }
}
