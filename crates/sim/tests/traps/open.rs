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
