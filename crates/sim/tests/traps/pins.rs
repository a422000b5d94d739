//! An operator's move is pinned, whoever finishes it.

use crate::stage::*;
use keelway_core::Command;
use keelway_sim::{World, ms};

#[test]
fn a_move_whose_leader_changes_is_pinned_if_it_begins_at_all() {
    const PINNED: &str = "a move that has begun is pinned";
    holds(|| {
        [0, 20, 500, 5_000].into_iter().try_for_each(|after_ms| {
            let mut stage = Stage::new()?;
            stage.kill(C);
            stage.restart_with_clocks(0)?;
            stage.kill(C);
            stage.run_for(ms(500))?;
            let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
            expect(stage.command(A, Command::Move { committee: root(), nodes }), "the move is taken")?;
            stage.run_for(ms(after_ms))?;
            stage.restart(A);
            stage.run_for(ms(10_000))?;
            let (seat, d) = (stage.replica(B, root()).expect("B sits"), stage.key_of(D));
            expect(seat.aim.contains(&d) == seat.pinned && (seat.pinned || after_ms < 5_000), PINNED)?;
            stage.end()
        })
    });
}

#[test]
fn a_move_back_is_shown_as_pinned_only_once_it_outlasts_its_leader() {
    const OFF: &str = "the move stays called off";
    needs("core.coming_aims_show_no_pin", OFF, || {
        let mut stage = Stage::new()?;
        let [there, back] = [[A, B, D], [A, B, C]].map(|nodes| nodes.map(|node| stage.key_of(node)).to_vec());
        let order = |nodes: &Vec<_>| Command::Move { committee: root(), nodes: nodes.clone() };
        let shows = |world: &World, node: usize, nodes: &Vec<_>| {
            world.replica(node, root()).is_some_and(|seat| seat.pinned && seat.aim == *nodes)
        };
        stage.kill(D);
        expect(stage.command(A, order(&there)), "the move is taken")?;
        stage.demand("the move begins", |world| shows(world, B, &there))?;
        stage.run_for(ms(100))?;
        expect(stage.command(A, order(&back)), "the move back is taken")?;
        stage.demand("the leader says that it is done", |world| shows(world, A, &back))?;
        stage.restart(A);
        stage.start(D);
        stage.run_for(ms(10_000))?;
        expect(stage.members(root()) == [A, B, C] && shows(&stage, B, &back), OFF)?;
        stage.end()
    });
}
