//! Committees that a decree keeps, beside or below those that it replaces.

use super::*;
use keelway_format::decode;
use keelway_roster::Record;

#[test]
fn a_kept_child_with_a_long_ancestry_ends_its_moves() {
    needs("core.posts_count_in_each_era", "no progress", || {
        let mut stage = staged(two_committees(9), right())?;
        (0..18).try_for_each(|turn| stage.move_to(left(), &[A, B, [G, C][turn % 2]]))?;
        stage.carve_auction()?;
        stage.move_auction(&[G, H, I])?;
        stage.lose(&[A, B])?;
        let plan = stage.recover()?;
        let mut heirs = stage.heirs(&plan, left());
        heirs[0] = (C..=I).find(|node| !heirs.contains(node)).expect("some node has no seat");
        stage.move_to(left(), &heirs)?;
        stage.move_auction(&[C, H, I])
    });
}

#[test]
fn a_kept_child_is_posted_when_a_half_that_was_split_off_above_it_is_replaced() {
    needs("core.children_of_lost_halves_are_posted", "has its birth", || {
        let mut stage = staged(two_committees(9), right())?;
        let (child, half) = (stage.child(), Prefix::of(stage.app.ns, 2));
        stage.carve_auction()?;
        stage.carve(left(), half)?;
        stage.move_to(half, &[G, H, I])?;
        stage.renew(&[G, H, I])?;
        stage.recover()?;
        stage.run_for(ms(30_000))?;
        let (user, roster) = (stage.via(D), stage.roster.ns);
        let read = stage.call(user, Command::Read(Read::new(roster).from(1)));
        stage.demand("the roster is read", |world| world.reading(read).end.is_some())?;
        let entries = &stage.reading(read).entries;
        let mut records = entries.iter().filter_map(|entry| decode(entry.write.payload()?).ok());
        let has_birth = |record| matches!(record, Record::Handovers(all) if all.iter().any(|one| one.item.committee == child));
        expect(records.any(has_birth), "the roster has its birth")
    });
}

/// H and I join after the roster's backup, which this returns, and the auction's committee moves to `members`.
fn seated_after_the_backup(members: &[usize]) -> Result<(Stage, Vec<Kwb>), Failure> {
    let mut stage = staged(Plan { latecomers: vec![H, I], ..two_committees(9) }, right())?;
    let backups = stage.backups(&[D])?;
    [H, I].into_iter().try_for_each(|node| stage.join(node, D))?;
    stage.move_to(left(), members)?;
    stage.settle()?;
    Ok((stage, backups))
}

#[test]
fn a_later_plan_finds_members_that_the_recovered_roster_does_not_list() {
    needs("core.plans_hear_of_unlisted_nodes", "needs no recovery", || {
        let (mut stage, backups) = seated_after_the_backup(&[A, H, I])?;
        stage.make_leader(left(), H)?;
        for _ in 0..2 {
            let roster = Vec::from_iter(stage.nodes().filter(|node| stage.replica(*node, right()).is_some()));
            stage.renew(&roster)?;
            let plan = stage.recover_with(PlanInputs { backups: backups.clone(), ..Default::default() })?;
            expect(!plan.plan.decree().replaces(&left()), "the auction's committee is kept")?;
            stage.run_for(ms(30_000))?;
        }
        Ok(())
    });
}

#[test]
fn a_lost_member_is_replaced_though_the_recovered_roster_does_not_list_it() {
    needs("core.unlisted_members_are_replaced", STUCK, || {
        let (mut stage, backups) = seated_after_the_backup(&[A, B, H])?;
        stage.lose(&[H])?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.demand("H is replaced", |world| {
            let seat = world.replica(A, left());
            seat.is_some_and(|one| one.outgoing.is_empty() && !one.members.contains(&world.key_of(H)))
        })
    });
}

#[test]
fn a_plan_finds_unlisted_members_while_the_recovered_roster_answers() {
    needs("recover.recovered_rosters_may_lack_nodes", "nothing is lost", || {
        let (mut stage, backups) = seated_after_the_backup(&[A, H, I])?;
        stage.make_leader(left(), H)?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        let planned = stage.world.plan_recovery(PlanInputs::default())?;
        expect(matches!(planned, Err(keelway_recover::Error::NothingLost)), "nothing is lost")
    });
}

#[test]
fn a_gateway_takes_the_outlooks_of_a_new_era_though_their_terms_are_lower() {
    const FOLLOWS: &str = "the gateway learns who leads";
    needs("gateway.eras_start_routes_over", FOLLOWS, || {
        let mut stage = staged(two_committees(9), right())?;
        (0..4).try_for_each(|turn| stage.make_leader(left(), [B, A][turn % 2]))?;
        for via in D..=I {
            stage.bid(via, "in a high term")?;
        }
        stage.settle()?;
        stage.lose(&[B, C])?;
        let plan = stage.recover()?;
        let heirs = stage.heirs(&plan, left());
        let via = (D..=I).find(|node| !heirs.contains(node)).expect("some node has no seat");
        stage.judge_afresh();
        stage.reopen(via, 1)?;
        stage.bid(via, "in a low term")?;
        let next = *heirs.iter().find(|node| stage.leader(left()) != Some(**node)).expect("it has followers");
        stage.make_leader(left(), next)?;
        (0..5)
            .try_for_each(|_| stage.bid(via, "under the next leader").and_then(|_| stage.run_for(ms(500))))?;
        stage.take_letters();
        stage.bid(via, "straight to it")?;
        let letters = stage.take_letters();
        expect(letters.iter().find(|one| one.from == via).is_some_and(|one| one.to == next), FOLLOWS)
    });
}
