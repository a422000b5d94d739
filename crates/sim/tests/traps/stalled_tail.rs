//! A committee without a majority must not keep its node from freeing space.

use crate::stage::*;
use keelway_format::{Action, Change, Prefix};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Plan, ms};

#[test]
fn a_stalled_committee_pins_no_segment_and_loses_no_entry() {
    needs("core.stalled_tails_move", "A frees as much as B", || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C], &[A, D, E]]))?;
        let stalled = stage.app_under(Prefix::nth(1, 1));
        stage.make_leader(Prefix::nth(1, 1), A)?;
        stage.create(A, &stalled)?;
        stage.tell("A takes a write that it cannot commit");
        [D, E].into_iter().for_each(|node| stage.hold(node, keelway_core::Lane::Journal));
        let user = stage.via(A);
        let open = stage.send(user, Draft::data(stalled.ns, &stalled.owner, "open"), ms(60_000));
        stage.run_for(ms(20))?;
        [D, E].into_iter().for_each(|node| stage.kill(node));

        let (user, mut floor) = (stage.via(B), 0);
        for _ in 0..100 {
            floor = stage.world.save(user, stage.app.ns, &stage.bidder, Action::data(vec![7; 20_000]))?;
        }
        stage.change(Change::Trim { floor })?;
        stage.run_for(ms(15_000))?;
        let [on_a, on_b] = [A, B].map(|node| stage.hosts[node].memory.used_bytes());
        expect(on_a < on_b + 300_000, "A frees as much as B")?;

        stage.tell("A restarts from the copy, and D needs A's log");
        let before = stage.replica(A, Prefix::nth(1, 1)).map(|replica| replica.last_index);
        stage.restart(A);
        expect(
            stage.replica(A, Prefix::nth(1, 1)).map(|replica| replica.last_index) == before,
            "A has its log",
        )?;
        stage.release(D);
        stage.start(D);
        expect(stage.await_outcome(open)? == Outcome::Saved(2), "the open write is saved")?;
        stage.world.judge(&[stage.app, stalled]).map(drop)
    });
}
