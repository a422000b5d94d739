//! What a recovered roster must not lose, although its backups lack it.

use super::*;
use crate::upgrades::knows_raise;
use keelway_format::{Action, Body, Directory, Entry, Ticket, Time, WriteId};
use keelway_recover::{Backup, Range, Rulings, Source, backup::Note};
use keelway_roster::{Record, Roster, Standing};

const KEPT: &str = "the version does not fall";

/// The network is raised after the roster's last backup. `then` loses the roster, and gives any more backups.
fn after_a_raise(then: impl Fn(&mut Stage) -> Result<Vec<Kwb>, Failure>) -> Verdict {
    let mut stage = staged(Plan { old_nodes: vec![G], ..two_committees(7) }, right())?;
    let mut backups = stage.backups(&[D])?;
    stage.raise(A)?;
    stage.run_for(ms(15_000))?;
    backups.extend(then(&mut stage)?);
    let plan =
        stage.world.plan_recovery(PlanInputs { backups, ..Default::default() })?.map_err(tool_failed)?;
    stage.apply(&plan)?;
    stage.run_for(ms(15_000))?;
    expect(stage.heirs(&plan, right()).into_iter().all(|node| knows_raise(&stage, node)), KEPT)
}

#[test]
fn a_recovery_repeats_a_raise_that_only_the_other_nodes_remember() {
    needs("recover.nodes_show_lasting_records", KEPT, || {
        after_a_raise(|stage| stage.renew(&[D, E, F]).map(|()| Vec::new()))
    });
}

#[test]
fn a_recovery_repeats_a_raise_that_only_another_committees_backup_shows() {
    needs("recover.backups_show_lasting_records", KEPT, || {
        after_a_raise(|stage| {
            let backups = stage.backups(&[A])?;
            stage.renew(&Vec::from_iter(stage.nodes())).map(|()| backups)
        })
    });
}

#[test]
fn a_plan_refuses_before_any_change_while_a_node_runs_a_release_that_a_raise_has_left_behind() {
    const NAMED: &str = "the plan names that node";
    needs("recover.plans_refuse_old_releases", NAMED, || {
        let mut stage = staged(Plan { old_nodes: vec![G], ..two_committees(7) }, right())?;
        stage.isolate(&[G]);
        let user = stage.via(A);
        let raise = stage.post_raise(user);
        stage.await_outcome(raise)?;
        stage.settle()?;
        stage.renew(&[D, E])?;
        let backups = stage.backups(&Vec::from_iter(stage.nodes()))?;
        let draft = stage.world.draft_recovery(PlanInputs { backups, ..Default::default() })?;
        let laggard = stage.key_of(G);
        let names_it = |nodes: &keelway_recover::Named| nodes.0.iter().map(|(key, _)| *key).eq([laggard]);
        expect(
            matches!(draft, Err(keelway_recover::Error::LeftBehind { nodes, .. }) if names_it(&nodes)),
            NAMED,
        )?;
        let latest = stage.plan.tuning.version;
        stage.install(G, latest);
        stage.mend();
        stage.settle()?;
        stage.recover().map(drop)
    });
}

/// Both committees are lost, and `apply` stops once the roster runs without the raise. The nodes then read that roster.
fn interrupted_after_a_raise() -> Result<(Stage, SignedPlan), Failure> {
    let mut stage = staged(Plan { old_nodes: vec![G], ..two_committees(7) }, right())?;
    let backups = stage.backups(&[D])?;
    stage.raise(A)?;
    stage.run_for(ms(15_000))?;
    stage.renew(&[B, C, D, E, F])?;
    let first = stage.plan_with(PlanInputs { backups, ..Default::default() })?;
    stage.apply_until_recording(&first).map(|()| (stage, first))
}

