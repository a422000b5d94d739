//! A member catches up with a log that is faster than the rate of catch-up.

use crate::stage::*;
use keelway_core::Command;
use keelway_format::Action;
use keelway_sim::ms;

#[test]
fn a_move_ends_under_a_log_that_is_faster_than_catch_up() {
    needs("core.later_rounds_go_faster", "the move ends", || {
        let mut plan = plan();
        (plan.tuning.catch_up_bytes, plan.tuning.catch_up_bytes_per_s) = (10_000, 100_000);
        plan.tuning.log_window_bytes = 50_000;
        let mut stage = Stage::with(plan)?;
        let (user, nodes) = (stage.via(A), [A, B, D].map(|node| stage.key_of(node)).to_vec());
        stage.tell("the log takes about 200,000 bytes a second throughout");
        for turn in 0..1_000 {
            if turn == 20 {
                stage.command(A, Command::Move { committee: root(), nodes: nodes.clone() });
            }
            stage.world.save(user, stage.app.ns, &stage.bidder, Action::data(vec![7; 5_000]))?;
            stage.run_for(ms(20))?;
        }
        expect(stage.replica(C, root()).is_none(), "the move ends")?;
        stage.end()
    });
}
