//! The tails that are not withheld as they come: a long one, and the roster's.

use super::lasting::roster_of;
use super::*;
use keelway_format::{Action, Change, Grants};
use keelway_protocol::{Draft, Id, Outcome};
use keelway_roster::{Record, Standing, admission};
use keelway_sim::Party;

/// B stores all that A proposes for a moment, and hears of no commit. A and C are then lost, and B's tail is recovered.
/// Returns the outcomes of the writes that `send` makes.
fn recover_unheard(
    stage: &mut Stage,
    send: impl FnOnce(&mut Stage) -> Vec<Id>,
) -> Result<(Vec<Outcome>, SignedPlan), Failure> {
    stage.kill(C);
    stage.cut_one_way(Party::Node(B), Party::Node(A));
    let sent = send(stage);
    stage.run_for(ms(100))?;
    stage.mend();
    stage.cut_one_way(Party::Node(A), Party::Node(B));
    let outcomes = sent.into_iter().map(|id| stage.await_outcome(id)).collect::<Result<_, _>>()?;
    stage.lose(&[A])?;
    stage.lose_waiting();
    stage.mend();
    Ok((outcomes, stage.recover()?))
}

#[test]
fn a_recovery_keeps_all_that_a_distant_committee_can_have_in_flight() {
    const KEPT: &str = "every saved write is kept";
    let script = || {
        let mut plan = two_committees(7);
        // That is the room of members who are 80 ms apart, and of eight gateways.
        (plan.tuning.bulk_flight_bytes, plan.tuning.large_out_bytes) = (16 << 20, 16 << 20);
        let mut stage = staged(plan, right())?;
        let app = stage.app.clone();
        let (outcomes, _) = recover_unheard(&mut stage, |stage| {
            let mut send = |_| {
                let user = stage.via(A);
                stage.run_for(ms(3)).expect("nothing fails");
                stage.send(user, Draft::data(app.ns, &app.owner, vec![0; 500_000]), ms(5_000))
            };
            (0..30).map(&mut send).collect()
        })?;
        let saved = outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Saved(_))).count();
        expect(saved >= 10, "the tail is long")?;
        stage.judge_afresh();
        stage.reopen(G, 1)?;
        let log = stage.read(G, Read::new(app.ns).key(&app.owner).from(1))?;
        expect(log.is_ok_and(|log| log.len() > saved), KEPT)
    };
    needs("core.tails_fit_one_batch", KEPT, || heedless(script));
}

#[test]
fn not_even_a_revocation_joins_a_full_tail() {
    const WAITS: &str = "it waits for a commit";
    let script = || {
        let mut plan = two_committees(7);
        (plan.tuning.bulk_flight_bytes, plan.tuning.large_out_bytes) = (16 << 20, 16 << 20);
        let mut stage = staged(plan, right())?;
        let ban = Change::Revoke { keys: vec![stage.bidder.public()], grants: Grants::Stand };
        let app = stage.app.clone();
        let mut drafts = vec![Draft::data(app.ns, &app.owner, vec![0; 500_000]); 14];
        drafts.push(Draft::new(app.ns, &app.owner, Action::change(ban)));
        let (outcomes, _) = recover_unheard(&mut stage, |stage| {
            let mut send = |draft| {
                let user = stage.via(A);
                stage.run_for(ms(3)).expect("nothing fails");
                stage.send(user, draft, ms(5_000))
            };
            drafts.into_iter().map(&mut send).collect()
        })?;
        expect(!matches!(outcomes[14], Outcome::Saved(_)), WAITS)
    };
    needs("core.tails_fit_one_batch", WAITS, || heedless(script));
}

/// The roster after a recovery from a member whose tail has these writes, which were all saved.
fn roster_after(stage: &mut Stage, drafts: Vec<Draft>) -> Result<keelway_roster::Roster, Failure> {
    let user = stage.via(A);
    let send = |stage: &mut Stage| drafts.into_iter().map(|one| stage.send(user, one, ms(5_000))).collect();
    let (outcomes, _) = recover_unheard(stage, send)?;
    expect(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Saved(_))), "all are saved")?;
    roster_of(stage, D)
}

#[test]
fn a_recovery_keeps_the_rosters_last_writes() {
    const KEPT: &str = "the roster has them";
    needs("recover.rosters_tails_are_repeated", KEPT, || {
        let mut stage = staged(two_committees(7), left())?;
        let (roster, node, operator) =
            (stage.roster.clone(), stage.key_of(F), stage.operator_keys[F].clone());
        let (newcomer, app) = (stage.new_key().public(), stage.new_key().public());
        let withdrawal = Record::Withdrawal { key: app, through: keelway_format::Time(0) };
        let drafts = vec![
            Draft::new(roster.ns, &operator, Record::Standing(node, Standing::Spare).action()),
            Draft::new(roster.ns, &operator, withdrawal.action()),
            Draft::new(roster.ns, &roster.owner, Action::change(admission(newcomer))),
        ];
        let fold = roster_after(&mut stage, drafts)?;
        let kept = [
            fold.nodes[&node].standing == Standing::Spare,
            fold.withdrawals.contains_key(&(app, operator.public())),
            fold.operators.contains_key(&newcomer),
        ];
        expect(kept == [true; 3], KEPT)
    });
}

#[test]
fn it_names_and_does_not_repeat_the_last_write_of_a_key_that_has_lost_its_right() {
    holds(|| {
        let mut stage = staged(two_committees(7), left())?;
        let (roster, operator) = (stage.roster.clone(), stage.operator_keys[G].clone());
        let record = Record::Name("thief".into());
        let removal = Change::Revoke { keys: vec![operator.public()], grants: Grants::Fall };
        let user = stage.via(A);
        let (outcomes, plan) = recover_unheard(&mut stage, |stage| {
            let first = stage.send(user, Draft::new(roster.ns, &operator, record.action()), ms(5_000));
            stage.run_for(ms(20)).expect("nothing fails");
            vec![
                first,
                stage.send(user, Draft::new(roster.ns, &roster.owner, Action::change(removal)), ms(5_000)),
            ]
        })?;
        expect(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Saved(_))), "both are saved")?;
        expect(
            plan.plan.repeated().next().is_none() && plan.findings.unrepeated == [record],
            "it is only named",
        )
    });
}

#[test]
fn a_running_member_whose_index_lags_does_not_show_that_a_saved_write_never_was() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.hold(C, keelway_core::Lane::Index);
        stage.unnoticed(|stage| stage.bid(A, "second").and_then(|_| stage.run_for(ms(2))))?;
        stage.isolate(&[B]);
        stage.tell("C applies that bid and a later batch, and its backup has neither");
        stage.run_for(ms(20))?;
        let other = stage.app_under(left());
        stage.create(A, &other)?;
        stage.run_for(ms(50))?;
        let backups = stage.backups(&[C])?;
        stage.lose(&[A, C])?;
        stage.lose_waiting();
        stage.mend();
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, G, &["first", "second"])
    });
}

#[test]
fn a_survivors_last_write_is_kept_though_no_backup_has_a_roster() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.settle()?;
        let (user, app) = (stage.via(A), stage.app.clone());
        let draft = Draft::data(app.ns, &app.owner, "saved");
        recover_unheard(&mut stage, |stage| vec![stage.send(user, draft, ms(5_000))])?;
        stage.end_in(1, G, &["saved"])
    });
}