#[test]
fn a_second_plan_repeats_the_raise_that_an_interrupted_one_was_to() {
    for loses_roster_again in [false, true] {
        needs("recover.unfinished_plans_are_carried_over", KEPT, || {
            let (mut stage, first) = interrupted_after_a_raise()?;
            if loses_roster_again {
                stage.renew(&Vec::from_iter(stage.nodes()))?;
            }
            let earlier = vec![first.plan.proof()];
            stage.recover_with(PlanInputs { earlier, plans: vec![first.plan], ..Default::default() })?;
            expect(roster_of(&mut stage, A)?.version() == stage.plan.tuning.version, KEPT)
        });
    }
}

#[test]
fn a_second_plan_asks_for_the_file_of_an_interrupted_one() {
    const ASKS: &str = "it asks for the first plan";
    needs("recover.unfinished_plans_are_asked_for", ASKS, || {
        let (mut stage, first) = interrupted_after_a_raise()?;
        let backups = stage.backups(&Vec::from_iter(stage.nodes()))?;
        let second = stage.world.plan_recovery(PlanInputs { backups, ..Default::default() })?;
        expect(matches!(second, Err(keelway_recover::Error::Unfinished(1))), ASKS)?;
        stage.apply(&first)?;
        expect(roster_of(&mut stage, A)?.version() == stage.plan.tuning.version, KEPT)
    });
}

#[test]
fn apply_reaches_the_roster_past_nodes_whose_new_keys_it_has_lost() {
    needs("recover.members_reach_the_roster", "the roster's committee does not answer", || {
        let mut stage = staged(two_committees(7), right())?;
        let backups = stage.backups(&[A, D])?;
        for node in [A, B, C, D, E, G] {
            stage.rotate_key(node, F)?;
            stage.run_for(ms(15_000))?;
        }
        stage.renew(&Vec::from_iter(stage.nodes()))?;
        stage.recover_with(PlanInputs { backups, ..Default::default() }).map(drop)
    });
}

pub(super) fn roster_of(stage: &mut Stage, via: usize) -> Result<Roster, Failure> {
    let (user, app) = (stage.via(via), stage.roster.clone());
    let mut roster = Roster::founded(Directory::new(stage.founding.clone()).map_err(tool_failed)?.genesis());
    stage.final_log(user, &app)?.iter().for_each(|entry| _ = roster.fold(entry));
    Ok(roster)
}

#[test]
fn a_recovery_repeats_changes_of_keys_and_withdrawals_that_its_backups_lack() {
    const REPEATED: &str = "no leaked key or withdrawn ticket comes back";
    needs("recover.lasting_records_are_repeated", REPEATED, || {
        let mut stage = staged(two_committees(7), right())?;
        let (backups, leaked) = (stage.backups(&[D])?, stage.key_of(C));
        stage.rotate_key(C, A)?;
        let former = stage.rotate_operator(C, A)?;
        let (operator, user, network) = (stage.operator_keys[C].clone(), stage.via(A), stage.network());
        let ticket = Ticket::draft(stage.app.owner.public(), stage.time(), stage.time().plus_ms(1 << 30));
        let ticket = ticket.signed(&former, network);
        let withdrawal = Record::Withdrawal { key: former.public(), through: stage.time() };
        stage.save(user, network, &operator, withdrawal.action())?;
        let later = Ticket { issued: stage.time().plus_ms(1), ..ticket }.signed(&operator, network);
        stage.run_for(ms(15_000))?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        let roster = roster_of(&mut stage, A)?;
        let heir = roster.nodes.get(&stage.key_of(C));
        let is_kept = heir
            .is_some_and(|one| (one.standing, one.info.operator) == (Standing::Serving, operator.public()))
            && roster.nodes[&leaked].standing == Standing::Retired
            && !roster.operators.contains_key(&former.public())
            && roster.is_withdrawn(&ticket)
            && !roster.is_withdrawn(&later);
        expect(is_kept, REPEATED)?;
        stage.bid(C, "through the new key").map(drop)
    });
}

