//! Faults that are not cured. Each script fails, and the README's known issues describe it.

use crate::damage::lose_rows;
use crate::stage::*;
use keelway_format::{Action, encode};
use keelway_protocol::{Answer, Question};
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
#[ignore = "fails: a bare majority cannot know that the member which it has copied from has lost a namespace"]
fn a_bare_majority_with_a_damaged_member_calls_no_namespace_absent() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.kill(B);
        let (lost, user) = (stage.app_under(root()), stage.via(A));
        stage.create(A, &lost)?;
        stage.save(user, lost.ns, &lost.owner, Action::data("the only bid"))?;
        lose_rows(&mut stage, A, |key| key == encode(&(b'n', lost.ns)))?;
        stage.run_for(ms(1_000))?;
        stage.kill(C);
        stage.start(B);
        stage.bid(A, "with B's help")?;
        let user = stage.via(A);
        let answer = stage.ask(user, &lost, Question::Head, ms(10_000))?;
        let is_absent = matches!(answer, Ok(Answer::Head(head)) if head.item.size == 0);
        expect(!is_absent, "the namespace is not called absent")
    });
}
