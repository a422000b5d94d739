//! Faults that are not cured. Each script fails, and the README's known issues describe it.

use crate::stage::*;
use keelway_sim::ms;

#[test]
#[ignore = "fails: members that all boot with fast clocks cannot tell that from a long outage"]
fn clocks_that_are_all_fast_at_boot_take_no_log_time_ahead() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.restart_with_clocks(86_400_000)?;
        stage.try_bid(A, "while the clocks are a day ahead")?;
        stage.restart_with_clocks(0)?;
        stage.run_for(ms(5_000))?;
        let log_times =
            stage.status(A).into_iter().flat_map(|status| status.replicas).map(|one| one.log_time_ms);
        expect(log_times.max() <= Some(stage.time().0 + 1_000), "log time is not ahead")
    });
}

#[test]
#[ignore = "fails: a leader's first long stall looks like a freeze, which must be answered in 400 ms"]
fn a_leader_that_overload_stalls_once_is_kept() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.bid(A, "before")?;
        let term = stage.term(A);
        stage.freeze(A);
        stage.run_for(ms(600))?;
        stage.thaw(A);
        stage.bid(D, "afterwards")?;
        expect(stage.term(B) == term, "the term stays")
    });
}