#[test]
fn a_recovery_in_mid_rotation_keeps_what_only_the_dormant_seat_knows_to_be_committed() {
    needs("core.dormant_seats_end_their_replay", WRONG_LOG, || {
        let mut stage = staged(two_committees(7), right())?;
        let user = stage.via(D);
        stage.post_new_key(user, C);
        stage.settle()?;
        stage.bid(A, "second")?;
        stage.run_for(ms(50))?;
        stage.tell("C is slow to replay its journal, and is offered its new seat meanwhile");
        stage.hold(C, keelway_core::Lane::Cpu);
        stage.hosts[A].withholds.extend(["Offer", "BareOffer"]);
        expect(stage.take_new_key(C), "the key is listed")?;
        stage.run_for(ms(1_500))?;
        stage.lose(&[A, B])?;
        stage.release(C);
        let plan = stage.recover()?;
        stage.judge_afresh();
        stage.reopen(D, plan.plan.decree().era)?;
        stage.expect_log(D, &stage.app.clone(), &["first", "second"])
    });
}

#[test]
fn a_plan_seats_no_heir_whose_old_disk_knows_nothing_of_its_key() {
    const SEATED: &str = "only nodes that know themselves are seated";
    needs("recover.heirs_must_know_themselves", SEATED, || {
        let mut stage = staged(two_committees(6), right())?;
        let copies = [D, E, F].map(|node| stage.hosts[node].memory.backup());
        for node in [D, E] {
            stage.rotate_key(node, A)?;
            stage.run_for(ms(15_000))?;
        }
        [D, E, F].into_iter().zip(&copies).for_each(|(node, copy)| stage.restore(node, copy));
        [D, E, F].into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(3_000))?;
        let plan = stage.plan_with(PlanInputs { replace: vec![right()], ..Default::default() })?;
        expect(stage.heirs(&plan, right()).iter().all(|node| ![D, E].contains(node)), SEATED)?;
        stage.apply(&plan)
    });
}

#[test]
fn a_plan_does_not_wait_for_the_former_key_of_a_node_that_answers() {
    needs("recover.heirs_answer_for_former_keys", "no answer from", || {
        let mut stage = staged(two_committees(7), right())?;
        stage.rotate_key(C, D)?;
        stage.run_for(ms(15_000))?;
        stage.lose(&[A, B])?;
        stage.recover_with(PlanInputs { lost: vec![A, B], awaits_silent: true, ..Default::default() })?;
        stage.end_in(1, D, &["first"])
    });
}

#[test]
fn a_plan_finds_the_nodes_that_answer_only_under_keys_which_the_rosters_backup_lacks() {
    needs("recover.plans_seek_the_heirs_that_backups_show", "no node that answers can take a seat", || {
        let mut stage = staged(two_committees(6), right())?;
        let backups = stage.backups(&[D])?;
        for node in [A, B, C] {
            stage.rotate_key(node, D)?;
            stage.run_for(ms(15_000))?;
        }
        stage.lose(&[D, E, F])?;
        let plan = stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        expect(stage.heirs(&plan, right()).len() == 3, "they take the roster's seats")
    });
}

/// A backup of a node that holds no namespace, and shows this entry of the roster.
fn showing(stage: &Stage, node: usize, entry: Entry) -> Result<Kwb, Failure> {
    let source = Source {
        node: stage.key_of(node),
        time: stage.time(),
        directory: Directory::new(stage.founding.clone()).map_err(tool_failed)?,
        tickets: Vec::new(),
        notes: vec![Note::Lasting(entry)],
        unapplied: Default::default(),
    };
    let (mut backup, mut bytes) = (Backup::new(source, Range::new(left(), &[])), Vec::new());
    while let Some(more) = backup.next(&stage.hosts[node].memory.disk()).map_err(tool_failed)? {
        bytes.extend(more);
    }
    Ok(Kwb { name: "false".into(), bytes: bytes.into() })
}

