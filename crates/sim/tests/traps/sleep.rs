//! Which namespaces stay in memory, and for how long.

use crate::stage::*;
use keelway_sim::ms;

fn awake(stage: &Stage) -> usize {
    [A, B, C].iter().filter_map(|node| stage.status(*node)).map(|status| status.namespaces_awake).sum()
}

#[test]
fn a_namespace_that_is_written_every_few_seconds_stays_awake_until_that_ends() {
    needs("core.lively_namespaces_stay", "it stays awake", || {
        let mut stage = Stage::new()?;
        for _ in 0..3 {
            stage.bid(A, "now and then")?;
            stage.run_for(ms(4_000))?;
        }
        expect(awake(&stage) == 3, "it stays awake on every member")?;
        stage.run_for(ms(15_000))?;
        expect(awake(&stage) == 0, "it sleeps")?;
        stage.run_for(ms(30_000))?;
        stage.bid(A, "once")?;
        stage.run_for(ms(4_000))?;
        expect(awake(&stage) == 0, "one write after a long time does not keep it awake")?;
        stage.end()
    });
}
