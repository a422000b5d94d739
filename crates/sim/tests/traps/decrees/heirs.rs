//! Whom a plan seats when the usual nodes are gone.

use super::*;
use keelway_roster::Standing;

#[test]
fn a_new_node_takes_over_when_every_listed_one_has_lost_its_key() {
    let script = || {
        let mut stage = staged(Plan { latecomers: vec![G, H, I], ..two_committees(9) }, right())?;
        let backups = stage.backups(&[A, D])?;
        [A, B, C, D, E, F].into_iter().for_each(|node| stage.wipe(node));
        stage.renew(&[G])?;
        let plan = stage.recover_with(PlanInputs { backups, heir: Some(G), ..Default::default() })?;
        stage.apply(&plan)?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        stage.bid(G, "second")?;
        stage.demand("G reads the roster", |world| world.status(G).is_some_and(|g| g.roster_size > 1))?;
        [G, H, I].into_iter().try_for_each(|node| stage.join(node, G))?;
        [left(), right()].into_iter().try_for_each(|committee| stage.move_to(committee, &[G, H, I]))?;
        stage.expect_log(H, &stage.app.clone(), &["first", "second"])?;
        stage.end()
    };
    needs("recover.any_node_can_be_the_heir", "can take a seat", script);
    needs("core.unlisted_members_read_their_roster", "G reads the roster", script);
}

#[test]
fn a_drained_node_sits_if_no_other_can() {
    needs("recover.any_node_can_be_the_heir", "can take a seat", || {
        let mut stage = staged(Plan::calm(4, &[&[A, B, C]]), root())?;
        let user = stage.via(A);
        stage.post_standing(user, D, Standing::Drained);
        stage.settle()?;
        let backups = stage.backups(&[A])?;
        stage.lose(&[A, B, C])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, D, &["first"])
    });
}

/// The auction is moved to `chosen`, which all lose their disks.
fn with_no_chosen_disk_left(chosen: [usize; 3], is_backup_older: bool) -> Verdict {
    let mut stage = staged(two_committees(12), right())?;
    let older = stage.backups(&[A])?;
    stage.carve_auction()?;
    stage.move_auction(&chosen)?;
    stage.settle()?;
    let backups = if is_backup_older { older } else { stage.backups(&[chosen[0]])? };
    stage.lose(&chosen)?;
    stage.renew(&chosen)?;
    stage.recover_with(PlanInputs { backups, ..Default::default() })?;
    let is_pinned = |node: &usize| stage.replica(*node, stage.child()).is_some_and(|seat| seat.pinned);
    expect(chosen.iter().all(is_pinned), "the chosen nodes keep their seats")?;
    stage.end_in(1, F, &["first"])
}

#[test]
fn a_backup_knows_that_the_members_were_chosen() {
    needs_beside("recover.moved_namespaces_stay", "recover.backups_know_pins", "chosen nodes", || {
        with_no_chosen_disk_left([G, H, I], false)
    });
}

#[test]
fn a_namespace_that_moved_after_its_backups_stays_where_it_went() {
    needs("recover.moved_namespaces_stay", "chosen nodes", || with_no_chosen_disk_left([G, H, I], true));
}

#[test]
fn a_second_plan_keeps_the_members_though_the_first_has_stopped_them() {
    needs_beside("recover.moved_namespaces_stay", "recover.backups_know_pins", "chosen nodes", || {
        let (mut stage, chosen) = (staged(two_committees(12), right())?, [G, H, I]);
        stage.carve_auction()?;
        stage.move_auction(&chosen)?;
        stage.settle()?;
        stage.lose(&[H, I])?;
        stage.renew(&[H, I])?;
        let (backups, first) = (stage.backups(&[G])?, stage.plan_with(PlanInputs::default())?);
        stage.apply_until(&first, is_clear)?;
        stage.renew(&[H, I])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        let is_pinned = |node: &usize| stage.replica(*node, stage.child()).is_some_and(|seat| seat.pinned);
        expect(chosen.iter().all(is_pinned), "the chosen nodes keep their seats")
    });
}