#[test]
fn a_record_of_a_replaced_key_that_one_backup_alone_shows_waits_for_the_stewards_word() {
    const ASKS: &str = "the plan asks whether it was saved";
    needs("recover.former_keys_need_witnesses", ASKS, || {
        let mut stage = staged(two_committees(7), right())?;
        let (mut backups, time) = (stage.backups(&[D])?, stage.time());
        let leaked = stage.rotate_operator(C, A)?;
        stage.run_for(ms(15_000))?;
        let (old, new) = (stage.key_of(C), stage.new_key().public());
        let (record, id) = (Record::NodeKey { old, new, url: "thief".into() }, WriteId::from_text("x", time));
        let write = Body::new(stage.network(), id, record.action()).sign(&leaked);
        let hash = write.hash();
        backups.push(showing(&stage, G, Entry { seq: 1000, time, write })?);
        stage.renew(&[D, E, F])?;
        let inputs = |rulings| PlanInputs { backups: backups.clone(), rulings, ..Default::default() };
        let asked = stage.world.plan_recovery(inputs(Rulings::default()))?;
        let only = [(hash, record.clone())];
        expect(matches!(asked, Err(keelway_recover::Error::Unproved(all)) if all == only), ASKS)?;
        let believed = stage.plan_with(inputs(Rulings { saved: vec![hash], ..Default::default() }))?;
        expect(believed.plan.repeated().any(|one| one == record), "their word stands for a receipt")?;
        stage.recover_with(inputs(Rulings { never_saved: vec![hash], ..Default::default() }))?;
        expect(!roster_of(&mut stage, A)?.nodes.contains_key(&new), "the thief is not listed")
    });
}

#[test]
fn a_recovery_repeats_the_withdrawal_of_an_operator_that_it_has_lost_and_names_its_change_of_key() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        let (backups, late, next) = (stage.backups(&[D])?, stage.new_key(), stage.new_key().public());
        let (user, network, steward) = (stage.via(A), stage.network(), stage.roster.owner.clone());
        stage.save(user, network, &steward, Action::change(keelway_roster::admission(late.public())))?;
        let ticket =
            Ticket::draft(stage.app.owner.public(), stage.time(), Time(u64::MAX)).signed(&late, network);
        let withdrawal = Record::Withdrawal { key: ticket.app, through: stage.time() };
        stage.save(user, network, &late, withdrawal.action())?;
        for action in keelway_roster::succession(late.public(), next) {
            stage.save(user, network, &steward, action)?;
        }
        stage.run_for(ms(15_000))?;
        stage.renew(&[D, E, F])?;
        let plan = stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        expect(roster_of(&mut stage, A)?.is_withdrawn(&ticket), "the ticket stays withdrawn")?;
        let named = [Record::OperatorKey { old: late.public(), new: next }];
        expect(plan.findings.unrepeated == named, "the plan names what it cannot repeat")
    });
}

#[test]
fn a_plan_repeats_nothing_that_the_roster_would_refuse() {
    needs("recover.repeats_are_judged", "roster", || {
        let mut stage = staged(two_committees(7), right())?;
        let (user, network, steward) = (stage.via(A), stage.network(), stage.roster.owner.clone());
        stage.tell("the steward is admitted as an operator and replaces that key, which cannot be revoked");
        let [admission, record, _] = keelway_roster::succession(steward.public(), stage.new_key().public());
        stage.save(user, network, &steward, Action::change(keelway_roster::admission(steward.public())))?;
        stage.settle()?;
        let backups = stage.backups(&[D])?;
        [admission, record]
            .into_iter()
            .try_for_each(|one| stage.save(user, network, &steward, one).map(drop))?;
        stage.tell("an operator gives its node a key that no grant may name");
        let record = Record::NodeKey { old: stage.key_of(G), new: Default::default(), url: "n6".into() };
        let operator = stage.operator_keys[G].clone();
        stage.save(user, network, &operator, record.action())?;
        stage.run_for(ms(15_000))?;
        stage.renew(&[D, E, F])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() }).map(drop)
    });
}
