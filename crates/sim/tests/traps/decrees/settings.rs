//! A lost change that is saved again for its recovery commitment leaves no other field as its owners did not.

use super::*;
use keelway_format::{Action, Change, Owners, SecretKey, Setting, Time};
use keelway_log::Policy;
use keelway_protocol::{Answer, Draft, Outcome, Question};

const RULE: &str = "core.thaws_leave_settings_as_the_owners_did";
const AS_LEFT: &str = "the policy is as the owners left it";
const BRIEF: Setting = Setting::MaxAge(Some(86_400_000));

/// A recovery loses a change that names the returned key beside `first`, and then the changes of `later`. The namespace
/// opens without them, and a second recovery gets a backup that has them.
fn having_lost(first: Setting, later: &[Setting]) -> Result<(Stage, SecretKey), Failure> {
    let mut stage = staged(two_committees(7), right())?;
    let fresh = stage.new_key();
    stage.settle()?;
    let early = stage.backups(&[A])?;
    stage.change(Change::set([first, Setting::Recovery(Some(Owners::one(fresh.public()).commitment()))]))?;
    later.iter().try_for_each(|setting| stage.change(Change::set([setting.clone()])).map(drop))?;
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

/// Whether the takeover is saved, and the policy after it.
fn take_over(first: Setting, later: &[Setting]) -> Result<(bool, Box<Policy>), Failure> {
    let (mut stage, fresh) = having_lost(first, later)?;
    let (user, mut app) = (stage.via(G), stage.app.clone());
    let takeover = Action::change(Change::Recover(Owners::one(fresh.public())));
    let outcome = stage.send_thaw(user, Draft::new(app.ns, &fresh, takeover).in_era(2))?;
    let is_saved = matches!(outcome, Outcome::Saved(_));
    if is_saved {
        app.owner = fresh;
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
            let (is_saved, policy) = take_over(first.clone(), std::slice::from_ref(&undoing))?;
            expect(is_saved, "the latest recovery key takes over")?;
            expect(is_as_created(&policy), AS_LEFT)
        });
    }
}

#[test]
fn a_takeover_brings_back_no_setting_that_has_lapsed() {
    for first in [Setting::Public(true), Setting::Open(true), BRIEF, Setting::MaxBytes(Some(1 << 30))] {
        needs(RULE, AS_LEFT, || expect(is_as_created(&take_over(first.clone(), &[])?.1), AS_LEFT));
    }
}
