//! What a plan must find out about committees that were changing when their disks were lost.

use super::*;
use keelway_core::Command as Order;

fn begin_move(stage: &mut Stage, nodes: [usize; 3]) -> Verdict {
    let nodes = nodes.map(|node| stage.key_of(node)).to_vec();
    stage.insist("a move", |world| {
        world.command_leader(left(), Order::Move { committee: left(), nodes: nodes.clone() })
    })
}

#[test]
fn a_learner_that_still_follows_a_former_leader_bars_no_plan() {
    needs_beside(
        "raft.failed_dials_keep_the_backoff",
        "core.surveyed_followers_ask_their_leader",
        "needs no recovery",
        || {
            let mut stage = staged(two_committees(8), left())?;
            stage.make_leader(left(), A)?;
            stage.lose(&[H])?;
            begin_move(&mut stage, [A, G, H])?;
            stage.demand("G follows", |world| world.replica(G, left()).is_some_and(|one| one.applied > 0))?;
            stage.run_for(ms(1_000))?;
            stage.cut(&[A, G], &[B, C]);
            let leads = |world: &World, node| world.replica(node, left()).is_some_and(|one| one.leads);
            stage.demand("another leader", |world| leads(world, B) || leads(world, C))?;
            stage.lose_waiting();
            stage.mend();
            stage.cut(&[G], &[B, C]);
            stage.demand("A steps down, and G is not told", |world| !leads(world, A))?;
            stage.renew(&[B, C])?;
            stage.lose_waiting();
            stage.mend();
            stage.settle()?;
            stage.recover().map(drop)
        },
    );
}

#[test]
fn a_committee_is_lost_with_most_incoming_members_of_a_move_that_it_never_certified() {
    needs("recover.uncertified_moves_count", "nothing to recover", || {
        let mut stage = staged(two_committees(9), right())?;
        stage.make_leader(left(), A)?;
        begin_move(&mut stage, [G, H, I])?;
        stage
            .demand("a joint log", |world| world.replica(A, left()).is_some_and(|one| one.generation > 0))?;
        stage.lose(&[G, H])?;
        stage.settle()?;
        let plan = stage.recover()?;
        expect(plan.plan.decree().lost.contains(&stage.key_of(G)), "a silent newcomer is named lost")?;
        stage.reopen(D, 1)?;
        stage.expect_log(D, &stage.app.clone(), &["first"])
    });
}
