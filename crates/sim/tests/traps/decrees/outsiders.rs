//! What another committee's decree does to the outsiders of the roster's.

use super::*;
use crate::cold_starts::{REVIVED, awaited, cut_power, has_moved, images, put_back, stay_down, try_move};
use keelway_core::Awaited;

#[test]
fn the_rosters_cold_start_does_not_wait_for_lost_nodes() {
    needs("core.lost_nodes_are_no_outsiders", STUCK, || {
        let mut stage = staged(two_committees(6), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.judge_afresh();
        stage.reopen(D, 1)?;
        cut_power(&mut stage, &[D, E, F]);
        stage.bid(D, "after the cut").map(drop)
    });
}

#[test]
fn a_move_tells_half_of_the_outsiders_that_a_decree_has_left() {
    needs("core.lists_after_decrees_are_told", REVIVED, || {
        let mut stage = staged(Plan { latecomers: vec![I], ..two_committees(8) }, right())?;
        stage.lose(&[A, B])?;
        stage.recover()?;
        [A, B].into_iter().for_each(|node| stage.start(node));
        let images = images(&mut stage)?;
        stage.tell("A, B and C are most of the outsiders from before the decree, but only C is one still");
        stage.isolate(&[G, H]);
        try_move(&mut stage, right(), &[A, B, C])?;
        if !has_moved(&stage, right()) {
            let mut among = vec![stage.key_of(G), stage.key_of(H)];
            among.sort();
            return expect(
                awaited(&stage, right()) == Some(Awaited::Keepers { among }),
                "the status says why",
            );
        }
        stage.isolate_instead(&[A, B, C]);
        put_back(&mut stage, &[D, E, F], &images);
        stay_down(&mut stage, &[D, E, F])
    });
}

#[test]
fn lost_nodes_that_are_seated_again_count_again() {
    needs("core.returned_nodes_are_outsiders", REVIVED, || {
        let mut stage = staged(Plan { latecomers: vec![G], ..two_committees(6) }, right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        stage.move_to(left(), &[A, B, C])?;
        let images = images(&mut stage)?;
        stage.move_to(right(), &[A, B, C])?;
        stage.isolate(&[A, B, C]);
        put_back(&mut stage, &[D, E, F], &images);
        stay_down(&mut stage, &[D, E, F])
    });
}

#[test]
fn a_move_names_the_lost_nodes_that_it_waits_for_and_ends_once_they_are_retired() -> Verdict {
    let mut stage = staged(two_committees(7), right())?;
    let backups = stage.backups(&[A])?;
    stage.lose(&[A, B, C])?;
    stage.recover_with(PlanInputs { backups, ..Default::default() })?;
    try_move(&mut stage, right(), &[D, E, G])?;
    let mut among = [A, B, C].map(|node| stage.key_of(node)).to_vec();
    among.sort();
    expect(awaited(&stage, right()) == Some(Awaited::Keepers { among }), "the status names them")?;
    super::returns::retire_the_gone(&mut stage)?;
    stage.insist("the end of the move", |world| has_moved(world, right()))
}
