//! What a lost history leaves outside a committee's log.

use super::*;
use keelway_format::{Change, Retention};

#[test]
fn a_member_that_is_killed_as_it_forgets_keeps_no_lost_floor() {
    const READABLE: &str = "every saved entry can be read";
    needs("core.floors_go_with_their_namespace", READABLE, || {
        let mut stage = staged(two_committees(7), right())?;
        let (backups, app) = (stage.backups(&[A])?, stage.app.clone());
        stage.change(Change::SetRetention(Retention { max_age_ms: Some(1_000), max_bytes: None }))?;
        (0..10).try_for_each(|_| stage.bid(A, "lost").map(drop))?;
        stage.run_for(ms(20_000))?;
        stage.lose(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        (0..30).try_for_each(|_| stage.bid(G, "saved").map(drop))?;
        stage.start(B);
        stage.demand("B forgets the auction", |world| world.held(B, app.ns).0 == 0)?;
        stage.checkpoint(B);
        stage.restart(B);
        stage.move_to(left(), &[B, F, G])?;
        stage.run_for(ms(10_000))?;
        stage.make_leader(left(), B)?;
        let user = stage.via(B);
        expect(stage.floor(user, &app).is_ok_and(|floor| floor == 1), READABLE)
    });
}
