//! A member catches up with a log that is faster than the rate of catch-up.

use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Action, Change};
use keelway_protocol::Read;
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

#[test]
fn a_members_own_readers_do_not_keep_it_catching_up() {
    const RESTS: &str = "B is back in the log, and the committee rests";
    needs("core.members_serve_once_back_in_the_log", RESTS, || {
        let mut plan = plan().near(B, [D]);
        // The next offer comes before B finds that it lags, which would keep the gateway away for a while.
        (plan.tuning.log_window_bytes, plan.tuning.member_lag) = (0, ms(500));
        let mut stage = Stage::with(plan)?;
        let (reader, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner).follow());
        stage.call(reader, keelway_protocol::Command::Read(read));
        stage.run_for(ms(500))?;
        stage.kill(B);
        stage.bid(A, "B misses this")?;
        stage.tell("each of B's catch-ups takes long enough for D to turn to another member");
        stage.slow_down(B, A, ms(15));
        stage.start(B);
        stage.demand("B catches up", |world| world.replica(B, root()).is_some_and(|one| one.catching_up))?;
        stage.bid(A, "and this comes after its offer")?;
        stage.run_for(ms(10_000))?;
        let applied = |stage: &Stage, node| stage.replica(node, root()).map(|replica| replica.applied);
        let level = applied(&stage, B);
        stage.run_for(ms(2_000))?;
        expect(applied(&stage, A) == level, RESTS)?;
        stage.end()
    });
}

#[test]
fn a_distant_member_catches_up_with_a_namespace_that_is_trimmed_steadily() {
    needs("core.trims_wait_for_copies", "C catches up", || {
        let mut plan = keelway_sim::Plan { segment_bytes: 2 << 10, ..plan() };
        plan.tuning.log_window_bytes = 100_000;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        let last = (0..6_000).try_fold(0, |_, _| stage.bid(A, "a bid"))?;
        stage.change(Change::Trim { floor: last - 1_000 })?;
        stage.run_for(ms(6_000))?;
        [(A, C), (C, A), (B, C), (C, B)]
            .into_iter()
            .for_each(|(from, to)| stage.slow_down(from, to, ms(150)));
        let applied = |stage: &Stage, node| stage.replica(node, root()).map(|replica| replica.applied);
        let mut missed = None;
        stage.start(C);
        for floor in last - 1_000..=last - 850 {
            stage.change(Change::Trim { floor })?;
            stage.run_for(ms(200))?;
            missed = if floor == last - 860 { applied(&stage, A) } else { missed };
        }
        expect(missed <= applied(&stage, C), "C catches up")?;
        stage.run_for(ms(8_000))?;
        expect(crate::catching_up::floor(&stage, A) == last - 850, "A has carried out every trim")?;
        stage.end()
    });
}
