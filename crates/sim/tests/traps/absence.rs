//! What a node holds in memory for a member that is away.

use crate::stage::*;
use keelway_format::{Action, Prefix};
use keelway_sim::{Plan, ms};

const BOUND_BYTES: usize = 40 << 10;

#[test]
fn all_of_a_nodes_committees_together_keep_one_bound_for_an_absent_member() {
    needs("core.backlog_has_one_bound", "within the bound", || {
        let mut plan = Plan::calm(3, &[&[A, B, C][..]; 4]);
        plan.tuning.log_window_bytes = BOUND_BYTES;
        let mut stage = Stage::with(plan)?;
        let mut apps = Vec::from_iter((1..4).map(|nth| stage.app_under(Prefix::nth(nth, 2))));
        apps.iter().try_for_each(|app| stage.create(A, app).map(drop))?;
        stage.kill(C);
        let user = stage.via(A);
        stage.bid(A, "the quiet committee's only write")?;
        for app in apps.iter().cycle().take(60) {
            stage.save(user, app.ns, &app.owner, Action::data(vec![0; 4 << 10]))?;
        }
        stage.run_for(ms(500))?;
        for node in [A, B] {
            let kept = stage.status(node).map_or(0, |status| status.backlog_bytes) as usize;
            expect((BOUND_BYTES / 2..=BOUND_BYTES).contains(&kept), "the backlog is within the bound")?;
        }
        stage.start(C);
        stage.run_for(ms(5_000))?;
        let kept = stage.status(A).map(|status| status.backlog_bytes);
        expect(kept.is_some_and(|kept| kept < 4 << 10), "it is let go once the member has caught up")?;
        apps.push(stage.app.clone());
        stage.judge(&apps).map(drop)
    });
}
