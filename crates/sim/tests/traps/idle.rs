//! What an idle committee knows of itself.

use crate::stage::*;
use keelway_sim::ms;

#[test]
fn an_idle_leader_that_has_lost_its_majority_steps_down() {
    needs_beside(
        "raft.failed_dials_keep_the_backoff",
        "core.unanswered_leader_checks_its_quorum",
        "it no longer leads",
        || {
            let mut stage = Stage::new()?;
            stage.run_for(ms(30_000))?;
            expect(stage.leader(root()) == Some(A), "A leads")?;
            stage.kill(B);
            stage.kill(C);
            stage.run_for(ms(30_000))?;
            expect(stage.leader(root()).is_none(), "it no longer leads")?;
            stage.end()
        },
    );
}

#[test]
fn a_node_that_leads_nothing_reports_its_own_wrong_clock() {
    needs("core.wrong_clocks_report_themselves", "it reports itself", || {
        let mut stage = Stage::new()?;
        for node in [B, D] {
            stage.hosts[node].clock_ms = 3_600_000;
            stage.restart(node);
            stage.run_for(ms(25_000))?;
            let blames_itself = |one: usize| {
                let faults = stage.status(one).map(|status| status.clock_faults).unwrap_or_default();
                faults.iter().any(|fault| fault.node() == Some(stage.key_of(one)))
            };
            expect(blames_itself(node), "it reports itself")?;
            expect(stage.nodes().all(|one| one == node || !blames_itself(one)), "no other node does")?;
            stage.hosts[node].clock_ms = 0;
            stage.restart(node);
            stage.run_for(ms(40_000))?;
        }
        stage.end()
    });
}
