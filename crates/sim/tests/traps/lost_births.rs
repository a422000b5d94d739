//! Births of a history that a restore has lost, and the children that take their place.

use crate::lost_twice::{back_up, keeps_the_bid, restore, undo};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Handover, decode};
use keelway_sim::{Failure, ms};

/// Undoes `lose` and the carve-out that follows it. Returns the chain that G was told of the child.
fn undo_a_birth(
    stage: &mut Stage,
    lose: impl FnOnce(&mut Stage) -> Verdict,
) -> Result<Vec<Handover>, Failure> {
    let (child, mut chain) = (stage.child(), Vec::new());
    undo(stage, |stage| {
        lose(stage)?;
        stage.carve(root(), child)?;
        stage.take_letters();
        stage.bid(G, "lost")?;
        let told = stage.take_letters().into_iter().filter(|one| one.kind == "Chain" && one.to == G);
        chain = decode(&told.max_by_key(|one| one.body.len()).expect("G is told").body).expect("a chain");
        Ok(())
    })?;
    Ok(chain)
}

#[test]
fn a_newcomer_that_an_undone_move_had_seated_too_hands_no_namespace_to_a_lost_child() {
    for is_rebooted in [false, true] {
        needs("core.undone_moves_seat_nobody", "the saved bid is kept", || {
            let mut stage = Stage::new()?;
            let chain = undo_a_birth(&mut stage, |stage| stage.move_to(root(), &[A, B, D]))?;
            stage.say(G, D, "Chain", &chain);
            stage.run_for(ms(6_000))?;
            stage.move_to(root(), &[A, C, D])?;
            if is_rebooted {
                stage.cut_power(D);
                stage.start(D);
            }
            stage.make_leader(root(), D)?;
            keeps_the_bid(&mut stage)
        });
    }
}

#[test]
fn a_lost_birth_does_not_pass_for_that_of_a_namesake_with_other_members() {
    needs("core.lost_births_do_not_pass_for_namesakes", "lying", || {
        let mut stage = Stage::new()?;
        let (child, chain) = (stage.child(), undo_a_birth(&mut stage, |_| Ok(()))?);
        stage.move_to(root(), &[A, B, D])?;
        stage.make_leader(root(), A)?;
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("B bears the child", |world| world.replica(B, child).is_some())?;
        stage.say(G, B, "Chain", &chain);
        stage.run_for(ms(5_000))?;
        stage.tell("every certificate now needs D, which the lost birth does not name");
        stage.cut_power(A);
        expect(stage.bid(B, "on the namesake")? == 4, "the saved bid is kept")
    });
}

#[test]
fn a_member_that_has_discarded_a_lost_child_sits_on_it_when_it_is_born_again() {
    const SEATED: &str = "C holds the child";
    needs("core.abandoned_seats_are_free", SEATED, || {
        let mut stage = Stage::new()?;
        let (child, earlier) = (stage.child(), back_up(&mut stage)?);
        restore(&mut stage, &[A, B, C], &earlier);
        stage.make_leader(root(), A)?;
        stage.carve(root(), child)?;
        stage.make_leader(child, A)?;
        stage.run_for(ms(6_000))?;
        stage.tell("C discards the parent and the child, and has copied neither when the others are lost");
        [B, C].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        [B, C].into_iter().for_each(|node| stage.start(node));
        stage.command(A, Command::Transfer { committee: root(), to: None });
        stage.demand("C is admitted", |world| world.replica(C, child).is_some())?;
        stage.run_for(ms(200))?;
        restore(&mut stage, &[A, B], &earlier);
        stage.command(C, Command::ConfirmRestore);
        stage.run_for(ms(15_000))?;
        if stage.leader(child).is_none() {
            stage.carve(root(), child)?;
        }
        stage.bid(A, "on the child")?;
        let is_seated =
            stage.run_until(ms(30_000), |world| world.replica(C, child).is_some_and(|c| c.applied > 0))?;
        expect(is_seated, SEATED)
    });
}

#[test]
#[ignore = "fails: the leader cannot learn its own charter, and so certifies no birth"]
fn a_leader_that_came_back_from_an_undone_move_bears_a_child() {
    holds(|| {
        let mut stage = Stage::new()?;
        let lost = undo(&mut stage, |stage| {
            stage.move_to(root(), &[A, B, D])?;
            stage.bid(G, "lost").map(drop)
        })?;
        stage.move_to(root(), &[A, C, E])?;
        stage.move_to(root(), &[A, C, G])?;
        stage.make_leader(root(), A)?;
        stage.restore(G, &lost[G]);
        stage.start(G);
        stage.demand("G rejoins", |world| world.replica(G, root()).is_some_and(|g| !g.gated))?;
        stage.make_leader(root(), G)?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.bid(A, "on the child").map(drop)
    });
}
