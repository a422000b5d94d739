//! What an idle committee knows of itself.

use crate::stage::*;
use keelway_sim::ms;

#[test]
fn an_idle_leader_that_has_lost_its_majority_steps_down() {
    needs("core.unanswered_leader_checks_its_quorum", "it no longer leads", || {
        let mut stage = Stage::new()?;
        stage.run_for(ms(30_000))?;
        expect(stage.leader(root()) == Some(A), "A leads")?;
        stage.kill(B);
        stage.kill(C);
        stage.run_for(ms(30_000))?;
        expect(stage.leader(root()).is_none(), "it no longer leads")?;
        stage.end()
    });
}
