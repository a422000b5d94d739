//! Faults that are not cured. Each script fails, and the README's known issues describe it.

use crate::stage::*;
use keelway_format::Prefix;
use keelway_protocol::{Access, Command, Question};
use keelway_sim::{Plan, ms};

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
#[ignore = "open: dead-lots-readers-fill-client"]
fn a_burst_for_a_committee_that_has_just_frozen_holds_up_no_write_to_another() {
    holds(|| {
        for queries in [5, 500] {
            let mut stage = Stage::with(Plan::calm(7, &[&[A, B, C], &[D, E, F]]))?;
            let is_first = Prefix::nth(0, 1).covers(stage.app.ns);
            let (dead, user) = (Prefix::nth(is_first.into(), 1), stage.via(G));
            stage.members(dead).into_iter().for_each(|node| stage.freeze(node));
            for _ in 0..queries {
                let (ns, timeout) = (stage.app_under(dead).ns, ms(60_000));
                stage.call(
                    user,
                    Command::Ask { ns, access: Access::Public, question: Question::Policy, timeout },
                );
            }
            stage.run_for(ms(100))?;
            let bid = crate::audience::send_bid(&mut stage, user, "a price");
            let is_saved = stage.run_until(ms(1_000), |world| world.written(bid).is_some())?;
            expect(is_saved, if queries > 5 { "a burst holds up no bid" } else { "a few queries do not" })?;
        }
        Ok(())
    });
}
