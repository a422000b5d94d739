//! A lost change that is saved again for its recovery commitment leaves no other field as its owners did not.

use super::*;
use keelway_format::{Action, Change, Owners, SecretKey, Setting, Time};
use keelway_log::Policy;
use keelway_protocol::{Answer, Draft, Outcome, Question};

const RULE: &str = "core.thaws_leave_settings_as_the_owners_did";
const AS_LEFT: &str = "the policy is as the owners left it";
const TAKES_OVER: &str = "the latest recovery key takes over";
const BRIEF: Setting = Setting::MaxAge(Some(86_400_000));

/// A recovery loses a change that names the returned key beside `first`, and then the changes of `later`. The namespace
/// opens without them, and a second recovery gets a backup that has them.
fn having_lost(first: Setting, later: &[Setting]) -> Result<(Stage, SecretKey), Failure> {
    having_lost_what(|stage, commitment| {
        stage.change(Change::set([first, commitment]))?;
        later.iter().try_for_each(|setting| stage.change(Change::set([setting.clone()])).map(drop))
    })
}

fn having_lost_what(
    write: impl FnOnce(&mut Stage, Setting) -> Verdict,
) -> Result<(Stage, SecretKey), Failure> {
    let mut stage = staged(two_committees(7), right())?;
    let fresh = stage.new_key();
    stage.settle()?;
    let early = stage.backups(&[A])?;
    write(&mut stage, Setting::Recovery(Some(Owners::one(fresh.public()).commitment())))?;
    stage.settle()?;
    let late = stage.backups(&[A])?;
    stage.lose(&[A, B, C])?;
    stage.renew(&[A, B, C])?;
    let plan = stage.recover_with(PlanInputs { backups: early, ..Default::default() })?;
    stage.judge_afresh();
    stage.reopen(G, 1)?;
    stage.settle()?;
    let lost = stage.heirs(&plan, left()).split_off(1);
    stage.lose(&lost)?;
    stage.renew(&lost)?;
    stage.recover_with(PlanInputs { backups: late, ..Default::default() })?;
    stage.judge_afresh();
    Ok((stage, fresh))
}

/// Whether the takeover is saved, and the policy after it, or after the resumption if it `resumes`.
fn take_over(first: Setting, later: &[Setting], resumes: bool) -> Result<(bool, Box<Policy>), Failure> {
    let (mut stage, fresh) = having_lost(first, later)?;
    let (user, mut app) = (stage.via(G), stage.app.clone());
    let takeover = Action::change(Change::Recover(Owners::one(fresh.public())));
    let outcome = stage.send_thaw(user, Draft::new(app.ns, &fresh, takeover).in_era(2))?;
    let is_saved = matches!(outcome, Outcome::Saved(_));
    if is_saved {
        app.owner = fresh;
    }
    if resumes && let Ok(Answer::Policy(page)) = stage.ask(user, &app, Question::Policy, ms(5_000))? {
        // Any retention has had time to drop the first bid.
        stage.run_for(ms(20_000))?;
        for step in stage.resumption(user, &page)?.unwrap_or_default() {
            stage.save(user, app.ns, &app.owner, Action::change(step))?;
        }
        stage.run_for(ms(20_000))?;
        stage.expect_log(G, &app, &["first"]).or(Err(Failure::Unexpected(AS_LEFT)))?;
    }
    let mut policy = None;
    if let Ok(Answer::Policy(page)) = stage.ask(user, &app, Question::Policy, ms(5_000))? {
        page.entries.iter().for_each(|entry| Policy::fold(&mut policy, &entry.write, entry.seq));
    }
    Ok((is_saved, policy.ok_or(Failure::Unexpected("its owner reads the policy"))?))
}

fn is_as_created(policy: &Policy) -> bool {
    !policy.is_public()
        && !policy.is_open()
        && policy.retention() == Default::default()
        && policy.closing_time().is_none()
}

#[test]
fn a_takeover_also_saves_the_change_that_undid_a_setting() {
    for (first, undoing) in [
        (Setting::Public(true), Setting::Public(false)),
        (Setting::Open(true), Setting::Open(false)),
        (BRIEF, Setting::MaxAge(None)),
        (Setting::CloseAt(Some(Time(u64::MAX / 2))), Setting::CloseAt(None)),
    ] {
        needs(RULE, AS_LEFT, || {
            let (is_saved, policy) = take_over(first.clone(), std::slice::from_ref(&undoing), false)?;
            expect(is_saved, TAKES_OVER)?;
            expect(is_as_created(&policy), AS_LEFT)
        });
    }
}

#[test]
fn a_takeover_makes_no_namespace_public_again() {
    needs(RULE, AS_LEFT, || expect(is_as_created(&take_over(Setting::Public(true), &[], false)?.1), AS_LEFT));
}

#[test]
#[ignore = "open: takeover-revives-undone-settings"]
fn the_latest_recovery_key_takes_over_although_its_change_made_the_namespace_public() {
    holds(|| expect(take_over(Setting::Public(true), &[], false)?.0, TAKES_OVER));
}

#[test]
fn the_resumption_after_a_takeover_puts_back_a_setting_that_had_lapsed_before_it_has_any_effect() {
    for first in [Setting::Open(true), BRIEF, Setting::MaxAge(Some(25_000)), Setting::MaxBytes(Some(1 << 30))]
    {
        needs("recover.lapsed_settings_are_put_back", AS_LEFT, || {
            let (is_saved, policy) = take_over(first.clone(), &[], true)?;
            expect(is_saved, TAKES_OVER)?;
            expect(is_as_created(&policy) && !policy.is_shut(), AS_LEFT)
        });
    }
}

#[test]
fn a_takeover_saves_the_change_that_named_its_key_although_that_waited_for_lost_data() {
    for expects_a_number in [true, false] {
        needs("lost-changes-land-out-of-turn", TAKES_OVER, || {
            let (mut stage, fresh) = having_lost_what(|stage, commitment| {
                let (user, app, last) = (stage.via(A), stage.app.clone(), stage.bid(A, "lost")?);
                let id = keelway_format::WriteId::from_text("data", stage.time().plus_ms(250_000));
                let data = keelway_format::Body::new(app.ns, id, Action::data("lost too")).sign(&app.owner);
                stage.offer(A, &data)?;
                let change = Draft::new(app.ns, &app.owner, Action::change(Change::set([commitment])));
                let change = if expects_a_number {
                    change.expect_seq(last + 2)
                } else {
                    Draft { after: Some(id), ..change }
                };
                let sent = stage.send(user, change, ms(250_000));
                expect(matches!(stage.await_outcome(sent)?, Outcome::Saved(_)), "it is saved")
            })?;
            let (user, takeover) = (stage.via(G), Change::Recover(Owners::one(fresh.public())));
            let takeover = Draft::new(stage.app.ns, &fresh, Action::change(takeover)).in_era(2);
            let told = stage.send_thaw(user, takeover)?;
            expect(matches!(told, Outcome::Saved(_)), TAKES_OVER)
        });
    }
}
